//! Takes the circles out of a flow that does not balance. The result is valid by construction, whatever the flow.
//!
//! If `u` passes something to `x`, and `x` as much to `v`, the two arcs can be replaced by one from `u` to `v`. That is
//! *splitting off*. Two arcs that come to join the same firms in opposite directions stand for a closed circle. We keep
//! those and *drop* all else, so every firm balances, however soon we stop.
//!
//! The firms are ranked, mostly by volume and accounts, and an arc belongs to its end of lower rank, its *owner*. A *round* first nets all arcs
//! between the same two firms ([`netting`]). Then every firm lays its arcs end to end, on one *line* those that enter and on
//! another those that leave. Wherever an arc ends, both lines are cut. Each *piece* becomes an arc past the firm, or stays as it
//! was where one line is longer than the other ([`lines`]). The paths that the arcs stand for grow geometrically, however long or
//! dense the graph is. After the last round, the amounts to drop go back through all rounds to the accounts.
//!
//! Both lines are in the order of the other ends, so that many pieces join the same firms. Netting those lets the table
//! shrink on a fixed schedule. If too many arcs are left, those of the lowest owners are dropped. Only the [`sorting`] sees
//! the whole table. All else stays within blocks of 512 rows, and an owner has two lines in each block that it is in.
//!
//! What is lost is those, the circles that have not closed in time, and for each cent of imbalance a path from a
//! shortfall to a surplus.

mod arcs;
mod lines;
mod merge;
mod netting;
mod rows;
mod sorting;
#[cfg(test)]
mod tests;

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Blocks, Coins, Int, Key, SecretState, Segments, Span, Vector};
use gridlock_graph::{Graph, Oblivious, Order, Sides};
use serde::{Deserialize, Serialize};

use self::arcs::Arcs;
pub use self::rows::Shape;

/// Firms of one class are ranked by so many coins, so that nobody can choose their order.
const RANK_COINS: usize = 16;
/// No line is longer than so many bits can tell. Each account has an equal share of that at each of its two firms, and what
/// it carries beyond is dropped at once. So a giant harms only the circles through it.
const MOST_SIZE_BITS: usize = 52;

/// What each payable carries beyond its share.
const BEYOND: Key<Vector> = Key::new("splitting: beyond the shares");
/// On the way back: how much of each arc lies on no closed circle.
const DROPPED: Key<Vector> = Key::new("splitting: dropped amounts");

/// The next step of the splitting. Each holds the number of its round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitStage {
    /// Brings the arcs between the same firms together.
    Sort(usize),
    /// Nets them, and lays out each firm's two lines.
    Lay(usize),
    /// Cuts those into pieces, and makes the pieces the arcs.
    Cut(usize),
    /// Takes the amounts to drop from the pieces back to the sorted arcs.
    Undo(usize),
    /// Takes them to the rows from which those came.
    Unsort(usize),
}

impl SplitStage {
    /// The share of the steps that came before this one.
    pub(super) fn progress(self, rounds: usize) -> f64 {
        let before = match self {
            Self::Sort(round) => 3 * round,
            Self::Lay(round) => 3 * round + 1,
            Self::Cut(round) => 3 * round + 2,
            Self::Undo(round) => 5 * rounds - 2 * round - 2,
            Self::Unsort(round) => 5 * rounds - 2 * round - 1,
        };
        before as f64 / (5 * rounds) as f64
    }
}

/// What a step of the splitting works with.
pub struct Splitting<'s, 'a, 'b> {
    pub machine: &'s mut Oblivious<'a, 'b>,
    pub state: &'s mut SecretState,
    pub graph: &'a Graph,
    /// For each round, the most arcs that it keeps after its sorting. The last round only nets them.
    pub rows: Vec<usize>,
}

/// The length of the table in each of so many rounds.
pub fn rows_by_round(graph: &Graph, rounds: usize) -> Vec<usize> {
    Shape::of(books(graph), graph.accounts(Payable).inner().len()).rows(rounds)
}

/// Each firm's accounts of both sides.
fn books(graph: &Graph) -> Vec<usize> {
    graph
        .accounts(Payable)
        .lengths()
        .zip(graph.accounts(Receivable).lengths())
        .map(|(one, other)| one + other)
        .collect()
}

