//! An accountant's clients.

use std::fs;

use gridlock_protocol::SecretKey;
use serde_json::{Value, json};

use crate::desk::Desk;

/// For each client its name, whether it is saved, the cents that it has to book, and the codes of what needs attention.
pub fn overview(a: &Desk, flags: &str) -> Value {
    let report = a.attempt(&format!("clients {} {flags}", a.path("").display())).pop().unwrap();
    let each =
        |list: &Value, key: &str| Value::from_iter(list.as_array().unwrap().iter().map(|it| it[key].clone()));
    let row = |it: &Value| {
        json!([
            it["name"],
            it["is_saved"],
            each(&it["to_book"], "setoff_cents"),
            each(&it["attention"], "code")
        ])
    };
    report["clients"].as_array().unwrap().iter().map(row).collect()
}

fn add_client(a: &Desk, id: &'static str, rows: &str) {
    a.in_folder(id).run(&format!("init --charter charter.toml --id {id}"));
    a.cooperative.enrol(id, SecretKey::load(&a.path(id).join("firm.key")).unwrap().public());
    fs::create_dir(a.path(id).join("inbox")).unwrap();
    a.export(&format!("{id}/inbox/open.csv"), rows);
}

#[test]
fn a_client_is_sent_told_of_its_setoffs_and_done_once_it_has_booked_them() {
    let a = Desk::new();
    assert_eq!(overview(&a, ""), json!([["office", false, [], ["no_book"]]]));
    fs::create_dir(a.folder().join("inbox")).unwrap();
    a.export("office/inbox/open.csv", "1=100 >2=150");
    assert_eq!(overview(&a, "--send"), json!([["office", true, [], []]]));
    a.night("1=30 >2=30");
    for flags in ["", "--send"] {
        assert_eq!(overview(&a, flags), json!([["office", true, [3000], []]]));
    }
    assert!(a.read("office/to-book/statement-1.csv").contains("30.00"));
    a.export("office/inbox/open.csv", "1=70 >2=120");
    assert_eq!(overview(&a, "--send"), json!([["office", true, [3000], ["held_back", "confirm"]]]));
    let text = a.text("clients office");
    assert!(text.contains("run `confirm --counterparty B") && text.contains("--dir"), "{text}");
    a.run("send office/inbox --booked-through 1");
    assert_eq!(overview(&a, "--send"), json!([["office", true, [], []]]));
    assert_eq!(a.offer(), "1=70 >2=120");
}

#[test]
fn one_clients_fault_is_shown_and_stops_no_other() {
    let a = Desk::new();
    a.send("1=1");
    a.cooperative.suspend("A");
    for (id, rows) in [("D", "1=abc"), ("E", "1=1"), ("F", "1=1"), ("G", "1=1")] {
        add_client(&a, id, rows);
    }
    fs::write(a.path("E/firm.json"), "{").unwrap();
    a.cooperative.enrol("F", SecretKey::generate().public());
    let expected = json!([
        ["D", false, [], ["findings", "not_saved"]],
        ["E", false, [], ["file"]],
        ["F", false, [], ["wrong_key", "not_saved"]],
        ["G", true, [], []],
        ["office", false, [], ["suspended"]],
    ]);
    assert_eq!(overview(&a, "--send"), expected);
    assert_eq!(a.cooperative.offer("G").len(), 1);
    assert_eq!(a.error_of("clients E G"), "some_clients_failed");
    a.run("clients G");
}

#[test]
fn files_that_were_not_sent_need_attention_at_every_look() {
    let a = Desk::new();
    add_client(&a, "D", "1=1");
    overview(&a, "--send");
    a.export("D/inbox/open.csv", "1=abc");
    assert_eq!(overview(&a, "")[0], json!(["D", false, [], ["not_saved"]]));
    overview(&a, "--send");
    assert_eq!(overview(&a, "")[0], json!(["D", false, [], ["not_saved", "held_back", "confirm"]]));
    a.export("D/inbox/open.csv", "2=2");
    a.in_folder("D").run("send D/inbox/open.csv");
    assert_eq!(overview(&a, "")[0], json!(["D", true, [], []]));
}

