//! Sets of servers.

use std::fmt;

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

/// The size of a committee.
pub const MEMBERS: usize = gridlock_mpc::Committee::SIZE;

/// Some of the seven.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<ServerId>", into = "Vec<ServerId>")]
pub struct Servers(u8);

impl Servers {
    /// All seven.
    pub const ALL: Self = Self((1 << ServerId::COUNT) - 1);

    /// Nobody.
    pub const NONE: Self = Self(0);

    /// These.
    pub fn of<const N: usize>(servers: [ServerId; N]) -> Self {
        servers.into_iter().collect()
    }

    /// The 21 sets of five.
    pub fn committees() -> impl Iterator<Item = Self> {
        (0..=Self::ALL.0).map(Self).filter(|servers| servers.len() == MEMBERS)
    }

    /// The committees that consist of these alone.
    pub fn committees_within(self) -> impl Iterator<Item = Self> {
        Self::committees().filter(move |committee| committee.is_within(self))
    }

    /// In ascending order.
    pub fn iter(self) -> impl Iterator<Item = ServerId> {
        ServerId::ALL.into_iter().filter(move |&server| self.contains(server))
    }

    /// How many.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether `server` is one of them.
    pub fn contains(self, server: ServerId) -> bool {
        self.0 >> server.index() & 1 == 1
    }

    /// Whether all of them are among `others`.
    pub fn is_within(self, others: Self) -> bool {
        self.0 & !others.0 == 0
    }

    /// Those that are also among `others`.
    pub fn among(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    /// These and `others`.
    pub fn and(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    /// Adds one.
    pub fn insert(&mut self, server: ServerId) {
        self.0 |= 1 << server.index();
    }

    /// All but one.
    pub fn without(self, server: ServerId) -> Self {
        Self(self.0 & !(1 << server.index()))
    }

    /// The rest of the seven.
    pub fn others(self) -> Self {
        Self(Self::ALL.0 & !self.0)
    }
}

impl FromIterator<ServerId> for Servers {
    fn from_iter<I: IntoIterator<Item = ServerId>>(servers: I) -> Self {
        Self(servers.into_iter().fold(0, |bits, server| bits | 1 << server.index()))
    }
}

impl From<Vec<ServerId>> for Servers {
    fn from(servers: Vec<ServerId>) -> Self {
        servers.into_iter().collect()
    }
}

impl From<Servers> for Vec<ServerId> {
    fn from(servers: Servers) -> Self {
        servers.iter().collect()
    }
}

impl fmt::Debug for Servers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(ServerId::get)).finish()
    }
}

impl fmt::Display for Servers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbers: Vec<_> = self.iter().map(|server| server.to_string()).collect();
        if numbers.is_empty() { f.write_str("none") } else { f.write_str(&numbers.join(", ")) }
    }
}
