//! The drill of `docs/back-up-and-restore.md`, on seven real servers. `tests/promises.rs` plays the nights that follow.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use gridlock_client::SealedBook;
use gridlock_cluster::Cluster;
use gridlock_protocol::{Digest, Endorsed, Limits, RestorePoint, ServerId, decode};
use gridlock_sharing::{HeldSeeds, Pair, Seed};
use serde_json::{Value, json};

use crate::firm::{CHARTER, Workdir};
use crate::secrets::image_of;
use crate::{PATIENCE, files_under};

type Bytes = [u8; 32];

fn bytes_of(held: &HeldSeeds) -> Vec<Bytes> {
    let bytes = |(pair, seed): (Pair, &Seed)| {
        *seed.for_peer(pair, pair.holders().next().unwrap()).unwrap().as_bytes()
    };
    held.iter().map(bytes).collect()
}

/// Those of the firms' books, and those that the servers have dealt and hold now.
fn seeds(dir: &Path) -> HashSet<Bytes> {
    let mut seeds = HashSet::new();
    for path in ["A", "B"].iter().flat_map(|firm| files_under(&dir.join(firm).join("books"))) {
        let (book, _): (SealedBook, Digest) = decode(&fs::read(path).unwrap()).unwrap();
        seeds.extend(ServerId::ALL.into_iter().flat_map(|server| bytes_of(&book.deposit(server).seeds)));
    }
    for server in ServerId::ALL {
        let files = files_under(&dir.join(format!("coop/server-{server}/data/runs/keys")));
        // The seeds of a release pad are public, and their file goes soon after the publication.
        let audits = files.iter().filter_map(|path| decode::<HeldSeeds>(&fs::read(path).ok()?).ok());
        seeds.extend(audits.flat_map(|held| bytes_of(&held)));
    }
    seeds
}

fn seeds_in(folder: &Path, seeds: &HashSet<Bytes>) -> usize {
    image_of(folder).array_windows().filter(|&bytes| seeds.contains(bytes)).count()
}

fn until_all_seven(workdir: &Workdir, holds: impl Fn(&Value) -> bool) {
    until_status(workdir, |servers| servers.iter().all(|it| holds(&it["status"])));
}

fn until_status(workdir: &Workdir, holds: impl Fn(&[Value]) -> bool) {
    let began = Instant::now();
    loop {
        let status = workdir.run(&format!("status {CHARTER}")).unwrap_or_default();
        if status["servers"].as_array().is_some_and(|all| holds(all)) {
            return;
        }
        assert!(began.elapsed() < PATIENCE, "{status}");
        std::thread::sleep(Duration::from_millis(250));
    }
}

fn lose_disk(cluster: &Cluster, server: ServerId) {
    cluster.kill(&[server]);
    fs::remove_dir_all(cluster.server_dir(server).join("data")).unwrap();
}

