//! Where files cannot tell, one invoice waits until the firm has answered once.

use jiff::SignedDuration;
use serde_json::Value;

use crate::desk::Desk;

/// Each invoice that `status` shows as held back, with its code.
pub fn questions(a: &Desk) -> String {
    let describe = |it: &Value| {
        format!("{}:{}", it["invoice"]["number"].as_str().unwrap(), it["code"].as_str().unwrap())
    };
    Vec::from_iter(a.run("status")["held_back"].as_array().unwrap().iter().map(describe)).join(" ")
}

/// Each raises a doubt about B's bill 9 over 60, and gives the files that did. Bill 2 is open, and bill 3 withdrawn.
type Raise = fn(&Desk) -> &'static str;
const DOUBTS: [(&str, Raise); 6] = [
    ("billed_anew", |a| {
        a.send("1=60 2=5 3=7");
        a.export("open.csv", "1=60 2=5 3=7 9=60");
        "open.csv"
    }),
    ("paid_under_another_id", |a| {
        a.export("open.csv", "2=5 3=7 9=60");
        a.export("paid.csv", "C/9=0");
        "open.csv paid.csv"
    }),
    ("does_not_add_up", |a| {
        a.issue("9=60 14=52");
        a.correct("9-K=50", Some("14"));
        "open.csv inbox"
    }),
    ("does_not_add_up", |a| {
        a.export("monday.csv", "9=60");
        a.issue("2=5");
        a.run("send monday.csv");
        a.export("tuesday.csv", "4=6");
        "monday.csv tuesday.csv"
    }),
    ("does_not_add_up", |a| {
        a.send("2=5 3=7 9=100");
        a.night("9=30");
        a.export("open.csv", "2=5 3=7 9=60");
        "open.csv --booked-through 1"
    }),
    ("does_not_add_up", |a| {
        a.issue("9=60");
        a.write("inbox/bank.xml", &crate::banks::batch(""));
        a.run("send open.csv inbox");
        assert!(questions(a).starts_with("9:does_not_add_up"));
        a.remove("inbox/bank.xml");
        "open.csv inbox"
    }),
];

#[test]
fn each_doubt_holds_back_its_invoice_on_every_computer_until_it_is_answered_once() {
    for (at, (code, raise)) in DOUBTS.into_iter().enumerate() {
        // After a correction, a person must say what is open.
        let is_plain = at != 2;
        for answer in
            ["confirm --counterparty B --number 9 --open 60", "confirm --all", "withdraw --undo --all"]
        {
            let a = Desk::new().with_a_sale();
            a.send("2=5 3=7");
            a.withdraw("3");
            let send = format!("send {}", raise(&a));
            a.run(&send);
            let laptop = a.recovered("laptop");
            for line in ["send", &send] {
                laptop.run(line);
                assert!(questions(&laptop).contains(&format!("9:{code}")) && a.offered("9") == 0, "{at}");
            }
            a.run(answer);
            let euros = if is_plain || answer.contains("--open") { 60 } else { 0 };
            assert_eq!(a.offered("9"), euros, "{at}: {answer}");
            a.attempt(answer);
            laptop.run(&send);
            assert_eq!((a.offered("9"), a.offered("3")), (euros, 0), "{at}: {answer}");
            if euros > 0 && answer.contains("--all") {
                assert_eq!(questions(&laptop), "", "{at}: {answer}");
            }
        }
    }
}

#[test]
fn a_doubt_outlasts_a_new_key() {
    for (code, raise) in DOUBTS {
        let a = Desk::new().with_a_sale();
        a.send("2=5 3=7");
        let files = raise(&a);
        a.run(&format!("send {files}"));
        a.replace_key();
        a.run("send");
        files.split(' ').filter(|it| it.ends_with(".csv")).for_each(|name| a.write(name, &a.read(name)));
        a.run(&format!("send {files}"));
        assert_eq!(a.offered("9"), 0, "{code}");
    }
}

#[test]
fn of_an_amount_that_recurs_at_most_the_second_bill_is_asked_about() {
    for (days, asked) in [(1, "1:billed_anew"), (7, "1:billed_anew"), (28, "")] {
        let a = Desk::new();
        let mut rows = String::new();
        for number in 0..4 {
            rows += &format!(" {number}=100@{}", a.date(0));
            a.watch_export(&rows);
            a.quiet_nights(days);
        }
        assert_eq!(questions(&a), asked, "{days}");
    }
}

#[test]
fn a_ledger_that_never_changes_is_asked_about_once_a_month() {
    let a = Desk::new();
    a.watch_export("41=1000");
    for _ in 0..2 {
        for asked in ["", "41:awaits_files"] {
            a.quiet_nights(20);
            a.watch_export("41=1000");
            assert_eq!(questions(&a), asked);
        }
        a.run("withdraw --undo --all");
        assert_eq!(a.days_left("41"), Some(30));
    }
    a.quiet_nights(31);
    a.watch_export("41=1000");
    a.watch_export("41=1000 42=5");
    assert_eq!(a.offer(), "41=1000 42=5");
}

#[test]
fn two_ledgers_are_asked_about_once_and_not_if_they_are_exported_together() {
    for (hours, asked) in [(0, ""), (2, "1:does_not_add_up")] {
        let a = Desk::new();
        let send = |first, second| {
            a.export("first.csv", first);
            a.cooperative.pass(SignedDuration::from_hours(hours));
            a.export("second.csv", second);
            a.run("send first.csv second.csv");
            questions(&a)
        };
        assert_eq!(send("1=1", "2=2"), asked);
        assert_eq!(send("1=1 3=3", "2=2 4=4"), "");
    }
}

