//! Backups of versions 2 and 3, and the changes in the queues of their releases, aeb6ae80 and 3c86571f.
//!
//! What was on offer keeps its amount and its date. What was out stays out, and what had a question waits for a
//! confirmation. Credit notes, deficits and unmatched payments stop the invoices that are yet to come.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::{Day, Invoice, MAX_AMOUNT_CENTS, Padding, Side};
use gridlock_protocol::{Digest, RunId, Since};
use serde::Deserialize;

use super::first::DAY_MS;
use crate::Choices;
use crate::backup::{self, Total};
use crate::rules::{
    self, Barred, Choosing, Closed, Doubt, Evidence, EvidenceKind, ExportFile, Exported, Extent, Hold, Key,
    Moment, Peak, Sender, Stop, Trace, Which,
};

/// A field that version 3 added.
type Added<T> = Since<3, T>;

#[derive(Deserialize)]
struct Contents {
    sheet: Sheet,
    remarks: Vec<Remark>,
}

#[derive(Deserialize)]
struct Remark {
    held_back: Option<(Reason, RunId)>,
    unshown: Option<Total>,
}

#[derive(Deserialize)]
pub struct Sheet {
    choices: Choices,
    padding: Padding,
    booked: RunId,
    may_be_booked: RunId,
    newest_ms: u64,
    unattended_from_ms: u64,
    last_listed: Option<Day>,
    amended_ms: u64,
    given_ms: u64,
    fresh_start: Option<Day>,
    awaits_files: bool,
    marks_lost_on: Option<Day>,
    einvoices_forgotten_through: Option<Day>,
    applied: Vec<u32>,
    exports: Vec<ExportFile>,
    peaks: Vec<Peak>,
    traces: Vec<Trace>,
    barred: Barred,
    credits: BTreeMap<Key, Credit>,
    rows: Vec<(Option<Key>, Row)>,
    doubt_ended_on: Added<[Day; 2]>,
    inferred_after: Added<Option<RunId>>,
    contents: Added<Vec<(u32, Day)>>,
    _unclear_statements: Added<BTreeSet<u32>>,
    _unclear_ms: Added<u64>,
    refused: Added<Option<Extent>>,
    exported_sides: Added<[bool; 2]>,
    /// For each recent bank statement its day, and the hashes of what no invoice explained.
    unmatched: Added<BTreeMap<u32, (Day, BTreeSet<Mention>)>>,
    recurring: Added<Vec<Trace>>,
}

type Mention = (u32, Side);
/// Their cents, and the days of the first and the last.
type Payments = (u64, [Day; 2]);

#[derive(Deserialize)]
struct Row {
    invoice: Option<Invoice>,
    exported: Option<Exported>,
    einvoice: Option<EInvoice>,
    dated: Option<Day>,
    seen: Day,
    is_withdrawn: bool,
    pay_day: Option<Day>,
    lowest_cents: Option<u64>,
    lacks_marks: bool,
    doubts: Added<Doubts>,
    _payments: Added<Vec<Payments>>,
    last_billed: Added<Option<(u64, Option<Day>)>>,
}

#[derive(Default, Deserialize)]
struct Doubts {
    open: BTreeSet<Reason>,
    answered: BTreeSet<Reason>,
}

#[derive(Clone, Copy, Deserialize)]
struct EInvoice {
    /// As issued, less what counted as paid.
    cents: u64,
    set_off_cents: u64,
    basis: RunId,
    is_closed: bool,
    is_reopened: bool,
    was_exported: bool,
    is_only_named: bool,
    is_shown_as_paid: Added<bool>,
}

#[derive(Deserialize)]
struct Credit {
    /// The number that it was taken from.
    number: u64,
    cents: u64,
    source: CreditSource,
}

#[derive(Deserialize)]
enum CreditSource {
    /// A row of this export, or one that was only added.
    Ledger(Option<u64>),
    Note {
        seen: Day,
        came_ms: u64,
        is_in_files: bool,
        _is_a_guess: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
enum Reason {
    Withdrawn,
    Closed,
    Credited,
    AwaitsFiles,
    MayBeBooked,
    Raised,
    Shortfall,
    MissingStatement,
    MissingBook,
    CameBack,
    MissingMarks,
    UnclearPayment,
    UnansweredPayment,
    BilledAnew,
    PaidUnderAnotherId,
    MayBeCorrected,
    OldExport,
    BelowRemainder,
    PastPayDay,
}

impl From<Reason> for rules::Reason {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Withdrawn => Self::Withdrawn,
            Reason::Closed => Self::Closed,
            Reason::Credited => Self::Credited,
            Reason::AwaitsFiles | Reason::PastPayDay => Self::AwaitsFiles,
            Reason::MayBeBooked => Self::MayBeBooked,
            Reason::Raised => Self::Raised,
            Reason::Shortfall => Self::Shortfall,
            Reason::MissingStatement => Self::MissingStatement,
            Reason::MissingBook => Self::MissingBook,
            Reason::MissingMarks => Self::MissingMarks,
            Reason::BilledAnew => Self::BilledAnew,
            Reason::PaidUnderAnotherId => Self::PaidUnderAnotherId,
            Reason::CameBack
            | Reason::UnclearPayment
            | Reason::UnansweredPayment
            | Reason::MayBeCorrected
            | Reason::OldExport
            | Reason::BelowRemainder => Self::DoesNotAddUp,
        }
    }
}

