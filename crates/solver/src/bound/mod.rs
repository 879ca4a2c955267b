//! The auditor's upper bound on the optimum, by linear programming duality.
//!
//! Give every firm a whole-number *level*. An account's *gain* is 1, less its debtor's level, plus its
//! creditor's. Levels cancel around any balanced flow, so no result beats the sum of capacity times gain
//! over the accounts that gain. That holds for any levels, and for any capacities that every valid flow keeps
//! to. So only the tightening and the last step must be right. The [`prices`] only make the bound small.

mod prices;
mod tightening;

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Scalar, SecretState, Vector};
use gridlock_graph::{Graph, Links, Oblivious};
use serde::{Deserialize, Serialize};

use self::prices::Prices;
use self::tightening::tighten;
use crate::rings::floating_point;

/// The fraction bits of the prices that the bound starts from.
pub const PRICE_FRACTION: usize = 8;
/// Passes of bound tightening, before and again after that along links.
const TIGHTENINGS: usize = 5;
const ITERATIONS_PER_STEP: usize = 8;
/// Good prices differ by whole levels and a little noise. Of so many ways of rounding them, one is likely to
/// remove the noise.
const ROUNDINGS: i128 = 4;

const CAPACITY: Key<Vector> = Key::new("bound: capacities");
/// The result.
pub const UPPER_BOUND: Key<Scalar> = Key::new("upper bound");

/// The next step towards the bound.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum BoundStage {
    /// Lowers the capacities to what could be used.
    Tighten,
    /// Does the same along chains and rings of any length.
    FollowLinks,
    /// Tightens again, and sets up the search for prices.
    Start,
    /// A few iterations of that search.
    Iterate {
        /// How many are left.
        left: usize,
    },
    /// Rounds the prices, and adds up the bound.
    Evaluate,
}

/// What a step towards the bound works with.
pub struct Bound<'a, 'o, 'b> {
    pub machine: &'a mut Oblivious<'o, 'b>,
    pub state: &'a mut SecretState,
    pub graph: &'a Graph,
    pub iterations: usize,
    /// A flow that balances, or nearly, and a guess at prices that fit it.
    pub flow: Int,
    pub price: Int,
}

impl Bound<'_, '_, '_> {
    /// Does one stage and returns the next. After the last, the state holds the [`UPPER_BOUND`].
    pub fn step(self, stage: BoundStage) -> Result<Option<BoundStage>, Abort> {
        let Self { machine, state, graph, iterations, flow, price } = self;
        let with_left = |left| if left > 0 { BoundStage::Iterate { left } } else { BoundStage::Evaluate };
        Ok(Some(match stage {
            BoundStage::Tighten => {
                let capacity = tighten(machine, graph, graph.capacity(Payable), TIGHTENINGS)?;
                state.put(machine, &[CAPACITY.with(&capacity)])?;
                BoundStage::FollowLinks
            }
            BoundStage::FollowLinks => {
                let capacity = tighten_along_links(machine, graph, &state.get(CAPACITY, flow.span()))?;
                state.put(machine, &[CAPACITY.with(&capacity)])?;
                BoundStage::Start
            }
            BoundStage::Start => {
                let capacity = tighten(machine, graph, &state.get(CAPACITY, flow.span()), TIGHTENINGS)?;
                state.put(machine, &[CAPACITY.with(&capacity)])?;
                Prices::start(machine, state, graph, &capacity, &flow.min(&capacity), &price)?;
                with_left(iterations)
            }
            BoundStage::Iterate { left } => {
                let count = left.min(ITERATIONS_PER_STEP);
                Prices::advance(machine, state, graph, count)?;
                with_left(left - count)
            }
            BoundStage::Evaluate => {
                let (capacity, found) = (state.take(CAPACITY, flow.span()), Prices::finish(state, graph));
                let mut bound = evaluate(machine, graph, &capacity, &found)?;
                // The search sees an account only to a 512th of its capacity, so beside giants it can spoil a good guess.
                if iterations > 0 {
                    bound = bound.min(&evaluate(machine, graph, &capacity, &price)?);
                }
                return state.put(machine, &[UPPER_BOUND.with(&bound)]).map(|()| None);
            }
        }))
    }
}

/// Whether a total is at most 2⁻⁷ + 2⁻⁹ of a bound below it, which is just under a hundredth.
pub fn is_near(total: &Int, bound: &Int) -> Bits {
    !(total + (bound >> 7) + (bound >> 9)).is_below(bound)
}

