//! From one book's sheet to the next.

use std::collections::{BTreeSet, HashSet};

use gridlock_book::{Day, Padding};
use gridlock_protocol::RunId;

use super::{
    Barred, Change, Credit, CreditSource, EInvoice, Export, Extent, Facts, Files, Key, Moment, OFFER_DAYS,
    Outcome, Peak, Queued, Rejection, Row, SHAPE_DAYS, Sheet, Which, booked, comebacks, einvoices, exports,
};
use crate::Choices;

/// Applies the queue in order. A change that is rejected leaves the sheet as it was, but for what overtaken files close.
pub fn apply(mut sheet: Sheet, queue: Vec<Queued>, facts: &Facts) -> (Sheet, Vec<Outcome>) {
    sheet.note_peak(facts.now.day);
    sheet.end_if_lapsed(facts);
    let outcomes = queue.into_iter().map(|queued| sheet.change(queued, facts)).collect();
    booked::pass_runs_without_setoffs(&mut sheet, facts);
    einvoices::count_setoffs(&mut sheet, facts);
    sheet.note_peak(facts.now.day);
    (sheet, outcomes)
}

/// What stands for a sheet that cannot be read, or is under an earlier key and may be a thief's. It takes only
/// restrictions and room from the sheets at hand, and no export from before the firm `noticed`. If one of its books
/// is not accounted for, it `lacks_marks`.
pub fn start_afresh(at_hand: impl IntoIterator<Item = Sheet>, lacks_marks: bool, noticed: Moment) -> Sheet {
    let mut sheet = Sheet {
        newest_ms: noticed.ms,
        fresh_start: Some(noticed.day),
        awaits_files: true,
        marks_lost_on: lacks_marks.then_some(noticed.day),
        ..Sheet::default()
    };
    let mut room = Peak::default();
    for other in at_hand {
        sheet.restrict_by(&other, noticed.day);
        room = other.peaks.into_iter().fold(room, Peak::max);
    }
    sheet.peaks = vec![room];
    sheet
}

impl Sheet {
    fn change(&mut self, Queued { change, is_overtaken }: Queued, facts: &Facts) -> Outcome {
        match change {
            Change::Files(files) if is_overtaken && files.given.ms < self.given_ms => {
                files.only_what_they_close().map(|files| self.read(files, facts)).transpose()?;
                Err(Rejection::Overtaken)
            }
            Change::Files(files) => self.read(files, facts),
            Change::Withdraw(which) => {
                let keys = self.to_mark(&which)?;
                self.mark(&keys, facts, |row| row.is_withdrawn = true);
                Ok(self.count_of(&keys))
            }
            Change::Undo(which) => self.undo(&which, is_overtaken, facts),
            Change::PayDay(which, day) => {
                let keys = self.to_mark(&which)?;
                let is_later = |key| {
                    self.rows
                        .get(key)
                        .and_then(|row| row.pay_day)
                        .is_some_and(|old| day.is_none_or(|day| day > old))
                };
                if is_overtaken && keys.iter().any(is_later) {
                    return Err(Rejection::Overtaken);
                }
                self.moving_last_days(facts, |sheet| sheet.mark(&keys, facts, |row| row.pay_day = day));
                Ok(self.count_of(&keys))
            }
            Change::Choose(choosing) => {
                let choices = choosing.over(self.choices);
                if is_overtaken && choices != choices.at_least_as_strict_as(self.choices) {
                    return Err(Rejection::Overtaken);
                }
                self.moving_last_days(facts, |sheet| sheet.choices = choices);
                Ok(0)
            }
            Change::Pad(padding) => {
                self.padding = if is_overtaken { hiding_more(padding, self.padding) } else { padding };
                Ok(0)
            }
            Change::Migrate(old) if is_overtaken => {
                self.restrict_by(&old, facts.now.day);
                Ok(0)
            }
            Change::Migrate(old) => {
                *self = Self { peaks: std::mem::take(&mut self.peaks), ..*old };
                self.end_if_lapsed(facts);
                Ok(0)
            }
        }
    }

