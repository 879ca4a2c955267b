//! One firm's accounts, and a bookkeeper who does what `docs/bookkeeper.md` says.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, bail};
use jiff::civil::Date;
use serde_json::{Value, from_value};

use super::cooperative::{CHARTER, Cooperative};
use super::history::{Change, FirmIndex, Invoice, Line, Statement, What};
use crate::faults::disk;

/// How often a command is tried. The guide says that trying again never does harm.
const ATTEMPTS: usize = 4;
/// What a firm is told if its export is too old.
const EXPORT_AGAIN: &str = "Export your open invoices again";
const FIRST_ID: usize = 800_000_000;

/// How a bookkeeper works on one day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Habit {
    /// Does not use Gridlock. The accounts go on.
    Away,
    /// Books every statement, exports and sends.
    Careful,
    /// Does the same on a new computer, from a copy of the key.
    Recovers,
    /// Exports and sends without booking, and says so.
    Behind,
    /// Sends the last export again, and says what was booked in it.
    Stale,
    /// Books, but is unsure and names an earlier run.
    Understates(u32),
    /// Does not book, but names the latest run.
    Overstates,
}

impl Habit {
    pub fn books(self) -> bool {
        matches!(self, Self::Careful | Self::Recovers | Self::Understates(_))
    }
}

/// An invoice in a firm's accounts.
#[derive(Clone, Copy)]
struct Item {
    open_cents: i64,
    issued: Date,
}

pub(super) struct Firm {
    index: FirmIndex,
    gives_notice: bool,
    accounts: BTreeMap<Invoice, Item>,
    /// The setoffs that have been booked, by invoice and run.
    payments: BTreeMap<(Invoice, u32), i64>,
    booked_through: u32,
    /// What had been booked when the file was last written.
    exported_through: Option<u32>,
    /// What its last saved book said was booked, and whether its amounts were as stated.
    last_said: Cell<(u32, bool)>,
}

impl Firm {
    /// Makes the firm's folder, and gives its row for the operators.
    pub fn join(cooperative: &Cooperative, index: FirmIndex, extras: bool) -> anyhow::Result<(Self, String)> {
        let firm = Self {
            index,
            gives_notice: extras,
            accounts: BTreeMap::new(),
            payments: BTreeMap::new(),
            booked_through: 0,
            exported_through: None,
            last_said: Cell::default(),
        };
        let printed = cooperative.call(&firm.init_command())?;
        fs::copy(cooperative.dir.join(firm.folder()).join("firm.key"), cooperative.dir.join(firm.backup()))?;
        if let (true, stands_days @ 1..) = (extras, index as u32 % 3) {
            insist(cooperative, &firm.folder(), &format!("choose --book-stands-days {stands_days}"))?;
            cooperative.record(What::Chose { firm: index, stands_days });
        }
        firm.copy_folder(cooperative)?;
        Ok((firm, format!("{},{}\n", id(index), printed["key"].as_str().context("no key")?)))
    }

    pub fn open_cents(&self, invoice: Invoice) -> i64 {
        self.accounts.get(&invoice).map_or(0, |item| item.open_cents)
    }

    pub fn enter(&mut self, invoice: Invoice, change: Change, cents: i64, today: Date) {
        let item = self.accounts.entry(invoice).or_insert(Item { open_cents: 0, issued: today });
        item.open_cents += cents;
        if change == Change::Reused {
            item.issued = today;
        }
    }

