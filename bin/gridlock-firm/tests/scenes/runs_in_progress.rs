//! Sendings while a run is being cleared, and at its very cutoff.

use gridlock_protocol::RunId;

use crate::desk::{Desk, Fate};

/// Run 1 is closed, and has these rows.
fn in_a_run(rows: &str) -> Desk {
    let a = Desk::new().with_a_sale();
    a.send(rows);
    a.close();
    a
}

/// The run in progress and the next set off all that they can.
fn worst_total(a: &Desk) -> u64 {
    a.publish_all();
    a.night_of_all();
    a.bills_set_off()
}

#[test]
fn a_debt_that_is_billed_anew_during_its_run_keeps_its_setoff() {
    for sendings in [&["9=100"; 2][..], &["1=10 9=90"; 2], &["1=100 9=100", "9=100"]] {
        let a = in_a_run("1=100");
        for rows in sendings {
            a.send(rows);
        }
        assert_eq!(worst_total(&a), 100, "{sendings:?}");
    }
}

/// Bill 1 is merged into bill 9 during its run, and just as much is paid.
#[test]
fn a_payment_during_a_run_does_not_hide_a_debt_that_is_merged_into_its_invoice() {
    let a = in_a_run("1=100 9=200");
    a.send("9=200");
    a.publish("1=100");
    assert!(a.offered("9") <= 100);
}

/// Bill 1 may have been merged into bill 3, of which more was paid.
#[test]
fn a_row_that_falls_during_a_run_waits_for_it() {
    for setoffs in ["1=100", ""] {
        let a = in_a_run("1=100 3=200 4=200");
        a.send("3=150 4=200");
        a.publish(setoffs);
        assert!(a.offered("3") + a.offered("4") + a.bills_set_off() <= 350);
        a.send_booked(1, "3=150 4=200");
        assert_eq!(a.offer(), "3=150 4=200");
    }
}

#[test]
fn a_number_that_is_used_again_during_its_run_keeps_that_setoff() {
    let a = in_a_run("1=100@2027-01-04");
    a.send("1=100@2027-01-11");
    a.publish("1=30");
    assert!(a.offered("1") <= 70);
    a.send("1=100@2027-01-11");
    assert_eq!(a.offer(), "1=70");
}

/// Every night a bill is paid and another comes, and `watch` sends while the run is being cleared.
#[test]
fn an_invoice_does_not_wait_for_those_that_leave_after_it_has_come() {
    let a = Desk::new().with_a_sale();
    let bills = ["1=100", "3=30", "4=40", "5=50", "6=60", "7=70"];
    a.watch_export(&bills[..3].join(" "));
    for rows in bills.windows(3).skip(1).map(|it| it.join(" ")) {
        a.close();
        a.watch_export(&rows);
        a.publish("");
        a.watch("open.csv");
        assert_eq!(a.offer(), rows);
    }
}

/// One bill is paid before the cutoff, and another is entered and renumbered after it.
#[test]
fn an_invoice_does_not_wait_for_one_that_is_in_no_closed_run() {
    let a = Desk::new().with_a_sale();
    a.send("1=100");
    a.send("3=30");
    a.close();
    for rows in ["3=30 4=40", "3=30 5=40"] {
        a.send(rows);
        assert_eq!(a.offer(), rows);
    }
}

/// The firm books its statement and says so. It always sends while a run is being cleared.
#[test]
fn a_setoff_that_is_booked_is_not_feared_again_from_the_run_that_is_being_cleared() {
    let a = in_a_run("1=100");
    a.pay_in(25, "1");
    a.publish("1=30");
    a.close();
    a.send_booked(1, "1=70 3=5");
    assert_eq!(a.offer(), "1=70 3=5");
}

/// Servers show a new folder only the newest book, and not the one that is being cleared. That newest one has both numbers,
/// the new one, or neither.
#[test]
fn a_new_invoice_waits_for_a_run_whose_book_a_new_folder_has_never_seen() {
    for newest in ["1=100 9=100", "9=100", "C/3=5"] {
        let a = in_a_run("1=100");
        a.send(newest);
        let heir = a.recovered("new");
        for _ in 0..2 {
            heir.send("9=100");
        }
        assert_eq!(worst_total(&heir), 100, "{newest}");

        // The books that it lacks are in no later run.
        heir.close();
        heir.send_booked(1, "8=5");
        assert_eq!(heir.offer(), "8=5");
    }
}

/// Book 2 has receipts for run 2. Book 3 replaces it, and is in run 1.
#[test]
fn a_debt_that_is_billed_anew_after_a_late_run_was_rescheduled_keeps_its_setoff() {
    let a = in_a_run("C/3=5");
    a.send("C/3=5");
    a.cooperative.reschedule();
    a.send("1=100");
    a.close();
    a.send("9=100");
    assert_eq!(worst_total(&a), 100);
}

