//! Turns keystreams into shares and masks without leaving the L1 cache.

use gridlock_kernels::planes::{combine, xor};
use gridlock_sharing::{Gf8, Prg};

use crate::PLANES;

/// Keystreams are drawn this much at a time.
pub(crate) const STRIDE_WORDS: usize = 512;
/// A member is in six of the ten trios.
const MY_TRIOS: usize = 6;

/// Room for a stride of each keystream. It is aligned so that no vector straddles two cache lines.
#[repr(align(64))]
pub(crate) struct Mixer([[u64; STRIDE_WORDS]; MY_TRIOS]);

impl Mixer {
    pub fn new() -> Self {
        Self([[0; STRIDE_WORDS]; MY_TRIOS])
    }

    /// Overwrites `shares` with the sum of the keystream of each of my trios, times my weight in it.
    pub fn fill<'a>(
        &mut self,
        mut shares: [&mut [u64]; PLANES],
        mut trios: impl Iterator<Item = (&'a mut Prg, Gf8)>,
    ) {
        let mut trios: [_; MY_TRIOS] =
            std::array::from_fn(|_| trios.next().expect("one for each of my trios"));
        let bits =
            |weight: Gf8| (0..PLANES).fold(0, |bits, plane| bits | u8::from(weight.bit(plane)) << plane);
        let (len, weights) = (shares[0].len(), trios.each_ref().map(|&(_, weight)| bits(weight)));
        for start in (0..len).step_by(STRIDE_WORDS) {
            let words = STRIDE_WORDS.min(len - start);
            trios.iter_mut().zip(&mut self.0).for_each(|((prg, _), pad)| prg.fill(&mut pad[..words]));
            let stride = shares.each_mut().map(|plane| &mut plane[start..][..words]);
            combine(stride, weights, self.0.each_ref().map(|pad| &pad[..words]));
        }
    }

    /// XORs keystream into a stride or less.
    pub fn mask(&mut self, words: &mut [u64], prg: &mut Prg) {
        let pad = &mut self.0[0][..words.len()];
        prg.fill(pad);
        xor(words, pad);
    }
}
