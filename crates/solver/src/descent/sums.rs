//! Each firm's and each subtree's exact imbalance, from accounts that each have a few bits in a unit of their own.
//!
//! Both ends of an account add the same number, so whatever lies inside a subtree cancels in its sum, however large it
//! is. Such wide sums are most of an iteration's gates. So two accounts are first added where they overlap, which is
//! narrow, and only their sum is widened.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Forest, Graph, Sides};

use super::point::{flow_bits, widen};
use super::schedule::{DIGIT_BITS, FLOW_FRACTION, Rule, sum_bits};
use crate::numbers::{LONG_VECTOR, complemented_when, excess, low, one_hot, wrapped};

/// What stays the same for all sums of one Newton step.
pub struct Sums {
    pairs: Sides<Pairs>,
    /// Each firm's imbalance if all its pairs added nothing.
    base: Int,
}

/// The units of one side's accounts, two by two.
struct Pairs {
    is_second_coarser: Bits,
    /// For the coarser account and for the finer. The trial of a full account is subtracted.
    is_full: [Bits; 2],
    /// One-hot: the coarser unit, the finer one, and their distance if they overlap.
    coarse: Vec<Bits>,
    fine: Vec<Bits>,
    distance: Vec<Bits>,
}

const PAIRS: [Key<Vector>; 4] = [
    Key::new("descent: order and bounds in pairs"),
    Key::new("descent: coarser units"),
    Key::new("descent: finer units"),
    Key::new("descent: distances of units"),
];
const BASE: Key<Vector> = Key::new("descent: fixed imbalances");
const CAPACITIES: Sides<Key<Vector>> = Sides([
    Key::new("descent: capacities of two payables"),
    Key::new("descent: capacities of two receivables"),
]);

impl Sums {
    /// These serve all steps. With them, the capacity of a pair's full accounts is one choice among three.
    pub fn capacities_of_pairs(graph: &Graph) -> [(Key<Vector>, Int); 2] {
        Side::BOTH.map(|side| {
            let capacities = graph.pairs(side).split(graph.capacity(side));
            (CAPACITIES[side], &capacities[0] + &capacities[1])
        })
    }

    pub fn remove_capacities_of_pairs(state: &mut SecretState) {
        CAPACITIES.0.into_iter().for_each(|key| state.remove(key));
    }

    /// For payables with these nearer bounds and units.
    pub fn new(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        rule: &Rule,
        is_full: &Bits,
        unit: &Int,
    ) -> Result<Self, Abort> {
        let (unit, is_full) =
            graph.copy_to_reverse_arcs_with(machine, unit, std::slice::from_ref(is_full))?;
        let is_full = Sides::from_fn(|side| graph.pairs(side).split(&Int::unsigned(&is_full[side])));
        let pairs =
            Sides::from_fn(|side| Pairs::new(rule, &graph.pairs(side).split(&unit[side]), &is_full[side]));
        let bases = Sides::from_fn(|side| {
            let [first, second] = [0, 1].map(|place| is_full[side][place].bit(0));
            let both = &first & &second;
            let capacities = graph.pairs(side).split(graph.capacity(side));
            let capacity = Int::select([
                (&(first ^ &both), capacities[0].clone()),
                (&(second ^ &both), capacities[1].clone()),
                (&both, state.get(CAPACITIES[side], both.span())),
            ]);
            // The finer trial is only complemented, which subtracts one too many.
            let base = (&capacity << FLOW_FRACTION).xor(&Int::from(&pairs[side].is_full[1]));
            graph.pairs(side).by_segment().reduce(&Int::unsigned(base.bits()), Int::ripple_add)
        });
        Ok(Self { pairs, base: wrapped(&excess(&bases), sum_bits(flow_bits(graph))) })
    }

    /// What the payables of each firm, and of each subtree, would carry beyond its receivables, in units of flow.
    pub fn imbalances(&self, machine: &mut Machine, tree: &Forest, trial: &Int) -> Result<[Int; 2], Abort> {
        let graph = tree.graph();
        let width = sum_bits(flow_bits(graph));
        let trial = graph.copy_to_reverse_arcs(machine, trial)?;
        let words = Sides::from_fn(|side| self.pairs[side].add(&graph.pairs(side).split(&trial[side])));
        let of_firms = |limb: &dyn Fn(&Int) -> Int, width: usize| {
            let sum = |side| graph.pairs(side).by_segment().reduce(&limb(&words[side]), Int::ripple_add);
            wrapped(&excess(&Sides::from_fn(sum)).ripple_add(&limb(&self.base)), width)
        };
        if trial[Payable].span().len() > LONG_VECTOR {
            let own = of_firms(&Int::clone, width);
            return tree.subtree_sums(machine, &own).map(|below| [own, below]);
        }

        // A sum takes a layer for each bit. So two limbs are summed side by side, and the lower has room for all its carries.
        let terms = graph.firms.len() + words[Payable].span().len().max(words[Receivable].span().len());
        let headroom = 1 + terms.next_power_of_two().ilog2() as usize;
        let cut = (width.saturating_sub(headroom) / 2).max(1);
        let limb_bits = (cut + headroom).max(width - cut);
        let own = [of_firms(&|word| low(word, cut), limb_bits), of_firms(&|word| word >> cut, limb_bits)];
        let below = tree.subtree_sums_of_both(machine, &own)?;
        Ok([own, below].map(|[lower, upper]| wrapped(&(lower + (&upper << cut)), width)))
    }

