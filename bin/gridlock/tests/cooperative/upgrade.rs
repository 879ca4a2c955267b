//! A rolling upgrade to a release with other stored and wire formats. Firms and operators keep the earlier program.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use gridlock_client::Client;
use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_protocol::{FirmId, Limits, Member, SecretKey, ServerId, VERSION};
use serde_json::{Value, json};

use crate::amendments::Logs;
use crate::firm::{CHARTER, Workdir};
use crate::{BINARY, read};

/// Makes the log grow, so that an empty server must take a snapshot from its peers. That needs two snapshots. Each may
/// come a whole block after it is due, so from an empty log the second comes by 53,000 of these firms.
pub async fn outgrow_the_blocks(cluster: &Cluster, firms: Range<u32>) {
    let key = SecretKey::generate().public();
    let member = |number| Member::new(FirmId::new(format!("{number:0250}")).unwrap(), key, 16);
    let members: Vec<_> = firms.map(member).collect();
    let client = Client::new(cluster.operators().charter().clone());
    assert_eq!(cluster.operators().enrol(&client, &members).await.unwrap(), []);
}

/// Gives a debt to each firm that the economy has left out. Else its last book would stand, and the run would have a firm
/// more than its rehearsal.
fn name_every_firm(economy: &Path, firms: u32) {
    let mut text = std::fs::read_to_string(economy).unwrap();
    for firm in 0..firms {
        let id = firm.to_string();
        if !text.lines().any(|row| row.split(',').skip(1).take(2).any(|it| it == id)) {
            text += &format!("added-{firm},{firm},{},100\n", (firm + 1) % firms);
        }
    }
    std::fs::write(economy, text).unwrap();
}

/// Has 60 firms send new books and fetch their statements, and compares those with a rehearsal.
fn night(workdir: &Workdir, run: u64, once_closed: impl FnOnce()) {
    let run_line = |line: String| workdir.run(&line).unwrap();
    run_line(format!("generate --economy market --firms 60 --invoices 1200 --seed {run} --out e.csv"));
    name_every_firm(&workdir.0.join("e.csv"), 60);
    let simulate = |steps| run_line(format!("simulate {CHARTER} --invoices e.csv --steps {steps}"));
    let after = if run > 1 { format!(" --after-run {}", run - 1) } else { String::new() };
    simulate(format!("enrol,send,close{after}"));
    once_closed();
    let seed = simulate(format!("fetch --out run.csv{after}"))["seed"].take();
    run_line(format!("rehearse --invoices e.csv --out clear.csv --seed {}", seed.as_str().unwrap()));
    assert!(read(workdir.0, "run.csv") == read(workdir.0, "clear.csv"), "run {run} is not its rehearsal");
}

/// The second and third nights without [`name_every_firm`]. A firm more may lead to another of the largest results, so
/// this judges the result itself.
#[test]
fn a_book_that_stands_and_matches_nothing_leaves_the_result_as_large_as_its_rehearsal() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = &Workdir(dir.path());
    let _logs = Logs(workdir.found(Limits::default(), &["A", "B"]));
    let run_line = |line: String| workdir.run(&line).unwrap();
    for (seed, after) in [(2, ""), (3, " --after-run 1")] {
        run_line(format!("generate --economy market --firms 60 --invoices 1200 --seed {seed} --out e.csv"));
        run_line(format!(
            "simulate {CHARTER} --invoices e.csv --steps enrol,send,close,fetch --out run.csv{after}"
        ));
    }
    workdir.run("rehearse --invoices e.csv --out clear.csv").unwrap();
    let rows = |file| {
        let text = read(workdir.0, file);
        let cells = text.lines().skip(1).map(|row| Vec::from_iter(row.split(',').map(String::from)));
        BTreeMap::from_iter(cells.map(|row| (row[0].clone(), row)))
    };
    let cents = |row: &Vec<String>| row.last().unwrap().parse::<i64>().unwrap();
    let [invoices, run, rehearsal] = ["e.csv", "run.csv", "clear.csv"].map(rows);
    let mut net_cents = BTreeMap::<_, i64>::new();
    for (id, row) in &run {
        assert!((0..=cents(&invoices[id])).contains(&cents(row)), "{row:?}");
        *net_cents.entry(&invoices[id][1]).or_default() += cents(row);
        *net_cents.entry(&invoices[id][2]).or_default() -= cents(row);
    }
    assert!(net_cents.len() > 2 && net_cents.values().all(|&cents| cents == 0), "{net_cents:?}");
    assert_eq!(run.values().map(cents).sum::<i64>(), rehearsal.values().map(cents).sum::<i64>());
}

