//! Drives the circuit on shares, and seals its state at the end of each interval and its output at the
//! end of all. One member and one run last as long as the committee does, since setting up is costly.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use gridlock_circuit::{Backend, Fabric, Tally};
use gridlock_clearing::{Coins, Job, PartId, open_coins};
use gridlock_custody::{Purpose, deal};
use gridlock_kernels::memory::return_freed_pages;
use gridlock_mpc::Member;
use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::channel::RendezvousSender;
use gridlock_platform::{clock, thread};
use gridlock_protocol::VariantSince;
use gridlock_rules::run::{Complaint, Lot, Timing, Vote};

use crate::{
    circuit::{Circuit, Start},
    committee::{
        agreement::agree_on_the_medians,
        checkpoint_writer::Work,
        member::{MemberContext, computing},
        pages::Allowance,
        party::{Distance, committee_of, complaint_of, tuning_of_a_shard},
    },
    links::{TlsChannel, TlsTransport},
    measure::{
        intervals::{self, Interval},
        memory::{MEMORY_LIMIT_BYTES, MemoryNeed, memory_bytes},
        sparing::{Opinion, Sparing},
        starvation::Starvation,
    },
    sealed::{
        checkpoint::{self, Sealer},
        own_seeds,
        reseal::{BookSeeds, Resealed},
        results,
    },
    shards::{Leader, Order, with_shards},
};

/// Beyond this, a step of the join may free a good part of a gigabyte just before its checkpoint takes as much.
const MANY_SLOTS: usize = 1 << 22;

struct Evaluator<'a> {
    context: &'a MemberContext<'a>,
    control: TlsChannel,
    member: Member,
    /// How many checkpoints this attempt has begun.
    sealings: u32,
}

/// Computes from `start` to the result, and hands what it seals to the checkpoint writer.
pub(crate) fn compute<'a>(
    context: &'a MemberContext<'a>,
    control: TlsChannel,
    lanes: TlsTransport,
    start: Start,
    sealed: BTreeSet<PartId>,
    writer: RendezvousSender<Work<'a>>,
) -> Result<(), Complaint> {
    with_shards(context, control, |control, fabric| {
        lead(context, control, fabric, lanes, start, sealed, writer)
    })
}

/// The first shard's part of that.
fn lead<'a>(
    context: &'a MemberContext<'a>,
    mut control: TlsChannel,
    fabric: Fabric,
    lanes: TlsTransport,
    start: Start,
    sealed: BTreeSet<PartId>,
    writer: RendezvousSender<Work<'a>>,
) -> Result<(), Complaint> {
    let MemberContext { cx, active, attempt, books, .. } = context;
    let job = &books.roster.job;
    let keys = deal(&mut control, cx.me, Purpose::Checkpoints(active.run))?;
    let distance = Distance(agree_on_the_medians(&mut control, [cx.distance().0])?[0]);
    let tuning = tuning_of_a_shard(job, fabric.shards(), distance);
    Order::Join { distance, seeds: keys.seeds.clone().into() }.give(&fabric);
    let transport = cx.middleware.transport(Arc::new(lanes));
    let mut member = Member::shard(
        cx.me,
        committee_of(attempt.members()),
        &attempt.id.0,
        tuning,
        transport,
        fabric.clone(),
    )
    .map_err(|fault| complaint_of(&fault))?;
    member.count_layers_in(context.meter.layers.clone());
    let mut evaluator = Evaluator { context, control, member, sealings: 0 };
    Order::Verify.give(&fabric);
    // Every attempt opens the same seed, so nobody gains another by aborting.
    let coins = open_coins(&mut evaluator.member, &books.coin_seed)
        .map_err(|abort| evaluator.blame(&abort.into()))?;
    // If the log drops this, two liars may spoil more committees.
    cx.host.submit(active.entry(Vote::Lot(VariantSince(Lot::of(coins)))));
    let job = &Job { coins, ..job.clone() };
    let run = match fabric.shards() {
        1 => cx.middleware.circuit(&fabric, job, start),
        _ => Leader::begin(&*cx.middleware, &fabric, job, start),
    };
    let mut run = run.map_err(|error| evaluator.blame(&error))?;

    let writer = Mutex::new(writer);
    let write = |work| writer.lock().send(work).map_err(|_| context.local_fault());
    let announce = |bytes| {
        let time = cx.links_among(attempt.present).time_to_seal(bytes as u64);
        context.watchdog.lock().expect_seal(Some(time));
    };
    let deliver = |checkpoint: Result<checkpoint::Sealed, _>, timing| {
        context.watchdog.lock().expect_seal(None);
        let delivered = checkpoint
            .map_err(|fault| complaint_of(&fault))
            .and_then(|checkpoint| write(Work::Checkpoint(checkpoint, keys.clone().into(), timing)));
        if let Err(complaint) = delivered {
            context.meter.halt(complaint);
        }
    };
    thread::scope(|scope| {
        let sealer = Sealer::start(scope, &keys.seeds, sealed, announce, deliver);
        // The sealer's thread may be waiting for a peer, or for the writer.
        evaluator.take_all_steps(&mut *run, sealer).map_err(|complaint| context.meter.halt(complaint))
    })
    .inspect_err(|_| cx.pages.keep_freed(true))?;
    write(evaluator.seal_result(run, coins)?)
}

