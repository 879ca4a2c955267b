//! Due dates in a column that the firm has not chosen, and whose header or cells leave a doubt.

use std::cmp::Reverse;

use gridlock_book::Side;
use jiff::civil::Date;

use super::Row;
use super::layout::{ENDED, ISSUED_HEADERS, Layout, cells, is_date, names_due_dates};
use crate::date::{parse_date, parse_day_number};
use crate::meaning::Meaning;
use crate::words::WordList;
use crate::{DateOrder, Field, Question, Settings};

/// Parts of the headers of other days: of the invoice, its booking, the delivery or a discount.
pub(super) static OTHER_DAYS: WordList = WordList::new(
    "ISSUE EMISSION EMISION EMISSAO IZDAJ IZDAVANJ WYSTAWIEN VYSTAVEN POSTING POSTED BOOKING BUCHUNG CREATED \
     MODIFIED UPDATED PRINTED ORDERDATE BESTELLDAT DELIVER LIEFERDAT DISCOUNT SKONTO ESCOMPTE",
);
/// As in `Settlement date` and `To be paid by`, which may lie ahead.
static SETTLING: WordList = WordList::new("SETTLEMENT SETTLEBY BEPAID REGLEMENT");
/// Whole headers that say only "date" or "invoice date".
static PLAIN_DATES: WordList = WordList::new(
    "DATA DATO FECHA FECHAFACTURA FECHADEFACTURA DATEFACTURE DATEDEFACTURE DATAFATTURA DATADOCUMENTO FACTUURDATUM \
     FAKTURADATUM FAKTURADATO DATUMRACUNA DOCDATE INVDATE ISSUED",
);
/// Parts of a header under which a number may be a day.
pub(super) static DAY_WORDS: WordList =
    WordList::new("DATE DATUM DATA DATO FECHA VTO VENC SCAD VALUT TERMIN EXPIR");

/// The columns that may hold due dates, where none are read yet.
#[derive(Default)]
pub(super) struct Dues {
    /// Each with the firm's answer.
    columns: Vec<(usize, Option<Meaning>)>,
}

impl Dues {
    pub fn of(layout: &Layout, header: &Row, body: &[Row], today: Option<Date>, settings: &Settings) -> Self {
        // A layout that is built in has its own header for them.
        if layout.is_sign_known || layout.columns.contains_key(&Field::Due) {
            return Self::default();
        }
        let issued = column_of_issue(layout, header);
        let may_be_due = |&(column, name): &(usize, &str)| {
            if layout.is_read(column) || OTHER_DAYS.is_within(name) {
                false
            } else if settings.meaning(&question(name)) == Some(Meaning::Debt) {
                true
            } else if ENDED.is_within(name) && !SETTLING.is_within(name) {
                false
            } else if is_of_issue(name) {
                // The issuer's day may begin sooner than the firm's.
                today
                    .and_then(|it| it.tomorrow().ok())
                    .is_some_and(|day| cells(body, column).any(|it| is_after(it, day)))
                    || issued.is_some_and(|issued| has_terms(body, column, issued))
            } else if mostly(body, column, is_date) {
                issued.is_none_or(|issued| body.iter().any(|row| may_be_later(row, column, issued)))
            } else {
                // Under any other header, these are postcodes or accounts.
                (names_due_dates(name) || DAY_WORDS.is_within(name))
                    && holds_day_numbers(layout, body, column)
            }
        };
        let answered = |(column, name)| (column, settings.meaning(&question(name)));
        Self { columns: header.cells.iter().enumerate().filter(may_be_due).map(answered).collect() }
    }

    /// The one of which the firm has said that it holds them.
    pub fn confirmed(&self) -> Option<usize> {
        self.columns.iter().find(|(_, answer)| *answer == Some(Meaning::Debt)).map(|&(column, _)| column)
    }

    pub fn has(&self, column: usize) -> bool {
        self.columns.iter().any(|&(it, _)| it == column)
    }

    /// Every bill waits for each of these, so only a few are asked at a time.
    pub fn questions(&self, header: &Row) -> Vec<Question> {
        const MOST: usize = 4;
        if self.confirmed().is_some() {
            return Vec::new();
        }
        let open = self.columns.iter().filter(|(_, answer)| answer.is_none());
        open.take(MOST).map(|&(column, _)| question(&header.cells[column])).collect()
    }
}

fn is_of_issue(header: &str) -> bool {
    ISSUED_HEADERS.has(header) || PLAIN_DATES.has(header)
}

/// Chosen or not. `Invoice date` says more than `Date`.
pub(super) fn column_of_issue(layout: &Layout, header: &Row) -> Option<usize> {
    let named = header.cells.iter().enumerate().filter(|(_, name)| is_of_issue(name));
    let longest = named.min_by_key(|(_, name)| Reverse(name.len()));
    layout.columns.get(&Field::Issued).copied().or(longest.map(|(column, _)| column))
}

/// Whether half of its days are a week or more after those of issue. A bill is booked sooner.
fn has_terms(body: &[Row], column: usize, issued: usize) -> bool {
    let days = Vec::from_iter(body.iter().filter_map(|row| days_after(row, column, issued).min()));
    !days.is_empty() && 2 * days.iter().filter(|&&it| it >= 7).count() >= days.len()
}

/// Only a bill drops out before it is due, so nobody is asked about receivables.
fn question(header: &str) -> Question {
    Question::new(Side::Payable, Question::DUE, header)
}

/// And not the open amounts once more.
pub(super) fn holds_day_numbers(layout: &Layout, body: &[Row], column: usize) -> bool {
    mostly(body, column, |cell| parse_day_number(cell).is_some())
        && body
            .iter()
            .any(|row| row.cells.get(column).is_some_and(|it| it != layout.cell(row, Field::Amount)))
}

/// Of the cells with a digit. Among many references, one may look like a date.
fn mostly(body: &[Row], column: usize, fits: fn(&str) -> bool) -> bool {
    let figures = || cells(body, column).filter(|cell| cell.contains(|c| ('1'..='9').contains(&c)));
    let fitting = figures().filter(|cell| fits(cell)).count();
    fitting > 0 && 2 * fitting >= figures().count()
}

/// Whether the day or the month is first.
fn is_after(cell: &str, day: Date) -> bool {
    let readings = [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| parse_date(cell, order));
    readings.into_iter().flatten().min().is_some_and(|date| date > day)
}

/// A bill may be due on its day of issue, so the same day counts.
fn may_be_later(row: &Row, column: usize, issued: usize) -> bool {
    let most = days_after(row, column, issued).max();
    most.map_or_else(|| row.cells.get(column).is_some_and(is_date), |days| days >= 0)
}

/// With the day or the month first.
fn days_after(row: &Row, column: usize, issued: usize) -> impl Iterator<Item = i32> {
    [DateOrder::DayFirst, DateOrder::MonthFirst].into_iter().filter_map(move |order| {
        let date = |at| parse_date(row.cells.get(at)?, order);
        Some((date(column)? - date(issued)?).get_days())
    })
}
