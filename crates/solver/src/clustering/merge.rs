//! One level of agglomeration: a step of Borůvka's algorithm (1926) in which a cell may decline to move.
//!
//! A cell's volume over its border is the number of steps for which a random walk stays in it. Once that is
//! large, the cell is *sealed* and moves no more. So anything long ends in pieces that are short enough to solve.

use gridlock_circuit::{Abort, Bits, Int, Machine};

use super::survey::Survey;
use super::weights::{OCTAVE, exceeds};

/// A cell follows its target, and its target's target, for so many hops at most.
const HOPS: usize = 2;

/// From this ratio of volume to border on, 3, a cell is more than a handful of an expander.
const COHESIVE: i128 = 3 * OCTAVE / 2;
/// Such a cell joins a target that is 8 times its size…
const MUCH_LARGER: i128 = 3 * OCTAVE;
/// …only if about 60% of its border leads there. A piece of a chain has half on each side.
const MAJORITY: i128 = 3 * OCTAVE / 4;
/// A cell does not join one whose firms have 8 times the volume of its own.
const MUCH_DENSER: i128 = 3 * OCTAVE;
/// A link waits while the target has drawn one 16 times as heavy.
const MUCH_HEAVIER: i128 = 4 * OCTAVE;
/// A sealed cell takes in only those that have a quarter of their border with it.
const WELCOME: i128 = 2 * OCTAVE;

/// Returns the new labels. `seal` is the logarithm of the ratio of volume to border that seals a cell.
pub fn merge(machine: &mut Machine, survey: &Survey, label: &Int, seal: i128) -> Result<Int, Abort> {
    let mut is_placed = !wants_to_move(machine, survey, seal)?;
    let mut label = label.clone();
    for _ in 0..HOPS {
        let [target_is_placed, target_label] = survey.of_target(machine, [&Int::from(&is_placed), &label])?;
        let moves = target_is_placed.bit(0) & !&is_placed;
        label = Int::choose(&moves, &target_label, &label);
        is_placed = is_placed ^ moves;
    }
    Ok(label)
}

fn wants_to_move(machine: &mut Machine, survey: &Survey, seal: i128) -> Result<Bits, Abort> {
    let Survey { size, volume, border, shared, priority, .. } = survey;
    let is_sealed = exceeds(volume, border, seal);
    let [target_is_sealed, target_priority, target_size, target_volume, target_shared] =
        survey.of_target(machine, [&Int::from(&is_sealed), priority, size, volume, shared])?;
    let target_is_sealed = target_is_sealed.bit(0);

    // Priorities never fall along the draws. Of two cells that drew each other, the smaller moves.
    let rank = |parts: [&Int; 3]| Int::unsigned(&parts.map(Int::bits).concat());
    let is_junior = rank([&survey.fingerprint, size, priority]).shallow_is_below(&rank([
        &survey.target_fingerprint,
        &target_size,
        &target_priority,
    ]));

    let is_piece_of_chain = exceeds(volume, border, COHESIVE)
        & exceeds(&target_size, size, MUCH_LARGER)
        & exceeds(border, shared, MAJORITY);
    let is_other_scale = exceeds(&(target_volume - target_size), &(volume - size), MUCH_DENSER);
    let is_welcome = target_is_sealed.choose(
        &exceeds(shared, border, -WELCOME),
        &(is_junior & !exceeds(&target_shared, shared, MUCH_HEAVIER)),
    );
    Ok(is_welcome & !is_sealed & !is_piece_of_chain & !is_other_scale)
}
