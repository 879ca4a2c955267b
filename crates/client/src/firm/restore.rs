//! Noticing that the servers were put back from old copies, and going on once a person has read that.
//!
//! Two liars cannot bring it about, whoever lags beside them. `journal/sealing/a-restore-of-all-servers.md` has the argument.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use futures::future::try_join_all;
use gridlock_protocol::{Account, BookHeader, Digest, Publication, RunId, Signable};
use serde::{Deserialize, Serialize};

use super::{Firm, News, books::Admitted};
use crate::error::{Error, Restore};
use crate::layout::{Layout, lay_out};
use crate::rules::{Moment, offer};

const RESTORE: &str = "restore.json";

/// The last restore.
#[derive(Serialize, Deserialize)]
struct Record {
    restore: Restore,
    is_read: bool,
    /// The digest of the publication of each statement that this restore or an earlier one has taken.
    lost: BTreeMap<RunId, Option<Digest>>,
    noticed: Moment,
    /// What the servers called published then.
    published: Option<RunId>,
    /// Whether a book that offers nothing has replaced the one that came back.
    #[serde(default)]
    has_ended_the_book: bool,
}

/// What five servers have told this directory, in receipts, statements and accounts.
struct Known<'a> {
    firm: &'a Firm,
    newest: Option<Admitted>,
    published: Option<RunId>,
    runs: Vec<RunId>,
}

impl Known<'_> {
    fn has_a_book_that_is_not_in(&self, account: &Account) -> bool {
        self.newest.is_some_and(|known| {
            let ids = known.id.zip(account.book.as_ref().map(BookHeader::id));
            match self.firm.place_of(&known).cmp(&self.firm.place_in(account)) {
                Ordering::Equal => ids.is_some_and(|(ours, theirs)| ours != theirs),
                order => order.is_gt(),
            }
        })
    }

    /// Liars can hand out a statement before it is published, but only once its run is in progress and cannot be abandoned.
    fn has_not_reached(&self, account: &Account, run: RunId) -> bool {
        let is_undecided = |earlier| !account.abandoned.contains(&RunId(earlier));
        run >= account.open_run
            || account.abandoned.contains(&run)
            || (RunId::after(account.published).0..run.0).any(is_undecided)
            || (account.published < Some(run) && Some(run) <= self.published)
    }

    fn is_ahead_of(&self, account: &Account) -> bool {
        self.has_a_book_that_is_not_in(account)
            || self.published > account.published
            || self.runs.last().is_some_and(|&run| self.has_not_reached(account, run))
    }

    /// The last run that five servers called published, and any later ones. Two histories never meet again, so that run
    /// stands for all before it.
    fn runs_to_compare(&self) -> &[RunId] {
        &self.runs[self.runs.partition_point(|&run| Some(run) <= self.published).saturating_sub(1)..]
    }
}

impl Firm {
    /// What was found and has not been [accepted](Self::accept_restore). Until then nothing is fetched or offered. It needs
    /// no network.
    pub fn restored(&self) -> Result<Option<Restore>, Error> {
        Ok(self.last_restore()?.filter(|record| !record.is_read).map(|record| record.restore))
    }

