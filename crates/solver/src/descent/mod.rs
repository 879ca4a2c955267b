//! A primal-dual interior-point method for the largest circulation. `docs/descent.md` describes it.
//!
//! Every firm has a price, and an account *gains* 1 a cent, plus its creditor's price, less its debtor's. Each Newton
//! step gives the accounts [`weights`] under a smaller barrier, solves roughly for the [`prices`] at which their trial
//! flows balance, and moves them there ([`window`]). A nearly maximum spanning tree by weight preconditions that solve.
//!
//! It ends with a flow in cents that keeps to the capacities and nearly balances, with prices, and with the last tree.

mod point;
mod prices;
mod schedule;
mod stage;
mod sums;
#[cfg(test)]
mod tests;
mod tuning;
mod weights;
mod window;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Coins, Int, Key, SecretState, Vector};
use gridlock_graph::{Graph, Oblivious};

use self::point::{Capacities, Point};
use self::prices::Stepper;
pub use self::prices::gains;
pub use self::schedule::{DescentSchedule, PRICE_BITS, PRICE_FRACTION};
pub use self::stage::DescentStage;
use self::stage::Work;
use self::window::Window;
use crate::numbers::wrapped;
use crate::tree::{MEND_WEIGHTS, Probe, Tree};

const FLOW: Key<Vector> = Key::new("descent: flows");
const PRICES: Key<Vector> = Key::new("descent: prices");
const EARLIER_PRICES: Key<Vector> = Key::new("descent: prices a step ago");
const WEIGHTS: Key<Vector> = Key::new("descent: weights");
const GAIN_BITS: Key<Vector> = Key::new("descent: lengths of gains at the weighing");
const FIRM_STEPS: Key<Vector> = Key::new("descent: steps of firms");
const SUBTREE_STEPS: Key<Vector> = Key::new("descent: steps of subtrees");
const FIRM_IMBALANCES: Key<Vector> = Key::new("descent: imbalances of firms");
const SUBTREE_IMBALANCES: Key<Vector> = Key::new("descent: imbalances of subtrees");

/// Once a descent has ended, each payable's flow in cents.
pub fn flow(state: &mut SecretState, graph: &Graph) -> Int {
    state.get(FLOW, graph.accounts(Payable).inner())
}

/// Each firm's price. Prices wrap around, so read them through [`gains`].
pub fn prices(state: &mut SecretState, graph: &Graph) -> Int {
    state.get(PRICES, &graph.firms)
}

/// Drops the flow and the prices.
pub fn remove(state: &mut SecretState) {
    state.remove(FLOW);
    state.remove(PRICES);
}

/// All that the descent is lent for one stage.
pub struct Descent<'s, 'a, 'b> {
    /// Runs the gates.
    pub machine: &'s mut Oblivious<'a, 'b>,
    /// Holds what one stage leaves for the next.
    pub state: &'s mut SecretState,
    /// The problem.
    pub graph: &'a Graph,
    /// How long it runs.
    pub schedule: &'s DescentSchedule,
    /// Public randomness that no firm knew when its book was fixed.
    pub coins: Coins,
}

/// Values that a stage leaves in the state.
type Parts = Vec<(Key<Vector>, Int)>;

/// The state of a Newton step between two iterations. It is cut where sums end, so that no ripple of carries is.
struct Iterate {
    prices: Int,
    firms: Stepper,
    subtrees: Stepper,
    firm_imbalances: Int,
    subtree_imbalances: Int,
}

