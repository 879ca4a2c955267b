//! `gridlock firm` as accounting software would drive it, against seven real servers.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use gridlock_client::{Draft, Error, Firm, Owner, SealedBook};
use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_protocol::{Limits, Refusal, RunId, SecretKey, ServerId};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_gridlock");
pub const CHARTER: &str = "--charter coop/charter.toml";

pub struct Workdir<'a>(pub &'a Path);

impl Workdir<'_> {
    /// What a command printed as JSON, or its error.
    pub fn run(&self, line: &str) -> Result<Value, String> {
        let mut command = Command::new(BINARY);
        let output = command.arg("--json").args(line.split(' ')).current_dir(self.0).output().unwrap();
        if output.status.success() {
            Ok(serde_json::from_slice(&output.stdout).unwrap())
        } else {
            Err(String::from_utf8_lossy(&output.stderr).into_owned())
        }
    }

    /// The code of the error with which a command must fail.
    pub fn error_of(&self, line: &str) -> Value {
        let output =
            Command::new(BINARY).arg("--json").args(line.split(' ')).current_dir(self.0).output().unwrap();
        assert!(!output.status.success());
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"]["code"].clone()
    }

    pub fn as_operators(&self, line: &str) {
        let keys: String = (1..=5).map(|i| format!(" --key coop/server-{i}/identity.key")).collect();
        self.run(&format!("charter {line} {CHARTER}{keys}")).unwrap();
    }

    /// Starts seven servers, and enrols these firms.
    pub fn found(&self, limits: Limits, firms: &[&str]) -> Cluster {
        self.found_as(&Founding { limits, ..Founding::default() }, firms)
    }

    pub fn found_as(&self, founding: &Founding, firms: &[&str]) -> Cluster {
        let coop = self.0.join("coop");
        Cluster::found(&coop, founding).unwrap();
        let cluster = Cluster::open(BINARY.as_ref(), &coop, Lifetime::WithUs).unwrap();
        cluster.start_all().unwrap();
        for firm in firms {
            let made = self.run(&format!("firm init --dir {firm} --id {firm} {CHARTER}")).unwrap();
            self.as_operators(&format!("enrol --id {firm} --firm-key {}", made["key"].as_str().unwrap()));
        }
        cluster
    }

    /// The setoffs of a firm's payables in each statement that `status` lists.
    pub fn to_book(&self, firm: &str) -> Vec<Value> {
        let status = self.run(&format!("firm status --dir {firm}")).unwrap();
        let statement = |run| self.run(&format!("firm statement --dir {firm} --run {run}")).unwrap();
        let runs = status["statements"].as_array().unwrap().iter();
        runs.map(|run| statement(run)["payables"]["setoff_cents"].clone()).collect()
    }

    pub fn send(&self, firm: &str, rows: &str, flags: &str) -> Result<Value, String> {
        std::fs::write(self.0.join("open.csv"), format!("side,counterparty,number,amount\n{rows}")).unwrap();
        self.run(&format!("firm send --dir {firm} open.csv{flags}"))
    }

    /// The amounts that a firm's newest book offers, in ascending order.
    pub fn offered(&self, firm: &str) -> Vec<u64> {
        let open = Firm::open(&self.0.join(firm)).unwrap().open_invoices().unwrap();
        let mut amounts = Vec::from_iter(open.iter().map(|it| it.amount_cents).filter(|&cents| cents > 0));
        amounts.sort_unstable();
        amounts
    }

    /// The events of one round of `watch`.
    pub fn watch(&self, firm: &str, words: &str) -> Vec<Value> {
        let printed = crate::gridlock(self.0, &format!("--json firm watch --once --dir {firm} {words}"));
        printed.lines().map(crate::json).collect()
    }

    /// Closes a run, and returns the totals of a firm's payables in it.
    pub fn clear(&self, firm: &str, run: u64) -> Value {
        self.as_operators(&format!("close --run {run}"));
        for _ in 0..1200 {
            if let Ok(statement) = self.run(&format!("firm statement --dir {firm} --run {run}")) {
                return statement["payables"].clone();
            }
            std::thread::sleep(Duration::from_millis(250));
        }
        panic!("run {run} was not published");
    }
}

