//! What a server does when attempts keep failing, whatever the cause: it offers fewer machines, and reports ready later.
//!
//! This is no part of the replicated state, and changes only what a server says. Each reads it off the log as it
//! follows that. One that has just started cannot tell which aborts came after the last checkpoint, and counts from the
//! latest. Servers need not agree: the middle offer decides on the machines, and three that are ready end all pauses.

use std::{collections::BTreeMap, time::Duration};

use gridlock_protocol::{RunId, WITNESSES};

use super::{AbortedAttempt, ActiveRun, Attempt, RunFault, RunStage, Servers};

/// The pause grows by this with each abort of the committee that is next.
const PAUSE_AN_ABORT: Duration = Duration::from_secs(3);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// If one machine fails too, it may be too small. So one attempt in so many then has all again.
const ALL_AGAIN_ONE_IN: u8 = 4;
/// Fewer machines are no cure for one that plainly failed. So this many such aborts count as one, in case they misled.
const PLAIN_FAILURES_AN_ABORT: u32 = 4;

/// The aborts since a run's last checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Fallback {
    /// The run, and the checkpoint that it lacks.
    awaited: Option<(RunId, u32)>,
    /// Aborts of earlier attempts have been counted, or came before the checkpoint.
    uncounted_from: u32,
    /// How often each committee was aborted.
    by_committee: BTreeMap<Servers, u32>,
    /// The [`weight`] of the aborts, by committee and suspects. A checkpoint on fewer machines leaves this as it is.
    by_suspects: BTreeMap<(Servers, Servers), u32>,
    /// Those of the latest attempt.
    machines: Machines,
}

/// How many of its operator's machines a member offers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Machines {
    /// The server and its workers.
    #[default]
    All,
    /// Rounded up.
    Half,
    /// The server alone.
    One,
}

impl Fallback {
    /// Takes note of a selection or an attempt. It may be told of each any number of times.
    pub fn follow(&mut self, active: &ActiveRun) {
        if self.awaited.is_some_and(|(run, _)| run != active.run) {
            *self = Self::default();
        }
        let awaited = (active.run, active.next_checkpoint());
        if self.awaited.replace(awaited) != Some(awaited) && active.checkpoint.is_some() {
            let is_selecting = matches!(active.stage, RunStage::Selecting(_));
            self.uncounted_from = active.attempt_number.saturating_sub(is_selecting.into());
            self.by_committee.clear();
            if self.machines == Machines::All {
                self.by_suspects.clear();
            }
        }
        for abort in active.setbacks.aborts.iter().filter(|it| it.attempt_number >= self.uncounted_from) {
            *self.by_committee.entry(abort.committee).or_default() += 1;
            *self.by_suspects.entry((abort.committee, abort.suspects())).or_default() += weight(abort);
        }
        self.uncounted_from = active.attempt_number;
        if let RunStage::Computing(attempt) = &active.stage {
            self.machines = self.machines_for(attempt);
        }
    }

    /// What to offer in the latest attempt.
    pub fn machines(&self) -> Machines {
        self.machines
    }

    /// How long after the start of a selection to report ready.
    ///
    /// Only the aborts of the best committee count. So while five sound servers have wasted nothing, liars gain no pause.
    pub fn pause(&self, active: &ActiveRun) -> Duration {
        // One of three is honest. To stay away after it has come would leave the committee to liars.
        let is_early = matches!(&active.stage, RunStage::Selecting(call) if call.ready.len() < WITNESSES);
        let next = active.committees.best_among(Servers::ALL).filter(|_| is_early);
        let aborts = next.and_then(|it| self.by_committee.get(&it)).copied().unwrap_or(0);
        (PAUSE_AN_ABORT * aborts).min(LONGEST_PAUSE)
    }

    /// An abort counts unless a suspect of it now stands by. Liars can make honest members blame each other, so nothing counts
    /// until this very committee has failed. The first abort is let off, since servers then test their workers' links.
    fn machines_for(&self, attempt: &Attempt) -> Machines {
        let (mut own, mut all) = (0, 0);
        for (&(committee, suspects), &weight) in &self.by_suspects {
            own += if committee == attempt.members() { weight } else { 0 };
            all += if suspects.is_within(attempt.members()) { weight } else { 0 };
        }
        match all / PLAIN_FAILURES_AN_ABORT {
            _ if own < PLAIN_FAILURES_AN_ABORT => Machines::All,
            0 | 1 => Machines::All,
            2 => Machines::Half,
            // By lot, since a fixed rhythm could fall in step with the committees' turns.
            4.. if attempt.id.0[0].is_multiple_of(ALL_AGAIN_ONE_IN) => Machines::All,
            _ => Machines::One,
        }
    }
}

/// A machine that dies or pauses shows as one of the first four. A link between shards shows as `Unreachable`.
fn weight(abort: &AbortedAttempt) -> u32 {
    match abort.complaint.fault {
        RunFault::Restarted | RunFault::Disconnected | RunFault::Silent | RunFault::Local => 1,
        _ => PLAIN_FAILURES_AN_ABORT,
    }
}

impl ActiveRun {
    /// Whether a link between workers may have ended an attempt, so that those of `members` had better test theirs.
    pub fn doubts_the_links_of(&self, members: Servers) -> bool {
        self.setbacks.aborts.iter().any(|abort| match abort.complaint.fault {
            RunFault::Unreachable | RunFault::Local => true,
            RunFault::Overdue | RunFault::Disconnected => abort.committee == members,
            _ => false,
        })
    }
}

impl Machines {
    /// How many that is, for an operator that has `all`.
    pub fn of(self, all: usize) -> usize {
        match self {
            Self::All => all,
            Self::Half => all.div_ceil(2),
            Self::One => 1,
        }
    }
}
