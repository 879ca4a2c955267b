//! Balancing a flow to the cent, by a few *sweeps*.
//!
//! Every account is an arc from its firm to the counterparty, with some residual capacity. Sweeps move
//! surpluses and shortfalls in turn, and call that kind of imbalance the *excess*.
//!
//! 1. A [`flood`] finds a shortest-path forest towards the firms where excess is wanted.
//! 2. [`push`] moves all excess up that forest at once, as far as the residual capacities allow.
//! 3. What an arc could not carry may [`spill`] over the firm's other arcs. The rest waits for the next sweep's forest.

mod flood;
mod lengths;
mod push;
mod spill;

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector, width_of};
use gridlock_graph::{Forest, Graph, Oblivious, Partition, Sides};

use self::flood::Flood;
use self::lengths::{Lengths, thin_bits};
use crate::labels::Direction;
use crate::pdhg::{FLOW_FRACTION, GAIN_FRACTION, Pdhg, gain};
use crate::schedule::{MAX_WEIGHT, SolveSchedule};

/// The bits of the largest imbalance at the start, in flow units.
const IMBALANCE_BITS: i128 = 18;
/// The bits of an account's residual capacity, both ways together.
const RESIDUAL_BITS: usize = 21;
/// The bits of an excess in a sweep, sign included. One that outgrew them would wrap around. The flows stay
/// valid, and [`Sweeps::is_unbalanced`] looks at all bits.
const EXCESS_BITS: usize = 26;
/// The bits of an account's gain, in units of `1 / MAX_WEIGHT`, that any sweep looks at.
const GAIN_BITS: usize = 6;
/// A cell's root is its firm with most accounts that have more than this many bits of residual capacity
/// both ways.
const WIDE_BITS: usize = 8;
/// From this sweep on, a firm that is left with an excess is likely to be in a part that is hard to balance.
const FIRST_LATE_SWEEP: usize = 3;

/// What a step of a sweep works with. Residual capacities and excesses count *flow units*.
pub struct Sweeps<'a, 'o, 'b> {
    pub machine: &'a mut Oblivious<'o, 'b>,
    pub state: &'a mut SecretState,
    pub graph: &'a Graph,
    pub partition: &'a Partition,
    pub schedule: &'a SolveSchedule,
}

