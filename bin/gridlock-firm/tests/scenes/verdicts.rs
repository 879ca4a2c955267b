//! Offers, `pay` and payment runs go by one verdict. A run pays only what it can explain, and names all else that is due.

use serde_json::{Value, json};

use crate::banks::write_payment;
use crate::desk::{Desk, short_memory};
use crate::doubts::questions;
use crate::paying::books_sent;
use crate::payment_runs::{BY_PROPOSAL, document, due_by, issue, left_out, lines, propose};

/// What a run by the day pays, and what it leaves out.
fn run_by(a: &Desk, days: i32) -> [String; 2] {
    let report = a.attempt(&due_by(a, days)).remove(0);
    [if report["file"].is_null() { String::new() } else { lines(a) }, left_out(&report)]
}

/// The euros that `pay` gives for one bill of B's, or its code.
fn figure(a: &Desk, words: &str) -> Value {
    let bill = a.attempt(&format!("pay --counterparty B --number {words}")).remove(0)["bills"][0].take();
    bill["pay_cents"].as_u64().map_or(bill["code"].clone(), |cents| (cents / 100).into())
}

/// What is left out of a proposal to pay so much of one bill.
fn proposing(a: &Desk, number: &str, euros: &str) -> String {
    a.run("contact Bravo B");
    propose(a, "M", &[("Bravo", euros, &document("CINV", number, "RmtdAmt", euros))]);
    let report = a.attempt(BY_PROPOSAL).remove(0);
    assert_eq!(report["error"]["code"], "nothing_to_pay");
    left_out(&report)
}

#[test]
fn a_bill_with_a_pay_day_is_in_no_run() {
    let a = Desk::new();
    a.send("7001=1000 7002=250");
    a.pay_in(10, "7001");
    assert_eq!(run_by(&a, 14), ["7002=250", "7001:pay_day"]);
}

#[test]
fn nor_is_one_whose_einvoice_is_only_named_at_the_run_and_says_direct_debit() {
    let a = Desk::new();
    a.send("7001=1000 7002=250");
    issue(&a, "7001=1000", 3, "<PaymentMeansCode>59</PaymentMeansCode>");
    let report = a.run(&format!("{} inbox", due_by(&a, 7)));
    assert_eq!([lines(&a), left_out(&report)], ["7002=250", "7001:direct_debit"]);
    assert_eq!(figure(&a, "7001"), "direct_debit");
    assert_eq!(figure(&a, "7001 --open 1000"), 1000);
}

#[test]
fn a_bill_that_a_bank_statement_has_paid_gets_no_figure_although_a_later_export_lists_it() {
    let a = Desk::new();
    a.export("open.csv", "7001=1000");
    write_payment(&a, "bank.xml", 1000, "Invoice 7001");
    a.run("send open.csv bank.xml");
    a.export("open.csv", "7001=1000 7003=80");
    a.run("send open.csv bank.xml");
    assert_eq!(proposing(&a, "7001", "1000.00"), "7001:needs_amount");
    assert_eq!(figure(&a, "7001 --open 1000"), "needs_amount");
}

#[test]
fn no_figure_is_above_what_the_files_leave() {
    let a = Desk::new();
    a.send("7001=1000");
    a.send("7001=400");
    a.export("to-pay.csv", "7001=1000");
    assert_eq!(left_out(&a.attempt("pay to-pay.csv --out run.csv")[0]), "7001:above_files");
    assert_eq!(figure(&a, "7001 --open 4000"), "above_files");
    assert_eq!(figure(&a, "7001 --open 400"), 400);
}

#[test]
fn a_part_that_setoffs_cover_ends_no_bill() {
    let a = Desk::new().with_a_sale();
    a.send("7001=1000");
    a.night("7001=300");
    assert_eq!(proposing(&a, "7001", "250.00"), "7001:part_set_off");
    assert_eq!(run_by(&a, 0), ["7001=700", ""]);
}

