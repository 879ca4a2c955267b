//! A person's word on single invoices: withdrawals, pay days, and their undoing.

use std::collections::BTreeSet;

use gridlock_book::{Day, Side};

use super::{Credit, CreditSource, EInvoice, Facts, Key, Outcome, Rejection, Row, Sheet, Which, parse_day};

/// For so many days after a doubt was open, an undo for many invoices means no more than to answer that.
const REPEATING_DAYS: u16 = 7;

impl Sheet {
    pub(super) fn withdraw(&mut self, which: &Which, is_late: bool, facts: &Facts) -> Outcome {
        let keys = self.to_mark(which, is_late)?;
        self.mark(&keys, facts, |row| row.is_withdrawn = true);
        if !which.is_by_number() {
            *self.doubt_ended_by(which) = Day(0);
        }
        Ok(self.count_of(&keys))
    }

    /// A row has room for one pay day. So if an overtaken one is earlier than the saved one, the invoice is withdrawn.
    pub(super) fn set_pay_day(
        &mut self,
        keys: Vec<Key>,
        day: Option<Day>,
        is_overtaken: bool,
        facts: &Facts,
    ) -> Outcome {
        let saved = |key: &Key| self.rows.get(key)?.pay_day;
        let due = |key: &Key| {
            let bill = self.rows.get(key)?.invoice.as_ref().filter(|it| it.side == Side::Payable)?;
            parse_day(&bill.due).filter(|&due| due >= facts.now.day)
        };
        let is_disputed = |key: &Key| match saved(key) {
            Some(saved) => day != Some(saved),
            None => due(key).is_some_and(|due| day > Some(due)),
        };
        let (mut disputed, agreed): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|key| is_overtaken && is_disputed(key));
        let outcome =
            if disputed.is_empty() { Ok(self.count_of(&agreed)) } else { Err(Rejection::Overtaken) };
        disputed.retain(|key| day.is_some() && day < saved(key));
        self.mark(&disputed, facts, |row| row.is_withdrawn = true);
        self.mark(&agreed, facts, |row| row.pay_day = day);
        outcome
    }

    fn doubt_ended_by(&mut self, which: &Which) -> &mut Day {
        &mut self.doubt_ended_on[usize::from(matches!(which, Which::All))]
    }

    /// The invoices that a person means. A number is taken on trust where it is not listed, since its file may yet
    /// come. If it is listed on both sides the person is asked, unless the change [is late](super::Queued::is_late).
    pub(super) fn to_mark(&self, which: &Which, is_late: bool) -> Result<Vec<Key>, Rejection> {
        match (self.named(which, Row::is_in_files, Rejection::NoSuchInvoice), which) {
            (Err(Rejection::WhichSide), _) if !is_late => Err(Rejection::WhichSide),
            (_, Which::With { number: Some(_), .. }) => Ok(which.keys()),
            (listed, Which::These(_)) if listed.is_ok() || is_late || self.knows_none() => Ok(which.keys()),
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

    pub(super) fn undo(
        &mut self,
        which: &Which,
        is_overtaken: bool,
        given_ms: u64,
        facts: &Facts,
    ) -> Outcome {
        which.keys().into_iter().filter(|_| !is_overtaken).for_each(|key| self.settle_if_it_lingers(key));
        let barred =
            Vec::from_iter(which.keys().into_iter().filter(|&key| !is_overtaken && self.barred.has(key)));
        self.mark(&barred, facts, |row| row.is_withdrawn = true);
        // Whoever undoes many means those that are only in doubt, and not the marks that are known.
        let ends_the_doubt = self.marks_lost_on.is_some() && matches!(which, Which::All);
        let is_in_doubt =
            |(key, row): (&Key, &Row)| row.is_in_doubt() && which.names(key) && !self.is_past_its_time(row);
        let ends_a_doubt = ends_the_doubt || (!which.is_by_number() && self.rows.iter().any(is_in_doubt));
        let Day(ended_on) = *self.doubt_ended_by(which);
        let is_repeated =
            !which.is_by_number() && ended_on > 0 && ended_on.abs_diff(facts.now.day.0) <= REPEATING_DAYS;
        let is_only_in_doubt = ends_a_doubt || is_repeated;
        let is_named_note = |(own, credit): &(&Key, &Credit)| {
            let has_gone = matches!(credit.source, CreditSource::Note { is_in_files: false, .. });
            has_gone
                && !is_only_in_doubt
                && (which.names(own) || which.names(&own.part(credit.number)))
                && (which.is_by_number() || credit.is_a_guess())
        };
        let notes = BTreeSet::from_iter(self.credits.iter().filter(is_named_note).map(|(&own, _)| own));
        let can_reopen = |it: EInvoice| which.is_by_number() || !it.is_shown_as_paid;
        let is_marked = |row: &Row| {
            !is_only_in_doubt
                && (row.is_withdrawn
                    || row.has_come_back()
                    || row.einvoice.is_some_and(|it| it.is_out() && can_reopen(it)))
        };
        let is_out = |row: &Row| {
            // Or what lingers would count in the shape again.
            let is_meant = which.is_by_number() || !self.is_past_its_time(row);
            is_meant && (row.is_in_doubt() || is_marked(row))
        };
        let keys = match self.named(which, is_out, Rejection::NothingToUndo) {
            Err(Rejection::NothingToUndo) if is_repeated || !notes.is_empty() => Vec::new(),
            keys => keys?,
        };
        if is_overtaken {
            return Err(Rejection::Overtaken);
        }
        self.credits.retain(|own, _| !notes.contains(own));
        keys.iter().filter(|_| which.is_by_number()).for_each(|&key| self.settle_an_overpayment(key, facts));
        if ends_a_doubt {
            self.doubt_ended_on = [facts.now.day; 2];
        }
        self.marks_lost_on.take_if(|_| ends_the_doubt);
        if matches!(which, Which::All) && !is_only_in_doubt {
            self.lift_all_bars();
        }
        // The firm was never told that it may pay an invoice that only had a question.
        let may_be_paid = |key: &&Key| self.rows[*key].lacks_marks || is_marked(&self.rows[*key]);
        let waiting = Vec::from_iter(keys.iter().filter(may_be_paid).copied());
        self.mark(&keys, facts, |row| {
            // Its questions were not shown beside that.
            if !std::mem::take(&mut row.lacks_marks) || which.is_by_number() {
                row.doubts.answer();
            }
            if !is_only_in_doubt {
                row.is_withdrawn = false;
                row.lowest_cents = row.lowest_cents.and(row.exported.map(|it| it.cents));
                row.einvoice.iter_mut().for_each(|it| it.is_reopened |= it.is_closed && can_reopen(*it));
            }
        });
        self.wait_for_newer_files(&waiting, given_ms);
        let is_one_number = matches!(which, Which::With { number: Some(_), .. });
        Ok(if is_one_number { keys.len().min(1) } else { keys.len() } + notes.len())
    }

    /// Of an e-invoice whose file has gone, a person says that what was paid beyond its remainder has come back.
    fn settle_an_overpayment(&mut self, key: Key, facts: &Facts) {
        if let Some(Row { invoice: None, einvoice: Some(einvoice), payments, .. }) = self.rows.get_mut(&key)
            && !payments.is_empty()
        {
            einvoice.cents = einvoice.cents.max(einvoice.all_set_off_cents(&key, facts));
        }
    }

    /// An invoice whose last day has passed may have been paid, so no change of that day brings it back.
    pub(super) fn moving_last_days<T>(
        &mut self,
        given_ms: u64,
        facts: &Facts,
        change: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let last_days = self.rows.iter().filter_map(|(&key, row)| Some((key, self.choices.last_day(row)?)));
        let passed = Vec::from_iter(last_days.filter(|&(_, day)| day < facts.now.day));
        let outcome = change(self);
        let is_moved = |(key, day): &(Key, Day)| self.choices.last_day(&self.rows[key]) > Some(*day);
        let moved = Vec::from_iter(passed.into_iter().filter(is_moved).map(|(key, _)| key));
        self.wait_for_newer_files(&moved, given_ms);
        outcome
    }

    pub(super) fn wait_for_newer_files(&mut self, keys: &[Key], than_ms: u64) {
        for &key in keys {
            self.row(key).dated = None;
            self.newest_ms = self.newest_ms.max(than_ms);
            self.amended_ms = self.amended_ms.max(than_ms);
        }
    }
}
