//! Nothing that was paid is forgotten, however old or full the book is, and no account is paid on a guess.

use std::fs;

use gridlock_protocol::Limits;

use crate::desk::{Desk, Fate};
use crate::payment_runs::{
    BRAVO, BY_PROPOSAL, OTHER, OWN, after_a_setoff, due_by, issue, left_out, lines, propose, texts, to,
    transfers,
};

fn small() -> Desk {
    Desk::with(Limits { usual_slots_a_side: 8, ..Limits::default() })
}

fn to_the_bank(a: &Desk, days: i32) -> String {
    format!("pay --due-by {} --out run.xml --from {OWN}", a.date(days))
}

/// A bank statement that pays these bills of B's.
fn statement(a: &Desk, name: &str, bills: &[(String, u32)]) {
    let entry = |(number, euros): &(String, u32)| {
        format!(
            "<Ntry><Amt Ccy='EUR'>{euros}</Amt><CdtDbtInd>DBIT</CdtDbtInd><BookgDt><Dt>{}</Dt></BookgDt><NtryDtls><TxDtls>\
             <RltdPties><Cdtr><Nm>Bravo</Nm></Cdtr></RltdPties><RmtInf><Ustrd>{number}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>",
            a.date(0)
        )
    };
    let entries = String::from_iter(bills.iter().map(entry));
    a.write(name, &format!("<Document><BkToCstmrStmt><Stmt>{entries}</Stmt></BkToCstmrStmt></Document>"));
}

fn as_rows(bills: &[(String, u32)]) -> String {
    String::from_iter(bills.iter().map(|(number, euros)| format!("{number}={euros} ")))
}

/// Each week so many e-invoices come, a run pays them, and the bank's statement follows. Files stay for two weeks.
fn pay_weekly(computers: &[Desk], weeks: u32, count: u32) {
    let bills_of = |week: u32| {
        Vec::from_iter((week * count..(week + 1) * count).map(|it| (format!("RE{}", 100_000 + it), 100 + it)))
    };
    computers.iter().for_each(|a| drop(a.run("contact Bravo B")));
    for (week, a) in (0..weeks).zip(computers.iter().cycle()) {
        if let Some(earlier) = week.checked_sub(2) {
            bills_of(earlier).iter().for_each(|(number, _)| a.discard(number));
            a.remove(&format!("inbox/bank-{earlier}.xml"));
        }
        issue(a, &as_rows(&bills_of(week)), 10, &to(BRAVO));
        a.run("send inbox");
        let report = a.run(&to_the_bank(a, 10));
        assert_eq!(
            (report["transfers"].as_u64(), &*left_out(&report)),
            (Some(count.into()), ""),
            "week {week}"
        );
        statement(a, &format!("inbox/bank-{week}.xml"), &bills_of(week));
        a.quiet_nights(7);
    }
}

#[test]
fn a_firm_pays_fifty_bills_a_week_for_five_years_without_a_wait_and_none_of_them_again() {
    let a = Desk::new();
    pay_weekly(std::slice::from_ref(&a), 5 * 52, 50);
    a.send("RE100000=100 RE5=7");
    a.run("confirm --all");
    a.run(&due_by(&a, 0));
    assert_eq!(lines(&a), "RE5=7");
}

#[test]
fn nor_do_two_computers_of_a_small_firm_wait() {
    let a = small();
    let laptop = a.another("laptop");
    pay_weekly(&[a, laptop], 120, 4);
}

#[test]
fn a_computer_that_lacks_the_record_asks_until_it_is_given_that() {
    let a = small();
    a.send(">1=1");
    let numbers = Vec::from_iter((1000..2000).map(|it| (format!("RE{it}"), it)));
    a.export("to-pay.csv", &as_rows(&numbers));
    assert_eq!(a.run("pay to-pay.csv --out run.csv")["transfers"], 1000);
    assert_eq!(a.run("pay to-pay.csv --out run.csv")["is_repeated"], true);
    a.quiet_nights(32);
    a.send(">1=1");

    let laptop = a.recovered("laptop");
    let later = format!("RE5=5@{}", a.date(1));
    a.night("");
    laptop.send(&format!("RE1000=1000 {later}"));
    assert_eq!(a.offer(), "RE5=5");
    for file in fs::read_dir(a.folder().join("payments")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), laptop.folder().join("payments").join(file.file_name())).unwrap();
    }
    laptop.send(&format!("RE1001=1001 {later} RE6=6"));
    laptop.run("confirm --all");
    assert_eq!(a.offer(), "RE5=5 RE6=6");
}

