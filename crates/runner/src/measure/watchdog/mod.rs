//! Holds a committee to its [`Allowance`] between two checkpoints. It only ever costs time: nothing here bears on what
//! is computed or on what is revealed.
//!
//! The log replaces a slow committee at a checkpoint. A member gives up sooner only if another is *silent*, or if the
//! work since the last checkpoint is so far behind that the next is *overdue*.

use std::time::Duration;

use gridlock_protocol::WITNESSES;
use gridlock_rules::run::{Allowance, Complaint, LEAST_RESERVE, RunFault, Servers, Work};
use gridlock_sharing::ServerId;

use crate::{
    links::{Liveness, Meter},
    measure::silences::{NOISE, Silences},
};

/// How often the watchdog looks, and how often members send heartbeats.
pub(crate) const TICK: Duration = Duration::from_millis(100);
/// A longer tick means that this server was itself paused, which is nobody else's fault.
pub(crate) const LONGEST_TICK: Duration = Duration::from_millis(300);

/// Setting up and sealing take trips that the circuit does not count, so each step may have this many layers more.
const SPARE_LAYERS: u64 = 100;

/// Members read of their selection at different moments, and then call ports that liars may be flooding.
pub(crate) fn time_to_connect(allowance: Allowance) -> Duration {
    allowance.in_hand.min(2 * allowance.grace)
}

pub(crate) struct Watchdog {
    me: ServerId,
    heard: Servers,
    silences: [Silences; ServerId::COUNT],
    now: Reading,
    /// As each interval of this attempt ended.
    intervals: Vec<Reading>,
    step: Step,
    /// When the checkpoint that is being sealed should be.
    seal_due_at: Option<Duration>,
    /// When the others should have attested to what this member has.
    votes_due_at: Option<Duration>,
}

/// Two times since the committee was selected.
#[derive(Clone, Copy, Default)]
struct Reading {
    /// The sum of all ticks.
    sat: Duration,
    /// What this member's work has earned.
    allowed: Duration,
}

/// The step in progress, with the checkpoint after it.
#[derive(Default)]
struct Step {
    /// The attempt's work when it began.
    began_at: Work,
    /// The messages of the busiest channel of each tick. Each layer has one at least.
    messages: u64,
    /// What the timetable has given it so far.
    scheduled: Duration,
}

/// What the log says of the attempt.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub allowance: Allowance,
    /// How many of its checkpoints count.
    pub saved: usize,
    /// If not, work earns no time while a seal is overdue. Liars could otherwise throw away two intervals at once.
    pub is_patient: bool,
}

impl Watchdog {
    pub fn new(me: ServerId) -> Self {
        Self {
            me,
            heard: Servers::default(),
            silences: Default::default(),
            now: Reading::default(),
            intervals: Vec::new(),
            step: Step::default(),
            seal_due_at: None,
            votes_due_at: None,
        }
    }

    /// Counts time against the committee.
    pub fn spend(&mut self, time: Duration) {
        self.now.sat += time;
    }

    /// All members have had to read or write the same, which `took` this one so long. The others may take twice that.
    pub fn allow_for_disks(&mut self, took: Duration) {
        self.now.allowed += 2 * took;
    }

    pub fn begin_step(&mut self, meter: &Meter) {
        self.step = Step { began_at: meter.work(), ..Step::default() };
    }

    /// The interval could end here, and goes on to spare a checkpoint. Its time so far then counts as a delay until it is
    /// saved. So liars who wait for that moment to stand still can throw away no more than after a short interval.
    pub fn prolong_interval(&mut self) {
        self.now.allowed = self.after(self.intervals.len()).allowed;
    }

    pub fn end_interval(&mut self) {
        self.intervals.push(self.now);
    }

    /// Says how soon a checkpoint should be sealed, or that it is.
    pub fn expect_seal(&mut self, within: Option<Duration>) {
        self.seal_due_at = within.map(|time| self.now.sat + time);
    }

    /// Says how soon the others should have attested, or that they have.
    pub fn expect_votes(&mut self, within: Option<Duration>) {
        self.votes_due_at = within.map(|time| self.votes_due_at.unwrap_or(self.now.sat + time));
    }

