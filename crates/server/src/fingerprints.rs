//! Noticing that this server's replicated state differs from its peers', which only a bug or bad hardware can cause.
//!
//! Each server hashes its state as a run closes, and logs the hash. That entry follows the close in the log, so a server
//! that has not closed the run when it reads the entry differs too.

use std::collections::BTreeMap;

use gridlock_platform::Deferred;
use gridlock_protocol::{Digest, RunId, SERVERS, ServerId};

/// Two liars and one server that has gone wrong stop nobody else.
const MAJORITY: usize = SERVERS / 2 + 1;

/// What this process has seen since it started or restored a snapshot.
#[derive(Clone, Default)]
pub struct Fingerprints {
    /// Of the last run that it closed.
    own: Option<(RunId, Deferred<Digest>)>,
    /// Each server's latest.
    logged: BTreeMap<ServerId, (RunId, Digest)>,
}

impl Fingerprints {
    /// Takes the hash of this server's state, which has just closed `run`.
    pub fn note_own(&mut self, run: RunId, hash: Deferred<Digest>) {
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
    pub fn unlogged(&self, me: ServerId) -> Option<(RunId, Deferred<Digest>)> {
        let is_logged = |run, hash| self.logged.get(&me) == Some(&(run, hash));
        self.own.clone().filter(|(run, hash)| !hash.get().is_some_and(|&hash| is_logged(*run, hash)))
    }

    /// Whether a majority contradict this server, for which the `open` run has yet to close. It waits for its own
    /// hash only if the answer may depend on that, and so only if it is slower than its peers.
    pub fn is_outvoted(&self, open: RunId) -> bool {
        let would_be_if = |differs: fn(&Deferred<Digest>, Digest) -> bool| {
            let contradicts = |&&(run, hash): &&(RunId, Digest)| {
                run >= open
                    || self.own.as_ref().is_some_and(|(own_run, own)| *own_run == run && differs(own, hash))
            };
            self.logged.values().filter(contradicts).count() >= MAJORITY
        };
        would_be_if(|_, _| true) && would_be_if(|own, hash| **own != hash)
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
            fingerprints.note_own(RunId(2), Deferred::new(move || ours));
            ServerId::ALL[..servers].iter().for_each(|&it| fingerprints.note_logged(it, RunId(run), hash));
            assert_eq!(fingerprints.is_outvoted(RunId(3)), stops);
        }
    }

    #[test]
    fn three_peers_do_not_make_a_server_wait_for_its_own_hash() {
        let (mut fingerprints, ours) = (Fingerprints::default(), Deferred::new(|| Digest([1; 32])));
        fingerprints.note_own(RunId(2), ours.clone());
        ServerId::ALL[..3].iter().for_each(|&it| fingerprints.note_logged(it, RunId(2), Digest([2; 32])));
        assert!(!fingerprints.is_outvoted(RunId(3)) && fingerprints.unlogged(ServerId::ALL[0]).is_some());
        assert_eq!(ours.get(), None);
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
