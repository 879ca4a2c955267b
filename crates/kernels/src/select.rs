//! Moving the bits of some planes according to a public mask.
//!
//! A *dense* plane has one bit for each set bit of the mask. A *sparse* one is as long as the mask.
//! Each function returns the new planes end to end. Three planes go through one loop, which keeps
//! its place in the mask only once.

use std::array::from_fn;
use std::mem::MaybeUninit;

use crate::simd::{Block, Kernel, LANES, Level, Vector, padded};

/// Public bits that say which positions are meant.
#[derive(Clone, Copy)]
pub struct Mask<'a> {
    /// The bits.
    pub words: &'a [u64],
    /// How many are set.
    pub ones: usize,
}

/// Packs the bits of each sparse plane that `mask` selects.
pub fn compress(sparse: &[&[u64]], mask: Mask) -> Vec<u64> {
    #[cfg(target_arch = "x86_64")]
    if x86::available() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::compress(sparse, mask) };
    }
    compress_with(extract, sparse, mask)
}

/// The inverse of [`compress`], with zeros where the mask is clear.
pub fn expand(dense: &[&[u64]], mask: Mask) -> Vec<u64> {
    #[cfg(target_arch = "x86_64")]
    if x86::available() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::expand(dense, mask) };
    }
    expand_with(deposit, dense, mask)
}

/// Like [`expand`], but each bit is repeated up to the next set bit of the mask.
pub fn spread(dense: &[&[u64]], mask: Mask) -> Vec<u64> {
    running_parities(&Vec::from_iter(expand(dense, mask).chunks(mask.words.len().max(1))), mask)
}

/// The XOR of the bits of each sparse plane from each set bit of the mask up to the next, or to the end.
pub fn parity(sparse: &[&[u64]], mask: Mask) -> Vec<u64> {
    // That of a run is the difference between the parities before its start and before the next.
    let (earlier, len) = (earlier_parities(sparse), mask.words.len().max(1));
    let mut dense = compress(&Vec::from_iter(earlier.chunks(len)), mask);
    let planes = dense.chunks_mut(mask.ones.div_ceil(64).max(1));
    for ((plane, earlier), sparse) in planes.zip(earlier.chunks(len)).zip(sparse) {
        let mut next = ((earlier[len - 1] ^ sparse[len - 1]) >> 63) << ((mask.ones - 1) % 64);
        for word in plane.iter_mut().rev() {
            (*word, next) = (*word ^ *word >> 1 ^ next, *word << 63);
        }
    }
    dense
}

/// For each bit of each plane, the XOR of the bits before it.
pub fn earlier_parities(planes: &[&[u64]]) -> Vec<u64> {
    Level::current().run(Parities(planes, None))
}

/// For each bit of each sparse plane, the XOR of the bits from the last set bit of the mask up to and including itself.
pub fn running_parities(sparse: &[&[u64]], mask: Mask) -> Vec<u64> {
    Level::current().run(Parities(sparse, Some(mask.words)))
}

/// Some planes, and the starts of [`running_parities`]. Without those it gives [`earlier_parities`].
struct Parities<'a>(&'a [&'a [u64]], Option<&'a [u64]>);

impl Kernel for Parities<'_> {
    type Output = Vec<u64>;

    #[inline(always)]
    fn run<V: Vector>(self) -> Vec<u64> {
        let Self(planes, starts) = self;
        let mut all = Vec::with_capacity(planes.iter().map(|plane| plane.len()).sum::<usize>() + LANES);
        for plane in planes {
            let (end, mut carry) = (all.len() + plane.len(), V::splat(0));
            for first in (0..plane.len()).step_by(LANES) {
                let bits = V::load(&block(&plane[first..]));
                let [running, _] = V::low_and_high(bits.clmul(V::splat(u64::MAX)));
                let parities = match starts {
                    None => running.xor(bits).xor(carries(running, V::splat(u64::MAX), &mut carry)),
                    Some(starts) => {
                        let starts = V::load(&block(&starts[first..]));
                        let ones = running.xor(bits).and(starts);
                        let zeros = ones.xor(starts);
                        // Subtracting a run's first bit borrows, and so leaves ones, up to the next run of zeros.
                        let running = running.xor(starts.select(ones, zeros.minus(ones)));
                        let before_any = starts.select(V::splat(0), starts.minus(V::splat(1)));
                        running.add_and(before_any, carries(running, before_any, &mut carry))
                    }
                };
                all.extend_from_slice(&parities.store());
            }
            all.truncate(end);
        }
        all
    }
}

