//! Which of a member's workers the other members can call. Its own server cannot tell, from inside its firewall.

use std::time::Duration;

use gridlock_platform::{clock, thread};
use gridlock_protocol::{WITNESSES, WorkerStatus};
use gridlock_rules::run::Complaint;
use gridlock_sharing::ServerId;

use super::{
    calls::keep_calling,
    placement::swap_addresses,
    worker_links::{self, Machine},
};
use crate::{
    links::{ControlMessage, LONGEST_CALL, TlsChannel, longer_pause},
    member::MemberContext,
};

/// Half of the least time that a committee has in hand.
const TIME_TO_CALL: Duration = Duration::from_millis(1500);
/// A handshake takes two, and a test of a link up to four more, since TCP starts slowly.
const ROUND_TRIPS_TO_CALL: u32 = 6;

/// A member's report has these bits for each worker of each operator.
const MISSED_BY_OUR_SERVER: u8 = 1;
const MISSED_BY_ALL_OUR_WORKERS: u8 = 2;
/// Only of its own workers.
const LEFT_OUT: u8 = 4;

/// What has become of one of our workers.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    Whole,
    /// The other members' servers cannot call it.
    Unreachable,
    /// It has a broken link to another machine.
    Partial,
}

/// Calls the other members' workers while they call our `workers`, and judges each of ours. One is reached unless three
/// deny it, so two liars alone cannot have it called unreachable.
///
/// If the links are in doubt, our workers call too. Of a broken link, the end that seems at fault is left out, or else both.
pub(super) fn judge(
    context: &MemberContext<'_>,
    control: &mut TlsChannel,
    workers: &[String],
) -> Result<Vec<Reach>, Complaint> {
    let me = context.cx.me;
    let own = (0..WorkerStatus::MOST).map(|worker| workers.get(worker).map(String::as_str));
    let theirs = swap_addresses(control, own)?;
    // Or else a liar's silent address would earn time as work.
    let _waiting = context.meter.waiting();
    let mut machines = Vec::from_iter(theirs.iter().map(|(peer, _, address)| (*peer, Some(address.clone()))));
    machines.extend(context.attempt.members().without(me).iter().map(|peer| (peer, None)));
    let outside = machines.len();
    machines.extend(workers.iter().map(|address| (me, Some(address.clone()))));
    let (by_server, by_workers) = call_all(context, &machines, theirs.len(), workers);

    let misses = |worker: usize, machine: usize| by_workers[worker].as_ref().is_none_or(|it| it[machine]);
    let all_miss = |machine| (0..workers.len()).all(|worker| misses(worker, machine));
    let at = |operator: ServerId, worker: usize| operator.index() * WorkerStatus::MOST + worker;
    let mut report = [0; WorkerStatus::MOST * ServerId::COUNT];
    for (machine, &(peer, worker, _)) in theirs.iter().enumerate() {
        if by_server[machine] {
            report[at(peer, worker)] = MISSED_BY_OUR_SERVER;
        } else if by_workers.iter().any(Option::is_some) && all_miss(machine) {
            report[at(peer, worker)] = MISSED_BY_ALL_OUR_WORKERS;
        }
    }
    for worker in
        (0..workers.len()).filter(|&it| (0..outside).any(|other| misses(it, other) && !all_miss(other)))
    {
        report[at(me, worker)] = LEFT_OUT;
    }
    let mut reports = control.swap(ControlMessage::Missed.topic(), &report)?;
    reports.push((me, report.into()));

    let is_denied =
        |at: usize, bits: u8| reports.iter().filter(|(_, it)| it[at] & bits != 0).count() >= WITNESSES;
    let is_out = |operator: ServerId, worker: usize| {
        let at = at(operator, worker);
        is_denied(at, MISSED_BY_OUR_SERVER | MISSED_BY_ALL_OUR_WORKERS)
            || reports.iter().any(|(author, it)| *author == operator && it[at] == LEFT_OUT)
    };
    let stays = |machine: usize| theirs.get(machine).is_none_or(|&(peer, worker, _)| !is_out(peer, worker));
    let mut fit = Vec::from_iter(0..workers.len());
    fit.retain(|&worker| {
        !is_out(me, worker) && !(0..outside).any(|other| misses(worker, other) && stays(other))
    });
    worker_links::part_siblings(&mut fit, |worker, sibling| misses(worker, outside + sibling));
    let reach = |worker| match worker {
        _ if fit.contains(&worker) => Reach::Whole,
        _ if is_denied(at(me, worker), MISSED_BY_OUR_SERVER) => Reach::Unreachable,
        _ => Reach::Partial,
    };
    Ok((0..workers.len()).map(reach).collect())
}

/// Which of the first so many `machines` our server misses, and which of all each of our `workers` does, if it answers.
fn call_all(
    context: &MemberContext<'_>,
    machines: &[Machine],
    for_the_server: usize,
    workers: &[String],
) -> (Vec<bool>, Vec<Option<Vec<bool>>>) {
    let MemberContext { cx, active, attempt, .. } = context;
    let round_trip = Duration::from_micros(cx.links_among(attempt.present).round_trip_us.into());
    let time = (TIME_TO_CALL + ROUND_TRIPS_TO_CALL * round_trip).min(LONGEST_CALL);
    let deadline = clock::now() + time;
    let is_missed = |(peer, address): &Machine| {
        keep_calling(deadline, longer_pause, || cx.port.dial_any(*peer, address.as_deref(), deadline))
            .is_err()
    };
    let test = |worker: &str| match active.doubts_the_links_of(attempt.members()) {
        true => worker_links::test(&cx.port, worker, machines, time).ok(),
        false => Some(vec![false; machines.len()]),
    };
    thread::scope(|scope| {
        let calls =
            Vec::from_iter(machines[..for_the_server].iter().map(|it| scope.spawn(move || is_missed(it))));
        let tests = Vec::from_iter(workers.iter().map(|worker| scope.spawn(move || test(worker))));
        (
            calls.into_iter().map(|call| call.join().unwrap_or(false)).collect(),
            tests.into_iter().map(|test| test.join().ok().flatten()).collect(),
        )
    })
}
