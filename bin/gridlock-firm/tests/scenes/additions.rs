//! Payments and bank statements that are given to `send --add`.

use serde_json::json;

use crate::{
    banks::{batch, write_payment},
    desk::Desk,
    doubts::questions,
    queue::fails,
};

#[test]
fn two_added_payments_with_one_number_both_count_and_each_only_once() {
    for [first, second] in
        [["Payment=-300", "Payment=-600"], ["Payment=-450"; 2], ["Bank1=-600", "Bank1=-300"]]
    {
        let a = Desk::new();
        a.send("1=600 2=300");
        for rows in [first, second] {
            a.add(rows);
            assert_eq!(a.run("send --add added.csv")["refunds"], json!([]));
        }
        assert_eq!(a.offer(), "", "{first} {second}");
    }
}

#[test]
fn a_credit_that_is_added_holds_back_its_account_until_the_next_list() {
    let a = Desk::new();
    a.send("1=600 2=300 CN1=-300");
    assert_eq!((&a.add("CN1=-300")["refunds"], &*a.offer()), (&json!([]), ""));
    a.send("1=600 2=300 CN1=-300 C/3=5");
    assert_eq!(a.offer(), "1=600 C/3=5");
}

/// A batch that is not listed holds back bill 41.
fn with_an_added_batch() -> Desk {
    let a = Desk::new();
    a.send("41=100");
    a.write("bank.xml", &batch(""));
    a.run("send --add bank.xml");
    assert_eq!(questions(&a), "41:does_not_add_up");
    a
}

#[test]
fn an_added_batch_holds_back_an_exported_bill_until_a_later_export_has_it() {
    for command in ["send", "watch --once"] {
        let a = with_an_added_batch();
        a.run_or_ask(&format!("{command} open.csv bank.xml"));
        assert_eq!(a.offer(), "", "{command}");
        a.quiet_nights(1);
        a.export("open.csv", "41=100 42=5");
        a.run(&format!("{command} open.csv bank.xml"));
        assert_eq!(a.offer(), "41=100 42=5");
    }
}

#[test]
fn a_statement_that_is_added_again_is_no_news_once_its_bills_are_confirmed() {
    let a = with_an_added_batch();
    a.run("send open.csv bank.xml");
    a.add("42=5");
    assert_eq!(a.offer(), "42=5");
    a.run("send --add bank.xml");
    assert_eq!(a.offer(), "42=5", "it counts once");
    a.run("confirm --all");
    a.run("send --add bank.xml");
    assert_eq!(a.offer(), "41=100 42=5");
}

#[test]
fn a_queued_statement_is_judged_against_the_book_that_has_overtaken_it() {
    let a = Desk::new();
    a.issue("20001=70 C/20002=100");
    a.run("send inbox");
    let laptop = a.another("laptop");
    a.run("contact B B");
    a.write("bank.xml", &batch("<TxDtls><RltdPties><Cdtr><Nm>B</Nm></Cdtr></RltdPties><RmtInf><Ustrd>20001</Ustrd></RmtInf></TxDtls>"));
    fails(&a, "send --add bank.xml");
    laptop.issue("20003=9");
    laptop.run("send --add inbox/20003.xml");
    a.run("send");
    assert_eq!(a.offer(), "20003=9 C/20002=100");
}

#[test]
fn an_added_statement_that_pays_a_remainder_shows_no_refund() {
    let a = Desk::new().with_a_sale();
    a.send("20001=100 20002=50");
    a.night("20001=30");
    write_payment(&a, "bank.xml", 70, "Invoice 20001");
    assert_eq!((&a.run("send --add bank.xml")["refunds"], &*a.offer()), (&json!([]), "20002=50"));
    a.quiet_nights(1);
    for (booked, rows) in [(0, "20001=30 20002=50"), (1, "20002=50")] {
        assert_eq!((&a.send_booked(booked, rows)["refunds"], a.offered("20001")), (&json!([]), 0));
    }
    assert_eq!(a.offer(), "20002=50");
}

