//! Takes the circles out of a flow that does not balance. The result is valid by construction, whatever the flow.
//!
//! If `u` passes something to `x`, and `x` as much to `v`, the two arcs can be replaced by one from `u` to `v`. That is
//! *splitting off*. Two arcs that come to join the same firms in opposite directions stand for a closed circle. We keep
//! those and *drop* all else, so every firm balances, however soon we stop.
//!
//! The firms are ranked, mostly by their books' public lengths, and an arc belongs to its end of lower rank, its *owner*. A
//! *round* first nets all arcs between the same two firms ([`netting`]). Then every firm lays its arcs end to end, on one
//! *line* those that enter and on another those that leave. Wherever an arc ends, both lines are cut. Each *piece* becomes an
//! arc past the firm, or stays as it was where one line is longer than the other ([`lines`]). The paths that the arcs stand
//! for grow geometrically, however long or dense the graph is. After the last round, the amounts to drop go back through all
//! rounds to the accounts.
//!
//! The other ends rise along the longer line, and fall along the shorter. So low firms are joined to high ones, and soon many
//! pieces join the same two. Netting those lets the table shrink on a fixed schedule. If too many arcs are left, those of the
//! lowest owners are dropped. The first rounds net nothing, as their table is whole anyway ([`plan`]). Only the sort sees all
//! of a table. All else stays within short blocks, and an owner has two lines in each block that it is in.
//!
//! Each firm's imbalance is an arc too, to or from an imaginary firm of the highest rank, the *outside*. Without it, a firm
//! that does not balance would keep its rows for ever. Whatever passes through the outside is dropped.
//!
//! What is lost is the arcs that do not fit, the circles that have not closed in time, and for each cent of imbalance a path from a
//! shortfall to a surplus.

mod arcs;
mod lines;
mod merge;
mod netting;
mod plan;
mod ranks;
mod round;
mod rows;
mod stage;
#[cfg(test)]
mod tests;

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, SecretState, Segments, Span, Vector};
use gridlock_graph::{Graph, Oblivious, Sides};

use self::arcs::Arcs;
use self::plan::{Plan, bits_to_count};
use self::round::{DROPPED, ENDS, Round, SIZE};
pub use self::rows::by_round as rows_by_round;
pub use self::stage::SplitStage;
use crate::numbers::low;

const RANK: Key<Vector> = Key::new("splitting: ranks");
/// The ends and the sizes of the outside's arcs, until they join the table.
const IMBALANCES: [Key<Vector>; 2] =
    [Key::new("splitting: unbalanced firms"), Key::new("splitting: imbalances")];
/// What each payable carries beyond its share.
const BEYOND: Key<Vector> = Key::new("splitting: beyond the shares");

/// What a step of the splitting works with.
pub struct Splitting<'s, 'a, 'b> {
    pub machine: &'s mut Oblivious<'a, 'b>,
    pub state: &'s mut SecretState,
    pub graph: &'a Graph,
    /// For each round, the most arcs that it keeps after its sort. The last round only nets them.
    pub rows: Vec<usize>,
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
    /// Ranks the firms. `place` should count along any chain of them.
    pub fn rank(&mut self, place: &Int, coins: Coins) -> Result<(), Abort> {
        let rank = ranks::of(self.machine, &books(self.graph), place, coins)?;
        self.state.put(self.machine, &[RANK.with(&rank)])
    }

    /// Then makes an arc of each payable's flow and of each firm's imbalance, and returns the first stage.
    pub fn fill(&mut self, flow: &Int) -> Result<SplitStage, Abort> {
        let graph = self.graph;
        let size = self.within_shares(flow)?;
        let beyond = (flow - &size).assume_range(flow.range());
        let surplus = graph.imbalance(&graph.copy_to_reverse_arcs(self.machine, &size)?);
        let rank = self.state.take(RANK, &graph.firms);
        let outside = Int::constant(&graph.firms, *rank.range().end());

        let ends = [graph.accounts(Payable).spread(&rank), graph.of_creditors(self.machine, &rank)?];
        let is_empty = !size.is_nonzero();
        let debts = Arcs::between(ends.each_ref(), &Bits::constant(flow.span(), false), size, &is_empty);
        let size = low(&surplus.abs(), self.plan().firm_bits());
        let imbalances =
            Arcs::between([&outside, &rank], &surplus.is_negative(), size, &!surplus.is_nonzero());
        let parts = [
            ENDS.with(&debts.ends),
            SIZE.with(&debts.size),
            IMBALANCES[0].with(&imbalances.ends),
            IMBALANCES[1].with(&imbalances.size),
            BEYOND.with(&beyond),
        ];
        self.state.put(self.machine, &parts)?;
        Ok(SplitStage::FIRST)
    }

    /// Puts the outside's arcs after the others.
    fn with_imbalances(&mut self, debts: Arcs) -> Result<Arcs, Abort> {
        let [ends, size] = IMBALANCES.map(|key| self.state.take(key, &self.graph.firms));
        let debts_size = low(&debts.size, self.plan().firm_bits());
        let (span, payables) =
            (Span::even(self.machine.lanes(), self.plan().arcs()), self.plan().payables() as isize);
        let front = self.machine.regroup(&[debts_size.bits(), debts.ends.bits()].concat(), 0, &span)?;
        let back = self.machine.regroup(&[size.bits(), ends.bits()].concat(), -payables, &span)?;
        let table = Int::unsigned(&front).xor(&Int::unsigned(&back));
        Ok(Arcs { size: low(&table, self.plan().firm_bits()), ends: &table >> self.plan().firm_bits() })
    }

    fn within_shares(&mut self, flow: &Int) -> Result<Int, Abort> {
        let shares = Sides::from_fn(|side| shares(self.graph.accounts(side), self.plan().firm_bits()));
        // So many low bits are in every share.
        let certain = self.plan().firm_bits() - bits_to_count(self.graph.most_accounts());
        let creditors = self.graph.of_reverse_arcs(self.machine, &(&shares[Receivable] >> certain))?;
        let share = Int::from_fn(shares[Payable].range(), |i| match i.checked_sub(certain) {
            Some(high) => shares[Payable].bit(i) & creditors.bit(high),
            None => Bits::constant(flow.span(), true),
        });
        Ok(low(&flow.min(&share), self.plan().account_bits()))
    }

    /// Does one step and returns the next. After the last comes [`Splitting::take_dropped`].
    pub fn step(&mut self, stage: SplitStage) -> Result<Option<SplitStage>, Abort> {
        Round::new(self, stage.round).step(stage.task)
    }

    /// Takes the splitting out of the state. Returns a part of each payable's flow, without which every firm balances.
    pub fn take_dropped(&mut self) -> Int {
        let [dropped, beyond] =
            [DROPPED, BEYOND].map(|key| self.state.take(key, self.graph.accounts(Payable).inner()));
        dropped + beyond
    }

    fn plan(&self) -> Plan<'_> {
        Plan { graph: self.graph, lanes: self.machine.lanes(), rows: &self.rows }
    }
}

/// The most that each account may carry, so that those of a firm add up to a number of `size_bits`. It is all ones.
fn shares(accounts: &Segments, size_bits: usize) -> Int {
    let lengths = Vec::from_iter(accounts.lengths());
    let share = |firm: usize| (1 << (size_bits - bits_to_count(lengths[firm]))) - 1;
    accounts.spread(&Int::public(accounts.outer(), 0..=(1 << size_bits) - 1, share))
}
