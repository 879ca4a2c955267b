//! What one file or person has said of a bill outlasts what another says, and a new key.

use jiff::SignedDuration;

use crate::desk::{Desk, held_back};

impl Desk {
    /// Puts an e-invoice in the inbox under this name, which is due in so many days.
    pub fn issue_due(&self, name: &str, row: &str, days: i32) {
        self.learn(row);
        let today = self.date(0);
        let text = crate::rows::Row { issued: &today, ..crate::rows::Row::parse(row) }.as_einvoice(380, None);
        let due = format!("</IssueDate><DueDate>{}</DueDate>", self.date(days));
        self.write(&format!("inbox/{name}.xml"), &text.replace("</IssueDate>", &due));
    }
}

#[test]
fn a_bill_that_comes_and_is_paid_beside_a_bad_file_stays_out() {
    for is_shown_as_paid in [true, false] {
        let a = Desk::new();
        a.issue("C/7=5");
        a.watch("inbox");
        a.write("inbox/broken.xml", "<Invoice><ID>9");
        a.issue("41=1000");
        a.watch("inbox");
        if is_shown_as_paid {
            a.export("inbox/paid.csv", "41=0");
            a.watch("inbox");
            a.remove("inbox/paid.csv");
        } else {
            a.discard("41");
            a.watch("inbox");
            a.issue("41=1000");
        }
        a.discard("broken");
        a.watch("inbox");
        a.run("confirm --all");
        assert_eq!(a.offer(), "C/7=5");
    }
}

#[test]
fn an_exports_new_rows_are_added_once_a_bad_file_has_gone() {
    let a = Desk::new();
    a.write("inbox/broken.xml", "<Invoice><ID>9");
    a.export("inbox/open.csv", "41=1000");
    a.watch("inbox");
    assert_eq!(a.offer(), "");
    a.discard("broken");
    a.watch("inbox");
    a.run("confirm --all");
    assert_eq!(a.offer(), "41=1000");
}

#[test]
fn an_undo_does_not_reopen_a_bill_that_is_paid_after_it() {
    for was_closed in [false, true] {
        let a = Desk::new();
        a.issue("41=1000 C/7=5");
        a.run("send inbox");
        if was_closed {
            a.add("41=0")
        } else {
            a.withdraw("41")
        };
        a.run("withdraw --undo --counterparty B --number 41");
        a.add("41=0");
        a.run("send inbox");
        assert_eq!(a.offer(), "C/7=5");
    }
}

#[test]
fn a_pay_day_does_not_hide_that_its_bill_has_left_the_ledger() {
    let a = Desk::new();
    a.send("41=1000 C/7=5");
    a.pay_in(1, "41");
    a.send("C/7=5");
    a.quiet_nights(10);
    a.issue("41=1000");
    a.run("send open.csv inbox");
    assert_eq!(a.offer(), "C/7=5");
}

#[test]
fn a_second_copy_with_a_later_due_date_brings_back_no_bill() {
    let a = Desk::new();
    a.issue_due("41", "41=1000", 5);
    a.watch("inbox");
    a.quiet_nights(5);
    a.issue_due("41", "41=1000", 14);
    a.watch("inbox");
    assert_eq!(a.offer(), "");
    a.run("send inbox");
    assert_eq!(a.offer(), "41=1000");
}

#[test]
fn an_export_without_due_dates_hides_none() {
    let a = Desk::new();
    a.issue_due("41", "41=1000", 1);
    a.export("inbox/open.csv", "41=1000");
    a.run("send inbox");
    assert_eq!(a.offer(), "");
    a.send("41=1000");
    assert_eq!(a.offer(), "");
}

#[test]
fn watch_offers_an_einvoice_that_came_early_once_its_day_has_come() {
    let a = Desk::new();
    a.issue(&format!("41=1000@{}", a.date(3)));
    a.watch("inbox");
    assert_eq!(a.offer(), "");
    a.quiet_nights(3);
    a.issue("C/7=5");
    a.watch("inbox");
    assert_eq!(a.offer(), "41=1000 C/7=5");
}

#[test]
fn an_export_with_a_bad_row_still_shows_its_credits_and_payments() {
    let a = Desk::new();
    a.watch_export("41=1000 C/7=50 >8=5");
    let rows = "41=1000 G1=-1000 C/7=20 >8=5 >9=1";
    a.watch_export(&format!("{rows} C/9=five"));
    assert_eq!(a.offer(), ">8=5");
    a.watch_export(rows);
    assert_eq!(a.offer(), ">8=5 >9=1 C/7=20");
}

#[test]
fn a_credit_note_counts_beside_an_export_that_is_refused() {
    for command in ["watch --once", "send"] {
        let a = Desk::new();
        a.export("old.csv", "C/7=5");
        a.send("41=1000 C/7=5");
        a.credit("G1=1000", Some("41"));
        assert_eq!(a.error_of(&format!("{command} old.csv inbox")), "old_files");
        assert_eq!(a.offer(), "C/7=5");
    }
}

#[test]
fn a_sending_without_the_bills_forgets_no_payment() {
    for sendings in [["41=400 42=5", "", ""], ["", "", "42=5"], ["", "41=400 42=5", ""]] {
        let a = Desk::new();
        for bills in ["41=1000 42=5"].into_iter().chain(sendings).chain(["41=1000 42=5"]) {
            a.export("bills.csv", bills);
            a.export("sales.csv", ">7=5");
            a.run(if bills.is_empty() { "send sales.csv" } else { "send bills.csv sales.csv" });
        }
        a.run("confirm --counterparty B --number 42");
        assert_eq!(a.bills(), "42=5", "{sendings:?}");
    }
}

