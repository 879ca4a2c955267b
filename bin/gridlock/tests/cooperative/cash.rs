//! A fund and its users against seven real servers.

use std::fs;

use gridlock_protocol::Limits;
use serde_json::json;

use crate::firm::Workdir;

/// A owes B 1,000, and B owes C 400. There is no circle, and B uses no fund. Only A has money there.
#[test]
fn a_deposit_of_600_discharges_a_chain_and_every_ledger_agrees_with_the_postings() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B", "C", "FUND"]);
    let on = |folder: &str, words: &str| workdir.run(&format!("firm --dir {folder} {words}")).unwrap();
    let fund = |rows: &str, flags: &str| {
        let header = "user,total_paid_in,total_asked_for,total_posted,accept_up_to";
        fs::write(dir.path().join("accounts.csv"), format!("{header}\n{rows}\n")).unwrap();
        on("FUND", &format!("fund accounts.csv --postings postings.csv --balances balances.csv {flags}"));
        ["postings.csv", "balances.csv"].map(|name| {
            let table = crate::read(dir.path(), name).replace('"', "");
            let mut rows = Vec::from_iter(
                table.lines().skip(1).map(|row| row.split(',').map(String::from).collect::<Vec<_>>()),
            );
            rows.sort();
            rows
        })
    };
    let setoffs = |firm: &str, run: u64| {
        let statement = on(firm, &format!("statement --run {run}"));
        let lines = statement["invoices"].as_array().unwrap().iter().filter(|it| it["setoff_cents"] != 0);
        json!(Vec::from_iter(lines.map(|it| json!([
            it["side"],
            it["counterparty"],
            it["number"],
            it["setoff_cents"]
        ]))))
    };
    let deposit = |firm: &str| on(firm, "cash")["cash"]["deposit_cents"].clone();

    workdir.send("A", "payable,b,1,1000.00", "").unwrap();
    workdir.send("B", "receivable,a,1,1000.00\npayable,c,2,400.00", "").unwrap();
    workdir.send("C", "receivable,b,2,400.00", "").unwrap();
    ["A", "C"].iter().for_each(|firm| _ = on(firm, "cash join FUND --accept-up-to 5000"));
    on("A", "cash pay-in 600");
    fund("A,600,0,0,5000\nC,0,0,0,5000", "--posted-through 0 --restate");

    workdir.clear("FUND", 1);
    assert_eq!(
        setoffs("A", 1),
        json!([["payable", "B", "1", 40_000], ["receivable", "FUND", "Gridlock cash", 40_000]])
    );
    assert_eq!(setoffs("B", 1), json!([["payable", "C", "2", 40_000], ["receivable", "A", "1", 40_000]]));
    assert_eq!(
        setoffs("C", 1),
        json!([["payable", "FUND", "Gridlock cash", 40_000], ["receivable", "B", "2", 40_000]])
    );
    let [postings, _] = fund("A,600,0,0,5000\nC,0,0,0,5000", "--posted-through 0");
    assert_eq!(Vec::from_iter(postings.iter().map(|it| &it[2..])), [["A", "-400.00"], ["C", "400.00"]]);
    assert_eq!([deposit("A"), deposit("C")], [20_000, 40_000]);

    // B joins, so A's last 200 can reach it. C takes its money out.
    on("A", "send");
    on("B", "cash join FUND --accept-up-to 5000");
    assert_eq!(on("C", "cash pay-out")["ask_for_cents"], 40_000);
    let accounts = "A,600,0,-400,5000\nB,0,0,0,5000\nC,0,400,400,5000";
    assert_eq!(fund(accounts, "--posted-through 1")[1][2], ["C", "0.00", "0.00", "400.00"]);

    workdir.clear("FUND", 2);
    assert_eq!(
        setoffs("A", 2),
        json!([["payable", "B", "1", 20_000], ["receivable", "FUND", "Gridlock cash", 20_000]])
    );
    let [postings, balances] = fund(accounts, "--posted-through 1");
    assert_eq!(Vec::from_iter(postings.iter().map(|it| &it[2..])), [["A", "-200.00"], ["B", "200.00"]]);
    assert_eq!(Vec::from_iter(balances.iter().map(|it| &it[1])), ["0.00", "200.00", "0.00"]);
    assert_eq!([deposit("A"), deposit("B"), deposit("C")], [0, 20_000, 0]);
}

#[test]
fn a_rehearsal_with_cash_counts_only_real_debts() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("e.csv"), "invoice,debtor,creditor,amount_cents\n1,A,B,1000\n2,B,FUND,400\n")
        .unwrap();
    let report =
        crate::json(&crate::gridlock(dir.path(), "rehearse --invoices e.csv --out o.csv --cash 60 --json"));
    assert_eq!([&report["cleared_cents"], &report["confirmed_cents"], &report["invoices"]], [1000, 1400, 2]);
    assert_eq!(report["cash"], json!({"deposits_cents": 840, "moved_cents": 600}));
    assert_eq!(crate::read(dir.path(), "o.csv"), "invoice,setoff_cents\n1,600\n2,400\n");
}
