//! Amounts that change between setoffs, and firms that are wrong about what they have booked.

use serde_json::json;

use crate::desk::{Desk, held_back};

/// Of a bill of 100 and an invoice of 150, run 1 has set off so much.
fn after_a_setoff(euros: u64) -> Desk {
    let a = Desk::new();
    a.send("1=100@2027-01-04 >2=150");
    a.night(&format!("1={euros} >2={euros}"));
    a
}

#[test]
fn an_export_is_offered_less_its_unbooked_setoffs_and_never_above_their_remainders() {
    for (booked, rows, offer) in [
        (1, "1=70 >2=120", "1=70 >2=120"),
        (1, "1=60 >2=120", "1=60 >2=120"),
        (1, "1=60 >2=10", ""),
        (1, "1=75 >2=120", ">2=120"),
        (1, "1=75 >2=100", ""),
        (1, "1=500 >2=120", ">2=120"),
        (0, "1=100 >2=150", "1=70 >2=120"),
        (0, "1=90 >2=150", ">2=120"),
        (0, "1=75 >2=125", ""),
        (0, "1=75 >2=120", ""),
        (0, "1=70 >2=120", ""),
    ] {
        let a = after_a_setoff(30);
        a.send_booked(booked, rows);
        assert_eq!(a.offer(), offer, "{rows}, booked through {booked}");
        a.run("confirm --all");
        assert!((booked..=70).contains(&a.offered("1")), "{rows}, booked through {booked}");
    }
}

/// One amount stands just as it did before the run. So the other is probably paid in part, and shows no setoff either.
#[test]
fn a_run_is_not_taken_as_booked_if_an_amount_plainly_shows_that_it_is_not() {
    for (owes, is_owed) in [(60, 150), (95, 150), (100, 100), (100, 150)] {
        let a = after_a_setoff(30);
        a.send_booked(1, &format!("1={owes} >2={is_owed}"));
        assert!(
            a.offered("1") <= owes - 30 && a.offered(">2") <= is_owed - 30,
            "{owes}, {is_owed}: {}",
            a.offer()
        );
    }
}

/// Of 150, 100 are set off, against a bill that is now gone or still listed in full.
#[test]
fn an_invoice_that_was_set_off_in_full_tells_whether_its_run_is_booked() {
    // The most that may be offered if the amount is the old one, the remainder, below it, between them, or above both.
    for (booked, bill, most) in [
        (1, "", [50, 50, 40, 50, 50]),
        (1, "1=100", [50, 50, 0, 20, 50]),
        (0, "", [50, 0, 0, 0, 50]),
        (0, "1=100", [50, 0, 0, 0, 50]),
    ] {
        for (euros, most) in [150, 50, 40, 120, 200].into_iter().zip(most) {
            let a = after_a_setoff(100);
            a.send_booked(booked, &format!("{bill} >2={euros}"));
            assert!(
                a.offered(">2") <= most && a.bills().is_empty(),
                "{booked}, {bill}, {euros}: {}",
                a.offer()
            );
        }
    }
}

#[test]
fn no_answer_has_a_number_set_off_beyond_what_was_billed() {
    let a = after_a_setoff(30);
    for flags in ["--booked-through 1", "--booked-through 2 --as-stated", "--booked-through 3 --as-stated"] {
        for _ in 0..2 {
            a.try_to_send("1=100 >2=120", flags);
        }
        a.night(&format!("1={0} >2={0}", a.offered("1").min(a.offered(">2"))));
    }
    assert!(a.bills_set_off() <= 100);
}

/// A owes 100, of which 30 is set off. A pays the other 70, and does not book the setoff. Its ledger now shows 30.
#[test]
fn an_unbooked_setoff_is_not_made_again() {
    let a = after_a_setoff(30);
    a.export("open.csv", "1=30 >9=50");
    assert_eq!(a.error_of("send open.csv"), "say_what_is_booked");
    for flags in ["", "--as-stated"] {
        a.run(&format!("send open.csv --booked-through 0 {flags}"));
        assert_eq!(a.bills(), "");
    }
}

/// The same, but A says that it has booked the run.
#[test]
fn a_bill_whose_remainder_was_paid_questions_what_is_said_to_be_booked() {
    let a = after_a_setoff(30);
    a.send_booked(1, "1=30");
    assert_eq!(a.offer(), "");
}

/// Of 100, 30 is set off and 30 is paid. The firm books no setoff, and says that it has.
#[test]
#[should_panic(expected = "known bug: two wrong answers have a paid amount set off")]
fn nothing_is_settled_twice_whatever_both_firms_say_they_have_booked() {
    let a = after_a_setoff(30);
    a.send_booked(1, "1=70 >3=500");
    assert!(a.offered("1") <= 40, "known bug: two wrong answers have a paid amount set off");
}

