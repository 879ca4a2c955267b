//! The seven servers and their 21 pairs.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::gf8::Gf8;

/// A server's number, from 1 to 7, which is also its point on every sharing polynomial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct ServerId(u8);

/// A number that names no server, or no pair of servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0} is out of range: there are 7 servers, numbered from 1, and 21 pairs, numbered from 0")]
pub struct NoSuchServer(pub u8);

impl ServerId {
    /// How many servers there are.
    pub const COUNT: usize = 7;
    /// All of them, in order.
    pub const ALL: [Self; Self::COUNT] = [Self(1), Self(2), Self(3), Self(4), Self(5), Self(6), Self(7)];

    /// The server with this number, from 1 to 7.
    pub fn new(number: u8) -> Result<Self, NoSuchServer> {
        if (1..=7).contains(&number) { Ok(Self(number)) } else { Err(NoSuchServer(number)) }
    }

    /// Its number, from 1 to 7.
    pub fn get(self) -> u8 {
        self.0
    }

    /// Its place in [`ServerId::ALL`], from 0 to 6.
    pub fn index(self) -> usize {
        usize::from(self.0 - 1)
    }

    /// Where its share lies on a polynomial.
    pub fn point(self) -> Gf8 {
        Gf8::new(self.0)
    }

    /// The 15 pairs whose seeds it holds, in order.
    pub fn held_pairs(self) -> impl Iterator<Item = Pair> {
        Pair::all().filter(move |pair| !pair.contains(self))
    }
}

impl TryFrom<u8> for ServerId {
    type Error = NoSuchServer;

    fn try_from(number: u8) -> Result<Self, NoSuchServer> {
        Self::new(number)
    }
}

impl From<ServerId> for u8 {
    fn from(server: ServerId) -> u8 {
        server.0
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Two different servers: a coalition that must learn nothing, and so the name of the seed it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Pair(ServerId, ServerId);

impl Pair {
    /// How many pairs there are.
    pub const COUNT: usize = 21;

    /// The pair of `a` and `b` in either order, unless they are the same server.
    pub fn new(a: ServerId, b: ServerId) -> Option<Self> {
        (a != b).then(|| Self(a.min(b), a.max(b)))
    }

    /// All of them, in order: (1, 2), (1, 3), … (6, 7).
    pub fn all() -> impl Iterator<Item = Self> {
        (1..=7).flat_map(|a| (a + 1..=7).map(move |b| Self(ServerId(a), ServerId(b))))
    }

    /// Its place in [`Pair::all`], from 0 to 20.
    pub fn index(self) -> usize {
        let (a, b) = (self.0.index(), self.1.index());
        a * (13 - a) / 2 + (b - a - 1)
    }

    /// Its two servers, lower first.
    pub fn members(self) -> [ServerId; 2] {
        [self.0, self.1]
    }

    /// Whether `server` is one of the two, and so must never see this pair's seed.
    pub fn contains(self, server: ServerId) -> bool {
        self.0 == server || self.1 == server
    }

    /// The five servers outside it, which hold its seed, in order.
    pub fn holders(self) -> impl Iterator<Item = ServerId> {
        ServerId::ALL.into_iter().filter(move |&server| !self.contains(server))
    }

    /// `server`'s share of 1 on the degree-2 polynomial that gives this pair shares of zero.
    /// A bit that only the holders know is shared by multiplying it by this.
    pub fn weight(self, server: ServerId) -> Gf8 {
        Gf8::lagrange(Gf8::ZERO, [self.0.point(), self.1.point()], server.point())
    }
}

impl TryFrom<u8> for Pair {
    type Error = NoSuchServer;

    fn try_from(index: u8) -> Result<Self, NoSuchServer> {
        Self::all().nth(index.into()).ok_or(NoSuchServer(index))
    }
}

impl From<Pair> for u8 {
    fn from(pair: Pair) -> u8 {
        pair.index() as u8
    }
}

impl fmt::Display for Pair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} and {}", self.0, self.1)
    }
}
