//! Byzantine fault-tolerant state machine replication for seven servers, any two of which may be faulty.
//!
//! The [`log`] orders signed entries with Simplex (Chan and Pass, 2023), as commonware implements it, and
//! applies them to a deterministic state machine. It guards its own votes against a lost or rolled-back
//! disk as ROTE does (Matetic et al., 2017). Nothing in the log is secret.
//! This is the only product crate that names commonware.
//!
//! The log reaches clock, disk and network through [`gridlock_platform`], so the simulator runs the same code as a
//! real server.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod allowance;
pub mod halt;
pub mod log;
mod on_threads;
mod patience;
pub mod peers;
pub mod runtime;

pub use self::on_threads::run_on_threads;
