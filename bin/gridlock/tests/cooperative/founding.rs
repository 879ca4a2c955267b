//! The life of a cooperative by the command line alone, as in `docs/found-a-cooperative.md` and
//! `docs/enrol-a-firm.md`. No command is ever given two operators' keys, except where it says so.

use std::fs;
use std::path::Path;

use gridlock_client::Client;
use gridlock_cluster::Watch;
use gridlock_cluster::{Cluster, Founding, Lifetime, read_operators};
use gridlock_protocol::{Charter, Endorsed, Enrolment, RunId, SecretKey, ServerId};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{BINARY, PATIENCE, command, gridlock};

const CHARTER: &str = "--charter charter.toml";

fn answer(dir: &Path, words: &str) -> Value {
    crate::json(&gridlock(dir, &format!("{words} --json")))
}

fn complaint(dir: &Path, words: &str) -> String {
    let output = command(dir, words).output().unwrap();
    assert!(!output.status.success(), "gridlock {words} should fail");
    String::from_utf8(output.stderr).unwrap()
}

/// Operator 1 proposes, and the others sign in turn. Only the last signature may submit it.
fn pass_round(dir: &Path, proposal: &str, signers: u8) {
    let meant = proposal.strip_prefix("replace-key").or(proposal.strip_prefix("enrol")).unwrap_or_default();
    let mut outcome =
        answer(dir, &format!("charter {proposal} {CHARTER} --key server-1/identity.key --out p.json"));
    for signer in 2..=signers {
        assert_eq!(outcome["signatures_missing"], signers + 1 - signer);
        let meant = outcome["code"].as_str().map_or(meant.into(), |code| format!(" --shown {code}"));
        outcome =
            answer(dir, &format!("charter sign p.json {CHARTER} --key server-{signer}/identity.key{meant}"));
    }
    assert_eq!(outcome["submitted"], true);
}

