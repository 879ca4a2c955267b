//! A primal-dual descent (Chambolle and Pock, 2011) in fixed point, from coarse scales to fine.
//!
//! Every firm has a price. An account *gains* 1 a cent, plus its creditor's price, less its debtor's.
//! In each pass every flow moves along its gain, and every firm moves its price against its imbalance.
//!
//! We depart from the paper in the step sizes. An account's step follows its size. A firm's is a
//! Newton step: its imbalance over its *stiffness*, the sum of the steps of its accounts that are free
//! to move. So prices converge alike for firms whose amounts are orders of magnitude apart.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, width_of};

use super::schedule::Epoch;
use super::window::Window;
use crate::graph::Graph;
use crate::layout::Sides;
use crate::vault::Vault;

/// Fraction bits of a flow, of a price, and of a price as the accounts see it.
pub const FLOW_FRACTION: usize = 4;
pub const PRICE_FRACTION: usize = 10;
pub const GAIN_FRACTION: usize = 7;
const MAX_PRICE: i128 = 31 << PRICE_FRACTION;
/// A price moves by less than a half in one pass, momentum aside.
const NEWTON_BITS: usize = PRICE_FRACTION;
/// An account's step at full gain is its window over 2 to about this power.
const RELATIVE_STEP: usize = 5;
/// A step of the run has about this many passes times accounts, which takes a few seconds.
const STEP_WORK: usize = 24_000_000;

/// The state between passes. Flows are on the payable side, and may exceed a capacity by a unit.
pub struct Descent {
    pub capacity: Int,
    /// As they were when the epoch began.
    pub flow: Int,
    /// What each firm's receivables carry beyond its payables, also when the epoch began.
    pub inflow: Int,
    pub price: Int,
    velocity: Int,
    /// A slow average of the price. Late epochs lean towards it, which stills oscillations.
    anchor: Int,
    /// A slow average of the stiffness, so that the step does not leap when accounts hit their bounds.
    memory: Int,
    /// Scalars: the bit length that one account in eight reaches, and that of the largest.
    typical: Int,
    ceiling: Int,
}

/// The flows as one epoch sees them.
struct Scale {
    window: Window,
    opened_at: Int,
    /// A thermometer for each account. Its step is four to the power of the reading.
    classes: Sides<Vec<Bits>>,
    /// Each firm's net sum of positions, now and at the opening.
    sum: Int,
    first_sum: Int,
    /// Its inflow in units, less that sum.
    base: Int,
}

impl Descent {
    pub fn start(
        machine: &mut Machine,
        vault: &mut Vault,
        graph: &Graph,
        capacity: &Int,
        typical: &Int,
    ) -> Result<(), Abort> {
        let largest = machine.union(capacity)?.bit_length();
        let (capacity, zero) = (capacity << FLOW_FRACTION, Int::constant(&graph.firms, 0));
        let flow = Int::constant(capacity.span(), 0).within(0..=2 * capacity.range().end());
        let (typical, ceiling) =
            (typical.plus(FLOW_FRACTION as i128), largest.plus(FLOW_FRACTION as i128 - 1));
        let mut parts = vec![(CAPACITY, &capacity), (FLOW, &flow), (TYPICAL, &typical), (CEILING, &ceiling)];
        parts.extend(FIRMS.into_iter().chain([INFLOW]).map(|name| (name, &zero)));
        vault.put(machine, &parts)
    }

    /// Runs a few passes from `first` on, within one epoch, and returns the number of the next.
    pub fn advance(
        machine: &mut Machine,
        vault: &mut Vault,
        graph: &Graph,
        epoch: &Epoch,
        first: usize,
    ) -> Result<usize, Abort> {
        let steps = (epoch.passes.len() * graph.accounts(Payable).inner().len()).div_ceil(STEP_WORK);
        let end = epoch.passes.end.min(first + epoch.passes.len().div_ceil(steps));

        let mut descent = Self::load(machine, vault, graph);
        if first == epoch.passes.start {
            descent.open(machine, graph, epoch)?.store(machine, vault)?;
        }
        let mut scale = Scale::load(vault, graph);
        for pass in first..end {
            descent.pass(machine, graph, epoch, &mut scale, pass)?;
        }
        if end == epoch.passes.end {
            descent.close(graph, epoch, &scale);
            Scale::retire(vault);
            descent.store(machine, vault, &[(FLOW, &descent.flow), (INFLOW, &descent.inflow)])?;
        } else {
            descent.store(machine, vault, &[(POSITION, &scale.window.position), (SUM, &scale.sum)])?;
        }
        Ok(end)
    }

    /// The exponent of an epoch's unit, as a scalar.
    fn unit(&self, epoch: &Epoch) -> Int {
        let longest_step = self.typical.plus(epoch.height).max(&self.ceiling.plus(-epoch.fall));
        longest_step.plus(-3 - epoch.step_bits as i128).positive_part()
    }

