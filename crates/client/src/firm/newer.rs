//! Noticing that the servers hold a newer book than the one that the list comes from.
//!
//! The key may be on a second computer or with a thief, and the directory may come back from a backup. So the list is
//! stored with the books that it follows, and is sent only while the servers' newest is one of them. A book is
//! noted there before it leaves, so that a sending which failed or was killed is not taken for a stranger's.
//!
//! Each book has the sequence number after the servers' newest, and servers admit one book for each number. That makes
//! a sending a compare-and-swap: of two computers that race, one is refused.

use std::collections::{HashMap, HashSet};

use gridlock_book::Entry;
use gridlock_protocol::{Account, BookHeader, BookId};
use serde::{Deserialize, Serialize};

use super::{Firm, fetch::hiding_more};
use crate::{Choices, Error, Listed, backup::OpenBook, directory::Profile, history::key, keeps_pay_day};

/// One of a firm's books, by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookRef {
    /// Its sequence number.
    pub sequence: u64,
    /// Its id, unless the servers no longer keep it.
    pub id: Option<BookId>,
}

impl BookRef {
    /// The newest in an account. Before the first book its sequence number is 0.
    pub(super) fn newest_in(account: &Account) -> Self {
        Self { sequence: account.sequence, id: account.book.as_ref().map(BookHeader::id) }
    }

    pub(super) fn of(header: &BookHeader) -> Self {
        Self { sequence: header.sequence, id: Some(header.id()) }
    }

    /// Whether it is one of `followed`, or older than all of them.
    pub(super) fn is_known_to(self, followed: &[Self]) -> bool {
        let is_it = |it: &Self| it.sequence == self.sequence && (self.id.is_none() || it.id == self.id);
        let oldest = followed.iter().map(|it| it.sequence).min().unwrap_or(1);
        self.sequence < oldest.max(1) || followed.iter().any(is_it)
    }
}

impl Firm {
    /// The servers' newest book as of the last fetch or sending, if the list here does not come from it. Then
    /// [`Self::send`] refuses until [`Self::recover`] or [`Self::supersede`]. It needs no network.
    pub fn newer_book(&self) -> Result<Option<BookRef>, Error> {
        let followed = self.directory.followed()?;
        Ok(self.directory.newest()?.filter(|newest| !newest.is_known_to(&followed)))
    }

    /// Whether this account has a newer book than the list comes from. It has if the list cannot be read.
    pub fn is_behind(&self, account: &Account) -> bool {
        !BookRef::newest_in(account).is_known_to(&self.directory.followed().unwrap_or_default())
    }

