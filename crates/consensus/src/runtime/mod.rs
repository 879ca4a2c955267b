//! The consensus library's runtime, which also runs a server's own tasks.

mod bounds;
mod retimed;
mod steady;

use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_platform::sync::Mutex;
use gridlock_platform::{Executor, Platform};

pub use self::bounds::Runtime;
pub(crate) use self::retimed::{Retimed, Timer};
pub(crate) use self::steady::Steady;

/// Tasks that are spawned through it end when the task that owns `runtime` does.
pub fn platform_on(runtime: impl Runtime) -> Platform {
    let random = Mutex::new(runtime.child("random"));
    Platform::new(OnRuntime { runtime, random })
}

struct OnRuntime<R> {
    runtime: R,
    random: Mutex<R>,
}

impl<R: Runtime> Executor for OnRuntime<R> {
    fn now(&self) -> SystemTime {
        self.runtime.current()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.runtime.sleep(duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        self.runtime.child("task").spawn(|_| task).map(drop).boxed()
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        drop(self.runtime.child("work").shared(true).spawn(|_| async move { work() }));
    }

    fn fill(&self, bytes: &mut [u8]) {
        self.random.lock().fill_bytes(bytes);
    }
}
