//! What is not understood and may lower a debt is evidence that does not fit.

use crate::{banks::write_payment, desk::Desk};

const MT940: &str = ":20:STARTUMS\n:25:123/456\n:28C:0\n:60F:C270101EUR5000,00\n\
    :61:2701020102D1000,00NTRF\n:86:Invoice 20001\n:62F:C270102EUR4000,00\n";

fn with_two_bills() -> Desk {
    let a = Desk::new();
    a.issue("20001=1000 C/7=5");
    a.watch("inbox");
    a
}

fn edit(a: &Desk, name: &str, from: &str, to: &str) {
    assert!(a.read(name).contains(from));
    a.write(name, &a.read(name).replace(from, to));
}

#[test]
fn a_credit_note_or_a_statement_that_cannot_be_read_stops_the_offer_and_is_told() {
    for command in ["watch --once inbox", "send inbox --despite-errors", "send --add --despite-errors FILE"] {
        for (name, from, to) in [
            ("inbox/G1.xml", "</Invoice>", "</Inv"),
            ("inbox/G1.xml", "1000.00", "1.000,00 EUR x"),
            ("inbox/bank.xml", "</Document>", "</Doc"),
            ("inbox/bank.sta", "", ""),
        ] {
            let a = with_two_bills();
            match name {
                "inbox/G1.xml" => a.credit("G1=1000", Some("20001")),
                "inbox/bank.xml" => write_payment(&a, name, 1000, "Invoice 20001"),
                _ => a.write(name, MT940),
            }
            edit(&a, name, from, to);
            let told = a.text(&command.replace("FILE", name));
            assert_eq!(a.offer(), "", "{command}, {name}, {to}");
            assert!(told.contains(&name[6..]) && told.contains("was not understood"), "{told}");
        }
    }
}