#[test]
fn a_backup_has_the_newest_run_and_keys_although_a_snapshot_has_skipped_them() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, workdir) = (dir.path(), Workdir(dir.path()));
    let cluster = workdir.found(Limits::default(), &["A", "B"]);
    let back_up =
        |server: u8, to: &str| workdir.run(&format!("server backup --dir coop/server-{server} --to {to}"));
    cluster.kill(&ServerId::ALL[6..]);
    workdir.send("A", "payable,b,1,100.00", " --booked-through 0").unwrap();
    workdir.clear("A", 1);
    assert_eq!(back_up(1, "earlier").unwrap()["run"], 1);
    let roots = files_under(&dir.join("earlier/roots"));
    assert!(roots.len() >= 5, "a prompt backup has only {roots:?}");

    // One wrong bit makes the charter another's.
    let charter = fs::read_to_string(dir.join("earlier/charter.toml")).unwrap();
    fs::write(
        dir.join("earlier/charter.toml"),
        charter.replace("book_expiry_runs = 30", "book_expiry_runs = 31"),
    )
    .unwrap();
    back_up(1, "earlier").unwrap();
    assert_eq!(fs::read_to_string(dir.join("earlier/charter.toml")).unwrap(), charter);

    let made = workdir.run(&format!("firm init --dir new-A --id A {CHARTER}")).unwrap();
    workdir.as_operators(&format!("replace-key --id A --firm-key {}", made["key"].as_str().unwrap()));
    workdir.as_operators("suspend --id B");
    // Alone, a server goes through all three points again, and gets no signature on any.
    until_status(&workdir, |servers| servers[..6].iter().all(|it| it["status"]["health"] == "Serving"));
    back_up(2, "alone").unwrap();
    cluster.kill(&ServerId::ALL);
    cluster.start(ServerId::ALL[1]).unwrap();
    until_status(&workdir, |servers| servers[1]["status"]["published"] == 1);
    assert_eq!(back_up(2, "alone").unwrap()["run"], 1);
    ServerId::ALL[..6]
        .iter()
        .filter(|&&it| !cluster.is_running(it))
        .for_each(|&it| cluster.start(it).unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(crate::upgrade::outgrow_the_blocks(&cluster, 0..54_000));
    cluster.start_all().unwrap();
    assert_eq!(back_up(7, "newest").unwrap()["run"], 1);
    let log = fs::read_to_string(cluster.server_dir(ServerId::ALL[6]).join("log")).unwrap();
    assert!(log.contains("took over the peers' snapshot"));

    ServerId::ALL.into_iter().for_each(|server| lose_disk(&cluster, server));
    for words in [" --from earlier --from newest --sign", ""] {
        for server in 1..=5 {
            workdir
                .run(&format!("server restore --dir coop/server-{server} --proposal restore.json{words}"))
                .unwrap();
        }
    }
    ServerId::ALL[..5].iter().for_each(|&server| cluster.start(server).unwrap());
    until_status(&workdir, |servers| servers[..5].iter().all(|it| it["status"]["health"] == "Serving"));
    workdir.run("firm recover --dir new-A").unwrap();
    assert_eq!(workdir.error_of("firm recover --dir A"), "wrong_key");
    assert_eq!(workdir.send("B", "receivable,a,1,100.00", "").unwrap()["is_suspended"], true);
}

/// When each file and folder was last changed in any way.
fn stamps(path: &Path) -> BTreeMap<PathBuf, (i64, i64)> {
    let about = path.symlink_metadata().unwrap();
    let inside = fs::read_dir(path).into_iter().flatten().flat_map(|entry| stamps(&entry.unwrap().path()));
    inside.chain([(path.into(), (about.ctime(), about.ctime_nsec()))]).collect()
}

#[test]
fn a_stopped_server_is_only_read_and_its_backup_is_checked_against_the_peers() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, workdir) = (dir.path(), Workdir(dir.path()));
    let cluster = workdir.found(Limits::default(), &["A", "B"]);
    let back_up =
        |server: u8, to: &str| workdir.run(&format!("server backup --dir coop/server-{server} --to {to}"));
    let is_checked = |server, to| back_up(server, to).is_ok_and(|it| it["is_checked"] == true);
    workdir.send_a_circle();
    workdir.clear("A", 1);
    until_status(&workdir, |_| is_checked(7, "running"));
    cluster.kill(&ServerId::ALL[6..]);
    let stopped = cluster.server_dir(ServerId::ALL[6]);
    let before = stamps(&stopped);
    assert!(is_checked(7, "stopped"));
    assert_eq!(stamps(&stopped), before);

    let made = workdir.run(&format!("firm init --dir new-A --id A {CHARTER}")).unwrap();
    workdir.as_operators(&format!("replace-key --id A --firm-key {}", made["key"].as_str().unwrap()));
    let point = |backup: &str| {
        decode::<Endorsed<RestorePoint>>(&fs::read(dir.join(backup).join("point")).unwrap()).unwrap().message
    };
    until_status(&workdir, |_| is_checked(1, "new") && point("new") != point("stopped"));
    assert!(back_up(7, "stopped").unwrap_err().contains("a replaced key"));
    workdir.clear("B", 2);
    until_status(&workdir, |servers| servers[..6].iter().all(|it| it["status"]["published"] == 2));
    assert!(back_up(7, "stopped").unwrap_err().contains("has run 1, but run 2 is published"));
    cluster.kill(&ServerId::ALL);
    let alone = back_up(7, "stopped").unwrap();
    assert_eq!((&alone["run"], &alone["is_checked"]), (&json!(1), &json!(false)));
}

