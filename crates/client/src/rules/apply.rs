//! From one book's sheet to the next.

use std::collections::{HashMap, HashSet};

use gridlock_book::{Day, Invoice};

use super::{
    Change, Export, Extent, Facts, Files, Key, Outcome, Queued, Reason, Rejection, Row, SHAPE_DAYS, Sheet,
    afresh::hiding_more, booked, comebacks, copies::Ages, einvoices, exports, refused, twins::Twins,
};

/// Applies the queue in order. Of a change that is rejected, only what keeps invoices out is taken.
pub fn apply(sheet: Sheet, queue: Vec<Queued>, facts: &Facts) -> (Sheet, Vec<Outcome>) {
    apply_each(sheet, queue, facts, |sheet, queued| sheet.change(queued, facts))
}

pub(super) fn apply_each(
    mut sheet: Sheet,
    queue: Vec<Queued>,
    facts: &Facts,
    change: impl Fn(&mut Sheet, Queued) -> Outcome,
) -> (Sheet, Vec<Outcome>) {
    sheet.note_peak(facts.now.day);
    sheet.end_what_has_no_true_date(facts);
    let outcomes = queue.into_iter().map(|queued| change(&mut sheet, queued)).collect();
    booked::pass_runs_without_setoffs(&mut sheet, facts);
    einvoices::count_setoffs(&mut sheet, facts);
    sheet.note_peak(facts.now.day);
    (sheet, outcomes)
}

impl Sheet {
    pub(super) fn change(&mut self, queued: Queued, facts: &Facts) -> Outcome {
        let Queued { change, given_ms, is_late, is_overtaken } = queued;
        let given_ms = given_ms.unwrap_or(u64::MAX).min(facts.now.ms);
        match change {
            Change::Files(mut files) => {
                self.doubt_what_was_not_weighed(&mut files, is_overtaken, facts);
                let unread = files.take_the_superseded();
                let checked = match is_overtaken && files.given.ms < self.given_ms {
                    true => Err(Rejection::Overtaken),
                    false => exports::check(self, &files, facts),
                };
                match checked {
                    Ok(()) => Ok(self.read(files, unread, facts)),
                    Err(rejection) => {
                        self.read_what_they_close(files, &rejection, facts);
                        Err(rejection)
                    }
                }
            }
            Change::Withdraw(which) => self.withdraw(&which, is_late, facts),
            Change::Undo(which) => self.undo(&which, is_overtaken, given_ms, facts),
            Change::PayDay(which, day) => {
                let keys = self.to_mark(&which, is_late)?;
                self.moving_last_days(given_ms, facts, |sheet| {
                    sheet.set_pay_day(keys, day, is_overtaken, facts)
                })
            }
            Change::Choose(choosing) => {
                let choices = choosing.over(self.choices);
                if is_overtaken && choices != choices.at_least_as_strict_as(self.choices) {
                    return Err(Rejection::Overtaken);
                }
                self.moving_last_days(given_ms, facts, |sheet| sheet.choices = choices);
                Ok(0)
            }
            Change::Pad(padding) => {
                self.padding = if is_overtaken { hiding_more(padding, self.padding) } else { padding };
                Ok(0)
            }
            Change::Migrate(old) if is_overtaken => {
                self.restrict_by(&old, facts.now.day);
                if !is_late {
                    return Ok(0);
                }
                let open = old.rows.values().filter(|row| row.dated.is_some());
                self.end_what_exceeds(open.filter_map(|row| row.invoice.as_ref()));
                Err(Rejection::Overtaken)
            }
            Change::Migrate(old) => {
                *self = Self { peaks: std::mem::take(&mut self.peaks), ..*old };
                self.end_what_has_no_true_date(facts);
                Ok(0)
            }
        }
    }

    pub(super) fn read_what_they_close(&mut self, files: Files, rejection: &Rejection, facts: &Facts) {
        let is_whole = files.extent != Extent::Addition;
        let is_sound = |export: &Export| match rejection {
            Rejection::OldFiles { name, .. } => export.name != *name,
            other => *other != Rejection::Overtaken,
        };
        let is_news = |export: &Export| is_sound(export) && export.written.ms > self.newest_ms;
        if matches!(rejection, Rejection::NoRoom { .. }) || files.exports.iter().any(is_news) {
            self.refused = self.refused.filter(|&it| it != Extent::Addition).or(Some(files.extent));
        }
        if let Some(files) = files.only_what_they_close_or_lack(|export| is_whole && is_sound(export)) {
            self.read(files, Vec::new(), facts);
        }
    }

