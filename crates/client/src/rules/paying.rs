//! Bills that are about to be paid: they are taken out for good, and what is left of each is written down once.
//!
//! A *figure* is an amount less the setoffs that it does not show. Nothing is guessed: where that is not known to the
//! cent, there is no figure. `journal/offers/paying.md` has the reasons.

use std::{
    cell::OnceCell,
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
};

use gridlock_book::{Day, Side};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{
    Doubt, Facts, Hold, Key, NetTransfer, OtherTransfer, Outcome, Reason, Row, Sheet, Trace,
    verdict::{Verdicts, Word},
};

/// See [`Change::Pay`](super::Change::Pay).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Paying {
    /// The bills.
    pub bills: Vec<Bill>,
    /// The last run whose setoffs their amounts show, if the firm has said so.
    pub booked: Option<RunId>,
    /// If they are for a [payment run](super::PaymentRun), a hash of what the firm has asked for.
    pub request: Option<u64>,
    /// Those of its proposal that list credits.
    pub net_transfers: Vec<NetTransfer>,
    /// Those that pay no bill of the book.
    pub other_transfers: Vec<OtherTransfer>,
    /// To which account each bill is paid, if its file says.
    pub accounts: BTreeMap<Key, String>,
    /// See [`PaymentRun::ticket`](super::PaymentRun::ticket).
    pub ticket: u32,
    /// If its run was made before, a person wants that file again.
    pub repeats: bool,
}

/// One of those.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bill {
    /// Which.
    pub key: Key,
    /// What is open on it in the firm's accounts. Without this, its last files count.
    pub cents: Option<u64>,
}

/// The mark of a bill that has gone through `pay`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paid {
    /// When it first did.
    pub on: Day,
    /// It explains one bank entry, unless evidence has failed to fit in its account since.
    pub awaits_entry: bool,
    /// The last that it was given, unless later files may have lowered it.
    pub figure: Option<Figure>,
    /// The least of its figures that they have lowered. Only files bear out as much again.
    pub outdated_cents: Option<u64>,
    /// Who pays it.
    pub way: Way,
}

/// How a bill is paid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    /// The firm has asked for its figure, and may have paid that.
    #[default]
    ByHand,
    /// It was taken out for a payment run, and none has it yet.
    Reserved,
    /// A payment run has it.
    InRun(Transfer),
}

/// What a payment run pays on one bill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// That run's number.
    pub run: u32,
    /// What goes to the bank.
    pub cents: u64,
    /// What was taken off for its credit note.
    pub credit_cents: u64,
    /// What its list will have as open once the payment and all setoffs are booked.
    pub rest_cents: u64,
}

impl Transfer {
    /// What is still owed on its bill afterwards.
    pub fn leaves_cents(self) -> u64 {
        self.rest_cents.saturating_sub(self.credit_cents)
    }
}

impl Row {
    /// Its part in a payment run.
    pub fn transfer(&self) -> Option<Transfer> {
        if let Way::InRun(transfer) = self.paid?.way { Some(transfer) } else { None }
    }
}

impl Paid {
    /// That of a bill which was [paid](super::Record) and returns. No amount is believed, and its day is not known.
    pub(super) const SETTLED: Self =
        Self { on: Day(0), awaits_entry: false, figure: None, outdated_cents: Some(0), way: Way::ByHand };
}

/// What is left to pay of a bill, with what the firm had said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figure {
    /// What is left.
    pub cents: u64,
    /// See [`Bill::cents`].
    pub open_cents: Option<u64>,
    /// See [`Paying::booked`].
    pub booked: Option<RunId>,
}

impl Figure {
    /// Only another amount, or another word on what the same amount shows, is another question.
    fn answers(self, bill: Bill, booked: Option<RunId>) -> bool {
        match bill.cents == self.open_cents {
            true => booked.is_none() || booked == self.booked,
            false => bill.cents.is_none(),
        }
    }
}

