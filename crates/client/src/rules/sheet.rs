//! All that a firm has to remember. Each book's backup holds it. Run 0 stands for none.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridlock_book::{Day, Entry, FirmTag, Invoice, Padding, ReferenceTag, Side};
use gridlock_protocol::{RunId, day_of};
use serde::{Deserialize, Serialize};

use super::{
    Barred, Cash, Credited, Doubt, Extent, Facts, Missing, Moment, Paid, PaymentRun, Quoted, Record, Seen,
    Stop, TakenCredit, Trace,
};
use crate::Choices;

/// So many rows without their invoices take the room of one slot in a backup.
const ROWS_A_SLOT: usize = 4;

/// A credit counts for so many of those.
const ROWS_A_CREDIT: usize = 2;

/// See [`Sheet::bills_due_within`].
const DAYS_WITH_CASH: u16 = 6;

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

    /// Its account as a scope.
    pub fn scope(self) -> Scope {
        (self.side, Some(self.partner))
    }

    /// The two scopes that it is in.
    pub(super) fn scopes(self) -> [Scope; 2] {
        [self.scope(), (self.side, None)]
    }

    pub(super) fn on_the_other_side(self) -> Self {
        Self { side: if self.side == Side::Payable { Side::Receivable } else { Side::Payable }, ..self }
    }
}

/// One account, or without a partner a whole side.
pub type Scope = (Side, Option<FirmTag>);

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
    // Off by default, since it costs setoffs: in a model over months, 26.8% of all debt was set off with 14 days, and
    // 28.7% without. Turn it on if the firm wants its customers' cash before it settles its own bills. See
    // `journal/firms-programs/an-office.md`. It is no part of `Choices`, whose bytes earlier releases have stored.
    /// A bill takes part only once it is due within so many days.
    pub due_within_days: Option<u16>,
    /// See [`Padding`].
    pub padding: Padding,
    /// The ledger is known to show the setoffs up to this run.
    pub booked: RunId,
    /// A firm without a ledger has said that it has booked the setoffs up to this run. It is only for display.
    pub ticked_off: RunId,
    /// Of the runs after this one, only the amounts say that they are booked, and not the firm.
    pub inferred_after: Option<RunId>,
    /// It may show them up to this one, whatever the amounts suggest. No refund rests on those runs being unbooked.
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
    /// Those of them that it has rejected.
    pub rejected: Vec<u32>,
    /// The exports that the rows come from.
    pub exports: Vec<ExportFile>,
    /// The most room that the sheet has needed in each of the last months.
    pub peaks: Vec<Peak>,
    /// Of the numbers that have left the files, oldest first.
    pub traces: Vec<Trace>,
    /// See [`Barred`].
    pub barred: Barred,
    /// See [`Record`].
    pub record: Record,
    /// The last few, oldest first.
    pub payment_runs: Vec<PaymentRun>,
    /// How many there have been.
    pub payment_runs_made: u32,
    /// Oldest first.
    pub taken_credits: Vec<TakenCredit>,
    /// The lists' unallocated credits, by their own numbers.
    pub credits: BTreeMap<Key, u64>,
    /// See [`Export::ids_of_credits`](super::Export::ids_of_credits). They are only for display.
    pub ids_of_credits: BTreeSet<String>,
    /// The [accounts](Key::account) whose balance is not a list's plain word. They show no refund.
    pub guessed: BTreeSet<Key>,
    /// The invoices and the marks.
    #[serde(with = "without_keys")]
    pub rows: BTreeMap<Key, Row>,
    /// Where evidence did not fit, and whether that [needs amounts](Doubt::needs_open).
    pub stops: BTreeMap<(Scope, bool), Stop>,
    /// See [`Seen`].
    pub seen: Seen,
    /// See [`Quoted`].
    pub quoted: Quoted,
    /// Counts the files, marks and amounts that it has taken, so that no [confirmation](super::Confirmation) lifts one unseen.
    pub revision: u32,
    /// When a doubt may last have ended, or day 0: for an undo for one firm, and for one for all.
    pub doubt_ended_on: [Day; 2],
    /// The [contents](super::Export::contents) of the last exports, oldest first, each with the day when they were new.
    pub contents: Vec<(u32, Day)>,
    /// Files of this extent were refused although they had news, and none have been taken in their place.
    pub refused: Option<Extent>,
    /// When the first bill is due that the files have and the book has not, such as a non-member's.
    pub outside_due: Option<Day>,
    /// The sum of those bills' hashes. It tells whether a folder's list of them is the latest.
    pub outside_digest: u32,
    /// Whether any export has had payables, and receivables.
    pub exported_sides: [bool; 2],
    /// Whether the last whole files had a list for each of those, if only by having no row left there.
    pub listed_sides: [bool; 2],
    /// Of the amounts that are known to recur in an account, oldest first.
    pub recurring: Vec<Trace>,
    // Off by default, since a claim on a customer becomes one on a fund. In a model, cash of 1% raised an ordinary night
    // from 1.3% of all debt to 6.2%. Turn it on with an account at a fund. See `journal/offers/cash.md`.
    /// Its deposit with a fund, or a fund's accounts.
    pub cash: Option<Cash>,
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
    /// The day of the last word that it is open. Without one it waits for another.
    pub dated: Option<Day>,
    /// When a file last had it, or a person last marked it.
    pub seen: Day,
    /// When it will be paid, if the firm has said so.
    pub pay_day: Option<Day>,
    /// How its files say that it is paid.
    pub means: Means,
    /// Only a person lifts this.
    pub is_withdrawn: bool,
    /// It has gone through `pay`.
    pub paid: Option<Paid>,
    /// Files have taken it out.
    pub closed: Option<Closed>,
    /// The credit note that has done so, until any further evidence comes.
    pub credited: Option<Credited>,
    /// The latest published run when it was taken out in any of those three ways.
    pub out_after: RunId,
    /// It may have had a mark that is lost. Only a person lifts this too.
    pub lacks_marks: bool,
    /// At most one of each kind.
    pub doubts: BTreeSet<Doubt>,
    /// The least that a list has shown, if the last shows more or is away.
    pub lowest_cents: Option<u64>,
    /// Its amount in the list is known to agree with the setoffs up to this run.
    pub agreed_through: RunId,
    /// A person has confirmed it since its last list.
    pub is_confirmed: bool,
    /// A person has said that a paid row with its number is another firm's.
    pub is_no_namesake: bool,
    /// Its amount is known to recur in its account.
    pub recurs: bool,
    /// The amount and the date of issue of its e-invoice or its paid row, once that has gone.
    pub last_billed: Option<(u64, Option<Day>)>,
    /// What its firm has been paid on account since a list or a person gave its amount. It is for the final check of a
    /// payment file, and no rule goes by it.
    pub on_account_cents: u64,
}

