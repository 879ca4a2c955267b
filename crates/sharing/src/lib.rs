//! Degree-2 Shamir sharing among seven servers, stored in compressed form as a masked value and replicated
//! seeds (pseudo-random secret sharing, PRSS). We call such a value *sealed*. Part of the trusted core.
//!
//! A secret `s` is kept as a public blob `d = s ⊕ r`. The mask `r` is the XOR of 21 keystreams,
//! one for each [`Pair`] of servers, and the [`Seed`] of a pair is held by the five servers
//! *outside* it. Any two servers therefore miss one keystream, and any three hold them all. From
//! the blob and its 15 seeds a server derives, on its own, a Shamir share of every bit over
//! [`Gf8`] (Cramer, Damgård and Ishai, TCC 2005).
//!
//! ```
//! use gridlock_sharing::{Label, Seeds, ServerId, planes_of};
//!
//! let (seeds, label) = (Seeds::deal(), Label::new("example", &[]));
//! let mut blob = *b"a secret";
//! seeds.seal(&label, &mut blob);
//!
//! let held = seeds.held_by(ServerId::ALL[0]);
//! let mut share = [0u64; 3];
//! held.add_share(&label, &blob, planes_of(&mut share, 0..8));
//!
//! seeds.unseal(&label, &mut blob);
//! assert_eq!(&blob, b"a secret");
//! ```

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod gf8;
pub mod outgoing;
mod pool;
mod prg;
mod sealed;
mod seed;
mod server;

pub use gf8::Gf8;
pub use prg::Prg;
pub use sealed::{HeldSeeds, Planes, Seeds, planes_of};
pub use seed::{Commitment, Commitments, Label, Seed, random_bytes};
pub use server::{NoSuchServer, Pair, ServerId};

const _: () = assert!(cfg!(target_endian = "little"), "words are viewed as little-endian bytes");
