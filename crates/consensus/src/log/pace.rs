//! How long a leader waits before it proposes.
//!
//! A view costs the seven servers some 300 messages and 90 syncs, whatever its block holds. So an idle log makes
//! few, and a busy one lets entries gather. `journal/log/a-cheaper-log.md` has the measurements.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// How long after the last block a leader with nothing to say proposes an empty one.
pub const SHORT_WAIT: Duration = Duration::from_millis(250);
/// The same once the log is idle.
pub const IDLE_WAIT: Duration = Duration::from_millis(750);
/// The log is idle after so many empty blocks.
const IDLE_AFTER_BLOCKS: usize = 2;
/// It is busy after so many blocks with entries.
const BUSY_AFTER_BLOCKS: usize = 8;
/// Entries wait for no others once they have this much payload, as those of some 10 books do.
pub const FULL_BYTES: usize = 4 << 10;
/// While firms keep overlapping they gather for so long even then, so that near servers make at most 20 blocks a second.
const LEAST_GATHERING: Duration = Duration::from_millis(50);
/// An entry's way to the leader takes about one part in so many of a vote, in which two messages are witnessed.
const WAYS_A_VOTE: u32 = 5;
/// The longest that they gather, unless the log is busy. Then they do for the leader's whole wait.
pub const MAX_BATCHING: Duration = Duration::from_millis(150);

/// What this server has seen of the latest blocks that five have voted for.
#[derive(Default)]
pub struct Pace {
    /// By view, whether the block was empty.
    blocks: BTreeMap<u64, bool>,
    /// When it saw the last of them.
    block_at: Option<SystemTime>,
    /// The view of this server's last proposal, and when it made that.
    proposed: Option<(u64, SystemTime)>,
    /// How long the last of its proposals took to get five votes.
    voting: Duration,
}

impl Pace {
    /// This server has proposed a block.
    pub fn note_proposal(&mut self, view: u64, now: SystemTime) {
        self.proposed = Some((view, now));
    }

    /// Five have voted for a block.
    pub fn note_block(&mut self, view: u64, is_empty: bool, now: SystemTime) {
        if let Some((_, then)) = self.proposed.take_if(|&mut (ours, _)| ours == view) {
            self.voting = now.duration_since(then).unwrap_or_default();
        }
        self.block_at = Some(now);
        self.blocks.insert(view, is_empty);
        if self.blocks.len() > BUSY_AFTER_BLOCKS {
            self.blocks.pop_first();
        }
    }

    /// How long the leader of `view` waits for a first entry. Views that have failed count toward it.
    pub fn wait(&self, view: u64, now: SystemTime) -> Duration {
        let empty_blocks = self.blocks.range(..view).rev().take_while(|&(_, &is_empty)| is_empty).count();
        let wait = if empty_blocks >= IDLE_AFTER_BLOCKS { IDLE_WAIT } else { SHORT_WAIT };
        self.left_of(wait, now)
    }

    /// How long a leader waits for more while firms overlap. Views that have failed count toward that too.
    pub fn least_gathering(&self, now: SystemTime) -> Duration {
        self.left_of(LEAST_GATHERING, now)
    }

    /// What is left of a `wait` that began with the last block.
    fn left_of(&self, wait: Duration, now: SystemTime) -> Duration {
        (self.block_at.unwrap_or(now) + wait).duration_since(now).unwrap_or_default()
    }

    /// How long a busy leader waits, once the last block is applied, for the entries that answer it.
    pub fn time_for_answers(&self) -> Duration {
        self.batching() / WAYS_A_VOTE
    }

    /// Whether one block with entries has followed another for a while.
    pub fn is_busy(&self) -> bool {
        self.blocks.values().filter(|&&is_empty| !is_empty).count() == BUSY_AFTER_BLOCKS
    }

    /// How long a leader waits for more entries after the first: as long as a vote takes. One book brings seven entries, and one that
    /// misses the block would wait about as long for the next.
    pub fn batching(&self) -> Duration {
        self.voting.min(MAX_BATCHING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(ms)
    }

    #[test]
    fn only_the_two_blocks_before_a_view_make_it_idle() {
        let mut pace = Pace::default();
        for (view, is_empty) in [(1, false), (2, true), (4, true), (6, false), (7, true)] {
            pace.note_block(view, is_empty, at(0));
        }
        assert_eq!(Vec::from_iter((0..10).filter(|&view| pace.wait(view, at(0)) > SHORT_WAIT)), [5, 6]);
    }

    #[test]
    fn a_skipped_view_counts_toward_the_least_gathering() {
        let mut pace = Pace::default();
        pace.note_block(1, false, at(100));
        assert_eq!([100, 130, 170].map(|ms| pace.least_gathering(at(ms)).as_millis()), [50, 20, 0]);
    }

    #[test]
    fn one_empty_block_ends_a_busy_spell() {
        let mut pace = Pace::default();
        let is_busy_after = |&view: &u64| {
            pace.note_block(view, view == 10, at(0));
            pace.is_busy()
        };
        assert_eq!(Vec::from_iter((1..20).filter(is_busy_after)), [8, 9, 18, 19]);
    }

    #[test]
    fn entries_gather_for_as_long_as_our_last_block_was_voted_on_but_not_for_long() {
        let mut pace = Pace::default();
        let mut batching_after = |view, voted_view, voted_ms| {
            pace.note_proposal(view, at(100));
            pace.note_block(voted_view, false, at(voted_ms));
            pace.batching()
        };
        assert_eq!(batching_after(1, 1, 130), Duration::from_millis(30));
        assert_eq!(batching_after(8, 9, 190), Duration::from_millis(30));
        assert_eq!(batching_after(15, 15, 9000), MAX_BATCHING);
    }
}