    /// Call it when a person has read of the restore. The folder is [copied](Restore::copy), and then forgets what the
    /// servers have lost. It needs no network, and does nothing if there was no restore.
    pub fn accept_restore(&self) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        let Some(record) = self.last_restore()?.filter(|record| !record.is_read) else { return Ok(()) };
        let Restore { has_lost_books, lost_runs, copy, .. } = &record.restore;
        self.directory.copy_records_to(copy, RESTORE)?;
        let last_kept = self.directory.runs()?.into_iter().rfind(|run| !lost_runs.contains(run));
        self.directory.forget_runs_after(if lost_runs.is_empty() { record.published } else { last_kept })?;
        if *has_lost_books {
            self.directory.forget_admissions()?;
        }
        self.directory.write_json(RESTORE, &Record { is_read: true, ..record })
    }

    /// When books were found to be lost, unless one has been saved from here since. The servers' newest lacks what those
    /// had, such as withdrawals. So the next takes from all books here what keeps invoices out, and waits for new files.
    pub(super) fn books_lost_at(&self) -> Result<Option<Moment>, Error> {
        let Some(record) = self.last_restore()?.filter(|record| record.restore.has_lost_books) else {
            return Ok(None);
        };
        Ok(self.directory.sequences_with_receipts()?.is_empty().then_some(record.noticed))
    }

    /// When the last restore was found, or 0.
    pub(super) fn put_back_ms(&self) -> Result<u64, Error> {
        Ok(self.last_restore()?.map_or(0, |record| record.noticed.ms))
    }

    pub(super) fn check_not_restored(&self) -> Result<(), Error> {
        self.restored()?.map_or(Ok(()), |restore| Err(Error::Restored(restore)))
    }

    /// The book that has come back lacks the lost books' withdrawals and payments. So it is ended at once, and until that
    /// has worked each call tries again.
    pub(super) async fn stop_if_restored(&self) -> Result<(), Error> {
        let Some(record) = self.last_restore()?.filter(|record| !record.is_read) else { return Ok(()) };
        let restore = record.restore.clone();
        if restore.has_lost_books
            && !record.has_ended_the_book
            && self.end_the_book(record.noticed).await.is_ok()
        {
            // A person may have read it meanwhile.
            let record = self.last_restore()?.unwrap_or(record);
            self.directory.write_json(RESTORE, &Record { has_ended_the_book: true, ..record })?;
        }
        Err(Error::Restored(restore))
    }

    /// Saves one that offers nothing. The folder takes no note of its receipts, since its numbers are still the lost ones.
    async fn end_the_book(&self, noticed: Moment) -> Result<(), Error> {
        let account = self.client.account(&self.owner).await?;
        let Some(standing) = &account.book else { return Ok(()) };
        self.fetch_book(standing.id()).await?;
        let sheet = self.sheet_after_old_copies(noticed)?;
        let (facts, ..) = self.facts_after(account.published.unwrap_or_default())?;
        let offer = offer(&sheet, &facts);
        let Layout { book, backup, .. } =
            lay_out(sheet, &offer, &facts, self.charter().limits(), account.max_slots)?;
        let sealed = self.seal_next(&account, &book, backup);
        self.note_sealed(sealed.id())?;
        self.client.save(&sealed).await.map(drop)
    }

    /// Fails unless an agreed account follows from all that is known here. Call it before anything is taken from that.
    pub(super) async fn check_history(&self, account: &Account) -> Result<(), Error> {
        self.stop_if_restored().await?;
        let known = self.known()?;
        let compared = known.runs_to_compare().iter().map(|&run| self.has_another_result(account, run));
        if !known.is_ahead_of(account) && !try_join_all(compared).await?.contains(&true) {
            return Ok(());
        }
        // Another program may have learnt more since the first account was asked for.
        let account = self.account().await?;
        let mut lost_runs = Vec::new();
        for &run in known.runs.iter().rev() {
            if known.has_not_reached(&account, run) || self.has_another_result(&account, run).await? {
                lost_runs.push(run);
            } else if Some(run) <= known.published {
                break;
            }
        }
        if lost_runs.is_empty() && !known.is_ahead_of(&account) {
            return Ok(());
        }
        lost_runs.reverse();
        let mut lost = self.last_restore()?.map(|earlier| earlier.lost).unwrap_or_default();
        lost.extend(lost_runs.iter().map(|&run| (run, self.digest_of(run))));
        let restore = Restore {
            has_lost_books: known.has_a_book_that_is_not_in(&account) || self.books_lost_at()?.is_some(),
            lost_runs,
            copy: format!("before-restore-{}", self.now().ms / 1000),
        };
        let record = Record {
            restore,
            is_read: false,
            lost,
            noticed: self.now(),
            published: account.published,
            has_ended_the_book: false,
        };
        self.directory.write_json(RESTORE, &record)?;
        self.stop_if_restored().await
    }

    /// Whoever books statements goes on from the last run that it has had, and would pass over this one in silence.
    pub(super) fn note_second_result(&self, publication: &Publication) -> Result<(), Error> {
        let lost = self.last_restore()?.map(|record| record.lost).unwrap_or_default();
        match lost.range(publication.run..).next() {
            Some((_, &digest)) if digest != Some(publication.digest(self.charter().id())) => {
                self.note_news(&News::SecondResult { run: publication.run })
            }
            _ => Ok(()),
        }
    }

    /// It is false if the servers cannot tell: they no longer keep the run, or their charter is too old for the question.
    async fn has_another_result(&self, account: &Account, run: RunId) -> Result<bool, Error> {
        let is_kept = |last| (self.charter().oldest_retained(last)..=last).contains(&run);
        let can_tell = self.charter().terms().version >= 4 && account.published.is_some_and(is_kept);
        let Some(ours) = self.digest_of(run).filter(|_| can_tell) else { return Ok(false) };
        Ok(self.client.publication(&self.owner, run).await?.is_some_and(|theirs| theirs != ours))
    }

    /// Unless its statement is damaged, which [`Self::mend`] sees to.
    fn digest_of(&self, run: RunId) -> Option<Digest> {
        Some(
            self.directory
                .statement(self.charter(), run)
                .ok()?
                .certificate
                .message
                .digest(self.charter().id()),
        )
    }

    fn known(&self) -> Result<Known<'_>, Error> {
        let published = self.directory.coverage()?.agreed_through;
        Ok(Known { firm: self, newest: self.newest()?, published, runs: self.directory.runs()? })
    }

    fn last_restore(&self) -> Result<Option<Record>, Error> {
        self.directory.read_json_if_there(RESTORE)
    }
}
