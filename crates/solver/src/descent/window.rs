//! What an account does within one Newton step: it answers each gain with a *trial* room, in a window of a few bits.
//!
//! The trial is `room + weight * (pull ± gain)`, within the bounds. Both ends of an account add the same exact number
//! to their firms' sums, so that whatever lies inside a subtree cancels in its sum, however large it is.

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

use super::point::{Capacities, Point, clipped_capacity, widen};
use super::schedule::{DIGIT_BITS, FLOW_FRACTION, PRICE_FRACTION, Rule, TRIAL_BITS, WEIGHT_FRACTION};
use super::weights;
use crate::numbers::{Shifter, at_least, at_most, complemented_when, low, mask, one_hot, plus, wrapped};

/// The bits of the amount by which a gain is shifted, and of its lower digit.
const SHIFT_BITS: usize = 5;
const FINE_SHIFT_BITS: usize = 2;
/// The barrier does not pull an account whose room is more than a quarter of its capacity.
const LEAST_PULLED_GAP: i32 = 8;
/// A sum of flows has this many bits more than the most that any book can hold.
const SPARE_SUM_BITS: usize = 4;
const MOST_SUM_BITS: usize = 64;

/// The constants of all accounts during one step. Amounts are in each account's unit.
pub struct Window {
    is_full: Sides<Bits>,
    /// One-hot.
    unit: Sides<Vec<Bits>>,
    room: Int,
    /// The trial at a gain of zero, and the greatest trial.
    centre: Int,
    most: Int,
    /// Exact if it is below `2^(TRIAL_BITS + 1)`, and otherwise at least that.
    capacity: Int,
    /// From a gain to a move.
    shifter: Shifter,
    scale: Int,
    slack: Int,
    /// For each firm, the part of its imbalance that no trial changes.
    base: Int,
}

const ON_SIDES: Key<Vector> = Key::new("descent: bounds and units");
const ON_PAYABLES: Key<Vector> = Key::new("descent: windows");
const PAYABLE_PARTS: usize = 8;
const BASE: Key<Vector> = Key::new("descent: imbalances at the bounds");

impl Window {
    /// Also returns the weights.
    pub fn new(
        machine: &mut Machine,
        graph: &Graph,
        rule: &Rule,
        capacities: &Capacities,
        point: &Point,
    ) -> Result<(Self, Int), Abort> {
        let size = &capacities.size;
        let log_of_room = point.log_of_room().assume_range(0..=*size.range().end());
        let (logs, flags) =
            graph.copy_to_reverse_arcs_with(machine, &log_of_room, std::slice::from_ref(&point.is_full))?;
        let is_full = Sides::from_fn(|side| flags[side][0].clone());
        let scale = weights::rescale(machine, graph, rule, size, &point.scale, &logs)?;
        let slack = weights::floor_slack(rule, &point.slack, &scale, size);
        let weight = weights::weight(rule, &log_of_room, &slack, size);

        // No trial reaches 2^reach units of flow.
        let reach = Sides::from_fn(|side| &plus(&logs[side], 2 + 4 * rule.growth as i32) >> 2);
        let units = Sides::from_fn(|side| unit_for(&reach[side]));
        let unit = Sides::from_fn(|side| one_hot(&units[side]));
        let unit_bits = &units[Payable] << DIGIT_BITS.ilog2() as usize;
        let room = in_new_unit(point, &units[Payable]);
        let capacity = capacity_in(capacities, &unit[Payable], &unit_bits);
        let reach = (&reach[Payable] - &unit_bits).assume_range(0..=TRIAL_BITS as i128);
        let most = low(&mask(&reach).min(&capacity), TRIAL_BITS);

        let per_gain = &weight - plus(&unit_bits, WEIGHT_FRACTION as i32);
        let shift =
            Int::constant(size.span(), (PRICE_FRACTION as i32 - rule.least_shift()).into()) - &per_gain;
        let shifter = Shifter::new(&shift.positive_part().saturate(SHIFT_BITS), FINE_SHIFT_BITS);
        let pull = at_most(&(&scale - plus(&log_of_room, -rule.barrier)), rule.most_pull);
        let pull = pull.min(&plus(&slack, rule.pull_over_slack));
        let is_pulled = plus(&log_of_room, LEAST_PULLED_GAP - 1).is_below(size);
        let centre = low(&(&room + power(&(pull + (&per_gain << 2)), &is_pulled)), TRIAL_BITS);

        let base = base(graph, &is_full);
        Ok((Self { is_full, unit, room, centre, most, capacity, shifter, scale, slack, base }, weight))
    }

