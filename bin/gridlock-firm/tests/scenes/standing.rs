//! Every command says the same of where a firm stands, and what it must be told is kept until it has been.

use std::fs;

use serde_json::{Value, json};

use crate::desk::{Desk, Fate};
use crate::outages::during_an_outage;

/// An accountant's client with these rows in its inbox, which have been sent.
fn client(rows: &str) -> Desk {
    let a = Desk::new();
    fs::create_dir_all(a.path("office/inbox/exports")).unwrap();
    a.export("office/inbox/exports/open.csv", rows);
    assert_eq!(a.run("clients office --send")["saved"], 1);
    a
}

fn codes(report: &Value) -> Value {
    report["attention"].as_array().unwrap().iter().map(|it| it["code"].clone()).collect()
}

/// What needs attention, on which `clients` and `status` must agree.
#[track_caller]
fn attention(a: &Desk, expected: &[&str]) {
    let row = a.run("clients office")["clients"][0].take();
    assert_eq!(codes(&row), json!(expected));
    let status = a.run("status");
    assert_eq!((codes(&status), &status["is_saved"]), (codes(&row), &row["is_saved"]));
    assert_eq!(row["is_saved"], !expected.contains(&"not_saved"));
}

#[test]
fn a_client_is_not_saved_once_a_file_has_gone_or_changed_anywhere_in_its_inbox() {
    let changes: [fn(&Desk); 3] = [
        |a| a.remove("office/inbox/exports/open.csv"),
        |a| a.export("office/inbox/exports/open.csv", "2=2"),
        |a| a.rename("earlier.csv", "office/inbox/exports/earlier.csv"),
    ];
    for change in changes {
        let a = client("1=1 2=2");
        a.export("earlier.csv", ">3=3");
        // An empty inbox is told of besides.
        a.issue("C/41=1");
        a.rename("inbox/41.xml", "office/inbox/41.xml");
        a.export("office/inbox/exports/open.csv", "1=1 2=2");
        a.run("clients office --send");
        attention(&a, &[]);
        change(&a);
        attention(&a, &["not_saved"]);
    }
}

#[test]
fn a_firm_is_not_saved_while_its_watched_files_are_unsent() {
    let a = Desk::new();
    a.watch_export("1=1 2=2");
    a.export("open.csv", "2=2 3=abc");
    attention(&a, &["not_saved"]);
    a.watch("open.csv");
    attention(&a, &["not_saved", "held_back", "confirm"]);
    a.export("other.csv", "2=2");
    a.run("send other.csv");
    attention(&a, &[]);
}

#[test]
fn a_client_stays_saved_when_its_folder_is_moved() {
    let a = client("1=1");
    a.rename("office", "moved");
    assert_eq!(a.run("clients moved --send")["saved"], 1);
    assert_eq!(a.in_folder("moved").run("receipts").as_array().unwrap().len(), 1);
}

#[test]
fn an_unused_inbox_does_not_empty_a_book_that_watch_has_sent() {
    let a = Desk::new();
    fs::create_dir(a.path("office/inbox")).unwrap();
    a.watch_export("1=1");
    a.run("clients office --send");
    assert_eq!(a.offer(), "1=1");
}

#[test]
fn clients_tells_of_a_strangers_book_that_it_has_replaced() {
    let a = client("1=1");
    a.recovered("thief").send("1=1 666=900");
    a.export("office/inbox/exports/open.csv", "1=1 2=2");
    assert_eq!(codes(&a.run("clients office --send")["clients"][0]), json!(["from_elsewhere"]));
    attention(&a, &[]);
}

#[test]
fn a_strangers_book_is_not_forgotten_by_a_command_that_fails_or_only_looks() {
    let a = Desk::new();
    a.send("1=1");
    a.recovered("thief").send("1=1 666=900");
    let failed = a.attempt("withdraw --counterparty B --number 43").pop().unwrap();
    assert_eq!(
        [&failed["error"]["code"], &failed["was_from_elsewhere"]],
        [&json!("no_such_invoice"), &json!(true)]
    );
    attention(&a, &["from_elsewhere"]);
    assert_eq!(a.watch("")[0]["error"]["code"], "from_elsewhere");
    attention(&a, &[]);
}

