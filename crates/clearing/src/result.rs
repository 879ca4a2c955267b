//! The final check, and the bytes of the statements and of the audit.

use gridlock_book::AMOUNT_BITS;
use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};
use gridlock_graph::Sides;

use crate::layout::Layout;

/// Setoffs that are valid. Only [`check`] makes these, and only these go into statements.
pub struct Checked {
    setoffs: Sides<Int>,
    /// Scalars: their sum, and whether they are zeros in place of what was proposed.
    total: Int,
    refused: Bits,
}

/// This trusts nothing that the solver did. Unless every setoff is within its confirmed amount and
/// every firm balances, at full width, all setoffs are zero.
pub fn check(
    machine: &mut Machine,
    layout: &Layout,
    confirmed: Sides<Int>,
    setoffs: Sides<Int>,
) -> Result<Checked, Abort> {
    let slots = Sides::from_fn(|side| layout.slots_on(side));
    let sums = Sides::from_fn(|side| slots[side].sum(&setoffs[side]));
    let exceeds = |side| slots[side].any(&confirmed[side].is_below(&setoffs[side]));
    let unbalanced = (&sums[Payable] - &sums[Receivable]).is_nonzero();
    let refused = machine.any(&(unbalanced | exceeds(Payable) | exceeds(Receivable)))?;
    Ok(Checked {
        setoffs: Sides::from_fn(|side| setoffs[side].when(&!refused.fill(setoffs[side].span()))),
        total: machine.total(&sums[Payable])?.when(&!&refused),
        refused,
    })
}

/// The bits of a [`gridlock_book::Told`]. Both are clear unless the other firm has consented.
pub fn told(is_told: &Bits, is_confirmed: &Bits) -> [Bits; 2] {
    let matched = is_told & is_confirmed;
    [matched.clone(), is_told ^ matched]
}

/// Every firm's statement, end to end.
pub fn statements(
    machine: &mut Machine,
    layout: &Layout,
    outstanding: &Int,
    told: &[Bits; 2],
    checked: Checked,
) -> Result<Rows, Abort> {
    let setoffs = Sides::from_fn(|side| checked.setoffs[side].expand(&layout.on_side[side]));
    let setoffs = setoffs[Payable].xor(&setoffs[Receivable]);
    let first_word = Int::unsigned(&[&outstanding.low_bits(AMOUNT_BITS)[..], told].concat());
    machine.pack(&[first_word.low_bits(64), setoffs.low_bits(64)].concat())
}

/// The bytes of an [`crate::Audit`], from scalars.
pub fn audit(
    machine: &mut Machine,
    checked: &Checked,
    upper_bound: &Int,
    fell_back: Bits,
) -> Result<Rows, Abort> {
    let fell_back = fell_back | &checked.refused;
    let row =
        [checked.total.low_bits(128), upper_bound.low_bits(128), Int::from(&fell_back).low_bits(64)].concat();
    let row = machine.regroup(&row, 0, &Span::even(machine.lanes(), 1))?;
    machine.pack(&row)
}
