//! Drives the circuit on shares, and seals its state at the end of each segment and its output at the
//! end of all. One member and one run last as long as the committee does, since setting up is costly.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc::SyncSender},
    time::{Duration, Instant},
};

use gridlock_clearing::{Job, PartId, Run, lanes_for};
use gridlock_kernels::memory::KeepFreedPages;
use gridlock_mpc::{self as committee, Committee, Member, Tuning};
use gridlock_protocol::WITNESSES;
use gridlock_rules::run::{Complaint, Fault, Servers};

use crate::{
    attempt::{Office, computing},
    checkpoint,
    keys::{self, Keys, Purpose},
    laps::{self, Lap},
    links::{Channel, Lanes, Talk},
    results,
    scribe::Work,
    worker::Start,
};

/// From this round trip on, a committee sends more to wait less.
const FAR_APART: Duration = Duration::from_millis(8);

pub(crate) fn tuning(job: &Job) -> Tuning {
    Tuning::for_lanes(lanes_for(job))
}

struct Computer<'a> {
    office: &'a Office<'a>,
    control: Channel,
    member: Member,
    /// The parts of the last checkpoint.
    sealed: BTreeSet<PartId>,
    /// How many checkpoints this attempt has sealed.
    sealings: u32,
}

/// Computes from `start` to the result, and hands what it seals to the scribe.
pub(crate) fn compute(
    office: &Office<'_>,
    mut control: Channel,
    lanes: Lanes,
    start: Start,
    sealed: BTreeSet<PartId>,
    scribe: SyncSender<Work>,
) -> Result<(), Complaint> {
    let Office { cx, active, attempt, books, .. } = office;
    let job = &books.roster.job;
    let keys = keys::deal(&mut control, cx.me, Purpose::Checkpoints(active.run))?;
    let seems_far = *cx.round_trip.lock() >= FAR_APART;
    let tuning = if agree(&mut control, seems_far)? { tuning(job).far_apart() } else { tuning(job) };
    let transport = Arc::new(lanes);
    #[cfg(feature = "testing")]
    let transport = crate::testing::tampered(transport, cx.tamper.lock().clone());
    let member = Member::new(cx.me, committee_of(attempt.members()), &attempt.id.0, tuning, transport)
        .map_err(|fault| complaint_of(&fault))?;
    let mut computer = Computer { office, control, member, sealed, sealings: 0 };
    let mut run = match start {
        Start::Input(input) => Run::start(job, input),
        Start::Checkpoint { cursor, parts } => Run::resume(job, &cursor, parts),
    }
    .map_err(|error| computer.blame(&error))?;

    let mut lap = Lap::new(office.seated_at, &run, 0);
    while !run.is_done() {
        // The step comes first, so that every checkpoint is further on than the one before.
        computer.step(&mut run)?;
        cx.report.set_step(active.round, &run);
        let wish = lap.began.elapsed() >= computer.segment() && computer.is_log_up_to_date();
        if !run.is_done() && agree(&mut computer.control, wish)? {
            let checkpoint = computer.seal_checkpoint(&run, &keys)?;
            let next = Lap::new(Instant::now(), &run, office.meter.bytes_sent());
            let timing = lap.until(&next, *cx.round_trip.lock());
            tracing::debug!(timing.took_ms, timing.par_ms, "ended a segment");
            lap = next;
            scribe
                .send(Work::Checkpoint(checkpoint, keys.clone().into(), timing))
                .map_err(|_| office.local_fault())?;
        }
    }
    scribe.send(Work::Result(computer.seal_result(run)?.into())).map_err(|_| office.local_fault())
}

/// Clocks differ, so members vote, and then compare what they have concluded. A liar who splits the
/// vote is caught there, before honest members can go different ways.
fn agree(control: &mut Channel, wish: bool) -> Result<bool, Complaint> {
    let theirs = control.swap(Talk::Wish.step(), &[wish.into()])?;
    let wishes = usize::from(wish) + theirs.iter().filter(|(_, wish)| wish[0] != 0).count();
    let is_carried = wishes >= WITNESSES;
    let conclusions = control.swap(Talk::Conclusion.step(), &[is_carried.into()])?;
    match conclusions.iter().find(|(_, conclusion)| conclusion[0] != u8::from(is_carried)) {
        Some((peer, _)) => Err(Fault::CheckFailed.by(*peer)),
        None => Ok(is_carried),
    }
}

