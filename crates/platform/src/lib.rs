//! All that a server takes from its machine: clock, threads, randomness, disk and network. Code that takes them from
//! here alone runs unchanged under the seeded simulator.
//!
//! Part of the trusted core. Every seed comes from [`fill_random`].
//!
//! | For | Tasks are handed | Threads call |
//! |---|---|---|
//! | Time | a [`Platform`] | [`clock`] |
//! | Running side by side | a [`Platform`], [`sync::Watched`] | [`thread`], [`sync`] |
//! | Randomness | a [`Platform`] | [`fill_random`] |
//! | The disk | a [`disk::Store`] | `std::fs`, and [`disk::sync_all`] to make it last |
//! | The network | a [`network::Transport`] of messages | a [`network::Network`] of streams, which they are handed |
//!
//! What threads call is the standard library's or `parking_lot`'s own, unless the calling thread is in a
//! [`simulation`]. `clippy.toml` lists what would go round this crate, and each crate of a server denies that.

pub mod clock;
mod deferred;
pub mod disk;
pub mod network;
mod pool;
pub mod simulation;
pub mod sync;
mod tasks;
pub mod thread;

pub use self::deferred::Deferred;
pub use self::tasks::{Executor, Platform};

/// Fills `bytes` from the operating system's generator.
///
/// # Panics
/// If it has no randomness to give, since nothing safe can be done then.
pub fn fill_random(bytes: &mut [u8]) {
    match simulation::current() {
        None => getrandom::fill(bytes).expect("the operating system provides randomness"),
        Some(simulation) => simulation.fill_random(bytes),
    }
}