impl Descent<'_, '_, '_> {
    /// Does one stage, and returns the next if there is one.
    pub fn step(&mut self, stage: DescentStage) -> Result<Option<DescentStage>, Abort> {
        let schedule = self.schedule;
        let mending = (stage.mend(schedule))
            .map(|(mend, at)| mend.record(self.machine, self.state, self.coins, at))
            .transpose()?;
        let parts = match stage.work {
            Work::Start => self.start()?,
            Work::Weigh { step } => self.weigh(step)?,
            Work::Probe { .. } if mending.is_some() => Vec::new(),
            Work::Probe { step } => self.probe(step)?,
            Work::Iterate { step, done } => self.iterate(step, done..stage.last_iteration(schedule))?,
            Work::Round => self.round(),
        };
        self.state.put(self.machine, &Vec::from_iter(parts.iter().map(|(key, value)| key.with(value))))?;
        let mend = mending.map(|mending| mending.finish(self.machine, self.state)).transpose()?;
        Ok(stage.next(schedule, mend.flatten()))
    }

    fn start(&mut self) -> Result<Parts, Abort> {
        Tree::plant(self.machine, self.state)?;
        let capacities = Capacities::new(self.graph);
        capacities.store(self.machine, self.state)?;
        let point = Point::start(self.machine, self.graph, self.schedule, &capacities.size)?;
        let zero = Int::constant(&self.graph.firms, 0);
        Ok([point.parts(), vec![(PRICES, zero.clone()), (EARLIER_PRICES, zero)]].concat())
    }

    fn weigh(&mut self, step: usize) -> Result<Parts, Abort> {
        let rule = self.schedule.rule(step);
        let capacities = Capacities::load(self.state, self.graph);
        let point = Point::take(self.state, self.graph);
        let (window, weights) = Window::new(self.machine, self.graph, &rule, &capacities, &point)?;
        let mut parts = window.parts();
        parts.extend((step == 0).then(|| (MEND_WEIGHTS, weights.clone())));
        parts.extend([(WEIGHTS, weights), (GAIN_BITS, point.gain_bits)]);
        Ok(parts)
    }

    /// Finds the divisors of firms and subtrees, and beside that their first imbalances.
    fn probe(&mut self, step: usize) -> Result<Parts, Abort> {
        let graph = self.graph;
        let rule = self.schedule.rule(step);
        Tree::adopt_mended(self.machine, self.state)?;
        let tree = Tree::load(self.machine, self.state)?;
        let window = Window::load(self.state, graph);

        let payables = graph.accounts(Payable).inner();
        let weights = graph.copy_to_reverse_arcs(self.machine, &self.state.take(WEIGHTS, payables))?;
        let probe = Probe { samples: self.schedule.samples, gain: rule.subtree_gain, number: step };
        let divisor = tree.probe(self.machine, &weights, probe, self.coins)?;
        let gain_bits = tree.read_links(self.machine, &self.state.take(GAIN_BITS, payables))?;
        let has_child = graph.any(|side| tree.to_child(side).clone());
        let subtrees = Stepper::of_subtrees(&rule, &divisor, &gain_bits, &has_child);
        let firms = Stepper::of_firms(&weights::firm_divisor(graph, &rule, &weights));
        self.schedule_early(&[firms.parts(FIRM_STEPS), subtrees.parts(SUBTREE_STEPS)].concat());

        let latest = prices(self.state, graph);
        let prices = prices::extrapolate(&rule, &latest, &self.state.get(EARLIER_PRICES, &graph.firms));
        let trial = window.trial(&rule, &gains(self.machine, graph, &prices)?);
        let firm_imbalances = window.sums.imbalance(self.machine, graph, &trial)?;
        let subtree_imbalances = tree.subtree_sums(self.machine, &firm_imbalances)?;
        let iterate = Iterate { prices, firms, subtrees, firm_imbalances, subtree_imbalances };
        Ok([iterate.parts(), vec![(EARLIER_PRICES, latest)]].concat())
    }

    fn iterate(&mut self, step: usize, iterations: std::ops::Range<usize>) -> Result<Parts, Abort> {
        let graph = self.graph;
        let rule = self.schedule.rule(step);
        let tree = Tree::load(self.machine, self.state)?;
        let window = Window::load(self.state, graph);
        let mut iterate = Iterate::take(self.state, graph);
        let mut parts = Vec::new();
        for iteration in iterations {
            let firms = iterate.firms.step(rule.of_firms(iteration), &iterate.firm_imbalances);
            let subtrees = iterate.subtrees.step(rule.of_subtrees(iteration), &iterate.subtree_imbalances);
            let from_above = tree.ancestor_sums(self.machine, &wrapped(&subtrees.velocity, PRICE_BITS))?;
            let prices = wrapped(&(&iterate.prices + &firms.velocity + from_above), PRICE_BITS);
            let gain = gains(self.machine, graph, &prices)?;
            let trial = window.trial(&rule, &gain);
            if self.schedule.prediction(step) == Some(iteration + 1) {
                parts.push((MEND_WEIGHTS, self.predict_weights(step, &window.moved(&rule, &trial, &gain))));
            }
            if iteration + 1 == rule.iterations {
                Window::remove(self.state);
                return Ok(
                    [parts, window.moved(&rule, &trial, &gain).parts(), vec![(PRICES, prices)]].concat()
                );
            }
            let firm_imbalances = window.sums.imbalance(self.machine, graph, &trial)?;
            let subtree_imbalances = tree.subtree_sums(self.machine, &firm_imbalances)?;
            iterate = Iterate { prices, firms, subtrees, firm_imbalances, subtree_imbalances };
        }
        Ok([parts, iterate.parts()].concat())
    }

    /// The weights that the next step would have at this point, but for its new scales.
    fn predict_weights(&mut self, step: usize, point: &Point) -> Int {
        let rule = self.schedule.rule(step + 1);
        let size = Capacities::load(self.state, self.graph).size;
        let slack = weights::floor_slack(&rule, &point.slack, &point.scale, &size);
        weights::weight(&rule, &point.log_of_room(), &slack, &size)
    }

    fn round(&mut self) -> Parts {
        Capacities::remove(self.state);
        self.state.remove(EARLIER_PRICES);
        vec![(FLOW, Point::take(self.state, self.graph).flow(self.graph))]
    }

    fn schedule_early(&mut self, parts: &Parts) {
        parts.iter().for_each(|(_, value)| self.machine.schedule_early(value.bits()));
    }
}

impl Iterate {
    fn parts(self) -> Parts {
        let sums = vec![
            (PRICES, self.prices),
            (FIRM_IMBALANCES, self.firm_imbalances),
            (SUBTREE_IMBALANCES, self.subtree_imbalances),
        ];
        [sums, self.firms.parts(FIRM_STEPS), self.subtrees.parts(SUBTREE_STEPS)].concat()
    }

    fn take(state: &mut SecretState, graph: &Graph) -> Self {
        Self {
            prices: state.take(PRICES, &graph.firms),
            firms: Stepper::take(state, FIRM_STEPS, &graph.firms),
            subtrees: Stepper::take(state, SUBTREE_STEPS, &graph.firms),
            firm_imbalances: state.take(FIRM_IMBALANCES, &graph.firms),
            subtree_imbalances: state.take(SUBTREE_IMBALANCES, &graph.firms),
        }
    }
}