fn found(dir: &Path) -> Cluster {
    // Another cooperative is founded only to find free ports.
    Cluster::found(&dir.join("ports"), &Founding::default()).unwrap();
    let ports = read_operators(&dir.join("ports")).unwrap();
    for server in ServerId::ALL {
        let (_, port) = ports.charter().operator(server).address.split_once(':').unwrap();
        gridlock(dir, &format!("server init --dir server-{server} --port {port}"));
    }
    let auditor = gridlock(dir, "charter auditor-key --out auditor.key");
    let entries = ServerId::ALL.map(|server| format!("server-{server}/operator.toml"));
    let assemble = |entries: &[String]| {
        format!("charter assemble --name Test --auditor {auditor} --out charter.toml {}", entries.join(" "))
    };
    assert!(complaint(dir, &assemble(&entries[1..])).contains("exactly seven"));
    let id = answer(dir, &assemble(&entries))["id"].take();
    for server in ServerId::ALL {
        fs::copy(dir.join("charter.toml"), dir.join(format!("server-{server}/charter.toml"))).unwrap();
        assert_eq!(answer(dir, &format!("charter show --charter server-{server}/charter.toml"))["id"], id);
    }
    let cluster = Cluster::open(BINARY.as_ref(), dir, Lifetime::WithUs).unwrap();
    cluster.start_all().unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn seven_operators_found_a_cooperative_enrol_firms_and_replace_a_key() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    let cluster = found(dir);
    let client = Client::new(cluster.operators().charter().clone());
    Watch::start(&client).until_serving(PATIENCE).await.unwrap();
    let init = |folder: &str, id: &str| {
        let made = answer(dir, &format!("firm init --dir {folder} {CHARTER} --id {id}"));
        made["key"].as_str().unwrap().to_owned()
    };

    let page = include_str!("../../../../docs/enrol-a-firm.md");
    let sample = page.split_once("```csv\n").and_then(|(_, rest)| rest.split_once("   ```")).unwrap().0;
    let firms = format!("{sample}si-1,{},\nde.2,{}\n", init("a", "SI1"), init("b", "DE2"));
    fs::write(dir.join("firms.csv"), format!("{firms}SI 1,{},\n", init("c", "SI1"))).unwrap();
    assert!(
        complaint(dir, &format!("charter enrol {CHARTER} --firms firms.csv"))
            .contains("firms.csv:6: SI 1 is listed twice")
    );
    fs::write(dir.join("firms.csv"), firms).unwrap();
    assert!(complaint(dir, &format!("charter enrol {CHARTER} --firms firms.csv")).contains("nothing was"));
    pass_round(dir, "enrol --firms firms.csv", 3);

    // From here on one server is dead and one is frozen.
    cluster.kill(&[ServerId::ALL[0]]);
    cluster.pause(ServerId::ALL[4]);
    let send = |folder: &str, rows: &str| {
        fs::write(dir.join("book.csv"), format!("side,counterparty,number,amount\n{rows}")).unwrap();
        gridlock(dir, &format!("firm send --dir {folder} book.csv"));
    };
    send("a", "payable,DE 2,INV-7,100.00\nreceivable,DE 2,8,60.00\n");
    send("b", "receivable,si1,7,100.00\npayable,si1,0008,60.00\n");
    pass_round(dir, "close", 5);
    tokio::time::timeout(PATIENCE, Watch::start(&client).until_published(RunId::FIRST, |_, _| {}))
        .await
        .unwrap();
    let audit = answer(dir, &format!("charter audit {CHARTER} --key auditor.key --run 1"));
    assert_eq!((&audit["total_cents"], &audit["fell_back"]), (&json!(12_000), &json!(false)));
    assert!(audit["sent_cents"].is_null() && audit["matched_rows"].is_null(), "by default: {audit}");
    let statement = answer(dir, "firm statement --dir a");
    assert_eq!(
        statement["payables"],
        json!({"open_cents": 10_000, "setoff_cents": 6_000, "remainder_cents": 4_000})
    );

    // Even three operators at once cannot change a key by enrolling the firm again.
    let key = init("heir", "SI1");
    let three = [2, 3, 4].map(|signer| format!("--key server-{signer}/identity.key")).join(" ");
    assert!(
        complaint(dir, &format!("charter enrol {CHARTER} --id SI1 --firm-key {key} {three}"))
            .contains("replace-key")
    );
    // Nor can two slip a new key past a third, who takes the file for something else.
    let two = "--key server-6/identity.key --key server-7/identity.key";
    gridlock(dir, &format!("charter replace-key {CHARTER} --id DE2 --firm-key {key} {two} --out p.json"));
    for meant in [String::new(), format!(" --id SI1 --firm-key {key}")] {
        let sign = format!("charter sign p.json {CHARTER} --key server-2/identity.key{meant}");
        assert!(complaint(dir, &sign).contains("REPLACES the key of DE2"));
    }
    pass_round(dir, &format!("replace-key --id SI1 --firm-key {key}"), 3);
    assert!(complaint(dir, "firm send --dir a").contains("not signed by the enrolled key"));
    gridlock(dir, "firm recover --dir heir");
    assert_eq!(answer(dir, "firm statement --dir heir --offline")["invoices"], statement["invoices"]);
    gridlock(dir, "firm send --dir heir");
    gridlock(dir, "firm verify --dir heir");

    a_proposal_that_was_kept_back_cannot_restore_a_stolen_key(dir, &init("next", "SI1"), &key);
    gridlock(dir, "firm status --dir heir");
    assert!(complaint(dir, "firm status --dir next").contains("not signed by the enrolled key"));
    let mistyped = format!("charter replace-key {CHARTER} --id SI11 --firm-key {key} {three}");
    assert!(complaint(dir, &mistyped).contains("no firm is enrolled as SI11"));
}