impl<'a> Evaluator<'a> {
    fn take_all_steps(&mut self, run: &mut dyn Circuit, mut sealer: Sealer<Timing>) -> Result<(), Complaint> {
        let context @ MemberContext { cx, active, .. } = self.context;
        let mut interval = Interval::first(context.selected_at);
        let mut sparing = Sparing::default();
        let mut starvation = Starvation::new(clock::now(), cx.lost_time());
        let slots = context.books.roster.job.slots();
        let is_large = slots > MANY_SLOTS;
        let need =
            || MemoryNeed { bytes: memory_bytes(slots as u64, 1, 1), limit_bytes: *MEMORY_LIMIT_BYTES };
        let mut allowance = Allowance::new((is_large && self.member.fabric().shards() == 1).then(need));
        while !run.is_done() {
            let is_iterating = run.is_iterating();
            cx.pages.keep_freed(is_iterating || allowance.is_known());
            // The step comes first, so that every checkpoint is further on than the one before.
            interval.count_step(self.step(run)?);
            if is_large && !allowance.covers(is_iterating, cx.middleware.resident_bytes()) {
                return_freed_pages();
            }
            cx.report.set_step(active.attempt_number, run);
            // Or else a liar could hold back its part in a checkpoint, and later throw away all the work since.
            if clock::since(interval.began) >= intervals::LEAST_LENGTH {
                sealer.wait_until_sealed();
            }
            let is_checkpoint_due = sealer.is_idle()
                && self.is_log_up_to_date()
                && interval.has_lasted(context, sealer.last_bytes());
            let own = Opinion {
                is_checkpoint_due,
                lost_percent: starvation.measure(clock::now(), || cx.lost_time()),
            };
            let middle = if run.is_done() {
                Opinion::default()
            } else {
                sparing.vote(&mut self.control, &mut self.member, own)?
            };
            starvation.compare(middle.lost_percent);
            if middle.is_checkpoint_due {
                let mut timing = interval.end(context);
                context.progress_ppm.store((run.progress() * 1e6) as u32, Ordering::Relaxed);
                if starvation.should_give_way(context) {
                    context.gives_way.store(true, Ordering::Relaxed);
                    timing = timing.of_a_bottleneck();
                }
                tracing::debug!(timing.took_ms, timing.scheduled_ms, ?timing.work, "ended an interval");
                self.sealings += 1;
                sealer.begin(&mut self.member, run, timing).map_err(|fault| complaint_of(&fault))?;
            }
            context.watchdog.lock().begin_step(&context.meter);
        }
        // Sealing the result and a refresh need room of their own.
        cx.pages.keep_freed(false);
        if is_large {
            return_freed_pages();
        }
        Ok(())
    }

    /// One step of the circuit. `tools/timeline.py` adds up what this logs.
    fn step(&mut self, run: &mut dyn Circuit) -> Result<Tally, Complaint> {
        let before = run.cost().total();
        let (phase, began, wanted) = (run.phase(), clock::now(), run.wanted());
        if !wanted.is_empty() {
            run.supply(self.with_the_disk(|| self.context.books.read_missed(self.context.cx, &wanted))?);
        }
        self.context.cx.middleware.step(run, &mut self.member).map_err(|error| self.blame(&error))?;
        let (and_gates, layers) = (run.cost().and_gates(), run.cost().layers());
        let (seconds, bytes_sent) = (clock::since(began).as_secs_f64(), self.context.meter.bytes_sent());
        let processor_ms = self.context.meter.work().processor_ms;
        tracing::debug!(phase, seconds, and_gates, layers, bytes_sent, processor_ms, "stepped");
        Ok(run.cost().total() - before)
    }