/// What comes into each lane, all ones or zeros, if each adds its top bit to what it gets. A lane passes on what it gets
/// only if the top bit of `goes_on` is set. `carry` comes into the first lane, and becomes what leaves the last.
#[inline(always)]
fn carries<V: Vector>(mut sums: V, mut goes_on: V, carry: &mut V) -> V {
    for gap in [1, 2, 4] {
        sums = sums.add_and(goes_on, moved_up(sums, gap, V::splat(0)));
        goes_on = goes_on.and(moved_up(goes_on, gap, V::splat(u64::MAX)));
    }
    let sums = sums.add_and(goes_on, *carry);
    let coming = moved_up(sums, 1, std::mem::replace(carry, sums.permuted(|_| LANES - 1)));
    V::splat(0).minus(coming.shr(63))
}

#[inline(always)]
fn moved_up<V: Vector>(vector: V, lanes: usize, filler: V) -> V {
    let is_filled = V::load(&from_fn(|lane| u64::from(lane < lanes).wrapping_neg()));
    is_filled.select(filler, vector.permuted(|lane| lane.saturating_sub(lanes)))
}

#[inline(always)]
fn block(words: &[u64]) -> Block {
    words.first_chunk().copied().unwrap_or_else(|| padded(words))
}

/// `pext` or `pdep`.
trait Move: Fn(u64, u64) -> u64 + Copy {}
impl<F: Fn(u64, u64) -> u64 + Copy> Move for F {}

#[inline(always)]
fn compress_with(extract: impl Move, sparse: &[&[u64]], mask: Mask) -> Vec<u64> {
    let mut dense = Vec::with_capacity(sparse.len() * mask.ones.div_ceil(64));
    let (threes, others) = sparse.as_chunks::<3>();
    for &planes in threes {
        append_compressed(extract, planes, mask, &mut dense);
    }
    for &plane in others {
        append_compressed(extract, [plane], mask, &mut dense);
    }
    dense
}

#[inline(always)]
fn expand_with(deposit: impl Move, dense: &[&[u64]], mask: Mask) -> Vec<u64> {
    let mut sparse = Vec::with_capacity(dense.len() * mask.words.len());
    let (threes, others) = dense.as_chunks::<3>();
    for &planes in threes {
        append_expanded(deposit, planes, mask, &mut sparse);
    }
    for &plane in others {
        append_expanded(deposit, [plane], mask, &mut sparse);
    }
    sparse
}

#[inline(always)]
fn append_compressed<const N: usize>(
    extract: impl Move,
    sparse: [&[u64]; N],
    mask: Mask,
    dense: &mut Vec<u64>,
) {
    let (words, sparse) = (mask.ones.div_ceil(64), sparse.map(|plane| &plane[..mask.words.len()]));
    let targets = spare_planes::<N>(dense, words);
    // Branch-free: the word being filled is stored again and again until it is full.
    let (mut pending, mut filled) = ([0; N], 0usize);
    for (i, &mask) in mask.words.iter().enumerate() {
        let (at, used) = (filled / 64, filled % 64);
        if at >= words {
            break;
        }
        filled += mask.count_ones() as usize;
        for plane in 0..N {
            let bits = extract(sparse[plane][i], mask);
            let word = *targets[plane][at].write(pending[plane] | bits << used);
            pending[plane] =
                std::hint::select_unpredictable(filled / 64 > at, bits >> 1 >> (63 - used), word);
        }
    }
    for (target, pending) in targets.into_iter().zip(pending) {
        target.iter_mut().skip(filled / 64).for_each(|word| _ = word.write(pending));
    }
    // SAFETY: the first loop wrote every word before `filled / 64`, and the second all the others.
    unsafe { dense.set_len(dense.len() + N * words) };
}

#[inline(always)]
fn append_expanded<const N: usize>(
    deposit: impl Move,
    dense: [&[u64]; N],
    mask: Mask,
    sparse: &mut Vec<u64>,
) {
    let (words, last) = (mask.words.len(), mask.ones.div_ceil(64).saturating_sub(1));
    let dense = if mask.ones == 0 { [&[0][..]; N] } else { dense.map(|plane| &plane[..=last]) };
    const { assert!(cfg!(target_endian = "little")) };
    // By bytes, so that the bits for most words of the mask are in one unaligned word.
    let bits_from = |bit: usize| {
        let at = (bit / 8).min(8 * last);
        // SAFETY: it is no further than the last word of the plane.
        let word = |plane: &[u64]| unsafe { plane.as_ptr().byte_add(at).read_unaligned() };
        dense.map(|plane| word(plane).wrapping_shr((bit - 8 * at) as u32))
    };
    let (targets, mut taken) = (spare_planes::<N>(sparse, words), 0);
    for (i, &mask) in mask.words.iter().enumerate() {
        let mut bits = bits_from(taken);
        if mask.count_ones() > 56 {
            let upper = bits_from(taken + 32);
            (0..N).for_each(|plane| bits[plane] = bits[plane] & u64::from(u32::MAX) | upper[plane] << 32);
        }
        for plane in 0..N {
            targets[plane][i].write(deposit(bits[plane], mask));
        }
        taken += mask.count_ones() as usize;
    }
    // SAFETY: the loop wrote every word of every plane.
    unsafe { sparse.set_len(sparse.len() + N * words) };
}

