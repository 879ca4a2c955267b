//! When marks and stops end. Forgetting never raises an offer.
//!
//! A mark is *spent* when files still lack its invoice after any that had it has ceased to count. A paid number is in the
//! [record](super::Record), a withdrawn or credited one is [barred](super::Barred), and any other leaves a trace, and an e-invoice its date.

use std::collections::HashSet;

use gridlock_book::{Day, Invoice, Side};

use super::{Closed, DOUBT_DAYS, Files, Key, OFFER_DAYS, Row, Sheet, Trace, parse_day};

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
        barred.iter().for_each(|(key, row)| self.bar(*key, row, today));
        self.add_traces(traces);
        // An e-invoice may come as long after its issue again.
        self.stops.retain(|_, it| !it.is_answered || today.0 <= it.day.0.saturating_add(2 * DOUBT_DAYS));
    }

    /// For a row that is given up. A paid bill that no file has had, or that has not left them, may be issued any day.
    pub(super) fn bar(&mut self, key: Key, row: &Row, today: Day) {
        if row.paid.is_none() || !self.record.has_paid(key) {
            return self.barred.add(key);
        }
        let has_left = row.dated.is_some() && !row.is_in_files() && row.lowest_cents.is_none();
        let issued_by = if has_left { row.seen } else { today };
        self.record.barred_through = self.record.barred_through.max(Some(issued_by));
    }

    /// Whether it is barred in any way.
    pub(super) fn bars(&self, key: Key) -> bool {
        self.barred.has(key) || (self.record.has_paid(key) && !self.rows.contains_key(&key))
    }

    /// The bills that first come with these files, and that a run may have paid to a firm which was no member then.
    pub(super) fn may_be_paid_by_other_transfers(&self, files: &Files) -> Vec<Key> {
        let may_be_paid = self.record.may_have_paid();
        let bills = files.invoices().filter(|it| it.side == Side::Payable);
        let paid =
            bills.map(|it| (Key::of(it), it)).filter(|(key, it)| may_be_paid(key, it.amount_cents, &it.name));
        paid.map(|it| it.0).filter(|key| self.is_new(key)).collect()
    }

    fn is_new(&self, key: &Key) -> bool {
        self.rows.get(key).is_none_or(|row| row.dated.is_none() && !row.is_in_files())
    }

    /// The bills that first come with these files, and may be in the part of the record that this computer lacks.
    pub(super) fn may_be_paid_elsewhere(&self, files: &Files) -> Vec<Key> {
        let Some(through) = self.record.lacks_bills_through() else { return Vec::new() };
        let is_later =
            |it: &Invoice| parse_day(&it.issued).is_some_and(|day| through < day && day <= files.given.day);
        let bills = files.invoices().filter(|it| it.side == Side::Payable && !is_later(it));
        bills.map(Key::of).filter(|key| self.is_new(key)).collect()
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
