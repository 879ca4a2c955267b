//! Fresh randomness for one pass, in a form that all cores can draw from at once.

use gridlock_circuit::Column;
use gridlock_sharing::{Gf8, Prg, Seed};
use rayon::prelude::*;

use super::matrix::{CHUNK_ROWS, CHUNK_WORDS, TASK_PLANES};
use crate::committee::{PartyIndex, Trio, add_keystream, planes_mut};
use crate::party::Party;
use crate::{Committee, PLANES};

/// A seed for each pair and each trio that I am in. No stream of it may be used twice.
pub struct Masks {
    pairs: [Option<Seed>; Committee::SIZE],
    /// With my weight in each trio.
    trios: Vec<(Seed, Gf8)>,
}

impl Masks {
    /// All five members must call this, whether or not they need the result.
    pub fn draw(party: &mut Party) -> Self {
        let (me, lagrange) = (party.me(), *party.lagrange());
        let pairs = PartyIndex::ALL.map(|peer| (peer != me).then(|| next_seed(party.pair_pad(peer))));
        let trios = Trio::all().filter(|trio| trio.contains(me));
        Self {
            pairs,
            trios: trios.map(|trio| (next_seed(party.trio_pad(trio)), lagrange.weight(trio))).collect(),
        }
    }

    /// The pad that `peer` and I add to one chunk after `hop`.
    pub fn pair(&self, peer: PartyIndex, hop: usize, chunk: usize) -> Prg {
        keystream(self.pairs[peer.index()].as_ref().expect("another member"), hop, chunk)
    }

    /// Adds that of each of the `peers` to the chunk's `words`.
    pub fn add_pairs(&self, peers: &[PartyIndex], hop: usize, chunk: usize, words: &mut [u64]) {
        peers.iter().for_each(|&peer| self.pair(peer, hop, chunk).mask(words));
    }

    /// Shamir shares of a table that no two members know. There is only one.
    pub fn random_table(&self, width: usize, rows: usize) -> Vec<Column> {
        let random_column = |column| {
            let mut shares = Column::zeros(PLANES, rows);
            for (chunk, first) in (0..shares.plane_words()).step_by(CHUNK_WORDS).enumerate() {
                let words = first..shares.plane_words().min(first + CHUNK_WORDS);
                for (seed, weight) in &self.trios {
                    let prg = &mut keystream(seed, column, chunk);
                    add_keystream(&mut planes_mut(&mut shares), words.clone(), *weight, prg);
                }
            }
            shares.clear_tail();
            shares
        };
        let columns_a_task = TASK_PLANES.div_ceil(rows.div_ceil(CHUNK_ROWS).max(1));
        (0..width).into_par_iter().with_min_len(columns_a_task).map(random_column).collect()
    }
}

/// A megabyte of keystream for each chunk of rows of each stream, none of which overlap.
pub fn keystream(seed: &Seed, stream: usize, chunk: usize) -> Prg {
    let mut prg = seed.unlabelled_prg();
    prg.skip_blocks((stream as u64) << 32 | (chunk as u64) << 16);
    prg
}

fn next_seed(prg: &mut Prg) -> Seed {
    let mut bytes = [0; 32];
    prg.fill_bytes(&mut bytes);
    Seed::from_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use gridlock_circuit::Fabric;

    use super::*;
    use crate::prss::PrssKeys;
    use crate::shuffle::hops::Hops;
    use crate::shuffle::path::{Direction, HOPS};

    /// No message would show these repeating, since a permutation lies between any two uses.
    #[test]
    fn hops_directions_and_routes_have_keystreams_of_their_own() {
        let ([me, peer, ..], mut seen) = (PartyIndex::ALL, HashSet::new());
        let mut is_new = |mut prg: Prg| seen.insert(prg.words(2));

        let pads = Masks { pairs: PartyIndex::ALL.map(|_| Some(Seed::random())), trios: Vec::new() };
        assert!((0..HOPS).all(|hop| is_new(pads.pair(peer, hop, 0))));

        let keys = PrssKeys::from_fn(me, |_, _| Seed::random());
        for hops in [0, 1, 5].map(|serial| Hops::derive(&keys, serial, Fabric::default().even(1), 1)) {
            for hop in (0..HOPS).filter(|&hop| hops.path.trio(hop).contains(me)) {
                assert!(
                    [Direction::Forward, Direction::Backward]
                        .iter()
                        .all(|&way| is_new(hops.offsets(hop, way, 0)))
                );
            }
        }
    }
}
