//! Whether a table's rows are payables or receivables.

use gridlock_book::Side;

use super::{Row, Table};
use crate::settings::key;
use crate::{Field, Problem};

/// How the titles of payables start, and those of receivables.
const TITLES: [&[&str]; 2] = [
    &["AGEDPAYABLES", "APAGING", "APAGEING", "VENDORBALANCE", "SUPPLIERBALANCE"],
    &["AGEDRECEIVABLES", "ARAGING", "ARAGEING", "CUSTOMERBALANCE"],
];
/// A header or a title with a word for each side, such as `Customer/Vendor`, names neither.
const SIDE_WORDS: [&[&str]; 2] = [&["VENDOR", "SUPPLIER", "PAYABLE"], &["CUSTOMER", "RECEIVABLE"]];
/// Elsewhere, open invoices may be on either side.
const QUICKBOOKS_TITLES: [&[&str]; 2] = [&["UNPAIDBILLS"], &["OPENINVOICES"]];

impl Table<'_> {
    pub(super) fn side_of(&self, row: &Row) -> Result<Side, Problem> {
        if !self.layout.columns.contains_key(&Field::Side) {
            return (self.reader.side.or(self.layout.side))
                .or(side_of_type(self.layout.cell(row, Field::Type)))
                .ok_or(Problem::UnknownSide);
        }
        let text = self.layout.cell(row, Field::Side);
        match key(text).as_str() {
            "PAYABLE" | "PAYABLES" | "AP" => Ok(Side::Payable),
            "RECEIVABLE" | "RECEIVABLES" | "AR" => Ok(Side::Receivable),
            _ => Err(Problem::BadSide(text.to_owned())),
        }
    }

    /// Those whose debts a row with this problem may lower.
    pub(super) fn sides_of_unread(&self, row: &Row, problem: &Problem) -> impl Iterator<Item = Side> + use<> {
        side_or_both(match problem {
            Problem::UnknownSide | Problem::MixedSides(_) => None,
            // Its cells may have moved, or it stands for other rows.
            Problem::OpenQuote | Problem::WrongWidth { .. } | Problem::WrongTotal { .. } => {
                self.side_of(&Row::default()).ok()
            }
            _ => self.side_of(row).ok(),
        })
    }

    /// One side for the whole file is wrong if a row's type, the part that it is in, or the title speaks against it.
    pub(super) fn check_side(&self, row: &Row, part: &str, side: Side) -> Result<(), Problem> {
        let kind = self.layout.cell(row, Field::Type);
        let of_type = side_of_type(kind)
            .or((self.has_both_sides && key(kind) == "INVOICE").then_some(Side::Receivable));
        let of_title = self.layout.side.filter(|_| of_type.is_none() && part.is_empty());
        let title = if side == Side::Payable { "Receivables" } else { "Payables" };
        let hints = [(kind, of_type), (part, side_of_label(part)), (title, of_title)];
        match hints.into_iter().find(|(_, hint)| hint.is_some_and(|it| it != side)) {
            _ if self.layout.columns.contains_key(&Field::Side) => Ok(()),
            Some((words, _)) if self.reader.side.is_some() => Err(Problem::MixedSides(words.to_owned())),
            Some(_) => Err(Problem::UnknownSide),
            None => Ok(()),
        }
    }
}

pub(super) fn side_or_both(known: Option<Side>) -> impl Iterator<Item = Side> {
    Side::BOTH.into_iter().filter(move |&side| known.is_none_or(|it| it == side))
}

/// By the header of the contacts' column, or else by the titles. All are [`key`]s.
pub(super) fn side_named(name_header: Option<&String>, titles: &[String], is_preset: bool) -> Option<Side> {
    let names_one_side =
        |key: &&String| !SIDE_WORDS.iter().all(|words| words.iter().any(|it| key.contains(it)));
    let titles = titles.iter().filter(names_one_side);
    side_named_in(name_header.filter(names_one_side).into_iter(), [&["VENDOR", "SUPPLIER"], &["CUSTOMER"]])
        .or_else(|| side_named_in(titles.clone(), TITLES))
        .or_else(|| side_named_in(titles, QUICKBOOKS_TITLES).filter(|_| is_preset))
}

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

/// A plain "Invoice" is missing on purpose: some packages use the word for both sides.
fn side_of_type(text: &str) -> Option<Side> {
    let kind = key(text);
    let starts = |words: &[&str]| words.iter().any(|word| kind.starts_with(word));
    if starts(&["BILLING", "BILLABLE"]) {
        None
    } else if starts(&["BILL", "ACCPAY", "PURCHASE", "VENDOR", "SUPPLIER", "ININVOICE", "EINGANGS"]) {
        Some(Side::Payable)
    } else if starts(&["SALES", "ACCREC", "CUSTOMER", "OUTINVOICE", "AUSGANGS"]) {
        Some(Side::Receivable)
    } else {
        None
    }
}

/// Of a heading or a sheet's name. Only the whole text counts, since it may be a firm's name.
pub(super) fn side_of_label(text: &str) -> Option<Side> {
    match key(text).trim_start_matches("ACCOUNTS").trim_start_matches("OPEN").trim_start_matches("AGED") {
        "PAYABLE" | "PAYABLES" | "AP" | "BILLS" | "CREDITORS" | "SUPPLIERS" | "VENDORS" | "KREDITOREN"
        | "VERBINDLICHKEITEN" => Some(Side::Payable),
        "RECEIVABLE" | "RECEIVABLES" | "AR" | "DEBTORS" | "CUSTOMERS" | "DEBITOREN" | "FORDERUNGEN" => {
            Some(Side::Receivable)
        }
        _ => None,
    }
}
