//! Lets a narrow circuit go before the server's other work. See `journal/committees/a-narrow-circuit-goes-first.md`.
//!
//! Its layers take a fraction of a millisecond each, and each waits for a thread of all five members to be woken. On busy
//! processors that thread would queue every time, behind threads that save books.

use gridlock_rules::run::Work;
use rustix::process::{getpriority_process, setpriority_process};

/// Linux gives such a thread nine times the share of another. With more, a crowded server takes too long over a save.
const LEAST_NICE: i32 = -10;
/// Wider layers keep processors busy for long, and saves would wait.
const MOST_BYTES_A_LAYER: u64 = 4096;

/// Whether a run with this `estimate` mostly waits for its trips.
pub(crate) fn is_narrow(estimate: Work) -> bool {
    estimate.bytes <= MOST_BYTES_A_LAYER * estimate.layers
}

/// While this lives, the thread that made it has a higher priority. So have the threads that it starts meanwhile.
pub struct RaisedPriority {
    nice_before: i32,
}

impl RaisedPriority {
    /// As far as `CAP_SYS_NICE` or `RLIMIT_NICE` allows. Only on Linux has each thread a priority of its own.
    pub(crate) fn of_this_thread() -> Option<Self> {
        let nice_before = getpriority_process(None).ok().filter(|_| cfg!(target_os = "linux"))?;
        let is_allowed = |nice| setpriority_process(None, nice).is_ok();
        (LEAST_NICE..nice_before).any(is_allowed).then(|| Self { nice_before })
    }
}

impl Drop for RaisedPriority {
    fn drop(&mut self) {
        setpriority_process(None, self.nice_before).ok();
    }
}
