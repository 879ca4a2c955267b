//! Paid, credited and set-off bills that try to come back, though the firm follows the guide and says nothing false.
//!
//! `tools/promise_check/scenes/twice.py` plays them on real servers.

use crate::desk::{Desk, Fate};

#[test]
fn a_failed_sending_of_einvoices_does_not_undo_another_computers_later_one() {
    let office = Desk::new();
    office.issue("42=5");
    office.run("send inbox");
    office.issue("41=1000");
    office.killed("send inbox", Fate::Lost);
    let laptop = office.another("laptop");
    laptop.discard("41");
    laptop.issue("43=7");
    laptop.run("send inbox");
    office.withdraw("42");
    assert_eq!(office.offered("41"), 0, "known bug: a failed sending brings back a paid e-invoice");
}

#[test]
fn an_export_from_before_an_added_credit_note_does_not_override_it() {
    for command in ["watch --once open.csv", "send open.csv"] {
        let a = Desk::new();
        a.send("41=1000");
        a.credit("C1=1000", Some("41"));
        a.run("send --add inbox");
        a.attempt(command);
        assert_eq!(a.offered("41"), 0, "known bug: an older export overrides a credit note");
    }
}

#[test]
fn an_export_from_before_a_credit_note_does_not_outlast_its_file() {
    let a = Desk::new();
    a.send("41=1000 42=5");
    a.credit("C1=1000", Some("41"));
    a.run("send open.csv inbox");
    a.attempt("send open.csv");
    assert_eq!(a.offered("41"), 0, "known bug: an older export overrides a credit note");
}

#[test]
fn an_addition_does_not_undo_an_added_correction() {
    let a = Desk::new();
    a.send("41=1000");
    a.correct("41-K=100", Some("41"));
    a.run("send --add inbox");
    a.add("43=5");
    assert_eq!(a.offered("41"), 0, "known bug: an addition undoes a correction");
}

#[test]
fn a_paid_einvoice_stays_paid_when_a_new_one_takes_its_place() {
    let a = Desk::new();
    a.issue("41=1000 C/7=5");
    a.watch("inbox");
    a.withdraw("41");
    a.discard("41");
    a.watch("inbox");
    a.documents("42=1000", 380, Some("41"));
    a.watch("inbox");
    assert_eq!(a.bills(), "", "known bug: a paid e-invoice comes back under the number that replaces it");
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
    assert_eq!(a.bills(), "", "known bug: a withdrawal does not follow a reissue");
}

#[test]
fn an_einvoice_does_not_rise_while_its_export_is_away() {
    let a = Desk::new();
    a.issue("41=1000");
    a.export("inbox/open.csv", "41=400");
    a.watch("inbox");
    a.remove("inbox/open.csv");
    a.watch("inbox");
    assert!(a.offered("41") <= 400, "known bug: an e-invoice rises when its export goes");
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
    assert_eq!(a.bills(), "", "known bug: unbooked setoffs are forgotten when the export goes");
}

#[test]
fn a_bill_can_be_withdrawn_first_thing_under_a_new_key() {
    let a = Desk::new();
    a.send("41=1000");
    a.replace_key();
    a.attempt("withdraw --counterparty B --number 41");
    assert_eq!(a.offered("41"), 0, "known bug: a bill of the standing book cannot be withdrawn");
}

#[test]
fn a_failed_withdrawal_outlasts_a_new_key() {
    let a = Desk::new();
    a.send("41=1000");
    a.killed("withdraw --counterparty B --number 41", Fate::Lost);
    a.replace_key();
    a.send("41=1000");
    assert_eq!(a.offered("41"), 0, "known bug: a withdrawal is dropped under a new key");
}

#[test]
fn a_bill_can_be_withdrawn_before_its_export_is_sent() {
    let a = Desk::new();
    a.watch_export("42=5");
    a.export("open.csv", "41=1000 42=5");
    a.attempt("withdraw --counterparty B --number 41");
    a.watch("open.csv");
    assert_eq!(a.offered("41"), 0, "known bug: a bill that is not sent yet cannot be withdrawn");
}

#[test]
fn an_earlier_export_that_stays_in_the_folder_keeps_no_paid_bill_in() {
    let a = Desk::new();
    a.export("inbox/monday.csv", "41=1000 42=5");
    a.watch("inbox");
    a.export("inbox/tuesday.csv", "42=5");
    a.watch("inbox");
    assert_eq!(a.offered("41"), 0, "known bug: an earlier export in the folder still counts");
}