#[test]
fn an_einvoice_that_is_first_found_overdue_is_paid_only_once_it_is_confirmed() {
    for days in [-10, -286] {
        let a = Desk::new();
        issue(&a, &format!("6001=1000@{}", a.date(days - 14)), days, "");
        issue(&a, "7002=250", 60, "");
        a.watch("inbox");
        assert_eq!(run_by(&a, 0), ["", "6001:needs_amount"]);
        a.run("confirm --counterparty B --number 6001");
        assert_eq!(run_by(&a, 1), ["6001=1000", ""]);
    }
}

#[test]
fn one_with_long_terms_needs_no_answer() {
    let a = Desk::new();
    issue(&a, "7002=250", 60, "");
    for _ in 0..3 {
        a.watch("inbox");
        a.quiet_nights(20);
    }
    assert_eq!(run_by(&a, 0), ["7002=250", ""]);
}

#[test]
fn after_a_new_key_a_bill_of_a_payment_run_gets_no_figure() {
    let a = Desk::new();
    a.send("7001=1000");
    a.run(&due_by(&a, 0));
    a.replace_key();
    a.run("recover");
    a.send("7001=1000");
    for words in ["7001", "7001 --open 1000 --booked-through 0"] {
        assert!(figure(&a, words).is_string(), "{words}");
    }
}

#[test]
fn a_booked_setoff_within_a_sum_is_not_taken_off_again() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("7001=1000");
    let laptop = a.recovered("laptop");
    a.night("7001=300");
    a.quiet_nights(3);
    assert_eq!(figure(&laptop, "7001 --open 700 --booked-through 1"), "missing_statement");
    assert_eq!(figure(&laptop, "7001 --open 700 --booked-through 4"), 700);
}

#[test]
fn a_number_that_is_used_again_is_named() {
    for euros in [640, 10] {
        let a = Desk::new();
        a.send("77=10");
        a.run(&due_by(&a, 0));
        a.send(&format!("78=11@{}", a.date(90)));
        a.send(&format!("77={euros} 78=11@{}", a.date(90)));
        assert_eq!(run_by(&a, 1), ["", "77:in_payment_run"]);
    }
}

#[test]
fn a_bill_of_a_payment_run_is_confirmed_only_with_its_amount() {
    let a = Desk::new();
    a.send("77=10");
    a.run(&due_by(&a, 0));
    assert_eq!(a.error_of("confirm --counterparty B --number 77"), "say_what_is_open");
}

#[test]
fn a_row_and_an_einvoice_that_may_be_one_debt_are_paid_once() {
    let a = Desk::new();
    a.export("open.csv", &format!("9001=333@{}", a.date(0)));
    a.issue("RE-9001=333");
    a.run("send open.csv inbox");
    assert_eq!(run_by(&a, 0), ["9001=333", "RE-9001:needs_amount"]);
}

#[test]
fn a_paid_bill_that_returns_under_another_number_waits_even_if_its_amount_recurs() {
    let a = Desk::new();
    let days = [-14, -7, 0].map(|it| a.date(it));
    a.send(&format!("1=70@{}", days[0]));
    a.send(&format!("1=70@{} 2=70@{} 3=70@{}", days[0], days[1], days[2]));
    assert_eq!(run_by(&a, 0), ["1=70 2=70 3=70", ""]);
    a.send(&format!("C/9=5@{}", a.date(9)));
    a.send(&format!("3A=70@{} C/9=5@{}", days[2], a.date(9)));
    assert_eq!(run_by(&a, 1), ["", "3A:needs_amount"]);
}

#[test]
fn an_export_that_is_refused_stops_every_payment_until_one_is_taken() {
    let a = Desk::new();
    a.send("7001=1000 7002=250");
    a.export("open.csv", "7002=250");
    let ahead = std::time::SystemTime::from(gridlock_client::Host::now(&a.cooperative))
        + std::time::Duration::from_secs(600);
    std::fs::File::options().write(true).open(a.path("open.csv")).unwrap().set_modified(ahead).unwrap();
    assert_eq!(a.error_of("send open.csv"), "old_files");
    assert_eq!(a.another("laptop").error_of(&due_by(&a, 0)), "old_files");
    assert_eq!(figure(&a, "7001"), "old_files");
    a.send("7002=250");
    assert_eq!(run_by(&a, 0), ["7002=250", ""]);
}

