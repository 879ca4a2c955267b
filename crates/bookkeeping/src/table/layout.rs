//! Which column holds what: the layouts that are built in, and the user's own.

use std::collections::BTreeMap;

use gridlock_book::Side;

use super::dues::holds_day_numbers;
use super::headers::{
    TYPES, is_of_another_matter, is_of_due_dates, is_of_how_to_pay, may_be_of_due_dates, may_be_of_statuses,
};
use super::rows::Row;
use super::sides::side_named;
use crate::Field::{self, Amount, Counterparty, Currency, Due, Issued, Name, Number, Status, Type};
use crate::date::parse_date;
use crate::meaning::Meaning;
use crate::money::parse_amount;
use crate::settings::key;
use crate::words::WordList;
use crate::{DateOrder, DecimalMark, Mapping};

/// How a file is built around its invoices.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Style {
    /// Every row is an invoice.
    List,
    /// Every row is an item, and repeats its invoice's figures.
    Items,
    /// Made for the eye, with headings and totals. A heading may be the only mention of a contact.
    Report,
}

struct Preset {
    format: &'static str,
    style: Style,
    /// How one of the rows above the header must start, if that matters.
    title: Option<&'static str>,
    /// Each field with its possible headers, best first.
    required: &'static [(Field, &'static [&'static str])],
    optional: &'static [(Field, &'static [&'static str])],
}

/// That of the Python module's files. No mapping applies to it, since one for another file may name some of its columns.
const OWN_HEADER: [&str; 7] = ["side", "counterparty", "number", "amount", "name", "issued", "due"];
const OWN_EXTRAS: [&str; 4] = ["currency", "ledger_id", "status", "means"];

const PRESETS: [Preset; 4] = [
    Preset {
        format: "Gridlock CSV",
        style: Style::List,
        title: None,
        required: &[(Counterparty, &["counterparty"]), (Number, &["number"]), (Amount, &["amount"])],
        optional: &[
            (Field::Side, &["side"]),
            (Name, &["name"]),
            (Currency, &["currency"]),
            (Issued, &["issued"]),
            (Due, &["due"]),
        ],
    },
    Preset {
        format: "Xero export",
        style: Style::Items,
        title: None,
        required: &[(Name, &["ContactName"]), (Number, &["InvoiceNumber"]), (Amount, &["InvoiceAmountDue"])],
        optional: &[(Currency, &["Currency"]), (Issued, &["InvoiceDate"]), (Due, &["DueDate"])],
    },
    Preset {
        format: "QuickBooks report",
        style: Style::Report,
        title: None,
        required: &[(Number, &["Num", "No."]), (Amount, &["Open Balance"])],
        optional: &[
            (
                Name,
                &[
                    "Vendor",
                    "Supplier",
                    "Customer",
                    "Vendor display name",
                    "Supplier display name",
                    "Customer full name",
                    "Name",
                ],
            ),
            (Currency, &["Currency"]),
            (Issued, &["Date"]),
            (Due, &["Due Date"]),
        ],
    },
    Preset {
        format: "Xero aged report",
        style: Style::Report,
        // `Total` is what is open only in this report. Elsewhere it is the original amount.
        title: Some("AGED"),
        required: &[(Number, &["Invoice Number", "Invoice Reference"]), (Amount, &["Total"])],
        optional: &[
            (Name, &["Contact", "Contact Name"]),
            (Currency, &["Currency", "Original Currency"]),
            (Issued, &["Invoice Date"]),
            (Due, &["Due Date"]),
        ],
    },
];

/// Columns that may show a row to be no debt, or not the one that it seems. They are read in any layout, chosen or not,
/// as the ledger's id is.
const ALWAYS_READ: [(Field, &str); 5] = [
    (Field::LedgerId, "LedgerId"),
    (Type, "TransactionType DocumentType Type Belegart"),
    (Status, "Status State"),
    (Field::Side, "Side"),
    (
        Currency,
        "Currency CurrencyCode DocumentCurrency InvoiceCurrency TransactionCurrency Curr Cur Ccy Währung Waehrung \
         WKZ Valuta Devise Divisa Moneda Moeda Waluta Měna Pénznem Deviza",
    ),
];

pub(super) static ISSUED_HEADERS: WordList = WordList::new(
    "ISSUE ISSUEDATE ISSUEDON ISSUEDDATE DATEOFISSUE DATEISSUED INVOICEDATE BILLDATE DOCUMENTDATE TRANSACTIONDATE \
     DATE DATUM RECHNUNGSDATUM BELEGDATUM",
);

/// A layout, fitted to one file.
pub(super) struct Layout {
    pub format: &'static str,
    pub style: Style,
    /// Whether the format is known to write debts as positive amounts on both sides.
    pub is_sign_known: bool,
    /// Whether an accounting package wrote its titles, of which one is the firm's name.
    pub is_known_report: bool,
    /// How many rows come before the header.
    pub title_rows: usize,
    pub columns: BTreeMap<Field, usize>,
    pub decimal_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    /// What the title or the header says that the file holds.
    pub side: Option<Side>,
    /// Whether the layout itself names the column of the amount's currency.
    pub is_currency_chosen: bool,
    /// Another layout fits too, and would read other columns. So a person must choose.
    pub is_one_of_several: bool,
}

impl Layout {
    /// Looks for a header among the first rows of a file.
    pub fn find(rows: &[Row], mappings: &[Mapping]) -> Option<Self> {
        let top: Vec<Vec<String>> = rows.iter().map(|row| row.cells.iter().map(key).collect()).collect();
        (0..top.len()).find_map(|at| {
            let (titles, header) = (top[..at].concat(), &top[at]);
            let has_title = |start| titles.iter().any(|title| title.starts_with(start));
            let mut presets = PRESETS.iter().filter(|preset| preset.title.is_none_or(has_title));
            let extras = header.strip_prefix(&OWN_HEADER.map(key));
            let is_own = extras.is_some_and(|it| it.len() != 1 && OWN_EXTRAS.map(key).starts_with(it));
            let mappings = if is_own { &[] } else { mappings };
            let mut layout =
                Self::choose(mappings, presets.find_map(|it| Self::of_preset(it, header)), header)?;
            layout.title_rows = at;
            let name_header = layout.columns.get(&Name).map(|&column| &header[column]);
            layout.side = side_named(name_header, &titles, layout.is_sign_known).or(layout.side);
            Some(layout)
        })
    }

    /// Those that would be dangerous to pass over, by their header or else by what they hold.
    pub fn add_columns(&mut self, header: &Row, below: &[Row]) {
        let keys = &Vec::from_iter(header.cells.iter().map(key));
        self.is_currency_chosen = self.columns.contains_key(&Currency);
        for (field, names) in ALWAYS_READ {
            // In German books, `Valuta` is a date. `Curr` may be what is not yet due.
            let fits = |&found: &usize| field != Currency || !cells(below, found).any(is_date_or_amount);
            let mut found = names.split(' ').filter_map(|name| column(keys, name));
            if let Some(found) = found.find(|it| !self.is_read(*it) && fits(it)) {
                self.columns.entry(field).or_insert(found);
            }
        }
        let is_preset = self.is_sign_known;
        let holds = |column: usize, meaning: fn(&str) -> Option<Meaning>| {
            cells(below, column).any(|cell| meaning(cell).is_some_and(|it| it != Meaning::Debt))
        };
        let is_side = |cell: &str| ["PAYABLE", "RECEIVABLE"].contains(&key(cell).trim_end_matches('S'));
        for (column, name) in header.cells.iter().enumerate() {
            let is_dated = || holds_dates(below, column);
            let field = if self.is_read(column) || cells(below, column).next().is_none() {
                continue;
            } else if is_of_due_dates(name) && is_dated() {
                Due
            } else if is_preset && ISSUED_HEADERS.has(name) && is_dated() {
                Issued
            } else if cells(below, column).all(is_side) {
                Field::Side
            } else if is_of_another_matter(name) || is_of_how_to_pay(name) {
                continue;
            } else if may_be_of_statuses(name) && holds(column, Meaning::of_status) {
                Status
            } else if TYPES.is_in(name) && holds(column, Meaning::of_type) {
                Type
            } else {
                continue;
            };
            self.columns.entry(field).or_insert(column);
        }
    }

    pub fn is_read(&self, column: usize) -> bool {
        self.columns.values().any(|&read| read == column)
    }

    /// If no due dates are read: a column that may have them, under a header or in a spelling that is not understood.
    pub fn unread_dates(&self, header: &Row, body: &[Row]) -> Option<usize> {
        let is_no_amount = |cell: &str| {
            cell.len() > 7 && cell.contains(char::is_numeric) && parse_amount(cell, None).is_err()
        };
        let may_be_due = |&column: &usize| {
            let name = &header.cells[column];
            let has_days = || {
                cells(body, column).any(|it| is_no_amount(it) || key(name).contains("DAT"))
                    || holds_day_numbers(self, body, column)
            };
            (self.style == Style::List && holds_dates(body, column))
                || (may_be_of_due_dates(name) && has_days())
        };
        (0..header.cells.len())
            .filter(|&it| !self.columns.contains_key(&Due) && !self.is_read(it))
            .find(may_be_due)
    }

    /// What was chosen for this very header, or else the one that reads all that the others would. Any other choice
    /// might have been meant for another file, and take a total for what is open, or miss a due date.
    fn choose(mappings: &[Mapping], preset: Option<Self>, header: &[String]) -> Option<Self> {
        let is_named = |name: &String| !name.is_empty();
        let is_for_it = |it: &Mapping| {
            !it.header.is_empty()
                && it
                    .header
                    .iter()
                    .map(|name| key(name))
                    .filter(is_named)
                    .eq(header.iter().filter(|it| is_named(it)).cloned())
        };
        let mut fitting =
            Vec::from_iter(mappings.iter().filter_map(|it| Some((it, Self::of_mapping(it, header)?))));
        if fitting.iter().any(|(it, _)| !it.is_shared && (it.header.is_empty() || is_for_it(it))) {
            fitting.retain(|(it, _)| !it.is_shared);
        }
        let (mut all, mut rivals) = (Vec::new(), Vec::new());
        for (mapping, layout) in fitting {
            if is_for_it(mapping) {
                // The newest come first. A later choice for all files may have been meant to correct this one.
                let is_one_of_several = !all.iter().all(|later| layout.reads_all_of(later));
                return Some(Self { is_one_of_several, ..layout });
            }
            // One for another header does not apply. But this may be its file, with a column more or less.
            if mapping.header.is_empty() { &mut all } else { &mut rivals }.push(layout);
        }
        all.extend(preset);
        let best = all.iter().position(|it| all.iter().chain(&rivals).all(|other| it.reads_all_of(other)));
        Some(Self { is_one_of_several: best.is_none(), ..all.into_iter().nth(best.unwrap_or(0))? })
    }

    fn reads_all_of(&self, other: &Self) -> bool {
        other.columns.iter().all(|(field, at)| self.columns.get(field) == Some(at))
    }

    fn of_mapping(mapping: &Mapping, header: &[String]) -> Option<Self> {
        let locate = |(&field, name): (&Field, &String)| Some((field, column(header, name)?));
        Some(Self {
            format: "your own columns",
            style: Style::Report,
            is_sign_known: false,
            is_known_report: false,
            title_rows: 0,
            columns: mapping.columns.iter().map(locate).collect::<Option<_>>()?,
            decimal_mark: mapping.decimal_mark,
            date_order: mapping.date_order,
            is_currency_chosen: false,
            is_one_of_several: false,
            side: mapping.side,
        })
    }

    fn of_preset(preset: &Preset, header: &[String]) -> Option<Self> {
        let locate = |&(field, names): &(Field, &[&str])| {
            Some((field, names.iter().find_map(|name| column(header, name))?))
        };
        let mut columns: BTreeMap<_, _> = preset.required.iter().map(locate).collect::<Option<_>>()?;
        columns.extend(preset.optional.iter().filter_map(locate));
        Some(Self {
            format: preset.format,
            style: preset.style,
            is_sign_known: true,
            is_known_report: preset.style == Style::Report,
            title_rows: 0,
            columns,
            decimal_mark: None,
            date_order: None,
            is_currency_chosen: false,
            is_one_of_several: false,
            side: None,
        })
    }

    /// A header that names two columns, of which either could be the one that is read.
    pub fn doubled<'a>(&self, header: &'a Row) -> Option<&'a str> {
        let is_doubled = |name: &&str| header.cells.iter().filter(|cell| key(cell) == key(name)).count() > 1;
        let fields = [Number, Amount, Currency, Due].into_iter().filter(|it| self.columns.contains_key(it));
        fields.map(|field| self.cell(header, field)).find(is_doubled)
    }

