//! What has gone wrong in a run, as operators are shown it.

use std::fmt;

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::{Complaint, RunFault, Servers, suspicions::Grounds};

/// Operators see this many of a run's latest aborts.
const ABORTS_KEPT: usize = 64;

/// What went wrong in one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setbacks {
    /// Committees aborted. Each lost the interval that it was working on.
    pub intervals_redone: u32,
    /// Committees replaced at a checkpoint because they were slow, which loses no interval.
    pub handovers: u32,
    /// The members that f74d5809 swapped out for pausing.
    pub pausers: Servers,
    /// The committees that were replaced because they fell behind.
    pub slow_committees: Vec<Servers>,
    /// Only f74d5809 counted these.
    pub(super) refills: u32,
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

    pub(super) fn note_handover(&mut self, committee: Servers) {
        self.handovers = self.handovers.saturating_add(1);
        if !self.slow_committees.contains(&committee) {
            self.slow_committees.push(committee);
        }
    }
}

impl AbortedAttempt {
    /// The fewest servers of which one must be at fault. A liar chooses whom it accuses, and can make one honest
    /// member look slow or wrong to another. Only on its own connection does a member see the cause.
    pub fn suspects(&self) -> Servers {
        let accused = self.complaint.accused.filter(|&it| self.committee.contains(it));
        match (self.complaint.fault, accused) {
            (RunFault::Restarted | RunFault::Local, _) => Servers::of([self.complainant]),
            // An honest member always knows which connection it was.
            (RunFault::Unreachable | RunFault::Disconnected | RunFault::Silent, _) => {
                accused.into_iter().chain([self.complainant]).collect()
            }
            _ => self.committee,
        }
    }

    pub(super) fn grounds(&self) -> Grounds {
        match self.complaint.fault {
            RunFault::CheckFailed | RunFault::Disagreed => Grounds::Lie,
            RunFault::Overdue | RunFault::DidNotAttest => Grounds::Lateness,
            _ => Grounds::Outage,
        }
    }
}

/// Names no server alone, unless that server has blamed itself.
impl fmt::Display for AbortedAttempt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { attempt_number, committee, complaint, .. } = self;
        write!(f, "attempt {attempt_number}, servers {committee}: {}", complaint.fault)?;
        match Vec::from(self.suspects())[..] {
            [server] => write!(f, " (server {server}, by its own word)"),
            [one, other] => write!(f, " (a dispute between servers {one} and {other})"),
            _ => Ok(()),
        }
    }
}