/// Reads what is `packed` in a backup of this length.
pub fn contents(packed: &[u8], backup_bytes: usize) -> Option<backup::Contents> {
    let Contents { sheet, remarks } = backup::unpack(packed, backup_bytes)?;
    let short = Vec::from_iter(remarks.iter().map(|it| matches!(it.held_back, Some((Reason::Shortfall, _)))));
    let remark = |Remark { held_back, unshown }| backup::Remark {
        held_back: held_back.map(|(reason, run)| Hold::new(reason.into(), run)),
        unshown,
    };
    Some(backup::Contents {
        sheet: sheet.convert(&short),
        remarks: remarks.into_iter().map(remark).collect(),
    })
}

impl Sheet {
    /// `short` says of each listed row whether it was held back to cover its account.
    fn convert(self, short: &[bool]) -> rules::Sheet {
        let mut sheet = rules::Sheet {
            choices: self.choices,
            padding: self.padding,
            booked: self.booked,
            inferred_after: self.inferred_after.0.flatten(),
            may_be_booked: self.may_be_booked,
            newest_ms: self.newest_ms,
            unattended_from_ms: self.unattended_from_ms,
            last_listed: self.last_listed,
            amended_ms: self.amended_ms,
            given_ms: self.given_ms,
            fresh_start: self.fresh_start,
            awaits_files: self.awaits_files,
            marks_lost_on: self.marks_lost_on,
            einvoices_forgotten_through: self.einvoices_forgotten_through,
            applied: self.applied,
            exported_sides: self
                .exported_sides
                .0
                .unwrap_or_else(|| [0, 1].map(|side| self.exports.iter().any(|file| file.sides[side]))),
            exports: self.exports,
            peaks: self.peaks,
            traces: self.traces,
            barred: self.barred,
            doubt_ended_on: self.doubt_ended_on.0.unwrap_or_default(),
            contents: self.contents.0.unwrap_or_default(),
            refused: self.refused.0.flatten(),
            recurring: self.recurring.0.unwrap_or_default(),
            ..rules::Sheet::default()
        };
        let present = || sheet.exports.iter().filter(|file| file.id != ExportFile::AWAY);
        sheet.listed_sides = [0, 1].map(|side| present().any(|file| file.sides[side]));
        let mut short = short.iter();
        let mut covering = Vec::new();
        for (key, row) in self.rows {
            let Some(key) = row.invoice.as_ref().map(Key::of).or(key) else { continue };
            covering.extend((row.invoice.is_some() && short.next() == Some(&true)).then_some(key));
            let lone = row.einvoice.filter(|it| row.exported.is_none() && !it.was_exported);
            if let Some(einvoice) = lone.filter(|it| it.cents < it.set_off_cents) {
                sheet.add_stop(key.scope(), Stop::new(Doubt::LateSetoff(einvoice.basis), row.seen, 0));
            }
            sheet.rows.insert(key, row.convert(sheet.said_booked()));
        }
        self.credits.into_iter().for_each(|(own, credit)| credit.add_to(&mut sheet, own));
        // Which invoice covered a note or a deficit could change. So all of that account wait.
        for account in BTreeSet::from_iter(covering.into_iter().map(Key::account)) {
            let stop = sheet.stops.get(&(account.scope(), true)).map(|stop| stop.doubt);
            for (_, row) in sheet.rows.range_mut(account.numbers()) {
                stop.or(row.lone_einvoice().and(Some(Doubt::Inherited)))
                    .into_iter()
                    .for_each(|it| row.doubt(it));
            }
        }
        for (day, mentions) in self.unmatched.0.unwrap_or_default().into_values() {
            for (_, side) in mentions {
                sheet.add_stop(
                    (side, None),
                    Stop::new(Doubt::Payment { day, cents: None, is_on_account: false }, day, 0),
                );
            }
        }
        sheet
    }
}

