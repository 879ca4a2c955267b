//! The median of short numbers, by counting.

use gridlock_circuit::{Abort, Bits, Int, Machine};

/// Gives every firm the median of those `values` that are counted. None may be negative.
pub fn median(machine: &mut Machine, values: &Int, is_counted: &Bits) -> Result<Int, Abort> {
    let mut is_at_least = values.one_hot(is_counted);
    (1..is_at_least.len()).rev().for_each(|i| is_at_least[i - 1] = &is_at_least[i - 1] ^ &is_at_least[i]);
    let counts = machine.totals(&Vec::from_iter(is_at_least.iter().map(Int::from)))?;
    let thermometer = Vec::from_iter(counts[1..].iter().map(|count| !(count << 1).is_below(&counts[0])));
    Ok(Int::reading(&thermometer).fill(values.span()))
}
