//! Books that are sent while several closed runs wait.

use std::fs;

use gridlock_protocol::{Limits, ServerId};

use crate::amendments::Logs;
use crate::firm::Workdir;

/// The two shares take all the room, and would not hold the input of a catch-up on four runs.
fn send_behind_waiting_runs(refreshing: u64) {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits { max_run_slots: 64, ..Limits::default() }, &["A", "B"]));
    workdir.until(7, |status| status["health"] == "Serving");
    let send = |firm, rows: &str| workdir.send(firm, rows, "").unwrap()["saved"]["run"].take();
    let first = "payable,b,1,100.00\nreceivable,b,2,30.00";
    send("A", first);
    send("B", "receivable,a,1,100.00\npayable,a,2,30.00\npayable,a,3,500.00");

    // With a file where its drafts should go, no server can store a result.
    let drafts = ServerId::ALL.map(|server| cluster.server_dir(server).join("data/runs/drafts"));
    drafts.iter().for_each(|path| fs::remove_dir_all(path).and_then(|()| fs::write(path, "")).unwrap());
    for run in 1..=4 {
        if run == refreshing {
            workdir.as_operators("refresh");
        }
        workdir.as_operators(&format!("close --run {run}"));
    }
    assert_eq!(send("A", &format!("{first}\nreceivable,b,3,500.00")), 5);
    cluster.kill(&ServerId::ALL);
    drafts.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.start_all().unwrap();

    assert_eq!(workdir.clear("A", 5)["setoff_cents"], 7000);
    assert_eq!(workdir.to_book("A"), [3000, 0, 0, 0, 7000]);
    assert_eq!(workdir.to_book("B"), [3000, 0, 0, 0, 7000]);
    assert_eq!(workdir.run("firm status --dir A").unwrap()["standing"]["was_ended"], false);
    workdir.run("firm verify --dir A").unwrap();
    workdir.until(5, |status| status["refreshed"] == 5);
}

#[test]
fn a_firm_stays_in_the_waiting_runs_and_catches_up_on_one_that_ended_with_a_refresh() {
    send_behind_waiting_runs(1);
}

#[test]
fn a_refresh_waits_for_a_firm_that_catches_up_on_an_earlier_run() {
    send_behind_waiting_runs(2);
}
