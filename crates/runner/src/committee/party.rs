//! What each shard of a member needs to be a party to the computation: its committee, its tuning, and what its faults mean.

use std::time::Duration;

use gridlock_clearing::{Job, lanes_of_a_shard};
use gridlock_mpc::{self as committee, Committee, Tuning};
use gridlock_rules::run::{Complaint, RunFault, Servers};
use serde::{Deserialize, Serialize};

use crate::links::strands_for;

/// From this round trip on, a committee sends more to wait less.
const FAR_APART: Duration = Duration::from_millis(8);

/// How far apart members are, as a byte that they can vote on: zero if they are near, and otherwise twice the binary
/// logarithm of the bits that each can send during a trip.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Distance(pub u8);

impl Distance {
    pub const NEAR: Self = Self(0);

    pub fn of(round_trip: Duration, kilobytes_a_second: u32) -> Self {
        let trip_bits = 8e3 * f64::from(kilobytes_a_second) * round_trip.as_secs_f64() / 2.0;
        if round_trip < FAR_APART {
            Self::NEAR
        } else {
            Self((2.0 * trip_bits.log2()).round().max(1.0) as u8)
        }
    }

    /// With more lanes, those overlap by themselves, and flights cost more processor time than they save.
    pub fn has_flights(self, job: &Job) -> bool {
        self != Self::NEAR && lanes_of_a_shard(job, 1) < Committee::SIZE
    }

    /// All five must get the same, so it has no floating point.
    fn trip_bits(self) -> Option<usize> {
        let halves = self.0.min(2 * 28);
        (halves > 0).then(|| (2 + usize::from(halves % 2)) << (halves / 2) >> 1)
    }
}

/// No shard has more channels than this.
pub(crate) fn tuning(job: &Job) -> Tuning {
    tuning_of_a_shard(job, 1, Distance::NEAR)
}

pub(crate) fn tuning_of_a_shard(job: &Job, shards: usize, distance: Distance) -> Tuning {
    let mut tuning = Tuning::for_lanes(lanes_of_a_shard(job, shards)).for_slots(job.slots() / shards);
    // A pass takes a worker in every shard, and two more trips, so more must be on their way. They get the spare channels.
    tuning.workers += Tuning::for_lanes(lanes_of_a_shard(job, 1)).channels() - tuning.channels();
    tuning.trip_bits = distance.trip_bits().filter(|_| distance.has_flights(job)).unwrap_or(0);
    if distance == Distance::NEAR { tuning } else { tuning.far_apart() }
}

/// The first shard connects before their number is known, and counts as alone.
pub(crate) fn strands(job: &Job, shards: usize) -> usize {
    strands_for(lanes_of_a_shard(job, 1), shards)
}

pub(crate) fn committee_of(members: Servers) -> Committee {
    let is_outside = |pair: &gridlock_sharing::Pair| members.iter().all(|member| !pair.contains(member));
    Committee::without(gridlock_sharing::Pair::all().find(is_outside).expect("five members leave two out"))
}

/// A failed link or shard has halted the meter already, with a better reason than can be given here.
pub(crate) fn complaint_of(fault: &committee::Fault) -> Complaint {
    if let committee::Fault::Link { peer, .. } = *fault {
        // That is also how an attempt ends that the log has called off.
        tracing::info!(%fault, "the circuit has stopped");
        return RunFault::Disconnected.by(peer);
    }
    if *fault == committee::Fault::ShardLost {
        return RunFault::Local.by_someone();
    }
    tracing::warn!(%fault, "a check failed");
    match *fault {
        committee::Fault::KeysDiffer(peer) | committee::Fault::TranscriptsDiffer { peer, .. } => {
            RunFault::CheckFailed.by(peer)
        }
        _ => RunFault::CheckFailed.by_someone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_distance_keeps_the_bits_of_a_trip_to_within_a_third_and_any_vote_is_bounded() {
        let trip_bits = |millis, rate| Distance::of(Duration::from_millis(millis), rate).trip_bits();
        assert_eq!(trip_bits(7, 125_000), None);
        for (millis, rate) in [(8, 8000), (30, 12_000), (20, 125_000), (200, 250_000)] {
            let ratio = trip_bits(millis, rate).unwrap() as f64 / (4 * millis * u64::from(rate)) as f64;
            assert!((0.75..1.33).contains(&ratio), "{ratio}");
        }
        assert_eq!([trip_bits(30, 0), Distance(u8::MAX).trip_bits()], [Some(1), Some(1 << 28)]);
    }
}
