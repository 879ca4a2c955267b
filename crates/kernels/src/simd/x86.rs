//! The vectors of x86-64.
//!
//! Their methods are safe to call because the types are private: a kernel can only get at one
//! through the `run` function that enables its instructions.
#![expect(clippy::undocumented_unsafe_blocks, reason = "the argument above covers them all")]

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

use super::{Block, Kernel, Vector};

#[target_feature(enable = "avx512vbmi,gfni,vpclmulqdq")]
pub(super) fn run_avx512<K: Kernel>(kernel: K) -> K::Output {
    kernel.run::<Avx512>()
}

#[target_feature(enable = "avx2,vpclmulqdq")]
pub(super) fn run_avx2_wide<K: Kernel>(kernel: K) -> K::Output {
    kernel.run::<Avx2<true>>()
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub(super) fn run_avx2<K: Kernel>(kernel: K) -> K::Output {
    kernel.run::<Avx2<false>>()
}

#[derive(Clone, Copy)]
struct Avx512(__m512i);

impl Avx512 {
    /// The 128-bit products of the even lanes, and of the odd ones.
    #[inline(always)]
    fn products(self, other: Self) -> (__m512i, __m512i) {
        unsafe {
            (_mm512_clmulepi64_epi128(self.0, other.0, 0), _mm512_clmulepi64_epi128(self.0, other.0, 0x11))
        }
    }
}

/// The number of each byte of a vector.
const PLACES: [u64; 8] = {
    let (mut places, mut lane) = ([0; 8], 0);
    while lane < 8 {
        places[lane] = 0x0706_0504_0302_0100 + 0x0808_0808_0808_0808 * lane as u64;
        lane += 1;
    }
    places
};

/// GFNI's matrices for [`Vector::turned`].
const TURNS_OF_A_BYTE: [i64; 8] = {
    let (mut matrices, mut entry) = ([0; 8], 0);
    while entry < 64 {
        let (by, bit) = (entry / 8, entry % 8);
        matrices[by] |= 1 << (8 * (7 - bit) + (bit ^ by));
        entry += 1;
    }
    matrices
};

impl Vector for Avx512 {
    type Sum = __m512i;

    #[inline(always)]
    fn load(block: &Block) -> Self {
        Self(unsafe { _mm512_loadu_si512(block.as_ptr().cast()) })
    }

    #[inline(always)]
    fn prefetch(block: *const Block) {
        unsafe { _mm_prefetch(block.cast(), _MM_HINT_T1) }
    }

    #[inline(always)]
    unsafe fn stream(self, target: *mut Block) {
        unsafe { _mm512_stream_si512(target.cast(), self.0) }
    }

    #[inline(always)]
    fn fence() {
        unsafe { _mm_sfence() }
    }

    #[inline(always)]
    fn store(self) -> Block {
        unsafe { transmute(self.0) }
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        Self(unsafe { _mm512_xor_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        Self(unsafe { _mm512_and_si512(self.0, other.0) })
    }

    #[inline(always)]
    fn permuted(self, source: impl Fn(usize) -> usize) -> Self {
        let sources = Self::load(&from_fn(|lane| source(lane) as u64));
        Self(unsafe { _mm512_permutexvar_epi64(sources.0, self.0) })
    }

    #[inline(always)]
    fn turned(self, by: usize) -> Self {
        unsafe {
            let places: __m512i = transmute(PLACES);
            let mut turned = self.0;
            if by >= 8 {
                turned = _mm512_permutexvar_epi8(
                    _mm512_xor_si512(places, _mm512_set1_epi8((by / 8) as i8)),
                    turned,
                );
            }
            if !by.is_multiple_of(8) {
                turned =
                    _mm512_gf2p8affine_epi64_epi8::<0>(turned, _mm512_set1_epi64(TURNS_OF_A_BYTE[by % 8]));
            }
            Self(turned)
        }
    }

    #[inline(always)]
    fn add_and(self, a: Self, b: Self) -> Self {
        const XOR_WITH_AND: i32 = 0x78;
        Self(unsafe { _mm512_ternarylogic_epi64(self.0, a.0, b.0, XOR_WITH_AND) })
    }

    #[inline(always)]
    fn select(self, set: Self, clear: Self) -> Self {
        const SELECT: i32 = 0xCA;
        Self(unsafe { _mm512_ternarylogic_epi64(self.0, set.0, clear.0, SELECT) })
    }

    #[inline(always)]
    fn shl(self, bits: u32) -> Self {
        Self(unsafe { _mm512_sllv_epi64(self.0, _mm512_set1_epi64(bits.into())) })
    }

    #[inline(always)]
    fn shr(self, bits: u32) -> Self {
        Self(unsafe { _mm512_srlv_epi64(self.0, _mm512_set1_epi64(bits.into())) })
    }

    #[inline(always)]
    fn clmul(self, other: Self) -> [Self; 2] {
        let (even, odd) = self.products(other);
        [Self(even), Self(odd)]
    }

    #[inline(always)]
    fn low_and_high([Self(even), Self(odd)]: [Self; 2]) -> [Self; 2] {
        unsafe { [Self(_mm512_unpacklo_epi64(even, odd)), Self(_mm512_unpackhi_epi64(even, odd))] }
    }

    #[inline(always)]
    fn empty_sum() -> __m512i {
        unsafe { _mm512_setzero_si512() }
    }

    #[inline(always)]
    fn clmul_add(self, other: Self, sum: __m512i) -> __m512i {
        const XOR_OF_THREE: i32 = 0x96;
        let (even, odd) = self.products(other);
        unsafe { _mm512_ternarylogic_epi64(sum, even, odd, XOR_OF_THREE) }
    }

    #[inline(always)]
    fn total(sum: __m512i) -> u128 {
        unsafe {
            let half = _mm256_xor_si256(_mm512_castsi512_si256(sum), _mm512_extracti64x4_epi64(sum, 1));
            transmute(_mm_xor_si128(_mm256_castsi256_si128(half), _mm256_extracti128_si256(half, 1)))
        }
    }
}

/// If `WIDE`, one instruction makes two carry-less products, and otherwise one.
#[derive(Clone, Copy)]
struct Avx2<const WIDE: bool>(__m256i, __m256i);

impl<const WIDE: bool> Avx2<WIDE> {
    /// The 128-bit products of the even lanes, and of the odd ones.
    #[inline(always)]
    fn products(a: __m256i, b: __m256i) -> (__m256i, __m256i) {
        unsafe {
            if WIDE {
                return (_mm256_clmulepi64_epi128(a, b, 0), _mm256_clmulepi64_epi128(a, b, 0x11));
            }
            let (even, odd) = narrow_products(a, b);
            (_mm256_set_m128i(even[1], even[0]), _mm256_set_m128i(odd[1], odd[0]))
        }
    }

    /// The pieces of 32 bits that lie at these places in `half`.
    #[inline(always)]
    fn picked_from(self, half: __m256i) -> Self {
        unsafe { Self(_mm256_permutevar8x32_epi32(half, self.0), _mm256_permutevar8x32_epi32(half, self.1)) }
    }

    /// Two halves whose XOR is that of the four products.
    #[inline(always)]
    fn sum_of_products(a: __m256i, b: __m256i) -> __m256i {
        unsafe {
            if WIDE {
                let (even, odd) = Self::products(a, b);
                return _mm256_xor_si256(even, odd);
            }
            let (even, odd) = narrow_products(a, b);
            let sum = _mm_xor_si128(_mm_xor_si128(even[0], even[1]), _mm_xor_si128(odd[0], odd[1]));
            _mm256_zextsi128_si256(sum)
        }
    }
}

/// The 128-bit products of the even lanes, and of the odd ones, each as its low and high half.
#[inline(always)]
fn narrow_products(a: __m256i, b: __m256i) -> ([__m128i; 2], [__m128i; 2]) {
    unsafe {
        let (a_low, a_high) = (_mm256_castsi256_si128(a), _mm256_extracti128_si256(a, 1));
        let (b_low, b_high) = (_mm256_castsi256_si128(b), _mm256_extracti128_si256(b, 1));
        (
            [_mm_clmulepi64_si128(a_low, b_low, 0), _mm_clmulepi64_si128(a_high, b_high, 0)],
            [_mm_clmulepi64_si128(a_low, b_low, 0x11), _mm_clmulepi64_si128(a_high, b_high, 0x11)],
        )
    }
}

impl<const WIDE: bool> Vector for Avx2<WIDE> {
    type Sum = __m256i;

    #[inline(always)]
    fn load(block: &Block) -> Self {
        unsafe {
            Self(_mm256_loadu_si256(block.as_ptr().cast()), _mm256_loadu_si256(block[4..].as_ptr().cast()))
        }
    }

    #[inline(always)]
    fn prefetch(block: *const Block) {
        unsafe { _mm_prefetch(block.cast(), _MM_HINT_T1) }
    }

    #[inline(always)]
    unsafe fn stream(self, target: *mut Block) {
        unsafe {
            _mm256_stream_si256(target.cast(), self.0);
            _mm256_stream_si256(target.cast::<__m256i>().add(1), self.1);
        }
    }

    #[inline(always)]
    fn fence() {
        unsafe { _mm_sfence() }
    }

    #[inline(always)]
    fn store(self) -> Block {
        unsafe { transmute([self.0, self.1]) }
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        unsafe { Self(_mm256_xor_si256(self.0, other.0), _mm256_xor_si256(self.1, other.1)) }
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        unsafe { Self(_mm256_and_si256(self.0, other.0), _mm256_and_si256(self.1, other.1)) }
    }

    #[inline(always)]
    fn permuted(self, source: impl Fn(usize) -> usize) -> Self {
        let places = Self::load(&from_fn(|lane| 0x1_0000_0000 + 0x2_0000_0002 * source(lane) as u64));
        let is_upper = Self::load(&from_fn(|lane| (source(lane) as u64 / 4).wrapping_neg()));
        let (lower, upper) = (places.picked_from(self.0), places.picked_from(self.1));
        unsafe {
            Self(
                _mm256_blendv_epi8(lower.0, upper.0, is_upper.0),
                _mm256_blendv_epi8(lower.1, upper.1, is_upper.1),
            )
        }
    }

    #[inline(always)]
    fn turned_by_bytes(self, by: usize) -> Self {
        let turned = self.permuted(|lane| lane ^ (by / 16 * 2));
        let places = Self::load(&from_fn(|lane| {
            (PLACES[lane] ^ (by as u64 * 0x0101_0101_0101_0101)) & 0x0f0f_0f0f_0f0f_0f0f
        }));
        unsafe { Self(_mm256_shuffle_epi8(turned.0, places.0), _mm256_shuffle_epi8(turned.1, places.1)) }
    }

    #[inline(always)]
    fn minus(self, other: Self) -> Self {
        unsafe { Self(_mm256_sub_epi64(self.0, other.0), _mm256_sub_epi64(self.1, other.1)) }
    }

    #[inline(always)]
    fn shl(self, bits: u32) -> Self {
        unsafe {
            let bits = _mm256_set1_epi64x(bits.into());
            Self(_mm256_sllv_epi64(self.0, bits), _mm256_sllv_epi64(self.1, bits))
        }
    }

    #[inline(always)]
    fn shr(self, bits: u32) -> Self {
        unsafe {
            let bits = _mm256_set1_epi64x(bits.into());
            Self(_mm256_srlv_epi64(self.0, bits), _mm256_srlv_epi64(self.1, bits))
        }
    }

    #[inline(always)]
    fn clmul(self, other: Self) -> [Self; 2] {
        let (first, second) = (Self::products(self.0, other.0), Self::products(self.1, other.1));
        [Self(first.0, second.0), Self(first.1, second.1)]
    }

    #[inline(always)]
    fn low_and_high([even, odd]: [Self; 2]) -> [Self; 2] {
        unsafe {
            [
                Self(_mm256_unpacklo_epi64(even.0, odd.0), _mm256_unpacklo_epi64(even.1, odd.1)),
                Self(_mm256_unpackhi_epi64(even.0, odd.0), _mm256_unpackhi_epi64(even.1, odd.1)),
            ]
        }
    }

    #[inline(always)]
    fn empty_sum() -> __m256i {
        unsafe { _mm256_setzero_si256() }
    }

    #[inline(always)]
    fn clmul_add(self, other: Self, sum: __m256i) -> __m256i {
        let (first, second) =
            (Self::sum_of_products(self.0, other.0), Self::sum_of_products(self.1, other.1));
        unsafe { _mm256_xor_si256(sum, _mm256_xor_si256(first, second)) }
    }

    #[inline(always)]
    fn total(sum: __m256i) -> u128 {
        unsafe { transmute(_mm_xor_si128(_mm256_castsi256_si128(sum), _mm256_extracti128_si256(sum, 1))) }
    }
}
