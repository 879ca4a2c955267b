//! This server's copy of the replicated state, as the log drives it and the rest of the server watches it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gridlock_book::FirmTag;
use gridlock_consensus::log::{BlockId, Machine};
use gridlock_platform::sync::{Condvar, Mutex};
use gridlock_platform::{Deferred, clock};
use gridlock_protocol::{
    Charter, DecodeError, Digest, RestorePoint, RunId, ServerId, decode, decode_up_to, encode,
};
use gridlock_rules::run::RunState;

use gridlock_consensus::halt::Halted;
use gridlock_platform::sync::Watched;
use gridlock_rules::state::{Changed, Command, State};

use crate::fingerprints::Fingerprints;

/// The firms whose books this server should look at again.
#[derive(Default)]
pub struct Touched {
    /// These.
    pub firms: BTreeSet<FirmTag>,
    /// All.
    pub everyone: bool,
}

/// A restore point that is later than any that has been stored.
pub enum UnkeptPoint {
    /// Its run, and the encoded state.
    Made(RunId, Deferred<Vec<u8>>),
    /// A snapshot may have skipped one of this run.
    Skipped(RunId),
}

/// The replicated state, and notice of what has changed in it.
pub struct Replica {
    /// The charter as the state has amended it. It changes only under the state's lock, so take that first.
    pub charter: Watched<Arc<Charter>>,
    /// The replicated state.
    pub state: Watched<State>,
    /// A copy of its runs, for those who need not wake at every book.
    pub runs: Watched<Arc<RunState>>,
    /// Wakes threads when `runs` changes, which itself wakes only tasks.
    runs_changed: (Mutex<()>, Condvar),
    /// Work for [`crate::books`].
    pub touched: Watched<Touched>,
    /// It stays until whoever runs the node has taken it.
    pub unkept_point: Watched<Option<UnkeptPoint>>,
    pub(crate) fingerprints: Mutex<Fingerprints>,
}

impl Replica {
    /// With an empty replicated state.
    pub fn new(charter: &Charter) -> Self {
        let charter = Watched::new(Arc::new(charter.as_enacted(&[])));
        Self {
            charter,
            state: Watched::default(),
            runs: Watched::default(),
            runs_changed: Default::default(),
            touched: Watched::default(),
            unkept_point: Watched::default(),
            fingerprints: Mutex::default(),
        }
    }

    /// Blocks this thread until [`Self::runs`] is no longer `seen`, or for `limit` at most.
    pub fn wait_for_other_runs(&self, seen: &Arc<RunState>, limit: Duration) {
        let (lock, changed) = &self.runs_changed;
        let mut lock = lock.lock();
        let deadline = clock::now() + limit;
        while Arc::ptr_eq(&self.runs.read(), seen) && clock::now() < deadline {
            changed.wait_until(&mut lock, deadline);
        }
    }

    /// Has these firms looked at again.
    pub fn touch(&self, firms: impl IntoIterator<Item = FirmTag>) {
        self.touched.update(|touched| touched.firms.extend(firms));
    }

    /// The generation of each firm's key, and whether it is suspended.
    fn privileges_of(&self, firms: &[FirmTag]) -> Vec<Option<(u32, bool)>> {
        let state = self.state.read();
        firms
            .iter()
            .map(|&tag| state.firm(tag).ok().map(|it| (it.generation, it.member.is_suspended)))
            .collect()
    }

    fn run_of_a_point(&self, version: u8) -> Option<RunId> {
        self.state.read().run_of_a_point().filter(|_| version >= RestorePoint::SINCE_VERSION)
    }

    fn announce(&self, changed: Changed) {
        match changed {
            Changed::Firms(firms) => return self.touch(firms),
            Changed::Everything => self.touched.update(|touched| touched.everyone = true),
            Changed::Runs => {}
        }
        let now = Arc::new(self.state.read().runs().clone());
        self.runs.update(|runs| *runs = now);
        let (lock, changed) = &self.runs_changed;
        let _none_about_to_wait = lock.lock();
        changed.notify_all();
    }
}

impl Machine for Replica {
    fn apply(&self, author: ServerId, payload: &[u8]) {
        // Peers on an earlier release could not read a later command, so all ignore it.
        let version = self.charter.read().terms().version;
        let Ok(command) = decode_up_to(version, payload) else { return };
        if let Command::Fingerprint(run, hash) = command {
            return self.fingerprints.lock().note_logged(author, run, hash);
        }
        let open = self.state.read().open_run();
        let published = self.state.read().published();
        let members = match &command {
            Command::Enrol(batch) => Vec::from_iter(batch.message.members.iter().map(|it| it.id.tag())),
            _ => Vec::new(),
        };
        let privileges = self.privileges_of(&members);
        self.announce(self.state.update(|state| state.apply(&self.charter.read(), author, command)));
        if self.state.read().open_run() != open {
            let state = self.snapshot();
            self.fingerprints.lock().note_own(open, Deferred::new(move || Digest::of_bytes(&state)));
        }
        let has_changed = |(before, now): (&Option<_>, _)| before.is_some() && *before != now;
        let is_due = self.state.read().published() > published
            || privileges.iter().zip(self.privileges_of(&members)).any(has_changed);
        if let Some(run) = self.run_of_a_point(version).filter(|_| is_due) {
            let state = self.snapshot();
            self.unkept_point.update(|point| *point = Some(UnkeptPoint::Made(run, state)));
        }
    }