#[test]
fn a_strangers_book_is_told_of_after_a_kill() {
    let a = Desk::new();
    a.send("1=1");
    a.recovered("thief").send("1=1 666=900");
    a.killed("withdraw --counterparty B --number 1", Fate::Admitted);
    assert_eq!(a.run("send")["was_from_elsewhere"], true);
}

#[test]
fn clients_and_watch_each_pass_on_every_setoff() {
    let a = client("1=100 >2=100");
    a.night("1=30 >2=30");
    a.run("clients office --send");
    assert!(a.watch("").iter().any(|it| it["event"] == "setoff"));
    a.night("1=5 >2=5");
    a.watch("");
    a.run("clients office --send");
    assert!(a.path("office/to-book/statement-2.csv").exists());
}

#[test]
fn a_withdrawal_or_a_pay_day_names_each_run_that_has_or_may_have_set_its_bill_off() {
    let a = Desk::new().with_a_sale();
    a.send("1=100 2=100 3=100");
    let runs = |report: Value| {
        Value::from_iter(
            report["setoffs"].as_array().unwrap().iter().map(|it| json!([it["run"], it["setoff_cents"]])),
        )
    };
    assert_eq!(runs(a.withdraw("3")), json!([]));
    a.night("1=30");
    a.close();
    for _ in 0..2 {
        assert_eq!(runs(a.withdraw("1")), json!([[1, 3000], [2, null]]));
    }
    assert_eq!(runs(a.pay_in(1, "2")), json!([[2, null]]));
    assert_eq!(runs(a.withdraw("3")), json!([]));
    assert!(a.text("withdraw --all").contains("run 2 may have set off invoice 2 with B"));
    let status = a.run("status");
    assert_eq!([&status["closed_runs"], &status["to_book"][0]["run"]], [&json!([2]), &json!(1)]);
    a.publish("");
    a.send_booked(2, "1=70");
    assert_eq!(runs(a.withdraw("1")), json!([]));
}

#[test]
fn a_choice_in_a_new_folder_is_saved_or_fails() {
    let a = Desk::new();
    a.send("1=1");
    let laptop = a.another("laptop");
    during_an_outage(&a, || assert_eq!(laptop.error_of("choose --drop-out-days 14"), "refused"));
    assert_eq!(laptop.run("status")["has_unsaved_changes"], true);
    laptop.run("send");
    assert_eq!(a.run("choose")["choices"]["days_before_paying"], 14);
}

#[test]
fn status_says_what_the_folder_knows_although_the_servers_fail() {
    let a = Desk::new();
    a.send("1=1");
    during_an_outage(&a, || {
        a.error_of("withdraw --all");
        assert_eq!(a.attempt("status")[0]["has_unsaved_changes"], true);
    });
}

#[test]
fn a_list_and_an_invitation_have_what_is_held_back() {
    let a = Desk::with_a_list_of_members().with_a_sale();
    a.send("D/1=100 D/2=5000 D/C1=-10 D/3=7");
    a.night("");
    a.run("withdraw --counterparty D --number 3");
    assert_eq!(a.run("invite")["partners"][0]["payable_cents"], 509_000);
    assert_eq!(a.run("list-for --counterparty D --out list.json")["invoices"], 2);

    let d = a.in_folder("partner");
    d.run("init --charter charter.toml --id D");
    a.cooperative.enrol("D", d.key().public());
    d.export("theirs.csv", ">A/1=100 >A/2=5000 >A/3=7");
    a.remove("sale.xml");
    d.run("send theirs.csv");
    let compared = d.run("compare list.json");
    assert_eq!(compared["agreed"], 2);
    assert_eq!(
        compared["credits_differ"],
        json!([{"side": "Receivable", "your_cents": 0, "their_cents": 1000}])
    );
}

#[test]
fn only_an_export_that_counts_changes_the_ledgers_ids() {
    let export = |a: &Desk, name, id| {
        a.write(name, &format!("side,counterparty,number,amount,ledger_id\npayable,B,1,100,{id}\n"));
    };
    let id = |a: &Desk| {
        a.night("");
        a.run("statement")["invoices"][0]["ledger_id"].take()
    };
    let a = Desk::new();
    export(&a, "old.csv", "");
    export(&a, "new.csv", "first");
    a.run("send new.csv");
    assert_eq!(a.error_of("send old.csv"), "old_files");
    assert_eq!(id(&a), "first");
    export(&a, "new.csv", "second");
    during_an_outage(&a, || _ = ["send new.csv", "send old.csv"].map(|line| a.error_of(line)));
    a.run("send");
    assert_eq!(id(&a), "second");
}

