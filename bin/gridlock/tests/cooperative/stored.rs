//! This build takes over what each release stored. `testing/stored/README.md` says what that is.

use std::collections::BTreeMap;
use std::fs;

use gridlock_cluster::{Cluster, Hosts, Lifetime};
use gridlock_protocol::{CIRCUIT, Digest, SERVERS, ServerId};
use gridlock_stored::{Moment, Release};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::amendments::Logs;
use crate::firm::{CHARTER, Workdir};
use crate::{BINARY, command, files_under, json, read};

const BAKERY: &str = "DE800000000";
const MILL: &str = "DE811111111";

/// The old release's folders, with free ports for the servers.
struct Old {
    release: Release,
    servers: Logs,
    dir: TempDir,
}

impl Old {
    fn unpack(release: Release, moment: Moment) -> Self {
        let dir = TempDir::new().unwrap();
        let coop = dir.path().join("coop");
        gridlock_stored::unpack(release, moment, dir.path()).unwrap();
        gridlock_stored::move_servers(&coop, Hosts::loopback().unwrap().first_port).unwrap();
        let servers = Logs(Cluster::open(BINARY.as_ref(), &coop, Lifetime::WithUs).unwrap());
        Self { release, servers, dir }
    }

    fn start(release: Release, moment: Moment) -> Self {
        let old = Self::unpack(release, moment);
        old.servers.0.start_all().unwrap();
        old.until_all_serve();
        for firm in ["bakery", "mill", "hotel", "packer", "dairy"] {
            old.firm(firm, "renew-charter coop/charter.toml");
        }
        old
    }

    fn workdir(&self) -> Workdir<'_> {
        Workdir(self.dir.path())
    }

    fn until_all_serve(&self) {
        self.workdir().until(SERVERS, |status| status["health"] == "Serving");
    }

    fn firm(&self, firm: &str, line: &str) -> Value {
        self.workdir().run(&format!("firm --dir firms/{firm} {line}")).unwrap()
    }

    /// What the old release printed.
    fn said(&self, name: &str) -> Value {
        json(&read(self.dir.path(), &format!("said/{name}.json")))
    }

    /// The invoices with a setoff in a firm's statement: each one's number, open amount and setoff.
    fn setoffs(&self, firm: &str, run: u64) -> Value {
        let statement = self.firm(firm, &format!("statement --run {run}"));
        let invoices = statement["invoices"].as_array().unwrap().iter().filter(|it| it["setoff_cents"] != 0);
        let mut rows: Vec<_> =
            invoices.map(|it| json!([it["number"], it["open_cents"], it["setoff_cents"]])).collect();
        rows.sort_by_key(Value::to_string);
        rows.into()
    }

    /// The mill's and the hotel's last books close a circle with what is left of the bakery's, which stands.
    fn check_run_3(&self) {
        self.workdir().until(SERVERS, |status| status["published"] == 3 && status["open_run"] == 4);
        assert_eq!(self.setoffs("bakery", 3), json!([["B-1", 10_000, 5000], ["M-1", 30_000, 5000]]));
        assert_eq!(self.setoffs("mill", 3), json!([["H-3", 5000, 5000], ["M-1", 30_000, 5000]]));
        assert_eq!(self.setoffs("hotel", 3), json!([["B-1", 10_000, 5000], ["H-3", 5000, 5000]]));
        assert_eq!(self.setoffs("dairy", 3), json!([]));
    }

    /// Sends what the firm sent last, as a new export. Invoices count for 30 days unless f74d5809 sent them, and so in no
    /// run that closes today.
    fn export_afresh(&self, firm: &str) -> Value {
        let file = format!("files/{firm}.csv");
        // Since 3c86571f a book remembers its exports' contents, and equal ones renew nothing.
        let new_row = if self.release.circuit() >= 3 { "receivable,DE877777777,X-1,1.00\n" } else { "" };
        fs::write(self.dir.path().join(&file), read(self.dir.path(), &file) + new_row).unwrap();
        self.firm(firm, &format!("send {file} --booked-through 0"))
    }

    fn logs(&self) -> String {
        self.servers.0.last_words(usize::MAX)
    }
}

/// A later release may print more.
fn says_all_of(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            old.iter().all(|(key, old)| new.get(key).is_some_and(|new| says_all_of(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| says_all_of(new, old))
        }
        _ => new == old,
    }
}

