//! Making the next book from the newest and the queue, and saving it.

use gridlock_book::Book;
use gridlock_protocol::{Account, Limits, Receipt, Refusal, RunId, Saved};

use super::{Firm, News, Refund, applied::Applied, queue::Entry, record::Overflow};
use crate::backup::{Format, OpenBook};
use crate::layout::{Layout, counted_slots, lay_out};
use crate::rules::{Facts, Rejection, Room, Sheet, offer};
use crate::{Draft, Error, SealedBook};

/// How many books are made in all, if a run is published, a quota cut or an operator replaced while one is on its way.
/// Those that another computer's book has overtaken do not count.
const SEND_ATTEMPTS: usize = 3;

/// The room that a refusal has shown.
struct Limit {
    slots: u64,
    refusal: Error,
}

/// What a sending did.
pub struct Sent {
    /// Its receipts.
    pub saved: Saved,
    /// How many invoices its last change has named.
    pub count: usize,
    /// Why changes were left out that earlier commands had failed to send. They are no longer in the queue.
    pub dropped: Vec<Rejection>,
    /// See [`Firm::refunds`].
    pub refunds: Vec<Refund>,
    /// The last book with invoices could not be read or may be a thief's, so only restrictions were taken over.
    pub is_a_fresh_start: bool,
    /// See [`Firm::is_from_elsewhere`], of the book before.
    pub was_from_elsewhere: bool,
    /// Whether the operators had suspended the firm just before.
    pub is_suspended: bool,
    /// What five servers said of the firm just before, with this book as its newest.
    pub account: Account,
}

impl Firm {
    /// Applies the queue to the servers' newest book, wherever that was sent from, and saves the result in its place.
    /// It shows receipts as they come. On success five of them are on disk. After a failure, just call it again.
    ///
    /// It first fetches any statements that it lacks, and takes their setoffs from the amounts. Those of a run that is
    /// still in progress are taken off by the servers, on shares. It always seals a new book, so that servers cannot
    /// tell whether anything has changed.
    ///
    /// A change that is rejected, or with which the book is refused as too large, leaves the queue. What it keeps out and
    /// the rest of the queue are saved, and then the call fails.
    ///
    /// If a cutoff passes meanwhile, the book before is in a run that this one did not reckon with. So servers refuse
    /// it, and it is made anew. That is so whatever it holds, or they would learn that one invoice has replaced another.
    pub async fn send(&self, watch: impl FnMut(&Receipt)) -> Result<Saved, Error> {
        Ok(self.send_and_report(watch).await?.saved)
    }

    /// The same, with all that there is to tell.
    pub async fn send_and_report(&self, mut watch: impl FnMut(&Receipt)) -> Result<Sent, Error> {
        let own = std::mem::take(&mut *self.own_entries());
        let mut firm = self.at_pace();
        crate::files::kept().await;
        let _lock = firm.directory.lock()?;
        let mut attempts = 1..SEND_ATTEMPTS;
        let mut open_run = RunId::FIRST;
        let mut limit: Option<Limit> = None;
        loop {
            firm.check_trusting_period()?;
            let mut account = firm.account_and_time().await?;
            account.open_run = account.open_run.max(open_run);
            match firm.attempt(&account, &own, limit.as_ref(), &mut watch).await {
                Err(error) if firm.is_outdated(&account, &error).await => {}
                Err(Error::Refused(Refusal::Late { run })) if run > account.open_run => open_run = run,
                Err(Error::Refused(
                    Refusal::Superseded { .. } | Refusal::TooFarBehind { .. } | Refusal::OldEpoch,
                )) if attempts.next().is_some() => {}
                // It may have been padded for the earlier quota.
                Err(Error::Refused(Refusal::OverQuota { max_slots, .. }))
                    if max_slots < account.max_slots && attempts.next().is_some() => {}
                Err(error @ Error::Rejected(Rejection::NoRoom { .. })) => {
                    return Err(limit.map_or(error, |it| it.refusal));
                }
                // A book that fits its quota may still not fit the run.
                Err(error) => match room_after(&error, &account) {
                    Some(slots) if limit.as_ref().is_none_or(|it| slots < it.slots) => {
                        limit = Some(Limit { slots, refusal: error })
                    }
                    _ => return Err(error),
                },
                sent => return sent,
            }
        }
    }

    /// The book that follows the account's newest.
    pub(super) fn seal_next(&self, account: &Account, book: &Book, backup: Vec<u8>) -> SealedBook {
        let draft = Draft {
            sequence: account.sequence + 1,
            accounts_for: account.published,
            shape: book.shape,
            slots: book.bytes.clone(),
            backup,
        };
        let nonce = getrandom::u64().unwrap_or_else(|_| self.now().ms).to_le_bytes();
        SealedBook::seal_with(self.charter(), &self.owner, draft, Some(account.open_run), &nonce)
    }

