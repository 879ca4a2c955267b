//! Keeping one part of the graph from spoiling another that it has nothing to do with.
//!
//! Finding all connected parts would take as many passes as the longest is long. But a flood that
//! has come to rest covers whole parts and nothing else, so we flood for a fixed number of passes,
//! and use only the floods that came to rest. Some start from the firms with the largest books, which
//! are likely to be in the main economy and not in a long ring beside it.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Selection};

use crate::Job;
use crate::graph::Graph;
use crate::layout::{Sides, opposite};

/// Each group of firms, by rank in size, starts a flood of its own.
const SPRINGS: [std::ops::Range<usize>; 3] = [0..1, 1..5, 5..37];
/// Most passes are quick, but may miss a firm. One in so many misses none, and so does the last.
const SURE_EVERY: usize = 8;

/// The firms whose amounts should set the solver's scales: those that trade, directly or not, with
/// the largest firms. If that cannot be settled, all firms.
pub fn mainland(
    machine: &mut Machine,
    job: &Job,
    graph: &Graph,
    capacity: &Int,
    passes: usize,
) -> Result<Bits, Abort> {
    let trades = graph.share(machine, &Int::from(&capacity.is_nonzero()))?;
    let trades = Sides::from_fn(|side| trades[side].bit(0));
    let mut mainland = Bits::constant(&graph.firms, false);
    for Flood { wet, rising } in flood(machine, graph, springs(job, graph), &trades, &Side::BOTH, passes)? {
        mainland = mainland | (wet & !machine.any(&rising)?.fill(&graph.firms));
    }
    let mainland = mainland & graph.any(|side| trades[side].clone());
    let is_found = machine.any(&mainland)?;
    Ok(mainland | !is_found.fill(&graph.firms))
}

/// What to keep of a flow that the schedule may not have balanced. Returns a balanced flow, and
/// whether any had to be given up.
///
/// Firms joined by flow form islands, and an island whose firms all balance is a valid result by
/// itself. Such is all that lies outside a flood from the unbalanced firms, and all that lies inside
/// a flood that met none.
///
/// These floods need only run downstream. A set of firms that no flow leaves, and that holds all the
/// imbalance or none of it, takes in no flow either.
pub fn keep_balanced(
    machine: &mut Machine,
    job: &Job,
    graph: &Graph,
    flow: &Int,
    passes: usize,
) -> Result<(Int, Bits), Abort> {
    let flows = graph.share(machine, flow)?;
    let unbalanced = graph.imbalance(&flows).is_nonzero();
    let sources = [vec![unbalanced.clone()], springs(job, graph)].concat();
    let carries = Sides::from_fn(|side| flows[side].is_nonzero());
    let floods = flood(machine, graph, sources, &carries, &[Receivable], passes)?;

    let mut good = !(&floods[0].wet | machine.any(&floods[0].rising)?.fill(&graph.firms));
    for Flood { wet, rising } in &floods[1..] {
        let spoilt = machine.any(&(rising | (wet & &unbalanced)))?;
        good = good | (wet & !spoilt.fill(&graph.firms));
    }
    Ok((flow.when(&graph.accounts(Payable).spread_bits(&good)), machine.any(&unbalanced)?))
}

struct Flood {
    wet: Bits,
    /// The firms that it reached in its last pass.
    rising: Bits,
}

/// A firm gets wet through an `open` account on one of the `inlets`' sides.
fn flood(
    machine: &mut Machine,
    graph: &Graph,
    sources: Vec<Bits>,
    open: &Sides<Bits>,
    inlets: &[Side],
    passes: usize,
) -> Result<Vec<Flood>, Abort> {
    let (mut floods, mut before) = (sources, Vec::new());
    for passes_left in (0..=passes).rev() {
        let outgoing = Sides::from_fn(|side| match inlets.contains(&opposite(side)) {
            true => floods.iter().map(|wet| graph.accounts(side).spread_bits(wet)).collect(),
            false => Vec::new(),
        });
        let arrived = graph.swap(machine, &outgoing)?;
        let spread = |(i, wet): (usize, &Bits)| {
            let enters = |side| match inlets.contains(&side) {
                true => &open[side] & &arrived[side][i],
                false => Bits::constant(open[side].span(), false),
            };
            if passes_left % SURE_EVERY == 0 {
                wet | graph.any(enters)
            } else {
                graph.likely_any(wet, enters)
            }
        };
        (floods, before) = (floods.iter().enumerate().map(spread).collect(), floods);
    }
    Ok(floods.into_iter().zip(before).map(|(wet, before)| Flood { rising: &wet ^ before, wet }).collect())
}

/// For each of the [`SPRINGS`], its firms.
fn springs(job: &Job, graph: &Graph) -> Vec<Bits> {
    let mut by_size: Vec<usize> = (0..job.firms.len()).collect();
    by_size.sort_by_key(|&firm| std::cmp::Reverse(job.firms[firm].shape.slots()));
    let spring = |ranks: std::ops::Range<usize>| {
        let group: Vec<usize> = by_size.iter().copied().take(ranks.end).skip(ranks.start).collect();
        Bits::marking(&Selection::from_fn(&graph.firms, |firm| group.contains(&firm)))
    };
    SPRINGS.map(spring).into()
}
