//! Controls of the allocator that have no safe interface.

use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_get, mi_option_set, mi_option_t};

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const USUAL_DELAY_MS: c_long = 1000;
const LONGER_DELAY_MS: c_long = 30_000;

/// While this lives, mimalloc keeps freed pages for half a minute, unless `MIMALLOC_PURGE_DELAY`
/// says otherwise.
///
/// By itself it returns them to the kernel every second. A loop that takes longer than that has to
/// fault them in again on every turn, which is slow in a virtual machine. Keeping them raises the
/// peak, so it is for loops that stay well below it.
pub struct KeepFreedPages(());

impl KeepFreedPages {
    /// Until it is dropped.
    pub fn for_now() -> Self {
        replace_delay(USUAL_DELAY_MS, LONGER_DELAY_MS);
        Self(())
    }
}

impl Drop for KeepFreedPages {
    fn drop(&mut self) {
        replace_delay(LONGER_DELAY_MS, USUAL_DELAY_MS);
    }
}

/// Returns freed pages to the kernel now, and not within a second. It is for work that is about to take gigabytes, which
/// would not fit the gaps that the last has left.
pub fn return_freed_pages() {
    // SAFETY: any thread may call it at any time, and it touches no block that is in use.
    unsafe { mi_collect(true) }
}

/// Lets any thread use the pages of this one whose blocks others have freed. An idle thread would keep one for each size
/// of block, of up to 4 MiB. See `journal/measurements/the-pages-of-idle-workers.md`.
pub fn share_empty_pages() {
    // SAFETY: any thread may call it at any time, and it touches no block that is in use.
    unsafe { mi_collect(false) }
}

/// Says whether the delay was `old`.
fn replace_delay(old: c_long, new: c_long) -> bool {
    // SAFETY: both calls check the option's number. Other threads read the delay without a lock, but
    // it is one aligned word, and either value is valid at any time.
    unsafe { (mi_option_get(PURGE_DELAY) == old).then(|| mi_option_set(PURGE_DELAY, new)).is_some() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails if a new version of mimalloc renumbers its options or changes the usual delay.
    #[test]
    fn the_option_is_the_one_we_mean() {
        let is = |delay| replace_delay(delay, delay) || std::env::var_os("MIMALLOC_PURGE_DELAY").is_some();
        let keep = KeepFreedPages::for_now();
        assert!(is(LONGER_DELAY_MS));
        drop(keep);
        assert!(is(USUAL_DELAY_MS));
    }
}