    /// Whether every checkpoint sealed so far has committed. Until then another would only queue.
    fn is_log_up_to_date(&self) -> bool {
        let MemberContext { cx, active, .. } = self.context;
        let due = active.next_checkpoint() + self.sealings;
        computing(cx, active).is_some_and(|(now, _)| now.next_checkpoint() == due)
    }

    fn seal_result(mut self, run: Box<dyn Circuit>, coins: Coins) -> Result<Work<'a>, Complaint> {
        let MemberContext { cx, active, attempt, books, .. } = self.context;
        let (and_gates, layers) = (run.cost().and_gates(), run.cost().layers());
        tracing::info!(and_gates, layers, "sealing the result");
        let output = run.finish();
        self.member.leave_the_other_shards().map_err(|fault| complaint_of(&fault))?;
        let (resealed, next) = self.refresh()?.unzip();
        let present = next.as_ref().unwrap_or(&books.present);
        let release_seeds = deal(&mut self.control, cx.me, Purpose::Release(active.run))?;
        let audit_seeds = deal(&mut self.control, cx.me, Purpose::Audit(active.run))?;
        let mut seal = |secret, mask| self.member.seal(secret, mask).map_err(|fault| complaint_of(&fault));
        let masks = results::statement_masks(&books.roster, &present.seeds, &release_seeds.seeds, attempt.id);
        let result = results::Sealed {
            links: present.links.clone(),
            slices: seal(&output.statements, masks)?,
            audit: seal(&output.audit, results::audit_mask(&audit_seeds.seeds, attempt.id))?,
            release_seeds,
            audit_seeds,
            coins,
            blocks: output.blocks,
            certified: output.certified,
            and_gates,
            layers,
        };
        Ok(Work::Result(result.into(), resealed.map(Box::new)))
    }

    /// If the run ends with a refresh, seals all that is kept under new seeds. Its own statements then get those.
    fn refresh(&mut self) -> Result<Option<(Resealed<'a>, BookSeeds)>, Complaint> {
        let MemberContext { cx, active, attempt, books, .. } = self.context;
        let Some((secrets, kept)) = books.to_reseal.as_ref().zip(books.roster.to_refresh.as_ref()) else {
            return Ok(None);
        };
        let (began, seeds) = (clock::now(), deal(&mut self.control, cx.me, Purpose::Refresh(active.run))?);
        let sealed = secrets.seal(&mut self.member, seeds.clone(), attempt.id, kept, &books.present);
        let (mut resealed, next) = sealed.map_err(|fault| complaint_of(&fault))?;
        for books in kept.chunks(own_seeds::BOOKS_A_BATCH) {
            let batch = self.with_the_disk(|| own_seeds::Batch::read(&*cx.host, &cx.store, books))?;
            let sealed = batch.seal(&mut self.member, &seeds.seeds).map_err(|fault| complaint_of(&fault))?;
            for (last, part) in sealed {
                let (parts, pin) = resealed.own_seeds.get_or_insert_with(|| (Vec::new(), cx.store.pin()));
                parts.push((last, self.with_the_disk(|| pin.write_blob(&part))?));
            }
        }
        tracing::info!(books = kept.len(), took = ?clock::since(began), "sealed all that is kept under new seeds");
        Ok(Some((resealed, next)))
    }

    fn with_the_disk<T>(&self, work: impl FnOnce() -> std::io::Result<T>) -> Result<T, Complaint> {
        let began = clock::now();
        let outcome =
            work().inspect_err(|error| tracing::error!(%error, "the run cannot read or write its data"));
        self.context.watchdog.lock().allow_for_disks(clock::since(began));
        outcome.map_err(|_| self.context.local_fault())
    }

    fn blame(&self, error: &gridlock_clearing::Error) -> Complaint {
        match error {
            gridlock_clearing::Error::Abort(abort) => abort
                .cause()
                .or(self.member.fault().as_ref())
                .map_or(self.context.local_fault(), complaint_of),
            _ => {
                tracing::error!(%error, "the circuit cannot go on");
                self.context.local_fault()
            }
        }
    }
}
