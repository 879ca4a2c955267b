//! Plays a whole cooperative: a [`Cluster`] of server processes, their [`Operators`], a [`Crowd`] of
//! firms, and a [`Watch`] on the run.

mod cluster;
mod crowd;
mod operators;
mod watch;

pub use cluster::*;
pub use crowd::{Crowd, Edition, Pace, Told, Visit};
pub use gridlock_server::allow_many_connections;
pub use operators::Operators;
pub use watch::{RunCosts, Watch};
