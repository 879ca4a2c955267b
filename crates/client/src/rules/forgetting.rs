//! When marks and credit notes end. Forgetting never raises an offer.
//!
//! A mark is *spent* when files still lack its invoice after any that had it has ceased to count. A withdrawn or credited
//! number is [barred](super::Barred) from then on, and an e-invoice leaves a trace and its date. What is spent *lingers*
//! while it makes a [deficit](super::deficits) that is still owed. That depends on setoffs, so it takes no room in the
//! book's shape.

use std::collections::BTreeSet;

use gridlock_book::Day;

use super::{
    Barred, Credit, CreditSource, Facts, Key, OFFER_DAYS, Row, Sheet, Trace, comebacks, deficits::Deficits,
    einvoices,
};

const DAY_MS: u64 = 86_400_000;

impl Row {
    fn is_spent(&self, is_recent: impl Fn(Day) -> bool) -> bool {
        let is_marked = self.may_be_paid() || self.einvoice.is_some() || self.lowest_cents.is_some();
        let last_needed = self.seen.max(self.pay_day.unwrap_or_default());
        self.invoice.is_none() && self.exported.is_none() && !(is_marked && is_recent(last_needed))
    }
}

impl Sheet {
    /// The credit notes whose numbers the last whole files barred, or earlier ones.
    pub(super) fn spent_notes(&self) -> BTreeSet<Key> {
        let was_recent = |day: Day| self.given_ms / DAY_MS <= day.0.saturating_add(OFFER_DAYS).into();
        let is_spent = |(own, credit): &(&Key, &Credit)| {
            let row = self.rows.get(&Key { number: credit.number, ..**own });
            matches!(credit.source, CreditSource::Note { seen, .. } if !was_recent(seen))
                && row.is_none_or(|row| row.is_spent(was_recent))
        };
        self.credits.iter().filter(is_spent).map(|(&own, _)| own).collect()
    }

    /// Call it after whole files, with the notes that were `spent` before them. Those bar nothing again, since only a
    /// firm with setoffs may still have them.
    pub(super) fn forget_what_is_spent(&mut self, today: Day, spent: &BTreeSet<Key>, facts: &Facts) {
        // What has taken up a deficit ends after that.
        let mut count = usize::MAX;
        while std::mem::replace(&mut count, self.rows.len() + self.credits.len()) > count {
            einvoices::close_again(self, facts);
            self.forget_once(today, spent, facts);
        }
    }

    fn forget_once(&mut self, today: Day, spent: &BTreeSet<Key>, facts: &Facts) {
        let is_recent = |seen: Day| today.0 <= seen.0.saturating_add(OFFER_DAYS);
        let deficits = Deficits::of(self, facts);
        let has_a_ledger = self.has_a_ledger();
        let mut traces = Vec::new();
        self.rows.retain(|key, row| {
            if !row.is_spent(is_recent) {
                return true;
            }
            if row.is_withdrawn && *key != key.account() {
                self.barred.add(*key);
            } else if row.einvoice.is_some() || row.lowest_cents.is_some() {
                traces.push(Trace::of(key));
                self.einvoices_forgotten_through =
                    self.einvoices_forgotten_through.max(row.einvoice.and(Some(row.seen)));
            }
            if row.counted_einvoice().is_none() {
                return false;
            }
            let deficit = deficits.of_account(key);
            match deficits.line(key, row, facts) {
                ..0 => deficit.open_cents > 0 || deficit.is_owed(),
                0 => deficit.open_cents > 0 && row.may_be_paid() && deficits.credits.contains_key(key),
                1.. => deficit.cents > 0,
            }
        });
        comebacks::add_traces(self, traces);
        self.credits.retain(|own, credit| {
            let CreditSource::Note { seen, .. } = credit.source else { return true };
            let named = Key { number: credit.number, ..*own };
            let row = self.rows.get(&named);
            let is_spent = !is_recent(seen) && row.is_none_or(|row| row.is_spent(is_recent));
            if is_spent && named != *own && !spent.contains(own) {
                self.barred.add(named);
            }
            let deficit = deficits.of_account(own);
            let is_owed = deficit.is_owed() && !has_a_ledger && !credit.is_swapped();
            let is_stray = deficits.strays.contains(own) && (deficit.open_cents > 0 || is_owed);
            is_recent(seen) || row.is_some_and(|row| row.einvoice.is_some()) || is_stray
        });
    }

    /// The sheet has only the time of its last whole files, and their day may be the next.
    fn was_recent(&self, day: Day) -> bool {
        let last_files = (self.given_ms / DAY_MS).max(self.fresh_start.unwrap_or_default().0.into());
        u64::from(day.0.saturating_add(OFFER_DAYS)) > last_files
    }

    /// Whether it is the mark of an e-invoice that lingers, or is just about to be spent.
    pub(super) fn is_past_its_time(&self, row: &Row) -> bool {
        row.einvoice.is_some() && row.is_spent(|day| self.was_recent(day))
    }

    /// When a file last had this credit note, if the same holds for that.
    pub(super) fn lingering_since(&self, own: Key, credit: &Credit) -> Option<Day> {
        let CreditSource::Note { seen, .. } = credit.source else { return None };
        let named = self.rows.get(&Key { number: credit.number, ..own });
        let is_needed = named.is_some_and(|row| row.einvoice.is_some() && !self.is_past_its_time(row));
        Some(seen).filter(|&seen| !is_needed && !self.was_recent(seen))
    }

    /// A withdrawal that lingers goes with its bar, or it would bar its number again.
    pub(super) fn lift_all_bars(&mut self) {
        self.barred = Barred::default();
        for key in self.rows_past_their_time() {
            self.rows.entry(key).and_modify(|row| row.is_withdrawn = false);
        }
    }

    fn rows_past_their_time(&self) -> BTreeSet<Key> {
        self.rows.iter().filter(|(_, row)| self.is_past_its_time(row)).map(|(&key, _)| key).collect()
    }

    /// A person says that nothing is owed on this number any more.
    pub(super) fn settle_if_it_lingers(&mut self, key: Key) {
        if self.rows.get(&key).is_some_and(|row| self.is_past_its_time(row)) {
            self.credits.retain(|own, credit| Key { number: credit.number, ..*own } != key);
            self.rows.entry(key).and_modify(|row| {
                row.einvoice.iter_mut().for_each(|it| it.cents = it.set_off_cents);
            });
        }
    }

    /// For a backup that has no room for what lingers. The e-invoices of those accounts then wait for a person's word.
    /// Says whether there was any.
    pub(crate) fn give_up_what_lingers(&mut self) -> bool {
        let rows = self.rows_past_their_time();
        let credits =
            self.credits.iter().filter(|&(&own, credit)| self.lingering_since(own, credit).is_some());
        let credits = BTreeSet::from_iter(credits.map(|(&own, _)| own));
        for (key, row) in self.rows.extract_if(.., |key, _| rows.contains(key)) {
            if row.is_withdrawn {
                self.barred.add(key);
            }
            self.einvoices_forgotten_through = self.einvoices_forgotten_through.max(Some(row.seen));
        }
        self.credits.retain(|own, _| !credits.contains(own));
        let accounts = BTreeSet::from_iter(rows.iter().chain(&credits).map(|key| key.account()));
        for account in &accounts {
            self.rows
                .range_mut(account.numbers())
                .for_each(|(_, row)| row.lacks_marks |= row.einvoice.is_some());
        }
        !accounts.is_empty()
    }
}
