//! Sets the stages of blocks that fit one AVX-512 vector of bytes, without a branch.
//!
//! Their loops are short, so following them one by one mostly mispredicts where they end. Here each bit finds the least
//! of its loop by pointer jumping instead (Nassimi and Sahni, 1982).

use std::arch::x86_64::*;
use std::mem::transmute;

/// The most bits in a block.
pub const BITS: usize = 64;

type Bytes = [u8; BITS];

/// For each vector, where each bit goes within it, and the inverse.
pub struct SmallBlocks(Vec<[Bytes; 2]>);

impl SmallBlocks {
    pub fn new(to: &[u16]) -> Self {
        let both_ways = |to: &[u16; BITS]| {
            let (to, mut from) = (to.map(|to| to as u8 % BITS as u8), [0; BITS]);
            (0..).zip(to).for_each(|(bit, to)| from[usize::from(to) % BITS] = bit);
            [to, from]
        };
        Self(to.as_chunks().0.iter().map(both_ways).collect())
    }

    /// Sets the outer stages of every block of `2 * gap` bits, as [`Blocks::halve`](super::Blocks::halve) does.
    #[target_feature(enable = "avx512vbmi")]
    pub fn halve(&mut self, gap: usize, entering: &mut [u8], leaving: &mut [u8]) {
        let (places, one) = (load(&std::array::from_fn(|place| place as u8)), _mm512_set1_epi8(1));
        let (at, xor, and) = (_mm512_permutexvar_epi8, _mm512_xor_si512, _mm512_and_si512);
        let upper = _mm512_set1_epi8(gap as i8);
        let lower_places = _mm512_andnot_si512(upper, places);
        // Two bits that enter by one swap lie in two loops, which are mirror images. So of their least names, one is odd.
        let names =
            load(&std::array::from_fn(|place| (2 * (place & !gap) + usize::from(place & gap != 0)) as u8));
        let within = |halves| {
            _mm512_mask_mov_epi8(lower_places, _mm512_test_epi8_mask(halves, one), xor(lower_places, upper))
        };
        let halves = entering.as_chunks_mut().0.iter_mut().zip(leaving.as_chunks_mut().0);
        for (both_ways, (entering, leaving)) in self.0.iter_mut().zip(halves) {
            let [to, from] = [load(&both_ways[0]), load(&both_ways[1])];
            let (mut next, mut least) = (xor(at(xor(to, upper), from), upper), names);
            for _ in 0..gap.ilog2() {
                (least, next) = (_mm512_min_epu8(least, at(next, least)), at(next, next));
            }
            let (enters_by, leaves_by) = (and(least, one), and(at(from, least), one));
            let (entered, left) = (within(enters_by), within(leaves_by));
            *both_ways = [store(at(at(entered, to), left)), store(at(at(left, from), entered))];
            (*entering, *leaving) = (store(enters_by), store(leaves_by));
        }
    }
}

#[inline(always)]
fn load(bytes: &Bytes) -> __m512i {
    // SAFETY: both are 64 plain bytes.
    unsafe { transmute(*bytes) }
}

#[inline(always)]
fn store(vector: __m512i) -> Bytes {
    // SAFETY: both are 64 plain bytes.
    unsafe { transmute(vector) }
}
