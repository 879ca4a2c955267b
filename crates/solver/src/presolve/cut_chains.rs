//! Cutting long chains of debt loose from the rest before solving.
//!
//! Imbalance travels one hop a round. Along a chain of hundreds of firms it cannot finish in any
//! practical schedule, and what is left over would spoil everything that the chain touches. So we
//! give up such a chain's value at the start, and keep everybody else's.
//!
//! This sees chains that are one account wide. Firms that collude can build others that it misses.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::{Graph, Sides, codes};

/// The payables at which a chain or ring of more than `hops` firms meets anything else. Also returns
/// whether there are any.
pub fn cut(machine: &mut Machine, graph: &Graph, hops: usize) -> Result<(Bits, Bits), Abort> {
    let links = links(machine, graph)?;
    let is_long = on_long_chain(machine, graph, &links, hops)?;
    let has_other_trade = graph.any(|side| graph.capacity(side).is_nonzero() & !&links[side]);

    let cutters = is_long & has_other_trade;
    let creditor_cuts = graph.of_creditors(machine, &Int::from(&cutters))?.bit(0);
    let is_cut = &links[Payable] & (graph.accounts(Payable).spread_bits(&cutters) | creditor_cuts);
    Ok((is_cut, machine.any(&cutters)?))
}

/// A link is more than half of what its debtor owes, and more than half of what its creditor is
/// owed. So a firm has at most one on each side, and the links form paths and rings.
fn links(machine: &mut Machine, graph: &Graph) -> Result<Sides<Bits>, Abort> {
    let dominant = Sides::from_fn(|side| {
        let (accounts, capacity) = (graph.accounts(side), graph.capacity(side));
        vec![accounts.spread(&accounts.sum(capacity)).is_below(&(capacity << 1))]
    });
    let at_reverse = graph.swap(machine, &dominant)?;
    Ok(Sides::from_fn(|side| &dominant[side][0] & &at_reverse[side][0]))
}

/// The firms on a path or ring of more than `hops` links.
fn on_long_chain(
    machine: &mut Machine,
    graph: &Graph,
    links: &Sides<Bits>,
    hops: usize,
) -> Result<Bits, Abort> {
    // Each firm looks at the codes of the firms ahead of it, and sees zero after the end of a path.
    // On a short ring it sees its own.
    let own = codes(&graph.firms, 0);
    let (mut ahead, mut never_own) = (own.clone(), Bits::constant(&graph.firms, true));
    for _ in 0..hops {
        machine.schedule_early(std::slice::from_ref(&never_own));
        ahead = graph.accounts(Payable).xor(&graph.of_creditors(machine, &ahead)?.when(&links[Payable]));
        never_own = never_own & Bits::differ(ahead.bits(), own.bits());
    }
    // That misses the last firms of a path, and those that saw their code by chance. They are
    // told, with passes to spare in case the last few that should have known were all unlucky.
    let mut is_long = ahead.is_nonzero() & never_own;
    for _ in 0..hops + hops / 4 {
        let neighbours = graph.neighbours(machine, std::slice::from_ref(&is_long))?;
        let told = |side| graph.accounts(side).xor(&Int::from(&(&links[side] & &neighbours[side][0]))).bit(0);
        is_long = is_long | told(Payable) | told(Receivable);
    }
    Ok(is_long)
}
