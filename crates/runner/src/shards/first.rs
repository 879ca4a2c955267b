//! The server's side of an attempt with several shards.

use std::{mem, time::Duration};

use gridlock_circuit::Fabric;
use gridlock_platform::{clock, thread};
use gridlock_rules::run::{Complaint, LONGEST_GRACE};

use super::{
    assignment::Assignment, capacities, findings::Reach, follower, placement::Placement, reach, site::Site,
};
use crate::{
    committee::member::{MemberContext, computing},
    links::{Meter, TlsChannel},
    measure::silences::NOISE,
};

/// Starts the other shards of an attempt, and lends `first` the first shard's way to them.
///
/// With several shards it returns only when the log has ended the attempt. A worker that hung up sooner would be blamed.
pub(crate) fn with_shards(
    context: &MemberContext<'_>,
    mut control: TlsChannel,
    first: impl FnOnce(TlsChannel, Fabric) -> Result<(), Complaint>,
) -> Result<(), Complaint> {
    let MemberContext { cx, active, attempt, books, meter, .. } = context;
    let placement = place(context, &mut control)?;
    if placement.shards() == 1 {
        return first(control, Fabric::default());
    }
    tracing::info!(shards = placement.shards(), workers = ?placement.workers, "placed the shards");
    let assignment = Assignment {
        attempt: attempt.id,
        members: attempt.members(),
        operators: cx.charter.terms().operators.clone(),
        job: books.roster.job.clone(),
        // A worker does not learn when the grace shrinks.
        timeout: cx.allowance(active, attempt).grace.min(LONGEST_GRACE),
        least_rate: cx.least_rate(&books.roster.job),
        placement,
    };
    let site = Site::new(assignment, 0, Some(meter.clone()));
    thread::scope(|scope| {
        let running =
            site.start(scope, &cx.port, |shard| follower::run(&site, &cx.port, &*cx.middleware, shard));
        let reporter = scope.spawn(|| report(meter, &site));
        let outcome = first(control, site.fabric(0)).map_err(|complaint| meter.halt(complaint));
        if outcome.is_ok() {
            site.finish();
        }
        while computing(cx, active).is_some() && cx.pause() {}
        let culprit = site.trouble().and_then(|trouble| site.assignment.placement.address(trouble.culprit?));
        drop(running);
        // A worker is right to hang up on a server that has paused.
        if reporter.join().is_ok_and(|longest_pause| longest_pause <= NOISE) {
            culprit.into_iter().for_each(|address| cx.workers.strike(address, active.run));
        }
        outcome
    })
}

/// Leaves out the workers that the other members cannot call, before they cost an attempt.
fn place(context: &MemberContext<'_>, control: &mut TlsChannel) -> Result<Placement, Complaint> {
    let MemberContext { cx, active, attempt, machines, books, .. } = context;
    let mut workers = cx.workers.offer(active.run, *machines);
    let sizing = capacities::sizing(cx, books.roster.job.slots() as u64, Some(active));
    let most = usize::from(sizing.most_machines(cx.me, attempt.members()));
    if workers.len() >= most {
        tracing::warn!(most, "leaving workers idle, since another member cannot hold more shards");
        workers.truncate(most - 1);
    }
    let with_all = Placement::agree(control, workers.clone())?;
    if with_all.shards() == 1 {
        return Ok(with_all);
    }
    if sizing.declines(attempt.members(), with_all.shards() as u8) {
        tracing::warn!(
            shards = with_all.shards(),
            "leaving the committee to servers that can hold its shards"
        );
        return Err(context.local_fault());
    }
    let reaches = reach::judge(context, control, &workers)?;
    let mut reached = Vec::new();
    for (worker, reach) in workers.into_iter().zip(reaches) {
        cx.workers.note_reach(&worker, active.run, !matches!(reach, Reach::Unreachable));
        match reach {
            Reach::Whole => reached.push(worker),
            Reach::Unreachable => tracing::warn!(worker, "the other members cannot call a worker"),
            Reach::Partial => {
                tracing::warn!(
                    worker,
                    "going on without a worker, since a link of it is broken: see its log"
                );
                cx.workers.note_broken_link(&worker, active.run);
            }
        }
    }
    Placement::agree(control, reached)
}

/// Counts the other shards' bytes and waits as the member's own, and stops them when the member has halted.
/// Gives the longest time for which this machine has stood still meanwhile.
pub(super) fn report(meter: &Meter, site: &Site) -> Duration {
    let mut _waiting = None;
    let mut awake_at = clock::now();
    let mut longest_pause = Duration::ZERO;
    while site.pause() {
        longest_pause = longest_pause.max(clock::since(mem::replace(&mut awake_at, clock::now())));
        _waiting = site.is_waiting().then(|| meter.waiting());
        meter.count_bytes_on_the_wire(site.take_bytes_sent());
        meter.verdict().unwrap_or_else(|complaint| site.halt(complaint, None));
    }
    longest_pause.max(clock::since(awake_at))
}
