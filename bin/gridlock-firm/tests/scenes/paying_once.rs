//! No credit, transfer or bill is in two payment runs, whatever is proposed anew, restored or replaced.

use serde_json::Value;

use crate::desk::{Desk, Fate};
use crate::payment_runs::{
    BY_PROPOSAL, after_a_setoff, document, due_by, issue, left_out, lines, propose, transfers,
};

/// A proposal has paid RE1 less the credit G1, and the ledger has not booked that. Gives the report and the remittance.
fn after_a_proposal_with_a_credit() -> (Desk, Value, String) {
    let a = Desk::new();
    a.run("contact Bravo B");
    a.send("RE1=1000 RE2=70 G1=-25");
    let text = document("CINV", "RE1", "RmtdAmt", "1000.00") + &document("CREN", "G1", "CdtNoteAmt", "25.00");
    propose(&a, "M1", &[("Bravo", "975.00", &text)]);
    let report = a.run(BY_PROPOSAL);
    (a, report, text)
}

#[test]
fn the_report_has_what_the_file_pays_after_a_proposals_credit() {
    let (a, report, _) = after_a_proposal_with_a_credit();
    assert_eq!(transfers(&a), "975");
    let bill = &report["bills"][0];
    assert_eq!([&report["pay_cents"], &bill["pay_cents"], &bill["credit_cents"]], [97_500, 97_500, 2500]);
}

#[test]
fn a_changed_proposal_does_not_take_that_credit_again() {
    let (a, _, text) = after_a_proposal_with_a_credit();
    assert_eq!(a.run(BY_PROPOSAL)["is_repeated"], true);
    propose(&a, "M2", &[("Bravo", "1045.00", &(text + &document("CINV", "RE2", "RmtdAmt", "70.00")))]);
    assert_eq!(left_out(&a.attempt(BY_PROPOSAL)[0]), "RE1:in_payment_run RE2:credit_taken");
    assert!(!a.path("run.xml").exists());
}

#[test]
fn nor_does_a_run_by_the_day() {
    let (a, ..) = after_a_proposal_with_a_credit();
    a.run(&due_by(&a, 0));
    assert_eq!(lines(&a), "RE2=70");
}

/// The bill 41 of 1,000 has had a setoff of 100, and then a credit note of 200.
fn with_a_credited_einvoice() -> Desk {
    let a = Desk::new().with_a_sale();
    issue(&a, "41=1000 42=50", 20, "");
    a.run("send inbox");
    a.night("41=100");
    a.credit("G1=200", Some("41"));
    a.run("send inbox");
    assert_eq!(a.offer(), "42=50");
    a
}

#[test]
fn an_einvoice_is_paid_less_its_credit_note() {
    let a = with_a_credited_einvoice();
    a.run("send inbox");
    a.another("laptop").run(&due_by(&a, 20));
    assert_eq!(lines(&a), "41=700 42=50");
    a.run("send inbox");
    assert_eq!(a.run(&due_by(&a, 20))["is_repeated"], true);
    a.credit("G2=10", Some("41"));
    a.run("send inbox");
    assert_eq!(a.error_of(&due_by(&a, 20)), "payment_run_outdated");
}

#[test]
fn but_not_if_anything_else_may_have_lowered_it() {
    let changes: [fn(&Desk); 4] = [
        |a| a.credit("G2=10", Some("41")),
        |a| a.credit("G2=10", None),
        |a| a.correct("K1=800", Some("41")),
        |a| a.discard("41"),
    ];
    for change in changes {
        let a = with_a_credited_einvoice();
        change(&a);
        a.run("send inbox");
        issue(&a, "41=1000", 20, "");
        a.run("send inbox");
        a.attempt(&due_by(&a, 20));
        assert!(!a.path("run.csv").exists() || !lines(&a).contains("41="));
    }
}

