//! One round of Borůvka's method (1926), or of a hesitant form of it. Each *piece*, a tree of the forest so far, chooses an account that leaves it.
//!
//! The firm that has that account is the piece's *winner*. It becomes the piece's root, so the links on the *path* from
//! it to the old root turn round. Ranks rise from a piece to the one that it chose. Where they do not, as for one
//! of two pieces that chose each other, the forest's guard drops the new link.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Coins, Int, Machine, Runs};
use gridlock_graph::{Forest, PlannedForest, Ranking, Sides};

use super::WEIGHT_BITS;
use crate::numbers::{contest, low};

/// Two pieces that draw the same name do not see each other in that round.
pub(super) const NAME_BITS: usize = 12;
/// So many bits of a name, its *tag*, decide between accounts of equal weight.
const TAG_BITS: usize = 6;
/// So many random bits decide between firms whose subtrees have the same size.
pub const LOT_BITS: usize = 3;

/// Each piece chooses its heaviest account, and of those one to the highest tag. A piece has its root's name.
///
/// If A chooses B, then B's choice is at least as good for it as A. So the weight rises, or the sum of the two tags, or
/// B has chosen A's tag. Then the piece with the lower tag joins the other.
pub(super) fn join_any<'a>(
    machine: &mut Machine,
    pieces: &Forest<'a>,
    weights: &Int,
    names: &Int,
) -> Result<PlannedForest<'a>, Abort> {
    let graph = pieces.graph();
    let name = pieces.ancestor_xors(machine, &names.when(&!pieces.has_parent()))?;
    let tag = low(&name, TAG_BITS);
    let of_creditors = graph.of_creditors(machine, &name)?;
    let leaves = Bits::differ(of_creditors.bits(), graph.accounts(Payable).spread(&name).bits());
    let weights = weights.when(&leaves);
    let key = |far: &Int| Int::unsigned(&[&far.low_bits(TAG_BITS), weights.bits()].concat());
    let Sides([_, of_receivables]) =
        graph.copy_to_reverse_arcs(machine, &key(&graph.accounts(Payable).spread(&tag)))?;
    let keys = Sides([key(&of_creditors), of_receivables]);

    let all = Sides::from_fn(|side| Bits::constant(keys[side].span(), true));
    let Choice { candidates, won } = choose(machine, pieces, &keys, &all, &Int::constant(&graph.firms, 0))?;
    let [key, _] = pieces.from_walk(machine, &won)?;
    let far = low(&key, TAG_BITS);
    let rank = [&[far.is_below(&tag)], (&far + &tag).bits(), &key.bits()[TAG_BITS..]].concat();
    Ranking::new(machine, pieces, &Int::unsigned(&rank))?.plan(machine, &candidates)
}

/// The number of firms below each in the `old` forest, and then a lot. So small pieces have the widest choice, and each piece's
/// root is its most senior firm.
pub(super) fn seniority(
    machine: &mut Machine,
    old: &Forest,
    coins: Coins,
    number: usize,
) -> Result<Int, Abort> {
    let firms = &old.graph().firms;
    let [entry, exit] = old.from_walk(machine, &Int::positions(old.walk()))?;
    let below = (&(exit - entry) >> 1).assume_range(0..=firms.len() as i128 - 1);
    Ok(Int::unsigned(
        &[coins.draw("lots of seniority", number, firms, LOT_BITS).bits(), below.bits()].concat(),
    ))
}

/// Each piece joins by its heaviest account to a piece whose root has greater [`seniority`]. It waits if that weighs less than
/// its root's `least`. Its root's link in the old forest is such an account, so if none waits, no old tree stays in pieces.
///
/// Waiting is what lets a long path turn round. The pieces below a very weak link first gather again, and then they leave by the
/// rival together. `journal/interior-point/a-hesitant-mend.md` compares this with Borůvka's own rounds.
pub(super) fn join_seniors<'a>(
    machine: &mut Machine,
    pieces: &Forest<'a>,
    weights: &Sides<Int>,
    seniority: &Int,
    least: &Int,
) -> Result<PlannedForest<'a>, Abort> {
    let ranking = Ranking::new(machine, pieces, seniority)?;
    let Choice { candidates, .. } = choose(machine, pieces, weights, ranking.leads_up(), least)?;
    ranking.plan(machine, &candidates)
}

/// The pieces, as runs of the walk.
fn runs(machine: &mut Machine, pieces: &Forest) -> Result<Runs, Abort> {
    let is_root = Int::from(&!pieces.has_parent());
    let starts = pieces.to_walk(machine, &is_root, &Int::constant(is_root.span(), 0))?;
    Runs::new(machine, &starts.bit(0))
}

struct Choice {
    candidates: Sides<Bits>,
    /// At each stop of the walk, the greatest key in its piece.
    won: Int,
}

/// Each piece chooses an `eligible` account with its greatest key, unless that is below its root's `least`, or the weight in its
/// top bits is zero.
fn choose(
    machine: &mut Machine,
    pieces: &Forest,
    keys: &Sides<Int>,
    eligible: &Sides<Bits>,
    least: &Int,
) -> Result<Choice, Abort> {
    let graph = pieces.graph();
    // Of a firm's accounts with equal keys the first wins, and of a piece's firms the last to be left.
    let Sides([(of_payables, best_payable), (of_receivables, best_receivable)]) = Sides::from_fn(|side| {
        // As the highest bit, this costs less than clearing the keys, and their first comparison need not wait for it.
        let marked = Int::unsigned(&[keys[side].bits(), std::slice::from_ref(&eligible[side])].concat());
        graph.accounts(side).tournament(&marked, |left, right| contest(right, left))
    });
    let (best, is_receivable) = of_receivables.pipelined_contest(&of_payables);
    let key_bits = best.bits().len() - 1;
    let of_firms = low(&best, key_bits).when(&best.bit(key_bits));
    // If the root's entry wins, no firm does.
    let walked = pieces.to_walk(machine, &least.when(&!pieces.has_parent()), &of_firms)?;
    let (won, wins) = runs(machine, pieces)?.tournament(machine, &walked)?;
    let wins = wins & (&walked >> (key_bits - WEIGHT_BITS)).is_nonzero();

    // A firm is on the path if the winner is in its subtree.
    let winners_so_far = machine.running_xors(&Int::from(&wins))?.bit(0);
    let [at_entry, at_exit] = pieces.from_walk(machine, &Int::unsigned(&[winners_so_far, wins]))?;
    let is_on_path = at_entry.bit(0) ^ at_exit.bit(0);
    let is_winner = at_exit.bit(1);
    let passes_on = &is_on_path ^ &is_winner;
    let is_best = Sides([best_payable, best_receivable]);
    let is_on_side = Sides([!&is_receivable, is_receivable]);
    // The others on the path mark all their children. The guard leaves them the one that has let go of its link.
    let candidates = Sides::from_fn(|side| {
        let of_firm = |bits: &Bits| graph.accounts(side).spread_bits(bits);
        (of_firm(&(&is_winner & &is_on_side[side])) & &is_best[side])
            ^ (of_firm(&passes_on) & pieces.to_child(side))
            ^ (of_firm(&!&is_on_path) & pieces.to_parent(side))
    });
    Ok(Choice { candidates, won })
}