    fn open(&mut self, machine: &mut Machine, graph: &Graph, epoch: &Epoch) -> Result<Scale, Abort> {
        self.memory = &self.memory >> epoch.step_bits_lost;
        let unit = self.unit(epoch);
        let window = Window::open(&self.capacity, &self.flow, &unit, epoch.step_bits + 6);
        let size = window.top.plus(1).thermometer();
        let classes: Vec<Bits> = (1..=epoch.step_bits / 2)
            .map(|class| size.bit(RELATIVE_STEP + usize::from(epoch.height < 0) + 2 * class - 1))
            .collect();
        let (positions, classes) = graph.share_with(machine, &window.position, &classes)?;
        let sum = net_inflow(graph, &positions);
        let base = self.inflow.shifted_right(&unit.fill(&graph.firms), width_of(&sum.range())) - &sum;
        Ok(Scale { opened_at: window.position.clone(), window, classes, first_sum: sum.clone(), sum, base })
    }

    fn pass(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        epoch: &Epoch,
        scale: &mut Scale,
        pass: usize,
    ) -> Result<(), Abort> {
        let gain = gain(machine, graph, &self.price)?;
        let shift = &Int::reading(&scale.classes[Payable]) << 1;
        let request = gain.saturate(GAIN_FRACTION + 1).shifted_left(&shift);
        // A public dither rounds up or down, so that gains too small for a step add up to one.
        let dither = (pass + 1) as i128 * 40503 % 65536 / 4096;
        let carry = Int::unsigned(&request.low_bits(4)).plus(dither).bit(4);
        let is_free = !scale.window.nudge(&(&request >> 4), &carry) & !scale.window.position.is_negative();

        let coasting = self.coast(epoch);
        machine.hurry(coasting.bits());
        let (positions, is_free) = graph.share_with(machine, &scale.window.position, &[is_free])?;
        let sum = net_inflow(graph, &positions);
        let free_steps =
            |side| graph.accounts(side).sum(&power_of_four(&scale.classes[side]).when(&is_free[side][0]));
        // Looking half a pass ahead is what damps the method.
        let error = &scale.base + &sum + &(&(&sum - &scale.sum) >> 1);
        self.reprice(&coasting, &error, &(free_steps(Payable) + free_steps(Receivable)));
        scale.sum = sum;
        Ok(())
    }

    fn close(&mut self, graph: &Graph, epoch: &Epoch, scale: &Scale) {
        let unit = self.unit(epoch);
        self.flow = scale.window.apply(&scale.opened_at, &self.flow, &unit);
        let moved = (&scale.sum - &scale.first_sum).shifted_left(&unit.fill(&graph.firms));
        let bound = self.flow.range().end() * graph.most_accounts() as i128;
        self.inflow = (&self.inflow + moved).within(-bound..=bound);
    }

    /// Where the price would go by momentum alone.
    fn coast(&mut self, epoch: &Epoch) -> Int {
        let away = &self.price - &self.anchor;
        self.anchor = (&self.anchor + (&away.plus(8) >> 4)).within(-1 << 15..=(1 << 15) - 1);
        let mut price = &self.price - (&self.velocity >> 2);
        if let Some(lean) = epoch.lean {
            price = price - (&(&self.price - &self.anchor).plus(1 << (lean - 1)) >> lean);
        }
        let limit = |value| Int::constant(price.span(), value);
        price.min(&limit(MAX_PRICE)).max(&limit(-MAX_PRICE))
    }

    /// A Newton step, with a divisor of two significant bits.
    fn reprice(&mut self, coasting: &Int, error: &Int, free_steps: &Int) {
        let stiffness = free_steps + (free_steps << 3);
        let divisor = stiffness.max(&self.memory);
        let magnitude = (&divisor >> 2).shallow_thermometer();
        let leading = |i: usize| {
            (if i == 0 { !magnitude.bit(0) } else { magnitude.bit(i - 1) ^ magnitude.bit(i) })
                & divisor.bit(i)
        };
        let second_bit = (1..=magnitude.bits().len()).fold(leading(0), |bit, i| bit ^ leading(i));

        let error = error << 2;
        let error = Int::choose(&second_bit, &(&error - (&error >> 2)), &error);
        let newton =
            (&error << (PRICE_FRACTION - 3)).shifted_right(&Int::reading(magnitude.bits()), NEWTON_BITS);
        self.price = complement(&complement(coasting).shallow_add(&newton));
        self.velocity = ((&self.velocity >> 2) + newton).within(-1 << NEWTON_BITS..=(1 << NEWTON_BITS) - 1);
        self.memory = (&self.memory + (&(&stiffness - &self.memory) >> 3)).within(divisor.range());
    }

