//! The deterministic state machine that the seven servers replicate (Schneider, "Implementing fault-tolerant
//! services using the state machine approach", 1990).
//!
//! Every server applies the same committed log entries in the same order, and so reaches the same state. Nothing
//! in this crate touches a socket, a disk or a clock. Where time matters, servers say so in log entries.

pub mod pledge;
pub mod run;
pub mod state;
