//! When marks and stops end. Forgetting never raises an offer.
//!
//! A mark is *spent* when files still lack its invoice after any that had it has ceased to count. A withdrawn, paid or
//! credited number is [barred](super::Barred) from then on, and any other leaves a trace, and an e-invoice its date.

use std::collections::HashSet;

use gridlock_book::Day;

use super::{Closed, DOUBT_DAYS, OFFER_DAYS, Sheet, Trace};

/// A sheet keeps the latest traces: so many for each slot that it has needed, and [`SPARE_TRACES`] more.
const TRACES_A_SLOT: usize = 2;
const SPARE_TRACES: usize = 64;

impl Sheet {
    /// Call it after whole files.
    pub(super) fn forget_what_is_spent(&mut self, today: Day) {
        let mut traces = Vec::new();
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
                self.barred.add(*key);
            } else if leaves_a_trace {
                traces.push(Trace::of(key));
                self.einvoices_forgotten_through =
                    self.einvoices_forgotten_through.max(row.einvoice.and(Some(row.seen)));
            }
            false
        });
        self.add_traces(traces);
        // An e-invoice may come as long after its issue again.
        self.stops.retain(|_, it| !it.is_answered || today.0 <= it.day.0.saturating_add(2 * DOUBT_DAYS));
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
