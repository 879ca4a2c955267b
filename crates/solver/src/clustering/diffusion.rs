//! Two short random walks along the first descent's flow, one with it and one against it.
//!
//! A few random pieces of the largest cell start hot. In each pass a firm's *heat* moves towards the mean over its
//! debtors in one walk, and over its creditors in the other. In an expander both heats soon become the same everywhere.
//! A flow is nearly Eulerian, so no firm can pass on much more heat than it takes in. Hence a set of firms stays cold
//! unless a good share of its flow comes from the market, or goes to it. This is the test of Spielman and Teng's Nibble
//! (2004) and of SybilRank (Cao et al., 2012), with random sources for trusted ones.

use gridlock_book::Side;
use gridlock_circuit::{Abort, Bits, Int, Machine, Reduction};
use gridlock_graph::{Graph, Sides, opposite};

use super::median::median;
use super::weights::Weights;

/// Colluders with many ties can soak up all but a thousandth of it, and the rest must still be measurable.
const HOTTEST: i128 = (1 << 20) - 1;
/// The sources are so many random pieces of the largest cell.
pub const SOURCES: usize = 6;
/// A firm starts hot only if its heaviest account has from as many bits as the median firm's to this many more. So a
/// dishonest source has too little volume to warm much.
const SOURCE_BITS: i128 = 3;
/// A firm holds no heat if its heaviest account has over this many bits fewer than the median firm's. A short PDHG is
/// too coarse for such firms, and they have little to lose.
const LIGHT_BITS: i128 = 5;

/// For each of the `scores`, marks the firms that have the same `label` as the `eligible` firm with the highest.
pub fn with_highest(
    machine: &mut Machine,
    label: &Int,
    eligible: &Bits,
    scores: &[Int],
) -> Result<Bits, Abort> {
    let ranked =
        |score: &Int| (Reduction::Max, Int::unsigned(&[label.bits(), score.bits()].concat()).when(eligible));
    let best = machine.reduce(&Vec::from_iter(scores.iter().map(ranked)))?;
    let is_same =
        |best: &Int| !Bits::differ(label.bits(), &best.fill(label.span()).low_bits(label.bits().len()));
    Ok(Bits::any(label.span(), &Vec::from_iter(best.iter().map(is_same))) & eligible)
}

/// The heat before the first pass, and the firms that are too light to hold any. Medians are over the `is_counted`.
pub fn start(
    machine: &mut Machine,
    is_source: &Bits,
    is_counted: &Bits,
    weights: &Weights,
) -> Result<(Int, Bits), Abort> {
    let above = &weights.exponent - median(machine, &weights.exponent, is_counted)?;
    let is_ordinary = !above.is_negative() & above.plus(-SOURCE_BITS - 1).is_negative();
    let heat = Int::constant(is_source.span(), HOTTEST).when(&(is_source & is_ordinary));
    Ok((heat, above.plus(LIGHT_BITS).is_negative()))
}

/// The two walks. In that of one side, a firm's heat moves towards the mean over its accounts on that side.
pub struct Walks<'a> {
    pub graph: &'a Graph,
    /// Each must be a power of two.
    pub weights: Weights,
    /// The firms that hold no heat.
    pub is_shunned: Bits,
    /// Where this is set the mean is over both sides, so that two walks which start alike are one.
    pub is_undirected: Bits,
}

impl Walks<'_> {
    pub fn advance(
        &self,
        machine: &mut Machine,
        mut heats: Sides<Int>,
        passes: usize,
    ) -> Result<Sides<Int>, Abort> {
        let Self { graph, weights, is_shunned, is_undirected } = self;
        // Dividing by the next power of two above the volume spares a division, and leaves the walk lazy. A directed
        // walk takes the heavier side's, which slows a firm whose flow does not balance.
        let [payables, receivables] =
            Side::BOTH.map(|side| graph.accounts(side).sum(&weights.accounts[side]));
        let heavier = Int::from_fn(weights.volume.range(), |i| payables.bit(i) | receivables.bit(i));
        let length = Int::choose(is_undirected, &weights.volume, &heavier).bit_length();
        for _ in 0..passes {
            let told = |side| graph.accounts(side).spread(&heats[opposite(side)]).bits().to_vec();
            let far_end = graph.swap(machine, &Sides::from_fn(told))?;
            let pulls = Sides::from_fn(|side| {
                let gap = heats[side].with_bits(&far_end[side]) - graph.accounts(side).spread(&heats[side]);
                let cases = weights.accounts[side].bits().iter().enumerate().map(|(i, is)| (is, &gap << i));
                graph.accounts(side).sum(&Int::select(cases))
            });
            heats = Sides::from_fn(|side| {
                let pull = &pulls[side] + pulls[opposite(side)].when(is_undirected);
                let doubled = (&pull << 1).shifted_right(&length, heats[side].bits().len() + 2);
                heats[side].plus_rounded(&doubled, 1).assume_range(0..=HOTTEST).when(&!is_shunned)
            });
        }
        Ok(heats)
    }
}
