//! Compares a list with the firm's own history, and decides what each invoice offers.
//!
//! An amount does not prove which setoffs it shows, since a payment looks like a booked setoff and a
//! raise like an unbooked one. So the stated basis is never replaced by a guess. Where the amounts speak
//! against it, the invoice is held back until the firm answers, and the rest of the book goes ahead.

use std::collections::{HashMap, HashSet};
use std::fmt;

use gridlock_book::{Entry, Invoice, Side};
use gridlock_charter::RunId;
use serde::Serialize;

use super::{Basis, History, Listed, Past, key};
use crate::Error;

/// An invoice whose amount does not fit what it is said to show. It offers nothing, and is in no statement.
#[derive(Clone, Debug)]
pub struct Doubt {
    /// As it is listed.
    pub invoice: Invoice,
    /// The run whose setoff may or may not be in the amount.
    pub run: RunId,
    /// What speaks against it.
    pub reason: Reason,
}

/// Why an amount is doubted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The setoff is said not to be booked. But the amount is just its remainder, or it was said to be before.
    LooksBooked,
    /// The setoff is said to be booked, but the amount is just what it was without it.
    LooksUnbooked,
    /// The setoff is said to be booked, but the amount is above the remainder, and so are others of that run.
    Raised,
    /// The basis lies among erased statements, so it is not known which of their setoffs the amount shows.
    PartlyBooked,
    /// The number was set off in full and withdrawn, and is back with another amount that is said not to show that.
    Reused,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::LooksBooked => "seems to have been booked already",
            Self::LooksUnbooked => {
                "has not been booked, unless the invoice is new or was raised by just as much"
            }
            Self::Raised => "has not been booked, unless the invoice is new or was raised",
            Self::PartlyBooked => "is a sum over several runs, and has to be booked whole",
            Self::Reused => "may belong to an earlier invoice with this number",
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
    /// Why it is held back.
    pub doubt: Option<Doubt>,
}

/// What the amounts say of whether one run's statement was booked.
#[derive(Default)]
struct Evidence {
    /// Some invoice is at its remainder, or was set off in full and is gone.
    is_booked: bool,
    /// Some invoice is just as it was before the run.
    is_unbooked: bool,
    /// The sides with an invoice above its remainder. An unbooked statement leaves both too high.
    raised: HashSet<Side>,
}

impl History {
    /// What each invoice of a whole list offers after the runs up to `now`.
    pub fn review(&self, list: &[Listed], now: Basis) -> Result<Vec<Offer>, Error> {
        let mut offers = list.iter().map(|listed| self.offer(listed, now)).collect::<Result<Vec<_>, _>>()?;
        let evidence = self.evidence(list, &offers);
        for offer in &mut offers {
            // One invoice above its remainder is a fee, a payment that bounced or a number used again.
            offer.doubt.take_if(|doubt| {
                doubt.reason == Reason::Raised && {
                    let Evidence { is_booked, is_unbooked, raised } = &evidence[&doubt.run];
                    !is_unbooked && (*is_booked || raised.len() < Side::BOTH.len())
                }
            });
            if offer.doubt.is_some() {
                offer.entry.amount_cents = 0;
            }
        }
        Ok(offers)
    }

    /// One invoice, judged on its own.
    fn offer(&self, listed: &Listed, now: Basis) -> Result<Offer, Error> {
        let Listed { invoice, basis, is_confirmed } = listed;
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
            return Ok(Offer { entry, set_off: None, shown_cents: 0, reused_after: None, doubt: None });
        };
        let is_new = past.is_another_invoice(listed, now);
        let reused_after = if is_new { past.last_setoff(now) } else { past.reused_after };
        let basis = (*basis).max(reused_after.into());
        let doubt = if is_new || *is_confirmed { None } else { past.doubt(entry.amount_cents, basis, now) };
        let (total_cents, shown_cents) = (past.total(now), past.total(basis.min(now)));
        Ok(Offer {
            entry: Entry {
                amount_cents: entry.amount_cents.saturating_sub(total_cents - shown_cents),
                ..entry
            },
            set_off: past.last_setoff(now).map(|run| (run, total_cents)),
            shown_cents,
            reused_after,
            doubt: doubt.map(|(run, reason)| Doubt { invoice: invoice.clone(), run, reason }),
        })
    }

    fn evidence(&self, list: &[Listed], offers: &[Offer]) -> HashMap<RunId, Evidence> {
        let mut evidence = HashMap::<RunId, Evidence>::new();
        for Doubt { invoice, run, reason } in offers.iter().filter_map(|offer| offer.doubt.as_ref()) {
            let of_run = evidence.entry(*run).or_default();
            of_run.is_unbooked |= *reason == Reason::LooksUnbooked;
            of_run.raised.extend((*reason == Reason::Raised).then_some(invoice.side));
        }
        if evidence.is_empty() {
            return evidence;
        }
        let listed: HashMap<_, _> = offers.iter().map(|offer| key(&offer.entry)).zip(list).collect();
        for (key, past) in &self.invoices {
            let cents = listed.get(key).map_or(0, |listed| listed.invoice.amount_cents);
            for total in past.totals.iter().filter(|total| past.remainder(total.cents) == Some(cents)) {
                evidence.entry(total.run).and_modify(|of_run| of_run.is_booked = true);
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

    /// Whether some amount with which it was listed comes to `cents` with this total booked.
    fn explains(&self, cents: u64, total_cents: u64) -> bool {
        self.gross_cents.contains(&cents.saturating_add(total_cents))
    }

    /// Another date of issue makes another invoice, unless it may be this one with its date corrected.
    fn is_another_invoice(&self, Listed { invoice, basis, .. }: &Listed, now: Basis) -> bool {
        let (cents, total_cents) = (invoice.amount_cents, self.total(now));
        let remainder_cents = self.remainder(total_cents).unwrap_or(0);
        let has_ended =
            self.is_withdrawn || (remainder_cents == 0 && !self.explains(cents, self.total(*basis)));
        let is_above_booked = self.total(*basis) == total_cents && cents > remainder_cents;
        let are_dated = !self.issued.is_empty() && !invoice.issued.is_empty();
        are_dated && self.issued != invoice.issued && (has_ended || is_above_booked)
    }

    /// What speaks against `cents` showing the setoffs up to `basis`, and which run it concerns.
    fn doubt(&self, cents: u64, basis: Basis, now: Basis) -> Option<(RunId, Reason)> {
        let (shown_cents, total_cents) = (self.total(basis), self.total(now));
        let expected_cents = self.remainder(shown_cents)?;
        if cents == expected_cents || cents == 0 {
            return None;
        }
        let of_earlier_invoices = self.total(self.reused_after.into());
        if cents > expected_cents && shown_cents > of_earlier_invoices {
            let run = self.last_setoff(basis)?;
            let totals = self.totals.iter().map(|total| total.cents).chain([0]);
            let mut lesser = totals.filter(|total| (of_earlier_invoices..shown_cents).contains(total));
            if lesser.any(|total| self.explains(cents, total)) {
                return Some((run, Reason::LooksUnbooked));
            }
            if Some(cents) < self.remainder(of_earlier_invoices) {
                return Some((run, Reason::Raised));
            }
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
