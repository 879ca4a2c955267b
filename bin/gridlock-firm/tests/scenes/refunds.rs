//! A refund is a list's own balance below zero. E-invoices show none, and no guess at what is booked does.

use serde_json::json;

use crate::{banks::write_payment, desk::Desk, outages::during_an_outage};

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

/// Of 400, 100 and then 200 are set off and booked. What is left is also what paying the first remainder would leave.
#[test]
fn a_remainder_that_equals_an_earlier_setoff_shows_no_refund() {
    let a = Desk::new();
    a.watch_export("1=400 >2=100 >3=200");
    a.night("1=100 >2=100");
    a.night("1=200 >3=200");
    assert_eq!(a.watch_export("1=100")[0]["refunds"], json!([]));
}

/// The firm has paid a part of bill 1, and enters that only after it has booked run 1. So the bill stands above its
/// remainder, or just where it stood.
#[test]
fn an_amount_that_seems_to_contradict_a_booking_shows_no_refund() {
    for paid in [50, 100] {
        for flags in [None, Some("--booked-through 1")] {
            let a = Desk::new();
            a.send("1=400 >2=100 >C/3=1");
            a.confirm_open("1", 400 - paid);
            a.night("1=100 >2=100");
            match flags {
                Some(flags) => a.try_to_send("1=300 >C/3=1", flags),
                None => _ = a.watch_export("1=300 >C/3=1"),
            }
            assert_eq!(a.run("status")["refunds"], json!([]), "{paid}, {flags:?}");
            assert!(a.offered("1") <= 300 - paid, "{paid}, {flags:?}");
        }
    }
}

/// Run 1 is booked, and nobody has said so.
#[test]
fn a_sending_that_does_not_say_what_is_booked_shows_no_refund() {
    let queued = |a: &Desk| {
        during_an_outage(a, || a.try_to_send("C/3=1 C/4=1", ""));
        a.run("send");
    };
    let sendings: [fn(&Desk); 3] = [|a| _ = a.add("C/4=1"), |a| _ = a.run("send open.csv"), queued];
    for (at, send) in sendings.into_iter().enumerate() {
        let a = Desk::new();
        a.watch_export("1=100 >2=100 C/3=1");
        a.night("1=100 >2=100");
        a.watch_export("C/3=1");
        send(&a);
        let status = a.run("status");
        assert_eq!((&status["refunds"], &status["run_in_doubt"]), (&json!([]), &json!(1)), "{at}");
    }
}

#[test]
fn a_refund_is_shown_for_as_long_as_the_list_has_its_credit() {
    for setoffs in ["1=100", ""] {
        let a = Desk::new().with_a_sale();
        a.send("1=100 C/3=1");
        a.night(setoffs);
        a.quiet_nights(20);
        a.send_booked(21, "1=-30 C/3=1");
        a.quiet_nights(20);
        let sent = a.send_booked(41, "1=-30 C/3=2");
        for report in [sent, a.recovered("other").run("status")] {
            let refund = &report["refunds"][0];
            assert_eq!((&refund["counterparty"], &refund["amount_cents"]), (&json!("B"), &json!(3000)));
        }
        assert_eq!(a.send_booked(41, "C/3=2")["refunds"], json!([]));
    }
}
