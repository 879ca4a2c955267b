//! What this server signs of a statement: the root of a tree over its shares. `docs/notices.md` has the argument.
//!
//! The shares follow from seeds that a refresh erases, and from a result that retention ends. So it works out every
//! firm's root soon after a run is published, and keeps that for as long as the statement.

use std::io::{self, ErrorKind};
use std::time::Duration;

use gridlock_book::{FirmTag, Shape};
use gridlock_platform::clock;
use gridlock_protocol::{Digest, Refusal, RunId, ShareTree, Slice};
use gridlock_rules::run::{Published, RunState};
use rayon::prelude::*;

use crate::{
    context::Context,
    input::add_statement,
    refresh::KeptBooks,
    results::OpenResult,
    root_store::{RootStore, Row},
    shares::cut,
};

/// Their slices and refreshed books are in memory together.
const FIRMS_AT_ONCE: usize = 4096;
/// The least wait for files or books that are still being repaired.
const RETRY: Duration = Duration::from_secs(1);

/// Keeps the stored roots in step with the statements that are kept.
pub(crate) fn run(cx: &Context) {
    let mut pruned_at = None;
    for state in cx.states() {
        let began = clock::now();
        let last = state.published().keys().next_back().copied();
        if pruned_at != last {
            prune(cx, &state).unwrap_or_else(|error| tracing::warn!(%error, "cannot erase old roots"));
            pruned_at = last;
        }
        if !store_missing_roots(cx) {
            let retry_at = clock::now() + RETRY.max(clock::since(began));
            while clock::now() < retry_at && cx.pause() {}
        }
    }
}

/// The root for a statement that is kept.
pub(crate) fn root(cx: &Context, run: RunId, firm: FirmTag) -> Result<Digest, Refusal> {
    let state = cx.host.state().ok_or_else(|| Refusal::Unavailable("it is catching up".into()))?;
    let Some((_, published)) = under_held_seeds(&state).find(|&(other, _)| other == run) else {
        return stored_root(&cx.store.roots, run, firm);
    };
    let work_out =
        || roots(cx, &state, published, &OpenResult::open(&cx.store, &published.outcome)?, &[firm]);
    let rows = work_out().map_err(|error| {
        tracing::debug!(%run, %error, "cannot attest a statement");
        Refusal::Unavailable("it is still copying that result from its peers".into())
    })?;
    rows.first().map(|&(_, root)| root).ok_or(Refusal::NotInRun)
}

/// A firm never asks again for what is not kept, so a read that may yet succeed must not be called that.
fn stored_root(roots: &RootStore, run: RunId, firm: FirmTag) -> Result<Digest, Refusal> {
    match roots.get(run, firm) {
        Ok(root) => root.ok_or(Refusal::NotKept),
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            Err(Refusal::NotKept)
        }
        Err(error) => {
            tracing::warn!(%run, %error, "cannot read the roots of a run");
            Err(Refusal::Unavailable("it cannot read its roots of that run".into()))
        }
    }
}

/// Stores the roots of every run that lacks them and can still have them, oldest first. Says whether it did.
pub(crate) fn store_missing_roots(cx: &Context) -> bool {
    let _one_at_a_time = cx.storing_roots.lock();
    let Some(state) = cx.host.state() else { return false };
    let mut has_all = true;
    for (run, published) in under_held_seeds(&state).filter(|&(run, _)| !cx.store.roots.has(run)) {
        let began = clock::now();
        if let Err(error) = all_roots(cx, &state, published).and_then(|rows| cx.store.roots.write(run, &rows))
        {
            tracing::debug!(%run, %error, "cannot store the roots of a run yet");
            has_all = false;
        } else {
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

/// Of a run that is no longer kept, only the roots of archived statements stay.
fn prune(cx: &Context, state: &RunState) -> io::Result<()> {
    let _one_at_a_time = cx.storing_roots.lock();
    let oldest_kept = state.published().keys().next().copied();
    let erased = cx.store.roots.runs()?.into_iter().filter(|&run| Some(run) < oldest_kept);
    let prune = |run| cx.store.roots.retain(run, |firm| cx.host.shape_of_statement(run, firm).is_some());
    erased.map(prune).fold(Ok(()), Result::and)
}

fn all_roots(cx: &Context, state: &RunState, published: &Published) -> io::Result<Vec<Row>> {
    let result = OpenResult::open_for_all(&cx.store, &published.outcome)?;
    let mut rows = Vec::new();
    for firms in result.firms()?.chunks(FIRMS_AT_ONCE) {
        if cx.is_stopping() {
            return Err(ErrorKind::Interrupted.into());
        }
        rows.extend(roots(cx, state, published, &result, firms)?);
    }
    Ok(rows)
}

/// The roots of those of `firms`, in order of tag, that have a statement in the result.
fn roots(
    cx: &Context,
    state: &RunState,
    published: &Published,
    result: &OpenResult<'_>,
    firms: &[FirmTag],
) -> io::Result<Vec<Row>> {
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
    match firms {
        [_] => statements.into_iter().map(row).collect(),
        _ => statements.into_par_iter().map(row).collect(),
    }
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
        let root = || stored_root(&roots, RunId(7), FirmTag(2));
        assert_eq!(root(), Err(Refusal::NotKept));
        std::fs::create_dir(dir.path().join("roots/7")).unwrap();
        assert!(root().unwrap_err().is_temporary());
    }
}