    /// The morning's first half: whatever of recovering and booking the habit includes.
    pub fn catch_up(
        &mut self,
        cooperative: &Cooperative,
        habit: Habit,
        published: u32,
    ) -> anyhow::Result<()> {
        if habit == Habit::Recovers {
            cooperative.record(What::Note(format!("firm {} loses its folder", self.index)));
            fs::remove_dir_all(cooperative.dir.join(self.folder()))?;
            cooperative.call(&format!("{} --key {}", self.init_command(), self.backup()))?;
            insist(cooperative, &self.folder(), "recover")?;
        }
        if !habit.books() {
            return Ok(());
        }
        let mut payments = Vec::new();
        let unbooked =
            listed_runs(cooperative, &self.folder())?.into_iter().filter(|&run| run > self.booked_through);
        for run in unbooked.collect::<Vec<_>>() {
            let statement = self.statement(cooperative, &self.folder(), run)?;
            let set_off = statement.lines.iter().filter(|line| line.setoff_cents != 0);
            for line in set_off {
                // A sum of erased statements is booked less what was booked from those runs already.
                let runs = (line.invoice, statement.summed_from.unwrap_or(run))..=(line.invoice, run);
                let cents =
                    line.setoff_cents - self.payments.range(runs).map(|(_, cents)| cents).sum::<i64>();
                self.payments.insert((line.invoice, run), cents);
                payments.push((line.invoice, cents));
            }
            let set_off = statement.lines.iter().find(|line| line.setoff_cents != 0);
            // A refresh may have ended the attestations of any earlier run.
            if let (Some(line), true) = (set_off, self.gives_notice && run == published) {
                self.give_notice(cooperative, line.invoice.other_than(self.index), run)?;
            }
            cooperative.record(What::Read { firm: self.index, statement });
            self.booked_through = run;
        }
        for (invoice, cents) in &payments {
            self.accounts.entry(*invoice).and_modify(|item| item.open_cents -= cents);
        }
        cooperative.record(What::Booked { firm: self.index, through: published, payments });
        Ok(())
    }

    /// The second half: exporting and sending.
    pub fn send(&mut self, cooperative: &Cooperative, habit: Habit, published: u32) -> anyhow::Result<()> {
        let truth = match (habit, self.exported_through) {
            (Habit::Away, _) => return Ok(()),
            (Habit::Stale, Some(run)) => run,
            _ => self.export(cooperative)?,
        };
        let said = match habit {
            Habit::Understates(runs) => truth.saturating_sub(runs),
            Habit::Overstates => published,
            _ => truth,
        };
        if said != truth {
            let question = match self.send_file(cooperative, said, false)? {
                Ok(held_back) if held_back.is_empty() => return Ok(()),
                Ok(held_back) => format!("held back: {held_back:?}"),
                Err(complaint) => complaint,
            };
            cooperative.record(What::Asked { firm: self.index, question });
        }
        let mut error = String::new();
        let mut as_stated = false;
        for _ in 0..ATTEMPTS {
            let truth = self.exported_through.unwrap_or(truth);
            let mut sent = self.send_file(cooperative, truth, as_stated)?;
            // The firm looks again at what is held back, and finds its amounts to be right.
            if !as_stated && sent.as_ref().is_ok_and(|held_back| !held_back.is_empty()) {
                as_stated = true;
                sent = self.send_file(cooperative, truth, as_stated)?;
            }
            let Err(complaint) = sent else { return Ok(()) };
            if habit == Habit::Stale && complaint.contains(EXPORT_AGAIN) {
                cooperative.record(What::Asked { firm: self.index, question: complaint.clone() });
                self.export(cooperative)?;
            }
            error = complaint;
        }
        cooperative.record(What::Blocked { firm: self.index, error });
        Ok(())
    }

    /// Fetches the firm's statement into the copy of its folder, and gives its lines.
    pub fn observe(&self, cooperative: &Cooperative, run: u32) -> anyhow::Result<Vec<Line>> {
        if !listed_runs(cooperative, &self.copy())?.contains(&run) {
            return Ok(Vec::new());
        }
        let statement = self.statement(cooperative, &self.copy(), run)?;
        cooperative.record(What::Observed { firm: self.index, statement: statement.clone() });
        Ok(statement.lines)
    }

    pub fn verify(&self, cooperative: &Cooperative) -> anyhow::Result<()> {
        insist(cooperative, &self.folder(), "verify").map(drop)
    }

    /// What `status` says.
    pub fn look(&self, cooperative: &Cooperative) -> anyhow::Result<Value> {
        insist(cooperative, &self.folder(), "status")
    }

