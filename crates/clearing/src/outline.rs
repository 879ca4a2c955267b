//! What a run will cost, estimated from two sums over its books.

use std::{iter::Sum, ops};

use gridlock_book::{Shape, Side};
use serde::{Deserialize, Serialize};

use crate::{Job, Mode};

/// The join and the ending work on slots, and the solver on accounts. These are fitted to counted runs.
const GATES_A_SLOT: u64 = 5300;
const GATES_AN_ACCOUNT: u64 = 60_000;
const LAYERS: u64 = 50_000;

/// The sums over a run's books that decide its cost. Unlike a [`Job`], it can be kept up to date as books arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// Padding included.
    pub slots: u64,
    /// Of both sides.
    pub accounts: u64,
}

/// About what [`Cost`](crate::Cost) will have counted when a run is done.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// An exchanged bit counts as two.
    pub and_gates: u64,
    /// Sequential round trips.
    pub layers: u64,
}

impl Outline {
    /// If `mode` stops when it is done, this is for an ordinary economy.
    pub fn estimate(self, _mode: Mode) -> Estimate {
        let layers = if self.slots == 0 { 0 } else { LAYERS };
        Estimate { and_gates: GATES_A_SLOT * self.slots + GATES_AN_ACCOUNT * self.accounts, layers }
    }
}

impl Job {
    /// See [`Outline::estimate`].
    pub fn estimate(&self) -> Estimate {
        self.firms.iter().map(|firm| Outline::from(firm.shape)).sum::<Outline>().estimate(self.mode)
    }
}

impl From<Shape> for Outline {
    fn from(shape: Shape) -> Self {
        let accounts = Side::BOTH.iter().map(|&side| shape.accounts_on(side) as u64).sum();
        Self { slots: shape.slots() as u64, accounts }
    }
}

impl ops::Add for Outline {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { slots: self.slots + other.slots, accounts: self.accounts + other.accounts }
    }
}

impl ops::Sub for Outline {
    type Output = Self;

    fn sub(self, part: Self) -> Self {
        Self {
            slots: self.slots.saturating_sub(part.slots),
            accounts: self.accounts.saturating_sub(part.accounts),
        }
    }
}

impl Sum for Outline {
    fn sum<I: Iterator<Item = Self>>(outlines: I) -> Self {
        outlines.fold(Self::default(), ops::Add::add)
    }
}
