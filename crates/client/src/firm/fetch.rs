//! Bringing statements and books from the servers into the directory.

use std::{collections::BTreeSet, time::Duration};

use futures::TryFutureExt;
use gridlock_protocol::{Account, BookId, Refusal, RunId, StatementBundle, day_of};
use serde::Serialize;

use super::Firm;
use crate::{Error, client::AccountReplies, directory::Coverage};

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
    /// Statements that are here, but not among [`Firm::runs`] yet, since one before them may be missing.
    pub waiting: Vec<RunId>,
    /// Where the firm stands, if five servers agreed.
    #[serde(skip)]
    pub account: Option<Account>,
}

impl Firm {
    /// Fetches and verifies the statements that are not here yet. One honest server is enough.
    pub async fn fetch_statements(&self) -> Result<Fetched, Error> {
        self.at_pace().fetch_statements_at_pace().await
    }

    async fn fetch_statements_at_pace(&self) -> Result<Fetched, Error> {
        self.check_trusting_period()?;
        self.stop_if_restored().await?;
        let before = self.gapless_through()?;
        let replies = loop {
            let replies = match self.client.unless_forked(self.client.account_replies(&self.owner)).await? {
                AccountReplies::Agreed(account) => {
                    AccountReplies::Agreed(self.with_lost_book(*account)?.into())
                }
                unconfirmed => unconfirmed,
            };
            match &replies {
                AccountReplies::Agreed(account) => match self.catch_up(account).await {
                    Err(error) if self.is_outdated(account, &error).await => continue,
                    caught_up => caught_up?,
                },
                AccountReplies::Unconfirmed(accounts) => self.follow_unconfirmed(accounts).await?,
            }
            break replies;
        };
        let (through, mut waiting) = (self.gapless_through()?, self.directory.runs()?);
        // A sum comes with a statement that is later than it.
        let has_news = through > before && waiting.last().copied() > before;
        let mut new = if has_news { self.runs()? } else { Vec::new() };
        new.retain(|&run| Some(run) > before);
        waiting.retain(|&run| Some(run) > through);
        let account = match replies {
            AccountReplies::Agreed(account) => Some(*account),
            AccountReplies::Unconfirmed(_) => None,
        };
        Ok(Fetched { new, complete: account.is_some(), waiting, account })
    }

    /// The last run up to which no statement is missing that could still be had. Two servers can leave any out, so
    /// beyond what five have confirmed it goes only as far as every run has one here.
    pub fn gapless_through(&self) -> Result<Option<RunId>, Error> {
        let extend = |through, run| if run == RunId::after(through) { Some(run) } else { through };
        Ok(self.directory.runs()?.into_iter().fold(self.directory.coverage()?.agreed_through, extend))
    }

    /// The last run whose setoffs may be missing from [`Self::runs`] for good. Servers erase a book's statements once
    /// a later book accounts for them. If that book came from another directory, or from one that is lost, it tells
    /// only of the invoices that it still has.
    pub fn incomplete_through(&self) -> Result<Option<RunId>, Error> {
        Ok(self.directory.coverage()?.incomplete_through)
    }

    /// Call it once all that an agreed account mentions is here.
    fn note_coverage(&self, account: &Account) -> Result<(), Error> {
        let old = self.directory.coverage()?;
        let Some(published) = account.published.filter(|&run| Some(run) > old.agreed_through) else {
            return Ok(());
        };
        // No book that was sent from here accounts for more than had been agreed. A first book follows no other.
        let accounted = match &account.book {
            _ if account.sequence <= 1 || self.is_saved_from_here(account.sequence)? => None,
            Some(book) => book.accounts_for,
            None => Some(published),
        };
        let last_erased = RunId(self.charter().oldest_retained(published).0.saturating_sub(1));
        let lost =
            accounted.map(|run| run.min(last_erased)).filter(|&run| run >= RunId::after(old.agreed_through));
        // Servers keep a book's last statement until a later book accounts for it.
        let first_run = self.admitted(account.sequence)?.and_then(|book| book.run);
        let mut stood =
            first_run.zip(account.last_run).into_iter().flat_map(|(first, last)| first.0..=last.0).map(RunId);
        let last_stood = stood.rfind(|run| !account.abandoned.contains(run));
        let is_lost = |&run: &RunId| {
            run <= last_erased && Some(run) > old.agreed_through && !account.statements.contains(&run)
        };
        let lost = lost.max(last_stood.filter(is_lost));
        self.directory.write_coverage(Coverage {
            agreed_through: Some(published),
            incomplete_through: lost.max(old.incomplete_through),
        })
    }

