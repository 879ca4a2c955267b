//! Liars who play for time report ready before they are. Of equally good committees the log selects the first that is
//! complete, and that must not be the honest five.
//!
//! The runner draws its nonce only when it is ready. So it is shown the selection until it has, and then a log in
//! which its nonce stands in place of the one that was reported.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use gridlock_protocol::{RunId, decode, encode};
use gridlock_rules::run::{Nonce, RunEntry, RunStage, RunState, Vote};
use gridlock_runner::Host;
use gridlock_server::node::Node;
use parking_lot::Mutex;

use super::PLOT;

const POLL: Duration = Duration::from_millis(10);

static LATEST: Mutex<Option<Report>> = Mutex::new(None);

struct Report {
    attempt: (RunId, u32),
    reported: Nonce,
    /// The state in which it was made.
    selection: Arc<RunState>,
    /// The runner's own, once it is ready.
    nonce: Option<Nonce>,
}

/// Answers every selection at once, for ever.
pub fn report_ready(node: &Node) {
    while PLOT.get().is_some_and(|plot| plot.plays_for_time.is_some()) {
        thread::sleep(POLL);
        let Some(state) = node.state() else { continue };
        let Some(active) = state.active().filter(|it| matches!(it.stage, RunStage::Selecting(_))) else {
            continue;
        };
        let (attempt, mut latest) = ((active.run, active.attempt_number), LATEST.lock());
        if latest.as_ref().is_none_or(|report| report.attempt != attempt) {
            let reported = gridlock_sharing::random_bytes();
            node.submit(active.entry(Vote::ready(reported)));
            *latest = Some(Report { attempt, reported, selection: state.clone(), nonce: None });
        }
    }
}

/// Sees the runner's own report, and says whether one has been made for it.
pub fn notes(entry: &RunEntry, nonce: Nonce) -> bool {
    let mut latest = LATEST.lock();
    let report = latest.as_mut().filter(|report| report.attempt == (entry.run, entry.attempt_number));
    report.is_some_and(|report| report.nonce.replace(nonce).is_none())
}

/// What the runner is shown of the true `state`.
pub fn view(state: Arc<RunState>) -> Arc<RunState> {
    let (latest, attempt) = (LATEST.lock(), state.active().map(|active| (active.run, active.attempt_number)));
    let Some(report) = latest.as_ref().filter(|report| Some(report.attempt) == attempt) else { return state };
    let Some(nonce) = report.nonce else { return report.selection.clone() };
    let mut bytes = encode(&*state);
    let Some(at) = bytes.windows(nonce.len()).position(|it| it == report.reported) else { return state };
    bytes[at..][..nonce.len()].copy_from_slice(&nonce);
    Arc::new(decode(&bytes).expect("one nonce is as good as another"))
}
