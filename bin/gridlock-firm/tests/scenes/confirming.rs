//! A person's word that invoices are open, and what it does not reach.

use gridlock_book::Side;
use gridlock_client::{Firm, rules::Which};
use serde_json::{Value, json};

use crate::{
    desk::{Desk, held_back},
    rows::many,
};

fn confirmed(report: &Value) -> String {
    let all = report["confirmed"].as_array().unwrap().iter();
    Vec::from_iter(
        all.map(|it| format!("{}={}", it["invoice"]["number"].as_str().unwrap(), it["open_cents"])),
    )
    .join(" ")
}

fn firm(a: &Desk) -> Firm {
    Firm::open_on(a.cooperative.host(), &a.folder()).unwrap()
}

#[test]
fn a_wait_gives_its_facts_and_the_command_that_ends_it() {
    let a = Desk::new();
    a.send("41=400");
    let sent = a.send("41=1000");
    let message = sent["held_back"][0]["message"].as_str().unwrap();
    assert!(message.contains("stood at 400.00"), "{message}");
    assert_eq!(a.offer(), "");
    assert_eq!(confirmed(&a.run(message.split('`').nth(1).unwrap())), "41=100000");
    a.watch_export("41=1000 42=5");
    assert_eq!(a.offer(), "41=1000 42=5");
}

#[test]
fn a_number_that_a_shell_would_act_on_is_left_out_of_the_command() {
    let a = Desk::new();
    for euros in [4, 9] {
        a.write("open.csv", &format!("side,counterparty,number,amount\npayable,B,1$(x),{euros}.00\n"));
        a.run("send open.csv");
    }
    assert!(a.text("status").contains("--number NUMBER --side payable`"));
}

#[test]
fn what_is_out_needs_its_number_and_what_is_credited_its_amount() {
    let a = Desk::new().with_a_sale();
    a.issue("1=100 2=200 3=300");
    a.run("send inbox");
    a.night("2=50");
    a.withdraw("1");
    a.credit("G1=20", Some("2"));
    a.run("send inbox");
    for line in ["confirm --all", "confirm --counterparty B"] {
        assert_eq!((&*confirmed(&a.run(line)), &*a.offer()), ("", "3=300"));
    }
    a.run("confirm --counterparty B --number 1");
    assert_eq!(a.error_of("confirm --counterparty B --number 2"), "say_what_is_open");
    assert_eq!(a.error_of("confirm --counterparty B --number 2 --open 180"), "more_than_stated");
    assert_eq!(a.error_of("confirm --counterparty B --number 9"), "no_such_invoice");
    a.run("confirm --counterparty B --number 2 --open 130.00");
    a.night("2=30");
    a.recovered("laptop").run("send inbox");
    assert_eq!(a.offer(), "1=100 2=100 3=300");
}

#[test]
fn an_einvoice_that_watch_has_offered_for_a_month_waits_and_is_renewed() {
    let a = Desk::new();
    a.issue("41=1000");
    a.watch("inbox");
    a.quiet_nights(20);
    a.run("send");
    a.quiet_nights(11);
    assert!(a.text("status").contains("Waiting for your word: 1 invoice"));
    assert_eq!(confirmed(&a.run("confirm --all")), "41=100000");
    assert_eq!(a.days_left("41"), Some(30));
}

#[test]
fn a_remainder_that_is_confirmed_counts_as_booked_in_later_lists_that_say_nothing() {
    let a = Desk::new().with_a_sale();
    a.watch_export("41=1000");
    a.night("41=300");
    assert_eq!(held_back(&a.watch_export("41=700")[0]), ["41"]);
    assert_eq!(confirmed(&a.run("confirm --all")), "");
    a.run("confirm --counterparty B --number 41 --open 700");
    a.watch_export("41=700 C/7=5");
    assert_eq!(a.offer(), "41=700 C/7=5");
}

#[test]
fn an_amount_that_is_confirmed_is_not_raised_by_its_list() {
    let a = Desk::new();
    a.send("41=1000");
    a.run("confirm --counterparty B --number 41 --open 600");
    a.run("send open.csv");
    assert_eq!(a.offer(), "41=600");
    a.send("41=1000 C/7=5");
    assert_eq!(a.offer(), "C/7=5");
}

#[test]
fn a_bill_that_refused_files_show_as_paid_is_not_confirmed_with_the_rest() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 60);
    a.send("C/41=1000 C/42=5");
    a.try_to_send(&format!("C/42=5 {}", many(300)), "");
    a.run("confirm --all");
    assert_eq!(a.offer(), "C/42=5");
}

