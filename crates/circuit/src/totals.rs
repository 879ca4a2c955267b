//! Sums over a whole vector, for which the lanes must hear from each other.
//!
//! A result is a *scalar*: one number, of which every lane has a copy.

use crate::{Abort, Bits, Column, Int, Machine, Reduction, Segments, Selection};

impl Machine<'_> {
    /// The sum of a whole vector, as a scalar.
    pub fn total(&mut self, values: &Int) -> Result<Int, Abort> {
        Ok(self.totals(std::slice::from_ref(values))?.remove(0))
    }

    /// The sums of several vectors on one span, all at the same time.
    pub fn totals(&mut self, vectors: &[Int]) -> Result<Vec<Int>, Abort> {
        self.reduce(&Vec::from_iter(vectors.iter().map(|values| (Reduction::Sum, values.clone()))))
    }

    /// The bitwise OR of a whole vector, as a scalar. It is as long as the largest value.
    pub fn union(&mut self, values: &Int) -> Result<Int, Abort> {
        Ok(self.reduce(&[(Reduction::Union, Int::unsigned(values.bits()))])?.remove(0))
    }

    /// Whether any bit of a whole vector is set, as a scalar.
    pub fn any(&mut self, bits: &Bits) -> Result<Bits, Abort> {
        Ok(self.union(&bits.into())?.bit(0))
    }

    /// Reduces several vectors on one span to scalars, all at the same time.
    pub fn reduce(&mut self, vectors: &[(Reduction, Int)]) -> Result<Vec<Int>, Abort> {
        // First each lane's piece, and then in every lane the results of all lanes.
        let reduce = |segments: &Segments, how: Reduction, values: &Int| {
            segments.reduce(values, |left, right| how.pipelined(left, right))
        };
        let lanes = Segments::lanes(vectors[0].1.span());
        let partial: Vec<_> =
            vectors.iter().map(|(how, values)| (*how, reduce(&lanes, *how, values))).collect();
        partial.iter().for_each(|(_, values)| self.schedule_early(values.bits()));
        let finish = |(how, values): &(Reduction, Int)| {
            let (values, copies) = self.copy_to_all_lanes(values)?;
            let of_lane = |lane| values.compress(&copies.select(|place, _| place == lane));
            Ok(match how {
                Reduction::Sum => Int::shallow_sum(&Vec::from_iter((0..copies.longest()).map(of_lane))),
                _ => reduce(&copies, *how, &values),
            })
        };
        partial.iter().map(finish).collect()
    }

    /// For each position, the sum of all the values before it in the whole vector.
    pub fn prefix_sums(&mut self, values: &Int) -> Result<Int, Abort> {
        let lanes = Segments::lanes(values.span());
        let (sums, copies) = self.copy_to_all_lanes(&lanes.sum(values))?;
        // Each lane that has any values starts from the sums of the lanes before it.
        let (count, ranges) = (copies.inner().pieces()[0], lanes.outer().ranges());
        let earlier = Selection::from_fn(copies.inner(), |i| i % count < ranges[i / count].start);
        let in_use = Selection::from_fn(copies.outer(), |lane| !ranges[lane].is_empty());
        let start = copies.sum(&sums.when(&Bits::marking(&earlier))).compress(&in_use);
        let len = values.span().len() as i128;
        Ok(lanes
            .prefix_sums(&start, values)
            .0
            .assume_range(len * values.range().start().min(&0)..=len * values.range().end()))
    }

    /// Gives every lane a copy of a short vector, as one segment.
    pub(crate) fn copy_to_all_lanes(&mut self, values: &Int) -> Result<(Int, Segments), Abort> {
        let len = values.span().len().max(1);
        let copies = Segments::new(vec![vec![len]; self.lanes()]);
        let columns = self.flatten(values.bits(), len)?;
        let copy = |column: Column| Bits::known(copies.inner(), false, vec![column; self.lanes()].into());
        let bits: Vec<Bits> = columns.into_iter().map(copy).collect();
        Ok((values.with_bits(&bits), copies))
    }
}
