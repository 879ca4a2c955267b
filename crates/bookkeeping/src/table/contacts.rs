//! An accounting package's list of contacts, from which firms' ids are learnt.

use super::TOP_ROWS;
use super::rows::{self, DELIMITERS, Row};
use crate::settings::key;
use crate::source::Content;
use crate::{Settings, Source};

/// Possible headers, best first.
const NAMES: [&str; 6] = ["CONTACTNAME", "NAME", "VENDOR", "SUPPLIER", "CUSTOMER", "COMPANYNAME"];
const IDS: [&str; 7] =
    ["FIRMID", "TAXNUMBER", "VATNUMBER", "VATID", "VATREGISTRATIONNO", "TAXID", "TAXREGISTRATIONNUMBER"];
/// A ledger may have names and ids as well, but only a ledger has one of these.
const LEDGER_HEADERS: [&str; 8] =
    ["AMOUNT", "INVOICE", "INVOICENUMBER", "INVOICENO", "NUMBER", "NUM", "DATE", "INVOICEDATE"];

/// The names and tax ids in an accounting package's list of contacts, or `None` if it is not one.
/// A contact without an id comes with an empty one.
pub fn read_contacts(source: &Source, settings: &Settings) -> Option<Vec<(String, String)>> {
    // Other firms write e-invoices and PDFs, and could hide a list in one.
    let rows = match source.content(settings).ok()? {
        Content::Table(text) => {
            let has_header = |&by: &u8| rows::top(&text, by).iter().any(|row| columns_of(row).is_some());
            rows::all(&text, DELIMITERS.into_iter().find(has_header)?).ok()?
        }
        Content::Workbook(mut sheets) => sheets.swap_remove(0).1,
        Content::Xml(_) => return None,
    };
    let mut rows = rows.iter();
    let (name, id) = rows.by_ref().take(TOP_ROWS).find_map(columns_of)?;
    let cell = |row: &Row, column| row.cells.get(column).unwrap_or_default().to_owned();
    let contacts = rows.map(|row| (cell(row, name), cell(row, id)));
    Some(contacts.filter(|(name, _)| !key(name).is_empty()).collect())
}

/// The columns of the name and the id, if this is the header of such a list.
fn columns_of(header: &Row) -> Option<(usize, usize)> {
    let column = |names: &[&str]| {
        names.iter().find_map(|name| header.cells.iter().position(|cell| key(cell) == *name))
    };
    column(&NAMES).zip(column(&IDS)).filter(|_| column(&LEDGER_HEADERS).is_none())
}
