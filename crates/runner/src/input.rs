//! From sealed books and earlier statements to this server's share of the circuit's input.
//! It takes no communication, and is the same whichever committee will compute.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
};

use gridlock_book::Shape;
use gridlock_circuit::Column;
use gridlock_clearing::{History, Participant};
use gridlock_protocol::{BookHeader, Publication, RunId};
use gridlock_rules::run::{Roster, RunState, Sources};
use gridlock_sharing::{HeldSeeds, Planes, Seeds, planes_of};
use rayon::prelude::*;

use crate::{
    context::Context,
    host::{HeldBook, Host},
    results::OpenResult,
    shares::{self, cut},
};

/// What a server keeps in memory throughout a run.
pub(crate) struct Books {
    pub run: RunId,
    pub roster: Roster,
    /// Those of each firm's book. They are read with the first input or checkpoint.
    pub seeds: Vec<HeldSeeds>,
    /// This server's share of the seed of the solver's coins, which follows from those.
    pub coin_seed: Column,
}

impl Books {
    pub fn new(cx: &Context, run: RunId) -> io::Result<Self> {
        Ok(Self { run, roster: cx.host.roster(run)?, seeds: Vec::new(), coin_seed: shares::zeros(256) })
    }

    pub fn keep_seeds(&mut self, cx: &Context, seeds: Vec<HeldSeeds>) {
        let share = HeldSeeds::pool(cx.me, &seeds, &Publication::seed_label(self.run));
        for (plane, share) in planes_of(self.coin_seed.words_mut(), 0..32).into_iter().zip(share) {
            plane.copy_from_slice(&share);
        }
        self.seeds = seeds;
    }

    pub fn read_seeds(&mut self, cx: &Context) -> io::Result<()> {
        if self.seeds.is_empty() {
            self.keep_seeds(cx, book_seeds(&*cx.host, &self.roster)?);
        }
        Ok(())
    }
}

/// A published run that some firm's input draws on.
struct Earlier<'a> {
    result: OpenResult<'a>,
    attempt: [u8; 32],
    release: Seeds,
}

/// The input, and the seeds of each firm's book, which will mask its statement.
pub(crate) fn share(cx: &Context, state: &RunState, roster: &Roster) -> io::Result<(Column, Vec<HeldSeeds>)> {
    let runs: BTreeSet<RunId> = roster.sources.iter().flat_map(|it| it.earlier.iter().copied()).collect();
    let open = |run| {
        let published = state.published().get(&run).ok_or_else(|| misfit("a run that is no longer kept"))?;
        let (attempt, release) = (published.outcome.publication.attempt, published.release());
        Ok((
            run,
            Earlier { result: OpenResult::open_for_all(&cx.store, &published.outcome)?, attempt, release },
        ))
    };
    let earlier = runs.into_iter().map(open).collect::<io::Result<_>>()?;

    let lengths = roster.job.firms.iter().map(Participant::input_bytes);
    let mut input = shares::zeros(8 * lengths.clone().sum::<usize>());
    let seeds = (&roster.job.firms, &roster.sources, shares::split(&mut input, lengths))
        .into_par_iter()
        .map(|(firm, sources, planes)| share_of_firm(cx, &earlier, firm, sources, planes))
        .collect::<io::Result<_>>()?;
    Ok((input, seeds))
}

/// The seeds alone, for a server that joins at a checkpoint.
fn book_seeds(host: &dyn Host, roster: &Roster) -> io::Result<Vec<HeldSeeds>> {
    let firms = (&roster.job.firms, &roster.sources).into_par_iter();
    firms.map(|(firm, sources)| Ok(host.book(firm.tag, sources.book)?.seeds)).collect()
}

fn share_of_firm(
    cx: &Context,
    earlier: &BTreeMap<RunId, Earlier<'_>>,
    firm: &Participant,
    sources: &Sources,
    mut planes: Planes<'_>,
) -> io::Result<HeldSeeds> {
    let book = cx.host.book(firm.tag, sources.book)?;
    add_book(&book, firm.shape, &mut planes)?;
    let shapes = match &firm.history {
        History::New { missed } => missed.as_slice(),
        History::Standing => std::slice::from_ref(&firm.shape),
    };
    if shapes.len() != sources.earlier.len() {
        return Err(misfit("too many or too few earlier runs"));
    }
    for (&shape, run) in shapes.iter().zip(&sources.earlier) {
        let Earlier { result, attempt, release } = &earlier[run];
        let found = result.slice(firm.tag)?;
        let mut slice = found.ok_or_else(|| misfit("a run that the firm was not in"))?;
        let old_book;
        let seeds = match firm.history {
            History::Standing if slice.book == sources.book => &book.seeds,
            History::Standing => return Err(misfit("a standing book that was not in the last run")),
            History::New { .. } => {
                old_book = cx.host.book(firm.tag, slice.book)?;
                add_book(&old_book, shape, &mut planes)?;
                &old_book.seeds
            }
        };
        if slice.sealed.len() != shape.statement_bytes() {
            return Err(misfit("a statement of another shape"));
        }
        // Without the release pad, which is public by now, a slice is sealed just as a book is.
        release.unseal(&Publication::release_label(attempt, firm.tag), &mut slice.sealed);
        let planes = cut(&mut planes, shape.statement_bytes());
        seeds.add_share(&Publication::statement_label(attempt), &slice.sealed, planes);
    }
    Ok(book.seeds)
}

fn add_book(book: &HeldBook, shape: Shape, planes: &mut Planes<'_>) -> io::Result<()> {
    if book.blob.len() != shape.book_bytes() {
        return Err(misfit("a book of another shape"));
    }
    book.seeds.add_share(&BookHeader::blob_label(), &book.blob, cut(planes, shape.book_bytes()));
    Ok(())
}

fn misfit(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the roster names {what}"))
}