impl Splitting<'_, '_, '_> {
    /// Makes an arc of each payable's flow, and returns the first stage. `place` should count along any chain of firms.
    pub fn begin(&mut self, flow: &Sides<Int>, place: &Int, coins: Coins) -> Result<SplitStage, Abort> {
        let (graph, size_bits) = (self.graph, self.size_bits());
        let payables = graph.accounts(Payable);
        let shares = Sides::from_fn(|side| shares(graph.accounts(side), size_bits));
        let creditors = graph.of_reverse_arcs(self.machine, &shares[Receivable])?;
        let share = Int::from_fn(creditors.range(), |i| shares[Payable].bit(i) & creditors.bit(i));
        let size = flow[Payable].min(&share);
        let beyond = (&flow[Payable] - &size).assume_range(flow[Payable].range());
        let size = Int::unsigned(&size.low_bits(size_bits));
        self.machine.schedule_early(&[size.bits(), beyond.bits()].concat());

        let volume = payables.sum(&flow[Payable]) + graph.accounts(Receivable).sum(&flow[Receivable]);
        let books = books(graph);
        let most_bits = (2 * graph.most_accounts()).ilog2();
        let book_bits = Int::public(&graph.firms, 0..=most_bits.into(), |firm| books[firm].ilog2().into());
        let class = volume.prompt_bit_length() + (book_bits + (&trailing_zeros(place) << 1));
        let luck = coins.draw("splitting: ranks", 0, &graph.firms, RANK_COINS);
        let (order, ..) = Order::by_key(self.machine, &[luck.bits(), class.bits()].concat(), &[])?;
        let rank = order.undo(self.machine, &Int::positions(&graph.firms).plus(1), &graph.firms)?;
        let ends = [payables.spread(&rank), graph.of_creditors(self.machine, &rank)?];
        let is_empty = !size.is_nonzero();
        let arcs = Arcs::between(ends.each_ref(), &Bits::constant(payables.inner(), false), size, &is_empty);
        arcs.store(self.machine, self.state, vec![BEYOND.with(&beyond)])?;
        Ok(SplitStage::Sort(0))
    }

    /// Does one stage and returns the next. After the last comes [`Splitting::take_dropped`].
    pub fn step(&mut self, stage: SplitStage) -> Result<Option<SplitStage>, Abort> {
        let last = self.rows.len() - 1;
        Ok(match stage {
            SplitStage::Sort(round) => self.sort(round).map(|()| Some(SplitStage::Lay(round)))?,
            SplitStage::Lay(round) if round == last => {
                self.drop_the_rest(round).map(|()| Some(SplitStage::Unsort(round)))?
            }
            SplitStage::Lay(round) => self.lay(round).map(|()| Some(SplitStage::Cut(round)))?,
            SplitStage::Cut(round) => self.cut(round).map(|()| Some(SplitStage::Sort(round + 1)))?,
            SplitStage::Undo(round) => self.undo_pieces(round).map(|()| Some(SplitStage::Unsort(round)))?,
            SplitStage::Unsort(round) => {
                self.undo_sorting(round)?;
                round.checked_sub(1).map(SplitStage::Undo)
            }
        })
    }

    /// Takes the splitting out of the state. Returns a part of each payable's flow, without which every firm balances.
    pub fn take_dropped(&mut self) -> Int {
        let [dropped, beyond] =
            [DROPPED, BEYOND].map(|key| self.state.take(key, self.graph.accounts(Payable).inner()));
        dropped + beyond
    }

    /// The table with which a round begins.
    fn unsorted_span(&self, round: usize) -> Span {
        match round {
            0 => self.graph.accounts(Payable).inner().clone(),
            _ => self.span(round - 1),
        }
    }

    /// The same once it is sorted and cut.
    fn span(&self, round: usize) -> Span {
        Blocks::span_for(self.machine.lanes(), self.rows[round])
    }

    fn blocks(&self, round: usize) -> Blocks {
        Blocks::new(self.machine.lanes(), self.rows[round])
    }

    /// No round adds to what enters a firm, or to what leaves it. So no line ever needs more bits.
    fn size_bits(&self) -> usize {
        let of_a_line = self.graph.capacity(Payable).bits().len() + bits_to_count(self.graph.most_accounts());
        of_a_line.min(MOST_SIZE_BITS)
    }
}

/// The most that each account may carry, so that those of a firm add up to a number of `size_bits`. It is all ones.
fn shares(accounts: &Segments, size_bits: usize) -> Int {
    let lengths = Vec::from_iter(accounts.lengths());
    let share = |firm: usize| (1 << (size_bits - bits_to_count(lengths[firm]))) - 1;
    accounts.spread(&Int::public(accounts.outer(), 0..=(1 << size_bits) - 1, share))
}

/// With this added to the ranks, each round takes out every second firm of a chain. Random ranks need three times the rounds.
fn trailing_zeros(value: &Int) -> Int {
    let backwards = Vec::from_iter(value.bits().iter().rev().cloned());
    let has_one = Int::unsigned(&backwards).shallow_thermometer();
    Int::reading(&Vec::from_iter(has_one.bits().iter().rev().map(|so_far| !so_far)))
}

fn bits_to_count(accounts: usize) -> usize {
    accounts.next_power_of_two().ilog2() as usize
}
