//! The step sizes of [PDHG](crate::pdhg), as tables of three lengths.

use std::ops::Range;

/// The iterations between two changes of the accounts' steps.
pub const PERIOD: usize = 3;

/// PDHG at one scale.
#[derive(Clone)]
pub struct Epoch {
    /// The shortest step, as a power of two times the typical account.
    pub least: i128,
    /// By how much that is less than in the epoch before.
    pub lowered: usize,
    /// An account takes at least 2 to this power steps to cross its window, unless they are the shortest.
    pub stride_bits: usize,
    /// The longest step is at least the largest account over 2 to this power.
    pub fall: i128,
    /// Iterations are numbered across all epochs.
    pub iterations: Range<usize>,
    /// The constants of its iterations.
    pub periods: Vec<Period>,
}

/// The constants of three iterations.
#[derive(Clone, Copy)]
pub struct Period {
    /// An account's step is at least the shortest times 2 to this power, if its window is wide enough.
    pub floor: usize,
    /// A flow that kept its direction doubles its step if its gain has more than this many bits…
    pub doubles: usize,
    /// …and else keeps it, if its gain has more than this many.
    pub keeps: Option<usize>,
    /// Any other flow halves its step so many times.
    pub halvings: usize,
    /// PDHG's extrapolation: a price takes back so many 32nds of its last step.
    pub extrapolation: usize,
    /// A price goes so many 32nds of the way to its moving average.
    pub pull: usize,
    /// The moving average closes its distance to the price over 2 to this power.
    pub lag: usize,
}

impl Epoch {
    /// An iteration's period, or the last.
    pub fn period(&self, iteration: usize) -> Period {
        self.periods[((iteration - self.iterations.start) / PERIOD).min(self.periods.len() - 1)]
    }
}

