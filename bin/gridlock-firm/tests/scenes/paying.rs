//! `pay`: a bill is taken out for good, and what is left of it is said to the cent or not at all.

use std::{thread, time::Duration};

use gridlock_client::{BillToPay, Firm, rules::NoFigure};
use serde_json::{Value, json};

use crate::{
    desk::{Desk, Fate, short_memory},
    outages::during_an_outage,
    rows,
};

/// For each bill its euros, or the code of why it has no figure. Only if all have one is there a total.
fn figures(report: &Value) -> Value {
    let bills = report["bills"].as_array().unwrap_or_else(|| panic!("{report}"));
    let total: Option<u64> = bills.iter().map(|it| it["pay_cents"].as_u64()).sum();
    assert_eq!(report["pay_cents"].as_u64(), total);
    assert_eq!(report["error"]["code"], json!(total.is_none().then_some("no_figure")));
    bills
        .iter()
        .map(|it| it["pay_cents"].as_u64().map_or(it["code"].clone(), |cents| json!(cents / 100)))
        .collect()
}

/// Of a bill of B's. The words begin with its number.
fn pay(a: &Desk, words: &str) -> Value {
    figures(&a.attempt(&format!("pay --counterparty B --number {words}")).pop().unwrap())[0].take()
}

fn pay_table(a: &Desk, rows: &str, flags: &str) -> Value {
    a.export("to-pay.csv", rows);
    figures(&a.attempt(&format!("pay to-pay.csv {flags}")).pop().unwrap())
}

/// Run 1 has set off 400 of the bill 1.
fn after_a_setoff() -> Desk {
    let a = Desk::new().with_a_sale();
    a.send("1=1000 2=50");
    a.night("1=400");
    a
}

pub fn books_sent(a: &Desk) -> u64 {
    a.cooperative.newest_book("A").unwrap().sequence
}

/// Runs `meanwhile` once the first book of a payment of this bill is saved, and gives the figure.
fn pay_while(a: &Desk, words: &str, meanwhile: impl FnOnce()) -> Value {
    let before = books_sent(a);
    thread::scope(|scope| {
        let paying = scope.spawn(|| pay(a, words));
        while books_sent(a) == before && !paying.is_finished() {
            thread::sleep(Duration::from_millis(1));
        }
        meanwhile();
        paying.join().unwrap()
    })
}

#[test]
fn a_bill_is_out_for_good_and_its_figure_is_less_its_setoffs() {
    let a = after_a_setoff();
    assert_eq!(pay(&a, "1 --booked-through 0"), 600);
    assert_eq!(a.offer(), "2=50");
    a.send_booked(1, "1=600 2=50");
    a.send_as_stated("1=1000 2=50");
    a.attempt("confirm --all");
    a.attempt("withdraw --undo --all");
    a.send("1=1000 2=50 3=1");
    assert_eq!(a.offered("1"), 0);
}

#[test]
fn a_figure_is_to_the_cent() {
    let a = Desk::new().with_a_sale();
    a.learn("1");
    a.write("open.csv", "side,counterparty,number,amount\npayable,B,1,1000.37\n");
    a.run("send open.csv");
    a.night("1=400");
    assert_eq!(a.run("pay --counterparty B --number 1")["pay_cents"], 60_037);
    assert!(a.text("pay --counterparty B --number 1").contains("Pay EUR 600.37 on bill 1 from B."));
}

#[test]
fn it_waits_for_a_closed_run_and_takes_off_what_that_sets_off() {
    for (setoffs, left) in [(Some("1=250"), 350), (Some("1=600"), 0), (Some(""), 600), (None, 600)] {
        let a = after_a_setoff();
        a.close();
        let figure =
            pay_while(&a, "1", || setoffs.map_or_else(|| a.cooperative.abandon(), |it| a.publish(it)));
        assert_eq!((figure, &*a.offer()), (json!(left), "2=50"), "{setoffs:?}");
    }
}

