//! The smallest binary field with a point for each of seven servers and one for the secret.

use std::ops::{Add, Mul};

/// An element of GF(2)\[t\] / (t³ + t + 1). Bit `m` is the coefficient of tᵐ, and lies in plane `m`.
///
/// Only public constants have this type. Shares are kept as bit-planes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gf8(u8);

impl Gf8 {
    /// The point at which a polynomial holds its secret.
    pub const ZERO: Self = Self(0);
    /// The multiplicative unit.
    pub const ONE: Self = Self(1);
    /// 1, t and t²: what a set bit in each plane stands for.
    pub const BASIS: [Self; 3] = [Self(1), Self(2), Self(4)];

    /// The element with the three low bits of `bits` as coefficients.
    pub const fn new(bits: u8) -> Self {
        Self(bits & 7)
    }

    /// The coefficient of `t^plane`.
    pub fn bit(self, plane: usize) -> bool {
        self.0 >> plane & 1 == 1
    }

    /// The multiplicative inverse, or zero for zero.
    pub fn inverse(self) -> Self {
        Self([0, 1, 5, 6, 7, 2, 3, 4][usize::from(self.0)])
    }

    /// The value at `at` of the lowest-degree polynomial that is one at `one` and zero at `roots`.
    pub fn lagrange(one: Self, roots: impl IntoIterator<Item = Self>, at: Self) -> Self {
        roots.into_iter().fold(Self::ONE, |value, root| value * (at + root) * (one + root).inverse())
    }
}

impl Add for Gf8 {
    type Output = Self;

    #[expect(clippy::suspicious_arithmetic_impl, reason = "addition in characteristic 2")]
    fn add(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl Mul for Gf8 {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let product = (0..3).fold(0, |sum, m| sum ^ (self.0 * (other.0 & 1 << m)));
        let overflow = product >> 3;
        Self::new(product ^ overflow ^ overflow << 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_a_field() {
        let all = || (0..8).map(Gf8::new);
        for a in all() {
            assert_eq!(a * a.inverse(), Gf8::new(u8::from(a != Gf8::ZERO)));
            for (b, c) in all().flat_map(|b| all().map(move |c| (b, c))) {
                assert_eq!(a * b, b * a);
                assert_eq!(a * (b * c), (a * b) * c);
                assert_eq!(a * (b + c), a * b + a * c);
            }
        }
    }
}