impl Row {
    /// The firm has `said` that the runs up to that one are booked.
    fn convert(self, said: RunId) -> rules::Row {
        let Doubts { open, answered } = self.doubts.0.unwrap_or_default();
        let out = self.einvoice.filter(|it| it.is_closed && !it.is_reopened && self.exported.is_none());
        let how =
            |it: EInvoice| if it.is_shown_as_paid.0 == Some(true) { Closed::Paid } else { Closed::Gone };
        // A closed one had fallen to its setoffs. The next file gives its amount again.
        let einvoice = |it: EInvoice| rules::EInvoice {
            cents: if it.is_closed { MAX_AMOUNT_CENTS } else { it.cents }.min(
                self.invoice
                    .as_ref()
                    .filter(|_| self.exported.is_none())
                    .map_or(u64::MAX, |it| it.amount_cents),
            ),
            set_off_cents: it.set_off_cents,
            basis: it.basis,
            is_in_files: !it.is_closed || (self.invoice.is_some() && self.exported.is_none()),
            was_exported: it.was_exported,
        };
        let is_counted = |it: &EInvoice| !(it.is_only_named || it.is_closed && self.exported.is_some());
        let doubt = |reason: &Reason| match reason {
            // The amounts and the dates still show these.
            Reason::MayBeBooked | Reason::PastPayDay => None,
            Reason::BilledAnew => Some(Doubt::BilledAnew),
            Reason::PaidUnderAnotherId => Some(Doubt::AnotherId),
            Reason::OldExport => Some(Doubt::OldList),
            _ => Some(Doubt::Inherited),
        };
        let is_reopened =
            self.einvoice.is_some_and(|it| it.is_closed && it.is_reopened) && self.exported.is_none();
        rules::Row {
            einvoice: self.einvoice.filter(is_counted).map(einvoice),
            exported: self.exported,
            dated: self.dated.filter(|_| !open.contains(&Reason::PastPayDay) && !is_reopened),
            seen: self.seen,
            pay_day: self.pay_day,
            is_withdrawn: self.is_withdrawn,
            closed: out.map(how),
            out_after: self
                .einvoice
                .map(|it| it.basis)
                .or(self.exported.map(|it| it.basis))
                .unwrap_or_default(),
            lacks_marks: self.lacks_marks,
            doubts: open.iter().filter_map(doubt).collect(),
            lowest_cents: self.lowest_cents,
            agreed_through: self.exported.map_or(RunId(0), |it| it.basis.min(said)),
            is_no_namesake: answered.contains(&Reason::PaidUnderAnotherId),
            recurs: open.union(&answered).any(|it| *it == Reason::BilledAnew),
            last_billed: self.last_billed.0.flatten(),
            invoice: self.invoice,
            ..rules::Row::default()
        }
    }
}

impl Credit {
    fn add_to(self, sheet: &mut rules::Sheet, own: Key) {
        match self.source {
            CreditSource::Ledger(file) => {
                sheet.credits.insert(own, self.cents);
                if sheet.exports.iter().all(|it| Some(it.id) != file) {
                    sheet.guessed.insert(own.account());
                    // It may be ahead of its e-invoice.
                    let day =
                        Day((sheet.amended_ms.max(sheet.newest_ms) / DAY_MS).try_into().unwrap_or(u16::MAX));
                    let doubt = Doubt::Payment { day, cents: Some(self.cents), is_on_account: false };
                    sheet.add_stop(own.scope(), Stop::new(doubt, day, sheet.amended_ms));
                }
            }
            CreditSource::Note { seen, came_ms, is_in_files, .. } => {
                let named = Key { number: self.number, ..own };
                let doubt = Doubt::Note { day: seen, cents: Some(self.cents) };
                sheet.add_stop(own.scope(), Stop::new(doubt, seen, came_ms));
                let row = sheet.row(named);
                // Otherwise its list has spoken since.
                if is_in_files || row.exported.is_none() {
                    row.closed = Some(Closed::Credited { is_whole: false });
                    row.seen = row.seen.max(seen);
                }
            }
        }
    }
}

/// One in a queue.
#[derive(Deserialize)]
pub enum Change {
    Files(Box<Files>),
    Withdraw(Which),
    Undo(Which),
    PayDay(Which, Option<Day>),
    Choose(Choosing),
    Pad(Padding),
    Migrate(Box<Sheet>),
}

#[derive(Deserialize)]
pub struct Files {
    sender: Sender,
    given: Moment,
    extent: Extent,
    booked: Option<RunId>,
    is_as_stated: bool,
    exports: Vec<Export>,
    einvoices: Vec<Invoice>,
    notes: Vec<Note>,
    closed: Vec<Key>,
    _unpaid_cents: Vec<(Key, u64)>,
    respelled: BTreeSet<(u64, u64)>,
    has_a_booking_row: Added<bool>,
    _mere_words: Added<BTreeSet<u64>>,
    bank: Added<Bank>,
}

