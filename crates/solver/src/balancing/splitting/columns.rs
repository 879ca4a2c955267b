//! Small operations on the columns of the splitting's table.

use gridlock_circuit::{Abort, Bits, Int, Machine};

pub fn flipped(bits: &[Bits]) -> Vec<Bits> {
    bits.iter().map(|bit| !bit).collect()
}

/// The first number less the second, or else the reverse, for the price of one subtraction.
pub fn difference(first: &[Bits], second: &[Bits], is_reversed: &Bits) -> Int {
    let [first, second] =
        [first, second].map(|bits| Int::unsigned(&Vec::from_iter(bits.iter().map(|bit| bit ^ is_reversed))));
    first - second
}

/// Whether the row before has another `key`, or a `block` begins.
pub fn is_new(machine: &mut Machine, key: &[Bits], block: usize) -> Result<Bits, Abort> {
    let span = key[0].span();
    let begins_block = Int::public(span, 0..=1, |row| i64::from(row % block == 0)).bit(0);
    Ok(begins_block | Bits::differ(key, &machine.regroup(key, -1, span)?))
}

pub fn last_of_runs(machine: &mut Machine, is_first: &Bits) -> Result<Bits, Abort> {
    Ok(!machine.regroup(&[!is_first], 1, is_first.span())?.remove(0))
}