#[test]
fn an_added_payment_that_a_later_export_allocates_shows_no_refund() {
    let a = Desk::new().with_a_sale();
    a.send("1=600 2=300");
    assert_eq!((&a.add("P1=-800")["refunds"], &*a.offer()), (&json!([]), ""));
    assert_eq!((&a.send("2=100")["refunds"], &*a.offer()), (&json!([]), "2=100"));
}

#[test]
fn an_old_export_of_only_credits_shows_no_refund() {
    for files in ["exports", "old.csv new.csv"] {
        let a = Desk::new();
        std::fs::create_dir(a.path("exports")).unwrap();
        let folder = if files == "exports" { "exports/" } else { "" };
        a.export(&format!("{folder}old.csv"), "P1=-800");
        a.quiet_nights(1);
        // The payment has been allocated to a bill of 900.
        a.export(&format!("{folder}new.csv"), "1=100");
        assert_eq!(a.run(&format!("send {files}"))["refunds"], json!([]), "{files}");
        assert!(a.offered("1") <= 100);
    }
}

#[test]
fn what_an_added_statement_holds_back_has_a_way_out() {
    let a = Desk::new();
    a.issue("20001=100");
    a.run("send inbox");
    write_payment(&a, "bank.xml", 40, "Invoice 20001");
    a.run("send --add bank.xml");
    a.issue("20002=64");
    a.run("send inbox");
    assert_eq!(a.offer(), "20002=64", "a payment that fits holds back no later bill");
    a.confirm_open("20001", 60);

    write_payment(&a, "bank.xml", 500, "Our order");
    a.run("send --add bank.xml");
    a.issue("20003=7");
    assert!(a.text("send inbox").contains("`confirm --"));
    assert_eq!(a.offer(), "");
    a.run("confirm --all");
    assert_eq!(a.offer(), "", "it may have paid a part of any");
    [("20001", 60), ("20002", 64), ("20003", 7)]
        .into_iter()
        .for_each(|(it, euros)| _ = a.confirm_open(it, euros));
    a.run("send inbox bank.xml");
    assert_eq!(a.offer(), "20001=60 20002=64 20003=7");
}

#[test]
fn the_true_remainder_of_an_exported_bill_returns_with_the_next_list() {
    let a = Desk::new();
    a.send("20001=100");
    write_payment(&a, "bank.xml", 40, "Invoice 20001");
    a.run("send --add bank.xml");
    assert_eq!(a.offer(), "");
    a.quiet_nights(1);
    a.send("20001=60");
    assert_eq!(a.offer(), "20001=60");
}

#[test]
fn a_statement_beside_a_list_counts_from_that_lists_own_day_on() {
    for (days_later, offer) in [(0, "20002=50"), (1, "20001=60 20002=50")] {
        for command in ["send", "watch --once"] {
            let a = Desk::new();
            write_payment(&a, "bank.xml", 40, "Invoice 20001");
            a.quiet_nights(days_later);
            a.export("open.csv", "20001=60 20002=50");
            a.attempt(&format!("{command} open.csv bank.xml"));
            assert_eq!(a.offer(), offer, "{command}");
        }
    }
}

/// The list is refused, and tried again when the quota has been raised. By then its remainder has been paid.
#[test]
fn watch_offers_no_paid_remainder_when_it_tries_refused_files_again() {
    let a = Desk::new().with_a_sale();
    a.cooperative.set_quota("A", 60);
    a.issue("20001=100");
    a.watch("inbox");
    a.close();
    write_payment(&a, "inbox/bank.xml", 70, "Flour");
    a.export("inbox/sales.csv", &String::from_iter((0..300).map(|it| format!(">C/{it}=1 "))));
    a.watch("inbox");
    a.publish("20001=30");
    a.cooperative.set_quota("A", 2000);
    a.watch("inbox");
    assert_eq!((a.offered(">C/299"), a.offered("20001")), (1, 0));
}
