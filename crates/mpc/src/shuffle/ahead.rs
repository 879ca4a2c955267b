//! Sends the tags and the probe of a route before its first table exists.
//!
//! They are half of a shuffle's bytes or more, and depend on nothing. So a few shuffle workers carry them in the background, at
//! the lowest urgency, and they fill the links while the circuit computes or waits. For the check they count as passes of the
//! call that takes them over: see "Tags that go ahead" in `docs/exchange.md`.

use std::panic::resume_unwind;

use gridlock_circuit::{Cut, Ways};
use gridlock_platform::thread::{self, JoinHandle};

use super::Exchanges;
use super::set_up::{SetUp, set_up};
use super::worker::ShuffleWorker;
use crate::Fault;
use crate::party::Transcripts;

/// How many workers go ahead. At least as many stay for all other passes. The tags of a one-way route are half of all that
/// travels meanwhile, but those of two-way routes leave beside the many narrow passes of the solver.
fn workers_for(ways: Ways) -> usize {
    if ways == Ways::Forward { 6 } else { 4 }
}

/// Some routes of one kind whose set-up is under way, or done and not yet taken over.
pub struct Ahead {
    cut: Cut,
    ways: Ways,
    /// Those of its workers when they left. They cover what these carried before.
    pub transcripts: Vec<Transcripts>,
    thread: JoinHandle<'static, Returned>,
}

/// The workers, and the routes that they have set up.
type Returned = (Vec<ShuffleWorker>, Result<Vec<SetUp>, Fault>);

impl Exchanges {
    /// Says what the next shuffles and one-way routes will be. The tags of each leave with the table of the one before.
    pub fn expect_shuffles(&mut self, cuts: impl Iterator<Item = Cut>) -> Result<(), Fault> {
        let short_rows = self.party().tuning.short_rows;
        self.expected = cuts.filter(|cut| cut.rows() > short_rows).collect();
        let Some(first) = self.expected.pop_front() else { return Ok(()) };
        self.send_ahead(1, first, Ways::Forward)
    }

    /// Has the tags of so many routes ready or on their way, and drops any others. A short table's take no time, and go with it.
    pub fn send_ahead(&mut self, count: usize, cut: Cut, ways: Ways) -> Result<(), Fault> {
        if self.is_ahead(&cut, ways) {
            return Ok(());
        }
        self.take_over()?;
        self.ready.retain(|ready| ready.is_for(&cut, ways));
        let missing = count.saturating_sub(self.ready.len());
        let lent = workers_for(ways);
        if missing == 0 || self.workers.len() < 2 * lent || cut.rows() <= self.party().tuning.short_rows {
            self.plan_ahead(missing as u32, &cut);
            return Ok(());
        }
        let all_hops = Vec::from_iter((0..missing).map(|_| self.next_hops(cut.clone())));
        let mut workers = self.workers.split_off(self.workers.len() - lent);
        let transcripts = workers.iter().map(|worker| worker.party.pass_transcripts()).collect();
        let body = move || {
            workers.iter_mut().for_each(|worker| worker.is_ahead = true);
            let mut rota = workers[0].new_rota();
            let set_ups =
                all_hops.into_iter().map(|hops| set_up(hops(), Vec::new(), ways, &mut workers, &mut rota));
            let set_ups = set_ups.collect();
            (workers, set_ups)
        };
        let thread = thread::spawn("tags-ahead", body).expect("a thread can be started");
        self.ahead = Some(Ahead { cut, ways, transcripts, thread });
        Ok(())
    }

    fn is_ahead(&self, cut: &Cut, ways: Ways) -> bool {
        self.ahead.as_ref().is_some_and(|ahead| ahead.cut == *cut && ahead.ways == ways)
    }

    /// Whether the next route with these rows needs no hops of its own.
    pub(super) fn has_tags_for(&self, cut: &Cut) -> bool {
        self.is_ahead(cut, Ways::Forward) || self.is_ahead(cut, Ways::Both)
    }

    /// A route whose tags went ahead, if there is one of this kind.
    pub(super) fn take_tagged(&mut self, cut: &Cut, ways: Ways) -> Result<Option<SetUp>, Fault> {
        if self.is_ahead(cut, ways) {
            self.take_over()?;
        }
        Ok(self.ready.iter().position(|ready| ready.is_for(cut, ways)).map(|place| self.ready.remove(place)))
    }

    /// Waits for all that is ahead. Its passes count as made now, so the next check has their claims and transcripts.
    pub fn take_over(&mut self) -> Result<(), Fault> {
        let Some(Ahead { thread, .. }) = self.ahead.take() else { return Ok(()) };
        let (mut workers, set_ups) = thread.join().unwrap_or_else(|bug| resume_unwind(bug));
        workers.iter_mut().for_each(|worker| worker.is_ahead = false);
        self.workers.extend(workers);
        self.spare(self.workers[0].spared);
        for mut set_up in set_ups? {
            self.claims.append(&mut set_up.claims);
            self.ready.push(set_up);
        }
        Ok(())
    }
}
