//! `demo` against `rehearse`, as somebody outside would drive them.

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{fs, thread};

use gridlock_cluster::{Cluster, Lifetime};
use gridlock_protocol::ServerId;
use tempfile::TempDir;

use crate::{BINARY, PATIENCE, command, gridlock, json, read};

/// One triangle can be cleared. Each later row would add to that if it were wrongly let in.
const UNTIDY: &str = "\
invoice,debtor,creditor,amount_cents,debtor_confirms,creditor_confirms,creditor_amount_cents
\"No. 1, \"\"urgent\"\"\",\"Müller, Söhne\",a-1,1000000000000,1,1,
2,a-1,A1,999999999999,1,1,
2,A1,\"Müller, Söhne\",700,1,1,
no-show,A1,\"Müller, Söhne\",11,1,0,
other no-show,A1,\"Müller, Söhne\",12,0,1,
disputed,A1,\"Müller, Söhne\",13,1,1,14
self,A1,A1,15,1,1,
nothing,A1,a-1,0,1,1,
absent,A1,absent firm,16,1,0,
absent too,absent firm,A1,16,0,1,
";

pub fn wait_for(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

fn progress(dir: &Path) -> f64 {
    fs::read_to_string(dir.join("d/progress")).map_or(0.0, |text| text.trim().parse().unwrap())
}

fn outsider(dir: &Path) -> Cluster {
    Cluster::open(BINARY.as_ref(), &dir.join("d"), Lifetime::WithUs).unwrap()
}

fn is_all_stopped(cluster: &Cluster) -> bool {
    !ServerId::ALL.into_iter().any(|server| cluster.is_running(server))
}

#[test]
fn only_what_both_sides_confirm_is_cleared_and_the_auditor_sees_the_proof() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    fs::write(dir.join("e.csv"), UNTIDY).unwrap();
    let clear =
        json(&gridlock(dir, "rehearse --invoices e.csv --out clear.csv --until-optimal --audit --json"));
    gridlock(dir, "demo --invoices e.csv --out shared.csv --until-optimal --audit --report r.json --dir d");

    let expected = "invoice,setoff_cents\n\"No. 1, \"\"urgent\"\"\",700\n2,700\n2,700\nno-show,0\n\
                    other no-show,0\ndisputed,0\nself,0\nnothing,0\nabsent,0\nabsent too,0\n";
    assert_eq!(read(dir, "shared.csv"), expected);
    assert_eq!(read(dir, "clear.csv"), expected);
    let shared = json(&read(dir, "r.json"));
    for report in [&clear, &shared] {
        assert_eq!((&report["cleared_cents"], &report["upper_bound_cents"]), (&2100.into(), &2100.into()));
        assert_eq!((&report["certified"], &report["fell_back"]), (&true.into(), &false.into()));
    }
    for field in
        ["and_gates_per_invoice", "layers", "trips", "run_seconds", "bytes_sent_max", "peak_rss_bytes_max"]
    {
        assert!(shared[field].as_f64().unwrap() > 0.0, "{field}");
    }
    assert_eq!(progress(dir), 1.0);
    assert!(is_all_stopped(&outsider(dir)));
}

#[test]
fn the_demo_equals_the_rehearsal_while_servers_are_killed_and_wiped_from_outside() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    gridlock(
        dir,
        "generate --economy market --firms 40 --invoices 600 --no-shows 0.1 --disagree 0.05 --out e.csv",
    );
    let twice =
        read(dir, "e.csv").lines().skip(1).take(30).fold(read(dir, "e.csv"), |all, row| all + row + "\n");
    fs::write(dir.join("e.csv"), twice).unwrap();

    let mut demo = command(dir, "demo --invoices e.csv --out shared.csv --report r.json --dir d");
    let mut demo = demo.stdout(Stdio::null()).spawn().unwrap();
    wait_for("the run to begin", || progress(dir) > 0.1 || demo.try_wait().unwrap().is_some());
    let (cluster, [first, _, third, ..]) = (outsider(dir), ServerId::ALL);
    cluster.kill(&[first]);
    cluster.wipe(third).unwrap();
    cluster.start(third).unwrap();
    wait_for("the demo to end", || demo.try_wait().unwrap().is_some());

    assert!(demo.wait().unwrap().success(), "{}", cluster.last_words(10));
    let seed = &json(&read(dir, "r.json"))["seed"];
    gridlock(dir, &format!("rehearse --invoices e.csv --out clear.csv --seed {}", seed.as_str().unwrap()));
    assert_eq!(read(dir, "shared.csv"), read(dir, "clear.csv"));
    assert!(is_all_stopped(&cluster));
}

