//! Notices of setoff, from seven real servers of which two are down, and across a refresh of the seeds.

use std::time::Duration;

use gridlock_book::{ReferenceTag, normalise_number};
use gridlock_client::Firm;
use gridlock_cluster::Hosts;
use gridlock_protocol::{Limits, RunId, ServerId};
use serde_json::{Value, json};

use crate::amendments::Logs;
use crate::firm::{CHARTER, Workdir};
use crate::{files_under, read};

impl Workdir<'_> {
    /// What a stranger learns from a firm's notice. A server may still be copying the result, so it waits.
    fn notice(&self, from: &str, to: &str, run: u64) -> Value {
        let write = format!("firm notice --dir {from} --counterparty {to} --run {run} --out notice.txt");
        let pause = |_: &_| std::thread::sleep(Duration::from_millis(500));
        assert!((0..60).inspect(pause).any(|_| self.run(&write).is_ok()), "{:?}", self.run(&write));
        self.run(&format!("firm verify-notice --dir nowhere {CHARTER} notice.txt")).unwrap()
    }
}

#[test]
fn a_notice_verifies_from_the_charter_alone_and_shows_no_other_line() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) =
        &Logs(workdir.found(Limits { refresh_every_runs: 2, ..Limits::default() }, &["A", "B", "CAFE"]));
    workdir
        .send("A", "payable,b,INV-001,100.00\npayable,b,4,7.00\nreceivable,cafe,SECRET-2,30.00", "")
        .unwrap();
    workdir.send("B", "receivable,a,1,100.00\npayable,cafe,3,50.00", "").unwrap();
    workdir.send("CAFE", "payable,a,SECRET-2,30.00\nreceivable,b,3,50.00", "").unwrap();
    cluster.kill(&ServerId::ALL[1..3]);
    workdir.clear("A", 1);

    let line = |side, number, earlier, open: Option<u64>, setoff| {
        let reference = format!("{:016x}", ReferenceTag::of(&normalise_number(number)).0);
        json!([{"side": side, "reference": reference, "given_number": number, "number": null, "earlier_cents": earlier, "open_cents": open, "setoff_cents": setoff}])
    };
    let of_b = workdir.notice("B", "a", 1);
    let of_a = workdir.notice("A", "b", 1);
    assert_eq!(of_a["invoices"], line("Payable", "INV-001", 0, Some(10_000), 3000));
    assert_eq!(of_b["invoices"], line("Receivable", "1", 0, Some(10_000), 3000));
    let date = &workdir.run("firm statement --dir A --run 1").unwrap()["date"];
    assert!(of_a["date"] == *date && of_b["date"] == *date);

    let confirmed = workdir.run("firm verify-notice --dir B notice.txt").unwrap();
    assert_eq!(
        (&confirmed["numbers_confirmed"], &confirmed["invoices"][0]["number"]),
        (&json!(true), &json!("INV-001"))
    );
    let text = read(dir.path(), "notice.txt");
    assert!(!text.contains("CAFE") && !text.contains("SECRET"));
    for (from, to) in [("30.00", "90.00"), ("To:   B", "To:   CAFE"), ("Proof -----\n0", "Proof -----\n1")] {
        std::fs::write(dir.path().join("forged.txt"), text.replace(from, to)).unwrap();
        assert_eq!(workdir.error_of(&format!("firm verify-notice {CHARTER} forged.txt")), "bad_notice");
    }

    // The cafe first looks when the seeds of run 1 are gone, and gets that run's notice all the same.
    workdir.clear("A", 2);
    workdir.until(5, |status| status["refreshed"] == 2);
    assert_eq!(workdir.error_of("firm notice --dir A --counterparty b --run 2 --out none.txt"), "no_setoff");
    let late = workdir.notice("CAFE", "b", 1);
    assert_eq!((&late["run"], &late["invoices"]), (&json!(1), &line("Receivable", "3", 0, Some(5000), 3000)));
    cluster.kill(&ServerId::ALL);
    assert_eq!(workdir.notice("A", "b", 1), of_a);
}