/// The firm hears that run 1 is open, and it closes before the book is admitted. It is made again whatever it holds, or
/// servers would learn that a bill has gone and another has come.
#[test]
fn a_book_that_misses_its_cutoff_is_made_again_whatever_it_holds() {
    for (rows, most) in [("9=100 3=5", 105), ("1=100 3=5", 105)] {
        let a = Desk::new().with_a_sale();
        a.send("1=100");
        a.export("open.csv", rows);
        a.held_up("send open.csv", |_| a.close());
        let book = a.cooperative.newest_book("A").unwrap();
        assert_eq!((book.sequence, book.made_for), (2, Some(RunId(2))));
        assert_eq!(a.bills().contains("1=100"), rows.starts_with('1'));
        assert!(worst_total(&a) <= most);
    }
}

/// The sending breaks off between the book that came too late and the one that mends it, and is not repeated.
#[test]
fn a_debt_that_is_billed_anew_at_the_cutoff_keeps_its_setoff_although_the_sending_fails() {
    let a = Desk::new().with_a_sale();
    a.send("1=100");
    a.export("open.csv", "9=100");
    a.held_up("send open.csv", |_| {
        a.close();
        a.cooperative.faults().conduct.fill(gridlock_in_process::Conduct::Liar(|response| match response {
            gridlock_protocol::Response::Account(_) => gridlock_protocol::Refusal::Malformed.into(),
            other => other,
        }));
    });
    assert_eq!(a.cooperative.newest_book("A").unwrap().sequence, 1);
    assert_eq!(worst_total(&a), 100);
}

#[test]
fn a_sending_that_failed_before_the_cutoff_answers_for_no_debt_that_is_billed_anew() {
    for again in ["send", "send open.csv --booked-through 0 --as-stated"] {
        let a = Desk::new().with_a_sale();
        a.send("1=100");
        a.export("open.csv", "9=100");
        a.killed("send open.csv --booked-through 0 --as-stated", Fate::Lost);
        a.night("1=100");
        a.run(again);
        assert_eq!(a.offer(), "");
    }
}

/// The office's book 2 was never admitted, and the laptop's book 2 is in the run.
#[test]
fn a_sending_that_failed_is_not_taken_for_the_book_in_the_run() {
    let office = Desk::new().with_a_sale();
    office.send("C/3=5");
    office.export("open.csv", "9=100");
    office.killed("send open.csv", Fate::Lost);
    let laptop = office.recovered("laptop");
    laptop.send("1=100");
    office.close();
    laptop.send("C/3=5");
    office.send("9=60 8=40");
    assert_eq!(worst_total(&office), 100);
}

#[test]
fn a_sending_that_was_killed_before_its_receipts_holds_no_new_invoice_back() {
    let a = Desk::new().with_a_sale();
    a.send("1=100");
    a.export("open.csv", "1=100 3=5");
    a.killed("send open.csv", Fate::Admitted);
    a.close();
    for rows in ["1=100 3=5 4=6", "1=100 3=5 4=6 5=7", "1=100 3=5 4=6 5=7 6=8"] {
        a.send(rows);
        assert_eq!(a.offer(), rows);
    }
}

/// Bill 3 is merged into bill 1, and the cutoff passes before that is sent.
#[test]
fn an_amount_that_is_given_before_the_cutoff_and_sent_after_it_is_no_new_debt() {
    let a = crate::renumbered::after_a_setoff(30);
    a.send_as_stated("1=100 3=100");
    a.export("open.csv", "1=200");
    a.killed("send open.csv --booked-through 0 --as-stated", Fate::Lost);
    a.close();
    a.run("send");
    a.publish("3=100");
    a.night_of_all();
    assert!(a.bills_set_off() <= 200);
}

#[test]
fn a_withdrawal_is_saved_although_no_room_is_spare_to_catch_up_on_the_waiting_runs() {
    let a = Desk::with(gridlock_protocol::Limits { max_run_slots: 96, ..Default::default() }).with_a_sale();
    a.send("1=100 2=100");
    (0..6).for_each(|_| a.close());
    a.run("withdraw --counterparty B --number 1");
    a.publish("2=30");
    (0..5).for_each(|_| a.publish("2=2"));
    a.run("send");
    assert_eq!(a.offer(), "2=60");
    a.night_of_all();
    assert_eq!(a.bills_set_off(), 100);
    a.run("statement --run 7");
    a.run("verify");
}

#[test]
fn a_firm_that_sends_behind_waiting_runs_stays_in_them_and_is_told_so() {
    let a = Desk::with(gridlock_protocol::Limits { max_run_slots: 96, ..Default::default() }).with_a_sale();
    a.send("1=100 2=100");
    (0..6).for_each(|_| a.close());
    a.withdraw("1");
    let status = a.text("status");
    assert!(status.contains("Run 1 has closed, and may still"), "{status}");
    assert!(status.contains("Run 2 has closed, and may still"), "{status}");
    (0..6).for_each(|_| a.publish("2=10"));
    a.night_of_all();
    assert_eq!(a.bills_set_off(), 100);
    a.run("statement --run 2");
    a.run("verify");
}
