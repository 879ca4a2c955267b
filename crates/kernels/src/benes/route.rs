//! Sets the swaps of a network, from the outside in, by the looping algorithm (Waksman, 1968).
//!
//! The outer stages of a block send each bit through the subnetwork of its lower or its upper half. Two bits that
//! enter by one swap must take different halves, and so must two that leave by one. These demands form loops.

#[cfg(target_arch = "x86_64")]
mod small;

use super::{INNER_STAGES, Line, Network, VECTOR_BITS};
use crate::simd::{Block, Kernel, LANES, Level, Vector};

/// The destination of each bit, whose number is a power of two, and the level that this runs at.
#[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only AVX-512 has a way of its own"))]
pub(super) struct Route(pub Vec<u16>, pub Level);

const LOWER: u8 = 0;
const UPPER: u8 = 1;
const UNDECIDED: u8 = 2;

impl Kernel for Route {
    type Output = Network;

    #[inline(always)]
    fn run<V: Vector>(self) -> Network {
        let (len, to) = (self.0.len(), self.0);
        let mut network = Network { vectors: len / VECTOR_BITS, swaps: Vec::new() };
        let (vectors, sweeps) = (network.vectors, network.sweeps());
        network.swaps = vec![Line::default(); (4 * sweeps + INNER_STAGES) * vectors / 2];
        let (way_in, rest) = network.swaps.split_at_mut(sweeps * vectors);
        let (inner, way_out) = rest.split_at_mut(INNER_STAGES * vectors / 2);
        let (inner, middle) = (inner.as_chunks_mut().0, INNER_STAGES / 2);
        let mut blocks = Blocks { to, from: vec![0; len], entering: vec![0; len], leaving: vec![0; len] };
        #[cfg(target_arch = "x86_64")]
        let mut small = None;
        for level in (0..len.ilog2() as usize).rev() {
            let gap = 1 << level;
            match gap {
                #[cfg(target_arch = "x86_64")]
                _ if gap < small::BITS && self.1 == Level::Avx512 => {
                    let small = small.get_or_insert_with(|| small::SmallBlocks::new(&blocks.to));
                    // SAFETY: that level has the instructions.
                    unsafe { small.halve(gap, &mut blocks.entering, &mut blocks.leaving) }
                }
                1 => blocks.leaving.iter_mut().zip(&blocks.to).for_each(|(half, &to)| *half = to as u8 & 1),
                // Short loops are unrolled if their length is known.
                2 => blocks.halve(2),
                4 => blocks.halve(4),
                8 => blocks.halve(8),
                16 => blocks.halve(16),
                _ => blocks.halve(gap),
            }
            if gap <= VECTOR_BITS {
                pack_inner::<V>(inner, middle - level, &blocks.entering, gap);
                // The middle stage is both, and has the settings for leaving.
                pack_inner::<V>(inner, middle + level, &blocks.leaving, gap);
            } else {
                let stage = len.ilog2() as usize - 1 - level;
                let [there, back] =
                    [stage / 2, sweeps - 1 - stage / 2].map(|it| it * vectors..(it + 1) * vectors);
                pack_outer(&mut way_in[there], stage.is_multiple_of(2), &blocks.entering, gap / VECTOR_BITS);
                pack_outer(&mut way_out[back], stage.is_multiple_of(2), &blocks.leaving, gap / VECTOR_BITS);
            }
        }
        network
    }
}

/// All subnetworks of one size, end to end.
struct Blocks {
    /// Where each bit goes. Only the place within its block counts.
    to: Vec<u16>,
    /// The inverse, for one block at a time.
    from: Vec<u16>,
    /// The half taken by the bit that enters at each place, and by the one that leaves there.
    entering: Vec<u8>,
    leaving: Vec<u8>,
}

