//! A member's time in one committee. Three threads run side by side: one computes, a scribe stores and
//! vouches for what that one has sealed, and a third watches the other members and the log.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
    thread,
    time::Instant,
};

use gridlock_rules::run::{ActiveRun, Attempt, Complaint, Fault, Stage, Vote};
use parking_lot::Mutex;

use crate::{
    checkpoint::SealedPart,
    context::Context,
    links::{Links, Meter, Plan, Pulse},
    scribe::Scribe,
    segments,
    watchdog::{Floor, LONGEST_TICK, TICK, Watchdog},
    worker::{Books, Start},
};

/// Members read of their seats at different moments, and then make hundreds of connections through ports
/// that liars may be flooding. All have only just reported ready, so patience here is cheap.
const CONNECT_TIMEOUTS: u32 = 4;

/// What the three threads share.
pub(crate) struct Office<'a> {
    pub cx: &'a Context,
    /// The run as it stood when the committee was seated.
    pub active: &'a ActiveRun,
    pub attempt: &'a Attempt,
    pub books: &'a Books,
    pub seated_at: Instant,
    pub meter: Arc<Meter>,
    pub watchdog: Mutex<Watchdog>,
}

/// Returns when the log has ended the attempt. `sealed` are the parts of the checkpoint it starts from.
pub(crate) fn serve(
    cx: &Context,
    active: &ActiveRun,
    attempt: &Attempt,
    books: &Books,
    start: Start,
    sealed: Vec<SealedPart>,
) {
    tracing::info!(run = %active.run, round = active.round, committee = ?attempt.members(), "seated");
    let meter = Arc::new(Meter::new(cx.bytes_sent.clone()));
    let watchdog = Mutex::new(Watchdog::new(
        active.timeout(),
        Floor::of(books.roster.job.slots(), *cx.round_trip.lock()),
    ));
    let office = Office { cx, active, attempt, books, seated_at: Instant::now(), meter, watchdog };
    let plan = Plan {
        attempt: attempt.id,
        members: attempt.members(),
        channels: segments::tuning(&books.roster.job).connections(),
        patience: active.timeout() * CONNECT_TIMEOUTS,
        is_wanted: &|| computing(cx, active).is_some(),
    };
    let Links { pulse, control, lanes, sockets: _open } = match Links::connect(&cx.port, &plan, &office.meter)
    {
        Ok(links) => links,
        Err(complaint) => return complain(cx, active, complaint),
    };
    tracing::info!(took = ?office.seated_at.elapsed(), "connected");

    let already_sealed = sealed.iter().map(|part| part.id.clone()).collect();
    let (work, queue) = mpsc::sync_channel(0);
    thread::scope(|scope| {
        scope.spawn(|| office.watch(pulse));
        scope.spawn(|| office.halt_unless(|| Scribe::new(&office, sealed).run(queue)));
        office.halt_unless(|| segments::compute(&office, control, lanes, start, already_sealed, work));
    });
}

/// Complains until the committee is struck.
pub(crate) fn complain(cx: &Context, active: &ActiveRun, complaint: Complaint) {
    tracing::warn!(run = %active.run, round = active.round, %complaint, "giving up on the committee");
    let mut ballot = cx.ballot(active.entry(Vote::Complain(complaint)));
    while computing(cx, active).is_some() {
        ballot.cast();
        cx.pause();
    }
}

/// The run and its attempt as they stand now, unless the log has ended the attempt.
pub(crate) fn computing(cx: &Context, active: &ActiveRun) -> Option<(ActiveRun, Attempt)> {
    let now = cx.same_round(active)?;
    let Stage::Computing(attempt) = now.stage.clone() else { return None };
    Some((now, attempt))
}

impl Office<'_> {
    /// A bug in one thread must end in a complaint, or the other members would wait for us.
    fn halt_unless(&self, task: impl FnOnce() -> Result<(), Complaint>) {
        if let Err(complaint) = catch_unwind(AssertUnwindSafe(task)).unwrap_or(Err(self.local_fault())) {
            self.meter.halt(complaint);
        }
    }

    pub fn local_fault(&self) -> Complaint {
        Fault::Local.by(self.cx.me)
    }

    /// Sends heartbeats and heeds the watchdog, until the log ends the attempt. Members that have not been
    /// heard yet may still be connecting, and get the time for that.
    fn watch(&self, mut pulse: Pulse) {
        let (mut last, mut connecting) = (Instant::now(), self.attempt.members().without(self.cx.me));
        while let Some((now, _)) = computing(self.cx, self.active) {
            self.watchdog.lock().timeout =
                now.timeout() * if connecting.is_empty() { 1 } else { CONNECT_TIMEOUTS };
            let tick = std::mem::replace(&mut last, Instant::now()).elapsed().min(LONGEST_TICK);
            let kept_waiting = self.watchdog.lock().kept_waiting();
            let verdict = pulse.beat(tick, kept_waiting).and_then(|signs| {
                connecting =
                    connecting.among(signs.iter().filter(|it| !it.is_heard).map(|it| it.peer).collect());
                self.watchdog.lock().tick(tick, &signs, &self.meter)
            });
            match verdict.and(self.meter.verdict()) {
                Ok(()) => thread::sleep(TICK),
                Err(complaint) => complain(self.cx, self.active, self.meter.halt(complaint)),
            }
        }
        // Nobody will hear of this one. It only stops the other threads.
        self.meter.halt(Fault::Disconnected.by_someone());
    }
}
