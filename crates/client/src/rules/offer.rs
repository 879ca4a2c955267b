//! From a sheet to the amounts of a book, account by account.
//!
//! 1. A number's *line* is its amount, less its credits and the setoffs that the amount does not show. A number that
//!    has left the ledger has amount 0.
//! 2. It offers its line if it has a word that counts, is not out, and does not wait. But it offers no more than its last
//!    setoff left, while that is unbooked or recent.
//! 3. Its *spare* is its line, less the most that runs in progress can set off on it. Negative spares add up to the
//!    *shortfall*. Whole invoices are left out until their spares cover it.
//! 4. If a list's own lines add up to less than zero, that is a refund, unless it rests on a guess or on a run that the
//!    firm has not called unbooked.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use gridlock_book::{Day, FirmTag, Side};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{
    Doubt, Facts, Key, Row, Sheet, parse_day,
    verdict::{Verdict, Verdicts},
};

/// What a sheet brings to a book.
#[derive(Clone, Debug, Default)]
pub struct Offer {
    /// One for each row that has an invoice.
    pub invoices: BTreeMap<Key, Offered>,
    /// By how much credits, and setoffs beyond their numbers' amounts, lower each [account](Key::account).
    pub credit_cents: BTreeMap<Key, u64>,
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
    /// What is open on it by the firm's files and all setoffs, whether or not that is offered.
    pub left_cents: u64,
    /// It is in no run with a later date.
    pub last_day: Day,
    /// Why it offers less than its files show.
    pub held_back: Option<Hold>,
}

/// Why an invoice is held back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// In a word.
    pub reason: Reason,
    /// The run that it concerns, or 0.
    pub run: RunId,
    /// The weightiest of its doubts, whatever the reason is.
    pub doubt: Option<Doubt>,
    /// Only a confirmation with an amount lifts it, for this reason or for any lighter one.
    pub needs_open: bool,
}

impl Hold {
    /// One that has nothing else behind it.
    pub fn new(reason: Reason, run: RunId) -> Self {
        Self { reason, run, doubt: None, needs_open: false }
    }
}

/// The kinds of hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// A person has withdrawn it, or may have.
    Withdrawn,
    /// It has gone through `pay`.
    Paid,
    /// It counts as paid, since a payment names it or its e-invoice was away.
    Closed,
    /// A credit note or a correction takes back all of it.
    Credited,
    /// No word that it is open counts any more.
    AwaitsFiles,
    /// Its files do not agree with what is known. Its [`Doubt`] has the facts.
    DoesNotAddUp,
    /// Its amount has fallen, by a payment or by a setoff that is not said to be booked.
    MayBeBooked,
    /// It may bill an earlier invoice of the same amount again.
    BilledAnew,
    /// A paid row has its number, under another firm's id.
    PaidUnderAnotherId,
    /// It is from before a fresh start or a restoration, and a book is lost that may have withdrawn or credited it.
    MissingMarks,
    /// Its amount is above what its last setoff left. It offers that remainder.
    Raised,
    /// Credits, or setoffs on other numbers, leave too little in its account.
    Shortfall,
    /// A statement that is not booked is erased or unreadable.
    MissingStatement,
    /// A run is in progress with a book that is not here.
    MissingBook,
    /// It is not [due soon enough](Sheet::due_within_days). That is the firm's wish, and needs no attention.
    NotDue,
    /// A payment or a note for less than is left of it names it, or may be for it.
    PartlySettled,
}

impl Reason {
    /// Whether the firm's own word or files have taken it out, so that it is not listed as open.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Withdrawn | Self::Paid | Self::Closed | Self::Credited)
    }

    /// Whether it waits for a confirmation. The others are out, or bounded by their accounts and the runs.
    pub fn is_confirmable(self) -> bool {
        !self.is_final()
            && !matches!(
                self,
                Self::Raised | Self::Shortfall | Self::MissingStatement | Self::MissingBook | Self::NotDue
            )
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
    spare_cents: i128,
    /// The ledger's basis, if it speaks for this number.
    basis: Option<RunId>,
}

/// What the lines of all accounts are made from.
struct Reckoning<'a> {
    sheet: &'a Sheet,
    facts: &'a Facts,
    has_a_ledger: bool,
    bases: [RunId; 2],
    verdicts: Verdicts<'a>,
}