    /// Each payable's trial room at this gain.
    pub fn trial(&self, rule: &Rule, gain: &Int) -> Int {
        // One bit below the unit rounds the move.
        let aligned = match usize::try_from(rule.least_shift() - 1) {
            Ok(shift) => gain >> shift,
            Err(_) => gain << (1 - rule.least_shift()) as usize,
        };
        let (length, is_far) = self.shifter.right(&aligned.magnitude(), TRIAL_BITS + 1);
        let shrinks = gain.is_negative() ^ &self.is_full[Payable];
        let trial = self.centre.plus_rounded(&complemented_when(&length, &shrinks), 1);
        let is_under = is_far.choose(&shrinks, &trial.is_negative());
        let is_over = is_far.choose(&!shrinks, &self.most.is_below(&trial));
        Int::select([(&is_over, self.most.clone()), (&!(&is_over ^ is_under), low(&trial, TRIAL_BITS))])
    }

    /// What each firm's payables would carry beyond its receivables, in units of flow.
    pub fn imbalance(&self, machine: &mut Machine, graph: &Graph, trial: &Int) -> Result<Int, Abort> {
        let trial = graph.copy_to_reverse_arcs(machine, trial)?;
        let flow = Sides::from_fn(|side| {
            let reach = DIGIT_BITS * (self.unit[side].len() - 1) + TRIAL_BITS;
            let room = widen(&trial[side], &self.unit[side], reach.min(flow_bits(graph)));
            complemented_when(&room, &self.is_full[side])
        });
        Ok(wrapped(&(&self.base + graph.imbalance(&flow)), sum_bits(graph)))
    }

    /// The point at these trials. Each account keeps a share of its distance from both bounds.
    pub fn moved(&self, rule: &Rule, trial: &Int, gain: &Int) -> Point {
        let Self { room, capacity, .. } = self;
        let beyond = (capacity - room).assume_range(capacity.range());
        let most = (capacity - (&beyond >> rule.keep)).assume_range(capacity.range());
        let room = trial.max(&(room >> rule.keep)).min(&most);
        let rest = (capacity - &room).assume_range(capacity.range());
        let crosses = rest.is_below(&room);
        let is_full = &self.is_full[Payable] ^ &crosses;
        let (slack, gain_bits) = weights::follow_gain(rule, &self.slack, gain, &is_full);
        let number = |(number, is)| (is, Int::constant(gain.span(), number as i128));
        let point = Point {
            is_full,
            room: low(&Int::choose(&crosses, &rest, &room), TRIAL_BITS),
            unit: Int::select(self.unit[Payable].iter().enumerate().map(number)),
            scale: self.scale.clone(),
            slack,
            gain_bits,
        };
        match rule.snap {
            Some(snap) => point.snapped(snap, gain),
            None => point,
        }
    }

    pub fn parts(&self) -> Vec<(Key<Vector>, Int)> {
        let on_side = |side: Side| {
            let bits = [std::slice::from_ref(&self.is_full[side]), &self.unit[side]].concat();
            (ON_SIDES.numbered(side as usize), Int::unsigned(&bits))
        };
        let Self { room, centre, most, capacity, shifter, scale, slack, .. } = self;
        let [coarse, fine] = [&shifter.coarse, &shifter.fine].map(|digit| Int::unsigned(digit));
        let on_payables: [_; PAYABLE_PARTS] = [room, centre, most, capacity, &coarse, &fine, scale, slack];
        let numbered =
            on_payables.into_iter().enumerate().map(|(i, part)| (ON_PAYABLES.numbered(i), part.clone()));
        numbered.chain(Side::BOTH.map(on_side)).chain([(BASE, self.base.clone())]).collect()
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let on_sides =
            Sides::from_fn(|side| state.get(ON_SIDES.numbered(side as usize), graph.accounts(side).inner()));
        let [room, centre, most, capacity, coarse, fine, scale, slack]: [_; PAYABLE_PARTS] =
            std::array::from_fn(|i| state.get(ON_PAYABLES.numbered(i), graph.accounts(Payable).inner()));
        Self {
            is_full: Sides::from_fn(|side| on_sides[side].bit(0)),
            unit: Sides::from_fn(|side| on_sides[side].bits()[1..].to_vec()),
            room,
            centre,
            most,
            capacity,
            shifter: Shifter { coarse: coarse.bits().to_vec(), fine: fine.bits().to_vec() },
            scale,
            slack,
            base: state.get(BASE, &graph.firms),
        }
    }

