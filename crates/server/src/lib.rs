//! One operator's server.
//!
//! The log (`gridlock-consensus`) orders what the seven servers say, and the [`replica`] applies it to the
//! replicated state (`gridlock-rules`). [`books`] keeps the disk in step with that state, and the [`api`]
//! answers firms from both. Together they are a [`node`], which reaches clock, disk and network only through
//! traits. [`run`] gives it real ones and a runner for the computation. `testing/simulator` gives it seeded,
//! faulty ones.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod amendments;
pub mod api;
pub mod books;
pub mod circuits;
pub mod disk_space;
mod fingerprints;
pub mod node;
#[allow(clippy::disallowed_methods, reason = "it is the real machine beneath the platform")]
mod process;
pub mod rate_limit;
pub mod replica;
#[allow(clippy::disallowed_methods, reason = "it is the real disk beneath the platform")]
pub mod store;

pub use gridlock_consensus::halt::Halted;

pub use self::process::{
    BackedUp, BackupError, Handler, Middleware, Proposal, Restore, ServerDir, ServerError, Settings, TELL,
    agreed_seconds, allow_many_connections, run, run_with, work,
};
pub use self::store::StoreError;
