//! The client library, against a cooperative in this process and against scripted servers over real TLS.

mod altered_files;
mod cooperative;
mod erased;
mod liars;
mod nights;
mod quorums;
mod shapes;
mod thieves;

use gridlock_book::{Invoice, Side};
use gridlock_client::{
    Basis, Firm,
    rules::{Change, Which},
};
use gridlock_protocol::{Saved, SecretKey};

use self::cooperative::Cooperative;

fn invoice(side: Side, counterparty: &str, number: &str, amount_cents: u64) -> Invoice {
    let (name, issued, due) = (format!("{counterparty} Ltd"), "2027-01-04".into(), String::new());
    Invoice {
        side,
        counterparty: counterparty.into(),
        number: number.into(),
        amount_cents,
        name,
        issued,
        due,
    }
}

/// A's or B's side of "A owes B `a_owes`, and B owes A `b_owes`".
fn mutual(firm: &Firm, a_owes: u64, b_owes: u64) -> Vec<Invoice> {
    match firm.id().as_str() {
        "A" => vec![invoice(Side::Payable, "B", "1", a_owes), invoice(Side::Receivable, "B", "2", b_owes)],
        _ => vec![invoice(Side::Receivable, "A", "1", a_owes), invoice(Side::Payable, "A", "2", b_owes)],
    }
}

async fn send(firm: &Firm, invoices: Vec<Invoice>, basis: Basis) -> Saved {
    firm.replace_invoices(invoices, basis).unwrap();
    firm.send(|_| {}).await.unwrap()
}

/// After a fresh start that lacks a book: says that the firm has no marks to give again.
fn end_the_doubt(firm: &Firm) {
    if firm.sheet().unwrap().marks_lost_on.is_some() {
        firm.enqueue(Change::Undo(Which::All)).unwrap();
    }
}

/// Firms A and B, who have saved books in which they owe each other 100 and 150 cents.
async fn two_firms(cooperative: &Cooperative) -> ([Firm; 2], [SecretKey; 2]) {
    let keys = [SecretKey::generate(), SecretKey::generate()];
    let firms = [cooperative.enrol("A", &keys[0]), cooperative.enrol("B", &keys[1])];
    for firm in &firms {
        send(firm, mutual(firm, 100, 150), Basis::AsIssued).await;
    }
    (firms, keys)
}

/// Each invoice's open amount and setoff, by its number.
fn figures(firm: &Firm, run: u64) -> Vec<(u64, u64)> {
    let mut lines = firm.statement(gridlock_protocol::RunId(run)).unwrap().lines;
    lines.sort_by_cached_key(|(invoice, _)| (invoice.number.len(), invoice.number.clone()));
    lines.iter().map(|(_, line)| (line.open_cents, line.setoff_cents)).collect()
}
