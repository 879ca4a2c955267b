//! What a server says of itself to anyone who asks. It is that server's word alone, and holds nothing
//! secret.

use gridlock_sharing::ServerId;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Cutoff, RunId};

/// One server's view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Whether it votes and answers.
    pub health: Health,
    /// The release that it runs.
    pub version: String,
    /// The newest [version](crate::VERSION) of the formats that it reads.
    pub newest_format: u8,
    /// The other servers that it has heard from lately.
    pub peers: Vec<ServerId>,
    /// How much of the log it has applied.
    pub log_height: u64,
    /// Firms enrolled.
    pub firms: u64,
    /// Books that would be in the open run if it closed now.
    pub books: u64,
    /// Books in the log that it has yet to copy from its peers.
    pub books_missing: u64,
    /// The run for which books are being taken.
    pub open_run: Option<RunId>,
    /// When that run closes, unless operators close it earlier.
    pub next_cutoff: Option<Cutoff>,
    /// See [`Rescheduling::revision`](crate::Rescheduling::revision).
    pub calendar_revision: u64,
    /// The servers that have yet to start again since an operator was replaced.
    pub unaware_of_replacement: Vec<ServerId>,
    /// How many operators may have been replaced by now, counting those who have been.
    pub replacements_allowed: u32,
    /// The latest run that ended with a refresh of the seeds.
    pub refreshed: Option<RunId>,
    /// Whether this server has erased all seeds that it replaced. Books for later runs keep theirs.
    pub has_erased_old_seeds: bool,
    /// Whether the open run or an earlier one is to end with another.
    pub is_refresh_due: bool,
    /// The latest run whose statements it hands out.
    pub published: Option<RunId>,
    /// The latest run that the operators gave up.
    pub abandoned: Option<RunId>,
    /// The run in progress, or else the last one.
    pub run: Option<RunStatus>,
    /// The most memory that its process has used.
    pub peak_rss_bytes: u64,
    /// What the open run would take if it closed now.
    pub forecast: Option<Forecast>,
}

/// What one server expects of a run without faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// From its close to its publication.
    pub seconds: u64,
    /// What a member of the committee needs at the peak.
    pub memory_bytes: u64,
    /// What this server has, if it can tell.
    pub memory_limit_bytes: Option<u64>,
}

/// The one-way trips that a run must wait for, one after another, between servers that are far apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trips {
    /// Those of the latest run, if this server has computed its last step since it started.
    pub counted: Option<(RunId, u64)>,
    /// Those of the open run, if it closed now.
    pub forecast: Option<u64>,
}

/// What a server knows of another machine of its operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Whether the next attempt can use it.
    pub health: WorkerHealth,
    /// The most memory that its process has used, or 0 if it is silent.
    pub peak_rss_bytes: u64,
}

impl WorkerStatus {
    /// No server has more workers.
    pub const MOST: usize = 15;
}

/// Whether a worker is used, or why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerHealth {
    /// It can have a shard.
    Ready,
    /// It does not answer its server.
    Silent,
    /// It runs another release than its server.
    OtherRelease,
    /// It reaches too few of the other servers.
    CutOff,
    /// Attempts in which it had a shard have failed in the run in progress, or a link of it is broken.
    SittingOut,
    /// The other servers cannot call it, or could not when its server last joined a committee.
    Unreachable,
}

impl WorkerHealth {
    /// The same in words, to follow "the worker".
    pub fn description(self) -> &'static str {
        match self {
            Self::Ready => "is ready",
            Self::Silent => "does not answer",
            Self::OtherRelease => "runs another release than its server",
            Self::CutOff => "reaches fewer than three of the other servers",
            Self::SittingOut => "sits out, since attempts with it have failed in this run",
            Self::Unreachable => "could not be called by the other operators when they last tried",
        }
    }
}

/// Whether a server takes part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// It has just started, and is checking with its peers or catching up.
    #[default]
    CatchingUp,
    /// It votes and answers, holds all that it should, and has checked its books.
    Serving,
    /// It cannot make progress, for this reason.
    Paused(String),
    /// It votes, answers and can compute, but is still copying books or results from its peers, or checking its own.
    Copying,
}

impl Health {
    /// Whether it votes and answers.
    pub fn takes_part(&self) -> bool {
        matches!(self, Self::Serving | Self::Copying)
    }
}

/// What one server noted when it saw a run published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Night {
    /// Which run.
    pub run: RunId,
    /// Its signed date.
    pub cutoff: Timestamp,
    /// From then until its publication, by this server's clock, if it saw that.
    pub seconds: Option<u32>,
    /// Firms enrolled.
    pub firms: u32,
    /// Those that sent a new book for it. Like the next, it leaves out suspended firms.
    pub sent: u32,
    /// Those whose earlier book stood.
    pub standing: u32,
    /// Those whose last book had expired.
    pub stale: u32,
    /// For each server, in how many committees it sat that aborted or fell behind.
    pub failed_committees: [u16; ServerId::COUNT],
}

impl Night {
    /// How many of the latest a server keeps.
    pub const KEPT: usize = 120;
}

/// How a run is going.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunStatus {
    /// Which run.
    pub run: RunId,
    /// What it is doing, or why it waits.
    pub phase: String,
    /// From 0 to 1.
    pub progress: f64,
    /// When this server saw it begin: at its close, unless an earlier run was still in progress. If it has started since, the cutoff.
    pub closed_at: Option<Timestamp>,
    /// When this server saw it published.
    pub published_at: Option<Timestamp>,
    /// The five that compute.
    pub committee: Vec<ServerId>,
    /// Which committees failed, and why.
    pub strikes: Vec<String>,
    /// The pairs of servers that would explain all failed checks, of earlier runs too. Empty if there were none.
    pub suspects: Vec<Vec<ServerId>>,
    /// The pairs that would also explain every committee that was late. Empty if none was.
    pub slow_suspects: Vec<Vec<ServerId>>,
    /// Segments that were dropped and done again.
    pub segments_redone: u64,
    /// What this server has sent for the run.
    pub bytes_sent: u64,
    /// AND gates so far, an exchanged bit counted as two.
    pub and_gates: u64,
    /// Sequential layers so far.
    pub layers: u64,
}

impl RunStatus {
    const BEFORE_THE_OBSTACLE: &str = " (this server is not ready: ";

    /// Adds to the phase what keeps this server from taking part.
    pub fn add_obstacle(&mut self, obstacle: &str) {
        self.phase += &format!("{}{obstacle})", Self::BEFORE_THE_OBSTACLE);
    }

    /// The phase as all servers see it, and what keeps this one from taking part.
    pub fn phase_and_obstacle(&self) -> (&str, Option<&str>) {
        let parts = self.phase.split_once(Self::BEFORE_THE_OBSTACLE);
        parts.map_or((&self.phase, None), |(phase, obstacle)| (phase, obstacle.strip_suffix(')')))
    }

    /// A run of which nothing else is known yet.
    pub fn new(run: RunId) -> Self {
        Self {
            run,
            phase: String::new(),
            progress: 0.0,
            closed_at: None,
            published_at: None,
            committee: Vec::new(),
            strikes: Vec::new(),
            suspects: Vec::new(),
            slow_suspects: Vec::new(),
            segments_redone: 0,
            bytes_sent: 0,
            and_gates: 0,
            layers: 0,
        }
    }
}