#[test]
fn so_do_files_that_are_not_sent_yet() {
    let a = Desk::new();
    a.issue("1=100 2=50");
    a.watch("inbox");
    a.discard("1");
    assert_eq!([figure(&a, "1"), a.offer().into()], ["old_files", "2=50"]);
    a.export("to-pay.csv", "2=50");
    assert_eq!(a.error_of("pay to-pay.csv --out run.csv"), "old_files");
}

#[test]
fn and_bills_for_which_a_cut_quota_has_no_room() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 400);
    a.send(&String::from_iter((1..150).map(|it| format!("{it}={it} "))));
    a.cooperative.set_quota("A", 100);
    a.attempt("send");
    assert_eq!(a.error_of(&due_by(&a, 0)), "old_files");
    assert_eq!(a.run("status")["is_saved"], false);
}

#[test]
fn a_part_payment_makes_its_bill_wait_for_what_is_open() {
    for text in ["Invoice 8770", "On account"] {
        let a = Desk::new();
        a.issue("8770=1000");
        a.run("send inbox");
        write_payment(&a, "inbox/bank.xml", 400, text);
        assert!(a.text("send inbox").contains("--number 8770 --side payable --open AMOUNT"), "{text}");
        assert_eq!(questions(&a), "8770:partly_settled");
        assert_eq!(a.error_of("confirm --counterparty B --number 8770"), "say_what_is_open");
        for answer in ["confirm --all", "withdraw --undo --counterparty B --number 8770", "send inbox"] {
            a.attempt(answer);
        }
        assert_eq!(
            (run_by(&a, 0), a.offered("8770")),
            (["".into(), "8770:needs_amount".into()], 0),
            "{text}"
        );
        a.confirm_open("8770", 600);
        assert_eq!(run_by(&a, 1), ["8770=600", ""]);
    }
}

#[test]
fn a_payment_that_a_confirmed_amount_may_show_already_does_not_settle_the_rest() {
    for (nights, left_out) in [(0, "8770:needs_amount"), (1, "")] {
        let a = Desk::new();
        a.issue("8770=1000");
        a.run("send inbox");
        a.withdraw("8770");
        a.confirm_open("8770", 500);
        a.quiet_nights(nights);
        write_payment(&a, "inbox/bank.xml", 500, "Invoice 8770");
        a.watch("inbox");
        assert_eq!(run_by(&a, 0), ["", left_out]);
    }
}

#[test]
fn a_payment_of_all_that_is_left_needs_no_answer() {
    let a = Desk::new().with_a_sale();
    a.issue("8770=1000 8771=500");
    a.run("send inbox");
    a.night("8770=300");
    a.credit("G1=100", Some("8771"));
    a.run("send inbox");
    assert_eq!(questions(&a), "8771:partly_settled");
    assert_eq!(run_by(&a, 0), ["8770=700 8771=400", ""]);
    write_payment(&a, "inbox/bank.xml", 1100, "8770, 8771");
    a.run("send inbox");
    assert_eq!((questions(&a), run_by(&a, 1)), Default::default());
}

#[test]
fn a_part_credited_sale_is_still_owed() {
    let a = Desk::new();
    a.issue(">41=1000");
    a.run("send inbox");
    a.credit(">G1=100", Some("41"));
    let sent = a.run("send inbox");
    assert_eq!(questions(&a), "41:partly_settled");
    assert!(sent["owed"]["receivables"]["amount_cents"].as_u64() >= Some(90_000));
}

