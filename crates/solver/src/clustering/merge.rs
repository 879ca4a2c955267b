//! One level of agglomeration: a step of Borůvka's algorithm (1926) in which a cell may decline to move.
//!
//! A cell's volume over its border is the number of steps for which a random walk stays in it. Once that is
//! large, the cell is *finished* and moves no more. So anything long ends in pieces that are short enough to solve.

use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Sides;

use super::survey::{Cells, Survey};
use super::weights::{OCTAVE, exceeds, logarithm};

/// A cell follows its target, and its target's target, for so many hops at most.
const HOPS: usize = 2;

/// A piece of a chain has half of its border on each side. So that no cell eats a chain piece by piece, some cells
/// move only if about 60% of their border leads to the target:
const MAJORITY: i128 = 3 * OCTAVE / 4;
/// Those whose volume is 3 times their border…
const COHESIVE: i128 = 3 * OCTAVE / 2;
/// …if the target is 8 times their size;
const MUCH_LARGER: i128 = 3 * OCTAVE;
/// and those of 256 firms that are halfway to being finished, since one level can multiply a size by ten.
const LARGE: i128 = 9 * OCTAVE;
/// A cell does not see one whose firms have over 6 times the volume of its own, on average. Otherwise a few firms
/// with huge debts among themselves would draw their ordinary partners out of the market.
const MUCH_DENSER: i128 = 11 * OCTAVE / 4;
/// A link waits while the target has drawn one 16 times as heavy.
const MUCH_HEAVIER: i128 = 4 * OCTAVE;
/// A finished cell takes in only those that have a third of their border with it.
const WELCOME: i128 = 3 * OCTAVE / 2;

/// Returns the new labels, and the logarithm of each old cell's size.
///
/// `retention` is the logarithm of the ratio of volume to border that finishes a cell.
pub fn merge(
    machine: &mut Machine,
    cells: &Cells,
    priority: &Sides<Int>,
    retention: i128,
) -> Result<[Int; 2], Abort> {
    let [size, volume] = cells.size_and_volume(machine)?.each_ref().map(logarithm);
    let density = (&volume - &size).positive_part();
    let (own, limit) = (&density >> 1, &density.plus(MUCH_DENSER) >> 1);
    let far_end = cells.graph.neighbours(machine, own.bits())?;
    let is_seen = Sides::from_fn(|side| {
        own.with_bits(&far_end[side]).is_below(&cells.graph.accounts(side).spread(&limit))
    });
    let survey = Survey::take(machine, cells, priority, &is_seen)?;

    let mut is_placed = !wants_to_move(machine, &survey, &size, &volume, retention)?;
    let mut label = cells.label.clone();
    for _ in 0..HOPS {
        let [target_is_placed, target_label] = survey.of_target(machine, [&Int::from(&is_placed), &label])?;
        let moves = target_is_placed.bit(0) & !&is_placed;
        label = Int::choose(&moves, &target_label, &label);
        is_placed = is_placed ^ moves;
    }
    Ok([label, size])
}

fn wants_to_move(
    machine: &mut Machine,
    survey: &Survey,
    size: &Int,
    volume: &Int,
    retention: i128,
) -> Result<Bits, Abort> {
    let (border, shared, priority) =
        (&logarithm(&survey.border), &logarithm(&survey.shared), &survey.priority);
    let is_finished = border.is_nonzero() & exceeds(volume, border, retention);
    let [target_is_finished, target_priority, target_size, target_shared] =
        survey.of_target(machine, [&Int::from(&is_finished), priority, size, shared])?;
    let target_is_finished = target_is_finished.bit(0);

    // Priorities never fall along the draws. Of two cells that drew each other, the smaller moves.
    let rank = |parts: [&Int; 3]| Int::unsigned(&parts.map(Int::bits).concat());
    let is_junior = rank([&survey.fingerprint, size, priority]).is_below(&rank([
        &survey.target_fingerprint,
        &target_size,
        &target_priority,
    ]));

    let is_eaten = exceeds(volume, border, COHESIVE) & exceeds(&target_size, size, MUCH_LARGER);
    let is_nearly_finished = exceeds(volume, border, retention - OCTAVE) & !size.plus(-LARGE).is_negative();
    let lacks_majority = (is_eaten | is_nearly_finished) & exceeds(border, shared, MAJORITY);
    let is_welcome = target_is_finished.choose(
        &exceeds(shared, border, -WELCOME),
        &(is_junior & !exceeds(&target_shared, shared, MUCH_HEAVIER)),
    );
    Ok(is_welcome & !is_finished & !lacks_majority & border.is_nonzero())
}
