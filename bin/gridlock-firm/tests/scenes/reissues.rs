//! Setoffs, credits and payments on a debt count once, through all its numbers.

use gridlock_protocol::Limits;
use serde_json::{Value, json};

use crate::desk::{Desk, held_back};

/// 300 of bill 41 were set off. It is credited, and issued anew as 42.
fn reissued() -> Desk {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000 C/7=5");
    a.run("send inbox");
    a.night("41=300");
    a.credit("G1=1000", Some("41"));
    a.issue("42=1000");
    a.run("send inbox");
    a
}

/// Puts a credit note in the inbox that names all these numbers.
fn credit_all(a: &Desk, row: &str, numbers: impl IntoIterator<Item = u32>) {
    let between =
        "</ID></InvoiceDocumentReference></BillingReference><BillingReference><InvoiceDocumentReference><ID>";
    a.credit(row, Some(&Vec::from_iter(numbers.into_iter().map(|it| it.to_string())).join(between)));
}

fn months_later(a: &Desk) -> Value {
    let month = |_| {
        a.quiet_nights(25);
        a.run("send inbox")
    };
    Vec::from_iter((0..4).map(month)).pop().unwrap()
}

#[test]
fn a_reissue_stays_out_until_the_accounts_say_what_is_open_on_it() {
    let a = reissued();
    a.discard("41 G1");
    assert_eq!(held_back(&months_later(&a)), ["42"]);
    a.export("inbox/rest.csv", "42=700");
    a.run("send inbox --booked-through 1");
    assert_eq!(a.bills(), "42=700");
}

#[test]
fn a_reissue_stays_out_under_a_new_key() {
    let a = reissued();
    a.discard("41 G1");
    months_later(&a);
    a.replace_key();
    a.end_the_doubt(&a.run("send inbox"));
    a.run("send inbox");
    assert_eq!(a.bills(), "");
}

#[test]
fn a_setoff_on_a_credited_bill_is_owed_until_a_person_says_that_it_was_refunded() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000");
    a.run("send inbox");
    a.night("41=300");
    a.credit("G1=1000", Some("41"));
    a.run("send inbox");
    a.discard("41 G1");
    months_later(&a);
    a.issue("42=1000");
    a.run("send inbox");
    assert_eq!(a.bills(), "");
    a.run("confirm --counterparty B --number 42 --open 1000");
    assert_eq!(a.bills(), "42=1000");
}

#[test]
fn the_reissue_of_a_paid_bill_stays_out_for_as_long_as_it_is_there() {
    let a = Desk::new();
    a.issue("41=1000 C/7=5");
    a.run("send inbox");
    a.discard("41");
    a.credit("G1=1000", Some("41"));
    a.issue("42=1000");
    a.run("send inbox");
    a.discard("G1");
    assert_eq!(held_back(&months_later(&a)), ["42"]);
}

#[test]
fn a_reissue_that_is_paid_leaves_no_refund_and_costs_later_trade_one_confirmation() {
    let a = reissued();
    a.discard("41 G1 42");
    assert_eq!(a.run("send inbox")["refunds"], json!([]));
    months_later(&a);
    a.issue("50=70");
    a.run("send inbox");
    a.run("confirm --counterparty B --number 50 --open 70");
    a.issue("51=5");
    a.run("send inbox");
    assert_eq!(a.bills(), "50=70 51=5");
}

#[test]
fn paying_another_bill_frees_no_reissue() {
    let a = reissued();
    a.issue("43=500");
    a.run("send inbox");
    a.discard("41 G1 43");
    a.run("send inbox");
    assert_eq!(held_back(&months_later(&a)), ["42"]);
}

#[test]
fn paying_a_later_bill_ends_no_deficit_that_another_covers() {
    let a = reissued();
    a.credit("G2=1000", Some("42"));
    a.run("send inbox");
    a.discard("41 G1 42 G2");
    months_later(&a);
    a.issue("50=300 51=300");
    a.run("send inbox");
    a.discard("50");
    assert_eq!(held_back(&a.run("send inbox")), ["51"]);
}

#[test]
fn two_credit_notes_with_one_number_both_count() {
    let a = Desk::new();
    a.issue("41=1000 42=1500 43=5");
    a.credit("17=1000", Some("41"));
    a.rename("inbox/17.xml", "inbox/16.xml");
    a.documents("17=100", 261, Some("42"));
    for _ in 0..2 {
        a.run("send inbox");
        assert_eq!(a.offer(), "43=5");
    }
}