/// Proposes to pay so many euros of a bill less so many of the credit G1, and gives what is left out.
fn net_of_g1(a: &Desk, number: &str, euros: u64, credit: u64) -> String {
    let text = document("CINV", number, "RmtdAmt", &format!("{euros}.00"))
        + &document("CREN", "G1", "CdtNoteAmt", &format!("{credit}.00"));
    propose(a, number, &[("Bravo", &format!("{}.00", euros - credit), &text)]);
    left_out(&a.attempt(BY_PROPOSAL)[0])
}

#[test]
fn nor_does_a_proposal_with_other_bills() {
    let (a, ..) = after_a_proposal_with_a_credit();
    let laptop = a.another("laptop");
    laptop.run("contact Bravo B");
    assert_eq!(net_of_g1(&laptop, "RE2", 70, 25), "RE2:credit_taken");
    propose(&a, "M3", &[("Bravo", "45.00", "RE2 less G1")]);
    assert_eq!(left_out(&a.attempt(BY_PROPOSAL)[0]), "RE2:credit_taken");
    a.send("RE2=70");
    assert_eq!(a.offer(), "RE2=70");
    assert_eq!((&*net_of_g1(&a, "RE2", 70, 25), a.path("run.xml").exists()), (":unclear_transfer", false));
    a.run("pay --cancel 1");
    a.send("RE2=70 G1=-25");
    assert_eq!([net_of_g1(&a, "RE2", 70, 25), transfers(&a)], ["", "45"]);
}

#[test]
fn nor_does_a_proposal_after_a_table() {
    for (rows, out) in [("RE1=975", "pay to-pay.csv --out run.csv"), ("RE1=955", "pay to-pay.csv")] {
        let a = Desk::new();
        a.run("contact Bravo B");
        a.send(&format!("RE1=1000 RE2=70@{} G1=-25", a.date(1)));
        a.export("to-pay.csv", rows);
        a.run(out);
        assert_eq!(net_of_g1(&a, "RE2", 70, 25), "RE2:credit_taken", "{rows}");
    }
}

#[test]
fn nor_under_another_number_or_as_a_discount_on_two_bills() {
    for (credit, code) in [("", ":unclear_transfer"), ("G1", "RE2:credit_taken")] {
        let a = Desk::new();
        a.run("contact Bravo B");
        a.send(&format!("RE1=1000 RE2=700@{0} RE3=300@{0} {credit}=-25", a.date(1)));
        a.export("to-pay.csv", "RE1=975");
        a.run("pay to-pay.csv --out run.csv");
        assert_eq!([lines(&a), net_of_g1(&a, "RE2", 700, 25)], ["RE1=975", code]);
        propose(&a, "M", &[("Bravo", "975.00", "RE2 RE3 less G1")]);
        assert_eq!(left_out(&a.attempt(BY_PROPOSAL)[0]), ":unclear_transfer");
    }
}

#[test]
fn what_a_run_leaves_of_a_credit_can_be_taken_by_the_next() {
    let a = Desk::new().with_a_sale();
    a.run("contact Bravo B");
    a.send("RE1=500 RE2=70 RE3=80 RE4=90 G1=-25");
    a.night("RE1=500");
    assert_eq!(net_of_g1(&a, "RE1", 500, 25), "RE1:set_off");
    assert_eq!([net_of_g1(&a, "RE2", 70, 10), transfers(&a)], ["", "60"]);
    assert_eq!(net_of_g1(&a, "RE3", 80, 16), "RE3:credit_taken");
    assert_eq!([net_of_g1(&a, "RE3", 80, 15), transfers(&a)], ["", "65"]);
    assert_eq!(net_of_g1(&a, "RE4", 90, 1), "RE4:credit_taken");
}

