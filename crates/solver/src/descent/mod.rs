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
mod steps;
mod sums;
#[cfg(test)]
mod tests;
mod tuning;
mod weights;
mod window;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, SecretState, Vector};
use gridlock_graph::{Graph, Oblivious, Sides};

use self::point::{Capacities, Point, flow_bits};
pub use self::prices::gains;
use self::schedule::Rule;
pub use self::schedule::{DescentSchedule, PRICE_BITS, PRICE_FRACTION};
pub use self::stage::DescentStage;
use self::stage::Task;
use self::steps::Stepper;
use self::window::Window;
use crate::numbers::{at_least, at_most, wrapped};
use crate::tree::{MEND_WEIGHTS, Probe, Tree};

const FLOW: Key<Vector> = Key::new("descent: flows");
const PRICES: Key<Vector> = Key::new("descent: prices");
const EARLIER_PRICES: Key<Vector> = Key::new("descent: prices a step ago");
const VELOCITIES: Key<Vector> = Key::new("descent: last moves of prices");
const WEIGHTS: Key<Vector> = Key::new("descent: weights");
const GAIN_BITS: Key<Vector> = Key::new("descent: lengths of gains at the weighing");
const FIRM_STEPS: Key<Vector> = Key::new("descent: steps of firms");
const SUBTREE_STEPS: Key<Vector> = Key::new("descent: steps of subtrees");
const LINK_WEIGHTS: Key<Vector> = Key::new("descent: weights of links");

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

