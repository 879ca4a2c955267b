//! A clock that never steps.
//!
//! The library's own runtime reads the wall clock, and the library measures its timeouts by that. So does all that
//! uses [`Platform::now`](gridlock_platform::Platform::now).

#![allow(clippy::disallowed_methods, reason = "it is the real clock beneath the platform")]

use std::time::{Instant, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;

use super::retimed::Timer;

/// It starts at the wall clock's time, and then follows the system's monotonic one.
pub(crate) struct Steady {
    origin: SystemTime,
    started: Instant,
}

impl Steady {
    pub fn start() -> Self {
        Self { origin: SystemTime::now(), started: Instant::now() }
    }
}

impl Timer for Steady {
    fn now(&self) -> SystemTime {
        self.origin + self.started.elapsed()
    }

    fn sleep_until(&self, deadline: SystemTime) -> BoxFuture<'static, ()> {
        tokio::time::sleep(deadline.duration_since(self.now()).unwrap_or_default()).boxed()
    }
}