#[test]
fn a_run_of_more_bills_than_the_book_has_room_for_can_be_cancelled() {
    let a = small();
    a.send(">1=1");
    a.export("to-pay.csv", &as_rows(&Vec::from_iter((1000..1600).map(|it| (format!("RE{it}"), it)))));
    a.killed("pay to-pay.csv --out run.csv", Fate::Admitted);
    assert_eq!(a.run("pay to-pay.csv --out run.csv")["transfers"], 600);
    assert_eq!(a.run("pay --cancel 1")["count"], 600);
    assert_eq!(a.run("pay to-pay.csv --out run.csv")["transfers"], 600);
}

#[test]
fn a_statement_of_thousands_of_payments_is_news_once() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 100_000);
    a.run("contact Bravo B");
    let bills = Vec::from_iter((10_000..14_400).map(|it| (format!("RE{it}"), it)));
    a.issue(&as_rows(&bills));
    a.run("send inbox");
    for paid in [4398, 4399] {
        statement(&a, "inbox/bank.xml", &bills[..paid]);
        a.run("send inbox");
    }
    assert_eq!(a.offer(), "RE14399=14399");
}

#[test]
fn a_paid_debt_that_returns_under_another_number_waits_after_any_time() {
    for is_dated_anew in [false, true] {
        let a = Desk::new();
        let first = a.date(0);
        a.send(&format!("RE3=70@{first}"));
        a.run(&due_by(&a, 0));
        for _ in 0..4 {
            a.send(">1=1");
            a.quiet_nights(30);
        }
        a.send(&format!("RE3A=70@{} RE4=71@{}", if is_dated_anew { a.date(0) } else { first }, a.date(-119)));
        assert_eq!([left_out(&a.run(&due_by(&a, 0))), lines(&a)], ["RE3A:needs_amount", "RE4=71"]);
    }
}

#[test]
fn a_non_members_bill_is_asked_about_after_any_time() {
    let a = after_a_setoff();
    for text in ["Bill 7001", "Repair"] {
        propose(&a, "M1", &[("Landlord", "40.00", text)]);
        a.run(&format!("{BY_PROPOSAL} --again all"));
        a.quiet_nights(100);
        propose(&a, "M2", &[("Landlord", "40.00", text)]);
        assert_eq!(a.error_of(BY_PROPOSAL), "repeated_transfer");
    }
}

#[test]
fn equal_wages_are_asked_about_once_while_they_keep_their_rhythm() {
    let a = after_a_setoff();
    for (turn, (nights, is_asked)) in
        [(0, false), (7, true), (7, false), (7, false), (1, true), (1, true)].into_iter().enumerate()
    {
        a.quiet_nights(nights);
        propose(&a, &format!("M{turn}"), &[("Landlord", "500.00", "Wages")]);
        assert_eq!(
            a.attempt(BY_PROPOSAL).pop().unwrap()["error"]["code"] == "repeated_transfer",
            is_asked,
            "{turn}"
        );
        a.run(&format!("{BY_PROPOSAL} --again all"));
    }
}

/// Whether the last of these transfers to a non-member passes unasked. Each comes after so many nights.
fn passes_unasked(transfers: &[(u32, &str, &str)]) -> bool {
    let a = after_a_setoff();
    for (turn, &(nights, euros, text)) in (1..).zip(transfers) {
        a.quiet_nights(nights);
        propose(&a, &format!("M{turn}"), &[("Landlord", euros, text)]);
        if turn < transfers.len() {
            a.run(&format!("{BY_PROPOSAL} --again all"));
        }
    }
    a.attempt(BY_PROPOSAL).pop().unwrap()["transfers"] == 1
}

#[test]
#[should_panic(expected = "known bug: a debt under another number and amount is paid again")]
fn a_non_members_debt_that_returns_under_another_number_with_a_fee_is_asked_about() {
    let passes = passes_unasked(&[(0, "40.00", "Bill 7001"), (1, "45.00", "Reminder 8802")]);
    assert!(!passes, "known bug: a debt under another number and amount is paid again");
}

