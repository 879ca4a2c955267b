//! Paid, credited and set-off bills that try to come back, though the firm follows the guide and says nothing false.

use jiff::SignedDuration;

use crate::desk::Desk;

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
#[should_panic(expected = "known bug: a bill that is not sent yet cannot be withdrawn")]
fn a_bill_can_be_withdrawn_before_its_export_is_sent() {
    let a = Desk::new();
    a.watch_export("42=5");
    a.export("open.csv", "41=1000 42=5");
    a.attempt("withdraw --counterparty B --number 41");
    a.watch("open.csv");
    assert_eq!(a.offered("41"), 0, "known bug: a bill that is not sent yet cannot be withdrawn");
}

/// The two share no invoice, so they may as well be those of two ledgers.
#[test]
#[should_panic(expected = "known bug: an earlier export in the folder still counts")]
fn an_earlier_export_that_stays_in_the_folder_keeps_no_paid_bill_in() {
    let a = Desk::new();
    a.export("inbox/monday.csv", "41=1000");
    a.watch("inbox");
    a.cooperative.pass(SignedDuration::from_hours(24));
    a.export("inbox/tuesday.csv", "42=5");
    a.watch("inbox");
    assert_eq!(a.offered("41"), 0, "known bug: an earlier export in the folder still counts");
}

#[test]
#[should_panic(expected = "known bug: an export of a minute ago still counts")]
fn an_export_of_a_minute_ago_keeps_no_paid_bill_in() {
    let a = Desk::new();
    a.export("inbox/first.csv", "41=1000 42=5");
    a.export("inbox/second.csv", "42=5");
    a.watch("inbox");
    assert_eq!(a.offered("41"), 0, "known bug: an export of a minute ago still counts");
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
#[should_panic(expected = "known bug: a pay day does not follow a reissue")]
fn an_einvoice_that_was_paid_on_its_pay_day_stays_out_when_it_is_credited_and_issued_anew() {
    let a = Desk::new();
    a.issue("41=1000");
    a.watch("inbox");
    a.pay_in(1, "41");
    a.cooperative.pass(SignedDuration::from_hours(48));
    a.credit("C1=1000", Some("41"));
    a.issue("42=1000");
    a.watch("inbox");
    assert_eq!(a.bills(), "", "known bug: a pay day does not follow a reissue");
}
