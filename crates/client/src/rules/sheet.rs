//! All that a firm has to remember. Each book's backup holds it. Run 0 stands for none.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridlock_book::{Day, Entry, FirmTag, Invoice, Padding, ReferenceTag, Side};
use gridlock_protocol::{RunId, day_of};
use serde::{Deserialize, Serialize};

use super::{Barred, Doubts, Extent, Facts, Missing, Moment, REMAINDER_RUNS, Trace, Unmatched, since_3};
use crate::Choices;

/// So many rows without their invoices take the room of one slot in a backup.
const ROWS_A_SLOT: usize = 4;

/// A credit has a third tag.
const ROWS_A_CREDIT: usize = 2;

/// What makes two invoices the same one. The amount is no part of it, since it may be corrected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// With the partner, it names the *account*.
    pub side: Side,
    /// The other firm.
    pub partner: FirmTag,
    /// The [tag](ReferenceTag) of its number.
    pub number: u64,
}

impl Key {
    /// No number has this tag.
    const NO_NUMBER: u64 = u64::MAX;

    /// That of an invoice.
    pub fn of(invoice: &Invoice) -> Self {
        Self::from(&invoice.entry())
    }

    /// Stands for its whole account. While that is withdrawn, the account's new rows arrive withdrawn.
    pub fn account(self) -> Self {
        Self { number: Self::NO_NUMBER, ..self }
    }

    /// All the numbers of its account.
    pub(crate) fn numbers(self) -> Range<Self> {
        Self { number: 0, ..self }..self.account()
    }

    pub(crate) fn entry(self, amount_cents: u64) -> Entry {
        Entry {
            side: self.side,
            counterparty: self.partner,
            reference: ReferenceTag(self.number),
            amount_cents,
        }
    }

    /// Of a credit note: the key of what it takes from this number, where its own is in use. Tags are hashes already, and
    /// the same call gives its own key back.
    pub(super) fn part(self, number: u64) -> Self {
        Self { number: self.number ^ number.rotate_left(17), ..self }
    }

    pub(super) fn on_the_other_side(self) -> Self {
        Self { side: if self.side == Side::Payable { Side::Receivable } else { Side::Payable }, ..self }
    }
}

impl From<&Entry> for Key {
    fn from(entry: &Entry) -> Self {
        Self { side: entry.side, partner: entry.counterparty, number: entry.reference.0 }
    }
}

