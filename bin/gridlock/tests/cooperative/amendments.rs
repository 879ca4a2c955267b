//! Operators amend the charter and replace one of themselves. The firms keep the founding charter, and do nothing.

use std::fs;
use std::time::Duration;

use gridlock_cluster::{Cluster, Hosts, Lifetime};
use gridlock_protocol::{Charter, Limits, Operator, ServerId, Terms};
use serde_json::Value;

use crate::firm::{CHARTER, Workdir};
use crate::{PATIENCE, command, read};

impl Workdir<'_> {
    /// Has operators 1 to 5 amend the charter in force, which then is in `new.toml`.
    pub fn amend(&self, edit: impl FnOnce(&mut Terms)) {
        self.edit_a_copy(edit);
        self.as_operators("amend --to new.toml");
    }

    /// Writes the charter in force to `new.toml`, with other terms.
    pub fn edit_a_copy(&self, edit: impl FnOnce(&mut Terms)) {
        let path = self.0.join("new.toml");
        fs::copy(self.0.join("coop/charter.toml"), &path).unwrap();
        self.run("charter update --charter new.toml").unwrap();
        gridlock_cluster::edit_charter(&path, edit).unwrap();
    }

    /// Waits until so many servers' statuses satisfy `holds`.
    pub fn until(&self, count: usize, holds: impl Fn(&Value) -> bool) {
        let began = std::time::Instant::now();
        loop {
            let servers = self.run(&format!("status {CHARTER}")).unwrap_or_default()["servers"].take();
            if servers.as_array().into_iter().flatten().filter(|it| holds(&it["status"])).count() >= count {
                return;
            }
            assert!(began.elapsed() < PATIENCE, "{servers:#}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    pub fn send_a_circle(&self) {
        self.send("A", "payable,b,1,100.00\nreceivable,b,2,30.00", "").unwrap();
        self.send("B", "receivable,a,1,100.00\npayable,a,2,30.00", "").unwrap();
    }
}

/// Shows the servers' logs if a test fails.
pub struct Logs(pub Cluster);

impl Drop for Logs {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.0.last_words(10));
        }
    }
}

/// With two down, the founding charter reaches only four servers after the move.
#[test]
fn with_two_servers_down_a_third_moves_and_cutoffs_limits_and_the_auditor_change() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    cluster.kill(&ServerId::ALL[5..]);
    workdir.send_a_circle();

    let auditor = workdir.run("charter auditor-key --out auditor.key").unwrap()["key"].take();
    let port = Hosts::loopback().unwrap().first_port;
    workdir.amend(|terms| {
        terms.auditor = serde_json::from_value(auditor).unwrap();
        terms.limits.max_book_slots = 16;
        let month_end = serde_json::json!({"cutoff": "23:59:59", "mode": "fixed"});
        terms.schedule.month_end = serde_json::from_value(month_end).unwrap();
        let Operator { address, peer_address, run_address, .. } = &mut terms.operators[2];
        [*address, *peer_address, *run_address] =
            [0, 1, 2].map(|offset| format!("127.0.0.1:{}", port + offset));
    });
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3000);
    assert_eq!(
        workdir.run(&format!("charter audit {CHARTER} --key auditor.key --run 1")).unwrap()["total_cents"],
        6000
    );
    let many: String = (0..20).map(|number| format!("payable,c,{number},1.00\n")).collect();
    assert!(workdir.send("B", &many, " --booked-through 1").unwrap_err().contains("quota of 16"));
    assert_eq!(read(dir.path(), "A/charter.toml"), read(dir.path(), "new.toml"));

    // One of the two has an empty disk and an edited charter, and says so. Both then catch up.
    let [.., sleeper, misled] = ServerId::ALL;
    cluster.wipe(misled).unwrap();
    let founding = read(dir.path(), "coop/charter.toml");
    let path = cluster.server_dir(misled).join("charter.toml");
    fs::write(&path, founding.replace("UTC", "JST-9")).unwrap();
    let refusal = command(dir.path(), "server run --dir coop/server-7").output().unwrap().stderr;
    let expected = format!("its peers' has {}", cluster.operators().charter().id());
    assert!(String::from_utf8_lossy(&refusal).contains(&expected), "{}", String::from_utf8_lossy(&refusal));
    fs::write(&path, founding).unwrap();
    [sleeper, misled].into_iter().for_each(|server| cluster.start(server).unwrap());
    workdir.until(7, |status| status["health"] == "Serving" && status["next_cutoff"].is_object());
}

