//! Quotas, and the room that is reserved for them.
//!
//! A run that is too large could never be published, and a server whose disk is full stops. So the quotas together
//! never exceed [`Limits::run_slots`]. The operators' enrolments and amendments are refused for want of room, and a
//! book within its quota never is. Firms that have no quota of their own get equal shares of a part of what the others
//! leave. The rest is spare: it goes to their larger books, and to the catch-up of any book, while it lasts.

use gridlock_book::FirmTag;
use gridlock_protocol::{Limits, Member};
use serde::{Deserialize, Serialize};

use super::{Firm, State};

/// Shares take one part in so many. Firms differ so much in size that a month end would not fit beside larger ones.
const PARTS_FOR_SHARES: u64 = 3;
/// Books over their shares leave one part in so many of the room spare, as a reserve for middling ones.
const PARTS_FOR_THE_RESERVE: u64 = 16;
/// A book may take one part in so many of what is left of that (Choudhury and Hahne's dynamic threshold), so that a
/// hundred firms leave two thirds of it.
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
struct Claim {
    /// The most that its books bring into the open run or the next.
    used: u64,
    /// That or its quota, whichever is more.
    reserved: u64,
    /// The same, if shares were as small as they may be.
    least: u64,
    /// What is reserved, or more if its kept books take more than that of the disk's room for each kept run.
    kept: u64,
}

impl Claim {
    fn new(member: &Member, limits: &Limits, share: u32, used: u64) -> Self {
        let with_share = |share| used.max(member.quota(limits, share).into());
        let reserved = with_share(share);
        Self { used, reserved, least: with_share(Limits::LEAST_SHARE), kept: reserved }
    }

    fn combine(self, other: Self, by: fn(u64, u64) -> u64) -> Self {
        Self {
            used: by(self.used, other.used),
            reserved: by(self.reserved, other.reserved),
            least: by(self.least, other.least),
            kept: by(self.kept, other.kept),
        }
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
    pub(super) fn allows_book(&self, limits: &Limits, firm: &Firm, slots: u64) -> bool {
        if slots <= self.quota(limits, firm).into() {
            return true;
        }
        let (firms, own, all) = (self.firms.len(), self.claim(limits, firm), self.room.claimed);
        let room = limits.run_slots(firms);
        let (spare, more) = (room.saturating_sub(all.reserved), slots.saturating_sub(own.reserved));
        slots <= firm.member.quota(limits, u32::MAX).into()
            && more <= spare.saturating_sub(room / PARTS_FOR_THE_RESERVE).max(spare / PARTS_OF_THE_RESERVE)
            && all.kept + slots.saturating_sub(own.kept) <= limits.kept_slots(firms)
    }

    /// Whether `firm` may bring so many slots into a run. Beyond its quota, it gets only what nobody has reserved.
    pub(super) fn has_room_for_book(&self, limits: &Limits, firm: &Firm, slots: u64) -> bool {
        let more = slots.saturating_sub(self.claim(limits, firm).reserved);
        more == 0 || self.room.claimed.reserved + more <= limits.run_slots(self.firms.len())
    }

    /// Whether there is room for the quota in this record. There always is if it asks for no more than the firm has.
    pub(super) fn has_room_for_member(&self, limits: &Limits, member: &Member) -> bool {
        let firm = self.firms.get(&member.id.tag());
        let old = firm.map(|firm| self.claim(limits, firm)).unwrap_or_default();
        let new = Claim::new(member, limits, self.room.share, old.used);
        let firms = self.firms.len() + usize::from(firm.is_none());
        self.room.claimed.least - old.least + new.least <= limits.run_slots(firms)
    }

    /// Whether amended limits would leave room for all quotas.
    pub(super) fn has_room_under(&self, limits: &Limits) -> bool {
        let least: u64 = self.firms.values().map(|firm| self.claim(limits, firm).least).sum();
        least <= limits.run_slots(self.firms.len())
    }

    /// Adds or changes one firm, and keeps the sums.
    pub(super) fn change_firm(&mut self, limits: &Limits, tag: FirmTag, change: impl FnOnce(&mut Self)) {
        let part = |state: &Self| {
            let firm = state.firms.get(&tag);
            firm.map(|firm| (state.claim(limits, firm), firm.outline_in(state.open))).unwrap_or_default()
        };
        let (old_claim, old_outline) = part(self);
        change(self);
        let (new_claim, new_outline) = part(self);
        let of_others = self.room.claimed.combine(old_claim, |all, own| all - own);
        self.room.claimed = of_others.combine(new_claim, |others, own| others + own);
        self.outline_of_open = self.outline_of_open - old_outline + new_outline;
    }

    /// Works out the shares. They are smaller if that is all that fits beside the books that firms have.
    pub(super) fn divide_room(&mut self, limits: &Limits) {
        let mut left = limits.run_slots(self.firms.len());
        let (mut unpromised, mut used_by_sharers) = (left, Vec::new());
        for firm in self.firms.values() {
            let claim = self.claim(limits, firm);
            match firm.member.max_slots {
                Member::EQUAL_SHARE => used_by_sharers.push(claim.used),
                _ => {
                    left = left.saturating_sub(claim.reserved);
                    unpromised = unpromised.saturating_sub(firm.member.quota(limits, 0).into());
                }
            }
        }
        let share = unpromised / PARTS_FOR_SHARES / used_by_sharers.len().max(1) as u64;
        used_by_sharers.sort_unstable();
        while let Some(&largest) = used_by_sharers.last()
            && largest > left / used_by_sharers.len() as u64
        {
            left = left.saturating_sub(largest);
            used_by_sharers.pop();
        }
        let most = left / used_by_sharers.len().max(1) as u64;
        self.room.share = share.max(Limits::LEAST_SHARE.into()).min(most) as u32;
        let claims = self.firms.values().map(|firm| self.claim(limits, firm));
        self.room.claimed = claims.fold(Claim::default(), |sum, claim| sum.combine(claim, |a, b| a + b));
    }

    fn claim(&self, limits: &Limits, firm: &Firm) -> Claim {
        let used = firm.slots_at_most(limits, self.horizon(), &self.abandoned);
        let mut claim = Claim::new(&firm.member, limits, self.room.share, used);
        // A firm's last books are kept for as long as it stays away, and may have been over its share.
        if firm.member.max_slots == Member::EQUAL_SHARE {
            let share = u64::from(firm.member.quota(limits, self.room.share));
            let over = firm.books.iter().map(|book| book.summary.counted_slots().saturating_sub(share));
            claim.kept = claim.kept.max(share + over.sum::<u64>().div_ceil(limits.kept_runs()));
        }
        claim
    }
}