/// A firm's whole state.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    /// See [`Choices`].
    pub choices: Choices,
    /// See [`Padding`].
    pub padding: Padding,
    /// The ledger is known to show the setoffs up to this run.
    pub booked: RunId,
    /// It may show them up to this one, of which nobody has said anything and no amount tells.
    pub may_be_booked: RunId,
    /// No export from before this time is taken.
    pub newest_ms: u64,
    /// Nor one from before this, unless a person sends it.
    pub unattended_from_ms: u64,
    /// The last day on which release f74d5809 may have been given an export.
    pub last_listed: Option<Day>,
    /// When a row was last changed other than by a whole export. Exports from before then are not read again.
    pub amended_ms: u64,
    /// When whole files were last given.
    pub given_ms: u64,
    /// E-invoices that were issued up to this day may have had marks that are lost, so only a person sends them.
    pub fresh_start: Option<Day>,
    /// No whole files have come since a fresh start, or since the book lapsed.
    pub awaits_files: bool,
    /// On this day a fresh start lacked a book that may have had marks, or the quota had no room for them. So new rows
    /// that are dated no later [lack them](Row::lacks_marks).
    pub marks_lost_on: Option<Day>,
    /// The last day on which a file had an e-invoice whose mark has since ended.
    pub einvoices_forgotten_through: Option<Day>,
    /// The last few changes that it has taken from a queue, so that none is taken again after a crash.
    pub applied: Vec<u32>,
    /// The exports that the rows come from.
    pub exports: Vec<ExportFile>,
    /// The most room that the sheet has needed in each of the last months.
    pub peaks: Vec<Peak>,
    /// Of the numbers that have left the files, oldest first.
    pub traces: Vec<Trace>,
    /// See [`Barred`].
    pub barred: Barred,
    /// Unallocated credits and credit notes, by their own numbers.
    pub credits: BTreeMap<Key, Credit>,
    /// The invoices and the marks.
    #[serde(with = "without_keys")]
    pub rows: BTreeMap<Key, Row>,
    /// When a doubt may last have ended, or day 0: for an undo for one firm, and for one for all.
    #[serde(with = "since_3")]
    pub doubt_ended_on: [Day; 2],
    /// Of the runs after this one, only the amounts say that they are [booked](Self::booked), and not the firm.
    #[serde(with = "since_3")]
    pub inferred_after: Option<RunId>,
    /// The [contents](super::Export::contents) of the last exports, oldest first, each with the day when they were new.
    #[serde(with = "since_3")]
    pub contents: Vec<(u32, Day)>,
    /// The [bank statements](super::Bank::statements) that had a question when they were last read.
    #[serde(with = "since_3")]
    pub unclear_statements: BTreeSet<u32>,
    /// When one that was only added last had a question.
    #[serde(with = "since_3")]
    pub unclear_ms: u64,
    /// Files of this extent were refused although they had news, and none have been taken in their place.
    #[serde(with = "since_3")]
    pub refused: Option<Extent>,
    /// Whether any export has had payables, and receivables.
    #[serde(with = "since_3")]
    pub exported_sides: [bool; 2],
    /// For recent bank statements, the numbers in their payments that no invoice had.
    #[serde(with = "since_3")]
    pub unmatched: BTreeMap<u32, Unmatched>,
    /// Of the amounts that are known to recur in an account, oldest first.
    #[serde(with = "since_3")]
    pub recurring: Vec<Trace>,
}

/// What is known of one number. Without its invoice it is a *mark*, which has no slot.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// As the latest files have it.
    pub invoice: Option<Invoice>,
    /// What the ledger says.
    pub exported: Option<Exported>,
    /// What its e-invoice says.
    pub einvoice: Option<EInvoice>,
    /// The day from which its offer counts. Without one it waits for newer files.
    pub dated: Option<Day>,
    /// When a file last had it, or a person last marked it.
    pub seen: Day,
    /// Only a person's [`Change::Undo`](super::Change::Undo) lifts this.
    pub is_withdrawn: bool,
    /// When it will be paid, if the firm has said so.
    pub pay_day: Option<Day>,
    /// The least that the ledger has shown, if its amount has ever fallen or its export has been away.
    pub lowest_cents: Option<u64>,
    /// It may have had a mark that is lost. Only a person's undo lifts this too.
    pub lacks_marks: bool,
    /// See [`Doubts`].
    #[serde(with = "since_3")]
    pub doubts: Doubts,
    /// What all bank statements so far have paid of its e-invoice. No payment is in two of these.
    #[serde(with = "since_3")]
    pub payments: Vec<Payments>,
    /// The amount and the date of issue of its e-invoice, once that file has gone.
    #[serde(with = "since_3")]
    pub last_billed: Option<(u64, Option<Day>)>,
}

/// Some payments for one invoice.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payments {
    /// Their sum.
    pub cents: u64,
    /// The days of the first and the last.
    pub days: [Day; 2],
}

impl Payments {
    /// A payment may be pending in one statement, and be booked so much later in the next.
    const BOOKING_DAYS: u16 = 4;

    /// Whether none of them can be among the others.
    pub(super) fn are_apart_from(self, other: Self) -> bool {
        let slack = if self.cents == other.cents { Self::BOOKING_DAYS } else { 0 };
        let is_before = |a: Self, b: Self| a.days[1].0.saturating_add(slack) < b.days[0].0;
        is_before(self, other) || is_before(other, self)
    }
}

