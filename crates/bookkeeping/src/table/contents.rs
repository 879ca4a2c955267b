//! Unread columns whose headers say nothing of payments, and whose cells set some rows apart: by their amount, by a day
//! that has passed, or by one of a few words.

use std::collections::{HashMap, HashSet};

use gridlock_book::Side;

use super::cells::{has_cents, has_digits, is_nothing};
use super::dues::{DAY_WORDS, column_of_issue};
use super::headers::{EVENTS, MATTERS, PARTICULARS, TYPES, is_of_due_dates, is_of_particulars, is_only};
use super::layout::Style;
use super::{Row, Table};
use crate::date::{dates_in, is_date_word, parse_date, parse_day_number};
use crate::meaning::Meaning;
use crate::money::CODES;
use crate::words::{WordList, words};
use crate::{DateOrder, Field};

static AGES: WordList = WordList::new("DUE CURRENT OLDER OUTSTANDING FALLIG FAELLIG ECHU VENCIDO SCADUTO");
static OF_AGES: WordList = WordList::new("NOT YET NOW OVER PAST NOCH NICHT NON");
/// Other amounts that an open invoice has.
static OTHER_AMOUNTS: WordList =
    WordList::new("BALANCE SALDO EXEMPT SUBTOTAL FOREIGN FREMD CURRENCY WAHRUNG APPROVED");
/// Tax, freight and discounts are no more of an amount, in per cent.
const MAX_EXTRAS: i128 = 25;
/// A column of kinds or statuses has no more values, and none of more words.
const MAX_LABELS: usize = 5;
const MAX_LABEL_WORDS: usize = 3;
/// Under a header that speaks of types, it may have more.
const MAX_TYPES: usize = 32;
/// So many columns that share out the amounts are ages or kinds of cost. Two may be what is paid and what is not.
const MIN_SHARES: usize = 3;

/// What sets rows apart in a column.
#[derive(Clone, Copy)]
pub(super) enum Contents {
    Amounts,
    Days,
    Labels,
}