/// The two numbers have one tag. A issues the first to B, and lists the second.
#[test]
fn the_other_firm_refuses_a_notice_with_a_second_number_that_the_creditor_has_prepared() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A", "B"]));
    workdir.send("A", "receivable,b,AKUUYQSKTLTWLTWYK1,100.00\npayable,b,2,30.00", "").unwrap();
    workdir.send("B", "payable,a,AMJNXQOXWRTMTSOLN1,100.00\nreceivable,a,INV-02,30.00", "").unwrap();
    assert_eq!(workdir.clear("B", 1)["setoff_cents"], 3000);
    let to_a_stranger = workdir.notice("A", "b", 1);
    assert_eq!(to_a_stranger["numbers_confirmed"], false);
    let numbers = to_a_stranger["invoices"].as_array().unwrap().iter().map(|line| &line["number"]);
    assert_eq!(Vec::from_iter(numbers), [&Value::Null; 2]);
    for flags in ["", &format!(" {CHARTER}")] {
        assert_eq!(workdir.error_of(&format!("firm verify-notice --dir B notice.txt{flags}")), "bad_notice");
    }
}

/// Runs 2 and 4 end with a refresh, and all servers are restarted. B has sent another book, and then loses its folder.
#[test]
fn a_statement_that_is_first_fetched_or_recovered_after_refreshes_has_its_own_notice() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) =
        &Logs(workdir.found(Limits { refresh_every_runs: 2, ..Limits::default() }, &["A", "B", "C"]));
    workdir.send_a_circle();
    workdir.send("C", "payable,d,1,1.00", "").unwrap();
    workdir.clear("C", 1);
    workdir.send("B", "receivable,a,1,70.00\npayable,a,9,1.00", " --booked-through 1").unwrap();
    (2..=4).for_each(|run| _ = workdir.clear("C", run));
    workdir.until(7, |status| status["refreshed"] == 4 && status["has_erased_old_seeds"] == true);
    cluster.kill(&ServerId::ALL);
    ServerId::ALL[2..].iter().for_each(|&server| cluster.start(server).unwrap());

    workdir.run(&format!("firm init --dir heir --id B --key B/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir heir").unwrap();
    for notice in [workdir.notice("A", "b", 1), workdir.notice("heir", "a", 1)] {
        assert_eq!((&notice["run"], &notice["invoices"][0]["setoff_cents"]), (&json!(1), &json!(3000)));
    }
}

/// No more than one server is without its disk at a time.
#[test]
fn a_statement_has_its_own_notice_after_a_refresh_and_three_new_disks() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits { refresh_every_runs: 2, ..Limits::default() }, &["A", "B"]);
    workdir.send_a_circle();
    (1..=2).for_each(|run| _ = workdir.clear("A", run));
    for &server in &ServerId::ALL[..3] {
        cluster.wipe(server).unwrap();
        cluster.start(server).unwrap();
        workdir.until(7, |status| status["health"] == "Serving" && status["refreshed"] == 2);
    }
    assert_eq!(workdir.notice("B", "a", 1)["run"], 1);
}

/// No more than two servers are down at a time.
#[test]
#[should_panic(expected = "known bug: a server that was down until a refresh has no roots")]
fn a_statement_has_its_own_notice_if_two_servers_missed_its_run_and_a_third_is_down() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits { refresh_every_runs: 2, ..Limits::default() }, &["A", "B"]);
    workdir.until(7, |status| status["health"] == "Serving");
    cluster.kill(&ServerId::ALL[..2]);
    workdir.send_a_circle();
    (1..=2).for_each(|run| _ = workdir.clear("A", run));
    cluster.start_all().unwrap();
    workdir.until(7, |status| status["health"] == "Serving" && status["refreshed"] == 2);
    cluster.kill(&ServerId::ALL[6..]);

    let firm = Firm::open(&dir.path().join("B")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        firm.recover().await.unwrap();
        firm.clone().with_timeout(Duration::from_secs(10)).fetch_attestations().await.ok();
    });
    let run = firm.notice(RunId::FIRST, "a").ok().map(|notice| notice.run);
    assert_eq!(run, Some(RunId::FIRST), "known bug: a server that was down until a refresh has no roots");
}

