//! Why an invoice waits. Each doubt only stops an offer: none explains an amount, and a confirmation ends them all.

use std::mem::discriminant;

use gridlock_book::Day;
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{Facts, Key, Row};

/// The facts behind a wait, the weightiest first. Their amounts are only for display.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Doubt {
    /// It went through `pay` before any file had it, or may have. Only a word on its own number ends that.
    WentThroughPay,
    /// This payment run has paid a part of it, and its list has fallen to the rest.
    RestOfARun(u32),
    /// A credit note or a correction did not fit.
    Note {
        /// Its date.
        day: Day,
        /// Its amount, if that is known.
        cents: Option<u64>,
    },
    /// This run set off an e-invoice with that firm which had been paid or credited by then.
    LateSetoff(RunId),
    /// Later files, which were not taken, lack it or show less.
    LowerSince,
    /// Its e-invoice does not add up, so its amount is only the most that may be open.
    Unexplained,
    /// A payment did not fit.
    Payment {
        /// Its date.
        day: Day,
        /// Its amount, if that is known.
        cents: Option<u64>,
        /// It, or an earlier one, is with this firm and names none of its invoices. So it may be a part of any.
        is_on_account: bool,
    },
    /// A file that came on this day was not understood.
    Unread(Day),
    /// The list has a row that is not understood.
    UnclearRow,
    /// The list shows more than the least that it once did.
    Risen {
        /// That least.
        from_cents: u64,
    },
    /// The list does not stand at what a run left.
    NotItsRemainder {
        /// That run.
        run: RunId,
        /// What it left.
        left_cents: u64,
    },
    /// One of those two holds for another invoice of its account.
    Beside,
    /// A payment or a note has named it, and a later list shows no less.
    StillListed,
    /// A credit of its account has gone without being allocated.
    CreditGone,
    /// The list of its side has gone, with credits in its account. Its return ends that, or shows that one is lost.
    CreditAway {
        /// Their sum, with which that list is compared.
        cents: u64,
    },
    /// Its list may be older than its time says.
    OldList,
    /// Its list has gone, and its e-invoice has come instead.
    LeftTheList,
    /// A bank entry has just the amount that this run set off on it.
    PaidLikeItsSetoff(RunId),
    /// It may bill an earlier invoice of the same amount again.
    BilledAnew,
    /// A paid or withdrawn invoice has its number, under another firm's id.
    AnotherId,
    /// This computer lacks a part of the [record](super::Record) that may have it as paid.
    NoRecord,
    /// An earlier release had a question about it.
    Inherited,
    /// A program first found its e-invoice well after that was due.
    CameOverdue,
    /// Its ledger has ordered its payment, whose file may go to the bank at any time.
    Ordered,
}

impl Doubt {
    /// Whether the amount itself is in doubt, as of a debt that is billed anew without its setoffs. Then
    /// a person must say what is open.
    pub fn needs_open(self) -> bool {
        self.is_of_pay()
            || matches!(self, Self::Note { .. } | Self::LateSetoff(_) | Self::LowerSince | Self::Unexplained)
    }

    /// What stands for this one and `other`. A row and a stop have room for one of a kind, and must forget no reason to wait.
    pub(super) fn with(self, other: Self) -> Self {
        let is_on_account =
            [self, other].iter().any(|it| matches!(it, Self::Payment { is_on_account: true, .. }));
        match (self, other) {
            (Self::Payment { day, .. }, Self::Payment { day: later, .. }) if day < later => other.with(self),
            (Self::Payment { day, cents, .. }, _) => Self::Payment { day, cents, is_on_account },
            _ => self,
        }
    }

    /// Only a word on its own number ends those.
    pub(super) fn is_of_pay(self) -> bool {
        matches!(self, Self::WentThroughPay | Self::RestOfARun(_))
    }

    /// Whether it comes from outside its list, so that a later list ends it.
    pub(super) fn is_of_evidence(self) -> bool {
        (self.needs_open() && !self.is_of_pay()) || matches!(self, Self::Payment { .. } | Self::Unread(_))
    }

    /// To say that a list is up to date says nothing of what is not understood, or lies beside it.
    pub(super) fn ends_by_a_list_as_stated(self) -> bool {
        !self.is_of_evidence()
            && !self.is_of_pay()
            && !matches!(self, Self::UnclearRow | Self::Ordered | Self::NoRecord)
    }
}

impl Row {
    pub(crate) fn doubt(&mut self, doubt: Doubt) {
        let earlier = self.doubts.extract_if(.., |other| discriminant(other) == discriminant(&doubt)).next();
        self.doubts.insert(earlier.map_or(doubt, |it| doubt.with(it)));
    }

    /// A person's word ends these doubts.
    pub(super) fn answer(&mut self, ends: impl Fn(Doubt) -> bool) {
        self.is_no_namesake |= self.doubts.contains(&Doubt::AnotherId);
        self.doubts.retain(|&doubt| !ends(doubt));
    }

    /// Why its amount in the list does not add up: no number rises or returns, and one with a new setoff stands at just
    /// its remainder.
    pub(super) fn fails_to_add_up(&self, key: &Key, facts: &Facts) -> Option<Doubt> {
        let exported = self.exported.filter(|it| it.cents > 0)?;
        if let Some(from_cents) = self.lowest_cents.filter(|_| self.has_risen()) {
            return Some(Doubt::Risen { from_cents });
        }
        let last = facts.setoffs_after(self.agreed_through, key).last()?;
        let unbooked = facts.cents_after(exported.basis, key);
        let adds_up = unbooked > 0 && exported.cents == last.left_cents.saturating_add(unbooked);
        (!adds_up).then_some(Doubt::NotItsRemainder { run: last.run, left_cents: last.left_cents })
    }

    /// The most that a person can confirm: no more than its file has, nor than its setoffs leave.
    pub(super) fn most_open_cents(&self, key: &Key, facts: &Facts) -> u64 {
        let stated = self.invoice.as_ref().map_or(0, |it| it.amount_cents);
        let left = match self.lone_einvoice() {
            Some(einvoice) => Some(stated.saturating_sub(einvoice.all_set_off_cents(key, facts))),
            None => facts.last_setoff(self.exported.map(|it| it.basis), key).map(|it| it.left_cents),
        };
        left.map_or(stated, |left| left.min(stated))
    }
}
