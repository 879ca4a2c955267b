//! How a row's bill is paid, by the columns that the firm has not chosen.

use std::collections::{HashMap, HashSet};

use gridlock_book::Side;
use jiff::civil::Date;

use super::cells::{has_digits, is_nothing};
use super::headers::is_of_means;
use super::marks::MAX_CODE_CHARS;
use super::{Row, Table};
use crate::meaning::{DEBITS, MEANS, ORDERED, is_negation};
use crate::record::Way;
use crate::settings::key;
use crate::terms::due_by;
use crate::words::{WordList, words};
use crate::{Field, Question};

static TRANSFERS: WordList = WordList::new(
    "TRANSFER BANKTRANSFER WIRE EFT BACS CHAPS SCT UBERWEISUNG UEBERWEISUNG BANKUBERWEISUNG VIREMENT BONIFICO \
     TRANSFERENCIA PRZELEW OVERSCHRIJVING OVERBOEKING TILISIIRTO BANKGIRO OVERFORING NAKAZILO VIRMAN PREVOD PREVODEM \
     ATUTALAS UTALAS PRIKAZ PRIKAZOM PRIKAZEM PREVODOM PRZELEWEM OVERFORSEL BANKOVERFORING BANKOVERFORSEL TRANSAKCIJSKI \
     ULEKANNE PANGAULEKANNE PARSKAITIJUMS PAVEDIMU BANKOVERSCHRIJVING",
);
static BESIDE_TRANSFERS: WordList = WordList::new(
    "BANK SEPA CREDIT ELECTRONIC ONLINE BY PER PAR BANCAIRE BANCARIO BANCARIA BANKOWY BANKOVNI BANKOVNIM BANKOVY BANKOVYM BANKI BANCAR RACUN DAYS TAGE JOURS DIAS GG",
);

/// A column, with the way of each of its cells that speaks for or against a plain transfer.
pub(super) type MeansColumn = (usize, HashMap<String, Way>);

/// Only all of a cell counts.
fn is_a_transfer(cell: &str) -> bool {
    let words = words(cell);
    words.iter().any(|it| TRANSFERS.has(it))
        && words.iter().all(|it| TRANSFERS.has(it) || BESIDE_TRANSFERS.has(it))
}

/// Whether a means of payment is understood to leave a bill open.
pub(super) fn is_paid_later(means: &str) -> bool {
    static DRAFTS: WordList = WordList::new("RIBA RECIBO LCR TRAITE");
    let is_known = |word: &String| [&TRANSFERS, &MEANS, &DRAFTS].iter().any(|it| it.has(word));
    // A ledger's own code keeps its bill out of payment runs all the same.
    let is_a_code = means.chars().count() <= MAX_CODE_CHARS && key(means) != "BAR";
    is_a_code
        || words(means).first().is_some_and(is_known)
        || is_nothing(means)
        || is_a_transfer(means)
        || DEBITS.is_in(means)
        || BESIDE_TRANSFERS.has(means)
}

/// The same for terms. Most have a count of days or a code with one, or say what is yet to be.
pub(super) fn give_credit(terms: &str) -> bool {
    static AHEAD: WordList =
        WordList::new("PREPA ADVANCE UPFRONT VORKASSE VORAUS ANZAHLUNG ANTICIP ACOMPTE VOORUIT");
    static PLAIN: WordList = WordList::new("NET NETTO EOM EONM ENDOFMONTH STANDARD DEFAULT");
    let is_understood =
        has_digits(terms) || PLAIN.has(terms) || is_paid_later(terms) || due_by(terms, Date::ZERO).is_some();
    (is_understood || words(terms).iter().any(|it| is_negation(it))) && !AHEAD.is_in(terms)
}

impl Table<'_> {
    /// Under a header of means, that is whatever is not understood to be a transfer. Elsewhere it is a word for a debit.
    pub(super) fn find_means(&self) -> Vec<MeansColumn> {
        let asked = |words: &str| {
            Way::of([Question::of_words(Side::Payable, Question::MEANS, words)], self.reader.settings)
        };
        let columns = self.unread_columns().map(|at| {
            let header = &self.header.cells[at];
            let (is_of_means, is_of_debits) = (is_of_means(header), DEBITS.is_in(header));
            let way = |cell: &str| match cell {
                _ if is_nothing(cell) && is_of_debits => Way::Stated,
                _ if is_nothing(cell) => Way::Transfer,
                _ if is_of_debits => asked(header),
                _ if is_of_means && DEBITS.is_in(cell) => Way::Other(None),
                _ if is_of_means && is_a_transfer(cell) => Way::Stated,
                _ if is_of_means => asked(cell),
                _ if cell.contains(char::is_alphabetic) && DEBITS.is_in(cell) => {
                    asked(&words(cell).join(" "))
                }
                _ => Way::Transfer,
            };
            let cells = HashSet::<_>::from_iter(self.entries().filter_map(|row| row.cells.get(at)));
            let ways =
                cells.into_iter().map(|cell| (cell, way(cell))).filter(|it| !matches!(it.1, Way::Transfer));
            (at, HashMap::from_iter(ways.map(|(cell, way)| (cell.to_owned(), way))))
        });
        columns.filter(|it| !it.1.is_empty()).collect()
    }

    pub(super) fn way_of(&self, row: &Row) -> Way {
        let of_cells = self.means.iter().filter_map(|(at, ways)| ways.get(row.cells.get(*at)?));
        let ordered = (key(self.layout.cell(row, Field::Status)) == ORDERED).then_some(&Way::Ordered);
        let ways = ordered.into_iter().chain(of_cells);
        ways.min_by_key(|it| !matches!(it, Way::Other(_))).cloned().unwrap_or(Way::Transfer)
    }
}
