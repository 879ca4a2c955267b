//! Quotas, and the room that is reserved for them.
//!
//! A run that is too large could never be published, and a server whose disk is full stops. So the quotas together
//! never exceed [`Limits::run_slots`]. The operators' enrolments and amendments are refused for want of room, and a
//! book within its quota never is. Firms that have no quota of their own get equal shares of a part of what the others
//! leave. The rest is spare: it goes to their larger books, and before version 3 to the catch-up of any book, while it lasts.

use std::ops::{Add, Sub};

use gridlock_book::FirmTag;
use gridlock_protocol::{Limits, Member, RunId, Terms};
use serde::{Deserialize, Serialize};

use super::census::{Census, Counted};
use super::{Firm, State};

/// Books over their shares leave one part in so many of the room spare, as a reserve for middling ones.
const PARTS_FOR_THE_RESERVE: u64 = 16;
/// For each run, a firm may take one part in so many of what is left of that (Choudhury and Hahne's dynamic threshold), so
/// that a hundred firms leave two thirds of it.
const PARTS_OF_THE_RESERVE: u64 = 256;

/// How the room is divided. All is in [counted slots](super::Summary::counted_slots).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Room {
    /// The quota of a firm that has none of its own.
    share: u32,
    /// The sum over all firms.
    claimed: Claim,
}

/// What a firm takes of the room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claim {
    /// The most that its books bring into the open run or the next.
    used: u64,
    /// That or its quota, whichever is more.
    pub reserved: u64,
    /// The same, if shares were as small as they may be.
    least: u64,
    /// What is reserved, or more if its kept books take more than that of the disk's room for each kept run.
    kept: u64,
}

impl Claim {
    /// Of a firm whose `quota` is this function of the share.
    fn new(quota: impl Fn(u32) -> u32, share: u32, used: u64) -> Self {
        let with_share = |share| used.max(quota(share).into());
        let reserved = with_share(share);
        Self { used, reserved, least: with_share(Limits::LEAST_SHARE), kept: reserved }
    }

    pub fn times(self, firms: u64) -> Self {
        self.combine(self, |slots, _| slots * firms)
    }

    fn combine(self, other: Self, by: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            used: by(self.used, other.used),
            reserved: by(self.reserved, other.reserved),
            least: by(self.least, other.least),
            kept: by(self.kept, other.kept),
        }
    }
}

impl Add for Claim {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::add)
    }
}

impl Sub for Claim {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::sub)
    }
}

impl State {
    /// The slots that are reserved for a new book of `firm`. If it has only a share, it keeps the room that its
    /// standing book has.
    pub fn quota(&self, limits: &Limits, firm: &Firm) -> u32 {
        let standing = firm.book_up_to(self.open.next(), limits, self.horizon());
        let standing_slots = standing.map_or(0, |book| book.summary.counted_slots() as u32);
        firm.member.quota(limits, self.room.share.max(standing_slots))
    }

    /// The most that the books of the open run count for, with the runs that they missed.
    pub(super) fn counted_slots_in_open_run(&self) -> u64 {
        self.room.claimed.used
    }

    /// Whether a book of `firm` may count for so many slots by itself.
    pub(super) fn allows_book(&self, terms: &Terms, firm: &Firm, slots: u64) -> bool {
        if slots <= self.quota(&terms.limits, firm).into() {
            return true;
        }
        let own = self.claim(terms, firm);
        let share = firm.member.quota(&terms.limits, self.room.share).into();
        let in_last_run = firm.book_in(RunId(self.open.0 - 1)).map_or(0, |book| book.summary.counted_slots());
        // Before, each book of a day could take its part of the reserve anew.
        let had = if terms.version >= 4 { in_last_run.max(share).min(own.reserved) } else { own.reserved };
        slots <= firm.member.quota(&terms.limits, u32::MAX).into()
            && slots <= self.most_slots(terms, own, had)
    }

    /// The most slots that a firm gets now if it has neither a quota nor a book.
    pub fn room_for_a_newcomer(&self, terms: &Terms) -> u32 {
        let share = self.room.share.min(terms.limits.max_book_slots);
        let most = self.most_slots(terms, Claim::new(|_| share, share, 0), share.into());
        most.max(share.into()).min(terms.limits.sendable_slots().into()) as u32
    }

    /// The most that the spare room allows a firm with this claim, which `had` a part of that when the run opened.
    fn most_slots(&self, terms: &Terms, own: Claim, had: u64) -> u64 {
        let (firms, all) = (self.firms.len(), self.room.claimed);
        let room = terms.limits.run_slots(firms);
        let spare = room.saturating_sub(all.reserved - (own.reserved - had));
        let more = spare.saturating_sub(room / PARTS_FOR_THE_RESERVE).max(spare / PARTS_OF_THE_RESERVE);
        let on_disk = terms.limits.kept_slots(firms).checked_sub(all.kept).map_or(0, |left| own.kept + left);
        let sendable = if terms.version >= 4 { terms.limits.sendable_slots().into() } else { u64::MAX };
        (had + more).min(on_disk).min(sendable)
    }

