//! One round: each firm with an excess moves it along its first admissible arc.
//!
//! Few arcs carry anything in a round, so the arcs handle single bits, and the firms do the sums.
//!
//! 1. A firm *offers* along one arc. Of the offers to a group of its arcs, a firm *accepts* the first.
//! 2. Meanwhile it reads that arc's residual capacity, and works out the amount.
//! 3. It sends the amount along all its arcs, which takes no gates. Only an accepted one is read.
//!
//! What an arc carries gives its reverse arc no residual capacity until the next phase.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, OneHot};
use gridlock_graph::{Graph, Sides};

use super::PUSH_BITS;
use crate::labels::Labels;

/// How often in a round the firms that have nowhere to push are relabelled.
pub const RELABELS: usize = 2;

/// The state of a phase between its rounds.
pub struct Pusher<'a> {
    graph: &'a Graph,
    labels: Labels<'a>,
    residuals: Residuals<'a>,
    excess: Int,
}

impl<'a> Pusher<'a> {
    pub fn new(graph: &'a Graph, labels: Labels<'a>, residuals: &Sides<Int>, excess: Int) -> Self {
        Self { graph, labels, residuals: Residuals::new(graph, residuals), excess }
    }

    pub fn round(&mut self, machine: &mut Machine) -> Result<(), Abort> {
        let graph = self.graph;
        let (is_sink, has_excess) = (self.excess.is_negative(), !self.excess.plus(-1).is_negative());
        let (chosen, can_drain) = first_admissible(graph, &self.labels, &has_excess);
        let offers = Sides::from_fn(|side| vec![graph.groups(side).marked(&chosen[side])]);
        let offers = self.labels.relabel_carrying(machine, &!(&is_sink | can_drain), offers)?;
        let accepted = Sides::from_fn(|side| graph.groups(side).first_in_each(&offers[side][0]));

        // A firm that made no offer gets some amount too, which nobody reads.
        let wish = self.excess.assume_range(0..=*self.excess.range().end()).saturate(PUSH_BITS);
        let residual = self.residuals.read(&chosen);
        let fills = !wish.shallow_is_below(&residual);
        let amount = Int::choose(&fills, &residual, &wish).assume_range(wish.range());

        // The second relabel can do with a quicker test, since a needless relabel only makes more arcs
        // admissible.
        let is_stuck = !graph.likely_any(&is_sink, |side| self.labels.admissible(side));
        let replies = Sides::from_fn(|side| {
            let acceptance = graph.groups(side).marked(&accepted[side]);
            [&[acceptance], graph.accounts(side).spread(&amount).bits()].concat()
        });
        let replies = self.labels.relabel_carrying(machine, &is_stuck, replies)?;

        // Only a firm's chosen arc can hear of an acceptance.
        let used = Sides::from_fn(|side| replies[side][0].clone());
        let sent = amount.when(&graph.lone(|side| graph.accounts(side).xor(&Int::from(&used[side]))).bit(0));
        let received = |side| {
            let (groups, amounts) = (graph.groups(side), Int::unsigned(&replies[side][1..]));
            groups.by_segment().sum(&accepted[side].pick(&groups.split(&amounts)))
        };
        self.excess = (received(Payable) + received(Receivable) - sent + &self.excess)
            .assume_range(self.excess.range());
        for side in Side::BOTH {
            let filled = &used[side] & graph.accounts(side).spread_bits(&fills);
            self.labels.has_residual[side] = &self.labels.has_residual[side] ^ filled;
        }
        self.residuals.write(&used, &residual, &(&residual - amount).assume_range(residual.range()));
        Ok(())
    }

    /// The labels, the residual capacities that are left, and the excesses.
    pub fn finish(self) -> (Labels<'a>, Sides<Int>, Int) {
        (self.labels, self.residuals.finish(), self.excess)
    }
}

/// Marks the first admissible arc of each of some firms, payables first. Also says which firms have one.
fn first_admissible(graph: &Graph, labels: &Labels, firms: &Bits) -> (Sides<OneHot>, Bits) {
    let marks = Sides::from_fn(|side| graph.groups(side).first_in_each(&labels.admissible(side)));
    let group = Sides::from_fn(|side| graph.groups(side).first_group(&marks[side].groups()));
    let found = Sides::from_fn(|side| graph.groups(side).by_segment().xor(&Int::from(&group[side])).bit(0));
    let wanted = Sides([firms.clone(), firms & !&found[Payable]]);
    let chosen = Sides::from_fn(|side| {
        marks[side].when(&(&group[side] & graph.groups(side).by_segment().spread_bits(&wanted[side])))
    });
    (chosen, &found[Payable] | &found[Receivable])
}

/// The arcs' residual capacities, of which each firm reads one and writes one in a round.
///
/// A write costs a gate for every bit of every arc, but any number of them together cost the same.
/// So they wait until the end, and a read looks through those that are waiting.
struct Residuals<'a> {
    graph: &'a Graph,
    /// By place in the group.
    at_first: Sides<Vec<Int>>,
    /// Which arc each firm wrote, and the bits that it flipped.
    writes: Vec<(Sides<OneHot>, Int)>,
}

impl<'a> Residuals<'a> {
    fn new(graph: &'a Graph, residuals: &Sides<Int>) -> Self {
        Self {
            graph,
            at_first: Sides::from_fn(|side| graph.groups(side).split(&residuals[side])),
            writes: Vec::new(),
        }
    }

    fn read(&self, arcs: &Sides<OneHot>) -> Int {
        let pick = |values: &Sides<Vec<Int>>| {
            self.graph.lone(|side| self.graph.groups(side).by_segment().xor(&arcs[side].pick(&values[side])))
        };
        self.writes.iter().fold(pick(&self.at_first), |residual, (written, flips)| {
            let is_same_arc = pick(&Sides::from_fn(|side| written[side].places())).bit(0);
            residual.xor(&flips.when(&is_same_arc))
        })
    }

    fn write(&mut self, arcs: &Sides<Bits>, old: &Int, new: &Int) {
        let arcs = Sides::from_fn(|side| OneHot::new(self.graph.groups(side), &arcs[side]));
        self.writes.push((arcs, old.xor(new)));
    }

    fn finish(self) -> Sides<Int> {
        Sides::from_fn(|side| {
            let groups = self.graph.groups(side);
            let write = |residuals: Vec<Int>, (arcs, flips): &(Sides<OneHot>, Int)| {
                arcs[side].flip(&residuals, &groups.by_segment().spread(flips))
            };
            groups.join(&self.writes.iter().fold(self.at_first[side].clone(), write))
        })
    }
}
