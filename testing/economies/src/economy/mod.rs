//! All firms' invoices in one table, as no real party ever sees them.

mod file;
mod fund;

use rayon::prelude::*;

pub use file::FileError;

/// Firms and the invoices among them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Economy {
    firms: Vec<String>,
    rows: Vec<Row>,
    /// The invoices' ids end to end. A `String` for each would double the memory of a large economy.
    ids: String,
    id_ends: Vec<usize>,
}

/// One invoice, and what each side's book says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// Who owes, as a place in [`Economy::firms`].
    pub debtor: u32,
    /// Who is owed.
    pub creditor: u32,
    /// The amount in the debtor's book.
    pub amount_cents: u64,
    /// The amount in the creditor's book, which ought to be the same.
    pub creditor_amount_cents: u64,
    /// Whether it is in the debtor's book.
    pub debtor_confirms: bool,
    /// Whether it is in the creditor's book.
    pub creditor_confirms: bool,
}

impl Row {
    /// An invoice that both sides confirm.
    pub fn new(debtor: u32, creditor: u32, amount_cents: u64) -> Self {
        Self {
            debtor,
            creditor,
            amount_cents,
            creditor_amount_cents: amount_cents,
            debtor_confirms: true,
            creditor_confirms: true,
        }
    }

    /// The most that a run may set off: the amount if two different firms agree on it, or else 0.
    pub fn capacity_cents(&self) -> u64 {
        let confirmed = self.debtor_confirms && self.creditor_confirms;
        let agreed = confirmed && self.amount_cents == self.creditor_amount_cents;
        if agreed && self.debtor != self.creditor { self.amount_cents } else { 0 }
    }
}

impl Economy {
    /// An economy whose firms and invoices are named by their numbers, counting from 0.
    pub fn numbered(rows: Vec<Row>) -> Self {
        use std::fmt::Write;
        let firms = rows.iter().map(|row| row.debtor.max(row.creditor) + 1).max().unwrap_or(0);
        let mut ids = String::new();
        let end_of = |row: usize| {
            write!(ids, "{row}").expect("writing to a string cannot fail");
            ids.len()
        };
        let id_ends = (0..rows.len()).map(end_of).collect();
        Self { firms: (0..firms).map(|firm| firm.to_string()).collect(), rows, ids, id_ends }
    }

    /// The firms' ids.
    pub fn firms(&self) -> &[String] {
        &self.firms
    }

    /// The invoices, in the order of the file.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// The id of the invoice in one row. Rows may share an id.
    pub fn invoice_id(&self, row: usize) -> &str {
        let start = row.checked_sub(1).map_or(0, |before| self.id_ends[before]);
        &self.ids[start..self.id_ends[row]]
    }

    /// The most that a run may set off on each row. Rows with one id, debtor and creditor are one
    /// invoice, which counts if each of the two books has it exactly once. It is on the debtor's row.
    pub fn capacities_cents(&self) -> Vec<u64> {
        let mut order: Vec<_> =
            self.rows.iter().zip(0_u32..).map(|(row, i)| (row.debtor, row.creditor, i)).collect();
        let id = |place: u32| self.invoice_id(place as usize);
        let compare = |a: &(u32, u32, u32), b: &(u32, u32, u32)| {
            (a.0, a.1).cmp(&(b.0, b.1)).then_with(|| id(a.2).cmp(id(b.2)))
        };
        order.par_sort_unstable_by(compare);

        let mut capacities = vec![0; self.rows.len()];
        for copies in order.chunk_by(|a, b| compare(a, b).is_eq()) {
            let only = |confirms: fn(&Row) -> bool| {
                let mut places =
                    copies.iter().map(|copy| copy.2 as usize).filter(|&i| confirms(&self.rows[i]));
                places.next().filter(|_| places.next().is_none())
            };
            if let (Some(owed), Some(due)) =
                (only(|row| row.debtor_confirms), only(|row| row.creditor_confirms))
            {
                let Row { creditor_amount_cents, creditor_confirms, .. } = self.rows[due];
                capacities[owed] =
                    Row { creditor_amount_cents, creditor_confirms, ..self.rows[owed] }.capacity_cents();
            }
        }
        capacities
    }

    fn push(&mut self, id: &str, row: Row) {
        self.ids.push_str(id);
        self.id_ends.push(self.ids.len());
        self.rows.push(row);
    }
}