/// A owes B 100, of which 30 is set off. A pays the other 70, and neither books the setoff. Both
/// ledgers now show 30, and no amount can tell that this 30 is gone.
#[test]
fn an_unbooked_setoff_is_not_made_again() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);

    let first = "payable,b,INV-001,100.00\nreceivable,b,7,30.00";
    let error = workdir.send("A", &format!("{first}\npayable,b,8,ten"), "").unwrap_err();
    assert!(error.contains("nothing was sent"), "{error}");
    assert_eq!(workdir.run("firm receipts --dir A").unwrap(), json!([]));
    assert_eq!(workdir.send("A", first, "").unwrap()["saved"]["run"], 1);
    workdir.send("B", "receivable,a,1,100.00\npayable,a,#7,30.00", "").unwrap();
    assert_eq!(
        workdir.clear("A", 1),
        json!({"open_cents": 10_000, "setoff_cents": 3000, "remainder_cents": 7000})
    );

    let report = || workdir.run(&format!("report {CHARTER}")).unwrap()["nights"][0].clone();
    let pause = |_: &_| std::thread::sleep(Duration::from_millis(100));
    assert!((0..600).inspect(pause).any(|_| !report().is_null()), "no three servers noted the night");
    assert_eq!(["run", "firms", "sent", "stale"].map(|key| report()[key].clone()), [1, 2, 2, 0]);

    // Both amounts show that this answer is false.
    workdir.send("A", first, " --booked-through 1").unwrap();
    assert_eq!(workdir.offered("A"), [7000]);
    let second = "payable,b,INV-001,30.00\nreceivable,b,9,50.00";
    let error = workdir.send("A", second, "").unwrap_err();
    assert!(error.contains("--booked-through"), "{error}");
    let asked = workdir.send("A", second, " --booked-through 0").unwrap();
    assert_eq!(asked["held_back"][0]["code"], "may_be_booked");
    workdir.send("A", second, " --booked-through 0 --as-stated").unwrap();
    for flags in [" --booked-through 0", " --booked-through 0 --as-stated"] {
        workdir.send("B", "receivable,a,1,30.00\npayable,a,9,50.00", flags).unwrap();
    }
    assert_eq!(workdir.clear("A", 2), json!({"open_cents": 0, "setoff_cents": 0, "remainder_cents": 0}));
}

/// A and B stay away until every run of their books is erased. C only watches the runs go by.
#[test]
fn a_firm_that_stays_away_beyond_retention_is_shown_its_setoffs() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let limits = Limits { book_expiry_runs: 2, statement_retention_runs: 1, ..Limits::default() };
    let cluster = workdir.found(limits, &["A", "B", "C"]);
    let night = |run| {
        workdir.send("C", "payable,d,1,1.00", "").unwrap();
        workdir.clear("C", run);
    };
    workdir.send("A", "payable,b,1,1000.00\nreceivable,b,2,600.00", "").unwrap();
    workdir.send("B", "receivable,a,1,1000.00\npayable,a,2,600.00", "").unwrap();
    (1..=3).for_each(night);

    assert_eq!(workdir.to_book("A"), [60_000, 0]);
    // The first has fallen by just its setoff, the second not at all, and the third is above its remainder.
    for (amount, booked, offered) in [(400, 0, &[][..]), (1000, 2, &[40_000]), (450, 2, &[40_000])] {
        // Without a person's word, an amount that has once fallen to 400 would offer nothing when it rises.
        let flags = format!(" --booked-through {booked} --as-stated");
        workdir.send("A", &format!("payable,b,1,{amount}.00"), &flags).unwrap();
        assert_eq!(workdir.offered("A"), offered, "{amount}");
    }

    // The old statements survive the loss of two disks, one of which is replaced.
    let [rebuilt, down, ..] = ServerId::ALL;
    cluster.wipe(rebuilt).unwrap();
    cluster.start(rebuilt).unwrap();
    cluster.kill(&[down]);
    night(4);
    assert_eq!(workdir.to_book("B"), [60_000, 0]);
    assert_eq!(workdir.to_book("A"), [60_000, 0, 0]);
    let statement = workdir.run("firm statement --dir A --run 4").unwrap();
    assert_eq!(statement["payables"]["open_cents"], 40_000);
}

