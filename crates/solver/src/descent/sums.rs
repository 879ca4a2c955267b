//! Each firm's exact imbalance, from accounts that each have a few bits in a unit of their own.
//!
//! Both ends of an account add the same number, so whatever lies inside a subtree cancels in its sum, however large it
//! is. Such wide sums are most of an iteration's gates. So two accounts are first added where they overlap, which is
//! narrow, and only their sum is widened.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

use super::point::{flow_bits, widen};
use super::schedule::{DIGIT_BITS, FLOW_FRACTION, TRIAL_BITS, sum_bits};
use crate::numbers::{one_hot, wrapped};

/// What stays the same for all sums of one Newton step.
pub struct Sums {
    /// The trial of a full account counts down, so its bits are flipped.
    pub is_full: Sides<Bits>,
    pairs: Sides<Pairs>,
    /// Each firm's imbalance if all those bits were zero.
    base: Int,
}

/// The units of one side's accounts, two by two.
struct Pairs {
    is_second_coarser: Bits,
    /// One-hot: the coarser unit, the finer one, and their distance if they overlap.
    coarse: Vec<Bits>,
    fine: Vec<Bits>,
    distance: Vec<Bits>,
}

const IS_FULL: Key<Vector> = Key::new("descent: nearer bounds at both ends");
const PAIRS: [Key<Vector>; 4] = [
    Key::new("descent: order in pairs"),
    Key::new("descent: coarser units"),
    Key::new("descent: finer units"),
    Key::new("descent: distances of units"),
];
const BASE: Key<Vector> = Key::new("descent: fixed imbalances");

impl Sums {
    pub fn new(graph: &Graph, is_full: Sides<Bits>, unit: &Sides<Int>) -> Self {
        let of_full = |side: Side, values: &Int| graph.accounts(side).sum(&values.when(&is_full[side]));
        let capacities = Sides::from_fn(|side| of_full(side, graph.capacity(side)));
        let units = Sides::from_fn(|side| {
            let one = Int::constant(unit[side].span(), 1);
            let width = DIGIT_BITS * *unit[side].range().end() as usize + 1;
            graph.accounts(side).sum(&widen(&one, &unit[side].one_hot(&is_full[side]), width))
        });
        // capacity − trial = capacity − (2^TRIAL_BITS − 1) + flipped trial
        let units = &units[Payable] - &units[Receivable];
        let base = (&(&capacities[Payable] - &capacities[Receivable]) << FLOW_FRACTION) + &units
            - (&units << TRIAL_BITS);
        Self {
            pairs: Sides::from_fn(|side| Pairs::new(graph, side, &unit[side])),
            base: wrapped(&base, sum_bits(flow_bits(graph))),
            is_full,
        }
    }

    /// What each firm's payables would carry beyond its receivables, in units of flow.
    pub fn imbalance(&self, machine: &mut Machine, graph: &Graph, trial: &Int) -> Result<Int, Abort> {
        let width = sum_bits(flow_bits(graph));
        let flipped =
            Vec::from_iter(trial.low_bits(TRIAL_BITS).iter().map(|bit| bit ^ &self.is_full[Payable]));
        let flipped = graph.copy_to_reverse_arcs(machine, &Int::unsigned(&flipped))?;
        let sums = Sides::from_fn(|side| {
            let pairs = graph.pairs(side);
            pairs.by_segment().sum(&self.pairs[side].add(&pairs.split(&flipped[side]), width))
        });
        Ok(wrapped(&(&self.base + &sums[Payable] - &sums[Receivable]), width))
    }

    pub fn parts(&self) -> Vec<(Key<Vector>, Int)> {
        let mut parts = vec![(BASE, self.base.clone())];
        for side in Side::BOTH {
            let Pairs { is_second_coarser, coarse, fine, distance } = &self.pairs[side];
            let values = [std::slice::from_ref(is_second_coarser), coarse, fine, distance].map(Int::unsigned);
            parts.extend(PAIRS.map(|key| key.numbered(side as usize)).into_iter().zip(values));
            parts.push((IS_FULL.numbered(side as usize), Int::from(&self.is_full[side])));
        }
        parts
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let pairs = Sides::from_fn(|side| {
            let span = graph.pairs(side).by_segment().inner();
            let [order, coarse, fine, distance] =
                PAIRS.map(|key| state.get(key.numbered(side as usize), span).bits().to_vec());
            Pairs { is_second_coarser: order[0].clone(), coarse, fine, distance }
        });
        let is_full = Sides::from_fn(|side| {
            state.get(IS_FULL.numbered(side as usize), graph.accounts(side).inner()).bit(0)
        });
        Self { is_full, pairs, base: state.get(BASE, &graph.firms) }
    }

    pub fn remove(state: &mut SecretState) {
        state.remove(BASE);
        for key in PAIRS.into_iter().chain([IS_FULL]) {
            Side::BOTH.into_iter().for_each(|side| state.remove(key.numbered(side as usize)));
        }
    }
}

impl Pairs {
    fn new(graph: &Graph, side: Side, unit: &Int) -> Self {
        let units = graph.pairs(side).split(unit);
        let is_second_coarser = units[0].is_below(&units[1]);
        let [coarse, fine] =
            ordered(&units, &is_second_coarser).map(|value| value.assume_range(unit.range()));
        let distance = (&coarse - &fine).assume_range(0..=*unit.range().end());
        let mut distance = one_hot(&distance);
        distance.truncate(TRIAL_BITS.div_ceil(DIGIT_BITS));
        Self { is_second_coarser, coarse: one_hot(&coarse), fine: one_hot(&fine), distance }
    }

    /// The lowest `width` bits of each pair's sum, in units of flow.
    fn add(&self, values: &[Int], width: usize) -> Int {
        let [coarse, fine] = ordered(values, &self.is_second_coarser);
        let shifts =
            self.distance.iter().enumerate().map(|(digits, is)| (is, &fine >> (DIGIT_BITS * digits)));
        let overlap = Int::select(shifts);
        let width = width.min(DIGIT_BITS * (self.coarse.len() - 1) + TRIAL_BITS + 1);
        // The finer number is put in whole, so its overlap is taken out of the sum again.
        widen(&(coarse + &overlap).xor(&overlap), &self.coarse, width).xor(&widen(&fine, &self.fine, width))
    }
}

/// Two numbers, exchanged where `swaps` is set.
fn ordered(values: &[Int], swaps: &Bits) -> [Int; 2] {
    let change = values[0].xor(&values[1]).when(swaps);
    [values[0].xor(&change), values[1].xor(&change)]
}
