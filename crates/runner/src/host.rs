//! All that a runner needs from the server around it.

use std::{io, sync::Arc};

use gridlock_book::FirmTag;
use gridlock_clearing::Job;
use gridlock_protocol::{BookId, RunId};
use gridlock_sharing::HeldSeeds;

use crate::{RunEntry, RunState};

/// The log and the books. The runner calls it from threads of its own, several at a time, and
/// tries again later after any error.
pub trait Host: Send + Sync {
    /// The runs as of the last committed entry, or `None` until the server has caught up. It is
    /// asked many times a second. What it returns must survive a crash, for the runner erases
    /// whatever it no longer mentions.
    fn state(&self) -> Option<Arc<RunState>>;

    /// Offers an entry to the log in this server's name, without waiting. The runner repeats itself
    /// until it sees the effect.
    fn submit(&self, entry: RunEntry);

    /// Who is in the run in progress.
    fn roster(&self, run: RunId) -> io::Result<Roster>;

    /// A book that the roster names, checked against its header.
    fn book(&self, firm: FirmTag, book: BookId) -> io::Result<HeldBook>;
}

/// What a run is made from. It is the same on every server.
#[derive(Clone, Debug)]
pub struct Roster {
    /// Its public shape.
    pub job: Job,
    /// One for each of the job's firms, in the same order.
    pub sources: Vec<Sources>,
    /// The statements that are to be kept although this run ends the retention of theirs, or an earlier one
    /// did. They are in order, and those that the last run's roster lacked come last.
    pub archived: Vec<(RunId, FirmTag)>,
    /// For [`Publication::cutoff`](gridlock_protocol::Publication::cutoff).
    pub cutoff: jiff::Timestamp,
}

/// Where one firm's input comes from.
#[derive(Clone, Debug)]
pub struct Sources {
    /// Its book in this run.
    pub book: BookId,
    /// The published runs whose statements its [`History`](gridlock_clearing::History) calls for,
    /// oldest first: the last run for a standing book, and those it missed for a new one. They and
    /// the books that the firm had in them must be kept until this run is published.
    pub earlier: Vec<RunId>,
}

/// The part of a deposit that the circuit reads.
pub struct HeldBook {
    /// The sealed slots.
    pub blob: Vec<u8>,
    /// This server's 15 seeds.
    pub seeds: HeldSeeds,
}