#[test]
fn a_transfer_to_a_non_member_is_in_no_second_run_unless_the_firm_says_so() {
    let a = after_a_setoff();
    let laptop = a.another("laptop");
    laptop.run("contact Bravo B");
    laptop.run("contact Landlord --not-a-member");
    let [rent, repair] = [("Landlord", "900.00", "Rent"), ("Landlord", "40.00", "Bill 7001")];
    propose(&a, "M1", &[rent, repair]);
    assert_eq!((a.run(BY_PROPOSAL)["payment_run"].as_u64(), &*transfers(&a)), (Some(1), "900 40"));

    propose(&a, "M2", &[("Bravo", "70.00", "RE3"), rent, repair, ("Landlord", "5.00", "Bill 7002")]);
    let asked = laptop.attempt(BY_PROPOSAL).pop().unwrap();
    let numbers = asked["repeated_transfers"].as_array().unwrap().iter().map(|it| &it["number"]);
    assert_eq!(Vec::from_iter(numbers), [2, 3]);
    assert_eq!((&asked["error"]["code"], a.offered("RE3")), (&"repeated_transfer".into(), 70));
    assert_eq!(laptop.error_of(&format!("{BY_PROPOSAL} --again 5")), "usage");
    for (desk, answer) in [(&laptop, "--again 2"), (&a, ""), (&a, "--again all"), (&a, "--again none")] {
        let report = desk.run(&format!("{BY_PROPOSAL} {answer}"));
        assert_eq!([transfers(&a), left_out(&report)], ["70 900 5", ":repeated_transfer"], "{answer}");
    }

    propose(&a, "M3", &[repair]);
    assert_eq!(a.error_of(&format!("{BY_PROPOSAL} --again none")), "nothing_to_pay");
    a.run("pay --cancel 1");
    a.run(BY_PROPOSAL);
    assert_eq!(transfers(&a), "40");
}

#[test]
fn a_run_that_leaves_some_out_has_its_file_beside_equal_ones_and_in_a_full_book() {
    for count in [0, 4000] {
        let a = after_a_setoff();
        let rent = ("Landlord", "900.00", "Rent");
        propose(&a, "M1", &[rent]);
        a.run(BY_PROPOSAL);
        let bills =
            Vec::from_iter((10_000..10_000 + count).map(|it| [format!("{it}.00"), format!("Bill {it}")]));
        let others = bills.iter().map(|[euros, text]| ("Landlord", &**euros, &**text));
        propose(&a, "M2", &Vec::from_iter([rent, rent].into_iter().chain(others)));
        for answer in ["--again 1", ""] {
            assert_eq!(a.run(&format!("{BY_PROPOSAL} {answer}"))["transfers"], count + 1);
        }
    }
}

#[test]
fn a_month_later_only_other_numbers_tell_such_a_transfer_from_a_repeat() {
    let a = after_a_setoff();
    propose(&a, "M1", &[("Landlord", "900.00", "Rent"), ("Landlord", "40.00", "Customer 5500, bill 7001")]);
    a.run(BY_PROPOSAL);
    a.quiet_nights(28);
    propose(&a, "M2", &[("Landlord", "45.00", "Customer 5500, bills 7001, 7002")]);
    assert_eq!(a.error_of(BY_PROPOSAL), "repeated_transfer");
    propose(&a, "M3", &[("Landlord", "900.00", "Rent"), ("Landlord", "40.00", "Customer 5500, bill 7002")]);
    assert_eq!(a.error_of(BY_PROPOSAL), "repeated_transfer");
    a.run(&format!("{BY_PROPOSAL} --again 1"));
    assert_eq!(transfers(&a), "900 40");
}

#[test]
fn transfers_for_which_the_book_has_no_room_are_asked_about_and_push_nothing_out() {
    let a = Desk::new();
    a.write("open.csv", "side,counterparty,name,number,amount\npayable,B,Old Mill,RE1,70.00\n");
    a.run("send open.csv");
    a.run("contact Landlord --not-a-member");
    let bills = Vec::from_iter((10_000..14_000).map(|it| [format!("{it}.00"), format!("Bill {it}")]));
    let all = Vec::from_iter(bills.iter().map(|[euros, text]| ("Landlord", &**euros, &**text)));
    propose(&a, "M1", &all);
    for _ in 0..2 {
        assert_eq!(a.run(BY_PROPOSAL)["transfers"], 4000);
    }
    propose(&a, "M2", &[all[0], ("Old Mill", "70.00", "RE1")]);
    assert_eq!(a.error_of(BY_PROPOSAL), "repeated_transfer");
    a.run(&format!("{BY_PROPOSAL} --again none"));
    assert_eq!(transfers(&a), "70");
}

