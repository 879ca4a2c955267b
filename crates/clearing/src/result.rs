//! The final check, and the bytes of the statements and of the audit.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};

use crate::graph::Graph;
use crate::layout::{Layout, Sides};

/// The setoff of every slot, and whether the flow was refused.
///
/// This trusts nothing that the solver did. Unless every setoff is within both its slots' confirmed
/// amounts and every firm balances, at full width, all setoffs are zero.
pub fn checked_setoffs(
    machine: &mut Machine,
    layout: &Layout,
    graph: &Graph,
    flow: &Int,
) -> Result<(Int, Bits), Abort> {
    let flows: Sides<Int> = graph.share(machine, flow)?;
    let too_much = graph.any(|side| graph.capacity(side).is_below(&flows[side]));
    let refused = machine.any(&(too_much | graph.imbalance(&flows).is_nonzero()))?;
    let setoffs = flows[Payable]
        .expand(&layout.on_side[Payable])
        .merge(&flows[Receivable].expand(&layout.on_side[Receivable]));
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
