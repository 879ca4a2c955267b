//! Which column holds what: the layouts that are built in, and the user's own.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::Side;

use super::rows::Row;
use super::units::{is_currency_label, is_unit};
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

/// That of the Python module's files. No mapping applies to it, since one for another file may name some of its columns.
const OWN_HEADER: [&str; 7] = ["side", "counterparty", "number", "amount", "name", "issued", "due"];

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
    /// Whether an accounting package wrote its titles, of which one is the firm's name.
    pub is_known_report: bool,
    /// How many rows come before the header.
    pub title_rows: usize,
    pub columns: BTreeMap<Field, usize>,
    pub decimal_mark: Option<DecimalMark>,
    pub date_order: Option<DateOrder>,
    /// What the title or the header says that the file holds.
    pub side: Option<Side>,
    /// What the amount's header or a title says that amounts are in, or nothing.
    pub currency: &'static str,
    /// Columns that hold currencies, though nobody has said that they are the amount's.
    pub more_currencies: Vec<usize>,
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
            let mappings = if header.iter().cloned().eq(OWN_HEADER.map(key)) { &[] } else { mappings };
            let mut layout =
                Self::choose(mappings, presets.find_map(|it| Self::of_preset(it, header)), header)?;
            layout.title_rows = at;
            let (below, is_currency_chosen) = (&rows[at + 1..], layout.columns.contains_key(&Currency));
            for (field, names) in ALWAYS_READ {
                let is_free = |found: &usize| !layout.columns.values().any(|used| used == found);
                // In German books, `Valuta` is a date.
                let fits = |found: &usize| field != Currency || !cells(below, *found).any(is_date_or_amount);
                let mut found = names.iter().filter_map(|name| column(header, name));
                if let Some(found) = found.find(|it| is_free(it) && fits(it)) {
                    layout.columns.entry(field).or_insert(found);
                }
            }
            if !is_currency_chosen {
                let is_free = |found: &usize| !layout.columns.values().any(|used| used == found);
                layout.more_currencies =
                    (0..header.len()).filter(|it| is_free(it) && holds_currencies(below, *it)).collect();
            }
            let name_header = layout.columns.get(&Name).map(|&column| &header[column]);
            let is_preset = layout.is_sign_known;
            let names_one_side =
                |key: &&String| !SIDE_WORDS.iter().all(|words| words.iter().any(|it| key.contains(it)));
            let (name_header, titles) =
                (name_header.filter(names_one_side), titles.iter().filter(names_one_side));
            layout.side = side_named_in(name_header.into_iter(), [&["VENDOR", "SUPPLIER"], &["CUSTOMER"]])
                .or_else(|| side_named_in(titles.clone(), TITLES))
                .or_else(|| side_named_in(titles, QUICKBOOKS_TITLES).filter(|_| is_preset));
            layout.currency = currency_named_in(layout.cell(&rows[at], Amount))
                .or_else(|| rows[..at].iter().find_map(currency_of_title))
                .unwrap_or_default();
            Some(layout)
        })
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
        let fitting = mappings.iter().filter_map(|it| Some((it, Self::of_mapping(it, header)?)));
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
            more_currencies: Vec::new(),
            is_one_of_several: false,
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
            is_known_report: preset.style == Style::Report,
            title_rows: 0,
            columns,
            decimal_mark: None,
            date_order: None,
            more_currencies: Vec::new(),
            is_one_of_several: false,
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

    /// The columns that are not read, and have nothing but single words for a currency or a scale, or rare codes.
    pub fn unit_columns(&self, width: usize, body: &[Row]) -> Vec<usize> {
        let is_read =
            |column: &usize| self.columns.values().chain(&self.more_currencies).any(|it| it == column);
        let is_word = |cell: &str| cell.len() > 1 && cell.chars().all(char::is_alphabetic);
        let has_units = |&column: &usize| {
            let mut distinct = BTreeSet::new();
            cells(body, column).all(|cell| !distinct.insert(cell) || (is_word(cell) && is_unit(cell)))
                && !distinct.is_empty()
        };
        (0..width).filter(|column| !is_read(column) && has_units(column)).collect()
    }

    /// Whether a column says who the other firm is. Otherwise the headings do.
    pub fn names_contacts(&self) -> bool {
        [Name, Counterparty].iter().any(|field| self.columns.contains_key(field))
    }

    /// Of a heading such as `Currency: USD`, or `USD` where that cannot be a firm's name.
    pub fn currency_of_heading(&self, heading: &str) -> Option<&'static str> {
        let (label, code) = heading.rsplit_once([' ', ':']).unwrap_or(("", heading));
        let is_labelled = is_currency_label(label);
        as_currency(code).filter(|_| is_labelled || (label.is_empty() && self.names_contacts()))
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

fn cells(rows: &[Row], column: usize) -> impl Iterator<Item = &str> {
    rows.iter().filter_map(move |row| row.cells.get(column)).filter(|it| !it.is_empty())
}

/// And not a currency's number, such as 978.
fn is_date_or_amount(cell: &str) -> bool {
    cell.len() > 3 && cell.starts_with(|c: char| c.is_ascii_digit())
}

/// Whatever its header is.
fn holds_currencies(rows: &[Row], column: usize) -> bool {
    let is_code = |cell: &str| cell.len() == 3 && cell.bytes().all(|byte| byte.is_ascii_uppercase());
    let known = || cells(rows, column).filter_map(as_currency).count();
    cells(rows, column).all(|cell| is_code(cell) || as_currency(cell).is_some())
        && 2 * known() >= cells(rows, column).count().max(1)
}

/// If that is the whole text. On their own, `FT` and `KR` are types of invoices.
pub(super) fn as_currency(text: &str) -> Option<&'static str> {
    let is_known = |known: &&str| *known == text && !["FT", "KR"].contains(known);
    (text.len() <= 3).then(|| currency_named_in(text).filter(is_known))?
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
/// A header or a title with a word for each side, such as `Customer/Vendor`, names neither.
const SIDE_WORDS: [&[&str]; 2] = [&["VENDOR", "SUPPLIER", "PAYABLE"], &["CUSTOMER", "RECEIVABLE"]];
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
