//! The firms' half of an iteration: a Newton step on each price.
//!
//! The loop runs near its limit of stability, so no constant here is free to change
//! (`journal/adaptive-steps.md`).

use gridlock_circuit::{Bits, Entry, Int, Key, SecretState, Span, Vector};

use super::{LEAST_STEP_BITS, PRICE_FRACTION};
use crate::epochs::{Epoch, PERIOD, Period};

/// The bits of a price, sign included.
const PRICE_BITS: usize = 6 + PRICE_FRACTION;

/// What each firm keeps from one iteration to the next.
pub struct Prices {
    pub price: Int,
    /// By how much the last Newton step lowered it.
    step: Int,
    /// A moving average of the price. Late epochs pull towards it, which damps slow oscillations.
    average: Int,
    /// The bitwise OR of recent preconditioners, so that the step does not leap when accounts hit their
    /// bounds. It halves once in each period.
    memory: Int,
}

impl Prices {
    pub fn new(firms: &Span) -> Self {
        let zero = || Int::constant(firms, 0);
        Self { price: zero(), step: zero(), average: zero(), memory: zero() }
    }

    pub fn iterate(&mut self, epoch: &Epoch, iteration: usize, imbalance: &Int, preconditioner: &Int) {
        let memory = match iteration == epoch.iterations.start {
            true => Int::constant(imbalance.span(), 0),
            false => &self.memory >> usize::from(iteration % PERIOD == PERIOD - 1),
        };
        self.memory = Int::from_fn(preconditioner.range(), |i| preconditioner.bit(i) | memory.bit(i));

        let extrapolated = self.extrapolate(epoch.period(iteration));
        self.step = newton(imbalance, preconditioner, &self.memory);
        self.price = wrapped(&(extrapolated - &self.step));
    }

    /// Where the price would go without a new step. None of this waits for the accounts.
    fn extrapolate(&mut self, period: Period) -> Int {
        let plus_32nds = |sum: Int, value: &Int, count: usize| {
            (0..5).filter(|bit| count >> bit & 1 == 1).fold(sum, |sum, bit| sum.plus_rounded(value, 5 - bit))
        };
        self.average = wrapped(&self.average.plus_rounded(&(&self.price - &self.average), period.lag));
        let price = plus_32nds(self.price.clone(), &self.step, period.extrapolation);
        let price = plus_32nds(price, &(&self.average - &self.price), period.pull);

        // Stop 1 short of either end of the range, so that no step can wrap around.
        let (price, sign) = (wrapped(&price), price.bit(PRICE_BITS - 1));
        let inward: Vec<Bits> = (PRICE_FRACTION..PRICE_BITS - 1).map(|i| !price.bit(i) ^ &sign).collect();
        let is_inside = Bits::any(price.span(), &inward);
        Int::from_fn(price.range(), |i| match i < PRICE_FRACTION {
            true => is_inside.choose(&price.bit(i), &sign),
            false => price.bit(i),
        })
    }

    pub fn load(state: &mut SecretState, firms: &Span) -> Self {
        let [price, step, average, memory] = PARTS.map(|key| state.get(key, firms));
        Self { price, step, average, memory }
    }

    /// Forgets all but the prices.
    pub fn retire(state: &mut SecretState) {
        [STEP, AVERAGE, MEMORY].into_iter().for_each(|key| state.remove(key));
    }

    pub fn parts(&self) -> Vec<Entry<'_>> {
        PARTS
            .into_iter()
            .zip([&self.price, &self.step, &self.average, &self.memory])
            .map(|(key, value)| key.with(value))
            .collect()
    }
}

pub const PRICE: Key<Vector> = Key::new("descent: prices");
const STEP: Key<Vector> = Key::new("descent: price steps");
const AVERAGE: Key<Vector> = Key::new("descent: anchors");
const MEMORY: Key<Vector> = Key::new("descent: memories");
const PARTS: [Key<Vector>; 4] = [PRICE, STEP, AVERAGE, MEMORY];

/// The imbalance over the preconditioner, times about 1.6, and at most 3/4 either way. If the memory has
/// more bits than the preconditioner, its highest bit stands in for the preconditioner.
fn newton(imbalance: &Int, preconditioner: &Int, memory: &Int) -> Int {
    let always = Bits::constant(memory.span(), true);
    let exponent = (memory >> 1).prompt_thermometer().readings(&always);
    let scaled = |value: &Int, bits: usize| {
        let shifted = |(shift, is)| (is, Int::unsigned(&(value >> shift).low_bits(bits)));
        Int::select(exponent.iter().enumerate().map(shifted))
    };

    // The quotient is cut off at a half. It has one more fraction bit than a price, to round by.
    let halves = imbalance >> (LEAST_STEP_BITS - 1);
    let (too_large, sign) = (scaled(&size(&halves), 1).bit(0), imbalance.is_negative());
    let fraction = scaled(&(imbalance << (PRICE_FRACTION + 1 - LEAST_STEP_BITS)), PRICE_FRACTION);
    let quotient =
        Int::from_fn(-1 << PRICE_FRACTION..=(1 << PRICE_FRACTION) - 1, |i| match i < PRICE_FRACTION {
            true => too_large.choose(&!&sign, &fraction.bit(i)),
            false => sign.clone(),
        });

    // Dividing by a power of two alone would let some firms oscillate while others crawl. So the
    // preconditioner's next two bits choose a factor of 3/2, 5/4, 1 or 3/4.
    let leading = scaled(&(preconditioner << 2), 3);
    let cases = leading.assume_range(0..=3).when(&leading.bit(2)).one_hot(&always);
    let quarter = &quotient >> 2;
    let extra = Int::select([(&cases[0], &quotient >> 1), (&cases[3], -&quarter), (&cases[1], quarter)]);
    &quotient.add_with_carry(&extra, &always) >> 1
}

/// A thermometer of a signed number's magnitude, whose highest bit is the highest that differs from the
/// next. So it need not wait for the sign.
fn size(value: &Int) -> Int {
    Int::from_fn(0..=*value.range().end(), |i| value.bit(i) ^ value.bit(i + 1)).prompt_thermometer()
}

fn wrapped(price: &Int) -> Int {
    price.assume_range(-1 << (PRICE_BITS - 1)..=(1 << (PRICE_BITS - 1)) - 1)
}
