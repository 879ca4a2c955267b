//! What a liar does to runs. It runs the real runner, and alters what that says. Each attempt has one [`Lie`], which
//! both liars know.

use std::sync::Arc;
use std::time::Duration;

use gridlock_platform::{clock, thread};
use gridlock_protocol::{Digest, RunId};
use gridlock_rules::run::{RunEntry, RunFault, RunStage, Vote};
use gridlock_runner::{Host, Wanted};
use gridlock_server::node::Node;

use super::Process;
use crate::os;
use crate::world::World;

/// Longer than any member waits for another's vote at first.
const LONGEST_HOLD: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, PartialEq)]
pub enum Lie {
    None,
    /// Flips bits in what it sends to the committee.
    Garble,
    /// Holds up what it sends to the committee, by up to twice the timeout.
    Delay,
    /// Attests to something else.
    Misattest,
    /// Complains instead of attesting, and accuses another.
    Complain,
    /// Holds its attestation back, in the hope that a member restarts meanwhile, and never complains.
    AttestLate,
    /// Its twin votes too, under another nonce.
    Twins,
}

fn lie_in(world: &World, run: RunId, attempt_number: u32) -> Lie {
    let drawn = match Digest::of("lie", &(world.seed, run, attempt_number)).0[0] % 16 {
        0 | 1 => Lie::Garble,
        2 => Lie::Delay,
        3 | 4 => Lie::Misattest,
        5 => Lie::Complain,
        6..=9 => Lie::AttestLate,
        10 | 11 => Lie::Twins,
        _ => Lie::None,
    };
    world.only_lie.get().copied().unwrap_or(drawn)
}

/// Alters a message on the run port, and says how long to hold it up. No liar ever gives a peer a good file.
pub fn send(world: &World, liar: &Node, wanted: Option<&Wanted>, message: &mut [u8]) -> Duration {
    let runs = liar.core.replica.runs.read().clone();
    let lie = runs.active().map_or(Lie::None, |active| lie_in(world, active.run, active.attempt_number));
    if wanted.is_some() {
        message.iter_mut().skip(4).step_by(16).for_each(|byte| *byte ^= 1);
        return os::millis(0..if os::one_in(16) { 4_000 } else { 1 });
    }
    if lie == Lie::Garble && os::one_in(16) {
        message[os::below(message.len() as u64) as usize] ^= 1 << os::below(8);
    }
    os::millis(0..if lie == Lie::Delay && os::one_in(32) { 10_000 } else { 1 })
}

/// Puts another vote in the log than the runner meant, or none.
pub fn submit(liar: &Arc<Process>, mut entry: RunEntry) {
    let wrong = Digest::of("wrong", &(entry.run, entry.attempt_number));
    match (lie_in(&liar.world, entry.run, entry.attempt_number), &mut entry.vote) {
        (Lie::Twins, _) => {}
        _ if liar.is_a_twin => return,
        (Lie::Misattest, Vote::Checkpoint { checkpoint, .. }) => checkpoint.manifest.digest = wrong,
        (Lie::Misattest, Vote::Finish(outcome)) => outcome.publication.root = wrong,
        (Lie::Complain, Vote::Checkpoint { .. } | Vote::Finish(_)) => {
            entry.vote = Vote::Complain(RunFault::Silent.by(liar.world.honest().next().unwrap()));
        }
        (Lie::AttestLate, Vote::Checkpoint { .. } | Vote::Finish(_)) => {
            let liar = liar.clone();
            return drop(thread::spawn("liar", move || attest_late(&liar, entry)));
        }
        (Lie::AttestLate, Vote::Complain(_)) => return,
        _ => {}
    }
    liar.node.submit(entry);
}

/// A member that has restarted has lost its pins. The vote races with its complaint.
fn attest_late(liar: &Process, entry: RunEntry) {
    let (began, patience) = (clock::now(), if os::one_in(16) { LONGEST_HOLD } else { os::millis(0..2_000) });
    let is_time = || {
        let runs = liar.node.core.replica.runs.read().clone();
        let Some(RunStage::Computing(attempt)) = runs.active().map(|active| &active.stage) else {
            return true;
        };
        let runners: Vec<_> = attempt.members().iter().map(|member| liar.world.runner(member)).collect();
        let is_back = |runner: &Arc<Process>| runner.started_at > began && runner.node.state().is_some();
        let is_up =
            |runner: &Option<Arc<Process>>| runner.as_ref().is_some_and(|it| it.node.state().is_some());
        runners.iter().flatten().any(is_back) || runners.iter().all(is_up) && clock::since(began) > patience
    };
    while liar.is_alive() && clock::since(began) < LONGEST_HOLD && !is_time() {
        thread::sleep(os::millis(20..60));
    }
    if liar.is_alive() {
        liar.node.submit(entry);
    }
}