/// The smaller economies above clear alike under all coins.
#[test]
#[ignore = "takes minutes"]
fn the_seed_repeats_a_run_whose_result_depends_on_it() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    gridlock(dir, "generate --economy plane --firms 200 --invoices 1500 --out e.csv");
    let rehearse = |seed: &str| {
        gridlock(dir, &format!("rehearse --invoices e.csv --out clear.csv --seed {seed}"));
        read(dir, "clear.csv")
    };
    assert_ne!(rehearse("1"), rehearse("2"), "this economy shows nothing");
    let report = json(&gridlock(dir, "demo --invoices e.csv --out shared.csv --json"));
    assert_eq!(read(dir, "shared.csv"), rehearse(report["seed"].as_str().unwrap()));
}

#[test]
fn no_server_outlives_a_demo_that_is_killed() {
    let dir = &TempDir::new().unwrap();
    let mut demo = command(dir.path(), "demo --dir d").stdout(Stdio::null()).spawn().unwrap();
    wait_for("the charter", || Cluster::exists(&dir.path().join("d")));
    let cluster = outsider(dir.path());
    wait_for("seven servers", || ServerId::ALL.into_iter().all(|server| cluster.is_running(server)));
    demo.kill().unwrap();
    demo.wait().unwrap();
    wait_for("the servers to end", || is_all_stopped(&cluster));
}

#[test]
fn an_economy_without_invoices_clears_nothing() {
    let dir = &TempDir::new().unwrap();
    fs::write(dir.path().join("e.csv"), "invoice,debtor,creditor,amount_cents\n").unwrap();
    for verb in ["rehearse", "demo"] {
        gridlock(dir.path(), &format!("{verb} --invoices e.csv --out {verb}.csv"));
        assert_eq!(read(dir.path(), &format!("{verb}.csv")), "invoice,setoff_cents\n");
    }
}

#[test]
fn a_bad_file_is_refused_by_name_and_line() {
    let dir = &TempDir::new().unwrap();
    fs::write(dir.path().join("e.csv"), "invoice,debtor,creditor,amount_cents\n1,a,b,5\n2,b,a,5.00\n")
        .unwrap();
    for verb in ["rehearse", "demo"] {
        let output = command(dir.path(), &format!("{verb} --invoices e.csv")).output().unwrap();
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains("e.csv, line 3"));
    }
}

/// A folder in the place of the charter's last copy stops the founding where Ctrl-C could.
#[test]
fn a_demo_that_was_stopped_while_founding_leaves_a_folder_that_the_next_can_use() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("e.csv"), "invoice,debtor,creditor,amount_cents\n1,a,b,5\n2,b,a,5\n").unwrap();
    let (obstacle, demo) = (dir.path().join("d/charter.partial"), "demo --invoices e.csv --dir d");
    fs::create_dir_all(&obstacle).unwrap();
    assert!(!command(dir.path(), demo).output().unwrap().status.success());
    assert!(dir.path().join("d/server-7").exists());
    fs::remove_dir(obstacle).unwrap();
    gridlock(dir.path(), demo);
}

/// Every second debt of a ring is owed back. The ring clears one debt more than its pairs, and is too long for the
/// schedule that is nearly always exact. The servers draw the coins, with which about one night in four is exact all the same.
#[test]
fn servers_say_so_if_until_optimal_has_not_proved_its_result() {
    let ring = (0..131).map(|firm| (firm, (firm + 1) % 131));
    let back = ring.clone().skip(1).step_by(2).map(|(debtor, creditor)| (creditor, debtor));
    let row = |((debtor, creditor), number)| format!("{number},{debtor},{creditor},1000000000000\n");
    let rows = String::from_iter(ring.chain(back).zip(0..).map(row));
    let is_unproved = |_| {
        let dir = &TempDir::new().unwrap();
        let dir = dir.path();
        fs::write(dir.join("e.csv"), format!("invoice,debtor,creditor,amount_cents\n{rows}")).unwrap();
        gridlock(dir, "demo --invoices e.csv --until-optimal --max-blocks 0 --report r.json --dir d");
        let is_unproved = json(&read(dir, "r.json"))["certified"] == false;
        let logs = outsider(dir).last_words(usize::MAX);
        assert_eq!(logs.contains("not proved optimal"), is_unproved, "{logs}");
        is_unproved
    };
    assert!((0..10).any(is_unproved), "this economy shows nothing");
}
