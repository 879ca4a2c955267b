//! Firms that have both exports and e-invoices, or go from one kind of file to the other.

use serde_json::json;

use crate::{desk::Desk, doubts::questions};

#[test]
fn a_firm_that_goes_from_exports_to_einvoices_keeps_its_open_bills_and_is_shown_no_refund() {
    for (booked, rows) in [(0, "41=100 42=50 43=10"), (1, "41=70 42=50 43=10")] {
        let a = Desk::new().with_a_sale();
        a.send("41=100 42=50 43=20 44=9");
        a.night("41=30");
        a.send_booked(booked, rows);
        a.issue("41=100 42=50 43=20 44=9");
        assert_eq!((a.run("send inbox")["refunds"].take(), a.offer()), (json!([]), String::new()));
        a.run("confirm --all");
        assert_eq!((a.run("send inbox")["refunds"].take(), a.offer()), (json!([]), "41=70 42=50".into()));
    }
}

#[test]
fn einvoices_that_return_after_exports_show_no_refund_and_can_be_put_back() {
    let a = Desk::new().with_a_sale();
    a.issue("41=100 42=50");
    a.run("send inbox");
    a.send("41=100 42=50");
    a.night("41=30");
    assert_eq!(a.run("send inbox")["refunds"], json!([]));
    a.run("withdraw --undo --all");
    assert_eq!(a.run("send inbox")["refunds"], json!([]));
    assert_eq!(a.offer(), "41=70 42=50");
}

/// Bill 41 of 100 gets a credit note of 60, beside an export with these rows and three other invoices.
fn with_a_credit_note(named: Option<&str>, rows: &str) -> Desk {
    let a = Desk::new();
    a.send("41=100 42=150 43=70 >5=80");
    a.credit("G1=60", named);
    a.export("open.csv", &format!("{rows} 42=150 43=70 >5=80"));
    assert_eq!(a.run("send open.csv inbox")["refunds"], json!([]));
    a
}

#[test]
#[should_panic(expected = "known bug: a credit note beside an export counts twice")]
fn a_credit_note_that_the_export_has_too_counts_once() {
    for rows in ["41=100 G1=-60", "41=100"] {
        let a = with_a_credit_note(Some("41"), rows);
        assert_eq!(a.offer(), "42=150 43=70 >5=80", "known bug: a credit note beside an export counts twice");
        a.run("send open.csv");
        assert!(["41", "42", "43"].map(|it| a.offered(it)).iter().sum::<u64>() <= 260);
    }
}

#[test]
fn one_that_names_no_invoice_holds_back_both_sides_with_its_firm_until_a_later_list() {
    let a = with_a_credit_note(None, "41=100 G1=-60");
    assert_eq!(a.offer(), "");
    a.quiet_nights(1);
    a.export("open.csv", "41=100 G1=-60 42=150 43=70 >5=70");
    a.run("send open.csv inbox");
    assert_eq!(a.offer(), "41=100 42=150 >5=70");
}

/// The export may show a payment, or another credit.
#[test]
fn a_bill_that_is_credited_in_part_returns_with_a_later_list() {
    for rows in ["41=40", "41=100 77=-60"] {
        let a = with_a_credit_note(Some("41"), rows);
        assert_eq!((a.offered("41"), a.offered("43")), (0, 0), "{rows}");
        a.send("41=40 42=150 43=70");
        // The earlier list had 40 too, so this one does not show that the note is entered.
        if rows == "41=40" {
            a.run("confirm --all");
        }
        assert_eq!(a.offer(), "41=40 42=150 43=70");
    }
}

#[test]
fn a_new_key_asks_about_a_credited_einvoice_that_holds_back_a_new_bill() {
    let a = Desk::new();
    a.issue("41=1000");
    (0..2).for_each(|_| _ = a.run("send inbox"));
    let heir = a.with_a_new_key("heir");
    heir.credit("G1=10", Some("41"));
    heir.watch("inbox");
    heir.quiet_nights(2);
    heir.issue("42=50");
    heir.run("send inbox");
    assert_eq!(questions(&heir), "41:partly_settled 42:does_not_add_up");
    heir.confirm_open("42", 50);
    assert_eq!(a.offer(), "42=50");
}

#[test]
fn an_einvoice_does_not_take_the_place_of_a_row_that_a_credit_may_have_paid() {
    let a = Desk::new();
    a.send("41=100 P1=-100");
    a.issue("41=100");
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}
