//! Backups of version 4, and the changes in the queue of their release, 63808975.
//!
//! A type that is imported here is still stored as it was then. Copy it to this file before you change its fields.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::{Day, FirmTag, Invoice, Padding, Side};
use gridlock_protocol::RunId;
use serde::Deserialize;

use super::first::DAY_MS;
use crate::Choices;
use crate::backup::{self, Total};
use crate::rules::{
    self, Barred, Bill, Cash, CashChange, Choosing, Closed, Credited, EInvoice, Event, EvidenceKind,
    ExportFile, Exported, Extent, Figure, Key, Likeness, Moment, NetTransfer, OtherTransfer, PaidBill, Peak,
    Quoted, Record, Scope, Sender, Sighting, Taken, TakenCredit, Trace, Which,
};

#[derive(Deserialize)]
struct Contents {
    sheet: Sheet,
    remarks: Vec<Remark>,
}

#[derive(Deserialize)]
struct Remark {
    held_back: Option<(Reason, RunId, Option<Doubt>)>,
    unshown: Option<Total>,
}

/// Reads what is `packed` in a backup of this length.
pub fn contents(packed: &[u8], backup_bytes: usize) -> Option<backup::Contents> {
    let Contents { sheet, remarks } = backup::unpack(packed, backup_bytes)?;
    let hold = |(reason, run, doubt): (Reason, RunId, Option<Doubt>)| {
        let doubt = doubt.map(rules::Doubt::from);
        let needs_open = matches!(reason, Reason::Credited | Reason::MayBeBooked)
            || doubt.is_some_and(rules::Doubt::needs_open);
        rules::Hold { reason: reason.into(), run, doubt, needs_open }
    };
    let remark = |Remark { held_back, unshown }| backup::Remark { held_back: held_back.map(hold), unshown };
    Some(backup::Contents { sheet: sheet.into(), remarks: remarks.into_iter().map(remark).collect() })
}

#[derive(Deserialize)]
pub struct Sheet {
    choices: Choices,
    due_within_days: Option<u16>,
    padding: Padding,
    booked: RunId,
    ticked_off: RunId,
    inferred_after: Option<RunId>,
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
    barred_as_paid: [Vec<Trace>; 2],
    paid_lost_on: Option<Day>,
    settled: Settled,
    payment_runs: Vec<PaymentRun>,
    payment_runs_made: u32,
    taken_credits: Vec<TakenCredit>,
    other_transfers: OtherTransfers,
    credits: BTreeMap<Key, u64>,
    ids_of_credits: BTreeSet<String>,
    guessed: BTreeSet<Key>,
    rows: Vec<(Option<Key>, Row)>,
    stops: BTreeMap<(Scope, bool), Stop>,
    seen: Vec<Taken>,
    quoted: Quoted,
    revision: u32,
    doubt_ended_on: [Day; 2],
    contents: Vec<(u32, Day)>,
    refused: Option<Extent>,
    exported_sides: [bool; 2],
    listed_sides: [bool; 2],
    recurring: Vec<Trace>,
    cash: Option<Cash>,
}