/// Server 7 has no roots of run 2, so with two others down that gets neither five signatures nor three refusals.
#[test]
fn a_statement_that_cannot_be_attested_costs_no_earlier_one_its_notice() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) =
        &Logs(workdir.found(Limits { refresh_every_runs: 3, ..Limits::default() }, &["A", "B"]));
    workdir.send_a_circle();
    workdir.clear("A", 1);
    let roots = cluster.server_dir(ServerId::ALL[6]).join("data/runs/roots/1");
    workdir.until(7, |status| status["published"] == 1 && roots.exists());
    cluster.kill(&ServerId::ALL[6..]);
    (2..=3).for_each(|run| _ = workdir.clear("A", run));
    cluster.start_all().unwrap();
    workdir.until(7, |status| status["health"] == "Serving" && status["refreshed"] == 3);
    cluster.kill(&ServerId::ALL[..2]);

    let firm = Firm::open(&dir.path().join("B")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        firm.recover().await.unwrap();
        firm.clone().with_timeout(Duration::from_secs(10)).fetch_attestations().await.unwrap_err();
    });
    assert_eq!(firm.notice(RunId::FIRST, "a").unwrap().run, RunId::FIRST);
}

/// Once the seeds are gone, every root of three servers rots. So does each copy of those but the last server's.
#[test]
fn a_statement_has_its_own_notice_after_its_roots_have_rotted() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) =
        &Logs(workdir.found(Limits { refresh_every_runs: 2, ..Limits::default() }, &["A", "B"]));
    workdir.send_a_circle();
    workdir.clear("A", 1);
    let files = |server, folder: &str| {
        let folder = cluster.server_dir(server).join("data/runs").join(folder);
        let files = if folder.exists() { files_under(&folder) } else { Vec::new() };
        Vec::from_iter(files.into_iter().filter(|file| file.ends_with("1")))
    };
    workdir.until(7, |_| ServerId::ALL.iter().all(|&server| files(server, "roots-of-peers").len() == 6));
    workdir.clear("A", 2);
    workdir.until(7, |status| status["refreshed"] == 2);
    cluster.kill(&ServerId::ALL);
    let own = ServerId::ALL[..3].iter().flat_map(|&server| files(server, "roots"));
    for file in own.chain(ServerId::ALL[..6].iter().flat_map(|&server| files(server, "roots-of-peers"))) {
        let mut bytes = std::fs::read(&file).unwrap();
        bytes[1..].chunks_mut(56).for_each(|row| row[20] ^= 1);
        std::fs::write(file, bytes).unwrap();
    }
    cluster.start_all().unwrap();
    assert_eq!(workdir.notice("B", "a", 1)["run"], 1);
}

/// No server has stored its roots of run 1, and all have lost the book that A had in it.
#[test]
fn a_missing_book_costs_no_other_firm_its_root() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    workdir.lose_an_older_book_of_a(cluster, &ServerId::ALL);
    let runs = |server| cluster.server_dir(server).join("data/runs");
    for server in ServerId::ALL {
        ["roots", "roots-of-peers"].iter().for_each(|it| _ = std::fs::remove_dir_all(runs(server).join(it)));
    }
    cluster.start_all().unwrap();
    workdir.until(7, |_| ServerId::ALL.iter().all(|&server| runs(server).join("roots/1").exists()));
}

