//! `watch` as a real process, against seven real servers.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use gridlock_protocol::{Limits, ServerId};

use crate::firm::Workdir;
use crate::{PATIENCE, command, read};

#[test]
fn a_notifying_command_that_hangs_or_fails_stops_no_round_and_loses_no_text() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let export = |amount| {
        fs::write(
            dir.path().join("new.csv"),
            format!("side,counterparty,number,amount\npayable,b,1,{amount}"),
        )
        .unwrap();
        fs::rename(dir.path().join("new.csv"), dir.path().join("open.csv")).unwrap();
    };
    export("ten");
    let hangs = "while kill -0 $PPID; do sleep 1; done";
    let mut watch = command(dir.path(), "--json firm watch --dir A open.csv --every 1 --notify");
    let mut watch = watch.arg(hangs).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let (lines, (sender, events)) =
        (BufReader::new(watch.stdout.take().unwrap()).lines(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        lines.map_while(Result::ok).try_for_each(|line| sender.send(crate::json(&line)))
    });
    let mut events = std::iter::from_fn(|| events.recv_timeout(PATIENCE / 5).ok());
    let has_a_problem = events.any(|event| event["error"]["code"] == "findings");
    export("10.00");
    let has_saved = events.any(|event| event["event"] == "saved");
    watch.kill().unwrap();
    watch.wait().unwrap();
    assert!(has_a_problem && has_saved);

    assert_eq!(workdir.error_of("firm watch --once --dir A --notify false"), "notify_failed");
    for _ in 0..2 {
        let mut watch = command(dir.path(), "firm watch --once --dir A --notify");
        assert!(watch.arg("cat >>told").status().unwrap().success());
    }
    assert_eq!(read(dir.path(), "told").matches("your files were not sent").count(), 1);
}

#[test]
fn watch_waits_for_a_fifth_server_that_is_slow() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,1.00", "").unwrap();
    let slow = &ServerId::ALL[..3];
    slow.iter().for_each(|&server| cluster.pause(server));
    let mut watch = command(dir.path(), "firm watch --once --dir A").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(6));
    slow.iter().for_each(|&server| cluster.resume(server));
    assert!(watch.wait().unwrap().success());
}
