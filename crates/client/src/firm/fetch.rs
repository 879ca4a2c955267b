//! Bringing statements and books from the servers into the directory.

use std::{collections::BTreeSet, time::Duration};

use gridlock_book::{Padding, Side};
use gridlock_protocol::{Account, BookId, Refusal, RunId, day_of};
use serde::Serialize;

use super::{BookRef, Firm};
use crate::{Error, backup::OpenBook, client::AccountReplies, directory::Coverage};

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
        self.check_trusting_period()?;
        let before = self.gapless_through()?;
        let replies = self.client.account_replies(&self.owner).await?;
        match &replies {
            AccountReplies::Agreed(account) => self.catch_up(account).await?,
            AccountReplies::Unconfirmed(accounts) => self.follow_unconfirmed(accounts).await?,
        }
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

    /// Fails as [`Self::send`] would for a basis that lies ahead. Call it before listing one that a person has given.
    /// It needs the servers only if the run is later than all that were fetched.
    pub async fn ensure_published(&self, run: RunId) -> Result<(), Error> {
        let is_published =
            Some(run) <= self.gapless_through()? || Some(run) <= self.account().await?.published;
        if is_published { Ok(()) } else { Err(Error::NotPublished(run)) }
    }

    /// The last run up to which no statement is missing that could still be had. Two servers can leave any out, so
    /// beyond what five have confirmed it goes only as far as every run has one here.
    pub(super) fn gapless_through(&self) -> Result<Option<RunId>, Error> {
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
        let accounted =
            account.book.as_ref().filter(|book| book.sequence > 1).and_then(|book| book.accounts_for);
        let last_erased = RunId(self.charter().oldest_retained(published).0.saturating_sub(1));
        let lost =
            accounted.map(|run| run.min(last_erased)).filter(|&run| run >= RunId::after(old.agreed_through));
        self.directory.write_coverage(Coverage {
            agreed_through: Some(published),
            incomplete_through: lost.max(old.incomplete_through),
        })
    }

    /// Fetches all that the servers keep for the firm, and makes its newest book the list, with its
    /// [choices](Self::choices) and at least its [padding](Self::padding). This is for a directory that holds only
    /// a key, be it the old one or its replacement, or that has met a [newer book](Self::newer_book). The list is
    /// empty if that book cannot be opened, and has no names if it may be a thief's. Choices and padding are then the
    /// most cautious of all such books that are kept.
    pub async fn recover(&self) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        self.check_trusting_period()?;
        let account = self.account().await?;
        self.catch_up(&account).await?;
        self.mend(&account).await?;
        let follows = [BookRef::newest_in(&account)];
        if self.is_behind(&account) {
            self.note_takeover()?;
            let last_run =
                self.directory.runs()?.pop().map(|run| self.directory.statement(self.charter(), run));
            let (here, last_in_a_run) =
                (self.directory.book_ids()?, last_run.transpose()?.map(|it| it.slice.book));
            let latest = follows[0].id.filter(|id| here.contains(id)).or(last_in_a_run);
            latest.map_or(Ok(()), |book| self.inherit_amended(book))?;
            let remembered = match follows[0].id.or(last_in_a_run) {
                Some(book) => self.remembered_with(book)?,
                None => self.directory.remembered()?,
            };
            self.take_over_remembered(follows[0], &remembered)?;
        }
        let unreadable = self.directory.unreadable()?.books;
        if let Some(newest) = account.book.as_ref().filter(|book| !unreadable.contains(&book.id())) {
            let book = self.open_book(&self.directory.book(newest.id())?)?;
            let mut profile = self.directory.profile()?;
            profile.padding = hiding_more(profile.padding, &book);
            if book.may_be_a_thiefs {
                profile.choices = book.choices.with_limits_of(profile.choices);
                for id in self.directory.book_ids()? {
                    let other = self.open_book(&self.directory.book(id)?)?;
                    if other.may_be_a_thiefs {
                        profile.choices = profile.choices.with_limits_of(other.choices);
                        profile.padding = hiding_more(profile.padding, &other);
                    }
                }
            } else {
                profile.choices = book.choices;
            }
            self.directory.write_profile(&profile)?;
            self.directory
                .write_list(&Vec::from_iter(book.rows.into_iter().map(|row| row.listed)), &follows)?;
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
        self.doubt_earlier_takeovers()?;
        self.note_newest(account)?;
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
        let fetch = |run| {
            let firm = self.clone().with_timeout(UNCONFIRMED_TIMEOUT.min(self.client.timeout()));
            async move { firm.fetch_statement(run).await }
        };
        let wanted: BTreeSet<RunId> =
            mentioned.copied().filter(|&run| Some(run) > agreed && !here.contains(&run)).collect();
        let outcomes = futures::future::join_all(wanted.into_iter().map(fetch)).await;
        outcomes.into_iter().try_for_each(|outcome| match outcome {
            Err(Error::Refused(_) | Error::NoQuorum(_)) => Ok(()),
            outcome => outcome,
        })
    }

    /// The book is written first, so that no statement is ever here without it.
    pub(super) async fn fetch_statement(&self, run: RunId) -> Result<(), Error> {
        let bundle =
            self.client.statement(&self.owner, run).await?.ok_or(Error::Refused(Refusal::NotInRun))?;
        let is_readable = self.fetch_book(bundle.slice.book).await?;
        self.store_charter()?;
        if is_readable {
            return self.directory.write_statement(&bundle);
        }
        let day = day_of(bundle.certificate.message.date(self.charter()));
        self.directory.change_unreadable(|unreadable| _ = unreadable.runs.insert(run, day))
    }

    /// Says whether it can be opened.
    async fn fetch_book(&self, id: BookId) -> Result<bool, Error> {
        let is_here = self.directory.book_ids()?.contains(&id);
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

/// Hides what either does.
pub(super) fn hiding_more(padding: Padding, book: &OpenBook) -> Padding {
    // A thief's backup could ask for more than any book may have.
    let sides = Side::BOTH.map(|side| book.slots.iter().filter(|slot| slot.side == side).count() as u32);
    let least = sides.into_iter().fold(book.padding.min_slots_a_side, u32::min);
    Padding {
        min_slots_a_side: least.max(padding.min_slots_a_side),
        hide_partners: padding.hide_partners || book.padding.hide_partners,
    }
}