    pub fn remove(state: &mut SecretState) {
        Side::BOTH.into_iter().for_each(|side| state.remove(ON_SIDES.numbered(side as usize)));
        (0..PAYABLE_PARTS).for_each(|i| state.remove(ON_PAYABLES.numbered(i)));
        state.remove(BASE);
    }
}

/// The bits of an imbalance, its sign included. Where a subtree's wraps around, only that subtree's step is wrong.
pub fn sum_bits(graph: &Graph) -> usize {
    (flow_bits(graph) + SPARE_SUM_BITS).min(MOST_SUM_BITS)
}

fn flow_bits(graph: &Graph) -> usize {
    clipped_capacity(graph, Payable).bits().len() + FLOW_FRACTION
}

/// The finest unit in which [`TRIAL_BITS`] reach so many bits.
fn unit_for(reach: &Int) -> Int {
    at_least(&(&plus(reach, DIGIT_BITS as i32 - 1 - TRIAL_BITS as i32) >> DIGIT_BITS.ilog2() as usize), 0)
}

/// A room's new unit is within two digits of its last, unless it is zero.
fn in_new_unit(point: &Point, unit: &Int) -> Int {
    let raised = &point.room << (2 * DIGIT_BITS);
    let change = one_hot(&low(&(unit - &point.unit).plus(2), 3));
    let cases = change.iter().take(5).enumerate().map(|(digit, is)| (is, &raised >> (DIGIT_BITS * digit)));
    low(&Int::select(cases), TRIAL_BITS - 1)
}

fn capacity_in(capacities: &Capacities, unit: &[Bits], unit_bits: &Int) -> Int {
    let digits = unit.iter().enumerate().map(|(digit, is)| (is, &capacities.amount >> (DIGIT_BITS * digit)));
    let mut bits = Int::select(digits).low_bits(TRIAL_BITS + 1);
    bits.push(unit_bits.plus(TRIAL_BITS as i128).is_below(&(&capacities.size >> 2)));
    Int::unsigned(&bits)
}

/// About 2 to a logarithm in quarters where `condition` is set, and less than half of the greatest trial.
fn power(log: &Int, condition: &Bits) -> Int {
    let most = TRIAL_BITS as i32 - 2;
    // A power of a half or more still rounds to one.
    let place = plus(&(log >> 2), 1);
    let cases = at_most(&place, most + 1).assume_range(0..=(most + 1).into());
    let cases = cases.one_hot(&(condition & !place.is_negative()));
    let one = Bits::constant(log.span(), true);
    let mantissa = Int::unsigned(&[one.clone(), log.bit(0), log.bit(1), one]);
    let case = |(place, is)| match place {
        0 => (is, Int::constant(log.span(), 1)),
        _ => (is, &(&mantissa << place) >> 4),
    };
    Int::select(cases.iter().enumerate().map(case))
}

/// A full account's flow is its capacity, plus one, plus the complement of its room.
fn base(graph: &Graph, is_full: &Sides<Bits>) -> Int {
    let fixed = Sides::from_fn(|side| {
        let one = Int::constant(is_full[side].span(), 1);
        let amount = low(&(&clipped_capacity(graph, side) << FLOW_FRACTION), flow_bits(graph));
        amount.xor(&one).when(&is_full[side])
    });
    wrapped(&graph.imbalance(&fixed), sum_bits(graph))
}