/// Operator 7 has lost its key and its disk, and server 6 is down, so the second run needs the newcomer.
#[test]
fn an_operator_whose_key_is_lost_is_replaced_and_saved_books_stand() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B", "C", "D"]));
    let [first, second, .., sleeper, seat] = ServerId::ALL;
    workdir.until(7, |status| status["health"] == "Serving");
    cluster.kill(&[first, second]);
    workdir.send_a_circle();
    workdir.send("C", "payable,d,3,8.00\nreceivable,d,4,5.00", "").unwrap();
    // Operator 7 has signed these receipts, and the statement.
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3000);
    cluster.start_all().unwrap();
    workdir.until(7, |status| status["health"] == "Serving");

    cluster.kill(&[sleeper, seat]);
    fs::rename(cluster.server_dir(seat), dir.path().join("former")).unwrap();
    let port = Hosts::loopback().unwrap().first_port;
    let newcomer = workdir.run(&format!("server init --dir coop/server-7 --port {port}")).unwrap();
    workdir.amend(|terms| terms.operators[seat.index()] = serde_json::from_value(newcomer).unwrap());
    fs::copy(dir.path().join("new.toml"), cluster.server_dir(seat).join("charter.toml")).unwrap();
    cluster.start(seat).unwrap();
    workdir.until(6, |status| {
        status["health"] == "Serving" && status["unaware_of_replacement"].as_array().unwrap().len() == 1
    });
    cluster.kill(&[first]);

    workdir.send("D", "receivable,c,3,8.00\npayable,c,4,5.00", "").unwrap();
    assert_eq!(workdir.clear("C", 2)["setoff_cents"], 500);
    assert_eq!(workdir.to_book("A"), [3000, 0]);
    assert_eq!(workdir.to_book("B"), [3000, 0]);
    assert_eq!(workdir.run("firm verify --dir A").unwrap()["saved_books"], 1);

    workdir.until_five_disks_are_erased(cluster, 2);

    let former = workdir.run(&format!("charter close {CHARTER} --key former/identity.key --out close.json"));
    assert!(former.unwrap_err().contains("not that of an operator"));
    cluster.start_all().unwrap();
    workdir.until(7, |status| status["health"] == "Serving" && status["has_erased_old_seeds"] == true);

    // A firm that has been away for a year must be handed the charter again.
    fs::write(dir.path().join("B/confirmed.json"), r#"{"version":1,"contents":0}"#).unwrap();
    assert!(workdir.run("firm send --dir B").unwrap_err().contains("renew-charter"));
    workdir.run("firm renew-charter --dir B new.toml").unwrap();
    workdir.run("firm send --dir B").unwrap();

    // Former operators could forge a history with the right id, so a firm that joins must compare more.
    let shown = workdir.run("charter show --charter new.toml").unwrap();
    let joined = workdir.run("firm init --dir late --id late --charter new.toml").unwrap();
    assert!(
        joined["digest"].is_string() && joined["digest"] == shown["digest"] && shown["digest"] != shown["id"]
    );
}

#[test]
fn simulated_firms_seal_their_books_again_after_a_replacement() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &[]));
    workdir.until(7, |status| status["health"] == "Serving");
    let (runtime, economy) = (tokio::runtime::Runtime::new().unwrap(), crate::disks::triangle());
    let books = gridlock_economies::Books::of(&economy);
    let simulated = gridlock_cluster::SimulatedFirms::everyone(&books);
    let charter = cluster.operators().charter();
    let client = gridlock_client::Client::new(charter.clone());
    runtime.block_on(cluster.operators().enrol(&client, &simulated.members(charter).unwrap())).unwrap();

    cluster.kill(&ServerId::ALL[6..]);
    workdir.amend(|terms| terms.operators[6].key = gridlock_protocol::SecretKey::generate().public());
    runtime.block_on(simulated.send(&client, |visit| _ = visit.outcome.unwrap())).unwrap();
}

#[test]
fn a_charter_is_updated_although_all_seven_are_restarting() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &[]);
    workdir.amend(|terms| terms.limits.book_expiry_runs = 7);
    workdir.until(7, |status| status["health"] == "Serving");
    cluster.kill(&ServerId::ALL);
    let mut update = command(dir.path(), &format!("charter update {CHARTER}"));
    let mut update = update.stdout(std::process::Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    cluster.start_all().unwrap();
    assert!(update.wait().unwrap().success());
    assert_eq!(Terms::load(&dir.path().join("coop/charter.toml")).unwrap().limits.book_expiry_runs, 7);
}

