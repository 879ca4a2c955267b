//! One name and one invoice number under two ids. A firm has several ids, but two firms may also share a name.

use std::collections::HashMap;

use gridlock_book::{Invoice, Side, normalise_number};

use crate::Place;
use crate::settings::key;

/// Rows of a ledger that give an id, which the firm has said nothing about.
#[derive(Default)]
pub(crate) struct Namesakes {
    /// By side, name and number. Two ids are enough to find one that differs from any.
    rows: HashMap<(Side, String, String), Vec<(String, Place)>>,
}

impl Namesakes {
    pub fn note(&mut self, side: Side, name: &str, number: &str, id: &str, place: &Place) {
        if key(name).is_empty() {
            return;
        }
        let ids = self.rows.entry((side, key(name), normalise_number(number))).or_default();
        if ids.len() < 2 && ids.iter().all(|(known, _)| known != id) {
            ids.reserve_exact(1);
            ids.push((id.to_owned(), place.clone()));
        }
    }

    /// The id and the place of a row that may be of this invoice.
    pub fn of(&self, invoice: &Invoice) -> Option<&(String, Place)> {
        let ids = self.rows.get(&(invoice.side, key(&invoice.name), normalise_number(&invoice.number)))?;
        ids.iter().find(|(id, _)| *id != invoice.counterparty)
    }
}