    async fn attempt(
        &self,
        account: &Account,
        own: &[Entry],
        limit: Option<&Limit>,
        watch: impl FnMut(&Receipt),
    ) -> Result<Sent, Error> {
        self.catch_up(account).await?;
        let limits = self.charter().limits();
        let fits = |sheet: Sheet, facts: &Facts| {
            let offer = offer(&sheet, facts);
            let layout = lay_out(sheet, &offer, facts, limits, account.max_slots);
            layout.is_ok_and(|it| limit.is_none_or(|limit| counted_slots(it.book.shape) <= limit.slots))
        };
        let no_room =
            limit.map(|it| Rejection::NoRoom { code: it.refusal.code(), message: it.refusal.to_string() });
        let room = no_room.as_ref().map(|rejection| Room { fits: &fits, rejection });
        let apply_queue = || self.apply_queue_within(room.as_ref(), own, Some(account));
        let Applied { sheet, facts, outcomes, partners, follows_a_fresh_start, cuts } = match apply_queue() {
            Err(Error::File { .. }) => {
                self.mend(account).await?;
                apply_queue()?
            }
            applied => applied?,
        };
        let is_own = |name: &String| own.iter().any(|entry| entry.name == *name);
        let own_outcomes =
            || outcomes.iter().filter(|(name, _)| is_own(name)).map(|(_, outcome)| outcome.clone());
        let count = own_outcomes().next_back().and_then(Result::ok).unwrap_or(0);
        let rejected = own_outcomes().find_map(Result::err);

        let offer = offer(&sheet, &facts);
        let refunds = Refund::all_of(&offer, &sheet, &partners);
        let entries = self.unstored_entries(&sheet.record)?;
        let Layout { book, mut contents, backup, whole } =
            lay_out(sheet, &offer, &facts, self.charter().limits(), account.max_slots)?;
        let sealed = self.seal_next(account, &book, backup);
        let was_from_elsewhere = self.is_from_elsewhere()?;
        if was_from_elsewhere && !follows_a_fresh_start {
            self.note_news(&News::FromElsewhere)?;
        }
        // The book may be admitted unheard, and its changes then count as taken. So even our own are news.
        for (name, outcome) in &outcomes {
            outcome.as_ref().err().map_or(Ok(()), |why| self.note_rejected(name, why))?;
        }
        cuts.iter().try_for_each(|why| self.note_news(&News::of(why)))?;
        self.note_sealed(sealed.id())?;
        let overflow = Overflow { entries, sheet: whole };
        self.write_overflow(sealed.id(), &overflow)?;
        self.directory.write_book(&sealed)?;
        crate::files::kept().await;
        let saved = self.client.save_watching(&sealed, watch).await?;

        self.store_charter()?;
        self.directory.write_receipts(&saved)?;
        self.note_saved(&saved)?;
        self.forget_lost_books()?;
        self.store_entries(sealed.id(), &overflow.entries)?;
        outcomes.iter().try_for_each(|(name, _)| self.remove_entry(name))?;
        overflow.add_to(&mut contents.sheet);
        self.keep_open(OpenBook::with(sealed.header().clone(), &book.bytes, contents, Format::Current)?);
        // The book is saved even if this fails, and the next sending tries again.
        self.remove_replaced_books(&saved, account.published).ok();
        if let Some(rejection) = rejected {
            self.forget_news(&[News::of(&rejection)])?;
            return Err(rejection.into());
        }
        let dropped = outcomes.into_iter().filter_map(|(_, outcome)| outcome.err()).chain(cuts).collect();
        let end = self.charter().expiry(saved.admission.run, &account.abandoned);
        Ok(Sent {
            account: Account {
                sequence: saved.admission.sequence,
                book: Some(sealed.header().clone()),
                last_run: Some(RunId(end.0.saturating_sub(1))),
                open_run: saved.admission.run,
                ..account.clone()
            },
            saved,
            count,
            dropped,
            refunds,
            is_a_fresh_start: follows_a_fresh_start,
            was_from_elsewhere,
            is_suspended: account.is_suspended,
        })
    }
}

/// How many slots a book may count for, if this error says that it was too large.
fn room_after(error: &Error, account: &Account) -> Option<u64> {
    match error {
        Error::Refused(Refusal::OverQuota { .. }) => Some(account.max_slots.into()),
        Error::Refused(Refusal::TooLarge { max_bytes }) => {
            let slots = max_bytes.saturating_sub(Limits::KEPT_BYTES_A_BOOK) / Limits::KEPT_BYTES_A_SLOT;
            Some(slots.min(account.max_slots.into()))
        }
        Error::Refused(Refusal::RunFull) => account.book.as_ref().map(|book| counted_slots(book.shape)),
        Error::Book(_) | Error::Backup => Some(u64::MAX),
        _ => None,
    }
}
