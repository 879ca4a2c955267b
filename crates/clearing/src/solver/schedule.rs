//! How long each stage runs. It depends on the number of firms and on nothing else.

use std::ops::Range;

use crate::sizes::Sizes;

/// The most that a loss of one cent a cent adds to an arc's length.
pub const MAX_WEIGHT: usize = 8;

/// The descent at one scale.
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
    /// Passes are numbered across all epochs.
    pub passes: Range<usize>,
    pub anchor: Anchor,
}

/// What a price's slow average does in an epoch.
#[derive(Clone, Copy)]
pub enum Anchor {
    /// It is not kept. Early on, prices have far to travel and it would only hold them back.
    Stowed,
    Follows,
    /// In each pass the price goes back towards it, by the distance over 2 to this power.
    Pulls(usize),
}

/// The settlement in one direction.
#[derive(Clone)]
pub struct Tide {
    /// What a loss of one cent a cent adds to an arc's length: zero, or a power of two up to
    /// [`MAX_WEIGHT`].
    pub weight: usize,
    /// The passes of the flood that it begins with.
    pub first_labels: usize,
    pub rounds: usize,
}

/// The counts for one run. `journal/solver-search.md` says how they were found.
pub struct Schedule {
    /// A chain of more firms is cut loose.
    pub longest_chain: usize,
    /// Passes of [`tighten`](super::tightening::tighten).
    pub tightenings: usize,
    pub epochs: Vec<Epoch>,
    /// An even number of them.
    pub tides: Vec<Tide>,
    /// Passes of the floods that find [`islands`](super::islands).
    pub flood_passes: usize,
    /// Passes that mend the levels of a certificate.
    pub certificate_passes: usize,
    /// The tides of each further block of [`crate::Mode::UntilOptimal`], and their rounds.
    pub block_tides: usize,
    pub block_rounds: usize,
    pub sizes: Sizes,
}

/// Each epoch's `step_bits`. Its height starts at 6 and falls by 2.
const STEP_BITS: [usize; 10] = [12, 10, 8, 8, 6, 6, 4, 4, 4, 4];
/// In each epoch. Small cooperatives need no fewer, for their trade is sparse.
const PASSES: usize = 26;

/// Series of like tides: how many, their weight, first labels and rounds.
type Tides = &'static [[usize; 4]];
const TINY: Tides = &[[2, 8, 4, 2], [2, 4, 6, 2], [4, 0, 8, 6]];
const SMALL: Tides = &[[6, 8, 8, 2], [4, 4, 12, 2], [2, 2, 12, 4], [2, 0, 16, 8], [4, 0, 24, 9]];
/// Ordinary economies balance within 70 rounds. The rest is for long, thin ones, like a ring of towns.
const FULL: Tides = &[[4, 8, 12, 2], [6, 4, 32, 3], [6, 2, 40, 7], [2, 2, 48, 15], [6, 0, 56, 22]];

impl Schedule {
    /// The descent's passes, in all epochs.
    pub fn passes(&self) -> usize {
        self.epochs.last().map_or(0, |epoch| epoch.passes.end)
    }

    pub fn epoch_of(&self, pass: usize) -> Option<&Epoch> {
        self.epochs.iter().find(|epoch| epoch.passes.contains(&pass))
    }

    pub fn for_firms(firms: usize) -> Self {
        // The anchor follows the price for one epoch before the first in which it pulls.
        let (first_to_pull, tides) = match firms {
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
            passes: j * PASSES..(j + 1) * PASSES,
            anchor: match (j + 1).checked_sub(first_to_pull) {
                None => Anchor::Stowed,
                Some(0) => Anchor::Follows,
                Some(1) => Anchor::Pulls(4),
                Some(_) => Anchor::Pulls(3),
            },
        };
        let series = |&[count, weight, first_labels, rounds]: &[usize; 4]| {
            vec![Tide { weight, first_labels, rounds }; count]
        };
        Self {
            longest_chain: firms.min(32),
            // Sparse trade has long dead ends, and a small run can afford to follow them.
            tightenings: if (64..=8192).contains(&firms) { 16 } else { 4 },
            epochs: STEP_BITS.into_iter().enumerate().map(epoch).collect(),
            tides: tides.iter().flat_map(series).collect(),
            flood_passes: firms.min(64),
            certificate_passes: (2 * firms).min(253),
            block_tides: 6,
            block_rounds: (firms / 2).clamp(4, 12),
            sizes: Sizes::USUAL,
        }
    }
}
