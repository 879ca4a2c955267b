//! The public counts of a descent, and the constants of each of its steps.
//!
//! Everything is an integer, so that all servers compute the same circuit.

use super::tuning::{Curve, LARGE, SMALL, Tuning};
use crate::Census;

/// Fraction bits of a flow. The unit is public, so that no book can change another firm's.
pub const FLOW_FRACTION: usize = 4;
/// An account counts up to this many bits of cents, which is 8,192 of the largest invoices.
pub const CAPACITY_BITS: usize = 53;
/// Fraction bits of a price or a gain.
pub const PRICE_FRACTION: usize = 12;
/// The bits of a price or a gain, its sign included. Prices wrap around, so only their differences mean anything.
pub const PRICE_BITS: usize = 28;
/// A weight of `w` moves 2^(`w` − this) units of flow for a gain of 1.
pub const WEIGHT_FRACTION: usize = 8;
/// The greatest weight. Only an account with no capacity has weight 0.
pub const HEAVIEST: i32 = 63;
/// The bits of a trial room, in its account's unit.
pub const TRIAL_BITS: usize = 13;
/// An account's unit is 2 to a multiple of this.
pub const DIGIT_BITS: usize = 4;
/// The bits of a step of a price, without its sign.
pub const STEP_BITS: usize = PRICE_FRACTION + 7;
/// The limit on a subtree's step has at least this many bits.
pub const LEAST_STEP_BITS: usize = 2;
/// A firm's total weight leaves out accounts that are this many bits lighter than its heaviest.
pub const SUMMED_WEIGHTS: usize = 16;

/// The logarithm of a room, just under 4 cents, that is small enough for a [`Snap`] at any scale.
pub const SNAPPED_ROOM: i32 = 4 * (FLOW_FRACTION as i32 + 2) - 1;

/// In an iteration, a firm costs as many gates as this many accounts.
const ACCOUNTS_A_FIRM: usize = 5;
/// A stage has about this many iterations of an account, which is 3e9 gates, and at least one of all.
const WORK_OF_A_STAGE: usize = 8_000_000;

/// The bits of an imbalance, its sign included, if those of a flow hold the whole of the largest book.
///
/// So a firm's wraps around only beyond 2^56 cents, and a subtree's at eight times what one book can hold. Then only
/// that firm's or subtree's own step is wrong, since the sums above it still cancel.
pub fn sum_bits(flow_bits: usize) -> usize {
    flow_bits + 4
}

/// How long a descent runs.
#[derive(Clone, Debug)]
pub struct DescentSchedule {
    /// Newton steps. There are at least two.
    pub steps: usize,
    /// Iterations in each step. There are at least two.
    pub iterations: usize,
    /// The most iterations between two checkpoints.
    pub iterations_a_stage: usize,
    /// The next step's tree is mended beside this many last iterations, from the weights that they predict.
    pub iterations_beside_mend: usize,
    /// Rounds of Borůvka's method for the first tree.
    pub first_rounds: usize,
    /// The same for each later one.
    pub rounds: usize,
    /// The random sums from which a subtree's stiffness is estimated.
    pub samples: usize,
    /// Passes that bound each account by the largest ones before and after it, for the starting point.
    pub tightenings: usize,
    pub(super) tuning: Tuning,
}

/// The constants of the starting point. All are logarithms in quarters of a bit.
pub struct Start {
    /// What a bound has beyond the knee is shifted right by `squeeze` bits, so that giant debts start far from full.
    pub knee: i32,
    pub squeeze: usize,
    /// How far a flow starts below its bound.
    pub below_bound: i32,
    /// Every account's slack.
    pub slack: i32,
}

/// The constants of one Newton step. Logarithms are in quarters of a bit, unless they are said to be in bits.
pub struct Rule {
    pub iterations: usize,
    /// The barrier parameter μ, over an account's scale.
    pub barrier: i32,
    /// A scale is at least this, falls by at most that, and is this far over the rooms at its firms.
    pub least_scale: i32,
    pub scale_fall: i32,
    pub scale_over: i32,
    /// A slack is at least this, and falls by at most that.
    pub least_slack: i32,
    pub slack_fall: i32,
    /// A gain that leads away from the nearer bound counts for this much less slack.
    pub inward: i32,
    /// A weight is this much more than room over slack.
    pub boost: i32,
    /// The barrier's pull is at most this, and at most that over the slack.
    pub most_pull: i32,
    pub pull_over_slack: i32,
    /// In bits, how far a room may shrink, and how far it may grow.
    pub keep: usize,
    pub growth: usize,
    /// In bits, the most that any room can have grown to by the end of the step. Early steps need only narrow sums.
    pub most_reach: i32,
    pub snap: Option<Snap>,
    /// How much longer than a Jacobi step a firm's step is, and a subtree's.
    pub firm_gain: i32,
    pub subtree_gain: i32,
    /// In bits, a subtree's longest step over its link's gain.
    pub limit: i32,
    /// The step begins by repeating this many eighths of the last one's change of prices.
    pub lead: i32,
    /// In bits, how much heavier an account must be to replace a link.
    pub weak: u32,
    momentum: i32,
    ramp: i32,
    firm_momentum: i32,
}

/// In the last steps an account goes right to its bound, if it is clear that it belongs there.
#[derive(Clone, Copy)]
pub struct Snap {
    /// Its gain leads there, and its highest bit has at least this place.
    pub gain_bits: usize,
    /// Its room is at least this far below its scale.
    pub room: i32,
}

/// How the prices of firms, or of subtrees, move in one iteration.
#[derive(Clone, Copy)]
pub struct Pace {
    /// The eighths of the last move that are repeated.
    pub momentum: i32,
    /// Whether the step counts half.
    pub is_gentle: bool,
    pub may_double: bool,
}