/// Operators 6 and 7 lie.
fn a_proposal_that_was_kept_back_cannot_restore_a_stolen_key(dir: &Path, stolen: &str, safe: &str) {
    let command = |words: &str, key: &str, signers: &[u8]| {
        let keys = signers.iter().map(|signer| format!(" --key server-{signer}/identity.key"));
        format!("charter {words} {CHARTER} --id SI1 --firm-key {key}{}", keys.collect::<String>())
    };
    gridlock(dir, &command("replace-key --max-slots 9 --out quota.json", stolen, &[6, 7]));
    assert!(complaint(dir, &command("sign quota.json", stolen, &[2])).contains("quota of SI1 to 9 slots"));

    gridlock(dir, &command("replace-key --generation 4294967295 --out kept.json", stolen, &[7]));
    let shown = gridlock(dir, &command("sign kept.json", stolen, &[2]));
    assert!(shown.contains(&format!("so far as SI1: key {safe}")) && shown.contains(stolen), "{shown}");
    // The liars say that the file was lost, so it is done again. Later that key is stolen, and replaced.
    gridlock(dir, &command("replace-key", stolen, &[2, 3, 4]));
    gridlock(dir, &command("replace-key", safe, &[2, 3, 4]));
    assert!(complaint(dir, &command("sign kept.json", stolen, &[3])).contains("stale or forged"));

    // A liar has no need of our checks.
    let charter = Charter::load(&dir.join("charter.toml")).unwrap();
    let mut file = crate::json(&fs::read_to_string(dir.join("kept.json")).unwrap());
    let mut batch: Endorsed<Enrolment> = serde_json::from_value(file["proposal"]["enrol"][0].take()).unwrap();
    batch.endorse(&charter, &SecretKey::load(&dir.join("server-6/identity.key")).unwrap()).unwrap();
    file["proposal"]["enrol"][0] = json!(batch);
    fs::write(dir.join("kept.json"), file.to_string()).unwrap();
    assert!(complaint(dir, &format!("charter sign kept.json {CHARTER}")).contains("did not take effect"));
}

#[test]
fn a_signer_is_shown_every_firm_and_signs_only_what_is_on_its_own_list() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    Cluster::found(dir, &Founding::default()).unwrap();
    let row = |firm| format!("F{firm},{},\n", SecretKey::generate().public());
    let own: Vec<String> = (0..30).map(row).collect();
    let write =
        |name, rows: &[String]| fs::write(dir.join(name), format!("id,key,max_slots\n{}", rows.concat()));
    write("own.csv", &own).unwrap();
    let propose = |last: String| {
        write("theirs.csv", &[&own[..28], &[last]].concat()).unwrap();
        gridlock(dir, &format!("charter enrol {CHARTER} --firms theirs.csv --out p.json"));
    };
    let sign = |list: &str| format!("charter sign p.json {CHARTER} --key server-2/identity.key{list}");

    for (last, why) in [
        (row(28), "F28 has the key"),
        (row(30), "F30 is not on your list"),
        (own[28].replace(",\n", ",9\n"), "F28 has 9 slots"),
    ] {
        propose(last);
        assert!(complaint(dir, &sign(" --firms own.csv")).contains(why));
        assert_eq!(answer(dir, &format!("charter sign p.json {CHARTER}"))["signatures_missing"], 3);
    }
    propose(own[28].clone());
    assert_eq!(gridlock(dir, &format!("charter sign p.json {CHARTER}")).matches("Enrol F").count(), 29);
    assert!(complaint(dir, &sign("")).contains("--firms"));
    assert_eq!(answer(dir, &sign(" --firms own.csv"))["signatures_missing"], 2);

    gridlock(dir, &format!("charter abandon {CHARTER} --run 1 --out p.json"));
    assert!(complaint(dir, &sign(" --firms own.csv")).contains("ABANDON"));
}