/// Why it cannot be said what is left to pay of a bill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoFigure {
    /// No book with five receipts has it.
    #[error("no saved book has its figure yet")]
    NotSaved,
    /// A closed run may set it off.
    #[error("run {0} has closed, and may still set it off")]
    WaitsForRun(RunId),
    /// No amount was given, and the files have none.
    #[error("it is not in the files that you last sent, so check the firm and the number")]
    NotListed,
    /// The verdict on it is not answered by what the firm has given.
    #[error("it {0}")]
    HeldBack(Hold),
    /// The sheet [lacks files](Sheet::lacks_files).
    #[error("your newest files are not sent, or not all of them were taken")]
    OldFiles,
    /// Its amount is above that of the files.
    #[error("its amount is more than the {}.{:02} that your files leave of it", .0 / 100, .0 % 100)]
    AboveFiles(u64),
    /// It has had such a figure, and later files have lowered that.
    #[error("since its last figure, your files have shown less, or that it is paid, credited or gone")]
    LowerSince,
    /// It depends on whether this run is booked.
    #[error("it depends on whether you have booked run {0}")]
    SayWhatIsBooked(RunId),
    /// What is said to be booked lies ahead.
    #[error("no amount can show the setoffs of run {0}, which has not been published")]
    NotPublished(RunId),
    /// A statement that is not booked is erased or unreadable.
    #[error("it may have been set off in runs up to {0}, whose statements are erased or unreadable")]
    MissingStatement(RunId),
    /// The debt may have been renumbered, billed anew or mistyped.
    #[error("run {0} is not booked, and set off another number or id that may be the same debt")]
    SetOffElsewhere(RunId),
    /// See [`Row::lacks_marks`].
    #[error("a book or a run that is lost may have paid it or set it off")]
    MissingMarks,
    /// A payment run has it.
    #[error("it is in payment run {0}")]
    InPaymentRun(u32),
    /// The files have shown it as paid. For a payment run, also that it has had a figure.
    #[error("it went through `pay` before, or your files have shown all or some of it as paid")]
    PaidBefore,
    /// It may be disputed.
    #[error("it is withdrawn")]
    Withdrawn,
    /// Its supplier may collect it.
    #[error("your files say that it is collected, or is not paid by a plain transfer")]
    Collected,
    /// For a payment run: the firm has said when it is paid, as it does of a direct debit.
    #[error("it has a pay day, so it may be collected or paid otherwise")]
    HasAPayDay,
    /// That may be its payment, or a setoff that is booked on account.
    #[error("your files have a credit or a payment with that firm which is not allocated")]
    UnallocatedCredit,
    /// For a payment run: only a part of it is asked for.
    #[error("setoffs cover the amount that you gave, but your files leave more of it open")]
    PartSetOff,
    /// For a payment run: its transfer is net of a credit that is spent, or may be.
    #[error("its transfer takes off a credit that another transfer has taken, or may have")]
    CreditTaken,
    /// For a payment run that is repeated: it had no figure then.
    #[error("it had no figure when this payment run was made")]
    TooLate,
    /// Its amount is above what a run left, and not just by its setoffs.
    #[error("its amount is more than the {}.{:02} that run {run} left of it", left_cents / 100, left_cents % 100)]
    AboveRemainder {
        /// That run.
        run: RunId,
        /// What it left.
        left_cents: u64,
    },
}

