//! Has a member's memory mapped before it takes a run over.
//!
//! A virtual machine may take seconds over the first touch of a few gigabytes, and all five would wait for that.

use gridlock_kernels::memory::KeepFreedPages;
use gridlock_platform::sync::Mutex;

/// The allocator leaves untouched gaps between large blocks, and would later hand those out first.
const BLOCK_BYTES: usize = 256 << 10;
const BLOCKS_AT_ONCE: usize = 256;

#[derive(Default)]
pub(crate) struct Pages {
    kept: Mutex<Option<KeepFreedPages>>,
    /// Touched, and held only to be freed when the circuit needs them.
    blocks: Mutex<Vec<Vec<u8>>>,
}

impl Pages {
    /// Says whether the allocator should keep what is freed.
    pub fn keep_freed(&self, is_wanted: bool) {
        let mut kept = self.kept.lock();
        *kept = is_wanted.then(|| kept.take().unwrap_or_else(KeepFreedPages::for_now));
    }

    /// Touches a few more blocks, unless it holds so many `bytes` already.
    pub fn hold_more(&self, bytes: u64) {
        let mut blocks = self.blocks.lock();
        if ((blocks.len() * BLOCK_BYTES) as u64) < bytes {
            blocks.extend((0..BLOCKS_AT_ONCE).map(|_| vec![1; BLOCK_BYTES]));
        } else {
            self.keep_freed(false);
        }
    }

    /// Leaves all that it holds to the circuit.
    pub fn hand_over(&self) {
        self.keep_freed(true);
        self.blocks.lock().clear();
    }

    /// Leaves it to the kernel.
    pub fn release(&self) {
        self.keep_freed(false);
        self.blocks.lock().clear();
    }
}
