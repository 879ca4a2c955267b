//! The clearing computation, written once for every backend. It knows nothing of servers.
//!
//! It finds whole-cent setoffs, each within its invoice, that balance at every firm and have the
//! largest sum: a maximum circulation. `stages.rs` lists the steps in order.

mod accounts;
mod books;
mod catch_up;
mod cost;
mod exact;
mod graph;
mod job;
mod join;
mod layout;
mod meeting;
mod mock_up;
mod result;
mod run;
mod sizes;
mod slopes;
mod solver;
mod sort;
mod stages;
mod vault;

pub use cost::Cost;
pub use job::{Audit, History, Job, Mode, Participant};
pub use mock_up::{Landmark, mock_up};
pub use run::{Error, Output, Rehearsal, Run, lanes_for, rehearse};
pub use vault::PartId;
