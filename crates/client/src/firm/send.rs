//! Making the next book from the newest and the queue, and saving it.

use std::collections::BTreeMap;

use gridlock_book::FirmTag;
use gridlock_protocol::{Account, Receipt, Refusal, RunId, Saved};

use super::{Firm, Refund, queue::Entry};
use crate::backup::{Format, OpenBook};
use crate::layout::{Layout, lay_out};
use crate::rules::{Change, Facts, Outcome, Queued, Rejection, Sender, Sheet, apply, offer};
use crate::{Draft, Error, SealedBook};

/// How many books are made in all, if a run is published, another book saved, a quota cut or an operator replaced while one is on its way.
const SEND_ATTEMPTS: usize = 3;
/// One in so many of the books that a firm may send for a run are sent unattended without delay.
const PROMPT_PART: u64 = 4;
/// One in so many are left for a person, so that a withdrawal finds room.
const RESERVED_PART: u64 = 10;
/// Between those, so long passes from one unattended book to the next.
const SPACING_MS: u64 = 60 * 60 * 1000;

/// So many changes are remembered in [`Sheet::applied`].
const REMEMBERED_CHANGES: usize = 16;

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
    /// The book before could not be read or may be a thief's, so only restrictions were taken over.
    pub is_a_fresh_start: bool,
    /// Whether the operators had suspended the firm just before.
    pub is_suspended: bool,
}

/// The newest sheet with the queue applied.
pub(super) struct Applied {
    pub sheet: Sheet,
    pub facts: Facts,
    /// For each entry of the queue its name, and what came of it.
    outcomes: Vec<(String, Outcome)>,
    /// The ids of the firms in the facts.
    pub partners: BTreeMap<FirmTag, String>,
    is_a_fresh_start: bool,
}

impl Firm {
    /// Applies the queue to the servers' newest book, wherever that was sent from, and saves the result in its place.
    /// It shows receipts as they come. On success five of them are on disk. After a failure, just call it again.
    ///
    /// It first fetches any statements that it lacks, and takes their setoffs from the amounts. Those of a run that is
    /// still in progress are taken off by the servers, on shares. It always seals a new book, so that servers cannot
    /// tell whether anything has changed.
    ///
    /// If a cutoff passes meanwhile, the book before is in a run that this one did not reckon with. So servers refuse
    /// it, and it is made anew. That is so whatever it holds, or they would learn that one invoice has replaced another.
    pub async fn send(&self, watch: impl FnMut(&Receipt)) -> Result<Saved, Error> {
        Ok(self.send_and_report(watch).await?.saved)
    }

    /// The same, with all that there is to tell.
    pub async fn send_and_report(&self, mut watch: impl FnMut(&Receipt)) -> Result<Sent, Error> {
        let own = std::mem::take(&mut *self.own_entries());
        let firm = self.at_pace();
        crate::files::kept().await;
        let _lock = firm.directory.lock()?;
        let mut attempts = 1..SEND_ATTEMPTS;
        let mut open_run = RunId::FIRST;
        loop {
            firm.check_trusting_period()?;
            let mut account = firm.client.account(&firm.owner).await?;
            account.open_run = account.open_run.max(open_run);
            match firm.attempt(&account, &own, &mut watch).await {
                Err(Error::Refused(Refusal::Late { run })) if run > account.open_run => open_run = run,
                Err(Error::Refused(
                    Refusal::Superseded { .. } | Refusal::TooFarBehind { .. } | Refusal::OldEpoch,
                )) if attempts.next().is_some() => {}
                // It may have been padded for the earlier quota.
                Err(Error::Refused(Refusal::OverQuota { max_slots, .. }))
                    if max_slots < account.max_slots && attempts.next().is_some() => {}
                outcome => return outcome,
            }
        }
    }

