//! Measures the round trips to the other servers as a run begins, while the books are being read.
//!
//! They say how fast a committee ought to be, and which servers had better stand by.

use std::{
    thread,
    time::{Duration, Instant},
};

use gridlock_rules::run::{RunStage, Servers, Vote};
use gridlock_sharing::ServerId;

use crate::context::Context;

/// The shortest of so many calls counts, since every server is busy at that moment.
const CALLS: usize = 6;
const CALL_TIME: Duration = Duration::from_millis(500);
/// A call takes one round trip for TCP and one for TLS.
const ROUND_TRIPS_A_CALL: u32 = 2;
/// A server is far if it is half as far again as usual, and at least this much farther.
const NOTABLE: Duration = Duration::from_millis(1);
/// Two of the six may pretend to be near and two may be far, but not so as to move this rank outside
/// the honest figures.
const USUAL_RANK: usize = 2;

pub(crate) fn run(cx: &Context) {
    let mut probed = None;
    while cx.pause() {
        let Some(state) = cx.host.state() else { continue };
        let Some(active) = state.active().filter(|active| probed != Some(active.run)) else { continue };
        let Some((usual, far)) = judge(round_trips(cx)) else {
            thread::sleep(CALL_TIME);
            continue;
        };
        tracing::info!(?usual, ?far, "measured the round trips");
        *cx.round_trip.lock() = usual;
        probed = Some(active.run);
        // If the log drops this, the run only begins with a slower committee.
        if !far.is_empty() && matches!(active.stage, RunStage::Selecting(_)) {
            cx.host.submit(active.entry(Vote::Far(far)));
        }
    }
}

/// To those who answer.
fn round_trips(cx: &Context) -> Vec<(Duration, ServerId)> {
    let call = |peer| {
        let began = Instant::now();
        cx.port.dial(peer, began + CALL_TIME).ok().map(|_| began.elapsed() / ROUND_TRIPS_A_CALL)
    };
    let measure = |peer| Some(((0..CALLS).map_while(|_| call(peer)).min()?, peer));
    thread::scope(|scope| {
        let peers = Servers::ALL.without(cx.me).iter();
        let tasks: Vec<_> = peers.map(|peer| scope.spawn(move || measure(peer))).collect();
        tasks.into_iter().filter_map(|task| task.join().ok()?).collect()
    })
}

/// The usual round trip, and who is far.
fn judge(mut round_trips: Vec<(Duration, ServerId)>) -> Option<(Duration, Servers)> {
    round_trips.sort();
    let &(usual, _) = round_trips.get(USUAL_RANK)?;
    let far = round_trips.iter().filter(|&&(time, _)| time > usual + NOTABLE.max(usual / 2));
    Some((usual, far.map(|&(_, peer)| peer).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_marked_difference_makes_a_server_far() {
        let far = |micros: [u64; 6]| {
            let round_trips = micros.map(Duration::from_micros).into_iter().zip(ServerId::ALL);
            judge(round_trips.collect()).unwrap().1
        };
        assert_eq!(far([1100, 1500, 4200, 1300, 1900, 1200]), Servers::of([ServerId::ALL[2]]));
        assert!(far([100, 150, 600, 130, 190, 120]).is_empty());
        assert!(far([0, 0, 20_000, 21_000, 26_000, 19_000]).is_empty());
    }
}