#[test]
fn it_waits_for_a_run_that_closes_while_its_book_is_on_the_way() {
    let a = after_a_setoff();
    let before = books_sent(&a);
    let report = thread::scope(|scope| {
        let paying = scope.spawn(|| a.held_up("pay --counterparty B --number 1", |_| a.close()));
        while books_sent(&a) == before {
            thread::sleep(Duration::from_millis(1));
        }
        a.publish("1=100");
        paying.join().unwrap().pop().unwrap()
    });
    assert_eq!(figures(&report), json!([500]));
}

#[test]
fn it_does_not_wait_for_a_run_that_closes_after_its_book() {
    let a = after_a_setoff();
    a.close();
    let figure = pay_while(&a, "1", || {
        a.close();
        a.publish("1=100");
    });
    assert_eq!(figure, 500);
}

#[test]
fn servers_see_the_same_books_whether_or_not_the_bill_is_in_the_closed_run() {
    let seen = ["1", "2", "77", "77 --open 5.00", "3"].map(|words| {
        let a = Desk::new().with_a_sale();
        a.send("1=1000 2=50 3=7");
        a.withdraw("2");
        a.close();
        let before = books_sent(&a);
        pay_while(&a, words, || a.publish("1=400"));
        let book = a.cooperative.newest_book("A").unwrap();
        (books_sent(&a) - before, book.shape, book.backup_bytes)
    });
    assert!(seen.iter().all(|it| *it == (2, seen[0].1, seen[0].2)), "{seen:?}");
}

#[test]
fn without_receipts_there_is_no_figure_and_the_next_sending_takes_the_bill_out() {
    let a = after_a_setoff();
    assert_eq!(pay(&a, "2"), 50);
    during_an_outage(&a, || {
        for number in 1..=2 {
            let report = a.attempt(&format!("pay --counterparty B --number {number}")).pop().unwrap();
            assert!(
                report["error"].is_object() && report["pay_cents"].is_null() && report["bills"].is_null()
            );
        }
    });
    a.run("send");
    assert_eq!((a.offer(), pay(&a, "1")), ("".into(), json!(600)));
}

#[test]
fn one_that_is_killed_is_repeated() {
    for fate in Fate::BOTH {
        let a = after_a_setoff();
        a.killed("pay --counterparty B --number 1", fate);
        a.night_of_all();
        assert_eq!(pay(&a, "1"), if fate == Fate::Admitted { 600 } else { 0 });
    }
}

#[test]
fn every_computer_gets_the_same_answer_even_when_the_statements_are_gone() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=1000 2=50");
    a.close();
    assert_eq!(pay_while(&a, "1 --booked-through 0", || a.publish("1=400")), 600);
    assert_eq!(pay(&a.another("laptop"), "1 --booked-through 0"), 600);
    for rows in ["1=600 2=50", "1=600 2=49", "1=600 2=48", "1=600 2=47", "1=600 2=46"] {
        a.send_booked(1, rows);
        a.night("");
    }
    for desk in [a.recovered("new"), a.in_folder("laptop"), a.clone()] {
        for flags in ["--booked-through 0", "--booked-through 1", ""] {
            assert_eq!(pay(&desk, &format!("1 {flags}")), 600);
        }
    }
    assert!(a.text("pay --counterparty B --number 1").contains("see that you have not paid it since"));
    a.send_booked(1, "2=45");
    for desk in [a.in_folder("new"), a.in_folder("laptop"), a.clone()] {
        assert_eq!(pay(&desk, "1"), "lower_since");
    }
}

