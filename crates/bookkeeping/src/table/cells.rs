//! What can be seen of a cell without its header.

use crate::money::CODES;
use crate::words::WordList;

pub(super) static NO: WordList =
    WordList::new("NO N FALSE F NONE NULL NA NEIN FALSCH NON FAUX FALSO NEE NEJ NE NIE EI TNO");

pub(super) fn is_nothing(cell: &str) -> bool {
    let is_zero = has_digits(cell) && !cell.contains(|c| ('1'..='9').contains(&c));
    let rest = cell.trim_matches(['-', '–', '—', '.', '/', ' ', '€', '£', '$', '☐']);
    is_zero || rest.is_empty() || CODES.has_exactly(rest) && rest != cell || NO.has(cell)
}

pub(super) fn has_digits(cell: &str) -> bool {
    cell.contains(char::is_numeric)
}

pub(super) fn has_cents(cell: &str) -> bool {
    cell.contains(['.', ','])
}