    /// Lets the next sending replace this newer book. Call it only when somebody has just given the whole list anew,
    /// tell them, and first ask them if it [may undo](Self::may_undo) that book. It fails with [`Error::StaleList`] if the list would undo what that book changed.
    ///
    /// What the list does not say is taken over, if the book was sealed under the present key: at least its padding,
    /// and each pay day and choice unless it was changed here. So is what is [amended](Self::amended) or
    /// [remembered](Self::remembered). Of two new pay days the earlier holds. From a book under an earlier key only
    /// stricter choices of days are taken.
    pub fn supersede(&self, newer: BookRef) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        let mut list = self.invoices()?;
        self.note_takeover()?;
        if let Some(id) = newer.id
            && self.is_under_present_key(id)?
        {
            if self.would_undo(id, &list)? {
                return Err(Error::StaleList);
            }
            let (theirs, choices) = self.sent_as(id)?;
            let theirs: HashMap<_, _> = theirs.iter().map(|it| (key(&it.invoice.entry()), it)).collect();
            let (before, choices_before) = self.last_admitted()?;
            let before: HashMap<_, _> =
                before.iter().map(|it| (key(&it.invoice.entry()), it.pay_day)).collect();
            let unlisted = OpenBook::of(&self.directory.book(id)?)?.remembered.pay_days;
            for Listed { invoice, pay_day, .. } in &mut list {
                let their_day = match theirs.get(&key(&invoice.entry())) {
                    Some(old) => {
                        let is_same = old.invoice.issued == invoice.issued;
                        let holds =
                            old.pay_day.map_or(is_same, |day| keeps_pay_day(&old.invoice, day, invoice));
                        holds.then_some(old.pay_day)
                    }
                    None => unlisted.of(invoice).map(Some),
                };
                let Some(their_day) = their_day else { continue };
                let before = before.get(&key(&invoice.entry())).copied().flatten();
                *pay_day = match *pay_day {
                    Some(_) if *pay_day != before && their_day == before => *pay_day,
                    Some(ours) if *pay_day != before => Some(their_day.map_or(ours, |it| it.min(ours))),
                    _ => their_day,
                };
            }
            let profile = self.directory.profile()?;
            let choices = profile.choices.merged_with(choices, choices_before);
            let padding = hiding_more(profile.padding, &OpenBook::of(&self.directory.book(id)?)?);
            self.directory.write_profile(&Profile { choices, padding, ..profile })?;
        } else if let Some(id) = newer.id
            && self.directory.book_ids()?.contains(&id)
        {
            // It may have been a second computer's, and a thief's stricter limits set nothing off.
            let profile = self.directory.profile()?;
            let choices = profile.choices.with_limits_of(self.sent_as(id)?.1);
            self.directory.write_profile(&Profile { choices, ..profile })?;
        }
        self.set_amended(&self.amended_before(newer.id)?)?;
        self.take_over_remembered(newer, &self.remembered_before(newer.id)?)?;
        self.directory.write_unsaved(true)?;
        self.directory.write_list(&list, &[newer])
    }

    /// The list and the choices of the last book that the list follows and that servers took. What a failed attempt
    /// holds, no other computer has seen.
    fn last_admitted(&self) -> Result<(Vec<Listed>, Choices), Error> {
        let last = self.followed_and_admitted()?.into_iter().rev().find_map(|book| book.id);
        Ok(last.and_then(|id| self.sent_as(id).ok()).unwrap_or_default())
    }

    /// The books that the list follows, without the attempts that are not known to be admitted.
    fn followed_and_admitted(&self) -> Result<Vec<BookRef>, Error> {
        let mut admitted = self.directory.admitted()?;
        admitted.extend(self.receipts()?.iter().map(|saved| saved.admission.book));
        let mut followed = self.directory.followed()?;
        followed.retain(|book| book.id.is_none_or(|id| admitted.contains(&id)));
        Ok(followed)
    }

    /// Whether `list` differs from this newer book in an invoice that was, or may have been, changed elsewhere. It may be
    /// out of date or tell of a later payment, so a person must say which before [`Self::supersede`].
    ///
    /// It fails with [`Error::StaleList`] if the list is plainly out of date. An empty list undoes nothing, and no list
    /// has to heed a book that may be a thief's.
    pub fn may_undo(&self, newer: BookRef, list: &[Listed]) -> Result<bool, Error> {
        let Some(id) = newer.id else { return Ok(false) };
        if list.is_empty() || !self.is_under_present_key(id)? {
            return Ok(false);
        }
        if self.would_undo(id, list)? {
            return Err(Error::StaleList);
        }
        let amounts = |list: &[Listed]| -> HashMap<_, _> {
            list.iter().map(|it| (key(&it.invoice.entry()), it.invoice.amount_cents)).collect()
        };
        let base = self.followed_and_admitted()?.into_iter().rfind(|book| book.sequence < newer.sequence);
        let before = base.and_then(|base| self.sent_as(base.id?).ok()).map(|(list, _)| amounts(&list));
        // A book that was never here may have had an invoice that neither of the others has.
        let has_seen_all = newer.sequence == 1
            || (before.is_some() && base.is_some_and(|it| it.sequence + 1 == newer.sequence));
        let (before, theirs, ours) =
            (before.unwrap_or_default(), amounts(&self.sent_as(id)?.0), amounts(list));
        let is_untouched =
            |key| theirs.get(key) == before.get(key) && (has_seen_all || theirs.contains_key(key));
        Ok(theirs.keys().chain(ours.keys()).any(|key| ours.get(key) != theirs.get(key) && !is_untouched(key)))
    }

    /// Whether `list` goes back from the book `newer` to another that is here: it has an invoice of that one which has
    /// since been withdrawn, or an amount which has since changed, or it is just that book and lacks what was added.
    fn would_undo(&self, newer: BookId, list: &[Listed]) -> Result<bool, Error> {
        let entries = |id| -> Result<HashSet<Entry>, Error> {
            Ok(self.sent_as(id)?.0.iter().map(|listed| listed.invoice.entry()).collect())
        };
        let (ours, theirs): (HashSet<_>, _) =
            (list.iter().map(|it| it.invoice.entry()).collect(), entries(newer)?);
        let kept: HashSet<_> = OpenBook::of(&self.directory.book(newer)?)?.slots.iter().map(key).collect();
        let (our_keys, their_keys): (HashSet<_>, HashSet<_>) =
            (ours.iter().map(key).collect(), theirs.iter().map(key).collect());
        let is_withdrawn = |old: &Entry| our_keys.contains(&key(old)) && !kept.contains(&key(old));
        let is_changed =
            |old: &Entry| ours.contains(old) && their_keys.contains(&key(old)) && !theirs.contains(old);
        let lacks_some = !ours.is_empty() && !their_keys.is_subset(&our_keys);
        for id in self.directory.book_ids()?.into_iter().filter(|&id| id != newer) {
            let earlier = entries(id)?;
            if earlier.iter().any(|old| is_withdrawn(old) || is_changed(old))
                || (lacks_some && earlier == ours)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether this book is here and its seeds come from the firm's present key. If not, it may be a thief's.
    pub fn is_under_present_key(&self, id: BookId) -> Result<bool, Error> {
        Ok(self.directory.book_ids()?.contains(&id) && self.directory.book(id)?.is_under(&self.owner))
    }

    /// Keeps what five servers have said, for [`Self::newer_book`].
    pub(super) fn note_newest(&self, account: &Account) -> Result<(), Error> {
        let newest = BookRef::newest_in(account);
        newest.id.into_iter().try_for_each(|id| self.directory.note_admitted(id))?;
        let is_noted = self.directory.newest().is_ok_and(|noted| noted == Some(newest));
        if is_noted { Ok(()) } else { self.directory.write_newest(newest) }
    }
}
