//! Paid, credited and set-off bills that try to come back, though the firm follows the guide and says nothing false.

use jiff::SignedDuration;

use crate::desk::{Desk, Fate};

#[test]
fn an_export_from_before_a_credit_note_does_not_outlast_its_file() {
    let a = Desk::new();
    a.send("41=1000 42=5");
    a.credit("C1=1000", Some("41"));
    a.run("send open.csv inbox");
    a.attempt("send open.csv");
    assert_eq!(a.offered("41"), 0);
}

#[test]
fn an_addition_does_not_undo_an_added_correction() {
    let a = Desk::new();
    a.send("41=1000");
    a.correct("41-K=100", Some("41"));
    a.run("send --add inbox");
    a.add("43=5");
    assert_eq!(a.offered("41"), 0);
}

#[test]
fn a_withdrawn_einvoice_stays_out_when_it_is_credited_and_issued_anew() {
    let a = Desk::new();
    a.issue("41=1000");
    a.watch("inbox");
    a.withdraw("41");
    a.credit("C1=1000", Some("41"));
    a.issue("42=1000");
    a.watch("inbox");
    assert_eq!(a.bills(), "");
    a.run("withdraw --undo --counterparty B --number 41");
    a.run("send inbox");
    a.run("confirm --all");
    assert_eq!(a.bills(), "");
    a.run("confirm --counterparty B --number 42 --open 1000");
    assert_eq!(a.bills(), "42=1000");
}

#[test]
fn a_setoff_bounds_its_account_while_the_export_is_away() {
    let a = Desk::new().with_a_sale();
    a.send("41=300");
    a.night("41=300");
    a.issue("42=300");
    a.export("inbox/open.csv", "42=300");
    a.watch("inbox");
    a.remove("inbox/open.csv");
    a.watch("inbox");
    assert_eq!(a.bills(), "");
}

#[test]
fn a_bill_can_be_withdrawn_before_its_export_is_sent() {
    let a = Desk::new();
    a.watch_export("42=5");
    a.export("open.csv", "41=1000 42=5");
    assert_eq!(a.error_of("withdraw --counterparty B --number 41"), "no_such_invoice", "it may be mistyped");
    a.watch("open.csv");
    assert_eq!(a.offered("41"), 0);
    a.run("withdraw --undo --counterparty B --number 41");
    a.watch_export("41=1000 42=5");
    assert_eq!(a.offer(), "41=1000 42=5");
}

/// The two share no invoice, so they may as well be those of two ledgers.
#[test]
fn an_earlier_export_that_stays_in_the_folder_keeps_no_paid_bill_in() {
    let a = Desk::new();
    a.export("inbox/monday.csv", "41=1000");
    a.watch("inbox");
    a.cooperative.pass(SignedDuration::from_hours(24));
    a.export("inbox/tuesday.csv", "42=5");
    a.watch("inbox");
    assert_eq!(a.offered("41"), 0);
}

#[test]
fn an_export_of_a_minute_ago_keeps_no_paid_bill_in() {
    let a = Desk::new();
    a.export("inbox/first.csv", "41=1000 42=5");
    a.export("inbox/second.csv", "42=5");
    a.watch("inbox");
    assert_eq!(a.offered("41"), 0);
}

#[test]
fn an_export_that_is_left_out_keeps_its_payments_on_account() {
    let a = Desk::new();
    a.export("inbox/all.csv", "41=1000 P1=-1000");
    a.cooperative.pass(SignedDuration::from_hours(1));
    a.export("inbox/invoices.csv", "41=1000");
    a.run("send inbox");
    assert_eq!(a.offered("41"), 0);
}

#[test]
fn an_export_does_not_follow_einvoices_that_lack_its_bill() {
    let a = Desk::new();
    a.send("41=1000 42=5");
    a.issue("42=5");
    a.run("send inbox");
    a.attempt("send open.csv");
    assert_eq!(a.offered("41"), 0);
}

#[test]
fn a_setoff_on_an_einvoice_bounds_a_row_that_is_added() {
    let a = Desk::new().with_a_sale();
    a.issue("41=300 C/7=5");
    a.run("send inbox");
    a.night("41=300");
    a.discard("41");
    a.run("send inbox");
    a.add("RE-41=300");
    assert_eq!(a.bills(), "");
}

#[test]
fn an_einvoice_that_was_paid_on_its_pay_day_stays_out_when_it_is_credited_and_issued_anew() {
    let a = Desk::new();
    a.issue("41=1000");
    a.watch("inbox");
    a.pay_in(1, "41");
    a.cooperative.pass(SignedDuration::from_hours(48));
    a.credit("C1=1000", Some("41"));
    a.issue("42=1000");
    a.watch("inbox");
    assert_eq!(a.bills(), "");
}