impl Computer<'_> {
    /// How long the segment in progress should last.
    fn segment(&self) -> Duration {
        let Office { cx, active, books, seated_at, .. } = self.office;
        let (slots, strikes) = (books.roster.job.slots(), active.setbacks.segments_redone);
        cx.segment.unwrap_or_else(|| laps::length(slots, strikes, seated_at.elapsed()))
    }

    /// One step of the circuit. `tools/timeline.py` adds up what this logs.
    fn step(&mut self, run: &mut Run) -> Result<(), Complaint> {
        let (phase, began) = (run.phase(), Instant::now());
        let _pages = run.is_iterating().then(KeepFreedPages::for_now);
        run.step(&mut self.member).map_err(|error| self.blame(&error))?;
        let (and_gates, layers) = (run.cost().and_gates(), run.cost().layers());
        let (seconds, bytes_sent) = (began.elapsed().as_secs_f64(), self.office.meter.bytes_sent());
        tracing::debug!(phase, seconds, and_gates, layers, bytes_sent, "stepped");
        Ok(())
    }

    /// Whether every checkpoint sealed so far has committed. Until then another would only queue.
    fn is_log_up_to_date(&self) -> bool {
        let Office { cx, active, .. } = self.office;
        let due = active.next_checkpoint() + self.sealings;
        computing(cx, active).is_some_and(|(now, _)| now.next_checkpoint() == due)
    }

    fn seal_checkpoint(&mut self, run: &Run, keys: &Keys) -> Result<checkpoint::Sealed, Complaint> {
        let began = Instant::now();
        // The cursor follows from opened values alone, and each was verified when it was opened.
        let parts: BTreeSet<PartId> = run.parts().into_iter().collect();
        self.sealings += 1;
        let mut fresh = Vec::new();
        for id in parts.difference(&self.sealed) {
            let part = run.part(id);
            let mask = checkpoint::mask(&keys.seeds, id, self.sealings, part.len());
            let blob = self.member.seal(&part, mask).map_err(|fault| complaint_of(&fault))?;
            fresh.push((id.clone(), part.len(), blob));
        }
        let kept = parts.intersection(&self.sealed).cloned().collect();
        self.sealed = parts;
        let bytes: usize = fresh.iter().map(|(.., blob)| blob.len()).sum();
        tracing::info!(phase = run.phase(), progress = run.progress(), bytes, took = ?began.elapsed(), "sealed a checkpoint");
        Ok(checkpoint::Sealed {
            cursor: run.cursor(),
            sealing: self.sealings,
            progress: run.progress(),
            kept,
            fresh,
        })
    }

    fn seal_result(mut self, run: Run) -> Result<results::Sealed, Complaint> {
        let Office { cx, active, attempt, books, .. } = self.office;
        let (and_gates, layers) = (run.cost().and_gates(), run.cost().layers());
        tracing::info!(and_gates, layers, "sealing the result");
        let output = run.finish();
        let release_keys = keys::deal(&mut self.control, cx.me, Purpose::Release(active.run))?;
        let audit_keys = keys::deal(&mut self.control, cx.me, Purpose::Audit(active.run))?;
        let mut seal = |secret, mask| self.member.seal(secret, mask).map_err(|fault| complaint_of(&fault));
        let masks = results::statement_masks(&books.roster, &books.seeds, &release_keys.seeds, attempt.id);
        Ok(results::Sealed {
            slices: seal(&output.statements, masks)?,
            audit: seal(&output.audit, results::audit_mask(&audit_keys.seeds, attempt.id))?,
            release_keys,
            audit_keys,
            blocks: output.blocks,
            certified: output.certified,
            and_gates,
            layers,
        })
    }

    fn blame(&self, error: &gridlock_clearing::Error) -> Complaint {
        match error {
            gridlock_clearing::Error::Abort(abort) => {
                abort.cause().map_or(self.office.local_fault(), complaint_of)
            }
            _ => {
                tracing::error!(%error, "the circuit cannot go on");
                self.office.local_fault()
            }
        }
    }
}

pub(crate) fn committee_of(members: Servers) -> Committee {
    let is_outside = |pair: &gridlock_sharing::Pair| members.iter().all(|member| !pair.contains(member));
    Committee::without(gridlock_sharing::Pair::all().find(is_outside).expect("five members leave two out"))
}

/// A failed link has halted the meter already, with a better reason than can be given here.
fn complaint_of(fault: &committee::Fault) -> Complaint {
    if let committee::Fault::Link { peer, .. } = *fault {
        // That is also how an attempt ends that the log has called off.
        tracing::info!(%fault, "the circuit has stopped");
        return Fault::Disconnected.by(peer);
    }
    tracing::warn!(%fault, "a check failed");
    match *fault {
        committee::Fault::KeysDiffer(peer) | committee::Fault::TranscriptsDiffer { peer, .. } => {
            Fault::CheckFailed.by(peer)
        }
        _ => Fault::CheckFailed.by_someone(),
    }
}
