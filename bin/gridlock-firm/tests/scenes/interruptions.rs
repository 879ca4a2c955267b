//! Commands that are killed, or that meet another: no change is lost without a word, and none is undone.

use crate::{
    computers::two_computers,
    desk::{Desk, Fate},
    marks::heeds_its_pay_day,
};

#[test]
fn the_next_command_finishes_one_that_was_killed() {
    for fate in Fate::BOTH {
        for (command, offer) in [
            ("withdraw --counterparty B --number 1", "2=2"),
            ("send new.csv", "2=1 4=4"),
            ("send --add new.csv", "1=1 2=1 4=4"),
            ("watch --once new.csv", "2=1 4=4"),
        ] {
            let a = Desk::new();
            a.send("1=1 2=2 C/3=3");
            a.export("new.csv", "2=1 4=4 C/3=3");
            a.killed(command, fate);
            if fate == Fate::Lost {
                assert_eq!(a.run("status")["has_unsaved_changes"], true, "{command}");
            }
            let sent = a.run("withdraw --counterparty C");
            assert_eq!(
                (&*a.offer(), sent["has_unsaved_changes"].as_bool()),
                (offer, Some(false)),
                "{command}, {fate:?}"
            );
        }
    }
}

/// Each has asked for the account before the other's book is admitted, and one has a failed attempt behind it.
#[test]
fn of_two_computers_that_race_neither_undoes_the_other() {
    let [office, laptop] = two_computers("1=100 2=150");
    laptop.export("third.csv", "3=3");
    laptop.killed("send --add third.csv", Fate::Lost);
    laptop.export("fourth.csv", "4=4");
    laptop.held_up("send --add fourth.csv", |_| drop(office.withdraw("1")));
    assert_eq!(office.offer(), "2=150 3=3 4=4");
}

#[test]
fn a_failed_attempt_does_not_undo_what_another_computer_has_saved_since() {
    let [office, laptop] = two_computers("1=100");
    laptop.export("third.csv", "3=3");
    laptop.killed("send --add third.csv", Fate::Lost);
    office.add("3=3");
    office.send("1=100");
    laptop.attempt("send");
    assert_eq!(office.offer(), "1=100");
}

#[test]
fn watch_does_not_undo_a_book_that_is_saved_while_its_own_is_on_the_way() {
    let [office, laptop] = two_computers("1=9");
    office.export("watched.csv", "1=9");
    office.held_up("watch --once watched.csv", |_| drop(laptop.send("1=4")));
    assert_eq!(office.offer(), "1=4");
}

#[test]
fn a_withdrawal_that_was_not_saved_outlasts_another_computers_book_and_a_recovery() {
    let [office, laptop] = two_computers("1=1 2=2 3=3");
    office.killed("withdraw --counterparty B --number 1", Fate::Lost);
    laptop.withdraw("2");
    office.run("recover");
    office.run("send");
    assert_eq!(office.offer(), "3=3");
}

#[test]
fn a_pay_day_and_a_choice_that_were_not_saved_outlast_another_computers_book() {
    let [office, laptop] = two_computers("1=100 2=150");
    laptop.killed(&format!("pay-day --counterparty B --number 1 {}", office.date(15)), Fate::Lost);
    laptop.killed("choose --drop-out-days 9", Fate::Lost);
    office.run("choose --book-stands-days 20");
    assert_ne!(laptop.run("send")["dropped_unsaved_changes"], true);
    let choices = laptop.run("choose")["choices"].take();
    assert!(heeds_its_pay_day(&office, "1") && choices["days_before_paying"] == 9);
    assert_eq!(choices["stands_days"], 20);
}

/// Meanwhile the other computer has withdrawn the bill again, and paid it.
#[test]
fn an_undo_that_was_not_saved_is_dropped_after_another_computers_book_and_the_firm_is_told() {
    let [office, laptop] = two_computers("1=1 2=2");
    office.withdraw("1");
    office.killed("withdraw --undo --counterparty B --number 1", Fate::Lost);
    laptop.withdraw("1");
    let dropped = [(); 2].map(|()| office.send("1=1 2=2")["dropped_unsaved_changes"] == true);
    assert_eq!((dropped, &*office.offer()), ([true, false], "2=2"));
}

/// They come while `watch`, or a person's sending, has a book on its way from the same folder.
#[test]
fn a_command_that_meets_another_is_neither_lost_nor_undone() {
    for first in ["watch --once open.csv", "send open.csv"] {
        for (second, offer) in [
            ("withdraw --counterparty B --number 1", "2=2"),
            (&format!("pay-day --counterparty B --number 1 {}", Desk::new().date(1)), "2=2"),
            ("recover", "1=1 2=2"),
            ("send later.csv", "2=1"),
            ("send --add later.csv", "1=1 2=1"),
        ] {
            let a = Desk::new();
            a.send("1=1 2=2");
            a.export("open.csv", "1=1 2=2");
            a.held_up(first, |_| {
                a.export("later.csv", "2=1");
                assert_eq!(a.error_of(second), "in_use");
            });
            a.watch("open.csv");
            assert_eq!(a.offer(), offer, "{second} during {first}");
        }
    }
}