    /// `unread` are the exports that were superseded. Gives the number of invoices.
    fn read(&mut self, mut files: Files, mut unread: Vec<Export>, facts: &Facts) -> usize {
        let spent_notes = self.spent_notes();
        unread.retain(|export| export.written.ms > self.newest_ms);
        if files.can_only_close() {
            refused::read(self, &mut files);
        } else if exports::corrects_a_clock(self, &files, facts) {
            for ms in [&mut self.newest_ms, &mut self.unattended_from_ms, &mut self.amended_ms] {
                *ms = files.given.ms.min(*ms);
            }
        }
        let count = files.invoices().count();
        // These files may end a question that a person is about to answer.
        if self.rows.values().any(Row::has_a_question) {
            self.doubt_ended_on = [facts.now.day; 2];
        }
        self.refused.take_if(|refused| {
            !files.can_only_close() && (files.extent != Extent::Addition || *refused == Extent::Addition)
        });
        self.follow_renamings(&files, facts);
        let is_unlisted = |key: &Key| self.rows.get(key).is_none_or(|row| row.invoice.is_none());
        let beside_a_bad_file = files.invoices().filter(|_| files.extent == Extent::Damaged);
        let waiting = Vec::from_iter(beside_a_bad_file.map(Key::of).filter(is_unlisted));
        let in_doubt =
            HashSet::<_>::from_iter(self.rows.iter().filter(|it| it.1.lacks_marks).map(|it| *it.0));
        self.remember_what_recurs();
        let twins = Twins::of(self, &files, facts);
        let may_be_renamed = self.may_be_renamed(&files);
        let paid_early = self.note_early_payments(&files);
        let paid_elsewhere = self.paid_but_never_open(&files);
        let stated = files.exports.iter().filter(|_| files.is_as_stated).flat_map(|it| &it.invoices);
        let stated = stated.map(Key::of).collect();
        self.reconsider_unclear_payments(&files);
        let placed = files.notes_that_exports_have();
        let left_the_ledger = self.read_exports(&mut files, &unread, &stated, facts);
        einvoices::read(self, &files, &left_the_ledger, facts);
        self.credits.retain(|own, it| !(it.is_swapped() && placed.contains(&own.on_the_other_side())));
        twins.raise_doubts(self, facts);
        self.doubt_their_namesakes(&paid_elsewhere);
        for (keys, reason) in
            [(may_be_renamed, Reason::PaidUnderAnotherId), (paid_early, Reason::UnansweredPayment)]
        {
            for key in keys {
                self.rows.entry(key).and_modify(|row| row.doubts.raise(reason));
            }
        }
        for key in stated {
            self.rows.entry(key).and_modify(|row| row.doubts.answer());
        }
        for (_, row) in self.rows.iter_mut().filter(|(key, row)| row.lacks_marks && !in_doubt.contains(key)) {
            // A date that lies ahead does not show that an invoice is new.
            row.lacks_marks = row.issued() <= self.marks_lost_on || row.issued() > Some(files.given.day);
        }
        // They get no slot, but all else that the files say of them is kept.
        for key in waiting {
            self.rows.entry(key).and_modify(|row| row.invoice = None);
        }
        if files.extent != Extent::Addition {
            self.awaits_files = false;
            self.given_ms = files.given.ms;
            self.forget_what_is_spent(files.given.day, &spent_notes, facts);
        }
        count
    }

    /// Gives the numbers that the ledger no longer has.
    fn read_exports(
        &mut self,
        files: &mut Files,
        unread: &[Export],
        stated: &HashSet<Key>,
        facts: &Facts,
    ) -> HashSet<Key> {
        let before = comebacks::Ledger::of(self, unread);
        let may_be_older = exports::may_be_older(self, files);
        let ages = Ages::of(self, files);
        let left_the_ledger = exports::read(self, files, facts);
        ages.raise_doubts(self, facts);
        comebacks::note(self, &before, stated);
        if files.extent != Extent::Addition {
            comebacks::note_those_gone(self, &before);
        }
        if may_be_older {
            self.wait_for_newer_files(&before.exceeded_in(self), facts.now.ms);
        }
        left_the_ledger
    }

    /// A lapsed book's invoices may have been paid without a word. And a date that lies ahead, by a clock that was
    /// wrong, makes every bill look overdue.
    fn end_what_has_no_true_date(&mut self, facts: &Facts) {
        self.awaits_files |= facts.has_lapsed;
        let tomorrow = facts.now.day.0.saturating_add(1);
        for row in self.rows.values_mut() {
            row.dated.take_if(|dated| facts.has_lapsed || dated.0 > tomorrow);
        }
    }

    /// For a whole list that is not taken. The invoices that it lacks or shows lower wait for other files.
    pub(super) fn end_what_exceeds<'a>(&mut self, open: impl Iterator<Item = &'a Invoice>) {
        let open = HashMap::<_, _>::from_iter(open.map(|it| (Key::of(it), it.amount_cents)));
        for (key, row) in &mut self.rows {
            if row.invoice.as_ref().map(|it| it.amount_cents) > open.get(key).copied() {
                row.dated = None;
            }
        }
    }

    /// Peaks are kept by the month, so there are few.
    pub(super) fn note_peak(&mut self, today: Day) {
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
