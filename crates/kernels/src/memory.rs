//! A setting of the allocator that has no safe interface.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_get, mi_option_set, mi_option_t};

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const USUAL_DELAY_MS: c_long = 1000;
const LONGER_DELAY_MS: c_long = 30_000;

/// Makes mimalloc keep freed pages for half a minute, unless `MIMALLOC_PURGE_DELAY` says otherwise.
///
/// By itself it returns them to the kernel every second. An exchange frees gigabytes and soon wants
/// them again, and faulting them back in was a quarter of its cost.
/// Call it first thing in `main`, since mimalloc reads its options without a lock.
pub fn keep_freed_pages() {
    // SAFETY: both calls check the option's number, and any delay is valid.
    unsafe {
        if mi_option_get(PURGE_DELAY) == USUAL_DELAY_MS {
            mi_option_set(PURGE_DELAY, LONGER_DELAY_MS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails if a new version of mimalloc renumbers its options or changes the usual delay.
    #[test]
    fn the_option_is_the_one_we_mean() {
        keep_freed_pages();
        // SAFETY: as above.
        let delay = unsafe { mi_option_get(PURGE_DELAY) };
        assert!(delay == LONGER_DELAY_MS || std::env::var_os("MIMALLOC_PURGE_DELAY").is_some());
    }
}
