//! Keeping a few enormous accounts from setting the solver's scale.
//!
//! The descent starts at the scale of the largest account, and can come down only so far. Two firms
//! that owed each other the largest possible sums would leave it too coarse for everybody else. So
//! the solver sees only the *tip* of an account that is far above the typical size.
//!
//! The *bulk* that it does not see need not be lost. Around a short ring of giants, tightening has made
//! the capacities equal but for the small trade beside them. Then their bulks are equal, and can be set
//! off without any solver.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};

use super::tightening::Census;
use crate::graph::Graph;

/// The fixed schedule sees at most this many bits of a capacity, which is 16 of the largest invoices.
const CAPACITY_BITS: usize = 44;
/// A slab is this many bits longer than the typical account, and a tip at most one more.
const ABOVE_TYPICAL: usize = 13;
/// It is also this many bits longer than a size that a crowd of accounts reaches. Those are no
/// outliers, but a second economy on a larger scale.
const ABOVE_CROWD: usize = 4;
/// A crowd is more than this many accounts, and more than one in 1,024.
const CROWD: usize = 100;

/// Capacities in two parts, which are solved apart. The sum of the two flows is the result.
pub struct Split {
    pub tips: Int,
    /// A balanced flow: all the bulks, or nothing if they do not balance.
    pub bulk_flow: Int,
    /// A scalar: whether it is nothing for that reason.
    pub gave_up: Bits,
}

/// The payables' capacities up to the absolute limit, and whether any was over it.
pub fn limit(machine: &mut Machine, graph: &Graph) -> Result<(Int, Bits), Abort> {
    let capacity = graph.capacity(Payable);
    Ok((capacity.saturate(CAPACITY_BITS), machine.any(&(capacity >> CAPACITY_BITS).is_nonzero())?))
}

/// A bulk is a whole number of *slabs*, and leaves a tip of between one slab and two.
pub fn split(machine: &mut Machine, graph: &Graph, capacity: &Int) -> Result<Split, Abort> {
    let (span, below_slab) = (capacity.span(), below_slab(machine, capacity)?);
    let coarse = capacity >> ABOVE_TYPICAL;
    let slabs = Int::from_fn(coarse.range(), |i| coarse.bit(i) & !below_slab.bit(i).fill(span));
    let bulk = (slabs - below_slab.plus(1).fill(span)).positive_part().assume_range(coarse.range());

    let bulks = graph.share(machine, &bulk)?;
    let gave_up = machine.any(&graph.imbalance(&bulks).is_nonzero())?;
    let tips = (capacity - (&bulk << ABOVE_TYPICAL)).assume_range(capacity.range());
    Ok(Split { tips, bulk_flow: &bulk.when(&!gave_up.fill(span)) << ABOVE_TYPICAL, gave_up })
}

/// A scalar: one less than the size of a slab, both without their lowest [`ABOVE_TYPICAL`] bits.
fn below_slab(machine: &mut Machine, capacity: &Int) -> Result<Int, Abort> {
    let census = Census::take(machine, capacity)?;
    let crowd = census.reached_by(CROWD.max(capacity.span().len() / 1024));
    let crowd = &Int::unsigned(&crowd) >> (ABOVE_TYPICAL - ABOVE_CROWD);
    Ok(Int::unsigned(&census.typical()).max(&crowd))
}
