//! What a round of `watch` does with files that it cannot send whole, or not at once.

use gridlock_in_process::Conduct::Liar;
use gridlock_protocol::{Cutoff, Limits, Response, ScheduleMode};
use jiff::Timestamp;

use crate::{desk::Desk, outages::during_an_outage};

fn books(a: &Desk) -> usize {
    a.run("receipts").as_array().unwrap().len()
}

#[cfg(unix)]
#[test]
fn a_file_that_cannot_be_opened_stops_no_credit_note_beside_it() {
    for files in ["inbox", "inbox missing.csv"] {
        let a = Desk::new();
        a.issue("41=1000 42=5");
        a.watch("inbox");
        if files == "inbox" {
            std::os::unix::fs::symlink("nowhere", a.path("inbox/0.xml")).unwrap();
        }
        a.credit("C1=1000", Some("41"));
        a.issue("43=7");
        assert_eq!(a.error_of(&format!("watch --once {files}")), "file");
        assert_eq!(a.offer(), "42=5");
        assert_eq!((a.error_of(&format!("watch --once {files}")), books(&a)), ("file".into(), 2));
        std::fs::remove_file(a.path("inbox/0.xml")).ok();
        a.run("watch --once inbox");
        assert_eq!(a.offer(), "42=5 43=7");
    }
}

#[test]
fn files_that_another_command_has_rejected_do_not_pass_for_sent() {
    let a = Desk::new();
    a.export("old.csv", "1=1 2=2 3=3");
    a.watch_export("1=1 2=2");
    during_an_outage(&a, || drop(a.watch("old.csv")));
    assert_eq!(a.withdraw("1")["dropped"][0]["code"], "old_files");
    for _ in 0..2 {
        assert_eq!((a.error_of("watch --once old.csv"), books(&a)), ("old_files".into(), 2));
    }
    assert_eq!(a.run("status")["is_saved"], false);
}

#[test]
fn files_over_the_quota_cost_no_further_book_and_are_sent_once_it_is_raised() {
    let a = Desk::with(Limits { usual_slots_a_side: 4, ..Limits::default() });
    a.cooperative.set_quota("A", 60);
    a.watch_export("1=1");
    a.watch_export(&String::from_iter((1..200).map(|number| format!("{number}=1 "))));
    let before = books(&a);
    assert_eq!((a.error_of("watch --once open.csv"), books(&a)), ("over_quota".into(), before));
    a.cooperative.set_quota("A", 1000);
    a.run("watch --once open.csv");
    assert_eq!(a.offered("199"), 1);
}

#[test]
fn a_faulty_export_stops_no_payment_that_a_good_one_shows() {
    let faults: [fn(&Desk); 3] = [
        |a| a.export("invoices.csv", ">3=abc"),
        |a| a.export("invoices.csv", ">3=99999999999999"),
        |a| a.remove("invoices.csv"),
    ];
    // A row that cannot be read stops its own side.
    for (fault, sale) in faults.into_iter().zip([0, 3, 3]) {
        let a = Desk::new();
        a.export("bills.csv", "1=1 2=20");
        a.export("invoices.csv", ">3=3");
        a.watch("bills.csv invoices.csv");
        a.export("bills.csv", "2=15 4=4");
        fault(&a);
        a.error_of("watch --once bills.csv invoices.csv");
        assert!(
            a.offered("1") == 0 && a.offered("2") <= 15 && a.offered("4") == 0 && a.offered(">3") == sale
        );
        a.export("invoices.csv", ">3=3");
        a.run("watch --once bills.csv invoices.csv");
        assert_eq!(a.offer(), "2=15 4=4 >3=3");
    }
}

#[test]
fn an_export_that_was_away_for_a_round_counts_again() {
    let a = Desk::new();
    a.export("one.csv", "1=1");
    a.export("two.csv", "C/2=2");
    a.watch("one.csv two.csv");
    a.rename("two.csv", "away");
    assert_eq!(a.error_of("watch --once one.csv two.csv"), "file");
    a.rename("away", "two.csv");
    a.run("watch --once one.csv two.csv");
    assert_eq!(a.offer(), "1=1 C/2=2");
}

