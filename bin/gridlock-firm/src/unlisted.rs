//! Files that were given to be sent and are not on the list yet. That takes a fetch, which may hang until it is interrupted.
//! The old list must then not pass for the firm's last word.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use gridlock_bookkeeping::{Source, one_line};
use gridlock_client::Firm;
use gridlock_protocol::Digest;
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, code_of};

const FILE: &str = "unlisted.json";
const NAMES_SHOWN: usize = 5;

/// A whole book makes all of it good, and an addition only those files that it has too.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unlisted {
    is_whole_book: bool,
    /// Each file's name, by a digest of its contents. The next export may have the same name.
    additions: BTreeMap<String, String>,
}

impl Unlisted {
    pub fn whole_book() -> Self {
        Self { is_whole_book: true, ..Self::default() }
    }

    pub fn additions(sources: &[Source]) -> Self {
        let named = |it: &Source| (Digest::of_bytes(&it.bytes).to_string(), it.name.clone());
        Self { is_whole_book: false, additions: sources.iter().map(named).collect() }
    }

    fn of(firm: &Firm) -> Result<Self> {
        let Some(bytes) = firm.read_file(FILE)? else { return Ok(Self::default()) };
        Ok(serde_json::from_slice(&bytes).unwrap_or_else(|_| Self::whole_book()))
    }

    fn note(&self, firm: &Firm) -> Result<()> {
        if Self::of(firm)? != *self {
            firm.write_file(FILE, &serde_json::to_vec(self)?)?;
        }
        Ok(())
    }

    /// Keeps this noted until `listing` has listed the files or refused them.
    pub async fn during<T>(self, firm: &Firm, listing: impl Future<Output = Result<T>>) -> Result<T> {
        let mut noted = Self::of(firm)?;
        let was_whole_book = noted.is_whole_book;
        noted.is_whole_book |= self.is_whole_book;
        noted.additions.extend(self.additions.clone());
        noted.note(firm)?;
        let listed = listing.await;
        // Another command may have noted its files meanwhile.
        let mut noted = Self::of(firm)?;
        match &listed {
            Err(error) if matches!(code_of(error), "servers_unreachable" | "in_use") => {}
            Ok(_) if self.is_whole_book => noted = Self::default(),
            Err(_) if self.is_whole_book => noted.is_whole_book &= was_whole_book,
            // Files that are refused have had their answer, and will come back with other contents.
            _ => noted.additions.retain(|digest, _| !self.additions.contains_key(digest)),
        }
        noted.note(firm).and(listed)
    }
}

/// Call it when the whole list has been given.
pub fn forget(firm: &Firm) -> Result<()> {
    Unlisted::default().note(firm)
}

/// Whether the servers may hold another book than the firm has last asked for.
pub fn has_unsaved_changes(firm: &Firm) -> Result<bool> {
    Ok(firm.has_unsaved_changes()? || Unlisted::of(firm)? != Unlisted::default())
}

/// What the list lacks, if anything, and what to do about it.
pub fn describe(firm: &Firm) -> Result<Option<String>> {
    let Unlisted { is_whole_book, additions } = Unlisted::of(firm)?;
    let cut_short = "an earlier sending was cut short before its files were kept";
    if is_whole_book {
        return Ok(Some(format!("{cut_short}. Send those files again")));
    }
    let names = Vec::from_iter(additions.values().take(NAMES_SHOWN).map(|name| one_line(name).to_string()));
    let more = if additions.len() > NAMES_SHOWN { " and more" } else { "" };
    Ok((!names.is_empty()).then(|| {
        format!("{cut_short}. Add {}{more} again, unchanged, or send your whole book", names.join(", "))
    }))
}

/// Before the list is sent again as it stands.
pub fn ensure_none(firm: &Firm) -> Result<()> {
    let Some(message) = describe(firm)? else { return Ok(()) };
    bail!(Failure::new("no_invoices", message))
}
