//! The seeds on a server: dealing, checking, storage, repair, release and erasure. Part of the trusted core.
//!
//! Whatever is secret on a server's disk is a public blob under a mask, and the mask is shared by
//! replicated seeds (Cramer, Damgård and Ishai, TCC 2005; see [`gridlock_sharing`]). There is one seed for
//! each of the 21 pairs of servers, held by the five servers outside the pair. Privacy therefore comes down
//! to one rule, that no server gets a seed of a pair that it is in. Public hash commitments fix every seed,
//! so a seed from a single untrusted source can be checked.
//!
//! | | The seeds of a book | The seeds of a checkpoint, result, audit or refresh |
//! |---|---|---|
//! | Dealt by | its firm, in a [`Deposit`](gridlock_protocol::Deposit) | the committee: [`deal`] |
//! | Checked against | the firm's signed header | a [`SeedsRef`], which the log fixes |
//! | Stored and erased by | [`BookSeedFile`] | [`RunSeedStore`] |
//! | Repaired by | [`Repair`] | [`Repair`] |
//! | Given in full to | its firm | the log ([`RunSeedStore::for_release`]), or the auditor ([`RunSeedStore::for_auditor`]) |
//!
//! The two stores differ because their loads do. Books arrive by the thousand, and share one file and one
//! sync for each group of writes. A run has a few sets of seeds, and each is a file that appears atomically.
//!
//! # What the compiler enforces
//!
//! Seeds become bytes only in the forms of [`gridlock_sharing::outgoing`]. The one for another server
//! applies the rule:
//!
//! ```
//! # use {gridlock_protocol::encode, gridlock_sharing::{Seeds, ServerId}};
//! let [me, peer, ..] = ServerId::ALL;
//! let held = Seeds::deal().held_by(me);
//! let (pair, seed) = held.iter().next().unwrap();
//! assert!(seed.for_peer(pair, peer).is_none());
//! assert_eq!(encode(&held.for_peer(peer)).len(), 2 + 10 * 33);
//! ```
//!
//! A server's seeds cannot be put in a message as they are,
//!
//! ```compile_fail,E0277
//! # use {gridlock_protocol::encode, gridlock_sharing::{Seeds, ServerId}};
//! encode(&Seeds::deal().held_by(ServerId::ALL[0]));
//! ```
//!
//! nor can one seed,
//!
//! ```compile_fail,E0277
//! gridlock_protocol::encode(&gridlock_sharing::Seed::random());
//! ```
//!
//! nor can it be logged,
//!
//! ```compile_fail,E0277
//! println!("{:?}", gridlock_sharing::Seed::random());
//! ```
//!
//! nor read,
//!
//! ```compile_fail,E0616
//! let bytes: [u8; 32] = gridlock_sharing::Seed::random().0;
//! ```
//!
//! nor wrapped for a peer without the rule being applied.
//!
//! ```compile_fail,E0451
//! # use gridlock_sharing::{Pair, Seed, outgoing::ForPeer};
//! ForPeer { pair: Pair::all().next().unwrap(), seed: Seed::random() };
//! ```
//!
//! The types catch omissions. They cannot stop code that names the wrong recipient, so callers must take the
//! peer from an authenticated connection, and tests check what each peer is really sent.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod book_seed_file;
pub mod book_seeds;
mod dealing;
mod repair;
mod run_seed_store;

pub use book_seed_file::{BookSeedFile, Record, SEEDS_BYTES};
pub use dealing::{DealingLinks, Purpose, SealingSeeds, SeedsRef, deal};
pub use repair::Repair;
pub use run_seed_store::RunSeedStore;