/// A bill that is not paid by a plain transfer may be paid when due whatever the firm does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Means {
    /// Nothing speaks against a plain transfer.
    #[default]
    Transfer,
    /// Only a list does, so a later list can take that back.
    OtherByList,
    /// An e-invoice does. A list's transfer may be only its ledger's default, and changes nothing.
    Other,
}

/// How files have taken an invoice out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closed {
    /// Its e-invoice has left the files, or its number the list.
    Gone,
    /// A payment names it, or a row shows it as paid.
    Paid,
    /// A note names it.
    Credited {
        /// That was for all of it.
        is_whole: bool,
    },
    /// A payment names it, and is not known to be for all that is left.
    PartPaid,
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
    /// As issued. Only a confirmation raises it again.
    pub cents: u64,
    /// All its setoffs up to `basis`.
    pub set_off_cents: u64,
    /// The last run that has been counted.
    pub basis: RunId,
    /// The last whole files had it, or later ones.
    pub is_in_files: bool,
    /// A list has had its number.
    pub was_exported: bool,
}

impl EInvoice {
    pub(super) fn all_set_off_cents(self, key: &Key, facts: &Facts) -> u64 {
        self.set_off_cents.saturating_add(facts.cents_after(self.basis, key))
    }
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

    /// An empty one does for both.
    pub(super) fn speaks_for(&self, side: Side) -> bool {
        self.sides[side as usize] || self.sides == [false; 2]
    }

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
    /// Whether anything speaks against a plain transfer.
    pub fn is_collected(&self) -> bool {
        self.means != Means::Transfer
    }

    pub(crate) fn issued(&self) -> Option<Day> {
        parse_day(&self.invoice.as_ref()?.issued)
    }

    /// Its amount and its date of issue.
    pub(crate) fn billed(&self) -> Option<(u64, Option<Day>)> {
        self.invoice.as_ref().map(|it| (it.amount_cents, self.issued())).or(self.last_billed)
    }

    /// Whether it is neither withdrawn, paid nor closed.
    pub fn is_open(&self) -> bool {
        !self.is_withdrawn && self.paid.is_none() && self.closed.is_none()
    }

    /// Whether the files have it, listed or not.
    pub(super) fn is_in_files(&self) -> bool {
        self.invoice.is_some()
            || self.exported.is_some_and(|it| it.cents > 0)
            || self.einvoice.is_some_and(|it| it.is_in_files)
    }

    /// It may have got none for want of room, or beside a bad file.
    pub(super) fn waits_for_a_slot(&self) -> bool {
        self.invoice.is_none() && self.is_in_files() && self.is_open()
    }

    /// Whether the ledger shows more than it once did.
    pub(super) fn has_risen(&self) -> bool {
        self.exported.zip(self.lowest_cents).is_some_and(|(exported, lowest)| exported.cents > lowest)
    }

    /// Whether the firm has been free to pay it, or may have been.
    pub(super) fn may_be_paid(&self) -> bool {
        !self.is_open() || self.pay_day.is_some() || self.lacks_marks
    }

