//! How long a server waits for its peers' answers: exponential backoff that two liars cannot drive.
//!
//! A fixed limit fails for ever on a link that is too thin or too long for it. So a peer that is alive and runs out of
//! time is taken to need twice as much. Every peer then gets what the slowest needs, leaving out two that may be faulty.
//! `journal/log/deadlines.md` has the argument.

use std::cmp::Reverse;
use std::time::{Duration, SystemTime};

use gridlock_protocol::{QUORUM, SERVERS, ServerId};

const LONGEST: Duration = Duration::from_secs(1200);
/// A need halves when nothing has confirmed it for so many times its length. Three peers can each fail at the last of
/// a book's 192 pieces in less.
const LENGTHS_TO_HALVE: u32 = 600;

#[derive(Clone, Copy)]
struct Need {
    time: Duration,
    as_of: SystemTime,
}

/// What each peer has lately needed for one class of answers.
#[derive(Default)]
pub struct Patience([Option<Need>; SERVERS]);

impl Patience {
    /// The time that any peer gets, however short the usual limit is. Those that are not `alive` count among the faulty.
    pub fn time(&self, alive: impl Iterator<Item = ServerId>, now: SystemTime) -> Duration {
        let mut needs: Vec<_> = alive.map(|peer| self.need(peer, now)).collect();
        needs.sort_unstable_by_key(|&need| Reverse(need));
        let possible_liars = needs.len().saturating_sub(QUORUM - 1);
        needs.get(possible_liars).copied().unwrap_or_default()
    }

    /// `peer` is alive, and has not answered within `limit`.
    pub fn note_timeout(&mut self, peer: ServerId, limit: Duration, now: SystemTime) {
        let time = self.need(peer, now).max(2 * limit).min(LONGEST);
        self.0[peer.index()] = Some(Need { time, as_of: now });
    }

    /// `peer` has answered. Its need halves, as far as that leaves a wide margin.
    pub fn note_answer(&mut self, peer: ServerId, took: Duration, now: SystemTime) {
        let need = self.need(peer, now);
        self.0[peer.index()] = Some(Need { time: (4 * took).clamp(need / 2, need), as_of: now });
    }

    fn need(&self, peer: ServerId, now: SystemTime) -> Duration {
        let Some(Need { time, as_of }) = self.0[peer.index()] else { return Duration::ZERO };
        let age = now.duration_since(as_of).unwrap_or_default();
        match age.as_millis().checked_div((LENGTHS_TO_HALVE * time).as_millis()) {
            Some(halvings @ ..32) => time / (1 << halvings),
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: SystemTime = SystemTime::UNIX_EPOCH;
    const LIMIT: Duration = Duration::from_secs(5);

    fn after_timeouts_of(slow: usize) -> Patience {
        let mut patience = Patience::default();
        ServerId::ALL[..slow].iter().for_each(|&peer| patience.note_timeout(peer, LIMIT, START));
        patience
    }

    fn seconds(patience: &Patience, alive: usize, later_s: u64) -> u64 {
        patience.time(ServerId::ALL.into_iter().take(alive), START + Duration::from_secs(later_s)).as_secs()
    }

    #[test]
    fn it_grows_only_if_a_slow_peer_must_be_honest() {
        let time = |(slow, alive)| seconds(&after_timeouts_of(slow), alive, 0);
        assert_eq!([(2, 6), (1, 5), (0, 4), (1, 0)].map(time), [0; 4]);
        assert_eq!([(3, 6), (2, 5), (1, 4), (1, 1)].map(time), [10; 4]);
    }

    #[test]
    fn it_shrinks_with_time_and_with_quick_answers_but_not_with_slow_ones() {
        let mut patience = after_timeouts_of(1);
        assert_eq!([5999, 6000, 1 << 30].map(|later_s| seconds(&patience, 4, later_s)), [10, 5, 0]);
        patience.note_answer(ServerId::ALL[0], LIMIT, START + Duration::from_secs(5000));
        assert_eq!(seconds(&patience, 4, 9000), 10);
        patience.note_answer(ServerId::ALL[0], Duration::ZERO, START + Duration::from_secs(9000));
        assert_eq!(seconds(&patience, 4, 9000), 5);
    }
}
