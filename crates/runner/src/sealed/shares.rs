//! Dividing a column of shares, so that many threads can fill it.

use std::mem;

use gridlock_circuit::Column;
use gridlock_mpc::PLANES;
use gridlock_sharing::{Planes, planes_of};

/// A share of `bits` zeros.
pub(crate) fn zeros(bits: usize) -> Column {
    Column::zeros(PLANES, bits)
}

/// Cuts the column into consecutive pieces of the given lengths in bytes.
pub(crate) fn split(column: &mut Column, lengths: impl Iterator<Item = usize>) -> Vec<Planes<'_>> {
    let bytes = column.plane_words() * 8;
    let mut rest = planes_of(column.words_mut(), 0..bytes);
    lengths.map(|length| cut(&mut rest, length)).collect()
}

/// Takes the first `length` bytes off.
pub(crate) fn cut<'a>(planes: &mut Planes<'a>, length: usize) -> Planes<'a> {
    planes.each_mut().map(|plane| {
        let (piece, rest) = mem::take(plane).split_at_mut(length);
        *plane = rest;
        piece
    })
}