#[test]
fn an_einvoice_that_is_confirmed_at_nothing_counts_as_paid_and_can_be_put_back() {
    let a = Desk::new();
    a.issue("41=1000");
    a.run("send inbox");
    a.confirm_open("41", 0);
    assert_eq!(a.run("send inbox")["held_back"][0]["code"], "closed");
    assert_eq!((a.offer(), run_by(&a, 0)), Default::default());
    a.confirm_open("41", 1000);
    assert_eq!(a.offer(), "41=1000");
}

#[test]
fn a_run_by_the_day_names_the_due_bills_of_non_members() {
    let a = Desk::new();
    a.run("contact Bravo B");
    a.run("contact Power --not-a-member");
    let export = |rows: &str| {
        a.write(
            "open.csv",
            &format!("side,counterparty,name,number,amount,due\npayable,B,Bravo,877,50,\n{rows}"),
        );
        a.run("send open.csv");
    };
    export(&format!("payable,,Power,5501,1900,{}\npayable,,Power,5502,1900,{}\n", a.date(3), a.date(33)));
    assert_eq!(run_by(&a, 0), ["877=50", ""]);
    assert_eq!(run_by(&a, 7), ["", "5501:not_a_member"]);
    assert_eq!(run_by(&a.another("laptop"), 7), ["", ":not_in_the_book"]);
    let laptop = a.in_folder("laptop");
    laptop.run("contact Power --not-a-member");
    a.write("new.csv", &a.read("open.csv").replace("5501", "5503"));
    laptop.run("send new.csv");
    assert_eq!([run_by(&a, 7), run_by(&laptop, 7)], [["", ":not_in_the_book"], ["", "5503:not_a_member"]]);
    export("");
    assert_eq!(run_by(&a, 8), ["", ""]);
}

#[test]
fn a_run_that_is_paused_for_days_blocks_only_the_bills_that_it_may_have() {
    for (days, paid, waiting) in [(0, "2=50", "1:waits_for_run"), (-1, "2=50", "")] {
        let a = Desk::new().with_a_sale();
        a.send(&format!("1=100@{}", a.date(3)));
        (0..3).for_each(|_| a.close());
        a.send(&format!("1=100@{} 2=50 3=7@{}", a.date(0), a.date(1)));
        let before = books_sent(&a);
        assert_eq!(run_by(&a, days), [paid, waiting]);
        assert_eq!([figure(&a, "3"), figure(&a, "1")], [json!(7), json!("waits_for_run")]);
        assert_eq!(books_sent(&a) - before, 3);
    }
}

/// The supplier has collected it meanwhile.
#[test]
#[should_panic(expected = "known bug: a paused run sets off a bill that has fallen due")]
fn a_run_that_is_paused_for_days_sets_off_no_bill_that_has_fallen_due() {
    let a = Desk::new().with_a_sale();
    issue(&a, "41=100", 8, "<PaymentMeansCode>59</PaymentMeansCode>");
    a.run("send inbox");
    (0..10).for_each(|_| a.close());
    a.publish_all();
    assert_eq!(a.bills_set_off(), 0, "known bug: a paused run sets off a bill that has fallen due");
}

#[test]
fn a_bill_of_which_a_row_under_its_own_number_pays_a_part_is_named() {
    for (euros, named) in [(400, "41:needs_amount"), (1000, "")] {
        let a = Desk::new();
        a.issue("41=1000");
        a.export("open.csv", &format!("41=-{euros} >C/5=1"));
        a.run("send inbox open.csv");
        assert_eq!(run_by(&a, 0), ["", named]);

        let a = Desk::new();
        a.send(&format!("41=1000 41=-{euros} >C/5=1"));
        assert_eq!(run_by(&a, 0), ["", &named.replace("needs_amount", "contradicted")]);
    }
}

#[test]
#[should_panic(expected = "known bug: a firm with only e-invoices is shown no refund")]
fn an_einvoice_that_is_set_off_and_paid_in_full_shows_its_refund() {
    let a = Desk::new().with_a_sale();
    a.issue("8770=1000");
    a.run("send inbox");
    a.night("8770=300");
    write_payment(&a, "inbox/bank.xml", 1000, "Invoice 8770");
    let refund = a.run("send inbox")["refunds"][0]["amount_cents"].as_u64();
    assert_eq!(refund, Some(30_000), "known bug: a firm with only e-invoices is shown no refund");
}

