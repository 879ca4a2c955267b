//! What each shard of a member needs to be a party to the computation: its committee, its tuning, and what its faults mean.

use gridlock_clearing::{Job, lanes_of_a_shard};
use gridlock_mpc::{self as committee, Committee, Tuning};
use gridlock_rules::run::{Complaint, RunFault, Servers};

/// No shard has more channels than this.
pub(crate) fn tuning(job: &Job) -> Tuning {
    tuning_of_a_shard(job, 1, false)
}

pub(crate) fn tuning_of_a_shard(job: &Job, shards: usize, is_far_apart: bool) -> Tuning {
    let mut tuning = Tuning::for_lanes(lanes_of_a_shard(job, shards)).for_slots(job.slots() / shards);
    // A pass takes a worker in every shard, and two more trips, so more must be on their way. They get the spare channels.
    tuning.workers += Tuning::for_lanes(lanes_of_a_shard(job, 1)).channels() - tuning.channels();
    if is_far_apart { tuning.far_apart() } else { tuning }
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
