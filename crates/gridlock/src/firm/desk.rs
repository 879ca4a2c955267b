//! What the command line and the page both do: from files to a list, and from a run to a statement.

use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use gridlock_book::{Entry, Invoice};
use gridlock_charter::RunId;
use gridlock_firm::{Basis, Firm};
use gridlock_ledgers::{Heading, Import, Item, Money, Settings, Source, Statement};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

const SETTINGS: &str = "import.json";
const SETTINGS_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Stored {
    version: u8,
    contents: Settings,
}

/// A firm, with the contacts and column mappings that it keeps in its directory.
pub struct Desk {
    pub firm: Firm,
    dir: PathBuf,
}

/// What becomes of the invoices that are listed already.
#[derive(Clone, Copy)]
pub enum Earlier {
    Withdraw,
    Keep,
}

/// What a past run did to an invoice that is about to be listed again.
struct PastSetoff<'a> {
    run: RunId,
    invoice: &'a Invoice,
    /// The new amount is more than the run left, and is no correction upwards.
    is_unbooked: bool,
}

impl Desk {
    pub fn open(dir: &Path) -> Result<Self> {
        ensure!(
            dir.is_dir(),
            "there is no firm in {}: give --dir, or run `gridlock firm init`",
            dir.display()
        );
        Ok(Self { firm: Firm::open(dir)?, dir: dir.to_owned() })
    }

    pub fn currency(&self) -> &str {
        &self.firm.charter().terms().currency
    }

    pub fn time_zone(&self) -> TimeZone {
        self.firm.charter().terms().schedule.zone().unwrap_or(TimeZone::UTC)
    }

    pub fn settings(&self) -> Result<Settings> {
        let path = self.dir.join(SETTINGS);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Settings::default()),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let stored: Stored =
            serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", path.display()))?;
        ensure!(stored.version == SETTINGS_VERSION, "{} was written by another release", path.display());
        Ok(stored.contents)
    }

    /// Keeps all of a change or none of it.
    pub fn change_settings<T>(&self, change: impl FnOnce(&mut Settings) -> Result<T>) -> Result<T> {
        let mut settings = self.settings()?;
        let outcome = change(&mut settings)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
        file.write_all(&serde_json::to_vec_pretty(&Stored {
            version: SETTINGS_VERSION,
            contents: settings,
        })?)?;
        file.as_file().sync_all()?;
        file.persist(self.dir.join(SETTINGS))?;
        Ok(outcome)
    }

    pub fn import(&self, sources: &[Source]) -> Result<Import> {
        let firm = gridlock_ledgers::Firm { id: self.firm.id().as_str(), currency: self.currency() };
        Ok(gridlock_ledgers::import(sources, firm, &self.settings()?))
    }

    /// The runs whose setoffs these amounts may or may not show, oldest first. If there are any, the
    /// user has to say which are booked.
    pub fn runs_to_book(&self, items: &[Item]) -> Result<Vec<RunId>> {
        let mut runs: Vec<RunId> = self.past_setoffs(items)?.iter().map(|setoff| setoff.run).collect();
        runs.dedup();
        Ok(runs)
    }

    /// Puts invoices on the firm's list. `booked_through` is the last run whose setoffs the user has
    /// booked, or 0 for none.
    ///
    /// That cannot be inferred. Of 100, let 30 be set off and not booked, and the other 70 be paid:
    /// the ledger shows 30, just as if the setoff had been booked and 40 paid. But an amount can prove
    /// the user wrong, and then nothing is listed.
    pub fn list(&self, items: Vec<Item>, booked_through: Option<u64>, earlier: Earlier) -> Result<()> {
        let past = self.past_setoffs(&items)?;
        let basis = match (booked_through, past.last()) {
            (None, Some(PastSetoff { run, .. })) => bail!(
                "some of these invoices have been set off, most recently in run {run}. Say up to which run \
                 your accounts show the setoffs: `--booked-through {run}` for all, `--booked-through 0` for none"
            ),
            (None | Some(0), _) => Basis::AsIssued,
            (Some(run), _) => Basis::AfterRun(RunId(run)),
        };
        let is_contradiction =
            |setoff: &&PastSetoff| setoff.is_unbooked && Basis::AfterRun(setoff.run) <= basis;
        if let Some(PastSetoff { run, invoice, .. }) = past.iter().find(is_contradiction) {
            bail!(
                "invoice {} with {} still shows {}, so its setoff in run {run} has not been booked. Book it and \
                 export again, or say that run {run} is not booked",
                invoice.number,
                invoice.counterparty,
                Money::cents(invoice.amount_cents),
            );
        }

        let (as_issued, from_ledger): (Vec<Item>, Vec<Item>) =
            items.into_iter().partition(|item| item.is_as_issued);
        let invoices = |items: Vec<Item>| items.into_iter().map(|item| item.invoice).collect();
        match earlier {
            Earlier::Withdraw => self.firm.replace_invoices(invoices(from_ledger), basis)?,
            Earlier::Keep => self.firm.add_invoices(invoices(from_ledger), basis)?,
        }
        Ok(self.firm.add_invoices(invoices(as_issued), Basis::AsIssued)?)
    }

    fn past_setoffs<'a>(&self, items: &'a [Item]) -> Result<Vec<PastSetoff<'a>>> {
        let identity = |invoice: &Invoice| {
            let Entry { side, counterparty, reference, .. } = invoice.entry();
            (side, counterparty, reference)
        };
        let from_ledger = items.iter().filter(|item| !item.is_as_issued);
        let invoices: HashMap<_, _> =
            from_ledger.map(|item| (identity(&item.invoice), &item.invoice)).collect();
        let mut setoffs = Vec::new();
        for run in self.firm.runs()? {
            for (then, line) in self.firm.statement(run)?.lines {
                if line.setoff_cents > 0
                    && let Some(&invoice) = invoices.get(&identity(&then))
                {
                    let remainder_cents = line.open_cents.saturating_sub(line.setoff_cents);
                    let is_unbooked =
                        (remainder_cents + 1..=then.amount_cents).contains(&invoice.amount_cents);
                    setoffs.push(PastSetoff { run, invoice, is_unbooked });
                }
            }
        }
        Ok(setoffs)
    }

    /// A statement that is in the directory, verified against the charter.
    pub fn statement(&self, run: RunId) -> Result<Statement> {
        ensure!(self.firm.runs()?.contains(&run), "there is no statement for run {run}");
        let heading = Heading {
            cooperative: self.firm.charter().terms().name.clone(),
            firm: self.firm.id().to_string(),
            currency: self.currency().to_owned(),
            run: run.0,
            date: self.firm.publication(run)?.date(self.firm.charter()).to_string(),
        };
        Ok(Statement::new(heading, self.firm.statement(run)?.lines)?)
    }
}

/// Remembers those of a list of contacts that have an id, and says how many.
pub fn learn_contacts(settings: &mut Settings, contacts: &[(String, String)]) -> usize {
    contacts.iter().filter(|(name, id)| settings.set_contact(name, Some(id)).is_ok()).count()
}
