//! Shares of elements of GF(2⁶³).
//!
//! That field contains GF(8). So a combination of shared bits with public factors is a Shamir sharing over it, at the same
//! points, and a share is one word.

use gridlock_circuit::Column;
use gridlock_kernels::gf63::{GF8_BASIS, add_scaled, dot, element, mul};
use gridlock_sharing::Gf8;

use crate::committee::planes;
use crate::party::Party;
use crate::{Fault, PLANES, Topic};

/// Shares of the elements that some shared words stand for.
fn from_bits(shares: [&[u64]; PLANES]) -> Vec<u64> {
    let mut elements = vec![0; shares[0].len()];
    for (plane, unit) in shares.into_iter().zip(GF8_BASIS) {
        add_scaled(&mut elements, unit, &Vec::from_iter(plane.iter().map(|&word| element(word))));
    }
    elements
}

/// Shares of uniform elements that nobody knows.
pub(crate) fn random(party: &mut Party, count: usize) -> Vec<u64> {
    from_bits(planes(&party.prss_share(count)))
}

/// [Reshares](Party::reshare) elements of which these are my XOR shares.
pub(crate) fn reshare(party: &mut Party, topic: Topic, xor_shares: Vec<u64>) -> Result<Vec<u64>, Fault> {
    Ok(from_bits(planes(&party.reshare(topic, xor_shares)?)))
}

/// The same for sums of products of two shares, which lie on polynomials of degree 4.
pub(crate) fn reshare_products(party: &mut Party, topic: Topic, products: &[u64]) -> Result<Vec<u64>, Fault> {
    let mut xor_shares = vec![0; products.len()];
    add_scaled(&mut xor_shares, embed(party.lagrange().among_all()), products);
    reshare(party, topic, xor_shares)
}

/// So many public elements from one coin.
pub(crate) fn toss(party: &mut Party, topic: Topic, count: usize) -> Result<Vec<u64>, Fault> {
    Ok(party.toss(topic, count)?.into_iter().map(element).collect())
}

/// Shares of elements as shares over GF(8), which can be opened. The first plane of what is opened holds the elements.
///
/// The planes of `s` are `s`, `t²·s` and `t·s`. That map is linear over GF(8): it takes `t·s` to `t` times those planes.
pub(crate) fn to_planes(shares: &[u64]) -> Column {
    let [one, t, square] = GF8_BASIS;
    let words = [one, square, t].into_iter().flat_map(|factor| shares.iter().map(move |&it| mul(factor, it)));
    Column::from_words(PLANES, 64 * shares.len(), words.collect())
}

/// The same element in the larger field.
pub(crate) fn embed(small: Gf8) -> u64 {
    dot(&GF8_BASIS, &[0, 1, 2].map(|plane| small.bit(plane).into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::committee::add_plane;

    #[test]
    fn planes_keep_the_structure_of_gf8() {
        let share = element(0x0123_4567_89ab_cdef);
        for factor in (0..8).map(Gf8::new) {
            let mut scaled = Column::zeros(PLANES, 64);
            for plane in 0..PLANES {
                add_plane(scaled.plane_mut(plane), plane, factor, planes(&to_planes(&[share])));
            }
            assert_eq!(scaled, to_planes(&[mul(embed(factor), share)]));
            assert_eq!(from_bits(planes(&scaled)), [mul(embed(factor), share)]);
        }
    }
}
