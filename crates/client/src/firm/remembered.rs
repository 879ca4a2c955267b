//! What a firm knows of invoices that are not on its list. Each book's backup carries it, so that it outlasts the
//! directory.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::{Day, FirmTag, Invoice, Side};
use gridlock_protocol::BookId;
use serde::{Deserialize, Serialize};

use super::{BookRef, Firm, Scope};
use crate::{Error, Listed, backup::OpenBook, choices::keeps_pay_day_of};

/// The pay days of invoices that have left the list, each with the date of issue for which it was given.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Scope, (String, Day))>", into = "Vec<(Scope, (String, Day))>")]
pub struct PayDays(BTreeMap<Scope, (String, Day)>);

impl From<Vec<(Scope, (String, Day))>> for PayDays {
    fn from(all: Vec<(Scope, (String, Day))>) -> Self {
        Self(all.into_iter().collect())
    }
}

impl From<PayDays> for Vec<(Scope, (String, Day))> {
    fn from(all: PayDays) -> Self {
        all.0.into_iter().collect()
    }
}

fn scope(invoice: &Invoice) -> Scope {
    let entry = invoice.entry();
    (entry.side, entry.counterparty, Some(entry.reference.0))
}

impl PayDays {
    /// The one that [holds](crate::keeps_pay_day) for this invoice.
    pub fn of(&self, invoice: &Invoice) -> Option<Day> {
        let (issued, day) = self.0.get(&scope(invoice))?;
        keeps_pay_day_of(issued, *day, invoice).then_some(*day)
    }

    /// With `None` it forgets the one that holds. One that does not is kept, since the invoice may be misdated.
    pub fn set(&mut self, invoice: &Invoice, pay_day: Option<Day>) {
        if let Some(day) = pay_day {
            self.0.insert(scope(invoice), (invoice.issued.clone(), day));
        } else if self.of(invoice).is_some() {
            self.0.remove(&scope(invoice));
        }
    }

    /// Forgets the earlier ones.
    pub fn keep_from(&mut self, first: Day) {
        self.0.retain(|_, (_, day)| *day >= first);
    }
}

/// A day for some firms and sides.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Side, FirmTag, Day)>", into = "Vec<(Side, FirmTag, Day)>")]
pub struct PartnerDays(BTreeMap<(Side, FirmTag), Day>);

impl From<Vec<(Side, FirmTag, Day)>> for PartnerDays {
    fn from(all: Vec<(Side, FirmTag, Day)>) -> Self {
        Self(all.into_iter().map(|(side, firm, day)| ((side, firm), day)).collect())
    }
}

impl From<PartnerDays> for Vec<(Side, FirmTag, Day)> {
    fn from(all: PartnerDays) -> Self {
        all.0.into_iter().map(|((side, firm), day)| (side, firm, day)).collect()
    }
}

impl PartnerDays {
    /// That of this firm and side.
    pub fn of(&self, side: Side, firm: FirmTag) -> Option<Day> {
        self.0.get(&(side, firm)).copied()
    }

    /// The later day holds.
    pub fn raise(&mut self, side: Side, firm: FirmTag, day: Day) {
        let kept = self.0.entry((side, firm)).or_insert(day);
        *kept = day.max(*kept);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// What matters if an invoice comes back on the list. The caller keeps the first three up to date, and applies them.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    /// Of those that may only have been hidden.
    pub pay_days: PayDays,
    /// The numbers that credit notes and corrections have taken back, or a whole firm's if it is not known which.
    pub taken_back: BTreeSet<Scope>,
    /// What a person has withdrawn, or a whole firm if the numbers had no room in a book.
    pub withdrawn: BTreeSet<Scope>,
    /// Present if a book was taken over on this day that may lack some of those. An invoice that may be as old is
    /// held back when it comes on the list, until it is confirmed.
    pub incomplete_on: Option<Day>,
    /// The same for single firms, whose numbers that were taken back had no room in such a book.
    pub incomplete_with: PartnerDays,
}

impl Firm {
    /// What was last set here, and what books from elsewhere have added since.
    pub fn remembered(&self) -> Result<Remembered, Error> {
        self.remembered_before(self.newer_book()?.and_then(|newer| newer.id))
    }

    pub(super) fn incomplete(&self) -> Result<(Option<Day>, PartnerDays), Error> {
        // A list that cannot be read does not keep the statements from being read.
        match self.newer_book().ok().flatten() {
            Some(newer) => self.remembered_before(newer.id).map(|it| (it.incomplete_on, it.incomplete_with)),
            None => Ok((self.directory.incomplete_on()?, self.directory.incomplete_with()?)),
        }
    }

