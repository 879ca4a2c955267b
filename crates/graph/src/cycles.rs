//! Cycles of any length among each firm's foremost accounts, by pointer jumping (Wyllie, 1979).
//!
//! An arc that is its debtor's foremost payable and its creditor's foremost receivable is a *link*. No firm has two links
//! in or two links out, so the links form disjoint paths and cycles. Each path is closed to a cycle through other paths.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Key, Leak, OneHot, Segments, Vector};

use crate::{Graph, Oblivious, Sides, complete_permutation};

/// In the vault: where the next jump leads from each firm. It is a power of the permutation that the links are part of.
const DESTINATIONS: Key<Vector> = Key::new("links: destinations");

/// Joins values along the links, over several steps. What it opens is independent of all arguments.
pub struct Links;

impl Links {
    /// Marks the payables that are links. A firm's foremost account on a side is the first of the highest `priority`.
    pub fn find(machine: &mut Oblivious, priority: &Sides<Int>) -> Result<Bits, Abort> {
        let graph = machine.graph;
        let (opener, vault) = machine.opener_and_vault();
        // The guard: a firm marks one account on each side.
        let marks = Sides::from_fn(|side| vec![foremost(graph.accounts(side), &priority[side])]);
        let arrived = graph.swap(opener, &marks)?;
        let links = Sides::from_fn(|side| &marks[side][0] & &arrived[side][0]);
        let is_linked = Sides::from_fn(|side| graph.accounts(side).xor(&Int::from(&links[side])).bit(0));
        let creditors = graph.of_creditors(opener, &Int::positions(&graph.firms))?;
        let successors = Self::at_debtors(graph, &links[Payable], &creditors);
        opener.evaluate(&[successors.bits(), &is_linked.0, &links.0].concat())?;

        let successors = complete_permutation(opener, &is_linked, &successors)?;
        vault.put(opener, &[DESTINATIONS.with(&successors)])?;
        Ok(links[Payable].clone())
    }

    /// For each firm, the number of its payable that is a link, or zero.
    pub fn at_debtors(graph: &Graph, links: &Bits, payables: &Int) -> Int {
        let groups = graph.groups(Payable);
        groups.by_segment().xor(&OneHot::new(groups, links).pick(&groups.split(payables)))
    }

    /// After so many jumps, each firm's stretch goes at least once round its cycle.
    pub fn jumps(graph: &Graph) -> u32 {
        graph.firms.len().next_power_of_two().ilog2().div_ceil(2)
    }

    /// Each firm has `joined` the values of a stretch of firms that ends with it, at first only its own. This makes the
    /// stretches four times as long, since a route's set-up takes as many layers as several exchanges.
    ///
    /// `join(earlier, later)` must be associative.
    pub fn jump<const N: usize>(
        machine: &mut Oblivious,
        joined: [Int; N],
        join: impl Fn(&[Int; N], &[Int; N]) -> [Int; N],
    ) -> Result<[Int; N], Abort> {
        let span = &machine.graph.firms;
        let (opener, vault) = machine.opener_and_vault();
        let mut destinations = vault.get(DESTINATIONS, span);
        let route = opener.route(&destinations, span, Leak::ShuffledPermutation)?;
        let mut stretches = [(); 4].map(|()| joined.clone());
        for earlier in (0..3).rev() {
            let mut stretch = stretches[earlier + 1].clone();
            for values in &mut stretch {
                *values = opener.send(&route, values)?;
            }
            stretches[earlier] = stretch;
            destinations = opener.send(&route.inverse(span), &destinations)?;
        }
        let joined = join(&join(&stretches[0], &stretches[1]), &join(&stretches[2], &stretches[3]));
        drop(stretches);
        joined.iter().for_each(|values| opener.schedule_early(values.bits()));
        vault.put(opener, &[DESTINATIONS.with(&destinations)])?;
        opener.forget(route).map(|()| joined)
    }

    /// Takes them out of the vault.
    pub fn forget(machine: &mut Oblivious) {
        machine.opener_and_vault().1.remove(DESTINATIONS);
    }

    /// All of that at once. For each payable that is a link, its `values` joined with those of the links before it, at
    /// least once round the cycle. Zeros follow the end of each path. Any other payable gets zeros.
    pub fn fold<const N: usize>(
        machine: &mut Oblivious,
        priority: &Sides<Int>,
        values: &[Int; N],
        join: impl Fn(&[Int; N], &[Int; N]) -> [Int; N],
    ) -> Result<[Int; N], Abort> {
        let graph = machine.graph;
        values.iter().for_each(|values| machine.schedule_early(values.bits()));
        let links = Self::find(machine, priority)?;
        let own = values.each_ref().map(|values| Self::at_debtors(graph, &links, values));
        let joined = (0..Self::jumps(graph)).try_fold(own, |joined, _| Self::jump(machine, joined, &join))?;
        Self::forget(machine);
        Ok(joined.map(|joined| graph.accounts(Payable).spread(&joined).when(&links)))
    }
}

/// Marks one account of each segment. The bounds of an `Int` are the caller's claim, so only its bits are used.
fn foremost(accounts: &Segments, priority: &Int) -> Bits {
    let priority = Int::unsigned(priority.bits());
    let highest = accounts.spread(&accounts.reduce(&priority, Int::pipelined_max));
    accounts.first(&!Bits::differ(priority.bits(), highest.bits()))
}