#[test]
fn a_paid_bill_that_gives_way_to_another_of_its_date_is_not_paid_again() {
    let a = Desk::new();
    a.send(&format!("1=70@{}", a.date(0)));
    a.run(&due_by(&a, 0));
    a.send(&format!("1A=69@{} 2=68@{}", a.date(0), a.date(-1)));
    assert_eq!(run_by(&a, 1), ["2=68", "1A:needs_amount"]);
}

#[test]
fn an_earlier_payment_does_not_settle_the_rest_that_was_confirmed_after_it() {
    let a = Desk::new();
    a.issue("8770=90");
    write_payment(&a, "inbox/first.xml", 45, "Invoice 8770");
    a.run("send inbox");
    a.confirm_open("8770", 45);
    write_payment(&a, "inbox/second.xml", 15, "Invoice 8770");
    (0..2).for_each(|_| _ = a.run("send inbox"));
    assert_eq!(run_by(&a, 0), ["", "8770:needs_amount"]);
}

#[test]
fn a_row_that_was_entered_a_day_after_its_einvoice_is_its_twin_and_is_collected_like_it() {
    for (means, outcome) in [
        ("", ["9001=333", "RE-9001:needs_amount"]),
        ("<PaymentMeansCode>59</PaymentMeansCode>", ["", "RE-9001:needs_amount 9001:direct_debit"]),
    ] {
        let a = Desk::new();
        a.export("open.csv", &format!("9001=333@{}", a.date(0)));
        issue(&a, &format!("RE-9001=333@{}", a.date(-1)), 0, means);
        a.run("send open.csv inbox");
        assert_eq!(run_by(&a, 0), outcome);
    }
}

/// The list first falls by a payment of 80, and then by the setoff. It never says what is booked.
#[test]
fn a_setoff_that_is_booked_after_a_confirmation_is_taken_off_once() {
    let a = Desk::new().with_a_sale();
    a.send("1=200");
    a.night("1=30");
    a.watch_export("1=120");
    a.confirm_open("1", 90);
    a.watch_export("1=90");
    assert_eq!((questions(&a), a.offered("1")), ("1:may_be_booked".into(), 0));
    assert_eq!(a.error_of(&due_by(&a, 0)), "say_what_is_booked");
    a.confirm_open("1", 90);
    assert_eq!(run_by(&a, 0), ["1=90", ""]);
}

#[test]
fn a_run_that_rests_on_a_confirmation_can_be_repeated_after_the_next_list() {
    let a = Desk::new().with_a_sale();
    a.send("1=200");
    a.night("1=30");
    a.watch_export("1=120");
    a.confirm_open("1", 90);
    assert_eq!(run_by(&a, 0), ["1=90", ""]);
    a.watch_export(&format!("1=120 C/2=5@{}", a.date(9)));
    assert_eq!(run_by(&a, 0), ["1=90", ""]);
}

#[test]
fn a_list_that_may_show_the_first_of_two_setoffs_needs_a_word_on_that() {
    for (booked, paid) in [(1, "1=150"), (0, "1=120")] {
        let a = Desk::new().with_a_sale();
        a.send("1=200");
        a.night("1=30");
        a.night("1=20");
        a.watch_export("1=170");
        assert_eq!(a.error_of(&due_by(&a, 0)), "say_what_is_booked");
        a.run(&format!("{} --booked-through {booked}", due_by(&a, 0)));
        assert_eq!(lines(&a), paid);
    }
}

#[test]
fn a_lists_transfer_does_not_take_back_the_direct_debit_of_an_einvoice_that_has_gone() {
    let a = Desk::new();
    let list = "side,counterparty,number,amount,Payment method\npayable,B,9001,333.00,Bank transfer\n";
    issue(&a, "9001=333", 0, "<PaymentMeansCode>59</PaymentMeansCode>");
    for files in ["open.csv inbox", "open.csv", "open.csv"] {
        a.write("open.csv", list);
        a.run(&format!("send {files}"));
    }
    assert_eq!(run_by(&a, 0), ["", "9001:direct_debit"]);
}

