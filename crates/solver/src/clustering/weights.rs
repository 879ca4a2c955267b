//! The accounts' weights in block floating point: a few bits for each account, and an exponent for each firm.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

/// The fractional bits of a [`logarithm`].
pub const FRACTION_BITS: usize = 3;
/// A factor of two, as a difference of logarithms.
pub const OCTAVE: i128 = 1 << FRACTION_BITS;

const ACCOUNTS: Sides<Key<Vector>> =
    Sides([Key::new("clustering: payables' weights"), Key::new("clustering: receivables' weights")]);
const EXPONENT: Key<Vector> = Key::new("clustering: exponents");
const VOLUME: Key<Vector> = Key::new("clustering: volumes");

/// `1 + log2(value)` in eighths, and zero for zero. It is less than a fifth too low (Mitchell, 1962).
pub fn logarithm(value: &Int) -> Int {
    let thermometer = value.shallow_thermometer();
    let leading =
        Vec::from_iter((0..value.bits().len()).map(|i| thermometer.bit(i) ^ thermometer.bit(i + 1)));
    let padded = value << FRACTION_BITS;
    let below = |i: usize| (&padded >> i).assume_range(0..=OCTAVE - 1);
    let fraction = Int::select(leading.iter().enumerate().map(|(i, is_leading)| (is_leading, below(i))));
    let length = Int::reading(thermometer.bits());
    (&length << FRACTION_BITS).xor(&fraction).assume_range(0..=(length.range().end() + 1) * OCTAVE - 1)
}

/// Whether one logarithm is above another by at least `margin`.
pub fn exceeds(one: &Int, other: &Int, margin: i128) -> Bits {
    !one.is_below(&other.plus(margin))
}

/// What an account weighs.
#[derive(Clone, Copy)]
pub enum Measure {
    /// Its flow, or a fraction of its capacity if that is more. Cells grow on this.
    Blend,
    /// What the walks follow, rounded down to a power of two.
    Walk,
}

impl Measure {
    pub const ALL: [Self; 2] = [Self::Blend, Self::Walk];

    /// The bits of a weight, and how many of those after the leading one may be set.
    /// An account that is too light for them counts for nothing at that firm.
    fn precision(self) -> (usize, usize) {
        match self {
            Self::Blend => (12, FRACTION_BITS),
            Self::Walk => (8, 0),
        }
    }
}

/// The graph under one [`Measure`].
pub struct Weights {
    /// Relative to the heaviest account of the same firm, whose highest bit is set.
    pub accounts: Sides<Int>,
    /// The sum of each firm's.
    pub volume: Int,
    /// The bit length of each firm's heaviest account.
    pub exponent: Int,
}

impl Weights {
    /// Takes the [`logarithm`] of each payable's weight.
    pub fn new(
        machine: &mut Machine,
        graph: &Graph,
        measure: Measure,
        logarithm: &Int,
    ) -> Result<Self, Abort> {
        let (width, fraction_bits) = measure.precision();
        let logarithm =
            graph.copy_to_reverse_arcs(machine, &(logarithm >> (FRACTION_BITS - fraction_bits)))?;
        let length = Sides::from_fn(|side| &logarithm[side] >> fraction_bits);
        let [payables, receivables] =
            Side::BOTH.map(|side| graph.accounts(side).reduce(&length[side], Int::pipelined_max));
        let exponent = payables.max(&receivables);
        let accounts = Sides::from_fn(|side| {
            let mantissa =
                [logarithm[side].low_bits(fraction_bits), vec![length[side].is_nonzero()]].concat();
            let shorter = graph.accounts(side).spread(&exponent) - &length[side];
            let shorter = shorter.assume_range(0..=*exponent.range().end()).saturate(4);
            (&Int::unsigned(&mantissa) << (width - 1 - fraction_bits)).shifted_right(&shorter, width)
        });
        Ok(Self { volume: sum(graph, |side| accounts[side].clone()), accounts, exponent })
    }

    /// The weight of each firm's marked accounts.
    pub fn of_marked(&self, graph: &Graph, marks: &Sides<Bits>) -> Int {
        sum(graph, |side| self.accounts[side].when(&marks[side]))
    }

    /// Takes each firm's weight from its own unit to one that all share.
    pub fn in_common_unit(&self, weight: &Int) -> Int {
        &weight.shifted_left(&self.exponent) >> self.accounts[Payable].bits().len()
    }

    pub fn load(state: &mut SecretState, graph: &Graph, measure: Measure) -> Self {
        let mut get = |key: Key<Vector>, span| state.get(key.numbered(measure as usize), span);
        Self {
            accounts: Sides::from_fn(|side| get(ACCOUNTS[side], graph.accounts(side).inner())),
            volume: get(VOLUME, &graph.firms),
            exponent: get(EXPONENT, &graph.firms),
        }
    }

    pub fn store(
        &self,
        machine: &mut Machine,
        state: &mut SecretState,
        measure: Measure,
    ) -> Result<(), Abort> {
        let parts = [&self.accounts[Payable], &self.accounts[Receivable], &self.volume, &self.exponent];
        state.put(machine, &Vec::from_iter(keys(measure).zip(parts).map(|(key, part)| key.with(part))))
    }

    pub fn retire(state: &mut SecretState) {
        Measure::ALL.into_iter().flat_map(keys).for_each(|key| state.remove(key));
    }
}

/// The sum over each firm's accounts on both sides.
fn sum(graph: &Graph, accounts: impl Fn(Side) -> Int) -> Int {
    let [payables, receivables] = Side::BOTH.map(|side| graph.accounts(side).sum(&accounts(side)));
    payables + receivables
}

fn keys(measure: Measure) -> impl Iterator<Item = Key<Vector>> {
    let keys = [ACCOUNTS[Payable], ACCOUNTS[Receivable], VOLUME, EXPONENT];
    keys.into_iter().map(move |key| key.numbered(measure as usize))
}
