//! Shifts by secret amounts, and the bit lengths that say how far to shift.
//!
//! A *thermometer* is a number in unary: some ones from the lowest bit up, and then only zeros.

use crate::{Bits, Int};

impl Int {
    /// For a number that is not negative, bit `k` of the result says whether it is at least `2^k`.
    /// It takes one AND and one layer for each bit.
    pub fn thermometer(&self) -> Self {
        let mut bits = self.bits().to_vec();
        (1..bits.len()).rev().for_each(|i| bits[i - 1] = &bits[i - 1] | &bits[i]);
        Self::unsigned(&bits)
    }

    /// [`Int::thermometer`] in a logarithmic number of layers. A short vector takes the fewest (Sklansky, 1960), and a long one
    /// under two gates a bit (Brent and Kung, 1982).
    pub fn shallow_thermometer(&self) -> Self {
        fn by_halves(bits: &mut [Bits]) {
            if bits.len() > 1 {
                let (low, high) = bits.split_at_mut(bits.len() / 2);
                by_halves(low);
                by_halves(high);
                low.iter_mut().for_each(|bit| *bit = &*bit | &high[0]);
            }
        }
        fn by_pairs(bits: &mut [Bits]) {
            if bits.len() > 1 {
                let mut pairs = Vec::from_iter(bits.as_rchunks().1.iter().map(|[low, high]| low | high));
                by_pairs(&mut pairs);
                for (pair, place) in pairs.into_iter().zip((bits.len() % 2..).step_by(2)) {
                    if place > 0 {
                        bits[place - 1] = &bits[place - 1] | &pair;
                    }
                    bits[place] = pair;
                }
            }
        }
        let mut bits = self.bits().to_vec();
        if self.span().is_short() {
            by_halves(&mut bits)
        } else {
            by_pairs(&mut bits)
        }
        Self::unsigned(&bits)
    }

    /// [`Int::thermometer`] for the output of an adder, whose bits come one a layer. It ends about three
    /// layers after the last of them, for twice the gates.
    pub fn prompt_thermometer(&self) -> Self {
        // The sooner a group of bits is complete, the longer it may be.
        let (mut bits, mut higher_groups) = (self.bits().to_vec(), Vec::new());
        let mut rest = &mut bits[..];
        while !rest.is_empty() {
            let group;
            (rest, group) = rest.split_at_mut(rest.len().saturating_sub(1 << higher_groups.len()));
            let (own, higher) = (Self::unsigned(group).thermometer(), Bits::any(self.span(), &higher_groups));
            group.iter_mut().zip(own.bits()).for_each(|(bit, own)| *bit = own | &higher);
            higher_groups.push(own.bit(0));
        }
        Self::unsigned(&bits)
    }

    /// For a thermometer, vector `k` is `condition` where it has `k` ones, and zero elsewhere.
    pub fn readings(&self, condition: &Bits) -> Vec<Bits> {
        let never = Bits::constant(self.span(), false);
        let at_least = [std::slice::from_ref(condition), self.when(condition).bits(), &[never]].concat();
        at_least.windows(2).map(|pair| &pair[0] ^ &pair[1]).collect()
    }

    /// The number of ones in a thermometer. This is free.
    pub fn reading(thermometer: &[Bits]) -> Self {
        Self::from_fn(0..=thermometer.len() as i128, |digit| {
            // Counting up, this digit flips at every multiple of its value.
            let flips = thermometer.iter().skip((1 << digit) - 1).step_by(1 << digit);
            Bits::parity_of(thermometer[0].span(), flips.cloned())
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

    /// [`Int::bit_length`] for the output of an adder, at about one gate a bit. It finds the highest octet that is not
    /// zero, and then the highest one in that.
    pub fn prompt_bit_length(&self) -> Self {
        let marked = [&[Bits::constant(self.span(), true)], self.bits()].concat();
        let is_used = Vec::from_iter(marked.chunks(8).skip(1).map(|octet| Bits::any(self.span(), octet)));
        if is_used.is_empty() {
            return self.bit_length();
        }
        let reached = Self::unsigned(&is_used).prompt_thermometer();
        let is_highest = reached.readings(&Bits::constant(self.span(), true));
        let highest = Self::select(is_highest.iter().zip(marked.chunks(8).map(Self::unsigned)));
        let digits =
            [(&highest >> 1).bit_length().low_bits(3), Self::reading(reached.bits()).bits().to_vec()];
        Self::unsigned(&digits.concat()).assume_range(0..=self.bits().len() as i128)
    }

    /// `self * 2^amount`.
    pub fn shifted_left(&self, amount: &Self) -> Self {
        let (most, (min, max)) = (*amount.range().end(), self.range().into_inner());
        amount.digits().iter().fold(self.clone(), |value, (place, cases)| {
            let far = most.min((place * cases.len() - 1) as i128);
            Self::select(cases.iter().enumerate().map(|(digit, is)| (is, &value << (digit * place))))
                .assume_range(min.min(0) << far..=max.max(0) << far)
        })
    }

    /// `self / 2^amount`, rounded down, and then [saturated](Int::saturate) to `width` bits.
    ///
    /// Long shifts come first, and each stage keeps only the bits that can still reach the result.
    pub fn shifted_right(&self, amount: &Self, width: usize) -> Self {
        let (negative, is_signed) = (self.is_negative(), *self.range().start() < 0);
        let magnitude = width - usize::from(is_signed);
        // A negative number is shifted as its complement, so that zeros come in from the top.
        let mut value =
            Self::from_fn(0..=*self.range().end().max(&!self.range().start()), |i| self.bit(i) ^ &negative);
        let mut overflows = Bits::constant(self.span(), false);
        for (place, cases) in amount.digits().iter().rev() {
            let kept = value.bits().len().min(magnitude + place - 1);
            // What one digit loses, every smaller digit loses too.
            let (mut loses, mut end) = (Bits::constant(self.span(), false), value.bits().len());
            let shifts = cases.iter().enumerate().rev().map(|(digit, is)| {
                let start = end.min(kept + digit * place);
                (loses, end) = (&loses | Bits::any(self.span(), &value.bits()[start..end]), start);
                // Whether any ones were lost goes along as one more bit.
                let mut bits = (&value >> (digit * place)).low_bits(kept);
                bits.push(loses.clone());
                (is, Self::unsigned(&bits))
            });
            let shifted = Self::select(shifts);
            (value, overflows) = (shifted.assume_range(0..=(1 << kept) - 1), overflows | shifted.bit(kept));
        }
        let len = value.bits().len().min(magnitude);
        let range = if is_signed { -1 << len } else { 0 }..=(1 << len) - 1;
        Self::from_fn(
            range,
            |i| if i < len { (value.bit(i) | &overflows) ^ &negative } else { negative.clone() },
        )
    }

    /// The octal digits, lowest first: each one's place value, and where it has each of its values.
    /// A shift by a digit costs the traffic of a shift by a bit. Larger digits cost too many products.
    fn digits(&self) -> Vec<(usize, Vec<Bits>)> {
        let digit = |place: usize| {
            let high = self >> place.ilog2() as usize;
            let digit = high.assume_range(0..=7.min(*high.range().end()));
            (place, digit.one_hot(&Bits::constant(self.span(), true)))
        };
        (0..self.bits().len()).step_by(3).map(|bit| digit(1 << bit)).collect()
    }
}
