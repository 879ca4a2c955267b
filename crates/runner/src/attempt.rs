//! A member's time in one committee. Three threads run side by side: one computes, a checkpoint writer stores and
//! attests to what that one has sealed, and a third watches the other members and the log.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::channel::rendezvous;
use gridlock_platform::{clock, thread};
use gridlock_protocol::{CIRCUIT, Digest};
use gridlock_rules::run::{ActiveRun, Attempt, Complaint, RunFault};

use crate::{
    checkpoint::SealedPart,
    checkpoint_writer::CheckpointWriter,
    circuit::Start,
    compute,
    context::Context,
    input::Books,
    links::{Heartbeats, Links, Meter, Plan},
    member::{MemberContext, complain, computing},
    watchdog::{LONGEST_TICK, TICK, Watchdog},
};

/// Members read of their selects at different moments, and then make their connections through ports
/// that liars may be flooding. All have only just reported ready, so a long timeout costs little.
const CONNECT_TIMEOUTS: u32 = 4;

/// Returns when the log has ended the attempt. `sealed` are the parts of the checkpoint it starts from.
pub(crate) fn serve(
    cx: &Context,
    active: &ActiveRun,
    attempt: &Attempt,
    books: &Books,
    start: Start,
    sealed: Vec<SealedPart>,
) {
    tracing::info!(run = %active.run, attempt_number = active.attempt_number, committee = ?attempt.members(), "selected");
    let meter = Arc::new(Meter::new(cx.bytes_sent.clone()));
    let estimate = books.roster.job.estimate().into();
    let is_resumed = matches!(start, Start::Checkpoint { .. });
    let context = MemberContext {
        cx,
        active,
        attempt,
        books,
        selected_at: clock::now(),
        meter,
        watchdog: Mutex::new(Watchdog::new(active.timeout(), active.tolerance(estimate))),
        estimate,
        timetable: cx.host.state().unwrap_or_default().timetable(estimate),
        progress_ppm: active.checkpoint.filter(|_| is_resumed).map_or(0, |last| last.progress_ppm).into(),
    };
    // The timeout may fall while we wait.
    let has_time_to_connect =
        |now: &ActiveRun| clock::since(context.selected_at) < now.timeout() * CONNECT_TIMEOUTS;
    let plan = Plan {
        // A member with another circuit is then unreachable. It would otherwise fail a check, and pass for a liar.
        attempt: Digest::of("gridlock v1 links of an attempt", &(attempt.id, CIRCUIT)),
        members: attempt.members(),
        channels: compute::tuning(&books.roster.job).channels(),
        least_rate: compute::least_rate(cx),
        timeout: active.timeout() * CONNECT_TIMEOUTS,
        is_wanted: &|| computing(cx, active).is_some_and(|(now, _)| has_time_to_connect(&now)),
    };
    let Links { heartbeats, control, lanes, connections: _open } =
        match Links::connect(&cx.port, &plan, &context.meter) {
            Ok(links) => links,
            Err(failure) => return complain(cx, active, failure.complaint),
        };
    tracing::info!(took = ?clock::since(context.selected_at), "connected");
    // The timetable runs from the selection, so a liar gains nothing by connecting late.
    context.watchdog.lock().spend(clock::since(context.selected_at));

    let already_sealed = sealed.iter().map(|part| part.id.clone()).collect();
    let (work, queue) = rendezvous();
    thread::scope(|scope| {
        scope.spawn(|| context.watch(heartbeats));
        scope.spawn(|| context.halt_unless(|| CheckpointWriter::new(&context, sealed).run(queue)));
        context.halt_unless(|| compute::compute(&context, control, lanes, start, already_sealed, work));
    });
}

impl MemberContext<'_> {
    /// A bug in one thread must end in a complaint, or the other members would wait for us.
    fn halt_unless(&self, task: impl FnOnce() -> Result<(), Complaint>) {
        if let Err(complaint) = catch_unwind(AssertUnwindSafe(task)).unwrap_or(Err(self.local_fault())) {
            self.meter.halt(complaint);
        }
    }

    /// Sends heartbeats and heeds the watchdog, until the log ends the attempt. Members that have not been
    /// heard yet may still be connecting, and get the time for that.
    fn watch(&self, mut heartbeats: Heartbeats) {
        let (mut last, mut connecting) = (clock::now(), self.attempt.members().without(self.cx.me));
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let mut used = self.cx.middleware.processor_time();
        while let Some((now, _)) = computing(self.cx, self.active) {
            self.watchdog.lock().timeout =
                now.timeout() * if connecting.is_empty() { 1 } else { CONNECT_TIMEOUTS };
            let tick = clock::since(std::mem::replace(&mut last, clock::now())).min(LONGEST_TICK);
            let used_before = std::mem::replace(&mut used, self.cx.middleware.processor_time());
            self.meter.count_processors(tick, used.saturating_sub(used_before) / cores);
            let kept_waiting = self.watchdog.lock().kept_waiting();
            let verdict = heartbeats.beat(tick, kept_waiting).and_then(|liveness| {
                connecting =
                    connecting.among(liveness.iter().filter(|it| !it.is_heard).map(|it| it.peer).collect());
                let time_for =
                    |work| self.timetable.time_for_part(work, self.progress_ppm(), *self.cx.links.lock());
                self.watchdog.lock().tick(tick, &liveness, &self.meter, time_for)
            });
            match verdict.and(self.meter.verdict()) {
                Ok(()) => thread::sleep(TICK),
                Err(complaint) => complain(self.cx, self.active, self.meter.halt(complaint)),
            }
        }
        // Nobody will hear of this one. It only stops the other threads.
        self.meter.halt(RunFault::Disconnected.by_someone());
    }
}
