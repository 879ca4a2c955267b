//! Keeping a few enormous accounts from setting the solver's scale.
//!
//! PDHG starts at the scale of the largest account, and can come down only so far. Two firms
//! that owed each other the largest possible sums would leave it too coarse for everybody else. So
//! the solver sees only the *clipped part* of an account that is far above the typical size.
//!
//! The *remainder* that it does not see need not be lost. Around a short ring of outliers, tightening has
//! made the capacities equal but for the small trade beside them. Then their remainders are equal, and
//! can be set off without any solver.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use gridlock_graph::Graph;

use super::tighten_bounds::LogHistogram;

/// The fixed schedule sees at most this many bits of a capacity, which is 16 of the largest invoices.
const CAPACITY_BITS: usize = 44;
/// A clipping unit is this many bits longer than the typical account, and a clipped part at most one more.
const ABOVE_TYPICAL: usize = 13;
/// It is also this many bits longer than a *common* size, which many accounts reach. Those are no
/// outliers, but a second economy on a larger scale.
const ABOVE_COMMON: usize = 4;
/// A size is common if more than this many accounts reach it, and more than one in 1,024.
const OUTLIER_LIMIT: usize = 100;

/// Capacities in two parts, which are solved apart. The sum of the two flows is the result.
pub struct Split {
    pub clipped: Int,
    /// A balanced flow: all the remainders, or nothing if they do not balance.
    pub remainder_flow: Int,
    /// A scalar: whether it is nothing for that reason.
    pub gave_up: Bits,
}

/// The payables' capacities up to the absolute limit, and whether any was over it.
pub fn limit(machine: &mut Machine, graph: &Graph) -> Result<(Int, Bits), Abort> {
    let capacity = graph.capacity(Payable);
    Ok((capacity.saturate(CAPACITY_BITS), machine.any(&(capacity >> CAPACITY_BITS).is_nonzero())?))
}

/// A remainder is a whole number of *clipping units*, and leaves a clipped part of between one unit and two.
pub fn split(machine: &mut Machine, graph: &Graph, capacity: &Int) -> Result<Split, Abort> {
    let (span, below_unit) = (capacity.span(), below_unit(machine, capacity)?);
    let coarse = capacity >> ABOVE_TYPICAL;
    let units = Int::from_fn(coarse.range(), |i| coarse.bit(i) & !below_unit.bit(i).fill(span));
    let remainder = (units - below_unit.plus(1).fill(span)).positive_part().assume_range(coarse.range());

    let remainders = graph.copy_to_reverse_arcs(machine, &remainder)?;
    let gave_up = machine.any(&graph.imbalance(&remainders).is_nonzero())?;
    let clipped = (capacity - (&remainder << ABOVE_TYPICAL)).assume_range(capacity.range());
    Ok(Split { clipped, remainder_flow: &remainder.when(&!gave_up.fill(span)) << ABOVE_TYPICAL, gave_up })
}

/// A scalar: one less than the size of a clipping unit, both without their lowest [`ABOVE_TYPICAL`] bits.
fn below_unit(machine: &mut Machine, capacity: &Int) -> Result<Int, Abort> {
    let histogram = LogHistogram::take(machine, capacity)?;
    let common = histogram.reached_by(OUTLIER_LIMIT.max(capacity.span().len() / 1024));
    let common = &Int::unsigned(&common) >> (ABOVE_TYPICAL - ABOVE_COMMON);
    Ok(Int::unsigned(&histogram.typical()).max(&common))
}