#[test]
fn a_stray_file_stops_the_offer_once_until_a_person_confirms() {
    let a = with_two_bills();
    a.write("inbox/menu.pdf", "%PDF");
    a.watch("inbox");
    assert_eq!(a.offer(), "");
    a.run("confirm --all");
    a.run("send inbox --despite-errors");
    a.watch("inbox");
    assert_eq!(a.offer(), "20001=1000 C/7=5");
    a.write("inbox/menu.pdf", "%PDF-1.7");
    a.watch("inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_credit_note_that_was_still_being_copied_counts_once_it_is_whole() {
    let a = with_two_bills();
    a.credit("G1=1000", Some("20001"));
    let whole = a.read("inbox/G1.xml");
    for (bytes, offer) in [(0, "20001=1000 C/7=5"), (100, ""), (whole.len(), "")] {
        a.write("inbox/G1.xml", &whole[..bytes]);
        a.watch("inbox");
        assert_eq!(a.offer(), offer, "{bytes}");
    }
    a.run("confirm --all");
    assert_eq!(a.offer(), "C/7=5");
}

#[test]
fn an_export_that_was_cut_off_in_its_header_stops_the_offer_until_the_next() {
    let a = Desk::new();
    a.watch_export("41=1000 42=5");
    a.write("open.csv", "side,count");
    a.watch("open.csv");
    assert_eq!(a.offer(), "");
    a.watch_export("42=5");
    assert_eq!(a.offer(), "42=5");
}

fn write_a_paid_copy(a: &Desk) {
    a.write("inbox/copy.xml", &a.read("inbox/20001.xml"));
    edit(a, "inbox/copy.xml", "<IssueDate>", "<Note>Paid in full</Note><IssueDate>");
}

#[test]
fn a_copy_of_an_einvoice_that_says_it_is_paid_takes_it_out() {
    for command in ["watch --once inbox", "send inbox", "send --add inbox/copy.xml"] {
        let a = with_two_bills();
        write_a_paid_copy(&a);
        a.run_or_ask(command);
        assert_eq!(a.offer(), "C/7=5", "{command}");
        a.discard("copy");
        a.run("send inbox");
        assert_eq!(a.offer(), "C/7=5", "{command}");
    }
}

#[test]
fn an_einvoice_that_may_be_paid_takes_part_by_a_list_or_an_answer() {
    for has_a_list in [true, false] {
        let a = Desk::new();
        a.issue("20001=1000 C/7=5");
        write_a_paid_copy(&a);
        a.discard("20001");
        a.run("send inbox");
        if has_a_list {
            a.export("inbox/open.csv", "20001=1000 C/7=5");
        } else {
            assert!(
                a.type_in(&["meaning", "e-invoices", "text", "Paid in full (B)", "debt"], false).is_success
            );
        }
        a.run("send inbox");
        assert_eq!(a.offer(), "20001=1000 C/7=5", "{has_a_list}");
    }
}

#[test]
fn a_payment_in_a_row_that_cannot_be_read_stops_its_side_until_it_is_mended() {
    let list = "side,counterparty,number,amount\npayable,B,41,1000.00\n";
    for command in ["send open.csv --despite-errors", "watch --once open.csv"] {
        for row in ["payable,B,P,1,x,-1000.00", "payable,B,P,", "payable,B,P,paid", "paid,B,P,-1000.00"] {
            let a = Desk::new();
            a.learn("41 42");
            a.write("open.csv", list);
            a.watch("open.csv");
            assert_eq!(a.offer(), "41=1000");
            a.write("open.csv", &format!("{list}{row}\n"));
            a.text(command);
            assert_eq!(a.offer(), "", "{command}, {row}");
            a.write("open.csv", &format!("{list}payable,B,42,5.00\n"));
            a.text(command);
            assert_eq!(a.offer(), "41=1000 42=5", "{command}, {row}");
        }
    }
}

#[test]
fn an_einvoice_that_does_not_add_up_waits_for_its_open_amount() {
    let a = Desk::new();
    a.issue("20001=1000 20002=5");
    let totals =
        "<TaxInclusiveAmount>1000.00</TaxInclusiveAmount><PrepaidAmount>400.00</PrepaidAmount><PayableAmount";
    edit(&a, "inbox/20001.xml", "<PayableAmount", totals);
    a.run("send inbox");
    a.run("confirm --all");
    assert_eq!(a.offer(), "20002=5");
    a.confirm_open("20001", 600);
    a.run("send inbox");
    assert_eq!(a.offer(), "20001=600 20002=5");
}

#[test]
fn a_bill_whose_payment_is_ordered_is_not_offered_until_its_list_says_otherwise() {
    let a = Desk::new();
    for (status, offer) in [("", "41=1000 42=5"), ("payment ordered", "42=5"), ("open", "41=1000 42=5")] {
        let rows = format!("payable,B,41,1000.00,{status}\npayable,B,42,5.00,\n");
        a.learn("41 42");
        a.write("open.csv", &format!("side,counterparty,number,amount,status\n{rows}"));
        a.run("send open.csv");
        assert_eq!(a.offer(), offer, "{status}");
    }
    a.write("open.csv", &a.read("open.csv").replace("open", "payment ordered"));
    a.run("send open.csv");
    assert_eq!(a.run("pay --due-by 2099-01-01 --out run.csv")["pay_cents"], 500);
}

#[test]
fn a_run_pays_a_lists_bill_with_another_means_only_after_the_firms_answer() {
    let a = Desk::new();
    a.learn("41 42 43");
    let rows = "payable,B,41,1.00,Direct debit\npayable,B,42,2.00,Cheque\npayable,B,43,4.00,Transfer\n";
    a.write("open.csv", &format!("side,counterparty,number,amount,Payment method\n{rows}"));
    a.run("send open.csv");
    assert_eq!(a.run("pay --due-by 2099-01-01 --out first.csv")["pay_cents"], 400);
    a.run("meaning payables means Cheque debt");
    a.run("send open.csv");
    assert_eq!(a.run("pay --due-by 2099-01-02 --out second.csv")["pay_cents"], 200);
}

#[test]
fn a_list_takes_back_its_own_direct_debit_by_naming_a_transfer() {
    for (header, before, after, cents) in [
        ("Payment method", "Direct debit", "Bank transfer", 500),
        ("Direct debit", "Yes", "No", 500),
        ("Payment method", "Direct debit", "", 400),
    ] {
        let a = Desk::new();
        a.learn("41 42");
        for means in [before, after] {
            let rows = format!("payable,B,41,1.00,{means}\npayable,B,42,4.00,\n");
            a.write("open.csv", &format!("side,counterparty,number,amount,{header}\n{rows}"));
            a.run("send open.csv");
        }
        assert_eq!(a.run("pay --due-by 2099-01-01 --out run.csv")["pay_cents"], cents, "{after}");
    }
}
