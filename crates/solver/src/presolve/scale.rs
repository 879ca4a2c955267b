//! The sizes of each cell's accounts, which set the units of PDHG and of the sweeps.
//!
//! PDHG starts at the scale of the largest account, and can come down only so far. So in a large cell it
//! sees only a *clipped* part of an account that is far above the typical size. A small cell has too few
//! accounts for any to be typical, and is not clipped.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine, Reduction};
use gridlock_graph::{Graph, Partition};

/// Only so many of a firm's payables count towards the typical size.
const VOTES: usize = 16;
/// The typical size is at most this many bits above the median of the firms' largest payables. So a
/// minority of the firms cannot move it far.
const ABOVE_MEDIAN: usize = 3;
/// A cell is large if it has more than 2 to this power firms, or all of them.
const LARGE_BITS: usize = 8;
/// In a large cell, the sweeps' unit should be at least this many bits below the typical size.
const UNIT_BELOW_TYPICAL: i128 = 12;
/// Where several flows are equally good, PDHG's choice shows the scale at which it began. So in a large cell it begins
/// at the first of these numbers of bits above the typical size that no account exceeds, or else at the clip.
/// Each bit too many costs precision, so they lie close where economies of 400,000 firms do.
const STARTS: [usize; 4] = [9, 11, 12, 14];

/// Sizes are bit lengths, and each firm has those of its cell.
pub struct Scale {
    /// The size that one account in eight reaches, of those that are not zero.
    pub typical: Int,
    /// The largest size, after clipping. In a large cell it is rounded up to one of the [`STARTS`].
    pub largest: Int,
    /// The exponent of the largest unit to which the sweeps can round at no real loss.
    pub coarsest_unit: Int,
    /// A thermometer of the largest size that is not clipped.
    limit: Vec<Bits>,
}

impl Scale {
    /// A clipped account is `clip_bits` longer than the typical one.
    pub fn of(
        machine: &mut Machine,
        graph: &Graph,
        partition: &Partition,
        capacity: &Int,
        clip_bits: usize,
    ) -> Result<Self, Abort> {
        let (payables, firms, width) = (graph.accounts(Payable), &graph.firms, capacity.bits().len());
        let reaches = capacity.thermometer();
        let has_vote = Bits::marking(&payables.select(|place, _| place < VOTES));
        let votes = |bit: &Bits| payables.sum(&Int::from(&(bit & &has_vote))).assume_range(0..=VOTES as i128);
        let accounts = Vec::from_iter(reaches.bits().iter().map(votes));
        let debtors = Vec::from_iter(reaches.bits().iter().map(|bit| payables.any(bit)));
        let debtor_votes = Vec::from_iter(debtors.iter().map(Int::from));

        // More than a share of the votes reach a size if one sum is negative, and only its sign need reach the firms.
        let margin = |votes: &[Int], share_bits: usize, size: usize| {
            (Reduction::Sum, &votes[0] - (&votes[size] << share_bits))
        };
        let mut vectors = Vec::from_iter((0..width).map(|size| margin(&accounts, 3, size)));
        vectors.extend((0..width).map(|size| margin(&debtor_votes, 1, size)));
        vectors.push((Reduction::Union, Int::unsigned(&debtors)));
        vectors.push((Reduction::Sum, Int::constant(firms, 1).assume_range(0..=1)));
        let sign_of_margins =
            |i, total: Int| if i < 2 * width { Int::from(&total.is_negative()) } else { total };
        let totals = partition.reduce_to(machine, &vectors, sign_of_margins)?;
        let (present, members) = (totals[2 * width].bits().to_vec(), &totals[2 * width + 1]);

        // These are thermometers.
        let typical = Vec::from_iter(
            (0..width)
                .map(|size| totals[size].bit(0) & totals[width + size.saturating_sub(ABOVE_MEDIAN)].bit(0)),
        );
        let is_small =
            members.is_below(&Int::constant(firms, (firms.len() as i128).min((1 << LARGE_BITS) + 1)));
        let limit = Vec::from_iter((0..width).map(|size| match size.checked_sub(clip_bits) {
            Some(size) => &typical[size] | &is_small,
            None => Bits::constant(firms, true),
        }));
        let (typical, largest) = (Int::reading(&typical), Int::reading(&present));
        let above = &largest - &typical;
        let start = STARTS.iter().rfold(Int::constant(firms, clip_bits as i128), |start, &bits| {
            let fits = above.plus(-(bits as i128) - 1).is_negative();
            Int::choose(&fits, &Int::constant(firms, bits.min(clip_bits) as i128), &start)
        });
        let largest =
            Int::choose(&is_small, &largest, &(&typical + start).min(&Int::constant(firms, width as i128)));
        let any_unit = Int::constant(firms, width as i128);
        let coarsest_unit =
            Int::choose(&is_small, &any_unit, &typical.plus(-UNIT_BELOW_TYPICAL).positive_part());
        Ok(Self { typical, largest, coarsest_unit, limit })
    }

    /// Each payable's amount up to its cell's limit, and whether it was more.
    pub fn clip(&self, graph: &Graph, amount: &Int) -> (Int, Bits) {
        let limit = Vec::from_iter(self.limit.iter().map(|bit| graph.accounts(Payable).spread_bits(bit)));
        clip(amount, &limit)
    }
}

/// An amount up to so many `bits`, and whether it had more. This is free if it is public that none has.
pub fn clip_to_bits(amount: &Int, bits: &Int) -> (Int, Bits) {
    let (span, width) = (amount.span(), amount.bits().len());
    if *bits.range().start() >= width as i128 {
        return (amount.clone(), Bits::constant(span, false));
    }
    let cases = bits.one_hot(&Bits::constant(span, true));
    clip(
        amount,
        &Vec::from_iter((0..width).map(|size| Bits::parity_of(span, cases.iter().skip(size + 1).cloned()))),
    )
}

/// An amount up to a `limit`, which is a thermometer, and whether it was more.
fn clip(amount: &Int, limit: &[Bits]) -> (Int, Bits) {
    let is_over = Int::unsigned(limit).is_below(amount);
    (Int::from_fn(amount.range(), |i| is_over.choose(&limit[i], &amount.bit(i))), is_over)
}