impl Blocks {
    /// Sets the outer stages of every block of `2 * gap` bits.
    #[inline(always)]
    fn halve(&mut self, gap: usize) {
        let (len, last) = (2 * gap, 2 * gap - 1);
        let halves = self.entering.chunks_exact_mut(len).zip(self.leaving.chunks_exact_mut(len));
        for (to, (entering, leaving)) in self.to.chunks_exact_mut(len).zip(halves) {
            // In these, an index that is masked with `last` needs no check.
            let (to, from, entering) = (&mut to[..=last], &mut self.from[..=last], &mut entering[..=last]);
            for (bit, &to) in to.iter().enumerate() {
                from[usize::from(to) & last] = bit as u16;
            }
            let leaves_with = |bit: usize| usize::from(from[(usize::from(to[bit & last]) ^ gap) & last]);

            entering.fill(UNDECIDED);
            let (mut start, mut pairs_left) = (0, gap);
            while pairs_left > 0 {
                while entering[start & last] != UNDECIDED {
                    start += 1;
                }
                let mut send_low = |bit: usize| {
                    (entering[bit & last], entering[(bit ^ gap) & last]) = (LOWER, UPPER);
                    pairs_left -= 1;
                };
                // The loop is followed both ways at once, since each step waits for the one before.
                let (mut low, mut high) = (start, start ^ gap);
                send_low(low);
                loop {
                    let (next_high, next_low) = (leaves_with(low), leaves_with(high));
                    if next_high == high {
                        break;
                    }
                    (low, high) = (next_high ^ gap, next_low ^ gap);
                    send_low(low);
                    if low == next_low {
                        break;
                    }
                    send_low(next_low);
                }
            }

            for (leaving, &from) in leaving[..gap].iter_mut().zip(&*from) {
                *leaving = entering[usize::from(from) & last];
            }
            let (lower, upper) = to.split_at_mut(gap);
            for ((lower, upper), &half) in lower.iter_mut().zip(upper).zip(&*entering) {
                let difference = (*lower ^ *upper) & u16::from(half).wrapping_neg();
                *lower ^= difference;
                *upper ^= difference;
            }
        }
    }
}

/// Sets one stage of a sweep to swap the pairs whose lower place has [`UPPER`]. Its `gap` is in vectors.
#[inline(always)]
fn pack_outer(sweep: &mut [Line], is_wider: bool, halves: &[u8], gap: usize) {
    let (narrow, other, first_line) = if is_wider { (gap / 2, gap / 2, 0) } else { (gap, 2 * gap, 2) };
    for (four, swaps) in sweep.as_chunks_mut::<4>().0.iter_mut().enumerate() {
        let first = four + 3 * (four & !(narrow - 1));
        swaps[first_line] = Line(block(halves, first));
        swaps[first_line + 1] = Line(block(halves, first + other));
    }
}

/// The same for an inner stage, whose `gap` is in bits. Its settings are those of the bits that are then in the first vector.
#[inline(always)]
fn pack_inner<V: Vector>(inner: &mut [[Line; INNER_STAGES]], stage: usize, halves: &[u8], gap: usize) {
    let where_bits = |is_set: &dyn Fn(usize) -> bool| -> Block {
        std::array::from_fn(|lane| {
            (0..64).fold(0, |word, bit| word | u64::from(is_set(64 * lane + bit)) << bit)
        })
    };
    let is_odd = V::load(&where_bits(&|place| place.count_ones() % 2 == 1));
    let is_lower = V::load(&where_bits(&|place| place & gap == 0));
    for (pair, swaps) in inner.iter_mut().enumerate() {
        let [first, second] = [V::load(&block(halves, 2 * pair)), V::load(&block(halves, 2 * pair + 1))];
        swaps[stage].0 = match gap {
            VECTOR_BITS => first.xor(is_odd),
            _ => is_lower.select(is_odd.select(second, first), is_odd.select(first, second).turned(gap)),
        }
        .store();
    }
}

/// The lowest bits of a vector's worth of bytes.
#[inline(always)]
fn block(halves: &[u8], index: usize) -> Block {
    std::array::from_fn(|lane| word(halves, LANES * index + lane))
}

/// The lowest bits of 64 bytes.
#[inline(always)]
fn word(halves: &[u8], index: usize) -> u64 {
    let eights = halves.as_chunks::<64>().0[index].as_chunks().0;
    // The product has the lowest bit of each byte in its highest byte.
    let byte = |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    u64::from_le_bytes(std::array::from_fn(|i| byte(eights[i])))
}
