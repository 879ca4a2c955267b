//! A change means what it meant when it was given, however late or often it is applied, and none blocks another.

use std::sync::Mutex;

use gridlock_client::{Basis, Firm};
use gridlock_in_process::Conduct::{Honest, Liar};
use gridlock_protocol::{Limits, Refusal, Response, RunId};

use crate::{
    computers::two_computers,
    desk::{Desk, Fate},
    rows::many,
};

/// Leaves a command's change in the queue.
pub fn fails(a: &Desk, line: &str) {
    a.cooperative.faults().conduct.fill(Liar(|_| Refusal::Malformed.into()));
    a.error_of(line);
    a.cooperative.faults().conduct.fill(Honest);
}

#[test]
fn files_that_are_over_the_quota_block_no_withdrawal() {
    for are_einvoices in [true, false] {
        let a = Desk::new();
        a.cooperative.set_quota("A", 60);
        a.send("C/41=1000 C/42=5 C/43=7");
        a.export("inbox/open.csv", "C/41=1000 C/42=5");
        if are_einvoices {
            a.issue(&many(300))
        } else {
            a.export("inbox/all.csv", &many(300))
        }
        assert_eq!(a.error_of("send inbox"), "over_quota");
        assert_eq!(a.offer(), "C/41=1000 C/42=5");
        a.run("withdraw --counterparty C --number 41");
        assert_eq!(a.offer(), "C/42=5");
    }
}

#[test]
fn padding_or_queued_files_that_are_over_the_quota_block_no_withdrawal() {
    for line in ["padding --at-least 500", "send large.csv"] {
        let a = Desk::new();
        a.cooperative.set_quota("A", 60);
        a.send("1=5 2=5");
        a.export("large.csv", &many(300));
        a.cooperative.faults().conduct.fill(Liar(|_| Refusal::Malformed.into()));
        a.attempt(line);
        a.cooperative.faults().conduct.fill(Honest);
        assert_eq!(a.withdraw("1")["dropped"][0]["code"], "over_quota");
        assert_eq!(a.offer(), "2=5");
    }
}

#[test]
fn a_bill_is_withdrawn_from_a_book_that_a_cut_quota_has_spared() {
    let a = Desk::new();
    a.send(&many(29));
    a.cooperative.set_quota("A", 20);
    assert_eq!(a.offered("1"), 5);
    assert_eq!(a.withdraw("1")["dropped"][0]["code"], "over_quota");
    assert_eq!(a.offered("1"), 0);
    a.cooperative.set_quota("A", 224);
    a.send(&many(29));
    assert_eq!((a.offered("1"), a.offer().split(' ').count()), (0, 28));
}

#[test]
fn putting_the_rest_back_twice_lifts_no_withdrawal() {
    for line in ["withdraw --undo --all", "withdraw --undo --counterparty B"] {
        for fate in [None, Some(Fate::Lost), Some(Fate::Admitted)] {
            let old = Desk::new();
            (0..3).for_each(|_| drop(old.send("41=1000 42=50")));
            let a = old.with_a_new_key("new");
            a.run("recover");
            a.send("41=1000 42=50");
            a.withdraw("41");
            match fate {
                Some(fate) => a.killed(line, fate),
                None => drop(a.run(line)),
            }
            a.run(line);
            a.send("41=1000 42=50");
            assert_eq!(a.offer(), "42=50", "{line}, {fate:?}");
        }
    }
}

#[test]
fn a_long_queue_is_applied_once() {
    let a = Desk::new();
    a.send("41=1000 1=5");
    a.withdraw("41");
    fails(&a, "withdraw --undo --counterparty B --number 41");
    fails(&a, "withdraw --counterparty B --number 41");
    (0..15).for_each(|_| fails(&a, "withdraw --counterparty B --number 1"));
    let paths = a.folder().join("queue").read_dir().unwrap().map(|it| it.unwrap().path());
    let queue = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
    a.run("send");
    queue.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    a.run("send");
    a.send("41=1000 1=5");
    assert_eq!(a.offer(), "");
}

