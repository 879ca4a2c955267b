//! Due dates in a column that the firm has not chosen, and whose header or cells leave a doubt.

use std::cmp::Reverse;

use gridlock_book::Side;
use jiff::civil::Date;

use super::Row;
use super::headers::{DUE, ENDED, EVENTS, MATTERS, PARTICULARS, PAYING, is_only, may_be_of_due_dates};
use super::layout::{ISSUED_HEADERS, Layout, cells, is_date};
use crate::date::{parse_date, parse_day_number};
use crate::meaning::Meaning;
use crate::words::WordList;
use crate::{DateOrder, Field, Question, Settings};

/// As in `Settlement date` and `To be paid by`, which may lie ahead.
static SETTLING: WordList = WordList::new("SETTLEMENT SETTLEBY BEPAID REGLEMENT");
/// Whole headers that say only "date" or "invoice date".
static PLAIN_DATES: WordList = WordList::new(
    "DATA DATO FECHA FECHAFACTURA FECHADEFACTURA DATEFACTURE DATEDEFACTURE DATAFATTURA DATADOCUMENTO FACTUURDATUM \
     FAKTURADATUM FAKTURADATO DATUMRACUNA DOCDATE INVDATE ISSUED",
);
static BARE_DATES: WordList = WordList::new("DATE DATUM DATA DATO FECHA");
/// Parts of a header under which a number may be a day.
pub(super) static DAY_WORDS: WordList =
    WordList::new("DATE DATUM DATA DATO FECHA VTO VENC SCAD VALUT TERMIN EXPIR");

/// The columns that may hold due dates, where none are read yet.
#[derive(Default)]
pub(super) struct Dues {
    columns: Vec<usize>,
    /// The one of which the firm has said that it holds them.
    pub confirmed: Option<usize>,
    /// About the likeliest that has no answer. After one "no", a bill waits only for a column that looks the part.
    pub question: Option<Question>,
}

impl Dues {
    pub fn of(layout: &Layout, header: &Row, body: &[Row], today: Option<Date>, settings: &Settings) -> Self {
        if layout.columns.contains_key(&Field::Due) {
            return Self::default();
        }
        let issued = column_of_issue(layout, header);
        let answer = |column: usize| settings.meaning(&question(&header.cells[column]));
        // The issuer's day may begin sooner than the firm's.
        let tomorrow = today.and_then(|it| it.tomorrow().ok());
        let lies_ahead = |column| {
            tomorrow.is_some_and(|day| cells(body, column).any(|it| is_after(it, day)))
                || issued.is_some_and(|issued| has_terms(body, column, issued))
        };
        let is_alone = |column| (0..header.cells.len()).all(|it| it == column || !mostly(body, it, is_date));
        let may_be_due = |&column: &usize| {
            let name = &header.cells[column];
            // A layout that is built in has its own header for them.
            if layout.is_read(column)
                || (layout.is_sign_known && !(may_be_of_due_dates(name) && mostly(body, column, is_date)))
            {
                false
            } else if answer(column) == Some(Meaning::Debt) {
                true
            } else if is_only(name, &EVENTS, &[&PAYING, &MATTERS, &PARTICULARS]) {
                false
            } else if is_of_issue(name) || (ENDED.is_in(name) && !SETTLING.is_in(name) && !DUE.is_in(name)) {
                // A bare `Date` may hold due dates that have all passed, unless it is said to be that of issue.
                let is_bare = BARE_DATES.has(name) && issued == Some(column) && mostly(body, column, is_date);
                (is_bare && is_alone(column)) || (lies_ahead(column) && is_of_issue(name))
            } else if mostly(body, column, is_date) {
                issued.is_none_or(|issued| body.iter().any(|row| may_be_later(row, column, issued)))
            } else {
                // Under any other header, these are postcodes or accounts.
                (may_be_of_due_dates(name) || DAY_WORDS.is_in(name))
                    && holds_day_numbers(layout, body, column)
            }
        };
        let columns = Vec::from_iter((0..header.cells.len()).filter(may_be_due));
        let confirmed = columns.iter().copied().find(|&it| answer(it) == Some(Meaning::Debt));
        let likelihood = |column: usize| (may_be_of_due_dates(&header.cells[column]), lies_ahead(column));
        let open = columns.iter().rev().copied().filter(|&it| confirmed.is_none() && answer(it).is_none());
        let is_first = columns.iter().all(|&it| answer(it).is_none());
        let likeliest =
            open.max_by_key(|&it| likelihood(it)).filter(|&it| is_first || likelihood(it) != (false, false));
        Self { question: likeliest.map(|it| question(&header.cells[it])), columns, confirmed }
    }

    pub fn has(&self, column: usize) -> bool {
        self.columns.contains(&column)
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
