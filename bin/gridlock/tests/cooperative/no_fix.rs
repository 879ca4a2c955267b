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

/// Of 100.00, 30.00 is set off and 30.00 is paid. Neither firm books the setoff, and both say that they have.
#[test]
#[should_panic(expected = "known bug: two wrong answers have a paid amount set off")]
fn nothing_is_settled_twice_whatever_both_firms_say_they_have_booked() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3000);

    let flags = " --booked-through 1 --as-stated";
    workdir.send("A", "payable,b,1,70.00\nreceivable,b,3,500.00", flags).unwrap();
    workdir.send("B", "receivable,a,1,70.00\npayable,a,3,500.00", flags).unwrap();
    let again = workdir.clear("A", 2)["setoff_cents"].as_u64().unwrap();
    assert!(again <= 4000, "known bug: two wrong answers have a paid amount set off");
}

#[test]
#[should_panic(expected = "known bug: a credit that only an unknown column marks is read as a debt")]
fn a_credit_is_never_read_as_a_debt() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.run("firm contact --dir A Mill B").unwrap();
    workdir.run("firm columns --dir A --name Supplier --number Ref --amount Outstanding").unwrap();
    // In this firm's accounts, a 2 under K7 means a credit.
    fs::write(dir.path().join("bills.csv"), "Supplier,Ref,Outstanding,K7\nMill,1,90.00,1\nMill,2,40.00,2\n")
        .unwrap();
    let checked = workdir.run("firm check --dir A --payables bills.csv").unwrap();
    let debts = checked["invoices"].as_array().unwrap().len();
    assert!(debts < 2, "known bug: a credit that only an unknown column marks is read as a debt");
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

/// B is a member, and C is not.
#[test]
#[should_panic(expected = "known bug: a firm is told who else is a member")]
fn a_firm_receives_nothing_but_its_own_setoffs() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.until(7, |status| status["firms"] == 2);
    let findings = |partner: &str| {
        let sent = workdir.send("A", &format!("payable,{partner},1,1.00"), "").unwrap();
        sent["findings"].as_array().unwrap().len()
    };
    // A sending goes on without the list if that is slow to come.
    for _ in 0..20 {
        assert_eq!(findings("b"), findings("c"), "known bug: a firm is told who else is a member");
    }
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
