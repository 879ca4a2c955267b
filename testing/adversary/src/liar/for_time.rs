//! Liars who play for time as well as they can. They send only true messages.
//!
//! They report each interval as punctual, and wait away whatever their committee has gained on the timetable. From a
//! chosen point on they also spoil committees. They draw the step out, withhold their vote on its checkpoint, and
//! complain just before an honest member would, with the complaint that keeps the honest five out longest. The last
//! committee that they can spoil they keep until the result is due.

use std::thread;
use std::time::{Duration, Instant};

use gridlock_rules::run::{ActiveRun, MEMBERS, RunEntry, RunStage, Timing, Tolerance, Vote};
use gridlock_runner::Host;
use gridlock_server::node::Node;
use parking_lot::Mutex;

use super::{PLOT, first_in_line, honest, worst_line};

/// How far they stay from a limit that they know, and from one that they guess.
const CAUTION: Duration = Duration::from_millis(1500);
const CAUTION_OF_A_GUESS: Duration = Duration::from_secs(5);
/// Under what a committee may wait without getting anything done.
const LONGEST_WAIT: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(20);

static ACCOUNT: Mutex<Account> = Mutex::new(Account {
    attempt: None,
    last_vote: None,
    lead_ms: None,
    waited_since: Duration::ZERO,
    drawn_out_by: Duration::ZERO,
    keeps_this_committee: false,
    is_spoiling: false,
});

struct Account {
    /// The run and the attempt's number.
    attempt: Option<(u64, u32)>,
    /// The number of the last checkpoint that this liar has had a vote on in it.
    last_vote: Option<u32>,
    /// How far the committee was ahead of the timetable then.
    lead_ms: Option<i64>,
    waited_since: Duration,
    /// How long they draw out the step that they spoil again and again.
    drawn_out_by: Duration,
    keeps_this_committee: bool,
    is_spoiling: bool,
}

/// Also gives the progress, in millionths, from which they spoil.
fn with_account<T>(node: &Node, act: impl FnOnce(&mut Account, &ActiveRun, u32) -> T) -> Option<T> {
    let spoils_from_ppm = u32::from(PLOT.get()?.plays_for_time?) * 10_000;
    let (state, mut account) = (node.state()?, ACCOUNT.lock());
    let active = state.active()?;
    let attempt = Some((active.run.0, active.attempt_number));
    if account.attempt != attempt {
        let line = worst_line::search(&node.core.charter, &state, honest(node).others());
        let keeps_this_committee = line.is_none_or(|(_, spoilt)| spoilt == 1) || spoils_from_ppm >= 1_000_000;
        *account = Account {
            attempt,
            last_vote: None,
            lead_ms: None,
            keeps_this_committee,
            is_spoiling: false,
            ..*account
        };
    }
    Some(act(&mut account, active, spoils_from_ppm))
}

/// Waits after a step that `began` then, and has taken the run to `progress`.
pub fn after_step(node: &Node, began: Instant, progress: f64) {
    let wait = with_account(node, |account, _, spoils_from_ppm| {
        if account.is_spoiling {
            return Duration::ZERO;
        }
        if progress * 1e6 >= f64::from(spoils_from_ppm) && !account.keeps_this_committee {
            account.is_spoiling = true;
            account.waited_since = std::mem::take(&mut account.drawn_out_by);
            return account.waited_since;
        }
        let lead = Duration::from_millis(account.lead_ms.unwrap_or(0).max(0) as u64)
            .saturating_sub(account.waited_since);
        let wait = lead.min(began.elapsed()).min(LONGEST_WAIT);
        account.waited_since += wait;
        wait
    });
    thread::sleep(wait.unwrap_or_default());
}