    pub fn load(machine: &Machine, vault: &mut Vault, graph: &Graph) -> Self {
        let [capacity, flow] = [CAPACITY, FLOW].map(|name| vault.get(name, graph.accounts(Payable).inner()));
        let [price, velocity, anchor, memory] = FIRMS.map(|name| vault.get(name, &graph.firms));
        let [typical, ceiling] = [TYPICAL, CEILING].map(|name| vault.get_scalar(name, machine.lanes()));
        let inflow = vault.get(INFLOW, &graph.firms);
        Self { capacity, flow, inflow, price, velocity, anchor, memory, typical, ceiling }
    }

    /// Keeps what every pass changes, and `also`. A checkpoint seals a part again only if it was put.
    fn store(&self, machine: &mut Machine, vault: &mut Vault, also: &[(&str, &Int)]) -> Result<(), Abort> {
        let firms = FIRMS.into_iter().zip([&self.price, &self.velocity, &self.anchor, &self.memory]);
        vault.put(machine, &firms.chain(also.iter().copied()).collect::<Vec<_>>())
    }

    /// Forgets all but the prices.
    pub fn retire(vault: &mut Vault) {
        let names = [CAPACITY, FLOW, INFLOW, TYPICAL, CEILING].into_iter().chain(FIRMS);
        names.filter(|&name| name != PRICE).for_each(|name| vault.remove(name));
    }
}

impl Scale {
    fn load(vault: &mut Vault, graph: &Graph) -> Self {
        let [position, top, opened_at] =
            [POSITION, TOP, OPENED_AT].map(|name| vault.get(name, graph.accounts(Payable).inner()));
        let classes =
            Sides::from_fn(|side| vault.get(CLASSES[side], graph.accounts(side).inner()).bits().to_vec());
        let [sum, first_sum, base] = [SUM, FIRST_SUM, BASE].map(|name| vault.get(name, &graph.firms));
        Self { window: Window { position, top }, opened_at, classes, sum, first_sum, base }
    }

    fn store(&self, machine: &mut Machine, vault: &mut Vault) -> Result<(), Abort> {
        let Self { window: Window { position, top }, opened_at, classes, sum, first_sum, base } = self;
        let [own, theirs] = classes.0.each_ref().map(|classes| Int::unsigned(classes));
        let parts = [position, top, opened_at, &own, &theirs, sum, first_sum, base];
        vault.put(machine, &SCALE.into_iter().zip(parts).collect::<Vec<_>>())
    }

    fn retire(vault: &mut Vault) {
        SCALE.into_iter().for_each(|name| vault.remove(name));
    }
}

const CAPACITY: &str = "descent: capacities";
const FLOW: &str = "descent: flows";
const INFLOW: &str = "descent: inflows";
const TYPICAL: &str = "descent: typical size";
const CEILING: &str = "descent: ceiling";
pub const PRICE: &str = "descent: prices";
const FIRMS: [&str; 4] = [PRICE, "descent: velocities", "descent: anchors", "descent: memories"];

const POSITION: &str = "descent: positions";
const TOP: &str = "descent: tops";
const OPENED_AT: &str = "descent: first positions";
const CLASSES: Sides<&str> = Sides(["descent: payables' classes", "descent: receivables' classes"]);
const SUM: &str = "descent: sums";
const FIRST_SUM: &str = "descent: first sums";
const BASE: &str = "descent: bases";
const SCALE: [&str; 8] = [POSITION, TOP, OPENED_AT, CLASSES.0[0], CLASSES.0[1], SUM, FIRST_SUM, BASE];

/// Each payable's gain, with [`GAIN_FRACTION`] fraction bits.
pub fn gain(machine: &mut Machine, graph: &Graph, price: &Int) -> Result<Int, Abort> {
    let price = price >> (PRICE_FRACTION - GAIN_FRACTION);
    let creditors = graph.of_creditors(machine, &price)?;
    Ok(creditors - graph.accounts(Payable).spread(&price.plus(-1 << GAIN_FRACTION)))
}

/// The sign matters: it decides which way the price step rounds, and on the one real economy that we
/// have, the other way loses several times as much (`journal/solver-search.md`).
fn net_inflow(graph: &Graph, flow: &Sides<Int>) -> Int {
    graph.accounts(Receivable).sum(&flow[Receivable]) - graph.accounts(Payable).sum(&flow[Payable])
}

/// Minus one, less a signed value. This is free, so it turns an adder into a subtractor.
fn complement(value: &Int) -> Int {
    Int::from_fn(!*value.range().end()..=!*value.range().start(), |i| !value.bit(i))
}

/// Four to the power of a thermometer's reading. This is free.
fn power_of_four(thermometer: &[Bits]) -> Int {
    let constant = |value| Bits::constant(thermometer[0].span(), value);
    let at_least = [&[constant(true)], thermometer, &[constant(false)]].concat();
    Int::from_fn(0..=1 << (2 * thermometer.len()), |i| {
        if i % 2 == 0 { &at_least[i / 2] ^ &at_least[i / 2 + 1] } else { constant(false) }
    })
}