    /// Its copy of the charter.
    pub fn charter(&self, cooperative: &Cooperative) -> PathBuf {
        cooperative.dir.join(self.folder()).join("charter.toml")
    }

    /// Asks the servers until a restore `is_over`, and sends without any file as soon as its program wants to.
    pub fn send_again(&self, cooperative: &Cooperative, is_over: impl Fn() -> bool) -> anyhow::Result<()> {
        loop {
            let is_last_look = is_over();
            let (status, _) = cooperative.try_call(&format!("firm --dir {} status", self.folder()))?;
            if status["has_unsaved_changes"] == true {
                let (said, as_stated) = self.last_said.get();
                if self.send_and_record(cooperative, "", said, as_stated)?.is_ok() {
                    return Ok(());
                }
                anyhow::ensure!(!is_last_look, "firm {} cannot send again", self.index);
            } else if is_last_look {
                return Ok(());
            }
        }
    }

    fn give_notice(&self, cooperative: &Cooperative, to: FirmIndex, run: u32) -> anyhow::Result<()> {
        let file = format!("firm-{}.notice", self.index);
        insist(
            cooperative,
            &self.folder(),
            &format!("notice --counterparty {} --run {} --out {file}", id(to), cooperative.number_of(run)),
        )?;
        // A notice takes a current charter, and the firm's is one.
        let printed = insist(cooperative, &self.folder(), &format!("verify-notice {file}"))?;
        let line =
            |row: &Value| Some((row["given_number"].as_str()?.parse().ok()?, row["setoff_cents"].as_i64()?));
        let setoffs =
            rows(&printed["invoices"]).map(line).collect::<Option<_>>().context("a garbled notice")?;
        let date = from_value(printed["date"].clone())?;
        cooperative.record(What::Noticed { firm: self.index, to, run, date, setoffs });
        Ok(())
    }

    fn export(&mut self, cooperative: &Cooperative) -> anyhow::Result<u32> {
        let mut csv = String::from("side,counterparty,number,amount,issued\n");
        let mut rows = Vec::new();
        for (&invoice, item) in self.accounts.iter().filter(|(_, item)| item.open_cents > 0) {
            let (side, other) = if invoice.debtor == self.index {
                ("payable", invoice.creditor)
            } else {
                ("receivable", invoice.debtor)
            };
            let amount = format!("{}.{:02}", item.open_cents / 100, item.open_cents % 100);
            writeln!(csv, "{side},{},{},{amount},{}", id(other), invoice.number, item.issued)?;
            rows.push((invoice, item.open_cents));
        }
        let path = cooperative.dir.join(self.file());
        fs::write(&path, csv)?;
        File::options().write(true).open(path)?.set_modified(cooperative.clock.now().into())?;
        cooperative.record(What::Exported { firm: self.index, booked_through: self.booked_through, rows });
        self.exported_through = Some(self.booked_through);
        Ok(self.booked_through)
    }

    /// Sends the last export once, and gives the invoices that were held back, or the complaint.
    fn send_file(
        &self,
        cooperative: &Cooperative,
        said: u32,
        as_stated: bool,
    ) -> anyhow::Result<Result<Vec<Invoice>, String>> {
        let answer = if as_stated { " --as-stated" } else { "" };
        let words = format!("{} --booked-through {}{answer}", self.file(), cooperative.number_of(said));
        self.send_and_record(cooperative, &words, said, as_stated)
    }

