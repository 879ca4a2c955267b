//! Gathers what the rules need from the directory, and applies the queue.

use std::collections::BTreeMap;

use gridlock_book::FirmTag;
use gridlock_protocol::{Account, RunId};

use super::{Firm, queue::Entry};
use crate::Error;
use crate::rules::{Change, Facts, Outcome, Queued, Rejection, Room, Sheet, apply};

/// So many changes are remembered in [`Sheet::applied`], or all of a longer queue.
const REMEMBERED_CHANGES: usize = 16;

/// The newest sheet with the queue applied.
pub(super) struct Applied {
    pub sheet: Sheet,
    pub facts: Facts,
    /// For each entry of the queue its name, and what came of it.
    pub outcomes: Vec<(String, Outcome)>,
    /// The ids of the firms in the facts.
    pub partners: BTreeMap<FirmTag, String>,
    /// The newest book was not believed, or it was such a fresh start and no files have come since.
    pub follows_a_fresh_start: bool,
    /// What the saved sheet has given up for want of room.
    pub cuts: Vec<Rejection>,
}

impl Firm {
    /// With an account it is what a book must be made from, and without one what this directory last heard.
    pub(super) fn apply_queue(&self, own: &[Entry], account: Option<&Account>) -> Result<Applied, Error> {
        self.apply_queue_within(None, own, account)
    }

    /// The same, less the changes for which there is no room.
    pub(super) fn apply_queue_within(
        &self,
        room: Option<&Room>,
        own: &[Entry],
        account: Option<&Account>,
    ) -> Result<Applied, Error> {
        let newest = match account {
            Some(account) => self.admitted(account.sequence)?,
            None => self.newest()?,
        };
        let mut sheet = self.sheet_of(newest)?;
        let is_empty = sheet.rows.values().all(|row| row.invoice.is_none());
        let follows_a_fresh_start = sheet.awaits_files && sheet.fresh_start.is_some() && is_empty;
        let published =
            account.map_or_else(|| self.gapless_through(), |it| Ok(it.published))?.unwrap_or_default();
        let mut needs_runs_after = sheet.needs_runs_after(self.before_recent_runs(published));
        let mut names = Vec::new();
        let mut queue = Vec::new();
        let mut applied = sheet.applied.clone();
        let mut taken_before = Vec::new();
        let entries = self.queue_with(own)?;
        let remembered = entries.len().max(REMEMBERED_CHANGES);
        for entry in entries {
            let is_own = own.iter().any(|it| it.name == entry.name);
            let is_pressing = Entry::is_pressing(&entry.name);
            applied.retain(|&id| id != entry.id());
            applied.push(entry.id());
            // All that such a folder held was in a book, and that has been migrated since.
            let is_migrated = matches!(entry.change, Change::Migrate(_))
                && !is_pressing
                && sheet.last_listed.is_some()
                && !sheet.applied.is_empty();
            if is_migrated || sheet.applied.contains(&entry.id()) {
                taken_before.push((entry.id(), entry.name, is_own.then_some(entry.change)));
                continue;
            }
            let given_ms = self.given_ms(&entry);
            let is_late = !is_own && is_pressing;
            let mut is_overtaken = !is_own
                && self.has_a_strangers_book_between(entry.base, newest.map_or(0, |it| it.sequence))?;
            let Entry { name, mut change, .. } = entry;
            match &mut change {
                Change::Files(files) => {
                    self.correct_times(files);
                    let has_einvoices = !files.einvoices.is_empty() || !files.evidence.is_empty();
                    let basis = if has_einvoices { RunId(0) } else { files.booked.unwrap_or(sheet.booked) };
                    needs_runs_after = needs_runs_after.min(basis);
                }
                Change::Confirm(confirmation) => needs_runs_after = needs_runs_after.min(confirmation.after),
                Change::Pay(paying) => {
                    needs_runs_after = needs_runs_after.min(paying.booked.unwrap_or_default())
                }
                Change::Cash(change) => {
                    needs_runs_after = change.needs_runs_after().unwrap_or(published).min(needs_runs_after)
                }
                Change::Migrate(old) => {
                    needs_runs_after =
                        needs_runs_after.min(old.needs_runs_after(self.before_recent_runs(published)));
                    if let Some(id) = newest.and_then(|book| book.id) {
                        is_overtaken |= !self.is_under_present_key(id)?;
                    }
                }
                _ => {}
            }
            names.push(name);
            queue.push(Queued { change, given_ms, is_late, is_overtaken });
        }

        let (mut facts, last_day, partners) = self.facts_after(needs_runs_after)?;
        if let Some(account) = account {
            // Another program may have fetched a later statement meanwhile, which the servers will take off.
            facts.setoffs.values_mut().for_each(|setoffs| setoffs.retain(|setoff| setoff.run <= published));
            let last_day = if facts.published > published { Default::default() } else { last_day };
            facts.published = published;
            facts.is_paused = self.is_paused(account)?;
            facts.at_stake = self.at_stake(account, &facts, last_day)?;
            let mut closed = (published.next().0..account.open_run.0).map(RunId);
            facts.cash.is_quiet = closed.all(|run| account.abandoned.contains(&run));
            facts.skipped_runs = self.skipped_runs(published);
            facts.has_lapsed = has_lapsed(account) && !self.is_to_be_sent_again(Some(account))?;
        }
        // Another program has sent these. The book says whether it took them, and only their own command asks why not.
        let outcome = |id, change: Change| {
            let again =
                apply(sheet.clone(), vec![Queued { is_late: true, ..change.into() }], &facts).1.remove(0);
            match sheet.rejected.contains(&id) {
                true => again.and(Err(Rejection::Overtaken)),
                false => again.or(Ok(0)),
            }
        };
        let taken_before = Vec::from_iter(
            taken_before.into_iter().map(|(id, name, own)| (name, own.map_or(Ok(0), |it| outcome(id, it)))),
        );
        let lowered = room
            .is_some_and(|room| room.lower_the_padding(&mut sheet, &facts))
            .then_some(Rejection::PaddingLowered);
        let (mut sheet, mut outcomes) = match room {
            Some(room) => room.apply(sheet, queue, &facts),
            None => apply(sheet, queue, &facts),
        };
        sheet.applied = applied.split_off(applied.len().saturating_sub(remembered));
        sheet.rejected.retain(|id| sheet.applied.contains(id));
        sheet
            .rejected
            .extend(names.iter().zip(&outcomes).filter(|it| it.1.is_err()).map(|it| Entry::id_of(it.0)));
        let shed = room.is_some_and(|room| room.shed(&mut sheet, &facts)).then_some(Rejection::Shed);
        let cuts = lowered.into_iter().chain(shed).collect();
        for outcome in &mut outcomes {
            if *outcome == Err(Rejection::NothingToAddTo) && account.is_some_and(was_ended) {
                *outcome = Err(Rejection::BookEnded);
            }
        }
        let outcomes = taken_before.into_iter().chain(names.into_iter().zip(outcomes)).collect();
        Ok(Applied { sheet, facts, outcomes, partners, follows_a_fresh_start, cuts })
    }
}

/// Whether the newest book is left out of the open run, as things stand.
pub(super) fn has_lapsed(account: &Account) -> bool {
    was_ended(account) || account.last_run.is_some_and(|last| last < account.open_run)
}

fn was_ended(account: &Account) -> bool {
    account.ended.iter().any(|&(sequence, _)| sequence == account.sequence)
}
