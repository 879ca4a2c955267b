//! Any fixed permutation of up to 2¹⁶ bits, as a network of conditional swaps (Beneš, 1964).
//!
//! Finding the swaps takes as long as moving about a hundred planes bit by bit. But then each instruction
//! swaps a whole vector, and the same swaps serve for the inverse.
//!
//! A network on 2ⁿ bits has 2n − 1 stages. Each may swap every bit with the one a certain *gap* away. The gap
//! halves from 2ⁿ⁻¹ to 1, and doubles back.

mod route;

use std::array::from_fn;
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
    /// For each stage with a gap of a vector or more, a word for each two words of the plane.
    outer: Vec<u64>,
    /// The other stages work on one vector from each half of the plane at a time, and these are their swaps.
    inner: Vec<[Block; INNER_STAGES]>,
}

/// A vector has 2⁹ bits.
const INNER_LEVELS: usize = (64 * LANES).ilog2() as usize;
const INNER_STAGES: usize = 2 * INNER_LEVELS - 1;

impl Network {
    /// Moves bit `i` to `destinations[i]`. They must be a permutation. Later bits stay where they are.
    pub fn new(destinations: &[u16]) -> Self {
        let words = destinations.len().div_ceil(64).next_power_of_two().max(2 * LANES);
        assert!(words <= MOST_WORDS);
        let mut to = destinations.to_vec();
        to.extend((to.len()..64 * words).map(|bit| bit as u16));
        Level::current().run(Route(to))
    }

    /// Permutes a plane, or undoes that.
    pub fn apply(&self, plane: &mut Window, is_inverse: bool) {
        Level::current().run(Apply { network: self, plane, is_inverse });
    }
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
        let Network { outer, inner } = self.network;
        let pairs = inner.len();
        let plane = self.plane.0[..2 * pairs * LANES].as_chunks_mut::<LANES>().0;
        let levels = plane.len().ilog2() as usize;
        let last = 2 * levels - 1;
        let of_step = |step: usize| {
            let stage = if self.is_inverse { last - step.min(last) } else { step.min(last) };
            &outer.as_chunks::<LANES>().0[stage * pairs..][..pairs]
        };
        for step in 0..=last {
            if step == levels {
                let (first, second) = plane.split_at_mut(pairs);
                for ((first, second), swaps) in first.iter_mut().zip(second).zip(inner) {
                    let pair = [V::load(first), V::load(second)];
                    let [lower, upper] = match self.is_inverse {
                        true => inner_stages::<V, true>(pair, swaps),
                        false => inner_stages::<V, false>(pair, swaps),
                    };
                    (*first, *second) = (lower.store(), upper.store());
                }
            }
            let gap = pairs >> step.min(last - step);
            // The settings come from main memory.
            let soon = if step + 1 == levels { &inner.as_flattened()[..pairs] } else { of_step(step + 1) };
            for (pair, (swaps, soon)) in of_step(step).iter().zip(soon).enumerate() {
                V::prefetch(soon);
                let lower = pair + (pair & !(gap - 1));
                let [a, b] = swap([V::load(&plane[lower]), V::load(&plane[lower + gap])], swaps);
                (plane[lower], plane[lower + gap]) = (a.store(), b.store());
            }
        }
    }
}

#[inline(always)]
fn swap<V: Vector>([lower, upper]: [V; 2], swaps: &Block) -> [V; 2] {
    let swaps = V::load(swaps);
    [swaps.select(upper, lower), swaps.select(lower, upper)]
}

/// Before each stage the bits are dealt so that each faces its partner in the other vector. A swap is then one
/// instruction a vector, where it would be five within a word.
#[inline(always)]
fn inner_stages<V: Vector, const IS_INVERSE: bool>(
    mut pair: [V; 2],
    swaps: &[Block; INNER_STAGES],
) -> [V; 2] {
    for block in swaps {
        V::prefetch_after(block);
    }
    let of_step = |step: usize| &swaps[if IS_INVERSE { INNER_STAGES - 1 - step } else { step }];
    // Written out, so that each gap is a constant.
    macro_rules! there_and_back {
        ($($there:literal)*; $($back:literal)*) => {
            $(pair = swap(deal(pair, $there), of_step($there));)*
            $(pair = swap(deal(pair, $back), of_step(INNER_STAGES - $back));)*
        };
    }
    there_and_back!(0 1 2 3 4 5 6 7 8; 8 7 6 5 4 3 2 1);
    deal(pair, 0)
}

/// Gives the first vector the lower bit of each pair of this inner stage, and the second the upper. It undoes itself.
#[inline(always)]
fn deal<V: Vector>([first, second]: [V; 2], stage: usize) -> [V; 2] {
    let gap = (32 * LANES) >> stage;
    if gap < 64 {
        let lower = V::splat(u64::MAX / ((1 << gap) + 1));
        return [lower.select(first, second.shl(gap as u32)), lower.select(first.shr(gap as u32), second)];
    }
    let (gap, words) = (gap / 64, [first.store(), second.store()]);
    let word = |lane: usize, upper: usize| words[lane / gap % 2][lane & !gap | upper];
    [V::load(&from_fn(|lane| word(lane, 0))), V::load(&from_fn(|lane| word(lane, gap)))]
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
        for from in 0..64 * MOST_WORDS {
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
