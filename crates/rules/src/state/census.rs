//! Sums over all firms, from which the shares of the room follow without a visit to each.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::FirmTag;
use gridlock_protocol::Limits;

use super::room::Claim;

/// Shares take one part in so many. Firms differ so much in size that a month end would not fit beside larger ones.
const PARTS_FOR_SHARES: u64 = 3;

/// How one firm is counted.
#[derive(Clone, Copy)]
pub(super) enum Counted {
    /// It has a quota of its own, so its claim does not depend on the share.
    Promised { quota: u64, claim: Claim },
    /// It has a share.
    Sharer { used: u64, has_books: bool },
}

/// It follows from the firms, so it is not stored.
#[derive(Clone, Debug, Default)]
pub(super) struct Census {
    promised_quotas: u64,
    promised_claims: Claim,
    /// How many sharers use so many slots.
    sharers_by_use: BTreeMap<u64, u64>,
    sharers_with_books: BTreeSet<FirmTag>,
}

/// A state that was read from a snapshot has none yet, and still equals the one that was stored.
#[derive(Clone, Debug, Default)]
pub(super) struct CachedCensus(pub Option<Census>);

impl PartialEq for CachedCensus {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for CachedCensus {}

impl Census {
    pub fn add(&mut self, tag: FirmTag, firm: Counted) {
        match firm {
            Counted::Promised { quota, claim } => {
                self.promised_quotas += quota;
                self.promised_claims = self.promised_claims + claim;
            }
            Counted::Sharer { used, has_books } => {
                *self.sharers_by_use.entry(used).or_default() += 1;
                self.sharers_with_books.extend(has_books.then_some(tag));
            }
        }
    }

    pub fn remove(&mut self, tag: FirmTag, firm: Counted) {
        match firm {
            Counted::Promised { quota, claim } => {
                self.promised_quotas -= quota;
                self.promised_claims = self.promised_claims - claim;
            }
            Counted::Sharer { used, .. } => {
                self.sharers_by_use.entry(used).and_modify(|count| *count -= 1);
                self.sharers_with_books.remove(&tag);
            }
        }
    }

    /// The share, if there is so much room. It is smaller if that is all that fits beside the books that firms have.
    pub fn share(&self, room: u64) -> u32 {
        let mut sharers = self.sharers();
        let share = room.saturating_sub(self.promised_quotas) / PARTS_FOR_SHARES / sharers.max(1);
        let mut left = room.saturating_sub(self.promised_claims.reserved);
        for (&used, &count) in self.sharers_by_use.iter().rev() {
            if sharers == 0 || used <= left / sharers {
                break;
            }
            left = left.saturating_sub(used * count);
            sharers -= count;
        }
        share.max(Limits::LEAST_SHARE.into()).min(left / sharers.max(1)) as u32
    }

    /// The sum of all claims, given that of a sharer without books, and a way to get that of any other.
    pub fn claims(&self, without_books: Claim, of_firm: impl Fn(FirmTag) -> Claim) -> Claim {
        let idle = self.sharers() - self.sharers_with_books.len() as u64;
        let with_books = self.sharers_with_books.iter().map(|&tag| of_firm(tag));
        with_books.fold(self.promised_claims + without_books.times(idle), |sum, claim| sum + claim)
    }

    fn sharers(&self) -> u64 {
        self.sharers_by_use.values().sum()
    }
}