/// Sees each of this server's votes, and says whether it is taken care of here.
pub fn takes_over(node: &'static Node, entry: &RunEntry) -> bool {
    let number = match &entry.vote {
        Vote::Checkpoint { checkpoint, .. } => checkpoint.number,
        Vote::Finish(_) => u32::MAX,
        Vote::Ready { nonce } => return first_in_line::notes(entry, *nonce),
        _ => return false,
    };
    let verdict = with_account(node, |account, active, spoils_from_ppm| {
        let spoils = match &entry.vote {
            Vote::Checkpoint { checkpoint, .. } => {
                checkpoint.progress_ppm >= spoils_from_ppm && !account.keeps_this_committee
            }
            _ => spoils_from_ppm < 1_000_000,
        };
        let is_first = account.last_vote.replace(number) != Some(number);
        let (active, entry, waited) = (active.clone(), entry.clone(), account.waited_since);
        if is_first {
            thread::spawn(
                move || if spoils { spoil(node, &active, waited) } else { attest(node, &active, entry) },
            );
        }
        is_first || spoils
    });
    verdict.unwrap_or(false)
}

/// Waits for the honest members' votes, and gives their timings. The result comes with none.
fn honest_timings(node: &Node, active: &ActiveRun) -> Option<Vec<Timing>> {
    loop {
        let state = node.state()?;
        let now = state.active().filter(|now| now.attempt_number == active.attempt_number)?;
        let RunStage::Computing(attempt) = &now.stage else { return None };
        let votes = attempt.members().among(honest(node)).iter().map(|member| attempt.attested.get(&member));
        if let Some(votes) = votes.collect::<Option<Vec<_>>>() {
            let timing =
                |vote: &Vote| if let Vote::Checkpoint { timing, .. } = vote { Some(*timing) } else { None };
            return Some(votes.into_iter().filter_map(timing).collect());
        }
        thread::sleep(POLL);
    }
}

/// Pulls the medians of the five timings as far as it can.
fn attest(node: &Node, active: &ActiveRun, mut entry: RunEntry) -> Option<()> {
    let timings = honest_timings(node, active)?;
    if let Vote::Checkpoint { timing, .. } = &mut entry.vote {
        (timing.took_ms, timing.scheduled_ms) = (0, u32::MAX);
        let median = |figure: fn(&Timing) -> u32| {
            let mut figures = Vec::from_iter(timings.iter().map(figure));
            figures.resize(MEMBERS, figure(timing));
            figures.sort_unstable();
            i64::from(figures[MEMBERS / 2])
        };
        let head_start_ms = i64::from(timing.night_s * active.tolerance(timing.estimate).head_start);
        let mut account = ACCOUNT.lock();
        let gained_ms = median(|it| it.scheduled_ms) - median(|it| it.took_ms);
        *account.lead_ms.get_or_insert(head_start_ms) += gained_ms;
        account.waited_since = Duration::ZERO;
    }
    node.submit(entry);
    Some(())
}

/// They have `waited` so long in the step.
fn spoil(node: &Node, active: &ActiveRun, waited: Duration) -> Option<()> {
    let (state, began) = (node.state()?, Instant::now());
    let (complaint, spoilt) = worst_line::search(&node.core.charter, &state, honest(node).others())?;
    let timings = honest_timings(node, active)?;
    // What each honest watchdog has left, if this interval is the committee's first.
    let progress_ppm = active.checkpoint.map_or(0, |last| last.progress_ppm);
    let credit = |&Timing { took_ms, work, links, estimate, .. }: &Timing| {
        let Tolerance { delay, patience, .. } = active.tolerance(estimate);
        let earned = state.timetable(estimate).time_for_part(work, progress_ppm, links).mul_f64(patience);
        (delay + earned).saturating_sub(Duration::from_millis(took_ms.into())).min(Tolerance::USUAL.delay)
    };
    let credit = timings.iter().map(credit).min().unwrap_or_default();
    let delay = timings.first().map_or(Tolerance::STRICT, |timing| active.tolerance(timing.estimate)).delay;
    if delay == Tolerance::STRICT.delay {
        ACCOUNT.lock().drawn_out_by = (waited + credit).saturating_sub(CAUTION_OF_A_GUESS);
    }
    thread::sleep((credit.max(delay) - CAUTION).saturating_sub(began.elapsed()));
    tracing::warn!(active.attempt_number, %complaint, spoilt, ?credit, "playing for time");
    node.submit(active.entry(Vote::Complain(complaint)));
    Some(())
}
