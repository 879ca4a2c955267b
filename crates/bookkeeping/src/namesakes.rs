//! One name and one invoice number under two ids. A firm has several ids, but two firms may also share a name.

use std::cell::OnceCell;
use std::collections::HashMap;

use gridlock_book::{Invoice, Side, normalise_number};

use crate::Place;
use crate::settings::key;

/// Rows of a ledger that give an id, which the firm has said nothing about.
#[derive(Default)]
pub(crate) struct Namesakes {
    by_name: HashMap<String, Rows>,
}

/// Those with one name.
#[derive(Default)]
struct Rows {
    all: Vec<Row>,
    has_several_ids: bool,
    /// Two ids are enough to find one that differs from any. Most names have one id, and never need this.
    by_number: OnceCell<HashMap<(Side, String), Vec<usize>>>,
}

struct Row {
    side: Side,
    number: String,
    id: String,
    place: Place,
}

impl Namesakes {
    pub fn note(&mut self, side: Side, name: &str, number: &str, id: &str, place: &Place) {
        let name = key(name);
        if name.is_empty() {
            return;
        }
        let rows = self.by_name.entry(name).or_default();
        rows.has_several_ids |= rows.all.first().is_some_and(|first| first.id != id);
        rows.all.push(Row { side, number: number.to_owned(), id: id.to_owned(), place: place.clone() });
    }

    /// The id and the place of a row that may be of this invoice.
    pub fn of(&self, invoice: &Invoice) -> Option<(&String, &Place)> {
        let rows = self.by_name.get(&key(&invoice.name))?;
        if !rows.has_several_ids && rows.all[0].id == invoice.counterparty {
            return None;
        }
        let by_number = rows.by_number.get_or_init(|| rows.index());
        let found = by_number.get(&(invoice.side, normalise_number(&invoice.number)))?;
        let row = found.iter().map(|&at| &rows.all[at]).find(|row| row.id != invoice.counterparty)?;
        Some((&row.id, &row.place))
    }
}

impl Rows {
    fn index(&self) -> HashMap<(Side, String), Vec<usize>> {
        let mut by_number = HashMap::<_, Vec<usize>>::new();
        for (at, row) in self.all.iter().enumerate() {
            let kept = by_number.entry((row.side, normalise_number(&row.number))).or_default();
            if kept.len() < 2 && kept.iter().all(|&other| self.all[other].id != row.id) {
                kept.push(at);
            }
        }
        by_number
    }
}
