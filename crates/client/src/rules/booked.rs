//! Up to which run a ledger shows the setoffs. Too low an answer costs setoffs, and too high a one can repeat them.
//!
//! No single amount tells, since a payment looks like a booked setoff and a raise like an unbooked one. But statements
//! are booked whole and in order, so all lines of a statement together can speak for a run or against it.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_protocol::RunId;

use super::{Facts, Setoff, Sheet};

/// What the exported amounts say of one run, for payables and for receivables.
#[derive(Default)]
struct Evidence {
    /// The ledger speaks for a line of its statement.
    has_a_line: [bool; 2],
    /// An invoice that is said to show its setoff stands at just what it was before.
    is_denied: [bool; 2],
    /// An invoice stands at more than the setoff left.
    is_exceeded: bool,
    /// An invoice stands at just what the setoff left, and paying that remainder would not explain it.
    is_shown: bool,
}

fn evidence(sheet: &Sheet, facts: &Facts) -> BTreeMap<RunId, Evidence> {
    let mut runs = BTreeMap::<RunId, Evidence>::new();
    for (key, setoffs) in &facts.setoffs {
        let row = sheet.rows.get(key);
        let exported = row.and_then(|row| row.exported);
        if exported.is_none() && row.is_some_and(|row| row.counted_einvoice().is_some()) {
            continue;
        }
        let cents = exported.map_or(0, |it| it.cents);
        let issued = row.and_then(|row| row.issued());
        for (place, setoff) in setoffs.iter().enumerate() {
            let of_run = runs.entry(setoff.run).or_default();
            let is_said = exported.is_some_and(|it| it.basis >= setoff.run);
            let is_the_same = issued.is_none() || setoff.issued.is_none() || issued == setoff.issued;
            let is_as_before = cents == setoff.left_cents.saturating_add(setoff.cents);
            of_run.has_a_line[key.side as usize] = true;
            of_run.is_denied[key.side as usize] |= is_said && is_the_same && is_as_before;
            of_run.is_exceeded |= cents > setoff.left_cents;
            of_run.is_shown |= is_the_same
                && cents > 0
                && cents == setoff.left_cents
                && !is_a_sum_of(&setoffs[..=place], cents);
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

/// The runs that are said to be booked, although an invoice plainly contradicts that.
pub(super) fn denied_runs(sheet: &Sheet, facts: &Facts) -> BTreeSet<RunId> {
    let denied = evidence(sheet, facts).into_iter().filter(|(_, it)| it.is_denied.contains(&true));
    denied.map(|(run, _)| run).collect()
}

/// Lowers what is said to be booked where the amounts plainly contradict it. If nobody has said anything, it raises
/// that to the last run that all amounts bear out, on both sides.
pub(super) fn weigh_the_amounts(sheet: &mut Sheet, facts: &Facts, is_unsaid: bool) {
    let runs = evidence(sheet, facts);
    let is_borne_out = |it: &Evidence| it.is_shown && !it.is_exceeded && it.has_a_line == [true; 2];
    if is_unsaid && let Some((&run, _)) = runs.iter().rfind(|(_, it)| is_borne_out(it)) {
        change_bases(sheet, |basis, latest| basis.max(run.min(latest)));
    }

    // One invoice may have been raised by just its setoff. So it is outweighed by another that shows its run or a later one.
    let runs = evidence(sheet, facts);
    let last_shown = runs.range(..=sheet.booked).rfind(|(_, it)| it.is_shown).map(|(&run, _)| run);
    let is_unbooked = |&(&run, it): &(&RunId, &Evidence)| {
        it.is_denied == [true; 2] || (it.is_denied.contains(&true) && Some(run) > last_shown)
    };
    if let Some((run, _)) = runs.iter().find(is_unbooked) {
        change_bases(sheet, |basis, _| basis.min(RunId(run.0.saturating_sub(1))));
    }
}

/// A run without setoffs needs no booking. So a later folder does not miss its statement.
pub(super) fn pass_runs_without_setoffs(sheet: &mut Sheet, facts: &Facts) {
    let with_setoffs = BTreeSet::from_iter(facts.setoffs.values().flatten().map(|setoff| setoff.run));
    let pass = |basis: RunId| match with_setoffs.range(RunId(basis.0.saturating_add(1))..).next() {
        _ if facts.missing_after(basis).is_some() => basis,
        Some(next) => RunId(next.0 - 1),
        None => facts.published.max(basis),
    };
    let booked = sheet.booked;
    change_bases(sheet, |basis, _| pass(basis));
    // Without a ledger the facts may lack old setoffs.
    if !sheet.has_a_ledger() && booked < sheet.needs_runs_after(facts.published) {
        sheet.booked = booked;
    }
}

/// `change` is also given the latest run that the basis can be.
fn change_bases(sheet: &mut Sheet, change: impl Fn(RunId, RunId) -> RunId) {
    let latest = BTreeMap::from_iter(sheet.exports.iter().map(|file| (file.id, file.latest_basis)));
    for exported in sheet.rows.values_mut().filter_map(|row| row.exported.as_mut()) {
        let latest = exported.file.and_then(|id| latest.get(&id)).copied();
        exported.basis = change(exported.basis, latest.unwrap_or(exported.basis));
    }
    sheet.exports.iter_mut().for_each(|file| file.basis = change(file.basis, file.latest_basis));
    sheet.booked = change(sheet.booked, latest.into_values().max().unwrap_or(sheet.booked));
}
