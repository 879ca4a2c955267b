//! Compares a list with the firm's own history, and decides what each invoice offers.
//!
//! An amount does not prove which setoffs it shows, since a payment looks like a booked setoff and a
//! raise like an unbooked one. So the stated basis is never replaced by a guess. Where the amounts speak
//! against it, or an amount has changed and no other invoice confirms it, the invoice is held back until
//! the firm answers, and the rest of the book goes ahead.

use std::collections::HashMap;
use std::fmt;

use gridlock_book::{Entry, Invoice, Side};
use gridlock_protocol::{RunId, day_of};
use serde::{Deserialize, Serialize};

use super::{Basis, History, Listed, Past, Running, key};
use crate::Error;

/// One question about an invoice, which may have several. While any is open it offers nothing, and is in no statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// As it is listed.
    pub invoice: Invoice,
    /// Likewise.
    pub basis: Basis,
    /// The run whose setoff may or may not be in the amount.
    pub run: RunId,
    /// What speaks against it.
    pub reason: Reason,
}

impl Doubt {
    /// About an invoice as it is listed.
    pub fn new(listed: &Listed, run: RunId, reason: Reason) -> Self {
        Self { invoice: listed.invoice.clone(), basis: listed.basis, run, reason }
    }
}

/// Why an amount is doubted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The setoff is said not to be booked. But the amount is just its remainder, or it was said to be before.
    LooksBooked,
    /// The setoff is said to be booked, but the amount is just what it was without it.
    LooksUnbooked,
    /// The setoff is said to be booked, but the amount is above the remainder, and no other invoice confirms it.
    Raised,
    /// The amount fits the setoff being booked as well as its not being booked, and the others do not settle it.
    Unconfirmed,
    /// The basis lies among erased statements, so it is not known which of their setoffs the amount shows.
    PartlyBooked,
    /// The number was set off in full and withdrawn, and is back with another amount that is said not to show that.
    Reused,
    /// See [`Firm::unreadable_runs`](crate::Firm::unreadable_runs).
    Unreadable,
    /// The number is back with another date of issue, as a new invoice or as a correction of the one that was set off.
    Redated,
    /// See [`Listed::may_replace`].
    MayReplace,
    /// See [`Listed::may_bill_anew`].
    MayBillAnew,
    /// Its pay day, or what erased statements set off, is known only from a book that may be a thief's. Or a book
    /// that was taken over [may lack](crate::Remembered::incomplete_on) its pay day or a credit note for it, or may have
    /// been a thief's.
    EarlierKey,
    /// The saved book holds it back, for a doubt that has gone since. The next sending offers it.
    WasInDoubt,
    /// The number is in a run that is being cleared, with another date of issue. It waits for that run, and cannot be confirmed.
    RedatedInRun,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::LooksBooked => "seems to have been booked already",
            Self::LooksUnbooked => {
                "has not been booked, unless the invoice is new or was raised by just as much"
            }
            Self::Raised => "has not been booked, unless the invoice is new or was raised",
            Self::Unconfirmed => "may or may not have been booked, for all that the amounts show",
            Self::PartlyBooked => "is a sum over several runs, and has to be booked whole",
            Self::Unreadable => {
                "is not known, since a thief's book was in that run: ask the other firm what is open"
            }
            Self::Reused => "may belong to an earlier invoice with this number",
            Self::Redated => {
                "was made under another date of issue, and counts unless this is a new debt and no correction"
            }
            Self::MayReplace => {
                "may have been made under the number of an invoice that was credited or corrected"
            }
            Self::EarlierKey => {
                "or its pay day or a credit note may be missing from a book that was taken over"
            }
            Self::RedatedInRun => "is not known yet, and would be made under another date of issue",
            Self::WasInDoubt => "was in doubt when the book was made",
            Self::MayBillAnew => {
                "may have been made under the number of an invoice that has left the accounts"
            }
        })
    }
}