#[test]
#[should_panic(expected = "known bug: a debt under another number is paid again after 20 days")]
fn a_non_members_debt_that_returns_under_another_number_is_asked_about_after_any_time() {
    let passes_after = |nights| passes_unasked(&[(0, "40.00", "Bill 7001"), (nights, "40.00", "Bill 8802")]);
    assert!(!passes_after(19));
    assert!(!passes_after(21), "known bug: a debt under another number is paid again after 20 days");
}

/// The third is the second, which the ledger has not booked.
#[test]
#[should_panic(expected = "known bug: a repeat that falls on its rhythm is paid again")]
fn a_repeat_without_a_number_is_asked_about_although_the_next_is_due() {
    let passes = passes_unasked(&[0, 7, 7].map(|nights| (nights, "40.00", "Repair")));
    assert!(!passes, "known bug: a repeat that falls on its rhythm is paid again");
}

/// A small firm that has made one run of more bills than its book can carry, and a new computer of its own.
fn after_a_run_beyond_the_room() -> (Desk, Desk) {
    let a = small();
    a.send(">1=1");
    a.export("to-pay.csv", &as_rows(&Vec::from_iter((1000..2000).map(|it| (format!("RE{it}"), it)))));
    assert_eq!(a.run("pay to-pay.csv --out run.csv")["transfers"], 1000);
    let laptop = a.recovered("laptop");
    (a, laptop)
}

#[test]
#[should_panic(expected = "known bug: another computer cannot repeat a run beyond the book's room")]
fn a_run_beyond_the_books_room_can_be_repeated_on_another_computer() {
    let (_, laptop) = after_a_run_beyond_the_room();
    let report = laptop.attempt("pay to-pay.csv --out again.csv").pop().unwrap();
    if report["error"].is_null() {
        assert_eq!((report["transfers"].as_u64(), report["is_repeated"].as_bool()), (Some(1000), Some(true)));
    }
    assert!(
        report["error"].is_null(),
        "known bug: another computer cannot repeat a run beyond the book's room"
    );
}

#[test]
#[should_panic(expected = "known bug: a computer that cannot get the record asks for good")]
fn a_computer_stops_asking_about_new_payees_although_the_only_whole_record_is_lost() {
    let (a, laptop) = after_a_run_beyond_the_room();
    fs::remove_dir_all(a.folder()).unwrap();
    laptop.quiet_nights(200);
    laptop.send(">1=1");
    laptop.run("contact Landlord --not-a-member");
    propose(&laptop, "M1", &[("Landlord", "40.00", "Bill 7001")]);
    let report = laptop.attempt(BY_PROPOSAL).pop().unwrap();
    assert_ne!(
        report["error"]["code"], "repeated_transfer",
        "known bug: a computer that cannot get the record asks for good"
    );
}

#[test]
fn a_payment_outlasts_servers_that_lose_its_book_although_another_computer_goes_on() {
    let a = after_a_setoff();
    let laptop = a.recovered("laptop");
    let backup = a.cooperative.back_up();
    propose(&a, "M1", &[("Landlord", "40.00", "Bill 7001")]);
    a.run(BY_PROPOSAL);
    a.cooperative.restore_from(&backup);
    laptop.run("send");
    a.quiet_nights(30);
    a.attempt("status");
    a.attempt("accept-restore");
    propose(&a, "M2", &[("Landlord", "40.00", "Bill 7001")]);
    assert_eq!(a.error_of(BY_PROPOSAL), "repeated_transfer");
}

#[test]
fn a_withdrawn_bill_teaches_no_account() {
    let a = Desk::new();
    issue(&a, "40=99", 9, &to(OTHER));
    issue(&a, "41=25", 9, &to(BRAVO));
    a.run("send inbox");
    a.withdraw("40");
    a.run(&format!("{} --new-account {BRAVO}", to_the_bank(&a, 9)));
    issue(&a, &format!("42=140@{}", a.date(-1)), 12, &to(OTHER));
    issue(&a, &format!("43=30@{}", a.date(-1)), 12, &to(BRAVO));
    a.run("send inbox");
    assert!(left_out(&a.run(&to_the_bank(&a, 12))).contains("42:changed_account"));
    assert_eq!(texts(&a.read("run.xml"), "IBAN"), [OWN, BRAVO]);
}

