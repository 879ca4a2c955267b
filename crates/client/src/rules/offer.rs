//! From a sheet to the amounts of a book, account by account.
//!
//! 1. A number's *line* is its amount, less its credits and the setoffs that the amount does not show. A number that
//!    has left the ledger has amount 0.
//! 2. Its *spare* is its line, less the most that runs in progress can set off on it. That of an e-invoice that
//!    may have been paid is at most minus its credits.
//! 3. It offers its line, but no more than its last setoff left, while that is unbooked or recent.
//! 4. An exported row whose setoff may or may not be booked sits out if its line is below that remainder, or if
//!    only the amounts say that it is.
//! 5. Negative spares add up to the *shortfall*. Whole invoices are left out until their spares cover it.
//! 6. If the lines add up to less than zero, that is a refund, unless it rests on a run that may well be booked.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gridlock_book::{Day, FirmTag, MAX_AMOUNT_CENTS, Side};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{CreditSource, Facts, Key, REMAINDER_RUNS, Row, Sheet, booked};

/// What a sheet brings to a book.
#[derive(Clone, Debug, Default)]
pub struct Offer {
    /// One for each row that has an invoice.
    pub invoices: BTreeMap<Key, Offered>,
    /// What is owed on each number, whether or not it is offered. That of an unallocated credit is negative.
    pub owed_cents: Vec<(Key, i128)>,
    /// The accounts that are below zero. Those that a missing statement may concern are left out.
    pub refunds: Vec<Refund>,
    /// The last run that [may be booked](Sheet::may_be_booked), and takes an account below zero if it is not.
    pub run_in_doubt: Option<RunId>,
}

/// What one invoice brings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offered {
    /// The amount in its slot.
    pub cents: u64,
    /// It is in no run with a later date.
    pub last_day: Day,
    /// Why it offers less than is open, and the run that this concerns, or 0.
    pub held_back: Option<(Reason, RunId)>,
}

/// Why an invoice is held back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// A person has withdrawn it, or may have.
    Withdrawn,
    /// It is an e-invoice that counts as paid.
    Closed,
    /// A credit note names it. That may be in another currency, or the ledger may show it already.
    Credited,
    /// It may have been paid since its file was written.
    AwaitsFiles,
    /// Its amount has fallen, by a payment or by a setoff that is not known to be booked.
    MayBeBooked,
    /// Its amount is above what its last setoff left. It offers that remainder.
    Raised,
    /// Credits, or setoffs on other numbers, leave too little in its account.
    Shortfall,
    /// A statement that is not booked is erased or unreadable.
    MissingStatement,
    /// A run is in progress with a book that is not here.
    MissingBook,
    /// It had left the ledger or fallen, or a credit has gone that may have paid it. So its export may be an old one.
    CameBack,
    /// It is from before a fresh start, and a book is lost that may have withdrawn or credited it.
    MissingMarks,
    /// A bank statement among the files may show it as paid, and has a question.
    UnclearPayment,
    /// The same, but that statement has gone unanswered.
    UnansweredPayment,
    /// It may bill an earlier invoice of the same amount again.
    BilledAnew,
    /// A paid row has its number, under another firm's id.
    PaidUnderAnotherId,
    /// A correction names another invoice with that firm, and may mean this one.
    MayBeCorrected,
    /// Its export may be a copy, or may have been left beside a newer one of the same ledger.
    OldExport,
    /// It is below what its last setoff left. That is said to be booked, but no amount bears it out.
    BelowRemainder,
    /// It is an e-invoice whose pay day or due date has passed, and no file would show its payment.
    PastPayDay,
}

