//! Statements that the servers have erased.

use crate::desk::{Desk, short_memory};

/// Bill 1 is set off in full, and the ledger then shows these rows night after night, until that statement is erased.
fn long_after_a_setoff(nights: [&str; 3]) -> Desk {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=100");
    a.night("1=100");
    for rows in nights {
        a.send(rows);
        assert_eq!(a.bills(), "");
        a.night("");
    }
    a
}

/// The debt is entered anew once or twice, or only cancelled. A folder in between hands on what it knows.
#[test]
fn a_debt_that_is_billed_anew_stays_held_back_in_a_new_folder_after_its_statement_is_erased() {
    for nights in [["9=100"; 3], ["7=100", "9=100", "9=100"], ["C/3=5"; 3]] {
        let a = long_after_a_setoff(nights);
        for (folder, rows) in [("second", nights[2]), ("third", "9=100"), ("fourth", "8=100")] {
            let heir = a.recovered(folder);
            heir.try_to_send(rows, "--booked-through 0");
            heir.watch_export(rows);
            assert_eq!(heir.bills(), "", "{nights:?}, {folder}");
            heir.night("");
        }
        let heir = a.recovered("fifth");
        heir.send_booked(7, "5=100");
        assert_eq!(heir.bills(), "5=100");
    }
}

/// The book of the last kept statement no longer had the bill, so no statement at all tells of its setoff.
#[test]
fn a_new_folder_does_not_offer_a_bill_whose_only_setoff_is_erased() {
    let a = long_after_a_setoff(["C/3=5"; 3]);
    let heir = a.recovered("new");
    heir.try_to_send("1=100", "--booked-through 0");
    assert_eq!(heir.bills(), "");
    heir.issue("1=100@2027-01-04");
    heir.attempt("send inbox");
    assert_eq!(heir.bills(), "");
}

#[test]
fn a_recovered_book_tells_what_was_booked_and_what_was_not() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=100");
    for setoffs in ["1=30", "1=20", "", "", ""] {
        a.night(setoffs);
        a.send_booked(1, "1=70");
    }
    let heir = a.recovered("new");
    heir.run("send");
    assert!(["", "1=50"].contains(&&*heir.offer()));
    assert_eq!(heir.run("statement --run 2")["payables"]["setoff_cents"], 2000);
    heir.send_booked(5, "1=50");
    assert_eq!(heir.offer(), "1=50");

    let heir = a.with_a_new_key("newer");
    heir.try_to_send("1=70", "--booked-through 1");
    assert!(heir.offered("1") <= 50);
}

/// Runs 1 to 3 come as one sum, and the firm has booked only the first.
#[test]
fn a_basis_among_erased_statements_is_not_guessed_at() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=100");
    ["1=20", "1=20", "1=20", "1=20", ""].iter().for_each(|setoffs| a.night(setoffs));
    a.try_to_send("1=80", "--booked-through 1");
    assert!(a.offered("1") <= 20);
    a.send_booked(4, "1=20");
    assert_eq!(a.offer(), "1=20");
}

/// The book that carries the sum leaves the bill out, so that its slot has nothing.
#[test]
fn a_sum_shows_the_remainder_of_an_invoice_that_was_held_back() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=100 >2=150");
    a.night("1=30 >2=30");
    a.withdraw("1");
    a.quiet_nights(2);
    let sum = a.recovered("new").run("statement --run 1");
    let remainders = ["payables", "receivables"].map(|side| sum[side]["remainder_cents"].as_u64());
    assert_eq!(remainders, [Some(7000), Some(12_000)]);
}
