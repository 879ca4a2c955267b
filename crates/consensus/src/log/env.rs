//! What every part of the log needs of the server around it.

use std::sync::Arc;
use std::time::Duration;

use gridlock_platform::Platform;
use gridlock_platform::disk::{Batch, Store};
use gridlock_protocol::{Charter, SecretKey, ServerId};

use crate::halt::Halt;
use crate::peers::Peers;

const SLOW_SYNC: Duration = Duration::from_secs(10);

/// This server's identity, and its way to clock, disk and network. It holds no state of the log.
pub struct Env {
    /// The cooperative.
    pub charter: Arc<Charter>,
    /// Which of the seven this is.
    pub me: ServerId,
    pub(super) key: SecretKey,
    /// Time, tasks and randomness.
    pub platform: Platform,
    /// The other six.
    pub peers: Arc<Peers>,
    pub(super) store: Arc<dyn Store>,
    pub(super) halt: Halt,
}

impl Env {
    /// Returns once `batch` is on the disk. If the write fails, the server stops and this never returns.
    pub(super) async fn sync(&self, batch: Batch) {
        let mut write = self.store.write(batch);
        let written = match self.platform.within(SLOW_SYNC, &mut write).await {
            Some(written) => written,
            None => {
                tracing::warn!(
                    "the log's disk has not synced for {SLOW_SYNC:?}, and no vote can leave until it does"
                );
                write.await
            }
        };
        self.halt.unless(written).await;
    }
}