/// The room for the next `N` planes. It is not zeroed, which would take another pass.
#[inline(always)]
fn spare_planes<const N: usize>(planes: &mut Vec<u64>, words: usize) -> [&mut [MaybeUninit<u64>]; N] {
    let mut room = planes.spare_capacity_mut();
    std::array::from_fn(|_| &mut room.split_off_mut(..words).expect("room was reserved")[..words])
}

fn set_bits(mut mask: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let position = (mask != 0).then(|| mask.trailing_zeros());
        mask &= mask.wrapping_sub(1);
        position
    })
}

fn extract(word: u64, mask: u64) -> u64 {
    set_bits(mask).enumerate().fold(0, |out, (to, from)| out | (word >> from & 1) << to)
}

fn deposit(word: u64, mask: u64) -> u64 {
    set_bits(mask).enumerate().fold(0, |out, (from, to)| out | (word >> from & 1) << to)
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_pdep_u64, _pext_u64};

    use super::Mask;

    pub fn available() -> bool {
        is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn compress(sparse: &[&[u64]], mask: Mask) -> Vec<u64> {
        super::compress_with(|word, mask| _pext_u64(word, mask), sparse, mask)
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn expand(dense: &[&[u64]], mask: Mask) -> Vec<u64> {
        super::expand_with(|word, mask| _pdep_u64(word, mask), dense, mask)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bits(words: &[u64]) -> Vec<bool> {
        (0..64 * words.len()).map(|i| words[i / 64] >> (i % 64) & 1 == 1).collect()
    }

    #[test]
    fn kernels_and_portable_twins_match_the_definitions() {
        let mut state = 1u64;
        let mut random = || {
            state = (state ^ state >> 29).wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(1);
            state
        };
        for words in 0..200 {
            let sparse: Vec<u64> = (0..words).map(|_| random()).collect();
            let mask: Vec<u64> = (0..words)
                .map(|_| {
                    let few = random() & random() & random();
                    [0, u64::MAX, random(), few, !few][(random() >> 32) as usize % 5]
                })
                .collect();
            let wanted: Vec<bool> = bits(&sparse)
                .into_iter()
                .zip(bits(&mask))
                .filter_map(|(bit, keep)| keep.then_some(bit))
                .collect();

            let by = Mask { words: &mask, ones: wanted.len() };
            let (dense, portable) = (compress(&[&sparse], by), compress_with(extract, &[&sparse], by));
            assert_eq!((&bits(&dense)[..wanted.len()], &dense), (&wanted[..], &portable));

            let (back, portable) = (expand(&[&dense], by), expand_with(deposit, &[&dense], by));
            assert!(back == portable && (0..words).all(|i| back[i] == sparse[i] & mask[i]));

            let others: Vec<Vec<u64>> = (0..4).map(|_| (0..words).map(|_| random()).collect()).collect();
            let others: Vec<&[u64]> = others.iter().map(Vec::as_slice).collect();
            let earlier = |planes: &[&[u64]], _: Mask| earlier_parities(planes);
            for kernel in [compress, expand, spread, parity, running_parities, earlier] {
                let one_by_one: Vec<u64> = others.iter().flat_map(|plane| kernel(&[plane], by)).collect();
                assert_eq!(kernel(&others, by), one_by_one);
            }

            let back = spread(&[&dense], by);
            let mut current = false;
            for ((got, bit), starts) in bits(&back).into_iter().zip(bits(&sparse)).zip(bits(&mask)) {
                current = if starts { bit } else { current };
                assert_eq!(got, current);
            }

            let (running, earlier) = (running_parities(&[&sparse], by), earlier_parities(&[&sparse]));
            let (mut of_run, mut of_all, mut expected) = (false, false, Vec::new());
            for (bit, starts) in bits(&sparse).into_iter().zip(bits(&mask)) {
                of_run = of_run & !starts ^ bit;
                expected.push((of_run, of_all));
                of_all ^= bit;
            }
            assert!(bits(&running).into_iter().zip(bits(&earlier)).eq(expected));
            for level in Level::available() {
                assert_eq!(level.run(Parities(&[&sparse], Some(&mask))), running);
                assert_eq!(level.run(Parities(&[&sparse], None)), earlier);
            }

            let dense = parity(&[&sparse], by);
            let mut runs: Vec<bool> = Vec::new();
            for (bit, starts) in bits(&sparse).into_iter().zip(bits(&mask)) {
                runs.extend(starts.then_some(false));
                runs.last_mut().into_iter().for_each(|run| *run ^= bit);
            }
            assert_eq!(bits(&dense)[..runs.len()], runs);
        }
    }
}
