//! Time, randomness and further tasks, for asynchronous code.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::clock;

/// What runs a server's tasks, for real or in simulated time.
pub trait Executor: Send + Sync {
    /// See [`Platform::now`].
    fn now(&self) -> SystemTime;
    /// See [`Platform::sleep`].
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// See [`Platform::spawn`].
    fn spawn(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()>;
    /// Starts `work` where it holds up no task.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// See [`Platform::random`].
    fn fill(&self, bytes: &mut [u8]);
}

/// A handle to an [`Executor`] that hides which one it is.
#[derive(Clone)]
pub struct Platform {
    executor: Arc<dyn Executor>,
    calendar: Calendar,
}

/// Where the date comes from. It may step either way at any time.
#[derive(Clone)]
enum Calendar {
    /// This machine's wall clock.
    Machine,
    /// So many seconds ahead of the executor's clock.
    Skewed(Arc<AtomicI64>),
}

impl Platform {
    /// Its calendar is the executor's clock.
    pub fn new(executor: impl Executor + 'static) -> Self {
        Self { executor: Arc::new(executor), calendar: Calendar::Skewed(Arc::default()) }
    }

    /// The same platform with this machine's calendar.
    pub fn with_wall_clock(self) -> Self {
        Self { calendar: Calendar::Machine, ..self }
    }

    /// The same platform with a calendar that is wrong by `skew_s`, as a real machine's may be.
    pub fn with_skew(self, skew_s: Arc<AtomicI64>) -> Self {
        Self { calendar: Calendar::Skewed(skew_s), ..self }
    }

    /// For measuring intervals. It is monotonic, and so need not be the date.
    pub fn now(&self) -> SystemTime {
        self.executor.now()
    }

    /// The time since an earlier [`Self::now`].
    pub fn since(&self, then: SystemTime) -> Duration {
        self.now().duration_since(then).unwrap_or_default()
    }

    /// What this machine believes the date to be, in milliseconds since 1970. Never measure an interval by it.
    pub fn unix_ms(&self) -> i64 {
        let (now, skew_s) = match &self.calendar {
            Calendar::Machine => (clock::date(), 0),
            Calendar::Skewed(skew_s) => (self.now(), skew_s.load(Ordering::Relaxed)),
        };
        now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64 + 1000 * skew_s
    }

    /// Resolves after `duration`.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.executor.sleep(duration)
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
        self.executor.spawn(task.boxed())
    }

    /// Starts long `work` where it holds up no task. The returned future gives its result or its panic, and may be dropped.
    pub fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (reply, outcome) = tokio::sync::oneshot::channel();
        self.executor
            .spawn_blocking(Box::new(move || drop(reply.send(catch_unwind(AssertUnwindSafe(work))))));
        async move {
            // Work is dropped only as the executor ends.
            let Ok(outcome) = outcome.await else { return std::future::pending().await };
            outcome.unwrap_or_else(|panic| resume_unwind(panic))
        }
        .boxed()
    }

    /// Unpredictable bytes.
    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.executor.fill(&mut bytes);
        bytes
    }
}