impl Reason {
    /// Whether the firm's own word or files have taken it out, so that it is not listed as open.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Withdrawn | Self::Closed | Self::Credited)
    }

    /// Whether a person's undo lifts it.
    pub fn can_be_undone(self) -> bool {
        use Reason::*;

        match self {
            Withdrawn | Closed | CameBack | MissingMarks | UnansweredPayment | BilledAnew
            | PaidUnderAnotherId | MayBeCorrected | OldExport | BelowRemainder | PastPayDay => true,
            Credited | AwaitsFiles | MayBeBooked | Raised | Shortfall | MissingStatement | MissingBook
            | UnclearPayment => false,
        }
    }
}

/// More was settled in an account than was owed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refund {
    /// Among payables the firm gets it, and among receivables the firm owes it.
    pub side: Side,
    /// The other firm.
    pub partner: FirmTag,
    /// How much.
    pub cents: u64,
    /// The runs that were taken as unbooked. If they are booked after all, the refund is less.
    pub unbooked_runs: BTreeSet<RunId>,
}

/// One number of an account.
struct Line<'a> {
    key: Key,
    row: Option<&'a Row>,
    cents: i128,
    /// The same without the credit notes that may not be meant, or that the ledger may show already, and without
    /// the payments that are only presumed.
    sure_cents: i128,
    /// By how much that is higher if the runs that may be booked are.
    doubt_cents: i128,
    spare_cents: i128,
    /// The ledger's basis, if it speaks for this number.
    basis: Option<RunId>,
    /// The run whose statement it lacks.
    missing: Option<RunId>,
}

/// What the lines of all accounts are made from.
struct Reckoning<'a> {
    sheet: &'a Sheet,
    facts: &'a Facts,
    has_a_ledger: bool,
    bases: [RunId; 2],
    credits: BTreeMap<Key, u64>,
    sure_credits: BTreeMap<Key, u64>,
    credited: BTreeMap<Key, u64>,
    denied_runs: BTreeSet<RunId>,
}

/// Decides what is offered.
pub fn offer(sheet: &Sheet, facts: &Facts) -> Offer {
    let reckoning = Reckoning::of(sheet, facts);
    let mut keys = Vec::from_iter(sheet.rows.keys().chain(reckoning.credits.keys()).copied());
    if reckoning.has_a_ledger {
        keys.extend(facts.setoffs.keys().chain(facts.at_stake.iter().flat_map(|it| it.keys())));
    }
    keys.sort();
    keys.dedup();
    let mut offer = Offer::default();
    for account in keys.chunk_by(|a, b| a.account() == b.account()) {
        let is_exported = |key| sheet.rows.get(key).is_some_and(|row| row.exported.is_some());
        let is_in_the_ledger = account.iter().any(is_exported);
        let lines = Vec::from_iter(account.iter().map(|&key| reckoning.line(key, is_in_the_ledger)));
        offer.invoices.extend(reckoning.offer_account(&lines));
        offer.owed_cents.extend(lines.iter().map(|line| (line.key, line.sure_cents)));
        let balance: i128 = lines.iter().map(|line| line.sure_cents).sum();
        if balance < 0 && lines.iter().all(|line| line.missing.is_none()) {
            offer.refunds.extend(reckoning.refund(&lines));
            let in_doubt = reckoning.unbooked_runs(&lines).filter(|&run| run <= sheet.may_be_booked);
            offer.run_in_doubt = offer.run_in_doubt.max(in_doubt.max());
        }
    }
    offer
}

