//! Rows that show an invoice as paid, cancelled or reduced, and whose firm is not known.
//!
//! Most are of firms that are no members, and nobody is asked for those. One matters only if an open invoice has its
//! side and number. A firm has several ids, so a row with an id is kept too, for invoices that also have its name.

use std::collections::{BTreeMap, HashMap};

use gridlock_book::{Invoice, Side, normalise_number};

use crate::review::Closing;
use crate::settings::key;

/// Such a row.
pub(crate) struct Stranger {
    /// The contact's name, which may be empty.
    pub name: String,
    pub closing: Closing,
}

impl Stranger {
    /// Whether it has the name that the invoice has, which leaves nothing to ask.
    pub fn is_named_on(&self, invoice: &Invoice) -> bool {
        let name = key(&self.name);
        !name.is_empty() && name == key(&invoice.name)
    }
}

/// Those of one file with one side and number, by the key of the name.
type Rows = BTreeMap<String, Stranger>;

/// By side and number, and then by file.
type Index = HashMap<(Side, String), BTreeMap<usize, Rows>>;

#[derive(Default)]
pub(crate) struct Strangers {
    without_id: Index,
    with_id: Index,
}

impl Strangers {
    pub fn note(&mut self, side: Side, number: String, has_id: bool, row: Stranger) {
        let index = if has_id { &mut self.with_id } else { &mut self.without_id };
        let rows = index.entry((side, number)).or_default().entry(row.closing.file).or_default();
        let name = key(&row.name);
        if row.closing.is_deduction || !rows.contains_key(&name) {
            rows.insert(name, row);
        }
    }

    /// The number is normalised.
    pub fn has(&self, side: Side, number: &str) -> bool {
        [&self.with_id, &self.without_id]
            .iter()
            .any(|it| !it.is_empty() && it.contains_key(&(side, number.to_owned())))
    }

    /// A row that may be of this invoice. A file that has the invoice as open means another firm by another name.
    pub fn closing(&self, invoice: &Invoice, is_open_in: impl Fn(usize) -> bool) -> Option<&Stranger> {
        if self.with_id.is_empty() && self.without_id.is_empty() {
            return None;
        }
        let number = (invoice.side, normalise_number(&invoice.number));
        let name = key(&invoice.name);
        let mut with_id =
            self.with_id.get(&number).into_iter().flatten().filter(|(file, _)| !is_open_in(**file));
        let namesake = with_id.find_map(|(_, rows)| rows.get(&name).filter(|row| row.is_named_on(invoice)));
        let without_id = self.without_id.get(&number).into_iter().flatten().find_map(|(&file, rows)| {
            let named = rows.get(&name).filter(|row| row.is_named_on(invoice));
            if is_open_in(file) {
                named.filter(|row| row.closing.is_deduction)
            } else {
                named.or(rows.values().next())
            }
        });
        namesake.or(without_id)
    }
}
