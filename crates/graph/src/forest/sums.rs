//! Sums over subtrees and over paths to the root, in a number of layers that does not depend on the forest's depth.
//!
//! Each is a running sum along the walk. They only record gates, and their adders ripple on from the caller's.

use gridlock_circuit::{Abort, Bits, Int, Machine};

use super::Forest;

impl Forest<'_> {
    /// For each firm, the sum over itself and all firms below it, wrapped around to the range of `values`.
    pub fn subtree_sums(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        let walked = self.to_walk(machine, &Int::constant(values.span(), 0), values)?;
        self.sums_between_stops(machine, &walked.assume_range(values.range()))
    }

    /// The same for two numbers of one range. They travel together, the lowest bits of both first.
    pub fn subtree_sums_of_both(&self, machine: &mut Machine, values: &[Int; 2]) -> Result<[Int; 2], Abort> {
        let zip = |[one, other]: &[Int; 2]| {
            let pairs = one.bits().iter().zip(other.bits());
            Int::unsigned(&Vec::from_iter(pairs.flat_map(<[&Bits; 2]>::from).cloned()))
        };
        let unzip =
            |both: &Int| [0, 1].map(|first| Int::from_fn(values[0].range(), |i| both.bit(2 * i + first)));
        let walked = self.to_walk(machine, &Int::constant(values[0].span(), 0), &zip(values))?;
        let no_carries = Bits::constant(walked.span(), false);
        let [one, other] = unzip(&walked).map(|walked| machine.running_sums(&walked, &no_carries));
        let [at_entry, at_exit] = self.from_walk(machine, &zip(&[one?, other?]))?.each_ref().map(unzip);
        Ok([0, 1].map(|i| (&at_exit[i] - &at_entry[i]).assume_range(values[0].range())))
    }

    /// [`Forest::subtree_sums`] without the firm itself.
    pub fn descendant_sums(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        let walked = self.to_walk(machine, values, &Int::constant(values.span(), 0))?;
        self.sums_between_stops(machine, &walked.assume_range(values.range()))
    }

    /// For each firm, the sum from after its entry up to and including its exit.
    fn sums_between_stops(&self, machine: &mut Machine, walked: &Int) -> Result<Int, Abort> {
        let sums = machine.running_sums(walked, &Bits::constant(walked.span(), false))?;
        let [at_entry, at_exit] = self.from_walk(machine, &sums)?;
        Ok((at_exit - at_entry).assume_range(walked.range()))
    }

    /// For each firm, the sum over itself and all firms above it, wrapped around to the range of `values`.
    pub fn ancestor_sums(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        let walked = self.to_walk(machine, values, values)?;
        let is_negative = Bits::constant(walked.span(), false);
        self.sums_from_roots(machine, &walked.assume_range(values.range()), &is_negative)
    }

    /// The same for numbers that have a sign apart, in `width` bits with the sign. Only their own bits are sent out.
    pub fn signed_ancestor_sums(
        &self,
        machine: &mut Machine,
        magnitudes: &Int,
        is_negative: &Bits,
        width: usize,
    ) -> Result<Int, Abort> {
        let both = Int::unsigned(&[std::slice::from_ref(is_negative), magnitudes.bits()].concat());
        let walked = self.to_walk(machine, &both, &both)?;
        let range = -1 << (width - 1)..=(1 << (width - 1)) - 1;
        self.sums_from_roots(machine, &(&walked >> 1).assume_range(range), &walked.bit(0))
    }

    fn sums_from_roots(&self, machine: &mut Machine, walked: &Int, is_negative: &Bits) -> Result<Int, Abort> {
        // An exit takes back what its entry added. To subtract is to add the complement, and one.
        let subtracts = &self.shape.tour.is_exit ^ is_negative;
        let terms = Int::from_fn(walked.range(), |i| walked.bit(i) ^ &subtracts);
        let sums = machine.running_sums(&terms, &subtracts)?;
        let [at_entry, _] = self.from_walk(machine, &sums)?;
        Ok(at_entry.assume_range(walked.range()))
    }

    /// For each firm, the bitwise XOR over itself and all firms below it.
    pub fn subtree_xors(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        let walked = self.to_walk(machine, &Int::constant(values.span(), 0), values)?;
        let xors = machine.running_xors(&walked)?;
        let [at_entry, at_exit] = self.from_walk(machine, &xors)?;
        Ok(at_exit.xor(&at_entry))
    }

    /// For each firm, the bitwise XOR over itself and all firms above it.
    pub fn ancestor_xors(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        let walked = self.to_walk(machine, values, values)?;
        let xors = machine.running_xors(&walked)?;
        let [at_entry, _] = self.from_walk(machine, &xors)?;
        Ok(at_entry)
    }
}