/// Decides what is offered.
pub fn offer(sheet: &Sheet, facts: &Facts) -> Offer {
    let bases = Side::BOTH.map(|side| sheet.basis_of(side));
    let verdicts = Verdicts::new(sheet, facts);
    let reckoning = Reckoning { sheet, facts, has_a_ledger: sheet.has_a_ledger(), bases, verdicts };
    let mut keys = Vec::from_iter(sheet.rows.keys().chain(sheet.credits.keys()).copied());
    if reckoning.has_a_ledger {
        keys.extend(facts.setoffs.keys().chain(facts.at_stake.iter().flat_map(|it| it.keys())));
    }
    keys.sort();
    keys.dedup();
    let mut offer = Offer::default();
    for keys in keys.chunk_by(|a, b| a.account() == b.account()) {
        let account = keys[0].account();
        let is_in_the_ledger = sheet.rows.range(account.numbers()).any(|(_, row)| row.exported.is_some());
        let lines = Vec::from_iter(keys.iter().map(|&key| reckoning.line(key, is_in_the_ledger)));
        offer.invoices.extend(reckoning.offer_account(&lines));
        if let Ok(cents @ 1..) = u64::try_from(-lines.iter().map(|line| line.cents.min(0)).sum::<i128>()) {
            offer.credit_cents.insert(account, cents);
        }
        // A ledger that has booked a deposit's net line on the fund as a partner shows a credit there.
        let has_cash = || {
            sheet.cash.as_ref().is_some_and(|cash| cash.accounts.contains_key(&account.partner))
                || facts.cash.setoffs.iter().any(|(_, key, _)| key.partner == account.partner)
        };
        if lines.iter().map(|line| line.cents).sum::<i128>() < 0
            && !has_cash()
            && reckoning.is_a_lists_balance(&lines)
        {
            offer.refunds.extend(reckoning.refund(&lines));
            let in_doubt = reckoning.unbooked_runs(&lines).filter(|&run| run <= sheet.may_be_booked);
            offer.run_in_doubt = offer.run_in_doubt.max(in_doubt.max());
        }
    }
    offer
}