/// What one listed invoice brings to a book.
pub struct Offer {
    /// With the amount that is open, or 0 if it is in doubt.
    pub entry: Entry,
    /// The last run with a setoff against its number, and the total by then.
    pub set_off: Option<(RunId, u64)>,
    /// How much of that total is not to be taken from the listed amount.
    pub shown_cents: u64,
    /// The last run whose setoffs belong to an earlier invoice with this number.
    pub reused_after: Option<RunId>,
    /// All that holds it back.
    pub doubts: Vec<Doubt>,
}

/// What the invoices that nothing but setoffs has changed say of how far the firm has booked.
/// Statements are booked whole and in order, so one invoice speaks for all that have its basis.
#[derive(Default)]
struct Evidence {
    /// The last run that left some invoice as it is now, or set it off in full if it is gone.
    booked: Option<RunId>,
    /// For each side, the first run before which some invoice was just as it is now.
    unbooked: HashMap<Side, RunId>,
}

impl Evidence {
    fn is_booked(&self, run: RunId) -> bool {
        Some(run) <= self.booked
    }

    /// On how many sides `run` looks unbooked.
    fn unbooked_sides(&self, run: RunId) -> usize {
        self.unbooked.values().filter(|&&first| first <= run).count()
    }

    fn note_unbooked(&mut self, side: Side, run: RunId) {
        let first = self.unbooked.entry(side).or_insert(run);
        *first = run.min(*first);
    }
}

impl History {
    /// [`Self::review`] for a book that is being made. It marks the list with what that holds back.
    pub fn decide(
        &self,
        list: &mut [Listed],
        running: Option<Running>,
        now: Basis,
    ) -> Result<Vec<Offer>, Error> {
        let marks = self.billed_anew(list, running.as_ref());
        list.iter_mut().zip(marks).for_each(|(listed, run)| listed.may_bill_anew = run);
        let mut offers = self.review(list, now)?;
        // Servers would take that run's setoff from it, whatever the firm says. So it is asked only afterwards.
        if let Some(Running { runs, books }) = &running {
            for (listed, offer) in
                list.iter().zip(&mut offers).filter(|it| self.is_redated_since(it.0, books))
            {
                offer.doubts.push(Doubt::new(listed, *runs.end(), Reason::RedatedInRun));
                offer.entry.amount_cents = 0;
            }
        }
        // A confirmation that came before its question must not answer it once this book has put it.
        for (listed, offer) in list.iter_mut().zip(&offers) {
            offer.doubts.iter().for_each(|doubt| listed.answers.forget(doubt.reason));
        }
        Ok(offers)
    }

    /// What each invoice of a whole list offers after the runs up to `now`.
    pub fn review(&self, list: &[Listed], now: Basis) -> Result<Vec<Offer>, Error> {
        let mut offers = list.iter().map(|listed| self.offer(listed, now)).collect::<Result<Vec<_>, _>>()?;
        let evidence = self.evidence(list, &offers, now);
        for (listed, offer) in list.iter().zip(&mut offers) {
            if offer.doubts.is_empty()
                && !listed.answers.cover_the_amount()
                && let Some(past) = self.own_past(offer)
                && let Some((run, reason)) = past.unconfirmed(listed, now, &evidence[&listed.basis])
            {
                offer.doubts.push(Doubt::new(listed, run, reason));
            }
            let others = [
                (self.last_unreadable(listed), Reason::Unreadable),
                (listed.may_replace, Reason::MayReplace),
                (self.on_an_earlier_keys_word(&key(&offer.entry), listed), Reason::EarlierKey),
                (listed.may_bill_anew, Reason::MayBillAnew),
            ];
            let others =
                others.into_iter().filter_map(|(run, reason)| Some(Doubt::new(listed, run?, reason)));
            offer.doubts.splice(..0, others);
            if !offer.doubts.is_empty() {
                offer.entry.amount_cents = 0;
            }
        }
        Ok(offers)
    }

