//! Netting between pairs of firms. By itself it gives the [floor](crate::floor) under every result.
//!
//! It comes after the solves, so that no two firms are left owing each other.
//!
//! A firm's payables and its receivables are each in ascending order of counterparty: the join confirms
//! nothing on a side of a book that is not. So a merging network (Batcher, 1968) within each firm puts what
//! it owes another next to what that one owes it. Both firms do so, and arrive at the same amount.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Segments, Selection, Shift, Span};
use gridlock_graph::{Graph, Sides};

/// Adds to a valid flow all that pairs of firms still owe each other.
pub fn net(machine: &mut Machine, graph: &Graph, flow: &Int) -> Result<Int, Abort> {
    let capacity = graph.capacity(Payable);
    let residual = (capacity - flow).assume_range(capacity.range());
    Ok((flow + mutual(machine, graph, &residual)?).assume_range(capacity.range()))
}

/// For each payable, the lesser of its debt and the debt that its creditor owes back. That is a balanced flow.
///
/// No debt may exceed its account's capacity.
pub fn mutual(machine: &mut Machine, graph: &Graph, debts: &Int) -> Result<Int, Abort> {
    let (debts, has_debt) = graph.copy_to_reverse_arcs_with(machine, debts, &[debts.is_nonzero()])?;
    let keys = keys(machine, graph, Sides::from_fn(|side| &has_debt[side][0]))?;
    let pairs = Pairs::new(graph, &keys);
    Ok(pairs.at_payables(&pairs.lesser(&debts)))
}

/// Each firm's accounts of both sides in one list, and the way to sort it by counterparty.
struct Pairs {
    on_side: Sides<Selection>,
    network: Vec<Comparators>,
    /// Of two neighbours in a sorted list, exactly one is at an odd place. It does the pair's arithmetic.
    odd: Selection,
    next: Shift,
    /// Whether each place has the same counterparty as the one before it, and as the one after it.
    same_as: [Bits; 2],
}

/// One layer of the network.
struct Comparators {
    places: Shift,
    swaps: Bits,
}

impl Pairs {
    fn new(graph: &Graph, keys: &Sides<Int>) -> Self {
        let lists = Lists::new(graph);
        let on_side = Sides::from_fn(|side| lists.select(|place, _| (place < 0) == (side == Payable)));
        let mut keys = concatenate(&on_side, keys);

        // Counted from the first receivable, the comparators are the same for lists of any length.
        let mut network = Vec::new();
        for stride in (0..=graph.most_accounts().next_power_of_two().ilog2()).rev().map(|bit| 1 << bit) {
            let is_early = |place: isize, ends: [isize; 2]| {
                place & stride != 0 && place >= ends[0] && place + stride < ends[1]
            };
            let places = Shift {
                early: lists.select(is_early),
                late: lists.select(|place, ends| is_early(place - stride, ends)),
            };
            let swaps = keys.compress(&places.late).is_below(&keys.compress(&places.early));
            let comparators = Comparators { places, swaps };
            keys = comparators.apply(&keys);
            network.push(comparators);
        }

        let both = lists.segments();
        let next = both.shift(1);
        let same = !Bits::differ(keys.compress(&next.early).bits(), keys.compress(&next.late).bits());
        Self {
            on_side,
            network,
            odd: both.select(|place, _| place % 2 == 1),
            same_as: [same.expand(&next.late), same.expand(&next.early)],
            next,
        }
    }

    /// For each odd place, the lesser of its pair's two amounts, or zero if it is in no pair.
    fn lesser(&self, amounts: &Sides<Int>) -> Int {
        let amounts = concatenate(&self.on_side, amounts);
        let sorted = self.network.iter().fold(amounts, |amounts, comparators| comparators.apply(&amounts));
        let is_same = self.same_as.each_ref().map(|same| same.compress(&self.odd));
        let partner =
            Int::select(is_same.iter().zip(self.neighbours(&sorted).map(|of| of.compress(&self.odd))));
        sorted.compress(&self.odd).min(&partner)
    }

    /// Gives each pair's amount to its payable.
    fn at_payables(&self, amounts: &Int) -> Int {
        let own = amounts.expand(&self.odd);
        let sorted = own.xor(&Int::select(self.same_as.iter().zip(self.neighbours(&own))));
        let unsorted = self.network.iter().rfold(sorted, |amounts, comparators| comparators.apply(&amounts));
        unsorted.compress(&self.on_side[Payable])
    }

