//! One round of Borůvka's method. Each *piece*, a tree of the forest so far, chooses an account that leaves it.
//!
//! The firm that has that account is the piece's *winner*. It becomes the piece's root, so the links on the *path* from
//! it to the old root turn round. Ranks rise from a piece to the one that it chose. Where they do not, as for one
//! of two pieces that chose each other, the forest's guard drops the new link.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine, Reduction, Runs};
use gridlock_graph::{Forest, Sides};

use super::WEIGHT_BITS;
use crate::numbers::{contest, low};

/// Two pieces that draw the same name do not see each other in that round.
pub(super) const NAME_BITS: usize = 12;
/// So many bits of a name, its *tag*, decide between accounts of equal weight.
const TAG_BITS: usize = 6;

/// Each piece chooses its heaviest account, and of those one to the highest tag. A piece has its root's name.
///
/// If A chooses B, then B's choice is at least as good for it as A. So the weight rises, or the sum of the two tags, or
/// B has chosen A's tag. Then the piece with the lower tag joins the other. Returns the candidates for links, and such ranks.
pub(super) fn choose_any(
    machine: &mut Machine,
    pieces: &Forest,
    weights: &Int,
    names: &Int,
) -> Result<(Sides<Bits>, Int), Abort> {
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

    let runs = runs(machine, pieces)?;
    let Choice { candidates, key } = choose(machine, pieces, &runs, &keys)?;
    let far = low(&key, TAG_BITS);
    let rank = [&[far.is_below(&tag)], (&far + &tag).bits(), &key.bits()[TAG_BITS..]].concat();
    Ok((candidates, Int::unsigned(&rank)))
}

/// For each firm, the greatest seniority in its piece. A firm's is the number of firms below it in the `old` forest, so
/// that small pieces have the widest choice.
pub(super) fn seniority(machine: &mut Machine, pieces: &Forest, old: &Forest) -> Result<Int, Abort> {
    let firms = &pieces.graph().firms;
    let [entry, exit] = old.from_walk(machine, &Int::positions(old.walk()))?;
    let own = (&(exit - entry) >> 1).assume_range(0..=firms.len() as i128 - 1);
    let walked = pieces.to_walk(machine, &own, &Int::constant(firms, 0))?;
    let greatest = runs(machine, pieces)?.reduce(machine, &[(Reduction::Max, walked)])?.remove(0);
    pieces.from_walk(machine, &greatest).map(|[at_entry, _]| at_entry)
}

/// Each piece chooses its heaviest account to a piece of greater [`seniority`].
///
/// Its most senior firm's link in the old forest is such an account, so no old tree stays in pieces.
pub(super) fn choose_seniors(
    machine: &mut Machine,
    pieces: &Forest,
    weights: &Int,
    seniority: &Int,
) -> Result<Sides<Bits>, Abort> {
    let graph = pieces.graph();
    let of_creditors = graph.of_creditors(machine, seniority)?;
    let (rises, is_level) = graph.accounts(Payable).spread(seniority).compare(&of_creditors);
    let Sides([_, of_receivables]) =
        graph.copy_to_reverse_arcs(machine, &weights.when(&!(&rises ^ is_level)))?;
    let runs = runs(machine, pieces)?;
    Ok(choose(machine, pieces, &runs, &Sides([weights.when(&rises), of_receivables]))?.candidates)
}

/// The pieces, as runs of the walk.
fn runs(machine: &mut Machine, pieces: &Forest) -> Result<Runs, Abort> {
    let is_root = Int::from(&!pieces.has_parent());
    let starts = pieces.to_walk(machine, &is_root, &Int::constant(is_root.span(), 0))?;
    Runs::new(machine, &starts.bit(0))
}

struct Choice {
    candidates: Sides<Bits>,
    /// The greatest in each firm's piece.
    key: Int,
}

/// Each piece chooses an account with its greatest key, unless the weight in the key's top bits is zero.
fn choose(machine: &mut Machine, pieces: &Forest, runs: &Runs, keys: &Sides<Int>) -> Result<Choice, Abort> {
    let graph = pieces.graph();
    // Of a firm's accounts with equal keys the first wins, and of a piece's firms the last to be left.
    let Sides([(of_payables, best_payable), (of_receivables, best_receivable)]) = Sides::from_fn(|side| {
        graph.accounts(side).tournament(&keys[side], |left, right| contest(right, left))
    });
    let (of_firms, is_receivable) = of_receivables.pipelined_contest(&of_payables);
    let walked = pieces.to_walk(machine, &Int::constant(&graph.firms, 0), &of_firms)?;
    let (won, wins) = runs.tournament(machine, &walked)?;
    let wins = wins & (&won >> (of_firms.bits().len() - WEIGHT_BITS)).is_nonzero();
    let [key, _] = pieces.from_walk(machine, &won)?;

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
    Ok(Choice { candidates, key })
}
