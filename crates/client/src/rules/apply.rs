//! From one book's sheet to the next.

use std::collections::{HashMap, HashSet};

use gridlock_book::{Day, Invoice};

use super::{
    Change, Doubt, Export, Extent, Facts, Files, Key, Means, Outcome, Queued, Rejection, Row, SHAPE_DAYS,
    Sender, Sheet, afresh::hiding_more, booked, einvoices, evidence, exports, lists, refused, twins::Twins,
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
    einvoices::count_setoffs(&mut sheet, facts);
    sheet.cash.iter_mut().for_each(|cash| cash.catch_up(facts.runs()));
    let take = |queued: Queued| match queued.change {
        Change::Files(_) => sheet.outdating_figures(facts, |sheet| change(sheet, queued)),
        _ => change(&mut sheet, queued),
    };
    let outcomes = queue.into_iter().map(take).collect();
    booked::pass_runs_without_setoffs(&mut sheet, facts);
    einvoices::count_setoffs(&mut sheet, facts);
    sheet.cash.iter_mut().for_each(|cash| cash.release(facts.runs()));
    sheet.note_peak(facts.now.day);
    (sheet, outcomes)
}

impl Sheet {
    pub(super) fn change(&mut self, queued: Queued, facts: &Facts) -> Outcome {
        let Queued { change, given_ms, is_late, is_overtaken } = queued;
        let given_ms = given_ms.unwrap_or(u64::MAX).min(facts.now.ms);
        if matches!(change, Change::Files(_) | Change::Withdraw(_) | Change::Pay(_)) {
            self.revision = self.revision.wrapping_add(1);
        }
        match change {
            Change::Files(mut files) => {
                self.record.note_documents(std::mem::take(&mut files.accounts), facts.now.day);
                files.make_evidence_of_added_credits();
                let unread = files.take_the_superseded();
                let checked = match is_overtaken && files.given.ms < self.given_ms {
                    true => Err(Rejection::Overtaken),
                    false => exports::check(self, &files, facts),
                };
                match checked {
                    Ok(()) => Ok(self.read(files, unread, facts)),
                    // Nobody is there to be asked, as with `watch`.
                    Err(Rejection::SayWhatIsBooked(_)) if is_late => Ok(self.read(files, unread, facts)),
                    Err(rejection) => {
                        self.read_what_they_close(files, &rejection, facts);
                        Err(rejection)
                    }
                }
            }
            Change::Withdraw(which) => self.withdraw(&which, is_late, facts),
            Change::Pay(paying) => self.pay_and_record(&paying, is_late, facts),
            Change::Confirm(_) | Change::CancelPaymentRun(_) if is_overtaken => Err(Rejection::Overtaken),
            Change::CancelPaymentRun(number) => self.cancel_payment_run(number, given_ms, facts.now.day),
            Change::Confirm(confirmation) => self.confirm(&confirmation, given_ms, facts),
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
            Change::DueWithin(days) => {
                if is_overtaken && days.unwrap_or(u16::MAX) > self.due_within_days.unwrap_or(u16::MAX) {
                    return Err(Rejection::Overtaken);
                }
                self.due_within_days = days;
                Ok(0)
            }
            Change::Cash(change) => {
                self.cash =
                    change.apply(self.cash.as_ref(), is_late || is_overtaken, facts.runs(), facts.now.ms)?;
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
        let is_news =
            |export: &Export| *rejection != Rejection::Overtaken && export.written.ms > self.newest_ms;
        if matches!(rejection, Rejection::NoRoom { .. }) || files.exports.iter().any(is_news) {
            self.refused = self.refused.filter(|&it| it != Extent::Addition).or(Some(files.extent));
        }
        if let Some(files) = files.only_what_they_close_or_lack(|export| is_whole && is_sound(export)) {
            self.read(files, Vec::new(), facts);
        }
    }

    /// `unread` are the exports that were superseded. Gives the number of invoices.
    fn read(&mut self, mut files: Files, mut unread: Vec<Export>, facts: &Facts) -> usize {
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
        let may_be_asked = |(key, row): (&Key, &Row)| {
            let has_dropped_out = self.choices.last_day(row).is_some_and(|day| day < facts.now.day);
            let is_in_doubt =
                !row.doubts.is_empty() || (!row.has_risen() && row.fails_to_add_up(key, facts).is_some());
            row.invoice.is_some() && row.is_open() && (is_in_doubt || has_dropped_out)
        };
        if self.rows.iter().any(may_be_asked) {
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
        let may_be_paid = self.may_be_paid_by_other_transfers(&files);
        let may_be_paid_elsewhere = self.may_be_paid_elsewhere(&files);
        let listed = lists::read(self, &mut files, &unread, facts);
        let arrived = einvoices::read(self, &files, &listed, facts);
        self.note_who_collects(&files);
        evidence::read(self, &files, &listed, &arrived, facts);
        twins.raise_doubts(self, facts);
        for key in may_be_renamed {
            self.rows.entry(key).and_modify(|row| row.doubt(Doubt::AnotherId));
        }
        for key in may_be_paid {
            self.rows.entry(key).and_modify(|row| row.doubt(Doubt::WentThroughPay));
        }
        for key in listed.restated.iter().filter(|_| files.is_as_stated) {
            self.rows.entry(*key).and_modify(|row| row.answer(Doubt::ends_by_a_list_as_stated));
        }
        for key in may_be_paid_elsewhere {
            self.rows.entry(key).and_modify(|row| row.doubt(Doubt::NoRecord));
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
            (self.outside_due, self.outside_digest) = (files.outside_due, files.outside_digest);
        } else if !files.can_only_close() {
            self.outside_due = self.outside_due.into_iter().chain(files.outside_due).min();
            self.outside_digest = self.outside_digest.wrapping_add(files.outside_digest);
        }
        if files.extent != Extent::Addition {
            self.awaits_files = false;
            self.given_ms = files.given.ms;
            self.forget_what_is_spent(files.given.day);
        }
        count
    }

    /// Any file can mark a bill. A list takes back only a list's mark, by naming a transfer. An e-invoice's mark lasts
    /// until a person sends that without it.
    fn note_who_collects(&mut self, files: &Files) {
        for key in files.einvoices.iter().filter(|_| files.sender == Sender::Person).map(Key::of) {
            // The mark may be its list's, which an addition lacks.
            let is_all = |row: &&mut Row| files.extent != Extent::Addition || row.exported.is_none();
            if let Some(row) = self.rows.get_mut(&key).filter(is_all) {
                row.means = Means::Transfer;
            }
        }
        for key in files.transfers.iter().filter(|_| !files.can_only_close()) {
            if let Some(row) = self.rows.get_mut(key).filter(|row| row.means == Means::OtherByList) {
                row.means = Means::Transfer;
            }
        }
        for (keys, means) in
            [(&files.collected_by_lists, Means::OtherByList), (&files.collected, Means::Other)]
        {
            for &key in keys {
                let row = self.row(key);
                row.means = row.means.max(means);
            }
        }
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
                row.doubt(Doubt::LowerSince);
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
