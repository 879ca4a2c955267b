//! Which of a member's workers the other members can call. Its own server cannot tell, from inside its firewall.

use std::time::Duration;

use gridlock_platform::{clock, thread};
use gridlock_protocol::WorkerStatus;
use gridlock_rules::run::Complaint;

use super::{
    calls::keep_calling,
    findings::{Called, Findings, Reach},
    placement::swap_addresses,
    worker_links::{self, Machine},
};
use crate::{
    committee::member::MemberContext,
    links::{ControlMessage, LONGEST_CALL, TlsChannel, longer_pause},
};

/// Half of the least time that a committee has in hand.
const TIME_TO_CALL: Duration = Duration::from_millis(1500);
/// A handshake takes two, and a test of a link up to four more, since TCP starts slowly.
const ROUND_TRIPS_TO_CALL: u32 = 6;

/// Calls the other members' workers while they call our `workers`, and judges each of ours. If the links are in doubt,
/// our workers call too.
pub(super) fn judge(
    context: &MemberContext<'_>,
    control: &mut TlsChannel,
    workers: &[String],
) -> Result<Vec<Reach>, Complaint> {
    let me = context.cx.me;
    let members = context.attempt.members();
    let own = (0..WorkerStatus::MOST).map(|worker| workers.get(worker).map(String::as_str));
    let theirs = swap_addresses(control, own)?;
    // Or else a liar's silent address would earn time as work.
    let _waiting = context.meter.waiting();
    let mut machines = Vec::from_iter(theirs.iter().map(|(peer, _, address)| (*peer, Some(address.clone()))));
    machines.extend(members.without(me).iter().map(|peer| (peer, None)));
    let outside = machines.len();
    machines.extend(workers.iter().map(|address| (me, Some(address.clone()))));
    let (by_server, by_workers) = call_all(context, &machines, theirs.len(), workers);

    let called = |machine: usize| Called {
        operator: machines[machine].0,
        worker: theirs.get(machine).map(|&(_, worker, _)| worker),
        is_missed_by_our_server: by_server.get(machine) == Some(&true),
        is_missed_by: by_workers.iter().map(|misses| misses[machine]).collect(),
    };
    let findings = Findings {
        me,
        others: (0..outside).map(called).collect(),
        siblings: by_workers.iter().map(|misses| misses[outside..].into()).collect(),
        // No committee of liars sits twice while the honest five have wasted nothing.
        gives_way: context.active.setbacks.aborts.iter().any(|abort| abort.committee == members),
    };
    let mut reports = control.swap(ControlMessage::Missed.topic(), &findings.report())?;
    reports.push((me, findings.report()));
    Ok(findings.verdicts(&reports))
}

/// Which of the first so many `machines` our server misses, and which of all each of our `workers` does. One that is silent misses all.
fn call_all(
    context: &MemberContext<'_>,
    machines: &[Machine],
    for_the_server: usize,
    workers: &[String],
) -> (Vec<bool>, Vec<Vec<bool>>) {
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
            tests
                .into_iter()
                .map(|test| test.join().ok().flatten().unwrap_or_else(|| vec![true; machines.len()]))
                .collect(),
        )
    })
}
