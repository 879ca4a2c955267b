//! All firms' invoices in one table, as no real party ever sees them.

mod file;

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

    fn push(&mut self, id: &str, row: Row) {
        self.ids.push_str(id);
        self.id_ends.push(self.ids.len());
        self.rows.push(row);
    }
}
