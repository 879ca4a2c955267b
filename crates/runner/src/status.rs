//! What operators see of a run. All of it is public: the log's view, and this server's counters.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use gridlock_platform::clock;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{RunId, RunStatus};
use gridlock_rules::run::{ActiveRun, MEMBERS, RunStage, RunState, Setbacks, Suspects};
use jiff::Timestamp;

use crate::circuit::Circuit;

/// A write that takes longer is reported.
const LONG_WRITE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Report {
    local: Mutex<Option<Local>>,
    /// Whether it has seen the runs at all since it started.
    has_looked: AtomicBool,
    /// When it began to store a checkpoint or a result. A stuck disk outlasts the run.
    writing_since: Mutex<Option<Instant>>,
}

/// What only this server knows about the latest run that it saw in progress.
#[derive(Clone)]
struct Local {
    run: RunId,
    /// Unless it was already in progress when this server started.
    closed_at: Option<Timestamp>,
    published_at: Option<Timestamp>,
    bytes_sent_before: u64,
    /// The last step that it computed.
    step: Option<StepReport>,
    /// What keeps it from taking part.
    obstacle: Option<String>,
}

#[derive(Clone, Copy)]
struct StepReport {
    attempt_number: u32,
    phase: &'static str,
    progress: f64,
    and_gates: u64,
    layers: u64,
    /// Those of the whole run, after its last step.
    trips: Option<u64>,
}

/// Ends a write, also by a panic.
struct Writing<'a>(&'a Report);

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        *self.0.writing_since.lock() = None;
    }
}

fn now() -> Timestamp {
    clock::date().try_into().unwrap_or_default()
}

impl Report {
    /// Notes when a run begins and ends.
    pub fn follow(&self, state: &RunState, bytes_sent: u64) {
        let mut local = self.local.lock();
        let has_looked = self.has_looked.swap(true, Ordering::Relaxed);
        let Some(ActiveRun { run, .. }) = state.active() else {
            if let Some(local) = local.as_mut().filter(|local| local.published_at.is_none())
                && let Some(published) = state.published().get(&local.run)
            {
                local.published_at = Some(now());
                if published.outcome.publication.certified == Some(false) {
                    tracing::warn!(
                        run = %local.run,
                        "the result is valid, but was not proved optimal within the charter's max_further_blocks"
                    );
                }
            }
            return;
        };
        local.take_if(|local| local.run < *run);
        local.get_or_insert_with(|| Local {
            run: *run,
            closed_at: has_looked.then(now),
            published_at: None,
            bytes_sent_before: bytes_sent,
            step: None,
            obstacle: None,
        });
    }

    pub fn set_step(&self, attempt_number: u32, run: &dyn Circuit) {
        let (and_gates, layers) = (run.cost().and_gates(), run.cost().layers());
        if let Some(local) = &mut *self.local.lock() {
            local.step = Some(StepReport {
                attempt_number,
                phase: run.phase(),
                progress: run.progress(),
                and_gates,
                layers,
                trips: run.is_done().then(|| run.cost().total().trips),
            });
        }
    }

    /// See [`Trips::counted`](gridlock_protocol::Trips::counted).
    pub fn trips(&self) -> Option<(RunId, u64)> {
        self.local.lock().as_ref().and_then(|local| Some((local.run, local.step?.trips?)))
    }

    pub fn set_obstacle(&self, error: Option<&io::Error>) {
        let obstacle = error.map(io::Error::to_string);
        if let Some(local) = self.local.lock().as_mut().filter(|local| local.obstacle != obstacle) {
            if let Some(reason) = &obstacle {
                tracing::info!(run = %local.run, reason, "not ready yet");
            }
            local.obstacle = obstacle;
        }
    }

    /// The others cannot tell a stuck disk from a liar, so its own server names it.
    pub fn while_writing<T>(&self, write: impl FnOnce() -> T) -> T {
        *self.writing_since.lock() = Some(clock::now());
        let _writing = Writing(self);
        write()
    }

