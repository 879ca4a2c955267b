//! Randomness that many dealers fix together, and that none of them knows.
//!
//! The seeds of many objects are hashed, pair by pair, into one set of seeds. Their mask is a pseudo-random
//! value that is shared without any message (Cramer, Damgård and Ishai, TCC 2005). It is fixed once the objects
//! are, and a pair of servers cannot predict it if it lacks its seed of even one of them.

use crate::sealed::{HeldSeeds, Seeds};
use crate::seed::{Label, Seed};
use crate::server::{Pair, ServerId};

impl Seeds {
    /// The 32 bytes that the seeds of these objects, in this order, fix under `label`.
    pub fn pool<'a>(objects: impl IntoIterator<Item = &'a Self>, label: &Label) -> [u8; 32] {
        let mut value = [0; 32];
        Self(pooled::<{ Pair::COUNT }>(objects.into_iter().map(|seeds| &seeds.0))).seal(label, &mut value);
        value
    }
}

impl HeldSeeds {
    /// The three planes of `server`'s share of [`Seeds::pool`], from its own seeds of the objects.
    pub fn pool(server: ServerId, objects: &[Self], label: &Label) -> [[u8; 32]; 3] {
        assert!(objects.iter().all(|held| held.server == server));
        let mut share = [[0; 32]; 3];
        let pool = Self { server, seeds: pooled(objects.iter().map(|held| &held.seeds)) };
        pool.add_mask(label, 0, share.each_mut().map(|plane| &mut plane[..]));
        share
    }
}

fn pooled<'a, const N: usize>(objects: impl Iterator<Item = &'a [Seed; N]>) -> [Seed; N] {
    let mut hashers = [(); N].map(|()| blake3::Hasher::new_derive_key("gridlock v1 pooled seed"));
    for seeds in objects {
        seeds.iter().zip(&mut hashers).for_each(|(seed, hasher)| seed.hash_into(hasher));
    }
    hashers.map(|hasher| Seed::from_bytes(hasher.finalize().into()))
}