#[test]
fn an_empty_inbox_empties_the_book_only_if_it_has_been_in_use() {
    let a = Desk::new();
    fs::create_dir(a.folder().join("inbox")).unwrap();
    a.send("1=1");
    overview(&a, "--send");
    assert_eq!(a.offer(), "1=1");
    a.issue("41=1000");
    a.rename("inbox/41.xml", "office/inbox/41.xml");
    overview(&a, "--send");
    assert_eq!(a.offer(), "41=1000");
    a.remove("office/inbox/41.xml");
    assert_eq!(overview(&a, "")[0][3], json!(["empty_inbox", "not_saved"]));
    assert_eq!(overview(&a, "--send")[0][3], json!(["empty_inbox"]));
    assert_eq!(a.offer(), "");
    a.send("2=2");
    assert_eq!(overview(&a, "--send")[0][3], json!([]));
}

#[test]
fn two_folders_of_one_client_are_named_and_neither_is_sent() {
    let a = Desk::new();
    add_client(&a, "D", "1=1");
    a.another("copy");
    fs::create_dir(a.folder().join("inbox")).unwrap();
    a.export("office/inbox/open.csv", "1=100");
    let twin = |name| json!([name, false, [], ["duplicate_client"]]);
    assert_eq!(overview(&a, "--send"), json!([["D", true, [], []], twin("copy"), twin("office")]));
    assert_eq!(a.offer(), "");
    fs::remove_dir_all(a.path("copy")).unwrap();
    assert_eq!(overview(&a, "--send D/../office")[1], json!(["office", true, [], []]));
}

#[test]
fn a_run_in_doubt_needs_attention_until_a_person_says_what_is_booked() {
    let a = Desk::new();
    a.watch_export("1=100 >2=100 C/3=1");
    a.night("1=100 >2=100");
    a.watch_export("C/3=1");
    assert_eq!(overview(&a, "")[0][3], json!(["say_what_is_booked"]));
    a.send_booked(1, "C/3=1");
    assert_eq!(overview(&a, "")[0][3], json!([]));
}

#[test]
fn a_first_export_with_an_unknown_contact_saves_no_book_and_asks_who_that_is() {
    let a = Desk::new();
    add_client(&a, "D", "1=1");
    a.write("D/inbox/open.csv", "side,name,counterparty,number,amount\npayable,Dairy,,1,10.00\n");
    for _ in 0..2 {
        let told = a.text("clients D --send");
        assert!(told.contains("no firm id is known for \"Dairy\""), "{told}");
        assert!(a.cooperative.newest_book("D").is_none());
    }
    // Nothing is left in the queue for its page to send.
    assert_eq!(a.in_folder("D").error_of("send"), "no_invoices");
    a.in_folder("D").run("contact Dairy B");
    assert_eq!(overview(&a, "--send")[0], json!(["D", true, [], []]));
    assert_eq!(a.cooperative.offer("D").len(), 1);
}

#[test]
fn nor_does_it_beside_a_credit_note_or_during_an_outage_and_the_note_still_counts() {
    for is_an_outage in [false, true] {
        let a = Desk::new();
        a.write("inbox/open.csv", "side,name,counterparty,number,amount\npayable,Dairy,,1,10.00\n");
        a.credit("G1=4", Some("41"));
        if is_an_outage {
            crate::outages::during_an_outage(&a, || drop(a.watch("inbox")));
        }
        a.watch("inbox");
        assert!(a.cooperative.newest_book("A").is_none());
        a.remove("inbox/open.csv");
        a.discard("G1");
        a.issue("41=10 C/42=5");
        a.watch("inbox");
        assert_eq!(a.offer(), "C/42=5");
    }
}

#[test]
fn such_files_are_sent_at_once_if_another_computer_has_a_book() {
    let a = Desk::new();
    let laptop = a.another("laptop");
    a.issue("41=10 C/42=5");
    a.run("send inbox");
    a.write("inbox/open.csv", "side,name,counterparty,number,amount\npayable,Dairy,,1,10.00\n");
    a.credit("G1=4", Some("41"));
    laptop.watch("inbox");
    assert_eq!(a.offered("41"), 0);
}
