//! How prices answer imbalances: a Jacobi step for each firm and one for each subtree, with momentum (Polyak, 1964).
//!
//! The subtrees' steps are those of a hierarchical basis (Yserentant, 1986) on the spanning tree, so that a price
//! crosses any distance in one iteration. As in Rprop (Riedmiller and Braun, 1993), a step is halved when the
//! imbalance changes sign and grows, and a subtree's is doubled while its imbalance hardly shrinks, until it has been halved.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Span, Vector};
use gridlock_graph::Graph;

use super::schedule::{LEAST_STEP_BITS, PRICE_BITS, PRICE_FRACTION, Pace, Rule, STEP_BITS, WEIGHT_FRACTION};
use crate::numbers::{Shifter, at_least, at_most, complemented_when, low, mask, plus, wrapped};

/// A divisor is below 2 to this power. It starts below 90, and rises by at most one in an iteration.
const DIVISOR_BITS: usize = 7;
const FINE_SHIFT_BITS: usize = 3;
/// Momentum is at most seven eighths, so a velocity is at most eight steps, either way.
const VELOCITY_BITS: usize = STEP_BITS + 4;
/// The longest step is doubled only while it is at most four times the limit.
const LONGEST_BITS: usize = STEP_BITS + 3;

/// Each payable's gain: 1, plus its creditor's price, less its debtor's. That is its reduced cost, negated.
pub fn gains(machine: &mut Machine, graph: &Graph, prices: &Int) -> Result<Int, Abort> {
    let less_one = wrapped(&prices.plus(-(1 << PRICE_FRACTION)), PRICE_BITS);
    let gain = graph.of_creditors(machine, prices)? - graph.accounts(Payable).spread(&less_one);
    Ok(wrapped(&gain, PRICE_BITS))
}

/// The prices, with some eighths of their change since `earlier` repeated.
pub fn extrapolate(rule: &Rule, prices: &Int, earlier: &Int) -> Int {
    let change = wrapped(&(prices - earlier), PRICE_BITS);
    wrapped(&(prices + (&times(&change, rule.lead) >> 3)), PRICE_BITS)
}

/// For each firm, the state of the steps that its own price takes, or those that its whole subtree's take.
pub struct Stepper {
    /// In bits, the weight that an imbalance is divided by.
    divisor: Int,
    /// The longest step allowed, which is all ones.
    limit: Int,
    /// The length of the longest step so far, under today's divisor, and the direction of the last.
    longest: Int,
    fell: Bits,
    may_double: Bits,
    /// The last move.
    pub velocity: Int,
}

const STEPPER_PARTS: usize = 6;

impl Stepper {
    pub fn of_firms(divisor: &Int) -> Self {
        Self::new(divisor, Int::constant(divisor.span(), (1 << STEP_BITS) - 1))
    }

    /// A subtree's step is limited by the gain of its link, whose highest bit is at `gain_bits`. A leaf takes none,
    /// since it would repeat the firm's own.
    pub fn of_subtrees(rule: &Rule, divisor: &Int, gain_bits: &Int, has_child: &Bits) -> Self {
        let bits = at_most(&at_least(&plus(gain_bits, rule.limit), LEAST_STEP_BITS as i32), STEP_BITS as i32);
        Self::new(divisor, mask(&bits).when(has_child))
    }

    fn new(divisor: &Int, limit: Int) -> Self {
        let span = divisor.span();
        Self {
            divisor: low(divisor, DIVISOR_BITS),
            limit,
            longest: Int::constant(span, 0),
            fell: Bits::constant(span, false),
            may_double: Bits::constant(span, true),
            velocity: Int::constant(span, 0),
        }
    }

    /// The state after a step against this imbalance.
    pub fn step(&self, pace: Pace, imbalance: &Int) -> Self {
        let span = imbalance.span();
        let falls = imbalance.is_negative();
        let scaled = (imbalance << (PRICE_FRACTION + WEIGHT_FRACTION)).magnitude();
        let (quotient, overflows) = Shifter::new(&self.divisor, FINE_SHIFT_BITS).right(&scaled, STEP_BITS);
        let length = self.limited(&quotient, overflows);

        let has_moved = self.longest.is_nonzero();
        let has_turned = &falls ^ &self.fell;
        let is_longest = !length.is_below(&self.longest);
        let halves = &has_moved & &has_turned & &is_longest;
        let doubles = match pace.may_double {
            true => {
                let may = &self.may_double & has_moved & self.divisor.is_nonzero();
                may & !has_turned & !(&length << 2).is_below(&self.longest)
            }
            false => Bits::constant(span, false),
        };
        let stays = !(&halves ^ &doubles);
        let adapt = |value: &Int, doubled: Int| {
            Int::select([(&halves, value >> 1), (&doubles, doubled), (&stays, value.clone())])
        };

        let doubled = self.limited(&(&length << 1), Bits::constant(span, false));
        let adapted = &adapt(&length, doubled) >> usize::from(pace.is_gentle);
        let velocity = self.kept_velocity(pace).add_with_carry(&complemented_when(&adapted, &falls), &falls);
        let longest = Int::choose(&is_longest, &length, &self.longest);
        Self {
            divisor: low(&(&self.divisor + Int::from(&halves) - Int::from(&doubles)), DIVISOR_BITS),
            limit: self.limit.clone(),
            longest: low(&adapt(&longest, &longest << 1), LONGEST_BITS),
            fell: falls,
            may_double: &self.may_double & !halves,
            velocity: wrapped(&velocity, VELOCITY_BITS),
        }
    }

    /// The lesser of a length and the limit. Where it `overflows`, it is the limit.
    fn limited(&self, length: &Int, overflows: Bits) -> Int {
        let beyond = (0..length.bits().len()).map(|i| length.bit(i) & !self.limit.bit(i));
        let is_long = Bits::any(length.span(), &Vec::from_iter(beyond.chain([overflows])));
        low(&Int::choose(&is_long, &self.limit, length), STEP_BITS)
    }

    /// The part of the last move that is repeated, rounded towards zero.
    fn kept_velocity(&self, pace: Pace) -> Int {
        let rounding = Int::constant(self.velocity.span(), 7).when(&self.velocity.is_negative());
        &(times(&self.velocity, pace.momentum) + rounding) >> 3
    }

    pub fn parts(&self, key: Key<Vector>) -> Vec<(Key<Vector>, Int)> {
        let Self { divisor, limit, longest, fell, may_double, velocity } = self;
        let parts: [_; STEPPER_PARTS] = [divisor, limit, longest, &fell.into(), &may_double.into(), velocity];
        parts.into_iter().enumerate().map(|(i, part)| (key.numbered(i), part.clone())).collect()
    }

    pub fn take(state: &mut SecretState, key: Key<Vector>, firms: &Span) -> Self {
        let [divisor, limit, longest, fell, may_double, velocity]: [_; STEPPER_PARTS] =
            std::array::from_fn(|i| state.take(key.numbered(i), firms));
        // A public limit stays public, and then costs no gates.
        let limit = match limit.range().into_inner() {
            (least, most) if least == most => Int::constant(firms, most),
            _ => limit,
        };
        Self { divisor, limit, longest, fell: fell.bit(0), may_double: may_double.bit(0), velocity }
    }
}

/// The product with a public number from 0 to 7.
fn times(value: &Int, factor: i32) -> Int {
    match factor {
        7 => (value << 3) - value,
        _ => value.times(&Int::constant(value.span(), factor.into())),
    }
}
