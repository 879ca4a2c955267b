//! Operators that are several machines, as in `docs/shards.md`.

use std::fs;
use std::path::Path;

use gridlock_cluster::{Cluster, Lifetime};
use gridlock_protocol::ServerId;
use gridlock_server::ServerDir;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::demo::wait_for;
use crate::{BINARY, command, gridlock, json, read};

/// A local cooperative that has the books for its first run.
struct Night {
    cluster: Cluster,
    dir: TempDir,
}

impl Night {
    fn with(machines: usize) -> Self {
        let dir = TempDir::new().unwrap();
        gridlock(
            dir.path(),
            "generate --economy market --firms 16 --invoices 200 --no-shows 0.1 --out e.csv",
        );
        gridlock(dir.path(), &format!("local --dir d --machines {machines}"));
        let night = Self {
            cluster: Cluster::open(BINARY.as_ref(), &dir.path().join("d"), Lifetime::WithUs).unwrap(),
            dir,
        };
        night.simulate("--steps enrol,send");
        night
    }

    fn simulate(&self, more: &str) -> String {
        gridlock(self.dir.path(), &format!("simulate --charter d/charter.toml --invoices e.csv {more}"))
    }

    fn status(&self, flags: &str) -> String {
        gridlock(self.dir.path(), &format!("status --charter d/charter.toml {flags}"))
    }

    fn run(&self) -> Value {
        json(&self.status("--json"))["servers"][0]["status"]["run"].take()
    }

    fn log(&self, server: ServerId) -> String {
        read(&self.cluster.server_dir(server), "log")
    }

    /// A member of the committee that follows so many aborts, once that has sealed a checkpoint.
    fn member_at_work(&self, aborts: usize, other_than: Option<ServerId>) -> ServerId {
        let mut member = None;
        wait_for("a checkpoint", || {
            let run = self.run();
            assert_ne!(run["phase"], "published");
            let committee: Vec<ServerId> =
                serde_json::from_value(run["committee"].clone()).unwrap_or_default();
            member = committee.into_iter().find(|&member| Some(member) != other_than);
            let has_sealed = |log: String| {
                let attempt = log.rsplit_once(&format!("attempt_number={aborts} committee"));
                attempt.is_some_and(|(_, since)| since.contains("sealed a checkpoint"))
            };
            member.is_some_and(|member| has_sealed(self.log(member)))
        });
        member.unwrap()
    }

    /// Waits for the result, and returns the aborts.
    fn assert_equals_the_rehearsal(&self) -> Vec<String> {
        let dir = self.dir.path();
        let seed = &json(&self.simulate("--steps fetch --out shared.csv --json"))["seed"];
        gridlock(
            dir,
            &format!("rehearse --invoices e.csv --out clear.csv --seed {}", seed.as_str().unwrap()),
        );
        assert_eq!(read(dir, "shared.csv"), read(dir, "clear.csv"));
        serde_json::from_value(self.run()["strikes"].take()).unwrap()
    }

    fn has_finished(&self, server: ServerId, worker: usize) -> bool {
        read(&self.cluster.worker_dir(server, worker), "log").contains("is_finished=true")
    }
}

impl Drop for Night {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.cluster.last_words(12));
        }
    }
}

/// Any five of them have three machines in the middle, so the first operator runs three shards on one.
#[test]
fn operators_with_one_two_and_three_machines_clear_what_the_rehearsal_does() {
    let night = Night::with(3);
    assert!(night.status("").contains("14 of 14 workers are ready"));
    let [first, second, ..] = ServerId::ALL;
    for (server, worker) in [(first, 1), (first, 2), (second, 1)] {
        night.cluster.signal_worker(server, worker, Signal::KILL);
    }
    wait_for("three to be missed", || night.status("").contains("11 of 14 workers are ready"));
    assert!(night.status("").contains("Worker 1 of server 2 does not answer."));
    night.cluster.kill(&ServerId::ALL[5..]);

    night.simulate("--steps close");
    assert_eq!(night.assert_equals_the_rehearsal(), [""; 0]);
    assert!(night.log(first).contains("shards=3 workers=[]"));
    wait_for("the workers", || ServerId::ALL[1..5].iter().all(|&server| night.has_finished(server, 2)));
}

/// With two servers down, the night ends only if the operators of these workers carry on without them.
#[test]
fn a_worker_that_is_killed_or_paused_costs_one_attempt() {
    let night = Night::with(2);
    night.cluster.kill(&ServerId::ALL[5..]);
    night.simulate("--steps close");
    let first = night.member_at_work(0, None);
    night.cluster.signal_worker(first, 1, Signal::KILL);
    let second = night.member_at_work(1, Some(first));
    night.cluster.signal_worker(second, 1, Signal::STOP);

    let aborts = night.assert_equals_the_rehearsal();
    assert_eq!(aborts.len(), 2, "{aborts:?}");
    night.cluster.signal_worker(second, 1, Signal::CONT);
    gridlock(night.dir.path(), "local --dir d");
    wait_for("both to be back", || night.status("").contains("7 of 7 workers are ready"));
}

fn refusal(dir: &Path, words: &str) -> String {
    let output = command(dir, words).output().unwrap();
    assert!(!output.status.success(), "{words}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn mistakes_in_setting_up_a_worker_are_named() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    assert!(refusal(dir, "demo --machines 0").contains("1..=16"));
    gridlock(
        dir,
        "local --dir d --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1",
    );
    assert!(refusal(dir, "local --dir d --machines 2").contains("founded with --machines 1"));
    fs::write(ServerDir::new(dir.join("d/server-1")).settings_path(), "workers = [\"localhost\"]").unwrap();
    assert!(refusal(dir, "server run --dir d/server-1").contains("HOST:PORT"));
    fs::create_dir(dir.join("w")).unwrap();
    assert!(refusal(dir, "server work --dir w").contains("copy identity.key and charter.toml"));
}