#[test]
fn a_repeat_after_an_export_that_shows_less_gives_the_lower_figure_or_none() {
    for (rows, by_the_files) in [
        ("1=700 2=50", json!(300)),
        ("1=1000 1=-300 2=50", json!("lower_since")),
        ("2=50", json!("lower_since")),
    ] {
        for first in ["1", "1 --open 1000 --booked-through 0"] {
            let a = Desk::new().with_a_sale();
            a.send("1=1000 2=50");
            a.night("1=400");
            assert_eq!(pay(&a, first), 600);
            a.send(rows);
            for desk in [a.recovered("laptop"), a.clone()] {
                assert_eq!(pay(&desk, "1 --open 1000 --booked-through 0"), "lower_since", "{rows}");
                assert_eq!(pay(&desk, "1 --booked-through 0"), by_the_files, "{rows}");
            }
            assert_eq!(pay(&a, "1 --open 700 --booked-through 0"), 300);
            assert_eq!(pay_table(&a, "1=1000 2=50", "--booked-through 0")[0], "lower_since");
        }
    }
}

#[test]
fn a_repeat_gives_no_figure_after_a_note_or_an_export_that_was_refused() {
    for first in ["41", "41 --open 1000 --booked-through 0"] {
        let a = Desk::new();
        a.issue("41=1000");
        a.run("send inbox");
        assert_eq!(pay(&a, first), 1000);
        a.credit("G1=60", Some("41"));
        a.run("send inbox");
        assert!(pay(&a, first).is_string());
        assert_eq!(pay(&a, "41 --open 940 --booked-through 0"), 940);

        let a = Desk::new();
        a.send("41=1000");
        assert_eq!(pay(&a, first), 1000);
        a.try_to_send("41=700", "--booked-through 9");
        assert!(pay(&a, first).is_string());
    }
}

#[test]
fn a_repeat_keeps_its_figure_if_the_export_fell_by_a_booking() {
    let a = after_a_setoff();
    assert_eq!(pay(&a, "1"), 600);
    a.watch_export("1=600 2=50");
    assert_eq!(pay(&a, "1"), "say_what_is_booked");
    assert_eq!([pay(&a, "1 --open 600 --booked-through 1"), pay(&a, "1")], [600; 2]);
}

#[test]
fn a_table_has_the_amounts_of_the_accounts_and_says_what_they_show() {
    for (rows, flags, expected) in [
        ("1=1000 2=50", "--booked-through 0", json!([600, 50])),
        ("1=600 2=20", "--booked-through 1", json!([600, 20])),
        ("1=900", "--booked-through 0", json!([500])),
        ("1=300", "--booked-through 0", json!([0])),
        ("1=1000 2=50", "", json!(["say_what_is_booked", 50])),
        ("1=600", "--booked-through 2", json!(["not_published"])),
        // The word is false, which only the first amount shows to the cent.
        ("1=1000", "--booked-through 1", json!([600])),
        ("1=900", "--booked-through 1", json!(["above_remainder"])),
    ] {
        let a = after_a_setoff();
        assert_eq!(pay_table(&a, rows, flags), expected, "{rows} {flags}");
        assert_eq!(a.offered("1"), 0);
        assert_eq!(pay_table(&a.recovered("new"), rows, flags), expected, "{rows} {flags}");
    }
}

#[test]
fn a_corrected_amount_or_word_gets_a_new_figure_which_then_stands() {
    let a = after_a_setoff();
    assert_eq!(pay(&a, "1 --open 600 --booked-through 0"), 200);
    assert_eq!(pay(&a, "1 --open 600 --booked-through 1"), 600);
    assert_eq!(pay(&a, "1 --open 550 --booked-through 1"), 550);
    assert_eq!(pay(&a, "1 --booked-through 1"), 550);
}

#[test]
fn a_table_with_an_error_takes_nothing_out() {
    let a = after_a_setoff();
    a.export("to-pay.csv", "1=1000 2=abc");
    assert_eq!(a.error_of("pay to-pay.csv --booked-through 0"), "findings");
    a.export("to-pay.csv", ">9=1");
    assert_eq!(a.error_of("pay to-pay.csv --booked-through 0"), "no_invoices");
    a.write(
        "run.xml",
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn/></Document>"#,
    );
    assert!(a.attempt("pay run.xml")[0]["pay_cents"].is_null());
    assert_eq!(a.offer(), "1=600 2=50");
}

