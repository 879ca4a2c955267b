//! Reads every blob now and then, so that damage is found while other servers still have a good copy.
//!
//! Most of a result is read only when a firm asks for it, and whoever copies a blob does not tell its source that it
//! was bad. Seeds need no scrub, since the file sync checks them whenever it looks for them.

use std::time::{Duration, Instant};

use gridlock_platform::clock;

use crate::context::Context;

/// It also runs after each start.
const EVERY: Duration = Duration::from_secs(7 * 86_400);

/// It leaves the disk to a run in progress.
pub(crate) fn run(cx: &Context) {
    let (mut unchecked, mut listed_at) = (Vec::new(), None::<Instant>);
    let is_idle = || !cx.is_stopping() && cx.host.state().is_some_and(|state| state.active().is_none());
    for _ in cx.states() {
        if listed_at.is_none_or(|at| clock::since(at) > EVERY) {
            (unchecked, listed_at) = (cx.store.blobs().unwrap_or_default(), Some(clock::now()));
        }
        while let Some(name) = unchecked.pop_if(|_| is_idle()) {
            // A damaged one is discarded and fetched again. Any other may have been erased since it was listed.
            cx.store.check_blob(name).ok();
        }
    }
}