    fn read(&mut self, mut files: Files, facts: &Facts) -> Outcome {
        let mut unread = files.take_the_superseded();
        unread.retain(|export| export.written.ms > self.newest_ms);
        exports::check(self, &files, facts)?;
        if exports::corrects_a_clock(self, &files, facts) {
            for ms in [&mut self.newest_ms, &mut self.unattended_from_ms, &mut self.amended_ms] {
                *ms = files.given.ms.min(*ms);
            }
        }
        let count = files.einvoices.len() + files.exports.iter().map(|it| it.invoices.len()).sum::<usize>();
        self.follow_respellings(&files, facts);
        if files.extent == Extent::Damaged {
            let is_listed = |it: &_| self.rows.get(&Key::of(it)).is_some_and(|row| row.invoice.is_some());
            files.einvoices.retain(is_listed);
            files.exports.iter_mut().for_each(|export| export.invoices.retain(is_listed));
        }
        let in_doubt =
            HashSet::<_>::from_iter(self.rows.iter().filter(|it| it.1.lacks_marks).map(|it| *it.0));
        let left_the_ledger = self.read_exports(&mut files, &unread, facts);
        einvoices::read(self, &files, &left_the_ledger, facts);
        for (_, row) in self.rows.iter_mut().filter(|(key, row)| row.lacks_marks && !in_doubt.contains(key)) {
            // A date that lies ahead does not show that an invoice is new.
            row.lacks_marks = row.issued() <= self.marks_lost_on || row.issued() > Some(files.given.day);
        }
        if files.extent != Extent::Addition {
            self.awaits_files = false;
            self.given_ms = files.given.ms;
            self.forget_what_is_spent(files.given.day);
        }
        Ok(count)
    }

    /// Gives the numbers that the ledger no longer has.
    fn read_exports(&mut self, files: &mut Files, unread: &[Export], facts: &Facts) -> HashSet<Key> {
        let before = comebacks::Ledger::of(self, unread);
        let may_be_older = exports::may_be_older(self, files);
        let stated = files.exports.iter().filter(|_| files.is_as_stated).flat_map(|it| &it.invoices);
        let stated = stated.map(Key::of).collect();
        let left_the_ledger = exports::read(self, files, facts);
        comebacks::note(self, &before, &stated);
        if may_be_older {
            self.wait_for_newer_files(&before.exceeded_in(self), facts);
        }
        left_the_ledger
    }

    /// A number that is now spelt otherwise keeps its marks, and an e-invoice its setoffs.
    fn follow_respellings(&mut self, files: &Files, facts: &Facts) {
        let invoices = files.exports.iter().flat_map(|export| &export.invoices).chain(&files.einvoices);
        for key in invoices.filter(|_| !files.respelled.is_empty()).map(Key::of) {
            for &(_, number) in files.respelled.range((key.number, 0)..=(key.number, u64::MAX)) {
                let old_key = Key { number, ..key };
                if self.barred.has(old_key) && !self.rows.contains_key(&key) {
                    self.barred.add(key);
                }
                let Some(old) = self.rows.get(&old_key).filter(|_| !self.rows.contains_key(&key)) else {
                    continue;
                };
                let count = |it: EInvoice| {
                    let set_off_cents =
                        it.set_off_cents.saturating_add(facts.cents_after(it.basis, &old_key));
                    EInvoice { set_off_cents, ..it }
                };
                self.rows.insert(
                    key,
                    Row { invoice: None, exported: None, einvoice: old.einvoice.map(count), ..*old },
                );
            }
        }
    }

    /// A mark ends when files still lack its invoice after any that had it has ceased to count. A withdrawn or
    /// credited number is [barred](Barred) from then on, and an e-invoice leaves a trace and its date.
    fn forget_what_is_spent(&mut self, today: Day) {
        let is_recent = |seen: Day| today.0 <= seen.0.saturating_add(OFFER_DAYS);
        let mut spent = Vec::new();
        self.rows.retain(|&key, row| {
            let is_marked = row.may_be_paid() || row.einvoice.is_some();
            let last_needed = row.seen.max(row.pay_day.unwrap_or_default());
            let stays =
                row.invoice.is_some() || row.exported.is_some() || (is_marked && is_recent(last_needed));
            if !stays && row.is_withdrawn && key != key.account() {
                self.barred.add(key);
            } else if !stays && row.einvoice.is_some() {
                spent.push(key);
                self.einvoices_forgotten_through = self.einvoices_forgotten_through.max(Some(row.seen));
            }
            stays
        });
        comebacks::add_traces(self, &spent);
        self.credits.retain(|own, credit| match credit.source {
            CreditSource::Ledger(_) => true,
            CreditSource::Note { seen, .. } => {
                let named = Key { number: credit.number, ..*own };
                let row = self.rows.get(&named);
                let stays = is_recent(seen) || row.is_some_and(|row| row.einvoice.is_some());
                if !stays && row.is_none() && named != *own {
                    self.barred.add(named);
                }
                stays
            }
        });
    }

    /// The invoices that a person means. A number that is not listed is taken on trust, since its file may yet come.
    fn to_mark(&self, which: &Which) -> Result<Vec<Key>, Rejection> {
        match (self.named(which, |row| row.invoice.is_some(), Rejection::NoSuchInvoice), which) {
            (Err(Rejection::NoSuchInvoice), Which::With { number: Some(_), .. }) => Ok(which.keys()),
            (_, Which::These(_)) if self.knows_none() => Ok(which.keys()),
            (listed, _) => listed,
        }
    }