/// Whether or not the old export was ever sent, and whatever else has happened in it.
#[test]
fn a_copy_of_an_old_export_undoes_no_payment() {
    for paid in ["C/7=5", "41=400 C/7=5", "41=1000 P1=-600 C/7=5"] {
        let a = Desk::new();
        a.watch_export("41=1000");
        a.watch_export(paid);
        for _ in 0..2 {
            assert_eq!(a.watch_export("41=1000 C/7=5")[0]["held_back"][0]["code"], "does_not_add_up");
            assert_eq!(a.offer(), "C/7=5", "{paid}");
        }
        // The payment has bounced.
        a.run("send open.csv --as-stated");
        a.watch_export("41=1000 C/7=5");
        assert_eq!(a.offer(), "41=1000 C/7=5");
    }
}

#[test]
fn an_amount_rises_by_a_persons_word_and_a_side_that_was_away_returns() {
    let a = Desk::new();
    a.export("inbox/bills.csv", "41=100");
    a.export("inbox/sales.csv", ">7=5");
    a.watch("inbox");
    a.remove("inbox/sales.csv");
    a.watch("inbox");
    a.export("inbox/bills.csv", "41=1000");
    a.export("inbox/sales.csv", ">7=5");
    a.watch("inbox");
    assert_eq!(a.offer(), ">7=5");
    a.run("confirm --all");
    assert_eq!(a.offer(), "41=1000 >7=5");
}

#[test]
fn the_credits_of_an_export_that_is_left_out_end_when_they_are_allocated() {
    for (was_sent, credit_left, offer) in [(true, "", "42=5"), (false, "", "42=5"), (true, "P1=-5", "")] {
        let a = Desk::new();
        a.export("inbox/old.csv", "41=1000 42=5 P1=-1000");
        if was_sent {
            a.watch("inbox");
        }
        a.cooperative.pass(SignedDuration::from_hours(24));
        a.export("inbox/new.csv", &format!("42=5 {credit_left}"));
        assert!(a.text("watch --once inbox").contains("old.csv, since a newer export"));
        assert_eq!(a.offer(), offer);
        assert!(!a.text("status").contains("refund"));
    }
}

#[test]
fn a_retry_is_a_new_book_although_nothing_has_changed() {
    let a = Desk::new();
    a.export("open.csv", "41=1000");
    a.killed("send open.csv", Fate::Lost);
    a.killed("send", Fate::Lost);
    a.killed("send", Fate::Lost);
    assert_eq!(std::fs::read_dir(a.folder().join("books")).unwrap().count(), 3);
}

/// The firm was free to pay it once it had dropped out. A credit note from before then says that it did not.
#[test]
fn an_einvoice_that_had_dropped_out_stays_out_when_it_is_issued_anew() {
    for (nights, bills) in [(31, ""), (29, "42=1000")] {
        let a = Desk::new();
        a.issue("41=1000");
        a.watch("inbox");
        a.quiet_nights(20);
        a.run("send");
        a.quiet_nights(nights - 20);
        a.credit("C1=1000", Some("41"));
        a.issue("42=1000");
        for rows in ["C/7=5", "C/8=5"] {
            a.issue(rows);
            a.watch("inbox");
            assert_eq!(a.bills(), bills, "{nights}");
            a.quiet_nights(3);
        }
    }
}

/// A folder that is copied gives all its files one time.
#[test]
fn of_two_exports_with_one_time_only_what_both_have_counts() {
    let a = Desk::new();
    let exports =
        [("inbox/first.csv", "41=1000 42=5"), ("inbox/second.csv", "42=5 43=7"), ("inbox/other.csv", "9=9")];
    exports.iter().for_each(|(name, rows)| a.export(name, rows));
    let time = a.path("inbox/other.csv").metadata().unwrap().modified().unwrap();
    for (name, _) in exports {
        std::fs::File::options().write(true).open(a.path(name)).unwrap().set_modified(time).unwrap();
    }
    assert!(a.text("watch --once inbox").contains("Left out: some invoices of"));
    assert_eq!(a.offer(), "42=5 9=9");
    a.remove("inbox/first.csv");
    a.export("inbox/second.csv", "42=5 43=7");
    a.watch("inbox");
    assert_eq!(a.offer(), "42=5 43=7 9=9");
}

/// The bill was paid after Monday's export, and no later one has been sent.
#[test]
fn a_copy_of_an_undated_export_renews_nothing() {
    let a = Desk::new();
    a.watch_export("41=1000");
    a.quiet_nights(20);
    let days_left = a.days_left("41");
    a.write("copy.csv", &a.read("open.csv"));
    a.watch("copy.csv");
    assert_eq!(a.days_left("41"), days_left);
}