    /// The run in progress, or else the last one.
    pub fn status(&self, state: &RunState, bytes_sent: u64) -> Option<RunStatus> {
        self.follow(state, bytes_sent);
        let latest = state.published().last_key_value();
        let run = state.active().map(|active| active.run).or(latest.map(|(&run, _)| run))?;
        let mut local = self.local.lock().clone().filter(|local| local.run == run);
        let mut status = RunStatus::new(run);
        if let Some(active) = state.active() {
            let long_write = self.writing_since.lock().map(clock::since).filter(|&it| it > LONG_WRITE);
            if let Some((local, time)) = local.as_mut().zip(long_write) {
                local.obstacle = Some(format!("its disk has been at one write for {} s", time.as_secs()));
            }
            describe(active, local.as_ref(), &mut status);
        } else if let Some((_, published)) = latest {
            (status.phase, status.progress) = ("published".into(), 1.0);
            (status.and_gates, status.layers) = (published.outcome.and_gates, published.outcome.layers);
            list(&published.setbacks, &mut status);
        }
        let Suspects { of_lying, of_delaying } = state.suspects();
        [status.suspects, status.slow_suspects] =
            [of_lying, of_delaying].map(|pairs| pairs.into_iter().map(Vec::from).collect());
        if let Some(local) = local {
            (status.closed_at, status.published_at) = (local.closed_at, local.published_at);
            status.bytes_sent = bytes_sent - local.bytes_sent_before;
        }
        Some(status)
    }
}

fn describe(active: &ActiveRun, local: Option<&Local>, status: &mut RunStatus) {
    status.progress = active.checkpoint.map_or(0.0, |checkpoint| f64::from(checkpoint.progress_ppm) / 1e6);
    status.phase = match &active.stage {
        RunStage::Selecting(call) if call.ready.len() < MEMBERS => {
            format!("waiting: it takes five servers, and servers {} are not ready", call.present().others())
        }
        RunStage::Selecting(call) if !active.has_untried_among(call.present()) => {
            format!("waiting for more servers: every committee among {} has failed", call.present())
        }
        RunStage::Selecting(_) => "choosing a committee".into(),
        RunStage::Computing(attempt) => {
            status.committee = attempt.members().into();
            let step = local
                .and_then(|local| local.step)
                .filter(|step| step.attempt_number == active.attempt_number);
            if let Some(StepReport { progress, and_gates, layers, .. }) = step {
                (status.progress, status.and_gates, status.layers) = (progress, and_gates, layers);
            }
            step.map_or("computing", |step| step.phase).into()
        }
        RunStage::Releasing(_) => {
            status.progress = 1.0;
            "releasing the result".into()
        }
    };
    // A member is done a moment before the run is, and 1 would say that firms can fetch.
    status.progress = status.progress.min(0.999);
    if let Some(obstacle) = local.and_then(|local| local.obstacle.as_ref()) {
        status.add_obstacle(obstacle);
    }
    list(&active.setbacks, status);
}

fn list(setbacks: &Setbacks, status: &mut RunStatus) {
    status.strikes = setbacks.aborts.iter().map(ToString::to_string).collect();
    let swapped_out =
        |server| format!("server {server} kept pausing, as three others saw, and was swapped out");
    status.strikes.extend(setbacks.pausers.iter().map(swapped_out));
    let replaced = |committee| {
        format!("servers {committee} fell behind the timetable or had a slow member, and were replaced")
    };
    status.strikes.extend(setbacks.slow_committees.iter().map(replaced));
    status.segments_redone = setbacks.intervals_redone.into();
}

#[cfg(test)]
mod tests {
    use gridlock_rules::run::Vote;
    use gridlock_sharing::ServerId;

    use super::*;
    use crate::testing;

    #[test]
    fn a_server_that_starts_in_a_run_does_not_say_that_it_began_then() {
        let (mut state, [witness, latecomer]) = (RunState::default(), [(); 2].map(|()| Report::default()));
        witness.follow(&state, 0);
        state.begin(RunId::FIRST);
        let knows = |report: Report| report.status(&state, 0).unwrap().closed_at.is_some();
        assert_eq!([witness, latecomer].map(knows), [true, false]);
    }

    #[test]
    fn a_run_that_waits_names_those_who_are_not_ready() {
        let (mut state, charter) =
            (RunState::default(), testing::charter(ServerId::ALL.map(|it| format!("nowhere:{it}"))));
        state.begin(RunId::FIRST);
        let ready = state.active().unwrap().entry(Vote::ready([0; 32]));
        state.apply(&charter, ServerId::ALL[4], &ready);
        let phase = Report::default().status(&state, 0).unwrap().phase;
        assert_eq!(phase, "waiting: it takes five servers, and servers 1, 2, 3, 4, 6, 7 are not ready");
    }
}