    /// The last run whose statement cannot be read, unless the invoice is newer or the firm has answered.
    fn last_unreadable(&self, listed: &Listed) -> Option<RunId> {
        let (&run, &day) = self.unreadable.last_key_value()?;
        let is_newer = listed.invoice.issued.parse().is_ok_and(|issued| day_of(issued) > day);
        (!is_newer && listed.answers.run(Reason::Unreadable) < Some(run)).then_some(run)
    }

    /// The setoffs that an amount may or may not show: none if the invoice is new.
    fn own_past(&self, offer: &Offer) -> Option<&Past> {
        let past = self.invoices.get(&key(&offer.entry))?;
        (past.reused_after == offer.reused_after).then_some(past)
    }

    /// One invoice, judged on its own.
    fn offer(&self, listed: &Listed, now: Basis) -> Result<Offer, Error> {
        let Listed { invoice, basis, answers, .. } = listed;
        let entry = invoice.entry();
        if let Basis::AfterRun(run) = *basis
            && *basis > now
        {
            return Err(Error::NotPublished(run));
        }
        if let Some(&run) = self.lost.get(&key(&entry)).filter(|&&run| *basis < Basis::AfterRun(run)) {
            let (counterparty, number) = (invoice.counterparty.clone(), invoice.number.clone());
            return Err(Error::StatementsLost { counterparty, number, run });
        }
        let Some(past) = self.invoices.get(&key(&entry)) else {
            return Ok(Offer {
                entry,
                set_off: None,
                shown_cents: 0,
                reused_after: None,
                doubts: Vec::new(),
            });
        };
        let is_new = past.is_another_invoice(listed, now);
        let answered = self.questions.answered(&key(&entry), listed, Reason::Redated);
        // It matters which invoice it is, unless the amount shows every setoff either way.
        let is_redated = is_new
            && answered < past.last_setoff(now)
            && past.total((*basis).max(past.reused_after.into())) < past.total(now);
        let is_new = is_new && !is_redated;
        let shown_cents = past.total((*basis).max(past.reused_after.into()));
        let said = past.said_reused_after.filter(|&run| shown_cents < past.total(Basis::AfterRun(run)));
        let believed = said.filter(|_| said <= answered);
        let reused_after = if is_new { past.last_setoff(now) } else { believed.or(past.reused_after) };
        let basis = (*basis).max(reused_after.into());
        let doubt = if is_redated {
            past.last_setoff(now).map(|run| (run, Reason::Redated))
        } else if let Some(run) = said.filter(|_| !is_new && believed.is_none()) {
            Some((run, Reason::Redated))
        } else if let Some(run) = past.may_be_the_earlier(listed).filter(|&run| Some(run) > answered) {
            Some((run, Reason::Redated))
        } else if is_new || answers.cover_the_amount() {
            None
        } else {
            past.doubt(entry.amount_cents, basis, now).filter(|&(run, _)| Some(run) > believed)
        };
        let (total_cents, shown_cents) = (past.total(now), past.total(basis.min(now)));
        Ok(Offer {
            entry: Entry {
                amount_cents: entry.amount_cents.saturating_sub(total_cents - shown_cents),
                ..entry
            },
            set_off: past.last_setoff(now).map(|run| (run, total_cents)),
            shown_cents,
            reused_after,
            doubts: Vec::from_iter(doubt.map(|(run, reason)| Doubt::new(listed, run, reason))),
        })
    }