#[test]
fn a_confirmation_lifts_nothing_that_came_after_its_view() {
    let a = Desk::new();
    a.send("41=400");
    a.send("41=1000");
    let office = firm(&a);
    let (change, _) = office.view(None).unwrap().confirm(&Which::All, None).unwrap();
    a.recovered("laptop").withdraw("41");
    office.enqueue(change).unwrap();
    let sent = tokio::runtime::Runtime::new().unwrap().block_on(office.send(|_| {}));
    assert_eq!((sent.err().map(|error| error.code()), &*a.offer()), (Some("outdated"), ""));
}

#[test]
fn the_view_takes_setoffs_credits_and_what_is_out_off_its_total() {
    let a = Desk::new().with_a_sale();
    a.send("1=1000 2=200 3=50 C/4=70 C/G1=-20");
    a.night("1=300");
    a.close();
    a.withdraw("2");
    a.publish("2=80");
    a.run("status");
    let view = firm(&a).view(None).unwrap();
    assert_eq!(view.total(Side::Payable), (3, 70_000 + 5_000 + 5_000));
    let withdrawn = view.lines.iter().find(|line| line.is_out()).unwrap();
    assert_eq!((withdrawn.left_cents, withdrawn.late_runs.len()), (12_000, 1));
}

#[test]
fn a_setoff_on_an_einvoice_that_had_been_paid_stops_its_account() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 42=500 C/7=5");
    a.run("send inbox");
    a.close();
    a.discard("41");
    a.run("send inbox");
    a.publish("41=300");
    a.run("confirm --all");
    assert_eq!(a.offer(), "C/7=5");
}

#[test]
fn a_credited_bill_returns_with_a_list_that_shows_it_lower_or_else_by_a_persons_word() {
    for (rows, offer) in [("41=800 C/7=5", "41=800 C/7=5"), ("41=1000 C/7=5", "C/7=5")] {
        let a = Desk::new();
        a.export("inbox/open.csv", "41=1000");
        a.credit("G1=200", Some("41"));
        a.watch("inbox");
        assert_eq!(a.offer(), "");
        a.export("inbox/open.csv", rows);
        a.watch("inbox");
        assert_eq!(a.offer(), offer);
        a.run("confirm --all");
        assert_eq!(a.offer(), rows);
    }
}

#[test]
fn booking_a_setoff_does_not_pass_for_entering_a_credit_note() {
    let a = Desk::new().with_a_sale();
    a.send("41=1000");
    a.night("41=300");
    a.credit("G1=200", Some("41"));
    a.run("send --add inbox");
    a.send_booked(1, "41=700");
    assert_eq!(a.offer(), "");
    a.send_booked(1, "41=500");
    assert_eq!(a.offer(), "41=500");
}

/// Writes `bank.xml`, with a payment of today to B.
fn pay_by_bank(a: &Desk, euros: u64, text: &str) {
    a.run("contact Mill B");
    let details = format!(
        "<TxDtls><RltdPties><Cdtr><Nm>Mill</Nm></Cdtr></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>"
    );
    let booked = format!("<Sts>BOOK</Sts><BookgDt><Dt>{}</Dt></BookgDt><NtryDtls>", a.date(0));
    a.write(
        "bank.xml",
        &crate::banks::batch(&details).replace(">70<", &format!(">{euros}<")).replace("<NtryDtls>", &booked),
    );
}

#[test]
fn an_added_statement_shows_no_refund_and_a_true_remainder_returns_with_the_next_list() {
    for (euros, rows) in [(700, "20042=5"), (400, "20041=300 20042=5")] {
        let a = Desk::new().with_a_sale();
        a.send("20041=1000 20042=5");
        a.night("20041=300");
        a.send_booked(1, "20041=700 20042=5");
        pay_by_bank(&a, euros, "Invoice 20041");
        assert_eq!((&a.run("send --add bank.xml")["refunds"], &*a.offer()), (&json!([]), "20042=5"));
        assert_eq!((&a.send_booked(1, rows)["refunds"], &*a.offer()), (&json!([]), rows));
    }
}

#[test]
fn an_added_payment_that_a_later_list_allocates_shows_no_refund() {
    let a = Desk::new();
    a.export("sales.csv", ">7=5");
    a.export("bills.csv", "41=1000");
    a.watch("bills.csv sales.csv");
    a.add("P1=-600");
    assert_eq!(a.offer(), ">7=5");
    a.export("bills.csv", "41=400");
    a.watch("bills.csv sales.csv");
    assert_eq!((&a.run("status")["refunds"], &*a.offer()), (&json!([]), "41=400 >7=5"));
}