#[test]
fn corrected_addresses_can_be_enacted_and_an_old_copy_undoes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &[]));
    let keys: String = (1..=5).map(|i| format!(" --key coop/server-{i}/identity.key")).collect();
    let amend_to = |file: &str| workdir.run(&format!("charter amend --charter own.toml --to {file}{keys}"));
    let in_force = || {
        workdir.edit_a_copy(|_| ());
        Charter::load(&dir.path().join("new.toml")).unwrap()
    };
    // Names, like addresses, may be corrected in one's own copy.
    for (amendments, name) in [(1, "first"), (2, "second")] {
        workdir.edit_a_copy(|terms| terms.operators[0].name = name.into());
        for copy in ["own.toml", name] {
            fs::copy(dir.path().join("new.toml"), dir.path().join(copy)).unwrap();
        }
        amend_to(name).unwrap();
        amend_to(name).unwrap();
        assert_eq!((in_force().amendments(), &*in_force().terms().operators[0].name), (amendments, name));
    }
    assert!(amend_to("first").unwrap_err().contains("could undo"));
    assert_eq!(in_force().amendments(), 2);
}

#[test]
fn terms_are_not_called_in_force_on_the_word_of_an_old_copy() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &[]));
    workdir.amend(|terms| terms.operators[0].name = "first".into());
    fs::copy(dir.path().join("new.toml"), dir.path().join("old.toml")).unwrap();
    workdir.amend(|terms| terms.operators[0].name = "second".into());
    cluster.kill(&ServerId::ALL);

    let outcome =
        workdir.run("charter amend --charter old.toml --to old.toml --key coop/server-1/identity.key");
    assert!(outcome.unwrap_err().contains("too few servers answer"));
}

#[test]
fn servers_restart_after_their_program_was_replaced_and_one_that_moved_finds_its_address_on_a_new_disk() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &[]));
    workdir.until(7, |status| status["health"] == "Serving");
    let [first, .., last] = ServerId::ALL;
    // A second name for the program, which goes as a package's file does. A copy could still be open for writing.
    let programs = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = programs.path().join("gridlock");
    fs::hard_link(crate::BINARY, &program).unwrap();
    cluster.kill(&[first]);
    let packaged = Cluster::open(&program, &dir.path().join("coop"), Lifetime::WithUs).unwrap();
    packaged.start(first).unwrap();
    fs::remove_file(&program).unwrap();

    let old_address = cluster.operators().charter().operator(last).address.clone();
    let port = Hosts::loopback().unwrap().first_port;
    workdir.amend(|terms| terms.operators[last.index()].address = format!("127.0.0.1:{port}"));
    let has_restarted = |server| {
        read(&cluster.server_dir(server), "log")
            .split("starting again")
            .nth(1)
            .is_some_and(|it| it.contains("caught up"))
    };
    workdir.until(7, |status| status["health"] == "Serving" && ServerId::ALL.into_iter().all(has_restarted));

    cluster.wipe(last).unwrap();
    let _taken = std::net::TcpListener::bind(old_address);
    cluster.start(last).unwrap();
    workdir.until(7, |status| status["health"] == "Serving");
}

#[test]
fn copying_a_charter_does_not_renew_it_and_five_servers_word_does() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A"]));
    workdir.until(7, |status| status["health"] == "Serving");
    let copy_from = |days: i64| {
        let then = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(24 * days);
        let founded = Charter::new(Terms::load(&dir.path().join("coop/charter.toml")).unwrap()).unwrap();
        let text = founded.in_force_at(then).to_toml();
        fs::write(dir.path().join("copy.toml"), &text).unwrap();
        text
    };
    copy_from(302);
    for command in ["status --charter", "charter update --charter", "firm verify-notice notice.txt --charter"]
    {
        assert!(
            workdir.run(&format!("{command} copy.toml")).unwrap_err().contains("over 300 days old"),
            "{command}"
        );
    }
    for command in ["firm init --dir B --id B --charter", "firm renew-charter --dir A"] {
        assert_eq!(workdir.error_of(&format!("{command} copy.toml")), "charter_too_old");
    }

    let old = copy_from(290);
    workdir.run("charter update --charter copy.toml").unwrap();
    let renewed = read(dir.path(), "copy.toml");
    assert!(renewed.lines().next() > old.lines().next() && renewed.lines().skip(1).eq(old.lines().skip(1)));
}

