//! Up to which run a ledger shows the setoffs. Too low an answer costs setoffs, and too high a one can repeat them.
//!
//! No single amount tells, since a payment looks like a booked setoff and a raise like an unbooked one. But statements
//! are booked whole and in order, so all lines of a statement together can speak for a run or against it.
//! `journal/offers/what-is-booked.md` has the figures.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use gridlock_protocol::RunId;

use super::{Doubt, EvidenceKind, ExportFile, Extent, Facts, Files, Key, Setoff, Sheet};

/// With three, one instalment and one payment between two firms pass for a booking.
const LEAST_COINCIDENCES: usize = 4;

/// What the exported amounts say of one run.
#[derive(Default)]
struct Signs {
    /// Among payables and among receivables: the lines of its statement for which the ledger speaks.
    lines: [usize; 2],
    /// Likewise: whether an invoice that is said to show its setoff stands at just what it was before.
    is_denied: [bool; 2],
    /// An invoice stands at more than the setoff left, or as it would if only that remainder had been paid.
    is_contradicted: bool,
    /// The invoices that stand at just what the setoff left, unless paying that remainder would explain it.
    shown: usize,
    /// The time of the oldest export with an invoice that is still open, and does not contradict it.
    open_at_ms: Option<u64>,
}

/// The runs that the amounts bear out, newest first, each with the time of the oldest export that does.
///
/// If such a run is not booked, nor is any later one. Then every invoice of those statements was settled a second time,
/// on both sides, and one only in part. Each line counts as one such coincidence, and as two if it has fallen by just
/// its setoff.
fn borne_out(runs: &BTreeMap<RunId, Signs>) -> Vec<(RunId, u64)> {
    let mut borne_out = Vec::new();
    let mut coincidences = 0;
    let mut open_at_ms = None;
    for (&run, it) in runs.iter().rev() {
        if it.is_contradicted || it.lines.contains(&0) {
            coincidences = 0;
            open_at_ms = None;
            continue;
        }
        coincidences += it.lines[0] + it.lines[1] + it.shown;
        open_at_ms = open_at_ms.into_iter().chain(it.open_at_ms).min();
        borne_out.extend(open_at_ms.filter(|_| coincidences >= LEAST_COINCIDENCES).map(|ms| (run, ms)));
    }
    borne_out
}

fn signs(sheet: &Sheet, facts: &Facts) -> BTreeMap<RunId, Signs> {
    let mut runs = BTreeMap::<RunId, Signs>::new();
    let written_ms = BTreeMap::from_iter(sheet.exports.iter().map(|file| (file.id, file.date.ms)));
    let mut unallocated = BTreeMap::<Key, u64>::new();
    for (key, &cents) in &sheet.credits {
        let sum = unallocated.entry(key.account()).or_default();
        *sum = sum.saturating_add(cents);
    }
    for (key, setoffs) in &facts.setoffs {
        let row = sheet.rows.get(key);
        let exported = row.and_then(|row| row.exported);
        if exported.is_none() && row.and_then(|row| row.einvoice).is_some_and(|it| !it.was_exported) {
            continue;
        }
        let cents = exported.map_or(0, |it| it.cents);
        let issued = row.and_then(|row| row.issued());
        let ms = exported.and_then(|it| written_ms.get(&it.file?).copied()).unwrap_or(u64::MAX);
        for (place, setoff) in setoffs.iter().enumerate() {
            let of_run = runs.entry(setoff.run).or_default();
            let is_said = exported.is_some_and(|it| it.basis >= setoff.run);
            let is_the_same = issued.is_none() || setoff.issued.is_none() || issued == setoff.issued;
            let is_as_before = cents == setoff.left_cents.saturating_add(setoff.cents);
            let is_as_left = cents == setoff.left_cents;
            let may_be_the_rest = is_a_sum_of(&setoffs[..=place], cents);
            of_run.lines[key.side as usize] += 1;
            let may_be_beside_it = unallocated.get(&key.account()) >= Some(&setoff.cents);
            of_run.is_denied[key.side as usize] |=
                is_said && is_the_same && is_as_before && !may_be_beside_it;
            of_run.is_contradicted |= cents > setoff.left_cents || (may_be_the_rest && !is_as_left);
            if is_the_same && cents > 0 && !may_be_the_rest {
                of_run.shown += usize::from(is_as_left);
                of_run.open_at_ms = Some(of_run.open_at_ms.map_or(ms, |other| other.min(ms)));
            }
        }
    }
    runs
}

/// Whether the last few of these add up to `cents`. A ledger shows that if they are not booked and the rest is paid.
fn is_a_sum_of(setoffs: &[Setoff], cents: u64) -> bool {
    let add = |sum: &mut u64, setoff: &Setoff| {
        *sum = sum.saturating_add(setoff.cents);
        Some(*sum)
    };
    setoffs.iter().rev().scan(0, add).any(|sum| sum == cents)
}

/// For when nobody has said what is booked: takes each run for booked that the amounts bear out. An export that is
/// older than all that show it may be from before the booking.
pub(super) fn raise_to_what_is_borne_out(sheet: &mut Sheet, facts: &Facts) {
    let borne_out = borne_out(&signs(sheet, facts));
    change_bases(sheet, |basis, file| {
        let shows =
            |&&(run, ms): &&(RunId, u64)| file.is_some_and(|it| run <= it.latest_basis && ms <= it.date.ms);
        borne_out.iter().find(shows).map_or(basis, |&(run, _)| run.max(basis))
    });
}