impl DescentSchedule {
    /// The schedule for a night of this size. No count falls as the night grows.
    pub fn for_census(census: Census) -> Self {
        let (steps, iterations, rounds, tuning) = match census.firms {
            0..=16 => (14, 5, 2, SMALL),
            17..=128 => (17, 6, 2, SMALL),
            129..=512 => (28, 9, 3, LARGE),
            _ => (32, 11, 3, LARGE),
        };
        let weight = census.accounts + ACCOUNTS_A_FIRM * census.firms;
        Self {
            steps,
            iterations,
            iterations_a_stage: (WORK_OF_A_STAGE / weight.max(1)).max(1),
            iterations_beside_mend: rounds + 1,
            first_rounds: census.firms.max(8).ilog2().min(9) as usize,
            rounds,
            samples: 4,
            tightenings: 4,
            tuning,
        }
    }

    /// The iterations of all steps together.
    pub fn total_iterations(&self) -> usize {
        self.steps * self.iterations
    }

    /// After how many of its iterations a step predicts the next one's weights.
    pub(super) fn prediction(&self, step: usize) -> Option<usize> {
        let beside = self.iterations_beside_mend;
        (step + 1 < self.steps).then(|| self.iterations.saturating_sub(beside).max(1))
    }

    pub(super) fn start(&self) -> Start {
        Start {
            knee: quarters(self.tuning.knee) + 4 * FLOW_FRACTION as i32,
            squeeze: self.tuning.squeeze,
            below_bound: quarters(self.tuning.below_bound),
            slack: quarters(self.tuning.first_slack),
        }
    }

    pub(super) fn rule(&self, step: usize) -> Rule {
        let tuning = &self.tuning;
        let at = |curve: Curve| self.interpolate(curve, step);
        let steps_left = self.steps - 1 - step;
        Rule {
            iterations: self.iterations,
            barrier: quarters(at(tuning.barrier)),
            least_scale: quarters(at(tuning.least_scale)),
            scale_fall: quarters(at(tuning.scale_fall)),
            scale_over: quarters(at(tuning.scale_over)),
            least_slack: quarters(at(tuning.least_slack)),
            slack_fall: quarters(at(tuning.slack_fall)),
            inward: quarters(at(tuning.inward)),
            boost: quarters(at(tuning.boost)),
            most_pull: quarters(at(tuning.most_pull)),
            pull_over_slack: quarters(at(tuning.pull_over_slack)),
            // The last step may go all the way to the bounds.
            keep: if steps_left == 0 { 20 } else { whole(at(tuning.keep) + dither(step)).max(1) as usize },
            growth: self.growth(step),
            most_reach: self.start().most_bits()
                + (0..=step).map(|step| self.growth(step) as i32).sum::<i32>(),
            snap: (tuning.snap_room.get(steps_left)).map(|&room| Snap {
                gain_bits: (PRICE_FRACTION as i32 + whole(tuning.snap_gain)) as usize,
                room: quarters(room),
            }),
            firm_gain: quarters(at(tuning.firm_gain)),
            subtree_gain: quarters(at(tuning.subtree_gain)),
            limit: whole(at(tuning.limit)),
            lead: whole(at(tuning.lead)).max(0),
            weak: whole(at(tuning.weak)).max(1) as u32,
            momentum: at(tuning.momentum),
            ramp: at(tuning.ramp),
            firm_momentum: at(tuning.firm_momentum),
        }
    }

    /// The last steps trade growth for precision.
    fn growth(&self, step: usize) -> usize {
        let growth = whole(self.interpolate(self.tuning.growth, step) + dither(step)).clamp(2, 7) as usize;
        growth.min(self.steps + 1 - step)
    }

    fn interpolate(&self, curve: Curve, step: usize) -> i32 {
        let last = self.steps - 1;
        let corner = (3 * step / last).min(2);
        let beyond = (3 * step - corner * last) as i32;
        curve[corner] + (curve[corner + 1] - curve[corner]) * beyond / last as i32
    }
}

impl Start {
    /// No flow starts above 2 to this power.
    fn most_bits(&self) -> i32 {
        let most = 4 * (CAPACITY_BITS + FLOW_FRACTION) as i32;
        (self.knee + ((most - self.knee) >> self.squeeze) + 2 - self.below_bound) / 4
    }
}

impl Rule {
    /// No account's gain is shifted right by less than this to give its move.
    pub fn least_shift(&self) -> i32 {
        let most_room_bits = (TRIAL_BITS - self.growth) as i32;
        PRICE_FRACTION as i32 - most_room_bits - (self.boost - self.least_slack + 3).div_euclid(4)
    }

    pub fn of_firms(&self, iteration: usize) -> Pace {
        let momentum = self.momentum(iteration, self.firm_momentum);
        Pace { momentum, is_gentle: iteration == 0, may_double: false }
    }

    pub fn of_subtrees(&self, iteration: usize) -> Pace {
        let momentum = self.momentum(iteration, 0);
        Pace { momentum, is_gentle: false, may_double: iteration + 2 < self.iterations }
    }

    fn momentum(&self, iteration: usize, extra: i32) -> i32 {
        let ramp = self.ramp * iteration as i32 / (self.iterations as i32 - 1) - self.ramp / 2;
        whole(8 * (self.momentum + ramp + extra)).clamp(0, 7)
    }
}

/// From −50 to 49 hundredths. The golden ratio spreads the steps that round up evenly among those that round down.
fn dither(step: usize) -> i32 {
    (step * 618 % 1000) as i32 / 10 - 50
}

fn whole(hundredths: i32) -> i32 {
    (hundredths + 50).div_euclid(100)
}

fn quarters(hundredths: i32) -> i32 {
    whole(4 * hundredths)
}