#[cfg(unix)]
#[test]
fn only_its_owner_can_read_a_file_with_invoices() {
    use std::os::unix::fs::PermissionsExt;

    let a = client("1=100 >2=100 D/3=3");
    a.night("1=30 >2=30");
    fs::create_dir(a.path("out")).unwrap();
    for line in [
        "watch --once --outbox out --statements out",
        "statement --out out/statement.csv",
        "list-for --counterparty B --out out/list.json",
        "invite --to D --out out/letter.txt",
    ] {
        a.run(line);
    }
    let files = Vec::from_iter(a.path("out").read_dir().unwrap().map(|it| it.unwrap().path()));
    assert_eq!(files.len(), 8);
    for path in files.into_iter().chain([a.folder()]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn a_client_is_not_saved_while_other_files_have_taken_the_place_of_its_inbox() {
    let a = client("1=1");
    a.send("1=1 2=2");
    attention(&a, &["not_saved"]);
    assert_eq!(codes(&a.run("clients office --send")["clients"][0]), json!(["not_saved"]));
    assert_eq!(a.offer(), "1=1 2=2");
    a.export("office/inbox/exports/open.csv", "1=1 3=3");
    a.run("clients office --send");
    attention(&a, &[]);
    assert_eq!(a.offer(), "1=1 3=3");
}

#[test]
fn a_firm_is_not_saved_after_files_with_an_error_until_others_have_been_taken() {
    let a = Desk::new();
    a.send("1=1 2=2");
    a.try_to_send("2=2 3=abc", "");
    a.add("4=4");
    attention(&a, &["not_saved"]);
    a.send("2=2 3=3");
    attention(&a, &[]);
    a.try_to_send("5=abc", "--add");
    attention(&a, &["not_saved"]);
    a.add("5=5");
    attention(&a, &[]);
}

#[test]
fn a_payment_that_does_not_fit_needs_attention_until_its_bills_are_confirmed() {
    let a = client(">1=1");
    a.issue("41=1000");
    a.rename("inbox/41.xml", "office/inbox/41.xml");
    let payment = "<TxDtls><RltdPties><Cdtr><Nm>Huber</Nm></Cdtr></RltdPties></TxDtls>";
    a.write("office/inbox/bank.xml", &crate::banks::batch(payment));
    assert_eq!(codes(&a.run("clients office --send")["clients"][0]), json!(["held_back", "confirm"]));
    attention(&a, &["held_back", "confirm"]);
    a.run("confirm --all");
    a.run("clients office --send");
    attention(&a, &[]);
}

#[test]
fn refused_files_outlast_an_earlier_sending_and_end_with_a_withdrawal_of_all() {
    let a = Desk::new();
    a.export("open.csv", "1=1");
    crate::queue::fails(&a, "send open.csv");
    a.try_to_send("", "");
    a.run("send");
    attention(&a, &["not_saved"]);
    assert_eq!(a.run("withdraw --all")["is_saved"], true);
}

#[test]
fn a_failed_addition_says_what_makes_it_good_and_an_empty_one_leaves_nothing_unsaved() {
    let a = Desk::new();
    a.send("1=1");
    a.try_to_send("", "--add");
    attention(&a, &[]);
    a.try_to_send("5=abc", "--add");
    let advice = a.run("send")["attention"][0]["message"].take();
    assert!(advice.as_str().unwrap().contains("add them again"), "{advice}");
}

#[test]
fn the_totals_of_einvoices_are_less_their_setoffs() {
    let a = Desk::new().with_a_sale();
    a.issue("41=1000");
    a.run("send inbox");
    a.night("41=300");
    for command in ["check inbox", "send inbox", "status"] {
        assert_eq!(
            a.run(command)["owed"]["payables"],
            json!({"count": 1, "amount_cents": 70_000}),
            "{command}"
        );
    }
}
