//! What a firm is told of its standing, with nobody at the keyboard.

use serde_json::{Value, json};

use crate::{
    desk::{Desk, Fate},
    lapses::Lapse,
};

fn told(a: &Desk) -> Vec<Value> {
    a.watch("").iter().filter(|it| it["event"] == "problem").map(|it| it["error"]["code"].clone()).collect()
}

fn standing(a: &Desk) -> Value {
    a.run("status")["standing"].take()
}

#[test]
fn a_firm_is_told_once_that_its_run_was_abandoned_its_book_has_expired_or_it_is_suspended() {
    let a = Lapse::Charter.desk();
    assert_eq!(a.send("1=1")["is_suspended"], false);
    a.close();
    a.cooperative.abandon();
    assert_eq!((&standing(&a)["abandoned"], &standing(&a)["has_expired"]), (&json!([1]), &json!(false)));
    assert_eq!(a.error_of("statement --run 1"), "abandoned");
    assert_eq!(told(&a), ["abandoned"]);

    a.night("");
    assert_eq!(standing(&a)["has_expired"], true);
    assert!(!a.text("status").contains("hold your book"));
    assert_eq!(told(&a), ["book_expired"]);
    assert!(told(&a).is_empty());

    a.cooperative.suspend("A");
    assert_eq!(a.send("1=1")["is_suspended"], true);
    assert_eq!(told(&a), ["suspended"]);
}

#[test]
fn a_book_is_not_called_expired_while_an_abandonment_could_bring_it_back() {
    let a = Lapse::Charter.desk();
    a.send("1=1");
    a.close();
    assert_eq!(told(&a), ["book_ending"]);
}

#[test]
fn a_book_that_a_cut_quota_ended_is_called_neither_expired_nor_about_to() {
    let a = Lapse::Quota.desk();
    a.send("1=1");
    a.close();
    a.cooperative.set_quota("A", 0);
    assert_eq!(told(&a), ["book_ended"]);
    a.cooperative.abandon();
    let text = a.text("status");
    assert!(
        text.contains("quota") && !text.contains("expired") && !text.contains("hold your book"),
        "{text}"
    );

    a.cooperative.set_quota("A", 100);
    a.send("1=2");
    assert_eq!(standing(&a)["was_ended"], false);
}

#[test]
fn watch_tells_of_an_abandoned_run_however_late_it_looks() {
    let a = Desk::new();
    a.send("1=1");
    a.close();
    a.cooperative.abandon();
    a.night("");
    assert_eq!(told(&a), ["abandoned"]);
    assert!(a.watch("").is_empty());
}

/// A moment later the queue is empty too, and nothing but the warning is left to do.
#[test]
fn a_warning_is_told_although_watch_is_killed_as_its_book_is_saved() {
    for is_queue_empty in [false, true] {
        let a = Desk::new();
        a.send("1=1 2=2");
        a.withdraw("1");
        a.export("open.csv", "1=1 2=2");
        a.killed("watch --once open.csv --notify false", Fate::Admitted);
        if is_queue_empty {
            a.run("send");
        }
        let notify = format!("cat >>{}", a.path("told").display());
        assert!(a.type_in(&["watch", "--once", "open.csv", "--notify", &notify], false).is_success);
        assert!(a.read("told").contains("withdrawn"));
    }
}

/// The Python module reads events from there, since those in a pipe are lost with their reader.
#[test]
fn events_stay_in_the_outbox_in_their_order() {
    let a = Desk::new();
    std::fs::create_dir(a.path("outbox")).unwrap();
    let printed = ["1=2", "1=1"].map(|rows| {
        a.export("open.csv", rows);
        a.run("watch --once open.csv --outbox outbox")
    });
    assert_eq!(
        printed,
        [1, 2].map(|it| serde_json::from_str::<Value>(&a.read(&format!("outbox/{it}.json"))).unwrap())
    );
}