impl Descent<'_, '_, '_> {
    /// Does one stage, and returns the next if there is one.
    pub fn step(&mut self, stage: DescentStage) -> Result<Option<DescentStage>, Abort> {
        let schedule = self.schedule;
        let mending = (stage.mend(schedule))
            .map(|(mend, at)| mend.record(self.machine, self.state, self.coins, at))
            .transpose()?;
        for task in stage.tasks(schedule) {
            let parts = match task {
                Task::Start => self.start()?,
                Task::Weigh { step } => self.weigh(step)?,
                Task::Probe { step } => self.probe(step)?,
                Task::Iterate { step, done } => self.iterate(step, done)?,
                Task::Round => self.round(),
            };
            self.state
                .put(self.machine, &Vec::from_iter(parts.iter().map(|(key, value)| key.with(value))))?;
        }
        let mend = mending.map(|mending| mending.finish(self.machine, self.state)).transpose()?;
        Ok(stage.next(schedule, mend.flatten()))
    }

    fn start(&mut self) -> Result<Parts, Abort> {
        Tree::plant(self.machine, self.state)?;
        let capacities = Capacities::new(self.graph);
        capacities.store(self.machine, self.state)?;
        let bound = capacities.tightened(self.machine, self.graph, self.schedule.tightenings)?;
        let exists = capacities.size.is_nonzero();
        let mut parts = Point::start(&self.schedule.start(), &bound, &exists).parts();
        // The first tree follows the accounts that will be heavy once the flows have grown.
        parts.push((MEND_WEIGHTS, weights::clamped(&(&bound >> 2), &exists)));
        parts.extend([PRICES, EARLIER_PRICES].map(|key| (key, Int::constant(&self.graph.firms, 0))));
        Ok(parts)
    }

    fn weigh(&mut self, step: usize) -> Result<Parts, Abort> {
        let rule = self.rule(step);
        let capacities = Capacities::load(self.state, self.graph);
        let point = Point::take(self.state, self.graph);
        let (window, weights) = Window::new(self.machine, self.graph, &rule, &capacities, &point)?;
        Ok([window.parts(), vec![(WEIGHTS, weights), (GAIN_BITS, point.gain_bits)]].concat())
    }

    /// Finds the divisors of firms and subtrees, and beside that their first imbalances and steps.
    fn probe(&mut self, step: usize) -> Result<Parts, Abort> {
        let graph = self.graph;
        let rule = self.rule(step);
        let old_tree = Tree::load(self.machine, self.state)?;
        if self.schedule.mend(step).is_some() {
            Tree::adopt_mended(self.machine, self.state)?;
        }
        let tree = Tree::load(self.machine, self.state)?;
        let old_links = Sides::from_fn(|side| Int::from(&old_tree.to_parent(side)));
        let keeps_link = tree.at_parent_arc(&old_links).bit(0);
        let weights = self.state.take(WEIGHTS, graph.accounts(Payable).inner());
        let mut parts = Vec::from_iter(self.schedule.mend(step + 1).map(|_| (MEND_WEIGHTS, weights.clone())));
        let weights = graph.copy_to_reverse_arcs(self.machine, &weights)?;
        let firms = Stepper::of_firms(&weights::firm_divisor(graph, &rule, &weights));
        let (subtrees, link_weights) = self.set_up_subtrees(step, &tree, &weights, &keeps_link)?;

        let window = Window::load(self.state, graph);
        let latest = prices(self.state, graph);
        let prices = prices::extrapolate(&rule, &latest, &self.state.get(EARLIER_PRICES, &graph.firms));
        let trial = window.trial(&rule, &gains(self.machine, graph, &prices)?);
        let of_firms = window.sums.imbalance(self.machine, graph, &trial)?;
        let of_subtrees = tree.subtree_sums(self.machine, &of_firms)?;
        parts.extend(firms.answer(&rule, false, &of_firms).parts(FIRM_STEPS));
        parts.extend(subtrees.answer(&rule, false, &of_subtrees).parts(SUBTREE_STEPS));
        parts.extend([
            (LINK_WEIGHTS, link_weights),
            (PRICES, prices),
            (EARLIER_PRICES, latest),
            (VELOCITIES, Int::constant(&graph.firms, 0)),
        ]);
        Ok(parts)
    }

    /// Also returns the weights of their links.
    fn set_up_subtrees(
        &mut self,
        step: usize,
        tree: &Tree,
        weights: &Sides<Int>,
        keeps_link: &Bits,
    ) -> Result<(Stepper, Int), Abort> {
        let graph = self.graph;
        let rule = self.rule(step);
        let probe = Probe { samples: rule.samples, gain: rule.subtree_gain, number: step };
        // Unless they are deferred, so many exchanges are cut into two evaluations.
        let mut divisor = self.machine.defer(|machine| tree.probe(machine, weights, probe, self.coins))?;
        let link_weights = tree.at_parent_arc(weights);
        if step > 0 {
            // The probe is rough. Where the link is the same, what the last step learned corrects it by a few bits.
            let last = Stepper::take(self.state, SUBTREE_STEPS, &graph.firms);
            let learned = &last.divisor + &link_weights - self.state.get(LINK_WEIGHTS, &graph.firms);
            let applies = keeps_link & last.is_active();
            let change = at_most(&at_least(&(learned - &divisor), -rule.learned_below), rule.learned_above);
            divisor = (divisor + change.when(&applies)).positive_part();
        }

        let gain_bits = self.state.take(GAIN_BITS, graph.accounts(Payable).inner());
        let gain_bits = tree.read_links(self.machine, &gain_bits)?;
        let has_child = graph.any(|side| tree.to_child(side).clone());
        Ok((Stepper::of_subtrees(&rule, &divisor, &gain_bits, &has_child), link_weights))
    }

    /// Moves the prices by their steps, and finds the next steps.
    fn iterate(&mut self, step: usize, done: usize) -> Result<Parts, Abort> {
        let graph = self.graph;
        let rule = self.rule(step);
        let tree = Tree::load(self.machine, self.state)?;
        let window = Window::load(self.state, graph);
        let [firms, subtrees] =
            [FIRM_STEPS, SUBTREE_STEPS].map(|key| Stepper::take(self.state, key, &graph.firms));

        // A firm's first step counts half.
        let own = &firms.step >> usize::from(done == 0);
        let from_above = tree.ancestor_sums(self.machine, &wrapped(&subtrees.step, PRICE_BITS))?;
        let last_move = self.state.take(VELOCITIES, &graph.firms);
        let velocity = prices::velocity(&last_move, rule.momentum(done), &own, &from_above);
        let prices = wrapped(&(prices(self.state, graph) + &velocity), PRICE_BITS);
        let gain = gains(self.machine, graph, &prices)?;
        let trial = window.trial(&rule, &gain);

        let mut parts = vec![(PRICES, prices)];
        if done + 1 == rule.iterations {
            Window::remove(self.state);
            parts.extend(window.moved(&rule, &trial, &gain).parts());
            parts.extend(subtrees.parts(SUBTREE_STEPS));
        } else {
            let of_firms = window.sums.imbalance(self.machine, graph, &trial)?;
            let of_subtrees = tree.subtree_sums(self.machine, &of_firms)?;
            parts.extend(firms.answer(&rule, false, &of_firms).parts(FIRM_STEPS));
            parts
                .extend(subtrees.answer(&rule, rule.may_double(done + 1), &of_subtrees).parts(SUBTREE_STEPS));
            parts.push((VELOCITIES, velocity));
        }
        Ok(parts)
    }

    fn round(&mut self) -> Parts {
        Capacities::remove(self.state);
        Stepper::take(self.state, SUBTREE_STEPS, &self.graph.firms);
        self.state.remove(LINK_WEIGHTS);
        self.state.remove(EARLIER_PRICES);
        vec![(FLOW, Point::take(self.state, self.graph).flow(self.graph))]
    }

    fn rule(&self, step: usize) -> Rule {
        self.schedule.rule(step, flow_bits(self.graph))
    }
}