impl NoFigure {
    /// A name for programs, which stays the same when the message is reworded.
    pub fn code(self) -> &'static str {
        match self {
            Self::NotSaved => "not_saved",
            Self::WaitsForRun(_) => "waits_for_run",
            Self::NotListed => "no_such_invoice",
            Self::HeldBack(_) => "needs_amount",
            Self::OldFiles => "old_files",
            Self::AboveFiles(_) => "above_files",
            Self::HasAPayDay => "pay_day",
            Self::UnallocatedCredit => "unallocated_credit",
            Self::PartSetOff => "part_set_off",
            Self::LowerSince => "lower_since",
            Self::SayWhatIsBooked(_) => "say_what_is_booked",
            Self::NotPublished(_) => "not_published",
            Self::MissingStatement(_) => "missing_statement",
            Self::SetOffElsewhere(_) => "set_off_elsewhere",
            Self::MissingMarks => "missing_marks",
            Self::InPaymentRun(_) => "in_payment_run",
            Self::PaidBefore => "paid_before",
            Self::Withdrawn => "withdrawn",
            Self::Collected => "direct_debit",
            Self::CreditTaken => "credit_taken",
            Self::TooLate => "too_late",
            Self::AboveRemainder { .. } => "above_remainder",
        }
    }
}

impl Sheet {
    pub(super) fn pay(&mut self, paying: &Paying, facts: &Facts) -> Outcome {
        let figures = self.figures(paying, facts);
        self.take_out_to_pay(&paying.bills, facts);
        for (&bill, cents) in paying.bills.iter().zip(figures) {
            let Some(paid) = self.row(bill.key).paid.as_mut().filter(|it| !matches!(it.way, Way::InRun(_)))
            else {
                continue;
            };
            paid.way = Way::ByHand;
            if let Ok(cents) = cents
                && !paid.figure.is_some_and(|it| it.answers(bill, paying.booked))
            {
                paid.figure = Some(Figure { cents, open_cents: bill.cents, booked: paying.booked });
            }
        }
        Ok(paying.bills.len())
    }

    /// An unknown number may be mistyped, or bill another anew. So it stops the other bills of its account.
    pub(super) fn take_out_to_pay(&mut self, bills: &[Bill], facts: &Facts) {
        let mut unknown = BTreeMap::new();
        let mut doubts = Vec::new();
        for &Bill { key, cents } in bills {
            let row = self.row(key);
            if !row.is_in_files() && row.is_open() {
                unknown
                    .insert(key.scope(), Doubt::Payment { day: facts.now.day, cents, is_on_account: false });
            }
            doubts.push(row.doubts.clone());
        }
        unknown.into_iter().for_each(|(scope, doubt)| self.stop(scope, doubt, facts.now));
        for (bill, doubts) in bills.iter().zip(doubts) {
            let row = self.row(bill.key);
            row.doubts = doubts;
            row.note_going_out(facts);
            row.paid.get_or_insert(Paid {
                on: facts.now.day,
                awaits_entry: true,
                way: Way::Reserved,
                ..Paid::default()
            });
        }
    }

    /// Of a saved sheet: the figure that it has for each bill, or why it has none.
    pub fn left_to_pay(&self, paying: &Paying, facts: &Facts) -> Vec<Result<u64, NoFigure>> {
        let left = |(&bill, anew): (&Bill, Result<u64, NoFigure>)| {
            let Some(row) = self.rows.get(&bill.key) else {
                // A full backup has kept only its bar.
                return anew.and_then(|cents| self.bars(bill.key).then_some(cents).ok_or(NoFigure::NotSaved));
            };
            if let Err(NoFigure::InPaymentRun(_) | NoFigure::OldFiles) = anew {
                return anew;
            }
            match row.paid.ok_or(NoFigure::NotSaved)?.figure {
                Some(it) if it.answers(bill, paying.booked) || (bill.cents.is_none() && anew.is_err()) => {
                    Ok(it.cents)
                }
                _ => anew.and(Err(NoFigure::NotSaved)),
            }
        };
        paying.bills.iter().zip(self.figures(paying, facts)).map(left).collect()
    }

    /// The facts must reach back to [`Paying::booked`], or else to the first run.
    pub(super) fn figures(&self, paying: &Paying, facts: &Facts) -> Vec<Result<u64, NoFigure>> {
        let reckoning = Reckoning::new(self, facts, paying);
        paying.bills.iter().map(|&bill| reckoning.figure(bill)).collect()
    }
}

