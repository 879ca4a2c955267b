//! The firms' half of an iteration: a Newton step on each price.
//!
//! The loop runs near its limit of stability, so no constant here is free to change
//! (`journal/adaptive-steps.md`).

use gridlock_circuit::{Bits, Entry, Int, Key, SecretState, Span, Vector};

use super::{LEAST_STRIDE_BITS, PRICE_FRACTION};
use crate::stints::{PERIOD, Period, Stint};

/// What each firm keeps from one iteration to the next.
pub struct Prices {
    pub price: Int,
    /// By how much the last Newton step lowered it.
    stride: Int,
    /// A moving average of the price. Late stints pull towards it, which damps slow oscillations.
    average: Int,
    preconditioner: Int,
    /// The bitwise OR of recent preconditioners, so that the stride does not leap when accounts hit their
    /// bounds. All but the last two halve in each period.
    memory: Int,
    /// What follows from those two, once it has been needed.
    divisor: Option<Divisor>,
}

impl Prices {
    pub fn new(price: Int) -> Self {
        let zero = || Int::constant(price.span(), 0);
        Self {
            price: price.clone(),
            stride: zero(),
            average: price.clone(),
            preconditioner: zero(),
            memory: zero(),
            divisor: None,
        }
    }

    /// Takes a new preconditioner. The first of a stint is in a new unit, and so starts the memory afresh.
    pub fn precondition(&mut self, preconditioner: Int, stint: &Stint, iteration: usize) {
        let halvings = usize::from(iteration.is_multiple_of(PERIOD));
        let earlier = |i: usize| match iteration == stint.iterations.start {
            true => Bits::constant(preconditioner.span(), false),
            false => self.memory.bit(i + halvings) | self.preconditioner.bit(i),
        };
        self.memory = Int::from_fn(preconditioner.range(), |i| preconditioner.bit(i) | earlier(i));
        (self.preconditioner, self.divisor) = (preconditioner, None);
    }

    pub fn iterate(&mut self, stint: &Stint, iteration: usize, imbalance: &Int) {
        let bits = stint.price_bits + PRICE_FRACTION;
        let extrapolated = self.extrapolate(stint.period(iteration), bits);
        let divisor = self.divisor.get_or_insert_with(|| Divisor::new(&self.preconditioner, &self.memory));
        self.stride = divisor.newton_stride(imbalance);
        self.price = wrapped(&(extrapolated - &self.stride), bits);
    }

    /// Where the price would go without a new stride. None of this waits for the accounts.
    fn extrapolate(&mut self, period: Period, bits: usize) -> Int {
        let plus_32nds = |sum: Int, value: &Int, count: usize| {
            (0..5).filter(|bit| count >> bit & 1 == 1).fold(sum, |sum, bit| sum.plus_rounded(value, 5 - bit))
        };
        self.average = wrapped(&self.average.plus_rounded(&(&self.price - &self.average), period.lag), bits);
        let price = plus_32nds(self.price.clone(), &self.stride, period.extrapolation);
        let price = plus_32nds(price, &(&self.average - &self.price), period.pull);

        // Stop 1 short of either end of the range, so that no stride can wrap around.
        let (price, sign) = (wrapped(&price, bits), price.bit(bits - 1));
        let inward: Vec<Bits> = (PRICE_FRACTION..bits - 1).map(|i| !price.bit(i) ^ &sign).collect();
        let is_inside = Bits::any(price.span(), &inward);
        Int::from_fn(price.range(), |i| match i < PRICE_FRACTION {
            true => is_inside.choose(&price.bit(i), &sign),
            false => price.bit(i),
        })
    }

    pub fn load(state: &mut SecretState, firms: &Span) -> Self {
        let [price, stride, average, preconditioner, memory] = PARTS.map(|key| state.get(key, firms));
        Self { price, stride, average, preconditioner, memory, divisor: None }
    }

