//! A secret partition of the firms into *cells*, and reductions within each cell.

use gridlock_circuit::{Abort, Bits, Int, Machine, Segments, Span};

/// A partition of the firms. Every argument and every result has one position for each firm.
#[derive(Clone)]
pub struct Partition {
    firms: Span,
}

impl Partition {
    /// One cell of all firms.
    pub fn whole(firms: &Span) -> Self {
        Self { firms: firms.clone() }
    }

    /// The sum of each firm's cell, for several vectors at the same time.
    pub fn sums(&self, machine: &mut Machine, values: &[Int]) -> Result<Vec<Int>, Abort> {
        Ok(machine.totals(values)?.iter().map(|total| total.fill(&self.firms)).collect())
    }

    /// The bitwise OR of each firm's cell.
    pub fn union(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        Ok(machine.union(values)?.fill(&self.firms))
    }

    /// The largest number in each firm's cell.
    pub fn max(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        let max = |segments: &Segments, values: &Int| segments.reduce(values, Int::max);
        Ok(machine.reduce(std::slice::from_ref(values), max)?[0].fill(&self.firms))
    }

    /// The bitwise XOR of each firm's cell. It picks out a lone value that is not zero.
    pub fn xor(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        Ok(machine.reduce(std::slice::from_ref(values), Segments::xor)?[0].fill(&self.firms))
    }

    /// For each firm, the sum over the earlier firms of its cell.
    pub fn prefix_sums(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        machine.prefix_sums(values)
    }

    /// Keeps only the first set bit of each cell.
    pub fn first(&self, machine: &mut Machine, bits: &Bits) -> Result<Bits, Abort> {
        Ok(bits & !self.prefix_sums(machine, &bits.into())?.is_nonzero())
    }
}