#[derive(Deserialize)]
struct Bank {
    _statements: BTreeMap<u32, bool>,
    _mentions: BTreeMap<u32, BTreeSet<Mention>>,
    _payments: Vec<(Key, Payments)>,
    _weighed_after: RunId,
    _compared_with: Option<BTreeSet<Key>>,
    /// The side and the cents of each payment.
    amounts: BTreeSet<(Side, u64)>,
    _unexplained: BTreeSet<(Side, u64)>,
}

#[derive(Deserialize)]
struct Export {
    name: String,
    id: u64,
    written: Moment,
    is_from_a_folder: bool,
    invoices: Vec<Invoice>,
    credits: Vec<(Key, u64)>,
    contents: Added<Option<u32>>,
}

#[derive(Deserialize)]
struct Note {
    key: Key,
    partner_name: String,
    names: Vec<u64>,
    kind: NoteKind,
}

#[derive(Deserialize)]
enum NoteKind {
    Credit(u64),
    Correction(Option<Day>),
    Replacement,
    /// A bank statement may have shown the invoice with this key as paid.
    Doubt,
    CorrectionTo(Option<Day>, #[expect(dead_code)] u64),
}

impl From<Change> for rules::Change {
    fn from(change: Change) -> Self {
        match change {
            Change::Files(files) => Self::Files((*files).into()),
            Change::Withdraw(which) => Self::Withdraw(which),
            Change::Undo(which) => Self::Undo(which),
            Change::PayDay(which, day) => Self::PayDay(which, day),
            Change::Choose(choosing) => Self::Choose(choosing),
            Change::Pad(padding) => Self::Pad(padding),
            Change::Migrate(sheet) => Self::Migrate(sheet.convert(&[]).into()),
        }
    }
}

/// The words count as they are. Of bank entries too little was kept to see whether they fit, so they do not.
impl From<Files> for rules::Files {
    fn from(files: Files) -> Self {
        let export = |it: Export| rules::Export {
            name: it.name,
            id: it.id,
            written: it.written,
            is_from_a_folder: it.is_from_a_folder,
            guessed: it.credits.iter().map(|(key, _)| key.account()).collect(),
            invoices: it.invoices,
            credits: it.credits,
            contents: it.contents.0.flatten(),
            ..rules::Export::default()
        };
        let unknown = |side, place: usize| {
            let Digest(hash) = Digest::of("gridlock v4 queued evidence", &(files.given, place));
            let id = u64::from_le_bytes(std::array::from_fn(|it| hash[it]));
            Evidence {
                id,
                sighting: rules::Sighting::default(),
                file: id,
                kind: EvidenceKind::Payment,
                side,
                partner: None,
                partner_name: String::new(),
                numbers: Vec::new(),
                words: Vec::new(),
                cents: None,
                credit_note: None,
                entry_cents: None,
                text: String::new(),
                day: None,
            }
        };
        let note = |(place, Note { key, partner_name, mut names, kind }): (usize, Note)| {
            let named = Evidence { partner: Some(key.partner), partner_name, ..unknown(key.side, place) };
            let (cents, day) = match kind {
                NoteKind::Doubt => return named,
                NoteKind::Credit(cents) => (Some(cents), None),
                NoteKind::Correction(day) | NoteKind::CorrectionTo(day, _) => (None, day),
                NoteKind::Replacement => (None, None),
            };
            names.extend(cents.is_none().then_some(key.number));
            Evidence { kind: EvidenceKind::Note, numbers: names, cents, day, ..named }
        };
        let sides = BTreeSet::from_iter(files.bank.0.iter().flat_map(|it| &it.amounts).map(|it| it.0));
        let payments = sides.into_iter().map(|side| unknown(side, usize::MAX));
        Self {
            evidence: files.notes.into_iter().enumerate().map(note).chain(payments).collect(),
            sender: files.sender,
            given: files.given,
            extent: files.extent,
            booked: files.booked,
            is_as_stated: files.is_as_stated,
            exports: files.exports.into_iter().map(export).collect(),
            einvoices: files.einvoices,
            closed: files.closed,
            respelled: files.respelled,
            references: BTreeSet::new(),
            collected: BTreeSet::new(),
            collected_by_lists: BTreeSet::new(),
            transfers: BTreeSet::new(),
            accounts: BTreeSet::new(),
            lowered: BTreeMap::new(),
            has_a_booking_row: files.has_a_booking_row.0.unwrap_or(false),
            outside_due: None,
            outside_digest: 0,
        }
    }
}
