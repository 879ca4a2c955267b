//! Books of release f74d5809, and what its folders have in common with them.

use std::collections::BTreeSet;

use gridlock_book::{Day, FirmTag, Invoice, Padding, Side};
use gridlock_protocol::RunId;
use serde::Deserialize;

use crate::backup::{Contents, Format, Remark, Total, unpack};
use crate::rules::{self, Closed, EInvoice, ExportFile, Exported, Hold, Key, Moment, OFFER_DAYS, Sheet};
use crate::{Basis, Choices, Draft};

/// Stands for the files that the rows came from.
const EXPORT_ID: u64 = ExportFile::AWAY;
pub(super) const DAY_MS: u64 = 86_400_000;

/// One invoice, or all of a side with one firm.
pub(super) type Scope = (Side, FirmTag, Option<u64>);

/// The accounts with a setoff on a number that had gone. The rules find those in the statements.
type Stranded = Vec<(Side, FirmTag, RunId)>;

#[derive(Deserialize)]
pub(super) struct Listed {
    pub invoice: Invoice,
    basis: Basis,
    #[serde(rename = "answers")]
    _answers: Vec<(Question, RunId)>,
    listed_on: Day,
    pay_day: Option<Day>,
    may_replace: Option<RunId>,
    is_from_ledger: bool,
    #[serde(rename = "may_bill_anew")]
    _may_bill_anew: Option<RunId>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Question {
    LooksBooked,
    LooksUnbooked,
    Raised,
    Unconfirmed,
    PartlyBooked,
    Reused,
    Unreadable,
    Redated,
    MayReplace,
    MayBillAnew,
    EarlierKey,
    WasInDoubt,
    RedatedInRun,
}

#[derive(Deserialize)]
pub(super) struct Row {
    pub listed: Listed,
    pub sent: Sent,
}

/// What a book adds to a row of the list.
#[derive(Clone, Copy, Default, Deserialize)]
pub(super) struct Sent {
    /// The last run with a setoff against its number, and the total by then.
    set_off: Option<(RunId, u64)>,
    /// How much of that was not taken from the listed amount.
    shown_cents: u64,
    /// The last run whose setoffs belong to an earlier invoice with this number.
    reused_after: Option<RunId>,
    is_held_back: bool,
    _slot: u32,
}

/// What it knew of invoices that were not on its list.
#[derive(Default, Deserialize)]
pub(super) struct Remembered {
    pub pay_days: Vec<(Scope, (String, Day))>,
    pub taken_back: BTreeSet<Scope>,
    pub withdrawn: BTreeSet<Scope>,
    /// When it last took over a book that may have lacked some of those.
    pub incomplete_on: Option<Day>,
    pub incomplete_with: Vec<(Side, FirmTag, Day)>,
}

/// All that a book or a folder held.
#[derive(Default)]
pub(super) struct State {
    pub choices: Choices,
    pub padding: Padding,
    pub rows: Vec<Row>,
    /// Where a credit note was still to be answered for.
    pub amended: BTreeSet<Scope>,
    pub remembered: Remembered,
}

/// Unless its backup is not of that release.
pub fn book(draft: &Draft, now: Moment) -> Option<(Contents, Format)> {
    let (state, is_whole) = read_backup(&draft.backup)?;
    let remark = |Row { listed, sent }: &Row| {
        let after = listed.basis.run().max(sent.reused_after.unwrap_or_default());
        let total = |(through, cents): (RunId, u64)| Total {
            after,
            through,
            cents: cents.saturating_sub(sent.shown_cents),
        };
        let held_back = sent.is_held_back.then_some(Hold::new(rules::Reason::AwaitsFiles, RunId(0)));
        (
            Key::of(&listed.invoice),
            Remark { held_back, unshown: sent.set_off.map(total).filter(|it| it.cents > 0) },
        )
    };
    let remarks =
        std::collections::BTreeMap::from_iter(state.rows.iter().map(remark)).into_values().collect();
    let sheet = state.into_sheet(draft.accounts_for.unwrap_or_default(), now);
    Some((Contents { sheet, remarks }, if is_whole { Format::First } else { Format::Incomplete }))
}

/// The rows are packed at the start. The rest is packed at the end, before its length, and says if it was cut short.
pub(super) fn read_backup(backup: &[u8]) -> Option<(State, bool)> {
    let (choices, padding, rows, amended): (_, _, _, Option<_>) = unpack(backup, backup.len())?;
    let (rest, length) = backup.split_last_chunk()?;
    let end = rest.len().checked_sub(u32::from_le_bytes(*length) as usize).map(|start| &rest[start..]);
    let end: Option<(Remembered, bool, Stranded)> = end.and_then(|end| unpack(end, backup.len()));
    let is_whole = amended.is_some() && end.as_ref().is_some_and(|(_, is_cut_short, _)| !is_cut_short);
    let remembered = end.map(|(remembered, ..)| remembered).unwrap_or_default();
    Some((State { choices, padding, rows, amended: amended.unwrap_or_default(), remembered }, is_whole))
}

fn key_of((side, partner, number): Scope) -> Key {
    let key = Key { side, partner, number: number.unwrap_or_default() };
    if number.is_some() { key } else { key.account() }
}

impl State {
    /// The totals in its rows run up to `accounts_for`.
    pub(super) fn into_sheet(self, accounts_for: RunId, now: Moment) -> Sheet {
        let Self { choices, padding, rows, amended, remembered } = self;
        let last_listed = rows.iter().map(|row| row.listed.listed_on).max();
        let mut sheet = Sheet {
            // That release could not tell a firm that wants no margin from one that has chosen nothing.
            choices: Choices {
                days_before_paying: choices.days_before_paying.or(Choices::default().days_before_paying),
                ..choices
            },
            padding,
            // It knew only days, in a time zone that may begin them up to 14 hours before UTC.
            newest_ms: (u64::from(last_listed.unwrap_or_default().0) * DAY_MS)
                .saturating_sub(14 * DAY_MS / 24),
            unattended_from_ms: now.ms,
            last_listed,
            fresh_start: Some(now.day),
            ..Sheet::default()
        };
        let may_lack_marks = remembered.incomplete_on.is_some() || !remembered.incomplete_with.is_empty();
        for row in rows {
            add_row(&mut sheet, row, accounts_for, may_lack_marks, now.day);
        }
        if let Some(basis) = sheet.rows.values().filter_map(|row| Some(row.exported?.basis)).max() {
            let date = Moment { ms: sheet.newest_ms, day: last_listed.unwrap_or_default() };
            sheet.booked = basis;
            sheet.exported_sides = Side::BOTH
                .map(|side| sheet.rows.iter().any(|(key, row)| key.side == side && row.exported.is_some()));
            sheet.exports =
                vec![ExportFile { id: EXPORT_ID, date, basis, latest_basis: basis, sides: [true; 2] }];
        }
        add_marks(&mut sheet, amended, remembered, now.day);
        sheet
    }
}

fn add_row(
    sheet: &mut Sheet,
    Row { listed, sent }: Row,
    accounts_for: RunId,
    may_lack_marks: bool,
    today: Day,
) {
    let row = sheet.row(Key::of(&listed.invoice));
    let cents = listed.invoice.amount_cents;
    let reused_after = sent.reused_after.unwrap_or_default();
    if listed.is_from_ledger || listed.basis != Basis::AsIssued {
        row.exported = Some(Exported { cents, basis: listed.basis.run(), file: Some(EXPORT_ID) });
        row.agreed_through = listed.basis.run();
    } else {
        let set_off_cents = sent.set_off.map_or(0, |(_, total)| total.saturating_sub(sent.shown_cents));
        let basis = if sent.set_off.is_some() { accounts_for } else { reused_after };
        row.einvoice = Some(EInvoice { cents, set_off_cents, basis, is_in_files: true, was_exported: false });
    }
    // The rules judge a doubt about an amount anew. They know nothing of a credit note or a mark that may be lost.
    row.is_withdrawn = listed.may_replace.is_some() || (sent.is_held_back && may_lack_marks);
    row.dated = Some(listed.listed_on).filter(|_| !sent.is_held_back);
    row.seen = today;
    row.pay_day = listed.pay_day;
    row.invoice = Some(listed.invoice);
}

fn add_marks(sheet: &mut Sheet, amended: BTreeSet<Scope>, remembered: Remembered, today: Day) {
    let Remembered { pay_days, taken_back, withdrawn, incomplete_with, .. } = remembered;
    let is_recent = |day: Day| today.0 <= day.0.saturating_add(OFFER_DAYS);
    let (numbers, accounts): (Vec<_>, Vec<_>) = taken_back.into_iter().partition(|scope| scope.2.is_some());
    let incomplete =
        incomplete_with.into_iter().filter(|it| is_recent(it.2)).map(|(side, firm, _)| (side, firm, None));
    // Accounts come last, or the other marks would arrive withdrawn.
    let mut withdrawn =
        Vec::from_iter(withdrawn.into_iter().chain(amended).chain(accounts).chain(incomplete));
    withdrawn.sort_by_key(|scope| scope.2.is_none());
    let mut mark = |scope, set: &dyn Fn(&mut rules::Row)| {
        let row = sheet.row(key_of(scope));
        if row.invoice.is_none() {
            set(row);
            row.seen = today;
        }
    };
    for (scope, (_, day)) in pay_days.into_iter().filter(|(_, (_, day))| is_recent(*day)) {
        mark(scope, &|row| row.pay_day = Some(day));
    }
    for scope in numbers {
        mark(scope, &|row| row.closed = Some(Closed::Gone));
    }
    for scope in withdrawn {
        mark(scope, &|row| row.is_withdrawn = true);
    }
}
