//! `pay` against seven real servers: with three of them down, while a run is being cleared, and on a second computer.

use gridlock_protocol::{Limits, ServerId};
use serde_json::json;

use crate::firm::{CHARTER, Workdir};

#[test]
fn a_figure_needs_five_receipts_and_the_closed_run_and_is_the_same_on_another_computer() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send("A", "payable,b,1,1000.00\nreceivable,b,2,400.01", "").unwrap();
    workdir.send("B", "receivable,a,1,1000.00\npayable,a,2,400.01", "").unwrap();
    let pay =
        |folder: &str| format!("firm pay --dir {folder} --counterparty B --number 1 --booked-through 0");
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();

    // The laptop's change stays in its queue, so the bill is in run 1.
    let three = &ServerId::ALL[..3];
    cluster.kill(three);
    let failed = crate::command(dir.path(), &format!("--json {}", pay("laptop"))).output().unwrap();
    let failed = crate::json(&String::from_utf8(failed.stdout).unwrap());
    assert_eq!(
        (&failed["error"]["code"], &failed["pay_cents"]),
        (&json!("servers_unreachable"), &json!(null))
    );
    three.iter().for_each(|&server| cluster.start(server).unwrap());
    workdir.until(7, |status| status["firms"] == 2);

    workdir.as_operators("close --run 1");
    let paying = crate::command(dir.path(), &format!("--json {}", pay("A"))).output().unwrap();
    let [report, said] = [paying.stdout, paying.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(said.contains("Run 1 had closed before"), "{said}");
    let report = crate::json(&report);
    assert_eq!((&report["pay_cents"], &report["saved"]["run"]), (&json!(59_999), &json!(2)));
    assert_eq!(workdir.offered("A"), [0; 0]);

    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir new").unwrap();
    for folder in ["laptop", "new", "A"] {
        assert_eq!(workdir.run(&pay(folder)).unwrap()["bills"], report["bills"], "{folder}");
    }
}
