//! Payments and bank statements that are given to `send --add`.

use serde_json::json;

use crate::{banks::batch, desk::Desk, doubts::questions, queue::fails};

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
fn a_numbered_credit_that_is_added_again_counts_once() {
    let a = Desk::new();
    a.send("1=600 2=300 CN1=-300");
    a.add("CN1=-300");
    assert_eq!(a.offer(), "1=600");
}

/// A batch that is not listed holds back bill 41.
fn with_an_added_batch() -> Desk {
    let a = Desk::new();
    a.send("41=100");
    a.write("bank.xml", &batch(""));
    a.run("send --add bank.xml");
    assert_eq!(questions(&a), "41:unclear_payment");
    a
}

#[test]
fn an_added_batch_holds_back_an_exported_bill_until_a_later_export_has_it() {
    for command in ["send", "watch --once"] {
        let a = with_an_added_batch();
        a.run(&format!("{command} open.csv bank.xml"));
        assert_eq!(a.offer(), "", "{command}");
        a.export("open.csv", "41=100 42=5");
        a.run(&format!("{command} open.csv bank.xml"));
        assert_eq!(a.offer(), "41=100 42=5");
    }
}

#[test]
fn a_statement_that_is_answered_and_added_again_frees_its_bills() {
    let a = with_an_added_batch();
    a.run("send open.csv bank.xml");
    a.add("42=5");
    assert_eq!(a.offer(), "42=5");
    a.run("send --add bank.xml");
    assert_eq!(a.offer(), "");
    a.run("meaning payables bank-entry 70.00 debt");
    a.run("send --add bank.xml");
    assert_eq!(a.offer(), "41=100 42=5");
}

#[test]
fn an_overtaken_statement_holds_back_only_the_bills_that_it_was_not_compared_with() {
    let a = Desk::new();
    a.issue("20001=70 C/20002=100");
    a.run("send inbox");
    let laptop = a.another("laptop");
    a.write("bank.xml", &batch("<TxDtls><RltdPties><Cdtr><Nm>B</Nm></Cdtr></RltdPties><RmtInf><Ustrd>20001</Ustrd></RmtInf></TxDtls>"));
    fails(&a, "send --add bank.xml");
    laptop.issue("20003=9");
    laptop.run("send --add inbox/20003.xml");
    a.run("send");
    assert_eq!((&*a.offer(), &*questions(&a)), ("C/20002=100", "20003:unclear_payment"));
}
