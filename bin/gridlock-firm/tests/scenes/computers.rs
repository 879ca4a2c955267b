//! One key in several folders: each builds on the newest book, so none undoes another's.

use gridlock_in_process::Conduct::{Honest, Liar};
use gridlock_protocol::{Refusal, Response};

use crate::{desk::Desk, marks::heeds_its_pay_day};

/// The office has sent these rows, and a laptop has recovered them.
pub fn two_computers(rows: &str) -> [Desk; 2] {
    let office = Desk::new();
    office.send(rows);
    let laptop = office.recovered("laptop");
    [office, laptop]
}

#[test]
fn every_command_builds_on_the_newest_book() {
    let pay_day = format!("pay-day --counterparty B {}", Desk::new().date(25));
    for command in [
        "watch --once open.csv",
        "send",
        "send open.csv",
        "send --add open.csv",
        "withdraw --counterparty B --number 3",
        "withdraw --counterparty B --number 9",
        &pay_day,
        "choose --drop-out-days 3",
        "recover",
    ] {
        for is_empty in [false, true] {
            let [office, laptop] = two_computers("1=500 2=70 3=9");
            let stale = if is_empty { office.another("empty") } else { office };
            laptop.export("laptop.csv", "2=60 3=9 4=1");
            laptop.run("send laptop.csv");
            stale.attempt(command);
            assert_eq!(["1", "2", "4"].map(|name| stale.offered(name)), [0, 60, 1], "{command}");
        }
    }
}

#[test]
fn a_list_for_a_partner_is_made_from_the_newest_book() {
    let [office, laptop] = two_computers("1=500 2=70");
    laptop.send("2=70");
    assert_eq!(office.run("list-for --counterparty B --out list.json")["invoices"], 1);
}

#[test]
fn a_script_that_sends_a_stale_export_whole_undoes_no_saved_book() {
    let [office, laptop] = two_computers("1=500 2=70");
    for (saved, stale) in
        [("1=500 2=70 3=1", "1=500 2=70"), ("1=400 2=70", "1=500 2=70 9=1"), ("2=70", "1=500 2=70 9=1")]
    {
        office.export("stale.csv", stale);
        laptop.send(saved);
        assert_eq!(office.error_of("send stale.csv"), "old_files");
        assert_eq!(office.error_of("watch --once stale.csv"), "old_files");
        assert_eq!(office.offer(), saved);
    }
    // The payment has bounced.
    office.send_as_stated("1=500 2=70");
    assert_eq!(office.offer(), "1=500 2=70");
}

/// The office's export from before the payment is copied, which gives it a new time. It has no printed date.
#[test]
fn a_copy_of_a_stale_export_brings_back_no_bill_that_was_paid() {
    let [office, laptop] = two_computers("1=500 2=70");
    let stale = office.read("open.csv");
    laptop.send("2=70");
    office.write("copy.csv", &stale);
    office.attempt("send copy.csv");
    assert_eq!(office.offer(), "");
    office.run("confirm --counterparty B --number 2");
    assert_eq!(office.offer(), "2=70");
}

#[test]
fn an_export_from_before_an_addition_does_not_undo_it() {
    let [office, laptop] = two_computers("1=500 2=70");
    office.export("stale.csv", "1=500 9=1");
    laptop.add("1=400 3=1");
    for desk in [&office, &office.another("new")] {
        assert_eq!(desk.error_of("send stale.csv"), "old_files");
    }
    assert_eq!(office.offer(), "1=400 2=70 3=1");
}

#[test]
fn one_new_file_does_not_let_watch_bring_back_a_paid_bill_from_an_old_one() {
    let [office, laptop] = two_computers("1=500");
    office.export("paid.csv", "1=500");
    laptop.send("2=70");
    office.export("new.csv", ">3=1");
    assert_eq!(office.error_of("watch --once paid.csv new.csv"), "old_files");
    assert_eq!(office.offered("1"), 0);
    office.export("unpaid.csv", "2=70");
    office.watch("unpaid.csv new.csv");
    assert_eq!(office.offer(), "2=70 >3=1");
}

#[test]
fn a_stale_folder_builds_on_the_newest_book_although_two_liars_hide_it() {
    let [office, laptop] = two_computers("1=100 2=150 3=5");
    office.withdraw("1");
    office.cooperative.faults().conduct[..2].fill(Liar(|mut response| {
        if let Response::Account(account) = &mut response {
            (account.sequence, account.book) = (1, None);
        }
        response
    }));
    laptop.withdraw("2");
    office.run("send");
    assert_eq!(office.offer(), "3=5");
}

#[test]
fn two_liars_cannot_make_up_a_newer_book() {
    let [office, _] = two_computers("1=100 2=150");
    office.cooperative.faults().conduct.fill(Liar(|_| Refusal::Busy.into()));
    office.cooperative.faults().conduct[..2].fill(Liar(|mut response| {
        if let Response::Account(account) = &mut response {
            account.sequence += 1;
        }
        response
    }));
    office.attempt("statement");
    office.cooperative.faults().conduct[2..].fill(Honest);
    office.withdraw("1");
    assert_eq!(office.offer(), "2=150");
}

#[test]
fn a_folder_from_a_backup_undoes_nothing() {
    let [office, _] = two_computers("1=100 2=150 3=5");
    office.restored_after(|| drop(office.withdraw("1")));
    office.withdraw("2");
    assert_eq!(office.offer(), "3=5");
}

#[test]
fn pay_days_choices_and_padding_hold_on_every_computer() {
    let [office, laptop] = two_computers("1=100 2=150");
    office.run("choose --book-stands-days 12");
    office.run("padding --at-least 64 --hide-partners");
    office.pay_in(15, "1");
    let shape = office.cooperative.newest_book("A").unwrap().shape;
    assert_eq!(shape.slots(), 128);

    let choices = laptop.run("choose --drop-out-days 9")["choices"].take();
    assert_eq!([&choices["stands_days"], &choices["days_before_paying"]], [12, 9]);
    laptop.send("1=90 2=150");
    assert!(heeds_its_pay_day(&office, "1") && office.days_left("2") <= Some(12));
    assert_eq!(office.cooperative.newest_book("A").unwrap().shape, shape);
}