fn old_statements_receipts_and_notices_are_read_offline(release: Release) {
    let old = Old::unpack(release, Moment::BetweenRuns);
    let check = |firm, line: &str, name: String| {
        let (now, mut then) = (old.firm(firm, line), old.said(&name));
        // It was the notice's giver who checked it then, and only the other firm can confirm its numbers.
        if let Some(are_confirmed) = then.get_mut("numbers_confirmed") {
            *are_confirmed = true.into();
            let line = &mut then["invoices"][0];
            line["number"] = line.get("given_number").unwrap_or(&line["number"]).clone();
        }
        assert!(says_all_of(&now, &then), "{name} was {then:#}, and is {now:#}");
    };
    for firm in ["bakery", "mill", "hotel"] {
        old.firm(firm, "renew-charter coop/charter.toml");
        old.firm(firm, "verify");
        check(firm, "receipts", format!("{firm}-receipts"));
        for run in [1, 2] {
            check(firm, &format!("statement --offline --run {run}"), format!("{firm}-statement-{run}"));
        }
    }
    check("mill", &format!("verify-notice {CHARTER} files/notice.txt"), "notice".into());
    old.firm("bakery", &format!("notice --counterparty {MILL} --run 1 --out again.txt"));
    check("mill", "verify-notice again.txt", "notice".into());
}

fn old_servers_hand_out_old_statements_and_clear_further_nights(release: Release) {
    let old = Old::start(release, Moment::BetweenRuns);
    let workdir = old.workdir();
    assert_eq!(old.setoffs("packer", 1), json!([["B-2", 2000, 2000], ["P-2026-119", 64_790, 2000]]));
    assert_eq!(old.setoffs("dairy", 1), json!([["D-1", 7000, 4000], ["M-4", 4000, 4000]]));
    old.firm("heir", &format!("init {CHARTER} --id {BAKERY} --key firms/bakery/firm.key"));
    old.firm("heir", "recover");
    for run in [1, 2] {
        assert_eq!(old.setoffs("heir", run), old.setoffs("bakery", run));
    }
    // The refresh erased the seeds of run 1. f74d5809 kept no roots, so its notice has that setoff as an earlier one.
    old.firm("packer", &format!("notice --counterparty {BAKERY} --run 1 --out late.txt"));
    let late = old.firm("mill", "verify-notice late.txt");
    let (run, field) = if release == Release::F74d5809 { (2, "earlier_cents") } else { (1, "setoff_cents") };
    assert_eq!((&late["run"], &late["invoices"][0][field]), (&json!(run), &json!(2000)));
    let audit = workdir.run(&format!("charter audit {CHARTER} --key coop/auditor.key --run 1")).unwrap();
    assert_eq!(audit["total_cents"], 3 * 60_000 + 2 * 4000 + 2 * 2000);
    // Only the charters of aeb6ae80 show that to the auditor unasked.
    assert_eq!(audit["sent_cents"].is_null(), release != Release::Aeb6ae80);

    if release != Release::F74d5809 {
        for firm in ["bakery", "mill", "hotel"] {
            old.export_afresh(firm);
        }
    }
    workdir.as_operators("close");
    old.check_run_3();
    for sign_of_a_loss in ["damaged", "empty or old", "took over the peers' snapshot"] {
        assert!(!old.logs().contains(sign_of_a_loss), "{}", old.logs());
    }

    // The bakery's files still have the bill that it withdrew, and one that a credit note has lowered.
    let circles = format!("receivable,{MILL},B-3,2000.00\nreceivable,DE855555555,B-4,2000.00\n");
    fs::write(old.dir.path().join("files/bakery.csv"), read(old.dir.path(), "files/bakery.csv") + &circles)
        .unwrap();
    let watch =
        "firm --dir firms/bakery watch --once files/bakery.csv files/invoices --statements files/to-book";
    let told = command(old.dir.path(), watch).output().unwrap();
    let list = old.firm("bakery", &format!("list-for --counterparty {MILL} --out list.json"));
    let listed = read(old.dir.path(), "list.json");
    assert!(listed.contains("B-3") && !listed.contains("M-2"), "{list} {listed} {told:?}");
    old.firm("bakery", "list-for --counterparty DE855555555 --out list.json");
    // The note is for a part, so the rest may be listed as owed.
    let list = json(&read(old.dir.path(), "list.json"));
    let place = list["invoices"].as_array().unwrap().iter().position(|it| it["number"] == "P-2026-118");
    assert!(place.is_none_or(|it| list["not_offered"].as_array().unwrap().contains(&json!(it))), "{list:#}");

    // This night needs two servers that have copied the old release's files from their peers.
    for server in &ServerId::ALL[..2] {
        old.servers.0.wipe(*server).unwrap();
    }
    old.servers.0.start_all().unwrap();
    old.until_all_serve();
    old.servers.0.kill(&ServerId::ALL[5..]);
    fs::write(old.dir.path().join("mill.csv"), format!("side,counterparty,number,amount\npayable,{BAKERY},B-3,2000.00\nreceivable,{BAKERY},M-1,250.00\nreceivable,{BAKERY},M-2,500.00\n")).unwrap();
    old.firm("mill", "send mill.csv --booked-through 3");
    assert_eq!(workdir.clear("firms/mill", 4)["setoff_cents"], 25_000);
}