#[test]
fn an_undo_that_found_nothing_lifts_no_later_withdrawal() {
    let a = Desk::new();
    a.send("41=1000");
    fails(&a, "withdraw --undo --counterparty B --number 41");
    fails(&a, "withdraw --counterparty B --number 41");
    assert_eq!(a.error_of("send open.csv --booked-through 9"), "not_published");
    a.run("send");
    a.send("41=1000");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_queued_withdrawal_of_a_number_that_is_on_both_sides_holds() {
    let a = Desk::new();
    a.send("1=1000 >1=5");
    fails(&a, "withdraw --counterparty B --number 1");
    a.run("send");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_queued_undo_refuses_no_export_that_was_written_after_it() {
    let a = Desk::new();
    a.send("41=1000 9=5");
    a.withdraw("9");
    fails(&a, "withdraw --undo --counterparty B --number 9");
    a.watch_export("9=5");
    assert_eq!(a.offer(), "9=5");
}

#[test]
fn a_bill_is_out_on_the_pay_days_of_both_computers() {
    let [office, laptop] = two_computers("41=1000");
    fails(&office, &format!("pay-day --counterparty B --number 41 {}", office.date(1)));
    laptop.pay_in(11, "41");
    office.quiet_nights(10);
    assert_eq!(office.send("41=1000")["dropped"][0]["code"], "overtaken");
    assert_eq!(office.offer(), "");
}

#[test]
fn a_book_without_receipts_overtakes_no_change_of_its_own_folder() {
    let a = Desk::new();
    a.send("41=1000");
    let pay_in = |days| format!("pay-day --counterparty B --number 41 {}", a.date(days));
    a.killed(&pay_in(12), Fate::Admitted);
    fails(&a, &pay_in(20));
    assert!(a.run("send")["dropped"].is_null());
    assert_eq!(a.days_left("41"), Some(13));
}

/// The servers' first answers are from just before the laptop's second book.
#[test]
fn a_command_asks_again_if_the_other_computer_has_replaced_the_book() {
    static EARLIER: Mutex<Option<Response>> = Mutex::new(None);
    for line in ["withdraw --counterparty B --number 3", "status", "recover"] {
        let [office, laptop] = two_computers("1=5 2=5 3=5");
        laptop.withdraw("1");
        office.cooperative.faults().conduct.fill(Liar(|response| {
            if matches!(response, Response::Account(_)) {
                EARLIER.lock().unwrap().get_or_insert(response.clone());
            }
            response
        }));
        laptop.withdraw("2");
        office.cooperative.faults().conduct.fill(Liar(|response| {
            let mut earlier = EARLIER.lock().unwrap();
            earlier.take_if(|_| matches!(response, Response::Refused(Refusal::NotKept)));
            earlier.clone().filter(|_| matches!(response, Response::Account(_))).unwrap_or(response)
        }));
        office.run(line);
        assert!(EARLIER.lock().unwrap().is_none());
    }
}

#[test]
fn a_withdrawal_is_saved_after_any_number_of_books() {
    let a = Desk::with(Limits { max_books_a_run: 3, ..Limits::default() });
    (0..3).for_each(|_| drop(a.send("1=5")));
    a.attempt("withdraw --all");
    assert_eq!(a.offer(), "");
}

#[test]
fn a_change_that_another_program_has_rejected_fails_its_own_sending() {
    let a = Desk::new();
    a.send("1=5");
    let firm = Firm::open_on(a.cooperative.host(), &a.folder()).unwrap();
    firm.replace_invoices(Vec::new(), Basis::AfterRun(RunId(9))).unwrap();
    a.run("send");
    let sent = tokio::runtime::Runtime::new().unwrap().block_on(firm.send(|_| {}));
    assert_eq!(sent.err().map(|error| error.code()), Some("not_published"));
}

#[test]
fn a_bill_that_a_refused_export_shows_as_paid_does_not_return_with_an_earlier_one() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 60);
    a.export("earlier.csv", "C/41=1000 C/42=5");
    a.run("send earlier.csv");
    a.export("later.csv", &format!("C/42=5 {}", many(300)));
    assert_eq!(a.error_of("send later.csv"), "over_quota");
    assert_eq!(a.offer(), "C/42=5");
    a.attempt("send earlier.csv");
    assert_eq!(a.offer(), "C/42=5");
}

#[test]
fn a_rejection_that_its_killed_command_never_told_is_told_by_the_next() {
    let a = Desk::new();
    a.export("earlier.csv", "C/41=1000 C/42=5");
    a.send("C/41=1000 C/42=5");
    a.send("C/42=5");
    assert_eq!(a.error_of("send earlier.csv"), "old_files");
    assert!(a.run("send")["dropped"][0].is_null());
    a.killed("send earlier.csv", Fate::Admitted);
    assert_eq!(a.run("send")["dropped"][0]["code"], "old_files");
}

#[test]
fn a_firm_whose_export_was_over_the_quota_is_not_called_saved() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 60);
    a.send("1=5");
    a.export("later.csv", &many(300));
    assert_eq!(a.error_of("send later.csv"), "over_quota");
    let status = a.run("status").to_string();
    assert!(!status.contains(r#""is_saved":true"#));
}

#[test]
fn padding_that_a_cut_quota_has_no_room_for_blocks_no_withdrawal() {
    let a = Desk::new();
    a.run("padding --at-least 100");
    a.send("1=5 2=5");
    a.cooperative.set_quota("A", 60);
    let told = a.attempt("withdraw --counterparty B --number 1").pop().unwrap();
    assert_eq!((&told["is_saved"], &told["dropped"][0]["code"]), (&true.into(), &"over_quota".into()));
    a.send("1=5 2=5");
    assert_eq!(a.offer(), "2=5");
}

#[test]
fn a_queued_withdrawal_of_chosen_invoices_holds_although_another_book_lacks_them() {
    let [office, laptop] = two_computers("41=1000 9=5");
    let firm = Firm::open_on(office.cooperative.host(), &office.folder()).unwrap();
    firm.withdraw_invoices(|invoice| invoice.number == "41").unwrap();
    laptop.send("9=5");
    office.run("send");
    office.send_as_stated("41=1000 9=5");
    assert_eq!(office.offer(), "9=5");
}

#[test]
#[should_panic(expected = "known bug: version 2 saves no withdrawal once a run's books are used up")]
fn a_withdrawal_is_saved_after_any_number_of_books_under_version_2() {
    let a = Desk::under_version(2);
    a.send("1=5");
    (1..a.cooperative.charter().limits().max_books_a_run).for_each(|_| _ = a.run("send"));
    a.attempt("withdraw --all");
    assert_eq!(a.offer(), "", "known bug: version 2 saves no withdrawal once a run's books are used up");
}

#[test]
fn padding_that_makes_a_request_too_long_blocks_no_withdrawal() {
    let a = Desk::new();
    a.send("1=5 2=6");
    a.run("padding --at-least 500");
    a.cooperative.faults().takes_books_of = |book| book.shape.slots() < 500;
    a.cooperative.faults().conduct.fill(Liar(|response| match response {
        gridlock_protocol::Response::Refused(Refusal::Busy) => Refusal::TooLarge { max_bytes: 70_000 }.into(),
        other => other,
    }));
    assert_eq!(a.withdraw("1")["dropped_unsaved_changes"], true);
    assert_eq!(a.offer(), "2=6");
}