    /// Its e-invoice, unless a list speaks for it.
    pub(crate) fn lone_einvoice(&self) -> Option<EInvoice> {
        self.einvoice.filter(|_| self.exported.is_none())
    }

    /// Its amount less the setoffs that this does not show, if a file has given one. It may be below zero.
    pub(super) fn line(&self, key: &Key, facts: &Facts) -> Option<i128> {
        let less = |cents: u64, set_off: u64| i128::from(cents) - i128::from(set_off);
        let by_list = self.exported.map(|it| less(it.cents, facts.cents_after(it.basis, key)));
        let einvoice = self.einvoice.filter(|_| by_list.is_none() || self.unknown_run(facts).is_none());
        by_list.into_iter().chain(einvoice.map(|it| less(it.cents, it.all_set_off_cents(key, facts)))).min()
    }

    /// Call it before any of the three marks is set.
    pub(super) fn note_going_out(&mut self, facts: &Facts) {
        if self.is_open() {
            self.out_after = facts.published;
        }
        self.seen = self.seen.max(facts.now.day);
    }

    /// A file that goes tells less than a part payment, that less than a whole one, and that less than a note.
    pub(super) fn close(&mut self, how: Closed, facts: &Facts) {
        self.note_going_out(facts);
        self.credited = None;
        self.closed = match (self.closed, how) {
            (Some(_), Closed::Gone)
            | (Some(Closed::Paid), Closed::PartPaid)
            | (Some(Closed::Credited { .. }), Closed::Paid | Closed::PartPaid) => self.closed,
            _ => Some(how),
        };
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
    pub fn needs_runs_after(&self, before_recent_runs: RunId) -> RunId {
        let of_rows = self.rows.values().flat_map(|row| {
            [row.exported.map(|it| it.basis.min(row.agreed_through)), row.einvoice.map(|it| it.basis)]
        });
        let of_exports = self.exports.iter().map(|file| file.basis);
        let of_cash = self.cash.as_ref().and_then(|cash| cash.basis);
        of_rows.flatten().chain(of_exports).chain(of_cash).fold(before_recent_runs, RunId::min)
    }

    /// Bills wait until they are due within so many days. A deposit must not pay them long before the firm would, so unless
    /// it has [chosen](Self::due_within_days), a user's take part only in their last days.
    pub fn bills_due_within(&self) -> Option<u16> {
        let is_a_user = self.cash.as_ref().is_some_and(|cash| !cash.is_fund);
        let last_days = self.choices.days_before_paying.unwrap_or(0).saturating_add(DAYS_WITH_CASH);
        self.due_within_days.or(is_a_user.then_some(last_days))
    }

    /// Whether files were refused, or their invoices had no room. Then the rows are not all that the firm knows.
    pub fn lacks_files(&self) -> bool {
        self.refused.is_some() || (!self.knows_none() && self.rows.values().any(Row::waits_for_a_slot))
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

    /// Whether a list or an e-invoice has a row in this account.
    pub(super) fn has_invoices_in(&self, account: Key) -> bool {
        self.rows.range(account.numbers()).any(|(_, row)| row.is_in_files())
    }

    /// The row of this number, which is made if it is new.
    pub(crate) fn row(&mut self, key: Key) -> &mut Row {
        let is_paid = self.record.has_paid(key);
        let is_withdrawn = self.barred.remove(key)
            || is_paid
            || self.rows.get(&key.account()).is_some_and(|account| account.is_withdrawn);
        self.rows.entry(key).or_insert_with(|| Row {
            is_withdrawn,
            paid: is_paid.then_some(Paid::SETTLED),
            lacks_marks: self.marks_lost_on.is_some(),
            doubts: is_paid.then_some(Doubt::WentThroughPay).into_iter().collect(),
            ..Row::default()
        })
    }

    /// The room that it needs now. That depends only on how many invoices, rows and partners its files have: never on
    /// setoffs, marks or evidence.
    pub(crate) fn need(&self, day: Day) -> Peak {
        let mut need = Peak { day, ..Peak::default() };
        let of_cash = self.cash.as_ref().map_or(0, |cash| cash.accounts.len());
        for side in Side::BOTH {
            let rows = || self.rows.iter().filter(move |(key, _)| key.side == side);
            let mut partners =
                Vec::from_iter(rows().filter(|it| it.1.invoice.is_some()).map(|it| it.0.partner));
            let credits = self.credits.keys().filter(|own| own.side == side);
            let without_slots =
                rows().filter(|(_, row)| row.waits_for_a_slot()).count() + ROWS_A_CREDIT * credits.count();
            need.slots[side as usize] =
                (partners.len() + without_slots.div_ceil(ROWS_A_SLOT) + of_cash) as u32;
            partners.dedup();
            need.accounts[side as usize] = (partners.len() + of_cash) as u32;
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
