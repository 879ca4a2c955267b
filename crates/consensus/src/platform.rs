//! Time, tasks and randomness. A server gets them from here alone, so that the same code runs for
//! real and under the seeded simulator.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, Metrics, Runner as _, Spawner, Storage, Supervisor as _, tokio as threaded};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand_chacha::rand_core::CryptoRng;

use crate::log::Engine;
use crate::steady::Steady;

/// What a server runs on: commonware's tokio runtime or its deterministic one. Its clock must never step.
pub trait Runtime: Clock + Spawner + Storage + Metrics + CryptoRng {}

impl<R: Clock + Spawner + Storage + Metrics + CryptoRng> Runtime for R {}

/// Runs `main` on a tokio runtime of `threads` threads, with the library's journal in `journal_dir`.
pub fn run_on_threads<T>(
    threads: usize,
    journal_dir: &Path,
    main: impl AsyncFnOnce(Platform, Engine) -> T,
) -> T {
    // The library panics when its journal fails. The log then finds out whether it can carry on.
    let config = threaded::Config::new()
        .with_worker_threads(threads)
        .with_catch_panics(true)
        .with_storage_directory(journal_dir);
    threaded::Runner::new(config).start(async |runtime| {
        let (platform, engine) = erase(&Steady::new(runtime));
        main(platform, engine).await
    })
}

/// Neither generic nor inlined, so that the library is compiled in this crate and not in the caller's.
#[inline(never)]
fn erase(runtime: &Steady) -> (Platform, Engine) {
    let platform = Platform { calendar: Calendar::Machine, ..Platform::new(runtime.child("node")) };
    (platform, Engine::new(runtime.child("log")))
}

/// A handle to the runtime that hides which one it is.
#[derive(Clone)]
pub struct Platform {
    runtime: Arc<dyn Erased>,
    calendar: Calendar,
}

/// Where the date comes from. It may step either way at any time.
#[derive(Clone)]
enum Calendar {
    /// This machine's wall clock.
    Machine,
    /// So many seconds ahead of the runtime's clock.
    Skewed(Arc<AtomicI64>),
}

impl Platform {
    /// Tasks spawned through this handle end when the task that owns `runtime` does.
    pub fn new(runtime: impl Runtime) -> Self {
        let random = Mutex::new(runtime.child("random"));
        Self { runtime: Arc::new(Wrapped { runtime, random }), calendar: Calendar::Skewed(Arc::default()) }
    }

    /// The same platform with a calendar that is wrong by `skew_s`, as a real machine's may be.
    pub fn with_skew(self, skew_s: Arc<AtomicI64>) -> Self {
        Self { calendar: Calendar::Skewed(skew_s), ..self }
    }

    /// For measuring intervals. It is monotonic, and so need not be the date.
    pub fn now(&self) -> SystemTime {
        self.runtime.now()
    }

    /// The time since an earlier [`Self::now`].
    pub fn since(&self, then: SystemTime) -> Duration {
        self.now().duration_since(then).unwrap_or_default()
    }

    /// What this machine believes the date to be, in milliseconds since 1970. Never measure an interval by it.
    pub fn unix_ms(&self) -> i64 {
        let (now, skew_s) = match &self.calendar {
            Calendar::Machine => (SystemTime::now(), 0),
            Calendar::Skewed(skew_s) => (self.now(), skew_s.load(Ordering::Relaxed)),
        };
        now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64 + 1000 * skew_s
    }

    /// Resolves after `duration`.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.runtime.sleep(duration)
    }

    /// Gives up on `future` after `limit`.
    pub async fn within<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep(limit) => None,
        }
    }

    /// Starts `task`. The returned future resolves when it ends or panics, and may be dropped.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> BoxFuture<'static, ()> {
        self.runtime.spawn(task.boxed())
    }

    /// Unpredictable bytes.
    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.runtime.fill(&mut bytes);
        bytes
    }
}

trait Erased: Send + Sync {
    fn now(&self) -> SystemTime;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()>;
    fn fill(&self, bytes: &mut [u8]);
}

struct Wrapped<R> {
    runtime: R,
    random: Mutex<R>,
}

impl<R: Runtime> Erased for Wrapped<R> {
    fn now(&self) -> SystemTime {
        self.runtime.current()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.runtime.sleep(duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        self.runtime.child("task").spawn(|_| task).map(drop).boxed()
    }

    fn fill(&self, bytes: &mut [u8]) {
        self.random.lock().fill_bytes(bytes);
    }
}
