//! How long each stage runs. It depends on the number of firms and on nothing else.

/// What a cent of setoff is worth, in steps of price, while the solver seeks the exact optimum.
pub const WEIGHT: i64 = 32;
/// Passes of the warm start in one step of the run.
pub const WARM_PASSES_A_STEP: usize = 16;

#[derive(Clone, Copy)]
pub struct Phase {
    pub weight: i64,
    pub rounds: usize,
}

pub struct Schedule {
    pub warm_passes: usize,
    /// The weight falls to zero at the end, which gives up a little value to balance quickly.
    pub phases: Vec<Phase>,
    pub flood_passes: usize,
    pub certificate_passes: usize,
    /// The phases of each further block of [`crate::Mode::UntilOptimal`], and their rounds.
    pub block_phases: usize,
    pub block_rounds: usize,
}

impl Schedule {
    pub fn for_firms(firms: usize) -> Self {
        let (warm_passes, exact_phases, rounds, last_rounds) = match firms {
            0..=15 => (16, 4, 5, 4),
            16..=127 => (32, 6, 7, 7),
            128..=1023 => (48, 8, 10, 12),
            _ => (64, 10, 12, 21),
        };
        let weights = std::iter::repeat_n(WEIGHT, exact_phases).chain([WEIGHT / 4, WEIGHT / 4, WEIGHT / 16]);
        let last = [Phase { weight: 0, rounds: last_rounds }; 4];
        Self {
            warm_passes,
            phases: weights.map(|weight| Phase { weight, rounds }).chain(last).collect(),
            flood_passes: firms.min(64),
            certificate_passes: (2 * firms).min(254),
            block_phases: 6,
            block_rounds: rounds,
        }
    }
}
