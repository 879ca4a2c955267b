//! Lets the pacemaker time the library's views, and its requests for certificates.
//!
//! The library's timeouts are fixed when it starts. So it is given ones of years, and a clock on which a wait for so
//! late a deadline ends when the pacemaker says.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_platform::Platform;

use crate::runtime::Timer;

/// A timeout of one to three times this length is left to the pacemaker.
pub(super) const PACED: Duration = Duration::from_secs(10 * 365 * 86_400);
/// A request with this timeout gets as long as a view does. It and its answer each wait for a lap, as votes do, and
/// views fail and grow longer while the log needs that answer.
///
/// The library charges a peer this time for each answer that it misses, and then asks it less often. So it must be
/// short, and its deadline is known by its odd nanosecond: this clock shows only whole microseconds.
pub(super) const PACED_FETCH: Duration = Duration::new(1, 1);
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
        let left = (self.timeout)().max(PACED_FETCH).saturating_sub(self.platform.since(asked_at));
        self.platform.sleep(left).boxed()
    }
}

impl<F: Fn() -> BoxFuture<'static, ()> + Send + Sync> Timer for ViewTimer<F> {
    fn now(&self) -> SystemTime {
        let now = self.platform.now();
        now - beyond_the_microsecond(now)
    }

    fn sleep_until(&self, deadline: SystemTime) -> BoxFuture<'static, ()> {
        let left = deadline.duration_since(self.now()).unwrap_or_default();
        if left > ENDLESS {
            std::future::pending().boxed()
        } else if left > PACED / 2 {
            (self.timed_out)()
        } else if beyond_the_microsecond(deadline) == Duration::from_nanos(1) {
            self.fetch_timed_out(deadline - PACED_FETCH)
        } else {
            self.platform.sleep(left).boxed()
        }
    }
}

fn beyond_the_microsecond(time: SystemTime) -> Duration {
    Duration::from_nanos((time.duration_since(UNIX_EPOCH).unwrap_or_default().subsec_nanos() % 1000).into())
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

    #[test]
    fn a_request_waits_as_long_as_a_view_and_its_peer_is_charged_no_more_than_that() {
        deterministic::Runner::default().start(async |runtime| {
            let (platform, view) = (crate::runtime::platform_on(runtime), Duration::from_secs(100));
            let timer =
                ViewTimer { platform, timed_out: || async {}.boxed(), timeout: Arc::new(move || view) };
            let waited = async |timeout| {
                let began = timer.now();
                timer.sleep_until(began + timeout).await;
                timer.platform.since(began).as_secs()
            };
            assert_eq!([waited(PACED_FETCH).await, waited(Duration::from_secs(1)).await], [100, 1]);
            assert!(PACED_FETCH <= view);
        });
    }
}
