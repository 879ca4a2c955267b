//! What a run has cost so far, by phase.

use gridlock_circuit::Tally;
use serde::{Deserialize, Serialize};

/// Counted work. A checkpoint keeps it, but not the work of a segment that was thrown away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// Each phase's name and work, in the order in which they began.
    pub phases: Vec<(String, Tally)>,
}

impl Cost {
    /// That of all phases.
    pub fn total(&self) -> Tally {
        let mut total = Tally::default();
        self.phases.iter().for_each(|&(_, tally)| total += tally);
        total
    }

    /// All the work, as [`Tally::and_gates`] counts it.
    pub fn and_gates(&self) -> u64 {
        self.total().and_gates()
    }

    /// Sequential round trips.
    pub fn layers(&self) -> u64 {
        self.total().layers
    }

    pub(crate) fn add(&mut self, phase: &str, work: Tally) {
        match self.phases.iter_mut().find(|(name, _)| name == phase) {
            Some((_, tally)) => *tally += work,
            None => self.phases.push((phase.to_owned(), work)),
        }
    }
}