impl From<Sheet> for rules::Sheet {
    fn from(old: Sheet) -> Self {
        let keyed =
            |(key, row): (Option<Key>, Row)| Some((row.invoice.as_ref().map(Key::of).or(key)?, row.into()));
        let mut rows = old.rows.into_iter().filter_map(keyed).collect();
        let mut stops = old.stops.into_iter().map(|(scope, stop)| (scope, stop.into())).collect();
        note_payments_on_account(&mut rows, &mut stops);
        let others = old.other_transfers;
        let payment_runs = Vec::from_iter(old.payment_runs.iter().map(|run| run.convert(&others)));
        let traces = old.barred_as_paid.concat().into_iter().chain(old.settled.last_seen.keys().copied());
        let traces = Vec::from_iter(traces);
        let last_day = Day((old.given_ms / DAY_MS + 1).try_into().unwrap_or(u16::MAX));
        let barred_through = traces.first().map(|_| last_day);
        let mut record = record_of(&rows, &payment_runs, others.made);
        barred_through.into_iter().for_each(|day| record.add(day, Event::Traces(traces.clone())));
        record.barred_through = barred_through;
        record.bills_lost_through = old.paid_lost_on.max(old.settled.lost_through);
        record.others_lost_through = others.lost_through;
        Self {
            choices: old.choices,
            due_within_days: old.due_within_days,
            padding: old.padding,
            booked: old.booked,
            ticked_off: old.ticked_off,
            inferred_after: old.inferred_after,
            may_be_booked: old.may_be_booked,
            newest_ms: old.newest_ms,
            unattended_from_ms: old.unattended_from_ms,
            last_listed: old.last_listed,
            amended_ms: old.amended_ms,
            given_ms: old.given_ms,
            fresh_start: old.fresh_start,
            awaits_files: old.awaits_files,
            marks_lost_on: old.marks_lost_on,
            einvoices_forgotten_through: old.einvoices_forgotten_through,
            applied: old.applied,
            exports: old.exports,
            peaks: old.peaks,
            traces: old.traces,
            barred: old.barred,
            record,
            rejected: Vec::new(),
            payment_runs,
            payment_runs_made: old.payment_runs_made,
            taken_credits: old.taken_credits,
            credits: old.credits,
            ids_of_credits: old.ids_of_credits,
            guessed: old.guessed,
            rows,
            stops,
            seen: old.seen.into(),
            quoted: old.quoted,
            revision: old.revision,
            doubt_ended_on: old.doubt_ended_on,
            contents: old.contents,
            refused: old.refused,
            outside_due: None,
            outside_digest: 0,
            exported_sides: old.exported_sides,
            listed_sides: old.listed_sides,
            recurring: old.recurring,
            cash: old.cash,
        }
    }
}

/// That release did not keep whether a payment to a known firm named any invoice.
fn note_payments_on_account(
    rows: &mut BTreeMap<Key, rules::Row>,
    stops: &mut BTreeMap<(Scope, bool), rules::Stop>,
) {
    for (&((side, partner), _), stop) in stops {
        let (Some(partner), rules::Doubt::Payment { is_on_account, .. }) = (partner, &mut stop.doubt) else {
            continue;
        };
        *is_on_account = true;
        for (_, row) in rows.range_mut(Key { side, partner, number: 0 }.numbers()) {
            if row.doubts.iter().any(|it| matches!(it, rules::Doubt::Payment { .. })) {
                row.doubt(stop.doubt);
            }
        }
    }
}

#[derive(Deserialize)]
struct Row {
    invoice: Option<Invoice>,
    exported: Option<Exported>,
    einvoice: Option<EInvoice>,
    dated: Option<Day>,
    seen: Day,
    pay_day: Option<Day>,
    is_collected: bool,
    is_withdrawn: bool,
    paid: Option<Paid>,
    closed: Option<Closed>,
    credited: Option<Credited>,
    out_after: RunId,
    lacks_marks: bool,
    doubts: Vec<Doubt>,
    lowest_cents: Option<u64>,
    agreed_through: RunId,
    is_confirmed: bool,
    is_no_namesake: bool,
    recurs: bool,
    last_billed: Option<(u64, Option<Day>)>,
}

impl From<Row> for rules::Row {
    fn from(old: Row) -> Self {
        let is_listed = old.invoice.is_some();
        Self {
            invoice: old.invoice,
            exported: old.exported,
            einvoice: old.einvoice,
            dated: old.dated,
            seen: old.seen,
            pay_day: old.pay_day,
            means: if old.is_collected { rules::Means::Other } else { rules::Means::Transfer },
            is_withdrawn: old.is_withdrawn,
            paid: old.paid.map(Into::into),
            // That release called any payment whole, and kept no amount. The next files that have it say which it was.
            closed: old.closed.map(|it| if it == Closed::Paid && is_listed { Closed::PartPaid } else { it }),
            credited: old.credited,
            out_after: old.out_after,
            lacks_marks: old.lacks_marks,
            doubts: old.doubts.into_iter().map(Into::into).collect(),
            lowest_cents: old.lowest_cents,
            agreed_through: old.agreed_through,
            is_confirmed: old.is_confirmed,
            is_no_namesake: old.is_no_namesake,
            recurs: old.recurs,
            last_billed: old.last_billed,
            on_account_cents: 0,
        }
    }
}

