//! Liars who play for time as well as they can. They send only true messages.
//!
//! They report each interval as punctual, and wait away the reserve and all that their committee gains on the timetable.
//! From a chosen point on they also spoil committees. They draw the interval out, hold back its checkpoint and their vote on it,
//! and complain just before an honest member would, with the complaint that keeps the honest five out longest. The last
//! committee that they can spoil they keep until the result is due. Meanwhile they keep stand-bys waiting for files.

use std::thread;
use std::time::{Duration, Instant};

use gridlock_mpc::Topic;
use gridlock_rules::run::{ActiveRun, Allowance, RunEntry, RunStage, Timing, Vote};
use gridlock_runner::Host;
use gridlock_server::node::Node;
use parking_lot::Mutex;

use super::{PLOT, first_in_line, honest, worst_line};

/// How much sooner than an honest member they complain.
const CAUTION: Duration = Duration::from_millis(1200);
/// What they leave of the reserve, so that a slow interval does not unseat them. They take it when they next spoil.
const CUSHION: Duration = Duration::from_secs(20);
/// The same if they will not spoil again, so that what they leave is lost to them.
const LAST_CUSHION: Duration = Duration::from_secs(2);
/// While a checkpoint is being sealed, the circuit goes on to the end of the first step after this long.
const NEXT_INTERVAL: Duration = Duration::from_secs(2);
/// If no step has ended for so long, the circuit is waiting for the seal.
const LONGEST_STEP: Duration = Duration::from_millis(2700);
const POLL: Duration = Duration::from_millis(20);

static ACCOUNT: Mutex<Account> = Mutex::new(Account::new(None, Duration::ZERO));

struct Account {
    /// The run and the attempt's number.
    attempt: Option<(u64, u32)>,
    /// The number of the last checkpoint that this liar has had a vote on in it, and how long it waited in that interval.
    last_vote: Option<(u32, Duration)>,
    waited_since: Duration,
    /// How long they draw out the interval that they spoil again and again.
    drawn_out_by: Duration,
    keeps_this_committee: bool,
    is_spoiling: bool,
    has_held_the_seal: bool,
    stepped_at: Option<Instant>,
}

impl Account {
    const fn new(attempt: Option<(u64, u32)>, drawn_out_by: Duration) -> Self {
        Self {
            attempt,
            last_vote: None,
            waited_since: Duration::ZERO,
            drawn_out_by,
            keeps_this_committee: false,
            is_spoiling: false,
            has_held_the_seal: false,
            stepped_at: None,
        }
    }
}

/// Also gives the progress, in millionths, from which they spoil.
fn with_account<T>(node: &Node, act: impl FnOnce(&mut Account, &ActiveRun, u32) -> T) -> Option<T> {
    let plot = PLOT.get().filter(|plot| !plot.truce_file.exists())?;
    let spoils_from_ppm = u32::from(plot.plays_for_time?) * 10_000;
    let state = node.state()?;
    let active = state.active()?;
    let attempt = Some((active.run.0, active.attempt_number));
    let mut account = ACCOUNT.lock();
    if account.attempt != attempt {
        let line = worst_line::search(&node.core.charter, &state, honest(node).others());
        *account = Account::new(attempt, account.drawn_out_by);
        account.keeps_this_committee =
            line.is_none_or(|(_, spoilt)| spoilt == 1) || spoils_from_ppm >= 1_000_000;
    }
    Some(act(&mut account, active, spoils_from_ppm))
}

/// Waits after a step that has taken the run to `progress`. Of two liars in one committee, the first does.
pub fn after_step(node: &Node, progress: f64) {
    let wait = with_account(node, |account, active, spoils_from_ppm| {
        account.stepped_at = Some(Instant::now());
        let RunStage::Computing(attempt) = &active.stage else { return Duration::ZERO };
        let first_liar = attempt.members().among(honest(node).others()).iter().next();
        if account.is_spoiling || first_liar != Some(node.core.me) {
            return Duration::ZERO;
        }
        account.is_spoiling = progress * 1e6 >= f64::from(spoils_from_ppm) && !account.keeps_this_committee;
        let wait = if account.is_spoiling {
            account.drawn_out_by
        } else {
            let Allowance { in_hand, grace, .. } = active.allowance(attempt);
            let unbooked = account.last_vote.filter(|&(number, _)| number >= active.next_checkpoint());
            let waited = account.waited_since + unbooked.map_or(Duration::ZERO, |(_, waited)| waited);
            let will_spoil = spoils_from_ppm < 1_000_000 && !account.keeps_this_committee;
            let cushion = if will_spoil { CUSHION } else { LAST_CUSHION };
            in_hand.saturating_sub(grace + cushion + waited)
        };
        account.waited_since += wait;
        wait
    });
    thread::sleep(wait.unwrap_or_default());
}