/// Server 7 has its point, and no roots: so has a new disk, for a while.
#[test]
fn a_server_without_roots_spoils_no_backup_and_no_restore() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, workdir) = (dir.path(), Workdir(dir.path()));
    let cluster = workdir.found(Limits::default(), &["A", "B"]);
    let back_up = |to: &str| workdir.run(&format!("server backup --dir coop/server-7 --to {to}"));
    let roots_in = |folder: &str| files_under(&dir.join(folder)).len();
    workdir.send_a_circle();
    workdir.clear("A", 1);
    until_status(&workdir, |_| back_up("intact").is_ok() && roots_in("intact/roots") == 7);
    cluster.kill(&ServerId::ALL);
    for roots in ["roots", "roots-of-peers"] {
        fs::remove_dir_all(dir.join("coop/server-7/data/runs").join(roots)).unwrap();
    }
    back_up("intact").unwrap();
    assert_eq!(roots_in("intact/roots"), 7);

    assert!(back_up("lacking").unwrap_err().contains("roots"));
    workdir
        .run("server restore --dir coop/server-1 --from lacking --from intact --proposal restore.json --sign")
        .unwrap();
    assert_eq!(roots_in("coop/server-1/data/runs/roots-of-peers"), 6);
}

#[test]
#[should_panic(expected = "known bug: no key is backed up between a restore and its first night")]
fn a_key_that_is_replaced_just_after_a_restore_is_backed_up() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A"]);
    let back_up = || workdir.run("server backup --dir coop/server-7 --to backup");
    workdir.send("A", "payable,b,1,100.00", " --booked-through 0").unwrap();
    workdir.clear("A", 1);
    until_status(&workdir, |_| back_up().is_ok());
    cluster.kill(&ServerId::ALL);
    for words in [" --from backup --sign", ""] {
        for server in 1..=5 {
            workdir
                .run(&format!("server restore --dir coop/server-{server} --proposal restore.json{words}"))
                .unwrap();
        }
    }
    cluster.start_all().unwrap();
    until_all_seven(&workdir, |it| it["open_run"] != 2 && it["health"] == "Serving");
    workdir.run(&format!("charter update {CHARTER}")).unwrap();
    let made = workdir.run(&format!("firm init --dir new-A --id A {CHARTER}")).unwrap();
    workdir.as_operators(&format!("replace-key --id A --firm-key {}", made["key"].as_str().unwrap()));

    // Server 7 has kept its disk, and must not pass the old point off as the present.
    let outcome = back_up().inspect_err(|error| assert!(error.contains("before the restore"), "{error}"));
    assert!(outcome.is_ok(), "known bug: no key is backed up between a restore and its first night");
}

#[test]
fn simulated_firms_send_again_after_a_restore() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &[]);
    let simulate =
        |steps| workdir.run(&format!("simulate {CHARTER} --invoices e.csv --steps {steps}")).unwrap();
    workdir.run("generate --firms 3 --invoices 6 --out e.csv").unwrap();
    let first = simulate("enrol,send,close,fetch");
    until_status(&workdir, |_| workdir.run("server backup --dir coop/server-7 --to backup").is_ok());
    cluster.kill(&ServerId::ALL);
    for words in [" --from backup --sign", ""] {
        for server in 1..=5 {
            workdir
                .run(&format!("server restore --dir coop/server-{server} --proposal restore.json{words}"))
                .unwrap();
        }
    }
    ServerId::ALL[..5].iter().for_each(|&server| cluster.start(server).unwrap());
    until_status(&workdir, |servers| servers[..5].iter().all(|it| it["status"]["health"] == "Serving"));
    workdir.run(&format!("charter update {CHARTER}")).unwrap();
    for _ in 0..2 {
        assert_eq!(simulate("send --after-run 1")["send"]["succeeded"], first["firms"]);
    }
}

