//! Any fixed permutation of up to 2¹⁶ bits, as a network of conditional swaps (Beneš, 1964).
//!
//! Finding the swaps takes as long as moving about a hundred planes bit by bit. But then each instruction
//! swaps a whole vector, and the same swaps serve for the inverse.
//!
//! A network on 2ⁿ bits has 2n − 1 stages. Each may swap every bit with the one a certain *gap* away. The gap
//! halves from 2ⁿ⁻¹ to 1, and doubles back.

mod route;

use std::ops::Range;

use self::route::Route;
use crate::simd::{Block, Kernel, LANES, Level, Vector};

/// The most words that a network permutes.
pub const MOST_WORDS: usize = 1 << 10;

/// A plane on its way through a network, and room to write a vector past its end.
#[repr(align(64))]
pub struct Window([u64; MOST_WORDS + LANES]);

/// Some bits of a slice that has a word before them, and a vector and a word after them.
pub struct Run<'a> {
    /// The slice.
    pub words: &'a [u64],
    /// Which of its bits.
    pub bits: Range<usize>,
}

impl Window {
    /// The words that must come before a [`Run`], and after it.
    pub const MARGINS: [usize; 2] = [1, LANES + 1];

    /// All zeros.
    pub fn new() -> Self {
        Self([0; MOST_WORDS + LANES])
    }

    /// Its first `count` words.
    pub fn words(&mut self, count: usize) -> &mut [u64] {
        &mut self.0[..count]
    }

    /// Lays runs end to end, and clears the rest of the last word.
    pub fn collect<'a>(&mut self, runs: impl Iterator<Item = Run<'a>> + Clone) {
        Level::current().run(Collect(self, runs));
    }
}

impl Default for Window {
    fn default() -> Self {
        Self::new()
    }
}

/// The settings of all swaps.
pub struct Network {
    /// Of the plane. It is a power of two, and at least two vectors.
    words: usize,
    /// For each stage, a word for each two words of the plane. The stages with a gap below a vector have the swaps
    /// of the plane's first half at the lower place of each pair, and those of its second half at the upper.
    swaps: Vec<u64>,
}

impl Network {
    /// Moves bit `i` to `destinations[i]`. They must be a permutation. Later bits stay where they are.
    pub fn new(destinations: &[u16]) -> Self {
        let words = destinations.len().div_ceil(64).next_power_of_two().max(2 * LANES);
        assert!(words <= MOST_WORDS);
        let mut to = destinations.to_vec();
        to.extend((to.len()..64 * words).map(|bit| bit as u16));
        Self { words, swaps: Level::current().run(Route(to)) }
    }

    /// Permutes a plane, or undoes that.
    pub fn apply(&self, plane: &mut Window, is_inverse: bool) {
        Level::current().run(Apply { network: self, plane, is_inverse });
    }
}

fn stages(words: usize) -> usize {
    2 * (64 * words).ilog2() as usize - 1
}

/// The lower bit of each pair that lies `gap` apart within a word.
const fn lower_bits(gap: usize) -> u64 {
    u64::MAX / ((1 << gap) + 1)
}

struct Apply<'a> {
    network: &'a Network,
    plane: &'a mut Window,
    is_inverse: bool,
}

impl Kernel for Apply<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Network { words, ref swaps } = *self.network;
        let (plane, last) = (self.plane.0[..words].as_chunks_mut::<LANES>().0, stages(words) - 1);
        let pairs = plane.len() / 2;
        let of_step = |step: usize| {
            let stage = if self.is_inverse { last - step.min(last) } else { step.min(last) };
            &swaps.as_chunks::<LANES>().0[stage * pairs..][..pairs]
        };
        for step in 0..=last {
            // The settings come from main memory.
            let swaps = of_step(step).iter().zip(of_step(step + 2)).map(|(now, soon)| {
                V::prefetch(soon);
                V::load(now)
            });
            let (first, second) = plane.split_at_mut(pairs);
            match 1 << step.abs_diff(last / 2) {
                gap @ ..64 => {
                    let (lower, gap) = (V::splat(lower_bits(gap)), gap as u32);
                    for ((first, second), swaps) in first.iter_mut().zip(second).zip(swaps) {
                        for (block, swaps) in [(first, swaps), (second, swaps.shr(gap))] {
                            let bits = V::load(block);
                            let difference = bits.xor(bits.shr(gap)).and(swaps.and(lower));
                            *block = bits.xor(difference).xor(difference.shl(gap)).store();
                        }
                    }
                }
                64 => swap_within_vectors::<V, 1>(first, second, swaps),
                128 => swap_within_vectors::<V, 2>(first, second, swaps),
                256 => swap_within_vectors::<V, 4>(first, second, swaps),
                gap => {
                    let gap = gap / (64 * LANES);
                    for (pair, swaps) in swaps.enumerate() {
                        let lower = pair + (pair & !(gap - 1));
                        let (a, b) = (V::load(&plane[lower]), V::load(&plane[lower + gap]));
                        let difference = a.xor(b).and(swaps);
                        (plane[lower], plane[lower + gap]) =
                            (a.xor(difference).store(), b.xor(difference).store());
                    }
                }
            }
        }
    }
}

