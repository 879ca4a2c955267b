//! Moves single firms across borders, after the cells have taken shape.

use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Sides;

use super::survey::{Cells, Survey};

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