/// A row of an export.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exported {
    /// What is open.
    pub cents: u64,
    /// That shows the setoffs up to this run.
    pub basis: RunId,
    /// Its [export](ExportFile::id), unless it was only added.
    pub file: Option<u64>,
}

/// An e-invoice shows no setoff and no payment, so the sheet takes those off.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EInvoice {
    /// As issued, less what counts as paid. It only falls.
    pub cents: u64,
    /// All its setoffs up to `basis`.
    pub set_off_cents: u64,
    /// The last run that has been counted.
    pub basis: RunId,
    /// Its file has gone, or a row or a correction has closed it.
    pub is_closed: bool,
    /// A person has undone that, so their next sending reads it anew.
    pub is_reopened: bool,
    /// The ledger has had its number. Once it is closed, the ledger alone speaks for that.
    pub was_exported: bool,
    /// No file has had it, but a note has named its number, which may be mistyped.
    pub is_only_named: bool,
    /// A bank statement or a row has shown it as paid, so only an undo by its number reopens it.
    #[serde(with = "since_3")]
    pub is_shown_as_paid: bool,
}

impl EInvoice {
    /// One that is closed before its amount is known.
    pub(crate) fn closed() -> Self {
        Self { cents: u64::MAX, is_closed: true, ..Self::default() }
    }

    pub(super) fn all_set_off_cents(self, key: &Key, facts: &Facts) -> u64 {
        self.set_off_cents.saturating_add(facts.cents_after(self.basis, key))
    }

    pub(super) fn is_out(self) -> bool {
        self.is_closed && !self.is_reopened
    }
}

/// It lowers its account.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// The number that it is taken from, which may be its own.
    pub number: u64,
    /// By how much.
    pub cents: u64,
    /// Who says so.
    pub source: CreditSource,
}

impl Credit {
    /// Whether it is a guess since its note names the other side.
    pub(super) fn is_swapped(&self) -> bool {
        matches!(self.source, CreditSource::Note { is_a_guess: true, came_ms: 1.., .. })
    }

    pub(super) fn is_a_guess(&self) -> bool {
        matches!(self.source, CreditSource::Note { is_a_guess: true, .. })
    }
}

/// Where a credit comes from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CreditSource {
    /// A row of this [export](ExportFile::id), or one that was only added.
    Ledger(Option<u64>),
    /// A credit note, which outlasts its file.
    Note {
        /// When a file last had it.
        seen: Day,
        /// When it was first read, or 0 if only a sheet that is not believed has it.
        came_ms: u64,
        /// Whether the latest files have it, or an export on its side is from before it came.
        is_in_files: bool,
        /// It comes from a sheet that is not believed, or the note names the other side. A buyer who writes one may
        /// well appear in it as the seller.
        is_a_guess: bool,
    },
}

/// An export that has been read.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportFile {
    /// See [`Export::id`](super::Export::id).
    pub id: u64,
    /// Its date.
    pub date: Moment,
    /// It shows the setoffs up to this run.
    pub basis: RunId,
    /// The latest run when it was first read. Whatever anybody says, it shows no later one.
    pub latest_basis: RunId,
    /// Whether it has payables, and receivables.
    pub sides: [bool; 2],
}

impl ExportFile {
    /// The id of one that the latest files lack.
    pub(crate) const AWAY: u64 = 0;

    pub(super) fn is_away(&self) -> bool {
        self.id == Self::AWAY
    }
}

/// The room that a sheet needs, for payables and for receivables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peak {
    /// When it last did.
    pub day: Day,
    /// For its invoices and its marks.
    pub slots: [u32; 2],
    /// For its partners.
    pub accounts: [u32; 2],
}

impl Peak {
    pub(crate) fn max(self, other: Self) -> Self {
        Self {
            day: self.day.max(other.day),
            slots: [0, 1].map(|side| self.slots[side].max(other.slots[side])),
            accounts: [0, 1].map(|side| self.accounts[side].max(other.accounts[side])),
        }
    }
}

