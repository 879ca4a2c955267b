//! Compares the index with the replicated state, one firm at a time: signs receipts, erases, and lists repairs.

use std::sync::Arc;
use std::time::Duration;

use gridlock_book::FirmTag;
use gridlock_protocol::{Admission, Receipt, Refusal};
use tokio::sync::oneshot;

use super::{Books, Index, Priority, Record, keys_of};
use gridlock_rules::state::{BookKey, State};

/// Firms looked at under one hold of the locks, and so roughly the receipts under one signature.
const FIRMS_A_TURN: usize = 2048;
const TURN_GAP: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Actions {
    receipts: Vec<(Admission, oneshot::Sender<Result<Receipt, Refusal>>)>,
    erase: Vec<BookKey>,
}

impl Books {
    pub(super) async fn reconcile(self: Arc<Self>) {
        // Before that, our replicated state may be old, and we might erase what a newer one needs.
        self.core.log.readmitted().await;
        self.core.replica.touched.update(|touched| touched.everyone = true);
        while self.take_turn() {
            self.core.platform.sleep(TURN_GAP).await;
        }
        futures::join!(self.become_ready(), async {
            loop {
                self.core.replica.touched.when(|touched| touched.everyone || !touched.firms.is_empty()).await;
                self.take_turn();
                self.core.platform.sleep(TURN_GAP).await;
            }
        });
    }

    /// Declares this server ready once the books in use have been found on its disk, or fetched.
    async fn become_ready(&self) {
        self.await_backlog(Priority::Urgent).await;
        tracing::info!("holding the books in use, and answering");
        self.is_ready.update(|is_ready| *is_ready = true);
    }

    /// Looks at some of the touched firms. True if there may be more.
    fn take_turn(&self) -> bool {
        let core = &self.core;
        if core.replica.touched.update(|touched| std::mem::take(&mut touched.everyone)) {
            let everyone: Vec<_> = core.replica.state.read().firms().keys().copied().collect();
            core.replica.touch(everyone);
            self.is_scrub_due.update(|is_due| *is_due = true);
        }
        let firms: Vec<_> = core
            .replica
            .touched
            .update(|touched| std::iter::from_fn(|| touched.firms.pop_first()).take(FIRMS_A_TURN).collect());

        let mut actions = Actions::default();
        {
            let (state, mut index) = (core.replica.state.read(), self.index.lock());
            for &firm in &firms {
                self.review_entries(&state, &mut index, firm, &mut actions);
                self.review_missing(&state, &mut index, firm);
            }
            self.erase(
                &mut index,
                actions.erase.iter().flat_map(|&key| Record::ALL.map(|it| it.of(key))).collect(),
            );
        }
        if !actions.receipts.is_empty() {
            let (admissions, replies): (Vec<_>, Vec<_>) = actions.receipts.into_iter().unzip();
            let receipts = Receipt::sign_batch(core.charter.id(), core.me, &core.key, &admissions);
            for (reply, receipt) in replies.into_iter().zip(receipts) {
                let _ = reply.send(Ok(receipt));
            }
        }
        firms.len() == FIRMS_A_TURN
    }

    /// Answers those who wait for a book that the replicated state has decided on, erases what nothing needs,
    /// and leaves the older books to `scrub`.
    fn review_entries(&self, state: &State, index: &mut Index, tag: FirmTag, actions: &mut Actions) {
        let Ok(firm) = state.firm(tag) else { return };
        let in_use = state.books_in_use(firm);
        let dropped = index.entries.extract_if(keys_of(tag), |&(_, id), entry| {
            let is_needed = entry.pins > 0 || firm.book(id).is_some() || firm.is_pending_at(self.core.me, id);
            for (summary, reply) in std::mem::take(&mut entry.waiting) {
                match state.verdict(&self.core.enacted(), &summary) {
                    Ok(Some(admission)) if entry.is_durable => actions.receipts.push((admission, reply)),
                    Err(refusal) => _ = reply.send(Err(refusal)),
                    Ok(_) if is_needed && !reply.is_closed() => entry.waiting.push((summary, reply)),
                    // Dropping the reply tells the firm to ask again.
                    Ok(_) => {}
                }
            }
            let is_older = firm.book(id).is_some() && in_use.iter().all(|book| book.summary.id != id);
            !is_needed || is_older && entry.pins == 0 && entry.waiting.is_empty()
        });
        actions.erase.extend(dropped.map(|(key, _)| key).filter(|&(_, id)| firm.book(id).is_none()));
    }

    /// Lists for repair the firm's books in use that we are not known to hold, and drops those that are not kept.
    fn review_missing(&self, state: &State, index: &mut Index, tag: FirmTag) {
        let Ok(firm) = state.firm(tag) else { return };
        index.missing.extract_if(keys_of(tag), |&(_, id), _| firm.book(id).is_none()).for_each(drop);
        index.lost.extract_if(keys_of(tag), |&(_, id), _| firm.book(id).is_none()).for_each(drop);
        for key in state.books_in_use(firm).iter().map(|book| book.summary.key()) {
            if !index.holds(key) {
                index.list_missing(key, Priority::Urgent, self.core.platform.now());
            }
        }
    }
}