    fn send_and_record(
        &self,
        cooperative: &Cooperative,
        words: &str,
        said: u32,
        as_stated: bool,
    ) -> anyhow::Result<Result<Vec<Invoice>, String>> {
        let at = cooperative.clock.now();
        let (mut printed, complaint) =
            cooperative.try_call(&format!("firm send --dir {} {words}", self.folder()))?;
        if let Some(complaint) = complaint {
            return Ok(Err(complaint));
        }
        // After a restore. No other computer has sent for this firm.
        if rows(&printed["held_back"]).any(|it| it["code"] == "missing_marks") {
            printed = insist(cooperative, &self.folder(), "confirm --all")?;
        }
        self.last_said.set((said, as_stated));
        let run = cooperative.night_of(&printed["saved"]["run"])?;
        let servers = from_value(printed["saved"]["servers"].clone())?;
        let held_back: Option<Vec<_>> =
            rows(&printed["held_back"]).map(|it| self.invoice(&it["invoice"])).collect();
        let held_back = held_back.context("an invoice that is not ours is held back")?;
        let saved = What::Saved {
            firm: self.index,
            said_booked_through: said,
            as_stated,
            run,
            servers,
            held_back: held_back.clone(),
        };
        cooperative.record_at(at, saved);
        self.copy_folder(cooperative)?;
        Ok(Ok(held_back))
    }

    fn statement(&self, cooperative: &Cooperative, folder: &str, run: u32) -> anyhow::Result<Statement> {
        let printed =
            insist(cooperative, folder, &format!("statement --run {}", cooperative.number_of(run)))?;
        Ok(Statement {
            run: cooperative.night_of(&printed["run"])?,
            summed_from: cooperative.night_of(&printed["summed_from"]).ok(),
            date: from_value(printed["date"].clone())?,
            lines: rows(&printed["invoices"]).map(|row| self.line(row)).collect::<Result<_, _>>()?,
        })
    }

    fn line(&self, row: &Value) -> anyhow::Result<Line> {
        let cents = |key: &str| row[key].as_i64().with_context(|| format!("no {key} in {row}"));
        Ok(Line {
            invoice: self.invoice(row).with_context(|| format!("no invoice of ours: {row}"))?,
            open_cents: cents("open_cents")?,
            setoff_cents: cents("setoff_cents")?,
            remainder_cents: cents("remainder_cents")?,
        })
    }

    fn invoice(&self, row: &Value) -> Option<Invoice> {
        let other = row["counterparty"].as_str()?.get(2..)?.parse::<usize>().ok()?.checked_sub(FIRST_ID)?;
        let (debtor, creditor) = if row["side"].as_str()?.eq_ignore_ascii_case("payable") {
            (self.index, other)
        } else {
            (other, self.index)
        };
        Some(Invoice { debtor, creditor, number: row["number"].as_str()?.parse().ok()? })
    }

    fn copy_folder(&self, cooperative: &Cooperative) -> anyhow::Result<()> {
        let copy = cooperative.dir.join(self.copy());
        if copy.exists() {
            fs::remove_dir_all(&copy)?;
        }
        Ok(disk::copy(&cooperative.dir.join(self.folder()), &copy)?)
    }

    fn init_command(&self) -> String {
        format!("firm init --dir {} --charter {CHARTER} --id {}", self.folder(), id(self.index))
    }

    fn folder(&self) -> String {
        format!("firm-{}", self.index)
    }

    fn copy(&self) -> String {
        format!("firm-{}-copy", self.index)
    }

    fn backup(&self) -> String {
        format!("firm-{}.key", self.index)
    }

    fn file(&self) -> String {
        format!("firm-{}.csv", self.index)
    }
}

fn id(firm: FirmIndex) -> String {
    format!("DE{}", FIRST_ID + firm)
}

fn rows(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn listed_runs(cooperative: &Cooperative, folder: &str) -> anyhow::Result<Vec<u32>> {
    let runs: Vec<Value> = from_value(insist(cooperative, folder, "status")?["statements"].take())?;
    runs.iter().map(|run| cooperative.night_of(run)).collect()
}

/// Runs a firm's command until it succeeds.
fn insist(cooperative: &Cooperative, folder: &str, words: &str) -> anyhow::Result<Value> {
    let mut error = String::new();
    for _ in 0..ATTEMPTS {
        let (printed, complaint) = cooperative.try_call(&format!("firm --dir {folder} {words}"))?;
        let Some(complaint) = complaint else { return Ok(printed) };
        error = complaint;
    }
    bail!("`firm {words}` in {folder}: {error}")
}
