//! Threads, time, randomness and syncs for code that knows nothing of the simulator.
//!
//! The runner blocks on `std::thread`, `Instant`, locks, condition variables and `File::sync_all`. All of those end in a
//! dozen functions of the C library, and this binary defines them itself, as Shadow does (Jansen, Newsome and Wails,
//! 2022). Within a simulation they lead to a [`scheduler`], which runs one thread at a time and draws all else from
//! the seed. Outside one they are the library's own.
//!
//! Locks that the whole process shares would tie simulations together, so a process runs one at a time.

#![allow(unsafe_code)]

mod fiber;
mod interposed;
mod scheduler;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;
use std::{panic, thread};

pub use self::scheduler::{drive, set_sync_handler, wait_for_all};

/// Whether a simulated thread has panicked. The runner would turn that into a complaint, and carry on.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

/// Runs `main` as the first thread of a simulation whose clock reads `start`, and then waits for all others.
pub fn run<T: Send>(seed: u64, start: Duration, main: impl FnOnce() -> T + Send) -> T {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let simulation = || {
        static FIRST: Once = Once::new();
        FIRST.call_once(|| {
            scheduler::begin(0, start);
            prepare_the_process();
        });
        scheduler::begin(seed, start);
        let outcome = catch_unwind(AssertUnwindSafe(main));
        wait_for_all();
        scheduler::end();
        let has_panicked = HAS_PANICKED.swap(false, Ordering::Relaxed);
        let outcome = outcome.unwrap_or_else(|panic| resume_unwind(panic));
        assert!(!has_panicked, "a thread has panicked");
        outcome
    };
    // A new thread has new keys for its hash maps, which it draws from the seed.
    thread::scope(|scope| scope.spawn(simulation).join()).unwrap_or_else(|panic| resume_unwind(panic))
}

/// rayon's pool is one thread, which outlives each simulation.
fn prepare_the_process() {
    rayon::ThreadPoolBuilder::new().num_threads(1).build_global().unwrap();
    rayon::join(|| (), || ());
    scheduler::exempt_present_threads();
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.fetch_or(scheduler::is_on_a_fiber(), Ordering::Relaxed);
        report(panic);
    }));
}

pub fn has_a_thread_panicked() -> bool {
    HAS_PANICKED.load(Ordering::Relaxed)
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
    if scheduler::is_on_a_fiber() && one_in(200) {
        thread::sleep(millis(0..if one_in(20) { 3_000 } else { 200 }));
    }
}

#[test]
fn a_static_lock_passes_between_a_simulation_and_a_real_thread() {
    static LOCK: Mutex<()> = Mutex::new(());
    static HAS_HELD: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
    fn really_sleep(ms: i64) {
        // SAFETY: the first pointer is valid, and the second may be null.
        unsafe {
            interposed::real_nanosleep(
                &libc::timespec { tv_sec: 0, tv_nsec: ms * 1_000_000 },
                std::ptr::null_mut(),
            )
        };
    }
    fn hold(me: usize, after: Option<usize>) {
        while after.is_some_and(|other| !HAS_HELD[other].load(Ordering::Relaxed)) {
            really_sleep(10);
        }
        let _guard = LOCK.lock();
        HAS_HELD[me].store(true, Ordering::Relaxed);
        really_sleep(100);
    }
    let real = thread::spawn(|| hold(1, Some(0)));
    run(0, Duration::ZERO, || [None, Some(1)].map(|after| hold(0, after)));
    real.join().unwrap();
}
