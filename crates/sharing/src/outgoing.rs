//! The forms in which the seeds that a server holds become bytes. Each is named for its recipient.
//!
//! [`Seed`] and [`HeldSeeds`] can be decoded but not encoded, and do not give up their bytes, so code that
//! sends or stores them has to name one of these forms. Searching for the names lists every such place.
//!
//! | Recipient | Form | Which seeds |
//! |---|---|---|
//! | Another server, in a repair or a dealing | [`ForPeer`] | Those of the pairs that it is not in |
//! | The firm that dealt them | [`for_owner`] | All 15 of its book, or those derived for it by a refresh |
//! | The auditor | [`for_auditor`] | All 15 of an audit, or likewise |
//! | The replicated log, and so everybody | [`HeldSeeds::for_release`] | All 15 release seeds of a fixed result |
//! | Its operator's own workers | [`for_worker`] | All 15 of one attempt's checkpoints |
//! | The server's own disk | [`ForDisk`] | All 15 |
//!
//! [`Seeds`], all 21 of an object, can be encoded freely. A firm has those of its own books, and a server
//! has only those that have been released.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};

use crate::sealed::{HeldSeeds, Seeds};
use crate::seed::Seed;
use crate::server::{Pair, ServerId};

/// One seed, on its way to a server that is meant to hold it. Only [`Seed::for_peer`] and decoding make one.
#[derive(Deserialize)]
pub struct ForPeer {
    pair: Pair,
    seed: Seed,
}

/// A server's 15 seeds, on their way to its own disk. They are decoded as [`HeldSeeds`].
pub struct ForDisk<'a>(&'a HeldSeeds);

impl Seed {
    /// This, as the seed of `pair`, in the form that can be sent to `peer`.
    ///
    /// A peer gets no seed of a pair that it is in. Privacy against any two servers rests on that rule, and
    /// this is the only place that applies it to what one server sends another.
    pub fn for_peer(&self, pair: Pair, peer: ServerId) -> Option<ForPeer> {
        (!pair.contains(peer)).then(|| ForPeer { pair, seed: self.clone() })
    }
}

impl HeldSeeds {
    /// The seeds that `peer` is meant to hold as well, which for another server is ten.
    pub fn for_peer(&self, peer: ServerId) -> Vec<ForPeer> {
        self.iter().filter_map(|(pair, seed)| seed.for_peer(pair, peer)).collect()
    }

    /// All 15, to be made public.
    pub fn for_release(&self) -> BTreeMap<Pair, [u8; 32]> {
        self.iter().map(|(pair, seed)| (pair, seed.0)).collect()
    }

    /// All 15, for this server's own disk.
    pub fn for_disk(&self) -> ForDisk<'_> {
        ForDisk(self)
    }

    fn serialize_all<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.server, self.seeds.each_ref().map(|seed| &seed.0)).serialize(to)
    }
}

/// Encodes the seeds of a deposit, which travels only between a firm and the server that it was made for.
/// It is meant for `#[serde(serialize_with)]`.
pub fn for_owner<S: Serializer>(seeds: &HeldSeeds, to: S) -> Result<S::Ok, S::Error> {
    seeds.serialize_all(to)
}

/// Encodes the seeds of an answer to the auditor. It is meant for `#[serde(serialize_with)]`.
pub fn for_auditor<S: Serializer>(seeds: &HeldSeeds, to: S) -> Result<S::Ok, S::Error> {
    seeds.serialize_all(to)
}

/// Encodes the seeds of an attempt's checkpoints, for the operator's other machines, which keep them in memory until
/// that attempt ends. It is meant for `#[serde(serialize_with)]`.
pub fn for_worker<S: Serializer>(seeds: &HeldSeeds, to: S) -> Result<S::Ok, S::Error> {
    seeds.serialize_all(to)
}

impl ForPeer {
    /// The pair that lacks the seed.
    pub fn pair(&self) -> Pair {
        self.pair
    }

    /// The bare seed, for a dealing, in which the order of the messages implies the pair.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.seed.0
    }

    /// What the sender claims. The receiver has yet to check it against the pair's commitment.
    pub fn into_parts(self) -> (Pair, Seed) {
        (self.pair, self.seed)
    }
}

impl Seeds {
    /// The bytes of the seed that `pair` lacks.
    pub fn expose(&self, pair: Pair) -> &[u8; 32] {
        &self.get(pair).0
    }
}

impl Serialize for ForPeer {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.pair, &self.seed.0).serialize(to)
    }
}

impl Serialize for ForDisk<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_all(to)
    }
}

impl Serialize for Seeds {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.each_ref().map(|seed| &seed.0).serialize(to)
    }
}