    fn evidence(&self, list: &[Listed], offers: &[Offer], now: Basis) -> HashMap<Basis, Evidence> {
        let mut gone: HashMap<_, _> = self.invoices.iter().collect();
        for offer in offers {
            gone.remove(&key(&offer.entry));
        }
        let booked = gone.values().filter_map(|past| past.left_by(0)).max();
        let mut evidence = HashMap::new();
        for (Listed { invoice, basis, answers, .. }, offer, past) in
            list.iter().zip(offers).filter_map(|(listed, offer)| Some((listed, offer, self.own_past(offer)?)))
        {
            let of_basis =
                evidence.entry(*basis).or_insert_with(|| Evidence { booked, ..Evidence::default() });
            let left_by = past.left_by(invoice.amount_cents);
            // A confirmed amount no longer speaks against its basis. It still speaks for it, so an answer raises no new doubt.
            let is_confirmed = answers.cover_the_amount();
            let first_unbooked = if is_confirmed { RunId::after(basis.last_run()) } else { RunId(0) };
            let booked = if is_confirmed { left_by.min(basis.last_run()) } else { left_by };
            of_basis.booked = of_basis.booked.max(booked);
            let shown = Basis::from(left_by.or(past.reused_after));
            if invoice.amount_cents > 0
                && past.remainder(past.total(shown)) == Some(invoice.amount_cents)
                && let Some(run) = past.next_setoff(shown, now)
            {
                of_basis.note_unbooked(invoice.side, run.max(first_unbooked));
            }
            let doubt = match &offer.doubts[..] {
                [] if is_confirmed => {
                    past.doubt(invoice.amount_cents, (*basis).max(past.reused_after.into()), now)
                }
                doubts => doubts.first().map(|doubt| (doubt.run, doubt.reason)),
            };
            if let Some((run, Reason::LooksUnbooked)) = doubt {
                of_basis.note_unbooked(invoice.side, run.max(first_unbooked));
            }
        }
        evidence
    }
}

impl Past {
    /// What the amount would be with this total booked, if nothing else had happened since it was listed.
    fn remainder(&self, total_cents: u64) -> Option<u64> {
        Some(self.gross_cents.last()?.saturating_sub(total_cents))
    }

    /// The first run whose setoff left just `cents` of this invoice.
    fn left_by(&self, cents: u64) -> Option<RunId> {
        let own = self.totals.iter().filter(|total| Some(total.run) > self.reused_after);
        own.filter(|total| self.remainder(total.cents) == Some(cents)).map(|total| total.run).min()
    }

    /// The first run after `basis` and up to `now` in which the total rose.
    fn next_setoff(&self, basis: Basis, now: Basis) -> Option<RunId> {
        let later = self.total(basis) + 1..=self.total(now);
        self.totals.iter().filter(|total| later.contains(&total.cents)).map(|total| total.run).min()
    }

    /// Whether `cents` is an amount that it had before it showed as much as `shown_cents`.
    fn is_stale(&self, cents: u64, shown_cents: u64) -> bool {
        let lesser = self.total(self.reused_after.into())..shown_cents;
        let mut totals = self.totals.iter().map(|total| total.cents).chain([0]);
        totals.any(|total| lesser.contains(&total) && self.explains(cents, total))
    }

    /// The run of which the amounts do not confirm what is said.
    ///
    /// A basis makes two claims: that the last setoff up to it is booked, and that the next one is not.
    /// If either is wrong, so is the open amount.
    fn unconfirmed(&self, listed: &Listed, now: Basis, evidence: &Evidence) -> Option<(RunId, Reason)> {
        let (cents, basis) = (listed.invoice.amount_cents, listed.basis.max(self.reused_after.into()));
        let shown_cents = self.total(basis);
        let expected_cents = self.remainder(shown_cents).filter(|_| cents > 0)?;
        let is_changed = cents != expected_cents;
        let was_said = |run| Some(Basis::AfterRun(run)) <= self.basis;
        if let Some(run) = self.last_setoff(basis).filter(|&run| is_changed && Some(run) > self.reused_after)
        {
            let is_supported =
                evidence.is_booked(run) || (was_said(run) && !self.is_stale(cents, shown_cents));
            if !is_supported || evidence.unbooked_sides(run) > 0 {
                return Some((
                    run,
                    if cents > expected_cents { Reason::Raised } else { Reason::Unconfirmed },
                ));
            }
        }
        // A document as it was issued shows no setoff, whatever else has been booked.
        let is_as_issued = !listed.is_from_ledger && listed.basis == Basis::AsIssued && !is_changed;
        let run = self.next_setoff(basis, now).filter(|_| !is_as_issued)?;
        // One unchanged amount may have been raised by just its setoff, but hardly one on each side.
        let sides_needed = if evidence.is_booked(run) || was_said(run) { Side::BOTH.len() } else { 1 };
        (evidence.unbooked_sides(run) < sides_needed).then_some((run, Reason::Unconfirmed))
    }

