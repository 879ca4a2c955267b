//! Which column holds what: the layouts that are built in, and the user's own.

use std::collections::BTreeMap;

use gridlock_book::Side;

use super::rows::Row;
use crate::Field::{self, Amount, Counterparty, Currency, Due, Issued, Name, Number, Status, Type};
use crate::money::currency_named_in;
use crate::settings::key;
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

/// Columns that may show a row to be no debt, or not the one that it seems. They are read in any layout, chosen or not.
const ALWAYS_READ: [(Field, &[&str]); 4] = [
    (
        Type,
        &[
            "Transaction Type",
            "Document Type",
            "Type",
            "Belegart",
            "Debit/Credit",
            "Dr/Cr",
            "D/C",
            "Soll/Haben",
            "S/H",
        ],
    ),
    (Status, &["Status", "State"]),
    (Field::Side, &["Side"]),
    (
        Currency,
        &[
            "Currency",
            "Currency Code",
            "Document Currency",
            "Invoice Currency",
            "Transaction Currency",
            "Curr",
            "Cur",
            "Ccy",
            "Währung",
            "Waehrung",
            "WKZ",
            "Valuta",
            "Devise",
            "Divisa",
            "Moneda",
            "Moeda",
            "Waluta",
            "Měna",
            "Pénznem",
            "Deviza",
        ],
    ),
];

/// A layout, fitted to one file.
pub(super) struct Layout {
    pub format: &'static str,
    pub style: Style,
    /// Whether the format is known to write debts as positive amounts on both sides.
    pub is_sign_known: bool,
    /// How many rows come before the header.
    pub title_rows: usize,
    pub columns: BTreeMap<Field, usize>,
    pub decimal_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    /// What the title or the header says that the file holds.
    pub side: Option<Side>,
    /// What the amount's header or a title says that amounts are in, or nothing.
    pub currency: &'static str,
}

impl Layout {
    /// Looks for a header among the first rows of a file.
    pub fn find(rows: &[Row], mappings: &[Mapping]) -> Option<Self> {
        let top: Vec<Vec<String>> = rows.iter().map(|row| row.cells.iter().map(key).collect()).collect();
        (0..top.len()).find_map(|at| {
            let (titles, header) = (top[..at].concat(), &top[at]);
            let has_title = |start| titles.iter().any(|title| title.starts_with(start));
            let mut presets = PRESETS.iter().filter(|preset| preset.title.is_none_or(has_title));
            let mut layout = (mappings.iter().find_map(|mapping| Self::of_mapping(mapping, header)))
                .or_else(|| presets.find_map(|preset| Self::of_preset(preset, header)))?;
            layout.title_rows = at;
            for (field, names) in ALWAYS_READ {
                let is_free = |found: &usize| !layout.columns.values().any(|used| used == found);
                if let Some(found) = names.iter().filter_map(|name| column(header, name)).find(is_free) {
                    layout.columns.entry(field).or_insert(found);
                }
            }
            if let Some(found) = (0..header.len()).find(|&column| holds_currencies(&rows[at + 1..], column))
                && !layout.columns.values().any(|&used| used == found)
            {
                layout.columns.entry(Currency).or_insert(found);
            }
            let name_header = layout.columns.get(&Name).map(|&column| &header[column]);
            let is_preset = layout.is_sign_known;
            layout.side = side_named_in(name_header.into_iter(), [&["VENDOR", "SUPPLIER"], &["CUSTOMER"]])
                .or_else(|| side_named_in(titles.iter(), TITLES))
                .or_else(|| side_named_in(titles.iter(), QUICKBOOKS_TITLES).filter(|_| is_preset));
            layout.currency = currency_named_in(layout.cell(&rows[at], Amount))
                .or_else(|| rows[..at].iter().find_map(currency_of_title))
                .unwrap_or_default();
            Some(layout)
        })
    }

    fn of_mapping(mapping: &Mapping, header: &[String]) -> Option<Self> {
        let locate = |(&field, name): (&Field, &String)| Some((field, column(header, name)?));
        Some(Self {
            format: "your own columns",
            style: Style::Report,
            is_sign_known: false,
            title_rows: 0,
            columns: mapping.columns.iter().map(locate).collect::<Option<_>>()?,
            decimal_mark: mapping.decimal_mark,
            date_order: mapping.date_order,
            side: None,
            currency: "",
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
            title_rows: 0,
            columns,
            decimal_mark: None,
            date_order: None,
            side: None,
            currency: "",
        })
    }

    /// A header that names two columns, of which either could be the one that is read.
    pub fn doubled<'a>(&self, header: &'a Row) -> Option<&'a str> {
        let is_doubled = |name: &&str| header.cells.iter().filter(|cell| key(cell) == key(name)).count() > 1;
        let fields = [Number, Amount, Currency, Due].into_iter().filter(|it| self.columns.contains_key(it));
        fields.map(|field| self.cell(header, field)).find(is_doubled)
    }

    /// If a workbook's cell is not text: the currency that its format shows, or nothing.
    pub fn number_in(&self, row: &Row, field: Field) -> Option<&'static str> {
        let column = self.columns.get(&field)?;
        row.numbers.iter().find(|(at, _)| at == column).map(|&(_, currency)| currency)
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

/// Whatever its header is.
fn holds_currencies(rows: &[Row], column: usize) -> bool {
    let mut cells =
        rows.iter().filter_map(|row| row.cells.get(column)).filter(|it| !it.is_empty()).peekable();
    cells.peek().is_some() && cells.all(|cell| currency_named_in(cell) == Some(cell))
}

/// As in `Amounts in USD` or `Currency: USD`.
fn currency_of_title(row: &Row) -> Option<&'static str> {
    let words = || row.filled().flat_map(|cell| cell.split([' ', ':'])).filter(|word| !word.is_empty());
    let introduces = |word: &str| ["IN", "EN", "CURRENCY", "WAHRUNG", "VALUTA"].contains(&key(word).as_str());
    let mut pairs = words().zip(words().skip(1));
    pairs.find_map(|(before, word)| {
        currency_named_in(word).filter(|_| introduces(before) || word.starts_with('('))
    })
}

/// How the titles of payables start, and those of receivables.
const TITLES: [&[&str]; 2] = [
    &["AGEDPAYABLES", "APAGING", "APAGEING", "VENDORBALANCE", "SUPPLIERBALANCE"],
    &["AGEDRECEIVABLES", "ARAGING", "ARAGEING", "CUSTOMERBALANCE"],
];
/// Elsewhere, open invoices may be on either side.
const QUICKBOOKS_TITLES: [&[&str]; 2] = [&["UNPAIDBILLS"], &["OPENINVOICES"]];

/// Looks only at how a text starts, since a title also holds the firm's name, which may be anything.
fn side_named_in<'a>(
    keys: impl Iterator<Item = &'a String> + Clone,
    [payables, receivables]: [&[&str]; 2],
) -> Option<Side> {
    let names = |starts: &[&str]| keys.clone().any(|key| starts.iter().any(|start| key.starts_with(start)));
    match (names(payables), names(receivables)) {
        (true, false) => Some(Side::Payable),
        (false, true) => Some(Side::Receivable),
        _ => None,
    }
}
