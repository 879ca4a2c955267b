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
        self.prefix_sums_of([values]).map(|[sums]| sums)
    }

    /// The same for several vectors on one span, all at the same time.
    pub fn prefix_sums_of<const N: usize>(&mut self, vectors: [&Int; N]) -> Result<[Int; N], Abort> {
        let lanes = Segments::lanes(vectors[0].span());
        let trees = vectors.map(|values| lanes.up(values, |left, right| left + right));
        trees.iter().for_each(|(sums, _)| self.schedule_early(sums.bits()));
        let mut results = vectors.map(Int::clone);
        for (values, (sums, lefts)) in results.iter_mut().zip(trees) {
            // Each lane that has any values starts from the sums of the lanes before it.
            let (sums, copies) = self.copy_to_all_lanes(&sums)?;
            let (count, ranges) = (copies.inner().pieces()[0], lanes.outer().ranges());
            let earlier = Selection::from_fn(copies.inner(), |i| i % count < ranges[i / count].start);
            let in_use = Selection::from_fn(copies.outer(), |lane| !ranges[lane].is_empty());
            let start = copies.sum(&sums.when(&Bits::marking(&earlier))).compress(&in_use);
            let len = values.span().len() as i128;
            let range = len * values.range().start().min(&0)..=len * values.range().end().max(&0);
            *values = lanes.down(&start, &lefts, |before, left| (before + left).assume_range(range.clone()));
            *values = values.assume_range(range);
        }
        Ok(results)
    }

    /// Gives every lane a copy of a short vector, as one segment.
    pub(crate) fn copy_to_all_lanes(&mut self, values: &Int) -> Result<(Int, Segments), Abort> {
        if self.is_deferring {
            Ok(self.relay_to_all_lanes(values))
        } else {
            self.evaluate_for_all_lanes(values)
        }
    }

    /// The same by an evaluation, which ends the ripple of every adder.
    fn evaluate_for_all_lanes(&mut self, values: &Int) -> Result<(Int, Segments), Abort> {
        let len = values.span().len().max(1);
        let copies = Segments::new(vec![vec![len]; self.lanes()]);
        let columns = self.flatten(values.bits(), &self.fabric.everywhere(len))?;
        let copy = |column: Column| Bits::known(copies.inner(), false, vec![column; self.lanes()].into());
        let bits: Vec<Bits> = columns.into_iter().map(copy).collect();
        Ok((values.with_bits(&bits), copies))
    }
}
