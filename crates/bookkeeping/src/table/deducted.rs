//! Whether a payment in an unread column is already gone from a row's amount.

use super::cells::has_cents;
use super::{Row, Table};
use crate::Field;
use crate::words::WordList;

/// Sums are looked for among so many columns, and so many of a row's amounts.
const WIDTH: usize = 64;
const MAX_TERMS: usize = 8;
static NO_AMOUNTS: WordList =
    WordList::new("CLEAR CLRNG AUSGL AUGDT AUGBL DOC BELEG DATUM DATEPAID PAIDDATE PAIDON");

impl Table<'_> {
    /// Whether the amount's header says that what this column has is taken off. `Amount due` needs a paid row to show it.
    pub(super) fn is_taken_off(&self, at: usize) -> bool {
        let is_paid_off = |row: &Row| {
            self.cents_in(row, self.layout.columns[&Field::Amount]) == Some(0)
                && self.cents_in(row, at).is_some_and(|it| it > 0)
        };
        !NO_AMOUNTS.is_in(&self.header.cells[at])
            && (self.is_amount_net || (self.is_amount_open && self.entries().any(is_paid_off)))
    }

    /// Whether this cell, in such a column, is an amount and not the row's own.
    pub(super) fn is_a_part(&self, row: &Row, at: usize) -> bool {
        let both = self.cents_in(row, at).zip(self.cents_in(row, self.layout.columns[&Field::Amount]));
        both.is_some_and(|(paid, amount)| paid < amount || (paid > amount && has_cents(&row.cells[at])))
    }

    /// Whether this cell and the amount, perhaps with a discount or a credit, make a total or a price and its tax.
    pub(super) fn adds_up(&self, row: &Row, at: usize) -> bool {
        let cents = |column| self.cents_in(row, column).filter(|&it| it > 0);
        let Some((paid, amount)) = cents(at).zip(cents(self.layout.columns[&Field::Amount])) else {
            return false;
        };
        let others =
            Vec::from_iter(self.unread_columns().take(WIDTH).filter(|&it| it != at).filter_map(cents));
        if others.contains(&(paid + amount)) {
            return true;
        }
        // If the amount is there again, that may be the total.
        let terms = if others.contains(&amount) { &[] } else { &others[..others.len().min(MAX_TERMS)] };
        let mut pairs = terms.iter().enumerate().flat_map(|(at, a)| terms[..at].iter().map(move |b| (a, b)));
        pairs.any(|(a, b)| [a + b, (a - b).abs()].contains(&(paid + amount)))
    }
}
