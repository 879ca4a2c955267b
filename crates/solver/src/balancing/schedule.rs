//! How long the balancing runs. `journal/settlement/balancing.md` says how the counts were found.

use super::splitting::rows_by_round;
use crate::schedule::Census;
use crate::tree::Mend;

/// Mends draw their coins by number, and the descent has those below this.
const FIRST_MEND: usize = 1 << 16;

/// The counts for one balancing.
#[derive(Clone, Debug)]
pub struct BalanceSchedule {
    /// How many sweeps come before the splitting.
    pub sweeps: usize,
    /// The sweeps of the first cycle, which alone heed the prices.
    pub first_cycle: usize,
    /// The sweeps of each further cycle.
    pub cycle: usize,
    /// See [`Sweep::passes`].
    pub passes: usize,
    /// The same for the last two sweeps of a further cycle. What is left by then may lie far apart.
    pub last_passes: usize,
    /// See [`Sweep::wait`].
    pub wait: usize,
    /// The rounds of splitting.
    pub split_rounds: usize,
    /// The sweeps of the cycle that follows them. Without any, nothing is put back of what the splitting drops.
    pub refill_sweeps: usize,
}

/// One move of the imbalance along one forest.
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
    /// Whether a cycle begins with it, other than the first.
    pub mends: bool,
    /// The passes of its flood.
    pub passes: usize,
    /// For each bit that an arc lacks, the flood waits so many passes before it uses it.
    pub wait: usize,
    /// Whether it shuns the arcs that lose at the descent's prices.
    pub heeds_prices: bool,
}

impl BalanceSchedule {
    /// The schedule for a night of this size.
    pub fn for_census(Census { firms, .. }: Census) -> Self {
        let [first_cycle, cycle, passes, last_passes, wait, spare_rounds, refill_sweeps] = match firms {
            0..=16 => [1, 1, 8, 8, 1, 2, 0],
            17..=128 => [3, 2, 14, 14, 1, 2, 0],
            129..=4096 => [4, 3, 20, 20, 2, 3, 4],
            _ => [4, 4, 28, 56, 3, 3, 4],
        };
        // Each round but the last takes out at least one firm, and the last nets what joins two.
        let firms = firms.max(2);
        let split_rounds = (2 * firms.ilog2() as usize + spare_rounds).min(firms - 1);
        let sweeps = first_cycle + cycle;
        Self { sweeps, first_cycle, cycle, passes, last_passes, wait, split_rounds, refill_sweeps }
    }

    /// The sweeps before the splitting and after it.
    pub fn all_sweeps(&self) -> usize {
        self.sweeps + self.refill_sweeps
    }

    /// The rows of the table in each round of splitting.
    pub fn split_rows(&self, Census { firms, accounts }: Census) -> Vec<usize> {
        rows_by_round(firms, accounts, self.split_rounds)
    }

    /// How many sweeps come before the last whole cycle that precedes the splitting.
    pub fn last_cycle(&self) -> usize {
        let later_cycles = self.sweeps.saturating_sub(self.first_cycle) / self.cycle;
        self.first_cycle + later_cycles.saturating_sub(1) * self.cycle
    }

    /// The mend before the sweep of this number, if that [begins a cycle](Sweep::mends).
    pub(crate) fn mend(&self, number: usize) -> Mend {
        Mend { rounds: 2, weak: 2, margin: 3, is_first: false, number: FIRST_MEND + number }
    }

    /// The sweep of this number. Those after the splitting go on counting.
    pub fn sweep(&self, number: usize) -> Sweep {
        let (later, cycle) = match number.checked_sub(self.sweeps) {
            Some(later) => (Some(later), self.refill_sweeps),
            None => (number.checked_sub(self.first_cycle).map(|later| later % self.cycle), self.cycle),
        };
        let passes =
            if later.is_some_and(|later| later + 2 >= cycle) { self.last_passes } else { self.passes };
        Sweep { mends: later == Some(0), passes, wait: self.wait, heeds_prices: later.is_none() }
    }
}
