//! All that a runner needs from the server around it.

use std::{io, sync::Arc, time::Duration};

use gridlock_book::{FirmTag, Shape};
use gridlock_clearing::{Mode, Outline};
use gridlock_platform::thread;
use gridlock_protocol::{BookId, RunId};
use gridlock_rules::run::{Roster, RunEntry, RunState};
use gridlock_sharing::HeldSeeds;

/// How often a thread that waits for the log looks at it, unless the host tells it of changes.
pub(crate) const POLL: Duration = Duration::from_millis(20);

/// The log and the books. The runner calls it from threads of its own, several at a time, and
/// tries again later after any error.
pub trait Host: Send + Sync {
    /// The runs as of the last committed entry, or `None` until the server has caught up. It is
    /// asked many times a second. What it returns must survive a crash, for the runner erases
    /// whatever it no longer mentions.
    fn state(&self) -> Option<Arc<RunState>>;

    /// Sleeps until [`Self::state`] is no longer `seen`, or for `limit` at most. It may return sooner.
    fn wait_for_change(&self, _seen: &Arc<RunState>, limit: Duration) {
        thread::sleep(limit.min(POLL));
    }

    /// Offers an entry to the log in this server's name, without waiting. The runner repeats itself
    /// until it sees the effect.
    fn submit(&self, entry: RunEntry);

    /// Fails while so many servers have another circuit that this one could be in no committee.
    fn check_releases(&self) -> io::Result<()> {
        Ok(())
    }

    /// What the open run would be if it closed now, and the slots that its books count for.
    fn outlook(&self) -> (Outline, Mode, u64) {
        (Outline::default(), Mode::Fixed, 0)
    }

    /// Who is in the run in progress.
    fn roster(&self, run: RunId) -> io::Result<Roster>;

    /// The shape of the book that `firm` had in a published run, as long as that statement is kept.
    fn shape_of_statement(&self, _run: RunId, _firm: FirmTag) -> Option<Shape> {
        None
    }

    /// A book that the roster names, checked against its header. No refresh has covered it.
    fn book(&self, firm: FirmTag, book: BookId) -> io::Result<HeldBook>;

    /// The same, but the blob may be left empty.
    fn book_without_slots(&self, firm: FirmTag, book: BookId) -> io::Result<HeldBook> {
        self.book(firm, book)
    }
}

/// The part of a deposit that a run reads.
pub struct HeldBook {
    /// The sealed slots.
    pub blob: Vec<u8>,
    /// See [`BookHeader::escrow`](gridlock_protocol::BookHeader::escrow).
    pub escrow: [u8; 32],
    /// This server's 15 seeds.
    pub seeds: HeldSeeds,
}