    pub fn parts(&self) -> Vec<(Key<Vector>, Int)> {
        let mut parts = vec![(BASE, self.base.clone())];
        for side in Side::BOTH {
            let Pairs { is_second_coarser, is_full, coarse, fine, distance } = &self.pairs[side];
            let flags = [std::slice::from_ref(is_second_coarser), is_full].concat();
            let values = [&flags, coarse, fine, distance].map(|bits| Int::unsigned(bits));
            parts.extend(PAIRS.map(|key| key.numbered(side as usize)).into_iter().zip(values));
        }
        parts
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let pairs = Sides::from_fn(|side| {
            let span = graph.pairs(side).by_segment().inner();
            let [flags, coarse, fine, distance] =
                PAIRS.map(|key| state.get(key.numbered(side as usize), span).bits().to_vec());
            let [is_second_coarser, is_full @ ..] = [0, 1, 2].map(|flag| flags[flag].clone());
            Pairs { is_second_coarser, is_full, coarse, fine, distance }
        });
        Self { pairs, base: state.get(BASE, &graph.firms) }
    }

    pub fn remove(state: &mut SecretState) {
        state.remove(BASE);
        for key in PAIRS {
            Side::BOTH.into_iter().for_each(|side| state.remove(key.numbered(side as usize)));
        }
    }
}

impl Pairs {
    fn new(rule: &Rule, units: &[Int], is_full: &[Int]) -> Self {
        let range = units[0].range();
        let is_second_coarser = units[0].is_below(&units[1]);
        let [coarse, fine] = ordered(units, &is_second_coarser).map(|unit| unit.assume_range(range.clone()));
        let mut distance = one_hot(&(&coarse - &fine).assume_range(range));
        distance.truncate(rule.trial_bits.div_ceil(DIGIT_BITS));
        let is_full = ordered(is_full, &is_second_coarser).map(|is_full| is_full.bit(0));
        Self { is_second_coarser, is_full, coarse: one_hot(&coarse), fine: one_hot(&fine), distance }
    }

    /// Each pair's sum, in units of flow.
    fn add(&self, trials: &[Int]) -> Int {
        let [coarse, fine] = ordered(trials, &self.is_second_coarser);
        let [subtracts_coarse, subtracts_fine] = &self.is_full;
        let shifts =
            self.distance.iter().enumerate().map(|(digits, is)| (is, &fine >> (DIGIT_BITS * digits)));
        let overlap = complemented_when(&Int::select(shifts), subtracts_fine);
        let sum = complemented_when(&coarse, subtracts_coarse).add_with_carry(&overlap, subtracts_coarse);
        // The finer number is put in whole, so its overlap is taken out of the sum again.
        let change = widen_signed(&sum.xor(&overlap), &self.coarse);
        change.xor(&complemented_when(&widen(&fine, &self.fine, change.bits().len() - 1), subtracts_fine))
    }
}

/// [`widen`] for a number with a sign, which fills all places above the number's own.
fn widen_signed(value: &Int, unit: &[Bits]) -> Int {
    let own_bits = value.bits().len() - 1;
    let width = DIGIT_BITS * (unit.len() - 1) + own_bits;
    let unsigned = widen(&low(value, own_bits), unit, width);
    let mut is_above = Bits::constant(value.span(), false);
    Int::from_fn(-1 << width..=(1 << width) - 1, |place| {
        if let Some(beyond) = place.checked_sub(own_bits).filter(|beyond| beyond % DIGIT_BITS == 0) {
            is_above = &is_above ^ &unit[beyond / DIGIT_BITS];
        }
        unsigned.bit(place) ^ (&is_above & value.is_negative())
    })
}

/// Two numbers, exchanged where `swaps` is set.
fn ordered(values: &[Int], swaps: &Bits) -> [Int; 2] {
    let change = values[0].xor(&values[1]).when(swaps);
    [values[0].xor(&change), values[1].xor(&change)]
}
