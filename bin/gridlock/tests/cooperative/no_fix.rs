//! Promises that are broken in ways for which we know no fix. Each test asserts the promise, and is expected to fail.
//! The arguments are in the README's known issues.

use std::collections::HashSet;
use std::fs;

use gridlock_cluster::Cluster;
use gridlock_protocol::{Limits, SecretKey, ServerId};
use gridlock_server::ServerDir;
use gridlock_sharing::{Pair, Seeds};

use crate::firm::{CHARTER, Workdir};
use crate::secrets::image_of;
use crate::{gridlock, read};

/// Every 32 bytes in a row on the disks of these servers, which are killed for it.
fn seize(cluster: &Cluster, servers: &[ServerId]) -> HashSet<[u8; 32]> {
    cluster.kill(servers);
    let images =
        servers.iter().map(|&server| image_of(&ServerDir::new(cluster.server_dir(server)).data_path()));
    images.flat_map(|image| Vec::from_iter(image.array_windows().copied())).collect()
}

fn found(seeds: &Seeds, disks: &HashSet<[u8; 32]>) -> usize {
    Pair::all().filter(|&pair| disks.contains(seeds.expose(pair))).count()
}

/// A owes B and is owed by C. Whether B owes C is none of its business.
#[test]
#[should_panic(expected = "known bug: a firm's own setoffs show it a debt between others")]
fn a_firm_learns_nothing_of_debts_between_others() {
    let dir = tempfile::tempdir().unwrap();
    let setoff_of_a = |cents_of_b: u64| {
        let economy =
            format!("invoice,debtor,creditor,amount_cents\n1,A,B,9000\n2,C,A,9000\n3,B,C,{cents_of_b}\n");
        fs::write(dir.path().join("economy.csv"), economy).unwrap();
        gridlock(dir.path(), "rehearse --invoices economy.csv --out out.csv");
        read(dir.path(), "out.csv").lines().nth(1).unwrap().to_owned()
    };
    assert_eq!(
        setoff_of_a(1234),
        setoff_of_a(5678),
        "known bug: a firm's own setoffs show it a debt between others"
    );
}

#[test]
#[should_panic(expected = "known bug: a third lost key cannot be replaced within a year")]
fn five_operators_can_always_give_a_seat_to_a_new_key() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &[]);
    cluster.kill(&ServerId::ALL[6..]);
    for _ in 0..2 {
        workdir.amend(|terms| terms.operators[6].key = SecretKey::generate().public());
        workdir.until(6, |status| status["health"] == "Serving");
    }

    workdir.edit_a_copy(|terms| terms.operators[6].key = SecretKey::generate().public());
    let keys: String = (1..=5).map(|i| format!(" --key coop/server-{i}/identity.key")).collect();
    if let Err(refusal) = workdir.run(&format!("charter amend --to new.toml {CHARTER}{keys}")) {
        // One server could keep the signatures, and use them when the year is over.
        assert!(refusal.contains("year") && refusal.contains("nothing was signed"), "{refusal}");
        panic!("known bug: a third lost key cannot be replaced within a year");
    }
}

/// Servers 1 and 2 are broken into before a refresh, and server 7, which was down, after it.
#[test]
#[should_panic(expected = "known bug: a server that missed a refresh completes the old seeds")]
fn two_disks_from_before_a_refresh_and_one_from_after_open_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A", "B"]);
    cluster.kill(&ServerId::ALL[4..6]);
    workdir.send_a_circle();
    let old_seeds = &workdir.own_seeds("A")[0];
    let mut disks = seize(&cluster, &ServerId::ALL[..2]);
    cluster.kill(&ServerId::ALL[6..]);

    ServerId::ALL[..6].iter().for_each(|&server| cluster.start(server).unwrap());
    workdir.until(6, |status| status["health"] == "Serving");
    workdir.as_operators("refresh");
    workdir.clear("A", 1);
    workdir.until(6, |status| status["refreshed"] == 1);
    disks.extend(seize(&cluster, &ServerId::ALL[6..]));
    let seeds = found(old_seeds, &disks);
    assert!(seeds < Pair::COUNT, "known bug: a server that missed a refresh completes the old seeds");
}

/// A book is saved by five servers, and three of those lose their disks before the other two are back.
#[test]
#[should_panic(expected = "known bug: three lost disks lose a saved book")]
fn a_saved_book_is_never_lost() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A"]);
    cluster.kill(&ServerId::ALL[5..]);
    workdir.send("A", "payable,b,1,100.00", "").unwrap();
    let seeds = &workdir.own_seeds("A")[0];
    assert_eq!(
        found(seeds, &seize(&cluster, &ServerId::ALL[2..])),
        Pair::COUNT,
        "two lost disks are survived"
    );
    assert_eq!(
        found(seeds, &seize(&cluster, &ServerId::ALL[3..])),
        Pair::COUNT,
        "known bug: three lost disks lose a saved book"
    );
}