#[test]
fn a_list_that_has_fallen_gives_a_figure_only_if_it_is_known_why() {
    for (list, said, flags, expected) in [
        (600, None, "", json!("say_what_is_booked")),
        (600, None, "--booked-through 1", json!(600)),
        (600, None, "--booked-through 0", json!(200)),
        // It may be from before the booking.
        (500, None, "--booked-through 1", json!("needs_amount")),
        (500, Some(0), "--booked-through 1", json!("needs_amount")),
        (500, Some(1), "--booked-through 1", json!(500)),
        (900, Some(0), "--booked-through 1", json!(500)),
        (1000, Some(1), "--booked-through 1", json!(600)),
    ] {
        let a = after_a_setoff();
        let rows = format!("1={list} 2=50");
        match said {
            Some(run) => drop(a.send_booked(run, &rows)),
            None => drop(a.watch_export(&rows)),
        }
        assert_eq!(pay(&a, &format!("1 {flags}")), expected, "{list} {said:?} {flags}");
    }
}

#[test]
fn there_is_no_figure_while_its_setoff_may_lie_on_another_number() {
    for amount in [1000, 990] {
        let a = after_a_setoff();
        a.send(&format!("7={amount} 2=50"));
        assert!(pay(&a, "7 --booked-through 0").is_string());
        assert!(pay(&a, "7 --booked-through 1").is_string(), "the list is from before that booking");
        assert_eq!(pay(&a, &format!("7 --open {amount} --booked-through 0")), "set_off_elsewhere");
        assert_eq!(pay(&a, &format!("7 --open {} --booked-through 1", amount - 400)), amount - 400);
    }
}

#[test]
fn nor_while_a_closed_run_may_put_it_there() {
    let a = Desk::new().with_a_sale();
    a.send("1=1000");
    a.close();
    a.send("7=990");
    assert_eq!(pay_while(&a, "7", || a.publish("1=400")), "set_off_elsewhere");
}

#[test]
fn a_setoff_on_a_bill_that_is_still_listed_or_is_booked_belongs_to_no_other() {
    assert_eq!(pay(&after_a_setoff(), "2"), 50);
    let a = Desk::new().with_a_sale();
    a.send("1=1000 2=50");
    a.night("1=1000");
    a.watch_export("2=50");
    assert_eq!(pay(&a, "2 --booked-through 0"), "set_off_elsewhere");
    assert_eq!(pay(&a, "2 --booked-through 1"), 50);
}

#[test]
fn a_mistyped_number_or_id_gets_no_figure_beside_a_setoff_and_stops_its_account() {
    let a = after_a_setoff();
    assert_eq!(pay_table(&a, "C/1=1000", "--booked-through 0"), json!(["set_off_elsewhere"]));
    assert_eq!(pay(&a, "11"), "no_such_invoice");
    assert_eq!(a.offer(), "");
    assert_eq!(pay(&a, "11 --open 1000 --booked-through 0"), "set_off_elsewhere");
}

#[test]
fn a_bill_that_is_paid_before_it_is_sent_never_takes_part() {
    let a = Desk::new().with_a_sale();
    a.send("C/2=50");
    assert_eq!(pay_table(&a, "1=1000", ""), json!([1000]));
    a.send("1=1000 C/2=50");
    assert_eq!(a.offer(), "C/2=50");
}

#[test]
fn an_einvoice_needs_no_word_on_what_is_booked() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 42=50 43=70");
    a.run("send inbox");
    a.night("41=400 42=50");
    a.withdraw("43");
    assert_eq!(figures(&a.attempt("pay inbox")[0]), json!([600, 0, "withdrawn"]));
    assert_eq!(pay(&a, "41 --booked-through 1"), 600);
    a.discard("41");
    a.run("send inbox");
    assert_eq!((pay(&a, "41 --booked-through 1"), a.offer()), (json!("lower_since"), "".into()));
    a.put_back("41");
    assert_eq!(pay(&a, "41 --open 600 --booked-through 1"), 600);
}

