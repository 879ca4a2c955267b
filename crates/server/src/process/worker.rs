//! Joins the runner, which computes on threads of its own, to the log and the books.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_book::FirmTag;
use gridlock_charter::{AuditShare, BookId, Refusal, RunId, RunStatus, StatementBundle};
use gridlock_runner::{HeldBook, Host, Roster, RunEntry, RunState, Runner};

use crate::api::Worker;
use crate::ledger::Motion;
use crate::node::Node;

impl Host for Node {
    fn state(&self) -> Option<Arc<RunState>> {
        self.books.is_complete().then(|| self.core.replica.runs.read().clone())
    }

    fn submit(&self, entry: RunEntry) {
        self.core.submit(&Motion::Run(entry));
    }

    fn roster(&self, run: RunId) -> io::Result<Roster> {
        let roster = self.core.replica.ledger.read().roster(&self.core.charter, run);
        roster.ok_or_else(|| io::Error::other(format!("run {run} is not in progress")))
    }

    fn book(&self, firm: FirmTag, book: BookId) -> io::Result<HeldBook> {
        let deposit = self.books.get((firm, book));
        let deposit =
            deposit.ok_or_else(|| io::Error::other("a book is still being copied from the peers"))?;
        Ok(HeldBook { blob: Arc::unwrap_or_clone(deposit.body).blob, seeds: deposit.seeds })
    }
}

/// The runner reads its disk as it answers, so it is asked from threads that may block.
pub struct Blocking(pub Arc<Runner>);

impl Blocking {
    fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Runner) -> Result<T, Refusal> + Send + 'static,
    ) -> BoxFuture<'static, Result<T, Refusal>> {
        let runner = self.0.clone();
        tokio::task::spawn_blocking(move || question(&runner))
            .map(|it| it.unwrap_or(Err(Refusal::Busy)))
            .boxed()
    }
}

impl Worker for Blocking {
    fn statement(&self, run: RunId, firm: FirmTag) -> BoxFuture<'static, Result<StatementBundle, Refusal>> {
        self.ask(move |runner| runner.statement(run, firm))
    }

    fn audit(&self, run: RunId) -> BoxFuture<'static, Result<AuditShare, Refusal>> {
        self.ask(move |runner| runner.audit(run))
    }

    fn status(&self) -> Option<RunStatus> {
        self.0.status()
    }
}
