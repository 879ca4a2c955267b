//! The machine beneath [`gridlock_platform`]: a [`scheduler`] that runs one thread at a time, and draws all else from
//! the seed. A simulation has one real thread, so a process can run several side by side.

mod fiber;
mod scheduler;
mod tests;

use std::cell::Cell;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Once;
use std::time::Duration;

use gridlock_platform::thread;

pub use self::scheduler::{drive, pause_while, set_sync_handler, wait_for_all};

thread_local! {
    /// Whether a simulated thread has panicked. The runner would turn that into a complaint, and carry on.
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `main` as the first thread of a simulation whose clock reads `start`, and then waits for all others.
pub fn run<T: Send>(seed: u64, start: Duration, main: impl FnOnce() -> T + Send) -> T {
    static HOOK: Once = Once::new();
    HOOK.call_once(note_panics);
    // On the only thread of a pool, rayon does all work in place and in order.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| {
        scheduler::begin(seed, start);
        let outcome = catch_unwind(AssertUnwindSafe(main));
        wait_for_all();
        let outcome = outcome.unwrap_or_else(|panic| resume_unwind(panic));
        assert!(!has_a_thread_panicked(), "a thread has panicked");
        outcome
    })
}

fn note_panics() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.set(HAS_PANICKED.get() || fiber::is_running());
        report(panic);
    }));
}

pub fn has_a_thread_panicked() -> bool {
    HAS_PANICKED.get()
}

/// Draws from the seed.
pub fn below(bound: u64) -> u64 {
    scheduler::with_rng(|rng| rng.u64(..bound))
}

pub fn one_in(odds: u64) -> bool {
    below(odds) == 0
}

pub fn millis(among: Range<u64>) -> Duration {
    Duration::from_millis(among.start + below(among.end - among.start))
}

/// Threads are never preempted, so races need this: now and then the caller stands still while all others go on.
pub fn maybe_stall() {
    if fiber::is_running() && one_in(200) {
        thread::sleep(millis(0..if one_in(20) { 3_000 } else { 200 }));
    }
}
