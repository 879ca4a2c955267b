//! Operators suspend a firm and readmit it, with two servers down, or end its book. Their proposals lapse.

use gridlock_protocol::{Charter, Limits, SecretKey, ServerId};
use serde_json::{Value, json};

use crate::firm::{CHARTER, Workdir};

#[test]
fn a_suspended_firm_has_no_setoffs_and_keeps_its_statements_and_its_book() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A", "B", "C"]);
    cluster.kill(&ServerId::ALL[5..]);
    workdir
        .send("A", "payable,b,1,100.00\nreceivable,b,2,30.00\npayable,c,3,5.00\nreceivable,c,4,5.00", "")
        .unwrap();
    workdir.send("B", "receivable,a,1,100.00\npayable,a,2,30.00", "").unwrap();
    workdir.send("C", "receivable,a,3,5.00\npayable,a,4,5.00", "").unwrap();

    let key = |server| format!("{CHARTER} --key coop/server-{server}/identity.key");
    let proposed = workdir.run(&format!("charter suspend --id b --out b.json {}", key(1))).unwrap();
    assert_eq!(proposed["signatures_missing"], 2);

    // The same signatures could give B another key, so nobody signs a suspension that does.
    let mut forged: Value = crate::json(&crate::read(dir.path(), "b.json"));
    let batch = &mut forged["proposal"]["suspension"];
    batch["signatures"] = json!([]);
    batch["message"]["members"][0]["key"] = json!(cluster.operators().charter().terms().operators[0].key);
    std::fs::write(dir.path().join("forged.json"), forged.to_string()).unwrap();
    let refusal = workdir.run(&format!("charter sign forged.json {}", key(2))).unwrap_err();
    assert!(refusal.contains("does more than suspend"), "{refusal}");

    // Nor does anybody sign one unseen, or in the belief that it is another proposal.
    let code_of = |file: &str| {
        let shown = workdir.run(&format!("charter sign {file} {CHARTER}")).unwrap();
        format!(" --shown {}", shown["code"].as_str().unwrap())
    };
    workdir.run(&format!("charter close --out close.json {}", key(1))).unwrap();
    for meant in [String::new(), code_of("close.json")] {
        let refusal = workdir.run(&format!("charter sign b.json {}{meant}", key(2))).unwrap_err();
        assert!(refusal.contains("nothing was signed") && refusal.contains("SUSPEND B"), "{refusal}");
    }

    for server in [2, 3] {
        workdir.run(&format!("charter sign b.json {}{}", key(server), code_of("b.json"))).unwrap();
    }
    assert_eq!(workdir.run("firm status --dir B").unwrap()["is_suspended"], true);
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 500);
    assert_eq!(workdir.to_book("B"), [0]);

    workdir.as_operators("readmit --id B");
    let replay = workdir.run(&format!("charter sign b.json {CHARTER}")).unwrap_err();
    assert!(replay.contains("has changed since"), "{replay}");
    assert_eq!(workdir.clear("A", 2)["setoff_cents"], 3000);
    workdir.as_operators("suspend --id B");
    assert_eq!(workdir.to_book("B"), [0, 3000]);
}

#[test]
fn a_cut_quota_ends_a_book_and_its_firm_can_come_back() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { max_run_slots: 1000, statement_retention_runs: 1, ..Limits::default() };
    let _cluster = workdir.found(limits, &["A", "B"]);
    let key = workdir.run(&format!("firm init --dir C --id C {CHARTER}")).unwrap()["key"].take();
    let keys = [1, 2, 3].map(|server| format!("--key coop/server-{server}/identity.key")).join(" ");
    let set_quota = |verb: &str, slots: u32| {
        workdir.run(
            &format!("charter {verb} --id C --firm-key {key} --max-slots {slots} {CHARTER} {keys}")
                .replace('"', ""),
        )
    };
    assert!(set_quota("enrol", 1000).unwrap_err().contains("no room"));
    set_quota("enrol", 100).unwrap();
    let (of_a, of_c) = ("payable,c,1,9.00\nreceivable,c,2,5.00", "receivable,a,1,9.00\npayable,a,2,5.00");
    workdir.send("A", of_a, "").unwrap();
    workdir.send("C", of_c, "").unwrap();

    set_quota("replace-key", 0).unwrap();
    for run in 1..=3 {
        assert_eq!(workdir.clear("A", run)["setoff_cents"], 0);
    }
    assert!(workdir.send("C", of_c, "").unwrap_err().contains("quota of 0"));
    set_quota("replace-key", 100).unwrap();
    // It holds nothing back for the statements that it never had.
    workdir.send("C", of_c, "").unwrap();
    assert_eq!(workdir.clear("A", 4)["setoff_cents"], 500);
}