    fn listed_among(&self, keys: &[Key]) -> usize {
        keys.iter().filter(|key| self.rows.get(key).is_some_and(|row| row.invoice.is_some())).count()
    }

    /// How many invoices these marks are for. After a fresh start none is listed, so that is no sign of a slip.
    fn count_of(&self, keys: &[Key]) -> usize {
        if self.knows_none() { keys.len() } else { self.listed_among(keys) }
    }

    fn knows_none(&self) -> bool {
        self.awaits_files && self.rows.values().all(|row| row.invoice.is_none())
    }

    /// The rows that a person means, of those that the change can concern.
    fn named(
        &self,
        which: &Which,
        is_concerned: impl Fn(&Row) -> bool,
        none: Rejection,
    ) -> Result<Vec<Key>, Rejection> {
        let named = self.rows.iter().filter(|(key, row)| which.names(key) && is_concerned(row));
        let keys = Vec::from_iter(named.map(|(&key, _)| key));
        match which {
            Which::With { number: Some(_), .. } if self.listed_among(&keys) > 1 => Err(Rejection::WhichSide),
            Which::With { .. } | Which::These(_) if keys.is_empty() => Err(none),
            _ => Ok(keys),
        }
    }

    fn mark(&mut self, keys: &[Key], facts: &Facts, mark: impl Fn(&mut Row)) {
        for &key in keys {
            let row = self.row(key);
            mark(row);
            row.seen = row.seen.max(facts.now.day);
        }
    }

    fn undo(&mut self, which: &Which, is_overtaken: bool, facts: &Facts) -> Outcome {
        let barred =
            Vec::from_iter(which.keys().into_iter().filter(|&key| !is_overtaken && self.barred.has(key)));
        self.mark(&barred, facts, |row| row.is_withdrawn = true);
        // Whoever undoes many means those that are only in doubt, and not the marks that are known.
        let ends_the_doubt = self.marks_lost_on.is_some() && matches!(which, Which::All);
        let is_in_doubt = |(key, row): (&Key, &Row)| row.lacks_marks && which.names(key);
        let is_only_in_doubt = ends_the_doubt || (!which.is_by_number() && self.rows.iter().any(is_in_doubt));
        let is_named_note = |(own, credit): &(&Key, &Credit)| {
            let has_gone = matches!(credit.source, CreditSource::Note { is_in_files: false, .. });
            has_gone && !is_only_in_doubt && which.names(own) && (which.is_by_number() || credit.is_a_guess())
        };
        let notes = BTreeSet::from_iter(self.credits.iter().filter(is_named_note).map(|(&own, _)| own));
        let is_out = |row: &Row| {
            let is_marked =
                row.is_withdrawn || row.has_come_back() || row.einvoice.is_some_and(EInvoice::is_out);
            row.lacks_marks || (is_marked && !is_only_in_doubt)
        };
        let keys = match self.named(which, is_out, Rejection::NothingToUndo) {
            Err(Rejection::NothingToUndo) if !notes.is_empty() => Vec::new(),
            keys => keys?,
        };
        if is_overtaken {
            return Err(Rejection::Overtaken);
        }
        self.credits.retain(|own, _| !notes.contains(own));
        self.marks_lost_on.take_if(|_| ends_the_doubt);
        if matches!(which, Which::All) && !is_only_in_doubt {
            self.barred = Barred::default();
        }
        self.mark(&keys, facts, |row| {
            row.lacks_marks = false;
            if !is_only_in_doubt {
                row.is_withdrawn = false;
                row.lowest_cents = row.lowest_cents.and(row.exported.map(|it| it.cents));
                row.einvoice.iter_mut().for_each(|einvoice| einvoice.is_reopened = true);
            }
        });
        self.wait_for_newer_files(&keys, facts);
        Ok(keys.len() + notes.len())
    }

    /// An invoice whose last day has passed may have been paid, so no change of that day brings it back.
    fn moving_last_days(&mut self, facts: &Facts, change: impl FnOnce(&mut Self)) {
        let last_days = self.rows.iter().filter_map(|(&key, row)| Some((key, self.choices.last_day(row)?)));
        let passed = Vec::from_iter(last_days.filter(|&(_, day)| day < facts.now.day));
        change(self);
        let is_moved = |(key, day): &(Key, Day)| self.choices.last_day(&self.rows[key]) > Some(*day);
        let moved = Vec::from_iter(passed.into_iter().filter(is_moved).map(|(key, _)| key));
        self.wait_for_newer_files(&moved, facts);
    }

