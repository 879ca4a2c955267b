//! A test harness that runs a whole cooperative on one machine: a [`Cluster`] of real server processes,
//! their [`Operators`], [`SimulatedFirms`] that send books and fetch statements, and a [`Watch`] that polls
//! the servers' status. It holds every key, so it is for tests and demonstrations only.

mod cluster;
mod firms;
mod operators;
mod preload;
mod watch;

pub use cluster::*;
pub use firms::{Arrivals, BookVersion, Fetched, FirmOutcome, SimulatedFirms};
pub use gridlock_server::allow_many_connections;
pub use operators::Operators;
pub use preload::preloaded;
pub use watch::{RunCosts, Watch};
