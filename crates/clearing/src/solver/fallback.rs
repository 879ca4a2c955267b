//! What to keep of a flow that the schedule did not balance.
//!
//! Firms joined by flow form islands, and an island whose firms all balance is a valid result by
//! itself. We keep the islands that we can *show* to be so, in two ways, because a flood of bounded
//! length may fail to cover a long island:
//!
//! - If a flood from the unbalanced firms comes to rest, everything outside it is good.
//! - If a flood from some large firms comes to rest and met no unbalanced firm, all of it is good.
//!   This saves the main economy from a long ring that has nothing to do with it.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine, Selection};

use crate::Job;
use crate::graph::Graph;
use crate::layout::Sides;

/// Each group of firms, by rank in size, starts a flood of its own.
const ANCHORS: [std::ops::Range<usize>; 3] = [0..1, 1..5, 5..37];

/// Returns a balanced flow, and whether any had to be given up.
pub fn keep_balanced_islands(
    machine: &mut Machine,
    job: &Job,
    graph: &Graph,
    flow: &Int,
    passes: usize,
) -> Result<(Int, Bits), Abort> {
    let flows = graph.share(machine, flow)?;
    let unbalanced = graph.imbalance(&flows).is_nonzero();
    let carries = Sides::from_fn(|side| flows[side].is_nonzero());

    let mut floods: Vec<Bits> = [unbalanced.clone()].into_iter().chain(anchors(job, graph)).collect();
    let mut before = Vec::new();
    for _ in 0..=passes {
        let neighbours = graph.neighbours(machine, &floods)?;
        let spread = |(i, wet): (usize, &Bits)| wet | graph.any(|side| &carries[side] & &neighbours[side][i]);
        (floods, before) = (floods.iter().enumerate().map(spread).collect(), floods);
    }

    let still_rising = machine.any(&(&floods[0] ^ &before[0]))?;
    let mut good = !(&floods[0] | still_rising.fill(&graph.firms));
    for (wet, before) in floods.iter().zip(&before).skip(1) {
        let spoilt = machine.any(&((wet ^ before) | (wet & &unbalanced)))?;
        good = good | (wet & !spoilt.fill(&graph.firms));
    }
    Ok((flow.when(&graph.accounts(Payable).spread_bits(&good)), machine.any(&unbalanced)?))
}

fn anchors(job: &Job, graph: &Graph) -> [Bits; 3] {
    let mut by_size: Vec<usize> = (0..job.firms.len()).collect();
    by_size.sort_by_key(|&firm| std::cmp::Reverse(job.firms[firm].shape.slots()));
    ANCHORS.map(|ranks| {
        let group: Vec<usize> = by_size.iter().copied().take(ranks.end).skip(ranks.start).collect();
        Bits::marking(&Selection::from_fn(&graph.firms, |firm| group.contains(&firm)))
    })
}
