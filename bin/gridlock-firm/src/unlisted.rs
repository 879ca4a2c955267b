//! Files that were given to be sent and are not on the list yet. That takes a fetch, which may hang until it is interrupted.
//! The old list must then not pass for the firm's last word.

use anyhow::{Result, ensure};
use gridlock_client::Firm;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, code_of};

const FILE: &str = "unlisted.json";

/// Each is made good by a sending of its own kind or a later one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unlisted {
    Nothing,
    Additions,
    WholeBook,
}

impl Unlisted {
    pub fn of(firm: &Firm) -> Result<Self> {
        let Some(bytes) = firm.read_file(FILE)? else { return Ok(Self::Nothing) };
        Ok(serde_json::from_slice(&bytes).unwrap_or(Self::WholeBook))
    }

    pub fn note(self, firm: &Firm) -> Result<()> {
        if Self::of(firm)? != self {
            firm.write_file(FILE, &serde_json::to_vec(&self)?)?;
        }
        Ok(())
    }

    /// Keeps this noted until `listing` has listed the files or refused them.
    pub async fn during<T>(self, firm: &Firm, listing: impl Future<Output = Result<T>>) -> Result<T> {
        let before = Self::of(firm)?;
        before.max(self).note(firm)?;
        let listed = listing.await;
        let after = match &listed {
            Ok(_) if self >= before => Self::Nothing,
            Err(error) if code_of(error) == "servers_unreachable" => before.max(self),
            _ => before,
        };
        after.note(firm).and(listed)
    }
}

/// Whether the servers may hold another book than the firm has last asked for.
pub fn has_unsaved_changes(firm: &Firm) -> Result<bool> {
    Ok(firm.has_unsaved_changes()? || Unlisted::of(firm)? != Unlisted::Nothing)
}

/// Before the list is sent again as it stands.
pub fn ensure_none(firm: &Firm) -> Result<()> {
    let message = "the last sending was cut short before its files were kept. Send those files again";
    ensure!(Unlisted::of(firm)? == Unlisted::Nothing, Failure::new("no_invoices", message));
    Ok(())
}
