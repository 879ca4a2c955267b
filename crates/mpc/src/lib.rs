//! Maliciously secure, honest-majority multi-party computation (MPC) with abort, for boolean circuits:
//! five parties, of whom two may be corrupt, and Shamir sharing over GF(8). Part of the trusted core.
//!
//! - `prss`: keys for pseudo-random secret sharing (Cramer, Damgård and Ishai, TCC 2005).
//! - `mul`: multiplication through a king (Damgård and Nielsen, CRYPTO 2007).
//! - `verify`: batched verification of products with sublinear traffic (Boneh et al., CRYPTO 2019;
//!   Goyal and Song, 2020).
//! - `shuffle`: oblivious permutations (Laur, Willemson and Zhang, ISC 2011), with a check of our own.
//! - `verified`: opening, which is possible only after all of that has been verified.
//! - `sealing`: checkpoints, which are verified and sealed while the circuit goes on.
//!
//! A [`Member`] is one server's [`Backend`](gridlock_circuit::Backend) for one attempt. Up to two
//! of the five may deviate in any way. They learn nothing, and all they can cause is a [`Fault`].
//! `docs/protocol.md` states the protocol and argues for it.
//!
//! The crate has no sockets, disks or clocks. All traffic goes through a [`Transport`].

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod committee;
mod fault;
mod member;
mod mul;
mod party;
mod prss;
mod sealing;
mod shuffle;
// Unit tests need a harness that is built on this very copy of the crate.
#[cfg(test)]
extern crate self as gridlock_mpc;
#[cfg(test)]
#[path = "../../../testing/mpc-harness/src/lib.rs"]
#[allow(dead_code, unused_imports, reason = "unit tests use a part of it")]
mod testing;
mod transport;
mod tuning;
mod verified;
mod verify;

pub use committee::Committee;
pub use fault::Fault;
pub use member::Member;
pub use prss::KeyUse;
pub use sealing::{Mark, Part};
pub use shuffle::LINEUPS;
pub use transport::{Channel, LinkError, MAX_MESSAGE_BYTES, MAX_UNREAD_BYTES, Tag, Topic, Transport};
pub use tuning::Tuning;

/// The planes of a share: its three coordinates in GF(8).
pub const PLANES: usize = 3;
