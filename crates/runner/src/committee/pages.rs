//! Has a member's memory mapped before it takes a run over, and keeps it so between steps.
//!
//! A virtual machine may take seconds over the first touch of a few gigabytes, and all five would wait for that.

use gridlock_kernels::memory::{KeepFreedPages, return_freed_pages};
use gridlock_platform::sync::Mutex;

use crate::measure::memory::MemoryNeed;

/// The allocator leaves untouched gaps between large blocks, and would later hand those out first.
const BLOCK_BYTES: usize = 256 << 10;
const BLOCKS_AT_ONCE: usize = 256;
/// Later steps may keep one part in so many more than the descent.
const SPARE_PART: u64 = 16;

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

    /// The same at once, with all that has been freed.
    pub fn release_now(&self) {
        self.release();
        return_freed_pages();
    }
}

/// How much memory a member may keep from one step to the next: a little more than the descent has needed, and until that is
/// known, well below the forecast. Keeping all would raise the peak by gigabytes. See `journal/links/between-the-layers.md`.
pub(crate) struct Allowance {
    by_the_forecast: Option<u64>,
    by_the_descent: Option<u64>,
}

impl Allowance {
    /// Without a `forecast`, nothing is kept before the descent.
    pub fn new(forecast: Option<MemoryNeed>) -> Self {
        // A step may take much that does not fit the gaps that the last has left.
        let well_below =
            |need: MemoryNeed| (need.bytes / 4 * 3).min(need.limit_bytes.unwrap_or(u64::MAX) / 3 * 2);
        Self { by_the_forecast: forecast.map(well_below), by_the_descent: None }
    }

    pub fn is_known(&self) -> bool {
        self.bytes().is_some()
    }

    /// Whether what is `resident` after a step may stay. It always may if that step `is_iterating`.
    pub fn covers(&mut self, is_iterating: bool, resident: Option<u64>) -> bool {
        if is_iterating {
            self.by_the_descent = self.by_the_descent.max(resident.map(|bytes| bytes + bytes / SPARE_PART));
        }
        is_iterating || resident.zip(self.bytes()).is_some_and(|(resident, allowed)| resident <= allowed)
    }

    fn bytes(&self) -> Option<u64> {
        self.by_the_descent.or(self.by_the_forecast)
    }
}

#[cfg(test)]
mod tests {
    use super::{Allowance, MemoryNeed};

    #[test]
    fn steps_before_the_descent_keep_their_pages_only_well_below_the_forecast_and_the_limit() {
        for (limit_bytes, most) in [(None, 900), (Some(3000), 900), (Some(1200), 800)] {
            let mut allowance = Allowance::new(Some(MemoryNeed { bytes: 1200, limit_bytes }));
            assert!(allowance.covers(false, Some(most)) && !allowance.covers(false, Some(most + 1)));
            assert!(allowance.covers(true, Some(160)) && !allowance.covers(false, Some(171)));
        }
    }

    #[test]
    fn without_a_forecast_only_steps_after_the_descent_keep_their_pages_and_only_near_its_size() {
        let mut allowance = Allowance::new(None);
        assert!(!allowance.covers(false, Some(1)) && allowance.covers(true, None) && !allowance.is_known());
        assert!(allowance.covers(true, Some(1600)) && allowance.covers(true, Some(800)));
        assert!(allowance.covers(false, Some(1700)));
        assert!(!allowance.covers(false, Some(1701)) && !allowance.covers(false, None));
    }
}
