//! Stopping the server. A server that is down costs time; one that carries on in doubt may cost more.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use gridlock_platform::disk::StoreError;
use gridlock_platform::sync::Watched;
use gridlock_protocol::{CharterId, VERSION};

/// Why a server stopped.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Halted {
    /// A write failed, or a read that the server cannot do without.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The store of books cannot be read. That may be found long after a start.
    #[error(transparent)]
    DamagedBooks(StoreError),
    /// The log readmitted another process with this server's key.
    #[error("another process is running with this server's key; stop one of them")]
    Superseded,
    /// A peer has seen this server further on than it is.
    #[error("this server has been rolled back to an earlier state; start it again, and it will catch up")]
    RolledBack,
    /// Three peers, and so an honest one, serve another cooperative.
    #[error(
        "its charter has the id {ours}, and its peers' has {theirs}; get a copy of theirs, and do not edit it"
    )]
    OtherCharter {
        /// This server's.
        ours: CharterId,
        /// The peers'.
        theirs: CharterId,
    },
    /// A final block does not follow from those that this server has applied.
    #[error(
        "the log has forked from what this server had. If it was down while an operator was replaced, use `gridlock \
         server recover`; otherwise more than two servers are faulty"
    )]
    Forked,
    /// Four peers have made another state of the same log.
    #[error(
        "its replicated state differs from that of four peers, which is a bug or bad hardware: report it, and use \
         `gridlock server recover` with the release that they run"
    )]
    OtherState,
    /// The charter has put a later version in force.
    #[error(
        "the cooperative has gone on to version {0}, and this release knows none after {VERSION}: upgrade it"
    )]
    Outdated(u8),
    /// A task that must run for ever ended, which is a bug.
    #[error("the {0} task ended unexpectedly")]
    TaskEnded(&'static str),
}

impl Halted {
    /// For an error from the store of books.
    pub fn by_books(error: StoreError) -> Self {
        if matches!(error, StoreError::Damaged(_)) { Self::DamagedBooks(error) } else { Self::Store(error) }
    }
}

/// A switch that any part of the server can throw.
#[derive(Clone, Default)]
pub struct Halt(Arc<Watched<Option<Halted>>>);

impl Halt {
    /// Stops the server. The first reason is the one reported.
    pub fn because(&self, reason: impl Into<Halted>) {
        self.0.update(|first| _ = first.get_or_insert(reason.into()));
    }

    /// The value, or else the server stops and this never returns.
    pub async fn unless<T>(&self, outcome: Result<T, impl Into<Halted>>) -> T {
        match outcome {
            Ok(value) => value,
            Err(error) => {
                self.because(error);
                std::future::pending().await
            }
        }
    }

    /// Runs a task that may end, but that the server cannot do without.
    pub async fn on_panic_of(self, name: &'static str, task: impl Future<Output = ()>) {
        if AssertUnwindSafe(task).catch_unwind().await.is_err() {
            self.because(Halted::TaskEnded(name));
        }
    }

    /// Waits until the switch is thrown.
    pub async fn reason(&self) -> Halted {
        self.0.until(Clone::clone).await
    }
}
