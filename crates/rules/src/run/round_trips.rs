//! Which committees have a slower link than need be. A layer waits for the slowest of a committee's ten.
//!
//! Each server reports its own six links, and a link counts as the longer of its two ends' reports. So a liar can make no
//! link between honest servers seem slow, and none to an honest server seem quick. `journal/committees/the-slowest-link.md` has the
//! argument.

use std::collections::BTreeMap;

use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use super::servers::Servers;

/// Committees are equal, and take turns, if their slowest link is within this part of the best committee's…
const EQUAL_WITHIN_PART: u32 = 16;
/// …and this much besides.
const EQUAL_WITHIN_US: u32 = 1000;
/// So are all whose links are shorter than this, since a busy machine can add as much to a measurement.
const NEAR_US: u32 = 8000;

/// A server's round trip to each of the others, in microseconds. It is zero to one that has not answered.
pub type RoundTripsUs = [u32; ServerId::COUNT];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoundTrips {
    /// The latest of each server that has made one.
    reports: BTreeMap<ServerId, RoundTripsUs>,
    /// The slowest link of the best committee.
    best_us: u32,
}

impl RoundTrips {
    pub fn note(&mut self, from: ServerId, report: RoundTripsUs) {
        self.reports.insert(from, report);
        self.best_us = Servers::committees().map(|it| self.slowest_us(it)).min().unwrap_or(0);
    }

    /// By how much the slowest link of `committee` exceeds what counts as equal to the best.
    pub fn excess_us(&self, committee: Servers) -> u32 {
        let equal_us = self.best_us.saturating_add(self.best_us / EQUAL_WITHIN_PART + EQUAL_WITHIN_US);
        self.slowest_us(committee).saturating_sub(equal_us.max(NEAR_US))
    }

    /// Whether its slowest link is no longer than that of `other`, but for a quarter and what a busy machine can add.
    pub fn is_about_as_near(&self, committee: Servers, other: Servers) -> bool {
        let other_us = self.slowest_us(other);
        self.slowest_us(committee) <= other_us.saturating_add(other_us / 4 + NEAR_US)
    }

    /// A link that neither end has reported counts as quick, so that a selection waits for those two.
    pub fn slowest_us(&self, committee: Servers) -> u32 {
        let reports = self.reports.iter().filter(|(from, _)| committee.contains(**from));
        let links =
            reports.flat_map(|(&from, report)| committee.without(from).iter().map(|to| report[to.index()]));
        links.max().unwrap_or(0)
    }
}
