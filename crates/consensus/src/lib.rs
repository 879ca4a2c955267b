//! Byzantine fault-tolerant state machine replication for seven servers, any two of which may be faulty.
//!
//! The [`log`] orders signed entries with Simplex (Chan and Pass, 2023), as commonware implements it, and
//! applies them to a deterministic state machine. It guards its own votes against a lost or rolled-back
//! disk as ROTE does (Matetic et al., 2017). Nothing in the log is secret.
//! This is the only product crate that names commonware.
//!
//! The log reaches the clock through [`platform`], the disk through [`store`] and the network through
//! [`peers`], so the simulator runs the same code as a real server.

pub mod allowance;
pub mod halt;
pub mod log;
pub mod peers;
pub mod platform;
mod steady;
pub mod store;
pub mod watched;