#[test]
fn the_guides_drill_brings_a_cooperative_back_without_a_seed() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, workdir) = (dir.path(), Workdir(dir.path()));
    let cluster = workdir.found(Limits::default(), &["A", "B"]);
    let back_up =
        |server: u8| workdir.run(&format!("server backup --dir coop/server-{server} --to backup-{server}"));
    let restore = |server: u8, words: &str| {
        workdir.run(&format!("server restore --dir coop/server-{server} --proposal restore.json{words}"))
    };
    let night = |run, euros: u64| {
        workdir
            .send(
                "A",
                &format!("payable,b,1,100.00\nreceivable,b,{run}0,{euros}.00"),
                " --add --booked-through 0",
            )
            .unwrap();
        workdir
            .send(
                "B",
                &format!("receivable,a,1,100.00\npayable,a,{run}0,{euros}.00"),
                " --add --booked-through 0",
            )
            .unwrap();
        assert_eq!(workdir.clear("A", run)["setoff_cents"], 100 * euros);
        until_all_seven(&workdir, |it| it["published"] == run && it["health"] == "Serving");
    };
    assert!(back_up(1).unwrap_err().contains("nothing to back up yet"));

    // Copies of two ages, with a refresh between them. Run 3 is in none, and B has fetched only run 1.
    night(1, 10);
    (1..=4).for_each(|server| assert_eq!(back_up(server).unwrap()["run"], 1));
    let mut old_seeds = seeds(dir);
    workdir.as_operators("refresh");
    night(2, 20);
    until_all_seven(&workdir, |it| it["has_erased_old_seeds"] == true);
    old_seeds.extend(seeds(dir));
    assert_eq!(back_up(5).unwrap()["run"], 2);
    let a_file = files_under(&dir.join("backup-5/books")).pop().unwrap();
    let intact = fs::read(&a_file).unwrap();
    fs::write(&a_file, &intact[1..]).unwrap();
    cluster.kill(&ServerId::ALL[4..5]);
    assert!(restore(5, " --from backup-5 --sign").unwrap_err().contains("needs no restore"));
    back_up(5).unwrap();
    assert!(fs::read(&a_file).unwrap() == intact, "a stopped server's backup mends the damage");
    cluster.start_all().unwrap();
    workdir.as_operators("close --run 3");
    until_all_seven(&workdir, |it| it["published"] == 3);
    workdir.run("firm status --dir A").unwrap();
    assert!(seeds_in(&dir.join("coop/server-1/data"), &old_seeds) > 0, "the search would miss them");
    (1..=5).for_each(|server| assert_eq!(seeds_in(&dir.join(format!("backup-{server}")), &old_seeds), 0));

    // Server 1 keeps its disk but for its newest point, 6 goes on running, and the others lose theirs.
    cluster.kill(&ServerId::ALL[..1]);
    [1, 2, 3, 4, 6].into_iter().for_each(|index| lose_disk(&cluster, ServerId::ALL[index]));
    let newest = |server: u8| format!(" --from backup-{server} --from backup-5 --sign");
    assert!(restore(1, &newest(1)).unwrap_err().contains("run 3 can be had"));
    fs::remove_dir_all(dir.join("coop/server-1/data/point")).unwrap();
    assert_eq!(restore(1, " --from backup-1").unwrap()["signatures_missing"], 5);
    assert!(!dir.join("restore.json").exists(), "a look changes nothing");
    restore(2, " --from backup-2 --sign").unwrap();
    assert!(restore(5, &newest(5)).unwrap_err().contains("run 2 can be had"));
    fs::remove_file(dir.join("restore.json")).unwrap();

    let first_run = restore(5, &newest(5)).unwrap()["first_run"].take();
    assert!(restore(1, " --from backup-1 --sign").unwrap_err().contains("get a copy of that"));
    fs::write(&a_file, &intact[1..]).unwrap();
    restore(1, &newest(1)).unwrap_err();
    assert!(!dir.join("coop/server-1/data/set-aside").exists(), "a damaged backup changes nothing");
    fs::write(&a_file, intact).unwrap();
    let proposal = fs::read_to_string(dir.join("restore.json")).unwrap();
    let mut lapsed = crate::json(&proposal);
    lapsed["signatures"] = json!([]);
    let an_hour_ago = (first_run.as_u64().unwrap() - 420).to_string();
    fs::write(dir.join("restore.json"), lapsed.to_string().replace(&first_run.to_string(), &an_hour_ago))
        .unwrap();
    assert!(restore(1, &newest(1)).unwrap_err().contains("can be signed only"));
    fs::write(dir.join("restore.json"), proposal).unwrap();
    assert!(workdir.run("server run --dir coop/server-5").unwrap_err().contains("has signed a restore"));

    (1..=4).for_each(|server| {
        assert_eq!(restore(server, &newest(server)).unwrap()["signatures_missing"], 4 - server)
    });
    [1, 2, 3, 5, 7].into_iter().for_each(|server| _ = restore(server, "").unwrap());
    cluster.start_all().unwrap();
    until_all_seven(&workdir, |it| {
        it["open_run"] == first_run && it["health"] == "Serving" && it["has_erased_old_seeds"] == true
    });
    for server in ServerId::ALL {
        assert_eq!(seeds_in(&cluster.server_dir(server).join("data"), &old_seeds), 0, "on server {server}");
    }
    let log = fs::read_to_string(dir.join("coop/server-6/log")).unwrap();
    assert!(
        log.contains("this disk is empty or old"),
        "the survivor's votes of the lost log pass for current"
    );
    let results = |folder: &str| {
        HashSet::<_>::from_iter(
            files_under(&dir.join(folder)).iter().map(|it| it.file_name().unwrap().to_owned()),
        )
    };
    let kept = results("coop/server-6/data/runs/blobs");
    assert!(kept.is_subset(&results("backup-5/blobs")), "the survivor still has a file of run 3");

    // B fetches run 2 only now, and can still give notice of it. A keeps the run that the servers have lost.
    for firm in ["A", "B"] {
        let events = workdir.watch(firm, "");
        assert!(events.iter().any(|it| it["restoration"]["kept_through"] == 2), "{events:?}");
        assert_eq!(workdir.run(&format!("firm status --dir {firm}")).unwrap()["is_saved"], true);
        workdir.run(&format!("firm confirm --all --dir {firm}")).unwrap();
        assert_eq!(workdir.offered(firm), [7000]);
    }
    assert_eq!(
        (workdir.to_book("A"), workdir.to_book("B")),
        ([1000, 2000, 0].map(Value::from).into(), [1000, 2000].map(Value::from).into())
    );
    workdir.run("firm notice --dir B --counterparty A --run 2 --out notice.txt").unwrap();
    workdir.run("firm verify-notice --dir A notice.txt").unwrap();
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    assert_eq!(workdir.to_book("new"), [1000, 2000]);
}

