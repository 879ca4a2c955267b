//! Promise 1, and the half of promise 2 that is about the cutoff: which books count, and for which run.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_protocol::{QUORUM, Refusal};

use super::{Facts, Promise, Verdict};
use crate::history::{Answer, Asked, What};

pub(super) fn check(facts: &Facts, verdict: &mut Verdict) {
    saved_means_five_receipts(facts, verdict);
    no_run_closes_early(facts, verdict);
    receipts_name_the_right_run(facts, verdict);
    runs_take_the_newest_book(facts, verdict);
    saved_books_are_kept(facts, verdict);
}

fn saved_means_five_receipts(facts: &Facts, verdict: &mut Verdict) {
    let mut receipts = BTreeMap::<_, Vec<_>>::new();
    for exchange in &facts.exchanges {
        if let (Asked::Save { firm, sequence }, &Answer::Receipt { run }) = (exchange.asked, exchange.answer)
        {
            receipts.entry((firm, sequence, run)).or_default().push(exchange);
        }
    }
    for event in facts.events {
        let What::Saved { firm, sequence, run } = event.what else { continue };
        let held = receipts.get(&(firm, sequence, run)).into_iter().flatten();
        let signers: BTreeSet<_> =
            held.filter(|got| got.to_ms <= event.to_ms).map(|got| got.server).collect();
        verdict.require(signers.len() >= QUORUM, Promise::FiveReceipts, || {
            format!("book {sequence} of firm {firm} was called saved with receipts from {signers:?}")
        });
    }
}

fn no_run_closes_early(facts: &Facts, verdict: &mut Verdict) {
    for exchange in facts.honest() {
        let Answer::Status(status) = exchange.answer else { continue };
        let close = status.open_run.and_then(|open| facts.closes.get(&open.0.saturating_sub(1)));
        verdict.require(close.is_none_or(|close| close.asked_ms <= exchange.to_ms), Promise::OnTime, || {
            format!("a run closed early: {exchange}")
        });
    }
}

/// All honest receipts for a book name one run, which was still open when the book was written, and is
/// no later than the one that was open when the receipt came.
fn receipts_name_the_right_run(facts: &Facts, verdict: &mut Verdict) {
    for exchange in facts.honest() {
        let (Asked::Save { firm, sequence }, &Answer::Receipt { run }) = (exchange.asked, exchange.answer)
        else {
            continue;
        };
        let written = &facts.books[&(firm, sequence)];
        let was_closed = facts.closes.get(&run).is_some_and(|close| close.done_ms < written.at_ms);
        let skips_a_run =
            facts.closes.get(&run.saturating_sub(1)).is_some_and(|close| exchange.to_ms < close.asked_ms);
        let holds = written.admitted_for == Some(run) && !was_closed && !skips_a_run;
        verdict.require(holds, Promise::RightBook, || format!("a receipt names the wrong run: {exchange}"));
    }
}

/// A book of which no receipt came back may or may not count. Any other is bound by its receipts.
fn runs_take_the_newest_book(facts: &Facts, verdict: &mut Verdict) {
    for run in facts.whole_runs() {
        for firm in 0..facts.setting.firms.len() {
            let due =
                facts.books_of(firm).rfind(|written| written.admitted_for.is_some_and(|first| first <= run));
            let due_sequence = due.map_or(0, |due| due.book.sequence);
            let Some(statement) = facts.statement(run, firm) else {
                let has_lapsed =
                    due.and_then(|due| due.admitted_for).is_none_or(|first| facts.has_expired(first, run));
                verdict.require(has_lapsed, Promise::NeverLost, || {
                    format!("run {run} has no book of firm {firm}, which holds a receipt for {due_sequence}")
                });
                continue;
            };
            let (used, sequence) = (facts.book_of(statement), statement.sequence);
            verdict.require(sequence >= due_sequence, Promise::NeverLost, || {
                format!("run {run} took book {sequence} of firm {firm}, not {due_sequence}")
            });
            let is_late = facts.closes.get(&run).is_some_and(|close| close.done_ms < used.at_ms);
            let is_in_force =
                used.admitted_for.is_none_or(|first| first <= run && !facts.has_expired(first, run));
            verdict.require(is_in_force && !is_late, Promise::RightBook, || {
                format!("run {run} took book {sequence} of firm {firm}, which was late or had expired")
            });
        }
    }
}

/// A single server may be behind while there are faults, but not five, and none once all is calm.
fn saved_books_are_kept(facts: &Facts, verdict: &mut Verdict) {
    for event in facts.events {
        let What::Account { firm, sequence } = event.what else { continue };
        let saved = facts.saved_before(firm, event.from_ms);
        verdict.require(sequence >= saved, Promise::NeverLost, || {
            format!("at {}, five servers knew book {sequence} of firm {firm}, but not {saved}", event.from_ms)
        });
    }
    let calm = || facts.honest().filter(|exchange| facts.is_calm_at(exchange.from_ms));
    let mut newest = BTreeMap::new();
    for exchange in calm() {
        if let (Asked::Account { firm }, &Answer::Account { sequence }) = (exchange.asked, exchange.answer) {
            newest.insert((exchange.server, firm), sequence);
            let holds = sequence >= facts.saved_before(firm, exchange.from_ms);
            verdict.require(holds, Promise::NeverLost, || format!("a saved book is forgotten: {exchange}"));
        }
    }
    for exchange in calm() {
        let (Asked::Book { firm, sequence }, Answer::Refused(Refusal::NotKept)) =
            (exchange.asked, exchange.answer)
        else {
            continue;
        };
        let is_replaced = newest.get(&(exchange.server, firm)).is_some_and(|&newest| newest > sequence);
        let first = facts.books.get(&(firm, sequence)).and_then(|written| written.admitted_for);
        let has_expired =
            first.is_none_or(|first| facts.has_expired(first, facts.latest_run_by(exchange.to_ms) + 1));
        verdict.require(is_replaced || has_expired, Promise::NeverLost, || {
            format!("a saved book is gone: {exchange}")
        });
    }
}
