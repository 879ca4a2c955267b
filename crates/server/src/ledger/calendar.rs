//! When the open run closes, and which run a book is in time for. No one clock decides either.
//! `docs/cutoffs.md` says what each rule assumes of the clocks.

use std::collections::BTreeMap;

use gridlock_charter::{Cutoff, QUORUM, SERVERS, Schedule, ScheduleMode, ServerId};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// Any four servers outvote the other three, such as two liars and a wrong clock.
const MAJORITY: usize = SERVERS / 2 + 1;

/// The open run's cutoff, and what the servers' clocks say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    /// `None` until a majority first agree on it, and for ever if the charter has no cutoffs.
    next: Option<Cutoff>,
    /// Each server's latest reading since the last close, the operators' request, and its own start.
    readings_ms: BTreeMap<ServerId, i64>,
    /// The mode in which five operators have asked that the open run close now.
    requested: Option<ScheduleMode>,
}

impl Calendar {
    /// The open run's cutoff. It is in the past while the close is late.
    pub fn next(&self) -> Option<Cutoff> {
        self.next
    }

    /// Whether `server` should tell the time, because its last reading no longer stands for `now_ms`.
    pub fn wants(&self, schedule: &Schedule, server: ServerId, now_ms: i64) -> bool {
        let last_ms = self.readings_ms.get(&server);
        match self.requested {
            Some(_) => last_ms.is_none(),
            None => {
                last_ms.and_then(|&ms| self.implied_by(schedule, ms)) != self.implied_by(schedule, now_ms)
            }
        }
    }

    /// Takes a reading in place of the server's last. If that closes the open run, gives its cutoff.
    pub(super) fn count_reading(
        &mut self,
        schedule: &Schedule,
        server: ServerId,
        now_ms: i64,
    ) -> Option<Cutoff> {
        self.readings_ms.insert(server, now_ms);
        if self.next.is_none() {
            let implied = self.implied_by(schedule, now_ms);
            let agreeing = self.readings_ms.values().filter(|&&ms| self.implied_by(schedule, ms) == implied);
            self.next = implied.filter(|_| agreeing.count() >= MAJORITY);
        }
        let closed = match self.requested {
            Some(mode) => self.close_on_request(schedule, mode)?,
            // Skipping a cutoff takes the same five clocks as closing a run at it.
            None => self.pass_cutoff(schedule, self.reached_by(QUORUM)?)?,
        };
        self.readings_ms.clear();
        self.requested = None;
        Some(closed)
    }

    /// Has the open run close as soon as five servers have told the time anew.
    pub(super) fn request_close(&mut self, mode: ScheduleMode) {
        if self.requested.is_none() {
            self.requested = Some(mode);
            self.readings_ms.clear();
        }
    }

    /// Takes back a server's reading.
    pub(super) fn withdraw(&mut self, server: ServerId) {
        self.readings_ms.remove(&server);
    }

    /// The run is dated by the median of five readings, which lies between two honest ones. If its close
    /// was overdue, it keeps its cutoff instead, and the next run gets a later one.
    fn close_on_request(&mut self, schedule: &Schedule, mode: ScheduleMode) -> Option<Cutoff> {
        self.reached_by(QUORUM)?;
        let median = timestamp(self.reached_by(QUORUM.div_ceil(2))?);
        let at = self.next.map_or(median, |cutoff| cutoff.at.min(median));
        let overdue = self.pass_cutoff(schedule, self.reached_by(MAJORITY)?);
        Some(Cutoff { at: overdue.map_or(at, |cutoff| cutoff.at), mode })
    }

    /// If the open run's cutoff has come by `now_ms`, gives it and moves on to the first that has not.
    fn pass_cutoff(&mut self, schedule: &Schedule, now_ms: i64) -> Option<Cutoff> {
        let passed = self.next.filter(|cutoff| cutoff.at <= timestamp(now_ms))?;
        self.next = schedule.cutoff_after(timestamp(now_ms));
        Some(passed)
    }

    /// The cutoff that would be next if this reading were right, unless that is the open run's.
    fn implied_by(&self, schedule: &Schedule, reading_ms: i64) -> Option<Cutoff> {
        let time = timestamp(reading_ms);
        self.next.is_none_or(|cutoff| cutoff.at <= time).then(|| schedule.cutoff_after(time))?
    }

    /// The latest time that so many servers' readings have reached.
    fn reached_by(&self, servers: usize) -> Option<i64> {
        let mut readings_ms: Vec<_> = self.readings_ms.values().copied().collect();
        readings_ms.sort_unstable();
        readings_ms.into_iter().nth_back(servers - 1)
    }
}

/// A liar's reading may be out of range.
fn timestamp(ms: i64) -> Timestamp {
    Timestamp::from_millisecond(ms).unwrap_or(if ms < 0 { Timestamp::MIN } else { Timestamp::MAX })
}
