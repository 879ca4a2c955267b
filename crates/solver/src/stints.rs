//! The step sizes of PDHG, as tables of two lengths.

use std::ops::Range;

/// The iterations between two changes of the accounts' strides.
pub const PERIOD: usize = 3;

/// PDHG at one scale.
#[derive(Clone)]
pub struct Stint {
    /// The shortest stride, as a power of two times the typical account.
    pub least: i128,
    /// By how much that is less than in the stint before.
    pub lowered: usize,
    /// An account takes at least 2 to this power strides to cross its window, unless they are the shortest.
    pub crossing_bits: usize,
    /// The longest stride is at least the largest account over 2 to this power.
    pub fall: i128,
    /// Whether residual capacities are rounded up to whole units, so that the smallest accounts take part. In
    /// the early stints a unit may be far above them, and millions of them would outweigh the large ones.
    pub rounds_up: bool,
    /// The iterations for which one measure of the preconditioners serves. It divides [`PERIOD`].
    pub measures_every: usize,
    /// The whole bits of a price, sign included. A path that is not full has prices as far apart as it is long.
    pub price_bits: usize,
    /// Iterations are numbered across all stints.
    pub iterations: Range<usize>,
    /// The constants of its iterations.
    pub periods: Vec<Period>,
}

/// The constants of three iterations.
#[derive(Clone, Copy)]
pub struct Period {
    /// An account's stride is at least the shortest times 2 to this power, if its window is wide enough.
    pub floor: usize,
    /// A flow that kept its direction doubles its stride if its gain has more than this many bits…
    pub doubles: usize,
    /// …and else keeps it, if its gain has more than this many.
    pub keeps: Option<usize>,
    /// Any other flow halves its stride so many times.
    pub halvings: usize,
    /// PDHG's extrapolation: a price takes back so many 32nds of its last stride.
    pub extrapolation: usize,
    /// A price goes so many 32nds of the way to its moving average.
    pub pull: usize,
    /// The moving average closes its distance to the price over 2 to this power.
    pub lag: usize,
}

impl Stint {
    /// An iteration's period, or the last.
    pub fn period(&self, iteration: usize) -> Period {
        self.periods[((iteration - self.iterations.start) / PERIOD).min(self.periods.len() - 1)]
    }
}

/// A stint's `least`, `crossing_bits` and `fall`. Then each period's `floor`, `doubles`, `keeps` or -1,
/// `extrapolation`, `pull`, `lag` and `halvings`.
type StintRow = ([i8; 3], &'static [[i8; 7]]);

/// Found by an evolution strategy (`journal/adaptive-steps.md`).
#[rustfmt::skip]
const STANDARD: &[StintRow] = &[
    ([-5, 1, 0], &[[9, 5, 4, 1, 2, 3, 2], [8, 4, 4, 1, 1, 3, 3], [8, 3, 3, 1, 1, 3, 2], [7, 3, 3, 1, 0, 3, 3],
        [6, 2, 2, 1, 0, 3, 2], [6, 1, 1, 1, 0, 3, 2], [5, 1, 1, 1, 0, 3, 2]]),
    ([-7, 1, 2], &[[7, 0, 0, 2, 0, 3, 2], [6, 0, 0, 2, 0, 3, 2], [6, 0, -1, 2, 0, 3, 2], [6, 0, -1, 2, 0, 3, 1],
        [5, 0, -1, 3, 0, 3, 2], [5, 0, -1, 3, 0, 3, 1], [5, 0, -1, 3, 0, 3, 1]]),
    ([-9, 1, 4], &[[6, 0, -1, 3, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1],
        [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 4, 0, 3, 1], [5, 0, -1, 5, 0, 3, 1]]),
    ([-11, 1, 7], &[[6, 0, -1, 5, 0, 3, 1], [6, 0, -1, 5, 0, 3, 1], [6, 0, -1, 5, 0, 3, 1], [6, 0, -1, 6, 0, 3, 1],
        [5, 0, -1, 6, 0, 3, 1], [5, 0, -1, 6, 0, 3, 1], [5, 0, -1, 6, 0, 3, 1]]),
    ([-13, 1, 10], &[[7, 0, -1, 6, 0, 3, 1], [7, 0, -1, 6, 0, 4, 1], [6, 0, -1, 6, 0, 4, 1], [6, 0, -1, 6, 0, 4, 1],
        [5, 0, -1, 6, 0, 4, 1], [4, 0, -1, 6, 1, 5, 1], [3, 0, -1, 6, 1, 5, 1]]),
    ([-15, 0, 14], &[[5, 0, -1, 6, 1, 5, 1], [4, 0, -1, 6, 2, 5, 1], [4, 0, -1, 7, 2, 5, 1], [4, 1, -1, 7, 2, 6, 1],
        [4, 1, -1, 7, 3, 6, 1], [3, 2, -1, 7, 3, 6, 1], [3, 3, -1, 7, 3, 6, 1]]),
    ([-17, 0, 18], &[[5, 3, -1, 7, 4, 6, 1], [4, 4, -1, 7, 4, 6, 1], [3, 4, 0, 7, 4, 6, 1], [2, 5, 0, 7, 5, 6, 1],
        [1, 5, 0, 7, 5, 6, 1], [0, 6, 1, 7, 5, 6, 1], [0, 6, 1, 7, 6, 6, 1]]),
];

/// Seven stints of so many periods. With seven, they lose a few millionths on a market.
pub fn standard(periods: usize) -> Vec<Stint> {
    stints(STANDARD, periods, 4)
}

/// The standard stints and two more, so that the last are finer. Each has so many periods.
pub fn long(periods: usize) -> Vec<Stint> {
    let finer = |row: usize, bits: i8| {
        let ([least, crossing_bits, fall], constants) = STANDARD[row];
        ([least - bits, crossing_bits, fall + bits], constants)
    };
    stints(&[&STANDARD[..5], &[finer(4, 2), finer(4, 4), finer(5, 4), finer(6, 4)]].concat(), periods, 6)
}

/// Stretches every row to `length` periods. The first few stints round down.
fn stints(rows: &[StintRow], length: usize, rounding_down: usize) -> Vec<Stint> {
    let period = |&[floor, doubles, keeps, extrapolation, pull, lag, halvings]: &[i8; 7]| Period {
        floor: floor as usize,
        doubles: doubles as usize,
        keeps: keeps.try_into().ok(),
        halvings: halvings as usize,
        extrapolation: extrapolation as usize,
        pull: pull as usize,
        lag: lag as usize,
    };
    let mut stints: Vec<Stint> = Vec::new();
    for &([least, crossing_bits, fall], periods) in rows {
        let (least, start) = (i128::from(least), stints.last().map_or(0, |last| last.iterations.end));
        stints.push(Stint {
            least,
            lowered: stints.last().map_or(0, |last| (last.least - least) as usize),
            crossing_bits: crossing_bits as usize,
            fall: fall.into(),
            rounds_up: stints.len() >= rounding_down,
            measures_every: 1,
            price_bits: 6,
            iterations: start..start + PERIOD * length,
            periods: (0..length)
                .map(|i| period(&periods[(2 * i + 1) * periods.len() / (2 * length)]))
                .collect(),
        });
    }
    stints
}
