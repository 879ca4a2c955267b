//! All seven servers are put back from old copies.

use std::fs;

use gridlock_in_process::Backup;
use gridlock_in_process::Conduct::{Honest, Liar, Mute};
use gridlock_protocol::{Account, Digest, Response, VariantSince};
use serde_json::{Value, json};

use crate::desk::Desk;

const RESTORED: &str = "servers_restored";

/// The copy is made while the firm's book has 10 each way.
fn backed_up() -> (Desk, Backup) {
    let a = Desk::new();
    a.send("1=10 >2=10");
    let backup = a.cooperative.back_up();
    (a, backup)
}

/// What `status` says is lost, on which all commands must agree however often they are run.
#[track_caller]
fn lost(a: &Desk) -> Value {
    let status = a.attempt("status").pop().unwrap();
    assert_eq!((&status["error"]["code"], &status["is_saved"]), (&json!(RESTORED), &json!(false)));
    for line in ["status", "watch --once", "send", "statement", "recover", "status"] {
        assert_eq!(a.error_of(line), RESTORED, "{line}");
    }
    for line in ["clients office", "clients office --send"] {
        let row = a.attempt(line).pop().unwrap()["clients"][0].take();
        assert_eq!((&row["attention"][0]["code"], &row["is_saved"]), (&json!(RESTORED), &json!(false)));
    }
    json!([status["restore"]["has_lost_books"], status["restore"]["lost_runs"]])
}

fn told(events: Vec<Value>) -> Vec<String> {
    let word = |it: &Value| it["code"].as_str().or(it["event"].as_str()).unwrap_or("error").to_owned();
    events.iter().map(word).collect()
}

#[test]
fn a_lost_book_is_not_called_saved_and_its_withdrawal_is_kept() {
    let a = Desk::new();
    a.send("1=10 2=10 3=10");
    let backup = a.cooperative.back_up();
    a.withdraw("1");
    a.send("1=10 3=10");
    a.cooperative.restore(&backup);
    assert_eq!(lost(&a), json!([true, []]));
    a.run("accept-restore");
    assert_eq!(a.offer(), "");
    a.send("1=10 3=10");
    assert_eq!((a.offer(), a.run("status")["is_saved"].take()), ("3=10".into(), json!(true)));
}

#[test]
fn the_book_that_has_come_back_is_ended_before_anybody_has_read_the_warning() {
    let (a, backup) = backed_up();
    a.withdraw("1");
    a.cooperative.restore(&backup);
    assert_eq!(a.offer(), "1=10 >2=10");
    assert_eq!(a.error_of("watch --once"), RESTORED);
    assert_eq!(a.offer(), "");
    a.recovered("laptop").send("1=10 >2=10");
    assert_eq!(a.offered("1"), 0, "the withdrawal is in that book");
}

#[test]
fn a_firms_only_books_may_be_lost() {
    let a = Desk::new();
    let backup = a.cooperative.back_up();
    a.send("1=10 2=10");
    a.withdraw("1");
    a.cooperative.restore(&backup);
    assert_eq!(lost(&a), json!([true, []]));
    a.run("accept-restore");
    a.send("1=10 2=10");
    assert_eq!(a.offer(), "2=10");
}

#[test]
fn another_computers_book_under_the_number_of_a_lost_one_does_not_hide_that() {
    let (a, backup) = backed_up();
    a.withdraw("1");
    a.cooperative.restore(&backup);
    a.recovered("laptop").send("1=10 >2=10");
    assert_eq!(lost(&a), json!([true, []]));
}

#[test]
fn a_second_result_is_noticed_however_far_the_servers_have_come_again() {
    for (closes, nights) in [(0, 0), (1, 0), (0, 1), (0, 2), (0, 5)] {
        let a = Desk::new();
        a.send("1=10 >2=10");
        a.night("1=1 >2=1");
        let backup = a.cooperative.back_up();
        a.night("1=4 >2=4");
        a.night("");
        a.run("status");
        a.cooperative.restore(&backup);
        (0..closes).for_each(|_| a.close());
        (0..nights).for_each(|_| a.night("1=1 >2=1"));
        assert_eq!(lost(&a), json!([false, [2, 3]]), "after {nights} nights");
    }
}

#[test]
fn a_statement_that_comes_while_few_servers_answer_does_not_hide_the_one_before() {
    let (a, backup) = backed_up();
    a.night("1=4 >2=4");
    a.run("status");
    a.cooperative.restore(&backup);
    a.night("1=1 >2=1");
    a.night("1=1 >2=1");
    a.cooperative.faults().conduct[..3].fill(Mute);
    assert_eq!(a.run("statement")["run"], 2);
    a.cooperative.faults().conduct.fill(Honest);
    assert_eq!(lost(&a), json!([false, [1]]));
}

