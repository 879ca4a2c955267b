//! A file that is older than what the firm has said since brings nothing back.

use crate::desk::{Desk, Fate};

#[test]
fn watch_takes_no_news_from_a_file_that_has_not_changed() {
    let a = Desk::new();
    a.export("bills.csv", "1=100 2=200");
    a.export("sales.csv", ">7=7");
    a.watch("bills.csv sales.csv");
    a.send("2=50 >7=7");
    a.export("sales.csv", ">7=7 >8=8");
    let told = a.watch("bills.csv sales.csv");
    assert!(a.offered("1") == 0 && a.offered("2") <= 50);
    assert!(told.iter().any(|event| event.to_string().contains("bills.csv")), "the firm must be told");

    a.export("bills.csv", "1=100 2=200");
    a.watch("bills.csv sales.csv");
    assert_eq!(a.offer(), ">7=7 >8=8", "it may be a copy");
    a.run("send bills.csv sales.csv --as-stated");
    assert_eq!(a.offer(), "1=100 2=200 >7=7 >8=8");
}

#[test]
fn each_export_counts_from_its_own_date() {
    let a = Desk::new();
    a.export("bills.csv", "1=100");
    a.export("sales.csv", ">7=7");
    a.watch("bills.csv sales.csv");
    let days = a.days_left("1").unwrap();
    a.quiet_nights(5);
    a.export("sales.csv", ">7=7 >8=8");
    a.watch("bills.csv sales.csv");
    assert_eq!(["1", ">7", ">8"].map(|name| a.days_left(name)), [days - 5, days, days].map(Some));
}

#[test]
fn an_export_that_watch_reads_late_undoes_no_later_sending() {
    let a = Desk::new();
    a.export("bills.csv", "1=100 2=200 3=30");
    a.send("2=50 3=300");
    assert_eq!(a.error_of("watch --once bills.csv"), "old_files");
    assert_eq!(a.offer(), "2=50 3=300");
}

#[test]
fn an_export_that_is_dated_ahead_or_over_a_month_old_is_refused() {
    let a = Desk::new();
    a.export("open.csv", "1=100");
    for days in [-2, 33] {
        a.cooperative.pass(jiff::SignedDuration::from_hours(24 * days));
        assert_eq!(a.error_of("send open.csv"), "old_files");
    }
    a.run("send open.csv --as-stated");
    assert_eq!(a.offer(), "1=100");
}

/// The bill may have been paid when its file was first read, and that file may come under another path.
#[test]
fn an_old_file_brings_back_no_invoice_that_another_once_showed_as_paid() {
    for (first, files) in
        [("2=2", "old.csv new.csv"), ("1=0 2=2", "old.csv new.csv"), ("2=2", "./old.csv ./new.csv")]
    {
        let a = Desk::new();
        a.export("old.csv", "1=1");
        for rows in [first, "1=0 2=2"] {
            a.export("new.csv", rows);
            a.watch("old.csv new.csv");
        }
        a.export("new.csv", "2=2 3=3");
        a.watch(files);
        assert_eq!(a.offer(), "2=2 3=3", "{first}, {files}");
    }
}

#[test]
fn an_old_file_does_not_hide_that_a_new_one_has_the_same_invoice() {
    let a = Desk::new();
    a.export("old.csv", "1=1");
    a.export("new.csv", "1=1");
    a.watch("old.csv new.csv");
    a.quiet_nights(31);
    a.export("new.csv", "1=1 2=2");
    a.watch("old.csv new.csv");
    assert_eq!(a.offer(), "1=1 2=2");
}

#[test]
fn an_older_export_does_not_make_good_a_sending_that_was_cut_short() {
    for was_watched in [true, false] {
        let a = Desk::new();
        a.export("bills.csv", "1=1 2=2");
        if was_watched {
            a.watch("bills.csv");
        }
        a.export("open.csv", "2=2");
        a.killed("send open.csv", Fate::Lost);
        a.export("sales.csv", ">7=7");
        a.watch("bills.csv sales.csv");
        assert!(a.offered("1") == 0 || a.run("status")["has_unsaved_changes"] == true);
        a.run("send");
        assert_eq!(a.offered("1"), 0);
    }
}

