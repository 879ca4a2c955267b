//! Lets the pacemaker time the library's views, and its requests for certificates.
//!
//! The library's timeouts are fixed when it starts. So it is given ones of years, and a clock on which a wait for so
//! late a deadline ends when the pacemaker says.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_platform::Platform;

use crate::runtime::Timer;

/// A timeout of one to three times this length is left to the pacemaker.
pub(super) const PACED: Duration = Duration::from_secs(10 * 365 * 86_400);
/// A request with this timeout gets as long as a view does. It and its answer each wait for a lap, as votes do, and
/// views fail and grow longer while the log needs that answer.
pub(super) const PACED_FETCH: Duration = Duration::from_secs(86_400);
const LEAST_FETCH: Duration = Duration::from_secs(1);
/// A longer wait is no view's. The library's resolver sleeps until the end of time when it has nobody to ask. If that
/// ended, it would sleep again at once, and never yield its thread.
const ENDLESS: Duration = PACED.saturating_mul(4);

pub(super) struct ViewTimer<F> {
    pub platform: Platform,
    /// Waits until the current view has timed out.
    pub timed_out: F,
    /// Gives the views' timeout.
    pub timeout: Arc<dyn Fn() -> Duration + Send + Sync>,
}

impl<F> ViewTimer<F> {
    fn fetch_timed_out(&self, asked_at: SystemTime) -> BoxFuture<'static, ()> {
        let left = (self.timeout)().max(LEAST_FETCH).saturating_sub(self.platform.since(asked_at));
        self.platform.sleep(left).boxed()
    }
}

impl<F: Fn() -> BoxFuture<'static, ()> + Send + Sync> Timer for ViewTimer<F> {
    fn now(&self) -> SystemTime {
        self.platform.now()
    }

    fn sleep_until(&self, deadline: SystemTime) -> BoxFuture<'static, ()> {
        let left = deadline.duration_since(self.now()).unwrap_or_default();
        if left > ENDLESS {
            std::future::pending().boxed()
        } else if left > PACED / 2 {
            (self.timed_out)()
        } else if left > PACED_FETCH / 2 {
            self.fetch_timed_out(deadline - PACED_FETCH)
        } else {
            self.platform.sleep(left).boxed()
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner, deterministic};
    use commonware_utils::SystemTimeExt;

    use super::*;

    #[test]
    fn a_view_that_times_out_ends_no_wait_but_its_own() {
        deterministic::Runner::default().start(async |runtime| {
            let platform = crate::runtime::platform_on(runtime);
            let timer =
                ViewTimer { platform, timed_out: || async {}.boxed(), timeout: Arc::new(|| Duration::ZERO) };
            let is_over = |deadline| timer.sleep_until(deadline).now_or_never().is_some();
            assert!((1..=3).all(|times| is_over(timer.now() + times * PACED)));
            assert!(!is_over(timer.now() + Duration::from_secs(1)));
            assert!(!is_over(SystemTime::limit()));
        });
    }
}
