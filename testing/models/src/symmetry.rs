//! Intake and the close treat all servers alike. So states that differ only in the servers' numbers need one visit.
//!
//! The checker tells states apart by their hashes. Those of [`Anonymous`] and [`Unordered`] together cover all but
//! the numbers, provided that the model keeps, for each server, all that it has told the state.

use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};

use gridlock_protocol::{BookId, Charter, ServerId};
use gridlock_rules::state::{Command, Firm, Summary};

use crate::replica::Replica;

/// A replica whose hash leaves out who has attested to which book, and who has told what time.
#[derive(Clone, Debug, PartialEq)]
pub struct Anonymous {
    pub replica: Replica,
    books: [Summary; 2],
    /// The state keeps pending books in order.
    pending_longest: Option<BookId>,
}

impl Anonymous {
    pub fn new(charter: &Charter, books: [Summary; 2]) -> Self {
        Self { replica: Replica::new(charter), books, pending_longest: None }
    }

    pub fn apply(&mut self, charter: &Charter, author: ServerId, command: Command) {
        self.replica.apply(charter, author, command);
        self.note_order();
    }

    pub fn readmit(&mut self, server: ServerId) {
        self.replica.readmit(server);
        self.note_order();
    }

    pub fn firm(&self) -> &Firm {
        self.replica.firm(self.books[0].firm).unwrap()
    }

    /// For each book, whether the server's attestation is waiting for others.
    pub fn attestations(&self, server: ServerId) -> [bool; 2] {
        self.books.map(|book| self.firm().is_pending_at(server, book.id))
    }

    fn note_order(&mut self) {
        let is_pending = |book: &BookId| ServerId::ALL.iter().any(|&id| self.firm().is_pending_at(id, *book));
        self.pending_longest =
            self.pending_longest.into_iter().chain(self.books.map(|book| book.id)).find(is_pending);
    }
}

impl Hash for Anonymous {
    /// A readmission takes back all that a server has said.
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut replica = self.replica.clone();
        ServerId::ALL.into_iter().for_each(|server| replica.readmit(server));
        (replica, self.pending_longest).hash(hasher);
    }
}

/// Something for each server, whose hash leaves out the order.
#[derive(Clone, Debug, PartialEq)]
pub struct Unordered<T>(pub [T; ServerId::COUNT]);

impl<T: PartialEq> Unordered<T> {
    /// The first of each kind. Whatever the others could do leads to the same state.
    pub fn distinct(&self) -> impl Iterator<Item = (ServerId, &T)> {
        ServerId::ALL.into_iter().zip(&self.0).filter(|(id, server)| !self.0[..id.index()].contains(server))
    }
}

impl<T: Hash + Ord> Hash for Unordered<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut sorted = self.0.each_ref();
        sorted.sort();
        sorted.hash(hasher);
    }
}

impl<T> Deref for Unordered<T> {
    type Target = [T; ServerId::COUNT];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for Unordered<T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