/// Some numbers, each with the last run that has or may set it off. The latest is first.
type LastRuns = Vec<(Reverse<RunId>, Key)>;

struct Reckoning<'a> {
    sheet: &'a Sheet,
    facts: &'a Facts,
    booked: Option<RunId>,
    verdicts: Verdicts<'a>,
    /// Nobody looks at each line of a run's file.
    is_for_a_run: bool,
    is_for_one_bill: bool,
    lacks_files: bool,
    have_left: HashSet<Trace>,
    /// A number for each account and amount.
    billed: OnceCell<HashMap<(Key, u64), Key>>,
    /// See [`Sheet::bills_beside_credits`].
    beside_credits: HashMap<Key, NoFigure>,
    /// The bills whose transfers list their credit notes.
    are_net: HashSet<Key>,
    has_a_ledger: bool,
    by_account: HashMap<Key, LastRuns>,
    /// Of those, the ones whose setoffs no plain row of their own bears.
    strays_by_account: HashMap<Key, LastRuns>,
    by_number: HashMap<u64, LastRuns>,
    strays_by_number: HashMap<u64, LastRuns>,
}

impl<'a> Reckoning<'a> {
    fn new(sheet: &'a Sheet, facts: &'a Facts, paying: &Paying) -> Self {
        let set_off =
            facts.setoffs.iter().filter_map(|(&key, setoffs)| Some((Reverse(setoffs.last()?.run), key)));
        let at_stake = facts.at_stake.iter().flatten().filter(|(_, cents)| **cents > 0);
        let mut all =
            Vec::from_iter(set_off.chain(at_stake.map(|(&key, _)| (Reverse(facts.published.next()), key))));
        all.retain(|(_, key)| key.side == Side::Payable);
        all.sort();
        let mut this = Self {
            sheet,
            facts,
            booked: paying.booked,
            verdicts: Verdicts::new(sheet, facts),
            is_for_a_run: paying.request.is_some(),
            is_for_one_bill: paying.request.is_none() && paying.bills.len() == 1,
            lacks_files: sheet.lacks_files(),
            billed: OnceCell::new(),
            have_left: sheet.traces.iter().copied().collect(),
            beside_credits: sheet.bills_beside_credits(paying, facts),
            are_net: paying.net_transfers.iter().flat_map(|it| sheet.with_their_notes(it)).collect(),
            has_a_ledger: sheet.has_a_ledger(),
            by_account: HashMap::new(),
            strays_by_account: HashMap::new(),
            by_number: HashMap::new(),
            strays_by_number: HashMap::new(),
        };
        for last @ (_, key) in all {
            let bears_them = |row: &Row| {
                let is_at_its_remainder =
                    row.exported.map(|it| it.cents) == facts.last_setoff(None, &key).map(|it| it.left_cents);
                this.is_plain(&key, row)
                    && (is_at_its_remainder
                        || (row.fails_to_add_up(&key, facts).is_none()
                            && row.line(&key, facts) >= Some(facts.at_stake_on(&key).into())))
            };
            let is_a_stray = !sheet.rows.get(&key).is_some_and(bears_them);
            this.by_account.entry(key.account()).or_default().push(last);
            this.by_number.entry(key.number).or_default().push(last);
            if is_a_stray {
                this.strays_by_account.entry(key.account()).or_default().push(last);
                this.strays_by_number.entry(key.number).or_default().push(last);
            }
        }
        this
    }

    /// Whether the files have it, and nothing says that it may be another number's debt.
    fn is_plain(&self, key: &Key, row: &Row) -> bool {
        row.is_in_files()
            && self.verdicts.on(key, &Row { is_withdrawn: false, ..row.clone() }).needs <= Word::Ledger
    }