#[test]
fn a_quarterly_fee_needs_no_answer() {
    let a = Desk::new();
    a.send(&format!("1=70@{}", a.date(-91)));
    a.run(&due_by(&a, 0));
    a.send(&format!("2=70@{}", a.date(0)));
    assert_eq!(run_by(&a, 1), ["2=70", ""]);
}

#[test]
fn a_table_does_not_pay_a_debt_again_under_a_number_that_was_never_sent() {
    let a = Desk::new();
    a.send("R1001=500");
    a.run(&due_by(&a, 0));
    a.export("to-pay.csv", "1001=500 1002=60");
    let report = a.run("pay to-pay.csv --out run.csv");
    assert_eq!([lines(&a), left_out(&report)], ["1002=60", "1001:needs_amount"]);
}

#[test]
fn a_paid_number_that_returns_with_its_amount_after_an_export_without_bills_is_named() {
    let a = Desk::new();
    a.send("RENT=500");
    a.run(&due_by(&a, 0));
    a.send(">5=5");
    a.send("RENT=500 >5=5");
    assert_eq!(run_by(&a, 1), ["", "RENT:in_payment_run"]);
}

#[test]
fn an_einvoice_that_stays_after_its_ledger_has_booked_its_setoff_and_its_run_is_not_named() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000");
    let send = |rows: &str, booked: u64| {
        a.export("open.csv", &format!("{rows} C/9=5@{}", a.date(50)));
        a.run(&format!("send open.csv inbox --booked-through {booked}"));
    };
    send("41=1000", 0);
    a.night("41=300");
    send("41=700", 1);
    assert_eq!(run_by(&a, 0), ["41=700", ""]);
    send("", 1);
    assert_eq!(run_by(&a, 1), ["", ""]);
}

#[test]
fn a_payment_or_a_note_that_a_list_may_show_already_does_not_settle_the_rest() {
    for is_a_note in [false, true] {
        let a = Desk::new();
        a.send("8770=1000");
        a.send("8770=500");
        match is_a_note {
            true => a.credit("G1=500", Some("8770")),
            false => write_payment(&a, "inbox/bank.xml", 500, "Invoice 8770"),
        }
        a.run("send --add inbox");
        assert_eq!(run_by(&a, 0), ["", if is_a_note { "8770:needs_amount" } else { "8770:paid_before" }]);
        a.confirm_open("8770", 500);
        assert_eq!(run_by(&a, 1), ["8770=500", ""]);
    }
}

#[test]
fn after_a_restore_the_rest_of_a_lost_runs_part_payment_is_named() {
    let a = Desk::new();
    a.send("8770=1000");
    a.night("");
    let laptop = a.recovered("laptop");
    let backup = a.cooperative.back_up();
    laptop.run("contact Bravo B");
    propose(&a, "M", &[("Bravo", "500", &document("CINV", "8770", "RmtdAmt", "500"))]);
    laptop.run(BY_PROPOSAL);
    a.cooperative.restore_from(&backup);
    a.attempt("status");
    a.send("8770=500");
    let report = laptop.attempt(&due_by(&a, 0)).remove(0);
    assert_eq!(report["error"]["code"], "nothing_to_pay");
    assert_eq!(left_out(&report), "8770:in_payment_run");
}

