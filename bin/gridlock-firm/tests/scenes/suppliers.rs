//! What other firms can do with the files that they send to a firm, and rows that show an invoice as paid.

use gridlock_fixtures::bill;
use serde_json::json;

use crate::{desk::Desk, marks::heeds_its_pay_day};

fn books(a: &Desk) -> u64 {
    a.cooperative.newest_book("A").map_or(0, |book| book.sequence)
}

#[test]
fn a_suppliers_bad_file_does_not_keep_a_paid_invoice_in_a_watched_book() {
    let a = Desk::new();
    a.issue("1=100 2=100");
    a.watch("inbox");
    a.discard("1");
    a.issue("3=100");
    a.write("inbox/4.pdf", "%PDF");
    for _ in 0..2 {
        assert!(a.text("watch --once inbox").contains("4.pdf"));
        assert_eq!((&*a.offer(), books(&a)), ("", 2));
    }
    a.remove("inbox/4.pdf");
    a.watch("inbox");
    a.run("confirm --all");
    assert_eq!(a.offer(), "2=100 3=100");
}

/// The file may have been bad before there was any book.
#[test]
fn watch_does_not_undo_a_persons_book_for_as_long_as_a_file_is_bad() {
    for has_a_book in [true, false] {
        let a = Desk::new();
        if has_a_book {
            a.send("1=100");
        }
        a.export("export.csv", "1=100");
        a.write("bad.pdf", "%PDF");
        a.watch("export.csv bad.pdf");
        // Most of the bill is paid, and there is another.
        if has_a_book {
            a.add("1=10 2=5")
        } else {
            a.send("1=10 2=5")
        };
        a.run("confirm --all");
        assert!(a.text("watch --once export.csv bad.pdf").contains("bad.pdf"));
        assert_eq!(a.offer(), "1=10 2=5");
    }
}

/// `watch` or a person has sent the rest meanwhile, so it counted as paid until a person undid that.
#[test]
fn an_invoice_that_a_bad_file_hid_comes_back_with_its_pay_day() {
    for (hides, brings_back) in [
        ("watch --once inbox", "send inbox/1.xml"),
        ("send inbox --despite-errors", "send inbox/1.xml --add"),
    ] {
        let a = Desk::new();
        a.issue("1=100 2=100");
        a.watch("inbox");
        a.pay_in(15, "1");
        a.write("inbox/twin.xml", &a.read("inbox/1.xml").replace("100.00", "200.00"));
        assert!(a.text(hides).contains("twin.xml"));
        a.discard("twin");
        a.attempt("withdraw --undo --counterparty B --number 1");
        a.attempt(brings_back);
        assert!(heeds_its_pay_day(&a, "1"), "{hides}, {brings_back}");
    }
}

#[test]
fn a_report_holds_only_so_many_findings() {
    let a = Desk::with_a_list_of_members();
    let report = a.send(&format!("A2/1=1 {}", "2=0 ".repeat(15_000)));
    let findings = report["findings"].as_array().unwrap();
    assert_eq!((findings.len(), &findings[0]["severity"]), (10_000, &json!("warning")));
    assert_eq!(report["more_findings"], 5001);
}

#[test]
fn a_row_that_shows_an_invoice_as_paid_takes_it_out() {
    let a = Desk::new();
    a.learn("1 2 3 4");
    let write = |name, rows| a.write(name, &format!("side,counterparty,number,amount,status\n{rows}"));
    for second in ["--add new.csv", "old.csv new.csv"] {
        write(
            "old.csv",
            "payable,B,1,1.00,Open\npayable,B,2,2.00,Open\npayable,B,3,3.00,Open\npayable,C,4,4.00,Open",
        );
        a.run("send old.csv");
        write("new.csv", "payable,B,1,0.00,Open\npayable,B,2,2.00,Voided\npayable,B,3,-1.00,Open");
        a.learn("C/4");
        a.run(&format!("send {second}"));
        a.run("confirm --all");
        assert_eq!(a.offer(), "C/4=4", "{second}");
    }
    // One export may show an invoice as voided, and the one that was entered in its place.
    write("new.csv", "payable,C,4,4.00,Voided\npayable,C,4,5.00,Open");
    a.run("send --add new.csv");
    a.run("confirm --all");
    assert_eq!(a.offer(), "C/4=5");
}

/// A firm that has sent the mill's e-invoice 41, and whose export of bills has these further rows.
fn with_the_mills_bill(rows: &str) -> Desk {
    let a = Desk::new();
    a.learn("41");
    a.run("contact Dairy D");
    a.run("choose --drop-out-days off");
    a.write("41.xml", &bill("B", "Mill", "41"));
    a.run("send 41.xml");
    assert_eq!(a.bills(), "41=100");
    a.learn("D/5");
    a.write(
        "bills.csv",
        &format!("ContactName,InvoiceNumber,InvoiceAmountDue,Status\nDairy,5,9.00,Awaiting Payment\n{rows}"),
    );
    a
}

