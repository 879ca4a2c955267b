//! The final check, and the bytes of the statements and of the audit.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};

use crate::layout::{Layout, Sides};

/// The setoffs, and whether they were refused.
///
/// This trusts nothing that the solver did. Unless every setoff is within its confirmed amount and
/// every firm balances, at full width, all setoffs are zero.
pub fn check(
    machine: &mut Machine,
    layout: &Layout,
    confirmed: &Int,
    setoffs: &Int,
) -> Result<(Int, Bits), Abort> {
    let sums = Sides::from_fn(|side| layout.slots_on(side).sum(&setoffs.compress(&layout.on_side[side])));
    let unbalanced = (&sums[Payable] - &sums[Receivable]).is_nonzero();
    let refused = machine.any(&unbalanced)? | machine.any(&confirmed.is_below(setoffs))?;
    Ok((setoffs.when(&!refused.fill(setoffs.span())), refused))
}

/// Every firm's statement, end to end.
pub fn statements(machine: &mut Machine, open: &Int, setoffs: &Int) -> Result<Rows, Abort> {
    machine.pack(&[open.low_bits(64), setoffs.low_bits(64)].concat())
}

/// The bytes of an [`crate::Audit`], from scalars.
pub fn audit(machine: &mut Machine, total: &Int, upper_bound: &Int, fell_back: &Bits) -> Result<Rows, Abort> {
    let row = [total.low_bits(128), upper_bound.low_bits(128), Int::from(fell_back).low_bits(64)].concat();
    let row = machine.regroup(&row, 0, &Span::even(machine.lanes(), 1))?;
    machine.pack(&row)
}
