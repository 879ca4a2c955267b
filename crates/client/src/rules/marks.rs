//! A person's word on single invoices: withdrawals, pay days, their undoing, and confirmations.

use std::collections::BTreeSet;

use gridlock_book::{Day, Side};

use super::{
    Barred, Closed, Confirmation, Doubt, Event, Facts, Key, Moment, Outcome, Reason, Rejection, Row, Sheet,
    Trace, Which, offer, parse_day,
};

/// For so many days after a doubt was open, an undo for many invoices means no more than to answer that.
const REPEATING_DAYS: u16 = 7;
const DAY_MS: u64 = 86_400_000;

impl Row {
    fn withdraw(&mut self, facts: &Facts) {
        self.note_going_out(facts);
        self.is_withdrawn = true;
    }
}

impl Sheet {
    pub(super) fn withdraw(&mut self, which: &Which, is_late: bool, facts: &Facts) -> Outcome {
        let keys = self.to_mark(which, is_late)?;
        self.mark(&keys, facts, |row| row.withdraw(facts));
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
        self.mark(&disputed, facts, |row| row.withdraw(facts));
        self.mark(&agreed, facts, |row| row.pay_day = day);
        outcome
    }

    fn doubt_ended_by(&mut self, which: &Which) -> &mut Day {
        &mut self.doubt_ended_on[usize::from(matches!(which, Which::All))]
    }