#[test]
fn a_run_outlasts_a_restoration_from_before_it() {
    let a = after_a_setoff();
    let backup = a.cooperative.back_up();
    a.night("RE1=100");
    let line = due_by(&a, 0);
    a.run(&line);
    a.cooperative.restore_from(&backup);
    assert_eq!(a.run(&line)["is_repeated"], true);
    assert_eq!(lines(&a), "RE1=500 RE3=70 RE4=300");
    assert_eq!([a.error_of(&due_by(&a, 1)), a.offer()], ["nothing_to_pay", ""]);
}

#[test]
fn and_one_after_which_the_folder_starts_afresh() {
    let a = after_a_setoff();
    propose(&a, "M1", &[("Bravo", "70.00", "RE3"), ("Landlord", "900.00", "Rent")]);
    a.run(BY_PROPOSAL);
    a.recovered("laptop").run("send");
    a.night("");
    let backup = a.cooperative.back_up();
    a.run("status");
    a.cooperative.restore_from(&backup);
    assert_eq!(a.run("send")["is_a_fresh_start"], true);
    a.send_booked(1, "RE1=600 RE3=70 RE4=300");
    a.run("confirm --all");
    let by_hand = a.attempt("pay --counterparty B --number RE3 --open 70 --booked-through 1");
    assert_eq!(by_hand[0]["bills"][0]["code"], "in_payment_run");
    assert_eq!(a.run(&due_by(&a, 0))["payment_run"], 101);
    assert_eq!(lines(&a), "RE1=600 RE4=300");
    assert_eq!(a.run("pay --cancel 1")["count"], 1);
}

#[test]
fn no_number_is_given_to_a_second_run_after_a_new_key() {
    let a = Desk::new();
    a.send(&format!("1=10 2=20@{}", a.date(1)));
    a.run(&due_by(&a, 0));
    a.replace_key();
    a.run("recover");
    a.send(&format!("2=20@{}", a.date(1)));
    assert_eq!(a.run(&due_by(&a, 1))["payment_run"], 2);
}

#[test]
fn a_restoration_does_not_undo_the_run_of_a_computer_that_was_never_seen() {
    let a = after_a_setoff();
    let backup = a.cooperative.back_up();
    let laptop = a.recovered("laptop");
    laptop.run("contact Landlord --not-a-member");
    laptop.run(&due_by(&a, 0));
    propose(&a, "M1", &[("Landlord", "900.00", "Rent")]);
    laptop.run(BY_PROPOSAL);
    a.cooperative.restore_from(&backup);
    a.run("send");
    a.send_booked(1, "RE1=600 RE3=70 RE4=300");
    assert_eq!([a.offer(), a.error_of(&due_by(&a, 0))], ["", "nothing_to_pay"]);
    let by_hand = a.attempt("pay --counterparty B --number RE3 --open 70 --booked-through 1");
    assert_eq!(by_hand[0]["bills"][0]["code"], "missing_marks");
    assert_eq!(a.error_of(BY_PROPOSAL), "repeated_transfer");
}

#[test]
fn a_non_member_that_joins_is_not_paid_again() {
    let a = Desk::new();
    a.send("C/9=5");
    a.run("contact Mill --not-a-member");
    propose(&a, "M1", &[("Mill", "70.00", "Bill 7001")]);
    a.run(BY_PROPOSAL);
    a.run("contact Mill B");
    a.send("C/9=5 7001=70");
    let offer = a.offer();
    propose(&a, "M2", &[("Mill", "70.00", "Bill 7001")]);
    let second = a.attempt(BY_PROPOSAL).pop().unwrap();
    assert!(!second["error"].is_null() && offer == "C/9=5", "{offer} {second}");
}

