//! How long the balancing runs. `journal/settlement/balancing.md` says how the counts were found.

use super::splitting::rows_by_round;
use crate::schedule::Census;
use crate::tree::Mend;

/// A larger mesh can still be out of balance after two cycles, so it gets a third of so many sweeps.
const MOST_FIRMS_IN_TWO_CYCLES: usize = 1 << 16;
const THIRD_CYCLE: usize = 4;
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
        let [first_cycle, cycle, passes, last_passes, wait, spare_rounds] = match firms {
            0..=16 => [1, 1, 8, 8, 1, 2],
            17..=128 => [3, 2, 14, 14, 1, 2],
            129..=4096 => [5, 6, 20, 20, 2, 3],
            _ => [5, 6, 28, 56, 3, 3],
        };
        // Each round but the last takes out at least one firm, and the last nets what joins two.
        let firms = firms.max(2);
        let split_rounds = (2 * firms.ilog2() as usize + spare_rounds).min(firms - 1);
        let sweeps = first_cycle + cycle + if firms > MOST_FIRMS_IN_TWO_CYCLES { THIRD_CYCLE } else { 0 };
        Self { sweeps, first_cycle, cycle, passes, last_passes, wait, split_rounds }
    }

    /// The rows of the table in each round of splitting.
    pub fn split_rows(&self, Census { firms, accounts }: Census) -> Vec<usize> {
        rows_by_round(firms, accounts, self.split_rounds)
    }

    /// How many sweeps come before the last whole cycle.
    pub fn last_cycle(&self) -> usize {
        let later_cycles = self.sweeps.saturating_sub(self.first_cycle) / self.cycle;
        self.first_cycle + later_cycles.saturating_sub(1) * self.cycle
    }

    /// The mend before the sweep of this number, if that [begins a cycle](Sweep::mends).
    pub(crate) fn mend(&self, number: usize) -> Mend {
        Mend { rounds: 2, weak: 2, margin: 3, is_first: false, number: FIRST_MEND + number }
    }

    /// The sweep of this number, which may be beyond the schedule's.
    pub fn sweep(&self, number: usize) -> Sweep {
        let later = number.checked_sub(self.first_cycle).map(|later| later % self.cycle);
        let passes =
            if later.is_some_and(|later| later + 2 >= self.cycle) { self.last_passes } else { self.passes };
        Sweep { mends: later == Some(0), passes, wait: self.wait, heeds_prices: later.is_none() }
    }
}