#[test]
fn each_way_of_telling_gets_each_setoff_once_whichever_looks_first() {
    let a = Desk::new();
    let ways = ["--notify true", "--outbox outbox", "--statements to-book", ""];
    ["outbox", "to-book"].iter().for_each(|it| std::fs::create_dir(a.path(it)).unwrap());
    let runs_told = |way| {
        let events = a.watch(way).into_iter().filter(|it| it["event"] == "setoff");
        Vec::from_iter(events.map(|it| it["run"].as_u64().unwrap()))
    };
    a.send("1=100 >2=100");
    a.night("1=30 >2=30");
    assert_eq!(runs_told(ways[0]), [1]);
    assert_eq!(runs_told(ways[1]), [1]);
    a.send_booked(1, "1=70 >2=70");
    a.night("1=5 >2=5");
    for expected in [vec![2], vec![]] {
        ways.iter().for_each(|way| assert_eq!(runs_told(way), expected, "{way}"));
    }
    assert!(a.read("to-book/statement-2.csv").contains("5.00"));
}

#[test]
fn statements_that_cannot_be_written_keep_no_setoff_from_the_firms_command() {
    let a = Desk::new();
    a.send("1=100 >2=100");
    a.night("1=30 >2=30");
    a.write("no-folder", "");
    let notify = format!("cat >>{}", a.path("told").display());
    assert!(
        !a.type_in(&["watch", "--once", "--statements", "no-folder", "--notify", &notify], false).is_success
    );
    assert!(a.read("told").contains("30.00 set off"));
}

#[test]
fn watch_writes_no_statements_where_it_would_read_them() {
    let a = Desk::new();
    a.issue("1=1");
    let line = |folder| format!("watch --once inbox --statements {}", a.path(folder).display());
    for folder in ["inbox", "inbox/to/book", "office/../inbox/to-book"] {
        assert_eq!(a.error_of(&line(folder)), "usage");
    }
    assert_eq!(a.run(&line("inbox-to-book"))["event"], "saved");
}

#[test]
fn nobody_is_called_an_outsider_by_a_list_of_members_that_may_be_old() {
    let a = Desk::with_a_list_of_members();
    a.send(">1=1");
    a.cooperative.enrol("D", gridlock_protocol::SecretKey::generate().public());
    let refuses = gridlock_in_process::Conduct::Liar(|_| gridlock_protocol::Refusal::Malformed.into());
    a.cooperative.faults().conduct.fill(refuses);
    a.export("new.csv", ">D/1=1");
    assert_eq!(a.run("check new.csv")["findings"], json!([]));
}

/// B is a member, and D is not.
#[test]
fn a_firm_receives_nothing_but_its_own_setoffs() {
    let a = Desk::new();
    let findings = |rows| a.send(rows)["findings"].as_array().unwrap().len();
    assert_eq!(findings("1=1"), findings("D/1=1"));
}

#[test]
fn watch_says_once_of_each_invoice_that_it_waits_for_a_confirmation() {
    let a = Desk::new();
    let round = || {
        let command = format!("cat >>'{}'", a.path("told").display());
        let printed = a.type_in(&["watch", "--once", "inbox", "--notify", &command], true);
        let told = std::fs::read_to_string(a.path("told")).unwrap_or_default();
        [
            printed.out.matches(r#""event":"problem""#).count(),
            told.matches("run `confirm --counterparty").count(),
        ]
    };
    let days = |days: i64| a.cooperative.pass(jiff::SignedDuration::from_hours(24 * days));
    a.issue("41=10 42=20");
    assert_eq!(round(), [0, 0]);
    days(20);
    a.issue("43=30");
    assert_eq!(round(), [0, 0]);
    days(11);
    assert_eq!(round(), [1, 1], "two have run out, although no file has changed");
    assert_eq!(round(), [0, 1]);
    a.discard("41");
    assert_eq!(round(), [0, 1], "one fewer is no news, and nor is a new book");
    days(20);
    assert_eq!(round(), [1, 2]);
    a.run("confirm --all");
    assert_eq!((round(), &*a.offer()), ([0, 2], "42=20 43=30"));
    days(31);
    assert_eq!(round(), [1, 3]);
}