/// A row that the chosen columns leave open.
struct Open<'a> {
    row: &'a Row,
    /// Without its sign.
    cents: i128,
    /// Its sign, type, side and currency. Rows that differ in those have a reason to differ elsewhere.
    kind: (bool, [&'a str; 3]),
}

impl Table<'_> {
    /// For each of these columns that sets rows apart.
    pub(super) fn contents(&self, columns: &[usize]) -> HashMap<usize, Contents> {
        // A package's own columns are known.
        if columns.is_empty() || self.layout.style == Style::Items || self.layout.is_known_report {
            return HashMap::new();
        }
        let rows = &Vec::from_iter(self.entries().filter_map(|row| self.open(row)));
        let amounts = if self.is_amount_net { HashSet::new() } else { self.columns_of_amounts(rows) };
        let issued = column_of_issue(self.layout, self.header);
        let contents = |at: usize| {
            if amounts.contains(&at) {
                Some(Contents::Amounts)
            } else if !self.is_amount_net && self.has_days(rows, at, issued) {
                Some(Contents::Days)
            } else {
                self.has_labels(rows, at).then_some(Contents::Labels)
            }
        };
        columns.iter().filter_map(|&at| Some((at, contents(at)?))).collect()
    }

    fn open<'r>(&self, row: &'r Row) -> Option<Open<'r>> {
        let cents = self.amount_in(row, self.layout.columns[&Field::Amount]).ok()?.cents;
        let kind = [Field::Type, Field::Side, Field::Currency].map(|it| self.layout.cell(row, it));
        (cents != 0 && !self.has_ended(row, self.side_of(row).unwrap_or(Side::Payable))).then(|| Open {
            row,
            cents: i128::from(cents).abs(),
            kind: (cents < 0, kind),
        })
    }

    /// Those that have the amount or much of it in some rows, and little or nothing in others.
    fn columns_of_amounts(&self, rows: &[Open]) -> HashSet<usize> {
        let per_cent = |it: &Open, at| Some(100 * self.cents_in(it.row, at)? / it.cents);
        // A whole number may count days or pieces.
        let has_much = |it: &Open, at| match per_cent(it, at) {
            Some(97..=103) if has_cents(it.cell(at)) => true,
            Some(share @ ..100) => share > MAX_EXTRAS && has_cents(it.cell(at)),
            _ => self.cents_in(it.row, at) == Some(it.cents),
        };
        let differs = |&at: &usize| {
            let is_lower = |it: &Open| per_cent(it, at).is_some_and(|share| share < 100 - MAX_EXTRAS);
            // Unlike a price for each piece.
            let is_a_rest = |it: &Open| is_lower(it) && !self.has_a_count(it, at);
            are_apart(rows, |it| is_nothing(it.cell(at)), |it| has_much(it, at))
                || are_apart(rows, |it| self.cents_in(it.row, at) == Some(it.cents), is_a_rest)
        };
        let mut found = HashSet::from_iter(self.unread_columns().filter(differs));

        let header = |at: usize| &self.header.cells[at];
        let is_numbered = |&at: &usize| {
            let is_a_year = |it: &str| it.len() == 4 && it.starts_with("20");
            header(at).split(|c: char| !c.is_numeric()).any(|it| it.len() > 1 && !is_a_year(it))
                || words(header(at)).iter().any(|it| is_date_word(it))
        };
        let has_ages = self.unread_columns().filter(is_numbered).count() > 1;
        let is_an_age = |at: &usize| {
            is_only(header(*at), &AGES, &[&OF_AGES, &OTHER_AMOUNTS]) || (has_ages && is_numbered(at))
        };
        let holders = Vec::from_iter(
            rows.iter().map(|it| Vec::from_iter(found.iter().copied().filter(|&at| has_much(it, at)))),
        );
        if holders.iter().all(|it| !it.is_empty()) {
            let shares = HashSet::<_>::from_iter(holders.iter().filter(|it| it.len() == 1).map(|it| it[0]));
            if shares.len() >= MIN_SHARES || found.iter().any(is_an_age) {
                found.retain(|at| !shares.contains(at));
            }
        }
        let is_taken_off = |at| rows.iter().all(|it| is_nothing(it.cell(at)) || self.adds_up(it.row, at));
        found.retain(|at| {
            !is_an_age(at)
                && !is_only(header(*at), &OTHER_AMOUNTS, &[&PARTICULARS, &MATTERS])
                && !is_taken_off(*at)
        });
        found
    }

    /// Whether another cell says how many times this one goes into the amount, perhaps before tax.
    fn has_a_count(&self, open: &Open, at: usize) -> bool {
        let price = self.cents_in(open.row, at).unwrap_or(0);
        let beside = (at.saturating_sub(2)..=at + 2).filter(|&it| it != at && !self.layout.is_read(it));
        let mut counts = beside.filter_map(|it| self.cents_in(open.row, it));
        counts.any(|hundredths| (100 - MAX_EXTRAS..=100).contains(&(price * hundredths / open.cents)))
    }

    /// Whether some rows have a day on which they may have been paid, and others have nothing.
    fn has_days(&self, rows: &[Open], at: usize, issued: Option<usize>) -> bool {
        let header = &self.header.cells[at];
        let may_be_paid = |it: &Open| {
            let orders = [DateOrder::DayFirst, DateOrder::MonthFirst];
            let counted = parse_day_number(it.cell(at)).filter(|_| DAY_WORDS.is_in(header));
            let whole = orders.map(|order| parse_date(it.cell(at), order).or(counted));
            let mut days = dates_in(it.cell(at)).chain([whole]).flat_map(|it| it.into_iter().zip(orders));
            days.any(|(day, order)| {
                day.is_some_and(|day| self.reader.today.is_none_or(|today| day <= today))
                    && day >= issued.and_then(|issued| parse_date(it.cell(issued), order))
            })
        };
        !(is_only(header, &EVENTS, &[&PARTICULARS]) || is_of_particulars(header) || is_of_due_dates(header))
            && Some(at) != issued
            && are_apart(rows, |it| !has_digits(it.cell(at)) || is_nothing(it.cell(at)), may_be_paid)
    }

    /// Whether it has a few words, which differ and repeat.
    fn has_labels(&self, rows: &[Open], at: usize) -> bool {
        let header = &self.header.cells[at];
        let is_of_types = TYPES.is_in(header) && !is_of_particulars(header);
        let most = if is_of_types { MAX_TYPES } else { MAX_LABELS };
        let mut labels = HashSet::new();
        for cell in rows.iter().map(|it| it.cell(at)) {
            if labels.insert(cell) && (labels.len() > most || !(is_label(cell) || is_nothing(cell))) {
                return false;
            }
        }
        // Two rows cannot both differ and repeat.
        let firm = |it: &Open<'_>| {
            [Field::Name, Field::Counterparty].map(|field| self.layout.cell(it.row, field).to_owned())
        };
        let has_a_debt = labels.iter().any(|it| says_debt(it));
        let repeats = labels.len() < rows.len() || matches!(rows, [a, b] if has_a_debt || firm(a) == firm(b));
        let is_harmless = is_of_particulars(header) || (self.answers.says_nothing(header) && !is_of_types);
        labels.len() > 1 && (repeats || is_of_types) && (has_a_debt || !is_harmless)
    }
}

impl<'a> Open<'a> {
    fn cell(&self, at: usize) -> &'a str {
        self.row.cells.get(at).unwrap_or_default()
    }
}

/// Whether rows of one kind are of both sorts.
fn are_apart(rows: &[Open], one: impl Fn(&Open) -> bool, other: impl Fn(&Open) -> bool) -> bool {
    let kinds = HashSet::<_>::from_iter(rows.iter().filter(|it| one(it)).map(|it| it.kind));
    !kinds.is_empty() && rows.iter().any(|it| kinds.contains(&it.kind) && other(it))
}

pub(super) fn is_label(cell: &str) -> bool {
    !has_digits(cell) && !CODES.has_exactly(cell) && (1..=MAX_LABEL_WORDS).contains(&words(cell).len())
}

/// Such as `Invoice` or `Open`.
pub(super) fn says_debt(cell: &str) -> bool {
    !cell.is_empty() && [Meaning::of_type(cell), Meaning::of_status(cell)].contains(&Some(Meaning::Debt))
}