#[test]
fn a_paid_row_counts_though_its_contact_is_not_known() {
    // No error, so that no supplier can stop `watch` by the choice of a number.
    for (name, asked) in [("Mill", json!({})), ("Mill & Co", json!({"Mill & Co": 1}))] {
        let a = with_the_mills_bill(&format!("{name},41,0.00,Paid\nKiosk,6,0.00,Paid"));
        assert_eq!(
            (&a.run("send 41.xml --payables bills.csv")["unknown_contacts"], &*a.bills()),
            (&asked, "")
        );
    }
    let a = with_the_mills_bill("Mill & Co,41,0.00,Paid");
    assert_eq!((&*a.error_of("send --add --payables bills.csv"), &*a.bills()), ("findings", "41=100"));
    a.run("send --add --despite-errors --payables bills.csv");
    assert_eq!(a.bills(), "");

    let a = with_the_mills_bill("Mill,41,0.00,Paid");
    a.run("send --add --payables bills.csv");
    assert_eq!(a.bills(), "");
}

/// An export that has the bill as open means another by its paid row. So does a contact who is no member.
#[test]
fn a_paid_row_of_another_contact_leaves_a_bill_with_its_number_alone() {
    for words in ["41.xml", "--add"] {
        for (contact, rows) in [
            ("Mill B", "Mill,41,100.00,Awaiting Payment\nKiosk,41,0.00,Paid"),
            ("Kiosk --not-a-member", "Kiosk,41,0.00,Paid"),
        ] {
            let a = with_the_mills_bill(rows);
            a.run(&format!("contact {contact}"));
            let sent = a.run(&format!("send {words} --payables bills.csv"));
            assert_eq!((&sent["unknown_contacts"], &*a.bills()), (&json!({}), "41=100"));
        }
    }
}

#[test]
fn a_credit_is_never_read_as_a_debt() {
    let a = Desk::new();
    a.run("contact Mill B");
    a.run("columns --name Supplier --number Ref --amount Outstanding");
    // In this firm's accounts, a 2 under Feld7 means a credit.
    a.write("bills.csv", "Supplier,Ref,Outstanding,Feld7\nMill,1,90.00,1\nMill,2,40.00,2\n");
    assert_eq!(a.error_of("check --payables bills.csv"), "findings");
    a.run("meaning payables Feld7 1 debt");
    a.run("meaning payables Feld7 2 no-debt");
    assert_eq!(a.run("check --payables bills.csv")["payables"], json!({"count": 1, "amount_cents": 9000}));
}

#[test]
fn a_flood_of_credit_notes_changes_no_size_and_costs_only_its_own_account() {
    let a = Desk::new();
    let sizes = || a.cooperative.newest_book("A").map(|book| (book.shape, book.backup_bytes));
    a.issue("41=1000 C/7=5 C/8=6");
    a.run("send inbox");
    a.run("withdraw --counterparty C --number 8");
    a.discard("8");
    let before = sizes();
    (0..1000).for_each(|number| a.credit(&format!("G{number}=1"), Some(&format!("old{number}"))));
    a.run("send inbox");
    assert_eq!((sizes(), &*a.offer()), (before, "C/7=5"));
    (0..1000).for_each(|number| a.discard(&format!("G{number}")));
    a.issue("old5=1 42=9 C/8=6 C/9=7");
    a.run("send inbox");
    assert_eq!((sizes(), &*a.offer()), (before, "C/7=5 C/9=7"));
}

/// In the smallest usual shape, 8 e-invoices are open. Each month 11 are paid, and one is withdrawn or credited.
#[test]
fn an_ordinary_small_firm_has_room_for_two_years_of_marks() {
    let a = Desk::with(gridlock_protocol::Limits { usual_slots_a_side: 8, ..Default::default() });
    let row = |number: u32| format!("DE81234567{}/RE{number}={}", number % 7, 100 + number);
    let mut marked = Vec::new();
    for third in 0..3 * 24 {
        let first = 4 * third;
        (first..first + 4).for_each(|number| a.issue(&row(number)));
        if third >= 2 {
            (first - 8..first - 4).for_each(|number| a.discard(&format!("RE{number}")));
        }
        let sent = a.watch("inbox");
        assert!(sent[0]["attention"][0].is_null(), "month {}", third / 3);
        if third % 6 == 0 {
            a.run(&format!("withdraw --counterparty DE81234567{} --number RE{first}", first % 7));
        } else if third % 3 == 0 {
            a.credit(&row(first).replace("/RE", "/G"), Some(&format!("RE{first}")));
            a.watch("inbox");
            a.discard(&format!("G{first}"));
        }
        marked.extend((third % 3 == 0).then(|| row(first)));
        a.quiet_nights(10);
        let sheet =
            gridlock_client::Firm::open_on(a.cooperative.host(), &a.folder()).unwrap().sheet().unwrap();
        let has_lost_some =
            sheet.marks_lost_on.is_some() || sheet.rows.keys().any(|key| *key == key.account());
        assert!(!has_lost_some, "month {}", third / 3);
    }
    let offer = a.offer();
    a.issue(&marked.join(" "));
    a.watch("inbox");
    assert_eq!(a.offer(), offer);
}
