//! Finds the *main cell*: the firms among which a short random walk mixes with the largest cell.
//!
//! A few random pieces of that cell start hot, and in each pass a firm's *heat* moves towards the weighted mean of
//! its neighbours'. In an expander the heat soon becomes the same everywhere. A set with volume `V` and border `B`
//! gains or loses at most `B / V` of the whole range in a pass, so it stays colder or hotter than the rest. This is
//! the test of Spielman and Teng's Nibble (2004) and of SybilRank (Cao et al., 2012), with random sources for
//! trusted ones, and so with a limit on both sides.

use gridlock_circuit::{Abort, Bits, Int, Machine, Reduction};
use gridlock_graph::{Graph, Sides};

use super::weights::{OCTAVE, Weights, exceeds, logarithm, sum};

const HOTTEST: i128 = (1 << 14) - 1;
/// The sources are so many random pieces of the largest cell, and to make the heat measurable its largest piece and its
/// heaviest. Colluders could make the largest piece a light one.
pub const RANDOM_SOURCES: usize = 2;

/// A median heat under 16 is mostly rounding error.
const MEASURABLE: i128 = 5 * OCTAVE;
/// The walk has *mixed* if half of the largest cell is within a factor of 1.2 of the median.
const FLAT: i128 = OCTAVE / 4;
/// Then the main cell is all firms, of any cell, within a factor of 1.4.
const WIDTH_IF_MIXED: i128 = OCTAVE / 2;
/// Otherwise it is the largest cell's firms within a factor of 8.
const WIDTH_OTHERWISE: i128 = 3 * OCTAVE;
/// In either case a firm must be a sixth as warm along flows as along capacities, each relative to its median.
const FLOW_LAG: i128 = 5 * OCTAVE / 2;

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

/// The heat before the first pass.
pub fn start(is_source: &Bits) -> Int {
    Int::constant(is_source.span(), HOTTEST).when(is_source)
}

/// The sources whose heaviest flow is at least the median. Only they start hot along flows: a light firm may have joined
/// its piece through a debt that carries nothing, and would heat what it is really tied to.
pub fn heavy(
    machine: &mut Machine,
    is_source: &Bits,
    is_in_largest: &Bits,
    flows: &Weights,
) -> Result<Bits, Abort> {
    let (median, _) = median(machine, &flows.exponent, &(is_in_largest & flows.exponent.is_nonzero()))?;
    Ok(is_source & !flows.exponent.is_below(&median))
}

/// One step of a lazy random walk. Each weight must be a power of two.
pub fn pass(machine: &mut Machine, graph: &Graph, weights: &Weights, heat: &Int) -> Result<Int, Abort> {
    let far_end = graph.neighbours(machine, heat.bits())?;
    let gap = Sides::from_fn(|side| heat.with_bits(&far_end[side]) - graph.accounts(side).spread(heat));
    let pull = sum(graph, |side| {
        Int::select(weights.accounts[side].bits().iter().enumerate().map(|(i, is)| (is, &gap[side] << i)))
    });
    // Dividing by the next power of two above the volume spares a division, and leaves the walk lazy.
    let least_length = weights.accounts.0[0].bits().len();
    let further = (&weights.volume >> least_length).bit_length();
    let doubled = (&pull >> (least_length - 1)).shifted_right(&further, heat.bits().len() + 2);
    Ok(heat.plus_rounded(&doubled, 1).assume_range(0..=HOTTEST))
}

/// Takes the last heat along capacities and along flows.
///
/// Capacities show an honest market as it is, however colluders divert its flow. Flows are a circulation, so
/// debts that can never be set off do not tie anybody to the main cell.
pub fn main_cell(
    machine: &mut Machine,
    is_in_largest: &Bits,
    has_flow: &Bits,
    heats: [Int; 2],
) -> Result<Bits, Abort> {
    let [heat, flow_heat] = heats.each_ref().map(logarithm);
    let (flow_median, _) = median(machine, &flow_heat, &(is_in_largest & has_flow))?;
    machine.schedule_early(flow_median.bits());
    let (median, size) = median(machine, &heat, is_in_largest)?;

    let excess = &heat - &median;
    let distance = excess.abs();
    let is_within = |width: i128| distance.plus(-width - 1).is_negative();
    let flat = machine.total(&Int::from(&(is_within(FLAT) & is_in_largest)))?;
    let is_mixed = is_half(&flat, &size).fill(heat.span());
    let is_near = is_mixed.choose(&is_within(WIDTH_IF_MIXED), &(is_within(WIDTH_OTHERWISE) & is_in_largest));
    let is_fed = exceeds(&(flow_heat - flow_median), &excess.when(&excess.is_negative()), -FLOW_LAG);
    Ok(median.plus(-MEASURABLE).is_negative().choose(is_in_largest, &(is_near & is_fed)))
}

/// The median of the members' values, for every firm, and the number of members as a scalar.
fn median(machine: &mut Machine, values: &Int, is_member: &Bits) -> Result<(Int, Int), Abort> {
    let mut is_at_least = values.one_hot(is_member);
    (1..is_at_least.len()).rev().for_each(|i| is_at_least[i - 1] = &is_at_least[i - 1] ^ &is_at_least[i]);
    let counts = machine.totals(&Vec::from_iter(is_at_least.iter().map(Int::from)))?;
    let thermometer = Vec::from_iter(counts[1..].iter().map(|count| is_half(count, &counts[0])));
    Ok((Int::reading(&thermometer).fill(values.span()), counts[0].clone()))
}

fn is_half(part: &Int, whole: &Int) -> Bits {
    !(part << 1).is_below(whole)
}
