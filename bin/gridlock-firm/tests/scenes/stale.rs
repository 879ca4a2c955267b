//! Files that are older than something which the sheet knows, and are given all the same.

use jiff::SignedDuration;

use crate::desk::{Desk, Fate};

#[test]
fn a_withdrawal_under_a_new_key_ends_the_old_book_and_outlasts_the_next_export() {
    let a = Desk::new();
    a.send("1=1 2=2");
    a.replace_key();
    a.withdraw("1");
    assert_eq!(a.offer(), "");
    assert_eq!(a.send("1=1 2=2")["is_a_fresh_start"], true);
    assert_eq!(a.offer(), "2=2");
}

#[test]
fn a_rejected_change_under_a_new_key_still_ends_the_old_book() {
    let a = Desk::new();
    a.send("1=1 2=2");
    a.replace_key();
    assert_eq!(a.error_of("withdraw --counterparty B"), "no_such_invoice");
    assert_eq!(a.offer(), "");
}

#[test]
fn queued_einvoices_do_not_follow_another_computers_later_ones() {
    let office = Desk::new();
    office.issue("41=10");
    office.killed("send inbox", Fate::Lost);
    office.discard("41");
    office.issue("42=5");
    office.another("laptop").run("send inbox");
    assert_eq!(office.run("send")["dropped"][0]["code"], "overtaken");
    assert_eq!(office.offer(), "42=5");
}

#[test]
fn an_export_from_before_a_credit_note_or_a_correction_does_not_override_it() {
    for note in [Desk::credit, Desk::correct] {
        let a = Desk::new();
        a.send("41=10 C/7=1");
        note(&a, "N1=10", Some("41"));
        a.run("send --add inbox");
        for again in ["watch --once open.csv", "send open.csv"] {
            a.attempt(again);
            assert_eq!(a.bills(), "", "{again}");
        }
        a.send("41=4 C/7=1");
        assert_eq!(a.bills(), "41=4");
    }
}

#[test]
fn an_einvoice_that_names_a_paid_one_is_not_offered() {
    let a = Desk::new();
    a.issue("41=10 C/7=1");
    a.watch("inbox");
    a.discard("41");
    a.watch("inbox");
    a.documents("42=10", 380, Some("41"));
    a.watch("inbox");
    assert_eq!(a.bills(), "");
}

#[test]
fn an_einvoice_does_not_rise_while_its_export_is_away() {
    let a = Desk::new();
    a.issue("41=1000");
    a.export("open.csv", "41=400");
    a.watch("open.csv inbox");
    assert_eq!(a.offer(), "41=400");
    a.watch("inbox");
    assert_eq!(a.offer(), "");
}

#[test]
fn of_a_folder_with_an_export_for_each_day_only_the_last_counts() {
    let a = Desk::new();
    a.export("inbox/monday.csv", "1=1 2=2");
    a.watch("inbox");
    a.cooperative.pass(SignedDuration::from_hours(24));
    a.export("inbox/tuesday.csv", "2=2 3=3");
    a.watch("inbox");
    assert_eq!(a.offer(), "2=2 3=3");
    assert!(a.text("send inbox").contains("monday.csv, since a newer export"));
    assert_eq!(a.offer(), "2=2 3=3");
}

#[test]
fn an_export_does_not_count_beside_the_next_days() {
    let a = Desk::new();
    a.export("inbox/monday.csv", "1=1");
    a.watch("inbox");
    a.cooperative.pass(SignedDuration::from_hours(24));
    a.export("inbox/tuesday.csv", "3=3");
    a.watch("inbox");
    assert_eq!(a.offer(), "3=3");
}