    fn wait_for_newer_files(&mut self, keys: &[Key], facts: &Facts) {
        for &key in keys {
            self.row(key).dated = None;
            self.newest_ms = self.newest_ms.max(facts.now.ms);
            self.amended_ms = self.amended_ms.max(facts.now.ms);
        }
    }

    fn end_if_lapsed(&mut self, facts: &Facts) {
        if facts.has_lapsed {
            self.awaits_files = true;
            self.rows.values_mut().for_each(|row| row.dated = None);
        }
    }

    /// Takes from a sheet that is not believed all that can only keep an invoice out. A pay day becomes a
    /// withdrawal, and a person can undo it all.
    pub(crate) fn restrict_by(&mut self, other: &Self, today: Day) {
        self.choices = self.choices.at_least_as_strict_as(other.choices);
        self.padding = hiding_more(self.padding, other.padding);
        let is_recent = |day: Day| today.0 <= day.0.saturating_add(OFFER_DAYS);
        for (&key, theirs) in &other.rows {
            let ours = self.rows.get(&key).and_then(|row| row.pay_day);
            let has_a_pay_day =
                theirs.pay_day.is_some_and(|day| is_recent(day) && ours.is_none_or(|ours| ours > day));
            if has_a_pay_day || theirs.is_withdrawn {
                let row = self.row(key);
                row.is_withdrawn = true;
                row.seen = today;
            }
            if let Some(closed) = theirs.einvoice.filter(|it| it.is_out() && is_recent(theirs.seen)) {
                let row = self.row(key);
                // Its setoffs are counted anew, from the statements.
                let ours =
                    row.einvoice.get_or_insert(EInvoice { set_off_cents: 0, basis: RunId(0), ..closed });
                *ours = EInvoice {
                    cents: ours.cents.min(closed.cents),
                    is_closed: true,
                    is_reopened: false,
                    ..*ours
                };
                row.seen = today;
            }
        }
        self.forget_einvoices_like(other, is_recent);
        self.marks_lost_on = self.marks_lost_on.max(other.marks_lost_on.min(Some(today)));
        self.barred.add_all(&other.barred);
        for (&key, row) in &mut self.rows {
            row.is_withdrawn |= self.barred.remove(key);
        }
        for (&own, &credit) in
            other.credits.iter().filter(|it| matches!(it.1.source, CreditSource::Note { .. }))
        {
            let source = CreditSource::Note { seen: today, came_ms: 0, is_in_files: false, is_a_guess: true };
            let ours = self.credits.entry(own).or_insert(Credit { source, ..credit });
            ours.cents = ours.cents.max(credit.cents);
        }
    }

    fn forget_einvoices_like(&mut self, other: &Self, is_recent: impl Fn(Day) -> bool) {
        let spent = other.rows.values().filter(|row| row.einvoice.is_some() && !is_recent(row.seen));
        let forgotten = [self.einvoices_forgotten_through, other.einvoices_forgotten_through];
        self.einvoices_forgotten_through =
            spent.map(|row| row.seen).chain(forgotten.into_iter().flatten()).max();
        // A bare mark says that these are not among the forgotten.
        for (&key, theirs) in other.rows.iter().filter(|(_, row)| row.einvoice.is_some()) {
            if self.einvoices_forgotten_through.is_some() && is_recent(theirs.seen) {
                self.row(key);
            }
        }
    }

    /// Peaks are kept by the month, so there are few.
    fn note_peak(&mut self, today: Day) {
        let need = self.need(today);
        // This clock may be behind the one that noted them.
        self.peaks.iter_mut().for_each(|peak| peak.day = peak.day.min(today));
        self.peaks.retain(|peak| today.0 <= peak.day.0.saturating_add(SHAPE_DAYS));
        match self.peaks.last_mut().filter(|peak| peak.day.0 / 30 == today.0 / 30) {
            Some(peak) => *peak = peak.max(need),
            None => self.peaks.push(need),
        }
    }
}

fn hiding_more(one: Padding, other: Padding) -> Padding {
    Padding {
        min_slots_a_side: one.min_slots_a_side.max(other.min_slots_a_side),
        hide_partners: one.hide_partners || other.hide_partners,
    }
}

impl Choices {
    /// With the limits of `other` where those end an invoice's part sooner, or tell partners less.
    fn at_least_as_strict_as(self, other: Self) -> Self {
        Self {
            stands_days: self.stands_days.into_iter().chain(other.stands_days).min(),
            days_before_paying: self.days_before_paying.max(other.days_before_paying),
            tells_partners: self.tells_partners && other.tells_partners,
        }
    }
}
