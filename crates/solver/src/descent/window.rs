//! What an account does within one Newton step: it answers each gain with a *trial* room, in a window of a few bits.
//!
//! The trial is `room + weight * (pull ± gain)`, within the bounds.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

use super::point::{Capacities, Point};
use super::schedule::{DIGIT_BITS, FLOW_FRACTION, PRICE_FRACTION, Rule, TRIAL_BITS};
use super::sums::Sums;
use super::weights;
use crate::numbers::{Shifter, at_least, at_most, complemented_when, low, mask, one_hot, plus, wrapped};

/// The bits of the amount by which a gain is shifted, and of its lower digit.
const SHIFT_BITS: usize = 5;
const FINE_SHIFT_BITS: usize = 2;
/// The barrier does not pull an account whose room is more than a quarter of its capacity.
const LEAST_PULLED_GAP: i32 = 8;

/// The constants of all accounts during one step. Amounts are in each account's unit.
pub struct Window {
    unit: Int,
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
    pub sums: Sums,
}

const WINDOWS: Key<Vector> = Key::new("descent: windows");
const PARTS: usize = 9;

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
        let room_bits = &plus(&log_of_room, 2) >> 2;
        let (room_bits, flags) =
            graph.copy_to_reverse_arcs_with(machine, &room_bits, std::slice::from_ref(&point.is_full))?;
        let is_full = Sides::from_fn(|side| flags[side][0].clone());
        let scale = weights::rescale(machine, graph, rule, size, &point.scale, &room_bits)?;
        let slack = weights::floor_slack(rule, &point.slack, &scale, size);
        let weight = weights::weight(rule, &log_of_room, &slack, size);

        // No trial reaches 2^reach units of flow.
        let reach =
            Sides::from_fn(|side| at_most(&plus(&room_bits[side], rule.growth as i32), rule.most_reach));
        let units = Sides::from_fn(|side| unit_for(&reach[side]));
        let unit = units[Payable].clone();
        let unit_bits = &unit << DIGIT_BITS.ilog2() as usize;
        let room = in_new_unit(point, &unit);
        let is_unit = one_hot(&unit);
        let capacity = capacity_in(capacities, &is_unit, &unit_bits);
        let reach = (&reach[Payable] - &unit_bits).assume_range(0..=TRIAL_BITS as i128);
        let most = low(&mask(&reach).min(&capacity), TRIAL_BITS);

        let per_gain = &weight - plus(&unit_bits, rule.weight_fraction);
        let shift =
            Int::constant(size.span(), (PRICE_FRACTION as i32 - rule.least_shift()).into()) - &per_gain;
        let shifter = Shifter::new(&shift.positive_part().saturate(SHIFT_BITS), FINE_SHIFT_BITS);
        let pull = at_most(&(&scale - plus(&log_of_room, -rule.barrier)), rule.most_pull);
        let pull = pull.min(&plus(&slack, rule.pull_over_slack));
        let is_pulled = plus(&log_of_room, LEAST_PULLED_GAP - 1).is_below(size);
        let pulled = low(&(&room + power(&(pull + (&per_gain << 2)), &is_pulled)), TRIAL_BITS);
        let centre = towards_whole_cents(rule, pulled, &room, &is_unit);

        let sums = Sums::new(graph, is_full, &units);
        Ok((Self { unit, room, centre, most, capacity, shifter, scale, slack, sums }, weight))
    }

    /// Each payable's trial room at this gain.
    pub fn trial(&self, rule: &Rule, gain: &Int) -> Int {
        // One bit below the unit rounds the move.
        let aligned = match usize::try_from(rule.least_shift() - 1) {
            Ok(shift) => gain >> shift,
            Err(_) => gain << (1 - rule.least_shift()) as usize,
        };
        let (length, is_far) = self.shifter.right(&aligned.magnitude(), TRIAL_BITS + 1);
        let shrinks = gain.is_negative() ^ &self.sums.is_full[Payable];
        let trial = self.centre.plus_rounded(&complemented_when(&length, &shrinks), 1);
        let is_under = is_far.choose(&shrinks, &trial.is_negative());
        let is_over = is_far.choose(&!shrinks, &self.most.is_below(&trial));
        Int::select([(&is_over, self.most.clone()), (&!(&is_over ^ is_under), low(&trial, TRIAL_BITS))])
    }

    /// The point at these trials. Each account keeps a share of its distance from both bounds.
    pub fn moved(&self, rule: &Rule, trial: &Int, gain: &Int) -> Point {
        let Self { room, capacity, .. } = self;
        let beyond = (capacity - room).assume_range(capacity.range());
        let most = (capacity - (&beyond >> rule.keep)).assume_range(capacity.range());
        let room = trial.max(&(room >> rule.keep)).min(&most);
        let rest = (capacity - &room).assume_range(capacity.range());
        let crosses = rest.is_below(&room);
        let is_full = &self.sums.is_full[Payable] ^ &crosses;
        let (slack, gain_bits) = weights::follow_gain(rule, &self.slack, gain, &is_full);
        let point = Point {
            is_full,
            room: low(&Int::choose(&crosses, &rest, &room), TRIAL_BITS),
            unit: self.unit.clone(),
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
        let Self { unit, room, centre, most, capacity, shifter, scale, slack, sums } = self;
        let [coarse, fine] = [&shifter.coarse, &shifter.fine].map(|digit| Int::unsigned(digit));
        let parts: [_; PARTS] = [unit, room, centre, most, capacity, &coarse, &fine, scale, slack];
        let parts = parts.into_iter().enumerate().map(|(i, part)| (WINDOWS.numbered(i), part.clone()));
        parts.chain(sums.parts()).collect()
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let [unit, room, centre, most, capacity, coarse, fine, scale, slack]: [_; PARTS] =
            std::array::from_fn(|i| state.get(WINDOWS.numbered(i), graph.accounts(Payable).inner()));
        let shifter = Shifter { coarse: coarse.bits().to_vec(), fine: fine.bits().to_vec() };
        Self { unit, room, centre, most, capacity, shifter, scale, slack, sums: Sums::load(state, graph) }
    }

    pub fn remove(state: &mut SecretState) {
        (0..PARTS).for_each(|i| state.remove(WINDOWS.numbered(i)));
        Sums::remove(state);
    }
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

/// The nearest power of two to a logarithm in quarters, where `condition` is set. It is less than half of the greatest trial.
fn power(log: &Int, condition: &Bits) -> Int {
    let most = TRIAL_BITS as i32 - 2;
    let place = &plus(log, 2) >> 2;
    let cases = at_most(&place, most).assume_range(0..=most.into());
    Int::unsigned(&cases.one_hot(&(condition & !place.is_negative())))
}

/// Where many flows are optimal, the barrier leads to their middle, which rounding would unbalance. So each room is
/// pushed a fixed way towards the nearest whole cent, and the solve balances that again, as in a feasibility pump
/// (Fischetti, Glover and Lodi, 2005). A small fraction loses the larger share, so a cent gathers on one path.
fn towards_whole_cents(rule: &Rule, centre: Int, room: &Int, unit: &[Bits]) -> Int {
    if rule.rounding == 0 {
        return centre;
    }
    let mut pushes = Vec::new();
    for (unit_bits, is_unit) in (0..FLOW_FRACTION).step_by(DIGIT_BITS).zip(unit) {
        let fraction_bits = FLOW_FRACTION - unit_bits;
        let has_fraction = low(room, fraction_bits).is_nonzero() & is_unit;
        let rises = &has_fraction & room.bit(fraction_bits - 1);
        let push = i128::from(rule.rounding >> unit_bits).max(1);
        pushes.extend([(has_fraction ^ &rises, -push), (rises, push)]);
    }
    let push = Int::select(pushes.iter().map(|(is, push)| (is, Int::constant(room.span(), *push))));
    wrapped(&(centre + push), TRIAL_BITS + 1)
}