/// The charter has no cutoff at all, as after an amendment that the open run does not follow.
#[test]
fn the_last_chance_goes_by_the_open_runs_own_cutoff() {
    let closes_now = Liar(|mut response| {
        if let Response::Status(status) = &mut response {
            status.next_cutoff = Some(Cutoff { at: Timestamp::UNIX_EPOCH, mode: ScheduleMode::Fixed });
        }
        response
    });
    for command in ["watch --once office/inbox", "clients office --send"] {
        let a = Desk::with(Limits { max_books_a_run: 12, ..Limits::default() });
        std::fs::create_dir(a.path("office/inbox")).unwrap();
        for rows in ["1=4", "1=3", "1=2", "1=1"] {
            a.export("office/inbox/open.csv", rows);
            a.attempt(command);
        }
        assert_eq!(a.offer(), "1=2");
        a.cooperative.faults().conduct.fill(closes_now);
        a.run(command);
        assert_eq!(a.offer(), "1=1");
    }
}

#[test]
fn a_bill_that_was_sent_by_hand_and_has_gone_again_between_two_rounds_is_taken_out() {
    for line in ["send inbox", "send --add inbox/42.xml"] {
        let a = Desk::new();
        a.issue("7=5");
        a.watch("inbox");
        a.issue("42=640");
        a.run(line);
        a.discard("42");
        assert_eq!(a.run("status")["is_saved"], false);
        a.watch("inbox");
        assert_eq!((&*a.offer(), &a.run("status")["is_saved"]), ("7=5", &true.into()));
    }
}

#[test]
fn watch_reads_an_export_again_when_an_answer_is_corrected() {
    let a = Desk::new();
    a.learn("41 42 C/43");
    let rows = "payable,B,41,300,E\npayable,B,42,5,open\npayable,C,43,7,open";
    a.write("open.csv", &format!("side,counterparty,number,amount,status\n{rows}"));
    // `E` may mark a credit.
    for (meaning, offer) in [("debt", "41=300 42=5 C/43=7"), ("no-debt", "C/43=7")] {
        a.run(&format!("meaning payables status E {meaning}"));
        a.watch("open.csv");
        assert_eq!(a.offer(), offer);
    }
}

#[test]
fn a_refused_export_costs_one_book_although_a_person_has_sent_before() {
    let a = Desk::new();
    a.export("old.csv", "1=5 2=6");
    a.watch_export("1=5");
    a.run("send open.csv");
    a.rename("old.csv", "open.csv");
    (0..3).for_each(|_| drop(a.watch("open.csv")));
    assert_eq!(a.cooperative.newest_book("A").unwrap().sequence, 3);
}

#[test]
fn a_bill_that_another_computer_has_sent_and_has_gone_again_between_two_rounds_is_taken_out() {
    let a = Desk::new();
    a.issue("7=5");
    a.watch("inbox");
    a.issue("42=640");
    a.another("laptop").run("send inbox");
    a.discard("42");
    a.watch("inbox");
    assert_eq!(a.offer(), "7=5");
}

#[test]
fn two_computers_that_watch_one_folder_do_not_answer_each_others_books() {
    let a = Desk::new();
    let laptop = a.another("laptop");
    a.issue("7=5 8=6");
    let rounds = || (0..3).for_each(|_| _ = [&a, &laptop].map(|it| it.watch("inbox")));
    rounds();
    a.discard("8");
    rounds();
    assert_eq!([books(&a), books(&laptop)], [2, 2]);
}

#[test]
fn a_temporary_file_does_not_have_watch_undo_what_a_person_has_added() {
    let a = Desk::new();
    a.issue("41=100");
    a.watch("inbox");
    a.add("P1=-100");
    a.write("inbox/.lock", "");
    a.remove("inbox/.lock");
    a.watch("inbox");
    assert_eq!(a.offer(), "");
}
