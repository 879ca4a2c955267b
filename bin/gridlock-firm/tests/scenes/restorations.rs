//! The operators restore the cooperative from a backup, which lacks later books and runs.

use gridlock_client::rules::Which;
use gridlock_in_process::Backup;
use gridlock_protocol::{Limits, RunId};
use serde_json::{Value, json};

use crate::desk::{Desk, held_back};

/// The backup is made after run 1, in which the firm has two bills and a sale of 10 each, and 1 is set off.
fn backed_up() -> (Desk, Backup) {
    let a = Desk::new();
    a.send("1=10 2=10 >3=10");
    a.night("1=1 >3=1");
    let backup = a.cooperative.back_up();
    (a, backup)
}

/// The guide's first and fourth step.
fn answer(desk: &Desk) {
    desk.run("send");
    desk.run("confirm --all");
}

fn tells_of_it(events: &[Value]) -> bool {
    events.iter().any(|event| !event["restoration"].is_null())
}

#[test]
fn watch_tells_what_is_lost_and_sends_the_lost_book_again_less_the_lost_run() {
    let (a, backup) = backed_up();
    a.withdraw("2");
    a.night("1=4 >3=4");
    a.watch("open.csv");
    let first_run = a.cooperative.restore_from(&backup);
    assert_eq!(a.offer(), "");

    assert!(tells_of_it(&a.watch("open.csv")));
    assert_eq!((a.offer(), a.run("status")["is_saved"].take()), (String::new(), json!(true)));
    a.run("confirm --all");
    assert_eq!(a.offer(), "1=5 >3=5");
    assert!(!tells_of_it(&a.watch("open.csv")));
    a.night("1=2 >3=2");
    let status = a.run("status");
    assert_eq!((&status["is_saved"], &status["statements"]), (&json!(true), &json!([1, 2, first_run])));
    a.run("verify");
}

#[test]
fn a_book_is_not_called_saved_until_it_is_sent_again() {
    let (a, backup) = backed_up();
    a.night("");
    a.run("status");
    a.night("");
    let first_run = a.cooperative.restore_from(&backup);
    let status = a.attempt("status").pop().unwrap();
    assert_eq!(status["is_saved"], false);
    assert_eq!(status["restoration"], json!({"kept_through": 1, "known_through": 2, "first_run": first_run}));
    a.run("send");
    a.run("confirm --all");
    assert_eq!((a.offer(), a.run("status")["is_saved"].take()), ("1=9 2=10 >3=9".into(), json!(true)));
}

#[test]
fn a_statement_that_the_backup_has_is_fetched_afterwards() {
    let (a, backup) = backed_up();
    a.cooperative.restore_from(&backup);
    for desk in [&a, &a.recovered("new")] {
        assert_eq!(desk.run("statement --run 1")["payables"]["setoff_cents"], 100);
    }
}

/// The gap has millions of numbers, and must not count among the runs for which a remainder is guarded.
#[test]
fn a_setoff_from_before_the_gap_is_still_recent() {
    let (a, backup) = backed_up();
    a.night("1=4 >3=4");
    a.run("status");
    a.cooperative.restore_from(&backup);
    answer(&a);
    a.quiet_nights(3);
    a.try_to_send("1=8 2=10 >3=5", "--booked-through 2 --as-stated");
    assert_eq!(a.offered("1"), 5);
}

