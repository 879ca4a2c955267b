//! All that a server does between a run's close and every firm being able to fetch its result.

mod host;
mod state;

pub use host::{HeldBook, Host, Roster, Sources};
pub use state::{
    ActiveRun, Attempt, BlobRef, Checkpoint, Complaint, Fault, MEMBERS, Nonce, Outcome, Published, Release,
    RevealedSeed, RollCall, RunEntry, RunState, Servers, Setbacks, Stage, Strike, Vote,
};
