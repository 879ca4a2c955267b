//! Each of a firm's commands once, as a real process against seven real servers. `ui` is in `tools/browser-test`.
//! The rules themselves are played in one process, in `bin/gridlock-firm/tests/scenes`.

use std::fs;

use gridlock_protocol::Limits;
use serde_json::json;

use crate::firm::{CHARTER, Workdir};

#[test]
fn each_command_does_its_work_over_two_nights_and_both_firms_are_shown_a_refund() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    let on = |folder: &str, words: &str| workdir.run(&format!("firm --dir {folder} {words}")).unwrap();
    let a = |words: &str| on("A", words);

    // Windows-1250, with columns, a type and dates that must be explained.
    for setting in [
        "contact Mill B",
        "columns --name Supplier --number Ref --amount Outstanding --issued Day",
        "meaning payables Type PC no-debt",
        "encoding windows-1250",
        "dates day-first",
        "padding --at-least 64",
        "choose --book-stands-days 20",
    ] {
        a(setting);
    }
    let bills =
        b"Supplier,Ref,Outstanding,Day,Note\nMill,1,100.00,03/04/2020,ra\xe8un\nMill,3,5.00,04/04/2020,\n";
    fs::write(dir.path().join("bills.csv"), bills).unwrap();
    assert_eq!(a("check --payables bills.csv")["invoices"][0]["issued"], "2020-04-03");
    assert_eq!(a("send --payables bills.csv")["saved"]["run"], 1);
    workdir.send("A", "receivable,b,2,30.00", " --add").unwrap();
    assert_eq!(a("withdraw --counterparty B --number 3")["withdrawn"], 1);
    assert_eq!(a("pay-day --counterparty B --number 1 2099-01-01")["invoices"], 1);
    workdir.send("B", "receivable,a,1,100.00\nreceivable,a,3,5.00\npayable,a,2,30.00", "").unwrap();
    assert_eq!(a("list-for --counterparty B --out list.json")["invoices"], 2);
    assert_eq!(on("B", "compare list.json")["agreed"], 2);

    assert_eq!(
        workdir.clear("A", 1),
        json!({"open_cents": 10_000, "setoff_cents": 3000, "remainder_cents": 7000})
    );
    assert_eq!(a("status")["statements"], json!([1]));
    a("notice --counterparty B --out notice.txt");
    assert_eq!(on("B", "verify-notice notice.txt")["invoices"][0]["setoff_cents"], 3000);
    assert_eq!(a("receipts").as_array().unwrap().len(), 4);
    assert_eq!(a("verify")["statements"], json!([1]));
    a("renew-charter coop/charter.toml");

    // A new folder has the withdrawal. B has paid its bill by bank as well, and both lists say that no run is booked.
    on("new", &format!("init --id A --key A/firm.key {CHARTER}"));
    assert_eq!(on("new", "recover")["invoices"], 2);
    on("new", "withdraw --undo --counterparty B --number 3");
    // Only a list that has a side can show a refund there, so each has an invoice with a third firm.
    let lists = [("new", "payable", "b", "receivable"), ("B", "receivable", "a", "payable")];
    for (folder, side, other, other_side) in lists {
        let rows = format!(
            "side,counterparty,number,amount\n{side},{other},1,100.00\n{side},{other},3,5.00\n{other_side},c,9,1.00\n\
             {side},{other},Gridlock run 0,0.00"
        );
        fs::write(dir.path().join("open.csv"), rows).unwrap();
        let events = workdir.watch(folder, "open.csv");
        assert_eq!(events[0]["refunds"][0]["amount_cents"], 3000);
        assert!(events.iter().any(|event| event["error"]["code"] == "refund"));
    }
    assert_eq!(
        workdir.clear("new", 2),
        json!({"open_cents": 7500, "setoff_cents": 0, "remainder_cents": 7500})
    );
}
