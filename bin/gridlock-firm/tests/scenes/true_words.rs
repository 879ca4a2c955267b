//! Odd histories in which every file and every word is true. `journal/checks/check-of-the-rule.md` has the others that were tried.

use gridlock_client::{Firm, rules::Which};
use serde_json::Value;

use crate::{banks::write_payment, desk::Desk, outages::during_an_outage};

/// With so many euros of the bill 41 over 1,000.00 set off, and not booked.
fn listed_and_set_off(euros: u64) -> Desk {
    let a = Desk::new().with_a_sale();
    a.send("41=1000");
    a.night(&format!("41={euros}"));
    a
}

fn with_einvoices(rows: &str) -> Desk {
    let a = Desk::new().with_a_sale();
    a.issue(rows);
    a.run("send inbox");
    a
}

fn edit(a: &Desk, file: &str, from: &str, to: &str) {
    let text = a.read(file);
    assert!(text.contains(from));
    a.write(file, &text.replace(from, to));
}

/// The euros of the first bill, if it has a figure.
fn figure(a: &Desk, words: &str) -> Option<u64> {
    a.attempt(&format!("pay {words}")).pop().unwrap()["bills"][0]["pay_cents"].as_u64().map(|it| it / 100)
}

fn refunds(report: &Value) -> usize {
    report["refunds"].as_array().unwrap().len()
}

fn after_a_month(a: &Desk, mut send: impl FnMut(u32)) {
    for half in 1..=2 {
        a.quiet_nights(16);
        send(half);
    }
}

#[test]
fn a_confirmed_amount_does_not_say_that_a_later_list_has_booked_the_setoff() {
    let a = listed_and_set_off(300);
    a.confirm_open("41", 600);
    a.night("");
    a.watch_export("41=500 C/1=1");
    assert!(a.offered("41") <= 200);
    assert!(figure(&a, "--counterparty B --number 41 --booked-through 0") <= Some(200));
}

#[test]
fn a_paid_remainder_that_equals_its_unbooked_setoff_is_not_confirmed_with_the_rest() {
    let a = listed_and_set_off(500);
    a.send("41=500");
    a.run("confirm --all");
    assert_eq!(a.offer(), "");
}

#[test]
fn an_added_row_does_not_end_the_wait_after_a_credit_note() {
    let a = listed_and_set_off(300);
    a.credit("G1=1000", Some("41"));
    a.run("send --add inbox");
    a.add("42=900");
    assert!(a.offered("42") <= 600);
}

#[test]
fn a_list_of_the_other_side_alone_shows_no_refund() {
    assert_eq!(refunds(&listed_and_set_off(300).send(">C/7=50")), 0);
}

#[test]
fn a_table_that_is_added_to_einvoices_shows_no_refund() {
    let a = with_einvoices("41=1000 C/9=5");
    a.night("41=300");
    a.run("pay inbox/41.xml");
    a.discard("41");
    a.run("send inbox");
    after_a_month(&a, |_| drop(a.run("send inbox")));
    assert_eq!(refunds(&a.add("C/7=50")), 0);
}

#[test]
fn a_new_key_does_not_raise_an_einvoice_that_was_confirmed_at_less() {
    let a = with_einvoices("41=1000");
    a.confirm_open("41", 800);
    a.replace_key();
    a.run("send inbox");
    assert!(a.offered("41") <= 800);
}

#[test]
fn a_bill_that_went_through_pay_needs_its_number_after_a_new_key() {
    let a = Desk::new();
    a.send("41=1000");
    a.run("pay --counterparty B --number 41");
    a.replace_key();
    a.send("41=1000 C/1=5");
    a.send("41=1000 C/1=4");
    a.run("confirm --all");
    assert_eq!(a.offer(), "C/1=4");
}

#[test]
fn a_bill_that_went_through_pay_needs_its_number_after_a_month_away() {
    let a = Desk::new();
    a.send("C/1=5");
    a.run("pay --counterparty B --number 41 --open 1000");
    after_a_month(&a, |half| drop(a.send(&format!("C/1={}", 5 - half))));
    a.send("41=1000 C/1=3");
    a.run("confirm --all");
    assert_eq!(a.offer(), "C/1=3");
}

#[test]
fn confirming_a_bill_does_not_lift_the_withdrawal_of_an_invoice_with_its_number() {
    let a = Desk::new();
    a.send("1=100");
    a.send("1=200");
    a.attempt("withdraw --counterparty B --number 1 --side receivable");
    a.run("confirm --all");
    a.send("1=200 >1=500");
    assert_eq!(a.offer(), "1=200");
}

