//! Withdrawals, pay days and due dates.

use crate::{
    desk::{Desk, held_back},
    rows::many,
};

/// The bill takes part, and has its last run a week or more before a pay day in 15 days.
pub fn heeds_its_pay_day(a: &Desk, name: &str) -> bool {
    a.days_left(name).is_some_and(|days| days <= 8)
}

#[test]
fn with_nothing_chosen_a_bill_drops_out_a_week_before_it_is_due_or_paid() {
    let a = Desk::new();
    a.learn("1 2 3 4");
    let rows = [("1", 3), ("2", 15), ("3", 60), ("4", 60)]
        .map(|(it, days)| format!("payable,B,{it},1.00,{}\n", a.date(days)));
    let export = format!("side,counterparty,number,amount,due\n{}", rows.concat());
    a.write("open.csv", &export);
    a.run("send open.csv");
    a.pay_in(10, "4");
    assert_eq!(["1", "2", "4"].map(|name| a.days_left(name)), [None, Some(8), Some(3)]);
    assert!((28..=30).contains(&a.days_left("3").unwrap()));

    a.run("choose --drop-out-days off");
    a.write("open.csv", &export);
    a.run("send open.csv");
    assert_eq!(a.offered("1"), 1);
}

#[test]
fn only_a_persons_undo_and_then_a_newer_file_bring_back_what_was_withdrawn_on_either_computer() {
    let a = Desk::new();
    let rows = "1=500 2=70 3=9 4=1";
    a.send(rows);
    a.recovered("laptop").withdraw("1");
    a.withdraw("2");
    // The ledger has not heard of the payments yet.
    assert_eq!(held_back(&a.watch_export(rows)[0]), ["1", "2"]);
    a.send(rows);
    a.run("send open.csv --as-stated");
    a.add("1=500");
    assert_eq!(a.offer(), "3=9 4=1");

    a.run("withdraw --undo --counterparty B --number 1");
    a.watch("open.csv");
    assert_eq!(a.offer(), "3=9 4=1");
    a.watch_export(rows);
    assert_eq!(a.offer(), "1=500 3=9 4=1");
}

#[test]
fn a_withdrawal_outlasts_a_whole_sending_that_lacks_its_invoice() {
    let a = Desk::new();
    a.send("1=1 2=2");
    a.withdraw("1");
    a.send("2=2");
    a.watch_export("1=1 2=2");
    assert_eq!(a.offer(), "2=2");
}

#[test]
fn a_disputed_invoice_stays_out_for_as_long_as_the_files_have_it() {
    let a = Desk::new();
    a.send("1=1 2=2");
    a.withdraw("1");
    for (sale, nights) in [20, 20, 45].into_iter().enumerate() {
        a.quiet_nights(nights);
        a.watch_export(&format!("1=1 2=2 >C/{sale}=3"));
        assert_eq!(a.bills(), "2=2");
    }
}

/// A person has sent no bill of that firm in between, or another.
#[test]
fn watch_in_a_new_folder_does_not_send_again_what_was_withdrawn() {
    for (count, between) in [(1, "C/kept=1"), (3000, "C/kept=1"), (3000, "new=1")] {
        let a = Desk::new();
        a.send(&format!("{} C/kept=1", many(count)));
        a.run("withdraw --counterparty B");
        let heir = a.recovered("new");
        heir.send(between);
        let last = count - 1;
        // A later date does not make it another bill.
        heir.recovered("newer").watch_export(&format!("{last}=5@{} new=1 C/kept=1", a.date(0)));
        // One that an export has lacked meanwhile waits for a person.
        let offer = if between == "new=1" { "new=1" } else { "C/kept=1 new=1" };
        assert_eq!(a.offer(), offer, "{count}, {between}");
    }
}

#[test]
fn old_withdrawals_keep_no_new_invoice_from_watch_and_last_until_a_person_lifts_them() {
    let a = Desk::new();
    a.send(&many(3000));
    a.run("withdraw --all");
    a.send("kept=1");
    let heir = a.recovered("new");
    assert!(held_back(&heir.watch_export("kept=1 new=2")[0]).is_empty());
    assert_eq!(a.offer(), "kept=1 new=2");
    a.quiet_nights(32);
    heir.watch_export("kept=1 newer=3");
    heir.run("withdraw --undo --counterparty B --number 8");
    heir.send_as_stated("7=5 8=5");
    assert_eq!(a.offer(), "8=5");
    heir.run("withdraw --undo --all");
    heir.send_as_stated("7=5 9=5");
    assert_eq!(a.offer(), "7=5 9=5");
}

#[test]
fn a_withdrawn_or_credited_einvoice_stays_out_however_long_it_was_away_and_under_a_new_key() {
    for has_a_new_key in [false, true] {
        let a = Desk::new();
        a.issue("disputed=1 credited=2 kept=3");
        a.credit("C1=2", Some("credited"));
        a.run("send inbox");
        a.withdraw("disputed");
        a.discard("disputed credited C1");
        for _ in 0..4 {
            a.run("send inbox");
            a.quiet_nights(25);
        }
        if has_a_new_key {
            a.replace_key();
        }
        a.issue("disputed=1 credited=2");
        assert_eq!(held_back(&a.run("send inbox")), ["credited", "disputed"]);
        assert_eq!(a.offer(), "kept=3");
    }
}