    /// Forgets all but the prices.
    pub fn retire(state: &mut SecretState) {
        [STRIDE, AVERAGE, PRECONDITIONER, MEMORY].into_iter().for_each(|key| state.remove(key));
    }

    pub fn parts(&self) -> Vec<Entry<'_>> {
        PARTS
            .into_iter()
            .zip([&self.price, &self.stride, &self.average, &self.preconditioner, &self.memory])
            .map(|(key, value)| key.with(value))
            .collect()
    }
}

pub const PRICE: Key<Vector> = Key::new("descent: prices");
const STRIDE: Key<Vector> = Key::new("descent: price steps");
const AVERAGE: Key<Vector> = Key::new("descent: anchors");
const PRECONDITIONER: Key<Vector> = Key::new("descent: preconditioners");
const MEMORY: Key<Vector> = Key::new("descent: memories");
const PARTS: [Key<Vector>; 5] = [PRICE, STRIDE, AVERAGE, PRECONDITIONER, MEMORY];

/// A preconditioner in floating point. If the memory has more bits, its highest bit stands in for the preconditioner.
struct Divisor {
    /// A number with as many bits as the exponent says, and the exponent, one-hot.
    half: Int,
    exponent: Vec<Bits>,
    /// The two bits after the leading one, one-hot.
    mantissa: Vec<Bits>,
}

impl Divisor {
    fn new(preconditioner: &Int, memory: &Int) -> Self {
        let always = Bits::constant(memory.span(), true);
        let half = memory >> 1;
        let exponent = half.prompt_thermometer().readings(&always);
        let leading = scaled(&exponent, &(preconditioner << 2), 3);
        Self { half, exponent, mantissa: leading.assume_range(0..=3).when(&leading.bit(2)).one_hot(&always) }
    }

    /// The imbalance over the preconditioner, times about 1.6, and at most 3/4 either way.
    fn newton_stride(&self, imbalance: &Int) -> Int {
        // The quotient is cut off at a half. It has one more fraction bit than a price, to round by. A number's
        // highest bit that differs from the next gives its size, without waiting for its sign.
        let halves = imbalance >> (LEAST_STRIDE_BITS - 1);
        let size = |i: usize| halves.bit(i) ^ halves.bit(i + 1);
        // One number has more bits than another if it is the greater even without the bits that both have.
        let own_bits = Int::from_fn(0..=*halves.range().end(), |i| size(i) & !self.half.bit(i));
        let (too_large, sign) = (self.half.is_below(&own_bits), imbalance.is_negative());
        let fraction = imbalance << (PRICE_FRACTION + 1 - LEAST_STRIDE_BITS);
        let fraction = scaled(&self.exponent, &fraction, PRICE_FRACTION);
        let quotient =
            Int::from_fn(-1 << PRICE_FRACTION..=(1 << PRICE_FRACTION) - 1, |i| match i < PRICE_FRACTION {
                true => too_large.choose(&!&sign, &fraction.bit(i)),
                false => sign.clone(),
            });

        // Dividing by a power of two alone would let some firms oscillate while others crawl. So the mantissa
        // chooses a factor of 3/2, 5/4, 1 or 3/4.
        let (cases, quarter) = (&self.mantissa, &quotient >> 2);
        let extra = Int::select([(&cases[0], &quotient >> 1), (&cases[3], -&quarter), (&cases[1], quarter)]);
        &quotient.add_with_carry(&extra, &Bits::constant(sign.span(), true)) >> 1
    }
}

/// The low `bits` of a value over 2 to a power, which is one-hot.
fn scaled(exponent: &[Bits], value: &Int, bits: usize) -> Int {
    let shifted = |(shift, is)| (is, Int::unsigned(&(value >> shift).low_bits(bits)));
    Int::select(exponent.iter().enumerate().map(shifted))
}

fn wrapped(price: &Int, bits: usize) -> Int {
    price.assume_range(-1 << (bits - 1)..=(1 << (bits - 1)) - 1)
}
