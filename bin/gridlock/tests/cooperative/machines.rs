//! Machines whose ports are taken, whose clocks step, or whose name servers are slow. A preloaded library does the last two.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use gridlock_cluster::{Cluster, Founding, Hosts, SimulatedFirms, Watch, preloaded};
use gridlock_economies::Books;
use gridlock_protocol::{Health, RunId, ServerId};
use gridlock_server::ServerDir;
use tempfile::TempDir;

use crate::disks::triangle;
use crate::{BINARY, Cooperative, PATIENCE, command};

const HOUR_S: i64 = 3600;

/// Every wait of the servers has a step in it: those before a repair, for a dead leader, and before a stall is reported.
#[tokio::test(flavor = "multi_thread")]
async fn clocks_that_keep_stepping_hold_up_neither_repairs_nor_the_log_nor_the_status() {
    for step_s in [-HOUR_S, HOUR_S] {
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("offsets");
        let offsets = File::create(&path).unwrap();
        offsets.set_len(64).unwrap();
        let source = include_str!("../../../../testing/promises/src/nights/clock.c");
        let binary = preloaded(BINARY.as_ref(), dir.path(), source, &format!("CLOCK_FILE={path:?}")).unwrap();
        let cooperative = Cooperative::start_with(&binary, &Founding::default()).await;
        let stepping = tokio::spawn(async move {
            for steps in 1.. {
                offsets.write_all_at(&(steps * step_s).to_ne_bytes(), 0).unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });

        let (cluster, [s1, s2, s3, ..]) = (&cooperative.cluster, ServerId::ALL);
        cluster.kill(&[s1, s2]);
        let economy = triangle();
        let books = Books::of(&economy);
        cooperative.enrol_and_save(&SimulatedFirms::everyone(&books)).await;
        cluster.start_all().unwrap();
        cooperative.until_all_seven_serve().await;

        cluster.kill(&[s1, s2, s3]);
        let mut watch = Watch::start(&cooperative.client);
        assert!(watch.until(4, |it| matches!(it.health, Health::Paused(_)), PATIENCE).await);
        stepping.abort();
    }
}

/// That is longer than a server gives to any message or report.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_published_although_every_name_takes_five_seconds_to_look_up() {
    let dir = TempDir::new().unwrap();
    let binary = preloaded(BINARY.as_ref(), dir.path(), include_str!("slow_names.c"), "").unwrap();
    let hosts = Hosts { names: ServerId::ALL.map(|_| "localhost".into()), ..Hosts::loopback().unwrap() };
    let settings = gridlock_server::Settings { threads: Some(2), ..Default::default() };
    let founding = Founding { hosts: Some(hosts), settings, ..Founding::default() };
    let cooperative = Cooperative::start_with(&binary, &founding).await;
    let economy = triangle();
    let books = Books::of(&economy);
    cooperative.enrol_and_save(&SimulatedFirms::everyone(&books)).await;
    cooperative.clear(RunId::FIRST).await;
    cooperative.until_all_seven_serve().await;
}

#[test]
fn a_server_that_cannot_listen_asks_for_amendments_only_where_it_may_call() {
    let dir = TempDir::new().unwrap();
    Cluster::found(dir.path(), &Founding::default()).unwrap();
    let server = ServerDir::new(dir.path().join("server-1"));
    let [taken, private] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    private.set_nonblocking(true).unwrap();
    // Spelt so, it is a name like any other.
    let name = format!("LocalHost:{}", private.local_addr().unwrap().port());
    let number = server.charter().unwrap().operator(ServerId::ALL[6]).address.clone();
    let charter = fs::read_to_string(server.charter_path()).unwrap();
    fs::write(server.charter_path(), charter.replace(&number, &name)).unwrap();

    for (networks, is_called) in [("", false), ("'127.0.0.0/8'", true)] {
        let settings = format!("listen = '{}'\nprivate_networks = [{networks}]", taken.local_addr().unwrap());
        fs::write(server.settings_path(), settings).unwrap();
        let output = command(dir.path(), "server run --dir server-1").output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(log.contains("cannot listen"), "{log}");
        assert_eq!(private.accept().is_ok(), is_called);
    }
}
