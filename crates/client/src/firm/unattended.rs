//! When a program sends with nobody at the keyboard.

use gridlock_protocol::{Account, RunId};

use super::{Firm, applied::has_lapsed, queue::Entry};
use crate::Error;
use crate::rules::{Change, Files, Sender};

/// One in so many of the books that a firm may send for a run are sent unattended without delay.
const PROMPT_PART: u64 = 4;
/// One in so many are left for a person, so that a withdrawal finds room.
const RESERVED_PART: u64 = 10;
/// Between those, so long passes from one unattended book to the next.
const SPACING_MS: u64 = 60 * 60 * 1000;

impl Firm {
    /// Whether the newest book was made while a run was in progress that has since ended. It may then hold back
    /// more than it must. A program that sends again only if it does would tell the servers so.
    pub fn was_sent_during_a_run(account: &Account) -> bool {
        let Some(book) = account.book.as_ref().filter(|_| !has_lapsed(account)) else { return false };
        let mut closed = (RunId::after(book.accounts_for).0..book.made_for.unwrap_or_default().0).map(RunId);
        let last = closed.rfind(|run| !account.abandoned.contains(run));
        last.is_some() && last <= account.published
    }

    /// Whether a program may send now with nobody at the keyboard. The charter limits the books for each run, so after
    /// a quarter of those it sends hourly, or if this is its `last_chance` before the cutoff. Under a charter
    /// that [caps them](gridlock_protocol::Charter::caps_books) it leaves a tenth. Those are for what a person asks, so
    /// that never waits.
    pub fn may_send_unattended(&self, account: &Account, is_last_chance: bool) -> Result<bool, Error> {
        let Some(newest) = self.newest()?.filter(|book| book.run >= Some(account.open_run)) else {
            return Ok(true);
        };
        let used = newest.sequence + 1 - newest.replaces_from.min(newest.sequence);
        let most = u64::from(self.charter().limits().max_books_a_run);
        let has_room = !self.charter().caps_books() || used < most - most / RESERVED_PART;
        let is_due = is_last_chance || self.now().ms >= newest.noticed.ms.saturating_add(SPACING_MS);
        let is_a_persons = |Entry { name, change, .. }: &Entry| {
            Entry::is_pressing(name) && !matches!(change, Change::Files(Files { sender: Sender::Watch, .. }))
        };
        Ok(used < most.div_ceil(PROMPT_PART)
            || (is_due && has_room)
            || self.queue_with(&[])?.iter().any(is_a_persons))
    }
}