#[test]
fn a_credit_note_that_has_lowered_an_einvoice_is_not_taken_by_a_proposal() {
    let a = with_a_credited_einvoice();
    a.run("contact Bravo B");
    issue(&a, "RE43=500", 40, "");
    a.run("send inbox");
    a.run(&due_by(&a, 20));
    assert_eq!(lines(&a), "41=700 42=50");
    assert_eq!(net_of_g1(&a, "RE43", 500, 200), ":unclear_transfer");
}

#[test]
fn a_proposal_does_not_take_an_einvoices_credit_note_off_another_bill() {
    let a = with_a_credited_einvoice();
    a.run("contact Bravo B");
    issue(&a, "RE43=500", 40, "");
    a.run("send inbox");
    assert_eq!(net_of_g1(&a, "RE43", 500, 200), ":unclear_transfer");
    assert!(!a.path("run.xml").exists());
    a.run(&due_by(&a, 20));
    assert_eq!(lines(&a), "41=700 42=50");
}

#[test]
fn nor_twice_if_an_export_lists_it_too() {
    let a = with_a_credited_einvoice();
    a.export("open.csv", "G1=-200 >C/5=1");
    a.run("send inbox open.csv --booked-through 0");
    a.attempt(&due_by(&a, 20));
    let paid = if a.path("run.csv").exists() { lines(&a) } else { String::new() };
    assert_eq!(paid, "41=700 42=50");
}

#[test]
fn an_einvoice_with_two_notes_is_not_paid_less_one() {
    let a = Desk::new();
    issue(&a, "41=1000 42=50", 20, "");
    a.run("send inbox");
    a.credit("G1=200", Some("41"));
    a.credit("G2=100", Some("41"));
    a.run("send inbox");
    a.attempt(&due_by(&a, 20));
    let paid = if a.path("run.csv").exists() { lines(&a) } else { String::new() };
    assert!(!paid.contains("41=") || paid.contains("41=700"), "{paid}");
}

#[test]
fn a_credit_that_plain_pay_has_had_is_not_taken_again() {
    let a = Desk::new();
    a.send("RE1=1000 RE2=70 G1=-25");
    a.export("to-pay.csv", "RE1=975");
    assert_eq!(a.run("pay to-pay.csv")["pay_cents"], 97_500);
    assert_eq!(left_out(&a.attempt(&due_by(&a, 0))[0]), "RE1:paid_before RE2:unallocated_credit");
}

#[test]
fn after_a_restore_a_bill_that_only_a_lost_book_had_is_in_no_run() {
    let a = after_a_setoff();
    let backup = a.cooperative.back_up();
    let laptop = a.recovered("laptop");
    laptop.send("RE1=1000 RE2=50 RE3=70 RE4=300 C/RE9=80");
    a.export("to-pay.csv", "C/RE9=80");
    laptop.run("pay to-pay.csv --out run.csv --booked-through 0");
    assert_eq!(lines(&a), "RE9=80");
    a.cooperative.restore_from(&backup);
    a.run("send");
    a.export("to-pay.csv", "C/RE9=80");
    let again = a.attempt("pay to-pay.csv --out run.csv --booked-through 1").pop().unwrap();
    assert!(!again["error"].is_null(), "{again}");
}

#[test]
fn nor_has_one_a_figure_that_a_lost_run_has_set_off() {
    let a = after_a_setoff();
    let backup = a.cooperative.back_up();
    let laptop = a.recovered("laptop");
    laptop.send("RE1=1000 RE2=50 RE3=70 RE4=300 C/RE9=80");
    a.night("C/RE9=80");
    a.cooperative.restore_from(&backup);
    let again = a.attempt("pay --counterparty C --number RE9 --open 80 --booked-through 1").pop().unwrap();
    assert!(!again["error"].is_null(), "{again}");
}