#[test]
fn an_old_export_of_only_credits_shows_no_refund() {
    for files in ["inbox", "inbox/old.csv inbox/new.csv"] {
        let a = Desk::new();
        a.export("inbox/old.csv", "P1=-600");
        a.run("send inbox");
        a.quiet_nights(1);
        a.export("inbox/new.csv", "41=400");
        assert_eq!(a.run(&format!("send {files}"))["refunds"], json!([]), "{files}");
    }
}

#[test]
fn watch_offers_no_paid_remainder_when_it_tries_refused_files_again() {
    for text in ["Invoice 20041", "Thank you"] {
        let a = Desk::new().with_a_sale();
        a.cooperative.set_quota("A", 60);
        a.issue("20041=1000");
        a.watch("inbox");
        a.night("20041=300");
        pay_by_bank(&a, 700, text);
        a.rename("bank.xml", "inbox/bank.xml");
        a.export("inbox/sales.csv", &many(300).replace(' ', " C/"));
        for quota in [60, 60, 2000] {
            a.cooperative.set_quota("A", quota);
            a.watch("inbox");
            assert_eq!(a.offered("20041"), 0, "{text}, {quota}");
            a.quiet_nights(1);
        }
        assert!(a.offer().contains("C/"), "the files are taken in the end");
    }
}

fn set_off(euros: u64) -> Desk {
    let a = Desk::new().with_a_sale();
    a.send("41=1000");
    a.night(&format!("41={euros}"));
    a
}

#[test]
fn an_amount_that_is_confirmed_says_nothing_of_what_is_booked() {
    let a = set_off(300);
    a.run("confirm --counterparty B --number 41 --open 600");
    a.watch_export("41=500");
    a.run("confirm --all");
    assert_eq!(a.offer(), "", "200 or 500 may be open");
    a.confirm_open("41", 200);
    assert_eq!(a.offer(), "41=200");
}

#[test]
fn confirming_all_takes_no_paid_remainder_for_a_booking() {
    let a = set_off(500);
    a.send("41=500");
    a.run("confirm --all");
    assert_eq!(a.offer(), "");
    assert!(a.text("status").contains("Waiting for your word"));
}

#[test]
fn an_added_row_does_not_answer_a_credit_note() {
    let a = set_off(300);
    a.credit("G1=1000", Some("41"));
    a.run("send --add inbox");
    a.add("42=900");
    a.run("confirm --all");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_side_for_which_no_whole_list_speaks_shows_no_refund() {
    let a = set_off(300);
    for rows in [">7=5", ">7=5 >8=6", ">9=7"] {
        assert_eq!(a.send(rows)["refunds"], json!([]), "{rows}");
        a.quiet_nights(20);
    }

    let a = Desk::new().with_a_sale();
    a.issue("41=1000 C/6=5");
    a.run("send inbox");
    a.night("41=300");
    a.discard("41");
    for _ in 0..3 {
        a.run("send inbox");
        a.quiet_nights(16);
    }
    assert_eq!(a.add("C/7=50")["refunds"], json!([]));
}

#[test]
fn a_list_with_only_a_former_einvoices_balance_shows_its_refund() {
    let a = Desk::new().with_a_sale();
    a.issue("41=100");
    a.run("send inbox");
    a.night("41=30");
    a.discard("41");
    assert_eq!(a.send_booked(1, "41=-30")["refunds"][0]["amount_cents"], 3000);
}

#[test]
fn a_new_key_raises_no_amount_that_was_confirmed() {
    let a = Desk::new();
    a.issue("41=1000");
    a.run("send inbox");
    a.run("confirm --counterparty B --number 41 --open 800");
    a.replace_key();
    a.run("send inbox");
    a.run("confirm --all");
    assert_eq!(a.offer(), "41=800");
}

#[test]
fn a_bill_that_went_through_pay_is_never_confirmed_with_the_rest() {
    for has_a_new_key in [true, false] {
        let a = Desk::new();
        a.send("41=1000 C/7=5");
        a.run("pay --counterparty B --number 41");
        if has_a_new_key {
            a.replace_key();
            a.run("recover");
        } else {
            for rows in ["C/7=5", "C/7=4", "C/7=3"] {
                a.send(rows);
                a.quiet_nights(16);
            }
        }
        a.send_as_stated("41=1000 C/7=2");
        a.run("confirm --all");
        assert_eq!(a.offer(), "C/7=2", "{has_a_new_key}");
    }
}

#[test]
fn confirming_a_bill_lifts_no_withdrawal_of_an_invoice_with_its_number() {
    let a = Desk::new();
    a.send("1=400");
    a.send("1=1000");
    a.attempt("withdraw --counterparty B --number 1 --side receivable");
    a.run("confirm --all");
    a.send("1=1000 >1=50");
    assert_eq!(a.offer(), "1=1000");
}
