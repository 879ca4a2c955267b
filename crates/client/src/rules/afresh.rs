//! What is taken from a sheet that is not believed: all that can only keep an invoice out.

use gridlock_book::{Day, MAX_AMOUNT_CENTS, Padding};
use gridlock_protocol::RunId;

use super::{Closed, Doubt, EInvoice, Moment, OFFER_DAYS, Peak, Sheet, TakenCredit, lists::by_account};
use crate::Choices;

/// So a thief cannot use up the numbers of payment runs.
const MOST_RUNS_BELIEVED: u32 = 1_000_000;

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
    sheet.record.others_lost_through = sheet.marks_lost_on;
    let mut room = Peak::default();
    for other in at_hand {
        sheet.restrict_by(&other, noticed.day);
        room = other.peaks.into_iter().fold(room, Peak::max);
    }
    sheet.peaks = vec![room];
    sheet
}

impl Sheet {
    /// For a sheet that is believed, and whose successors may be lost. All that it has waits for a person's word.
    pub(crate) fn doubt_all(&mut self, today: Day) {
        self.marks_lost_on = self.marks_lost_on.max(Some(today));
        self.record.others_lost_through = Some(today);
        // A lost book may have made payment runs, whose numbers no other file should get.
        self.payment_runs_made = (self.payment_runs_made / 100 + 1).saturating_mul(100);
        self.rows.values_mut().filter(|row| row.is_in_files()).for_each(|row| row.lacks_marks = true);
    }

    /// Takes from a sheet that is not believed all that can only keep an invoice out. A pay day or a payment
    /// becomes a withdrawal, and a person can undo it all: a payment only by its number.
    pub(crate) fn restrict_by(&mut self, other: &Self, today: Day) {
        self.choices = self.choices.at_least_as_strict_as(other.choices);
        self.due_within_days = self.due_within_days.into_iter().chain(other.due_within_days).min();
        self.padding = hiding_more(self.padding, other.padding);
        let is_recent = |day: Day| today.0 <= day.0.saturating_add(OFFER_DAYS);
        for (&key, theirs) in &other.rows {
            let ours = self.rows.get(&key).and_then(|row| row.pay_day);
            let has_a_pay_day =
                theirs.pay_day.is_some_and(|day| is_recent(day) && ours.is_none_or(|ours| ours > day));
            if has_a_pay_day || theirs.is_withdrawn || theirs.paid.is_some() {
                let row = self.row(key);
                row.is_withdrawn = true;
                row.seen = today;
                if theirs.paid.is_some() || theirs.doubts.contains(&Doubt::WentThroughPay) {
                    row.doubt(Doubt::WentThroughPay);
                }
            }
            let closed = theirs.closed.map(|it| match it {
                Closed::Credited { .. } => Closed::Credited { is_whole: false },
                other => other,
            });
            if closed.is_some() && (is_recent(theirs.seen) || theirs.pay_day.is_some_and(is_recent)) {
                let row = self.row(key);
                row.out_after =
                    if row.closed.is_some() { row.out_after.min(theirs.out_after) } else { theirs.out_after };
                row.closed = row.closed.or(closed);
                row.seen = today;
                // Its setoffs are counted anew, from the statements.
                let uncounted = |it| EInvoice { set_off_cents: 0, basis: RunId(0), is_in_files: false, ..it };
                row.einvoice = row.einvoice.or(theirs.einvoice.map(uncounted));
            } else if matches!(closed, Some(Closed::Credited { .. })) {
                self.barred.add(key);
            }
        }
        self.forget_einvoices_like(other, is_recent);
        self.marks_lost_on = self.marks_lost_on.max(other.marks_lost_on.min(Some(today)));
        self.barred.add_all(&other.barred);
        for (&key, row) in &mut self.rows {
            row.is_withdrawn |= self.barred.remove(key);
        }
        self.payment_runs_made = self.payment_runs_made.max(other.payment_runs_made.min(MOST_RUNS_BELIEVED));
        self.record.restrict_by(&other.record, today);
        self.taken_credits.extend(other.taken_credits.iter().map(|&it| TakenCredit {
            run: 0,
            day: it.day.min(today),
            ..it
        }));
        self.taken_credits.sort_by_key(|it| (it.day, it.key, it.rest_cents));
        self.taken_credits.dedup();
        self.quoted.add_all(&other.quoted, today);
        for (&(scope, _), stop) in &other.stops {
            self.add_stop(scope, stop.as_of(today));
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

    /// For a fresh start beside a sheet of the firm's own that may be out of date. What that has paid stays paid.
    pub(crate) fn keep_payments_of(&mut self, own: &Self) {
        for (&key, theirs) in own.rows.iter().filter(|(_, row)| row.paid.is_some()) {
            let row = self.row(key);
            row.paid = theirs.paid;
            row.is_withdrawn = theirs.is_withdrawn;
            row.doubts.retain(|it| *it != Doubt::WentThroughPay || theirs.doubts.contains(it));
        }
        self.payment_runs.clone_from(&own.payment_runs);
        self.payment_runs_made = self.payment_runs_made.max(own.payment_runs_made);
        self.taken_credits.clone_from(&own.taken_credits);
        self.record.merge(own.record.entries.clone());
    }

    /// Takes what the last files of such a sheet showed, so that the next are compared with those. Their invoices are
    /// then like those of a side that is away.
    pub fn remember_amounts_of(&mut self, other: &Self, today: Day) {
        let credits = by_account(&other.credits);
        for (&key, theirs) in &other.rows {
            let lowest = theirs.lowest_cents.into_iter().chain(theirs.exported.map(|it| it.cents)).min();
            let is_open = theirs.closed.is_none() && theirs.einvoice.is_some_and(|it| it.is_in_files);
            if lowest.is_none() && !is_open {
                continue;
            }
            let row = self.row(key);
            row.lowest_cents = row.lowest_cents.into_iter().chain(lowest).min();
            theirs.doubts.iter().for_each(|&doubt| row.doubt(doubt));
            credits.get(&key.account()).into_iter().for_each(|&cents| row.doubt(Doubt::CreditAway { cents }));
            if is_open {
                // Its amount is not believed, unless that is below its file's.
                let is_lowered =
                    |cents: &u64| theirs.invoice.as_ref().is_some_and(|it| *cents < it.amount_cents);
                let cents = theirs.einvoice.map(|it| it.cents).filter(is_lowered).unwrap_or(MAX_AMOUNT_CENTS);
                let ours =
                    row.einvoice.get_or_insert(EInvoice { cents, is_in_files: true, ..EInvoice::default() });
                ours.cents = ours.cents.min(cents);
            }
            row.seen = today;
        }
        self.contents.extend(other.contents.iter().filter(|it| it.1 <= today));
        self.add_traces(other.traces.clone());
    }
}

pub(super) fn hiding_more(one: Padding, other: Padding) -> Padding {
    Padding {
        min_slots_a_side: one.min_slots_a_side.max(other.min_slots_a_side),
        hide_partners: one.hide_partners || other.hide_partners,
    }
}

impl Choices {
    /// With the limits of `other` where those end an invoice's part sooner, or tell partners less.
    pub(super) fn at_least_as_strict_as(self, other: Self) -> Self {
        Self {
            stands_days: self.stands_days.into_iter().chain(other.stands_days).min(),
            days_before_paying: self.days_before_paying.max(other.days_before_paying),
            tells_partners: self.tells_partners && other.tells_partners,
        }
    }
}