#[test]
fn a_credit_note_is_spread_over_the_invoices_that_it_names() {
    let a = Desk::new();
    a.issue("41=1000 42=800 43=100");
    credit_all(&a, "G1=1800", [41, 42]);
    for gone in ["", "", "41 42", "G1"] {
        a.discard(gone);
        assert_eq!((&a.run("send inbox")["refunds"], &*a.offer()), (&json!([]), "43=100"), "{gone}");
    }
}

#[test]
fn a_credit_note_that_names_a_thousand_numbers_fills_no_book() {
    let a = Desk::new();
    a.issue("41=1000 C/5999=5");
    a.run("send inbox");
    let shape = a.cooperative.newest_book("A").unwrap().shape;
    credit_all(&a, "C/G1=1", 5000..6000);
    a.run("send inbox");
    assert_eq!((a.cooperative.newest_book("A").unwrap().shape, &*a.offer()), (shape, "41=1000"));
}

#[test]
fn what_the_accounts_show_of_a_credited_einvoice_is_not_credited_again() {
    let a = Desk::new();
    a.issue("41=1000 43=50");
    a.credit("G1=200", Some("41"));
    a.run("send inbox");
    a.discard("41 G1");
    a.export("inbox/rest.csv", "41=800");
    a.run("send inbox");
    assert_eq!(a.offer(), "41=800 43=50");
}

#[test]
fn what_the_accounts_show_of_a_correction_is_offered_once_it_is_confirmed() {
    let a = Desk::new();
    a.issue("41=1000");
    a.run("send inbox");
    a.correct("42=600", Some("41"));
    a.export("rest.csv", "42=600");
    a.run("send inbox rest.csv");
    a.run("confirm --counterparty B --number 42 --open 600");
    assert_eq!(a.offer(), "42=600");
}

#[test]
fn a_ledgers_row_for_a_credit_note_frees_no_einvoice() {
    let a = Desk::new();
    a.issue(&format!("41=1000@{} 43=200", a.date(-1)));
    a.credit("G1=200", Some("41"));
    a.run("send inbox");
    a.discard("G1");
    a.export("inbox/credits.csv", "G1=-200");
    a.run("send inbox");
    assert_eq!(a.offered("41"), 0);
}

#[test]
fn a_stray_correction_stops_each_einvoice_only_once() {
    let a = Desk::new();
    a.issue("41=1000");
    a.correct("12-K=90", Some("12"));
    assert_eq!(held_back(&a.run("send inbox")), ["41"]);
    a.run("confirm --counterparty B --number 41 --open 1000");
    a.issue("40=5");
    a.run("send inbox");
    assert_eq!(a.offer(), "41=1000");
}

#[test]
fn a_small_credit_holds_back_a_small_bill() {
    let a = Desk::new();
    a.send(&format!("1=100@{} 2=5000@{} 3=5 G1=-10", a.date(-3), a.date(-2)));
    assert_eq!(a.offer(), "2=5000 3=5");
}

#[test]
fn a_person_is_asked_what_is_booked_although_all_that_was_set_off_has_gone() {
    let a = Desk::new();
    a.send("1=300 >2=300");
    a.night("1=300 >2=300");
    a.export("open.csv", "3=200");
    assert_eq!(a.error_of("send open.csv"), "say_what_is_booked");
    a.run("send open.csv --booked-through 1");
    a.run("send open.csv");
}

#[test]
fn an_invoice_whose_setoff_is_booked_beside_it_denies_no_run() {
    let a = Desk::new();
    a.send("1=1000 >2=1000");
    a.night("1=1000 >2=1000");
    assert_eq!(a.send_booked(1, ">2=1000 >P1=-1000")["refunds"], json!([]));
    assert_eq!(a.offer(), "");
}

#[test]
fn what_lingers_does_not_show_in_a_books_size() {
    let size = |is_set_off: bool| {
        let a = Desk::new().with_a_sale();
        a.issue(&crate::rows::many(400));
        a.run("send inbox");
        if is_set_off {
            a.night_of_all()
        } else {
            a.night("")
        }
        (0..400).for_each(|number| a.credit(&format!("G{number}=5"), Some(&number.to_string())));
        a.issue("new=5");
        a.run("send inbox");
        (0..400).for_each(|number| a.discard(&format!("{number} G{number}")));
        let month = |month| {
            a.quiet_nights(25);
            a.run(if month == 3 { "withdraw --undo --all" } else { "send inbox" });
            assert_eq!(a.offered("new") == 0, is_set_off);
            let book = a.cooperative.newest_book("A").unwrap();
            (book.shape, book.backup_bytes)
        };
        Vec::from_iter((0..7).map(month))
    };
    assert_eq!(size(true), size(false));
}