    /// The invoices that a person means. A number is taken on trust where it is not listed, since its file may yet
    /// come. If it is listed on both sides the person is asked, unless the change [is late](super::Queued::is_late).
    pub(super) fn to_mark(&self, which: &Which, is_late: bool) -> Result<Vec<Key>, Rejection> {
        match (self.named(which, |_, row| row.is_in_files(), Rejection::NoSuchInvoice), which) {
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

    /// Whether no files have come since a fresh start.
    pub fn knows_none(&self) -> bool {
        self.awaits_files && self.rows.values().all(|row| row.invoice.is_none())
    }

    /// The rows that a person means, of those that the change can concern.
    fn named(
        &self,
        which: &Which,
        is_concerned: impl Fn(&Key, &Row) -> bool,
        none: Rejection,
    ) -> Result<Vec<Key>, Rejection> {
        let named = self.rows.iter().filter(|(key, row)| which.names(key) && is_concerned(key, row));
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

    /// It lifts marks, after which their invoices wait for newer files. It also answers what a plain confirmation would.
    pub(super) fn undo(
        &mut self,
        which: &Which,
        is_overtaken: bool,
        given_ms: u64,
        facts: &Facts,
    ) -> Outcome {
        let barred = Vec::from_iter(which.keys().into_iter().filter(|&key| !is_overtaken && self.bars(key)));
        self.mark(&barred, facts, |row| row.withdraw(facts));
        let offered = offer(self, facts).invoices;
        let is_asked = |key: &Key, row: &Row| {
            let hold = offered.get(key).and_then(|it| it.held_back).filter(|it| it.reason.is_confirmable());
            hold.is_some_and(|it| {
                !it.needs_open && !row.has_risen() && !row.lacks_marks && row.dated.is_some()
            })
        };
        // Whoever undoes many means those that are only in doubt, and not the marks that are known.
        let ends_the_doubt = self.marks_lost_on.is_some() && matches!(which, Which::All);
        let is_in_doubt = |key: &Key, row: &Row| row.lacks_marks || is_asked(key, row);
        let ends_a_doubt = ends_the_doubt
            || (!which.is_by_number()
                && self.rows.iter().any(|(key, row)| which.names(key) && is_in_doubt(key, row)));
        let Day(ended_on) = *self.doubt_ended_by(which);
        let is_repeated =
            !which.is_by_number() && ended_on > 0 && ended_on.abs_diff(facts.now.day.0) <= REPEATING_DAYS;
        let is_only_in_doubt = ends_a_doubt || is_repeated;
        let can_reopen =
            |it: &mut Closed| *it == Closed::Gone || (*it == Closed::Paid && which.is_by_number());
        let is_marked = |row: &Row| {
            let is_paid =
                (row.paid.is_some() || row.doubts.contains(&Doubt::WentThroughPay)) && which.is_by_number();
            !is_only_in_doubt
                && (row.is_withdrawn
                    || is_paid
                    || row.has_risen()
                    || row.closed.is_some_and(|mut it| can_reopen(&mut it)))
        };
        let is_out = |key: &Key, row: &Row| is_in_doubt(key, row) || is_marked(row);
        let keys = match self.named(which, is_out, Rejection::NothingToUndo) {
            Err(Rejection::NothingToUndo) if is_repeated => Vec::new(),
            keys => keys?,
        };
        if is_overtaken {
            return Err(Rejection::Overtaken);
        }
        if ends_a_doubt {
            self.doubt_ended_on = [facts.now.day; 2];
        }
        self.marks_lost_on.take_if(|_| ends_the_doubt);
        if matches!(which, Which::All) && !is_only_in_doubt {
            self.barred = Barred::default();
        }
        let (asked, marked): (Vec<Key>, Vec<Key>) =
            keys.iter().partition(|key| is_asked(key, &self.rows[key]));
        for key in asked {
            let lapsed = offered[&key].held_back.is_some_and(|it| it.reason == Reason::AwaitsFiles);
            let dated = self.rows[&key].dated.filter(|_| !lapsed).unwrap_or(facts.now.day);
            self.vouch(key, offered[&key].left_cents, Moment { day: dated, ms: given_ms }, facts);
        }
        self.mark(&marked, facts, |row| {
            // Its other doubts were not shown beside that.
            if !std::mem::take(&mut row.lacks_marks) || which.is_by_number() {
                row.answer(Doubt::ends_by_a_list_as_stated);
            }
            if !is_only_in_doubt {
                row.is_withdrawn = false;
                row.paid.take_if(|_| which.is_by_number());
                row.doubts.retain(|it| !it.is_of_pay() || !which.is_by_number());
                row.closed.take_if(can_reopen);
                row.lowest_cents = None;
            }
        });
        let lifted = BTreeSet::from_iter(marked.iter().filter(|_| which.is_by_number()).map(Trace::of));
        self.traces.retain(|it| !lifted.contains(it));
        self.wait_for_newer_files(&marked, given_ms);
        let event = if which.is_by_number() { Event::Undone } else { Event::Reopened };
        self.record_the_reopened(keys.iter().copied(), event, facts.now.day);
        let is_one_number = matches!(which, Which::With { number: Some(_), .. });
        Ok(if is_one_number { keys.len().min(1) } else { keys.len() })
    }

    pub(super) fn confirm(&mut self, confirmation: &Confirmation, given_ms: u64, facts: &Facts) -> Outcome {
        let Confirmation { open_cents, after, revision, is_for_all, has_amounts } = confirmation;
        let is_listed = |(key, _): &(Key, u64)| self.rows.get(key).is_some_and(|row| row.invoice.is_some());
        if *revision != self.revision || *after > facts.published || !open_cents.iter().all(is_listed) {
            return Err(Rejection::Outdated);
        }
        let left = |&(key, cents): &(Key, u64)| (key, cents.saturating_sub(facts.cents_after(*after, &key)));
        let open_cents = Vec::from_iter(open_cents.iter().map(left));
        if open_cents.iter().any(|(key, cents)| *cents > self.rows[key].most_open_cents(key, facts)) {
            return Err(Rejection::MoreThanStated);
        }
        for (key, cents) in &open_cents {
            if let Some(left) = self.left_by_runs(key, &self.rows[key]).filter(|it| it.cents < *cents) {
                return Err(Rejection::InPaymentRun(left));
            }
        }
        let days_ago = (facts.now.ms - given_ms) / DAY_MS;
        let day = Day(facts.now.day.0.saturating_sub(days_ago.try_into().unwrap_or(u16::MAX)));
        for &(key, cents) in &open_cents {
            let row = self.row(key);
            let was_withdrawn = row.is_withdrawn;
            if *has_amounts {
                row.on_account_cents = 0;
            }
            self.vouch(key, cents, Moment { day, ms: given_ms }, facts);
            // A withdrawal marks both sides.
            if let Some(other) =
                self.rows.get_mut(&key.on_the_other_side()).filter(|it| was_withdrawn && it.dated.is_none())
            {
                other.is_withdrawn &= other.is_in_files();
            }
        }
        self.marks_lost_on.take_if(|_| *is_for_all);
        // Nobody is asked about those of which nothing is left.
        for (key, row) in self.rows.iter_mut().filter(|(_, row)| *is_for_all && row.lacks_marks) {
            row.lacks_marks = row.line(key, facts).is_none_or(|it| it > 0);
        }
        self.doubt_ended_on = [facts.now.day; 2];
        self.record_the_reopened(open_cents.iter().map(|it| it.0), Event::Reopened, facts.now.day);
        Ok(open_cents.len())
    }

    /// A person says that so much is open on a listed row, after all published setoffs.
    fn vouch(&mut self, key: Key, cents: u64, given: Moment, facts: &Facts) {
        let Some(row) = self.rows.get_mut(&key) else { return };
        if row.doubts.iter().any(|it| it.needs_open() && it.is_of_evidence() && *it != Doubt::LowerSince) {
            self.stops.entry((key.scope(), true)).and_modify(|stop| stop.is_answered = true);
        }
        // Its amount stays, so that a slip can be put right.
        if cents == 0 && row.lone_einvoice().is_some() && row.line(&key, facts) > Some(0) {
            row.note_going_out(facts);
            row.closed = Some(Closed::Paid);
            row.credited = None;
            self.revision = self.revision.wrapping_add(1);
            return;
        }
        let is_as_listed = row.line(&key, facts) == Some(cents.into());
        self.revision = self.revision.wrapping_add((!is_as_listed).into());
        if let Some(exported) = row.exported.as_mut().filter(|_| !is_as_listed) {
            // Only the list's very amount shows that the ledger has booked its setoffs.
            if cents == exported.cents {
                exported.basis = facts.published;
            } else {
                exported.cents = cents.saturating_add(facts.cents_after(exported.basis, &key));
                self.guessed.insert(key.account());
            }
            self.amended_ms = self.amended_ms.max(given.ms);
        }
        if let Some(einvoice) = row.einvoice.as_mut().filter(|_| !is_as_listed) {
            einvoice.cents = cents.saturating_add(einvoice.all_set_off_cents(&key, facts));
        }
        row.answer(|_| true);
        row.is_withdrawn = false;
        row.paid = None;
        row.closed = None;
        row.credited = None;
        row.lacks_marks = false;
        row.lowest_cents = None;
        row.last_billed = None;
        row.agreed_through = facts.published;
        row.is_confirmed = true;
        row.dated = Some(given.day);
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
