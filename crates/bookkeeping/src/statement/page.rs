//! The statement as one HTML file with no script, which loads nothing and prints well.

use std::fmt;

use gridlock_book::Side;
use html_escape::encode_quoted_attribute as escaped;

use super::{Heading, Statement, Sums};
use crate::Money;

const STYLE: &str = include_str!("page.css");

impl Statement {
    /// The printable page.
    pub fn to_html(&self) -> String {
        fmt::from_fn(|f| self.write_page(f)).to_string()
    }

    fn write_page(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Heading { cooperative, firm, currency, run, date, .. } = &self.heading;
        let [cooperative, firm, currency, date] = [cooperative, firm, currency, date].map(escaped);
        let setoff = Money::cents(self.payables.setoff_cents);
        write!(
            f,
            r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Statement of setoffs, run {run}, {firm}</title>
<style>
{STYLE}</style>
<header>
<h1>Statement of setoffs</h1>
<dl>
<div><dt>Firm</dt><dd>{firm}</dd></div>
<div><dt>Cooperative</dt><dd>{cooperative}</dd></div>
<div><dt>Run</dt><dd>{run}</dd></div>
<div><dt>Date</dt><dd>{date}</dd></div>
</dl>
</header>
<p class="result"><strong>{currency} {setoff}</strong> of what you owe was set off against the same amount
that you are owed. No money moved, and your net position is unchanged.</p>
"#
        )?;
        if let Some(note) = self.heading.note() {
            writeln!(f, "<p>{note}</p>")?;
        }
        self.write_side(f, Side::Payable, "Payables: what you owe", "Supplier")?;
        self.write_side(f, Side::Receivable, "Receivables: what you are owed", "Customer")?;
        writeln!(
            f,
            "<footer>Amounts are in {currency}. Book each setoff as a payment on its invoice. Before you \
             pay a remainder, withdraw it or give its pay day, or a run may set it off as well. An invoice has \
             no setoff if no circle of debts needed it, or if the other firm did not send the same number \
             and amount.</footer>\n</html>"
        )
    }

    fn write_side(&self, f: &mut fmt::Formatter, side: Side, title: &str, role: &str) -> fmt::Result {
        writeln!(
            f,
            "<h2>{title}</h2>\n<table>\n<thead><tr><th>{role}<th>Invoice<th>Issued<th>Due\
             <th>Open<th>Setoff<th>Remainder</thead>"
        )?;
        for row in self.rows(side) {
            let id = if row.name.is_empty() { "" } else { &row.counterparty };
            let [firm, id, number, issued, due] =
                [row.firm(), id, &row.number, &row.issued, &row.due].map(escaped);
            let reason = row.reason.map(|reason| format!("<small>{reason}</small>")).unwrap_or_default();
            writeln!(
                f,
                "<tr><td>{firm}<small>{id}</small><td>{number}{reason}<td>{issued}<td>{due}{}",
                amounts(row.sums)
            )?;
        }
        // Not a `tfoot`, which would be printed on every page.
        writeln!(f, "<tr class=\"total\"><td>Total<td><td><td>{}\n</table>", amounts(self.total(side)))
    }
}

fn amounts(sums: Sums) -> String {
    let [open, setoff, remainder] =
        [sums.open_cents, sums.setoff_cents, sums.remainder_cents].map(Money::cents);
    let class = if sums.setoff_cents > 0 { "setoff" } else { "none" };
    format!("<td>{open}<td class=\"{class}\">{setoff}<td>{remainder}")
}
