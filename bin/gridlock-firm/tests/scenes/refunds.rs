//! E-invoices show no refund. What was settled twice stays out, and a list of the firm's shows it.

use serde_json::json;

use crate::{banks::write_payment, desk::Desk};

/// Each leaves nothing to pay of bill 20001 over 100.00, although 30.00 of it has been set off.
const SETTLED_TWICE: [fn(&Desk); 4] = [
    |a| write_payment(a, "inbox/bank.xml", 100, "Invoice 20001"),
    |a| {
        write_payment(a, "inbox/bank.xml", 60, "Invoice 20001");
        a.run("send inbox");
        a.quiet_nights(1);
        write_payment(a, "inbox/bank.xml", 40, "Invoice 20001");
    },
    |a| a.credit("G1=100", Some("20001")),
    |a| {
        a.correct("K1=100", Some("20001"));
        a.credit("G1=100", Some("K1"));
    },
];

/// The refund that is shown when these rows follow the e-invoices.
fn refund_after(settle: fn(&Desk), booked: u64, rows: &str) -> Option<u64> {
    let a = Desk::new().with_a_sale();
    a.issue("20001=100");
    a.run("send inbox");
    a.night("20001=30");
    settle(&a);
    assert_eq!((&a.run("send inbox")["refunds"], &*a.offer()), (&json!([]), ""));
    a.quiet_nights(1);
    let refund = a.send_booked(booked, rows)["refunds"][0]["amount_cents"].as_u64();
    assert_eq!(a.offer(), "C/7=5");
    refund
}

#[test]
fn a_list_shows_the_refund_that_einvoices_could_not() {
    for (at, settle) in SETTLED_TWICE.into_iter().enumerate() {
        for (booked, rows) in [(0, "9=1 C/7=5"), (1, "20001=-30 9=1 C/7=5")] {
            assert_eq!(refund_after(settle, booked, rows), Some(2900), "{at}: {rows}");
        }
    }
}

#[test]
fn a_credited_bill_stays_out_when_its_note_has_gone_and_all_is_confirmed() {
    for (named, setoffs) in [(Some("41"), "41=300"), (None, "")] {
        let a = Desk::new().with_a_sale();
        a.issue("41=900");
        a.run("send inbox");
        a.night(setoffs);
        a.credit("G1=1000", named);
        a.run("send inbox");
        a.discard("G1");
        for command in ["send inbox", "confirm --all", "withdraw --undo --all", "send inbox"] {
            a.attempt(command);
            assert_eq!(a.bills(), "", "{named:?}: {command}");
        }
    }
}