#[test]
fn a_copy_or_a_correction_with_another_account_stops_its_bill() {
    let copies: [fn(&Desk); 3] = [
        |a| issue(a, "41=25", 9, &to(OTHER)),
        |a| a.write("inbox/copy.xml", &a.read("inbox/41.xml").replace(BRAVO, OTHER)),
        |a| {
            a.correct("K1=25", Some("41"));
            let terms = format!("</IssueDate><PaymentMeans>{}</PaymentMeans>", to(OTHER));
            a.write("inbox/K1.xml", &a.read("inbox/K1.xml").replace("</IssueDate>", &terms));
        },
    ];
    for copy in copies {
        let a = Desk::new();
        issue(&a, "40=5", 1, &to(BRAVO));
        issue(&a, "41=25", 9, &to(BRAVO));
        a.run("send inbox");
        a.run(&to_the_bank(&a, 1));
        copy(&a);
        a.run("send inbox");
        a.confirm_open("41", 25);
        assert_eq!(left_out(&a.attempt(&to_the_bank(&a, 9))[0]), "41:changed_account");
        a.run(&format!("{} --new-account {OTHER}", to_the_bank(&a, 9)));
        assert_eq!(texts(&a.read("run.xml"), "IBAN"), [OWN, OTHER]);
    }
}

#[test]
fn a_second_computer_knows_the_accounts_of_earlier_documents_and_payments() {
    for was_paid in [false, true] {
        let a = Desk::new();
        issue(&a, "41=25", 1, &to(BRAVO));
        a.run("send inbox");
        was_paid.then(|| a.run(&to_the_bank(&a, 1)));
        a.discard("41");
        issue(&a, "42=140", 9, &to(OTHER));
        let laptop = a.recovered("laptop");
        laptop.run("send inbox");
        assert_eq!(left_out(&laptop.attempt(&to_the_bank(&a, 9))[0]), "42:changed_account");
    }
}

/// A proposal that pays one bill of B's to this account.
fn propose_to(a: &Desk, account: &str, number: &str, euros: &str) {
    propose(a, number, &[("Bravo", euros, number)]);
    let creditor = format!("</Cdtr><CdtrAcct><Id><IBAN>{account}</IBAN></Id></CdtrAcct>");
    a.write("proposal.xml", &a.read("proposal.xml").replace("</Cdtr>", &creditor));
}

#[test]
fn the_account_that_a_proposal_has_paid_counts_against_a_later_einvoice() {
    let a = after_a_setoff();
    propose_to(&a, BRAVO, "RE3", "70.00");
    a.run(BY_PROPOSAL);
    issue(&a, "RE5=140", 9, &to(OTHER));
    a.run("send --add inbox");
    assert!(left_out(&a.attempt(&to_the_bank(&a, 9))[0]).contains("RE5:changed_account"));
}

#[test]
fn a_proposal_pays_no_account_that_documents_or_payments_contradict_until_a_person_accepts_it() {
    for was_paid in [false, true] {
        let a = Desk::new();
        a.run("contact Bravo B");
        issue(&a, "RE41=25", 1, &to(BRAVO));
        issue(&a, "RE42=140 RE43=9", 20, &to(BRAVO));
        a.run("send inbox");
        was_paid.then(|| a.run(&to_the_bank(&a, 1)));
        propose_to(&a, OTHER, "RE42", "140.00");
        assert_eq!((&*a.error_of(BY_PROPOSAL), a.offered("RE42")), ("changed_account", 140));
        a.run(&format!("{BY_PROPOSAL} --new-account {OWN},{OTHER}"));
        assert_eq!(a.run(BY_PROPOSAL)["is_repeated"], true);
        propose_to(&a, OTHER, "RE43", "9.00");
        a.run(BY_PROPOSAL);
        assert_eq!(transfers(&a), "9");
    }
}

#[test]
fn two_firms_files_of_one_day_have_two_message_ids() {
    let ids = [Desk::new(), Desk::new()].map(|a| {
        issue(&a, "41=25", 1, &to(BRAVO));
        a.run("send inbox");
        a.run(&to_the_bank(&a, 1));
        assert_eq!(transfers(&a), "25");
        texts(&a.read("run.xml"), "MsgId").concat()
    });
    assert_ne!(ids[0], ids[1]);
}