impl<'a> Reckoning<'a> {
    fn of(sheet: &'a Sheet, facts: &'a Facts) -> Self {
        let has_a_ledger = sheet.has_a_ledger();
        // Where the ledger speaks for a number, it does so for credit notes whose files have gone too.
        let is_the_ledgers = |key: &Key| {
            let is_an_einvoice = |row: &Row| row.counted_einvoice().is_some() && row.exported.is_none();
            has_a_ledger && !sheet.rows.get(key).is_some_and(is_an_einvoice)
        };
        let has_einvoices = |key: &Key| {
            let mut account = sheet.rows.range(key.numbers());
            account.any(|(_, row)| row.invoice.is_some() && row.exported.is_none())
        };
        let mut credits = sheet.credits_by_number(|key, source| match source {
            CreditSource::Ledger(_) => true,
            CreditSource::Note { is_in_files, .. } => is_in_files || !is_the_ledgers(key),
        });
        // But it may not know of e-invoices. So those cover what neither a row nor an e-invoice has taken up.
        let gone = sheet.credits_by_number(|key, source| {
            matches!(source, CreditSource::Note { is_in_files: false, .. })
                && is_the_ledgers(key)
                && has_einvoices(key)
        });
        for (key, cents) in gone {
            let taken_up = sheet.rows.get(&key).map_or(0, |row| match (row.exported, row.einvoice) {
                (Some(_), _) => cents,
                (None, einvoice) => einvoice.map_or(0, |it| it.cents),
            });
            let sum = credits.entry(key).or_default();
            *sum = sum.saturating_add(cents.saturating_sub(taken_up));
        }
        let sure_credits = sheet.credits_by_number(|key, source| match source {
            CreditSource::Ledger(_) => true,
            CreditSource::Note { is_a_guess, .. } => !is_a_guess && !is_the_ledgers(key),
        });
        Self {
            sheet,
            facts,
            has_a_ledger,
            bases: Side::BOTH.map(|side| sheet.basis_of(side)),
            credits,
            sure_credits,
            credited: sheet.credited(),
            denied_runs: booked::denied_runs(sheet, facts),
        }
    }

    /// `is_in_the_ledger` says whether the ledger has a row in its account.
    fn line(&self, key: Key, is_in_the_ledger: bool) -> Line<'a> {
        let Self { sheet, facts, .. } = self;
        let row = sheet.rows.get(&key);
        let less_setoffs = |cents: u64, basis| i128::from(cents) - i128::from(facts.cents_after(basis, &key));
        let exported = row.and_then(|row| row.exported);
        let is_a_blind_mark = |row: &Row| row.invoice.is_none() && row.unknown_run(facts).is_some();
        let einvoice =
            row.filter(|row| !(self.has_a_ledger && is_a_blind_mark(row))).and_then(Row::counted_einvoice);
        // Such a row may be a closed e-invoice under another number.
        let is_absent = self.has_a_ledger && einvoice.is_none_or(|it| it.is_out() && is_in_the_ledger);
        let absent = is_absent.then_some((0, self.bases[key.side as usize]));
        let in_ledger = exported.map(|it| (it.cents, it.basis)).or(absent);
        let unknown_run = row.filter(|_| einvoice.is_some()).and_then(|row| row.unknown_run(facts));

