//! How long the balancing runs. `journal/balancing.md` says how the counts were found.

use crate::schedule::Census;

/// So many rows of a splitting cost less than its layers.
const SPARE_ROWS: usize = 1 << 12;
/// Up to so many accounts, the splitting's table has room for an economy without hubs, which needs the most.
const ROOMY_ACCOUNTS: usize = 1 << 19;
const MOST_ROUNDS: usize = 28;

/// The counts for one balancing.
#[derive(Clone, Debug)]
pub struct BalanceSchedule {
    /// How many sweeps come before the splitting.
    pub sweeps: usize,
    /// The sweeps of the first cycle, which alone heed the prices.
    pub first_cycle: usize,
    /// The sweeps of each further cycle.
    pub cycle: usize,
    /// The passes of a cycle's first flood. Each further one has a quarter more.
    pub first_passes: usize,
    /// See [`Sweep::wait`].
    pub wait: usize,
    /// See [`Sweep::looks`].
    pub looks: usize,
    /// For each round of splitting, the most arcs that go on after its netting. One more netting follows the last.
    pub split_rows: Vec<usize>,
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
    /// How often it adds up the subtrees.
    pub looks: usize,
    /// Whether it shuns the arcs that lose at the descent's prices.
    pub heeds_prices: bool,
}

impl BalanceSchedule {
    /// The schedule for a night of this size.
    pub fn for_census(Census { firms, accounts }: Census) -> Self {
        let (first_cycle, cycle, cycles, wait) = match firms {
            0..=16 => (2, 2, 1, 1),
            17..=128 => (4, 3, 1, 2),
            129..=4096 => (5, 4, 2, 3),
            4097..=65_536 => (6, 5, 2, 4),
            _ => (6, 5, 3, 4),
        };
        Self {
            sweeps: first_cycle + cycles * cycle,
            first_cycle,
            cycle,
            first_passes: 8 * wait,
            wait,
            looks: 3,
            split_rows: split_rows(Census { firms, accounts }),
        }
    }

    /// How many sweeps come before the last whole cycle.
    pub fn last_cycle(&self) -> usize {
        let later_cycles = self.sweeps.saturating_sub(self.first_cycle) / self.cycle;
        self.first_cycle + later_cycles.saturating_sub(1) * self.cycle
    }

    /// The sweep of this number, which may be beyond the schedule's.
    pub fn sweep(&self, number: usize) -> Sweep {
        let later = number.checked_sub(self.first_cycle).map(|later| later % self.cycle);
        Sweep {
            mends: later == Some(0),
            passes: (0..later.unwrap_or(number)).fold(self.first_passes, |passes, _| passes + passes / 4),
            wait: self.wait,
            looks: self.looks,
            heeds_prices: later.is_none(),
        }
    }
}

/// Arcs cancel only once they have moved up to so few firms that many join the same two. Among hubs they do so from the start.
fn split_rows(Census { firms, accounts }: Census) -> Vec<usize> {
    let bits = firms.max(2).ilog2() as usize;
    let mut without_hubs = accounts.min(ROOMY_ACCOUNTS);
    let mut with_hubs = accounts;
    let rows = |round: usize| {
        let rows = without_hubs.max(with_hubs).max(SPARE_ROWS);
        without_hubs = if round < 2 * bits / 3 { without_hubs } else { without_hubs * 3 / 4 };
        with_hubs = with_hubs * 4 / 5;
        rows
    };
    (0..MOST_ROUNDS.min(2 * bits + 1)).map(rows).collect()
}