#[test]
fn mistakes_are_shown_before_a_run_and_errors_have_codes() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { max_book_slots: 64, ..Limits::default() }, &["A", "B"]);
    let numbers = |list: &Value| -> Vec<Value> {
        let number = |it: &Value| it.get(1).unwrap_or(it)["number"].clone();
        list.as_array().unwrap().iter().map(number).collect()
    };
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00\nreceivable,b,3,3.00", "").unwrap();
    let rows = "payable,b,1,1.00\npayable,b,2,2.50\npayable,b,4,4.00\npayable,b,5,5.00\npayable,c,6,6.00";
    let changes = &workdir.send("A", rows, "").unwrap()["changes"];
    assert_eq!(
        ["added", "changed", "dropped"].map(|it| numbers(&changes[it])),
        [&["4", "5", "6"][..], &["2"], &["3"]]
    );

    workdir
        .send("B", "receivable,a,01,1.00\nreceivable,a,2,2.00\nreceivable,a,RE-4,4.00\npayable,a,7,7.00", "")
        .unwrap();
    assert_eq!(workdir.run("firm list-for --dir A --counterparty b --out list.json").unwrap()["invoices"], 4);
    let found = workdir.run("firm compare --dir B list.json").unwrap();
    let kinds = ["amount_differs", "number_differs", "only_yours", "only_theirs"];
    assert_eq!(
        (&found["agreed"], kinds.map(|it| numbers(&found[it])[0].clone())),
        (&json!(1), ["2", "4", "7", "5"].map(Value::from))
    );
    assert_eq!(workdir.error_of("firm compare --dir A list.json"), "bad_list");

    let many: String = (0..100).map(|number| format!("payable,b,{number},1.00\n")).collect();
    workdir.send("A", &many, "").unwrap_err();
    assert_eq!(workdir.error_of("firm send --dir A open.csv"), "over_quota");
    assert_eq!(workdir.run("firm status --dir A").unwrap()["has_unsaved_changes"], false);
    workdir.run("firm send --dir A").unwrap();
    workdir.run(&format!("firm init --dir C --id C {CHARTER}")).unwrap();
    assert_eq!(workdir.error_of("firm status --dir C"), "not_enrolled");
    workdir.run(&format!("firm init --dir not-A --id A {CHARTER}")).unwrap();
    // A stranger cannot tell that A is a member. Only a folder that the servers once knew is told of its key.
    assert_eq!(workdir.run("firm status --dir not-A"), workdir.run("firm status --dir C"));
    assert_eq!(workdir.error_of("firm status --dir not-A"), "not_enrolled");
    assert_eq!(workdir.error_of("firm check --dir A list.json"), "findings");
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_refuse_a_book_that_was_made_for_a_run_that_has_closed() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,100.00", "").unwrap();
    let firm = Firm::open(&dir.path().join("A")).unwrap().with_timeout(crate::PATIENCE);
    assert_eq!(firm.account().await.unwrap().book.unwrap().made_for, Some(RunId(1)));
    workdir.clear("A", 1);
    let owner = Owner { tag: firm.id().tag(), key: SecretKey::load(&dir.path().join("A/firm.key")).unwrap() };
    let book =
        |run| SealedBook::seal_for(firm.charter(), &owner, Draft::blank(2, None, 4).unwrap(), Some(run));
    let late = firm.client().save(&book(RunId(1))).await;
    assert!(matches!(late, Err(Error::Refused(Refusal::Late { run: RunId(2) }))));
    assert_eq!(firm.client().save(&book(RunId(2))).await.unwrap().admission.run, RunId(2));
}
