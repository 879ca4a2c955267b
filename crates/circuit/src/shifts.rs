//! Shifts by secret amounts, and the bit lengths that say how far to shift.

use crate::{Bits, Int};

impl Int {
    /// For a number that is not negative, bit `k` of the result says whether it is at least `2^k`.
    /// It takes one AND and one layer for each bit.
    pub fn thermometer(&self) -> Self {
        let mut bits = self.bits().to_vec();
        (1..bits.len()).rev().for_each(|i| bits[i - 1] = &bits[i - 1] | &bits[i]);
        Self::unsigned(&bits)
    }

    /// [`Int::thermometer`] in a logarithmic number of layers, for about twice the gates.
    pub fn shallow_thermometer(&self) -> Self {
        fn smear(bits: &mut [Bits]) {
            if bits.len() > 1 {
                let (low, high) = bits.split_at_mut(bits.len() / 2);
                smear(low);
                smear(high);
                low.iter_mut().for_each(|bit| *bit = &*bit | &high[0]);
            }
        }
        let mut bits = self.bits().to_vec();
        smear(&mut bits);
        Self::unsigned(&bits)
    }

    /// The number of ones in a thermometer: bits of which none is set after one is clear. This is free.
    pub fn reading(thermometer: &[Bits]) -> Self {
        Self::from_fn(0..=thermometer.len() as i128, |digit| {
            // Counting up, this digit flips at every multiple of its value.
            let flips = thermometer.iter().skip((1 << digit) - 1).step_by(1 << digit);
            flips.fold(Bits::constant(thermometer[0].span(), false), |parity, flip| parity ^ flip)
        })
    }

    /// For a number that is not negative, vector `k` is `condition` where it is `k`, and zero elsewhere.
    pub fn one_hot(&self, condition: &Bits) -> Vec<Bits> {
        let most = *self.range().end() as usize;
        let refine = |cases: Vec<Bits>, (i, bit): (usize, &Bits)| {
            let halves = cases.into_iter().enumerate().flat_map(|(prefix, case)| {
                let high = ((2 * prefix + 1) << i <= most).then(|| &case & bit);
                [Some(high.as_ref().map_or(case.clone(), |high| &case ^ high)), high]
            });
            halves.flatten().collect()
        };
        self.bits().iter().enumerate().rfold(vec![condition.clone()], refine)
    }

    /// The number of bits in a number that is not negative.
    pub fn bit_length(&self) -> Self {
        Self::reading(self.shallow_thermometer().bits())
    }

    /// `self * 2^amount`.
    pub fn shifted_left(&self, amount: &Self) -> Self {
        let (most, (min, max)) = (*amount.range().end(), self.range().into_inner());
        let stage = |value: Self, (j, bit): (usize, &Bits)| {
            let far = most.min((2 << j) - 1);
            Self::choose(bit, &(&value << (1 << j)), &value).within(min.min(0) << far..=max.max(0) << far)
        };
        amount.bits().iter().enumerate().fold(self.clone(), stage)
    }

    /// `self / 2^amount`, rounded down, and then [saturated](Int::saturate) to `width` bits.
    ///
    /// Long shifts come first, and each stage keeps only the bits that can still reach the result.
    pub fn shifted_right(&self, amount: &Self, width: usize) -> Self {
        let (negative, is_signed) = (self.is_negative(), *self.range().start() < 0);
        let magnitude = width - usize::from(is_signed);
        // A negative number is shifted as its complement, so that zeros come in from the top.
        let mut bits: Vec<Bits> = self.bits().iter().map(|bit| bit ^ &negative).collect();
        let mut lost = bits.split_off(bits.len().min(magnitude + (1 << amount.bits().len()) - 1));
        let zero = Bits::constant(self.span(), false);
        for (j, shift) in amount.bits().iter().enumerate().rev() {
            let kept = bits.len().min(magnitude + (1 << j) - 1);
            lost.push(Bits::any(self.span(), &bits[kept..]) & !shift);
            bits =
                (0..kept).map(|i| shift.choose(bits.get(i + (1 << j)).unwrap_or(&zero), &bits[i])).collect();
        }
        let overflows = Bits::any(self.span(), &lost);
        let range = if is_signed { -1 << bits.len() } else { 0 }..=(1 << bits.len()) - 1;
        Self::from_fn(range, |i| bits.get(i).map_or(negative.clone(), |bit| (bit | &overflows) ^ &negative))
    }
}