#[test]
fn no_run_is_told_twice_and_the_first_statement_is_kept() {
    let (a, backup) = backed_up();
    fs::create_dir(a.path("statements")).unwrap();
    a.night("1=4 >2=4");
    assert_eq!(told(a.watch("--statements statements")), ["setoff"]);
    let first = fs::read(a.path("statements/statement-1.csv")).unwrap();
    a.cooperative.restore(&backup);
    a.night("1=6 >2=6");
    assert_eq!(lost(&a), json!([false, [1]]));
    assert!(a.text("statement --run 1").contains("old copies"));

    let copy = a.run("accept-restore")["accepted"]["copy"].as_str().unwrap().to_owned();
    assert_eq!(told(a.watch("--statements statements")), ["second_result"]);
    assert_eq!(fs::read(a.path("statements/statement-1.csv")).unwrap(), first);
    a.night("1=1 >2=1");
    assert_eq!(told(a.watch("--statements statements")), ["setoff"]);

    a.rename(&format!("office/{copy}"), "copy");
    let setoff = |desk: &Desk| desk.run("statement --run 1")["payables"]["setoff_cents"].take();
    assert_eq!([setoff(&a.in_folder("copy")), setoff(&a)], [400, 600]);
    for desk in [&a, &a.in_folder("copy")] {
        desk.run("verify");
    }
}

fn another_digest(truth: Response) -> Response {
    match truth {
        Response::Publication(_) => Response::Publication(VariantSince(Digest([7; 32]))),
        truth => truth,
    }
}

fn an_empty_account(truth: Response) -> Response {
    match truth {
        Response::Account(it) => {
            Response::Account(Account { sequence: 0, book: None, published: None, ..*it }.into())
        }
        truth => truth,
    }
}

#[test]
fn two_liars_raise_no_alarm() {
    let (a, _) = backed_up();
    a.night("1=4 >2=4");
    a.run("status");
    for lie in [another_digest, an_empty_account] {
        for first in [0, 5] {
            a.cooperative.faults().conduct.fill(Honest);
            a.cooperative.faults().conduct[first..first + 2].fill(Liar(lie));
            assert_eq!(a.run("status")["is_saved"], true);
        }
    }
}

#[test]
fn nor_do_two_more_that_lag_beside_them() {
    let (a, _) = backed_up();
    a.night("1=4 >2=4");
    a.run("status");
    a.cooperative.faults().conduct[..4].fill(Liar(an_empty_account));
    a.run("statement");
    a.cooperative.faults().conduct.fill(Honest);
    assert_eq!(a.run("status")["is_saved"], true);
}

/// Two liars and three that lag can agree on a time before the publication, once the result is fixed.
#[test]
fn a_statement_that_came_before_five_called_it_published_raises_no_alarm() {
    let (a, _) = backed_up();
    a.close();
    let before_publication = a.cooperative.back_up();
    a.publish("1=4 >2=4");
    a.cooperative.faults().conduct[..3].fill(Mute);
    assert_eq!(a.run("statement")["run"], 1);
    a.cooperative.faults().conduct.fill(Honest);
    a.cooperative.restore(&before_publication);
    assert_eq!(a.run("status")["is_saved"], true);
}

#[test]
fn an_old_copy_of_the_firms_own_folder_raises_no_alarm() {
    let (a, _) = backed_up();
    let laptop = a.recovered("laptop");
    a.send("1=9 >2=9");
    a.night("1=4 >2=4");
    assert_eq!(laptop.run("status")["is_saved"], true);
    assert_eq!(laptop.run("accept-restore")["accepted"], Value::Null);
}

#[test]
#[should_panic(expected = "known bug: a withdrawn bill is on offer again until its firm calls")]
fn a_book_that_was_replaced_does_not_stand_again() {
    let (a, backup) = backed_up();
    a.withdraw("1");
    a.cooperative.restore(&backup);
    assert_eq!(a.offered("1"), 0, "known bug: a withdrawn bill is on offer again until its firm calls");
}

#[test]
#[should_panic(expected = "known bug: another computer's later books hide that one was lost")]
fn nor_do_another_computers_books_beyond_the_number_of_a_lost_one_hide_that() {
    let (a, backup) = backed_up();
    a.withdraw("1");
    a.cooperative.restore(&backup);
    let laptop = a.recovered("laptop");
    ["1=10 >2=9", "1=10 >2=8", "1=10 >2=7"].into_iter().for_each(|rows| _ = laptop.send(rows));
    let status = a.attempt("status").pop().unwrap();
    assert_eq!(
        status["error"]["code"], RESTORED,
        "known bug: another computer's later books hide that one was lost"
    );
}
