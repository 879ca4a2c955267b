//! `local`, `simulate` and `status`, one after another as in `docs/trying-it.md`.

use std::fs;

use gridlock_cluster::{Cluster, Lifetime};
use gridlock_protocol::{Limits, ServerId};
use tempfile::TempDir;

use crate::{BINARY, gridlock, json, read};

#[test]
fn a_local_cooperative_serves_firms_in_parts_and_survives_a_full_stop() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    gridlock(dir, "generate --economy market --firms 12 --invoices 150 --no-shows 0.1 --out e.csv");
    let simulate =
        |more: &str| gridlock(dir, &format!("simulate --charter d/charter.toml --invoices e.csv {more}"));

    gridlock(dir, "local --dir d");
    let cluster = Cluster::open(BINARY.as_ref(), &dir.join("d"), Lifetime::WithUs).unwrap();
    simulate("--part 1/2");
    let sent = json(&simulate("--part 2/2 --own-connections --rate 20 --history sent.jsonl --json"));
    assert_eq!(sent["send"]["succeeded"], sent["firms"]);
    assert_eq!(
        read(dir, "sent.jsonl").lines().filter(|line| json(line)["got"]["run"] == 1).count(),
        sent["firms"]
    );

    gridlock(dir, "local --dir d --stop");
    assert!(!ServerId::ALL.into_iter().any(|server| cluster.is_running(server)));
    gridlock(dir, "local --dir d");
    simulate("--steps close");
    simulate("--steps fetch --part 1/2 --out 1.csv");
    let seed = &json(&simulate("--steps fetch --part 2/2 --out 2.csv --json"))["seed"];
    gridlock(dir, &format!("rehearse --invoices e.csv --out clear.csv --seed {}", seed.as_str().unwrap()));
    let rows = |files: &[&str]| {
        let texts: Vec<_> = files.iter().map(|file| read(dir, file)).collect();
        let mut rows: Vec<_> = texts.iter().flat_map(|text| text.lines().skip(1)).map(String::from).collect();
        rows.sort();
        rows
    };
    assert_eq!(rows(&["1.csv", "2.csv"]), rows(&["clear.csv"]));
    assert!(gridlock(dir, "status --charter d/charter.toml").contains("Run 2 is open"));

    cluster.kill(&ServerId::ALL[..3]);
    let status = gridlock(dir, "status --charter d/charter.toml");
    assert!(status.contains("Paused") && status.contains("unreachable"), "{status}");
}

/// Padding changes the circuit, and with it the choice among equally good results.
#[test]
fn a_rehearsal_can_pad_books_as_firms_do() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    gridlock(dir, "generate --economy uniform --firms 8 --invoices 40 --out e.csv");
    let slots =
        |flags| json(&gridlock(dir, &format!("rehearse --invoices e.csv --json{flags}")))["slots"].take();
    let usual = Limits::default().usual_slots_a_side;
    assert_eq!(slots(format!(" --usual-slots {usual}")), 8 * 2 * usual);
    assert!(slots(String::new()).as_u64().unwrap() <= 8 * 2 * 12);
}

/// This night balances. Nothing shows how near its optimum that is, unless the run looks for a bound.
#[test]
fn a_rehearsal_is_not_called_settled_without_a_bound_or_a_proof() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    // This band is too long for a certificate.
    let debts = (0..1500).flat_map(|firm| [1, 2].map(|ahead| format!("{firm},{}", firm + ahead)));
    let row = |(debt, number)| format!("{number},{debt},1099511627775\n");
    let rows = String::from_iter(debts.zip(0..).map(row));
    fs::write(dir.join("e.csv"), format!("invoice,debtor,creditor,amount_cents\n{rows}")).unwrap();
    let report = json(&gridlock(dir, "rehearse --invoices e.csv --until-optimal --max-blocks 0 --json"));
    assert_eq!(report["certified"], false, "this economy shows nothing");
    assert!(report["fell_back"].is_null() && report["upper_bound_cents"].is_null(), "{report}");
}

#[test]
fn a_server_that_cannot_write_its_last_words_still_exits_with_1() {
    let (dir, full) = (TempDir::new().unwrap(), fs::File::options().write(true).open("/dev/full").unwrap());
    assert_eq!(
        crate::command(dir.path(), "server run --dir .").stderr(full).status().unwrap().code(),
        Some(1)
    );
}
