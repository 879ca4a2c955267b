//! Running XORs and sums along a whole vector. They only record gates, so adders ripple on through them.
//!
//! The lanes hear from each other through the [relay](crate::relay), and not by an evaluation.

use crate::{Abort, Bits, Int, Machine, Selection, Span};

impl Machine<'_> {
    /// For each position, the XOR of all values up to and including its own. It costs no gates.
    pub fn running_xors(&mut self, values: &Int) -> Result<Int, Abort> {
        let lanes = Lanes::of(values.span());
        let within = values.moved(|bit| bit.earlier_parity() ^ bit);
        let earlier = self.of_earlier_lanes(&lanes, &lanes.xor(values))?;
        Ok(earlier.map_or(within.clone(), |(earlier, all)| within.xor(&lanes.spread(&all.xor(&earlier)))))
    }

    /// For each position, the sum of all `values` and `carries` up to and including its own, wrapped around to the
    /// range of `values`. It costs one gate a bit in one lane and two in several, and is as deep as one adder.
    pub fn running_sums(&mut self, values: &Int, carries: &Bits) -> Result<Int, Abort> {
        let lanes = Lanes::of(values.span());
        let (within, totals) = lanes.sums(values, carries);
        let Some((earlier, all)) = self.of_earlier_lanes(&lanes, &totals)? else { return Ok(within) };
        let (_, start) = all.sums(&earlier, &Bits::constant(earlier.span(), false));
        Ok((within + lanes.spread(&start)).assume_range(values.range()))
    }

    /// Gives each lane that is in use the totals of those before it, and zeros for the others. A lone lane gets `None`.
    fn of_earlier_lanes(&mut self, lanes: &Lanes, totals: &Int) -> Result<Option<(Int, Lanes)>, Abort> {
        let (count, ranges) = (lanes.starts.chosen().len(), lanes.starts.chosen().ranges());
        if count <= 1 {
            return Ok(None);
        }
        let (all, copies) = self.relay_to_all_lanes(totals);
        let is_earlier = Selection::from_fn(copies.inner(), |i| i % count < ranges[i / count].start);
        let in_use = Selection::from_fn(copies.inner(), |i| !ranges[i / count].is_empty());
        let earlier = all.when(&Bits::marking(&is_earlier)).compress(&in_use);
        Ok(Some((earlier.assume_range(totals.range()), Lanes::of(in_use.chosen()))))
    }
}

/// Each lane's piece of a vector as one segment, without the trees of [`Segments`].
struct Lanes {
    starts: Selection,
}

impl Lanes {
    fn of(span: &Span) -> Self {
        Self { starts: Selection::first_of_each_lane(span) }
    }

    fn xor(&self, values: &Int) -> Int {
        values.moved(|bit| bit.parity(&self.starts))
    }

    fn spread(&self, values: &Int) -> Int {
        values.moved(|bit| bit.spread(&self.starts))
    }

    /// The running sums within each lane, and each lane's total.
    ///
    /// Each position adds its value to the sum before it. That is a chain of adders as long as the vector, but one bit
    /// of all its sums is a running XOR of that bit of the values and of the carries into it.
    fn sums(&self, values: &Int, carries: &Bits) -> (Int, Int) {
        let (mut carry, mut totals) = (carries.clone(), Vec::new());
        let sums = Int::from_fn(values.range(), |i| {
            let change = values.bit(i) ^ &carry;
            let before = change.earlier_parity();
            carry = &carry ^ (&change & (&before ^ &carry));
            totals.push(change.parity(&self.starts));
            before ^ change
        });
        (sums, values.with_bits(&totals))
    }
}