/// Both invoices were set off in full, so booking that and paying them give the same export.
#[test]
fn watch_asks_what_is_booked_before_it_speaks_of_a_refund_that_rests_on_that() {
    let problems = |events: Vec<serde_json::Value>| {
        Vec::from_iter(events.iter().filter_map(|it| it["code"].as_str())).join(" ")
    };
    let set_off = || {
        let a = Desk::new();
        a.watch_export("1=100 >2=100 C/3=1");
        a.night("1=100 >2=100");
        a
    };
    let a = set_off();
    assert_eq!(problems(a.watch_export("C/3=1")), "say_what_is_booked");
    assert_eq!(problems(a.watch_export("C/3=1")), "");
    assert!(!a.text("status").contains("refund"));
    assert_eq!(a.run("status")["run_in_doubt"], 1);
    assert_eq!(a.watch_export("1=-100 C/3=1")[0]["refunds"][0]["amount_cents"], 10_000);
    assert_eq!(a.send_booked(0, "C/3=1")["refunds"].as_array().unwrap().len(), 2);
    // An invoice that stands as before is no proof that its run is not booked. The firm's word is.
    let a = set_off();
    assert_eq!(problems(a.watch_export(">2=100 C/3=1")), "say_what_is_booked");
    let refunds = a.send_booked(0, ">2=100 C/3=1")["refunds"].take();
    assert_eq!((refunds.as_array().unwrap().len(), &refunds[0]["amount_cents"]), (1, &json!(10_000)));
}

#[test]
fn what_is_settled_twice_all_the_same_is_shown_as_a_refund() {
    let a = after_a_setoff(100);
    assert_eq!(a.send("1=100 >2=150")["refunds"], json!([]));
    // The bill was paid by bank as well, and has left the ledger.
    let refunds = a.send(">2=150")["refunds"].take();
    assert_eq!((refunds.as_array().unwrap().len(), &refunds[0]["amount_cents"]), (1, &json!(10_000)));
    assert!(a.text("status").contains("refund"));
    // Once the setoff is booked, it stands there as a credit.
    assert_eq!(a.send_booked(1, "1=-100 >2=50")["refunds"][0]["amount_cents"], 10_000);
}

/// 500 is set off each way. Nobody books that, and A pays the rest of its bill while B pays all of its own. The
/// accounts are then just what they would be if both had booked.
#[test]
fn watch_does_not_take_a_payment_for_a_booked_setoff() {
    let a = Desk::new();
    a.watch_export("1=1000 >2=500");
    a.night("1=500 >2=500");
    a.watch_export("1=500 >3=800");
    assert_eq!(a.offer(), "");
    a.run("send open.csv --booked-through 0 --as-stated");
    assert_eq!(a.offer(), "");
    a.run("send open.csv --booked-through 1");
    assert_eq!(a.offer(), "1=500 >3=800");
}

/// Nobody books the 300. B pays its bill, and A pays as much on account.
#[test]
fn watch_does_not_take_a_payment_of_just_the_setoff_for_its_booking() {
    let a = Desk::new();
    a.watch_export("1=1000 >2=300");
    a.night("1=300 >2=300");
    a.watch_export("1=700");
    assert!(a.offered("1") <= 400);
}

/// Nobody books the 300, and each firm pays just as much on account. The accounts are then those of a firm that has booked.
#[test]
fn watch_does_not_take_payments_of_just_the_setoffs_on_both_sides_for_their_booking() {
    let a = Desk::new();
    a.watch_export("1=1000 >2=800");
    a.night("1=300 >2=300");
    a.watch_export("1=700 >2=500");
    assert!(a.offered("1") <= 400);
}

#[test]
fn watch_goes_on_from_what_a_person_has_said_is_booked() {
    let a = after_a_setoff(30);
    a.send("1=100 >2=150");
    a.watch_export("1=100 >2=150");
    assert_eq!(a.offer(), "1=70 >2=120");
    assert_eq!(held_back(&a.watch_export("1=90 >2=150")[0]), ["1"]);
    a.send_booked(1, "1=60 >2=120");
    a.quiet_nights(2);
    a.watch_export("1=50 >2=120");
    assert_eq!(a.offer(), "1=50 >2=120");
}