/// A liar may keep a proposal that others have dropped, or may have made it.
#[test]
fn a_proposal_lapses_after_seven_runs_and_none_is_signed_that_holds_for_longer() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let cluster = workdir.found(Limits::default(), &["A"]);
    let keys =
        |count| (1..=count).map(|i| format!(" --key coop/server-{i}/identity.key")).collect::<String>();
    let mut terms = cluster.operators().charter().terms().clone();
    terms.name.push('!');
    std::fs::write(dir.path().join("new.toml"), Charter::new(terms).unwrap().to_toml()).unwrap();
    let firm = format!("--id B --firm-key {}", SecretKey::generate().public());
    let proposals = [
        ("amend.json", "amend --to new.toml".to_owned(), "/proposal/amend"),
        ("enrol.json", format!("enrol {firm}"), "/proposal/enrol/0"),
        ("suspend.json", format!("suspend --id a{}", keys(1)), "/proposal/suspension"),
    ];
    let sign = |file: &str| {
        let shown = workdir.run(&format!("charter sign {file} {CHARTER}")).unwrap();
        let own = shown["code"].as_str().map_or(firm.clone(), |code| format!("--shown {code}"));
        workdir.run(&format!("charter sign {file} {CHARTER}{} {own}", keys(5)))
    };
    for (file, words, pointer) in &proposals {
        workdir.run(&format!("charter {words} {CHARTER} --out {file}")).unwrap();
        let mut forged: Value = crate::json(&crate::read(dir.path(), file));
        let request = forged.pointer_mut(pointer).unwrap();
        assert_eq!(request["message"]["last_run"], 7);
        request["message"]["last_run"] = json!(8);
        request["signatures"] = json!([]);
        std::fs::write(dir.path().join("forged.json"), forged.to_string()).unwrap();
        let refusal = sign("forged.json").unwrap_err();
        assert!(refusal.contains("nothing was signed") && refusal.contains("until run 8"), "{refusal}");
    }

    for run in 1..=7 {
        workdir.run(&format!("charter close --run {run} {CHARTER}{}", keys(5))).unwrap();
    }
    for (file, words, _) in &proposals {
        let refusal = sign(file).unwrap_err();
        assert!(refusal.contains("has lapsed"), "{refusal}");
        workdir.run(&format!("charter {words} {CHARTER} --out {file}")).unwrap();
        assert_eq!(sign(file).unwrap()["submitted"], true);
    }
}

/// It is in `old.json`. Also gives the flags that name its firm.
fn with_a_lapsed_proposal(workdir: &Workdir) -> (gridlock_cluster::Cluster, String) {
    let cluster = workdir.found(Limits::default(), &[]);
    let firm = format!("--id B --firm-key {}", SecretKey::generate().public());
    workdir.run(&format!("charter enrol {firm} {CHARTER} --out old.json")).unwrap();
    (1..=7).for_each(|run| workdir.as_operators(&format!("close --run {run}")));
    workdir.until(7, |status| status["open_run"] == 8);
    (cluster, firm)
}

#[test]
fn a_proposal_waits_for_servers_that_restart_and_none_is_signed_that_has_lapsed() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let (cluster, firm) = with_a_lapsed_proposal(&workdir);
    let signed =
        workdir.run(&format!("charter sign old.json {firm} {CHARTER} --key coop/server-1/identity.key"));

    cluster.kill(&ServerId::ALL);
    let mut propose = crate::command(dir.path(), &format!("charter enrol {firm} {CHARTER} --out new.json"));
    let mut propose = propose.stderr(std::process::Stdio::piped()).spawn().unwrap();
    // It says that it waits, or else that it has taken the first run.
    let mut said = std::io::BufReader::new(propose.stderr.take().unwrap());
    std::io::BufRead::read_line(&mut said, &mut String::new()).unwrap();
    cluster.start_all().unwrap();
    assert!(propose.wait().unwrap().success());
    let new = crate::json(&crate::read(dir.path(), "new.json"));
    let is_refused = signed.is_err_and(|it| it.contains("nothing was signed") && it.contains("has lapsed"));
    assert_eq!((&new["proposal"]["enrol"][0]["message"]["last_run"], is_refused), (&json!(14), true));
}

#[test]
fn a_signer_waits_for_slow_servers_to_say_that_a_proposal_has_lapsed() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let (cluster, firm) = with_a_lapsed_proposal(&workdir);

    ServerId::ALL[2..].iter().for_each(|&server| cluster.pause(server));
    let words = format!("charter sign old.json {firm} {CHARTER} --key coop/server-1/identity.key");
    let mut sign = crate::command(dir.path(), &words).stderr(std::process::Stdio::piped()).spawn().unwrap();
    let mut said =
        std::io::BufRead::lines(std::io::BufReader::new(sign.stderr.take().unwrap())).map(Result::unwrap);
    said.find(|line| line.contains("slow to answer"));
    ServerId::ALL[2..].iter().for_each(|&server| cluster.resume(server));
    let (said, has_signed) = (String::from_iter(said), sign.wait().unwrap().success());
    assert!(!has_signed && said.contains("has lapsed"), "{said}");
}