/// Server 3 moves, and its new addresses are entered only in the copies. Two others are down, so the run needs it.
#[test]
fn addresses_that_were_corrected_in_every_copy_outlast_an_amendment_without_them() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    let founded = read(dir.path(), "coop/charter.toml");
    fs::write(dir.path().join("new.toml"), founded.replace("max_books_a_run = 100", "max_books_a_run = 99"))
        .unwrap();
    let Operator { address, peer_address, run_address, .. } =
        cluster.operators().charter().operator(ServerId::ALL[2]);
    let ports = Hosts::loopback().unwrap().first_port..;
    let correct = |text: String, (old, port)| text.replace(old, &format!("127.0.0.1:{port}"));
    let corrected = [address, peer_address, run_address].into_iter().zip(ports).fold(founded, correct);
    cluster.kill(&ServerId::ALL);
    let folders = ServerId::ALL.map(|server| cluster.server_dir(server)).into_iter();
    for folder in folders.chain(["coop", "A", "B"].map(|name| dir.path().join(name))) {
        fs::write(folder.join("charter.toml"), &corrected).unwrap();
    }
    ServerId::ALL[..5].iter().for_each(|&server| cluster.start(server).unwrap());

    workdir.as_operators("amend --to new.toml");
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3000);
}

#[test]
fn a_charter_can_tell_the_auditor_what_was_sent_and_matched() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A", "B"]));
    let auditor = workdir.run("charter auditor-key --out auditor.key").unwrap()["key"].take();
    workdir.amend(|terms| {
        terms.auditor = serde_json::from_value(auditor).unwrap();
        terms.audits_matching.0 = Some(true);
    });
    workdir.send("A", "payable,b,7,100.00\nreceivable,b,8,60.00", "").unwrap();
    workdir.send("B", "receivable,a,7,100.00\npayable,a,8,60.00", "").unwrap();
    workdir.clear("A", 1);
    let audit = workdir.run(&format!("charter audit {CHARTER} --key auditor.key --run 1")).unwrap();
    assert_eq!([&audit["sent_cents"], &audit["matched_rows"]], [32_000, 4]);
}

#[test]
fn a_charter_can_keep_from_firms_who_else_is_a_member() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A", "B"]));
    let firm = gridlock_client::Firm::open(&dir.path().join("A")).unwrap();
    let key = gridlock_protocol::SecretKey::load(&dir.path().join("A/firm.key")).unwrap();
    let owner = gridlock_client::Owner { tag: firm.id().tag(), key };
    let by_default = tokio::runtime::Runtime::new().unwrap().block_on(firm.client().members_after(&owner, 0));
    assert_eq!(by_default.unwrap(), []);

    workdir.amend(|terms| terms.hides_members.0 = Some(true));
    workdir.until(7, |status| status["health"] == "Serving");
    for partner in ["b", "c"] {
        let sent = workdir.send("A", &format!("payable,{partner},1,1.00"), "").unwrap();
        assert_eq!(sent["findings"], serde_json::json!([]));
    }
    workdir.amend(|terms| terms.hides_members.0 = Some(false));
    let is_warned =
        |_| workdir.send("A", "payable,c,1,1.00", "").unwrap()["findings"] != serde_json::json!([]);
    assert!((0..20).any(is_warned));
}

/// With the old key, one server would do.
#[test]
fn a_firm_with_a_new_key_is_told_that_too_few_servers_answer_and_its_old_folder_of_the_key() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &["A", "B"]));
    workdir.send_a_circle();
    workdir.clear("B", 1);
    let made = workdir.run(&format!("firm init --dir new --id A {CHARTER}")).unwrap();
    workdir.as_operators(&format!("replace-key --id A --firm-key {}", made["key"].as_str().unwrap()));
    assert_eq!(workdir.error_of("firm status --dir A"), "wrong_key");
    workdir.until(7, |status| status["health"] == "Serving" && status["published"] == 1);

    cluster.kill(&ServerId::ALL[3..]);
    cluster.pause(ServerId::ALL[2]);
    assert_eq!(workdir.error_of("firm statement --dir new"), "servers_unreachable");
    cluster.resume(ServerId::ALL[2]);
    assert_eq!(workdir.run("firm statement --dir new").unwrap()["payables"]["setoff_cents"], 3000);
}

#[test]
fn a_newcomer_starts_on_a_copy_of_the_charter_from_before_its_time() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Limits::default(), &[]));
    let [.., seat] = ServerId::ALL;
    cluster.kill(&[seat]);
    fs::rename(cluster.server_dir(seat), dir.path().join("former")).unwrap();
    let port = Hosts::loopback().unwrap().first_port;
    let newcomer = workdir.run(&format!("server init --dir coop/server-7 --port {port}")).unwrap();
    workdir.amend(|terms| terms.operators[seat.index()] = serde_json::from_value(newcomer).unwrap());
    workdir.until(6, |status| {
        status["health"] == "Serving" && status["unaware_of_replacement"] == serde_json::json!([])
    });
    fs::copy(dir.path().join("former/charter.toml"), cluster.server_dir(seat).join("charter.toml")).unwrap();
    cluster.start(seat).unwrap();
    workdir.until(7, |status| status["health"] == "Serving");
}
