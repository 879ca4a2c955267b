//! The setoffs as CSV, one payment to a row.

use std::borrow::Cow;
use std::io;

use super::{Statement, side_name};
use crate::Money;

const HEADER: [&str; 10] = [
    "date",
    "side",
    "counterparty",
    "name",
    "number",
    "currency",
    "open",
    "setoff",
    "remainder",
    "reference",
];

impl Statement {
    /// Writes a row for each invoice with a setoff. Booked through one clearing account, the rows
    /// leave that account at zero, unless the statement is incomplete.
    pub fn write_csv(&self, mut out: impl io::Write) -> io::Result<()> {
        // Without a byte order mark, Excel garbles every name with an accent.
        out.write_all("\u{feff}".as_bytes())?;
        let mut csv = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::NonNumeric).from_writer(out);
        csv.write_record(HEADER)?;
        let caveat = if self.heading.incomplete { " (incomplete sum)" } else { "" };
        let reference = format!("Gridlock run {}{caveat}", self.heading.run);
        for row in self.invoices.iter().filter(|row| row.sums.setoff_cents > 0) {
            let [open, setoff, remainder] =
                [row.sums.open_cents, row.sums.setoff_cents, row.sums.remainder_cents]
                    .map(|cents| format!("{:#}", Money::cents(cents)));
            let cells = [
                &self.heading.date,
                side_name(row.side),
                &row.counterparty,
                &row.name,
                &row.number,
                &self.heading.currency,
                &open,
                &setoff,
                &remainder,
                &reference,
            ];
            csv.write_record(cells.map(|cell| inert(cell).into_owned()))?;
        }
        csv.flush()
    }
}

/// A supplier chooses the name and number on its e-invoice, and a spreadsheet would run one that
/// looks like a formula. An apostrophe makes it text. It is also needed after a semicolon, where a
/// spreadsheet that is set for decimal commas starts a new cell.
fn inert(cell: &str) -> Cow<'_, str> {
    const FORMULA: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    if !cell.contains(FORMULA) {
        return cell.into();
    }
    let mut text = String::new();
    for piece in cell.split_inclusive([';', '\t', '\r', '\n']) {
        if piece.trim_start_matches(|c: char| c.is_whitespace() || c == '"').starts_with(FORMULA) {
            text.push('\'');
        }
        text.push_str(piece);
    }
    text.into()
}
