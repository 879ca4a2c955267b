//! Sets the swaps of a network, from the outside in, by the looping algorithm (Waksman, 1968).
//!
//! The outer stages of a block send each bit through the subnetwork of its lower or its upper half. Two bits that
//! enter by one swap must take different halves, and so must two that leave by one. These demands form loops.

use super::{INNER_LEVELS, INNER_STAGES, Network, deal};
use crate::simd::{Block, Kernel, LANES, Vector};

/// The destination of each bit. Their number is a power of two.
pub(super) struct Route(pub Vec<u16>);

const LOWER: u8 = 0;
const UPPER: u8 = 1;
const UNDECIDED: u8 = 2;

impl Kernel for Route {
    type Output = Network;

    #[inline(always)]
    fn run<V: Vector>(self) -> Network {
        let (len, to) = (self.0.len(), self.0);
        let (levels, pairs) = (len.ilog2() as usize, len / (128 * LANES));
        let mut outer = vec![0; (levels - INNER_LEVELS) * len / 64];
        let mut inner = vec![[[0; LANES]; INNER_STAGES]; pairs];
        let mut stages = outer.chunks_exact_mut(len / 128);
        let mut blocks = Blocks { to, from: vec![0; len], entering: vec![0; len], leaving: vec![0; len] };
        for level in (1..levels).rev() {
            let gap = 1 << level;
            match gap {
                // Short loops are unrolled if their length is known.
                2 => blocks.halve(2),
                4 => blocks.halve(4),
                8 => blocks.halve(8),
                16 => blocks.halve(16),
                _ => blocks.halve(gap),
            }
            if level < INNER_LEVELS {
                pack_inner::<V>(&mut inner, INNER_LEVELS - 1 - level, &blocks.entering);
                pack_inner::<V>(&mut inner, INNER_LEVELS - 1 + level, &blocks.leaving);
            } else {
                pack_outer(stages.next().expect("a stage for each gap"), &blocks.entering, gap);
                pack_outer(stages.next_back().expect("and another"), &blocks.leaving, gap);
            }
        }
        let is_odd = Vec::from_iter(blocks.to.iter().map(|&to| to as u8 & 1));
        pack_inner::<V>(&mut inner, INNER_LEVELS - 1, &is_odd);
        Network { outer, inner }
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

/// Sets a stage to swap the pairs whose lower place has [`UPPER`].
#[inline(always)]
fn pack_outer(swaps: &mut [u64], halves: &[u8], gap: usize) {
    for (index, swaps) in swaps.iter_mut().enumerate() {
        *swaps = word(halves, index + (index & !(gap / 64 - 1)));
    }
}

/// The same for an inner stage. Its settings are dealt as the bits will have been.
#[inline(always)]
fn pack_inner<V: Vector>(inner: &mut [[Block; INNER_STAGES]], stage: usize, halves: &[u8]) {
    let pairs = inner.len();
    for (index, swaps) in inner.iter_mut().enumerate() {
        let block = |index: usize| std::array::from_fn(|lane| word(halves, LANES * index + lane));
        let mut pair = [V::load(&block(index)), V::load(&block(pairs + index))];
        for earlier in 0..=stage.min(INNER_STAGES - 1 - stage) {
            pair = deal(pair, earlier);
        }
        swaps[stage] = pair[0].store();
    }
}

/// The lowest bits of 64 bytes.
#[inline(always)]
fn word(halves: &[u8], index: usize) -> u64 {
    let eights = halves.as_chunks::<64>().0[index].as_chunks().0;
    // The product has the lowest bit of each byte in its highest byte.
    let byte = |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    u64::from_le_bytes(std::array::from_fn(|i| byte(eights[i])))
}