    /// Fetches all that the servers keep for the firm, and again whatever is damaged here. Every sending fetches what
    /// it needs, so this is only for reading a directory that holds no more than a key.
    pub async fn recover(&self) -> Result<(), Error> {
        let firm = self.at_pace();
        let _lock = firm.directory.lock()?;
        firm.check_trusting_period()?;
        loop {
            let account = firm.account().await?;
            match firm.catch_up(&account).and_then(|()| firm.mend(&account)).await {
                Err(error) if firm.is_outdated(&account, &error).await => {}
                outcome => return outcome,
            }
        }
    }

    /// Whether this error came since another computer has replaced the account's book. The charter limits how often.
    pub(super) async fn is_outdated(&self, account: &Account, error: &Error) -> bool {
        matches!(error, Error::Refused(Refusal::NotKept | Refusal::Superseded { .. }))
            && self.account().await.is_ok_and(|now| now.sequence > account.sequence)
    }

    /// Fetches whatever an agreed account mentions and the directory lacks.
    pub(super) async fn catch_up(&self, account: &Account) -> Result<(), Error> {
        self.note_charter_in_force().await?;
        self.check_history(account).await?;
        self.leave_lost_history(account)?;
        let newest = account.book.as_ref();
        let client = newest.map_or_else(|| self.client.clone(), |newest| self.client.expecting(newest));
        let (firm, here) = (Self { client, ..self.clone() }, self.directory.runs()?);
        let here = [here, self.directory.unreadable()?.runs.into_keys().collect()].concat();
        for &run in account.statements.iter().filter(|run| !here.contains(run)) {
            firm.fetch_statement(run).await?;
        }
        if let Some(newest) = newest {
            firm.fetch_book(newest.id()).await?;
        }
        self.note_admitted(account)?;
        self.note_restoration()?;
        self.note_coverage(account)
    }

    /// Tries every statement that any server mentions. A malicious server can waste a few seconds by this.
    ///
    /// Those of runs that have been agreed are left alone: one that a liar has kept would split a sum that may be booked.
    async fn follow_unconfirmed(&self, accounts: &[Account]) -> Result<(), Error> {
        let (here, agreed) = (self.directory.runs()?, self.directory.coverage()?.agreed_through);
        let kept =
            MOST_BEYOND_RETENTION.saturating_add(self.charter().limits().statement_retention_runs as usize);
        let mentioned = accounts.iter().flat_map(|account| account.statements.iter().rev().take(kept));
        let firm = self.clone().with_timeout(UNCONFIRMED_TIMEOUT.min(self.client.timeout()));
        let fetch = async |run| match firm.client.statement(&firm.owner, run).await {
            Ok(Some(bundle)) => firm.keep_statement(&bundle).await,
            Ok(None) | Err(Error::Refused(_) | Error::NoQuorum(_)) => Ok(()),
            Err(error) => Err(error),
        };
        let wanted: BTreeSet<RunId> =
            mentioned.copied().filter(|&run| Some(run) > agreed && !here.contains(&run)).collect();
        futures::future::join_all(wanted.into_iter().map(fetch)).await.into_iter().collect()
    }

    pub(super) async fn fetch_statement(&self, run: RunId) -> Result<(), Error> {
        let bundle =
            self.client.statement(&self.owner, run).await?.ok_or(Error::Refused(Refusal::NotInRun))?;
        self.keep_statement(&bundle).await
    }

    /// The book is written first, so that no statement is ever here without it.
    async fn keep_statement(&self, bundle: &StatementBundle) -> Result<(), Error> {
        let is_readable = self.fetch_book(bundle.slice.book).await?;
        self.store_charter()?;
        self.note_second_result(&bundle.certificate.message)?;
        if is_readable {
            return self.directory.write_statement(bundle);
        }
        let day = day_of(bundle.certificate.message.date(self.charter()));
        self.directory.change_unreadable(|unreadable| _ = unreadable.runs.insert(bundle.run(), day))
    }

    /// Says whether it can be opened.
    pub(super) async fn fetch_book(&self, id: BookId) -> Result<bool, Error> {
        let is_here = self.directory.has_book(id);
        if is_here || self.directory.unreadable()?.books.contains(&id) {
            return Ok(is_here);
        }
        match self.client.book(&self.owner, id).await {
            Err(Error::FalseEscrow) => {
                self.directory.change_unreadable(|unreadable| _ = unreadable.books.insert(id)).map(|()| false)
            }
            book => self.directory.write_book(&book?).map(|()| true),
        }
    }
}
