//! Prices that fit a nearly optimal flow, by plain PDHG from that flow (Pock and Chambolle, 2011).
//!
//! The descent's own prices only have to make the *flow* exact, and give a loose bound. Here
//! the flow is thrown away. Each account keeps a stride of a sixteenth to an eighth of its own capacity, in a
//! unit of its own, so accounts of all sizes take part at once. The result is a moving average of the prices.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Vector, width_of};
use gridlock_graph::{Graph, Sides};

use super::PRICE_FRACTION;

/// The fraction bits of a gain.
const GAIN_FRACTION: usize = 5;
/// An account's *size* is the power of two above its capacity. Its stride is that over 2 to this power.
const STRIDE_SHIFT: usize = 4;
/// So in the account's unit, a flow has this many bits, and moves by its gain.
const FLOW_BITS: usize = STRIDE_SHIFT + GAIN_FRACTION;
/// The bits of a gain that count, sign included.
const GAIN_BITS: usize = GAIN_FRACTION + 3;
/// The bits of a price, sign included.
const PRICE_BITS: usize = 9 + PRICE_FRACTION;
/// The moving average closes its distance to the price over 2 to this power.
const LAG: usize = 4;

/// Each payable's flow and capacity, in its own unit.
const FLOW: Key<Vector> = Key::new("bound: flows");
const TOP: Key<Vector> = Key::new("bound: tops");
/// A firm's size is the power of two above the sum of its accounts'. This is by how many bits each is smaller.
const SHIFT: Sides<Key<Vector>> =
    Sides([Key::new("bound: payable shifts"), Key::new("bound: receivable shifts")]);
const OUTFLOW: Key<Vector> = Key::new("bound: outflows");
const PRICE: Key<Vector> = Key::new("bound: prices");
const AVERAGE: Key<Vector> = Key::new("bound: averages");

/// What changes from one iteration to the next.
pub struct Prices {
    flow: Int,
    /// What each firm's payables carry beyond its receivables, in a unit that follows the firm's size.
    outflow: Int,
    price: Int,
    average: Int,
}

impl Prices {
    /// Stores the starting point. It takes the flow for balanced.
    pub fn start(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        capacity: &Int,
        flow: &Int,
        price: &Int,
    ) -> Result<(), Abort> {
        let exponent = capacity.bit_length();
        let in_units = |cents: &Int| {
            (&cents.assume_range(capacity.range()) << FLOW_BITS).shifted_right(&exponent, FLOW_BITS)
        };
        let (flow, residual) = (in_units(flow), in_units(&(capacity - flow)));
        let top = (&flow + residual).assume_range(flow.range());

        let exponents = graph.copy_to_reverse_arcs(machine, &exponent)?;
        let sizes = Sides::from_fn(|side| {
            let size = Int::unsigned(&exponents[side].one_hot(&exponents[side].is_nonzero()));
            graph.accounts(side).sum(&size)
        });
        let of_firms = (&sizes[Payable] + &sizes[Receivable]).bit_length();
        let shift = Sides::from_fn(|side| {
            (graph.accounts(side).spread(&of_firms) - &exponents[side]).positive_part()
        });

        let price = price.saturate(PRICE_BITS);
        let prices = Self { flow, outflow: Int::constant(&graph.firms, 0), average: price.clone(), price };
        let fixed = [
            TOP.with(&top),
            SHIFT[Payable].with(&shift[Payable]),
            SHIFT[Receivable].with(&shift[Receivable]),
        ];
        state.put(machine, &fixed)?;
        prices.store(machine, state)
    }

