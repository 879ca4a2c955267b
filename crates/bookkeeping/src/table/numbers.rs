//! Rows that only their number shows to be no invoices, such as `Opening balance` and `Credit note 7`.
//!
//! They are left out without a question, since other firms choose numbers and a question stops all sending.

use super::headers::PAYING;
use super::marks::CREDIT_NAMES;
use super::outline::{BALANCES, is_of_sums};
use super::{Entry, Table};
use crate::credits::LOWERING_WORDS;
use crate::meaning::{CREDIT_TYPES, says_ended};
use crate::record::Kind;
use crate::settings::key;
use crate::words::words;
use crate::{Field, Problem};

/// As in `Nota di credito`.
const MAX_NAME_WORDS: usize = 3;

impl Table<'_> {
    /// Debts are positive by now. A row that a total counts is no sum itself.
    pub(super) fn read_numbers(&self, entries: &mut [Entry], is_counted: &[bool]) {
        for Entry { at, record, .. } in entries {
            let number = self.layout.cell(&self.body[*at], Field::Number);
            // Most have too few letters for any of these words.
            let has_a_word = number.split(|c: char| !c.is_alphabetic()).any(|it| it.len() > 2);
            if record.kind != Kind::Invoice || record.amount_cents <= 0 || !has_a_word {
                continue;
            }
            // `TOTAL-7` is one of a series.
            let is_a_sum = || !is_counted[*at] && number.split_whitespace().any(is_of_sums);
            if begins_as_a_credit(number) {
                record.amount_cents = -record.amount_cents;
            } else if !(is_a_sum() || BALANCES.is_in(number) || says_ended(number).is_some()) {
                continue;
            }
            record.kind = Kind::Excluded(Problem::NotAnInvoice(number.to_owned()));
            record.is_guessed = true;
        }
    }
}

/// Or as a payment. A `Progress payment` is a bill.
fn begins_as_a_credit(number: &str) -> bool {
    let words = words(number);
    let mut names = (1..=words.len().min(MAX_NAME_WORDS)).map(|end| key(&words[..end].concat()));
    names.any(|name| {
        [&CREDIT_NAMES, &CREDIT_TYPES, &LOWERING_WORDS, &PAYING].iter().any(|it| it.has_exactly(&name))
    })
}
