//! Bank statements: the firm's own, and its setoffs in the same form.

use crate::desk::{Desk, held_back};

const PAYS_THE_FIRST: &str = "<Document><BkToCstmrStmt><Stmt><Ntry><Amt Ccy='EUR'>70</Amt><CdtDbtInd>DBIT</CdtDbtInd>\
    <AddtlNtryInf>The rest of 20001</AddtlNtryInf></Ntry></Stmt></BkToCstmrStmt></Document>";

/// With 30.00 of the first bill set off.
fn with_two_einvoices() -> Desk {
    let a = Desk::new().with_a_sale();
    a.issue("20001=100 20002=100");
    a.watch("inbox");
    a.night("20001=30");
    a
}

fn statement(a: &Desk, name: &str) -> String {
    a.write(name, "");
    a.run(&format!("statement --run 1 --out {name}"));
    a.read(name)
}

#[test]
fn a_paid_einvoice_leaves_the_book_and_stays_out_once_the_statement_has_gone() {
    for command in ["watch --once inbox", "send inbox", "send --add inbox/bank.xml"] {
        let a = with_two_einvoices();
        a.write("inbox/bank.xml", PAYS_THE_FIRST);
        a.run_or_ask(command);
        assert_eq!(a.offer(), "", "the entry names nobody");
        a.run("confirm --all");
        assert_eq!(a.offer(), "20002=100");
        a.remove("inbox/bank.xml");
        assert!(a.run("send inbox")["refunds"].as_array().unwrap().is_empty());
        assert_eq!(a.offer(), "20002=100");
    }
}

#[test]
fn a_bank_statement_can_be_added_on_a_computer_that_has_not_seen_the_book() {
    let a = Desk::new();
    let laptop = a.another("laptop");
    a.issue("20001=100 20002=100");
    a.run("send inbox");
    laptop.write("bank.xml", PAYS_THE_FIRST);
    laptop.run("send --add bank.xml");
    laptop.run("confirm --all");
    assert_eq!(a.offer(), "20002=100");
}

