//! What an office says for all its clients at once, beside sending their files.

use anyhow::{Result, bail, ensure};
use gridlock_client::rules::Change;
use gridlock_protocol::{Account, RunId};
use jiff::civil::Date;
use serde::Deserialize;

use super::board::Row;
use crate::commands::saving;
use crate::failure::Failure;
use crate::payees::Accounts;
use crate::payment_run::{Plan, Request, Written};
use crate::reading::Given;
use crate::session::Session;
use crate::standing::Matter;

const TO_BANK: &str = "to-bank";

#[derive(Clone, Default, Deserialize, clap::Args)]
#[serde(default)]
pub struct Orders {
    /// Say for each client that its setoffs up to this run are booked, and no later ones. That holds only for exports
    /// which were written after those statements had been fetched.
    #[arg(long, value_name = "RUN", requires = "send")]
    booked_through: Option<u64>,
    /// Then make each client's payment run of the bills that are due by this day, in its folder `to-bank`.
    #[arg(long, value_name = "DATE", requires = "send")]
    pub pay_due_by: Option<Date>,
    /// A client for which neither holds, by the name of its folder. Its files are sent as ever.
    #[arg(long, value_name = "CLIENT", requires = "send")]
    except: Vec<String>,
}

impl Orders {
    /// A mistyped exception would say something false of that client.
    pub fn check(&self, rows: &[Row]) -> Result<()> {
        let unknown = self.except.iter().find(|name| rows.iter().all(|row| row.name != **name));
        unknown.map_or(Ok(()), |name| {
            bail!(Failure::new("usage", format!("nothing was done: there is no client {name:?}")))
        })
    }

    pub fn for_client(&self, name: &str) -> Self {
        if self.except.iter().any(|it| it == name) { Self::default() } else { self.clone() }
    }

    pub fn booked(&self) -> Option<RunId> {
        self.booked_through.map(RunId)
    }
}

/// One client's payment run, which is saved.
pub struct Paying {
    plan: Plan,
    extension: &'static str,
}

impl Paying {
    /// The part that servers can see. It writes a pain.001 once the client has said from which account it pays.
    pub fn start(session: &Session, day: Date, account: &mut Option<Account>) -> Result<Self> {
        let is_csv = Accounts::of(&session.firm)?.own.is_none();
        let request = Request {
            due_by: Some(day),
            booked_through: None,
            is_csv,
            from: None,
            new_accounts: Vec::new(),
            again: None,
            is_unattended: true,
        };
        let plan = Plan::of(session, request, Given::default())?;
        session.firm.enqueue(Change::Pay(plan.paying.clone()))?;
        // Every connection ends with this runtime.
        let network = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let sent = network.block_on(saving::save_showing(session, |_| {}));
        network.block_on(session.firm.client().keep_pace());
        let closed = session.firm.run_to_wait_for(account.insert(sent?.account))?;
        // Whether or not it has one of these bills, or servers would see which by the office's asking again.
        let waits = |run| format!("run {run} has closed, so pay nothing yet. Ask again once it is published");
        ensure!(closed.is_none(), Failure::new("waits_for_run", closed.map(waits).unwrap_or_default()));
        Ok(Self { plan, extension: if is_csv { "csv" } else { "xml" } })
    }

    /// Writes its file once, and only if the run was made here, since the bank may have it otherwise. Gives its path, and
    /// what is left out.
    pub fn finish(self, session: &Session, account: &Account) -> Result<(Option<String>, Vec<Matter>)> {
        let folder = session.firm.path().join(TO_BANK);
        let Written { file, unpaid, .. } = self.plan.finish(session, account)?;
        let matters = unpaid.iter().map(|it| Matter::new("not_paid", it)).collect();
        let Some(file) = file.filter(|it| it.is_the_first) else { return Ok((None, matters)) };
        let path = folder.join(format!("payment-run-{}.{}", file.run.number, self.extension));
        // If this fails, so does the writing, which says why.
        std::fs::create_dir_all(&folder).ok();
        file.write(&session.firm, &path)?;
        Ok((Some(path.display().to_string()), matters))
    }
}
