//! Keeping one part of the graph from spoiling another that it has nothing to do with.
//!
//! Finding all connected components would take as many passes as the longest is long. But a search that
//! has converged covers whole components and nothing else, so we search for a fixed number of passes,
//! and use only the searches that converged. Some start from the firms with the largest books, which
//! are likely to be in the main economy and not in a long ring beside it.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Selection};
use gridlock_graph::{Graph, Sides, opposite};

/// Each group of firms, by rank in size, starts a search of its own.
const SOURCE_GROUPS: [std::ops::Range<usize>; 3] = [0..1, 1..5, 5..37];
/// Most passes are quick, but may miss a firm. One in so many misses none, and so does the last.
const SURE_EVERY: usize = 8;

/// The firms whose amounts should set the solver's scales: those that trade, directly or not, with
/// the largest firms. If that cannot be settled, all firms.
pub fn main_component(
    machine: &mut Machine,
    graph: &Graph,
    capacity: &Int,
    passes: usize,
) -> Result<Bits, Abort> {
    let trades = graph.copy_to_reverse_arcs(machine, &Int::from(&capacity.is_nonzero()))?;
    let trades = Sides::from_fn(|side| trades[side].bit(0));
    let mut main_component = Bits::constant(&graph.firms, false);
    for Search { reached, frontier } in
        reachable(machine, graph, source_groups(graph), &trades, &Side::BOTH, passes)?
    {
        main_component = main_component | (reached & !machine.any(&frontier)?.fill(&graph.firms));
    }
    let main_component = main_component & graph.any(|side| trades[side].clone());
    let is_found = machine.any(&main_component)?;
    Ok(main_component | !is_found.fill(&graph.firms))
}

/// What to keep of a flow that the schedule may not have balanced. Returns a balanced flow, and
/// whether any had to be given up.
///
/// Firms joined by flow form components, and a component whose firms all balance is a valid result by
/// itself. Such is all that lies outside a search from the unbalanced firms, and all that lies inside
/// a search that met none.
///
/// These searches need only run downstream. A set of firms that no flow leaves, and that holds all the
/// imbalance or none of it, takes in no flow either.
pub fn keep_balanced(
    machine: &mut Machine,
    graph: &Graph,
    flow: &Int,
    passes: usize,
) -> Result<(Int, Bits), Abort> {
    let flows = graph.copy_to_reverse_arcs(machine, flow)?;
    let unbalanced = graph.imbalance(&flows).is_nonzero();
    let sources = [vec![unbalanced.clone()], source_groups(graph)].concat();
    let carries = Sides::from_fn(|side| flows[side].is_nonzero());
    let searches = reachable(machine, graph, sources, &carries, &[Receivable], passes)?;

    let mut good = !(&searches[0].reached | machine.any(&searches[0].frontier)?.fill(&graph.firms));
    for Search { reached, frontier } in &searches[1..] {
        let spoilt = machine.any(&(frontier | (reached & &unbalanced)))?;
        good = good | (reached & !spoilt.fill(&graph.firms));
    }
    Ok((flow.when(&graph.accounts(Payable).spread_bits(&good)), machine.any(&unbalanced)?))
}

struct Search {
    reached: Bits,
    /// The firms that it reached in its last pass.
    frontier: Bits,
}

/// A firm is reached through a `usable` account on one of the sides in `inlets`.
fn reachable(
    machine: &mut Machine,
    graph: &Graph,
    sources: Vec<Bits>,
    usable: &Sides<Bits>,
    inlets: &[Side],
    passes: usize,
) -> Result<Vec<Search>, Abort> {
    let (mut searches, mut before) = (sources, Vec::new());
    for passes_left in (0..=passes).rev() {
        let outgoing = Sides::from_fn(|side| match inlets.contains(&opposite(side)) {
            true => searches.iter().map(|reached| graph.accounts(side).spread_bits(reached)).collect(),
            false => Vec::new(),
        });
        let arrived = graph.swap(machine, &outgoing)?;
        let spread = |(i, reached): (usize, &Bits)| {
            let enters = |side| match inlets.contains(&side) {
                true => &usable[side] & &arrived[side][i],
                false => Bits::constant(usable[side].span(), false),
            };
            if passes_left % SURE_EVERY == 0 {
                reached | graph.any(enters)
            } else {
                graph.likely_any(reached, enters)
            }
        };
        (searches, before) = (searches.iter().enumerate().map(spread).collect(), searches);
    }
    Ok(searches
        .into_iter()
        .zip(before)
        .map(|(reached, before)| Search { frontier: &reached ^ before, reached })
        .collect())
}

/// For each of the [`SOURCE_GROUPS`], its firms.
fn source_groups(graph: &Graph) -> Vec<Bits> {
    let mut by_size: Vec<usize> = (0..graph.firm_sizes.len()).collect();
    by_size.sort_by_key(|&firm| std::cmp::Reverse(graph.firm_sizes[firm]));
    let source_group = |ranks: std::ops::Range<usize>| {
        let group: Vec<usize> = by_size.iter().copied().take(ranks.end).skip(ranks.start).collect();
        Bits::marking(&Selection::from_fn(&graph.firms, |firm| group.contains(&firm)))
    };
    SOURCE_GROUPS.map(source_group).into()
}