fn a_run_that_was_half_computed_gets_one_result(release: Release) {
    let old = Old::start(release, Moment::HalfComputed);
    old.check_run_3();
    let logs = old.logs();
    assert_eq!(logs.contains("another circuit's"), release.circuit() != CIRCUIT, "{logs}");
    assert!(!logs.contains("cannot go on"), "{logs}");
}

fn a_result_that_was_fixed_is_published_and_not_computed_again(release: Release) {
    let old = Old::start(release, Moment::ResultFixed);
    old.check_run_3();
    assert!(!old.logs().contains("selected"), "{}", old.logs());
}

macro_rules! for_each_release {
    ($($test:ident),*) => {$(
        mod $test {
            #[test]
            fn f74d5809() {
                super::$test(super::Release::F74d5809);
            }

            #[test]
            fn aeb6ae80() {
                super::$test(super::Release::Aeb6ae80);
            }

            #[test]
            fn r3c86571f() {
                super::$test(super::Release::R3c86571f);
            }

            #[test]
            fn r63808975() {
                super::$test(super::Release::R63808975);
            }
        }
    )*};
}

for_each_release!(
    old_statements_receipts_and_notices_are_read_offline,
    old_servers_hand_out_old_statements_and_clear_further_nights,
    a_run_that_was_half_computed_gets_one_result,
    a_result_that_was_fixed_is_published_and_not_computed_again
);

#[test]
fn a_withdrawal_that_aeb6ae80_left_in_a_queue_is_saved() {
    a_withdrawal_that_was_left_in_a_queue_is_saved(Release::Aeb6ae80);
}

#[test]
fn a_withdrawal_that_3c86571f_left_in_a_queue_is_saved() {
    a_withdrawal_that_was_left_in_a_queue_is_saved(Release::R3c86571f);
}

#[test]
fn a_withdrawal_that_63808975_left_in_a_queue_is_saved() {
    a_withdrawal_that_was_left_in_a_queue_is_saved(Release::R63808975);
}

fn a_withdrawal_that_was_left_in_a_queue_is_saved(release: Release) {
    let old = Old::start(release, Moment::BetweenRuns);
    old.firm("laptop", "renew-charter coop/charter.toml");
    old.firm("laptop", "send");
    let [sent, ..] = ["bakery", "mill", "hotel"].map(|firm| old.export_afresh(firm));
    let held_back = sent["held_back"].as_array().unwrap();
    assert!(
        held_back.iter().any(|it| it["invoice"]["number"] == "B-1" && it["code"] == "withdrawn"),
        "{sent:#}"
    );
    old.workdir().as_operators("close");
    old.workdir().until(SERVERS, |status| status["published"] == 3);
    assert_eq!(old.setoffs("hotel", 3), json!([]));
}

#[test]
fn what_3c86571f_kept_out_stays_out_until_it_is_confirmed() {
    what_was_kept_out_stays_out_until_it_is_confirmed(Release::R3c86571f);
}

#[test]
fn what_63808975_kept_out_stays_out_until_it_is_confirmed() {
    what_was_kept_out_stays_out_until_it_is_confirmed(Release::R63808975);
}

