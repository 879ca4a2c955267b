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

    #[inline(always)]
    fn blocks(&mut self) -> &mut [Block] {
        self.0.as_chunks_mut().0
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

/// The settings of all swaps, in the order in which they are needed.
///
/// The *inner* stages have gaps of up to a vector, and work on two neighbouring vectors at a time. The *outer* ones are
/// taken two to a *sweep*, four vectors at a time.
pub struct Network {
    vectors: usize,
    /// The sweeps on the way in, the inner stages, and the sweeps on the way out.
    swaps: Vec<Line>,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line(Block);

const VECTOR_BITS: usize = 64 * LANES;
const INNER_STAGES: usize = 2 * VECTOR_BITS.ilog2() as usize + 1;

impl Network {
    /// Moves bit `i` to `destinations[i]`. They must be a permutation. Later bits stay where they are.
    pub fn new(destinations: &[u16]) -> Self {
        Self::at(Level::current(), destinations)
    }

    fn at(level: Level, destinations: &[u16]) -> Self {
        let words = destinations.len().div_ceil(64).next_power_of_two().max(2 * LANES);
        assert!(words <= MOST_WORDS);
        let mut to = destinations.to_vec();
        to.extend((to.len()..64 * words).map(|bit| bit as u16));
        level.run(Route(to, level))
    }

    /// Permutes some planes, or undoes that. They share the work of fetching the settings, so up to [`TOGETHER`] are
    /// quicker than one by one.
    pub fn apply(&self, planes: &mut [Window], is_inverse: bool) {
        match is_inverse {
            false => Level::current().run(Apply::<false>(self, planes)),
            true => Level::current().run(Apply::<true>(self, planes)),
        }
    }

    /// Of each way. If the outer stages are odd in number, the narrowest sweep has an idle one.
    fn sweeps(&self) -> usize {
        self.vectors.ilog2() as usize / 2
    }
}

/// So many windows stay in the L1 cache.
pub const TOGETHER: usize = 3;

struct Apply<'a, const IS_INVERSE: bool>(&'a Network, &'a mut [Window]);

impl<const IS_INVERSE: bool> Kernel for Apply<'_, IS_INVERSE> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self(network @ &Network { vectors, .. }, planes) = self;
        let mut swaps = Swaps::<IS_INVERSE>(&network.swaps);
        let turn = |turn: usize, count: usize| if IS_INVERSE { count - 1 - turn } else { turn };
        for step in 0..=2 * network.sweeps() {
            if step == network.sweeps() {
                for pair in (0..vectors / 2).map(|pair| turn(pair, vectors / 2)) {
                    let swaps = swaps.take::<V, INNER_STAGES>();
                    for plane in &mut *planes {
                        let pair: &mut [Block; 2] = &mut plane.blocks().as_chunks_mut().0[pair];
                        let [lower, upper] =
                            inner_stages([V::load(&pair[0]), V::load(&pair[1])], swaps, IS_INVERSE);
                        *pair = [lower.store(), upper.store()];
                    }
                }
                continue;
            }
            let gap = vectors >> (2 * step.min(2 * network.sweeps() - step) + 2);
            for four in (0..vectors / 4).map(|four| turn(four, vectors / 4)) {
                let (first, swaps) = (four + 3 * (four & !(gap - 1)), swaps.take::<V, 4>());
                for plane in &mut *planes {
                    let blocks = &mut plane.blocks()[first..=first + 3 * gap];
                    let [mut a, mut b] = [V::load(&blocks[0]), V::load(&blocks[gap])];
                    let [mut c, mut d] = [V::load(&blocks[2 * gap]), V::load(&blocks[3 * gap])];
                    if step < network.sweeps() {
                        ([a, c], [b, d]) = (swap([a, c], &swaps[0]), swap([b, d], &swaps[1]));
                    }
                    ([a, b], [c, d]) = (swap([a, b], &swaps[2]), swap([c, d], &swaps[3]));
                    if step > network.sweeps() {
                        ([a, c], [b, d]) = (swap([a, c], &swaps[0]), swap([b, d], &swaps[1]));
                    }
                    [blocks[0], blocks[gap]] = [a.store(), b.store()];
                    [blocks[2 * gap], blocks[3 * gap]] = [c.store(), d.store()];
                }
            }
        }
    }
}

/// The settings that are still to come. They mostly come from main memory.
struct Swaps<'a, const IS_INVERSE: bool>(&'a [Line]);

impl<'a, const IS_INVERSE: bool> Swaps<'a, IS_INVERSE> {
    #[inline(always)]
    fn take<V: Vector, const N: usize>(&mut self) -> &'a [Line; N] {
        let taken = if IS_INVERSE { self.0.split_off(self.0.len() - N..) } else { self.0.split_off(..N) };
        let taken: &[Line; N] = taken.and_then(<[_]>::first_chunk).expect("a setting for each swap");
        for line in taken {
            V::prefetch((&raw const line.0).wrapping_offset(if IS_INVERSE { -128 } else { 128 }));
        }
        taken
    }
}

#[inline(always)]
fn swap<V: Vector>([lower, upper]: [V; 2], Line(swaps): &Line) -> [V; 2] {
    let swaps = V::load(swaps);
    [swaps.select(upper, lower), swaps.select(lower, upper)]
}

/// The first stage also swaps the bits whose places have an odd number of ones, and the last swaps them back. Between
/// those, two bits that are a gap apart are in different vectors. So a stage only has to turn the second vector until each
/// bit faces its partner, and is three instructions where swaps within words would be ten.
#[inline(always)]
fn inner_stages<V: Vector>(pair: [V; 2], swaps: &[Line; INNER_STAGES], is_inverse: bool) -> [V; 2] {
    let of_step = |step: usize| &swaps[if is_inverse { INNER_STAGES - 1 - step } else { step }];
    let (mut pair, mut step) = (swap(pair, of_step(0)), 0);
    // Written out, so that each turn is a constant. Each undoes the one before.
    macro_rules! stages {
        ($($turn:literal)*) => {$(
            step += 1;
            pair = swap([pair[0], pair[1].turned($turn)], of_step(step));
        )*};
    }
    stages!(256 384 192 96 48 24 12 6 3 3 6 12 24 48 96 192 384 256);
    pair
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
        let (network, before) =
            (Network::at(level, destinations), [1, 5].map(|seed| noise(seed, MOST_WORDS)));
        let mut planes = [Window::new(), Window::new()];
        (0..2).for_each(|i| planes[i].words(MOST_WORDS).copy_from_slice(&before[i]));
        level.run(Apply::<false>(&network, &mut planes));
        for (from, i) in (0..64 * MOST_WORDS).flat_map(|from| [(from, 0), (from, 1)]) {
            let to = destinations.get(from).map_or(from, |&to| to.into());
            assert_eq!(
                bit(&before[i], from),
                bit(&planes[i].0, to),
                "{level:?}, {} bits",
                destinations.len()
            );
        }
        level.run(Apply::<true>(&network, &mut planes));
        assert!((0..2).all(|i| planes[i].words(MOST_WORDS) == before[i]));
    }

    #[test]
    fn every_level_permutes_and_undoes_it() {
        for (level, len) in Level::available()
            .flat_map(|level| [0, 1, 5, 1024, 1025, 4000, 5000, 1 << 16].map(|len| (level, len)))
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