#[test]
fn an_old_withdrawal_outlasts_a_cut_in_the_quota() {
    let a = Desk::new();
    a.send(&many(1000));
    a.run("withdraw --all");
    a.send("kept=1");
    a.quiet_nights(32);
    a.send("kept=1");
    a.cooperative.set_quota("A", 32);
    a.withdraw("kept");
    a.cooperative.set_quota("A", 2000);
    a.send_as_stated(&many(1000));
    assert!(a.offer().is_empty());
}

#[test]
fn withdrawals_for_which_the_quota_had_no_room_last_until_an_undo_and_keep_no_later_invoice_out() {
    let a = Desk::new();
    a.send(&many(1000));
    a.cooperative.set_quota("A", 32);
    a.run("withdraw --all");
    for _ in 0..2 {
        a.quiet_nights(32);
        a.send(&format!("new=1@{}", a.date(0)));
        assert_eq!(a.offer(), "new=1");
    }
    a.cooperative.set_quota("A", 2000);
    assert_eq!(held_back(&a.send_as_stated(&many(1000))).len(), 1000);
    a.run("withdraw --undo --counterparty B --number 8");
    a.send_as_stated("7=5 8=5");
    assert_eq!(a.offer(), "8=5");
}

#[test]
fn a_withdrawn_bill_comes_back_with_its_pay_day() {
    let a = Desk::new();
    a.send("1=100");
    a.pay_in(15, "1");
    for desk in [a.clone(), a.another("new")] {
        a.withdraw("1");
        desk.run("withdraw --undo --counterparty B --number 1");
        desk.send("1=100");
        assert!(heeds_its_pay_day(&a, "1"));
    }
}

/// The files that lack it are the same computer's or another's, and there may be thousands like it.
#[test]
fn an_invoice_that_the_files_lacked_comes_back_with_its_pay_day() {
    for count in [2, 3000] {
        let a = Desk::new();
        a.send(&many(count));
        a.run(&format!("pay-day --counterparty B {}", a.date(15)));
        let laptop = a.another("laptop");
        let new = a.another("new");
        for (lacking, having) in [(&a, &a), (&laptop, &a), (&a, &laptop), (&a, &new)] {
            lacking.send("other=2");
            having.send_as_stated(&many(count));
            assert!(heeds_its_pay_day(&a, "1"));
        }
    }
}

#[test]
fn a_pay_day_that_was_moved_or_taken_back_does_not_come_back_from_another_computer() {
    let a = Desk::new();
    a.send("1=1 2=2 3=3");
    let laptop = a.another("laptop");
    for days in [25, 15] {
        a.pay_in(days, "1");
        laptop.run("recover");
    }
    laptop.withdraw("3");
    a.send("2=2");
    a.send_as_stated("1=1 2=2");
    assert!(heeds_its_pay_day(&a, "1"));
    a.run("pay-day --counterparty B --forget");
    laptop.send("2=2");
    laptop.send_as_stated("1=1 2=2");
    assert!(a.days_left("1") > Some(25));
}

#[test]
fn a_pay_day_survives_a_date_of_issue_that_is_added_corrected_or_left_out() {
    let a = Desk::new();
    a.send("1=1");
    a.pay_in(15, "1");
    let laptop = a.another("laptop");
    for issued in ["@2026-12-01", "@2026-12-02", "", "@2062-12-01", "@2026-12-03"] {
        for desk in [&a, &laptop] {
            desk.send(&format!("1=1{issued}"));
            assert!(heeds_its_pay_day(&a, "1"), "{issued}");
        }
    }
}

#[test]
fn moving_a_pay_day_that_has_passed_brings_back_no_bill_that_was_paid() {
    let a = Desk::new();
    a.send("1=1");
    a.pay_in(8, "1");
    a.quiet_nights(9);
    a.pay_in(20, "1");
    a.run("pay-day --counterparty B --forget");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_number_that_is_on_both_sides_is_changed_only_on_the_side_that_is_named() {
    let a = Desk::new();
    a.send("1=1 >1=2");
    let days = a.days_left(">1");
    for (command, count) in [(&*format!("pay-day {}", a.date(15)), "invoices"), ("withdraw", "withdrawn")] {
        let line = format!("{command} --counterparty b --number 1");
        assert_eq!(a.error_of(&line), "which_side");
        assert_eq!(a.run(&format!("{line} --side payable"))[count], 1);
    }
    assert_eq!((&*a.offer(), a.days_left(">1")), (">1=2", days));
}

#[test]
fn a_number_with_a_label_is_withdrawn_and_put_back_whether_or_not_it_was_sent() {
    for first in ["1=1", "1=1 41=5"] {
        let a = Desk::new();
        let withdraw = ["withdraw", "--counterparty", "B", "--number", "Rechnungsnummer 41"];
        a.send(first);
        a.type_in(&withdraw, true);
        a.send("1=1 41=5");
        assert_eq!(a.offer(), "1=1");
        assert!(a.type_in(&[&withdraw[..], &["--undo"]].concat(), true).is_success);
        a.send("1=1 41=5");
        assert_eq!(a.offer(), "1=1 41=5");
    }
}