    /// Whether a column says who the other firm is. Otherwise the headings do.
    pub fn names_contacts(&self) -> bool {
        [Name, Counterparty].iter().any(|field| self.columns.contains_key(field))
    }

    /// A row's cell for a field, or nothing if there is no such column.
    pub fn cell<'a>(&self, row: &'a Row, field: Field) -> &'a str {
        self.columns.get(&field).and_then(|&column| row.cells.get(column)).unwrap_or_default()
    }
}

fn column(header: &[String], name: &str) -> Option<usize> {
    let name = key(name);
    header.iter().position(|cell| *cell == name)
}

pub(super) fn cells(rows: &[Row], column: usize) -> impl Iterator<Item = &str> {
    rows.iter().filter_map(move |row| row.cells.get(column)).filter(|it| !it.is_empty())
}

/// And not a currency's number, such as 978.
fn is_date_or_amount(cell: &str) -> bool {
    (cell.len() != 3 && cell.starts_with(|c: char| c.is_ascii_digit())) || cell == "-"
}

/// Others of its cells may be such as `On receipt`.
fn holds_dates(rows: &[Row], column: usize) -> bool {
    cells(rows, column).any(is_date)
}

pub(super) fn is_date(cell: &str) -> bool {
    [DateOrder::DayFirst, DateOrder::MonthFirst].iter().any(|&it| parse_date(cell, it).is_some())
}