    fn figure(&self, bill @ Bill { key, cents }: Bill) -> Result<u64, NoFigure> {
        let Self { sheet, facts, booked, .. } = *self;
        let mark = sheet.rows.get(&key);
        let paid = mark.map_or(sheet.record.has_paid(key).then_some(Paid::SETTLED), |row| row.paid);
        match paid.map(|it| it.way) {
            Some(Way::InRun(transfer)) => return Err(NoFigure::InPaymentRun(transfer.run)),
            Some(Way::ByHand) if self.is_for_a_run => return Err(NoFigure::PaidBefore),
            _ if self.lacks_files => return Err(NoFigure::OldFiles),
            _ => booked
                .filter(|&run| run > facts.published)
                .map_or(Ok(()), |run| Err(NoFigure::NotPublished(run)))?,
        }
        let row = mark.filter(|row| row.is_in_files());
        // A lost book may have had a bill that is not listed here.
        if row.map_or(sheet.marks_lost_on.or(sheet.record.lacks_bills_through()).is_some(), |row| {
            row.lacks_marks
        }) {
            return Err(NoFigure::MissingMarks);
        }
        let outdated_cents = paid.and_then(|it| it.outdated_cents);
        let word = match cents {
            Some(_) if self.is_for_one_bill => Word::LowerAmount,
            Some(_) => Word::Ledger,
            None => Word::Bare,
        };
        self.judge(bill, word).map_err(|why| match why {
            NoFigure::PaidBefore | NoFigure::NotListed if outdated_cents.is_some() => NoFigure::LowerSince,
            why => why,
        })?;
        if facts.at_stake.is_none() || facts.at_stake_on(&key) > 0 {
            return Err(NoFigure::WaitsForRun(facts.published.next()));
        }
        let by_the_files = || self.by_the_files(key, row.ok_or(NoFigure::NotListed)?);
        let Some(cents) = cents else { return by_the_files() };
        let cents = self.by_its_amount(key, row, cents)?;
        // The amount may be from the same old table.
        let is_borne_out = || self.judge(Bill { key, cents: None }, Word::Bare).and_then(|()| by_the_files());
        if outdated_cents.is_some_and(|it| cents >= it) && !is_borne_out().is_ok_and(|it| cents <= it) {
            return Err(NoFigure::LowerSince);
        }
        let Some(row) = row else {
            let is_news = outdated_cents.is_some() || !self.have_left.contains(&Trace::of(&key));
            return match bill.cents.is_some_and(|it| word < Word::Amount && self.has_a_twin(key, it)) {
                _ if !is_news => Err(NoFigure::PaidBefore),
                true => Err(NoFigure::HeldBack(Hold::new(Reason::BilledAnew, RunId(0)))),
                false => Ok(cents),
            };
        };
        let listed = row.left_if_booked(&key, booked, &self.verdicts);
        let note = row.credit_note().filter(|_| !self.are_net.contains(&key)).map_or(0, |it| it.1);
        match listed.saturating_sub(note) {
            most if cents > most => Err(NoFigure::AboveFiles(most)),
            1.. if cents == 0 && self.is_for_a_run => Err(NoFigure::PartSetOff),
            _ if cents == listed => self.judge(bill, word.min(Word::Amount)).map(|()| cents),
            _ => Ok(cents),
        }
    }

