//! Netting between pairs of firms. By itself it gives the [floor](crate::floor) under every result.
//!
//! It comes after the solves, so that no two firms are left owing each other.
//!
//! A firm's payables and its receivables are each in ascending order of counterparty: the join confirms
//! nothing on a side of a book that is not. So a merging network (Batcher, 1968) within each firm puts what
//! it owes another next to what that one owes it. Both firms do so, and arrive at the same amount.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{
    Abort, Bits, Int, Key, Machine, SecretState, Segments, Selection, Shift, Span, Vector,
};
use gridlock_graph::{Graph, Sides};
use serde::{Deserialize, Serialize};

use crate::stages::BEST;

/// Numbered by the layer of the network.
const SWAPS: Key<Vector> = Key::new("pairs: swaps");
/// Whether each two neighbours in the sorted lists have the same counterparty.
const ARE_PAIRED: Key<Vector> = Key::new("pairs: paired neighbours");

/// See [`Pairs::lesser`].
const LESSER: Key<Vector> = Key::new("pairs: lesser debts");
/// What the best flow leaves of each account.
const UNPAID: Sides<Key<Vector>> =
    Sides([Key::new("pairs: unpaid payables"), Key::new("pairs: unpaid receivables")]);

/// The next step in netting what pairs of firms still owe each other.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum PairStage {
    /// Finds what the best flow leaves of each debt.
    Subtract,
    /// Finds the lesser in each pair.
    Compare,
    /// Adds that to the best flow.
    Add,
}

/// Does one stage and returns the next.
pub fn step(
    machine: &mut Machine,
    state: &mut SecretState,
    graph: &Graph,
    stage: PairStage,
) -> Result<Option<PairStage>, Abort> {
    let capacity = graph.capacity(Payable);
    let flow = state.get(BEST, capacity.span());
    Ok(match stage {
        PairStage::Subtract => {
            let unpaid =
                graph.copy_to_reverse_arcs(machine, &(capacity - flow).assume_range(capacity.range()))?;
            state.put(machine, &Side::BOTH.map(|side| UNPAID[side].with(&unpaid[side])))?;
            Some(PairStage::Compare)
        }
        PairStage::Compare => {
            let unpaid = Sides::from_fn(|side| state.take(UNPAID[side], graph.accounts(side).inner()));
            Pairs::load(state, graph).compare(machine, state, &unpaid)?;
            Some(PairStage::Add)
        }
        PairStage::Add => {
            let mutual = Pairs::load(state, graph).take_mutual(state);
            state.put(machine, &[BEST.with(&(flow + mutual).assume_range(capacity.range()))])?;
            None
        }
    })
}

/// Each firm's accounts of both sides in one list, and the way to sort it by counterparty.
pub struct Pairs {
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
    /// Sets the network, and stores it for the rest of the run.
    pub fn find(machine: &mut Machine, state: &mut SecretState, graph: &Graph) -> Result<(), Abort> {
        let lists = Lists::new(graph);
        let mut keys = concatenate(&lists.on_side(), &keys(machine, graph)?);
        let mut settings = Vec::new();
        for (layer, places) in lists.layers().enumerate() {
            let swaps = keys.compress(&places.late).is_below(&keys.compress(&places.early));
            settings.push((SWAPS.numbered(layer), Int::from(&swaps)));
            keys = Comparators { places, swaps }.apply(&keys);
        }
        let next = lists.segments().shift(1);
        let differ = Bits::differ(keys.compress(&next.early).bits(), keys.compress(&next.late).bits());
        settings.push((ARE_PAIRED, Int::from(&!differ)));
        state.put(machine, &Vec::from_iter(settings.iter().map(|(key, bits)| key.with(bits))))
    }

    /// What [`Pairs::find`] has stored.
    pub fn load(state: &mut SecretState, graph: &Graph) -> Self {
        let lists = Lists::new(graph);
        let both = lists.segments();
        let next = both.shift(1);
        let same = state.get(ARE_PAIRED, next.early.chosen()).bit(0);
        let set = |(layer, places): (usize, Shift)| Comparators {
            swaps: state.get(SWAPS.numbered(layer), places.early.chosen()).bit(0),
            places,
        };
        Self {
            on_side: lists.on_side(),
            network: lists.layers().enumerate().map(set).collect(),
            odd: both.select(|place, _| place % 2 == 1),
            same_as: [same.expand(&next.late), same.expand(&next.early)],
            next,
        }
    }

    /// Finds what each pair of firms can net of these `debts`, and stores it.
    pub fn compare(
        &self,
        machine: &mut Machine,
        state: &mut SecretState,
        debts: &Sides<Int>,
    ) -> Result<(), Abort> {
        state.put(machine, &[LESSER.with(&self.lesser(debts))])
    }

    /// Then gives each payable the lesser of its debt and the debt that its creditor owes back. That is a valid flow.
    pub fn take_mutual(&self, state: &mut SecretState) -> Int {
        self.at_payables(&state.take(LESSER, self.odd.chosen()))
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
fn keys(machine: &mut Machine, graph: &Graph) -> Result<Sides<Int>, Abort> {
    let numbers = Int::public(&graph.firms, 0..=graph.firms.len() as i128, |firm| firm as i64 + 1);
    let counterparties = graph.neighbours(machine, numbers.bits())?;
    Ok(Sides::from_fn(|side| {
        let own = Int::unsigned(&[&[graph.capacity(side).is_nonzero()], &counterparties[side][..]].concat());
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

    fn on_side(&self) -> Sides<Selection> {
        Sides::from_fn(|side| self.select(|place, _| (place < 0) == (side == Payable)))
    }

    /// The comparators of each layer. Counted from the first receivable, they are the same for lists of any length.
    fn layers(&self) -> impl Iterator<Item = Shift> {
        let longest_side = self.ends.as_flattened().iter().map(|end| end.unsigned_abs()).max().unwrap_or(0);
        (0..=longest_side.next_power_of_two().ilog2()).rev().map(|bit| {
            let stride = 1 << bit;
            let is_early = |place: isize, ends: [isize; 2]| {
                place & stride != 0 && place >= ends[0] && place + stride < ends[1]
            };
            Shift {
                early: self.select(is_early),
                late: self.select(|place, ends| is_early(place - stride, ends)),
            }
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
            let state = &mut SecretState::default();
            Pairs::find(opener, state, &graph).unwrap();
            let pairs = Pairs::load(state, &graph);
            pairs.compare(opener, state, &Sides::from_fn(|side| graph.capacity(side).clone())).unwrap();
            let flow = pairs.take_mutual(state);
            let mut expected = vec![0; debts.len() + firms];
            for (place, (&(debtor, creditor), &debt)) in debts.iter().enumerate() {
                // Each earlier firm has one account of padding.
                expected[place + debtor] = debts.get(&(creditor, debtor)).map_or(0, |&back| debt.min(back));
            }
            assert_eq!(read(opener, &flow), expected);
        }
    }
}