/// Comes before each message with which a checkpoint is sealed. They let its check through, or the circuit would stop.
pub fn while_sealing(topic: Topic) {
    let mut account = ACCOUNT.lock();
    let is_the_seal = matches!(topic, Topic::OpenShares | Topic::OpenWide);
    if !(is_the_seal && account.is_spoiling) || std::mem::replace(&mut account.has_held_the_seal, true) {
        return;
    }
    let began = Instant::now();
    drop(account);
    loop {
        let stepped_at = ACCOUNT.lock().stepped_at.map_or(began, |at| at.max(began));
        if stepped_at > began + NEXT_INTERVAL || stepped_at.elapsed() > LONGEST_STEP {
            return;
        }
        thread::sleep(POLL);
    }
}

/// Whether a committee has been spoilt in the run in progress.
pub fn is_spoiling_tonight(node: &Node) -> bool {
    let plays = PLOT.get().is_some_and(|plot| plot.plays_for_time.is_some() && !plot.truce_file.exists());
    plays && node.state().is_some_and(|state| state.active().is_some_and(|run| run.attempt_number > 0))
}

/// Sees each of this server's votes, and says whether it is taken care of here.
pub fn takes_over(node: &'static Node, entry: &mut RunEntry) -> bool {
    let (number, progress_ppm) = match &entry.vote {
        Vote::Checkpoint { checkpoint, .. } => (checkpoint.number, Some(checkpoint.progress_ppm)),
        Vote::Finish(_) => (u32::MAX, None),
        Vote::Ready { nonce, .. } => return first_in_line::notes(entry, *nonce),
        // It would bring the honest five forward.
        Vote::Starved => return is_spoiling_tonight(node),
        _ => return false,
    };
    let verdict = with_account(node, |account, active, spoils_from_ppm| {
        let spoils = match progress_ppm {
            Some(progress_ppm) => progress_ppm >= spoils_from_ppm && !account.keeps_this_committee,
            None => spoils_from_ppm < 1_000_000,
        };
        if account.last_vote.is_none_or(|(last, _)| last != number) {
            let waited = std::mem::take(&mut account.waited_since);
            account.last_vote = Some((number, waited));
            if spoils {
                let active = active.clone();
                thread::spawn(move || spoil(node, &active, waited));
            }
        }
        // That pulls the medians of the five timings as far as they go.
        if let Vote::Checkpoint { timing, .. } = &mut entry.vote {
            *timing = Timing { took_ms: 0, busy_ms: 0, scheduled_ms: u32::MAX, night_s: u32::MAX, ..*timing };
        }
        spoils
    });
    verdict.unwrap_or(false)
}

/// Waits for the votes of the honest members, and gives the timing of the least patient. The result comes with none.
fn honest_votes(node: &Node, active: &ActiveRun) -> Option<(Allowance, bool, Timing)> {
    loop {
        let state = node.state()?;
        let now = state.active().filter(|now| now.attempt_number == active.attempt_number)?;
        let RunStage::Computing(attempt) = &now.stage else { return None };
        let members = attempt.members().among(honest(node));
        let votes = Vec::from_iter(members.iter().filter_map(|member| attempt.attested.get(&member)));
        if votes.len() == members.len() {
            let timings = votes.into_iter().filter_map(|vote| match vote {
                Vote::Checkpoint { timing, .. } => Some(*timing),
                _ => None,
            });
            return Some((
                now.allowance(attempt),
                now.is_patient(attempt),
                timings.min_by_key(|it| it.scheduled_ms).unwrap_or_default(),
            ));
        }
        thread::sleep(POLL);
    }
}

/// They have `waited` so long in the interval.
fn spoil(node: &Node, active: &ActiveRun, waited: Duration) -> Option<()> {
    let (allowance, is_patient, timing) = honest_votes(node, active)?;
    let voted_at = Instant::now();
    let (complaint, spoilt) = worst_line::search(&node.core.charter, &*node.state()?, honest(node).others())?;
    let took = Duration::from_millis(timing.took_ms.into());
    let began_ppm = active.checkpoint.map_or(0, |last| last.progress_ppm);
    let timetable = node.state()?.timetable(timing.estimate);
    let allowed =
        allowance.time_for(timetable.time_for_part(timing.work, is_patient, began_ppm, timing.links));
    ACCOUNT.lock().drawn_out_by = (waited + allowed).saturating_sub(took).min(allowed);
    let left = allowance.in_hand.saturating_sub(took.saturating_sub(allowed));
    thread::sleep(left.saturating_sub(CAUTION + voted_at.elapsed()));
    tracing::warn!(active.attempt_number, %complaint, spoilt, ?left, "playing for time");
    node.submit(active.entry(Vote::Complain(complaint)));
    Some(())
}
