//! When marks and stops end. Forgetting never raises an offer.
//!
//! A mark is *spent* when files still lack its invoice after any that had it has ceased to count. A withdrawn, paid or
//! credited number is [barred](super::Barred) from then on, and any other leaves a trace, and an e-invoice its date.

use std::collections::HashSet;

use gridlock_book::{Day, Invoice, Side};

use super::{Closed, DOUBT_DAYS, Doubt, Files, Key, OFFER_DAYS, Paid, Row, Sheet, Trace, parse_day};

/// A sheet keeps the latest traces: so many for each slot that it has needed, and [`SPARE_TRACES`] more.
const TRACES_A_SLOT: usize = 2;
const SPARE_TRACES: usize = 64;

impl Sheet {
    /// Call it after whole files.
    pub(super) fn forget_what_is_spent(&mut self, today: Day) {
        let mut traces = Vec::new();
        let mut barred = Vec::new();
        self.rows.retain(|key, row| {
            let leaves_a_trace = row.einvoice.is_some()
                || row.lowest_cents.is_some()
                || row.paid.is_some()
                || row.closed.is_some();
            let last_needed = row.seen.max(row.pay_day.unwrap_or_default());
            let is_recent = today.0 <= last_needed.0.saturating_add(OFFER_DAYS);
            if row.is_in_files()
                || row.exported.is_some()
                || (is_recent && (leaves_a_trace || row.may_be_paid()))
            {
                return true;
            }
            if (row.is_withdrawn || row.paid.is_some() || matches!(row.closed, Some(Closed::Credited { .. })))
                && *key != key.account()
            {
                barred.push((*key, row.clone()));
            } else if leaves_a_trace {
                traces.push(Trace::of(key));
                self.einvoices_forgotten_through =
                    self.einvoices_forgotten_through.max(row.einvoice.and(Some(row.seen)));
            }
            false
        });
        barred.iter().for_each(|(key, row)| self.bar(*key, row));
        self.add_traces(traces);
        // An e-invoice may come as long after its issue again.
        self.stops.retain(|_, it| !it.is_answered || today.0 <= it.day.0.saturating_add(2 * DOUBT_DAYS));
    }

    /// For a row that is given up. A paid bill that no file has had, or that has not left them, is yet to come as open.
    pub(super) fn bar(&mut self, key: Key, row: &Row) {
        let is_paid = row.paid.is_some() || row.doubts.contains(&Doubt::WentThroughPay);
        let has_left = row.dated.is_some() && !row.is_in_files() && row.lowest_cents.is_none();
        match is_paid {
            true if has_left || row.paid == Some(Paid::SETTLED) => self.settled.add(key, row.seen),
            true => self.barred_as_paid.add(key),
            false => self.barred.add(key),
        }
    }

    /// Whether it is barred in any way.
    pub(super) fn bars(&self, key: Key) -> bool {
        self.barred.has(key) || self.barred_as_paid.has(key) || self.settled.has(key)
    }

    /// The bills that first come with these files, and that a run may have paid to a firm which was no member then.
    pub(super) fn may_be_paid_by_other_transfers(&self, files: &Files) -> Vec<Key> {
        let may_be_paid = self.other_transfers.may_have_paid(files.given.day);
        let bills =
            files.invoices().filter(|it| it.side == Side::Payable && !self.other_transfers.is_empty());
        let paid =
            bills.map(|it| (Key::of(it), it)).filter(|(key, it)| may_be_paid(key, it.amount_cents, &it.name));
        paid.map(|it| it.0).filter(|key| self.is_new(key)).collect()
    }

    fn is_new(&self, key: &Key) -> bool {
        self.rows.get(key).is_none_or(|row| row.dated.is_none() && !row.is_in_files())
    }

    /// The bills that first come with these files, and whose dates do not show that they are later than
    /// [`Self::paid_lost_on`], or show that they are as old as settled ones that have had no room.
    pub(super) fn may_have_lost_their_bars(&self, files: &Files) -> Vec<Key> {
        if self.paid_lost_on.or(self.settled.lost_through).is_none() {
            return Vec::new();
        }
        let is_later = |it: &Invoice| match parse_day(&it.issued).filter(|&day| day <= files.given.day) {
            Some(day) => Some(day) > self.paid_lost_on.max(self.settled.lost_through),
            None => self.paid_lost_on.is_none(),
        };
        files
            .invoices()
            .filter(|it| it.side == Side::Payable && !is_later(it))
            .map(Key::of)
            .filter(|key| self.is_new(key))
            .collect()
    }

    /// The oldest make room for them.
    pub(super) fn add_traces(&mut self, traces: Vec<Trace>) {
        let new = HashSet::<_>::from_iter(traces.iter().copied());
        self.traces.retain(|trace| !new.contains(trace));
        self.traces.extend(traces);

        let slots = self.peaks.iter().map(|peak| peak.slots[0] as usize + peak.slots[1] as usize).max();
        let most = TRACES_A_SLOT * slots.unwrap_or(0) + SPARE_TRACES;
        self.traces.drain(..self.traces.len().saturating_sub(most));
    }
}
