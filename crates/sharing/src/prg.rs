//! The keystream behind every mask: AES-128 in counter mode.

use aes::Aes128Enc;
use aes::cipher::{Array, BlockCipherEncrypt, KeyInit};
#[cfg(target_arch = "x86_64")]
use gridlock_kernels::keystream::RoundKeys;
use gridlock_kernels::planes;

const BLOCK_BYTES: usize = 16;
/// How much keystream is made at a time when it cannot be written in place. It fits the L1 cache.
pub(crate) const STRIDE_BYTES: usize = 4096;

/// A keystream that only moves forward. It is not `Clone`, so no part of it is handed out twice.
///
/// Every draw starts on a fresh AES block, so holders of one stream must draw the same lengths,
/// or multiples of 16 bytes.
pub struct Prg {
    cipher: Cipher,
    /// Secret, so that an attack on many keys at once gains nothing from their number.
    nonce: u64,
    counter: u64,
}

enum Cipher {
    #[cfg(target_arch = "x86_64")]
    Wide(RoundKeys),
    Library(Box<Aes128Enc>),
}

impl Cipher {
    fn fastest(key: &[u8; 16]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(keys) = RoundKeys::new(key) {
            return Self::Wide(keys);
        }
        Self::of_library(key)
    }

    fn of_library(key: &[u8; 16]) -> Self {
        Self::Library(Box::new(Aes128Enc::new(key.into())))
    }
}

impl Prg {
    /// The stream of a uniform key. Secret streams come from [`Seed::prg`](crate::Seed::prg).
    pub fn new(key: &[u8; 32]) -> Self {
        let cipher = Cipher::fastest(key.first_chunk().expect("half of it"));
        Self { cipher, nonce: u64::from_le_bytes(std::array::from_fn(|i| key[16 + i])), counter: 0 }
    }

    /// Passes over `blocks` blocks of 16 bytes.
    pub fn skip_blocks(&mut self, blocks: u64) {
        self.counter += blocks;
    }

    /// Overwrites `bytes` with keystream.
    pub fn fill_bytes(&mut self, bytes: &mut [u8]) {
        let first = self.draw(bytes.len());
        match &self.cipher {
            #[cfg(target_arch = "x86_64")]
            Cipher::Wide(keys) => keys.fill(first, bytes),
            Cipher::Library(cipher) => fill_by_library(cipher, first, bytes),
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
        self.mask_each(words.len(), [words]);
    }

    /// XORs the next so many `words` into the start of each of up to three targets.
    #[inline]
    pub fn mask_each<'a>(&mut self, words: usize, targets: impl IntoIterator<Item = &'a mut [u64]>) {
        let first = self.draw(8 * words);
        match &self.cipher {
            #[cfg(target_arch = "x86_64")]
            Cipher::Wide(keys) => keys.add(first, words, targets),
            Cipher::Library(cipher) => {
                let mut targets = targets.into_iter().map(|target| &mut target[..words]);
                mask_by_library(cipher, first, words, std::array::from_fn(|_| targets.next()));
            }
        }
    }

    /// Takes the blocks for so many bytes, and returns the first.
    fn draw(&mut self, bytes: usize) -> [u64; 2] {
        let first = [self.counter, self.nonce];
        self.counter += bytes.div_ceil(BLOCK_BYTES) as u64;
        first
    }
}

fn fill_by_library(cipher: &Aes128Enc, [mut counter, nonce]: [u64; 2], bytes: &mut [u8]) {
    let mut fill = |blocks: &mut [[u8; BLOCK_BYTES]]| {
        planes::count(blocks, counter, nonce);
        counter += blocks.len() as u64;
        cipher.encrypt_blocks(Array::cast_slice_from_core_mut(blocks));
    };
    let (blocks, tail) = bytes.as_chunks_mut::<BLOCK_BYTES>();
    blocks.chunks_mut(STRIDE_BYTES / BLOCK_BYTES).for_each(&mut fill);
    if !tail.is_empty() {
        let mut last = [[0; BLOCK_BYTES]];
        fill(&mut last);
        tail.copy_from_slice(&last[0][..tail.len()]);
    }
}

fn mask_by_library(
    cipher: &Aes128Enc,
    [counter, nonce]: [u64; 2],
    words: usize,
    mut targets: [Option<&mut [u64]>; 3],
) {
    let mut pad = [0; STRIDE_BYTES / 8];
    for start in (0..words).step_by(pad.len()) {
        let pad = &mut pad[..(STRIDE_BYTES / 8).min(words - start)];
        fill_by_library(cipher, [counter + start as u64 / 2, nonce], bytemuck::cast_slice_mut(pad));
        targets.iter_mut().flatten().for_each(|target| planes::xor(&mut target[start..], pad));
    }
}

pub(crate) fn xor(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_of_drawing_gives_the_library_s_stream() {
        let key = std::array::from_fn(|i| 7 * i as u8);
        let of_library = || Prg { cipher: Cipher::of_library(key.first_chunk().unwrap()), ..Prg::new(&key) };
        for mut prg in [Prg::new(&key), of_library()] {
            let mut model = of_library();
            for len in (0..70).chain([255, 256, 257, 1031]) {
                let [mut bytes, mut expected] = [(); 2].map(|()| vec![9; len + 1]);
                prg.fill_bytes(&mut bytes[..len]);
                model.fill_bytes(&mut expected[..len]);
                assert_eq!(bytes, expected);

                let mut targets = vec![vec![9; len + 1]; len % 4];
                prg.mask_each(len, targets.iter_mut().map(Vec::as_mut_slice));
                let expected = Vec::from_iter(model.words(len).into_iter().chain([0]).map(|word| word ^ 9));
                assert!(targets.iter().all(|target| *target == expected));
            }
        }
    }
}
