//! The way on from the fixed schedule to an optimum that is proved.
//!
//! Each *refinement* is a few phases of [`relaxation`], and then a try at a [`certificate`].

mod certificate;
mod relaxation;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, Scalar, SecretState, Span, Vector};
use gridlock_graph::Graph;

use self::certificate::LEVEL_BITS;
use self::relaxation::{PRICE_BITS, Solution};
use crate::bound::PRICE_FRACTION;
use crate::labels::Direction;

/// The weight starts as 2 to this power…
const FIRST_WEIGHT_LOG: usize = 5;
/// …and may double until it is 2 to this one.
const LAST_WEIGHT_LOG: usize = 10;

const FLOW: Key<Vector> = Key::new("exact: flows");
const PRICE: Key<Vector> = Key::new("exact: prices");
const WEIGHT: Key<Scalar> = Key::new("exact: weight");

/// The exact solver between phases.
pub struct Exact {
    solution: Solution,
    /// A scalar, and a secret power of two.
    weight: Int,
}

impl Exact {
    /// Takes over the fixed schedule's flow and prices.
    pub fn start(machine: &Machine, flow: Int, price: &Int) -> Self {
        let solution = Solution { flow, price: price >> (PRICE_FRACTION - FIRST_WEIGHT_LOG) };
        Self { solution, weight: Int::constant(&Span::scalar(machine.lanes()), 1 << FIRST_WEIGHT_LOG) }
    }

    pub fn phase(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        direction: Direction,
        rounds: usize,
    ) -> Result<(), Abort> {
        self.solution = relaxation::phase(machine, graph, &self.solution, &self.weight, direction, rounds)?;
        Ok(())
    }

    /// Replaces `best` by this solver's flow if that is balanced and no worse, and returns whether it was.
    ///
    /// A balanced flow has nothing more to gain at this weight, so the weight then doubles, in case
    /// the flow turns out not to be optimal.
    pub fn end_refinement(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        best: &mut Int,
    ) -> Result<Bits, Abort> {
        let Solution { flow, price } = &mut self.solution;
        let flows = graph.copy_to_reverse_arcs(machine, flow)?;
        let balanced = !machine.any(&graph.imbalance(&flows).is_nonzero())?;
        let better = &balanced & !machine.total(&(&*flow - &*best))?.is_negative();
        *best = Int::choose(&better.fill(best.span()), flow, best);

        let doubles = balanced & !self.weight.bit(LAST_WEIGHT_LOG);
        *price = Int::choose(&doubles.fill(&graph.firms), &(&*price << 1), price).saturate(PRICE_BITS);
        self.weight =
            Int::choose(&doubles, &(&self.weight << 1), &self.weight).assume_range(0..=1 << LAST_WEIGHT_LOG);
        Ok(better)
    }

    /// Whether the prices lead to a proof that a valid flow is optimal.
    pub fn certifies(
        &self,
        machine: &mut Machine,
        graph: &Graph,
        flow: &Int,
        passes: usize,
    ) -> Result<Bits, Abort> {
        let levels = self.over_weight(&self.solution.price).saturate(LEVEL_BITS);
        certificate::certify(machine, graph, flow, &levels, passes)
    }

    /// Its prices, as the bound takes them.
    pub fn price(&self) -> Int {
        self.over_weight(&(&self.solution.price << PRICE_FRACTION))
    }

    fn over_weight(&self, price: &Int) -> Int {
        let shifted = |(power, bit): (usize, &Bits)| (price >> power).when(&bit.fill(price.span()));
        let terms = self.weight.bits().iter().enumerate().skip(FIRST_WEIGHT_LOG).map(shifted);
        terms.fold(Int::constant(price.span(), 0), |level, term| level.xor(&term))
    }

    pub fn load(machine: &Machine, state: &mut SecretState, graph: &Graph) -> Self {
        let (flow, price) =
            (state.get(FLOW, graph.accounts(Payable).inner()), state.get(PRICE, &graph.firms));
        Self { solution: Solution { flow, price }, weight: state.get_scalar(WEIGHT, machine.lanes()) }
    }

    pub fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        state.put(
            machine,
            &[FLOW.with(&self.solution.flow), PRICE.with(&self.solution.price), WEIGHT.with(&self.weight)],
        )
    }
}
