//! Finds the *main cell*: the firms among which a short random walk mixes with the largest cell.
//!
//! A few random pieces of that cell start hot, and in each pass a firm's *heat* moves towards the weighted mean of
//! its neighbours'. In an expander the heat soon becomes the same everywhere. A set with volume `V` and border `B`
//! gains or loses at most `B / V` of the whole range in a pass, so it stays colder or hotter than the rest. This is
//! the test of Spielman and Teng's Nibble (2004) and of SybilRank (Cao et al., 2012), with random sources for
//! trusted ones, and so with a limit on both sides.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Reduction};
use gridlock_graph::{Graph, Sides, opposite};

use super::weights::{OCTAVE, Weights, exceeds, logarithm};

/// The sides along which each walk moves. The first finds bottlenecks. The other two follow debts one way only,
/// so that debts to honest firms, which are easy to get confirmed and may never be set off, tie nobody in.
pub const WALKS: [&[Side]; 3] = [&Side::BOTH, &[Payable], &[Receivable]];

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
/// In either case a firm must be a sixth as warm in the one-way walks, each relative to its median.
const ONE_WAY_LAG: i128 = 5 * OCTAVE / 2;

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
///
/// Light firms stay cold: one may have joined its piece through a one-way debt, and would heat what it is really
/// tied to.
pub fn start(
    machine: &mut Machine,
    is_source: &Bits,
    is_in_largest: &Bits,
    weights: &Weights,
) -> Result<Int, Abort> {
    let median = Median::of(machine, &weights.exponent, is_in_largest)?.value;
    Ok(Int::constant(is_source.span(), HOTTEST).when(&(is_source & !weights.exponent.is_below(&median))))
}

/// So many steps of a lazy random walk for each of the [`WALKS`]. Each weight must be a power of two.
pub fn spread(
    machine: &mut Machine,
    graph: &Graph,
    weights: &Weights,
    mut heats: [Int; 3],
    passes: usize,
) -> Result<[Int; 3], Abort> {
    let total = |sides: &[Side], part: &dyn Fn(Side) -> Int| {
        let sums = sides.iter().map(|&side| graph.accounts(side).sum(&part(side)));
        sums.reduce(|all, one| all + one).expect("a walk has a side")
    };
    // Dividing by the next power of two above the volume spares a division, and leaves the walk lazy. A one-way walk
    // divides by the volume of both sides too, so a hub that is owed little and owes much is slow to pass heat on.
    let length = weights.volume.bit_length();
    for _ in 0..passes {
        for (heat, sides) in heats.iter_mut().zip(WALKS) {
            let own = Sides::from_fn(|side| graph.accounts(side).spread(heat));
            let told =
                |side| if sides.contains(&opposite(side)) { own[side].bits().to_vec() } else { Vec::new() };
            let far_end = graph.swap(machine, &Sides::from_fn(told))?;
            let pull = total(sides, &|side| {
                let gap = heat.with_bits(&far_end[side]) - &own[side];
                Int::select(weights.accounts[side].bits().iter().enumerate().map(|(i, is)| (is, &gap << i)))
            });
            let doubled = (&pull << 1).shifted_right(&length, heat.bits().len() + 2);
            *heat = heat.plus_rounded(&doubled, 1).assume_range(0..=HOTTEST);
        }
    }
    Ok(heats)
}

/// Takes the last heat of each of the [`WALKS`].
pub fn main_cell(machine: &mut Machine, is_in_largest: &Bits, heats: [Int; 3]) -> Result<Bits, Abort> {
    let [heat, forward, backward] = heats.each_ref().map(logarithm);
    [&forward, &backward].iter().for_each(|heat| machine.schedule_early(heat.bits()));
    let Median { value: median, members } = Median::of(machine, &heat, is_in_largest)?;

    let excess = &heat - &median;
    let distance = excess.abs();
    let is_within = |width: i128| distance.plus(-width - 1).is_negative();
    let flat = machine.total(&Int::from(&(is_within(FLAT) & is_in_largest)))?;
    let is_mixed = is_half(&flat, &members).fill(heat.span());
    let mut is_main =
        is_mixed.choose(&is_within(WIDTH_IF_MIXED), &(is_within(WIDTH_OTHERWISE) & is_in_largest));
    for one_way in [forward, backward] {
        machine.schedule_early(std::slice::from_ref(&is_main));
        let one_way_excess = &one_way - Median::of(machine, &one_way, is_in_largest)?.value;
        is_main = is_main & exceeds(&one_way_excess, &excess.when(&excess.is_negative()), -ONE_WAY_LAG);
    }
    Ok(median.plus(-MEASURABLE).is_negative().choose(is_in_largest, &is_main))
}

struct Median {
    /// For every firm.
    value: Int,
    /// A scalar: how many values there were.
    members: Int,
}

impl Median {
    fn of(machine: &mut Machine, values: &Int, is_member: &Bits) -> Result<Self, Abort> {
        let mut is_at_least = values.one_hot(is_member);
        (1..is_at_least.len()).rev().for_each(|i| is_at_least[i - 1] = &is_at_least[i - 1] ^ &is_at_least[i]);
        let counts = machine.totals(&Vec::from_iter(is_at_least.iter().map(Int::from)))?;
        let thermometer = Vec::from_iter(counts[1..].iter().map(|count| is_half(count, &counts[0])));
        Ok(Self { value: Int::reading(&thermometer).fill(values.span()), members: counts[0].clone() })
    }
}

fn is_half(part: &Int, whole: &Int) -> Bits {
    !(part << 1).is_below(whole)
}
