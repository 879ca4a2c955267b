//! Where credit notes and corrections are still to be answered for.
//!
//! The caller decides what they hold back. Each book's backup carries them, so that they outlast the directory.

use std::collections::BTreeSet;

use gridlock_book::{FirmTag, Side};
use gridlock_protocol::{BookId, RunId};
use serde::{Deserialize, Serialize};

use super::Firm;
use crate::{Error, backup::OpenBook};

/// The invoices of one side with one firm, or only the one with this [tag](gridlock_book::ReferenceTag).
pub type Scope = (Side, FirmTag, Option<u64>);

/// Where debts may return that a credit note or a correction has taken back.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amended {
    /// By documents that were seen here.
    pub seen: BTreeSet<Scope>,
    /// By books from elsewhere.
    pub inherited: BTreeSet<Scope>,
    /// The first run that was not published when the last of those came. What they name may be in it, by a book that is
    /// not here.
    pub inherited_in: Option<RunId>,
}

impl Firm {
    /// What was last [set](Self::set_amended), and what books from elsewhere have added since.
    pub fn amended(&self) -> Result<Amended, Error> {
        self.amended_before(self.newer_book()?.and_then(|newer| newer.id))
    }

    /// For a list that is to replace this book. A folder that has saved books takes no word from an earlier key, but
    /// that book may have been a second computer's, or may hide one.
    pub(super) fn amended_before(&self, newer: Option<BookId>) -> Result<Amended, Error> {
        match newer {
            Some(id) if self.is_under_present_key(id)? || self.receipts()?.is_empty() => {
                self.amended_with(id)
            }
            Some(_) => self.amended_with_listed_partners(),
            None => self.directory.amended(),
        }
    }

    /// Sets what the next books carry. It holds nothing back by itself: see [`Self::hold_back`].
    pub fn set_amended(&self, amended: &Amended) -> Result<(), Error> {
        if self.directory.amended()? == *amended { Ok(()) } else { self.directory.write_amended(amended) }
    }

    pub(super) fn inherit_amended(&self, book: BookId) -> Result<(), Error> {
        self.set_amended(&self.amended_with(book)?)
    }

    /// A book under an earlier key may be a thief's and leave some out, so all such books count with it. If one
    /// of the firm's own may be missing, there may have been a credit note with any partner.
    fn amended_with(&self, book: BookId) -> Result<Amended, Error> {
        let (mut amended, mut scopes) = (self.directory.amended()?, BTreeSet::new());
        if self.is_under_present_key(book)? {
            scopes = self.amended_in(book)?;
        } else {
            let may_lack_some = self.may_hide_an_own_book(book)?;
            for id in self.directory.book_ids()? {
                let other = self.open_book(&self.directory.book(id)?)?;
                if other.may_be_a_thiefs {
                    scopes.extend(self.amended_in(id)?);
                }
                let offered = other.slots.iter().filter(|slot| may_lack_some && slot.amount_cents > 0);
                scopes.extend(offered.map(|slot| (slot.side, slot.counterparty, None)));
            }
        }
        if !scopes.is_empty() {
            amended.inherited.extend(scopes);
            amended.inherited_in = Some(RunId::after(self.gapless_through()?));
        }
        Ok(amended)
    }

    /// If there were too many for the backup, they may be with any firm.
    fn amended_in(&self, book: BookId) -> Result<BTreeSet<Scope>, Error> {
        if let Some(scopes) = OpenBook::of(&self.directory.book(book)?)?.amended {
            return Ok(scopes);
        }
        let mut scopes = BTreeSet::new();
        for id in self.directory.book_ids()? {
            let slots = OpenBook::of(&self.directory.book(id)?)?.slots;
            scopes.extend(slots.iter().map(|slot| (slot.side, slot.counterparty, None)));
        }
        Ok(scopes)
    }
}