#[test]
fn a_bill_that_has_left_the_ledger_does_not_return_as_an_einvoice() {
    let a = Desk::new().with_a_sale();
    a.send("1=100 2=1");
    a.send("2=1");
    a.issue("1=100");
    a.run("send open.csv inbox");
    assert_eq!(a.offer(), "2=1");
    a.run("withdraw --undo --counterparty B --number 1");
    a.run("send open.csv inbox");
    assert_eq!(a.offer(), "1=100 2=1");
}

#[test]
fn an_advance_that_goes_to_a_new_bill_costs_the_older_ones_one_confirmation() {
    let a = Desk::new();
    a.send("1=100 A1=-40");
    a.quiet_nights(3);
    a.send(&format!("1=100 2=60@{}", a.date(-1)));
    assert_eq!(a.offer(), "2=60");
    a.run("confirm --all");
    assert_eq!(a.offer(), "1=100 2=60");
}

/// Bill 2 came and was paid between two sendings. Then an export from that time is copied.
#[test]
fn a_copy_of_an_export_that_was_never_sent_is_asked_about_if_it_ends_before_the_last() {
    let a = Desk::new();
    let [first, second, third] = [-9, -6, -3].map(|days| a.date(days));
    a.watch_export(&format!("1=10@{first} 3=30@{third}"));
    a.watch_export(&format!("1=10@{first} 2=20@{second}"));
    assert_eq!((&*a.offer(), &*crate::doubts::questions(&a)), ("1=10", "2:does_not_add_up"));
    a.watch_export(&format!("1=10@{first} 2=20@{second} 4=40@{}", a.date(0)));
    assert_eq!(a.offer(), "1=10 2=20 4=40");
}

/// The bill is paid after that export, and no later one is made.
#[test]
#[should_panic(
    expected = "known bug: a copy of the newest export passes for a new one if that was never sent"
)]
fn a_copy_of_an_export_that_was_never_sent_counts_from_when_that_was_written() {
    let a = Desk::new();
    a.export("open.csv", "41=1000");
    a.quiet_nights(31);
    a.write("copy.csv", &a.read("open.csv"));
    a.watch("copy.csv");
    assert_eq!(
        a.offer(),
        "",
        "known bug: a copy of the newest export passes for a new one if that was never sent"
    );
}

#[test]
fn a_copy_beside_an_export_that_was_never_sent_counts_from_when_that_was_written() {
    for (days, offer) in [(20, "41=1000"), (31, "")] {
        let a = Desk::new();
        a.export("inbox/open.csv", "41=1000");
        a.quiet_nights(days);
        for copy in ["inbox/copy.csv", "inbox/another.csv"] {
            a.write(copy, &a.read("inbox/open.csv"));
            a.watch("inbox");
            assert_eq!(a.offer(), offer, "{days} {copy}");
        }
        a.quiet_nights(11);
        assert_eq!(a.offer(), "", "{days}");
        a.run("confirm --all");
        assert_eq!(a.offer(), "41=1000");
    }
}

#[test]
fn a_new_bill_does_not_explain_a_credit_whose_file_is_missing() {
    let a = Desk::new();
    a.export("open.csv", "1=100");
    a.export("credits.csv", "P1=-100");
    a.run("send open.csv credits.csv");
    a.quiet_nights(3);
    a.send(&format!("1=100 2=60@{}", a.date(-1)));
    assert_eq!(a.offer(), "2=60");
}

#[test]
fn a_list_that_loses_a_credit_while_its_side_is_away_or_with_a_new_key_waits() {
    for (back, offer) in [
        ("1=1000 2=300", ""),
        ("1=1000 2=200", ""),
        ("1=1000 2=300 P1=-200", "1=1000"),
        ("1=800 2=300", "1=800 2=300"),
        ("1=1000", "1=1000"),
    ] {
        for has_a_new_key in [false, true] {
            let a = Desk::new();
            a.export("bills.csv", "1=1000 2=300 P1=-200");
            a.export("sales.csv", ">9=5");
            a.run("send bills.csv sales.csv");
            if has_a_new_key {
                a.replace_key();
                a.run("recover");
                a.export("sales.csv", ">9=5");
            } else {
                a.run("send sales.csv");
                a.run("send sales.csv");
            }
            a.export("bills.csv", back);
            a.run("send bills.csv sales.csv");
            assert_eq!(a.offer().replace(">9=5", "").trim(), offer, "{back} {has_a_new_key}");
        }
    }
}

#[test]
fn a_credit_whose_side_is_away_is_not_explained_by_the_bills_that_went_with_it() {
    let a = Desk::new();
    a.issue("5=200");
    a.export("bills.csv", "1=1000 P1=-200");
    a.export("sales.csv", ">9=5");
    a.run("send bills.csv sales.csv inbox");
    a.run("send sales.csv inbox");
    a.add("1=1000");
    assert_eq!(a.offer(), ">9=5");
}
