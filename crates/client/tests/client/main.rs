//! The client against a model of the servers, over real TLS.

mod accounts;
mod cooperative;
mod folders;
mod liars;
mod nights;
mod quorums;
mod thieves;

use gridlock_book::{Invoice, Shape, Side};
use gridlock_client::{Basis, Firm};
use gridlock_protocol::{Limits, Saved, SecretKey};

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

/// The same, dated before today by any clock.
fn old_debts(firm: &Firm) -> Vec<Invoice> {
    mutual(firm, 100, 150).into_iter().map(|it| Invoice { issued: "2020-01-04".into(), ..it }).collect()
}

async fn send(firm: &Firm, invoices: Vec<Invoice>, basis: Basis) -> Saved {
    firm.replace_invoices(invoices, basis).unwrap();
    firm.send(|_| {}).await.unwrap()
}

/// Lets a new directory replace whatever book the servers hold.
async fn supersede(firm: &Firm) {
    firm.fetch_statements().await.unwrap();
    firm.newer_book().unwrap().into_iter().for_each(|newer| firm.supersede(newer).unwrap());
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

/// Each invoice's open amount and setoff.
fn figures(firm: &Firm, run: u64) -> Vec<(u64, u64)> {
    let lines = firm.statement(gridlock_protocol::RunId(run)).unwrap().lines;
    lines.iter().map(|(_, line)| (line.open_cents, line.setoff_cents)).collect()
}

/// For tests in which a few invoices or a small padding must show in a book's shape.
fn without_a_usual_shape() -> Limits {
    Limits { usual_slots_a_side: 0, ..Limits::default() }
}

/// The shapes of a firm's books when it owes each of so many partners one invoice.
async fn shapes(limits: Limits, counts: [u32; 2]) -> Vec<Shape> {
    let cooperative = Cooperative::start(limits).await;
    let firm = cooperative.enrol("A", &SecretKey::generate());
    let mut shapes = Vec::new();
    for partners in counts {
        let invoices = (0..partners).map(|partner| invoice(Side::Payable, &format!("P{partner}"), "1", 100));
        send(&firm, invoices.collect(), Basis::AsIssued).await;
        shapes.push(firm.account().await.unwrap().book.unwrap().shape);
    }
    shapes
}

/// Promise 5 says that what two servers see does not change with a firm's inputs.
#[tokio::test]
async fn servers_see_the_same_shape_whatever_a_firm_lists_within_the_charters_usual_one() {
    let larger = Limits { usual_slots_a_side: 256, ..Limits::default() };
    for (limits, counts) in [(Limits::default(), [1, 20]), (Limits::default(), [0, 32]), (larger, [0, 256])] {
        let shapes = shapes(limits, counts).await;
        assert_eq!(shapes[0], shapes[1]);
    }
}

#[tokio::test]
async fn a_book_that_was_padded_for_a_quota_which_is_then_cut_is_made_again() {
    let cooperative = Cooperative::start(Limits::default()).await;
    let firm = cooperative.enrol("A", &SecretKey::generate());
    cooperative.model().next_quota = 60;
    send(&firm, vec![invoice(Side::Payable, "B", "1", 100)], Basis::AsIssued).await;
    assert_eq!(firm.account().await.unwrap().book.unwrap().shape.slots(), 16);
}

#[tokio::test]
#[should_panic(expected = "known bug: a book's shape shows")]
async fn by_default_servers_see_the_same_shape_whatever_a_firm_lists() {
    let shapes = shapes(Limits::default(), [1, 200]).await;
    assert_eq!(shapes[0], shapes[1], "known bug: a book's shape shows its numbers of invoices and partners");
}

/// The sequence numbers of a firm that sends one list so often.
async fn sequences_of_one_list(max_books_a_run: u32, sendings: usize) -> Vec<u64> {
    let cooperative = Cooperative::start(Limits { max_books_a_run, ..Limits::default() }).await;
    let firm = cooperative.enrol("A", &SecretKey::generate());
    firm.replace_invoices(mutual(&firm, 100, 150), Basis::AsIssued).unwrap();
    let mut sequences = Vec::new();
    for _ in 0..sendings {
        sequences.push(firm.send(|_| {}).await.unwrap().admission.sequence);
    }
    sequences
}

#[tokio::test]
async fn a_list_that_has_not_changed_goes_as_a_new_book_and_leaves_room_for_a_withdrawal() {
    assert_eq!(sequences_of_one_list(12, 5).await, [1, 2, 3, 3, 3]);
}

#[tokio::test]
#[should_panic(expected = "known bug: servers see that a list has not changed")]
async fn servers_cannot_tell_whether_a_list_has_changed_however_often_it_is_sent() {
    let sequences = sequences_of_one_list(12, 5).await;
    assert_eq!(sequences, [1, 2, 3, 4, 5], "known bug: servers see that a list has not changed");
}
