//! One firm at work. It sends and fetches through the real client library.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use gridlock_client::Error;
use gridlock_protocol::Refusal;
use tokio::time::sleep;

use super::{Clients, extras};
use crate::history::{Book, Firm, Invoice, Item, Run};

/// How a firm goes about its business.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Habit {
    /// Books each statement as soon as it can, and keeps sending.
    Diligent,
    /// Keeps sending, and books statements only when the servers insist.
    Stale,
    /// Sends one book, which stands until it expires.
    Absent,
}

pub(super) struct Bookkeeper {
    clients: Arc<Clients>,
    firm: Firm,
    rng: Rng,
    habit: Habit,
    sequence: u64,
    booked_through: Run,
    booked_cents: HashMap<Invoice, u64>,
}

impl Bookkeeper {
    pub fn new(clients: Arc<Clients>, firm: Firm) -> Self {
        let habit = [Habit::Diligent, Habit::Stale, Habit::Diligent, Habit::Stale, Habit::Absent][firm % 5];
        let rng = Rng::with_seed(clients.load.seed ^ (firm as u64 + 1) << 32);
        let booked_through = clients.first_run - 1;
        Self { clients, firm, rng, habit, sequence: 0, booked_through, booked_cents: HashMap::new() }
    }

    /// Works until its task is dropped.
    pub async fn work(mut self) {
        loop {
            sleep(Duration::from_millis(self.rng.u64(..2 * self.clients.load.pause_ms))).await;
            if self.habit == Habit::Diligent {
                self.book_statements().await;
            }
            if self.rng.u8(..4) == 0 {
                self.clients.account(self.firm).await;
                if self.clients.client.charter().hides_members() {
                    extras::list_members(&self.clients, self.firm).await;
                }
            }
            if self.clients.load.extras && self.rng.u8(..8) == 0 {
                extras::list_members(&self.clients, self.firm).await;
            }
            if self.habit != Habit::Absent || self.clients.newest_saved.lock()[self.firm].is_none() {
                self.send().await;
            }
        }
    }

    async fn book_statements(&mut self) {
        while self.booked_through < self.clients.published() {
            let Ok(lines) = self.clients.fetch(self.firm, self.booked_through + 1).await else { return };
            for (invoice, setoff_cents) in lines {
                *self.booked_cents.entry(invoice).or_default() += setoff_cents;
            }
            self.booked_through += 1;
            if self.clients.load.extras {
                extras::give_notice(&self.clients, self.firm, self.booked_through).await.ok();
            }
        }
    }

    /// Each book forgets a tenth of the ledger, so that it matters which book a run takes.
    fn write(&mut self) -> Book {
        let night = self.clients.open_run().saturating_sub(self.clients.first_run);
        let mut items = Vec::new();
        for deal in self.clients.deals[self.firm].iter().filter(|deal| deal.night <= night) {
            let face_cents = deal.face_cents;
            let cents = face_cents.saturating_sub(self.booked_cents.get(&deal.invoice).copied().unwrap_or(0));
            if cents > 0 && self.rng.u8(..10) > 0 {
                let choice = self.clients.load.extras.then(|| extras::choose(&self.clients, &mut self.rng));
                items.push(Item { invoice: deal.invoice, face_cents, cents, choice });
            }
        }
        self.sequence += 1;
        Book {
            firm: self.firm,
            sequence: self.sequence,
            accounts_for: self.booked_through,
            items,
            padded_to: None,
        }
    }

    async fn send(&mut self) {
        let book = self.write();
        match self.clients.recorder.save(&self.clients.owners[self.firm], book).await {
            Ok(saved) => self.clients.newest_saved.lock()[self.firm] = Some(saved.admission.book),
            Err(Error::Refused(Refusal::TooFarBehind { .. })) => self.book_statements().await,
            Err(_) => {}
        }
    }
}
