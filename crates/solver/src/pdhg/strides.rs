//! Each account's step size, which adapts to how its flow has moved.
//!
//! A flow that is on its way somewhere doubles its stride, and one that swings or stands halves it. So a
//! stint's scale can fall early, while the few flows that still have far to go keep their speed.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Entry, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

use super::{LEAST_STRIDE_BITS, STRIDE_BITS};
use crate::stints::{PERIOD, Stint};

/// Both ends of an account know its stride, since both need it for their preconditioners.
pub struct Strides {
    /// Thermometers. A stride is the shortest times 2 to the power of its class, which is at most `highest`.
    class: Sides<Int>,
    highest: Sides<Int>,
    /// For each payable, whether it has been free and gone one way since the end of the last period…
    is_steady: Int,
    /// …and whether it last fell.
    fell: Int,
}

impl Strides {
    /// The strides in windows of `top` units. Each is as long as at the end of the last stint, if it may be.
    pub fn begin(
        machine: &mut Machine,
        graph: &Graph,
        top: &Int,
        stint: &Stint,
        last_class: Option<&Int>,
    ) -> Result<Self, Abort> {
        // The bits of an empty window's -1 are all set.
        let strides = &top.plus(-1) >> (LEAST_STRIDE_BITS + 1 + stint.crossing_bits);
        let size = strides.shallow_thermometer();
        let highest = Vec::from_iter(
            (0..STRIDE_BITS).map(|i| size.bit(i.min(size.bits().len() - 1)) ^ strides.is_negative()),
        );
        let floor = stint.periods[0].floor.max(stint.lowered).min(STRIDE_BITS);
        let above_floor = Vec::from_iter((floor..STRIDE_BITS).map(|i| match last_class {
            Some(class) => &highest[i] & class.bit(i - stint.lowered),
            None => Bits::constant(top.span(), false),
        }));
        let (highest, above_floor) =
            graph.copy_to_reverse_arcs_with(machine, &Int::unsigned(&highest), &above_floor)?;
        let class = Sides::from_fn(|side| {
            Int::unsigned(&[&highest[side].bits()[..floor], &above_floor[side]].concat())
        });
        let never = Int::from(&Bits::constant(top.span(), false));
        Ok(Self { class, highest, is_steady: never.clone(), fell: never })
    }

    /// Each payable's number times its stride, in shortest strides.
    pub fn times(&self, value: &Int) -> Int {
        let classes = one_hot(&self.class[Payable]);
        let product = Int::select(classes.iter().enumerate().map(|(class, is)| (is, value << class)));
        let sign = product.bits().len() - 1;
        Int::from_fn(product.range(), |i| if i < sign { product.bit(i) } else { value.is_negative() })
    }

    /// Each firm's sum of the strides of its free accounts on one side.
    ///
    /// Two powers of two add up in one gate a bit: either they are equal, or their sum is their XOR.
    pub fn sum(&self, graph: &Graph, side: Side, is_free: &Bits) -> Int {
        let pairs = graph.pairs(side);
        let strides = pairs.split(&Int::unsigned(&one_hot(&self.class[side])));
        let is_free = Vec::from_iter(pairs.split(&is_free.into()).iter().map(|is| is.bit(0)));
        let twice = are_equal(strides[0].bits(), strides[1].bits()) & &is_free[0] & &is_free[1];
        let once = |place: usize| strides[place].when(&(&is_free[place] ^ &twice));
        let sum = once(0).xor(&once(1)).xor(&(&strides[0].when(&twice) << 1));
        pairs.by_segment().sum(&sum.assume_range(0..=2 << STRIDE_BITS))
    }

