//! Faults that only one part of the final check can see, in a run whose two firms each have a slice.

use super::tests::{finished, first_night};
use super::*;

/// A run that has its best flows. `debtor` owes the other firm two `debts`, and is owed `back`.
fn solved(debtor: u64, debts: [u64; 2], back: u64) -> Run {
    let creditor = 1 - debtor;
    let invoices = [(debtor, creditor, debts[0]), (debtor, creditor, debts[1]), (creditor, debtor, back)];
    let (job, input) = first_night(2, &invoices, Mode::Fixed);
    let mut run = Run::start(&job, Column::from_bytes(&input)).unwrap();
    run.sizes.slice_slots = 1;
    until(run, |stage| matches!(stage, Stage::Distribute(..)))
}

fn distributed(run: Run) -> Run {
    until(run, |stage| matches!(stage, Stage::Inspect(..)))
}

fn until(run: Run, is_there: fn(&Stage) -> bool) -> Run {
    let mut run = with_parts_of(&run, &[], &run);
    let mut clear = Clear::new(1);
    while !run.stage.as_ref().is_some_and(is_there) {
        run.step(&mut clear).unwrap();
    }
    run
}

/// Resumes `run`, but with the parts of these names from an `other`.
fn with_parts_of(other: &Run, names: &[&str], run: &Run) -> Run {
    let part = |id: PartId| (id.clone(), if names.contains(&&*id.name) { other } else { run }.part(&id));
    let parts = run.parts().into_iter().map(part).collect();
    Run { sizes: run.sizes, ..Run::resume(&run.job, &run.cursor(), parts).unwrap() }
}

/// `run` sets off 30 each way, and nothing if it has those parts of the `other`.
fn assert_is_refused_with(other: &Run, names: &[&str], run: &Run) {
    let total = |other| finished(with_parts_of(other, names, run), &mut Clear::new(1)).0.total_cents;
    assert_eq!([run, other].map(total), [60, 0], "{names:?}");
}

#[test]
fn setoffs_out_of_turn_are_refused_in_either_slice() {
    for firm in 0..2 {
        let [run, other] = [[40, 30], [15, 15]].map(|debts| distributed(solved(firm, debts, 30)));
        assert_is_refused_with(&other, &[&format!("setoffs of payables {firm}")], &run);
    }
}

/// One firm has 20 on both sides and the other 30. Each balances, and is in turn.
#[test]
fn an_account_whose_two_sums_differ_is_refused() {
    let [run, smaller] = [30, 20].map(|back| solved(0, [40, 30], back));
    let other = distributed(with_parts_of(&smaller, &["best flows"], &run));
    let names = [
        "setoffs of payables 0",
        "setoffs of receivables 0",
        "ranks of last payables",
        "ranks of last receivables",
    ];
    assert_is_refused_with(&other, &names, &distributed(run));
}

/// The first account's flow is 31. Both copies follow it, so they agree.
#[test]
fn a_flow_that_does_not_balance_is_refused() {
    let run = solved(0, [40, 30], 30);
    let part = |id: PartId| {
        let mut part = run.part(&id);
        if id.name == "best flows" {
            part.words_mut()[0] ^= 1;
        }
        (id, part)
    };
    let other = Run::resume(&run.job, &run.cursor(), run.parts().into_iter().map(part).collect()).unwrap();
    assert_is_refused_with(&other, &["best flows"], &run);
}