    /// Runs so many iterations.
    pub fn advance(
        machine: &mut Machine,
        state: &mut SecretState,
        graph: &Graph,
        count: usize,
    ) -> Result<(), Abort> {
        let [flow, top] = [FLOW, TOP].map(|key| state.get(key, graph.accounts(Payable).inner()));
        let [outflow, price, average] = [OUTFLOW, PRICE, AVERAGE].map(|key| state.get(key, &graph.firms));
        let mut prices = Self { flow, outflow, price, average };

        // A firm overlooks accounts that are smaller than it by more than this.
        let most = width_of(&(0..=graph.most_accounts() as i128)).max(6) + 4;
        let has_shift = Sides::from_fn(|side| {
            let shift = state
                .get(SHIFT[side], graph.accounts(side).inner())
                .saturate(width_of(&(0..=most as i128 + 1)));
            let mut cases = shift.one_hot(&Bits::constant(shift.span(), true));
            cases.truncate(most + 1);
            cases
        });
        for _ in 0..count {
            prices.iterate(machine, graph, &top, &has_shift, most)?;
        }
        prices.store(machine, state)
    }

    /// Takes the result out of the state.
    pub fn finish(state: &mut SecretState, graph: &Graph) -> Int {
        [FLOW, TOP, SHIFT[Payable], SHIFT[Receivable], OUTFLOW, PRICE]
            .into_iter()
            .for_each(|key| state.remove(key));
        state.take(AVERAGE, &graph.firms)
    }

    fn iterate(
        &mut self,
        machine: &mut Machine,
        graph: &Graph,
        top: &Int,
        has_shift: &Sides<Vec<Bits>>,
        most: usize,
    ) -> Result<(), Abort> {
        let gain = gain(machine, graph, &self.price)?.saturate(GAIN_BITS);
        let wanted = &self.flow + &gain;
        let is_below_top = wanted.is_below(top);
        let is_free = &is_below_top ^ wanted.is_negative();
        let flow = Int::select([(&is_free, wanted.assume_range(top.range())), (&!is_below_top, top.clone())]);
        let change = graph.copy_to_reverse_arcs(machine, &(&flow - &self.flow).assume_range(gain.range()))?;

        // The sizes of a firm's accounts add up to less than its own, and so no sum needs more bits.
        let range = (&change[Payable] << most).range();
        let sum = |side: Side| {
            let shifted = |(shift, is)| (is, &change[side] << (most - shift));
            let terms = Int::select(has_shift[side].iter().enumerate().skip(1).map(shifted));
            graph.accounts(side).reduce(&terms, |left, right| (left + right).assume_range(range.clone()))
        };
        let change = (sum(Payable) - sum(Receivable)).assume_range(range);
        let bound = 1 << (FLOW_BITS + most);
        self.outflow = (&self.outflow + &change).assume_range(-bound..=bound - 1);

        // The price moves by the extrapolated outflow over a stride of the firm's size. That is up to twice what
        // Pock and Chambolle allow, and is stable because about half the flows lie at a bound.
        let wrapped = |price: Int| price.assume_range(-1 << (PRICE_BITS - 1)..=(1 << (PRICE_BITS - 1)) - 1);
        let shift = most + GAIN_FRACTION - PRICE_FRACTION;
        self.price = wrapped(self.price.plus_rounded(&(&self.outflow + change), shift));
        self.average = wrapped(self.average.plus_rounded(&(&self.price - &self.average), LAG));
        self.flow = flow;
        machine.schedule_early(self.average.bits());
        Ok(())
    }

    fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        let Self { flow, outflow, price, average } = self;
        state
            .put(machine, &[FLOW.with(flow), OUTFLOW.with(outflow), PRICE.with(price), AVERAGE.with(average)])
    }
}

/// Each payable's gain, with [`GAIN_FRACTION`] fraction bits.
fn gain(machine: &mut Machine, graph: &Graph, price: &Int) -> Result<Int, Abort> {
    let price = price >> (PRICE_FRACTION - GAIN_FRACTION);
    let creditors = graph.of_creditors(machine, &price)?;
    Ok(creditors - graph.accounts(Payable).spread(&price.plus(-1 << GAIN_FRACTION)))
}
