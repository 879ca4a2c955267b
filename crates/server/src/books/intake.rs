//! The first step of saving: check a deposit, sync it, and say so in the log.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_protocol::{Deposit, Receipt, Refusal};
use tokio::sync::{Semaphore, oneshot};

use super::contents::is_in_pieces;
use super::{Books, keys_of};
use crate::rate_limit::Spending;
use gridlock_rules::state::{BOOKS_AN_ENTRY, Command, PENDING_A_SERVER, Summary};

/// How long a firm is kept waiting before it is told to ask again.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(20);
/// It gets a second more for so many bytes, since asking again means sending the book again, and the other servers may
/// still be reading it. A client allows five times as long.
const BYTES_A_SECOND: u64 = 500_000;
/// With this many books waiting for the log, further firms are told to come back.
const MAX_UNLOGGED: usize = 1 << 16;
/// Writes and entries that one firm may have under way.
const MAX_PINS_A_FIRM: u32 = 2 * PENDING_A_SERVER as u32;
/// The seconds between a firm's books beyond `max_books_a_run`. A client keeps trying for much longer.
const PAUSE_AFTER_MANY_S: u64 = 5;
/// Calls that wait for one book's receipt. A further one takes the place of the oldest.
const MAX_WAITING_A_BOOK: usize = 4;
/// Entries under way at once. While they are, the next one fills up, so batches grow with the load.
const ENTRIES_IN_FLIGHT: usize = 12;
const ENTRY_GAP: Duration = Duration::from_millis(5);
/// For each entry under way, so that they are spread over a second in which two leaders stall.
const FURTHER_GAP: Duration = Duration::from_millis(15);

impl Books {
    /// Checks a firm's book and begins to write it. What that gives waits for the receipt, and should be awaited once the
    /// deposit is dropped. Either future may be dropped: once the write has begun, the log is told regardless.
    pub async fn save(
        self: &Arc<Self>,
        deposit: &Deposit,
    ) -> Result<BoxFuture<'static, Result<Receipt, Refusal>>, Refusal> {
        let summary = self.precheck(deposit)?;
        let mut turn = self.core.rate_limits.turn(summary.bytes()).await;
        let written = turn.work(|| {
            deposit.body.check(&deposit.signed.header)?;
            Ok::<_, Refusal>(match is_in_pieces(&deposit.signed.header) {
                true => self.store_in_pieces(summary.key(), deposit.clone()).boxed(),
                false => self.store_deposits(vec![(summary.key(), deposit.clone())]).boxed(),
            })
        })?;
        turn.step_aside(summary.bytes());
        let (reply, receipt) = oneshot::channel();
        let books = self.clone();
        let writing = self.core.platform.spawn(async move {
            written.await;
            drop(turn);
            books.await_admission(summary, reply);
        });
        // The receipt needs four other servers, which may get this connection's books in another order.
        gridlock_net::give_back_place();
        let core = self.core.clone();
        let answer = async move {
            let receipt = async {
                writing.await;
                gridlock_net::give_back_memory();
                receipt.await.ok()
            };
            let timeout = RECEIPT_TIMEOUT + Duration::from_secs(summary.bytes() / BYTES_A_SECOND);
            core.platform.within(timeout, receipt).await.flatten().unwrap_or_else(|| {
                core.replica.touch([summary.firm]);
                Err(Refusal::NotYet)
            })
        };
        Ok(answer.boxed())
    }

    fn await_admission(&self, summary: Summary, reply: oneshot::Sender<Result<Receipt, Refusal>>) {
        {
            let mut index = self.index.lock();
            let waiting = &mut index.entries.entry(summary.key()).or_default().waiting;
            if waiting.len() == MAX_WAITING_A_BOOK {
                waiting.remove(0);
            }
            waiting.push((summary, reply));
        }
        if self.is_known_to_the_log(&summary) {
            self.unpin(std::iter::once(summary.key()));
        } else {
            self.unlogged.update(|unlogged| unlogged.push(summary));
        }
    }

    /// Refuses all that can be refused without reading the slots and the backup, and charges the firm.
    fn precheck(&self, deposit: &Deposit) -> Result<Summary, Refusal> {
        let (core, header) = (&self.core, &deposit.signed.header);
        if self.unlogged.read().len() >= MAX_UNLOGGED {
            return Err(Refusal::Busy);
        }
        let generation =
            core.authenticate(header.firm, |key| deposit.signed.verify(core.charter.id(), key))?;
        header.check()?;
        // Every server has the signature. Only the firm has our seeds, so only it can use up its rate limits.
        deposit.check_seeds(core.me)?;
        let sender = (header.firm, generation);
        core.rate_limits.take(Spending::Requests(Some(sender)), 1)?;
        let summary = Summary::of(header, generation);
        core.replica.state.read().verdict(&core.enacted(), &summary)?;
        // Until this server starts again under the new keys, it would give the former operator copies.
        if header.epoch > core.charter.epoch() {
            return Err(Refusal::NotYet);
        }
        let pins: u32 =
            self.index.lock().entries.range(keys_of(header.firm)).map(|(_, entry)| entry.pins).sum();
        if pins >= MAX_PINS_A_FIRM {
            return Err(Refusal::Busy);
        }
        let is_held = self.holds(summary.key());
        if !is_held && core.replica.state.read().has_sent_many(core.enacted().limits(), header.firm) {
            core.rate_limits.take(Spending::Paused(sender), PAUSE_AFTER_MANY_S)?;
        }
        let spending = match is_held {
            true => Spending::Read(Some(sender)),
            false => Spending::Written(sender),
        };
        core.rate_limits.take(spending, summary.bytes())?;
        Ok(summary)
    }

    fn is_known_to_the_log(&self, summary: &Summary) -> bool {
        let state = self.core.replica.state.read();
        state
            .firm(summary.firm)
            .is_ok_and(|firm| firm.book(summary.id).is_some() || firm.is_pending_at(self.core.me, summary.id))
    }

    /// Tells the log of the stored books, thousands under one signature.
    pub(super) async fn log_stored(self: Arc<Self>) {
        let places = Arc::new(Semaphore::new(ENTRIES_IN_FLIGHT));
        loop {
            self.unlogged.when(|unlogged| !unlogged.is_empty()).await;
            let in_flight = ENTRIES_IN_FLIGHT - places.available_permits();
            self.core.platform.sleep(ENTRY_GAP + FURTHER_GAP * in_flight as u32).await;
            let place = places.clone().acquire_owned().await;
            let batch: Vec<_> = self
                .unlogged
                .update(|unlogged| unlogged.drain(..unlogged.len().min(BOOKS_AN_ENTRY)).collect());
            let ticket = self.core.submit(&Command::Stored(batch.clone()));
            let books = self.clone();
            drop(self.core.platform.spawn(async move {
                if let Some(ticket) = ticket {
                    books.core.log.applied(ticket).await;
                }
                books.unpin(batch.iter().map(Summary::key));
                drop(place);
            }));
        }
    }
}