/// Whether a firm's books have the same sizes with and without setoffs on 100 bills, which are credited and leave the
/// files. `first` happens before they leave, and `later` once they are spent.
fn hides_setoffs(first: impl Fn(&Desk), later: impl Fn(&Desk)) -> bool {
    let sizes = |is_set_off: bool| {
        let a = Desk::with(Limits { usual_slots_a_side: 4, ..Limits::default() }).with_a_sale();
        a.issue(&crate::rows::many(100));
        a.run("send inbox");
        if is_set_off {
            a.night_of_all()
        } else {
            a.night("")
        }
        credit_a_hundred(&a);
        a.issue("new=5");
        a.run("send inbox");
        first(&a);
        (0..100).for_each(|number| a.discard(&format!("{number} G{number}")));
        let month = |month| {
            a.quiet_nights(25);
            if month == 2 {
                later(&a);
            }
            a.run("send inbox");
            let book = a.cooperative.newest_book("A").unwrap();
            (book.shape, book.backup_bytes)
        };
        Vec::from_iter((0..9).map(month))
    };
    let [with, without] = [true, false].map(sizes);
    println!("with setoffs: {with:?}\nwithout setoffs: {without:?}");
    with == without
}

fn credit_a_hundred(a: &Desk) {
    (0..100).for_each(|number| a.credit(&format!("G{number}=5"), Some(&number.to_string())));
}

fn undo_all(a: &Desk) {
    a.run("withdraw --undo --all");
}

#[test]
fn undoing_all_shows_no_setoff_on_credited_bills() {
    assert!(hides_setoffs(|_| {}, undo_all));
}

#[test]
fn undoing_all_shows_no_setoff_on_withdrawn_bills() {
    let withdraw = |a: &Desk| {
        a.run("withdraw --counterparty B");
        // Beside an open bill they would linger without setoffs too.
        a.discard("new");
    };
    assert!(hides_setoffs(withdraw, undo_all));
}

#[test]
fn credit_notes_that_return_show_no_setoff() {
    assert!(hides_setoffs(|_| {}, credit_a_hundred));
}

#[test]
fn withdrawals_of_spent_numbers_show_no_setoff() {
    let withdraw = |a: &Desk| {
        for number in 0..20 {
            a.attempt(&format!("withdraw --counterparty B --number {number}"));
            a.run("send inbox");
            a.quiet_nights(1);
        }
    };
    assert!(hides_setoffs(|_| {}, withdraw));
}

/// 300 of e-invoice 41, over 1,000, are set off.
fn set_off_in_part() -> Desk {
    let a = Desk::new();
    a.issue("41=1000");
    a.export("open.csv", ">7=300");
    a.run("send inbox open.csv");
    a.night("41=300 >7=300");
    a.export("open.csv", ">8=5000");
    a
}

const SEND_ALL: &str = "send inbox open.csv --booked-through 1";

#[test]
fn a_balance_under_the_number_of_a_former_einvoice_lowers_its_account() {
    for is_credited in [true, false] {
        let a = set_off_in_part();
        if is_credited {
            a.credit("G1=1000", Some("41"));
            a.run(SEND_ALL);
        }
        a.send_booked(1, "41=-300 42=900");
        assert_eq!(a.bills(), "");
    }
}

#[test]
fn an_export_of_the_other_side_ends_no_deficit() {
    let a = set_off_in_part();
    a.credit("G1=1000", Some("41"));
    a.run(SEND_ALL);
    a.discard("41 G1");
    a.run(SEND_ALL);
    a.export("open.csv", "");
    a.run(SEND_ALL);
    a.issue("42=900");
    a.run(SEND_ALL);
    assert_eq!(a.bills(), "");
}

#[test]
fn a_correction_that_is_credited_at_once_keeps_the_setoff_of_what_it_corrects() {
    for chain in [&["41", "K2"][..], &["41", "K2", "K1"]] {
        let a = set_off_in_part();
        chain.windows(2).for_each(|it| a.correct(&format!("{}=1000", it[1]), Some(it[0])));
        a.credit("G1=1000", chain.last().copied());
        assert_eq!(a.run(SEND_ALL)["refunds"], json!([]), "no list speaks for that account");
        a.issue("42=900");
        a.run(SEND_ALL);
        assert_eq!(a.bills(), "");
    }
}

#[test]
fn a_credit_note_lowers_its_own_side_although_the_other_has_the_number_that_it_names() {
    let a = Desk::new();
    a.issue(">3=1200 9=1000");
    a.credit("G1=1000", Some("3"));
    a.run("send inbox");
    assert_eq!(a.offer(), "");
}