#[derive(Deserialize)]
struct Paid {
    on: Day,
    awaits_entry: bool,
    figure: Option<Figure>,
    outdated_cents: Option<u64>,
    way: Way,
}

#[derive(Deserialize)]
enum Way {
    ByHand,
    Reserved,
    InRun { run: u32, cents: u64, credit_cents: u64, rest_cents: u64 },
}

impl From<Paid> for rules::Paid {
    fn from(Paid { on, awaits_entry, figure, outdated_cents, way }: Paid) -> Self {
        let way = match way {
            Way::ByHand => rules::Way::ByHand,
            Way::Reserved => rules::Way::Reserved,
            Way::InRun { run, cents, credit_cents, rest_cents } => {
                rules::Way::InRun(rules::Transfer { run, cents, credit_cents, rest_cents })
            }
        };
        Self { on, awaits_entry, figure, outdated_cents, way }
    }
}

#[derive(Deserialize)]
struct PaymentRun {
    number: u32,
    request: u64,
    day: Day,
    bills: usize,
    _others_digest: u32,
}

impl PaymentRun {
    /// Its file keeps its message id. It cannot be written again if some of its other transfers may have had no room.
    fn convert(&self, others: &OtherTransfers) -> rules::PaymentRun {
        let Self { number, request, day, bills, .. } = *self;
        let may_lack_one = others.lost_through >= Some(day);
        let others = others.made.iter().filter(|it| it.0 == number).count() + usize::from(may_lack_one);
        rules::PaymentRun { number, request, day, bills, others, id: request as u32, ticket: request as u32 }
    }
}

#[derive(Deserialize)]
struct Settled {
    last_seen: BTreeMap<Trace, Day>,
    lost_through: Option<Day>,
}

#[derive(Deserialize)]
struct OtherTransfers {
    /// Each with its run, or 0.
    made: Vec<(u32, Day, Likeness)>,
    lost_through: Option<Day>,
    _left_out: BTreeMap<u32, BTreeSet<usize>>,
}

/// An entry for each run, and for each day's other payments. Every computer gets the same from one book.
fn record_of(
    rows: &BTreeMap<Key, rules::Row>,
    runs: &[rules::PaymentRun],
    others: Vec<(u32, Day, Likeness)>,
) -> Record {
    let kept = |number| runs.iter().find(|run| run.number == number).copied();
    let turn = |number, day| (kept(number).map_or(day, |run| run.day), number);
    let mut all = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (&key, row) in rows {
        let Some(paid) = row.paid.filter(|it| it.way != rules::Way::Reserved) else { continue };
        let cents = row.transfer().map(|it| it.cents).or(paid.figure.map(|it| it.cents));
        let bill = PaidBill { key, billed: row.billed(), cents, account: None };
        all.entry(turn(row.transfer().map_or(0, |it| it.run), paid.on)).or_default().0.push(bill);
    }
    for (number, day, likeness) in others {
        let other = OtherTransfer { place: 0, likeness, names_a_bill: false, is_meant_again: false };
        all.entry(turn(number, day)).or_default().1.push(other);
    }
    let mut record = Record::default();
    for ((day, number), (bills, others)) in all {
        let earlier = rules::PaymentRun {
            number,
            request: 0,
            day,
            bills: bills.len(),
            others: others.len(),
            id: 0,
            ticket: 0,
        };
        record.add(day, Event::Paid { run: kept(number).or((number > 0).then_some(earlier)), bills, others });
    }
    record
}

#[derive(Deserialize)]
struct Stop {
    doubt: Doubt,
    day: Day,
    came_ms: u64,
    is_answered: bool,
}

impl From<Stop> for rules::Stop {
    fn from(Stop { doubt, day, came_ms, is_answered }: Stop) -> Self {
        Self { doubt: doubt.into(), day, came_ms, is_answered }
    }
}

