//! What has gone wrong in a run, as operators are shown it.

use std::fmt;

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::{Complaint, Servers};

/// Operators see this many of a run's latest strikes.
const STRIKES_KEPT: usize = 64;

/// What went wrong in one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setbacks {
    /// Committees struck. Each lost the segment that it was working on.
    pub segments_redone: u32,
    /// Committees relieved because they were slow or had a straggler, which loses no segment.
    pub swaps: u32,
    /// The stragglers that were swapped out.
    pub stragglers: Servers,
    /// The committees that were relieved because they fell behind.
    pub laggards: Vec<Servers>,
    /// How often the list of untried committees was refilled.
    pub refills: u32,
    /// The latest strikes, oldest first.
    pub strikes: Vec<Strike>,
}

/// A committee that failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strike {
    /// In which round.
    pub round: u32,
    /// Who sat in it.
    pub committee: Servers,
    /// The first member to complain.
    pub complainant: ServerId,
    /// What that member said.
    pub complaint: Complaint,
}

impl Setbacks {
    pub(super) fn note(&mut self, strike: Strike) {
        self.segments_redone = self.segments_redone.saturating_add(1);
        if self.strikes.len() == STRIKES_KEPT {
            self.strikes.remove(0);
        }
        self.strikes.push(strike);
    }
}

impl fmt::Display for Strike {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, committee, complainant, complaint } = self;
        write!(f, "round {round}, servers {committee}: server {complainant} says that {complaint}")
    }
}