#[inline(always)]
fn swap_within_vectors<V: Vector, const GAP: usize>(
    first: &mut [Block],
    second: &mut [Block],
    swaps: impl Iterator<Item = V>,
) {
    let across = |vector: V| {
        let words = vector.store();
        V::load(&std::array::from_fn(|lane| words[lane ^ GAP]))
    };
    let lower = V::load(&std::array::from_fn(|lane| if lane & GAP == 0 { u64::MAX } else { 0 }));
    for ((first, second), swaps) in first.iter_mut().zip(second).zip(swaps) {
        for (block, swaps) in [(first, swaps.and(lower)), (second, swaps.xor(swaps.and(lower)))] {
            let words = V::load(block);
            let difference = words.xor(across(words)).and(swaps);
            *block = words.xor(difference).xor(across(difference)).store();
        }
    }
}

/// Runs are short and far apart, so each is fetched this many before it is needed.
const RUNS_AHEAD: usize = 8;

struct Collect<'a, I>(&'a mut Window, I);

impl<'a, I: Iterator<Item = Run<'a>> + Clone> Kernel for Collect<'_, I> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self(Window(window), runs) = self;
        let block = |words: &'a [u64], first: usize| words[first..].first_chunk::<LANES>().expect("a margin");
        let (mut coming, mut at) = (runs.clone().skip(RUNS_AHEAD), 0);
        for Run { words, bits } in runs {
            if let Some(Run { words, bits }) = coming.next() {
                (bits.start / 64..bits.end / 64)
                    .step_by(LANES)
                    .for_each(|word| V::prefetch(block(words, word)));
                V::prefetch(block(words, bits.end / 64));
            }
            // Whole vectors are copied. What they hold too much, the next run overwrites.
            let (first, kept) = (at / 64, (1 << (at % 64)) - 1);
            let (earlier, from) = (window[first] & kept, bits.start - at % 64);
            let shift = (from % 64) as u32;
            for done in (0..(at % 64 + bits.len()).div_ceil(64)).step_by(LANES) {
                let low = V::load(block(words, from / 64 + done)).shr(shift);
                let high = V::load(block(words, from / 64 + done + 1)).shl(63 - shift).shl(1);
                window[first + done..][..LANES].copy_from_slice(&low.xor(high).store());
            }
            window[first] = window[first] & !kept | earlier;
            at += bits.len();
        }
        window[at / 64] &= (1 << (at % 64)) - 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::noise;

    fn bit(words: &[u64], at: usize) -> u64 {
        words[at / 64] >> (at % 64) & 1
    }

    fn moves_bits_there_and_back(level: Level, destinations: &[u16]) {
        let (network, before, mut plane) = (Network::new(destinations), noise(1, MOST_WORDS), Window::new());
        plane.words(MOST_WORDS).copy_from_slice(&before);
        level.run(Apply { network: &network, plane: &mut plane, is_inverse: false });
        for from in 0..64 * network.words {
            let to = destinations.get(from).map_or(from, |&to| to.into());
            assert_eq!(bit(&before, from), bit(&plane.0, to), "{level:?}, {} bits", destinations.len());
        }
        level.run(Apply { network: &network, plane: &mut plane, is_inverse: true });
        assert_eq!(plane.words(MOST_WORDS), before);
    }

    #[test]
    fn every_level_permutes_and_undoes_it() {
        for (level, len) in
            Level::available().flat_map(|level| [0, 1, 5, 1024, 1025, 1 << 16].map(|len| (level, len)))
        {
            let (keys, mut order) = (noise(2, len), Vec::from_iter((0..len).map(|bit| bit as u16)));
            moves_bits_there_and_back(level, &order);
            order.reverse();
            moves_bits_there_and_back(level, &order);
            order.sort_by_key(|&bit| keys[usize::from(bit)]);
            moves_bits_there_and_back(level, &order);
        }
    }

    #[test]
    fn every_level_lays_runs_end_to_end() {
        let (words, choices) = (noise(3, 64), noise(4, 90));
        let run = |choice: &u64| {
            let start = 64 + (choice % 1000) as usize;
            start..start + [0, 1, 63, 64, 65, 511, 512, 1300][(choice >> 61) as usize]
        };
        for level in Level::available() {
            let mut window = Window([u64::MAX; MOST_WORDS + LANES]);
            level.run(Collect(
                &mut window,
                choices.iter().map(|choice| Run { words: &words, bits: run(choice) }),
            ));
            let mut expected = Vec::from_iter(choices.iter().flat_map(run).map(|at| bit(&words, at)));
            expected.resize(expected.len().next_multiple_of(64), 0);
            assert!(
                expected.iter().enumerate().all(|(at, &expected)| bit(&window.0, at) == expected),
                "{level:?}"
            );
        }
    }
}
