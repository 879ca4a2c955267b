//! Which folder answers for a payment run's file, and whether that has gone out.
//!
//! Each request for a run has a random *ticket*, which the folder stores before it asks. The book keeps the ticket that
//! has made the run. The ticket notes that its file is going out before it does, and that it has afterwards. So no fault
//! makes a file that went out look unwritten, or one that did not look written.

use anyhow::Result;
use gridlock_client::Firm;
use gridlock_client::rules::PaymentRun;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::watched::Done;

/// How far a file has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Asked,
    Begun,
    Written,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    /// Unless files were given.
    pub due_by: Option<Date>,
    pub stage: Stage,
}

fn name_of(ticket: u32) -> String {
    format!("tickets/{ticket:08x}.json")
}

impl Ticket {
    /// Stores a new one, and gives its number.
    pub fn draw(firm: &Firm, due_by: Option<Date>) -> Result<u32> {
        let ticket = getrandom::u32().map_err(|it| anyhow::anyhow!("no random number: {it}"))?;
        firm.create_folders()?;
        firm.write_json(&name_of(ticket), &Self { due_by, stage: Stage::Asked })?;
        Ok(ticket)
    }

    /// If this folder holds it. An office of release 63808975 noted only the requests that had had no file.
    pub fn of(firm: &Firm, run: &PaymentRun) -> Result<Option<Self>> {
        let earlier = || {
            let due_by = Done::of(firm).ok()?.unwritten_requests.remove(&run.request)?;
            (run.ticket == run.request as u32).then_some(Self { due_by: Some(due_by), stage: Stage::Asked })
        };
        Ok(firm.read_json(&name_of(run.ticket))?.or_else(earlier))
    }

    /// Gives the stage that it had.
    pub fn advance(firm: &Firm, run: &PaymentRun, to: Stage) -> Result<Option<Stage>> {
        Self::change(firm, run, |stage| stage.max(to))
    }

    fn change(firm: &Firm, run: &PaymentRun, change: impl Fn(Stage) -> Stage) -> Result<Option<Stage>> {
        #[cfg(not(target_family = "wasm"))]
        let _lock = firm.lock_file("tickets.lock")?;
        let Some(ticket) = Self::of(firm, run)? else { return Ok(None) };
        firm.create_folders()?;
        firm.write_json(&name_of(run.ticket), &Self { stage: change(ticket.stage), ..ticket })?;
        Ok(Some(ticket.stage))
    }
}

/// A file for the bank. Only [`Plan::finish`](crate::payment_run::Plan::finish) makes one.
pub struct PaymentFile {
    pub text: String,
    pub run: PaymentRun,
    /// No computer has had it before.
    pub is_the_first: bool,
}

impl PaymentFile {
    /// Notes that it is going out, for the request with this ticket.
    pub fn begin(firm: &Firm, text: String, run: PaymentRun, ticket: u32) -> Result<Self> {
        let before = if run.ticket == ticket { Ticket::advance(firm, &run, Stage::Begun)? } else { None };
        Ok(Self { text, run, is_the_first: before == Some(Stage::Asked) && run.id == ticket })
    }

    #[cfg(not(target_family = "wasm"))]
    pub fn write(&self, firm: &Firm, path: &std::path::Path) -> Result<()> {
        let written = crate::commands::write_file(path, &self.text);
        // If either note fails, the firm is told that the file may have been written.
        if written.is_ok() {
            Ticket::advance(firm, &self.run, Stage::Written).ok();
        } else if self.is_the_first && !path.exists() {
            Ticket::change(firm, &self.run, |_| Stage::Asked).ok();
        }
        written
    }
}

/// Those of these runs that this folder answers for and has not seen go out, each with what to do. No other request
/// takes their bills.
pub fn unwritten(firm: &Firm, runs: &[PaymentRun]) -> Result<Vec<(u32, String)>> {
    let mut all = Vec::new();
    for run @ PaymentRun { number, .. } in runs {
        let Some(Ticket { due_by, stage }) = Ticket::of(firm, run)?.filter(|it| it.stage != Stage::Written)
        else {
            continue;
        };
        let request =
            due_by.map_or("with the same files".into(), |day| format!("for the bills that are due by {day}"));
        let advice = match stage == Stage::Asked && run.id == run.ticket {
            true => format!("has no file yet. Ask again {request}"),
            false => format!(
                "may have no file. If the bank has not had it, ask again {request}, with `pay --out` or on the page"
            ),
        };
        all.push((*number, format!("Payment run {number} {advice}, or cancel it.")));
    }
    Ok(all)
}