    /// What is before each place, and what is after it.
    fn neighbours(&self, values: &Int) -> [Int; 2] {
        [values.moved(|bit| self.next.later(bit)), values.moved(|bit| self.next.earlier(bit))]
    }
}

impl Comparators {
    /// It is its own inverse.
    fn apply(&self, values: &Int) -> Int {
        let Shift { early, late } = &self.places;
        let change = values.compress(early).xor(&values.compress(late)).when(&self.swaps);
        values.xor(&change.expand(early)).xor(&change.expand(late))
    }
}

/// Keys that never fall along a side. An account with a debt has twice its counterparty's number, counted
/// from 1. One without has no counterparty, and takes the odd key after the last that has.
fn keys(machine: &mut Machine, graph: &Graph, has_debt: Sides<&Bits>) -> Result<Sides<Int>, Abort> {
    let numbers = Int::public(&graph.firms, 0..=graph.firms.len() as i128, |firm| firm as i64 + 1);
    let counterparties = graph.neighbours(machine, numbers.bits())?;
    Ok(Sides::from_fn(|side| {
        let own = Int::unsigned(&[std::slice::from_ref(has_debt[side]), &counterparties[side]].concat());
        let latest = |earlier: &Int, later: &Int| Int::choose(&later.bit(0), later, earlier);
        let before = graph.accounts(side).scan(&Int::constant(&graph.firms, 0), &own, latest);
        let number = &latest(&before, &own) >> 1;
        (&number << 1).xor(&Int::from(&!own.bit(0)))
    }))
}

fn concatenate(on_side: &Sides<Selection>, values: &Sides<Int>) -> Int {
    values[Payable].expand(&on_side[Payable]).xor(&values[Receivable].expand(&on_side[Receivable]))
}

/// Each firm's payables and then its receivables. Places count from its first receivable.
struct Lists {
    firms: Span,
    /// Each list's first place, which is negative, and the place after its last.
    ends: Vec<[isize; 2]>,
}

impl Lists {
    fn new(graph: &Graph) -> Self {
        let [payables, receivables] = Side::BOTH.map(|side| graph.accounts(side).lengths());
        let ends = payables.zip(receivables).map(|(before, after)| [-(before as isize), after as isize]);
        Self { firms: graph.firms.clone(), ends: ends.collect() }
    }

    /// The places for which `keep(place, its list's ends)` holds.
    fn select(&self, keep: impl Fn(isize, [isize; 2]) -> bool + Sync) -> Selection {
        let list = |&ends: &[isize; 2]| (ends[0]..ends[1]).map(move |place| (place, ends));
        Selection::from_lanes(&self.firms, |firms| {
            self.ends[firms].iter().flat_map(list).map(|(place, ends)| keep(place, ends))
        })
    }

    /// A segment for each list.
    fn segments(&self) -> Segments {
        let list = |[first, end]: &[isize; 2]| end.abs_diff(*first);
        Segments::new(
            self.firms
                .ranges()
                .into_iter()
                .map(|firms| self.ends[firms].iter().map(list).collect())
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use gridlock_circuit::{Clear, Opener};

    use super::*;
    use crate::test_graphs::{graph, read};

    #[test]
    fn it_agrees_with_a_plain_loop() {
        let mut random = fastrand::Rng::with_seed(3);
        for _ in 0..200 {
            let firms = random.usize(1..40);
            let mut debts = BTreeMap::new();
            for _ in 0..random.usize(..200) {
                let end = |random: &mut fastrand::Rng| random.usize(..firms) * random.usize(..2);
                debts.insert((end(&mut random), end(&mut random)), random.i64(0..4) * random.i64(0..30));
            }
            debts.retain(|(debtor, creditor), _| debtor != creditor);

            let mut backend = Clear::new(random.usize(1..4));
            let opener = &mut Opener::new(&mut backend).unwrap();
            let graph =
                graph(opener, firms, &Vec::from_iter(debts.iter().map(|(&(u, v), &debt)| (u, v, debt))));
            let flow = mutual(opener, &graph, graph.capacity(Payable)).unwrap();
            let mut expected = vec![0; debts.len() + firms];
            for (place, (&(debtor, creditor), &debt)) in debts.iter().enumerate() {
                // Each earlier firm has one account of padding.
                expected[place + debtor] = debts.get(&(creditor, debtor)).map_or(0, |&back| debt.min(back));
            }
            assert_eq!(read(opener, &flow), expected);
        }
    }
}