    /// Whether some amount with which it was listed comes to `cents` with this total booked.
    fn explains(&self, cents: u64, total_cents: u64) -> bool {
        self.gross_cents.contains(&cents.saturating_add(total_cents))
    }

    /// Another date of issue makes another invoice, unless it goes on from this one's booked remainder. While a setoff
    /// is not booked, the firm is asked.
    fn is_another_invoice(&self, Listed { invoice, basis, .. }: &Listed, now: Basis) -> bool {
        let (cents, total_cents) = (invoice.amount_cents, self.total(now));
        let remainder_cents = self.remainder(total_cents).unwrap_or(0);
        let has_ended =
            self.is_withdrawn || (remainder_cents == 0 && !self.explains(cents, self.total(*basis)));
        let is_above_booked = self.total(*basis) == total_cents && cents > remainder_cents;
        let is_unbooked = self.total((*basis).max(self.reused_after.into())) < total_cents;
        let are_dated = !self.issued.is_empty() && !invoice.issued.is_empty();
        are_dated && self.issued != invoice.issued && (has_ended || is_above_booked || is_unbooked)
    }

    /// The last setoff of an earlier invoice with this number, if the amount does not show it and nobody has said that
    /// this date is a new debt's. A number changes hands unasked while the amount shows every setoff either way.
    fn may_be_the_earlier(&self, Listed { invoice, basis, .. }: &Listed) -> Option<RunId> {
        let is_new = self.new_with.as_ref() == Some(&invoice.issued);
        self.last_setoff(self.reused_after.into()).filter(|&run| !is_new && *basis < Basis::AfterRun(run))
    }

    /// What speaks against `cents` showing the setoffs up to `basis`, and which run it concerns.
    fn doubt(&self, cents: u64, basis: Basis, now: Basis) -> Option<(RunId, Reason)> {
        let (shown_cents, total_cents) = (self.total(basis), self.total(now));
        let expected_cents = self.remainder(shown_cents)?;
        if cents == expected_cents || cents == 0 {
            return None;
        }
        if cents > expected_cents && self.is_stale(cents, shown_cents) {
            return Some((self.last_setoff(basis)?, Reason::LooksUnbooked));
        }

        let later =
            || self.totals.iter().filter(|total| (shown_cents + 1..=total_cents).contains(&total.cents));
        let is_explained = self.explains(cents, shown_cents);
        let was_said = |run| !is_explained && Some(Basis::AfterRun(run)) <= self.basis;
        let booked =
            later().filter(|total| self.remainder(total.cents) == Some(cents) || was_said(total.run));
        if let Some(run) = booked.map(|total| total.run).max() {
            return Some((run, Reason::LooksBooked));
        }
        let is_straddled = |first_run| Basis::AfterRun(first_run) <= basis;
        if let Some(total) =
            later().find(|total| total.erased.as_ref().is_some_and(|it| is_straddled(it.first_run)))
        {
            return Some((total.run, Reason::PartlyBooked));
        }
        let has_ended = self.is_withdrawn && self.remainder(total_cents) == Some(0);
        let run = self.last_setoff(now)?;
        (has_ended && !is_explained && shown_cents < total_cents).then_some((run, Reason::Reused))
    }
}