#[test]
fn a_credit_note_that_cannot_be_read_stops_its_bill() {
    let a = with_einvoices("41=1000");
    a.credit("G1=1000", Some("41"));
    edit(&a, "inbox/G1.xml", "</Invoice>", "</Inv");
    a.watch("inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_copy_that_says_it_is_paid_takes_its_einvoice_out() {
    let a = with_einvoices("41=1000");
    a.write("inbox/receipt.xml", &a.read("inbox/41.xml"));
    edit(&a, "inbox/receipt.xml", "<IssueDate>", "<Note>Paid in full</Note><IssueDate>");
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn pay_goes_by_an_einvoice_that_has_been_lowered_since_it_was_sent() {
    let a = with_einvoices("41=1000");
    a.night("41=400");
    a.issue("41=900");
    assert_eq!(figure(&a, "inbox/41.xml"), Some(500));
    assert_eq!(figure(&a.recovered("laptop"), "--counterparty B --number 41"), Some(500));
}

#[test]
fn pay_takes_the_evidence_among_its_files() {
    let a = with_einvoices("20001=1000");
    write_payment(&a, "inbox/bank.xml", 1000, "Invoice 20001");
    assert_eq!(figure(&a, "inbox"), None);

    let a = with_einvoices("41=1000 42=5");
    a.credit("G1=1000", Some("41"));
    assert_eq!((figure(&a, "inbox"), &*a.offer()), (Some(5), ""));
}

#[test]
fn pay_has_no_figures_from_an_export_that_a_newer_one_has_replaced() {
    let a = Desk::new();
    a.export("inbox/monday.csv", "41=1000 42=500");
    a.export("inbox/tuesday.csv", "41=1000");
    a.run("send inbox");
    assert_eq!((&*a.error_of("pay inbox"), &*a.offer()), ("old_files", "41=1000"));
}

#[test]
fn pay_has_no_figure_while_the_setoff_lies_under_the_suppliers_earlier_id() {
    let a = listed_and_set_off(400);
    a.send("C/41=1000");
    assert_eq!(figure(&a, "--counterparty C --number 41 --booked-through 0"), None);
    assert_eq!(figure(&a, "--counterparty C --number 41 --open 600 --booked-through 1"), Some(600));
}

#[test]
fn a_payment_that_waits_in_the_queue_takes_off_what_another_computers_book_had_set_off() {
    let a = Desk::new().with_a_sale();
    a.send("41=1000");
    let laptop = a.recovered("laptop");
    during_an_outage(&a, || assert_eq!(figure(&a, "--counterparty B --number 41"), None));
    laptop.send("41=1000 42=5");
    a.night("41=400");
    assert_eq!([a, laptop].map(|it| figure(&it, "--counterparty B --number 41")), [Some(600); 2]);
}

#[test]
fn a_bill_that_is_confirmed_as_billed_anew_waits_again_if_a_closed_run_sets_off_the_first() {
    let a = with_einvoices("41=1000");
    a.close();
    a.credit("G1=1000", Some("41"));
    a.issue("42=1000");
    a.run("send inbox");
    a.confirm_open("42", 1000);
    a.publish("41=300");
    a.run("confirm --all");
    assert_eq!(a.offer(), "");
    a.confirm_open("42", 700);
    assert_eq!(a.offer(), "42=700");
}

#[test]
fn an_amount_that_is_confirmed_during_a_closed_run_falls_by_its_setoff() {
    let a = Desk::new().with_a_sale();
    a.send("41=1000");
    a.close();
    a.confirm_open("41", 600);
    a.publish("41=300");
    assert_eq!(a.error_of("confirm --counterparty B --number 41"), "say_what_is_open");
    assert_eq!(a.offer(), "");
    assert_eq!(figure(&a, "--counterparty B --number 41 --booked-through 0"), Some(300));
}

#[test]
fn undoing_a_withdrawal_does_not_end_the_wait_after_a_payment_that_came_meanwhile() {
    let a = with_einvoices("20001=1000");
    a.withdraw("20001");
    write_payment(&a, "inbox/bank.xml", 400, "on account");
    a.run("send inbox");
    a.run("withdraw --undo --all");
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_confirmation_does_not_raise_what_another_computer_has_confirmed_at_less_since_its_view() {
    let a = Desk::new();
    a.send("41=400");
    a.send("41=1000");
    let office = Firm::open_on(a.cooperative.host(), &a.folder()).unwrap();
    let (change, _) = office.view(None).unwrap().confirm(&Which::All, None).unwrap();
    a.recovered("laptop").confirm_open("41", 600);
    office.enqueue(change).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(office.send(|_| {})).ok();
    assert_eq!(a.offer(), "41=600");
}
