//! How long each stage runs. It depends on the number of firms and on nothing else.

/// The most that a loss of one cent a cent adds to an arc's length.
pub const MAX_WEIGHT: usize = 8;

/// The descent at one scale.
pub struct Epoch {
    /// The longest step, as a power of two times the typical account.
    pub height: i128,
    /// The longest step over the shortest, as a power of two. It is even, and never grows.
    pub step_bits: usize,
    pub first_pass: usize,
    pub passes: usize,
    /// Whether prices lean towards their slow average.
    pub leans: bool,
}

/// The settlement in one direction.
pub struct Phase {
    /// Zero, or a power of two up to [`MAX_WEIGHT`].
    pub weight: usize,
    pub first_labels: usize,
    pub rounds: usize,
}

pub struct Schedule {
    pub tightenings: usize,
    pub epochs: Vec<Epoch>,
    pub phases: Vec<Phase>,
    pub flood_passes: usize,
    pub certificate_passes: usize,
    /// The phases of each further block of [`crate::Mode::UntilOptimal`], and their rounds.
    pub block_phases: usize,
    pub block_rounds: usize,
}

impl Schedule {
    pub fn for_firms(firms: usize) -> Self {
        let passes = 20;
        let epoch = |j: usize| Epoch { height: 7 - 2 * j as i128, step_bits: [12, 10, 8, 8, 6, 4][j.min(5)], first_pass: j * passes, passes, leans: j >= 6 };
        let r = [5,5,5,5,5,5,5,5,10,12,16,20,24,28,32,36];
        let phase = |j: usize| Phase { weight: [8,8,8,8,8,8,4,2,0][j.min(8)], first_labels: (16 + 8 * j.saturating_sub(7)).min(64), rounds: r[j] };
        Self {
            tightenings: 4,
            epochs: (0..10).map(epoch).collect(),
            phases: (0..16).map(phase).collect(),
            flood_passes: firms.min(64),
            certificate_passes: (2 * firms).min(254),
            block_phases: 6,
            block_rounds: (firms / 2).clamp(4, 12),
        }
    }
}
