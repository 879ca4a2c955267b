//! The real command line, run in this process.

use std::sync::{Arc, Mutex};

use clap::Parser;
use gridlock_firm::Console;
use serde_json::Value;

use super::Desk;

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    args: gridlock_firm::Args,
}

/// What a command has printed.
pub struct Printed {
    pub is_success: bool,
    pub out: String,
    pub err: String,
}

/// The numbers of the invoices that a sending says it has left out.
pub fn held_back(report: &Value) -> Vec<&str> {
    let all = report["held_back"].as_array().unwrap().iter();
    let mut numbers = Vec::from_iter(all.map(|it| it["invoice"]["number"].as_str().unwrap()));
    numbers.sort_unstable();
    numbers
}

impl Desk {
    /// Runs a command in this computer's folder. Words that name files are taken from the scene's directory.
    pub fn type_in(&self, words: &[&str], json: bool) -> Printed {
        let locate = |&word: &&str| {
            let is_file = [".csv", ".json", ".txt"].iter().any(|it| word.ends_with(it))
                || word.ends_with(".xml")
                || self.path(word).exists();
            if is_file { self.path(word) } else { word.into() }
        };
        let has_files = words.iter().any(|it| *it == "inbox" || it.ends_with(".csv"));
        let is_whole = has_files && ["send", "watch"].contains(&words[0]) && !words.contains(&"--add");
        let sale = Some(self.path("sale.xml")).filter(|it| is_whole && it.exists());
        let first = ["gridlock-firm".into(), "--dir".into(), self.folder()];
        let args =
            Cli::try_parse_from(first.into_iter().chain(words.iter().map(locate)).chain(sale)).unwrap().args;
        let [out, err] = [(); 2].map(|()| Arc::new(Mutex::new(Vec::new())));
        let console = Console { stdout: out.clone(), stderr: err.clone() };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        self.tick();
        let outcome = runtime.block_on(gridlock_firm::run_on(self.cooperative.host(), args, json, console));
        let [out, mut err] = [out, err].map(|it| String::from_utf8(it.lock().unwrap().clone()).unwrap());
        err.extend(outcome.as_ref().err().map(|error| format!("error: {error:#}")));
        println!(
            "{}: {}\n{out:.600}{err:.600}\n  offers: {:.200}",
            self.folder,
            words.join(" "),
            self.offer()
        );
        Printed { is_success: outcome.is_ok(), out, err }
    }

    /// Each line that a command prints with `--json`, whether it fails or not.
    pub fn attempt(&self, line: &str) -> Vec<Value> {
        let printed = self.type_in(&Vec::from_iter(line.split_whitespace()), true);
        printed.out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The report of a command that must succeed.
    #[track_caller]
    pub fn run(&self, line: &str) -> Value {
        let report = self.attempt(line).pop().unwrap();
        assert!(report["error"].is_null(), "{line}: {}", report["error"]);
        report
    }

    /// Likewise, but `watch` may tell that an invoice waits for `confirm`.
    #[track_caller]
    pub fn run_or_ask(&self, line: &str) {
        let printed = self.attempt(line);
        let is_fine = |it: &Value| it["error"].is_null() || it["error"]["code"] == "confirm";
        assert!(!printed.is_empty() && printed.iter().all(is_fine), "{line}: {printed:?}");
    }

    /// The code of the error with which a command must fail.
    #[track_caller]
    pub fn error_of(&self, line: &str) -> String {
        self.attempt(line).pop().unwrap()["error"]["code"].as_str().expect("it did not fail").into()
    }

    /// All that a command tells a person.
    pub fn text(&self, line: &str) -> String {
        let printed = self.type_in(&Vec::from_iter(line.split_whitespace()), false);
        printed.out + &printed.err
    }

    /// Exports these rows as `open.csv`, and sends that with no run booked.
    #[track_caller]
    pub fn send(&self, rows: &str) -> Value {
        self.send_booked(0, rows)
    }

    #[track_caller]
    pub fn send_booked(&self, run: u64, rows: &str) -> Value {
        self.export("open.csv", rows);
        self.run(&format!("send open.csv --booked-through {run}"))
    }

    /// Likewise, for rows that an earlier export lacked or had at less: a person says that these are up to date.
    #[track_caller]
    pub fn send_as_stated(&self, rows: &str) -> Value {
        self.export("open.csv", rows);
        self.run("send open.csv --booked-through 0 --as-stated")
    }

    /// Puts back what a fresh start has left in doubt, if it has left anything so.
    pub fn end_the_doubt(&self, sent: &Value) {
        if sent["held_back"].as_array().unwrap().iter().any(|it| it["code"] == "missing_marks") {
            self.run("withdraw --undo --all");
        }
    }

    /// Sends these rows, where a refusal is as good an outcome as any.
    pub fn try_to_send(&self, rows: &str, flags: &str) {
        self.export("open.csv", rows);
        self.attempt(&format!("send open.csv {flags}"));
    }

    #[track_caller]
    pub fn add(&self, rows: &str) -> Value {
        self.export("added.csv", rows);
        self.run("send --add added.csv --booked-through 0")
    }

    /// The events of one round of `watch`, which may fail.
    pub fn watch(&self, files: &str) -> Vec<Value> {
        self.attempt(&format!("watch --once {files}"))
    }

    /// Exports these rows as `open.csv`, and has `watch` look at that.
    pub fn watch_export(&self, rows: &str) -> Vec<Value> {
        self.export("open.csv", rows);
        self.watch("open.csv")
    }

    #[track_caller]
    pub fn withdraw(&self, number: &str) -> Value {
        self.run(&format!("withdraw --counterparty B --number {number}"))
    }

    /// Answers the question about a bill of B's: it is open.
    #[track_caller]
    pub fn put_back(&self, number: &str) -> Value {
        self.run(&format!("withdraw --undo --counterparty B --number {number}"))
    }

    /// Says that so many euros are open on a bill of B's.
    #[track_caller]
    pub fn confirm_open(&self, number: &str, euros: u64) -> Value {
        self.run(&format!("confirm --counterparty B --number {number} --open {euros}"))
    }

    /// Says that a bill of B's will be paid in so many days.
    #[track_caller]
    pub fn pay_in(&self, days: i32, number: &str) -> Value {
        self.run(&format!("pay-day --counterparty B --number {number} {}", self.date(days)))
    }
}
