//! An option is obeyed or refused, `check` says what `send` would, and a command that only looks changes nothing.

use gridlock_protocol::Limits;
use serde_json::json;

use crate::desk::{Desk, held_back};

#[test]
fn an_option_for_files_is_refused_without_them() {
    let a = Desk::new();
    a.send("1=1");
    for option in ["--booked-through 0", "--as-stated", "--add", "--despite-errors"] {
        assert_eq!(a.error_of(&format!("send {option}")), "no_invoices");
    }
    assert_eq!(a.error_of("invite --currency USD"), "bad_setting");
}

#[test]
fn a_row_that_says_less_than_the_option_is_named_and_the_files_still_count() {
    let a = Desk::new().with_a_sale();
    a.send("1=100 2=2");
    a.night("1=30");
    a.write("open.csv", "side,counterparty,number,amount\npayable,B,1,70\npayable,,Gridlock run 0,0.00\n");
    let report = a.attempt("send open.csv --booked-through 1").pop().unwrap();
    assert!(report["error"]["message"].as_str().unwrap().contains("`Gridlock run 0`"));
    assert_eq!(a.bills(), "");
}

#[test]
fn a_firm_whose_invoices_were_all_set_off_can_say_that_it_has_booked_them() {
    let a = Desk::new();
    a.send("1=30 >2=30");
    a.night("1=30 >2=30");
    a.export("open.csv", "");
    assert_eq!(a.error_of("send open.csv"), "no_invoices");
    assert_eq!(a.send_booked(1, "")["to_book"], json!([]));
}

#[test]
fn check_refuses_what_send_refuses_and_saves_nothing() {
    let a = Desk::with(Limits { usual_slots_a_side: 4, ..Limits::default() });
    a.cooperative.set_quota("A", 60);
    a.export("old.csv", "1=1");
    a.export("empty.csv", "");
    a.send("1=1");
    a.export("large.csv", &String::from_iter((1..200).map(|number| format!("{number}=1 "))));
    for (files, code) in [
        ("old.csv", "old_files"),
        ("empty.csv", "no_invoices"),
        ("open.csv --booked-through 9", "not_published"),
    ] {
        let receipts = a.run("receipts");
        assert_eq!(a.error_of(&format!("check {files}")), code);
        assert_eq!((a.run("receipts"), &a.run("status")["is_saved"]), (receipts, &json!(true)));
        assert_eq!(a.error_of(&format!("send {files}")), code);
    }
    assert_eq!(a.run("check large.csv")["is_over_quota"], true);
}

#[test]
fn check_names_what_send_holds_back_and_what_it_will_ask() {
    let a = Desk::new();
    a.send("1=100 2=2 >3=100");
    a.withdraw("2");
    assert_eq!(held_back(&a.run("check open.csv")), ["2"]);
    a.night("1=30 >3=30");
    a.export("open.csv", "1=50 2=2 >3=100");
    assert_eq!(a.run("check open.csv")["say_what_is_booked"], 1);
    let [checked, sent] = ["check", "send"].map(|it| a.run(&format!("{it} open.csv --booked-through 0")));
    assert_eq!((held_back(&checked), &checked["held_back"]), (vec!["1", "2"], &sent["held_back"]));
}

#[test]
fn looking_at_the_padding_leaves_it() {
    let a = Desk::new();
    let chosen = a.run("padding --at-least 20 --hide-partners");
    assert_eq!(a.run("padding"), chosen);
    assert_eq!(a.run("padding --at-least 0"), json!({"min_slots_a_side": 0, "hide_partners": false}));
}

#[test]
fn a_pay_day_with_a_mistyped_year_is_pointed_out() {
    let a = Desk::new();
    a.send("1=1");
    let told = |days| a.text(&format!("pay-day --counterparty B --number 1 {}", a.date(days)));
    assert!(told(366).contains("Check its year") && !told(90).contains("Check its year"));
}

#[test]
fn servers_get_a_book_whether_or_not_a_firm_is_asked_what_is_booked() {
    let seen = ["", "1=30 >2=30"].map(|setoffs| {
        let a = Desk::new();
        a.send("1=100 >2=100");
        a.night(setoffs);
        a.export("open.csv", "1=100 >2=100");
        let is_asked = a.attempt("send open.csv")[0]["error"]["code"] == "say_what_is_booked";
        assert_eq!(is_asked, !setoffs.is_empty());
        let book = a.cooperative.newest_book("A").unwrap();
        (book.sequence, book.shape, book.backup_bytes)
    });
    assert_eq!(seen[0], seen[1]);
}

#[test]
fn a_notice_that_is_too_large_is_not_read_whole() {
    let a = Desk::new();
    std::fs::File::create(a.path("notice.txt")).unwrap().set_len(65 << 20).unwrap();
    assert!(a.text("verify-notice notice.txt").contains("too large"));
}
