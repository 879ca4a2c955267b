//! Noticing that this server's replicated state differs from its peers', which only a bug or bad hardware can cause.
//!
//! Each server hashes its state as a run closes, and logs the hash. That entry follows the close in the log, so a server
//! that has not closed the run when it reads the entry differs too.

use std::collections::BTreeMap;

use gridlock_protocol::{Digest, RunId, SERVERS, ServerId};

/// Two liars and one server that has gone wrong stop nobody else.
const MAJORITY: usize = SERVERS / 2 + 1;

/// What this process has seen since it started or restored a snapshot.
#[derive(Default)]
pub struct Fingerprints {
    /// Of the last run that it closed.
    own: Option<(RunId, Digest)>,
    /// Each server's latest.
    logged: BTreeMap<ServerId, (RunId, Digest)>,
}

impl Fingerprints {
    /// Takes the hash of this server's state, which has just closed `run`.
    pub fn note_own(&mut self, run: RunId, hash: Digest) {
        self.own = Some((run, hash));
    }

    /// Takes what a server has logged.
    pub fn note_logged(&mut self, author: ServerId, run: RunId, hash: Digest) {
        self.logged.insert(author, (run, hash));
    }

    /// Takes back what a server has logged. Liars who have been put right since must not add up to a majority.
    pub fn withdraw(&mut self, server: ServerId) {
        self.logged.remove(&server);
    }

    /// This server's own, unless the log has it.
    pub fn unlogged(&self, me: ServerId) -> Option<(RunId, Digest)> {
        self.own.filter(|own| self.logged.get(&me) != Some(own))
    }

    /// Whether a majority contradict this server, for which the `open` run has yet to close.
    pub fn is_outvoted(&self, open: RunId) -> bool {
        let contradicts = |&&(run, hash): &&(RunId, Digest)| {
            run >= open || self.own.is_some_and(|(own_run, own_hash)| own_run == run && own_hash != hash)
        };
        self.logged.values().filter(contradicts).count() >= MAJORITY
    }
}

#[cfg(test)]
mod tests {
    use gridlock_consensus::log::BlockId;
    use gridlock_consensus::log::Machine;
    use gridlock_protocol::{Limits, Schedule, encode};
    use gridlock_rules::state::Command;

    use super::*;
    use crate::replica::Replica;

    #[test]
    fn it_takes_four_servers_with_another_hash_or_a_later_close_to_stop_one() {
        let (ours, theirs) = (Digest([1; 32]), Digest([2; 32]));
        for (servers, run, hash, stops) in [
            (4, 2, theirs, true),
            (4, 3, ours, true),
            (3, 2, theirs, false),
            (7, 2, ours, false),
            (7, 1, theirs, false),
        ] {
            let mut fingerprints = Fingerprints::default();
            fingerprints.note_own(RunId(2), ours);
            ServerId::ALL[..servers].iter().for_each(|&it| fingerprints.note_logged(it, RunId(run), hash));
            assert_eq!(fingerprints.is_outvoted(RunId(3)), stops);
        }
    }

    /// Two servers lie, are cleaned or get new operators, and start again. Then two others lie, before the next close.
    #[test]
    fn the_lies_of_servers_that_have_started_again_since_stop_nobody() {
        let charter = gridlock_fixtures::charter(Schedule::on_request(), Limits::default());
        let (replica, hash) = (Replica::new(&charter), Digest([0; 32]));
        let lie = |&liar| replica.apply(liar, &encode(&Command::Fingerprint(RunId(u64::MAX), hash)));
        let stops = || replica.end_block(BlockId { view: 1, digest: hash }).is_err();
        ServerId::ALL[..2].iter().for_each(lie);
        ServerId::ALL[..2].iter().for_each(|&server| replica.readmit(server));
        ServerId::ALL[2..4].iter().for_each(lie);
        assert!(!stops());
        ServerId::ALL[..2].iter().for_each(lie);
        assert!(stops());
    }
}
