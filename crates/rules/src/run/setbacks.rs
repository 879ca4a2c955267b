//! What has gone wrong in a run, as operators are shown it.

use std::fmt;

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::{Complaint, Servers};

/// Operators see this many of a run's latest aborts.
const ABORTS_KEPT: usize = 64;

/// What went wrong in one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setbacks {
    /// Committees aborted. Each lost the interval that it was working on.
    pub intervals_redone: u32,
    /// Committees replaced because they were slow or had a straggler, which loses no interval.
    pub handovers: u32,
    /// The stragglers that were swapped out.
    pub stragglers: Servers,
    /// The committees that were replaced because they fell behind.
    pub slow_committees: Vec<Servers>,
    /// How often the list of untried committees was refilled.
    pub refills: u32,
    /// The latest aborts, oldest first.
    pub aborts: Vec<AbortedAttempt>,
}

/// A committee that failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbortedAttempt {
    /// In which attempt.
    pub attempt_number: u32,
    /// Its members.
    pub committee: Servers,
    /// The first member to complain.
    pub complainant: ServerId,
    /// What that member said.
    pub complaint: Complaint,
}

impl Setbacks {
    pub(super) fn note(&mut self, abort: AbortedAttempt) {
        self.intervals_redone = self.intervals_redone.saturating_add(1);
        if self.aborts.len() == ABORTS_KEPT {
            self.aborts.remove(0);
        }
        self.aborts.push(abort);
    }
}

impl fmt::Display for AbortedAttempt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { attempt_number, committee, complainant, complaint } = self;
        write!(f, "attempt {attempt_number}, servers {committee}: server {complainant} says that {complaint}")
    }
}