impl<'a> Reckoning<'a> {
    /// `is_in_the_ledger` says whether the ledger has a row in its account.
    fn line(&self, key: Key, is_in_the_ledger: bool) -> Line<'a> {
        let Self { sheet, facts, .. } = self;
        let row = sheet.rows.get(&key);
        let side_basis = self.bases[key.side as usize];
        let has_ended = row.is_some_and(|it| it.closed.is_some() || !it.is_in_files());
        // A ledger's row may be such an e-invoice under another number.
        let is_listed = is_in_the_ledger || sheet.exported_sides[key.side as usize];
        let is_absent = |row: &Row| {
            row.exported.is_none()
                && row.einvoice.is_none_or(|it| has_ended && (is_listed || it.was_exported))
        };
        let is_absent = self.has_a_ledger && row.is_none_or(is_absent);
        let basis = row.and_then(|row| row.exported).map(|it| it.basis).or(is_absent.then_some(side_basis));
        let unknown_run = row.filter(|_| basis.is_none()).and_then(|row| row.unknown_run(facts));
        let gross = match row.and_then(|row| row.line(&key, facts)) {
            _ if is_absent => -i128::from(facts.cents_after(side_basis, &key)),
            // One that counts as paid has nothing left, for a run in progress either.
            Some(cents) if unknown_run.is_some() || (has_ended && basis.is_none()) => cents.min(0),
            cents => cents.unwrap_or(0),
        };
        let cents = gross - i128::from(sheet.credits.get(&key).copied().unwrap_or(0));
        let spare_cents = if has_ended { cents.min(0) } else { cents } - i128::from(facts.at_stake_on(&key));
        Line { key, row, cents, spare_cents, basis }
    }

    /// What a number would offer if nothing bounded its account.
    fn offer_line(&self, key: &Key, row: &Row) -> Offered {
        let Verdict { line_cents, left_cents, hold, .. } = self.verdicts.on(key, row);
        let last_day = self.sheet.choices.last_day(row);
        let because = |reason| Hold { reason, run: RunId(0), ..hold.unwrap_or(Hold::new(reason, RunId(0))) };
        let hold = match hold {
            _ if row.paid.is_some() && !row.waits_as_a_rest() => because(Reason::Paid),
            Some(hold) => hold,
            _ if last_day.is_none() || (line_cents > 0 && self.needs_a_new_word(row)) => {
                because(Reason::AwaitsFiles)
            }
            _ if left_cents > 0 && self.is_not_due(row) => because(Reason::NotDue),
            _ => {
                let last = self.facts.last_setoff(row.exported.map(|it| it.basis), key);
                let raised = last.filter(|_| line_cents > left_cents);
                let held_back = raised.map(|it| Hold { run: it.run, ..because(Reason::Raised) });
                return Offered {
                    cents: left_cents,
                    left_cents,
                    last_day: last_day.unwrap_or_default(),
                    held_back,
                };
            }
        };
        Offered { cents: 0, left_cents, last_day: Day(0), held_back: Some(hold) }
    }

    fn is_not_due(&self, row: &Row) -> bool {
        let Some(days) = self.sheet.bills_due_within() else { return false };
        let bill = row.invoice.as_ref().filter(|it| it.side == Side::Payable);
        let due = bill.and_then(|it| row.pay_day.or(parse_day(&it.due)));
        due.is_some_and(|due| due.0 > self.facts.now.day.0.saturating_add(days))
    }

    /// Whether it has dropped out, and would take part if its e-invoice were new, or its list no copy.
    fn needs_a_new_word(&self, row: &Row) -> bool {
        let Self { sheet, facts, .. } = self;
        let today = facts.now.day;
        let of_its_file =
            |id| sheet.exports.iter().find(|file| Some(file.id) == id).map(|file| file.date.day);
        let day = row.exported.map_or(Some(today), |it| of_its_file(it.file));
        sheet.choices.last_day(row) < Some(today)
            && day.and_then(|day| sheet.choices.last_day_from(row, day)) >= Some(today)
    }

    fn offer_account(&self, lines: &[Line]) -> Vec<(Key, Offered)> {
        let listed =
            lines.iter().filter_map(|line| Some((line, line.row.filter(|row| row.invoice.is_some())?)));
        let mut offers =
            Vec::from_iter(listed.map(|(line, row)| (line, row, self.offer_line(&line.key, row))));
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
                    let held_back = Some(Hold::new(Reason::Shortfall, run));
                    *offered = Offered { cents: 0, last_day: Day(0), held_back, ..*offered };
                    shortfall -= line.spare_cents.max(0);
                }
            }
        }
        offers.into_iter().map(|(line, _, offered)| (line.key, offered)).collect()
    }

    /// The run that leaves a line short, or 0 if only credits do.
    fn cause(&self, line: &Line) -> RunId {
        if self.facts.at_stake_on(&line.key) > 0 {
            return self.facts.published.next();
        }
        let unbooked = self.facts.setoffs_after(line.basis.unwrap_or_default(), &line.key);
        unbooked.last().map(|setoff| setoff.run).unwrap_or_default()
    }

    /// Whether a list speaks plainly for all of an account. It may not know of e-invoices, and a row whose export is away
    /// may be as open as it was.
    fn is_a_lists_balance(&self, lines: &[Line]) -> bool {
        let account = lines[0].key.account();
        let is_the_lists = |line: &Line| {
            let is_elsewhere =
                |row: &Row| row.lowest_cents > Some(0) || row.einvoice.is_some_and(|it| !it.was_exported);
            // The ledger's account may be short by the setoffs on numbers that have left it.
            let side_basis = self.bases[account.side as usize];
            line.basis.is_some_and(|it| self.facts.missing_after(it.min(side_basis)).is_none())
                && !line.row.is_some_and(|row| row.exported.is_none() && is_elsewhere(row))
        };
        let Sheet { exported_sides, listed_sides, einvoices_forgotten_through, .. } = self.sheet;
        // An empty list speaks for both sides, but may never have had this one's e-invoices.
        let may_be_of_einvoices = einvoices_forgotten_through.is_some() && *exported_sides != [false; 2];
        let side = account.side as usize;
        let may_have_side = listed_sides[side] && (exported_sides[side] || !may_be_of_einvoices);
        may_have_side && !self.sheet.guessed.contains(&account) && lines.iter().all(is_the_lists)
    }

    fn unbooked_runs(&self, lines: &[Line]) -> impl Iterator<Item = RunId> {
        let unbooked = lines.iter().filter_map(|line| Some(self.facts.setoffs_after(line.basis?, &line.key)));
        unbooked.flatten().map(|setoff| setoff.run)
    }

    fn refund(&self, lines: &[Line]) -> Option<Refund> {
        let may_be_booked = self.sheet.may_be_booked;
        let if_booked = |line: &Line| {
            let unbooked = self.facts.setoffs_after(line.basis.unwrap_or_default(), &line.key).iter();
            line.cents
                + unbooked.filter(|it| it.run <= may_be_booked).map(|it| i128::from(it.cents)).sum::<i128>()
        };
        let balance: i128 = lines.iter().map(if_booked).sum();
        (balance < 0).then(|| Refund {
            side: lines[0].key.side,
            partner: lines[0].key.partner,
            cents: u64::try_from(-balance).unwrap_or(u64::MAX),
            unbooked_runs: self.unbooked_runs(lines).filter(|&run| run > may_be_booked).collect(),
        })
    }
}