    /// Notes how the payables moved in an iteration, and changes the strides if that ends a period.
    pub fn adapt(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        gain: &Int,
        is_free: &Bits,
        stint: &Stint,
        iteration: usize,
    ) -> Result<(), Abort> {
        let falls = gain.is_negative();
        let mut is_steady = is_free.clone();
        if iteration != stint.iterations.start {
            is_steady = self.is_steady.bit(0) & !(&falls ^ self.fell.bit(0)) & is_free;
        }
        if iteration % PERIOD == PERIOD - 1 {
            self.change(machine, graph, gain, &is_steady, stint, iteration)?;
            is_steady = is_free.clone();
        }
        (self.is_steady, self.fell) = (Int::from(&is_steady), Int::from(&falls));
        machine.schedule_early(&[is_steady, falls]);
        Ok(())
    }

    fn change(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        gain: &Int,
        is_steady: &Bits,
        stint: &Stint,
        iteration: usize,
    ) -> Result<(), Abort> {
        let (period, floor) = (stint.period(iteration), stint.period(iteration + 1).floor);
        let size = Int::from_fn(0..=*gain.range().end(), |i| gain.bit(i) ^ gain.is_negative()).thermometer();
        let is_highest = are_equal(&one_hot(&self.class[Payable]), &one_hot(&self.highest[Payable]));
        let doubles = is_steady & (size.bit(period.doubles) & !is_highest);
        let halves = !period.keeps.map_or(is_steady.clone(), |bits| is_steady & size.bit(bits));

        let moves = graph.copy_to_reverse_arcs(machine, &Int::unsigned(&[doubles, halves]))?;
        self.class = Sides::from_fn(|side| {
            let (class, doubles, halves) = (&self.class[side], moves[side].bit(0), moves[side].bit(1));
            Int::from_fn(class.range(), |i| {
                if i < floor {
                    return self.highest[side].bit(i);
                }
                let doubled = i.checked_sub(1).map_or(Bits::constant(class.span(), true), |i| class.bit(i));
                let halved = class.bit(i + period.halvings);
                class.bit(i) ^ (&doubles & (doubled ^ class.bit(i))) ^ (&halves & (halved ^ class.bit(i)))
            })
        });
        self.class.0.iter().for_each(|class| machine.schedule_early(class.bits()));
        Ok(())
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let [class, highest] = [CLASS, HIGHEST]
            .map(|keys| Sides::from_fn(|side| state.get(keys[side], graph.accounts(side).inner())));
        let [is_steady, fell] = [IS_STEADY, FELL].map(|key| state.get(key, graph.accounts(Payable).inner()));
        Self { class, highest, is_steady, fell }
    }

    /// What stays the same through a stint.
    pub fn fixed_parts(&self) -> [Entry<'_>; 2] {
        Side::BOTH.map(|side| HIGHEST[side].with(&self.highest[side]))
    }

    pub fn moving_parts(&self) -> [Entry<'_>; 4] {
        let class = |side| CLASS[side].with(&self.class[side]);
        [class(Payable), class(Receivable), IS_STEADY.with(&self.is_steady), FELL.with(&self.fell)]
    }

    /// Takes the strides out of the state, and returns the payables' classes.
    pub fn end(self, state: &mut SecretState) -> Int {
        [CLASS.0, HIGHEST.0, [IS_STEADY, FELL]].into_iter().flatten().for_each(|key| state.remove(key));
        self.class[Payable].clone()
    }
}

const CLASS: Sides<Key<Vector>> =
    Sides([Key::new("descent: payables' classes"), Key::new("descent: receivables' classes")]);
const HIGHEST: Sides<Key<Vector>> = Sides([
    Key::new("descent: payables' highest classes"),
    Key::new("descent: receivables' highest classes"),
]);
const IS_STEADY: Key<Vector> = Key::new("descent: steady flows");
const FELL: Key<Vector> = Key::new("descent: falling flows");

/// A thermometer's reading. This is free.
fn one_hot(thermometer: &Int) -> Vec<Bits> {
    thermometer.readings(&Bits::constant(thermometer.span(), true))
}

/// Compares two one-hot numbers, in one gate.
fn are_equal(left: &[Bits], right: &[Bits]) -> Bits {
    Bits::parity_of(left[0].span(), left.iter().zip(right).map(|(left, right)| left & right))
}
