//! The keystream behind every mask: AES-128 in counter mode.

use aes::Aes128Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
use gridlock_kernels::planes;

const BLOCK_BYTES: usize = 16;
/// How much keystream is made at a time when it cannot be written in place. It fits the L1 cache.
pub(crate) const STRIDE_BYTES: usize = 4096;

/// A keystream that only moves forward. It is not `Clone`, so no part of it is handed out twice.
///
/// Every draw starts on a fresh AES block, so holders of one stream must draw the same lengths,
/// or multiples of 16 bytes.
pub struct Prg {
    cipher: Aes128Enc,
    /// Secret, so that an attack on many keys at once gains nothing from their number.
    nonce: u64,
    counter: u64,
}

impl Prg {
    /// The stream of a uniform key. Secret streams come from [`Seed::prg`](crate::Seed::prg).
    pub fn new(key: &[u8; 32]) -> Self {
        let cipher = Aes128Enc::new(&Array::from_fn(|i| key[i]));
        Self { cipher, nonce: u64::from_le_bytes(std::array::from_fn(|i| key[16 + i])), counter: 0 }
    }

    /// Passes over `blocks` blocks of 16 bytes.
    pub fn skip_blocks(&mut self, blocks: u64) {
        self.counter += blocks;
    }

    /// Overwrites `bytes` with keystream.
    pub fn fill_bytes(&mut self, bytes: &mut [u8]) {
        let (blocks, tail) = bytes.as_chunks_mut::<BLOCK_BYTES>();
        blocks.chunks_mut(STRIDE_BYTES / BLOCK_BYTES).for_each(|stride| self.fill_blocks(stride));
        if !tail.is_empty() {
            let mut last = [[0; BLOCK_BYTES]];
            self.fill_blocks(&mut last);
            tail.copy_from_slice(&last[0][..tail.len()]);
        }
    }

    /// Overwrites `words` with keystream.
    pub fn fill(&mut self, words: &mut [u64]) {
        self.fill_bytes(bytemuck::cast_slice_mut(words));
    }

    /// The next `count` words.
    pub fn words(&mut self, count: usize) -> Vec<u64> {
        let mut words = vec![0; count];
        self.fill(&mut words);
        words
    }

    /// XORs keystream into `bytes`.
    pub fn mask_bytes(&mut self, bytes: &mut [u8]) {
        let mut pad = [0; STRIDE_BYTES];
        for stride in bytes.chunks_mut(STRIDE_BYTES) {
            let pad = &mut pad[..stride.len()];
            self.fill_bytes(pad);
            xor(stride, pad);
        }
    }

    /// XORs keystream into `words`.
    pub fn mask(&mut self, words: &mut [u64]) {
        let mut pad = [0; STRIDE_BYTES / 8];
        for stride in words.chunks_mut(pad.len()) {
            self.fill(&mut pad[..stride.len()]);
            planes::xor(stride, &pad);
        }
    }

    fn fill_blocks(&mut self, blocks: &mut [[u8; BLOCK_BYTES]]) {
        planes::count(blocks, self.counter, self.nonce);
        self.counter += blocks.len() as u64;
        self.cipher.encrypt_blocks(Array::cast_slice_from_core_mut(blocks));
    }
}

pub(crate) fn xor(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}