#[test]
fn a_charter_has_room_for_the_number_of_firms_that_the_founders_give() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    let entries = ServerId::ALL.map(|server| {
        gridlock(dir, &format!("server init --dir server-{server}"));
        format!("server-{server}/operator.toml")
    });
    let assemble = |firms| {
        format!("charter assemble --name Test --firms {firms} --out {firms}.toml {}", entries.join(" "))
    };
    for (firms, slots) in [(2_000, 72_000_000), (1_000_000, 180_000_000), (2_200_000, 396_000_000)] {
        gridlock(dir, &assemble(firms));
        let charter = Charter::load(&dir.join(format!("{firms}.toml"))).unwrap();
        assert_eq!(charter.limits().run_slots(firms), slots);
    }
    assert!(complaint(dir, &assemble(3_000_000)).contains("2200000"));
}

#[test]
fn a_script_that_decides_neither_on_an_auditor_nor_on_reasons_is_told_so_and_reveals_nothing() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    let entries = ServerId::ALL.map(|server| {
        gridlock(dir, &format!("server init --dir server-{server}"));
        format!("server-{server}/operator.toml")
    });
    for (undecided, flags) in ["--no-auditor --no-reasons ", "--no-auditor ", ""].into_iter().enumerate() {
        let words = format!(
            "--json charter assemble --name Test --out {undecided}.toml {flags}{}",
            entries.join(" ")
        );
        let warnings = String::from_utf8(command(dir, &words).output().unwrap().stderr).unwrap();
        assert_eq!(warnings.matches("nobody has decided").count(), undecided, "{warnings}");
        let charter = Charter::load(&dir.join(format!("{undecided}.toml"))).unwrap();
        assert!(charter.terms().auditor.is_none() && !charter.terms().gives_reasons);
    }
}

#[test]
fn no_run_opens_anything_unless_the_founders_choose_so_and_firms_are_told() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    let entries = ServerId::ALL.map(|server| {
        gridlock(dir, &format!("server init --dir server-{server}"));
        format!("server-{server}/operator.toml")
    });
    let assemble = |flags: &str| format!("charter assemble --name Test {flags} {}", entries.join(" "));
    for (name, flags, nightly, month_end) in [
        ("a", "", "fixed", "fixed"),
        ("b", " --month-end-mode until-optimal", "fixed", "until-optimal"),
        ("c", " --nightly-mode until-optimal", "until-optimal", "fixed"),
        ("e", " --nightly-mode until-balanced", "until-balanced", "fixed"),
    ] {
        let told =
            gridlock(dir, &assemble(&format!("--nightly 22:00 --month-end 18:00 --out {name}.toml{flags}")));
        let init = format!("firm init --charter {name}.toml --id SI1 --dir {name}");
        for text in [told, gridlock(dir, &init)] {
            assert!(text.contains(&format!("Nightly runs are {nightly}:")), "{text}");
            assert!(text.contains(&format!("Month-end runs are {month_end}:")), "{text}");
        }
    }
    assert!(
        complaint(dir, &assemble("--month-end-mode until-optimal --out d.toml")).contains("needs a cutoff")
    );
}

#[test]
fn a_chain_of_colluders_cannot_stretch_a_run_beyond_the_cap() {
    let dir = &TempDir::new().unwrap();
    let dir = dir.path();
    // The shorter chains are solved before the cap.
    for (chain, is_solved) in [(100, true), (400, true), (6500, false)] {
        gridlock(dir, &format!("generate --firms 20 --invoices 100 --chain {chain} --out {chain}.csv"));
        let rehearse = |flags| answer(dir, &format!("rehearse --invoices {chain}.csv{flags}"));
        let [fixed, capped] = ["", " --until-optimal"].map(rehearse);
        assert_eq!(capped["certified"], is_solved);
        assert!(is_solved || rehearse(" --until-optimal --max-blocks 1")["blocks"] == 1);
        for cost in ["and_gates", "layers"] {
            assert!(capped[cost].as_u64().unwrap() < 5 * fixed[cost].as_u64().unwrap(), "{chain}: {cost}");
        }
    }
}
