//! A member's time in one committee. Three threads run side by side: one computes, a checkpoint writer stores and
//! attests to what that one has sealed, and a third watches the other members and the log.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::channel::rendezvous;
use gridlock_platform::{clock, thread};
use gridlock_protocol::{CIRCUIT, Digest};
use gridlock_rules::run::{ActiveRun, Attempt, Complaint, Machines, RunFault};

use crate::{
    circuit::Start,
    committee::{
        checkpoint_writer::CheckpointWriter,
        compute,
        member::{MemberContext, complain, computing, give_up},
        party, priority,
    },
    context::Context,
    links::{Heartbeats, Links, Meter, Plan},
    measure::{
        crowding::cores,
        memory::is_at_the_limit,
        watchdog::{LONGEST_TICK, TICK, Terms, Watchdog, time_to_connect},
    },
    sealed::{checkpoint::SealedPart, input::Books},
};

/// How an attempt has ended for one member.
pub(crate) struct Ending {
    /// How long it went on after the last work that it saved.
    pub unsaved: Duration,
    pub has_given_way: bool,
}

/// Returns when the log has ended the attempt. `sealed` are the parts of the checkpoint it starts from.
pub(crate) fn serve(
    cx: &Context,
    active: &ActiveRun,
    attempt: &Attempt,
    machines: Machines,
    books: &Books,
    start: Start,
    sealed: Vec<SealedPart>,
) -> Ending {
    tracing::info!(run = %active.run, attempt_number = active.attempt_number, committee = ?attempt.members(), "selected");
    let meter = Arc::new(Meter::new(cx.bytes_sent.clone()));
    let estimate = books.roster.job.estimate().into();
    let _priority = priority::is_narrow(estimate).then(|| cx.middleware.raise_priority());
    let is_resumed = matches!(start, Start::Checkpoint { .. });
    let context = MemberContext {
        cx,
        active,
        attempt,
        machines,
        books,
        selected_at: clock::now(),
        meter,
        watchdog: Mutex::new(Watchdog::new(cx.me)),
        timetable: cx.host.state().unwrap_or_default().timetable(estimate),
        progress_ppm: active.checkpoint.filter(|_| is_resumed).map_or(0, |last| last.progress_ppm).into(),
        gives_way: false.into(),
    };
    // The allowance may shrink while we wait.
    let has_time_to_connect = |(now, attempt): (ActiveRun, Attempt)| {
        clock::since(context.selected_at) < time_to_connect(cx.allowance(&now, &attempt))
    };
    let plan = Plan {
        // A member with another circuit is then unreachable. It would otherwise fail a check, and pass for a liar.
        attempt: Digest::of("gridlock v1 links of an attempt", &(attempt.id, CIRCUIT)),
        members: attempt.members(),
        channels: party::tuning(&books.roster.job).channels(),
        strands: party::strands(&books.roster.job, 1),
        least_rate: cx.least_rate(&books.roster.job),
        timeout: time_to_connect(cx.allowance(active, attempt)),
        is_wanted: &|| computing(cx, active).is_some_and(has_time_to_connect),
    };
    let Links { heartbeats, control, lanes, connections: _open } =
        match Links::connect(&cx.port, &plan, &context.meter) {
            Ok(links) => links,
            Err(failure) => {
                let lost = clock::since(context.selected_at).min(plan.timeout);
                complain(cx, active, failure.complaint);
                return Ending { unsaved: lost, has_given_way: false };
            }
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
    let saved = cx.host.state().and_then(|state| Some(context.saved(state.active()?)));
    let unsaved = context.watchdog.lock().unsaved(saved.unwrap_or(usize::MAX));
    Ending { unsaved, has_given_way: context.gives_way.into_inner() }
}

impl MemberContext<'_> {
    /// A bug in one thread must end in a complaint, or the other members would wait for us.
    fn halt_unless(&self, task: impl FnOnce() -> Result<(), Complaint>) {
        if let Err(complaint) = catch_unwind(AssertUnwindSafe(task)).unwrap_or(Err(self.local_fault())) {
            self.meter.halt(complaint);
        }
    }

    /// Sends heartbeats until the log ends the attempt. A member that has given up goes on with them, or else the others
    /// would blame it for the silence.
    fn watch(&self, mut heartbeats: Heartbeats) {
        if let Err(complaint) = self.heed_the_watchdog(&mut heartbeats) {
            let mut ballot = give_up(self.cx, self.active, self.meter.halt(complaint));
            while computing(self.cx, self.active).is_some() {
                ballot.cast();
                heartbeats.beat(TICK).ok();
                thread::sleep(TICK);
            }
        }
        // Nobody will hear of this one. It only stops the other threads.
        self.meter.halt(RunFault::Disconnected.by_someone());
    }

    /// A server that leaves the attempt goes on saving books and voting, which one that is killed does not.
    fn stay_within_the_memory(&self) -> Result<(), Complaint> {
        let Context { middleware, pages, deaths, .. } = self.cx;
        let is_full = || is_at_the_limit(middleware.resident_bytes(), middleware.memory_limit_bytes());
        if is_full() {
            pages.release_now();
            if is_full() {
                tracing::error!(
                    bytes = middleware.resident_bytes(),
                    "leaving the committee for lack of memory"
                );
                deaths.lock().note_the_limit_reached();
                return Err(self.local_fault());
            }
        }
        Ok(())
    }

    fn heed_the_watchdog(&self, heartbeats: &mut Heartbeats) -> Result<(), Complaint> {
        let cores = cores();
        let mut last = clock::now();
        let middleware = &self.cx.middleware;
        let used_of_each =
            || middleware.processor_time() / cores + middleware.stolen_time() + middleware.time_in_queues();
        let mut used = used_of_each();
        while let Some((now, attempt)) = computing(self.cx, self.active) {
            self.meter.verdict()?;
            self.stay_within_the_memory()?;
            let tick = clock::since(std::mem::replace(&mut last, clock::now())).min(LONGEST_TICK);
            let used_before = std::mem::replace(&mut used, used_of_each());
            self.meter.count_processors(tick, used.saturating_sub(used_before));
            let liveness = heartbeats.beat(tick)?;
            let is_patient = now.is_patient(&attempt);
            let terms =
                Terms { allowance: self.cx.allowance(&now, &attempt), saved: self.saved(&now), is_patient };
            let links = self.cx.links_among(attempt.present);
            let time_for = |work| self.timetable.time_for_part(work, is_patient, self.progress_ppm(), links);
            let verdict = self.watchdog.lock().tick(tick, terms, &liveness, &self.meter, time_for);
            verdict.map_err(|it| {
                if it.fault == RunFault::DidNotAttest { attempt.complaint_of_delay() } else { it }
            })?;
            thread::sleep(TICK);
        }
        Ok(())
    }
}