#[test]
fn one_that_is_credited_or_billed_anew_needs_its_amount() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000");
    a.run("send inbox");
    a.night("41=400");
    a.credit("90=1000", Some("41"));
    a.issue("42=900");
    a.run("send inbox");
    assert_eq!([pay(&a, "41"), pay(&a, "42")], ["needs_amount"; 2]);
    assert_eq!(pay(&a, "42 --open 900 --booked-through 0"), "set_off_elsewhere");
}

#[test]
fn a_credit_note_ends_a_figure_that_an_outage_had_put_off() {
    for names in [Some("41"), None] {
        let a = Desk::new();
        a.issue("41=200");
        a.run("send inbox");
        during_an_outage(&a, || drop(a.error_of("pay --counterparty B --number 41")));
        a.run("send");
        a.credit("G1=60", names);
        a.run("send inbox");
        assert_eq!(pay(&a, "41"), "needs_amount");
        assert_eq!(pay(&a, "41 --open 140 --booked-through 0"), 140);
    }
}

#[test]
fn a_bill_that_is_confirmed_again_gets_a_new_figure() {
    let a = after_a_setoff();
    assert_eq!(pay(&a, "1"), 600);
    a.run("confirm --counterparty B --number 1");
    a.night("1=100");
    assert_eq!(pay(&a, "1"), 500);
}

#[test]
fn a_missing_statement_gives_no_figure() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=1000 2=50");
    a.night("1=400");
    for rows in ["2=50", "2=49", "2=48", "2=47"] {
        a.send_booked(1, rows);
        a.night("");
    }
    let new = a.recovered("new");
    assert_eq!(pay(&new, "1 --open 1000 --booked-through 0"), "missing_statement");
}

#[test]
fn a_table_of_more_unsent_bills_than_the_backup_has_room_for_gets_its_figures() {
    let a = Desk::new();
    a.send("C/1=1");
    let expected = json!(vec![5; 600]);
    for desk in [a.clone(), a.another("laptop")] {
        assert_eq!(pay_table(&desk, &rows::many(600), "--booked-through 0"), expected);
    }
    a.send("599=5");
    assert_eq!(a.offer(), "");
}

#[test]
fn unsent_bills_stay_out_when_the_backup_has_no_room_for_them() {
    for count in [600, 3000] {
        let a = Desk::new();
        a.send("C/1=1");
        pay_table(&a, "first=5", "--booked-through 0");
        pay_table(&a, &rows::many(count), "--booked-through 0");
        let day = a.date(0);
        let dated = String::from_iter((1..20).map(|number| format!(" {number}=5@{day}")));
        let undated = String::from_iter((20..40).map(|number| format!(" {number}=5")));
        let mut rows = "first=5".to_owned();
        for more in [dated, undated] {
            a.quiet_nights(1);
            rows += &more;
            a.send(&rows);
            for answer in ["confirm --all", "confirm --counterparty B", "withdraw --undo --all"] {
                a.attempt(answer);
                assert_eq!(a.offer(), "", "{count}: {answer}");
            }
            a.send_as_stated(&rows);
            assert_eq!(a.offer(), "", "{count}");
            // An undo that comes so soon after a confirmation only repeats that.
            a.quiet_nights(8);
            a.attempt("withdraw --undo --all");
        }
        a.send(&format!("{rows} new=9@{} >own=3", a.date(0)));
        a.confirm_open("first", 5);
        let mut offer = Vec::from_iter(a.offer().split(' ').map(String::from));
        offer.sort();
        assert_eq!(offer, [">own=3", "first=5", "new=9"], "{count}");
    }
}

