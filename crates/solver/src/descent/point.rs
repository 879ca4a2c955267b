//! The point that the descent has reached, between two Newton steps.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::Graph;

use super::schedule::{DIGIT_BITS, FLOW_FRACTION, Hold, Snap, Start};
use crate::numbers::{at_least, at_most, largest, log, log_by, low, one_hot, plus};

/// For each payable, where its flow is. Logarithms are in quarters of a bit.
pub struct Point {
    /// Whether its nearer bound is its capacity, and not zero.
    pub is_full: Bits,
    /// Its distance from that bound is `room * 2^(DIGIT_BITS * unit)`.
    pub room: Int,
    pub unit: Int,
    /// The logarithm of the amount that its barrier is in proportion to.
    pub scale: Int,
    /// The logarithm of its dual slack, before the floors of the next step.
    pub slack: Int,
}

/// The accounts' capacities, as the descent sees them.
pub struct Capacities {
    /// In units of flow.
    pub amount: Int,
    /// Their logarithm, which is zero only where they are.
    pub size: Int,
}

const SIZE: Key<Vector> = Key::new("descent: sizes");
const POINT: [Key<Vector>; 5] = [
    Key::new("descent: nearer bounds"),
    Key::new("descent: rooms"),
    Key::new("descent: units"),
    Key::new("descent: scales"),
    Key::new("descent: slacks"),
];

/// The bits of a book's capacities together, in units of flow.
pub fn flow_bits(graph: &Graph) -> usize {
    graph.capacity(Payable).bits().len()
        + graph.most_accounts().next_power_of_two().ilog2() as usize
        + FLOW_FRACTION
}

impl Capacities {
    pub fn new(graph: &Graph) -> Self {
        let amount = graph.capacity(Payable) << FLOW_FRACTION;
        Self { size: log(&low(&amount, amount.bits().len().max(2))), amount }
    }

    /// The logarithm of a bound on what one circle can pass through each account.
    pub fn tightened(&self, machine: &mut Machine, graph: &Graph, passes: usize) -> Result<Int, Abort> {
        (0..passes).try_fold(self.size.clone(), |bound, _| tighten(machine, graph, &bound))
    }

    pub fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        state.put(machine, &[SIZE.with(&self.size)])
    }

    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let amount = graph.capacity(Payable) << FLOW_FRACTION;
        Self { size: state.get(SIZE, amount.span()), amount }
    }

    pub fn remove(state: &mut SecretState) {
        state.remove(SIZE);
    }
}

impl Point {
    /// Every flow starts at a power of two, well below a bound on what circles can pass through its account.
    pub fn start(start: &Start, bound: &Int, exists: &Bits) -> Self {
        let beyond_knee = plus(bound, -start.knee).positive_part();
        let scale = at_most(bound, start.knee)
            + (&beyond_knee.times(&Int::constant(bound.span(), start.eighths.into())) >> 3);
        let bits = at_least(&(&plus(&scale, 2 - start.below_bound) >> 2), 0);
        let room = low(&bits, DIGIT_BITS.ilog2() as usize).one_hot(exists);
        let span = bound.span();
        Self {
            is_full: Bits::constant(span, false),
            room: Int::unsigned(&room),
            unit: &bits >> DIGIT_BITS.ilog2() as usize,
            scale,
            slack: Int::constant(span, start.slack.into()),
        }
    }

    /// The logarithm of each room, in units of flow.
    pub fn log_of_room(&self) -> Int {
        let ones = self.room.shallow_thermometer();
        let place = self.unit.when(&ones.bit(0));
        log_by(&self.room, &ones) + (&place << (2 + DIGIT_BITS.ilog2() as usize))
    }

    /// The same, with no room left where the gain and the room both show that the optimum has none. Like a crossover,
    /// this makes the result exact, where the barrier alone would leave a little on every account.
    pub fn snapped(self, snap: Snap, leads_outward: &Bits, log_of_gain: &Int) -> Self {
        let least_gain = Int::constant(log_of_gain.span(), 4 * snap.gain_bits as i128);
        let is_pressed = leads_outward & !log_of_gain.is_below(&least_gain);
        let is_near = !plus(&self.scale, -snap.room).is_below(&self.log_of_room());
        Self { room: self.room.when(&!(is_pressed & is_near)), ..self }
    }

    /// The same, with each large flow halved if its debtor's price `races`.
    ///
    /// Along a one-way net every account gains until the prices slope from end to end, which can take ten steps. Flows that
    /// grow meanwhile fill the net, and never drain. Halving all of them keeps both their balance and their proportions, so
    /// the slope forms as fast. See `journal/interior-point/flows-that-wait-for-their-prices.md`.
    pub fn held(self, hold: Hold, races: &Bits) -> Self {
        let is_large = !self.unit.is_below(&Int::constant(races.span(), hold.unit.into()));
        let is_held = races & is_large & !&self.is_full;
        Self {
            room: Int::choose(&is_held, &(&self.room << (DIGIT_BITS - 1)), &self.room),
            unit: (&self.unit - &Int::from(&is_held)).assume_range(self.unit.range()),
            ..self
        }
    }

    /// Each flow, rounded to the nearest cent.
    pub fn flow(&self, graph: &Graph) -> Int {
        let capacity = graph.capacity(Payable);
        let room = widen(&self.room, &one_hot(&self.unit), flow_bits(graph));
        let room = Int::constant(room.span(), 0).plus_rounded(&room, FLOW_FRACTION);
        Int::choose(&self.is_full, &(capacity - &room), &room).assume_range(0..=*capacity.range().end())
    }

    pub fn parts(&self) -> Vec<(Key<Vector>, Int)> {
        let Self { is_full, room, unit, scale, slack } = self;
        POINT.into_iter().zip([&Int::from(is_full), room, unit, scale, slack].map(Int::clone)).collect()
    }

    pub fn take(state: &mut SecretState, graph: &Graph) -> Self {
        let [is_full, room, unit, scale, slack] =
            POINT.map(|key| state.take(key, graph.accounts(Payable).inner()));
        Self { is_full: is_full.bit(0), room, unit, scale, slack }
    }
}

/// The lowest `width` bits of a number in units of flow, from one in a one-hot `unit`.
pub fn widen(value: &Int, unit: &[Bits], width: usize) -> Int {
    let cases = unit.iter().enumerate().map(|(digit, is)| (is, low(&(value << (DIGIT_BITS * digit)), width)));
    low(&Int::select(cases), width)
}

/// No account's bound stays above the largest of its debtor's receivables, or of its creditor's payables.
fn tighten(machine: &mut Machine, graph: &Graph, bound: &Int) -> Result<Int, Abort> {
    let both = graph.copy_to_reverse_arcs(machine, bound)?;
    let before = graph.accounts(Payable).spread(&largest(graph, Receivable, &both[Receivable]));
    let after = graph.of_creditors(machine, &largest(graph, Payable, bound))?;
    Ok(bound.min(&before).min(&after))
}
