//! One operator's server.
//!
//! The log (`gridlock-consensus`) orders what the seven servers say, and the [`replica`] applies it to the
//! replicated state (`gridlock-rules`). [`books`] keeps the disk in step with that state, and the [`api`]
//! answers firms from both. Together they are a [`node`], which reaches clock, disk and network only through
//! traits. [`run`] gives it real ones and a runner for the computation. `testing/simulator` gives it seeded,
//! faulty ones.

pub mod amendments;
pub mod api;
pub mod books;
mod fingerprints;
pub mod node;
mod process;
pub mod rate_limit;
pub mod replica;
pub mod store;

pub use gridlock_consensus::halt::Halted;

pub use self::process::{
    Handler, Middleware, ServerDir, ServerError, Settings, TELL, allow_many_connections, run, run_with,
};
pub use self::store::StoreError;
