//! When a book was completed. A firm or two liars choose when it gets its fifth attestation, so only a clock that is
//! read after that can tell. `docs/cutoffs.md` has the argument.

use std::collections::BTreeMap;

use gridlock_protocol::ServerId;
use serde::{Deserialize, Serialize};

use super::BookKey;

/// A server's word that it has seen books get their fifth attestations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sighting {
    /// How many, since the log began.
    pub completed: u64,
    /// What its clock said afterwards, in milliseconds after 1970.
    pub at_ms: i64,
}

/// The books that five servers hold, and that wait for their date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undated {
    completed: u64,
    /// By what `completed` was with each. Some may have lost attestations since.
    books: BTreeMap<u64, BookKey>,
    numbers: BTreeMap<BookKey, u64>,
    /// Each server's latest, while any book waits.
    sightings: BTreeMap<ServerId, Sighting>,
}

impl Undated {
    /// See [`Sighting::completed`]. `None` if no book waits.
    pub fn completed(&self) -> Option<u64> {
        (!self.books.is_empty()).then_some(self.completed)
    }

    /// The server's latest.
    pub fn sighting_by(&self, server: ServerId) -> Option<Sighting> {
        self.sightings.get(&server).copied()
    }

    /// Takes a book that has got its fifth attestation. If it had lost one, it begins anew.
    pub(super) fn push(&mut self, book: BookKey) {
        self.completed += 1;
        self.books.insert(self.completed, book);
        if let Some(earlier) = self.numbers.insert(book, self.completed) {
            self.books.remove(&earlier);
        }
    }

    /// Takes a sighting in place of the server's last.
    pub(super) fn count(&mut self, server: ServerId, sighting: Sighting) {
        if let Some(completed) = self.completed() {
            self.sightings
                .insert(server, Sighting { completed: completed.min(sighting.completed), ..sighting });
        }
    }

    /// Takes back a server's sighting.
    pub(super) fn withdraw(&mut self, server: ServerId) {
        self.sightings.remove(&server);
    }

    /// Gives up the oldest book, if `date` makes something of the times at which servers had seen it. No later
    /// book has more of those.
    pub(super) fn pop<T>(&mut self, date: impl FnOnce(Vec<i64>) -> Option<T>) -> Option<(BookKey, T)> {
        let oldest = self.books.first_entry()?;
        let seen = self.sightings.values().filter(|sighting| sighting.completed >= *oldest.key());
        let date = date(seen.map(|sighting| sighting.at_ms).collect())?;
        let book = oldest.remove();
        self.numbers.remove(&book);
        if self.books.is_empty() {
            self.sightings.clear();
        }
        Some((book, date))
    }
}
