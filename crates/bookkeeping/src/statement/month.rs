//! A month's statements in one, to close its accounts by.

use std::collections::BTreeMap;
use std::io;

use gridlock_book::Side;
use serde::Serialize;

use super::{Statement, payments, side_name};
use crate::Money;
use crate::markup::cell;

/// All setoffs of the runs that closed in one month.
#[derive(Serialize)]
pub struct Month {
    /// As `YYYY-MM`.
    pub month: String,
    /// An ISO 4217 code.
    pub currency: String,
    /// Those with a setoff, oldest first. They may leave out the invoices that had none.
    pub statements: Vec<Statement>,
    /// By their ids.
    pub partners: Vec<PartnerTotal>,
    /// A sentence for each reason why it may lack a setoff, or have one of another month.
    pub missing: Vec<String>,
}

/// What a month has set off with one firm.
#[derive(Default, Serialize)]
pub struct PartnerTotal {
    /// Its id.
    pub counterparty: String,
    /// Its name, or else its id.
    pub name: String,
    /// On its bills.
    pub payable_cents: u64,
    /// On the invoices to it.
    pub receivable_cents: u64,
}

impl Month {
    /// It adds up the partners.
    pub fn new(month: String, currency: String, statements: Vec<Statement>, missing: Vec<String>) -> Self {
        let mut partners = BTreeMap::<&str, PartnerTotal>::new();
        for row in statements.iter().flat_map(|it| &it.invoices).filter(|row| row.sums.setoff_cents > 0) {
            let total = partners.entry(&row.counterparty).or_insert_with(|| PartnerTotal {
                counterparty: row.counterparty.clone(),
                name: row.firm().to_owned(),
                ..PartnerTotal::default()
            });
            let sum = if row.side == Side::Payable {
                &mut total.payable_cents
            } else {
                &mut total.receivable_cents
            };
            *sum = sum.saturating_add(row.sums.setoff_cents);
        }
        let partners = partners.into_values().collect();
        Self { month, currency, statements, partners, missing }
    }

    /// The rows of its statements. Then come the totals, and what is missing, each under a side of its own.
    pub fn write_csv(&self, out: impl io::Write) -> io::Result<()> {
        let mut csv = payments::begin(out)?;
        self.statements.iter().try_for_each(|it| it.write_rows(&mut csv))?;
        for it in &self.partners {
            for (side, cents) in
                Side::BOTH.into_iter().zip([it.payable_cents, it.receivable_cents]).filter(|it| it.1 > 0)
            {
                let side = format!("total {}", side_name(side));
                let named =
                    [&*self.month, &side, &it.counterparty, &it.name, "", &self.currency, ""].map(cell);
                csv.write_record(named.into_iter().chain([
                    format!("{:#}", Money::cents(cents)),
                    cell(""),
                    cell(""),
                ]))?;
            }
        }
        for sentence in &self.missing {
            csv.write_record([&*self.month, "missing", "", "", "", "", "", "", "", sentence].map(cell))?;
        }
        csv.flush()
    }
}