/// Call it before anything is lowered. It is the firm's word, or without one any run that its exports can show.
///
/// The amounts have no say in it. What seems to contradict a run is a guess, which may stop an offer but explains no refund.
pub(super) fn note_what_may_be_booked(sheet: &mut Sheet, files: &Files) {
    let most = |file: &ExportFile| {
        files.booked.map_or(file.latest_basis, |run| run.min(file.latest_basis).max(file.basis))
    };
    if files.extent != Extent::Addition {
        sheet.may_be_booked = sheet.exports.iter().map(most).max().unwrap_or_default();
    }
}

/// Lowers what is said to be booked where the amounts plainly contradict it. One invoice may have been raised by just
/// its setoff, so it is outweighed by another that shows its run or a later one.
pub(super) fn lower_to_what_is_not_denied(sheet: &mut Sheet, facts: &Facts) {
    let runs = signs(sheet, facts);
    let last_shown = last_shown(&runs, sheet.booked);
    let is_unbooked = |&(&run, it): &(&RunId, &Signs)| {
        it.is_denied == [true; 2] || (it.is_denied.contains(&true) && Some(run) > last_shown)
    };
    if let Some((run, _)) = runs.iter().find(is_unbooked) {
        change_bases(sheet, |basis, _| basis.min(RunId(run.0.saturating_sub(1))));
    }
}

/// Call it once the bases are settled, with what the firm had said `before`. It notes which amounts agree with the setoffs
/// that are said to be booked: those at just their remainder, and lower ones if another amount or the ledger itself
/// shows that booking. But a bank entry of just a setoff may be what has made its invoice fall.
pub(super) fn note_who_says_so(sheet: &mut Sheet, files: &Files, before: RunId, facts: &Facts) {
    let least = if files.extent == Extent::Addition { before } else { RunId(0) };
    let said = files.booked.map_or(before, |run| run.max(least)).min(sheet.booked);
    sheet.inferred_after = (said < sheet.booked || files.booked.is_none()).then_some(said);
    let last_shown = last_shown(&signs(sheet, facts), sheet.booked);
    let payments = files.evidence.iter().filter(|it| it.kind == EvidenceKind::Payment);
    let payments = BTreeSet::from_iter(payments.filter_map(|it| Some((it.side, it.cents?))));
    for (key, row) in &mut sheet.rows {
        let Some(exported) = row.exported else { continue };
        let through = exported.basis.min(said);
        let news = facts.setoffs_after(row.agreed_through, key);
        let (booked, unsaid) = news.split_at(news.partition_point(|it| it.run <= through));
        let is_plain = |last: &Setoff| match exported.cents.cmp(&last.left_cents) {
            Ordering::Equal => true,
            Ordering::Less => files.has_a_booking_row || Some(last.run) <= last_shown,
            // Its number may be in use again.
            Ordering::Greater => last.run <= facts.before_recent_runs(),
        };
        if files.is_as_stated || booked.last().is_none_or(is_plain) {
            let before_the_next =
                unsaid.first().map_or(exported.basis, |it| RunId(it.run.0.saturating_sub(1)));
            row.agreed_through = row.agreed_through.max(exported.basis.min(before_the_next));
            let was_paid =
                |it: &&Setoff| !files.has_a_booking_row && payments.contains(&(key.side, it.cents));
            booked.iter().filter(was_paid).for_each(|it| row.doubt(Doubt::PaidLikeItsSetoff(it.run)));
        }
    }
}

fn last_shown(runs: &BTreeMap<RunId, Signs>, booked: RunId) -> Option<RunId> {
    runs.range(..=booked).rfind(|(_, it)| it.shown > 0).map(|(&run, _)| run)
}

/// A run without setoffs needs no booking. So a later folder does not miss its statement.
pub(super) fn pass_runs_without_setoffs(sheet: &mut Sheet, facts: &Facts) {
    // Without a ledger the facts may lack old setoffs.
    if !sheet.has_a_ledger() && sheet.booked < sheet.needs_runs_after(facts.before_recent_runs()) {
        return;
    }
    let with_setoffs = BTreeSet::from_iter(facts.setoffs.values().flatten().map(|setoff| setoff.run));
    change_bases(sheet, |basis, _| match with_setoffs.range(basis.next()..).next() {
        _ if facts.missing_after(basis).is_some() => basis,
        Some(next) => RunId(next.0.saturating_sub(1)),
        None => facts.published.max(basis),
    });
}

/// `change` is also given the export, which for the whole ledger is the newest.
fn change_bases(sheet: &mut Sheet, change: impl Fn(RunId, Option<&ExportFile>) -> RunId) {
    let files = BTreeMap::from_iter(sheet.exports.iter().map(|&file| (file.id, file)));
    for exported in sheet.rows.values_mut().filter_map(|row| row.exported.as_mut()) {
        exported.basis = change(exported.basis, exported.file.and_then(|id| files.get(&id)));
    }
    sheet.exports.iter_mut().for_each(|file| file.basis = change(file.basis, Some(file)));
    sheet.booked = change(sheet.booked, files.values().max_by_key(|file| file.date));
}