impl Sweeps<'_, '_, '_> {
    /// Rounds what PDHG added to the flow `start` to each cell's flow unit, and returns it. The unit is a
    /// cent, or a larger power of two if the cell's imbalance would be too wide. Also returns its exponent.
    pub fn start(&mut self, pdhg: &Pdhg, start: &Int) -> Result<(Int, Int), Abort> {
        let Self { graph, partition, .. } = *self;
        let payables = graph.accounts(Payable);
        // Each flow may exceed its capacity by one of PDHG's units, and to cut that off adds to the imbalance.
        let cut_off = pdhg.unit.plus(graph.most_accounts().ilog2() as i128 + 1);
        let largest = pdhg.imbalance_bits(self.machine, partition)?.max(&cut_off);
        let unit = largest.plus(-IMBALANCE_BITS - FLOW_FRACTION as i128).positive_part();
        let one = Int::constant(&graph.firms, 1).shifted_left(&unit);
        let fraction = payables.spread(&one.plus(-1));
        let round_down = |cents: &Int| Int::from_fn(cents.range(), |i| cents.bit(i) & !fraction.bit(i));
        // What the start has beyond whole units stays where it is, and is left out of all that follows.
        let whole_start = round_down(start);
        let odd = start.xor(&whole_start);
        let capacity = &pdhg.capacity >> FLOW_FRACTION;
        let capacity = round_down(&(&capacity - &odd).assume_range(capacity.range()));
        let nearest = &(&pdhg.flow + payables.spread(&(&one << (FLOW_FRACTION - 1)))) >> FLOW_FRACTION;
        let flow = round_down(&(nearest - odd).positive_part()).min(&capacity);
        let change = &flow - whole_start;

        // Each way gets half of the range, since all that passes one way is added to the other.
        let residual = |cents: &Int| modulo(&cents.shifted_right(&payables.spread(&unit), RESIDUAL_BITS - 1));
        let (below, above) = (residual(&flow), residual(&(&capacity - &flow).assume_range(capacity.range())));
        let is_wide = (&below >> WIDE_BITS).is_nonzero() & (&above >> WIDE_BITS).is_nonzero();
        let (belows, is_wide) = graph.copy_to_reverse_arcs_with(self.machine, &below, &[is_wide])?;
        let aboves = graph.copy_to_reverse_arcs(self.machine, &above)?;

        // A firm's excess is the sum of its arcs' residual capacities, plus a number that never changes. A
        // surplus that is saturated here is beyond what they could ever make up for.
        let sum = |values: &Sides<Int>, side| graph.accounts(side).sum(&values[side]);
        let [for_surplus, for_shortfall] = [(&belows, &aboves), (&aboves, &belows)]
            .map(|(payables, receivables)| sum(payables, Payable) + sum(receivables, Receivable));
        let imbalance = graph.imbalance(&graph.copy_to_reverse_arcs(self.machine, &change)?);
        let surplus = imbalance.shifted_right(&unit, width_of(&for_surplus.range()) + 2);
        let bases = [&surplus - for_surplus, -&surplus - for_shortfall];

        let gain = gain(self.machine, graph, &pdhg.price, &pdhg.reward)?;
        let size = (&gain.abs() >> (GAIN_FRACTION - MAX_WEIGHT.ilog2() as usize)).saturate(GAIN_BITS);
        let gain = Int::unsigned(&[&[gain.is_negative()], size.bits()].concat());
        let gain = graph.copy_to_reverse_arcs(self.machine, &gain)?;

        let is_wide = Sides::from_fn(|side| Int::from(&is_wide[side][0]));
        let wide = sum(&is_wide, Payable) + sum(&is_wide, Receivable);
        let mut parts = vec![UNIT.with(&unit), FIRST_BELOW.with(&below)];
        parts.extend([RESIDUAL[0].with(&below), RESIDUAL[1].with(&above)]);
        parts.extend([RECEIVABLES_RESIDUAL.with(&aboves[Receivable]), EXCESS.with(&surplus)]);
        parts.extend([BASE[0].with(&bases[0]), BASE[1].with(&bases[1])]);
        parts.extend(Side::BOTH.map(|side| GAIN[side].with(&gain[side])));
        self.machine.schedule_early(wide.bits());
        self.state.put(self.machine, &parts)?;

        let most = partition.max(self.machine, &wide)?;
        let root = partition.first(self.machine, &!wide.is_below(&most))?;
        self.state.put(
            self.machine,
            &[
                ROOT.with(&Int::from(&root)),
                WAS_BLOCKED.with(&Int::from(&Bits::constant(&graph.firms, false))),
            ],
        )?;
        Ok((change, unit))
    }

    /// Runs a step's worth of a sweep's flood from pass `first` on. Returns the next pass, if there is one.
    pub fn flood(&mut self, number: usize, first: usize) -> Result<Option<usize>, Abort> {
        let Self { graph, partition, schedule, .. } = *self;
        let sweep = &schedule.sweeps[number];
        let (excess, root) =
            (wrapped(&self.state.get(EXCESS, &graph.firms)), self.state.get(ROOT, &graph.firms).bit(0));
        // A root gathers its cell's imbalance, and so says nothing about the others'.
        let spread_out = excess.when(&!&root);
        // The mean imbalance leaps in and after a two-way sweep. Later sweeps go by that of the sweep before them, which is
        // measured in the layers of its flood.
        let measures_first =
            number == 0 || schedule.sweeps[number.saturating_sub(2)..=number].iter().any(|it| it.two_way);
        let mut flood = if first == 0 {
            if measures_first {
                let thin_bits = thin_bits(self.machine, partition, &spread_out)?;
                self.state.put(self.machine, &[THIN_BITS.with(&thin_bits)])?;
            }
            let thin_bits = self.state.get(THIN_BITS, &graph.firms);
            let residuals = self.accounts(Sides([RESIDUAL[number % 2], RECEIVABLES_RESIDUAL]));
            let gains = self.accounts(GAIN);
            let lengths = Lengths { graph, sweep, direction: Direction::of_phase(number) };
            Flood::new(graph, sweep, lengths.measure(self.machine, &residuals, &gains, &thin_bits)?, &root)
        } else {
            Flood::load(self.state, graph, sweep)
        };
        let steps = sweep.passes.div_ceil(schedule.sizes.flood_passes);
        let end = sweep.passes.min(first + sweep.passes.div_ceil(steps));
        let mut advance =
            |machine: &mut Machine| flood.advance(machine, number, first..end, &excess.is_negative());
        if first == 0 && !measures_first {
            self.machine.defer(advance)?;
            let thin_bits = thin_bits(self.machine, partition, &spread_out)?;
            self.machine.schedule_early(thin_bits.bits());
            flood.store(self.machine, self.state, end)?;
            self.state.put(self.machine, &[THIN_BITS.with(&thin_bits)])?;
        } else {
            advance(self.machine)?;
            flood.store(self.machine, self.state, end)?;
        }
        Ok((end < sweep.passes).then_some(end))
    }

    /// Ends a sweep, whose flood has run.
    pub fn push(&mut self, number: usize) -> Result<(), Abort> {
        let Self { graph, schedule, .. } = *self;
        let (sweep, turn, payables) = (&schedule.sweeps[number], number % 2, graph.accounts(Payable));
        let (candidates, height) = Flood::finish(self.state, graph);
        let forest = Forest::new(self.machine, graph, &candidates, &height)?;

        let [ahead, back] = [turn, 1 - turn].map(|way| self.state.get(RESIDUAL[way], payables.inner()));
        let receivables = self.state.take(RECEIVABLES_RESIDUAL, graph.accounts(Receivable).inner());
        let most = forest.at_parent_arc(&Sides([ahead.clone(), receivables]));
        let most_back = match sweep.two_way {
            true => {
                let Sides([_, receivables]) = graph.copy_to_reverse_arcs(self.machine, &ahead)?;
                Some(forest.at_parent_arc(&Sides([back.clone(), receivables])))
            }
            false => None,
        };
        let excess = wrapped(&self.state.take(EXCESS, &graph.firms));
        let amount = push::amounts(self.machine, &forest, &excess, &most, most_back.as_ref(), sweep.looks)?;

        let own = payables.spread(&modulo(&amount));
        let creditors = graph.of_creditors(self.machine, &modulo(&-&amount))?;
        let moved = Int::select([(&forest.to_parent(Payable), own), (forest.to_child(Payable), creditors)]);
        self.shift(turn, &moved)?;
        forest.forget(self.machine)?;

        // The state is ready for the next sweep, to which this one's excess is negative.
        let lack = wrapped(&self.state.get(EXCESS, &graph.firms));
        if number >= FIRST_LATE_SWEEP {
            let was_blocked = Int::from(&(self.was_blocked() | lack.is_negative()));
            self.state.put(self.machine, &[WAS_BLOCKED.with(&was_blocked)])?;
        }
        if sweep.spills {
            let [ahead, back] = [turn, 1 - turn].map(|way| self.state.get(RESIDUAL[way], payables.inner()));
            let Sides([_, receivables]) = graph.copy_to_reverse_arcs(self.machine, &back)?;
            let moved =
                spill::amounts(self.machine, graph, &Sides([ahead, receivables]), &lack, &most, &height)?;
            self.shift(turn, &moved)?;
        }
        Ok(())
    }

    /// Moves so much along each payable, in the direction of this `turn`, and prepares for a sweep in the other.
    fn shift(&mut self, turn: usize, moved: &Int) -> Result<(), Abort> {
        let (graph, payables) = (self.graph, self.graph.accounts(Payable));
        let [ahead, back] = [turn, 1 - turn].map(|way| self.state.get(RESIDUAL[way], payables.inner()));
        let (ahead, back) = (modulo(&(ahead - moved)), modulo(&(back + moved)));

        // The sums begin on the low bits while the high bits are still on their way.
        let Sides([_, receivables]) = graph.copy_to_reverse_arcs(self.machine, &ahead)?;
        let sums = payables.sum(&back) + graph.accounts(Receivable).sum(&receivables);
        let excess = self.state.get(BASE[1 - turn], &graph.firms) + sums;
        let mut parts = vec![RESIDUAL[turn].with(&ahead), RESIDUAL[1 - turn].with(&back)];
        parts.extend([RECEIVABLES_RESIDUAL.with(&receivables), EXCESS.with(&excess)]);
        self.state.put(self.machine, &parts)
    }

    /// The firms that some late sweep could not rid of their excess along its forest.
    pub fn was_blocked(&mut self) -> Bits {
        self.state.get(WAS_BLOCKED, &self.graph.firms).bit(0)
    }

    /// The firms at which the flow does not balance, between two sweeps.
    pub fn is_unbalanced(&mut self) -> Bits {
        self.state.get(EXCESS, &self.graph.firms).is_nonzero()
    }

    /// The cents that the sweeps have added to each payable's flow.
    pub fn change(&mut self) -> Int {
        let payables = self.graph.accounts(Payable);
        let unit = payables.spread(&self.state.get(UNIT, &self.graph.firms));
        let [below, first_below] =
            [RESIDUAL[0], FIRST_BELOW].map(|key| self.state.get(key, payables.inner()));
        (below - first_below).shifted_left(&unit)
    }

    /// Takes the sweeps out of the state.
    pub fn retire(state: &mut SecretState) {
        let keys = [UNIT, ROOT, THIN_BITS, WAS_BLOCKED, FIRST_BELOW, EXCESS, RECEIVABLES_RESIDUAL]
            .into_iter()
            .chain(RESIDUAL)
            .chain(BASE)
            .chain(GAIN.0);
        keys.for_each(|key| state.remove(key));
    }

    fn accounts(&mut self, keys: Sides<Key<Vector>>) -> Sides<Int> {
        Sides::from_fn(|side| self.state.get(keys[side], self.graph.accounts(side).inner()))
    }
}

