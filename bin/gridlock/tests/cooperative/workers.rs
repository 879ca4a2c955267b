//! Operators that are several machines, as in `docs/shards.md`.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, io};

use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_protocol::ServerId;
use gridlock_server::ServerDir;
use rustix::process::{Pid, Signal, kill_process};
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
        Self::in_folder(TempDir::new().unwrap(), machines)
    }

    fn in_folder(dir: TempDir, machines: usize) -> Self {
        gridlock(dir.path(), "generate --economy market --firms 8 --invoices 100 --no-shows 0.1 --out e.csv");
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

    fn wait_for_a_checkpoint_of_attempt(&self, number: usize) {
        wait_for("a checkpoint", || {
            let log = self.log(ServerId::ALL[0]);
            assert!(!log.contains("sealing the result"));
            let attempt = log.rsplit_once(&format!("attempt_number={number} committee"));
            // The second is begun only when the first is in the log.
            attempt.is_some_and(|(_, since)| since.matches("sealed a checkpoint").count() > 1)
        });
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

/// With two servers down, the night ends only if these operators carry on without their workers. In the end one runs
/// three shards on two machines, and another on one. It is one night, since a night of 21 processes takes a minute.
#[test]
fn workers_that_are_killed_or_paused_cost_one_attempt_and_never_the_result() {
    let night = Night::with(3);
    assert!(night.status("").contains("14 of 14 workers are ready"));
    let [first, second, third, ..] = ServerId::ALL;
    night.cluster.kill(&ServerId::ALL[5..]);
    night.simulate("--steps close");

    night.wait_for_a_checkpoint_of_attempt(0);
    night.cluster.signal_worker(first, 1, Signal::KILL);
    night.wait_for_a_checkpoint_of_attempt(1);
    [1, 2].into_iter().for_each(|worker| night.cluster.signal_worker(second, worker, Signal::STOP));

    let aborts = night.assert_equals_the_rehearsal();
    assert_eq!(aborts.len(), 2, "{aborts:?}");
    assert!(night.log(second).contains("shards=3 workers=[]"));
    wait_for("the others", || night.has_finished(first, 2) && night.has_finished(third, 1));
    let status = night.status("");
    assert!(status.contains("7 of 10 workers") && status.contains("Worker 1 of server 2 does not answer."));

    [1, 2].into_iter().for_each(|worker| night.cluster.signal_worker(second, worker, Signal::CONT));
    gridlock(night.dir.path(), "local --dir d");
    wait_for("all to be back", || night.status("").contains("14 of 14 workers are ready"));
}

/// No pause is as long as the grace.
#[test]
fn a_worker_that_keeps_pausing_is_blamed() {
    let (night, first) = (Night::with(2), ServerId::ALL[0]);
    night.cluster.kill(&ServerId::ALL[5..]);
    night.simulate("--steps close");
    wait_for("the shards", || night.log(first).contains("placed the shards"));
    let is_blamed = (0..12).any(|_| {
        for (signal, ms) in [(Signal::STOP, 2000), (Signal::CONT, 300)] {
            night.cluster.signal_worker(first, 1, signal);
            std::thread::sleep(Duration::from_millis(ms));
        }
        night.log(first).contains("a worker has ended an attempt")
    });
    assert!(is_blamed);
}

#[test]
fn a_server_that_was_paused_does_not_blame_its_worker() {
    let (night, first) = (Night::with(2), ServerId::ALL[0]);
    night.cluster.kill(&ServerId::ALL[5..]);
    night.simulate("--steps close");
    let of_the_worker = |words| read(&night.cluster.worker_dir(first, 1), "log").matches(words).count();
    night.wait_for_a_checkpoint_of_attempt(0);
    night.cluster.pause(first);
    wait_for("its worker to hang up", || of_the_worker("ended an attempt") > 0);
    night.cluster.resume(first);
    wait_for("the next attempt", || night.log(first).contains("attempt_number=1 committee"));
    assert!(!night.log(first).contains("a worker has ended an attempt"));
}

/// Server 1's worker is listed behind a door that lets one call through at a time, which is its server's.
fn found_with_a_hidden_worker(dir: &Path) -> Cluster {
    Cluster::found(dir, &Founding { machines: 2, ..Founding::default() }).unwrap();
    let cluster = Cluster::open(BINARY.as_ref(), dir, Lifetime::WithUs).unwrap();
    let server = ServerDir::new(cluster.server_dir(ServerId::ALL[0]));
    let worker = server.settings().unwrap().workers.remove(0);
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = fs::read_to_string(server.settings_path()).unwrap();
    fs::write(server.settings_path(), settings.replace(&worker, &door.local_addr().unwrap().to_string()))
        .unwrap();

    std::thread::spawn(move || {
        let forward = |mut from: &TcpStream, mut to: &TcpStream| {
            io::copy(&mut from, &mut to).ok();
            to.shutdown(Shutdown::Both).ok();
        };
        for caller in door.incoming().flatten() {
            let Ok(worker) = TcpStream::connect(&worker) else { continue };
            std::thread::scope(|scope| {
                scope.spawn(|| forward(&caller, &worker));
                forward(&worker, &caller);
            });
        }
    });
    cluster
}

/// With two servers down, its operator is needed.
#[test]
fn a_worker_that_only_its_server_reaches_is_left_out_and_costs_no_attempt() {
    let dir = TempDir::new().unwrap();
    let _cluster = found_with_a_hidden_worker(&dir.path().join("d"));
    let night = Night::in_folder(dir, 2);
    wait_for("the other workers", || night.status("").contains("6 of 7 workers are ready"));
    night.cluster.kill(&ServerId::ALL[5..]);
    night.simulate("--steps close");

    night.wait_for_a_checkpoint_of_attempt(0);
    assert!(night.log(ServerId::ALL[0]).contains("shards=2 workers=[]"));
    let status = night.status("");
    assert!(status.contains("4 of 5 workers") && status.contains("Worker 1 of server 1 could not be called"));
}

#[test]
fn a_worker_that_only_its_server_reaches_is_not_ready() {
    let dir = TempDir::new().unwrap();
    let cluster = found_with_a_hidden_worker(dir.path());
    let status = || gridlock(dir.path(), "status --charter charter.toml");
    gridlock(dir.path(), "local --dir .");
    wait_for("its answer", || !status().contains("Worker 1 of server 1 does not answer"));
    assert!(status().contains("Worker 1 of server 1"));
    let log = || read(&cluster.server_dir(ServerId::ALL[0]), "log");
    wait_for("the others' word", || log().matches("says that it cannot call a worker").count() >= 6);
    wait_for("the other workers", || status().contains("6 of 7 workers are ready"));
    wait_for("the cause", || status().contains("Worker 1 of server 1 could not be called"));
}

/// A signal for a paused process waits until that goes on.
#[test]
fn a_worker_names_the_signal_that_ends_it_and_outlives_a_hang_up_under_nohup() {
    let dir = TempDir::new().unwrap();
    Cluster::found(dir.path(), &Founding::default()).unwrap();
    let mut worker = Command::new("nohup")
        .args([BINARY, "server", "work", "--dir", "server-1", "--listen", "127.0.0.1:0", "--exit-with-stdin"])
        .current_dir(dir.path())
        .stdin(Stdio::piped())
        .stderr(fs::File::create(dir.path().join("log")).unwrap())
        .spawn()
        .unwrap();
    let _stdin = worker.stdin.take();
    wait_for("its start", || read(dir.path(), "log").contains("waiting for the server"));
    for signal in [Signal::HUP, Signal::STOP, Signal::TERM, Signal::CONT] {
        kill_process(Pid::from_child(&worker), signal).unwrap();
    }
    assert_eq!(worker.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    assert!(read(dir.path(), "log").contains(r#"stopping on a signal signal="SIGTERM""#));
}

#[test]
fn a_container_is_stopped_by_a_signal_that_its_first_process_notes_and_ends_on() {
    assert!(include_str!("../../../../packaging/Containerfile").contains("\nSTOPSIGNAL SIGTERM\n"));
    let in_a_container = |program| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-current-user", "--pid", "--fork", program]);
        unshare
    };
    if !in_a_container("true").status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: this user may make no namespace");
    }
    let dir = TempDir::new().unwrap();
    Cluster::found(dir.path(), &Founding::default()).unwrap();
    let mut container = in_a_container(BINARY)
        .args(["server", "work", "--dir", "server-1", "--listen", "127.0.0.1:0", "--exit-with-stdin"])
        .current_dir(dir.path())
        .stdin(Stdio::piped())
        .stderr(fs::File::create(dir.path().join("log")).unwrap())
        .spawn()
        .unwrap();
    let _stdin = container.stdin.take();
    wait_for("its start", || read(dir.path(), "log").contains("waiting for the server"));
    let first = fs::read_to_string(format!("/proc/{0}/task/{0}/children", container.id())).unwrap();
    kill_process(Pid::from_raw(first.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    assert_eq!(container.wait().unwrap().code(), Some(128 + Signal::TERM.as_raw()));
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

/// It has one machine, and the other four have two. Its memory has no limit that it can see.
#[test]
fn a_server_forecasts_the_shards_that_it_will_run_and_gets_only_one_after_it_has_died_twice_with_two() {
    let night = Night::with(2);
    let small = ServerId::ALL[0];
    let forecast = || {
        json(&night.status("--json"))["servers"][0]["status"]["forecast"]["memory_bytes"]
            .as_u64()
            .unwrap_or(0)
    };
    night.cluster.kill(&ServerId::ALL[5..]);
    night.cluster.signal_worker(small, 1, Signal::KILL);
    wait_for("a forecast for two shards", || forecast() > 800 << 20);
    night.simulate("--steps close");

    for attempt in 0..2 {
        night.wait_for_a_checkpoint_of_attempt(attempt);
        assert_eq!(night.log(small).matches("shards=2 workers=[]").count(), attempt + 1);
        night.cluster.kill(&[small]);
        night.cluster.start(small).unwrap();
    }
    night.assert_equals_the_rehearsal();
    assert_eq!(night.log(small).matches("placed the shards").count(), 2);
}