/// The bill 1 has gone through `pay`, and has then been out of the list for over a month.
fn long_after_a_payment() -> Desk {
    let a = Desk::new();
    a.send("1=1000 2=50");
    assert_eq!(pay(&a, "1"), 1000);
    for rows in ["2=50", "2=49", "2=48"] {
        a.send(rows);
        a.quiet_nights(17);
    }
    a
}

#[test]
fn an_old_amount_gets_no_figure_long_after_its_bill_was_paid() {
    let a = long_after_a_payment();
    for desk in [a.clone(), a.recovered("laptop")] {
        assert_eq!(pay_table(&desk, "1=1000", "--booked-through 51"), json!(["lower_since"]));
    }
    for rows in ["2=47", "2=46", "2=45"] {
        a.send(rows);
        a.quiet_nights(17);
    }
    assert_eq!(pay(&a, "1 --open 1000 --booked-through 0"), "lower_since");
    a.put_back("1");
    assert_eq!(pay(&a, "1 --open 1000 --booked-through 0"), 1000);
}

#[test]
fn a_paid_bill_that_returns_after_a_month_needs_a_word_on_its_own_number() {
    for is_undone_before in [false, true] {
        let a = long_after_a_payment();
        if is_undone_before {
            a.run("withdraw --undo --all");
        }
        for answer in ["confirm --all", "withdraw --undo --all", "withdraw --undo --counterparty B"] {
            a.send_as_stated("1=1000 2=48");
            a.quiet_nights(8);
            a.attempt(answer);
            a.send_as_stated("1=1000 2=48");
            assert_eq!(a.offer(), "2=48", "{answer}");
        }
        a.confirm_open("1", 1000);
        assert_eq!(a.offer(), "1=1000 2=48");
    }
}

#[test]
fn so_does_one_whose_bar_had_no_room_if_its_date_shows_its_age() {
    let a = Desk::new();
    let rows = format!("first=1000@{}", a.date(0));
    a.send(&rows);
    assert_eq!(pay(&a, "first"), 1000);
    for day in 0..120 {
        a.quiet_nights(1);
        a.send(&String::from_iter((0..7).map(|at| format!(" {day}-{at}=5@{}", a.date(0)))));
        a.run("pay open.csv --booked-through 0");
    }
    a.send_as_stated(&format!("{rows} late=7@{} undated=8", a.date(-20)));
    a.run("confirm --all");
    assert_eq!(a.bills(), "late=7 undated=8");
}

#[test]
#[ignore = "it prints a time, in a release build"]
fn a_table_of_100_000_bills() {
    let a = Desk::new().with_a_sale();
    a.cooperative.set_quota("A", 1_000_000);
    let rows = rows::many(100_000);
    a.send(&rows);
    a.close();
    a.publish_all();
    for (words, count) in [("--counterparty B --number 1", 1), ("open.csv --booked-through 0", 100_000)] {
        let start = std::time::Instant::now();
        let report = a.run(&format!("pay {words}"));
        eprintln!("TIME pay {words}: {:?}", start.elapsed());
        assert_eq!(figures(&report), json!(vec![0; count]));
    }
}

#[test]
fn servers_that_were_put_back_give_no_figure_until_the_bill_is_out_again() {
    let a = after_a_setoff();
    let backup = a.cooperative.back_up();
    assert_eq!(pay(&a, "1"), 600);
    a.cooperative.restore(&backup);
    a.night("1=100");
    assert_eq!(a.error_of("pay --counterparty B --number 1"), "servers_restored");
    let firm = Firm::open_on(a.cooperative.host(), &a.folder()).unwrap();
    let bill = BillToPay { counterparty: "B".into(), number: "1".into(), amount_cents: None };
    let left = firm.left_to_pay(&BillToPay::paying(&[bill], None), None).unwrap();
    assert_eq!(left[0].pay_cents, Err(NoFigure::NotSaved));

    a.run("accept-restore");
    assert_eq!((pay(&a, "1 --open 1000 --booked-through 0"), a.offered("1")), (json!(500), 0));
}
