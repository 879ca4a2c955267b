//! The setoffs as CSV, one payment to a row.

use std::io;

use super::{Heading, Statement, side_name};
use crate::Money;
use crate::markup::cell;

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

/// Writes the header.
pub(super) fn begin<W: io::Write>(mut out: W) -> io::Result<csv::Writer<W>> {
    // Without a byte order mark, Excel garbles every name with an accent.
    out.write_all("\u{feff}".as_bytes())?;
    let mut csv = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Never).from_writer(out);
    csv.write_record(HEADER.map(cell))?;
    Ok(csv)
}

impl Statement {
    /// Writes a row for each invoice with a setoff. Booked through one clearing account, the rows
    /// leave that account at zero, unless the statement is incomplete.
    pub fn write_csv(&self, out: impl io::Write) -> io::Result<()> {
        let mut csv = begin(out)?;
        self.write_rows(&mut csv)?;
        csv.flush()
    }

    pub(super) fn write_rows(&self, csv: &mut csv::Writer<impl io::Write>) -> io::Result<()> {
        let reference = cell(&self.reference());
        for row in self.invoices.iter().filter(|row| row.sums.setoff_cents > 0) {
            let amount = |cents: u64| format!("{:#}", Money::cents(cents));
            csv.write_record([
                cell(&self.heading.date),
                cell(side_name(row.side)),
                cell(&row.counterparty),
                cell(&row.name),
                cell(&row.number),
                cell(&self.heading.currency),
                amount(row.sums.open_cents),
                amount(row.sums.setoff_cents),
                amount(row.sums.remainder_cents),
                reference.clone(),
            ])?;
        }
        Ok(())
    }

    /// A sum of erased statements may repeat setoffs that were booked, so it must not pass for its last run.
    fn reference(&self) -> String {
        let Heading { run, summed_from, incomplete, .. } = self.heading;
        let runs = match summed_from.filter(|&first| first < run) {
            Some(first) => format!("runs {first} to {run}"),
            None => format!("run {run}"),
        };
        match summed_from {
            None => format!("Gridlock {runs}"),
            Some(_) if incomplete => {
                format!("Gridlock {runs} (incomplete sum: book only down to the remainder)")
            }
            Some(_) => format!("Gridlock {runs} (sum: leave out what you have booked of it already)"),
        }
    }
}