    /// Whether `firm` may bring so many slots into a run. Beyond its quota, it gets only what nobody has reserved.
    pub(super) fn has_room_for_book(&self, terms: &Terms, firm: &Firm, slots: u64) -> bool {
        let more = slots.saturating_sub(self.claim(terms, firm).reserved);
        more == 0 || self.room.claimed.reserved + more <= terms.limits.run_slots(self.firms.len())
    }

    /// Whether there is room for the quota in this record. There always is if it asks for no more than the firm has.
    pub(super) fn has_room_for_member(&self, terms: &Terms, member: &Member) -> bool {
        let firm = self.firms.get(&member.id.tag());
        let old = firm.map(|firm| self.claim(terms, firm)).unwrap_or_default();
        let new = Claim::new(|share| member.quota(&terms.limits, share), self.room.share, old.used);
        let firms = self.firms.len() + usize::from(firm.is_none());
        // A restoration can keep a lowered limit, and lose the cuts that had made room for it.
        let is_no_more = firm.is_some() && new.least <= old.least;
        is_no_more || self.room.claimed.least - old.least + new.least <= terms.limits.run_slots(firms)
    }

    /// Whether amended limits would leave room for all quotas.
    pub(super) fn has_room_under(&self, terms: &Terms) -> bool {
        let least: u64 = self.firms.values().map(|firm| self.claim(terms, firm).least).sum();
        least <= terms.limits.run_slots(self.firms.len())
    }

    /// Adds or changes one firm, and keeps the sums.
    pub(super) fn change_firm(&mut self, terms: &Terms, tag: FirmTag, change: impl FnOnce(&mut Self)) {
        let part = |state: &Self| {
            let firm = state.firms.get(&tag);
            firm.map(|firm| (state.claim(terms, firm), firm.outline_in(state.open))).unwrap_or_default()
        };
        let (old_claim, old_outline) = part(self);
        self.tell_census(terms, tag, Census::remove);
        change(self);
        self.tell_census(terms, tag, Census::add);
        let (new_claim, new_outline) = part(self);
        self.room.claimed = self.room.claimed - old_claim + new_claim;
        self.outline_of_open = self.outline_of_open - old_outline + new_outline;
    }

    fn tell_census(&mut self, terms: &Terms, tag: FirmTag, tell: fn(&mut Census, FirmTag, Counted)) {
        if let Some(firm) = self.firms.get(&tag).map(|firm| self.counted(terms, firm))
            && let Some(census) = &mut self.census.0
        {
            tell(census, tag, firm);
        }
    }

    /// Works out the shares, after a change that may bear on every firm.
    pub(super) fn divide_room(&mut self, terms: &Terms) {
        self.census.0 = None;
        self.update_shares(terms);
    }

    /// The same, if firms have changed only by [`Self::change_firm`]. It visits none unless the share changes, and
    /// then only those that have books.
    pub(super) fn update_shares(&mut self, terms: &Terms) {
        let is_counted = self.census.0.is_some();
        let census = self.census.0.take().unwrap_or_else(|| self.take_census(terms));
        let share = census.share(terms.limits.run_slots(self.firms.len()));
        if !is_counted || share != self.room.share {
            self.room.share = share;
            let without_books = Claim::new(|share| share.min(terms.limits.max_book_slots), share, 0);
            self.room.claimed = census.claims(without_books, |tag| self.claim(terms, &self.firms[&tag]));
        }
        self.census.0 = Some(census);
    }

    fn take_census(&self, terms: &Terms) -> Census {
        let mut census = Census::default();
        self.firms.iter().for_each(|(&tag, firm)| census.add(tag, self.counted(terms, firm)));
        census
    }

    fn counted(&self, terms: &Terms, firm: &Firm) -> Counted {
        let claim = self.claim(terms, firm);
        match firm.member.max_slots {
            Member::EQUAL_SHARE => Counted::Sharer { used: claim.used, has_books: !firm.books.is_empty() },
            _ => Counted::Promised { quota: firm.member.quota(&terms.limits, 0).into(), claim },
        }
    }

    fn claim(&self, terms: &Terms, firm: &Firm) -> Claim {
        let used = firm.slots_at_most(terms, self.horizon(), &self.abandoned);
        let mut claim = Claim::new(|share| firm.member.quota(&terms.limits, share), self.room.share, used);
        // A firm's last books are kept for as long as it stays away, and may have been over its share.
        if firm.member.max_slots == Member::EQUAL_SHARE {
            let share = u64::from(firm.member.quota(&terms.limits, self.room.share));
            let over = firm.books.iter().map(|book| book.summary.counted_slots().saturating_sub(share));
            claim.kept = claim.kept.max(share + over.sum::<u64>().div_ceil(terms.limits.kept_runs()));
        }
        claim
    }
}
