//! One operator's server.
//!
//! From the bottom up: the `log` orders what the seven say, and the `ledger` is what that adds up to.
//! `books` keeps the disk in step with the ledger, and the `api` answers firms from both. Together they
//! are a `node`, which reaches clock, disk and network only through traits. `process` gives it real
//! ones and a runner for the computation; the `simulation` in the tests gives it seeded, faulty ones.

mod api;
mod books;
#[cfg(test)]
mod fixtures;
mod ledger;
#[cfg(feature = "liar")]
pub mod liar;
mod node;
mod process;
mod rate_limit;
mod replica;
#[cfg(test)]
mod simulation;
mod store;

pub use gridlock_consensus::halt::Halted;
use gridlock_consensus::{halt, log, peers, platform, watched};

pub use self::process::{ServerDir, ServerError, Settings, allow_many_connections, run};
pub use self::store::StoreError;
