//! Puts checkpoints and the result on disk and in the log, one at a time, while the committee goes on.
//!
//! That overlap is safe. What is sealed has been verified, and work that runs ahead of a checkpoint
//! which never commits is dropped like any other failed interval.

use std::{io, time::Duration};

use gridlock_custody::SealingSeeds;
use gridlock_platform::clock;
use gridlock_platform::sync::channel::Receiver;
use gridlock_protocol::encode;
use gridlock_rules::run::{Checkpoint, Complaint, Timing, Vote};

use crate::{
    committee::member::{MemberContext, computing},
    files::store::Pin,
    sealed::{
        archive,
        checkpoint::{self, SealedPart},
        reseal::Resealed,
        results,
    },
};

/// Something that the committee has sealed.
pub(crate) enum Work<'a> {
    Checkpoint(checkpoint::Sealed, Box<SealingSeeds>, Timing),
    Result(Box<results::Sealed>, Option<Box<Resealed<'a>>>),
}

pub(crate) struct CheckpointWriter<'a> {
    context: &'a MemberContext<'a>,
    /// The parts of the last checkpoint.
    parts: Vec<SealedPart>,
    next_number: u32,
}

impl<'a> CheckpointWriter<'a> {
    pub fn new(context: &'a MemberContext<'a>, parts: Vec<SealedPart>) -> Self {
        Self { context, parts, next_number: context.active.next_checkpoint() }
    }

    pub fn run(mut self, queue: Receiver<Work<'_>>) -> Result<(), Complaint> {
        for work in queue {
            let (began, mut pin) = (clock::now(), self.context.cx.store.pin());
            let report = &self.context.cx.report;
            let vote = report.while_writing(|| self.write(work, &mut pin)).map_err(|error| {
                tracing::error!(%error, "cannot store what the committee has sealed");
                self.context.local_fault()
            })?;
            let stored_in = clock::since(began);
            self.attest(vote, stored_in);
            tracing::debug!(?stored_in, logged_in = ?clock::since(began), "attested");
            self.next_number += 1;
        }
        Ok(())
    }

    fn write(&mut self, work: Work<'_>, pin: &mut Pin<'_>) -> io::Result<Vote> {
        let MemberContext { active, attempt, books, .. } = self.context;
        match work {
            Work::Result(sealed, resealed) => {
                let refresh = resealed.zip(books.roster.to_refresh.as_ref());
                let refresh =
                    refresh.map(|(resealed, kept)| resealed.write(kept, &sealed.links, pin)).transpose()?;
                let mut outcome = sealed.write(active.run, attempt.id, &books.roster, pin)?;
                outcome.archive = archive::write(self.context.cx, &books.roster.archived, pin)?;
                outcome.refresh = refresh;
                Ok(Vote::Finish(outcome.into()))
            }
            Work::Checkpoint(sealed, keys, timing) => {
                let progress_ppm = (sealed.progress * 1e6) as u32;
                let written = sealed.write(&self.parts, &keys, pin)?;
                // The vote also speaks for the parts that earlier checkpoints wrote.
                written.files().iter().for_each(|file| pin.hold(file.name()));
                let manifest = pin.write_blob(&encode(&written))?;
                self.parts = written.parts;
                let checkpoint = Checkpoint { number: self.next_number, manifest, progress_ppm };
                Ok(Vote::Checkpoint { checkpoint, timing })
            }
        }
    }

    /// Returns only when all five have attested or the attempt is over, since until then our vote can
    /// count and its files must stay pinned. A slow log is no member's fault, so the others' time
    /// runs only once the log shows our own vote. Their disks may take twice as long as ours, which took `stored_in`.
    fn attest(&self, vote: Vote, stored_in: Duration) {
        let MemberContext { cx, active, watchdog, .. } = self.context;
        let mut ballot = cx.ballot(active.entry(vote));
        while let Some((now, attempt)) = computing(cx, active)
            && now.next_checkpoint() <= self.next_number
        {
            if attempt.attested.contains_key(&cx.me) {
                watchdog.lock().expect_votes(Some(stored_in));
            } else {
                ballot.cast();
            }
            cx.pause();
        }
        watchdog.lock().expect_votes(None);
    }
}
