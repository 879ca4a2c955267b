//! What servers tell each other of their snapshots.

use gridlock_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::progress::Position;

/// How many snapshots a server keeps.
pub(super) const KEPT: usize = 2;

/// Describes a snapshot well enough to check each piece of it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Where the log was.
    pub position: Position,
    /// The hashes of its pieces.
    pub chunks: Vec<Digest>,
}

impl Manifest {
    pub(super) fn view(&self) -> u64 {
        self.position.tip.view
    }
}