#[derive(Deserialize)]
enum Doubt {
    WentThroughPay,
    RestOfARun(u32),
    Note { day: Day, cents: Option<u64> },
    LateSetoff(RunId),
    LowerSince,
    Payment { day: Day, cents: Option<u64> },
    Unread(Day),
    UnclearRow,
    Risen { from_cents: u64 },
    NotItsRemainder { run: RunId, left_cents: u64 },
    Beside,
    StillListed,
    CreditGone,
    CreditAway { cents: u64 },
    OldList,
    LeftTheList,
    PaidLikeItsSetoff(RunId),
    BilledAnew,
    AnotherId,
    Inherited,
}

impl From<Doubt> for rules::Doubt {
    fn from(old: Doubt) -> Self {
        match old {
            Doubt::WentThroughPay => Self::WentThroughPay,
            Doubt::RestOfARun(run) => Self::RestOfARun(run),
            Doubt::Note { day, cents } => Self::Note { day, cents },
            Doubt::LateSetoff(run) => Self::LateSetoff(run),
            Doubt::LowerSince => Self::LowerSince,
            Doubt::Payment { day, cents } => Self::Payment { day, cents, is_on_account: false },
            Doubt::Unread(day) => Self::Unread(day),
            Doubt::UnclearRow => Self::UnclearRow,
            Doubt::Risen { from_cents } => Self::Risen { from_cents },
            Doubt::NotItsRemainder { run, left_cents } => Self::NotItsRemainder { run, left_cents },
            Doubt::Beside => Self::Beside,
            Doubt::StillListed => Self::StillListed,
            Doubt::CreditGone => Self::CreditGone,
            Doubt::CreditAway { cents } => Self::CreditAway { cents },
            Doubt::OldList => Self::OldList,
            Doubt::LeftTheList => Self::LeftTheList,
            Doubt::PaidLikeItsSetoff(run) => Self::PaidLikeItsSetoff(run),
            Doubt::BilledAnew => Self::BilledAnew,
            Doubt::AnotherId => Self::AnotherId,
            Doubt::Inherited => Self::Inherited,
        }
    }
}

#[derive(Deserialize)]
enum Reason {
    Withdrawn,
    Paid,
    Closed,
    Credited,
    AwaitsFiles,
    DoesNotAddUp,
    MayBeBooked,
    BilledAnew,
    PaidUnderAnotherId,
    MissingMarks,
    Raised,
    Shortfall,
    MissingStatement,
    MissingBook,
    NotDue,
}

impl From<Reason> for rules::Reason {
    fn from(old: Reason) -> Self {
        match old {
            Reason::Withdrawn => Self::Withdrawn,
            Reason::Paid => Self::Paid,
            Reason::Closed => Self::Closed,
            Reason::Credited => Self::Credited,
            Reason::AwaitsFiles => Self::AwaitsFiles,
            Reason::DoesNotAddUp => Self::DoesNotAddUp,
            Reason::MayBeBooked => Self::MayBeBooked,
            Reason::BilledAnew => Self::BilledAnew,
            Reason::PaidUnderAnotherId => Self::PaidUnderAnotherId,
            Reason::MissingMarks => Self::MissingMarks,
            Reason::Raised => Self::Raised,
            Reason::Shortfall => Self::Shortfall,
            Reason::MissingStatement => Self::MissingStatement,
            Reason::MissingBook => Self::MissingBook,
            Reason::NotDue => Self::NotDue,
        }
    }
}

/// One in a queue.
#[derive(Deserialize)]
pub enum Change {
    Files(Box<Files>),
    Withdraw(Which),
    Pay(Paying),
    Undo(Which),
    Confirm { open_cents: Vec<(Key, u64)>, after: RunId, revision: u32, is_for_all: bool },
    PayDay(Which, Option<Day>),
    Choose(Choosing),
    Pad(Padding),
    Migrate(Box<Sheet>),
    CancelPaymentRun(u32),
    DueWithin(Option<u16>),
    Cash(CashChange),
}