/// Server 6 stands for two liars, who finish and start a proposal that the others have left.
#[test]
fn a_proposal_that_was_given_up_or_replaced_is_dead() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, workdir) = (dir.path(), Workdir(dir.path()));
    let cluster = workdir.found(Limits::default(), &["A"]);
    let restore = |server: u8, file: &str, words: &str| {
        workdir.run(&format!("server restore --dir coop/server-{server} --proposal {file}.json{words}"))
    };
    let sign = |server, file| restore(server, file, " --from damaged --from backup --sign");
    let start =
        |servers: &[usize]| servers.iter().for_each(|it| cluster.start(ServerId::ALL[it - 1]).unwrap());
    let until = |server: usize, holds: &dyn Fn(&Value) -> bool| {
        until_status(&workdir, |servers| holds(&servers[server - 1]["status"]));
    };
    workdir.send("A", "payable,b,1,100.00", " --booked-through 0").unwrap();
    workdir.clear("A", 1);
    until_all_seven(&workdir, |it| it["published"] == 1 && it["health"] == "Serving");
    for folder in ["damaged", "backup"] {
        workdir.run(&format!("server backup --dir coop/server-1 --to {folder}")).unwrap();
    }
    fs::write(files_under(&dir.join("damaged/books")).pop().unwrap(), "").unwrap();
    ServerId::ALL.into_iter().for_each(|server| lose_disk(&cluster, server));

    [1, 2, 3, 4].into_iter().for_each(|server| _ = sign(server, "first").unwrap());
    let mut unsigned = crate::json(&fs::read_to_string(dir.join("first.json")).unwrap());
    unsigned["signatures"] = json!([]);
    fs::write(dir.join("unsigned.json"), unsigned.to_string()).unwrap();
    workdir.run("server recover --dir coop/server-4").unwrap();
    assert!(sign(4, "unsigned").unwrap_err().contains("has given that proposal up"));
    assert_eq!(sign(6, "first").unwrap()["signatures_missing"], 0);
    start(&[6]);
    until(6, &|it| it["health"].to_string().contains("waits for five signers"));
    workdir.run("charter update --charter coop/charter.toml").ok();
    assert!(!fs::read_to_string(dir.join("coop/charter.toml")).unwrap().contains("[history]"));

    // One signer of the second never starts, so a sixth signs. The one that has started the first cannot.
    let first_run = restore(1, "second", " --from backup --within 60 --sign").unwrap()["first_run"].take();
    [2, 3, 4, 5].into_iter().for_each(|server| _ = sign(server, "second").unwrap());
    cluster.kill(&ServerId::ALL[5..6]);
    assert!(sign(6, "second").unwrap_err().contains("has started under another restore"));
    sign(7, "second").unwrap();
    [1, 2, 3, 4].into_iter().for_each(|server| _ = restore(server, "second", "").unwrap());
    start(&[6, 1, 2, 3, 4, 7]);
    until(6, &|it| it["open_run"] == first_run && it["health"] == "Serving");
    let events = workdir.watch("A", "");
    assert!(events.iter().any(|it| it["restoration"]["first_run"] == first_run), "{events:?}");
}
