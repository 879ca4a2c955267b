//! Five servers run a circuit on Shamir shares, and liars are caught.
//!
//! A [`Member`] is one server's [`Backend`](gridlock_circuit::Backend) for one attempt. Up to two
//! of the five may deviate in any way. They learn nothing, and all they can cause is a [`Fault`].
//! `docs/protocol.md` states the protocol and argues for it.
//!
//! The crate has no sockets, disks or clocks. All traffic goes through a [`Transport`].

mod exchange;
mod fault;
mod gates;
mod keys;
mod member;
mod party;
mod seating;
#[cfg(feature = "testing")]
pub mod testing;
mod transport;
mod tuning;
mod verified;

pub use fault::Fault;
pub use member::Member;
pub use seating::Committee;
pub use transport::{Channel, LinkError, MAX_MESSAGE_BYTES, MAX_UNREAD_BYTES, Step, Tag, Transport};
pub use tuning::Tuning;

/// The planes of a share: its three coordinates in GF(8).
pub const PLANES: usize = 3;