pub(crate) fn parse_day(date: &str) -> Option<Day> {
    // Most rows of some exports have none, and an error is slow to make.
    Some(date).filter(|date| !date.is_empty())?.parse().ok().map(day_of)
}

/// Says whether it was earlier.
pub(super) fn take_the_earlier_due_date(invoice: &mut Invoice, other: &Invoice) -> bool {
    let is_earlier =
        parse_day(&other.due).is_some_and(|due| parse_day(&invoice.due).is_none_or(|own| due < own));
    if is_earlier {
        invoice.due.clone_from(&other.due);
    }
    is_earlier
}

impl Row {
    pub(crate) fn issued(&self) -> Option<Day> {
        parse_day(&self.invoice.as_ref()?.issued)
    }

    /// Its amount and its date of issue.
    pub(super) fn billed(&self) -> Option<(u64, Option<Day>)> {
        self.invoice.as_ref().map(|it| (it.amount_cents, self.issued())).or(self.last_billed)
    }

    /// Whether it is neither withdrawn nor counts as paid.
    pub fn is_open(&self) -> bool {
        !self.is_withdrawn && (self.exported.is_some() || !self.einvoice.is_some_and(EInvoice::is_out))
    }

    /// Whether the files have it as open, listed or not.
    pub(super) fn is_in_files(&self) -> bool {
        self.invoice.is_some()
            || self.exported.is_some_and(|it| it.cents > 0)
            || self.einvoice.is_some_and(|it| !it.is_closed)
    }

    /// It may have got none for want of room, or beside a bad file.
    pub(super) fn waits_for_a_slot(&self) -> bool {
        self.invoice.is_none() && self.is_in_files() && !self.is_withdrawn
    }

    /// Whether it waits for a person to say that it is open.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.lacks_marks || self.has_a_question()
    }

    pub(super) fn has_a_question(&self) -> bool {
        self.invoice.is_some() && self.is_open() && self.doubts.await_an_answer()
    }

    /// Whether the ledger shows more than it had fallen to.
    pub(super) fn has_come_back(&self) -> bool {
        self.exported.zip(self.lowest_cents).is_some_and(|(exported, lowest)| exported.cents > lowest)
    }

    /// Whether the firm has been free to pay it, or may have been.
    pub(super) fn may_be_paid(&self) -> bool {
        self.is_withdrawn || self.pay_day.is_some() || self.lacks_marks
    }

    /// Its e-invoice, unless the ledger has taken the place of that.
    pub(super) fn counted_einvoice(&self) -> Option<EInvoice> {
        self.einvoice.filter(|it| !(it.is_closed && it.was_exported))
    }

    /// The run that keeps the setoffs of its e-invoice from being known.
    pub(super) fn unknown_run(&self, facts: &Facts) -> Option<Missing> {
        let missing = facts.missing_after(self.einvoice?.basis)?;
        self.issued().is_none_or(|issued| issued <= missing.day || issued > facts.now.day).then_some(missing)
    }
}

impl Sheet {
    /// The rows that have an invoice, oldest first.
    pub fn listed(&self) -> Vec<(Key, &Invoice, &Row)> {
        let listed = self.rows.iter().filter_map(|(&key, row)| Some((key, row.invoice.as_ref()?, row)));
        let mut listed = Vec::from_iter(listed);
        listed.sort_by_cached_key(|&(_, it, row)| {
            (row.issued().unwrap_or(Day::LAST), it.side, &it.counterparty, &it.number)
        });
        listed
    }

    /// The rules look at no setoff up to this run, unless an e-invoice is about to be read.
    pub fn needs_runs_after(&self, published: RunId) -> RunId {
        let of_rows = self
            .rows
            .values()
            .flat_map(|row| [row.exported.map(|it| it.basis), row.einvoice.map(|it| it.basis)]);
        let of_exports = self.exports.iter().map(|file| file.basis);
        let recent = RunId(published.0.saturating_sub(REMAINDER_RUNS));
        of_rows.flatten().chain(of_exports).fold(recent, RunId::min)
    }

