//! Liars who play for time as well as they can. They send only true messages.
//!
//! All night they wait away whatever their committee has gained on the timetable. From a chosen point on they also
//! spoil every committee that they are in. They let one late checkpoint through, draw the next step out, withhold
//! their vote on it, and complain just before an honest member would, with the complaint that keeps the honest five
//! out longest.

use std::thread;
use std::time::{Duration, Instant};

use gridlock_rules::run::{ActiveRun, FIRST_TIMEOUT, RunEntry, Timing, Vote};
use gridlock_runner::Host;
use gridlock_server::node::Node;
use parking_lot::Mutex;

use super::{PLOT, honest, worst_line};

/// Under the lag that even a strict run tolerates, with room for the set-up.
const LAG: Duration = Duration::from_secs(7);
/// Under the time that a committee may wait without getting anything done.
const LONGEST_WAIT: Duration = Duration::from_secs(22);
/// How far they stay from a limit. A checkpoint or a vote has to fit into it.
const CAUTION: Duration = Duration::from_secs(3);

static ATTEMPT: Mutex<Option<Attempt>> = Mutex::new(None);

/// This liar's account of the committee that it is in.
#[derive(Default)]
struct Attempt {
    number: (u64, u32),
    /// The last checkpoint that it has had a vote on, and what that said.
    reported: Option<(u32, Timing)>,
    /// How far the committee was ahead of the timetable at that checkpoint.
    lead_ms: i64,
    waited_since: Duration,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    KeepingTheTimetable,
    /// Until the next checkpoint.
    Lagging,
    HasLagged,
    /// The next vote is withheld.
    Stalling,
    Withholding,
}

fn with_attempt<T>(node: &Node, act: impl FnOnce(&mut Attempt, &ActiveRun, f64) -> T) -> Option<T> {
    let spoils_from = f64::from(PLOT.get()?.plays_for_time?) / 100.0;
    let (state, mut attempt) = (node.state()?, ATTEMPT.lock());
    let active = state.active()?;
    let number = (active.run.0, active.attempt_number);
    attempt.take_if(|attempt| attempt.number != number);
    Some(act(attempt.get_or_insert_with(|| Attempt { number, ..Attempt::default() }), active, spoils_from))
}

/// Waits after a step that `began` then, and has taken the run to `progress`.
pub fn after_step(node: &Node, began: Instant, progress: f64) {
    let wait = with_attempt(node, |attempt, active, spoils_from| {
        let lead = Duration::from_millis(attempt.lead_ms.max(0) as u64).saturating_sub(attempt.waited_since);
        let progress_ppm = active.checkpoint.map_or(0, |last| last.progress_ppm);
        let wait;
        (attempt.stage, wait) = match attempt.stage {
            Stage::KeepingTheTimetable if progress < spoils_from => (attempt.stage, lead),
            // The join's first step is the longest of all, so they let no committee past it.
            Stage::KeepingTheTimetable if progress == 0.0 => (attempt.stage, Duration::ZERO),
            Stage::KeepingTheTimetable if progress_ppm == 0 => (Stage::Stalling, Duration::MAX),
            Stage::KeepingTheTimetable => (Stage::Lagging, lead + LAG),
            Stage::Lagging => (Stage::Lagging, Duration::ZERO),
            Stage::HasLagged => (Stage::Stalling, Duration::MAX),
            stage => (stage, Duration::ZERO),
        };
        let timing = attempt.reported.map(|(_, timing)| timing).filter(|_| active.is_strict());
        let longest_step =
            timing.and_then(|it| node.state()?.timetable(it.estimate).longest_step(progress_ppm, it.links));
        let limit =
            longest_step.map(|longest| (longest + spare(active)).saturating_sub(began.elapsed() + CAUTION));
        let wait = wait.min(limit.unwrap_or(LONGEST_WAIT)).min(LONGEST_WAIT);
        attempt.waited_since += wait;
        wait
    });
    thread::sleep(wait.unwrap_or_default());
}

fn spare(active: &ActiveRun) -> Duration {
    FIRST_TIMEOUT * active.spare_timeouts()
}

/// Sees each of this server's votes, and says whether to keep it from the log.
pub fn withholds(node: &'static Node, entry: &RunEntry) -> bool {
    let verdict = with_attempt(node, |attempt, active, _| {
        match (&entry.vote, attempt.stage) {
            (Vote::Checkpoint { checkpoint, .. }, _)
                if attempt.reported.is_some_and(|(number, _)| checkpoint.number <= number) => {}
            (Vote::Checkpoint { .. } | Vote::Finish(_), Stage::Withholding) => return true,
            (Vote::Checkpoint { .. }, Stage::Stalling) | (Vote::Finish(_), _)
                if attempt.stage != Stage::KeepingTheTimetable =>
            {
                attempt.stage = Stage::Withholding;
                let active = active.clone();
                thread::spawn(move || complain_late(node, &active));
                return true;
            }
            (&Vote::Checkpoint { checkpoint, timing, .. }, stage) => {
                attempt.lead_ms += i64::from(timing.scheduled_ms) - i64::from(timing.took_ms);
                (attempt.reported, attempt.waited_since) =
                    (Some((checkpoint.number, timing)), Duration::ZERO);
                attempt.stage = if stage == Stage::Lagging { Stage::HasLagged } else { stage };
            }
            _ => {}
        }
        false
    });
    verdict.unwrap_or(false)
}

fn complain_late(node: &Node, active: &ActiveRun) {
    let due = Instant::now() + spare(active) - CAUTION;
    let line = node.state().and_then(|it| worst_line::search(&node.core.charter, &it, honest(node).others()));
    thread::sleep(due.saturating_duration_since(Instant::now()));
    if let Some((complaint, spoilt)) = line {
        tracing::warn!(active.attempt_number, %complaint, spoilt, "playing for time");
        node.submit(active.entry(Vote::Complain(complaint)));
    }
}
