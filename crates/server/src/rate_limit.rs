//! What each party that has proved its key may make this server spend. All rates are token buckets.
//! The crate's README adds them up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use gridlock_book::FirmTag;
use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Digest, Refusal, ServerId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use gridlock_platform::Platform;
use gridlock_rules::state::SMALL_BOOK_BYTES;

/// Requests of one firm, of any kind.
const REQUESTS: Rate = Rate { a_second: 16, burst: 256 };
/// Bytes of new books from one firm. Its client reckons with a link of less than half this rate.
const WRITTEN: Rate = Rate { a_second: 256 << 10, burst: 16 << 20 };
/// After a book of over half that burst, so many more or as many bytes can follow at once, so that a withdrawal need not wait.
const FURTHER_LARGE_BOOKS: u64 = 2;
/// Bytes of books and statements read for one firm, or of audits for the auditor.
const READ: Rate = Rate { a_second: 2 << 20, burst: 16 << 20 };
/// Bytes of books copied for one peer. A server with an empty disk draws on six peers at once.
const COPIED: Rate = Rate { a_second: 8 << 20, burst: 256 << 20 };
/// Bytes of books' seeds copied for one peer, which makes about 20,000 books a second.
const COPIED_SEEDS: Rate = Rate { a_second: 8 << 20, burst: 16 << 20 };
/// Seconds for which the log is given to take one message of the operators, before a repeat is submitted.
const SUBMITTED: Rate = Rate { a_second: 1, burst: 0 };
/// Seconds of pause after each book of a firm that has sent many for one run.
const PAUSED: Rate = Rate { a_second: 1, burst: 0 };

/// Large books and statements in hand at once. One that is larger than this is handled alone.
const LARGE_BYTES_AT_ONCE: u64 = 64 << 20;
const LARGE_ITEMS_AT_ONCE: u64 = 4;
/// Items up to this size have a queue of their own, so that they do not wait while a huge one is written.
const MIDDLING_BYTES: u64 = 256 << 10;

/// A firm and the generation of its key, so that a new key pays nothing of what a thief has spent.
pub type FirmKey = (FirmTag, u32);

/// Who spends what. Only authenticated parties are named, so there are few accounts for each enrolled firm.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spending {
    /// Requests of a firm, or else of the auditor.
    Requests(Option<FirmKey>),
    /// Bytes written for a firm.
    Written(FirmKey),
    /// Seconds for which a firm that has sent many books must wait with the next.
    Paused(FirmKey),
    /// Bytes read for a firm, or else for the auditor.
    Read(Option<FirmKey>),
    /// Bytes copied for a peer.
    Copied(ServerId),
    /// Bytes copied for a peer that has asked for seeds alone.
    CopiedSeeds(ServerId),
    /// Seconds of waiting for the operators' message that has this digest.
    Submitted(Digest),
}

impl Spending {
    fn rate(self) -> Rate {
        match self {
            Self::Requests(_) => REQUESTS,
            Self::Written(_) => WRITTEN,
            Self::Paused(_) => PAUSED,
            Self::Read(_) => READ,
            Self::Copied(_) => COPIED,
            Self::CopiedSeeds(_) => COPIED_SEEDS,
            Self::Submitted(_) => SUBMITTED,
        }
    }
}

struct Account {
    bucket: TokenBucket<SystemTime>,
    /// How far the bucket may be overdrawn, until it is full again.
    credit: u64,
}

#[derive(Default)]
struct Buckets {
    in_use: BTreeMap<Spending, Account>,
    /// How many were left when the full ones were last dropped.
    swept_at_len: usize,
}

impl Buckets {
    fn take(&mut self, spending: Spending, amount: u64, now: SystemTime) -> bool {
        if self.in_use.len() > 2 * self.swept_at_len {
            self.in_use.retain(|_, account| !account.bucket.is_full(now));
            self.swept_at_len = self.in_use.len();
        }
        let new = || Account { bucket: TokenBucket::new(spending.rate()), credit: 0 };
        let Account { bucket, credit } = self.in_use.entry(spending).or_insert_with(new);
        if bucket.is_full(now) {
            *credit = 0;
        }
        if matches!(spending, Spending::Written(_)) && amount > WRITTEN.burst / 2 {
            *credit = amount.saturating_mul(FURTHER_LARGE_BOOKS).max(*credit);
        }
        bucket.try_overdraw_beyond(*credit, amount, now)
    }
}