#[test]
fn a_new_key_forgets_no_payment() {
    for before in ["42=400 >7=5", "41=1000 42=1000 >7=5"] {
        let a = Desk::new();
        a.send("41=1000 42=1000 >7=5");
        a.send(before);
        a.replace_key();
        a.run("recover");
        a.send("42=400 >7=5");
        assert_eq!(a.bills(), "42=400");
        assert_eq!(held_back(&a.send("41=1000 42=1000 >7=5")), ["41", "42"]);
    }
}

#[test]
fn an_einvoice_that_goes_as_the_key_is_replaced_counts_as_paid() {
    let a = Desk::new();
    a.issue("41=1000 42=5");
    a.run("send inbox");
    a.replace_key();
    a.discard("41");
    a.run("send inbox");
    a.issue("41=1000");
    a.run("send inbox");
    assert_eq!(a.offer(), "42=5");
}

#[test]
fn a_clock_that_was_ahead_voids_no_later_pay_day() {
    let a = Desk::new();
    a.cooperative.pass(SignedDuration::from_hours(31 * 24));
    a.send("41=1000");
    a.cooperative.pass(SignedDuration::from_hours(-31 * 24));
    a.pay_in(1, "41");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_mark_for_an_unsent_bill_holds_although_a_sale_has_its_number() {
    for is_withdrawn in [true, false] {
        let a = Desk::new();
        a.send(">1=50");
        if is_withdrawn {
            a.withdraw("1")
        } else {
            a.pay_in(1, "1")
        };
        a.send(">1=50 1=1000");
        assert_eq!(a.bills(), "");
    }
}

#[test]
fn marks_follow_their_bills_when_a_contacts_id_is_corrected() {
    let a = Desk::new();
    a.send("1=100 2=200 3=300 4=400");
    a.withdraw("1");
    a.pay_in(2, "2");
    a.withdraw("4");
    a.send("C/1=100 C/2=200 C/3=300 4=400 C/4=400");
    assert_eq!(a.offer(), "C/3=300 C/4=400");
}

#[test]
fn deleting_an_old_statement_repeats_no_setoff() {
    let a = Desk::with(crate::desk::short_memory());
    a.send("41=1000 >7=300");
    a.night("41=300 >7=300");
    a.run("status");
    a.quiet_nights(8);
    std::fs::remove_file(a.folder().join("statements/1.statement")).unwrap();
    for run in a.run("status")["statements"].as_array().unwrap() {
        assert_eq!(a.run(&format!("statement --run {run}"))["payables"]["setoff_cents"], 0);
    }
}

#[test]
fn a_bill_that_is_due_tomorrow_drops_out_whatever_the_clock_says() {
    let a = Desk::new();
    a.issue_due("41", "41=1000", 1);
    a.cooperative.pass(SignedDuration::from_hours(31 * 24));
    a.cooperative.faults().firms_clock_is_ahead_by = SignedDuration::from_hours(31 * 24);
    a.export("inbox/open.csv", ">7=5");
    a.run("send inbox");
    a.cooperative.pass(SignedDuration::from_hours(-31 * 24));
    assert_eq!((&*a.offer(), a.days_left(">7")), (">7=5", Some(30)));
}

#[test]
fn marks_follow_their_bills_although_a_sending_had_them_under_neither_id() {
    let a = Desk::new();
    a.send("1=100 >7=5");
    a.withdraw("1");
    a.send(">7=5");
    a.send("C/1=100 >7=5");
    assert_eq!(a.offer(), ">7=5");
}

#[test]
fn a_withdrawal_holds_under_an_id_that_a_contact_redirects() {
    for was_sent in [false, true] {
        let a = Desk::new();
        a.send(if was_sent { "41=100 >C/7=5" } else { ">C/7=5" });
        a.run("contact B C");
        a.attempt("withdraw --counterparty B --number 41");
        assert_eq!(a.offer(), ">C/7=5");
        a.send("41=100 >C/7=5");
        assert_eq!(a.offer(), ">C/7=5");
    }
}

#[test]
fn a_bill_drops_out_before_the_due_dates_of_both_its_export_and_its_einvoice() {
    for (issued_as, exported_as) in [(3, 40), (-20, 3)] {
        let a = Desk::new();
        a.issue_due("41", "41=1000", issued_as);
        a.write(
            "open.csv",
            &format!("side,counterparty,number,amount,due\npayable,B,41,1000,{}", a.date(exported_as)),
        );
        a.run("send inbox open.csv");
        assert_eq!(a.offer(), "");
    }
}

#[test]
fn exports_keep_their_order_when_the_clock_is_corrected() {
    let a = Desk::new();
    a.cooperative.faults().firms_clock_is_ahead_by = SignedDuration::from_hours(40);
    for (name, rows) in [("inbox/monday.csv", "41=1000 42=5"), ("inbox/tuesday.csv", "42=5")] {
        a.export(name, rows);
        a.cooperative.pass(SignedDuration::from_hours(24));
    }
    a.run("send inbox");
    assert_eq!(a.offer(), "42=5");
}
