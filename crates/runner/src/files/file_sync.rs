//! Makes the disk match the log: fetches the files that the log refers to, and erases all others.
//!
//! That one rule serves a stand-by that follows the checkpoints, a server that returns with an empty,
//! old or damaged disk, the erasure of old checkpoints and their seeds, and the end of retention.
//! Older results are fetched by a thread of their own, so that a checkpoint never waits behind them.

use std::{collections::BTreeSet, time::Duration};

use gridlock_platform::sync::Mutex;
use gridlock_platform::{clock, thread};
use gridlock_protocol::{Digest, RunId};
use gridlock_rules::run::{Artifact, RunStage, RunState};

use crate::{
    context::Context,
    files::{
        artifact::{OnDisk, has},
        fetcher::Fetcher,
        repair::FILES_AT_ONCE,
        store::RunStore,
    },
    links::Wanted,
};

/// How often it looks for missing files when the log has not moved, or after a failure to get one.
const RESCAN: Duration = Duration::from_secs(1);
/// Up to this size a file costs more in calls and syncs than in bytes, so several are fetched at once.
const SMALL_FILE_BYTES: u64 = 8 << 20;

/// Says whether the file is now on disk.
type Fetch<'a> = &'a (dyn Fn(&Wanted) -> bool + Sync);

pub(crate) fn follow_newest(cx: &Context) {
    with_a_fetcher(cx, |fetch| follow(cx, fetch, RunState::newest_artifacts, &cx.swept_for[0]));
}

pub(crate) fn follow_older(cx: &Context) {
    with_a_fetcher(cx, |fetch| follow(cx, fetch, RunState::older_artifacts, &cx.swept_for[1]));
}

fn with_a_fetcher(cx: &Context, work: impl FnOnce(Fetch<'_>)) {
    let fetcher = Fetcher::default();
    thread::scope(|scope| work(&|file| fetcher.fetch(scope, cx, file)));
}

/// Each thread answers for its own sweeps, since it may be fetching old seeds while the other sweeps.
fn follow(
    cx: &Context,
    fetch: Fetch<'_>,
    which: fn(&RunState) -> Vec<Artifact>,
    swept_for: &Mutex<Option<RunId>>,
) {
    let due_now = || cx.host.state().map(|state| which(&state));
    let (mut seen, mut seen_at) = (Vec::new(), clock::now());
    for (due, refreshed) in cx.states().map(|state| (which(&state), state.refreshed())) {
        if due == seen && clock::since(seen_at) < RESCAN {
            continue;
        }
        let erase = || {
            if sweep(cx) {
                *swept_for.lock() = refreshed;
            }
        };
        // Erasing comes first, because a full disk is one reason for a file to be missing.
        erase();
        let mut absent = due.iter().map(Artifact::manifest).filter(|&it| !cx.store.has_blob(it)).peekable();
        if absent.peek().is_some() {
            absent.for_each(|manifest| _ = fetch(&Wanted::Blob(manifest)));
            // Nothing could be erased without them. A stand-by that is kept behind the committee has no
            // other moment at which it holds the newest manifest.
            erase();
        }
        for artifact in due.iter().take_while(|_| due_now().as_ref() == Some(&due)) {
            complete(artifact, cx, fetch);
        }
        (seen, seen_at) = (due, clock::now());
    }
}

/// Whether all that the log refers to is on disk, and all that it still may on this server's vote.
pub(crate) fn holds_all(cx: &Context) -> bool {
    cx.host.state().is_some_and(|state| state.worth_keeping(cx.me).iter().all(|it| it.is_complete(&cx.store)))
}

/// The same, but for the checkpoint of five others who are at work. They may make the next sooner than one can be copied.
pub(crate) fn has_caught_up(cx: &Context) -> bool {
    let Some(state) = cx.host.state() else { return false };
    let is_computing = state.active().is_some_and(|active| matches!(active.stage, RunStage::Computing(_)));
    let is_fleeting =
        |it: &Artifact| matches!(it, Artifact::Checkpoint(_)) && is_computing && !state.is_member(cx.me);
    state.worth_keeping(cx.me).iter().all(|it| is_fleeting(it) || it.is_complete(&cx.store))
}

pub(crate) fn holds_results_through(cx: &Context) -> Option<RunId> {
    let state = cx.host.state()?;
    let (&run, last) = state.published().last_key_value()?;
    let mut results = state.older_artifacts().into_iter().chain([state.result(last.outcome.clone())]);
    results.all(|it| it.is_complete(&cx.store)).then_some(run)
}

/// Whether only files that the log needs are left.
fn sweep(cx: &Context) -> bool {
    let swept = cx.store.sweep(|| names(&cx.store, &cx.host.state()?.worth_keeping(cx.me)));
    swept.inspect_err(|error| tracing::warn!(%error, "cannot erase old files of runs")).unwrap_or(false)
}

/// The names of all files that are needed, unless a missing manifest leaves that unknown.
fn names(store: &RunStore, artifacts: &[Artifact]) -> Option<BTreeSet<Digest>> {
    let mut names = BTreeSet::new();
    for artifact in artifacts {
        names.extend(artifact.names(store).ok()?);
    }
    Some(names)
}

/// Stopping at a failure spares us asking for a checkpoint that peers have erased.
fn complete(artifact: &Artifact, cx: &Context, fetch: Fetch<'_>) {
    let mut names = BTreeSet::new();
    let files = artifact.files(&cx.store).unwrap_or_default().into_iter();
    let (large, small): (Vec<_>, Vec<_>) = files
        .filter(|file| names.insert(file.name()) && !has(&cx.store, file))
        .partition(|file| matches!(file, Wanted::Blob(blob) if blob.bytes > SMALL_FILE_BYTES));
    let queue = Mutex::new(small.iter());
    let fetch_some = || std::iter::from_fn(|| queue.lock().next()).all(fetch);
    let has_the_small = thread::scope(|scope| {
        let threads = Vec::from_iter((0..small.len().min(FILES_AT_ONCE)).map(|_| scope.spawn(fetch_some)));
        threads.into_iter().all(|thread| thread.join().unwrap_or(false))
    });
    _ = has_the_small && large.iter().all(fetch);
}
