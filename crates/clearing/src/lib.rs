//! The clearing computation, written once for every backend. It knows nothing of servers.

mod job;

pub use job::{Audit, History, Job, Mode, Participant};
