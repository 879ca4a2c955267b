//! Odd histories in which every file and every word is true.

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

/// The euros of the first bill, if it has a figure.
fn figure(a: &Desk, words: &str) -> Option<u64> {
    a.attempt(&format!("pay {words}")).pop().unwrap()["bills"][0]["pay_cents"].as_u64().map(|it| it / 100)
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
    a.run("confirm --all");
    assert_eq!(a.offer(), "41=300");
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