    /// How long the committee has sat since the end of the `saved` intervals.
    pub fn unsaved(&self, saved: usize) -> Duration {
        self.now.sat - self.after(saved).sat
    }

    /// `time_for` is the timetable.
    pub fn tick(
        &mut self,
        tick: Duration,
        terms: Terms,
        liveness: &[Liveness],
        meter: &Meter,
        time_for: impl Fn(Work) -> Duration,
    ) -> Result<(), Complaint> {
        self.spend(tick);
        self.listen(tick, terms.allowance, liveness)?;
        // Once the result is sealed we wait only for the disk and the log.
        let earned =
            if meter.is_closed() { tick } else { terms.allowance.time_for(self.earn(meter, time_for)) };
        let before = self.after(terms.saved);
        let unsaved = self.unsaved(terms.saved);
        // No interval is so quick that it may then stand still for long.
        let most = self.now.allowed.max(before.allowed + unsaved + LEAST_RESERVE);
        if terms.is_patient || self.seal_due_at.is_none_or(|due| self.now.sat <= due) {
            self.now.allowed = most.min(self.now.allowed + earned);
        }

        let behind = unsaved.saturating_sub(self.now.allowed - before.allowed);
        let without_votes = self.votes_due_at.map_or(Duration::ZERO, |due| self.now.sat.saturating_sub(due));
        // Lateness names nobody, so a member that is still calling another, or is silent, comes first.
        if behind + without_votes <= terms.allowance.in_hand || self.heard.len() < liveness.len() {
            return Ok(());
        }
        if let Some(silent) = liveness.iter().find(|it| is_silent(it)) {
            return Err(self.complaint_of_silence(silent.peer, liveness));
        }
        Err(if without_votes > behind { RunFault::DidNotAttest } else { RunFault::Overdue }.by_someone())
    }

    fn after(&self, intervals: usize) -> Reading {
        self.intervals[..intervals.min(self.intervals.len())].last().copied().unwrap_or_default()
    }

    fn listen(
        &mut self,
        tick: Duration,
        allowance: Allowance,
        liveness: &[Liveness],
    ) -> Result<(), Complaint> {
        for &Liveness { peer, silence, is_heard } in liveness {
            let earlier = &mut self.silences[peer.index()];
            earlier.let_time_pass(tick);
            if !self.heard.contains(peer) {
                // It may still be calling another, and then knows better who is at fault.
                if is_heard {
                    self.heard.insert(peer);
                } else if silence > time_to_connect(allowance) + NOISE {
                    return Err(RunFault::Silent.by(peer));
                }
            } else if is_heard {
                earlier.note(silence);
            } else if earlier.exceed(allowance.grace, silence) {
                return Err(self.complaint_of_silence(peer, liveness));
            }
        }
        Ok(())
    }

    /// Three others do not fail at once, so then it is this server's own link.
    fn complaint_of_silence(&self, peer: ServerId, liveness: &[Liveness]) -> Complaint {
        let is_cut_off = liveness.iter().filter(|it| is_silent(it)).count() >= WITNESSES;
        RunFault::Silent.by(if is_cut_off { self.me } else { peer })
    }

    /// What the timetable gives the work since the last call. Only this server's own work counts, and the circuit fixes
    /// how much there is. Layers are announced before they are done, so they count only as fast as messages leave.
    /// Messages alone would not do: liars could let the lanes through one after another.
    fn earn(&mut self, meter: &Meter, time_for: impl Fn(Work) -> Duration) -> Duration {
        let step = &mut self.step;
        let work = meter.work() - step.began_at;
        step.messages += meter.take_most_messages();
        let scheduled = time_for(Work { layers: step.messages.min(work.layers + SPARE_LAYERS), ..work });
        let earned = scheduled.saturating_sub(step.scheduled);
        step.scheduled += earned;
        earned
    }
}

fn is_silent(member: &Liveness) -> bool {
    member.silence > NOISE && !member.is_heard
}

#[cfg(test)]
pub(crate) mod tests;
