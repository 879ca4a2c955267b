//! Running XORs and sums along a whole vector. They only record gates, so adders ripple on through them.
//!
//! The lanes hear from each other through the [relay](crate::relay), and not by an evaluation.

use crate::shallow::is_short;
use crate::{Abort, Bits, Int, Machine, Selection, Span, width_of};

/// A fourth would take as many layers to add as it saves.
const DIGITS: usize = 3;

impl Machine<'_> {
    /// For each position, the XOR of all values up to and including its own. It costs no gates.
    pub fn running_xors(&mut self, values: &Int) -> Result<Int, Abort> {
        let lanes = Lanes::of(values.span());
        let within = values.moved(|bit| bit.earlier_parity() ^ bit);
        let earlier = self.of_earlier_lanes(&lanes, &lanes.xor(values))?;
        Ok(earlier.map_or(within.clone(), |(earlier, all)| within.xor(&lanes.spread(&all.xor(&earlier)))))
    }

    /// For each position, the sum of all `values` and `carries` up to and including its own, wrapped around to the
    /// range of `values`. It costs one gate a bit in one lane and two in several, and is as deep as one adder. A short
    /// vector is cut into digits that ripple side by side, if its bits would otherwise wait for their carries.
    pub fn running_sums(&mut self, values: &Int, carries: &Bits) -> Result<Int, Abort> {
        let Some(digit_bits) = digit_bits(values) else { return self.rippling_sums(values, carries) };
        let span = values.span();
        let mut sums = Int::constant(span, 0);
        for number in (0..DIGITS).rev() {
            let rest = &values.bits()[number * digit_bits..];
            let digit = match number + 1 == DIGITS {
                true => rest.to_vec(),
                false => Int::unsigned(&rest[..digit_bits]).low_bits(digit_bits + growth_bits(span)),
            };
            let carries = carries & Bits::constant(span, number == 0);
            sums = sums + (&self.rippling_sums(&Int::unsigned(&digit), &carries)? << (number * digit_bits));
        }
        Ok(sums.assume_range(values.range()))
    }

    fn rippling_sums(&mut self, values: &Int, carries: &Bits) -> Result<Int, Abort> {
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

/// The width of all digits but the highest, if cutting these values up is worth its gates.
fn digit_bits(values: &Int) -> Option<usize> {
    let depths = || values.bits().iter().map(|bit| bit.depth() as usize);
    let growth_bits = growth_bits(values.span());
    let digit_bits = values.bits().len().saturating_sub(growth_bits) / DIGITS;
    let whole_ends = depths().reduce(|carry, own| own.max(carry + 1))?;
    let digits_end = depths().max()? + digit_bits + growth_bits + DIGITS;
    (is_short(values.span()) && digit_bits > 0 && digits_end < whole_ends).then_some(digit_bits)
}

/// A sum of digits and their carries has at most so many bits more than a digit.
fn growth_bits(span: &Span) -> usize {
    width_of(&(0..=span.len() as i128))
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
