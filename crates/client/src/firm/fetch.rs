//! Bringing statements and books from the servers into the directory.

use std::{collections::BTreeSet, time::Duration};

use gridlock_book::{Padding, Side};
use gridlock_protocol::{Account, BookId, Refusal, RunId};
use serde::Serialize;

use super::{BookRef, Firm};
use crate::{Error, backup::OpenBook, client::AccountReplies, directory::Profile};

/// How long to look for a statement that too few servers have mentioned for it to be sure to exist.
const UNCONFIRMED_TIMEOUT: Duration = Duration::from_secs(10);

/// How many of a firm's statements to look for on one server's word, beyond those that retention keeps. Servers
/// keep the last of each book that no later book accounts for, which is one or two.
const MOST_BEYOND_RETENTION: usize = 16;

/// The outcome of [`Firm::fetch_statements`].
#[derive(Clone, Debug, Serialize)]
pub struct Fetched {
    /// What is new among [`Firm::runs`], oldest first.
    pub new: Vec<RunId>,
    /// Whether five servers confirmed that there are no others to fetch.
    pub complete: bool,
}

impl Firm {
    /// Fetches and verifies the statements that are not here yet. One honest server is enough.
    pub async fn fetch_statements(&self) -> Result<Fetched, Error> {
        self.check_trusting_period()?;
        let before = self.directory.runs()?;
        let replies = self.client.account_replies(&self.owner).await?;
        match &replies {
            AccountReplies::Agreed(account) => self.catch_up(account).await?,
            AccountReplies::Unconfirmed(accounts) => self.follow_unconfirmed(accounts).await?,
        }
        let mut new: Vec<RunId> = self.directory.runs()?;
        new.retain(|run| !before.contains(run));
        if !new.is_empty() {
            let summed = self.history()?.0.runs().into_iter().filter(|run| Some(run) > before.last());
            new = summed.chain(new).collect::<BTreeSet<_>>().into_iter().collect();
        }
        Ok(Fetched { new, complete: matches!(replies, AccountReplies::Agreed(_)) })
    }

    /// Fetches all that the servers keep for the firm, and makes its newest book the list, with its
    /// [choices](Self::choices) and at least its [padding](Self::padding). This is for a directory that holds only
    /// a key, be it the old one or its replacement, or that has met a [newer book](Self::newer_book).
    pub async fn recover(&self) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        self.check_trusting_period()?;
        let account = self.account().await?;
        self.catch_up(&account).await?;
        let follows = [BookRef::newest_in(&account)];
        if let Some(newest) = &account.book {
            let OpenBook { rows, choices, padding, .. } = OpenBook::of(&self.directory.book(newest.id())?)?;
            let profile = self.directory.profile()?;
            // A thief's backup could ask for more than any book may have.
            let sides = Side::BOTH.map(|side| newest.shape.slots_on(side) as u32);
            let least = sides.into_iter().fold(padding.min_slots_a_side, u32::min);
            let padding = Padding {
                min_slots_a_side: least.max(profile.padding.min_slots_a_side),
                hide_partners: padding.hide_partners || profile.padding.hide_partners,
            };
            self.directory.write_profile(&Profile { choices, padding, ..profile })?;
            self.directory.write_list(&Vec::from_iter(rows.into_iter().map(|row| row.listed)), &follows)?;
            self.directory.write_unsaved(false)?;
        } else if self.newer_book()?.is_some() {
            self.directory.write_list(&[], &follows)?;
            self.directory.write_unsaved(false)?;
        }
        Ok(())
    }

    /// Fetches whatever an agreed account mentions and the directory lacks.
    pub(super) async fn catch_up(&self, account: &Account) -> Result<(), Error> {
        self.note_charter_in_force()?;
        self.note_newest(account)?;
        let newest = account.book.as_ref();
        let client = newest.map_or_else(|| self.client.clone(), |newest| self.client.expecting(newest));
        let (firm, here) = (Self { client, ..self.clone() }, self.directory.runs()?);
        for &run in account.statements.iter().filter(|run| !here.contains(run)) {
            firm.fetch_statement(run).await?;
        }
        match newest {
            Some(newest) => firm.fetch_book(newest.id()).await,
            None => Ok(()),
        }
    }

    /// Tries every statement that any server mentions. A malicious server can waste a few seconds by this.
    async fn follow_unconfirmed(&self, accounts: &[Account]) -> Result<(), Error> {
        let here = self.directory.runs()?;
        let kept =
            MOST_BEYOND_RETENTION.saturating_add(self.charter().limits().statement_retention_runs as usize);
        let mentioned = accounts.iter().flat_map(|account| account.statements.iter().rev().take(kept));
        let fetch = |run| {
            let firm = self.clone().with_timeout(UNCONFIRMED_TIMEOUT.min(self.client.timeout()));
            async move { firm.fetch_statement(run).await }
        };
        let wanted: BTreeSet<RunId> = mentioned.copied().filter(|run| !here.contains(run)).collect();
        let outcomes = futures::future::join_all(wanted.into_iter().map(fetch)).await;
        outcomes.into_iter().try_for_each(|outcome| match outcome {
            Err(Error::Refused(_) | Error::NoQuorum(_)) => Ok(()),
            outcome => outcome,
        })
    }

    /// The book is written first, so that no statement is ever here without it.
    async fn fetch_statement(&self, run: RunId) -> Result<(), Error> {
        let bundle =
            self.client.statement(&self.owner, run).await?.ok_or(Error::Refused(Refusal::NotInRun))?;
        self.fetch_book(bundle.slice.book).await?;
        self.store_charter()?;
        self.directory.write_statement(&bundle)
    }

    async fn fetch_book(&self, id: BookId) -> Result<(), Error> {
        if !self.directory.book_ids()?.contains(&id) {
            self.directory.write_book(&self.client.book(&self.owner, id).await?)?;
        }
        Ok(())
    }
}
