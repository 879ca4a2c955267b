//! The bulk data that one client has under way. Requests share connections, so each waits behind earlier ones.
//!
//! A request's timeout starts anew whenever an earlier one is answered, as TCP restarts its retransmission timer on each
//! new acknowledgement (RFC 6298, 5.3). So a slow link gets the time that it needs, and silence is reported after one
//! timeout however much is waiting. Later requests do not count, or a busy client would never give one up.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use gridlock_net::runtime::Instant;

#[derive(Default)]
pub struct Backlog(Mutex<State>);

#[derive(Default)]
struct State {
    next_number: u64,
    /// By its number, the time that is allowed for each request's bulk data.
    under_way: BTreeMap<u64, Duration>,
    /// The sum of those times.
    allowed: Duration,
    /// The numbers of answered requests, and when they were answered. Both ascend, since an answer makes every older
    /// entry with a higher number redundant.
    answered: VecDeque<(u64, Instant)>,
}

/// One request's place, which it leaves when this is dropped.
pub struct Place<'a> {
    backlog: &'a Backlog,
    number: u64,
    /// The time that was allowed for all earlier requests when this one began.
    pub ahead: Duration,
    /// Whether the connections have carried the request.
    pub is_answered: bool,
}

impl Backlog {
    /// Adds a request whose bulk data may take so long.
    pub fn join(&self, allowed: Duration) -> Place<'_> {
        let mut state = self.state();
        let place =
            Place { backlog: self, number: state.next_number, ahead: state.allowed, is_answered: false };
        state.next_number += 1;
        state.under_way.insert(place.number, allowed);
        state.allowed += allowed;
        place
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Place<'_> {
    /// From when the request's own timeout counts: its start or the last answer to an earlier request, and then the
    /// time for the largest of those that are still under way.
    pub fn clock_starts(&self, started: Instant) -> Instant {
        let state = self.backlog.state();
        let last_answer = state.answered.iter().rfind(|&&(number, _)| number < self.number);
        let largest = state.under_way.range(..self.number).map(|(_, &allowed)| allowed).max();
        last_answer.map_or(started, |&(_, at)| at.max(started)) + largest.unwrap_or_default()
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let state = &mut *self.backlog.state();
        let allowed = state.under_way.remove(&self.number).unwrap_or_default();
        state.allowed -= allowed;
        if self.is_answered && !allowed.is_zero() {
            let earlier = state.answered.partition_point(|&(number, _)| number < self.number);
            state.answered.truncate(earlier);
            state.answered.push_back((self.number, Instant::now()));
        }
        let oldest = state.under_way.keys().next().copied().unwrap_or(u64::MAX);
        let before_all = state.answered.partition_point(|&(number, _)| number < oldest);
        state.answered.drain(..before_all.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn only_an_answer_to_an_earlier_request_restarts_a_timeout() {
        let backlog = Backlog::default();
        let started = Instant::now() - 60 * SECOND;
        let [mut answered, failed, waiting, mut later] = [(); 4].map(|()| backlog.join(SECOND));
        later.is_answered = true;
        drop((later, failed));
        assert_eq!(waiting.clock_starts(started), started + SECOND);
        answered.is_answered = true;
        drop(answered);
        assert!(waiting.clock_starts(started) >= started + 60 * SECOND);
    }

    #[test]
    fn answers_are_not_remembered_for_longer_than_they_count() {
        let backlog = Backlog::default();
        for _ in 0..100 {
            backlog.join(SECOND).is_answered = true;
        }
        assert_eq!(backlog.state().answered.len(), 1);
    }
}