    /// Sets the [`Remembered::pay_days`] that the next books carry.
    pub fn remember_pay_days(&self, pay_days: &PayDays) -> Result<(), Error> {
        self.directory.write_pay_days(pay_days)
    }

    /// Sets the [`Remembered::taken_back`] that the next books carry.
    pub fn remember_taken_back(&self, taken_back: &BTreeSet<Scope>) -> Result<(), Error> {
        self.directory.write_taken_back(taken_back)
    }

    /// Sets the [`Remembered::withdrawn`] that the next books carry.
    pub fn remember_withdrawn(&self, withdrawn: &BTreeSet<Scope>) -> Result<(), Error> {
        self.directory.write_withdrawn(withdrawn)
    }

    /// On taking over a newer book. One that the servers no longer keep may have had any pay day or credited number.
    pub(super) fn take_over_remembered(&self, newer: BookRef, remembered: &Remembered) -> Result<(), Error> {
        let is_gone = newer.id.is_none();
        self.directory.write_incomplete_on(remembered.incomplete_on.max(is_gone.then(|| self.today())))?;
        if is_gone {
            self.directory.write_gone(newer.sequence)?;
        }
        self.directory.write_incomplete_with(&remembered.incomplete_with)?;
        self.remember_pay_days(&remembered.pay_days)?;
        self.remember_withdrawn(&remembered.withdrawn)?;
        self.remember_taken_back(&remembered.taken_back)
    }

    /// For a list that is to replace this book.
    pub(super) fn remembered_before(&self, newer: Option<BookId>) -> Result<Remembered, Error> {
        newer.map_or_else(|| self.directory.remembered(), |id| self.remembered_with(id))
    }

    /// A book under an earlier key may be a thief's, so nothing is taken from it but that the firm must be asked.
    pub(super) fn remembered_with(&self, book: BookId) -> Result<Remembered, Error> {
        let mut ours = self.directory.remembered()?;
        let mut lacks_some;
        if self.is_under_present_key(book)? {
            let OpenBook { remembered: mut theirs, is_cut_short, rows, .. } =
                OpenBook::of(&self.directory.book(book)?)?;
            // Beside a row, a book may still carry a day that its invoice had earlier.
            for Listed { invoice, pay_day, .. } in rows.iter().map(|row| &row.listed) {
                if pay_day.or(theirs.pay_days.of(invoice)).is_some() {
                    theirs.pay_days.0.remove(&scope(invoice));
                }
            }
            ours.pay_days.0.extend(theirs.pay_days.0);
            ours.taken_back.extend(theirs.taken_back);
            // A whole firm that the newer book lacks has been answered for, and two folders must not hand it back and forth.
            ours.withdrawn.retain(|(_, _, number)| number.is_some());
            ours.withdrawn.extend(theirs.withdrawn);
            // A thief whose key is still in force could name a day that never comes.
            ours.incomplete_on = ours.incomplete_on.max(theirs.incomplete_on.min(Some(self.today())));
            for ((side, firm), day) in theirs.incomplete_with.0 {
                ours.incomplete_with.raise(side, firm, day.min(self.today()));
            }
            lacks_some = is_cut_short;
        } else {
            lacks_some = self.may_hide_an_own_book(book)?;
            for id in self.directory.book_ids()? {
                let other = self.open_book(&self.directory.book(id)?)?;
                lacks_some |= other.may_be_a_thiefs
                    && (other.is_cut_short || other.remembered != Remembered::default());
            }
        }
        ours.incomplete_on = ours.incomplete_on.max(lacks_some.then(|| self.today()));
        Ok(ours)
    }

    /// Whether the firm may have said something last in a book that a thief has replaced by this one, which is under an
    /// earlier key. Servers keep no book that was in no run, but each leaves a gap among the sequence numbers.
    pub(super) fn may_hide_an_own_book(&self, book: BookId) -> Result<bool, Error> {
        let (here, mut sequences) = (self.directory.book_ids()?, BTreeSet::new());
        if !here.contains(&book) {
            return Ok(self.directory.unreadable()?.books.contains(&book));
        }
        for id in here {
            let other = self.open_book(&self.directory.book(id)?)?;
            sequences.extend(other.may_be_a_thiefs.then_some(other.sequence));
        }
        let newest = self.directory.newest()?.map_or(0, |newest| newest.sequence);
        Ok(!self.receipts()?.is_empty() || !sequences.into_iter().eq(1..=newest))
    }
}