#[test]
fn the_last_einvoice_leaves_the_book_too() {
    let a = Desk::new();
    a.issue("20001=100");
    a.run("send inbox");
    a.write("inbox/bank.xml", PAYS_THE_FIRST);
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_statement_of_setoffs_among_the_files_pays_nothing() {
    let a = with_two_einvoices();
    assert!(statement(&a, "inbox/setoffs.xml").contains("invoice 20001 | B | 20001<"));
    a.run("send inbox");
    assert_eq!(a.offer(), "20001=70 20002=100");
}

#[test]
fn statements_have_the_ledgers_ids_after_the_invoices_have_left_it() {
    let a = Desk::new();
    a.learn("7=100 >8=300");
    let header = "side,counterparty,number,amount,Ledger ID";
    a.write("open.csv", &format!("{header}\npayable,B,7,100,B<17>\nreceivable,B,8,300,S-8\n"));
    a.run("send open.csv");
    a.night("7=100 >8=100");
    let [camt, ofx] = ["s.xml", "s.ofx"].map(|name| statement(&a, name));
    assert!(
        [&camt, &ofx].iter().all(|it| it.contains("invoice 7 | B | B&lt;17&gt;<") && it.contains(">GL1-2<"))
    );

    a.write("open.csv", &format!("{header}\nreceivable,B,8,200,S-8\n"));
    a.run("send open.csv --booked-through 1");
    assert_eq!(statement(&a, "s.xml"), camt);
    assert_eq!(a.run("statement")["invoices"][0]["ledger_id"], "B<17>");
    let without_ids = ofx.replace("B&lt;17&gt;", "7").replace("S-8", "8");
    assert_eq!(statement(&a.recovered("laptop"), "s.ofx"), without_ids);
}

#[test]
fn an_einvoice_that_is_paid_in_full_after_a_setoff_is_out_and_stops_its_account() {
    for command in ["watch --once inbox", "send inbox", "send --add inbox/bank.xml"] {
        let a = Desk::new().with_a_sale();
        a.issue("20001=100 20002=5 C/7=5");
        a.watch("inbox");
        a.night("20001=30");
        write_payment(&a, "inbox/bank.xml", 100, "Invoice 20001");
        a.run_or_ask(command);
        a.remove("inbox/bank.xml");
        let told = a.text("send inbox");
        assert!(told.contains("over 100.00") && a.offer() == "C/7=5", "{command}: {told}");
    }
}

#[test]
fn a_settled_einvoice_stays_settled_however_long_it_was_away() {
    let a = with_two_einvoices();
    a.write("inbox/bank.xml", PAYS_THE_FIRST);
    a.run("send inbox");
    a.run("confirm --all");
    a.remove("inbox/bank.xml");
    a.discard("20001");
    a.run("send inbox");
    a.quiet_nights(32);
    a.run("send inbox");
    a.issue("20001=100");
    a.run("send inbox");
    assert_eq!(a.offer(), "20002=100");
}

/// Far more have left since than there is room for traces.
#[test]
fn an_old_einvoice_waits_for_an_undo_in_any_folder_and_then_offers_no_more_than_its_setoffs_left() {
    for is_a_new_folder in [false, true] {
        let a = Desk::new().with_a_sale();
        let old = format!("old=100@{}", a.date(0));
        a.issue(&format!("{old} kept=1"));
        a.run("send inbox");
        a.night("old=60");
        a.discard("old");
        for week in 0..30 {
            let numbers = Vec::from_iter((0..12).map(|it| format!("w{week}x{it}")));
            a.issue(&(numbers.join("=1 ") + "=1"));
            assert!(held_back(&a.run("send inbox")).is_empty());
            a.discard(&numbers.join(" "));
            a.quiet_nights(7);
        }
        let desk = if is_a_new_folder { a.recovered("new") } else { a.clone() };
        desk.issue(&format!("{old} kept=1 late=2@{}", a.date(-30)));
        assert_eq!(held_back(&desk.run("send inbox")), ["old"]);
        assert_eq!([a.offered("old"), a.offered("late")], [0, 2]);
        desk.run("withdraw --undo --counterparty B --number old");
        desk.run("send inbox");
        assert_eq!(a.offered("old"), if is_a_new_folder { 0 } else { 40 });
    }
}

pub fn batch(payments: &str) -> String {
    format!(
        "<Document><BkToCstmrStmt><Stmt><Ntry><Amt Ccy='EUR'>70</Amt><CdtDbtInd>DBIT</CdtDbtInd>\
         <NtryDtls><Btch><PmtInfId>P1</PmtInfId></Btch>{payments}</NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>"
    )
}

#[test]
fn bills_wait_for_the_payments_of_a_batch_and_the_unpaid_return_with_them() {
    for command in ["watch --once inbox", "send inbox"] {
        let a = with_two_einvoices();
        a.write("inbox/bank.xml", &batch(""));
        let told = a.text(command);
        assert!(told.contains("bank.xml:1: this entry does not list the payments"), "{told}");
        assert_eq!(a.offer(), "");
        a.write(
            "inbox/details.xml",
            &batch("<TxDtls><RltdPties><Cdtr><Nm>B</Nm></Cdtr></RltdPties><RmtInf><Ustrd>20001</Ustrd></RmtInf></TxDtls>"),
        );
        a.run("contact B B");
        a.run_or_ask(command);
        assert!(a.run("confirm --all")["refunds"].as_array().unwrap().is_empty());
        assert_eq!(a.offer(), "20002=100", "{command}");
    }
}

#[test]
fn bills_that_wait_for_a_batch_return_once_the_firm_says_that_they_are_open() {
    for [first, then] in
        [["watch --once inbox"; 2], ["send inbox"; 2], ["send --add inbox/bank.xml", "send inbox"]]
    {
        let a = with_two_einvoices();
        a.write("inbox/bank.xml", &batch(""));
        a.attempt(first);
        assert_eq!(a.offer(), "", "{first}");
        a.withdraw("20002");
        let refused = a.text("meaning payables bank-entry 70.00 debt");
        assert!(refused.starts_with("error") && refused.contains("confirm --all"), "{refused}");
        a.run("confirm --all");
        a.attempt(then);
        assert_eq!(a.offer(), "20001=70", "{first}");
    }
}

#[test]
fn a_payment_of_just_the_remainder_holds_its_bill_back_under_any_name() {
    let a = with_two_einvoices();
    a.run("statement");
    a.write("inbox/bank.xml", &PAYS_THE_FIRST.replace("The rest of 20001", "Anna Berger"));
    a.run("send inbox");
    a.confirm_open("20002", 100);
    assert_eq!(a.offer(), "20002=100");
}

#[test]
fn bills_wait_for_an_answer_about_a_batch_although_its_statement_has_gone() {
    let a = with_two_einvoices();
    a.write("inbox/bank.xml", &batch(""));
    a.run("send inbox");
    assert_eq!(a.offer(), "");
    a.write("inbox/bank.xml", "<Document><BkToCstmrStmt><Stmt></Stmt></BkToCstmrStmt></Document>");
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_payment_of_the_remainder_counts_although_this_folder_had_not_heard_of_the_setoff() {
    for command in ["send inbox", "watch --once inbox", "send"] {
        let a = with_two_einvoices();
        a.write("inbox/bank.xml", &PAYS_THE_FIRST.replace("The rest of 20001", "Anna Berger"));
        if command == "send" {
            crate::queue::fails(&a, "send inbox");
        }
        a.attempt(command);
        a.confirm_open("20002", 100);
        assert_eq!(a.offer(), "20002=100", "{command}");
        assert_eq!(held_back(&a.run("status")), ["20001"]);
    }
}

#[test]
fn a_queued_bank_statement_may_pay_a_bill_that_the_other_computer_has_added() {
    let a = Desk::new();
    a.issue("20002=100");
    a.run("send inbox");
    a.issue("20001=70");
    a.another("laptop").run("send inbox");
    a.write("bank.xml", &PAYS_THE_FIRST.replace(">70<", ">170<").replace("20001", "20001 and 20002"));
    crate::queue::fails(&a, "send --add bank.xml");
    a.run("send");
    assert_eq!(a.offer(), "");
}

/// Sends `inbox` with a statement that pays B, in place of the last.
fn pay(a: &Desk, euros: u64, text: &str) {
    write_payment(a, "inbox/bank.xml", euros, text);
    a.run("send inbox");
}

/// A statement of today that pays B.
pub fn write_payment(a: &Desk, file: &str, euros: u64, text: &str) {
    a.run("contact Bravo B");
    let party =
        "<NtryDtls><TxDtls><RltdPties><Cdtr><Nm>Bravo</Nm></Cdtr></RltdPties></TxDtls></NtryDtls></Ntry>";
    let statement = PAYS_THE_FIRST
        .replace(">70<", &format!(">{euros}<"))
        .replace("</Ntry>", &format!("<BookgDt><Dt>{}</Dt></BookgDt>{party}", a.date(0)));
    a.write(file, &statement.replace("The rest of 20001", text));
}

#[test]
fn a_bill_waits_if_a_statement_that_has_gone_named_it_before_its_file_came() {
    let a = Desk::new();
    a.issue("20001=100");
    pay(&a, 164, "Invoices 20001, 20002");
    a.remove("inbox/bank.xml");
    a.issue("20002=64 20003=5");
    assert!(held_back(&a.recovered("laptop").run("send inbox")).contains(&"20002"));
    a.confirm_open("20003", 5);
    assert_eq!(a.offer(), "20003=5");
    a.put_back("20002");
    assert_eq!(a.offer(), "20002=64 20003=5");
}

#[test]
fn a_second_instalment_stops_its_account_and_shows_no_refund() {
    let a = with_two_einvoices();
    pay(&a, 60, "Invoice 20001");
    assert_eq!(a.offer(), "20002=100");
    a.quiet_nights(1);
    pay(&a, 40, "Invoice 20001");
    assert!(a.run("status")["refunds"][0].is_null() && a.offer().is_empty());
}

#[test]
fn a_credit_note_for_what_a_payment_left_shows_no_refund() {
    let a = with_two_einvoices();
    a.discard("20001");
    pay(&a, 90, "Invoice 20002");
    a.credit("G1=10", Some("20002"));
    assert!(a.run("send inbox")["refunds"][0].is_null());
}

#[test]
fn an_einvoice_that_is_written_anew_without_its_setoff_shows_no_refund() {
    let a = with_two_einvoices();
    a.discard("20001");
    a.run("send inbox");
    a.night("20002=60");
    a.issue("20002=40");
    let refund = &a.run("send inbox")["refunds"][0];
    assert!(refund.is_null());
}

#[test]
fn a_question_outlasts_its_statement_although_those_files_were_refused() {
    let a = Desk::new();
    a.issue("20001=100");
    a.write("inbox/bank.xml", &batch(""));
    assert_eq!(a.error_of("send inbox --booked-through 9"), "not_published");
    a.remove("inbox/bank.xml");
    assert_eq!(held_back(&a.run("send inbox")), ["20001"]);
}

#[test]
fn a_bill_that_a_batch_may_have_paid_stays_out_when_it_is_issued_anew() {
    let a = Desk::new();
    a.issue("20001=100");
    a.write(
        "inbox/bank.xml",
        &batch("").replace("<NtryDtls>", &format!("<BookgDt><Dt>{}</Dt></BookgDt><NtryDtls>", a.date(0))),
    );
    a.run("send inbox");
    a.quiet_nights(1);
    a.credit("G1=100", Some("20001"));
    a.issue("20002=100");
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_bill_waits_if_a_statement_that_has_gone_may_have_paid_it_before_its_file_came() {
    let a = Desk::new();
    a.issue("20001=100");
    pay(&a, 164, "All open bills");
    a.remove("inbox/bank.xml");
    a.issue("20002=64");
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_payment_that_has_gone_holds_back_later_bills_and_none_of_another_firm() {
    let a = Desk::new();
    a.issue("C/7=5");
    pay(&a, 64, "Invoice 42");
    a.remove("inbox/bank.xml");
    a.quiet_nights(2);
    a.issue(&format!("42=64@{0} C/8=6@{0} 43=9", a.date(-2)));
    assert_eq!(held_back(&a.run("send inbox")), ["42", "43"]);
    a.confirm_open("43", 9);
    assert_eq!(a.offer(), "43=9 C/7=5 C/8=6");
}

#[test]
fn a_payment_of_another_bill_does_not_hold_back_a_remainder_that_is_near_it() {
    let a = Desk::new().with_a_sale();
    a.issue("20001=100 20002=65");
    pay(&a, 65, "Invoice 20002");
    a.night("20001=30");
    a.issue("C/9=5");
    a.watch("inbox");
    assert_eq!(a.offer(), "20001=70 C/9=5");
}

#[test]
fn a_bill_after_an_overpayment_waits_for_the_firms_word() {
    let a = Desk::new().with_a_sale();
    a.issue("20001=100");
    a.run("send inbox");
    a.night("20001=30");
    pay(&a, 100, "Invoice 20001");
    a.discard("20001 bank");
    a.issue("20002=20");
    assert_eq!(held_back(&a.run("send inbox")), ["20002"]);
    a.run("confirm --all");
    assert!(a.run("send inbox")["refunds"][0].is_null());
    assert_eq!(a.offer(), "20002=20");
}

#[test]
fn only_an_undo_by_number_reopens_a_bill_that_a_statement_has_paid() {
    for which in ["--all", "--counterparty B"] {
        let a = Desk::new();
        a.issue("20001=100 20002=5");
        pay(&a, 100, "Invoice 20001");
        a.remove("inbox/bank.xml");
        a.run(&format!("withdraw {which}"));
        (0..2).for_each(|_| _ = a.attempt(&format!("withdraw --undo {which}")));
        a.run("send inbox");
        assert_eq!(a.offer(), "20002=5");
        a.put_back("20001");
        a.run("send inbox");
        assert_eq!(a.offer(), "20001=100 20002=5");
    }
}