/// An epoch's `least`, `stride_bits` and `fall`. Then each period's `floor`, `doubles`, `keeps` or -1,
/// `extrapolation`, `pull`, `lag` and `halvings`.
type EpochRow = ([i8; 3], &'static [[i8; 7]]);

/// Found by an evolution strategy (`journal/adaptive-steps.md`).
#[rustfmt::skip]
const STANDARD: &[EpochRow] = &[
    ([-5, 1, 1], &[[9, 5, 4, 1, 2, 3, 2], [8, 4, 4, 1, 1, 3, 3], [8, 3, 3, 1, 1, 3, 2], [7, 3, 3, 1, 0, 3, 3],
        [6, 2, 2, 1, 0, 3, 2], [6, 1, 1, 1, 0, 3, 2], [5, 1, 1, 1, 0, 3, 2]]),
    ([-7, 1, 4], &[[7, 0, 0, 2, 0, 3, 2], [6, 0, 0, 2, 0, 3, 2], [6, 0, -1, 2, 0, 3, 2], [6, 0, -1, 2, 0, 3, 1],
        [5, 0, -1, 3, 0, 3, 2], [5, 0, -1, 3, 0, 3, 1], [5, 0, -1, 3, 0, 3, 1]]),
    ([-8, 1, 7], &[[6, 0, -1, 3, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1],
        [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 5, 0, 3, 1]]),
    ([-9, 1, 10], &[[6, 0, -1, 5, 0, 3, 1], [6, 0, -1, 5, 0, 3, 1], [6, 0, -1, 5, 0, 3, 1], [6, 0, -1, 6, 0, 3, 1],
        [5, 0, -1, 6, 0, 3, 1], [5, 0, -1, 6, 0, 3, 1], [5, 0, -1, 6, 0, 3, 1]]),
    ([-12, 1, 13], &[[7, 0, -1, 6, 0, 3, 1], [7, 0, -1, 6, 0, 4, 1], [6, 0, -1, 6, 0, 4, 1], [6, 0, -1, 6, 0, 4, 1],
        [5, 0, -1, 6, 0, 4, 1], [4, 0, -1, 6, 1, 5, 1], [3, 0, -1, 6, 1, 5, 1]]),
    ([-14, 0, 16], &[[5, 0, -1, 6, 1, 5, 1], [4, 0, -1, 6, 2, 5, 1], [4, 0, -1, 7, 2, 5, 1], [4, 1, -1, 7, 2, 6, 1],
        [4, 1, -1, 7, 3, 6, 1], [3, 2, -1, 7, 3, 6, 1], [3, 3, -1, 7, 3, 6, 1]]),
    ([-16, 0, 19], &[[5, 3, -1, 7, 4, 6, 1], [4, 4, -1, 7, 4, 6, 1], [3, 4, 0, 7, 4, 6, 1], [2, 5, 0, 7, 5, 6, 1],
        [1, 5, 0, 7, 5, 6, 1], [0, 6, 1, 7, 5, 6, 1], [0, 6, 1, 7, 6, 6, 1]]),
];

/// The same search, for cells of up to a few thousand firms.
#[rustfmt::skip]
const SHORT: &[EpochRow] = &[
    ([-7, 2, 0], &[[8, 4, 6, 4, 0, 4, 1], [8, 4, 6, 4, 0, 4, 1], [7, 3, 5, 4, 0, 4, 1], [7, 3, 4, 4, 0, 4, 1]]),
    ([-9, 1, 2], &[[8, 2, 3, 3, 0, 4, 1], [7, 2, 2, 3, 0, 4, 1], [6, 2, 2, 3, 0, 4, 1], [5, 1, 1, 3, 0, 4, 1]]),
    ([-11, 1, 5], &[[7, 1, 0, 3, 0, 4, 1], [6, 1, 0, 3, 0, 4, 1], [5, 1, 0, 3, 0, 4, 1], [3, 1, 0, 3, 0, 4, 1]]),
    ([-13, 0, 8], &[[7, 1, 0, 4, 0, 4, 1], [6, 1, 0, 4, 0, 4, 1], [5, 2, -1, 4, 0, 4, 1], [4, 2, -1, 4, 0, 4, 1]]),
    ([-13, 1, 14], &[[6, 2, -1, 4, 0, 4, 1], [5, 2, -1, 4, 1, 5, 1], [5, 3, -1, 5, 2, 6, 1], [4, 3, 0, 5, 3, 6, 1]]),
    ([-14, 2, 20], &[[4, 3, 0, 5, 4, 7, 1], [4, 4, 0, 5, 4, 7, 1], [4, 4, 0, 5, 5, 7, 1], [4, 4, 0, 5, 6, 7, 1]]),
];

/// 72 iterations, which lose about 1e-3.
pub fn short() -> Vec<Epoch> {
    epochs(SHORT, 4)
}

/// 147 iterations, which lose a few millionths on a market.
pub fn standard() -> Vec<Epoch> {
    epochs(STANDARD, 7)
}

/// 297 iterations. The standard epochs are longer, and two more before the last two make those finer.
pub fn long() -> Vec<Epoch> {
    let finer = |row: usize, bits: i8| {
        let ([least, stride_bits, fall], periods) = STANDARD[row];
        ([least - bits, stride_bits, fall + bits], periods)
    };
    epochs(&[&STANDARD[..5], &[finer(4, 2), finer(4, 4), finer(5, 4), finer(6, 4)]].concat(), 11)
}

/// Stretches every row to so many periods.
fn epochs(rows: &[EpochRow], length: usize) -> Vec<Epoch> {
    let period = |&[floor, doubles, keeps, extrapolation, pull, lag, halvings]: &[i8; 7]| Period {
        floor: floor as usize,
        doubles: doubles as usize,
        keeps: keeps.try_into().ok(),
        halvings: halvings as usize,
        extrapolation: extrapolation as usize,
        pull: pull as usize,
        lag: lag as usize,
    };
    let mut epochs: Vec<Epoch> = Vec::new();
    for &([least, stride_bits, fall], periods) in rows {
        let (least, start) = (i128::from(least), epochs.last().map_or(0, |last| last.iterations.end));
        epochs.push(Epoch {
            least,
            lowered: epochs.last().map_or(0, |last| (last.least - least) as usize),
            stride_bits: stride_bits as usize,
            fall: fall.into(),
            iterations: start..start + PERIOD * length,
            periods: (0..length)
                .map(|i| period(&periods[(2 * i + 1) * periods.len() / (2 * length)]))
                .collect(),
        });
    }
    epochs
}
