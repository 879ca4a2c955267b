//! What the round trips to the other servers say: who is far, and which link a committee cannot do without.

use std::time::Duration;

use gridlock_rules::run::{RoundTripsUs, Servers};
use gridlock_sharing::ServerId;

/// A server is far if it is half as far again as usual, and at least this much farther.
const NOTABLE: Duration = Duration::from_millis(1);
/// Two of the six may pretend to be near and two may be far, but not so as to move this rank outside
/// the honest figures.
pub(crate) const USUAL_RANK: usize = 2;
/// A committee needs the best four of a server's six links. Two liars cannot make the fourth worse than an honest one.
pub(crate) const NEEDED_RANK: usize = 3;

/// One figure for one peer. Less is better.
pub(crate) type Figure = (Duration, ServerId);

/// The round trip to each peer that has answered, the shortest first.
#[derive(Default)]
pub(crate) struct Distances(Vec<Figure>);

impl Distances {
    pub fn of(round_trips: impl IntoIterator<Item = Figure>) -> Self {
        let mut distances = Self::default();
        distances.add(round_trips);
        distances
    }

    pub fn add(&mut self, round_trips: impl IntoIterator<Item = Figure>) {
        self.0.extend(round_trips);
        self.0.sort_unstable();
    }

    pub fn measured(&self) -> Servers {
        self.0.iter().map(|&(_, peer)| peer).collect()
    }

    /// There is none if too few have answered.
    pub fn usual(&self) -> Option<Duration> {
        self.0.get(USUAL_RANK).map(|&(time, _)| time)
    }

    pub fn far(&self) -> Servers {
        let is_far = |time| self.usual().is_some_and(|usual| time > usual + NOTABLE.max(usual / 2));
        self.0.iter().filter(|&&(time, _)| is_far(time)).map(|&(_, peer)| peer).collect()
    }

    /// What the log is told.
    pub fn report(&self) -> RoundTripsUs {
        let mut report = [0; ServerId::COUNT];
        self.0.iter().for_each(|&(time, peer)| report[peer.index()] = micros(time));
        report
    }

    /// The round trip that a committee must make do with, while only those `present` could sit.
    pub fn needed_us(&self, present: Servers) -> u32 {
        let nearest = self.0.iter().filter(|&&(_, peer)| present.contains(peer)).take(NEEDED_RANK + 1);
        nearest.last().map_or(0, |&(time, _)| micros(time))
    }
}

fn micros(time: Duration) -> u32 {
    time.as_micros().try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn distances(micros: [u64; 6]) -> Distances {
        Distances::of(micros.map(Duration::from_micros).into_iter().zip(ServerId::ALL))
    }

    #[test]
    fn liars_cannot_make_the_links_seem_slower_than_an_honest_one() {
        assert_eq!(distances([900, 900, 10, 11, 12, 13]).needed_us(Servers::ALL), 13);
    }

    #[test]
    fn the_link_of_a_server_that_is_gone_does_not_count() {
        assert_eq!(distances([1, 2, 3, 4, 20, 900]).needed_us(Servers::ALL.without(ServerId::ALL[0])), 20);
    }

    #[test]
    fn only_a_marked_difference_makes_a_server_far() {
        let far = |micros| distances(micros).far();
        assert_eq!(far([1100, 1500, 4200, 1300, 1900, 1200]), Servers::of([ServerId::ALL[2]]));
        assert!(far([100, 150, 600, 130, 190, 120]).is_empty());
        assert!(far([0, 0, 20_000, 21_000, 26_000, 19_000]).is_empty());
    }
}