#[test]
fn transfers_that_share_any_number_are_asked_about() {
    let mut passed = vec![];
    for (one, two) in [
        ("Bill 71", "Bills 71, 72"),
        ("Bill 7001", "Bills 7001/7002"),
        ("Bill 7001", "Bills 7001+7002"),
        ("Bills 7001, 7002", "Bills 7002, 7003"),
        ("Bill 7001 of 03.01.2027", "Bills 7001, 7002"),
    ] {
        let a = after_a_setoff();
        propose(&a, "M1", &[("Landlord", "40.00", one)]);
        a.run(BY_PROPOSAL);
        propose(&a, "M2", &[("Landlord", "45.00", two)]);
        if a.attempt(BY_PROPOSAL).pop().unwrap()["error"].is_null() {
            passed.push((one, two));
        }
    }
    assert!(passed.is_empty(), "{passed:?}");
}

#[test]
fn a_late_cancellation_frees_no_later_run() {
    let a = after_a_setoff();
    let laptop = a.recovered("laptop");
    a.run(&due_by(&a, 0));
    laptop.killed("pay --cancel 1", Fate::Lost);
    a.run("pay --cancel 1");
    assert_eq!(a.run(&due_by(&a, 0))["payment_run"], 2);
    laptop.attempt("send");
    assert_eq!(laptop.error_of("pay --cancel 1"), "no_such_payment_run");
    assert_eq!([laptop.error_of(&due_by(&a, 1)), a.offer()], ["nothing_to_pay", ""]);
}

#[test]
fn of_two_computers_that_race_with_proposals_one_pays() {
    let a = after_a_setoff();
    let laptop = a.recovered("laptop");
    laptop.run("contact Bravo B");
    laptop.run("contact Landlord --not-a-member");
    let all = [("Landlord", "900.00", "Rent"), ("Bravo", "70.00", "RE3")];
    propose(&a, "M1", &all);
    let first = a.held_up(BY_PROPOSAL, |_| {
        propose(&a, "M2", &all);
        laptop.run(BY_PROPOSAL);
    });
    assert_eq!(first[0]["error"]["code"], "nothing_to_pay");
}

#[test]
fn after_a_new_key_no_answer_for_all_brings_a_paid_bill_back() {
    for answer in ["confirm --all", "withdraw --undo --all"] {
        let a = after_a_setoff();
        a.run(&due_by(&a, 0));
        a.replace_key();
        a.send_booked(1, "RE1=600 RE3=70 RE4=300");
        a.attempt(answer);
        a.send_booked(1, "RE1=600 RE3=70 RE4=300");
        assert_eq!(
            [a.offer(), a.attempt(&due_by(&a, 1))[0]["error"]["code"].to_string()],
            ["", "\"nothing_to_pay\""],
            "{answer}"
        );
    }
}

#[test]
fn plain_pay_takes_no_credit_note_off() {
    let a = with_a_credited_einvoice();
    assert_eq!(a.attempt("pay --counterparty B --number 41")[0]["bills"][0]["code"], "needs_amount");
}

#[test]
fn a_transfer_to_a_non_member_that_names_a_bill_of_the_book_is_asked_about() {
    for (euros, text) in
        [("370.00", "RE3 RE4"), ("294.00", "RE4 less discount"), ("980.00", "RE1 less discount")]
    {
        let a = after_a_setoff();
        a.run("contact Factor --not-a-member");
        propose(&a, "M", &[("Factor", euros, text), ("Landlord", "9.00", "Rent")]);
        assert_eq!(a.error_of(BY_PROPOSAL), "repeated_transfer");
        a.run(&format!("{BY_PROPOSAL} --again none"));
        assert_eq!(transfers(&a), "9");
    }
}
