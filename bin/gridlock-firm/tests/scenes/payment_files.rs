//! No fault and no second computer gives a payment run a second file, or hides that it has none.

use std::fs;

use serde_json::{Value, json};

use crate::clients::overview;
use crate::desk::{Desk, Fate};
use crate::outages::during_an_outage;
use crate::payment_runs::{due_by, left_out, lines};

fn is_unpaid(a: &Desk) -> bool {
    a.run("status")["attention"].as_array().unwrap().iter().any(|it| it["code"] == "not_paid")
}

fn two_bills() -> Desk {
    let a = Desk::new();
    a.send(&format!("1=100@{} 2=25@{}", a.date(0), a.date(1)));
    a
}

#[test]
fn a_run_without_a_file_needs_attention_and_later_runs_name_its_bills() {
    let faults: [fn(&Desk); 2] = [
        |a| drop(a.error_of(&due_by(a, 0).replace("run.csv", "away/run.csv"))),
        |a| a.killed(&due_by(a, 0), Fate::Admitted),
    ];
    for fault in faults {
        let a = two_bills();
        fault(&a);
        assert!(is_unpaid(&a));
        assert_eq!([left_out(&a.run(&due_by(&a, 1))), lines(&a)], ["1:no_file", "2=25"]);
        assert_eq!((&a.run(&due_by(&a, 0))["is_repeated"], &*lines(&a)), (&false.into(), "1=100"));
        assert!(!is_unpaid(&a));
        assert_eq!(a.run(&due_by(&a, 0))["is_repeated"], true);
    }
}

#[test]
fn a_failed_run_leaves_no_older_file_under_its_name() {
    let a = two_bills();
    a.run(&due_by(&a, 0));
    let older = a.read("run.csv");
    during_an_outage(&a, || drop(a.error_of(&due_by(&a, 1))));
    assert_eq!((a.path("run.csv").exists(), a.read("run.csv.earlier")), (false, older));
}

fn client() -> (Desk, String) {
    let a = Desk::new().with_a_sale();
    fs::create_dir(a.folder().join("inbox")).unwrap();
    a.export("office/inbox/open.csv", "1=100");
    overview(&a, "--send");
    let flags = format!("--send --pay-due-by {}", a.date(0));
    (a, flags)
}

fn files_for_the_bank(a: &Desk) -> usize {
    a.folder().join("to-bank").read_dir().map_or(0, Iterator::count)
}

/// The folder is not among the office's.
fn own_computer(a: &Desk) -> Desk {
    fs::create_dir(a.path("home")).unwrap();
    a.recovered("home/own")
}

#[test]
fn an_office_does_not_write_a_run_that_the_client_has_made_since_it_asked() {
    let (a, flags) = client();
    let own = own_computer(&a);
    let line = due_by(&a, 0);
    a.close();
    assert_eq!(overview(&a, &flags)[0][3][0], "waits_for_run");
    a.publish("");
    assert_eq!(own.run(&line)["is_repeated"], false);
    overview(&a, &flags);
    assert_eq!(files_for_the_bank(&a), 0);
}

#[test]
fn nor_its_own_run_whose_file_the_client_has_taken() {
    let (a, flags) = client();
    a.write("office/to-bank", "");
    overview(&a, &flags);
    a.remove("office/to-bank");
    assert!(is_unpaid(&a));
    assert_eq!(own_computer(&a).run(&due_by(&a, 0))["is_repeated"], true);
    overview(&a, &flags);
    assert_eq!((files_for_the_bank(&a), is_unpaid(&a)), (0, false));
}

#[test]
fn a_watch_that_writes_its_older_notes_back_hides_no_run() {
    let (a, flags) = client();
    let notes = a.read("office/watch.json");
    a.write("office/to-bank", "");
    overview(&a, &flags);
    a.remove("office/to-bank");
    a.write("office/watch.json", &notes);
    assert_eq!(overview(&a, &flags)[0][3], json!([]));
    assert_eq!(files_for_the_bank(&a), 1);
}

#[test]
fn an_office_that_is_stopped_just_after_a_file_writes_no_second() {
    let (a, flags) = client();
    overview(&a, &flags);
    a.remove("office/to-bank/payment-run-1.csv");
    let ticket = a.folder().join("tickets").read_dir().unwrap().next().unwrap().unwrap().path();
    fs::write(&ticket, fs::read_to_string(&ticket).unwrap().replace("written", "begun")).unwrap();
    assert_eq!((&overview(&a, &flags)[0][3], files_for_the_bank(&a)), (&json!(["not_paid"]), 0));
    assert_eq!(a.run(&due_by(&a, 0))["is_repeated"], Value::Bool(true));
    assert!(!is_unpaid(&a));
}
