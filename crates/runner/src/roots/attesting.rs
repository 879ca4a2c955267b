//! What this server signs of a statement: the root of a tree over its shares. `docs/notices.md` has the argument.
//!
//! The shares follow from seeds that a refresh erases, and from a result that retention ends. So it works out every
//! firm's root soon after a run is published, and keeps that for as long as the statement.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::time::Duration;

use gridlock_book::{FirmTag, Shape};
use gridlock_platform::clock;
use gridlock_protocol::{Digest, Refusal, RunId, SecretKey, ShareTree, Slice};
use gridlock_rules::run::{Published, RunState};
use rayon::prelude::*;

use crate::{
    context::Context,
    roots::root_store::{RootStore, Row},
    sealed::{input::add_statement, refresh::KeptBooks, results::OpenResult, shares::cut},
};

/// Their slices and refreshed books are in memory together.
const FIRMS_AT_ONCE: usize = 4096;
/// The least wait for files or books that are still being repaired.
const RETRY: Duration = Duration::from_secs(1);

/// Stores the roots of each run that is published.
pub(crate) fn run(cx: &Context) {
    for _ in cx.states() {
        let began = clock::now();
        if !store_missing_roots(cx) {
            let retry_at = clock::now() + RETRY.max(clock::since(began));
            while clock::now() < retry_at && cx.pause() {}
        }
    }
}

/// The root for a statement that is kept.
pub(crate) fn root(cx: &Context, run: RunId, firm: FirmTag) -> Result<Digest, Refusal> {
    let state = cx.host.state().ok_or_else(|| Refusal::Unavailable("it is catching up".into()))?;
    let has_sought = cx.has_sought_roots.load(Ordering::Acquire);
    let stored = stored_root(&cx.store.roots, &cx.key, run, firm);
    let copying = || Refusal::Unavailable("it is still copying that result from its peers".into());
    let published = match (stored, under_held_seeds(&state).find(|&(other, _)| other == run)) {
        (Err(_), Some((_, published))) => published,
        (Err(Refusal::NotKept), None) if !has_sought => return Err(copying()),
        (stored, _) => return stored,
    };
    let work_out = || {
        let result = OpenResult::open(&cx.store, &published.outcome)?;
        roots(cx, &state, published, &result, &[firm])?.pop().transpose()
    };
    let found = work_out().map_err(|error| {
        tracing::debug!(%run, %error, "cannot attest a statement");
        copying()
    })?;
    found.map(|(_, root)| root).ok_or(Refusal::NotInRun)
}

/// A firm does not wait for what is not kept, so a read that may yet succeed must not be called that.
fn stored_root(roots: &RootStore, key: &SecretKey, run: RunId, firm: FirmTag) -> Result<Digest, Refusal> {
    let row = roots.get(run, firm).map_err(|error| {
        tracing::warn!(%run, %error, "cannot read the roots of a run");
        Refusal::Unavailable("it cannot read its roots of that run".into())
    })?;
    row.and_then(|row| row.root(key, run)).ok_or(Refusal::NotKept)
}

/// Stores all the roots that are missing and can still be made, oldest first. Says whether none is left.
pub(crate) fn store_missing_roots(cx: &Context) -> bool {
    let mut full_counts = cx.storing_roots.lock();
    let Some(state) = cx.host.state() else { return false };
    full_counts.retain(|run, _| state.published().contains_key(run));
    let mut has_all = true;
    for (run, published) in under_held_seeds(&state) {
        let full_count = full_counts.entry(run).or_insert(published.outcome.publication.firms as usize);
        if cx.store.roots.count(run) == *full_count {
            continue;
        }
        let began = clock::now();
        if let Err(error) = store_roots(cx, &state, published) {
            tracing::debug!(%run, %error, "cannot store all roots of a run yet");
            has_all = false;
        } else {
            *full_count = cx.store.roots.count(run);
            tracing::debug!(%run, took = ?clock::since(began), "stored the roots of a run");
        }
    }
    has_all
}