        let by_ledger = in_ledger.map(|(cents, basis)| less_setoffs(cents, basis));
        let by_einvoice = einvoice.map(|it| less_setoffs(it.cents, it.basis) - i128::from(it.set_off_cents));
        let by_einvoice = match unknown_run {
            Some(_) if by_ledger.is_some() => None,
            // It may have been set off in full and have left the ledger, which then speaks for later setoffs.
            Some(_) if self.has_a_ledger => Some(less_setoffs(0, self.bases[key.side as usize])),
            Some(_) => by_einvoice.map(|cents| cents.min(0)),
            None => by_einvoice,
        };
        let gross = by_ledger.into_iter().chain(by_einvoice).min().unwrap_or(0);
        let credit = |credits: &BTreeMap<Key, u64>| i128::from(credits.get(&key).copied().unwrap_or(0));
        // A row whose export is away may be as open as it was.
        let away = row.and_then(|row| row.lowest_cents).filter(|_| exported.is_none()).unwrap_or(0);
        let sure_if_booked = |run: RunId| {
            let by_ledger = in_ledger.map(|(cents, basis)| less_setoffs(cents.max(away), basis.max(run)));
            let cents =
                by_ledger.into_iter().chain(by_einvoice).min().unwrap_or(0) - credit(&self.sure_credits);
            let unsure =
                row.filter(|_| cents < 0 && exported.is_none()).map_or(0, |row| self.unsure_cents(&key, row));
            cents + i128::from(unsure).min(cents.abs())
        };
        let sure_cents = sure_if_booked(RunId(0));
        let at_stake = facts.at_stake.as_ref().and_then(|it| it.get(&key)).copied().unwrap_or(0);
        // An e-invoice that may have been paid takes up no credit.
        let may_be_paid = exported.is_none() && row.is_some_and(Row::may_be_paid);
        let unpaid = if may_be_paid && credit(&self.credits) > 0 { gross.min(0) } else { gross };
        let basis = in_ledger.map(|(_, basis)| basis);
        let missing = match basis {
            Some(basis) => facts.missing_after(basis.min(self.bases[key.side as usize])),
            // The ledger's account may be short by the setoffs on numbers that have left it.
            None => unknown_run
                .or(facts.missing_after(self.bases[key.side as usize]).filter(|_| self.has_a_ledger)),
        };
        Line {
            key,
            row,
            cents: gross - credit(&self.credits),
            sure_cents,
            doubt_cents: sure_if_booked(sheet.may_be_booked) - sure_cents,
            spare_cents: unpaid - credit(&self.credits) - i128::from(at_stake),
            basis,
            missing: missing.map(|it| it.run),
        }
    }

    /// What may have been taken off an e-invoice twice: a credit for what its payments left, which counts as paid, and
    /// the setoffs without which it has been written anew.
    fn unsure_cents(&self, key: &Key, row: &Row) -> u64 {
        let Some(((cents, _), einvoice)) = row.billed().zip(row.counted_einvoice()) else { return 0 };
        let unexplained = row
            .payments
            .iter()
            .fold(cents.saturating_sub(einvoice.cents), |rest, it| rest.saturating_sub(it.cents));
        let credit = self.sure_credits.get(key).filter(|_| !row.payments.is_empty());
        let shown = self.facts.setoffs_after(RunId(0), key).iter().find(|it| it.left_cents == cents);
        let set_off = shown.map_or(0, |it| {
            einvoice.all_set_off_cents(key, self.facts).saturating_sub(self.facts.cents_after(it.run, key))
        });
        credit.map_or(0, |&it| it.min(unexplained)).saturating_add(set_off)
    }

    /// What a number would offer if it were alone in its account.
    fn offer_line(&self, line: &Line, row: &Row) -> Offered {
        let facts = self.facts;
        let last_day = self.sheet.choices.last_day(row);
        let held_back = |reason, run| Offered { cents: 0, last_day: Day(0), held_back: Some((reason, run)) };
        let recent = RunId(facts.published.0.saturating_sub(REMAINDER_RUNS));
        let last =
            facts.setoffs_after(line.basis.map_or(recent, |basis| basis.min(recent)), &line.key).last();
        let cents = line.cents.clamp(0, MAX_AMOUNT_CENTS.into()) as u64;
        let is_in_doubt =
            |run| line.basis.is_some_and(|basis| run > basis || self.denied_runs.contains(&run));

        if row.is_withdrawn {
            return held_back(Reason::Withdrawn, RunId(0));
        }
        if !row.is_open() {
            return held_back(Reason::Closed, RunId(0));
        }
        // One that lacks its marks takes up no credit, so the firm must be asked about it.
        if self.credited.contains_key(&line.key) && !row.lacks_marks {
            return held_back(Reason::Credited, RunId(0));
        }
        if let Some(run) = line.missing {
            return held_back(Reason::MissingStatement, run);
        }
        if row.lacks_marks {
            return held_back(Reason::MissingMarks, RunId(0));
        }
        if row.has_come_back() {
            return held_back(Reason::CameBack, RunId(0));
        }
        if facts.at_stake.is_none() {
            return held_back(Reason::MissingBook, facts.published.next());
        }
        if let Some(reason) = row.doubts.first().filter(|_| cents > 0) {
            return held_back(
                reason,
                last.filter(|_| matches!(reason, Reason::BelowRemainder | Reason::MayBeBooked))
                    .map_or(RunId(0), |it| it.run),
            );
        }
        let Some(last_day) = last_day else {
            return held_back(Reason::AwaitsFiles, RunId(0));
        };
        match last {
            Some(last) if cents < last.left_cents && is_in_doubt(last.run) => {
                held_back(Reason::MayBeBooked, last.run)
            }
            Some(last) if cents > last.left_cents => {
                Offered { cents: last.left_cents, last_day, held_back: Some((Reason::Raised, last.run)) }
            }
            _ => Offered { cents, last_day, held_back: None },
        }
    }

    fn offer_account(&self, lines: &[Line]) -> Vec<(Key, Offered)> {
        let listed =
            lines.iter().filter_map(|line| Some((line, line.row.filter(|row| row.invoice.is_some())?)));
        let mut offers = Vec::from_iter(listed.map(|(line, row)| (line, row, self.offer_line(line, row))));
        let short = || lines.iter().filter(|line| line.spare_cents < 0);
        let mut shortfall: i128 = short().map(|line| -line.spare_cents).sum();
        if shortfall > 0 {
            let run = short().map(|line| self.cause(line)).max().unwrap_or_default();
            // What drops out sooner may then be paid, and would cover nothing.
            offers.sort_by_cached_key(|(_, row, offered)| Reverse((offered.last_day, row.issued())));
            // After a setoff the newest may bill its debt again. A credit is covered by the smallest that will do.
            let last_day = offers.first().map(|(.., offered)| offered.last_day);
            let will_do = |(line, _, offered): &(&Line, &Row, Offered)| {
                run.0 == 0
                    && Some(offered.last_day) == last_day
                    && offered.cents > 0
                    && line.spare_cents >= shortfall
            };
            let smallest =
                (0..offers.len()).filter(|&it| will_do(&offers[it])).min_by_key(|&it| offers[it].2.cents);
            smallest.inspect(|&it| offers.swap(0, it));
            for (line, _, offered) in &mut offers {
                if shortfall > 0 && offered.cents > 0 {
                    *offered =
                        Offered { cents: 0, last_day: Day(0), held_back: Some((Reason::Shortfall, run)) };
                    shortfall -= line.spare_cents.max(0);
                }
            }
        }
        offers.into_iter().map(|(line, _, offered)| (line.key, offered)).collect()
    }

    /// The run that leaves a line short, or 0 if only credits do.
    fn cause(&self, line: &Line) -> RunId {
        if self.facts.at_stake.as_ref().and_then(|it| it.get(&line.key)).is_some_and(|&cents| cents > 0) {
            return self.facts.published.next();
        }
        let unbooked = self.facts.setoffs_after(line.basis.unwrap_or_default(), &line.key);
        unbooked.last().map(|setoff| setoff.run).unwrap_or_default()
    }

    fn unbooked_runs(&self, lines: &[Line]) -> impl Iterator<Item = RunId> {
        let unbooked = lines.iter().filter_map(|line| Some(self.facts.setoffs_after(line.basis?, &line.key)));
        unbooked.flatten().map(|setoff| setoff.run)
    }

    fn refund(&self, lines: &[Line]) -> Option<Refund> {
        let balance: i128 = lines.iter().map(|line| line.sure_cents + line.doubt_cents).sum();
        (balance < 0).then(|| Refund {
            side: lines[0].key.side,
            partner: lines[0].key.partner,
            cents: u64::try_from(-balance).unwrap_or(u64::MAX),
            unbooked_runs: self.unbooked_runs(lines).filter(|&run| run > self.sheet.may_be_booked).collect(),
        })
    }
}