/// The books of A and B are in run 1 alone, whose result is then erased but for their statements.
#[test]
fn a_statement_that_outlives_its_run_has_a_notice() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { book_expiry_runs: 1, statement_retention_runs: 1, ..Limits::default() };
    let Logs(cluster) = &Logs(workdir.found(limits, &["A", "B", "C"]));
    workdir.send_a_circle();
    for run in 1..=3 {
        workdir.send("C", "payable,d,1,1.00", "").unwrap();
        workdir.clear("C", run);
        workdir.until(7, |status| status["published"] == run);
        workdir.run("server backup --dir coop/server-1 --to backup").unwrap();
    }
    let notice = workdir.notice("A", "b", 1);
    assert_eq!((&notice["run"], &notice["invoices"][0]["setoff_cents"]), (&json!(1), &json!(3000)));

    let roots = cluster.server_dir(ServerId::ALL[0]).join("data/runs/roots");
    let rows = |run: &str| std::fs::metadata(roots.join(run)).map_or(0, |file| file.len() / 56);
    let pause = |_: &_| std::thread::sleep(Duration::from_millis(100));
    assert!(
        (0..600).inspect(pause).any(|_| ["1", "2", "3"].map(rows) == [2, 0, 1]),
        "erased statements keep roots"
    );
    workdir.run("server backup --dir coop/server-1 --to backup").unwrap();
    let own = gridlock_server::ServerDir::new(cluster.server_dir(ServerId::ALL[0])).key().unwrap().public();
    let in_the_backup = dir.path().join(format!("backup/roots/{own}"));
    let rows = |run: &str| std::fs::metadata(in_the_backup.join(run)).map_or(0, |file| file.len() / 56);
    assert_eq!(["1", "2", "3"].map(rows), [2, 0, 1], "erased statements keep roots in a backup");
}

/// Only five servers attested run 1, and one of those is replaced.
#[test]
fn a_statement_has_its_own_notice_after_a_signer_is_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    let [first, second, .., seat] = ServerId::ALL;
    workdir.until(7, |status| status["health"] == "Serving");
    cluster.kill(&[first, second]);
    workdir.send_a_circle();
    workdir.clear("A", 1);
    assert_eq!(workdir.notice("A", "b", 1)["run"], 1);
    cluster.start_all().unwrap();
    workdir.until(7, |status| status["health"] == "Serving");

    cluster.kill(&[seat]);
    let port = Hosts::loopback().unwrap().first_port;
    let newcomer = workdir.run(&format!("server init --dir newcomer --port {port}")).unwrap();
    workdir.amend(|terms| terms.operators[seat.index()] = serde_json::from_value(newcomer).unwrap());
    workdir.clear("A", 2);
    std::fs::copy(dir.path().join("coop/charter.toml"), dir.path().join("old.toml")).unwrap();
    workdir.run(&format!("charter update {CHARTER}")).unwrap();
    let notice = workdir.notice("A", "b", 1);
    let by_the_old = workdir.run("firm verify-notice --charter old.toml notice.txt");
    assert_eq!(
        by_the_old.unwrap()["invoices"],
        notice["invoices"],
        "the newcomer has not signed, and five others have"
    );
    assert_eq!((&notice["run"], &notice["invoices"][0]["setoff_cents"]), (&json!(1), &json!(3000)));
}

/// The stranger's charter is the founding one. At any time one of the two zones has another date than UTC.
#[test]
fn a_notice_has_its_date_and_its_cooperative_under_a_charter_from_before_an_amendment() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A", "B"]));
    workdir.send_a_circle();
    let is_early = jiff::Timestamp::now().as_second() % 86_400 < 11 * 3600;
    workdir.amend(|terms| {
        terms.name = "Renamed".into();
        terms.schedule.time_zone = if is_early { "LOC12" } else { "LOC-14" }.into();
    });
    workdir.clear("A", 1);
    let notice = workdir.notice("A", "b", 1);
    assert_eq!(notice["cooperative"], "Renamed");
    assert_eq!(notice["date"], workdir.run("firm statement --dir A --run 1").unwrap()["date"]);

    let date: jiff::civil::Date = notice["date"].as_str().unwrap().parse().unwrap();
    for other in [date.yesterday(), date.tomorrow()] {
        let forged = read(dir.path(), "notice.txt").replace(&date.to_string(), &other.unwrap().to_string());
        std::fs::write(dir.path().join("forged.txt"), forged).unwrap();
        assert_eq!(workdir.error_of(&format!("firm verify-notice {CHARTER} forged.txt")), "bad_notice");
    }
}
