//! How prices answer imbalances: a Jacobi step for each firm, and one for each subtree.
//!
//! The subtrees' steps are those of a hierarchical basis (Yserentant, 1986) on the spanning tree, so that a price
//! crosses any distance in one iteration. As in Rprop (Riedmiller and Braun, 1993), a step is halved when the imbalance
//! changes sign and grows, and a subtree's is doubled while its imbalance hardly shrinks, until it has been halved.
//!
//! Steps are compared by their bit lengths alone. Those are kept in unary, so a comparison is one sum of products.

use gridlock_circuit::{Bits, Int, Key, SecretState, Span, Vector};

use super::schedule::{PRICE_FRACTION, Rule, STEP_BITS};
use crate::numbers::{Shifter, at_least, at_most, low, mask, plus, wrapped};

/// A divisor is below 2 to this power. It starts below 100, and rises by at most one in an iteration.
const DIVISOR_BITS: usize = 7;
const FINE_SHIFT_BITS: usize = 3;
/// A step that is more than so many bits shorter than the longest is not doubled.
const SHRUNK_BITS: usize = 2;

/// For each firm, the state of the steps that its own price takes, or those that its whole subtree's take.
pub struct Stepper {
    /// In bits, the weight that an imbalance is divided by.
    pub divisor: Int,
    /// The longest step allowed, which is all ones.
    limit: Int,
    /// As many ones as the longest step so far would have bits under today's divisor.
    longest: Int,
    /// The direction of the last step.
    fell: Bits,
    was_halved: Bits,
    /// The last step.
    pub step: Int,
}

const PARTS: usize = 6;

impl Stepper {
    pub fn of_firms(divisor: &Int) -> Self {
        Self::new(divisor, Int::constant(divisor.span(), (1 << STEP_BITS) - 1))
    }

    /// A subtree's step is limited by the gain of its link, whose highest bit is at `gain_bits`. A leaf takes none,
    /// since it would repeat the firm's own.
    pub fn of_subtrees(rule: &Rule, divisor: &Int, gain_bits: &Int, has_child: &Bits) -> Self {
        let bits = at_most(&at_least(&plus(gain_bits, rule.limit), rule.least_limit), STEP_BITS as i32);
        Self::new(divisor, mask(&bits).when(has_child))
    }

    fn new(divisor: &Int, limit: Int) -> Self {
        let span = divisor.span();
        Self {
            divisor: low(divisor, DIVISOR_BITS),
            limit,
            longest: Int::constant(span, 0),
            fell: Bits::constant(span, false),
            was_halved: Bits::constant(span, false),
            step: Int::constant(span, 0),
        }
    }

    /// Where there are steps at all.
    pub fn is_active(&self) -> Bits {
        self.limit.bit(0)
    }

    /// The state after a step against this imbalance.
    pub fn answer(&self, rule: &Rule, may_double: bool, imbalance: &Int) -> Self {
        let Self { limit, longest, .. } = self;
        let span = imbalance.span();
        let falls = imbalance.is_negative();
        let scaled = (imbalance << (PRICE_FRACTION as i32 + rule.weight_fraction) as usize).magnitude();
        let (length, overflows) = Shifter::new(&self.divisor, FINE_SHIFT_BITS).right(&scaled, STEP_BITS);
        let ones = length.shallow_thermometer();

        let has_moved = longest.bit(0);
        let was_at_limit = is_as_long(longest, limit);
        let is_at_limit = is_as_long(&ones, limit) | &overflows;
        let is_over_limit = is_longer(&ones, limit) | &overflows;
        let is_longest = is_longer(&ones, longest) | &overflows;
        let has_turned = &falls ^ &self.fell;
        let halves = (has_moved & &has_turned) & was_at_limit.choose(&is_at_limit, &is_longest);
        let may_double = Bits::constant(span, may_double) & !&self.was_halved & self.divisor.is_nonzero();
        let persists = is_as_long(&lengthened(&ones, SHRUNK_BITS), longest);
        let doubles = may_double & !was_at_limit & !has_turned & persists & !is_at_limit;
        let stays = !(&halves ^ &doubles);
        let adapt = |value: &Int, doubled: Int| {
            Int::select([(&halves, value >> 1), (&doubles, doubled), (&stays, value.clone())])
        };

        let is_negated = &falls & self.is_active();
        let signed_limit = negated(limit, |_| is_negated.clone());
        let any_lower = reversed(&reversed(&length).shallow_thermometer());
        let signed_length = negated(&length, |place| &falls & any_lower.bit(place));
        let step = Int::choose(&is_over_limit, &signed_limit, &signed_length);
        let is_between = &is_longest ^ &is_over_limit;
        let longest = Int::select([
            (&is_over_limit, limit.clone()),
            (&is_between, ones),
            (&!is_longest, longest.clone()),
        ]);
        let divisors =
            [(&halves, 1), (&doubles, -1), (&stays, 0)].map(|(is, more)| (is, self.divisor.plus(more)));
        Self {
            divisor: low(&Int::select(divisors), DIVISOR_BITS),
            limit: limit.clone(),
            longest: low(&adapt(&longest, lengthened(&longest, 1)), STEP_BITS),
            fell: falls,
            step: wrapped(&adapt(&step, &step << 1), STEP_BITS + 1),
            was_halved: &self.was_halved | &halves,
        }
    }

    pub fn parts(&self, key: Key<Vector>) -> Vec<(Key<Vector>, Int)> {
        let Self { divisor, limit, longest, fell, was_halved, step } = self;
        let parts: [_; PARTS] = [divisor, limit, longest, &fell.into(), &was_halved.into(), step];
        parts.into_iter().enumerate().map(|(i, part)| (key.numbered(i), part.clone())).collect()
    }

    pub fn take(state: &mut SecretState, key: Key<Vector>, firms: &Span) -> Self {
        let [divisor, limit, longest, fell, was_halved, step]: [_; PARTS] =
            std::array::from_fn(|i| state.take(key.numbered(i), firms));
        // A public limit stays public, and then costs no gates.
        let limit = match limit.range().into_inner() {
            (least, most) if least == most => Int::constant(firms, most),
            _ => limit,
        };
        Self { divisor, limit, longest, fell: fell.bit(0), was_halved: was_halved.bit(0), step }
    }
}

/// Of two numbers in unary, where the second is not zero and the first is at least the second.
fn is_as_long(ones: &Int, other: &Int) -> Bits {
    let at_end = |place: usize| (other.bit(place) ^ other.bit(place + 1)) & ones.bit(place);
    Bits::parity_of(ones.span(), (0..other.bits().len()).map(at_end))
}

/// Of two numbers in unary, where the first is the greater.
fn is_longer(ones: &Int, other: &Int) -> Bits {
    is_as_long(ones, &lengthened(other, 1))
}

/// A number in unary, plus `count`.
fn lengthened(ones: &Int, count: usize) -> Int {
    Int::unsigned(&[&vec![Bits::constant(ones.span(), true); count], ones.bits()].concat())
}

/// A length as a signed step. To negate it, all bits above its lowest one are flipped: those for which `flips_above` holds
/// of the place below.
fn negated(length: &Int, flips_above: impl Fn(usize) -> Bits) -> Int {
    Int::from_fn(-1 << STEP_BITS..=(1 << STEP_BITS) - 1, |place| match place {
        0 => length.bit(0),
        _ => length.bit(place) ^ flips_above(place - 1),
    })
}

fn reversed(value: &Int) -> Int {
    Int::unsigned(&Vec::from_iter(value.bits().iter().rev().cloned()))
}