/// The second entry names another bill and does not fit, or is for more than this bill.
#[test]
fn no_other_payment_hides_one_on_account_from_a_bare_confirmation() {
    for (euros, text) in [(900, "Invoice 8771"), (5000, "Thanks")] {
        for is_sent_apart in [false, true] {
            let a = Desk::new();
            a.issue("8770=1000 8771=300");
            a.run("send inbox");
            write_payment(&a, "inbox/1.xml", 400, "On account");
            if is_sent_apart {
                a.run("send inbox");
            }
            a.quiet_nights(1);
            write_payment(&a, "inbox/2.xml", euros, text);
            a.run("send inbox");
            assert_eq!(a.error_of("confirm --counterparty B --number 8770"), "say_what_is_open");
            a.run("confirm --all");
            assert!(run_by(&a, 0)[1].contains("8770:needs_amount"));
            a.confirm_open("8770", 600);
            assert_eq!(run_by(&a, 1)[0], "8770=600");
        }
    }
}

#[test]
fn nor_does_a_withdrawal_hide_a_part_payment() {
    for text in ["Invoice 8770", "On account"] {
        let a = Desk::new();
        a.issue("8770=1000");
        a.run("send inbox");
        write_payment(&a, "inbox/bank.xml", 400, text);
        a.run("send inbox");
        a.withdraw("8770");
        assert_eq!(a.error_of("confirm --counterparty B --number 8770"), "say_what_is_open", "{text}");
    }
}

/// The ledger has not booked the run, and a person takes its amount for open.
#[test]
fn no_confirmation_puts_a_bill_into_a_second_run_until_it_is_undone() {
    for has_a_new_key in [false, true] {
        let a = Desk::new();
        a.send("7001=1000");
        a.run(&due_by(&a, 0));
        if has_a_new_key {
            a.replace_key();
            a.run("recover");
            a.send("7001=1000");
        }
        assert_eq!(a.error_of("confirm --counterparty B --number 7001 --open 1000"), "in_payment_run");
        assert_eq!((run_by(&a, 1)[0].as_str(), a.offered("7001")), ("", 0));
        a.run("withdraw --undo --counterparty B --number 7001");
        a.confirm_open("7001", 1000);
        assert_eq!(run_by(&a, 2), ["7001=1000", ""]);
    }
}

#[test]
fn nor_more_than_the_rest_of_a_part_that_a_run_has_paid() {
    let a = Desk::new();
    a.send("8770=1000");
    a.run("contact Bravo B");
    propose(&a, "M", &[("Bravo", "400", &document("CINV", "8770", "RmtdAmt", "400"))]);
    a.run(BY_PROPOSAL);
    assert_eq!(a.error_of("confirm --counterparty B --number 8770 --open 600.01"), "in_payment_run");
    a.confirm_open("8770", 600);
    a.send("8770=1000 C/1=5");
    a.run("confirm --all");
    assert_eq!(a.error_of("confirm --counterparty B --number 8770 --open 1000"), "in_payment_run");
    a.confirm_open("8770", 600);
    assert_eq!(run_by(&a, 0), ["8770=600 1=5", ""]);
}

/// A new key forgets that the run was cancelled, and reads the statement anew.
#[test]
fn after_a_new_key_an_old_half_does_not_settle_the_rest_of_a_cancelled_run() {
    let a = Desk::new();
    a.issue("8770=1000");
    write_payment(&a, "inbox/bank.xml", 500, "Invoice 8770");
    a.run("send inbox");
    a.confirm_open("8770", 500);
    a.run(&due_by(&a, 0));
    a.run("pay --cancel 1");
    a.replace_key();
    a.run("recover");
    a.run("send inbox");
    let [paid, named] = run_by(&a, 1);
    assert!(paid.is_empty() && named.starts_with("8770:"), "{paid} {named}");
}

#[test]
fn a_lost_run_is_not_repeated_once_another_computers_files_show_it_as_paid() {
    let a = Desk::new();
    a.issue("8770=1000");
    a.run("send inbox");
    a.night("");
    let laptop = a.recovered("laptop");
    let backup = a.cooperative.back_up();
    laptop.run(&due_by(&a, 0));
    a.cooperative.restore_from(&backup);
    a.attempt("status");
    write_payment(&a, "inbox/bank.xml", 1000, "Invoice 8770");
    a.run("send inbox");
    assert_eq!(laptop.error_of(&due_by(&a, 0)), "payment_run_outdated");
}