    fn readmit(&self, server: ServerId) {
        self.fingerprints.lock().withdraw(server);
        self.state.update(|state| state.readmit(server));
        self.announce(Changed::Runs);
    }

    fn end_block(&self, block: BlockId) -> Result<(), Halted> {
        let open = self.state.read().open_run();
        // It may wait for the hash, so not under the lock.
        let fingerprints = self.fingerprints.lock().clone();
        if fingerprints.is_outvoted(open) {
            return Err(Halted::OtherState);
        }
        if self.state.read().is_amendment_due() {
            self.state.update(|state| {
                let amended = state.enact(&self.charter.read(), (block.view, block.digest));
                amended.into_iter().for_each(|amended| self.charter.update(|it| *it = Arc::new(amended)));
            });
            self.announce(Changed::Everything);
        }
        self.charter.read().unknown_version().map_or(Ok(()), |version| Err(Halted::Outdated(version)))
    }

    fn epoch(&self) -> u32 {
        self.charter.read().epoch()
    }

    fn snapshot(&self) -> Deferred<Vec<u8>> {
        let state = self.state.read().clone();
        Deferred::new(move || encode(&state))
    }

    fn restore(&self, snapshot: &[u8]) -> Result<(), DecodeError> {
        let restored: State = decode(snapshot)?;
        let enacted = self.charter.read().as_enacted(restored.enactments());
        if let Some(version) = enacted.unknown_version() {
            return Err(DecodeError::Version(version));
        }
        let version = enacted.terms().version;
        self.state.update(|state| {
            self.charter.update(|charter| *charter = Arc::new(enacted));
            *state = restored;
        });
        *self.fingerprints.lock() = Fingerprints::default();
        let skipped = self.run_of_a_point(version).map(UnkeptPoint::Skipped);
        self.unkept_point.update(|point| *point = skipped);
        self.announce(Changed::Everything);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gridlock_fixtures as fixtures;
    use gridlock_protocol::{Limits, QUORUM, Schedule};
    use gridlock_rules::run::{RunStage, Vote};

    use super::*;

    #[test]
    fn the_log_goes_on_before_the_state_is_encoded_and_that_is_the_state_of_then() {
        let charter = fixtures::charter(Schedule::on_request(), Limits::default());
        let (replica, me, run) = (Replica::new(&charter), ServerId::ALL[0], RunId::FIRST);
        let say = |author, command| replica.apply(author, &encode(&command));
        let enrol = |member| say(me, Command::Enrol(fixtures::enrolment(&charter, vec![member])));
        let state = || encode(&*replica.state.read());
        let point = || match replica.unkept_point.update(Option::take) {
            Some(UnkeptPoint::Made(_, point)) => (point, state()),
            _ => panic!("no point is due"),
        };
        let member = fixtures::firm(0, 0).0;
        enrol(member.clone());

        say(me, Command::Close(fixtures::early_close(&charter, run)));
        ServerId::ALL[..QUORUM].iter().for_each(|&server| say(server, Command::Clock(0)));
        let ((_, fingerprint), at_the_close) = (replica.fingerprints.lock().unlogged(me).unwrap(), state());

        let outcome = fixtures::outcome(run, Digest([0; 32]));
        for server in ServerId::ALL.into_iter().cycle() {
            let Some(active) = replica.state.read().runs().active().cloned() else { break };
            let vote = match active.stage {
                RunStage::Selecting(_) => Vote::ready([0; 32]),
                RunStage::Computing(_) => Vote::Finish(outcome.clone()),
                RunStage::Releasing(_) => fixtures::release(&charter, server, &outcome),
            };
            say(server, Command::Run(active.entry(vote)));
        }
        let at_the_publication = point();
        enrol(member.with_suspension(true));
        let at_the_suspension = point();
        let for_the_log = (replica.snapshot(), state());
        enrol(member.with_suspension(true).with_suspension(false));
        replica.end_block(BlockId { view: 1, digest: Digest([0; 32]) }).unwrap();

        assert_eq!(fingerprint.get(), None);
        assert_eq!(*fingerprint, Digest::of_bytes(&at_the_close));
        for (deferred, then) in [at_the_publication, at_the_suspension, for_the_log] {
            assert_eq!(deferred.get(), None);
            assert!(*deferred == then && then != state());
        }
    }
}