    /// Whether the verdict on a bill lets it be paid, beside this word.
    fn judge(&self, Bill { key, cents }: Bill, word: Word) -> Result<(), NoFigure> {
        let sheet = self.sheet;
        let mark = sheet.rows.get(&key);
        let is_listed = mark.is_some_and(Row::is_in_files);
        let is_barred = sheet.bars(key);
        if !is_listed && (is_barred || (self.is_for_a_run && self.have_left.contains(&Trace::of(&key)))) {
            return Err(NoFigure::PaidBefore);
        }
        if let Some(row) = mark {
            let verdict = self.verdicts.on(&key, row);
            // Only a run notes that it has taken a credit note off.
            let has_a_note = row.credit_note().is_some() && !self.is_for_a_run && cents.is_none();
            if let Some(hold) = verdict.hold.filter(|_| has_a_note || verdict.needs > word) {
                return Err(match (hold.reason, hold.doubt) {
                    (Reason::Closed, _) | (_, Some(Doubt::WentThroughPay)) => NoFigure::PaidBefore,
                    (Reason::Withdrawn, _) => NoFigure::Withdrawn,
                    _ => NoFigure::HeldBack(hold),
                });
            }
            if row.is_collected() && word < Word::Amount {
                return Err(NoFigure::Collected);
            } else if row.pay_day.is_some() && self.is_for_a_run {
                return Err(NoFigure::HasAPayDay);
            }
        }
        match self.beside_credits.get(&key) {
            _ if !is_listed && cents.is_none() => Err(NoFigure::NotListed),
            Some(&why) if word < Word::Amount => Err(why),
            _ => Ok(()),
        }
    }

    /// Whether a bill that was never sent has the amount of one in its account that is listed or paid.
    fn has_a_twin(&self, key: Key, cents: u64) -> bool {
        let billed = self.billed.get_or_init(|| {
            let listed = self.sheet.rows.iter().map(|(&key, row)| (key, row.billed()));
            let all = listed.chain(self.sheet.record.bills().map(|it| (it.key, it.billed)));
            all.filter_map(|(key, billed)| Some(((key.account(), billed?.0), key))).collect()
        });
        billed.get(&(key.account(), cents)).is_some_and(|other| *other != key)
    }

    fn by_its_amount(&self, key: Key, row: Option<&Row>, cents: u64) -> Result<u64, NoFigure> {
        let Self { facts, booked, .. } = *self;
        let basis = booked.unwrap_or_default();
        let own = facts.setoffs_after(basis, &key).last().map(|it| it.run);
        let missing = facts.missing_after(basis).map(|it| it.run).or(facts.sum_across(basis, &key));
        let elsewhere = self.set_off_elsewhere(key, row, basis)?;
        match (booked, own.max(missing).max(elsewhere), missing, elsewhere) {
            (None, Some(run), ..) => Err(NoFigure::SayWhatIsBooked(run)),
            (_, _, Some(run), _) => Err(NoFigure::MissingStatement(run)),
            (.., Some(run)) => Err(NoFigure::SetOffElsewhere(run)),
            _ => self.within_its_remainder(key, cents.saturating_sub(facts.cents_after(basis, &key)), basis),
        }
    }

    fn by_the_files(&self, key: Key, row: &Row) -> Result<u64, NoFigure> {
        let Self { sheet, facts, booked, .. } = *self;
        let line = row.line(&key, facts).unwrap_or(0);
        let basis = row.exported.map_or(sheet.basis_of(key.side), |it| it.basis);
        let missing =
            if row.exported.is_some() { facts.missing_after(basis) } else { row.unknown_run(facts) };
        let in_a_sum =
            row.exported.and_then(|_| facts.sum_across(basis.max(booked.unwrap_or_default()), &key));
        if let Some(run) = missing.map(|it| it.run).or(in_a_sum) {
            return Err(NoFigure::MissingStatement(run));
        }
        // The word on what is booked is taken for a list that has none of its own, as far as that can show those runs.
        let file = sheet.exports.iter().find(|file| row.exported.is_some_and(|it| it.file == Some(file.id)));
        let said = basis.min(sheet.said_booked());
        let for_a_silent_list = booked.zip(file).filter(|_| sheet.inferred_after.is_some());
        let said = for_a_silent_list.map_or(said, |(run, file)| said.max(run.min(file.latest_basis)));
        if let Some(run) = self.set_off_elsewhere(key, Some(row), said)? {
            return Err(NoFigure::SetOffElsewhere(run));
        }
        // A list that has fallen shows a payment or a booking. Only the firm knows which.
        let (line, basis) = match self.may_be_booked(&key, row, line).zip(row.exported) {
            Some(((run, left_cents), listed)) => {
                let booked = booked.ok_or(NoFigure::SayWhatIsBooked(run))?;
                let exported = Some(super::Exported { basis: booked, ..listed });
                let line = Row { exported, ..row.clone() }.line(&key, facts).unwrap_or(0);
                let unsaid = facts.setoffs_after(basis.min(sheet.said_booked()), &key).first();
                // The list may be from before that booking, and have fallen by a payment.
                if unsaid.is_some_and(|it| it.run <= booked) && line < left_cents.into() {
                    let doubt = Some(Doubt::NotItsRemainder { run, left_cents });
                    let reason = Reason::MayBeBooked;
                    return Err(NoFigure::HeldBack(Hold { reason, run, doubt, needs_open: true }));
                }
                (line, booked)
            }
            None => (line, row.exported.map_or(RunId(0), |it| it.basis)),
        };
        let credit = sheet.credits.get(&key).copied().unwrap_or(0);
        self.within_its_remainder(key, u64::try_from(line - i128::from(credit)).unwrap_or(0), basis)
    }

