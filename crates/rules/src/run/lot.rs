//! An order of the committees that no two servers can choose, so that the honest five do not always come last.
//!
//! It follows from the solver's coins, which the books fix and every committee opens. `journal/committees/committees-by-lot.md` has
//! the argument.

use std::collections::BTreeMap;

use gridlock_clearing::Coins;
use gridlock_protocol::{Digest, WITNESSES};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::servers::Servers;

/// One of the orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lot(u64);

/// What each server says that the lot is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lots(BTreeMap<ServerId, Lot>);

impl Lot {
    /// That of a run with these `coins`.
    pub fn of(coins: Coins) -> Self {
        Self(first_word(Digest::of("gridlock v4 lot", &coins.seed)))
    }

    /// Less is earlier.
    pub(super) fn place(self, committee: Servers) -> u64 {
        first_word(Digest::of("gridlock v4 place of a committee", &(self, committee)))
    }
}

impl Lots {
    pub fn note(&mut self, from: ServerId, lot: Lot) {
        self.0.insert(from, lot);
    }

    /// The one that an honest server has named.
    pub fn drawn(&self) -> Option<Lot> {
        self.0.values().copied().find(|lot| self.0.values().filter(|it| *it == lot).count() >= WITNESSES)
    }
}

fn first_word(Digest(bytes): Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| bytes[at]))
}
