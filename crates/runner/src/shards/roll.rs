//! Which of a server's workers are fit for the next attempt. The server asks each twice a second.

use std::{
    convert::Infallible,
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use gridlock_platform::network::Event;
use gridlock_platform::sync::Mutex;
use gridlock_platform::{clock, thread};
use gridlock_protocol::{CIRCUIT, Charter, RunId, WorkerHealth, WorkerStatus};
use gridlock_rules::run::{Machines, Servers};
use gridlock_sharing::ServerId;

use super::calls::{Call, RELEASE, Report};
use super::witness::{self, Testimony};
use crate::links::{CallTime, Messages, Port};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Shorter than any attempt's timeout, so a worker whose silence has ended one attempt is not in the next.
const TIME_TO_ANSWER: Duration = Duration::from_secs(2);
/// Of the other six, two may be down or lying, and one slow call must not cost a worker its place.
const FEWEST_SERVERS_REACHED: usize = 3;
/// A worker that has cost its operator so many attempts sits out the rest of that run.
const MOST_STRIKES: usize = 2;

#[derive(Default)]
pub(crate) struct Roll(Vec<Worker>);

#[derive(Default)]
struct Worker {
    address: String,
    /// Its last answer, unless it has failed to answer since.
    report: Mutex<Option<Report>>,
    /// What each other server last said of it, since it began to answer.
    testimonies: Mutex<[Option<Testimony>; ServerId::COUNT]>,
    /// The run of each attempt that it has ended lately.
    strikes: Mutex<Vec<RunId>>,
    /// The run in which the other members could not call it, unless they have since.
    missed_in: Mutex<Option<RunId>>,
    /// The run in which its server has left it out, to fall back on fewer machines or to avoid a broken link.
    idle_in: Mutex<Option<RunId>>,
}

impl Roll {
    pub fn new(addresses: Vec<String>) -> Self {
        let worker = |address| Worker { address, ..Worker::default() };
        Self(addresses.into_iter().map(worker).collect())
    }

    /// Asks until the runner stops.
    pub fn keep(&self, port: &Port, charter: &Charter, stopping: &AtomicBool) {
        thread::scope(|scope| {
            for worker in &self.0 {
                scope.spawn(|| worker.keep_asking(port, charter, stopping));
                for peer in Servers::ALL.without(port.me).iter() {
                    scope.spawn(move || worker.keep_asking_a_witness(port, peer, stopping));
                }
            }
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The addresses of those that can have a shard now, if the other members reach them. Each committee tries for itself,
    /// since liars may have sat in the last.
    pub fn offer(&self, run: RunId, machines: Machines) -> Vec<String> {
        self.0.iter().for_each(|worker| *worker.idle_in.lock() = None);
        let mut fit = Vec::from_iter(self.0.iter().filter(|worker| {
            matches!(worker.status(Some(run)).health, WorkerHealth::Ready | WorkerHealth::Unreachable)
        }));
        for worker in fit.split_off(machines.of(1 + fit.len()) - 1) {
            tracing::warn!(worker = worker.address, "going on without a worker, since attempts keep failing");
            *worker.idle_in.lock() = Some(run);
        }
        fit.into_iter().map(|worker| worker.address.clone()).collect()
    }

    /// The server, and the workers that the next run could use.
    pub fn machines(&self) -> u64 {
        1 + self.statuses(None).iter().filter(|worker| worker.health == WorkerHealth::Ready).count() as u64
    }

    pub fn strike(&self, address: &str, run: RunId) {
        tracing::warn!(worker = address, "a worker has ended an attempt");
        for worker in self.0.iter().filter(|worker| worker.address == address) {
            let mut strikes = worker.strikes.lock();
            strikes.retain(|&earlier| earlier == run);
            strikes.push(run);
        }
    }

    pub fn note_reach(&self, address: &str, run: RunId, is_reached: bool) {
        for worker in self.0.iter().filter(|worker| worker.address == address) {
            *worker.missed_in.lock() = (!is_reached).then_some(run);
        }
    }

    pub fn note_broken_link(&self, address: &str, run: RunId) {
        for worker in self.0.iter().filter(|worker| worker.address == address) {
            *worker.idle_in.lock() = Some(run);
        }
    }

    /// In the order of the settings. `run` is the one in progress.
    pub fn statuses(&self, run: Option<RunId>) -> Vec<WorkerStatus> {
        self.0.iter().map(|worker| worker.status(run)).collect()
    }
}

impl Worker {
    fn status(&self, run: Option<RunId>) -> WorkerStatus {
        let strikes = self.strikes.lock().iter().filter(|&&strike| Some(strike) == run).count();
        let report = self.report.lock();
        let health = match &*report {
            None => WorkerHealth::Silent,
            Some(report) if (&*report.release, report.circuit) != (RELEASE, CIRCUIT) => {
                WorkerHealth::OtherRelease
            }
            Some(report) if report.servers_reached < FEWEST_SERVERS_REACHED => WorkerHealth::CutOff,
            Some(_) if strikes >= MOST_STRIKES => WorkerHealth::SittingOut,
            Some(_) if run.is_some() && *self.missed_in.lock() == run => WorkerHealth::Unreachable,
            Some(_) if run.is_some() && *self.idle_in.lock() == run => WorkerHealth::SittingOut,
            Some(_) if !witness::vouch_for(&*self.testimonies.lock()) => WorkerHealth::Unreachable,
            Some(_) => WorkerHealth::Ready,
        };
        WorkerStatus { health, peak_rss_bytes: report.as_ref().map_or(0, |report| report.peak_rss_bytes) }
    }

    fn keep_asking(&self, port: &Port, charter: &Charter, stopping: &AtomicBool) {
        let mut is_first = true;
        let mut call_time = CallTime::from(TIME_TO_ANSWER);
        while !stopping.load(Relaxed) {
            let Err(error) = self.ask(port, charter, &mut call_time, stopping);
            if (self.report.lock().take().is_some() || is_first) && !stopping.load(Relaxed) {
                tracing::warn!(worker = self.address, %error, "a worker does not answer");
            }
            is_first = false;
            thread::sleep(ASK_EVERY);
        }
    }

    fn keep_asking_a_witness(&self, port: &Port, peer: ServerId, stopping: &AtomicBool) {
        let mut call_time = CallTime::from(TIME_TO_ANSWER);
        let mut heard_at = clock::now();
        while !stopping.load(Relaxed) {
            let last = self.testimonies.lock()[peer.index()];
            let is_due = last.is_none() || clock::since(heard_at) > witness::ASK_AGAIN_AFTER;
            let does_answer = self.report.lock().is_some();
            if is_due
                && does_answer
                && let Some(testimony) = witness::ask(port, peer, &self.address, &mut call_time)
            {
                if testimony == Testimony::Missed && last != Some(testimony) {
                    tracing::warn!(worker = self.address, %peer, "another server says that it cannot call a worker");
                }
                self.testimonies.lock()[peer.index()] = Some(testimony);
                heard_at = clock::now();
            }
            thread::sleep(ASK_EVERY);
        }
    }

    fn ask(
        &self,
        port: &Port,
        charter: &Charter,
        call_time: &mut CallTime,
        stopping: &AtomicBool,
    ) -> io::Result<Infallible> {
        let due = || -> Instant { clock::now() + TIME_TO_ANSWER };
        let mut wire = call_time.limit(|deadline| Call::Roll.make(port, &self.address, deadline))?;
        while !stopping.load(Relaxed) {
            wire.send(&charter.terms().operators, due())?;
            let report = wire.recv(due())?;
            if self.report.lock().replace(report).is_none() {
                tracing::info!(worker = self.address, "a worker answers");
                *self.testimonies.lock() = Default::default();
            }
            // A hang-up ends this wait, so the next attempt goes without a worker that has just been killed.
            wire.stream.wait(Event::Readable, ASK_EVERY)?;
        }
        Err(io::ErrorKind::Interrupted.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: &str = "w:1";

    fn with_a_missed_worker() -> Roll {
        let roll = Roll::new(vec![ADDRESS.into()]);
        let report =
            Report { release: RELEASE.into(), circuit: CIRCUIT, servers_reached: 6, peak_rss_bytes: 0 };
        *roll.0[0].report.lock() = Some(report);
        roll.0[0].testimonies.lock().fill(Some(Testimony::Reached));
        roll.note_reach(ADDRESS, RunId::FIRST, false);
        roll
    }

    /// Two liars and one lost call make three denials. That must not cost the honest five a worker.
    #[test]
    fn a_worker_that_one_committee_missed_is_offered_to_the_next() {
        assert_eq!(with_a_missed_worker().offer(RunId::FIRST, Machines::All), [ADDRESS]);
    }

    #[test]
    fn a_worker_sits_out_only_while_its_server_falls_back() {
        let (roll, run) = (with_a_missed_worker(), RunId::FIRST);
        roll.note_reach(ADDRESS, run, true);
        assert!(roll.offer(run, Machines::Half).is_empty());
        assert_eq!(roll.statuses(Some(run))[0].health, WorkerHealth::SittingOut);
        assert_eq!(roll.offer(run, Machines::All), [ADDRESS]);
    }

    /// No committee calls it between runs, so the mark of a short fault would stay.
    #[test]
    fn it_counts_as_unreachable_only_in_that_run() {
        let health = |run| with_a_missed_worker().statuses(run)[0].health;
        assert_eq!(health(Some(RunId::FIRST)), WorkerHealth::Unreachable);
        assert_eq!(health(None), WorkerHealth::Ready);
    }
}
