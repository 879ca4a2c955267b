//! Promise 4: all or none, nothing without five servers, and everything with them.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_protocol::{Health, Refusal, ServerId, Status};

use super::facts::Exchange;
use super::{Facts, Promise, Verdict};
use crate::history::{Answer, Asked, Event, Run, What};

/// What was decided just before an outage may take this long to show.
const IN_FLIGHT_MS: u64 = 2_000;
/// After this long without five servers, a server must have noticed.
const NOTICE_MS: u64 = 12_000;

pub(super) fn check(facts: &Facts, verdict: &mut Verdict) {
    none_before_the_close(facts, verdict);
    all_after_publication(facts, verdict);
    for event in facts.events {
        match event.what {
            What::Outage { ref without } => {
                nothing_saved(facts, event, verdict);
                nothing_published(facts, event, verdict);
                says_why(facts, event, without, verdict);
            }
            What::Crashes { run, count } => one_segment_a_crash(facts, run, count, verdict),
            What::Stuck(ref what) => {
                verdict.require(false, Promise::GoesOn, || format!("{what} never ended"))
            }
            _ => {}
        }
    }
    verdict.require(facts.calm_ms.is_some(), Promise::GoesOn, || "the history breaks off".into());
}

fn none_before_the_close(facts: &Facts, verdict: &mut Verdict) {
    for (run, &seen_ms) in &facts.first_seen_ms {
        let holds = facts.closes.get(run).is_none_or(|close| close.asked_ms <= seen_ms);
        verdict
            .require(holds, Promise::Atomic, || format!("run {run} was out at {seen_ms}, before its close"));
    }
}

/// A server that has given one firm its part of a run never denies another firm's, even after losing
/// its disk: until it has caught up, it must say that it is unavailable.
fn all_after_publication(facts: &Facts, verdict: &mut Verdict) {
    let mut gave_ms = BTreeMap::<(ServerId, Run), u64>::new();
    for exchange in facts.honest() {
        let Asked::Statement { firm, run } = exchange.asked else { continue };
        let has_given = gave_ms.get(&(exchange.server, run)).is_some_and(|&ms| ms < exchange.from_ms);
        let is_out = has_given || facts.is_calm_at(exchange.from_ms) && facts.results.contains_key(&run);
        let retention = u64::from(facts.setting.limits.statement_retention_runs);
        let holds = match exchange.answer {
            Answer::Statement(_) => {
                gave_ms.entry((exchange.server, run)).or_insert(exchange.to_ms);
                true
            }
            Answer::Refused(Refusal::NotPublished) => !is_out,
            Answer::Refused(Refusal::NotInRun) => facts.statement(run, firm).is_none(),
            Answer::Refused(Refusal::NotKept) => run + retention <= facts.latest_run_by(exchange.to_ms),
            _ => true,
        };
        verdict.require(holds, Promise::Atomic, || format!("a statement is denied: {exchange}"));
    }
    for event in facts.events {
        if let What::Fetched { firm, run, had_book } = event.what {
            verdict.require(had_book == facts.statement(run, firm).is_some(), Promise::Atomic, || {
                format!("firm {firm} was misled about whether it had a book in run {run}")
            });
        }
    }
    for run in facts.whole_runs() {
        let Some(all) = facts.results.get(&run).filter(|_| facts.setting.alone) else { continue };
        verdict.require(all.values().all(|statement| statement.firms == all.len()), Promise::Atomic, || {
            format!("{} firms got a statement of run {run}, which is not how many were in it", all.len())
        });
    }
}

fn during<'a>(facts: &'a Facts, from_ms: u64, to_ms: u64) -> impl Iterator<Item = &'a Exchange<'a>> {
    facts.honest().filter(move |exchange| from_ms < exchange.from_ms && exchange.to_ms < to_ms)
}

fn nothing_saved(facts: &Facts, outage: &Event, verdict: &mut Verdict) {
    for exchange in during(facts, outage.from_ms, outage.to_ms) {
        if let (Asked::Save { firm, sequence }, Answer::Receipt { .. }) = (exchange.asked, exchange.answer) {
            let is_older = facts.books[&(firm, sequence)].at_ms <= outage.from_ms;
            verdict.require(is_older, Promise::PausesWithoutFive, || {
                format!("a receipt in an outage: {exchange}")
            });
        }
    }
}

/// A run may first show during an outage only if it was published before. It was not if it closed later,
/// or if every server that answers has denied it well into the outage.
fn nothing_published(facts: &Facts, outage: &Event, verdict: &mut Verdict) {
    for (&run, &seen_ms) in &facts.first_seen_ms {
        if !(outage.from_ms..outage.to_ms).contains(&seen_ms) {
            continue;
        }
        let (mut answering, mut denying) = (BTreeSet::new(), BTreeSet::new());
        for exchange in during(facts, outage.from_ms + IN_FLIGHT_MS, outage.to_ms) {
            let Answer::Status(status) = exchange.answer else { continue };
            answering.insert(exchange.server);
            if exchange.to_ms < seen_ms && status.published.is_none_or(|latest| latest.0 < run) {
                denying.insert(exchange.server);
            }
        }
        let closed_later = facts.closes.get(&run).is_some_and(|close| close.asked_ms > outage.from_ms);
        let was_denied = !denying.is_empty() && denying == answering;
        verdict.require(!closed_later && !was_denied, Promise::PausesWithoutFive, || {
            format!("run {run} came out at {seen_ms}, in an outage that began at {}", outage.from_ms)
        });
    }
}

fn says_why(facts: &Facts, outage: &Event, without: &[ServerId], verdict: &mut Verdict) {
    let explains = |status: &Status| matches!(&status.health, Health::Paused(why) if !why.is_empty());
    for exchange in during(facts, outage.from_ms + NOTICE_MS, outage.to_ms) {
        if let (Answer::Status(status), false) = (exchange.answer, without.contains(&exchange.server)) {
            verdict.require(explains(status), Promise::SaysWhy, || format!("no reason is given: {exchange}"));
        }
    }
}

fn one_segment_a_crash(facts: &Facts, run: Run, crashes: u64, verdict: &mut Verdict) {
    let is_more = |later: &&Event| matches!(later.what, What::Crashes { run: of, count } if of == run && count > crashes);
    let until_ms = facts.events.iter().find(is_more).map_or(u64::MAX, |later| later.from_ms);
    let redone = facts.honest().filter(|exchange| exchange.to_ms < until_ms).filter_map(|exchange| {
        match exchange.answer {
            Answer::Status(status) => status.run.as_ref().filter(|status| status.run.0 == run),
            _ => None,
        }
    });
    if let Some(worst) = redone.max_by_key(|status| status.segments_redone) {
        verdict.require(worst.segments_redone <= crashes, Promise::OneSegmentACrash, || {
            format!(
                "run {run} redid {} segments for {crashes} crashes: {:?}",
                worst.segments_redone, worst.strikes
            )
        });
    }
}