/// Tightens each firm's largest payable by what its largest receivable has lost, along whole chains and rings.
///
/// A payable must lose its *excess* over all that its debtor is owed, and besides what the link before it
/// loses. So it loses the largest sum of the excesses of a stretch of links that ends with it.
fn tighten_along_links(machine: &mut Oblivious, graph: &Graph, capacity: &Int) -> Result<Int, Abort> {
    let capacities = graph.copy_to_reverse_arcs(machine, capacity)?;
    let owed = graph.accounts(Receivable).sum(&capacities[Receivable]);
    let excess = capacity - graph.accounts(Payable).spread(&owed);
    let priority = graph.copy_to_reverse_arcs(machine, &floating_point(capacity))?;

    let link = [excess.positive_part(), excess, Int::constant(capacity.span(), 1)];
    let join = |[loss, excess, is_whole]: &[Int; 3], [own_loss, own_excess, own_is_whole]: &[Int; 3]| {
        let passed_on = loss.shallow_add(own_excess);
        let counts = own_is_whole.bit(0) & own_loss.is_below(&passed_on);
        [
            Int::choose(&counts, &passed_on, own_loss).assume_range(own_loss.range()),
            excess.shallow_add(own_excess),
            is_whole.when(&own_is_whole.bit(0)),
        ]
    };
    let [loss, ..] = Links::fold(machine, &priority, &link, join)?;
    Ok((capacity - loss).assume_range(capacity.range()))
}

/// A scalar: the least of the bounds that the roundings give, and of the sum of all capacities.
fn evaluate(machine: &mut Oblivious, graph: &Graph, capacity: &Int, price: &Int) -> Result<Int, Abort> {
    let gain = |machine: &mut Oblivious, rounding: i128| {
        let level = &price.plus((rounding << PRICE_FRACTION) / ROUNDINGS) >> PRICE_FRACTION;
        graph.difference(machine, &level).map(|difference| (-&difference).plus(1))
    };
    // Two roundings of a price differ by at most a level, and always in the same direction. So the gains of all
    // exceed this by at most two, and only this needs a long multiplication.
    let common = gain(machine, 0)?.plus(-1).positive_part();
    let mut sums = vec![capacity.times(&common), capacity.clone()];
    for rounding in 0..ROUNDINGS {
        let rest = (gain(machine, rounding)?.positive_part() - &common).assume_range(0..=2);
        sums.push(Int::select([(&rest.bit(0), capacity.clone()), (&rest.bit(1), capacity << 1)]));
    }
    let sums = machine.totals(&sums)?;
    let bounds =
        Vec::from_iter(sums[2..].iter().map(|rest| sums[0].shallow_add(rest)).chain([sums[1].clone()]));
    Ok(bounds[1..].iter().fold(bounds[0].clone(), |least, bound| least.min(bound)))
}

#[cfg(test)]
mod tests {
    use gridlock_circuit::{Clear, Opener};

    use super::*;
    use crate::test_graphs::{graph, read};

    /// What is tightened too far would make the bound false. The limit of plain passes is known to be true.
    #[test]
    fn links_tighten_no_further_than_plain_passes_and_as_far_on_a_ring() {
        let mut random = fastrand::Rng::with_seed(4);
        for case in 0..100 {
            let firms = random.usize(2..20);
            let mut debts =
                Vec::from_iter((0..firms).map(|firm| (firm, (firm + 1) % firms, random.i64(20..60))));
            let others =
                (0..case % 10).map(|_| (random.usize(..firms), random.usize(..firms), random.i64(0..50)));
            debts.extend(others);
            debts.sort_unstable();
            let mut backend = Clear::new(1 + case % 3);
            let opener = &mut Opener::new(&mut backend).unwrap();
            let graph = graph(opener, firms, &debts);
            let capacity = graph.capacity(Payable);
            let along_links = tighten_along_links(
                &mut Oblivious::with_vault(opener, &graph, &mut SecretState::default()),
                &graph,
                capacity,
            )
            .unwrap();
            let limit = tighten(opener, &graph, capacity, 2 * firms).unwrap();
            let (along_links, limit) = (read(opener, &along_links), read(opener, &limit));
            assert!(along_links.iter().zip(&limit).all(|(ours, limit)| ours >= limit));
            assert!(case % 10 > 0 || along_links == limit);
        }
    }
}