/// Plays `case` for a firm whose inbox has the e-invoice 1. One more export must not bring that back.
#[track_caller]
fn stays_away_after(case: impl FnOnce(&Desk)) -> Desk {
    let a = Desk::new();
    a.issue("1=100");
    a.export("open.csv", "2=2");
    case(&a);
    a.export("open.csv", "3=3");
    a.watch(BOTH);
    assert_eq!(a.offer(), "3=3");
    a
}

const BOTH: &str = "inbox open.csv";

/// Its absence counts as a payment.
#[test]
fn an_einvoice_that_was_only_away_comes_back_by_a_persons_word() {
    let a = stays_away_after(|a| {
        a.watch(BOTH);
        a.watch("open.csv");
    });
    a.run("withdraw --undo --counterparty B --number 1");
    a.export("open.csv", "3=3");
    a.run(&format!("send {BOTH}"));
    assert_eq!(a.offer(), "1=100 3=3");
}

#[test]
fn a_file_that_was_away_brings_back_no_invoice_that_was_paid_before() {
    stays_away_after(|a| {
        a.export("open.csv", "1=0 2=2");
        a.watch(BOTH);
        a.watch_export("2=2");
    });
}

#[test]
fn a_file_that_was_away_brings_back_no_invoice_that_was_paid_meanwhile() {
    stays_away_after(|a| {
        a.watch(BOTH);
        a.watch("open.csv");
        a.watch_export("1=0 2=2");
    });
}

#[test]
fn a_file_that_was_away_brings_back_no_invoice_that_a_person_left_out_meanwhile() {
    stays_away_after(|a| {
        a.watch(BOTH);
        a.watch("open.csv");
        a.run("send open.csv");
    });
}

#[test]
fn a_file_that_was_away_does_not_outlast_the_book() {
    for nights in [31, 62] {
        stays_away_after(|a| {
            a.watch(BOTH);
            a.watch("open.csv");
            a.quiet_nights(nights);
            a.watch_export("2=2");
        });
    }
}

#[test]
fn a_rival_that_has_gone_brings_no_paid_invoice_back() {
    stays_away_after(|a| {
        a.watch(BOTH);
        a.run("send open.csv");
        a.write("inbox/again.xml", &a.read("inbox/1.xml").replace("100.00", "105.00"));
        a.watch(BOTH);
        a.discard("again");
    });
}

#[test]
fn a_credit_note_that_has_gone_brings_no_invoice_back() {
    stays_away_after(|a| {
        a.discard("1");
        a.export("inbox/week.csv", "1=100");
        a.credit("C=100", Some("1"));
        a.watch(BOTH);
        a.discard("C");
    });
}

#[test]
fn a_payment_counts_although_its_export_has_an_error() {
    for was_listed in [false, true] {
        stays_away_after(|a| {
            if was_listed {
                a.watch(BOTH);
            }
            a.export("open.csv", "1=0 2=abc");
            a.watch(BOTH);
        });
    }
}

#[test]
fn an_old_file_is_no_news_when_its_side_is_no_longer_given() {
    stays_away_after(|a| {
        a.export("open.csv", "1=0 2=2");
        a.watch("--payables inbox open.csv");
    });
}

#[test]
fn an_einvoice_that_is_in_the_export_too_takes_the_lower_amount_and_leaves_with_it() {
    stays_away_after(|a| {
        a.export("open.csv", "1=100 2=2");
        a.watch(BOTH);
        assert_eq!(a.offer(), "1=100 2=2");
        a.export("open.csv", "1=40 2=2");
        a.watch(BOTH);
        assert_eq!(a.offer(), "1=40 2=2");
    });
}