#[test]
fn a_second_restore_from_the_same_backup_keeps_both_lost_runs() {
    let (a, backup) = backed_up();
    let mut runs = vec![1];
    for _ in 0..2 {
        runs.push(a.cooperative.restore_from(&backup).0);
        answer(&a);
        a.night("1=2 >3=2");
        a.run("status");
    }
    a.cooperative.restore_from(&backup);
    answer(&a);
    assert!(runs.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!((a.offer(), a.run("status")["statements"].take()), ("1=5 2=10 >3=5".into(), json!(runs)));
}

#[test]
fn a_folder_that_may_lack_another_computers_withdrawal_offers_nothing_unasked() {
    for is_new in [false, true] {
        let (office, backup) = backed_up();
        let laptop = office.recovered("laptop");
        office.withdraw("2");
        office.cooperative.restore_from(&backup);
        let desk = if is_new { office.recovered("new") } else { laptop };
        desk.attempt("send");
        assert_eq!(office.offer(), "");
        assert!(held_back(&desk.send("1=10 2=10 >3=10")).contains(&"2"));
        assert_eq!(office.offered("2"), 0);
    }
}

#[test]
fn the_first_computer_starts_afresh_too_once_it_has_seen_a_second() {
    let (office, backup) = backed_up();
    let laptop = office.recovered("laptop");
    laptop.run("send");
    office.run("send");
    laptop.withdraw("2");
    office.cooperative.restore_from(&backup);
    office.attempt("send");
    assert_eq!(office.offered("2"), 0);
}

#[test]
fn nor_does_it_offer_what_a_second_that_it_has_never_seen_has_withdrawn() {
    let (office, backup) = backed_up();
    office.recovered("laptop").withdraw("2");
    office.cooperative.restore_from(&backup);
    office.watch("open.csv");
    office.send_booked(1, &format!("1=9 2=10 >3=9 4=7@{}", office.date(0)));
    assert_eq!(office.offer(), "");
    office.quiet_nights(1);
    office.send_booked(1, &format!("1=9 2=10 >3=9 5=8@{}", office.date(0)));
    assert_eq!(office.offer(), "5=8");
}

#[test]
fn the_answer_to_a_restore_is_no_word_on_what_is_booked() {
    let a = Desk::new();
    a.send("1=10 >3=10");
    a.night("1=2 >3=2");
    let backup = a.cooperative.back_up();
    a.watch_export("1=5 >3=10");
    a.cooperative.restore_from(&backup);
    answer(&a);
    assert_eq!(a.offer(), ">3=8");
}

#[test]
fn a_book_that_had_expired_is_not_brought_back() {
    let a = Desk::with(Limits { book_expiry_runs: 2, ..Limits::default() });
    a.send("1=10 >3=10");
    a.quiet_nights(1);
    let backup = a.cooperative.back_up();
    a.quiet_nights(1);
    a.cooperative.restore_from(&backup);
    a.watch("");
    a.attempt("send");
    assert_eq!(a.offer(), "");
}

/// Both firms play here, and runs cancel what the two agree on.
#[test]
fn a_lost_setoff_that_only_one_partner_knows_is_not_made_again_and_the_other_gets_it_from_a_notice() {
    for lost_euros in [4, 10] {
        let a = Desk::new();
        let b = a.in_folder("partner");
        b.run("init --charter charter.toml --id B");
        a.cooperative.enrol("B", b.key().public());
        let b_sends = |euros: u64, flags: &str| {
            let rows = format!(
                "side,counterparty,number,amount\nreceivable,A,1,{euros}.00\npayable,A,2,{euros}.00\n"
            );
            b.write("partner.csv", &rows);
            b.run(&format!("send partner.csv {flags}"));
        };
        a.send("1=10 >2=10");
        b_sends(10, "--booked-through 0");
        a.cooperative.night(0);
        let backup = a.cooperative.back_up();
        assert_eq!(a.cooperative.night(100 * lost_euros), 100 * lost_euros);
        a.run("status");

        a.cooperative.restore_from(&backup);
        [&a, &b].into_iter().for_each(answer);
        assert_eq!(a.cooperative.night(u64::MAX), 0);

        a.run("notice --counterparty B --run 2 --out notice.txt");
        let notice = b.run("verify-notice notice.txt");
        let lines = notice["invoices"].as_array().unwrap().iter().map(|line| &line["setoff_cents"]);
        assert_eq!(Vec::from_iter(lines), [100 * lost_euros; 2]);
        if lost_euros < 10 {
            b_sends(10 - lost_euros, "--booked-through 2");
            assert_eq!(a.cooperative.night(u64::MAX), 100 * (10 - lost_euros));
        }
    }
}

#[test]
fn a_notice_from_after_a_restore_holds_for_a_reader_who_has_not_heard_of_that() {
    let a = Desk::new().with_a_sale();
    a.send("1=10");
    a.night("1=4");
    a.run("status");
    a.write("before.toml", &a.read("charter.toml"));
    a.cooperative.restore_from(&a.cooperative.back_up());
    a.attempt("status");
    a.run("notice --counterparty B --run 1 --out notice.txt");
    assert_eq!(a.run("verify-notice notice.txt --charter before.toml")["invoices"][0]["setoff_cents"], 400);

    // To that reader a false proof looks like one by new operators.
    let text = a.read("notice.txt");
    let (most, last) = text.trim_end().split_at(text.trim_end().len() - 1);
    a.write("notice.txt", &format!("{most}{}\n", if last == "0" { 1 } else { 0 }));
    assert_eq!(a.error_of("verify-notice notice.txt --charter before.toml"), "charter_too_old");
    assert_eq!(a.error_of("verify-notice notice.txt"), "bad_notice");
}

#[test]
fn whichever_command_has_fetched_a_lost_run_it_can_be_given_notice_of() {
    for line in [
        "pay --counterparty B --number 2",
        "withdraw --counterparty B --number 2",
        "send",
        "check open.csv --booked-through 0",
        "choose",
        "recover",
    ] {
        let (a, backup) = backed_up();
        a.night("1=4 >3=4");
        a.run(line);
        let is_fetched = gridlock_client::Firm::open(&a.folder()).unwrap().runs().unwrap().len() == 2;
        a.cooperative.restore_from(&backup);
        assert!(is_fetched, "{line}");
        a.run("notice --counterparty B --run 2 --out notice.txt");
    }
}

#[test]
fn an_invoice_that_is_wholly_set_off_waits_for_nothing() {
    let (a, backup) = backed_up();
    a.night("1=9 >3=9");
    a.run("status");
    a.cooperative.restore_from(&backup);
    assert_eq!(held_back(&a.run("send")), ["2"]);
    assert!(held_back(&a.run("confirm --all")).is_empty());
    assert_eq!(a.run("pay --counterparty B --number 1")["pay_cents"], 0);
}

#[test]
fn nothing_answers_for_a_restore_before_the_firm_has_been_told_of_it() {
    let (a, backup) = backed_up();
    a.cooperative.restore_from(&backup);
    let undos = ["withdraw --undo --all", "withdraw --undo --counterparty B --number 2"];
    for line in
        undos.into_iter().chain(["confirm --all", "confirm --all", "confirm --counterparty B --number 2"])
    {
        assert_eq!(a.error_of(line), "restoration");
    }
    assert_eq!(held_back(&a.run("send")), ["1", "2", "3"]);
}

#[test]
fn nor_does_a_confirmation_that_was_left_in_the_queue() {
    let (a, backup) = backed_up();
    let firm = gridlock_client::Firm::open(&a.folder()).unwrap();
    firm.enqueue(firm.view(None).unwrap().confirm(&Which::All, None).unwrap().0).unwrap();
    a.cooperative.restore_from(&backup);
    assert_eq!(a.error_of("send"), "restoration");
    a.run("send");
    a.send_booked(1, "1=9 2=10 >3=9 4=5");
    assert_eq!(a.offer(), "");
}

/// With one book of the laptop's the office's number is the higher, with two they are equal, and then the laptop's is.
#[test]
fn a_lost_payment_run_stays_in_force_however_many_books_another_computer_has_sent() {
    for books in 1..=4 {
        let (laptop, backup) = backed_up();
        let office = laptop.recovered("office-2");
        let pay = |file: &str| {
            office.run(&format!("pay --due-by {} --booked-through 0 --out {file}", office.date(7)))
        };
        let before = pay("before.csv");
        office.withdraw("3");
        laptop.cooperative.restore_from(&backup);
        (0..books).for_each(|_| _ = laptop.attempt("send"));

        assert_eq!(office.attempt("status").pop().unwrap()["is_saved"], false, "its marks are in no book");
        office.send("1=10 2=10 >3=10");
        office.run("confirm --all");
        assert_eq!(office.offer(), "", "after {books} books");
        let again = pay("after.csv");
        assert_eq!((&again["payment_run"], &again["is_repeated"]), (&before["payment_run"], &json!(true)));
    }
}

#[test]
fn a_lost_book_is_not_taken_for_the_one_of_its_number_that_is_in_a_run() {
    let (laptop, backup) = backed_up();
    let office = laptop.recovered("office-2");
    (0..2).for_each(|_| _ = office.run("send"));
    laptop.cooperative.restore_from(&backup);
    laptop.send_booked(1, "1=9 2=10 >3=9 4=20");
    laptop.run("confirm --all");
    laptop.close();
    laptop.run("send");
    let held_back = office.run("send")["held_back"].take();
    assert!(held_back.as_array().unwrap().iter().any(|it| it["code"] == "missing_book"), "{held_back}");
}

#[test]
fn a_firm_whose_first_book_was_lost_is_told_in_a_new_folder_too() {
    let a = Desk::new();
    a.cooperative.night(0);
    let backup = a.cooperative.back_up();
    a.send("1=10 >3=10");
    a.withdraw("1");
    a.cooperative.restore_from(&backup);
    let sent = a.recovered("new").send("1=10 >3=10");
    assert!(!sent["restoration"].is_null(), "{sent}");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_month_says_that_it_may_lack_a_lost_run() {
    let (a, backup) = backed_up();
    a.night("1=4 >3=4");
    a.cooperative.restore_from(&backup);
    let month = &a.run("statement --run 1")["date"].as_str().unwrap()[..7].to_owned();
    let says_so = |month: &str| {
        a.run(&format!("statement --month {month}"))["missing"].to_string().contains("restored")
    };
    assert!(says_so(month) && !says_so("2020-01"));
}

#[test]
fn a_firm_that_knows_an_amendment_which_a_restore_has_lost_sends_nothing_until_it_has_a_fresh_charter() {
    let (a, backup) = backed_up();
    let founded = a.cooperative.charter().clone();
    let other = gridlock_fixtures::restored(&founded, RunId(1), RunId(7));
    std::fs::write(a.folder().join("charter.toml"), other.to_toml()).unwrap();
    let first_run = a.cooperative.restore_from(&backup);
    for line in ["send", "statement"] {
        assert_eq!(a.error_of(line), "bad_charter", "{line}");
    }
    a.write("fresh.toml", &gridlock_fixtures::restored(&founded, RunId(1), first_run).to_toml());
    a.run("renew-charter fresh.toml");
    assert_eq!(held_back(&a.run("send")), ["1", "2", "3"]);
}

#[test]
fn a_member_that_has_the_place_of_a_lost_one_is_listed() {
    let a = Desk::with_a_list_of_members();
    a.cooperative.night(0);
    let backup = a.cooperative.back_up();
    let lists = |id: &str| {
        a.cooperative.enrol(id, a.key().public());
        (0..2).for_each(|_| _ = a.send("1=10"));
        gridlock_client::Firm::open(&a.folder()).unwrap().members().unwrap().unwrap().contains(id)
    };
    assert!(lists("LOST"));
    a.cooperative.restore_from(&backup);
    assert!(lists("NEW"));
}

#[test]
#[should_panic(expected = "known bug: a debtor who has missed a lost run pays its setoff again")]
fn a_setoff_of_a_lost_run_is_not_paid() {
    let (a, backup) = backed_up();
    a.night("1=4 >3=4");
    a.cooperative.restore_from(&backup);
    answer(&a);
    let cents = a.run("pay --counterparty B --number 1")["pay_cents"].take();
    assert_eq!(cents, 500, "known bug: a debtor who has missed a lost run pays its setoff again");
}
