//! The public description of a run's input.

use gridlock_book::FirmTag;
use gridlock_clearing::Job;
use gridlock_protocol::{BookId, RunId};

/// What a run is made from. It is the same on every server.
#[derive(Clone, Debug)]
pub struct Roster {
    /// Its public shape. The coins are blank, since only a committee can open them.
    pub job: Job,
    /// One for each of the job's firms, in the same order.
    pub sources: Vec<Sources>,
    /// The statements that are to be kept although this run ends the retention of theirs, or an earlier one
    /// did. They are in order, and those that the last run's roster lacked come last.
    pub archived: Vec<(RunId, FirmTag)>,
    /// For [`Publication::cutoff`](gridlock_protocol::Publication::cutoff).
    pub cutoff: jiff::Timestamp,
    /// If the run ends with a refresh, the books that it covers, in order of key.
    pub to_refresh: Option<Vec<KeptBook>>,
    /// False only if the run needs no book that an earlier refresh covered. Servers need not agree on it.
    pub reads_the_last_refresh: bool,
}

/// A book that a refresh covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptBook {
    /// Whose, and which.
    pub key: (FirmTag, BookId),
    /// The length of its slots if it is in the run. Otherwise it is 0, since no circuit will read them again.
    pub slot_bytes: usize,
    /// Where its 21 seeds are, if the refresh is to keep those in escrow too.
    pub own_seeds: Option<OwnSeeds>,
}

/// Where the seeds are that a firm dealt for a book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnSeeds {
    /// Each server still has its 15.
    Held,
    /// In the last refresh, unless one has dropped them.
    InEscrow,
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