    async fn attempt(
        &self,
        account: &Account,
        own: &[Entry],
        watch: impl FnMut(&Receipt),
    ) -> Result<Sent, Error> {
        self.catch_up(account).await?;
        let Applied { sheet, facts, outcomes, partners, is_a_fresh_start } =
            match self.apply_queue(own, Some(account)) {
                Err(Error::File { .. }) => {
                    self.mend(account).await?;
                    self.apply_queue(own, Some(account))?
                }
                applied => applied?,
            };
        let is_own = |name: &String| own.iter().any(|entry| entry.name == *name);
        let (own_outcomes, others): (Vec<_>, Vec<_>) = outcomes.iter().partition(|(name, _)| is_own(name));
        let count = own_outcomes.last().and_then(|(_, outcome)| outcome.clone().ok()).unwrap_or(0);
        let mut rejected = None;
        for (name, outcome) in own_outcomes.iter().filter(|(_, outcome)| outcome.is_err()) {
            self.remove_entry(name)?;
            rejected = rejected.or(outcome.clone().err());
        }
        // Another command's withdrawal must not wait for this one's files.
        if let Some(rejection) = &rejected
            && !others.iter().any(|(name, outcome)| outcome.is_ok() && Entry::is_pressing(name))
        {
            return Err(rejection.clone().into());
        }

        let offer = offer(&sheet, &facts);
        let refunds = Refund::all_of(&offer, &sheet, &partners);
        let Layout { book, contents, backup } =
            lay_out(sheet, &offer, &facts, self.charter().limits(), account.max_slots)?;
        let (sequence, accounts_for) = (account.sequence + 1, account.published);
        let draft = Draft { sequence, accounts_for, shape: book.shape, slots: book.bytes.clone(), backup };
        let sealed = SealedBook::seal_for(self.charter(), &self.owner, draft, Some(account.open_run));
        self.directory.write_book(&sealed)?;
        crate::files::kept().await;
        let saved = self.client.save_watching(&sealed, watch).await?;

        self.store_charter()?;
        self.directory.write_receipts(&saved)?;
        self.note_saved(&saved)?;
        // What cannot be told now is rejected again next time.
        let done = outcomes.iter().filter(|(_, outcome)| outcome.is_ok() || rejected.is_none());
        done.into_iter().try_for_each(|(name, _)| self.remove_entry(name))?;
        self.keep_open(OpenBook::with(sealed.header().clone(), &book.bytes, contents, Format::Current)?);
        // The book is saved even if this fails, and the next sending tries again.
        self.remove_replaced_books(&saved, account.published).ok();
        if let Some(rejection) = rejected {
            return Err(rejection.into());
        }
        let dropped = outcomes.into_iter().filter_map(|(_, outcome)| outcome.err()).collect();
        Ok(Sent { saved, count, dropped, refunds, is_a_fresh_start, is_suspended: account.is_suspended })
    }

