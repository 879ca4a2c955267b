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
    Holding, Outcome, checkpoint, context::Context, links::Wanted, repair::Fetcher, results, store::Store,
};

/// How often it looks for missing files when the log has not moved, or after a failure to get one.
const PATROL: Duration = Duration::from_secs(1);

pub(crate) fn run(cx: &Context) {
    let mut fetcher = Fetcher::default();
    let (mut seen, mut seen_at) = (Vec::new(), Instant::now());
    while cx.pause() {
        let Some(due) = holdings_now(cx) else { continue };
        if due == seen && seen_at.elapsed() < PATROL {
            continue;
        }
        // Erasing comes first, because a full disk is one reason for a file to be missing.
        if let Err(error) = cx.store.sweep(|| names(&cx.store, &cx.host.state()?.worth_keeping(cx.me))) {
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
    Some(cx.host.state()?.holdings())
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
    pub(crate) fn is_complete(&self, store: &Store) -> bool {
        self.files(store).is_ok_and(|files| files.iter().all(|file| has(store, file)))
    }

    fn fetch(&self, cx: &Context, fetcher: &mut Fetcher) {
        let mut obtain = |file: &Wanted| has(&cx.store, file) || fetcher.fetch(cx, file);
        if !obtain(&Wanted::Blob(self.manifest())) {
            return;
        }
        for file in self.files(&cx.store).unwrap_or_default() {
            // Stopping at the first failure spares us asking for a checkpoint that peers have erased.
            if !obtain(&file) {
                return;
            }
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
