//! Public randomness that a computation can repeat.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::evaluated::cut;
use crate::{Bits, Column, Fabric, Int, Span};

/// Public coins, expanded from a seed. A step that is done again, on any backend, draws the same ones.
///
/// As text, the seed is a hexadecimal number of up to 64 digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coins {
    /// All coins follow from it.
    pub seed: [u8; 32],
}

impl Coins {
    /// A uniform number of `width` bits for each position. Draws that differ in `purpose` or in `number`
    /// are independent. The numbers are public, so an AND with one of their bits is free.
    pub fn draw(&self, purpose: &str, number: usize, span: &Span, width: usize) -> Int {
        let mut hasher = blake3::Hasher::new_keyed(&self.seed);
        let mut stream =
            hasher.update(&(number as u64).to_le_bytes()).update(purpose.as_bytes()).finalize_xof();
        let mut bytes = vec![0; span.len().div_ceil(8)];
        Int::from_fn(0..=(1 << width) - 1, |_| {
            stream.fill(&mut bytes);
            Bits::known(span, true, cut(&Fabric::default(), &Column::from_bytes(&bytes), span))
        })
    }
}

impl fmt::Display for Coins {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.seed))
    }
}

/// The text is not a seed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a seed has 1 to 64 hexadecimal digits")]
pub struct BadSeed;

impl FromStr for Coins {
    type Err = BadSeed;

    fn from_str(text: &str) -> Result<Self, BadSeed> {
        let mut seed = [0; 32];
        match hex::decode_to_slice(format!("{text:0>64}"), &mut seed) {
            Ok(()) if !text.is_empty() => Ok(Self { seed }),
            _ => Err(BadSeed),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Clear, Leak, Opener};

    fn columns(seed: &str, purpose: &str, number: usize, lanes: usize) -> Vec<Vec<bool>> {
        let mut backend = Clear::new(lanes);
        let mut opener = Opener::new(&mut backend).unwrap();
        let drawn = seed.parse::<Coins>().unwrap().draw(purpose, number, &Span::even(lanes, 301), 3);
        drawn.bits().iter().map(|bits| opener.open(bits, Leak::Optimality).unwrap()).collect()
    }

    #[test]
    fn a_draw_depends_on_seed_purpose_and_number_but_not_on_the_lanes() {
        let draws = [("1", "a", 0), ("2", "a", 0), ("1", "b", 0), ("1", "a", 1)];
        let all = draws.iter().flat_map(|&(seed, purpose, number)| columns(seed, purpose, number, 1));
        assert_eq!(all.collect::<BTreeSet<_>>().len(), 3 * draws.len());
        assert_eq!(columns("1", "a", 0, 1), columns("01", "a", 0, 7));
    }

    #[test]
    fn a_seed_is_read_as_it_is_written() {
        let coins = Coins { seed: std::array::from_fn(|i| 7 * i as u8) };
        assert_eq!(coins.to_string().parse(), Ok(coins));
        for text in ["", "0x1", "g", &"1".repeat(65)] {
            assert_eq!(text.parse::<Coins>(), Err(BadSeed));
        }
    }
}
