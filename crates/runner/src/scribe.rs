//! Puts checkpoints and the result on disk and in the log, one at a time, while the committee goes on.
//!
//! That overlap is safe. What is sealed has been verified, and work that runs ahead of a checkpoint
//! which never commits is dropped like any other failed segment.

use std::{io, sync::mpsc::Receiver, time::Instant};

use gridlock_protocol::encode;
use gridlock_rules::run::{Checkpoint, Complaint, Timing, Vote};

use crate::{
    archive,
    attempt::{Office, computing},
    checkpoint::{self, SealedPart},
    keys::Keys,
    results,
    store::Pin,
};

/// Disks differ more than links do, so a member has this many timeouts to vouch after we did.
const VOUCH_TIMEOUTS: u32 = 6;

/// Something that the committee has sealed.
pub(crate) enum Work {
    Checkpoint(checkpoint::Sealed, Box<Keys>, Timing),
    Result(Box<results::Sealed>),
}

pub(crate) struct Scribe<'a> {
    office: &'a Office<'a>,
    /// The parts of the last checkpoint.
    parts: Vec<SealedPart>,
    next_number: u32,
}

impl<'a> Scribe<'a> {
    pub fn new(office: &'a Office<'a>, parts: Vec<SealedPart>) -> Self {
        Self { office, parts, next_number: office.active.next_checkpoint() }
    }

    pub fn run(mut self, queue: Receiver<Work>) -> Result<(), Complaint> {
        for work in queue {
            let (began, mut pin) = (Instant::now(), self.office.cx.store.pin());
            let vote = self.write(work, &mut pin).map_err(|error| {
                tracing::error!(%error, "cannot store what the committee has sealed");
                self.office.local_fault()
            })?;
            let stored_in = began.elapsed();
            self.vouch(vote);
            tracing::debug!(?stored_in, logged_in = ?began.elapsed(), "vouched");
            self.next_number += 1;
        }
        Ok(())
    }

    fn write(&mut self, work: Work, pin: &mut Pin<'_>) -> io::Result<Vote> {
        let Office { active, attempt, books, watchdog, .. } = self.office;
        match work {
            Work::Result(sealed) => {
                let mut outcome = sealed.write(active.run, attempt.id, &books.roster, pin)?;
                outcome.archive = archive::write(self.office.cx, &books.roster.archived, pin)?;
                Ok(Vote::Finish(outcome.into()))
            }
            Work::Checkpoint(sealed, keys, timing) => {
                let progress_ppm = (sealed.progress * 1e6) as u32;
                let written = sealed.write(&self.parts, &keys, pin)?;
                let manifest = pin.write_blob(&encode(&written))?;
                self.parts = written.parts;
                let checkpoint = Checkpoint { number: self.next_number, manifest, progress_ppm };
                let watchdog = watchdog.lock();
                let (stragglers, saw_pauses) = (watchdog.stragglers(), watchdog.saw_pauses());
                Ok(Vote::Checkpoint { checkpoint, stragglers, saw_pauses, timing })
            }
        }
    }

    /// Returns only when all five have vouched or the attempt is over, since until then our vote can
    /// count and its files must stay pinned. A slow log is no member's fault, so the others' time
    /// runs only once the log shows our own vote.
    fn vouch(&self, vote: Vote) {
        let Office { cx, active, .. } = self.office;
        let (mut ballot, mut counted_at) = (cx.ballot(active.entry(vote)), None);
        while let Some((now, attempt)) = computing(cx, active) {
            if now.next_checkpoint() > self.next_number {
                break;
            }
            if !attempt.vouched.contains_key(&cx.me) {
                ballot.cast();
            } else if counted_at.get_or_insert_with(Instant::now).elapsed() > now.timeout() * VOUCH_TIMEOUTS {
                self.office.meter.halt(attempt.complaint_of_delay());
            }
            cx.pause();
        }
    }
}