    /// The last run that the firm or its ledger has said to be booked.
    pub(crate) fn said_booked(&self) -> RunId {
        self.inferred_after.map_or(self.booked, |run| run.min(self.booked))
    }

    /// Whether the firm's ledger speaks, and not only e-invoices. Only then is it news that a number is absent.
    pub(crate) fn has_a_ledger(&self) -> bool {
        !self.exports.is_empty() || self.rows.values().any(|row| row.exported.is_some())
    }

    /// The setoffs that the absence of a number on this side shows.
    pub(super) fn basis_of(&self, side: Side) -> RunId {
        let files = self.exports.iter().filter(|file| file.sides[side as usize]);
        files.map(|file| file.basis).min().unwrap_or(self.booked)
    }

    /// For each number that has any, the credits of its ledger rows, or else those of its credit notes.
    pub(super) fn credits_by_number(
        &self,
        is_counted: impl Fn(&Key, CreditSource) -> bool,
    ) -> BTreeMap<Key, u64> {
        let mut sums = BTreeMap::<Key, u64>::new();
        for (own, credit) in &self.credits {
            let key = Key { number: credit.number, ..*own };
            if is_counted(&key, credit.source) {
                let sum = sums.entry(key).or_default();
                *sum = sum.saturating_add(credit.cents);
            }
        }
        sums
    }

    /// The numbers that a credit note names, unless its file has gone and the ledger speaks for them.
    pub(crate) fn credited(&self) -> BTreeMap<Key, u64> {
        let is_exported = |key: &Key| self.rows.get(key).is_some_and(|row| row.exported.is_some());
        self.credits_by_number(|key, source| {
            matches!(source, CreditSource::Note { is_in_files, .. } if is_in_files || !is_exported(key))
        })
    }

    /// The row of this number, which is made if it is new.
    pub(crate) fn row(&mut self, key: Key) -> &mut Row {
        let is_withdrawn = self.barred.remove(key)
            || self.rows.get(&key.account()).is_some_and(|account| account.is_withdrawn);
        self.rows.entry(key).or_insert_with(|| Row {
            is_withdrawn,
            lacks_marks: self.marks_lost_on.is_some(),
            ..Row::default()
        })
    }

    /// The room that it needs now. That depends only on how many invoices, rows and partners its files have: never on
    /// setoffs, marks or credit notes.
    pub(crate) fn need(&self, day: Day) -> Peak {
        let mut need = Peak { day, ..Peak::default() };
        for side in Side::BOTH {
            let rows = || self.rows.iter().filter(move |(key, _)| key.side == side);
            let mut partners =
                Vec::from_iter(rows().filter(|it| it.1.invoice.is_some()).map(|it| it.0.partner));
            let credits = self
                .credits
                .iter()
                .filter(|(own, it)| own.side == side && matches!(it.source, CreditSource::Ledger(_)));
            let without_slots =
                rows().filter(|(_, row)| row.waits_for_a_slot()).count() + ROWS_A_CREDIT * credits.count();
            need.slots[side as usize] = (partners.len() + without_slots.div_ceil(ROWS_A_SLOT)) as u32;
            partners.dedup();
            need.accounts[side as usize] = partners.len() as u32;
        }
        need
    }
}

/// Tags do not compress, so a row that has its invoice is stored without them.
mod without_keys {
    use serde::{Deserializer, Serializer, de::Error};

    use super::{BTreeMap, Deserialize, Key, Row};

    pub fn serialize<S: Serializer>(rows: &BTreeMap<Key, Row>, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(rows.iter().map(|(key, row)| (row.invoice.is_none().then_some(key), row)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<Key, Row>, D::Error> {
        let keyed = |(key, row): (Option<Key>, Row)| {
            let key = row
                .invoice
                .as_ref()
                .map(Key::of)
                .or(key)
                .ok_or_else(|| D::Error::custom("a mark without a name"))?;
            Ok((key, row))
        };
        Vec::deserialize(from)?.into_iter().map(keyed).collect()
    }
}