/// One server's accounts of all of them.
pub struct RateLimits {
    platform: Platform,
    buckets: Mutex<Buckets>,
    turns: Turns,
}

/// The queues for items that are not small.
struct Turns {
    middling: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Default for Turns {
    fn default() -> Self {
        let queue = || Arc::new(Semaphore::new(LARGE_BYTES_AT_ONCE as usize));
        Self { middling: queue(), large: queue() }
    }
}

impl Turns {
    async fn take(&self, bytes: u64) -> Turn {
        if bytes <= SMALL_BOOK_BYTES {
            return Turn(None);
        }
        let queue = if bytes <= MIDDLING_BYTES { &self.middling } else { &self.large };
        let bytes = bytes.clamp(LARGE_BYTES_AT_ONCE / LARGE_ITEMS_AT_ONCE, LARGE_BYTES_AT_ONCE);
        Turn(queue.clone().acquire_many_owned(bytes as u32).await.ok())
    }
}

/// Leave to hold one book or statement in memory.
pub struct Turn(Option<OwnedSemaphorePermit>);

impl RateLimits {
    /// With nothing spent.
    pub fn new(platform: Platform) -> Self {
        Self { platform, buckets: Mutex::default(), turns: Turns::default() }
    }

    /// Counts `amount`, unless the party has spent too much lately.
    pub fn take(&self, spending: Spending, amount: u64) -> Result<(), Refusal> {
        let is_granted = self.buckets.lock().take(spending, amount, self.platform.now());
        if is_granted { Ok(()) } else { Err(Refusal::Busy) }
    }

    /// Waits for the items of its class that came earlier. A small one never waits.
    pub async fn turn(&self, bytes: u64) -> Turn {
        self.turns.take(bytes).await
    }
}

impl Turn {
    /// Keeps only the room for the item's `bytes`, once the work on it is done. So many can wait for one sync.
    pub fn step_aside(&mut self, bytes: u64) {
        if let Some(room) = &mut self.0 {
            drop(room.split(room.num_permits().saturating_sub(bytes as usize)));
        }
    }

    /// Hashes, copies or reads the item. If it is large, the thread first hands its other tasks over.
    pub fn work<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.0.is_some() { tokio::task::block_in_place(work) } else { work() }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_small_book_can_follow_a_large_one_at_once() {
        let (mut buckets, firm) = (Buckets::default(), Spending::Written((FirmTag(1), 0)));
        let mut is_taken =
            |bytes, hours| buckets.take(firm, bytes, SystemTime::UNIX_EPOCH + Duration::from_hours(hours));
        assert!(is_taken(48 << 20, 0) && is_taken(20 << 10, 0));
        assert_eq!((0..9).filter(|_| is_taken(8 << 20, 1)).count(), 3, "the credit ends with the debt");
    }

    #[test]
    fn a_middling_book_does_not_wait_for_large_ones() {
        use futures::FutureExt;

        let turns = Turns::default();
        let _large = turns.take(95 << 20).now_or_never().unwrap();
        assert!(turns.take(1 << 20).now_or_never().is_none());
        assert!(turns.take(106_000).now_or_never().is_some());
    }

    #[test]
    fn an_allowance_runs_out_comes_back_and_survives_the_clock_being_set_back() {
        let mut buckets = Buckets::default();
        let mut granted = |firm, now_ms| {
            let now = SystemTime::UNIX_EPOCH + Duration::from_millis(now_ms);
            (0..9).filter(|_| buckets.take(Spending::Written((FirmTag(firm), 0)), 8 << 20, now)).count()
        };
        let hour = 3_600_000;
        assert_eq!([granted(1, hour), granted(2, hour), granted(1, hour + 31_000)], [3, 3, 0]);
        assert_eq!(granted(1, hour + 32_000), 1);
        assert_eq!([granted(1, 0), granted(1, 32_000)], [0, 1]);

        let mut large = |now_s| {
            let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now_s);
            (0..9).filter(|_| buckets.take(Spending::Written((FirmTag(3), 0)), 32 << 20, now)).count()
        };
        assert_eq!([large(0), large(63), large(64), large(191), large(192)], [3, 0, 1, 0, 1]);

        let mut read = |firm, now_s| {
            let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now_s);
            (0..9).filter(|_| buckets.take(Spending::Read(firm), 8 << 20, now)).count()
        };
        let firm = Some((FirmTag(1), 0));
        assert_eq!([read(firm, 32), read(None, 32), read(firm, 35), read(firm, 36)], [3, 3, 0, 1]);
    }
}
