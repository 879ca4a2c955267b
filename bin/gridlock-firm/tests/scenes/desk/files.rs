//! The firm's files, dated by the scene's clock.

use std::fs;

use gridlock_client::Host;

use super::Desk;
use crate::rows::{self, Row};

impl Desk {
    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
        self.tick();
        fs::File::options()
            .write(true)
            .open(self.path(name))
            .unwrap()
            .set_modified(self.cooperative.now().into())
            .unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn remove(&self, name: &str) {
        fs::remove_file(self.path(name)).unwrap();
        #[cfg(unix)]
        fs::File::open(self.path(name).parent().unwrap())
            .unwrap()
            .set_modified(self.cooperative.now().into())
            .unwrap();
    }

    /// Moves a file, which keeps its time.
    pub fn rename(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    /// Writes an export of open items.
    pub fn export(&self, name: &str, rows: &str) {
        self.learn(rows);
        let lines = String::from_iter(rows::parse(rows).map(Row::as_csv));
        self.write(name, &format!("side,counterparty,number,amount,issued\n{lines}"));
    }

    /// Puts e-invoices in the folder `inbox`, each under its number.
    pub fn issue(&self, rows: &str) {
        self.documents(rows, 380, None);
    }

    /// Likewise a credit note.
    pub fn credit(&self, row: &str, names: Option<&str>) {
        self.documents(row, 381, names);
    }

    /// Likewise a correction.
    pub fn correct(&self, row: &str, names: Option<&str>) {
        self.documents(row, 384, names);
    }

    pub fn documents(&self, rows: &str, type_code: u32, names: Option<&str>) {
        self.learn(rows);
        let today = self.date(0);
        for row in rows::parse(rows) {
            let dated = Row { issued: if row.issued.is_empty() { &today } else { row.issued }, ..row };
            self.write(&format!("inbox/{}.xml", row.number), &dated.as_einvoice(type_code, names));
        }
    }

    /// Takes the documents with these numbers out of `inbox`.
    pub fn discard(&self, numbers: &str) {
        numbers.split_whitespace().for_each(|number| self.remove(&format!("inbox/{number}.xml")));
    }

    /// Lets [`Self::offer`] name these invoices.
    pub fn learn(&self, rows: &str) {
        self.world.names.lock().unwrap().extend(rows::parse(rows).map(|row| (row.entry(), row.name())));
    }
}