impl From<Change> for rules::Change {
    fn from(old: Change) -> Self {
        match old {
            Change::Files(files) => Self::Files((*files).into()),
            Change::Withdraw(which) => Self::Withdraw(which),
            Change::Pay(paying) => Self::Pay(paying.into()),
            Change::Undo(which) => Self::Undo(which),
            Change::Confirm { open_cents, after, revision, is_for_all } => {
                Self::Confirm(rules::Confirmation {
                    open_cents,
                    after,
                    revision,
                    is_for_all,
                    has_amounts: true,
                })
            }
            Change::PayDay(which, day) => Self::PayDay(which, day),
            Change::Choose(choosing) => Self::Choose(choosing),
            Change::Pad(padding) => Self::Pad(padding),
            Change::Migrate(sheet) => Self::Migrate(Box::new((*sheet).into())),
            Change::CancelPaymentRun(number) => Self::CancelPaymentRun(number),
            Change::DueWithin(days) => Self::DueWithin(days),
            Change::Cash(change) => Self::Cash(change),
        }
    }
}

#[derive(Deserialize)]
pub struct Paying {
    bills: Vec<Bill>,
    booked: Option<RunId>,
    request: Option<u64>,
    net_transfers: Vec<NetTransfer>,
    other_transfers: Vec<OtherTransfer>,
}

impl From<Paying> for rules::Paying {
    fn from(Paying { bills, booked, request, net_transfers, other_transfers }: Paying) -> Self {
        Self { bills, booked, request, net_transfers, other_transfers, ..Self::default() }
    }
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
    references: BTreeSet<(Key, String)>,
    collected: BTreeSet<Key>,
    evidence: Vec<Evidence>,
    closed: Vec<Key>,
    respelled: BTreeSet<(u64, u64)>,
    has_a_booking_row: bool,
}

impl From<Files> for rules::Files {
    fn from(old: Files) -> Self {
        Self {
            sender: old.sender,
            given: old.given,
            extent: old.extent,
            booked: old.booked,
            is_as_stated: old.is_as_stated,
            exports: old.exports.into_iter().map(Into::into).collect(),
            einvoices: old.einvoices,
            references: old.references,
            collected: old.collected,
            collected_by_lists: BTreeSet::new(),
            transfers: BTreeSet::new(),
            accounts: BTreeSet::new(),
            evidence: old.evidence.into_iter().map(Into::into).collect(),
            closed: old.closed,
            respelled: old.respelled,
            lowered: BTreeMap::new(),
            has_a_booking_row: old.has_a_booking_row,
            outside_due: None,
            outside_digest: 0,
        }
    }
}

#[derive(Deserialize)]
struct Export {
    name: String,
    id: u64,
    written: Moment,
    is_from_a_folder: bool,
    invoices: Vec<Invoice>,
    credits: Vec<(Key, u64)>,
    ids_of_credits: BTreeSet<String>,
    other_rows: Vec<Key>,
    side: Option<Side>,
    guessed: BTreeSet<Key>,
    unclear: BTreeSet<Scope>,
    contents: Option<u32>,
}

impl From<Export> for rules::Export {
    fn from(old: Export) -> Self {
        Self {
            name: old.name,
            id: old.id,
            written: old.written,
            is_from_a_folder: old.is_from_a_folder,
            invoices: old.invoices,
            credits: old.credits,
            ids_of_credits: old.ids_of_credits,
            other_rows: old.other_rows,
            side: old.side,
            guessed: old.guessed,
            unclear: old.unclear,
            ordered: BTreeSet::new(),
            contents: old.contents,
        }
    }
}

#[derive(Deserialize)]
struct Evidence {
    id: u64,
    sighting: Sighting,
    file: u64,
    kind: EvidenceKind,
    side: Side,
    partner: Option<FirmTag>,
    partner_name: String,
    numbers: Vec<u64>,
    words: Vec<u64>,
    cents: Option<u64>,
    credit_note: Option<u64>,
    entry_cents: Option<u64>,
    text: String,
    day: Option<Day>,
}

impl From<Evidence> for rules::Evidence {
    fn from(old: Evidence) -> Self {
        Self {
            id: old.id,
            sighting: old.sighting,
            file: old.file,
            kind: old.kind,
            side: old.side,
            partner: old.partner,
            partner_name: old.partner_name,
            numbers: old.numbers,
            words: old.words,
            cents: old.cents,
            credit_note: old.credit_note,
            entry_cents: old.entry_cents,
            text: old.text,
            day: old.day,
        }
    }
}
