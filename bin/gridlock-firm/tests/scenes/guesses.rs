//! A guess may only stop an offer. It lets no paid bill be set off, and shows no refund.

use serde_json::{Value, json};

use crate::{banks::write_payment, desk::Desk};

/// Sends payables in the firm's own columns, with each type and status answered. Only `debts` are debts.
fn send_own(a: &Desk, table: &str, debts: &[&str], flags: &str) -> Value {
    let rows = Vec::from_iter(table.lines().map(|line| Vec::from_iter(line.split(','))));
    a.learn("41");
    a.write("own.csv", table);
    a.run("contact Mill B");
    a.run("contact Hotel C");
    a.run(&format!("columns --name Firm --number Ref --amount {}", rows[0][2]));
    a.run("meaning payables Amount negative no-debt");
    for (at, column) in rows[0].iter().enumerate().filter(|it| ["Type", "Status"].contains(it.1)) {
        for value in rows[1..].iter().map(|row| row[at]).filter(|it| !it.is_empty()) {
            let answer = if debts.contains(&value) { "debt" } else { "no-debt" };
            a.run(&format!("meaning payables {column} {value} {answer}"));
        }
    }
    a.run(&format!("send --payables own.csv {flags}"))
}

#[test]
fn a_row_that_may_have_paid_a_bill_keeps_it_out() {
    for (table, flags) in [
        ("Firm,Ref,Amount\nMill,41,1000.00\nNew oven,P-1,-1000.00", "--despite-errors"),
        ("Firm,Ref,Amount\nMill,41,1000.00\nMill,P-1,-1000.0x", "--despite-errors"),
        (
            "Firm,Ref,Amount,Type\nMill,41,1000.00,PI\nMill,P-1,1000.00,PA\nHotel,12,50.00,PI\nHotel,13,-2.00,PC",
            "",
        ),
    ] {
        let a = Desk::new();
        send_own(&a, table, &["PI"], flags);
        assert_eq!(a.offered("41"), 0, "{table}");
    }
}

#[test]
fn only_a_balance_that_is_read_without_a_guess_is_a_refund() {
    for (table, cents) in [
        ("Firm,Ref,Amount\nMill,41,100.00\nMill,G-17,-400.00", Some(30_000)),
        ("Firm,Ref,Amount,Type\nMill,41,1000.00,Lasku\nMill,T-2,4000.00,Tilaus", None),
        ("Firm,Ref,Amount,Status\nMill,41,100.00,Open\nMill,G-17,-400.00,Applied", None),
        (
            "Firm,Ref,Amount,Type,Status\nMill,40,900.00,Bill,Paid\nMill,P-1,900.00,Payment,\nMill,41,100.00,Bill,Open",
            None,
        ),
        ("Firm,Ref,Credit,Debit\nMill,41,1000.00,\nMill,B-7,,1000.00\nMill,B-8,,-1000.00", None),
        ("Firm,Ref,Amount\nMill,40,900.00\nMill,40,-100.00\nMill,G-17,-400.00\nMill,41,100.00", None),
    ] {
        let sent = send_own(&Desk::new(), table, &["Lasku", "Bill", "Open"], "");
        assert_eq!(sent["refunds"][0]["amount_cents"].as_u64(), cents, "{table}");
    }
}

#[test]
fn the_newest_export_of_a_folder_counts_although_it_has_no_members_bill() {
    for rows in ["", "payable,Power,,551,90.00"] {
        let a = Desk::new();
        a.run("contact Power --not-a-member");
        a.export("inbox/monday.csv", "41=1000");
        a.watch("inbox");
        assert_eq!(a.offer(), "41=1000");
        a.quiet_nights(1);
        a.write("inbox/tuesday.csv", &format!("side,name,counterparty,number,amount\n{rows}"));
        a.watch("inbox");
        assert_eq!(a.offer(), "", "{rows}");
    }
}

#[test]
fn an_added_payment_beyond_the_bill_that_it_names_holds_back_the_others() {
    let a = Desk::new();
    a.send("41=1000 42=800 C/7=5");
    assert_eq!((&a.add("41=-1800")["refunds"], &*a.offer()), (&json!([]), "C/7=5"));
}

#[test]
fn a_credit_that_is_added_again_or_corrected_shows_no_refund() {
    for rows in [["Payment=-600"; 2], ["G17=-600", "G17=-660"]] {
        let a = Desk::new();
        a.send("41=1000");
        rows.iter().for_each(|it| assert_eq!(a.add(it)["refunds"], json!([]), "{it}"));
    }
}

#[test]
fn a_lists_own_refund_is_shown_beside_the_file_of_its_credit_note() {
    let a = Desk::new().with_a_sale();
    a.send("41=1000");
    a.night("41=300");
    a.credit("G17=1000", Some("41"));
    a.export("open.csv", "41=700 G17=-1000");
    assert_eq!(a.run("send open.csv inbox --booked-through 1")["refunds"][0]["amount_cents"], 30_000);
}

#[test]
fn a_joint_payment_leaves_no_bill_open_and_a_later_credit_note_is_named() {
    let a = Desk::new().with_a_sale();
    a.issue("20001=1000 20002=200 >7=5");
    a.run("send inbox");
    a.night("20001=300");
    a.credit("G1=20", Some("20002"));
    a.run("send inbox");
    write_payment(&a, "inbox/bank.xml", 880, "20001, 20002");
    a.run("send inbox");
    assert_eq!(a.run("list-for --counterparty B --out list.json")["invoices"], 1, "{}", a.read("list.json"));
    a.discard("20002");
    a.credit("G2=100", Some("20001"));
    let told = a.text("send inbox");
    assert!(told.contains("G2 is a credit of 100.00") && !told.contains("refund of"), "{told}");
    a.issue("20003=50");
    let told = a.text("send inbox");
    assert!(told.lines().any(|it| it.contains("invoice 20003") && it.contains("100.00")), "{told}");
}

#[test]
fn the_bills_beside_a_mistyped_payment_wait_and_the_firm_is_told() {
    let a = Desk::new();
    a.issue("70041=672 70042=5000");
    a.run("send inbox");
    write_payment(&a, "inbox/bank.xml", 672, "70014");
    a.watch("inbox");
    assert!(a.offer().is_empty() && a.text("status").contains("`confirm --"));
    assert_eq!(a.run("list-for --counterparty B --out list.json")["invoices"], 2);
}