fn under_held_seeds(state: &RunState) -> impl Iterator<Item = (RunId, &Published)> {
    state
        .published()
        .range(state.refreshed().unwrap_or(RunId::FIRST)..)
        .map(|(&run, published)| (run, published))
}

/// If a book is missing, it fails only once it has stored the other firms' roots.
fn store_roots(cx: &Context, state: &RunState, published: &Published) -> io::Result<()> {
    let run = published.outcome.publication.run;
    let result = OpenResult::open_for_all(&cx.store, &published.outcome)?;
    let stored: HashSet<_> = cx.store.roots.rows(run)?.iter().map(|row| row.firm).collect();
    let mut missing = result.firms()?;
    missing.retain(|firm| !stored.contains(firm));
    let (mut rows, mut outcome) = (Vec::new(), Ok(()));
    for firms in missing.chunks(FIRMS_AT_ONCE) {
        if cx.is_stopping() {
            return Err(ErrorKind::Interrupted.into());
        }
        for found in roots(cx, state, published, &result, firms).unwrap_or_else(|error| vec![Err(error)]) {
            match found {
                Ok((firm, root)) => rows.push(Row::new(&cx.key, run, firm, root)),
                Err(error) => outcome = Err(error),
            }
        }
    }
    cx.store.roots.add(run, rows).and(outcome)
}

/// The roots of those of `firms`, in order of tag, that have a statement in the result.
fn roots(
    cx: &Context,
    state: &RunState,
    published: &Published,
    result: &OpenResult<'_>,
    firms: &[FirmTag],
) -> io::Result<Vec<io::Result<(FirmTag, Digest)>>> {
    let mut statements = Vec::new();
    for &firm in firms {
        if let Some(shape) = cx.host.shape_of_statement(published.outcome.publication.run, firm) {
            statements.extend(result.slice(firm)?.map(|slice| (slice, shape)));
        }
    }
    let with_links = statements.iter().filter(|(slice, shape)| slice.sealed.len() > shape.statement_bytes());
    let refreshed: Vec<_> = with_links.map(|(slice, _)| (slice.firm, slice.book)).collect();
    let kept = KeptBooks::open_some(&*cx.host, &cx.store, state, &refreshed)?;
    let row = |(slice, shape): (Slice, Shape)| Ok((slice.firm, root_of(&kept, published, slice, shape)?));
    // A firm's question must not wait behind a run for the threads that compute.
    Ok(match firms {
        [_] => statements.into_iter().map(row).collect(),
        _ => statements.into_par_iter().map(row).collect(),
    })
}

/// The shares are those with which a standing book would enter the next run.
fn root_of(kept: &KeptBooks<'_>, published: &Published, slice: Slice, shape: Shape) -> io::Result<Digest> {
    let id = slice.book;
    let book = kept.get(slice.firm, id)?;
    let publication = &published.outcome.publication;
    let mut share = [(); 3].map(|()| vec![0; shape.book_bytes() + shape.statement_bytes()]);
    let mut planes = share.each_mut().map(Vec::as_mut_slice);
    book.add_slots(cut(&mut planes, shape.book_bytes()))?;
    add_statement(&book, slice, shape, &publication.attempt, &published.release(), planes)?;
    Ok(ShareTree::new(publication, id, shape, &book.seeds, share.each_ref().map(Vec::as_slice)).root())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_root_that_cannot_be_read_just_now_is_not_called_gone() {
        let dir = tempfile::tempdir().unwrap();
        let roots = RootStore::open(dir.path()).unwrap();
        let root = || stored_root(&roots, &SecretKey::generate(), RunId(7), FirmTag(2));
        assert_eq!(root(), Err(Refusal::NotKept));
        std::fs::create_dir(dir.path().join("roots/7")).unwrap();
        assert!(root().unwrap_err().is_temporary());
    }
}