#[test]
fn watch_reads_what_is_booked_from_a_row_of_the_ledger() {
    let a = after_a_setoff(30);
    let rows = "payable,B,1,60.00\nreceivable,B,2,120.00\npayable,B,Gridlock run 1,0.00";
    a.write("open.csv", &format!("side,counterparty,number,amount\n{rows}"));
    a.watch("open.csv");
    assert_eq!(a.offer(), "1=60 >2=120");
}

#[test]
fn a_sending_names_all_that_its_book_holds_back() {
    let a = after_a_setoff(30);
    let sent = a.send("1=90 >9=25 C/7=5");
    assert_eq!((held_back(&sent), &*a.offer()), (vec!["1", "9"], "C/7=5"));
    assert_eq!(a.run("send")["held_back"], sent["held_back"]);
}

#[test]
fn a_run_that_is_refused_as_not_published_does_not_stay_on_the_list() {
    let a = Desk::new().with_a_sale();
    a.send("1=100 2=5");
    assert_eq!(a.error_of("send open.csv --booked-through 1"), "not_published");
    a.withdraw("2");
    a.night("1=30");
    a.watch_export("1=100");
    assert_eq!(a.offer(), "1=70");
}

#[test]
fn a_number_used_again_does_not_inherit_the_old_setoffs() {
    let a = after_a_setoff(100);
    let again = "1=40@2027-01-11 >2=50";
    for booked in [0, 1] {
        a.send_booked(booked, again);
        assert_eq!(a.bills(), "", "it may be the old bill, corrected");
    }
    a.quiet_nights(35);
    a.send_booked(1, &format!("{again} C/3=1"));
    assert_eq!(a.bills(), "1=40");
}

#[test]
fn an_invoice_keeps_its_setoff_although_its_number_has_had_another_date() {
    let a = after_a_setoff(100);
    a.send_booked(1, "1=40@2027-01-11");
    for issued in ["@2027-01-04", "", "@2027-01-11"] {
        for flags in ["--booked-through 0", "--booked-through 0 --as-stated"] {
            a.try_to_send(&format!("1=100{issued}"), flags);
            assert_eq!(a.bills(), "", "{issued} {flags}");
        }
    }
}

#[test]
fn a_number_that_was_partly_set_off_keeps_its_setoff_under_another_date() {
    let a = after_a_setoff(30);
    for (euros, bills) in [(50, ""), (100, "1=70")] {
        a.send_as_stated(&format!("1={euros}@2027-01-11 >2=150"));
        assert_eq!(a.bills(), bills);
    }
}

/// Each day the firm books its statement and says so, pays an invoice, pays a part of another, and gets a new one.
#[test]
fn a_firm_that_books_and_pays_between_runs_has_nothing_held_back() {
    let a = Desk::new().with_a_sale();
    a.send("1=100 3=100 4=100 5=100");
    for (setoffs, rows) in [("1=100", "4=60 5=100 6=100"), ("", "5=30 6=100 7=100")] {
        a.night(setoffs);
        assert_eq!((&a.send_booked(1, rows)["held_back"], &*a.offer()), (&json!([]), rows));
    }
}

/// Of 100, 30 is set off and 30 is paid. The firm books no setoff and says that it has, but its bank knows better.
#[test]
fn a_payment_of_just_the_setoff_in_a_bank_statement_questions_what_is_said_to_be_booked() {
    for (paid, asked) in [(">30<", "1:does_not_add_up"), (">31<", "")] {
        let a = after_a_setoff(30);
        let statement = crate::banks::batch("<TxDtls><RmtInf><Ustrd>On account</Ustrd></RmtInf></TxDtls>");
        let statement =
            statement.replace("<NtryDtls>", &format!("<BookgDt><Dt>{}</Dt></BookgDt><NtryDtls>", a.date(-1)));
        a.write("bank.xml", &statement.replace(">70<", paid));
        a.export("open.csv", "1=70 >3=500");
        a.run("send open.csv bank.xml --booked-through 1");
        assert_eq!(crate::doubts::questions(&a), asked);
        a.attempt("withdraw --undo --all");
        a.run("send open.csv bank.xml --booked-through 1");
        assert_eq!(a.offered("1"), 70);
    }
}

/// It is paid the day after the sending, three weeks early, and Gridlock is not told.
#[test]
#[should_panic(expected = "known bug: a bill that is paid early without a word stays on offer")]
fn a_bill_that_is_paid_away_from_its_due_date_is_not_set_off() {
    let a = Desk::new();
    a.issue_due("41", "41=1000", 22);
    a.run("send inbox");
    a.quiet_nights(1);
    a.discard("41");
    assert_eq!(a.offer(), "", "known bug: a bill that is paid early without a word stays on offer");
}
