//! Makes the disk match the log: fetches the files that the log refers to, and erases all others.
//!
//! That one rule serves a stand-by that follows the checkpoints, a server that returns with an empty,
//! old or damaged disk, the erasure of old checkpoints and their seeds, and the end of retention.

use std::{
    collections::BTreeSet,
    io,
    time::{Duration, Instant},
};

use gridlock_charter::Digest;

use crate::{
    BlobRef, Outcome, RunState, Stage, Vote, checkpoint, context::Context, links::Wanted, repair::Fetcher,
    results, store::Store,
};

/// How often it looks for missing files when the log has not moved, or after a failure to get one.
const PATROL: Duration = Duration::from_secs(1);

/// Something that the log names by the hash of its manifest.
#[derive(Clone, PartialEq)]
pub(crate) enum Holding {
    Checkpoint(BlobRef),
    /// A fixed result, with the seeds of its release pad.
    Unreleased(Outcome),
    Published(Outcome),
}

pub(crate) fn run(cx: &Context) {
    let mut fetcher = Fetcher::default();
    let (mut seen, mut seen_at) = (Vec::new(), Instant::now());
    while cx.pause() {
        let Some(due) = holdings_now(cx) else { continue };
        if due == seen && seen_at.elapsed() < PATROL {
            continue;
        }
        // Erasing comes first, because a full disk is one reason for a file to be missing.
        if let Err(error) = cx.store.sweep(|| names(&cx.store, &worth_keeping(cx)?)) {
            tracing::warn!(%error, "cannot erase old files of runs");
        }
        for holding in &due {
            holding.fetch(cx, &mut fetcher);
            if holdings_now(cx).as_ref() != Some(&due) {
                break;
            }
        }
        (seen, seen_at) = (due, Instant::now());
    }
}

/// Whether all that the log refers to is on disk.
pub(crate) fn holds_all(cx: &Context) -> bool {
    holdings_now(cx).is_some_and(|due| due.iter().all(|holding| holding.is_complete(&cx.store)))
}

fn holdings_now(cx: &Context) -> Option<Vec<Holding>> {
    Some(holdings(&*cx.host.state()?))
}

/// What the log refers to, and what it still may. Our vote for a checkpoint or result outlives a restart,
/// and outlives our patience: the last member can complete the five at any moment of the attempt.
fn worth_keeping(cx: &Context) -> Option<Vec<Holding>> {
    let state = cx.host.state()?;
    let vouched = state.active().and_then(|active| match &active.stage {
        Stage::Computing(attempt) => match attempt.vouched.get(&cx.me)? {
            Vote::Checkpoint { checkpoint, .. } => Some(Holding::Checkpoint(checkpoint.manifest)),
            Vote::Finish(outcome) => Some(Holding::Unreleased((**outcome).clone())),
            _ => None,
        },
        _ => None,
    });
    Some(holdings(&state).into_iter().chain(vouched).collect())
}

/// The most urgent first.
fn holdings(state: &RunState) -> Vec<Holding> {
    let active = state.active().and_then(|active| match &active.stage {
        Stage::Releasing(release) => Some(Holding::Unreleased((*release.outcome).clone())),
        _ => active.checkpoint.map(|checkpoint| Holding::Checkpoint(checkpoint.manifest)),
    });
    let published = state.published().values().rev().map(|run| Holding::Published(run.outcome.clone()));
    active.into_iter().chain(published).collect()
}

/// The names of all files that are needed, unless a missing manifest leaves that unknown.
fn names(store: &Store, holdings: &[Holding]) -> Option<BTreeSet<Digest>> {
    let mut names = BTreeSet::new();
    for holding in holdings {
        names.insert(holding.manifest().digest);
        names.extend(holding.files(store).ok()?.iter().map(|file| match file {
            Wanted::Blob(blob) => blob.digest,
            Wanted::Keys(keys) => keys.name(),
        }));
    }
    Some(names)
}

impl Holding {
    /// Whether all of it is on disk.
    pub fn is_complete(&self, store: &Store) -> bool {
        self.files(store).is_ok_and(|files| files.iter().all(|file| has(store, file)))
    }

    fn fetch(&self, cx: &Context, fetcher: &mut Fetcher) {
        let mut obtain = |file: &Wanted| has(&cx.store, file) || fetcher.fetch(cx, file);
        if obtain(&Wanted::Blob(self.manifest())) {
            // Stopping at the first failure spares us asking for a checkpoint that peers have erased.
            self.files(&cx.store).unwrap_or_default().iter().all(obtain);
        }
    }

    fn manifest(&self) -> BlobRef {
        match self {
            Self::Checkpoint(manifest) => *manifest,
            Self::Unreleased(outcome) | Self::Published(outcome) => outcome.manifest,
        }
    }

    fn files(&self, store: &Store) -> io::Result<Vec<Wanted>> {
        let of_result = |outcome: &Outcome| {
            store.read_value(outcome.manifest).map(|it: results::Manifest| it.files(outcome.publication.run))
        };
        match self {
            Self::Checkpoint(manifest) => Ok(store.read_value::<checkpoint::Manifest>(*manifest)?.files()),
            Self::Published(outcome) => of_result(outcome),
            Self::Unreleased(outcome) => {
                let release = Wanted::Keys(results::release_keys(&outcome.publication).into());
                Ok([vec![release], of_result(outcome)?].concat())
            }
        }
    }
}

fn has(store: &Store, file: &Wanted) -> bool {
    match file {
        Wanted::Blob(blob) => store.has_blob(*blob),
        Wanted::Keys(keys) => store.read_keys(keys).is_ok(),
    }
}
