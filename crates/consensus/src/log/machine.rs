//! What the log is applied to.

use gridlock_platform::Deferred;
use gridlock_protocol::{DecodeError, ServerId};

use super::messages::BlockId;
use crate::halt::Halted;

/// What the log drives. It must be deterministic, and take any payload without failing.
pub trait Machine: Send + Sync {
    /// `author` said `payload`.
    fn apply(&self, author: ServerId, payload: &[u8]);
    /// `server` has started anew, and may have lost anything.
    fn readmit(&self, server: ServerId);
    /// All entries of `block` have been applied. It fails if they put in force a version that this release lacks.
    fn end_block(&self, block: BlockId) -> Result<(), Halted>;
    /// The [epoch](gridlock_protocol::Charter::epoch) whose keys decide the next block.
    fn epoch(&self) -> u32;
    /// All of its state as it is now. It must return quickly, and leave the encoding for later.
    fn snapshot(&self) -> Deferred<Vec<u8>>;
    /// Replaces all of its state.
    fn restore(&self, snapshot: &[u8]) -> Result<(), DecodeError>;
}