/// The grocer's e-invoices are long past their dates, so they all wait. Its later export is in its queue.
fn what_was_kept_out_stays_out_until_it_is_confirmed(release: Release) {
    let old = Old::start(release, Moment::BetweenRuns);
    old.firm("grocer", "renew-charter coop/charter.toml");
    let lines = || {
        let view =
            gridlock_client::Firm::open(&old.dir.path().join("firms/grocer")).unwrap().view(None).unwrap();
        let line = |it: gridlock_client::Line| {
            (it.invoice.number, json!([it.left_cents, it.offered_cents, it.held_back.map(|it| it.reason)]))
        };
        BTreeMap::from_iter(view.lines.into_iter().map(line))
    };
    let before = lines();
    assert_eq!(before["P-7001"], json!([10_000, 0, "closed"]));
    for held_back in old.said("grocer-status")["held_back"].as_array().unwrap() {
        let number = held_back["invoice"]["number"].as_str().unwrap();
        assert!(before.get(number).is_none_or(|line| line[1] == 0), "{number}: {before:?}");
    }

    let export = "side,counterparty,number,amount\nreceivable,DE811111111,G-2,800.00\n";
    fs::write(old.dir.path().join("files/grocer.csv"), export).unwrap();
    let sent = old.firm("grocer", "send files/grocer.csv files/grocer");
    assert_eq!(sent["refunds"], json!([]));
    assert!(lines().iter().all(|(number, line)| number == "G-2" || line[1] == 0), "{:?}", lines());
    old.firm("grocer", "confirm --all");
    let after = lines();
    assert_eq!(["P-7001", "P-7002", "G-2"].map(|it| after[it][1].as_u64().unwrap()), [0, 20_000, 80_000]);
}

/// It kept no amounts. The grocer's queue has the bank's statement again, which pays all of P-7001.
#[test]
fn what_63808975_has_called_paid_may_be_paid_in_part() {
    let old = Old::unpack(Release::R63808975, Moment::BetweenRuns);
    let grocer = gridlock_client::Firm::open(&old.dir.path().join("firms/grocer")).unwrap();
    let hold = |view: gridlock_client::View, number: &str| {
        let it = view.lines.into_iter().find(|it| it.invoice.number == number).unwrap().held_back.unwrap();
        json!([it.reason, it.needs_open()])
    };
    let as_saved = || grocer.view_of(grocer.saved_book().unwrap().unwrap(), None).unwrap();
    assert_eq!(hold(as_saved(), "P-7001"), json!(["partly_settled", true]));
    assert_eq!(hold(as_saved(), "D-8002")[1], true, "450.00 were paid on account");
    assert_eq!(hold(grocer.view(None).unwrap(), "P-7001"), json!(["closed", false]));
}

#[test]
fn no_bill_that_63808975_has_paid_is_paid_again() {
    let old = Old::start(Release::R63808975, Moment::BetweenRuns);
    let cafe = |line: &str| old.workdir().run(&format!("firm --dir office/cafe {line}")).unwrap();
    cafe("renew-charter coop/charter.toml");
    cafe("send office/cafe/inbox");
    cafe("confirm --all");
    let run = cafe("pay --due-by 2099-01-01 --out run.xml");
    let paid = run["bills"].as_array().unwrap().iter().map(|it| json!([it["number"], it["pay_cents"]]));
    assert_eq!(
        (&run["payment_run"], Value::from_iter(paid)),
        (&json!(4), json!([["C-1005", 55_000]])),
        "{run:#}"
    );
    let file = read(old.dir.path(), "run.xml");
    assert!(file.contains("DE02120300000000202051") && file.contains("DE89370400440532013000"), "{file}");
}

#[test]
fn a_deposit_and_a_fund_of_63808975_keep_their_figures() {
    let old = Old::start(Release::R63808975, Moment::BetweenRuns);
    for firm in ["saver", "fund"] {
        old.firm(firm, "renew-charter coop/charter.toml");
    }
    assert!(says_all_of(&old.firm("saver", "cash"), &old.said("saver-cash")));
    let balances = read(old.dir.path(), "files/balances.csv");
    old.firm(
        "fund",
        "fund files/accounts.csv --posted-through 2 --postings postings.csv --balances balances.csv",
    );
    assert_eq!(read(old.dir.path(), "balances.csv"), balances);
}

