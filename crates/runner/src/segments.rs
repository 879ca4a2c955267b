//! Drives the circuit on shares, and seals its state at the end of each segment and its output at the
//! end of all. One member and one run last as long as the committee does, since setting up is costly.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc::SyncSender},
    time::{Duration, Instant},
};

use gridlock_charter::WITNESSES;
use gridlock_clearing::{Job, PartId, Run, lanes_for};
use gridlock_committee::{self as committee, Committee, Member, Tuning};

use crate::{
    Complaint, Fault, Servers, Timing,
    attempt::{Office, computing},
    checkpoint,
    keys::{self, Keys, Purpose},
    links::{Channel, Lanes, Talk},
    results,
    scribe::Work,
    worker::Start,
};

pub(crate) fn tuning(job: &Job) -> Tuning {
    Tuning::for_lanes(lanes_for(job))
}

/// A failure loses one segment, and a checkpoint costs a part of one. Both grow with the job: this
/// gives half a second up to 15,000 slots, 3 s at 600,000 and 20 s at 25 million.
fn segment_for(job: &Job) -> Duration {
    Duration::from_secs_f64(((job.slots() as f64).sqrt() / 250.0).clamp(0.5, 20.0))
}

/// After a strike, a segment lasts at most this part of the time that its committee has sat. So a liar
/// who strikes at once throws away one step, and one who waits has first had to do the work.
const PROBATION: u32 = 8;

/// The pace that a committee must keep: a counted AND on a link of 1 Gbit/s, and a layer among near servers.
const PAR_AND: f64 = 1.7e-9;
const PAR_LAYER: Duration = Duration::from_millis(4);

/// The clock and the counted work at the start of a segment.
struct Lap {
    began: Instant,
    and_gates: u64,
    layers: u64,
}

impl Lap {
    fn new(began: Instant, run: &Run) -> Self {
        Self { began, and_gates: run.cost().and_gates(), layers: run.cost().layers() }
    }

    /// `sealed_bits` were opened, each for about the price of an AND.
    fn timing(&self, run: &Run, sealed_bits: usize, round_trip: Duration) -> Timing {
        let and_gates = run.cost().and_gates() - self.and_gates + sealed_bits as u64;
        let layers = run.cost().layers() - self.layers;
        let par = PAR_AND * and_gates as f64 + PAR_LAYER.max(round_trip).as_secs_f64() * layers as f64;
        let millis = |seconds: f64| (seconds * 1e3) as u32;
        Timing { took_ms: millis(self.began.elapsed().as_secs_f64()), par_ms: millis(par) }
    }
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
    let transport = Arc::new(lanes);
    #[cfg(feature = "testing")]
    let transport = crate::testing::tampered(transport, cx.tamper.lock().clone());
    let member = Member::new(cx.me, seating(attempt.members()), &attempt.id.0, tuning(job), transport)
        .map_err(|fault| complaint_of(&fault))?;
    let mut computer = Computer { office, control, member, sealed, sealings: 0 };
    let mut run = match start {
        Start::Input(input) => Run::start(job, input),
        Start::Checkpoint { cursor, parts } => Run::resume(job, &cursor, parts),
    }
    .map_err(|error| computer.blame(&error))?;

    let mut lap = Lap::new(office.seated_at, &run);
    while !run.is_done() {
        // The step comes first, so that every checkpoint is further on than the one before.
        computer.step(&mut run)?;
        cx.report.set_step(active.round, &run);
        let wish = lap.began.elapsed() >= computer.segment() && computer.is_log_up_to_date();
        if !run.is_done() && computer.agree_on_segment_end(wish)? {
            let checkpoint = computer.seal_checkpoint(&run, &keys)?;
            let sealed_bits = checkpoint.fresh.iter().map(|&(_, bits, _)| bits).sum();
            let timing = lap.timing(&run, sealed_bits, *cx.round_trip.lock());
            tracing::debug!(timing.took_ms, timing.par_ms, "ended a segment");
            lap = Lap::new(Instant::now(), &run);
            scribe
                .send(Work::Checkpoint(checkpoint, keys.clone().into(), timing))
                .map_err(|_| office.local_fault())?;
        }
    }
    scribe.send(Work::Result(computer.seal_result(run)?.into())).map_err(|_| office.local_fault())
}

impl Computer<'_> {
    /// How long the segment in progress should last.
    fn segment(&self) -> Duration {
        let Office { cx, active, books, seated_at, .. } = self.office;
        let usual = segment_for(&books.roster.job);
        let on_probation = active.setbacks.segments_redone > 0;
        cx.segment.unwrap_or(if on_probation { usual.min(seated_at.elapsed() / PROBATION) } else { usual })
    }

    /// One step of the circuit. `tools/timeline.py` adds up what this logs.
    fn step(&mut self, run: &mut Run) -> Result<(), Complaint> {
        let (phase, began) = (run.phase(), Instant::now());
        run.step(&mut self.member).map_err(|error| self.blame(&error))?;
        let (and_gates, layers) = (run.cost().and_gates(), run.cost().layers());
        let (seconds, bytes_sent) = (began.elapsed().as_secs_f64(), self.office.meter.bytes_sent());
        tracing::debug!(phase, seconds, and_gates, layers, bytes_sent, "stepped");
        Ok(())
    }

    /// Clocks differ, so members vote, and then compare what they have concluded. A liar who splits the
    /// vote is caught there, before honest members can go different ways.
    fn agree_on_segment_end(&mut self, wish: bool) -> Result<bool, Complaint> {
        let theirs = self.control.swap(Talk::Wish.step(), &[wish.into()])?;
        let wishes = usize::from(wish) + theirs.iter().filter(|(_, wish)| wish[0] != 0).count();
        let is_over = wishes >= WITNESSES;
        let conclusions = self.control.swap(Talk::Conclusion.step(), &[is_over.into()])?;
        match conclusions.iter().find(|(_, conclusion)| conclusion[0] != u8::from(is_over)) {
            Some((peer, _)) => Err(Fault::CheckFailed.by(*peer)),
            None => Ok(is_over),
        }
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

pub(crate) fn seating(members: Servers) -> Committee {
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
