//! Moving the bits of a plane according to a public mask.
//!
//! A *dense* plane has one bit for each set bit of the mask. A *sparse* one is as long as the mask.

/// Packs the bits of `sparse` that `mask` selects into `dense`, which must have room for them.
pub fn compress(sparse: &[u64], mask: &[u64], dense: &mut [u64]) {
    #[cfg(target_arch = "x86_64")]
    if x86::available() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::compress(sparse, mask, dense) };
    }
    compress_with(extract, sparse, mask, dense);
}

/// The inverse of [`compress`], with zeros where the mask is clear.
pub fn expand(dense: &[u64], mask: &[u64], sparse: &mut [u64]) {
    #[cfg(target_arch = "x86_64")]
    if x86::available() {
        // SAFETY: the processor has the instructions.
        return unsafe { x86::expand(dense, mask, sparse) };
    }
    expand_with(deposit, dense, mask, sparse);
}

/// Like [`expand`], but each bit is repeated up to the next set bit of the mask.
pub fn spread(dense: &[u64], mask: &[u64], sparse: &mut [u64]) {
    expand(dense, mask, sparse);
    // Subtracting a run's first bit borrows, and so leaves ones, up to the next run of zeros.
    let mut borrow = false;
    for (word, mask) in sparse.iter_mut().zip(mask) {
        let (ones, zeros) = (*word, *word ^ mask);
        let filled;
        (filled, borrow) = zeros.borrowing_sub(ones, borrow);
        *word = (filled | ones) & !zeros;
    }
}

/// The XOR of the bits of `sparse` from each set bit of the mask up to the next, or to the end.
pub fn parity(sparse: &[u64], mask: &[u64], dense: &mut [u64]) {
    // First the parity of each whole suffix. That of a run is the difference between two of them.
    let mut suffixes = sparse.to_vec();
    for word in &mut suffixes {
        *word = [1, 2, 4, 8, 16, 32].iter().fold(*word, |word, shift| word ^ word >> shift);
    }
    let mut later = 0;
    for word in suffixes.iter_mut().rev() {
        *word ^= later;
        later = (*word & 1).wrapping_neg();
    }
    compress(&suffixes, mask, dense);
    let mut next = 0;
    for word in dense.iter_mut().rev() {
        (*word, next) = (*word ^ (*word >> 1 | next << 63), *word);
    }
}

#[inline(always)]
fn compress_with(extract: impl Fn(u64, u64) -> u64, sparse: &[u64], mask: &[u64], dense: &mut [u64]) {
    // Branch-free: the word being filled is stored again and again until it is full.
    let (mut pending, mut filled) = (0, 0usize);
    for (&word, &mask) in sparse.iter().zip(mask) {
        let Some(target) = dense.get_mut(filled / 64) else { return };
        let (bits, used) = (extract(word, mask), filled % 64);
        *target = pending | bits << used;
        filled += mask.count_ones() as usize;
        let overflows = used + mask.count_ones() as usize >= 64;
        pending = std::hint::select_unpredictable(overflows, bits >> 1 >> (63 - used), *target);
    }
    if let Some(target) = dense.get_mut(filled / 64) {
        *target = pending;
    }
}

#[inline(always)]
fn expand_with(deposit: impl Fn(u64, u64) -> u64, dense: &[u64], mask: &[u64], sparse: &mut [u64]) {
    let mut taken = 0usize;
    for (word, &mask) in sparse.iter_mut().zip(mask) {
        let at = |index: usize| u128::from(dense.get(index).copied().unwrap_or(0));
        let window = at(taken / 64) | at(taken / 64 + 1) << 64;
        *word = deposit((window >> (taken % 64)) as u64, mask);
        taken += mask.count_ones() as usize;
    }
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

    pub fn available() -> bool {
        is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn compress(sparse: &[u64], mask: &[u64], dense: &mut [u64]) {
        super::compress_with(|word, mask| _pext_u64(word, mask), sparse, mask, dense);
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn expand(dense: &[u64], mask: &[u64], sparse: &mut [u64]) {
        super::expand_with(|word, mask| _pdep_u64(word, mask), dense, mask, sparse);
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

            let (mut dense, mut twin) =
                (vec![0; wanted.len().div_ceil(64)], vec![0; wanted.len().div_ceil(64)]);
            compress(&sparse, &mask, &mut dense);
            compress_with(extract, &sparse, &mask, &mut twin);
            assert_eq!((&bits(&dense)[..wanted.len()], &dense), (&wanted[..], &twin));

            let (mut back, mut twin) = (vec![0; words], vec![0; words]);
            expand(&dense, &mask, &mut back);
            expand_with(deposit, &dense, &mask, &mut twin);
            assert!(back == twin && (0..words).all(|i| back[i] == sparse[i] & mask[i]));

            spread(&dense, &mask, &mut back);
            let mut current = false;
            for ((got, bit), starts) in bits(&back).into_iter().zip(bits(&sparse)).zip(bits(&mask)) {
                current = if starts { bit } else { current };
                assert_eq!(got, current);
            }

            parity(&sparse, &mask, &mut dense);
            let mut runs: Vec<bool> = Vec::new();
            for (bit, starts) in bits(&sparse).into_iter().zip(bits(&mask)) {
                runs.extend(starts.then_some(false));
                runs.last_mut().into_iter().for_each(|run| *run ^= bit);
            }
            assert_eq!(bits(&dense)[..runs.len()], runs);
        }
    }
}
