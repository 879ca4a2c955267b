//! How long the balancing runs. `journal/balancing.md` says how the counts were found.

use std::iter::successors;

use crate::schedule::Census;

/// So many rows of a splitting cost less than its layers.
const SPARE_ROWS: usize = 1 << 14;

/// The counts for one balancing.
#[derive(Clone, Debug)]
pub struct BalanceSchedule {
    /// How many sweeps come before the splitting. Nothing else depends on it.
    pub sweeps: usize,
    /// The passes of the first sweep's flood. Each further one has a quarter more…
    pub first_passes: usize,
    /// …up to so many.
    pub most_passes: usize,
    /// See [`Sweep::wait`].
    pub wait: usize,
    /// See [`Sweep::looks`].
    pub looks: usize,
    /// So many sweeps heed the prices. Later ones ignore them, to finish sooner.
    pub priced_sweeps: usize,
    /// For each round of splitting, the most arcs that go on after its netting. One more netting follows the last.
    pub split_rows: Vec<usize>,
    /// The most passes in one step. No result depends on it.
    pub passes_a_step: usize,
}

/// One move of the imbalance along one forest.
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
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
        let (sweeps, wait, most_passes) = match firms {
            0..=16 => (4, 1, 16),
            17..=128 => (6, 2, 32),
            129..=4096 => (12, 3, 96),
            _ => (16, 4, 200),
        };
        let rounds = (3 * firms.max(2).ilog2() as usize / 2).min(24);
        let shrinking = successors(Some(accounts * 3 / 4), |rows| Some(rows * 17 / 20));
        Self {
            sweeps,
            first_passes: 8 * wait,
            most_passes,
            wait,
            looks: 3,
            priced_sweeps: sweeps / 3,
            split_rows: shrinking.map(|rows| rows.max(SPARE_ROWS)).take(rounds).collect(),
            passes_a_step: 128,
        }
    }

    /// The sweep of this number, which may be beyond the schedule's.
    pub fn sweep(&self, number: usize) -> Sweep {
        let lengthen = |passes: usize, _| (passes + passes / 4).min(self.most_passes);
        Sweep {
            passes: (0..number).fold(self.first_passes, lengthen),
            wait: self.wait,
            looks: self.looks,
            heeds_prices: number < self.priced_sweeps,
        }
    }
}
