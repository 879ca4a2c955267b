//! Moving the bits of some planes according to a public mask.
//!
//! A *dense* plane has one bit for each set bit of the mask. A *sparse* one is as long as the mask.
//! Each function returns the new planes end to end. Three planes go through one loop, which keeps
//! its place in the mask only once.

use std::mem::MaybeUninit;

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
    let mut sparse = expand(dense, mask);
    for plane in sparse.chunks_mut(mask.words.len().max(1)) {
        // Subtracting a run's first bit borrows, and so leaves ones, up to the next run of zeros.
        let mut borrow = false;
        for (word, mask) in plane.iter_mut().zip(mask.words) {
            let (ones, zeros) = (*word, *word ^ mask);
            let filled;
            (filled, borrow) = zeros.borrowing_sub(ones, borrow);
            *word = (filled | ones) & !zeros;
        }
    }
    sparse
}

/// The XOR of the bits of each sparse plane from each set bit of the mask up to the next, or to the end.
pub fn parity(sparse: &[&[u64]], mask: Mask) -> Vec<u64> {
    // First the parity of each whole suffix. That of a run is the difference between two of them.
    let suffixes: Vec<Vec<u64>> = sparse.iter().map(|plane| suffix_parities(plane)).collect();
    let mut dense = compress(&suffixes.iter().map(Vec::as_slice).collect::<Vec<_>>(), mask);
    for plane in dense.chunks_mut(mask.ones.div_ceil(64).max(1)) {
        let mut next = 0;
        for word in plane.iter_mut().rev() {
            (*word, next) = (*word ^ (*word >> 1 | next << 63), *word);
        }
    }
    dense
}

/// For each bit of each plane, the XOR of the bits before it.
pub fn earlier_parities(planes: &[&[u64]]) -> Vec<u64> {
    let within_word =
        |&word: &u64| [1, 2, 4, 8, 16, 32].iter().fold(word, |word, shift| word ^ word << shift);
    let mut parities = Vec::with_capacity(planes.iter().map(|plane| plane.len()).sum());
    for plane in planes {
        let (start, mut earlier) = (parities.len(), 0);
        parities.extend(plane.iter().map(within_word));
        for word in &mut parities[start..] {
            (*word, earlier) = (*word << 1 ^ earlier, (*word >> 63).wrapping_neg() ^ earlier);
        }
    }
    parities
}

fn suffix_parities(plane: &[u64]) -> Vec<u64> {
    let within_word =
        |&word: &u64| [1, 2, 4, 8, 16, 32].iter().fold(word, |word, shift| word ^ word >> shift);
    let (mut suffixes, mut later): (Vec<u64>, _) = (plane.iter().map(within_word).collect(), 0);
    for word in suffixes.iter_mut().rev() {
        *word ^= later;
        later = (*word & 1).wrapping_neg();
    }
    suffixes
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
    let (targets, mut taken) = (spare_planes::<N>(sparse, words), 0usize);
    for (i, &mask) in mask.words.iter().enumerate() {
        // Whatever is read past the last bit is not deposited, so the last word may stand in for it.
        let (low, high) = ((taken / 64).min(last), (taken / 64 + 1).min(last));
        for plane in 0..N {
            let window = u128::from(dense[plane][low]) | u128::from(dense[plane][high]) << 64;
            targets[plane][i].write(deposit((window >> (taken % 64)) as u64, mask));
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
                .map(|_| [0, u64::MAX, random(), random() & random() & random()][(random() >> 62) as usize])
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
            for kernel in
                [compress, expand, spread, parity, |planes: &[&[u64]], _: Mask| earlier_parities(planes)]
            {
                let one_by_one: Vec<u64> = others.iter().flat_map(|plane| kernel(&[plane], by)).collect();
                assert_eq!(kernel(&others, by), one_by_one);
            }

            let back = spread(&[&dense], by);
            let mut current = false;
            for ((got, bit), starts) in bits(&back).into_iter().zip(bits(&sparse)).zip(bits(&mask)) {
                current = if starts { bit } else { current };
                assert_eq!(got, current);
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
