//! Moves single firms across borders, after the cells have taken shape.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::{Graph, Sides};

use super::survey::{Cells, Survey};
use super::weights::Weights;

/// One round of label propagation (Raghavan, Albert and Kumara, 2007): a firm that `may_move` draws a neighbouring
/// cell, and joins it if it has more weight there than in its own. The main cell takes no part, or a chain could enter it.
pub fn propagate(
    machine: &mut Machine,
    firms: &Cells,
    priority: &Sides<Int>,
    is_main: &Bits,
    may_move: &Bits,
) -> Result<Int, Abort> {
    let all = Sides::from_fn(|side| Bits::constant(priority[side].span(), true));
    let survey = Survey::take(machine, firms, priority, &all)?;
    let [target_is_main, target] = survey.of_target(machine, [&Int::from(is_main), firms.label])?;
    let [_, volume] = firms.size_and_volume(machine)?;
    let gains = (volume - &survey.border).is_below(&survey.shared) & survey.priority.is_nonzero();
    Ok(Int::choose(&(gains & may_move & !is_main & !target_is_main.bit(0)), &target, firms.label))
}

/// Gives the main cell a label of its own, which is the number of firms.
pub fn with_main(label: &Int, is_main: &Bits) -> Int {
    Int::choose(is_main, &Int::constant(label.span(), label.span().len() as i128), label)
}

/// Returns the payables that stay inside, and the final labels.
///
/// A leaf keeps its accounts with the main cell, and its debts to leaves of a higher `rank`. With few ranks, drawn at
/// random, every path among leaves is short, whatever they owe each other.
pub fn attach_leaves(
    machine: &mut Machine,
    graph: &Graph,
    weights: &Weights,
    label: &Int,
    is_main: &Bits,
    rank: &Int,
) -> Result<(Bits, Int), Abort> {
    let payables = graph.accounts(Payable);
    let is_cut = Bits::differ(payables.spread(label).bits(), graph.of_creditors(machine, label)?.bits());
    let stays = graph.copy_to_reverse_arcs(machine, &Int::from(&!is_cut))?;
    let stays = Sides::from_fn(|side| stays[side].bit(0));
    let to_main = graph.neighbours(machine, std::slice::from_ref(is_main))?;
    let to_main = Sides::from_fn(|side| to_main[side][0].clone());
    let is_leaf = weights.of_marked(graph, &stays).is_below(&weights.of_marked(graph, &to_main));

    let [from_leaf, from_main] = [&is_leaf, is_main].map(|firms| payables.spread_bits(firms));
    let to_leaf = graph.of_creditors(machine, &Int::from(&is_leaf))?.bit(0);
    let rises = graph.difference(machine, rank)?.is_negative();
    let is_inside = to_leaf
        .choose(&from_leaf.choose(&rises, &from_main), &from_leaf.choose(&to_main[Payable], &stays[Payable]));
    Ok((is_inside, with_main(label, &is_leaf)))
}
