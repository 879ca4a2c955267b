//! Running XORs and sums along a whole vector. They only record gates, so adders ripple on through them.
//!
//! The lanes hear from each other through a [`Relay`], and not by an evaluation.

use crate::{Abort, BATCH_COLUMNS, Bits, Int, Leak, Machine, Opener, Route, Segments, Selection, Span};

/// A route on which every lane has one row for every lane.
#[derive(Clone)]
pub struct Relay(Route);

impl Relay {
    /// Sets one up, unless there is only one lane. Its destinations are public.
    pub fn new(opener: &mut Opener) -> Result<Option<Self>, Abort> {
        let lanes = opener.lanes();
        let span = Span::new(vec![lanes; lanes]);
        let transposed =
            Int::public(&span, 0..=span.len() as i128 - 1, |row| (row % lanes * lanes + row / lanes) as i64);
        (lanes > 1).then(|| opener.route(&transposed, &span, Leak::ShuffledPermutation).map(Self)).transpose()
    }

    /// Frees its route.
    pub fn forget(self, machine: &mut Machine) -> Result<(), Abort> {
        machine.relay = None;
        machine.forget(self.0)
    }
}

impl Opener<'_> {
    /// Lets running sums, and all that is [deferred](Machine::defer), cross the lanes without an evaluation.
    pub fn use_relay(&mut self, relay: Option<&Relay>) {
        self.relay = relay.cloned();
    }
}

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
        let (all, copies) = self.relay_to_all_lanes(totals)?;
        let is_earlier = Selection::from_fn(copies.inner(), |i| i % count < ranges[i / count].start);
        let in_use = Selection::from_fn(copies.inner(), |i| !ranges[i / count].is_empty());
        let earlier = all.when(&Bits::marking(&is_earlier)).compress(&in_use);
        Ok(Some((earlier.assume_range(totals.range()), Lanes::of(in_use.chosen()))))
    }

    /// Gives every lane a copy of a vector that has at most one position in each, as one segment.
    pub(crate) fn relay_to_all_lanes(&mut self, values: &Int) -> Result<(Int, Segments), Abort> {
        let (lanes, pieces) = (self.lanes(), values.span().pieces());
        let copies = Segments::new(vec![vec![values.span().len().max(1)]; lanes]);
        if values.span() == copies.inner() && lanes == 1 {
            return Ok((values.clone(), copies));
        }
        let Some(Relay(route)) = self.relay.clone().filter(|_| !values.span().is_empty()) else {
            return self.evaluate_for_all_lanes(values);
        };
        let senders = Selection::from_fn(&Span::scalar(lanes), |lane| pieces[lane] > 0);
        let heard = Selection::from_fn(&route.arrival, |row| pieces[row % lanes] > 0);
        let told = values.expand(&senders).fill(&route.arrival).low_bits(values.bits().len());
        // The table is tiny, so no column waits for a later one.
        let together = told.chunk_by(|left, right| left.depth() == right.depth());
        let batches = together.flat_map(|columns| columns.chunks(BATCH_COLUMNS));
        let arrived = Vec::from_iter(batches.flat_map(|columns| Bits::arriving(&route, columns)));
        self.schedule_early(&arrived);
        Ok((values.with_bits(&Vec::from_iter(arrived.iter().map(|bit| bit.compress(&heard)))), copies))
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
