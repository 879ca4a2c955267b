//! The steps of a transposition in plain Rust.

use std::array::from_fn;

use super::{Bytes, Slices, Words};

/// Transposes the 8 x 8 matrix of bits whose rows are the bytes of `word`.
fn flip(mut word: u64) -> u64 {
    for (shift, mask) in [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0xf0f0_f0f0)] {
        let moved = (word ^ (word >> shift)) & mask;
        word ^= moved ^ (moved << shift);
    }
    word
}

pub fn spread(words: &Words) -> Bytes {
    from_fn(|at| spread_word(from_fn(|bit| words[bit][at])))
}

pub fn collect(bytes: &Bytes) -> Words {
    let words = bytes.each_ref().map(collect_word);
    from_fn(|bit| from_fn(|at| words[at][bit]))
}

pub fn join(slices: &Slices) -> [u64; 64] {
    from_fn(|row| u64::from_le_bytes(from_fn(|byte| slices[byte][row])))
}

pub fn slice(rows: &[u64; 64]) -> Slices {
    from_fn(|byte| from_fn(|row| rows[row].to_le_bytes()[byte]))
}

fn spread_word(words: [u64; 8]) -> [u8; 64] {
    let mut bytes = [0; 64];
    for (at, eight) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
        *eight = flip(u64::from_le_bytes(words.map(|word| word.to_le_bytes()[at]))).to_le_bytes();
    }
    bytes
}

fn collect_word(bytes: &[u8; 64]) -> [u64; 8] {
    let eights = bytes.as_chunks().0;
    let flipped: [_; 8] = from_fn(|at| flip(u64::from_le_bytes(eights[at])).to_le_bytes());
    from_fn(|bit| u64::from_le_bytes(flipped.map(|eight| eight[bit])))
}
