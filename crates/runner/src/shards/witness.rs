//! A server cannot tell whether calls from outside get through to its workers. So it asks the other servers to try.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::clock;
use gridlock_platform::network::Connection;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{WITNESSES, WorkerStatus};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::placement::is_an_address;
use crate::links::{CallTime, Hello, LONGEST_CALL, Messages, Port};

/// A liar chooses the address, so this bounds the calls that it can have us make to a bystander.
const CALLS_FOR_A_PEER: Rate = Rate { a_second: 1, burst: WorkerStatus::MOST as u64 };
/// That rate allows for it, with the most workers.
pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_secs(WorkerStatus::MOST as u64);

/// What one server says of another's worker.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Testimony {
    Reached,
    Missed,
    /// It calls nobody's workers on request: it has none itself, or is of an earlier release.
    Declined,
}

/// Answers the other servers.
pub(crate) struct Witness(Option<Mutex<[TokenBucket; ServerId::COUNT]>>);

impl Witness {
    pub fn new(has_workers: bool) -> Self {
        Self(has_workers.then(|| ServerId::ALL.map(|_| TokenBucket::new(CALLS_FOR_A_PEER)).into()))
    }

    pub fn answer(&self, port: &Port, peer: ServerId, address: &str, mut wire: Connection) -> io::Result<()> {
        let call =
            || is_an_address(address) && port.dial_at(peer, address, clock::now() + LONGEST_CALL / 2).is_ok();
        let testimony = self.testify(peer, call);
        wire.send(&testimony, clock::now() + LONGEST_CALL)
    }

    /// There is none for a peer that asks too often.
    fn testify(&self, peer: ServerId, call: impl FnOnce() -> bool) -> Option<Testimony> {
        let Some(allowances) = &self.0 else { return Some(Testimony::Declined) };
        let is_allowed = allowances.lock()[peer.index()].try_take(1, clock::now());
        is_allowed.then(|| if call() { Testimony::Reached } else { Testimony::Missed })
    }
}

/// Has `peer` call our worker at `address`.
pub(super) fn ask(port: &Port, peer: ServerId, address: &str, call_time: &mut CallTime) -> Option<Testimony> {
    let mut wire = call_time.limit(|deadline| port.dial(peer, deadline)).ok()?;
    let deadline = clock::now() + LONGEST_CALL;
    match wire.send(&Hello::Reach(address.into()), deadline).and_then(|()| wire.recv(deadline)) {
        Ok(testimony) => testimony,
        Err(error) => (error.kind() != ErrorKind::TimedOut).then_some(Testimony::Declined),
    }
}

/// Two liars can neither vouch for a worker nor speak against one alone.
pub(super) fn vouch_for(testimonies: &[Option<Testimony>]) -> bool {
    let misses = testimonies.iter().filter(|&&it| it == Some(Testimony::Missed)).count();
    misses < WITNESSES && testimonies.iter().flatten().count() - misses >= WITNESSES
}

#[cfg(test)]
mod tests {
    use super::{Testimony::*, *};

    #[test]
    fn it_takes_three_servers_to_vouch_for_a_worker_or_to_deny_it() {
        let [reached, missed, declined] = [Reached, Missed, Declined].map(Some);
        assert!(vouch_for(&[missed, missed, reached, reached, reached, None]));
        assert!(vouch_for(&[declined; 6]));
        assert!(!vouch_for(&[reached, reached, None, None, None, None]));
        assert!(!vouch_for(&[declined, declined, declined, missed, missed, missed]));
    }

    #[test]
    fn a_liar_gets_a_call_a_second_and_none_from_a_server_without_workers() {
        let ([liar, other, ..], began, witness) = (ServerId::ALL, clock::now(), Witness::new(true));
        let calls = (0..1000).filter_map(|_| witness.testify(liar, || false)).count() as u64;
        assert!(calls <= CALLS_FOR_A_PEER.burst + 1 + clock::since(began).as_secs());
        assert_eq!(witness.testify(other, || true), Some(Reached));
        assert_eq!(Witness::new(false).testify(liar, || unreachable!()), Some(Declined));
    }
}