#[test]
fn only_the_remainders_wait_while_nobody_says_that_their_run_is_booked() {
    let a = Desk::new();
    a.watch_export("1=1000 >2=800");
    a.night("1=300 >2=300");
    a.watch_export("1=700 >2=500 3=50");
    assert_eq!((&*a.offer(), &*questions(&a)), ("3=50", "1:may_be_booked 2:may_be_booked"));
    a.run("send open.csv --booked-through 1");
    a.watch_export("1=700 >2=500 3=50");
    assert_eq!(a.offer(), "1=700 3=50 >2=500");
}

#[test]
fn a_part_payment_is_not_asked_about_if_the_ledger_says_what_is_booked() {
    let a = crate::renumbered::after_a_setoff(30);
    a.write("open.csv", "side,counterparty,number,amount\npayable,B,1,60.00\npayable,B,Gridlock run 1,0.00");
    a.run("send open.csv --booked-through 1");
    assert_eq!(a.offer(), "1=60");
}

#[test]
fn a_remainder_waits_for_the_firms_word_however_long_that_takes() {
    let a = Desk::new();
    a.watch_export("1=1000 >2=800");
    a.night("1=300 >2=300");
    for number in 3..7 {
        a.watch_export(&format!("1=700 >2=500 {number}=50"));
        assert_eq!(a.offer(), format!("{number}=50"));
        a.quiet_nights(20);
    }
    a.send_booked(81, "1=700 >2=500");
    assert_eq!(a.offer(), "1=700 >2=500");
}

#[test]
fn an_addition_that_says_what_is_booked_answers_no_question() {
    let a = crate::renumbered::after_a_setoff(30);
    a.export("added.csv", "2=5");
    a.run("send --add added.csv --booked-through 1");
    a.send_booked(1, "1=30 2=5");
    assert_eq!(questions(&a), "1:does_not_add_up 2:does_not_add_up");
}

#[test]
fn an_answer_that_comes_after_its_question_has_ended_lifts_no_withdrawal() {
    for is_answered in [true, false] {
        let a = Desk::new();
        a.watch_export("41=1000 C/3=7");
        a.run("withdraw --counterparty C --number 3");
        a.quiet_nights(31);
        a.watch_export("41=1000 C/3=7");
        if is_answered {
            a.run("withdraw --undo --counterparty B");
        }
        a.watch_export("41=1000 42=5 C/3=7");
        assert!(a.text("withdraw --undo --all").contains("lifts no withdrawal"));
        a.watch_export("41=1000 C/3=7 43=6");
        assert_eq!(a.offer(), "41=1000 43=6");
    }
}

#[test]
fn a_withdrawn_number_is_asked_about_when_it_comes_under_another_id() {
    for first in ["1=100 >7=5", ">7=5"] {
        let a = Desk::new();
        a.send(first);
        a.attempt("withdraw --counterparty B --number 1");
        a.send("C/1=90 >7=5");
        assert_eq!(questions(&a), "1:paid_under_another_id");
    }
}

#[test]
fn an_einvoice_does_not_return_after_its_pay_day_until_it_is_said_to_be_unpaid() {
    for has_a_pay_day in [false, true] {
        let a = Desk::new();
        a.issue_due("41", "41=1000", if has_a_pay_day { 60 } else { 10 });
        a.issue_due("40", "40=5", -10);
        a.run("send inbox");
        if has_a_pay_day {
            a.pay_in(10, "41");
        }
        a.quiet_nights(17);
        a.watch("inbox");
        a.run("send inbox");
        assert_eq!((&*a.offer(), &*questions(&a)), ("40=5", "41:awaits_files"));
        a.put_back("41");
        a.quiet_nights(1);
        a.run("send inbox");
        assert_eq!(a.offer(), "40=5 41=1000");
    }
}

#[test]
fn putting_the_rest_back_after_a_new_key_answers_no_question_that_was_not_shown() {
    let a = Desk::new();
    a.issue("9=60 >8=5");
    a.write("inbox/bank.xml", &crate::banks::batch(""));
    a.run("send inbox");
    a.remove("inbox/bank.xml");
    a.run("send inbox");
    let heir = a.with_a_new_key("heir");
    heir.end_the_doubt(&heir.run("send inbox"));
    heir.run("send inbox");
    assert_eq!((&*a.offer(), &*questions(&heir)), (">8=5", "9:does_not_add_up"));
}

#[test]
fn an_amount_that_recurs_is_not_asked_about_again_once_all_its_bills_have_been_paid() {
    let a = Desk::new();
    a.send("1=100");
    a.send("1=100 2=100");
    a.put_back("2");
    for rows in ["C/7=5", "3=100", "3=100 4=100"] {
        a.send(rows);
        assert_eq!(a.offer(), rows);
    }
}

#[test]
fn a_monthly_bill_is_asked_about_if_it_comes_twice_in_one_month() {
    let a = Desk::new();
    let mut rows = String::new();
    for (number, (days, asked)) in [(-35, ""), (-5, ""), (0, "2:billed_anew")].into_iter().enumerate() {
        rows += &format!(" {number}=100@{}", a.date(days));
        a.send(&rows);
        assert_eq!(questions(&a), asked);
    }
}

#[test]
fn an_einvoice_is_asked_about_if_one_with_its_amount_was_paid_and_has_gone() {
    let a = Desk::new();
    a.issue("41=100 C/7=5");
    a.run("send inbox");
    a.discard("41");
    a.run("send inbox");
    a.quiet_nights(9);
    a.issue("42=100");
    a.run("send inbox");
    assert_eq!((&*a.offer(), &*questions(&a)), ("C/7=5", "42:billed_anew"));
}
