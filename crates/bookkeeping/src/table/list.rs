//! Lists that are no invoices, read as leniently as those: an accounting package's contacts, and the firms to enrol.

use super::TOP_ROWS;
use super::rows::{self, DELIMITERS, Row};
use crate::money::parse_amount;
use crate::number::as_whole_number;
use crate::settings::key;
use crate::source::Content;
use crate::{DecimalMark, Finding, Place, Problem, Settings, Source};

/// Possible headers, best first.
const NAMES: [&str; 6] = ["CONTACTNAME", "NAME", "VENDOR", "SUPPLIER", "CUSTOMER", "COMPANYNAME"];
const IDS: [&str; 7] =
    ["FIRMID", "TAXNUMBER", "VATNUMBER", "VATID", "VATREGISTRATIONNO", "TAXID", "TAXREGISTRATIONNUMBER"];
/// A ledger may have names and ids as well, but only a ledger has one of these.
const LEDGER_HEADERS: [&str; 8] =
    ["AMOUNT", "INVOICE", "INVOICENUMBER", "INVOICENO", "NUMBER", "NUM", "DATE", "INVOICEDATE"];

/// A CSV file or a workbook's first sheet that has a header, from that header on. Blank rows are left out.
pub struct List {
    header: Row,
    rows: Vec<Row>,
}

impl List {
    /// Takes the first row for the header that `is_header` accepts, with any separator. There may be none.
    pub fn read(
        source: &Source,
        settings: &Settings,
        is_header: impl Fn(&Self) -> bool,
    ) -> Result<Option<Self>, Finding> {
        let finding =
            |(line, problem)| Finding { place: Place { file: source.name.as_str().into(), line }, problem };
        let header_in = |rows: &[Row]| {
            rows.iter()
                .take(TOP_ROWS)
                .position(|row| is_header(&Self { header: row.clone(), rows: Vec::new() }))
        };
        // Other firms write e-invoices and PDFs, and could hide a list in one.
        let rows = match source.content(settings).map_err(finding)? {
            Content::Table(text) => {
                let delimiter = DELIMITERS.into_iter().find(|&by| header_in(&rows::top(&text, by)).is_some());
                delimiter.map(|by| rows::all(&text, by)).transpose().map_err(|it| finding((1, it.into())))?
            }
            Content::Workbook(sheets) => {
                sheets.into_iter().map(|(_, rows)| rows).find(|it| header_in(it).is_some())
            }
            Content::Xml(_) => None,
        };
        let Some((at, mut rows)) = rows.and_then(|rows| Some((header_in(&rows)?, rows))) else {
            return Ok(None);
        };
        if let Some(row) = rows[at..].iter().find(|row| row.has_open_quote) {
            return Err(finding((row.line, Problem::OpenQuote)));
        }
        let header = rows.drain(..=at).next_back().expect("the header is among the rows");
        // Lists that were pasted together have the header again, perhaps a shorter one.
        rows.retain(|row| {
            row.filled().count() < 2
                || !row.filled().all(|cell| header.filled().any(|it| key(it) == key(cell)))
        });
        Ok(Some(Self { header, rows }))
    }

    /// The first column with the best of these headers. Case, spaces and punctuation do not count.
    pub fn column(&self, headers: &[&str]) -> Option<usize> {
        headers.iter().find_map(|name| self.header.cells.iter().position(|cell| key(cell) == key(name)))
    }

    /// The header's cells, as they are written.
    pub fn headers(&self) -> Vec<&str> {
        self.header.cells.iter().collect()
    }

    /// Each row's line and cells. A row may have more cells than the header, or fewer.
    pub fn rows(&self) -> impl Iterator<Item = (usize, Vec<&str>)> {
        self.rows.iter().map(|row| (row.line, row.cells.iter().collect()))
    }

    /// A firm's id as it was before a table tool took it for a quantity, unless too little is left of it.
    pub fn id(cell: &str) -> Option<String> {
        (!crate::number::is_damaged(cell)).then(|| as_whole_number(cell).into_owned())
    }
}

/// Reads `2000`, `2,000`, `2.000` and `2000.0`.
pub fn whole_number(text: &str) -> Option<u64> {
    let readings = [DecimalMark::Point, DecimalMark::Comma].map(|mark| parse_amount(text, Some(mark)).ok());
    let is_whole = |cents: &u64| cents.is_multiple_of(100) && text.contains(char::is_numeric);
    let whole = readings
        .into_iter()
        .flatten()
        .filter(|it| it.currency.is_empty())
        .filter_map(|it| it.cents.try_into().ok());
    whole.filter(is_whole).max().map(|cents| cents / 100)
}

/// The names and tax ids in an accounting package's list of contacts, or `None` if it is not one.
/// A contact without an id comes with an empty one.
pub fn read_contacts(source: &Source, settings: &Settings) -> Option<Vec<(String, String)>> {
    let columns = |list: &List| {
        list.column(&NAMES).zip(list.column(&IDS)).filter(|_| list.column(&LEDGER_HEADERS).is_none())
    };
    let list = List::read(source, settings, |list| columns(list).is_some()).ok()??;
    let (name, id) = columns(&list)?;
    let contact = |(_, cells): (usize, Vec<&str>)| {
        let name = cells.get(name).filter(|name| !key(name).is_empty())?;
        Some(((*name).to_owned(), cells.get(id).and_then(|it| List::id(it)).unwrap_or_default()))
    };
    Some(list.rows().filter_map(contact).collect())
}
