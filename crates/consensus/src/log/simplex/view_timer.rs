//! Lets the pacemaker time the library's views.
//!
//! The library's timeouts are fixed when it starts. So it is given ones of years, and a clock on which a wait for so
//! late a deadline ends when the pacemaker says.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;

use super::voter::Voter;
use crate::runtime::Timer;

/// A timeout of at least this length is left to the pacemaker.
pub(super) const PACED: Duration = Duration::from_secs(10 * 365 * 86_400);

pub(super) struct ViewTimer(pub Arc<Voter>);

impl Timer for ViewTimer {
    fn now(&self) -> SystemTime {
        self.0.env.platform.now()
    }

    fn sleep_until(&self, deadline: SystemTime) -> BoxFuture<'static, ()> {
        let voter = self.0.clone();
        let left = deadline.duration_since(self.now()).unwrap_or_default();
        if left > PACED / 2 {
            async move { voter.pacemaker.timed_out().await }.boxed()
        } else {
            self.0.env.platform.sleep(left).boxed()
        }
    }
}