    /// Its last setoff's run and remainder, if its list has fallen far enough to show one that is not known to be booked. A
    /// person's word answers that only until the next list, unless that says what it shows.
    fn may_be_booked(&self, key: &Key, row: &Row, line: i128) -> Option<(RunId, u64)> {
        let listed = row.exported?;
        let misfit = row.fails_to_add_up(key, self.facts);
        if let Some(Doubt::NotItsRemainder { run, left_cents }) = misfit
            && listed.cents <= left_cents
        {
            return Some((run, left_cents));
        }
        let unbooked = self.facts.setoffs_after(listed.basis, key);
        let (first, last) = unbooked.first().zip(unbooked.last())?;
        let is_said = self.sheet.inferred_after.is_none() || row.is_confirmed;
        (!is_said && line + i128::from(first.cents) <= last.left_cents.into())
            .then_some((last.run, last.left_cents))
    }

    /// The last run after `basis` with a setoff that may belong to this bill, and lies on another number or id.
    ///
    /// Of a bill that is plainly listed, that is one on a number which has gone or does not add up. An e-invoice that
    /// may bill an earlier one anew is never plain.
    fn set_off_elsewhere(
        &self,
        key: Key,
        row: Option<&Row>,
        basis: RunId,
    ) -> Result<Option<RunId>, NoFigure> {
        let suspects = match row {
            Some(row) if self.is_plain(&key, row) => {
                [self.strays_by_account.get(&key.account()), self.strays_by_number.get(&key.number)]
                    .map(|it| it.filter(|_| self.has_a_ledger))
            }
            _ => [self.by_account.get(&key.account()), self.by_number.get(&key.number)],
        };
        let last_of =
            |all: &LastRuns| all.iter().find(|(_, other)| *other != key).map(|&(Reverse(run), _)| run);
        match suspects.into_iter().flatten().filter_map(last_of).max() {
            Some(run) if run > self.facts.published => Err(NoFigure::WaitsForRun(run)),
            run => Ok(run.filter(|&run| run > basis)),
        }
    }

    /// More than the last setoff left is open only if the amount lacks setoffs that it was said to show, or was raised.
    /// The first shows to the cent.
    fn within_its_remainder(&self, key: Key, cents: u64, basis: RunId) -> Result<u64, NoFigure> {
        let Some(last) = self.facts.last_setoff(Some(basis), &key).filter(|it| cents > it.left_cents) else {
            return Ok(cents);
        };
        let mut excess = i128::from(cents - last.left_cents);
        for setoff in self.facts.setoffs_after(RunId(0), &key).iter().rev().filter(|it| it.run <= basis) {
            excess -= i128::from(setoff.cents);
            if excess == 0 {
                return Ok(last.left_cents);
            }
        }
        Err(NoFigure::AboveRemainder { run: last.run, left_cents: last.left_cents })
    }
}