fn wrapped(excess: &Int) -> Int {
    excess.assume_range(-1 << (EXCESS_BITS - 1)..=(1 << (EXCESS_BITS - 1)) - 1)
}

fn modulo(residual: &Int) -> Int {
    residual.assume_range(0..=(1 << RESIDUAL_BITS) - 1)
}

/// The exponent of each firm's flow unit.
const UNIT: Key<Vector> = Key::new("sweeps: flow units");
const WAS_BLOCKED: Key<Vector> = Key::new("sweeps: blocked firms");
const ROOT: Key<Vector> = Key::new("sweeps: roots");
/// The last measure of [`thin_bits`].
const THIN_BITS: Key<Vector> = Key::new("sweeps: bits of thin arcs");
/// Each account's gain: its sign, and then its size.
const GAIN: Sides<Key<Vector>> =
    Sides([Key::new("sweeps: payables' gains"), Key::new("sweeps: receivables' gains")]);
const FIRST_BELOW: Key<Vector> = Key::new("sweeps: first residual capacities below");
/// Of the payables, for a surplus and for a shortfall.
const RESIDUAL: [Key<Vector>; 2] =
    [Key::new("sweeps: residual capacities below"), Key::new("sweeps: residual capacities above")];
const BASE: [Key<Vector>; 2] =
    [Key::new("sweeps: bases of surpluses"), Key::new("sweeps: bases of shortfalls")];
/// These two are of the sweep that is under way, or of the next. A receivable's residual capacity is its payable's in
/// the other direction.
const EXCESS: Key<Vector> = Key::new("sweeps: excesses");
const RECEIVABLES_RESIDUAL: Key<Vector> = Key::new("sweeps: receivables' residual capacities");