fn refusal_to_start(program: &Path, dir: PathBuf) -> String {
    let output = Command::new(program).args(["server", "run", "--dir"]).arg(dir).output().unwrap();
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs a second build, which tools/rolling-upgrade makes"]
async fn servers_are_upgraded_one_by_one_through_a_night() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = &Workdir(dir.path());
    let Logs(old) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    let next = PathBuf::from(std::env::var_os("NEXT_RELEASE").unwrap());
    let new = Cluster::open(&next, &dir.path().join("coop"), Lifetime::WithUs).unwrap();
    let until_serving = |count| workdir.until(count, |status| status["health"] == "Serving");
    let upgrade = |server: &ServerId| {
        old.kill(&[*server]);
        new.start(*server).unwrap();
        until_serving(7);
    };
    let rebuild = |cluster: &Cluster, server| {
        let log = cluster.server_dir(server).join("log");
        cluster.wipe(server).unwrap();
        std::fs::remove_file(&log).unwrap();
        cluster.start(server).unwrap();
        until_serving(7);
        assert!(std::fs::read_to_string(log).unwrap().contains("took over the peers' snapshot"));
    };
    let stored_version = |server| std::fs::read(old.server_dir(server).join("data/nights")).unwrap()[0];
    let [first, second, third, fourth, fifth, sixth, last] = ServerId::ALL;
    night(workdir, 1, || ());

    // Every committee has both releases in it from here on, and both must make the same snapshots.
    night(workdir, 2, || [first, second, third].iter().for_each(upgrade));
    upgrade(&fourth);
    outgrow_the_blocks(old, 0..64_000).await;
    rebuild(old, last);
    assert_eq!(stored_version(first), 1, "nothing in this file needs a later version yet");

    // Until the amendment, a server can go back.
    old.kill(&[first]);
    old.start(first).unwrap();
    let text = read(dir.path(), "coop/charter.toml");
    let raised = text.replacen(&format!("version = {VERSION}"), &format!("version = {}", VERSION + 1), 1);
    std::fs::write(dir.path().join("early.toml"), raised).unwrap();
    let early = workdir.run(&format!("charter amend {CHARTER} --to early.toml --out early.json"));
    assert!(early.unwrap_err().contains("1, 5, 6, 7"));
    [first, fifth, sixth].iter().for_each(upgrade);

    // The amendment comes in the middle of a run. The one server that is left behind stops, and says why.
    night(workdir, 3, || workdir.amend(|terms| terms.version += 1));
    assert!(!old.is_running(last));
    assert!(refusal_to_start(BINARY.as_ref(), old.server_dir(last)).contains("upgrade it"));
    upgrade(&last);
    old.kill(&[second]);
    assert!(refusal_to_start(BINARY.as_ref(), old.server_dir(second)).contains("upgrade it"));
    upgrade(&second);

    // This run closes by a command of the new version, and needs a server that has only the new snapshot.
    night(workdir, 4, || ());
    outgrow_the_blocks(old, 64_000..192_000).await;
    rebuild(&new, last);
    old.kill(&[second, third]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 5)["setoff_cents"], 3000);
    assert_eq!(stored_version(first), VERSION + 1);
    assert_eq!(workdir.run(&format!("report {CHARTER}")).unwrap()["nights"][0]["run"], 1);
    workdir.run("generate --economy market --firms 60 --invoices 1200 --seed 1 --out e.csv").unwrap();
    workdir.run(&format!("simulate {CHARTER} --invoices e.csv --steps fetch --run 1")).unwrap();
}

/// The run is half computed as the first server is upgraded. Two servers are left behind, and go on offering to compute.
#[test]
#[ignore = "needs another build, which tools/rolling-upgrade makes"]
fn a_run_pauses_while_circuits_are_mixed_and_then_begins_anew() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = &Workdir(dir.path());
    let run_line = |line: String| workdir.run(&line).unwrap();
    let other = PathBuf::from(std::env::var_os("OTHER_CIRCUIT").unwrap());
    let founding = Founding { version: Some(1), ..Founding::default() };
    Cluster::found(&dir.path().join("coop"), &founding).unwrap();
    let Logs(old) = &Logs(Cluster::open(&other, &dir.path().join("coop"), Lifetime::WithUs).unwrap());
    let new = Cluster::open(BINARY.as_ref(), &dir.path().join("coop"), Lifetime::WithUs).unwrap();
    let upgrade = |servers: &[ServerId]| {
        old.kill(servers);
        servers.iter().for_each(|&server| new.start(server).unwrap());
    };
    old.start_all().unwrap();

    night(workdir, 1, || {
        let has_a_checkpoint = |status: &Value| status["run"]["progress"].as_f64() > Some(0.0);
        workdir.until(7, has_a_checkpoint);
        upgrade(&ServerId::ALL[..3]);
        let reason = "servers 4, 5, 6, 7 run a release with another circuit";
        workdir
            .until(3, |status| status["health"]["Paused"].as_str().is_some_and(|why| why.contains(reason)));
        workdir.until(4, |status| {
            status["run"]["phase"].as_str().is_some_and(|phase| phase.starts_with("waiting"))
        });
        let made = run_line(format!("firm init --dir A --id A {CHARTER}"));
        workdir.as_operators(&format!("enrol --id A --firm-key {}", made["key"].as_str().unwrap()));
        assert_eq!(workdir.send("A", "payable,b,1,1.00", "").unwrap()["saved"]["run"], 2);
        upgrade(&ServerId::ALL[3..5]);
    });
    workdir.until(7, |status| status["published"] == 1 && status["run"]["suspects"] == json!([]));
    assert!(old.last_words(usize::MAX).contains("another circuit's, so the run begins anew"));
}