    /// With an account it is what a book must be made from, and without one what this directory last heard.
    pub(super) fn apply_queue(&self, own: &[Entry], account: Option<&Account>) -> Result<Applied, Error> {
        let newest = match account {
            Some(account) => self.admitted(account.sequence)?,
            None => self.newest()?,
        };
        let (sheet, is_a_fresh_start) = self.sheet_of(newest)?;
        let published =
            account.map_or_else(|| self.gapless_through(), |it| Ok(it.published))?.unwrap_or_default();
        let mut needs_runs_after = sheet.needs_runs_after(published);
        let mut names = Vec::new();
        let mut queue = Vec::new();
        let mut applied = sheet.applied.clone();
        let mut taken_before = Vec::new();
        for entry in self.queue_with(own)? {
            let is_own = own.iter().any(|it| it.name == entry.name);
            if !is_own && sheet.applied.contains(&entry.id()) {
                taken_before.push((entry.name, Ok(0)));
                continue;
            }
            let id = entry.id();
            let Entry { name, base, mut change } = entry;
            let mut is_overtaken =
                !is_own && self.has_a_strangers_book_between(base, newest.map_or(0, |it| it.sequence))?;
            match &mut change {
                Change::Files(files) => {
                    // Nobody is there to be asked, and too low an answer is safe.
                    if !is_own && files.sender == Sender::Person {
                        files.booked.get_or_insert(sheet.booked);
                    }
                    let has_einvoices = !files.einvoices.is_empty() || !files.notes.is_empty();
                    let basis = if has_einvoices { RunId(0) } else { files.booked.unwrap_or(sheet.booked) };
                    needs_runs_after = needs_runs_after.min(basis);
                }
                Change::Migrate(old) => {
                    needs_runs_after = needs_runs_after.min(old.needs_runs_after(published));
                    is_overtaken |= newest
                        .and_then(|it| it.id)
                        .map_or(Ok(false), |id| self.is_under_present_key(id).map(|is| !is))?;
                }
                _ => {}
            }
            names.push((name, id));
            queue.push(Queued { change, is_overtaken });
        }

        let (mut facts, last_day, partners) = self.facts_after(needs_runs_after)?;
        if let Some(account) = account {
            // Another program may have fetched a later statement meanwhile, which the servers will take off.
            facts.setoffs.values_mut().for_each(|setoffs| setoffs.retain(|setoff| setoff.run <= published));
            let last_day = if facts.published > published { Default::default() } else { last_day };
            facts.published = published;
            facts.at_stake = self.at_stake(account, &facts, last_day)?;
            facts.has_lapsed = has_lapsed(account);
        }
        let (mut sheet, mut outcomes) = apply(sheet, queue, &facts);
        applied.extend(
            names.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok()).map(|((_, id), _)| *id),
        );
        sheet.applied = applied.split_off(applied.len().saturating_sub(REMEMBERED_CHANGES));
        for outcome in &mut outcomes {
            if *outcome == Err(Rejection::NothingToAddTo) && account.is_some_and(was_ended) {
                *outcome = Err(Rejection::BookEnded);
            }
        }
        let outcomes =
            taken_before.into_iter().chain(names.into_iter().map(|(name, _)| name).zip(outcomes)).collect();
        Ok(Applied { sheet, facts, outcomes, partners, is_a_fresh_start })
    }

    /// Whether the newest book was made while a run was in progress that has since ended. It may then hold back
    /// more than it must. A program that sends again only if it does would tell the servers so.
    pub fn was_sent_during_a_run(account: &Account) -> bool {
        let Some(book) = account.book.as_ref().filter(|_| !has_lapsed(account)) else { return false };
        let mut closed = (RunId::after(book.accounts_for).0..book.made_for.unwrap_or_default().0).map(RunId);
        let last = closed.rfind(|run| !account.abandoned.contains(run));
        last.is_some() && last <= account.published
    }

    /// Whether a program may send now with nobody at the keyboard. The charter limits the books for each run, so after
    /// a quarter of those it sends hourly, or if this is its `last_chance` before the cutoff. It leaves a tenth.
    pub fn may_send_unattended(&self, account: &Account, is_last_chance: bool) -> Result<bool, Error> {
        let Some(newest) = self.newest()?.filter(|book| book.run >= Some(account.open_run)) else {
            return Ok(true);
        };
        let used = newest.sequence + 1 - newest.replaces_from.min(newest.sequence);
        let most = u64::from(self.charter().limits().max_books_a_run);
        let is_due = is_last_chance || self.now().ms >= newest.noticed.ms.saturating_add(SPACING_MS);
        Ok(used < most.div_ceil(PROMPT_PART) || (is_due && used < most - most / RESERVED_PART))
    }
}

/// Whether the newest book is left out of the open run, as things stand.
fn has_lapsed(account: &Account) -> bool {
    was_ended(account) || account.last_run.is_some_and(|last| last < account.open_run)
}

fn was_ended(account: &Account) -> bool {
    account.ended.iter().any(|&(sequence, _)| sequence == account.sequence)
}