/// The mill has not heard of the restore yet, and `restored-hotel` has.
#[test]
fn servers_that_63808975_restored_hand_out_statements_and_clear_a_night() {
    let old = Old::start(Release::R63808975, Moment::Restored);
    old.firm("restored-hotel", "renew-charter coop/charter.toml");
    assert_eq!(old.setoffs("packer", 1), json!([["B-2", 2000, 2000], ["P-2026-119", 64_790, 2000]]));
    let hotel = "DE833333333";
    for (firm, partner, [one, other]) in
        [("mill", hotel, ["payable", "receivable"]), ("restored-hotel", MILL, ["receivable", "payable"])]
    {
        let list = format!(
            "side,counterparty,number,amount\n{one},{partner},N-1,90.00\n{other},{partner},N-2,70.00\n"
        );
        fs::write(old.dir.path().join("new.csv"), list).unwrap();
        old.firm(firm, "send new.csv --booked-through 2");
        old.firm(firm, "confirm --all");
    }
    let run = old.firm("mill", "status")["cooperative"]["open_run"].as_u64().unwrap();
    assert_eq!(old.workdir().clear("firms/mill", run)["setoff_cents"], 7000);
}

#[test]
fn a_backup_of_63808975_is_restored() {
    let old = Old::unpack(Release::R63808975, Moment::BetweenRuns);
    let restore = |server: usize, rest: &str| {
        let line = format!("server restore --dir coop/server-{server} --proposal restore.json {rest}");
        old.workdir().run(line.trim()).unwrap()
    };
    (1..=5).for_each(|server| drop(restore(server, "--from backup --sign")));
    (1..=SERVERS).for_each(|server| drop(restore(server, "")));
    old.servers.0.start_all().unwrap();
    old.until_all_serve();
    old.firm("packer", "renew-charter coop/charter.toml");
    assert_eq!(old.setoffs("packer", 1), json!([["B-2", 2000, 2000], ["P-2026-119", 64_790, 2000]]));
}

#[test]
fn data_of_a_later_release_stops_the_server_and_is_left_as_it_is() {
    let old = Old::unpack(Release::F74d5809, Moment::BetweenRuns);
    let later_charter = "version = 200\nnew_term = true\n".to_owned()
        + &read(old.dir.path(), "coop/charter.toml").replacen("version = 1\n", "", 1);
    let marks: [(&str, &[u8]); 5] = [
        ("format-2", b""),
        ("log/version", b"FJL\x04"),
        ("books/version", b"FJL\x04"),
        ("books/large/version", b"FJL\x09"),
        ("charter.toml", later_charter.as_bytes()),
    ];
    for ((file, bytes), server) in marks.into_iter().zip(ServerId::ALL) {
        let dir = old.servers.0.server_dir(server);
        fs::write(dir.join("data").join(file), bytes).unwrap();
        let contents = || {
            let files = files_under(&dir.join("data")).into_iter();
            BTreeMap::from_iter(files.map(|path| (path.clone(), Digest::of_bytes(&fs::read(path).unwrap()))))
        };
        let before = contents();
        let refusal = Workdir(&dir).run("server run --dir .").unwrap_err();
        assert!(refusal.contains("only a later release reads"), "{file}: {refusal}");
        assert!(contents() == before, "{file}");
    }
    let first = old.servers.0.server_dir(ServerId::ALL[0]);
    assert!(
        Workdir(&first).run("server recover --dir .").unwrap_err().contains("only a later release reads")
    );
}

#[test]
fn a_version_with_a_wrong_bit_is_damage_and_is_mended() {
    let old = Old::unpack(Release::F74d5809, Moment::BetweenRuns);
    let damaged = [("log/version", b"FJL\x07"), ("books/version", b"FKL\x03")];
    for ((file, bytes), server) in damaged.into_iter().zip(ServerId::ALL) {
        fs::write(old.servers.0.server_dir(server).join("data").join(file), bytes).unwrap();
    }
    old.servers.0.start_all().unwrap();
    old.until_all_serve();
    assert_eq!(old.logs().matches("rebuilding a damaged store").count(), 2);
}

#[test]
fn a_record_of_nights_of_a_later_version_is_named_and_left_as_it_is() {
    let old = Old::unpack(Release::F74d5809, Moment::BetweenRuns);
    let record = old.servers.0.server_dir(ServerId::ALL[0]).join("data/nights");
    fs::write(&record, [200, 1, 2]).unwrap();
    old.servers.0.start_all().unwrap();
    old.until_all_serve();
    old.workdir().as_operators("close");
    old.workdir().until(SERVERS, |status| status["published"] == 3 && status["health"] == "Serving");
    assert!(old.logs().contains("format version 200"));
    assert_eq!(fs::read(record).unwrap(), [200, 1, 2]);
}
