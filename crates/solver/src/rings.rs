//! Clears rings of any length and any size, where their debts are the largest that their firms have left.
//!
//! The descent's prices cannot carry a flow round a ring of many tens of thousands of firms.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int};
use gridlock_graph::{Graph, Oblivious, fold_links};

/// How many of its largest payables and receivables a firm offers.
const PORTS: usize = 1;
/// Debts are ranked by their length and this many further bits, so to within 2%.
const MANTISSA_BITS: usize = 6;

/// Adds to a valid flow the most that each ring can still carry.
pub fn clear(machine: &mut Oblivious, graph: &Graph, flow: &Int) -> Result<Int, Abort> {
    let capacity = graph.capacity(Payable);
    let residual = (capacity - flow).assume_range(capacity.range());
    let priority = graph.copy_to_reverse_arcs(machine, &floating_point(&residual))?;
    let lesser = |[one]: &[Int; 1], [other]: &[Int; 1]| [Int::choose(&one.is_below(other), one, other)];
    let [least] = fold_links(machine, PORTS, &priority, &[residual], lesser)?;
    Ok((flow + least).assume_range(capacity.range()))
}

/// A short number that rises with the value.
pub fn floating_point(value: &Int) -> Int {
    let thermometer = value.prompt_thermometer();
    let has_length = thermometer.readings(&Bits::constant(value.span(), true));
    let mantissa = (0..MANTISSA_BITS).rev().map(|below_top| {
        let cases = has_length.iter().skip(below_top + 2).zip(value.bits());
        Bits::parity_of(value.span(), cases.map(|(is, bit)| is & bit))
    });
    Int::unsigned(&[&Vec::from_iter(mantissa), Int::reading(thermometer.bits()).bits()].concat())
}
