//! Tasks and timers for a caller: tokio's, or in a browser those of its event loop.

#[cfg(not(target_family = "wasm"))]
pub use tokio::{
    spawn,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

#[cfg(target_family = "wasm")]
pub use self::browser::*;

/// Seconds since 1970, by this machine's clock.
pub fn unix_seconds() -> u64 {
    #[cfg(not(target_family = "wasm"))]
    use std::time::SystemTime;
    #[cfg(target_family = "wasm")]
    use web_time::SystemTime;
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

#[cfg(target_family = "wasm")]
mod browser {
    pub use tokio_with_wasm::{
        spawn,
        task::{AbortHandle, JoinSet},
        time::{Elapsed, sleep, timeout},
    };
    pub use web_time::Instant;

    /// Waits until `deadline`.
    pub async fn sleep_until(deadline: Instant) {
        sleep(deadline.saturating_duration_since(Instant::now())).await;
    }

    /// Gives `future` until `deadline`.
    pub async fn timeout_at<T>(deadline: Instant, future: impl Future<Output = T>) -> Result<T, Elapsed> {
        timeout(deadline.saturating_duration_since(Instant::now()), future).await
    }
}
