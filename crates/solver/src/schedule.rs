//! How long each stage runs. It depends on the number of firms and on nothing else.

use std::ops::Range;

/// The sizes at which the solver cuts its work into steps differently. No result depends on them, so a
/// test lowers them to send a small economy the way of a large one.
#[derive(Clone, Copy)]
pub struct StepSizes {
    /// A step of PDHG has about this many iterations times accounts, which takes a few seconds.
    pub step_work: usize,
    /// The most rounds in one substep of a phase. At full scale a round takes about a second.
    pub rounds_per_substep: usize,
    /// With more payable accounts than this, each substep is a step of the run.
    pub many_accounts: usize,
}

impl StepSizes {
    /// What every run uses.
    pub const USUAL: Self = Self { step_work: 32_000_000, rounds_per_substep: 8, many_accounts: 1 << 20 };
}

/// The most that a loss of one cent a cent adds to an arc's length.
pub const MAX_WEIGHT: usize = 8;

/// PDHG at one scale.
pub struct Epoch {
    /// The longest step, as a power of two times the typical account.
    pub height: i128,
    /// The longest step over the shortest, as a power of two. It is even, and never grows.
    pub step_bits: usize,
    /// By how much it is less than in the epoch before.
    pub step_bits_lost: usize,
    /// A window reaches 2 to this power of the longest steps each way.
    pub reach_bits: usize,
    /// An account takes at least 2 to this power steps to cross its window, unless they are the shortest.
    pub stride_bits: usize,
    /// The longest step is at least the largest account over 2 to this power.
    pub fall: i128,
    /// Iterations are numbered across all epochs.
    pub iterations: Range<usize>,
    /// What the moving average of each price does.
    pub average: Averaging,
}

/// What a price's moving average does in an epoch.
#[derive(Clone, Copy)]
pub enum Averaging {
    /// It is not kept. Early on, prices have far to travel and it would only hold them back.
    Off,
    /// It is kept up to date, but has no effect.
    Tracked,
    /// In each iteration the price goes back towards it, by the distance over 2 to this power.
    Applied(usize),
}

/// Push-relabel in one direction.
#[derive(Clone)]
pub struct Phase {
    /// What a loss of one cent a cent adds to an arc's length: zero, or a power of two up to
    /// `MAX_WEIGHT`.
    pub weight: usize,
    /// The passes of the global relabel that it begins with.
    pub first_labels: usize,
    /// The rounds of pushes that follow.
    pub rounds: usize,
}

/// The counts for one run. `journal/solver-search.md` says how they were found.
pub struct Schedule {
    /// A chain of more firms is cut loose.
    pub longest_chain: usize,
    /// Passes of bound tightening.
    pub tightenings: usize,
    /// The scales of PDHG, from coarse to fine.
    pub epochs: Vec<Epoch>,
    /// The phases of push-relabel. There is an even number of them.
    pub phases: Vec<Phase>,
    /// Passes of the searches for connected components.
    pub search_passes: usize,
    /// Passes that mend the levels of a certificate.
    pub certificate_passes: usize,
    /// The phases of each refinement, which only a run that goes on until it is optimal has.
    pub refinement_phases: usize,
    /// The rounds of pushes in each of those.
    pub refinement_rounds: usize,
    /// Where steps end.
    pub sizes: StepSizes,
}

/// Each epoch's `step_bits`. Its height starts at 6 and falls by 2.
const STEP_BITS: [usize; 10] = [12, 10, 8, 8, 6, 6, 4, 4, 4, 4];
/// In each epoch. Small cooperatives need no fewer, for their trade is sparse.
const ITERATIONS: usize = 26;

/// Series of like phases: how many, their weight, first labels and rounds.
type Phases = &'static [[usize; 4]];
const TINY: Phases = &[[2, 8, 4, 2], [2, 4, 6, 2], [4, 0, 8, 6]];
const SMALL: Phases = &[[6, 8, 8, 2], [4, 4, 12, 2], [2, 2, 12, 4], [2, 0, 16, 8], [4, 0, 24, 9]];
/// Ordinary economies balance within 70 rounds. The rest is for long, thin ones, like a ring of towns.
const FULL: Phases = &[[4, 8, 12, 2], [6, 4, 32, 3], [6, 2, 40, 7], [2, 2, 48, 15], [6, 0, 56, 22]];

impl Schedule {
    /// PDHG's iterations, in all epochs.
    pub fn iterations(&self) -> usize {
        self.epochs.last().map_or(0, |epoch| epoch.iterations.end)
    }

    pub(crate) fn epoch_of(&self, iteration: usize) -> Option<&Epoch> {
        self.epochs.iter().find(|epoch| epoch.iterations.contains(&iteration))
    }

    /// The schedule of every run with so many firms.
    pub fn for_firms(firms: usize) -> Self {
        // The moving average follows the price for one epoch before the first in which it is applied.
        let (first_to_pull, phases) = match firms {
            0..=16 => (6, TINY),
            17..=63 => (6, SMALL),
            64..=8192 => (6, FULL),
            _ => (8, FULL),
        };
        let epoch = |(j, step_bits): (usize, usize)| Epoch {
            height: 6 - 2 * j as i128,
            step_bits,
            step_bits_lost: STEP_BITS[j.saturating_sub(1)] - step_bits,
            // The largest accounts of a large cooperative have far to go before the steps shrink.
            reach_bits: if firms > 8192 && (1..4).contains(&j) { 3 } else { 2 },
            stride_bits: if firms > 8192 && j == 0 { 1 } else { 2 },
            fall: 1 + 3 * j as i128,
            iterations: j * ITERATIONS..(j + 1) * ITERATIONS,
            average: match (j + 1).checked_sub(first_to_pull) {
                None => Averaging::Off,
                Some(0) => Averaging::Tracked,
                Some(1) => Averaging::Applied(4),
                Some(_) => Averaging::Applied(3),
            },
        };
        let series = |&[count, weight, first_labels, rounds]: &[usize; 4]| {
            vec![Phase { weight, first_labels, rounds }; count]
        };
        Self {
            longest_chain: firms.min(32),
            // Sparse trade has long dead ends, and a small run can afford to follow them.
            tightenings: if (64..=8192).contains(&firms) { 16 } else { 4 },
            epochs: STEP_BITS.into_iter().enumerate().map(epoch).collect(),
            phases: phases.iter().flat_map(series).collect(),
            search_passes: firms.min(64),
            certificate_passes: (2 * firms).min(253),
            refinement_phases: 6,
            refinement_rounds: (firms / 2).clamp(4, 12),
            sizes: StepSizes::USUAL,
        }
    }
}
