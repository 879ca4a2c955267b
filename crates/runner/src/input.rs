//! From sealed books and earlier statements to this server's share of the circuit's input.
//! It takes no communication, and is the same whichever committee will compute.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
};

use gridlock_book::Shape;
use gridlock_circuit::Column;
use gridlock_clearing::{History, Participant};
use gridlock_protocol::{Publication, RunId, Slice};
use gridlock_rules::run::{Roster, RunState, Sources};
use gridlock_sharing::{HeldSeeds, Planes, Seeds, planes_of};
use rayon::prelude::*;

use crate::{
    context::Context,
    refresh::{KeptBooks, SealedBook},
    reseal::{self, BookSeeds},
    results::OpenResult,
    shares::{self, cut},
};

/// What a server keeps in memory throughout a run.
pub(crate) struct Books {
    pub run: RunId,
    pub roster: Roster,
    /// Those of each firm's book. They are read with the first input or checkpoint.
    pub present: BookSeeds,
    /// This server's share of the seed of the solver's coins, which follows from those.
    pub coin_seed: Column,
    /// Read with them, if the run ends with a refresh.
    pub to_reseal: Option<reseal::Secrets>,
    is_read: bool,
}

impl Books {
    pub fn of(run: RunId, roster: Roster) -> Self {
        Self {
            run,
            roster,
            present: BookSeeds::default(),
            coin_seed: shares::zeros(256),
            to_reseal: None,
            is_read: false,
        }
    }

    /// Gives this server's share of the input, and keeps what the end of the run needs.
    pub fn read_input(&mut self, cx: &Context, state: &RunState) -> io::Result<Column> {
        let kept = KeptBooks::open(&*cx.host, &cx.store, state, &self.roster)?;
        let (input, present) = share(cx, state, &kept, &self.roster)?;
        self.keep(cx, state, &kept, present).map(|()| input)
    }

    /// Only the latter, for a server that joins at a checkpoint.
    pub fn read_seeds(&mut self, cx: &Context, state: &RunState) -> io::Result<()> {
        if self.is_read {
            return Ok(());
        }
        let kept = KeptBooks::open(&*cx.host, &cx.store, state, &self.roster)?;
        let firms = (&self.roster.job.firms, &self.roster.sources).into_par_iter();
        let present = firms.map(|(firm, sources)| kept.get(firm.tag, sources.book).map(seeds_of));
        self.keep(cx, state, &kept, present.collect::<io::Result<_>>()?)
    }

    fn keep(
        &mut self,
        cx: &Context,
        state: &RunState,
        kept: &KeptBooks<'_>,
        present: Vec<Present>,
    ) -> io::Result<()> {
        if let Some(books) = self.roster.to_refresh.as_ref().filter(|_| self.to_reseal.is_none()) {
            self.to_reseal = Some(reseal::Secrets::share(&cx.store, state, kept, books)?);
        }
        (self.present.seeds, self.present.links) = present.into_iter().unzip();
        let share = HeldSeeds::pool(cx.me, &self.present.seeds, &Publication::seed_label(self.run));
        for (plane, share) in planes_of(self.coin_seed.words_mut(), 0..32).into_iter().zip(share) {
            plane.copy_from_slice(&share);
        }
        self.is_read = true;
        Ok(())
    }
}

/// One book's part of [`BookSeeds`].
type Present = (HeldSeeds, Vec<u8>);

fn seeds_of(book: SealedBook<'_>) -> Present {
    let links = book.links().into();
    (book.seeds, links)
}

/// A published run that some firm's input draws on.
struct Earlier<'a> {
    result: OpenResult<'a>,
    attempt: [u8; 32],
    release: Seeds,
}

/// The input, and the seeds of each firm's book, which will mask its statement.
fn share(
    cx: &Context,
    state: &RunState,
    kept: &KeptBooks<'_>,
    roster: &Roster,
) -> io::Result<(Column, Vec<Present>)> {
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
        .map(|(firm, sources, planes)| share_of_firm(kept, &earlier, firm, sources, planes))
        .collect::<io::Result<_>>()?;
    Ok((input, seeds))
}

fn share_of_firm(
    kept: &KeptBooks<'_>,
    earlier: &BTreeMap<RunId, Earlier<'_>>,
    firm: &Participant,
    sources: &Sources,
    mut planes: Planes<'_>,
) -> io::Result<Present> {
    let book = kept.get(firm.tag, sources.book)?;
    book.add_slots(cut(&mut planes, firm.shape.book_bytes()))?;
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
        let slice = found.ok_or_else(|| misfit("a run that the firm was not in"))?;
        let old_book;
        let its_book = match firm.history {
            History::Standing if slice.book == sources.book => &book,
            History::Standing => return Err(misfit("a standing book that was not in the last run")),
            History::New { .. } => {
                old_book = kept.get(firm.tag, slice.book)?;
                old_book.add_slots(cut(&mut planes, shape.book_bytes()))?;
                &old_book
            }
        };
        add_statement(its_book, slice, shape, attempt, release, cut(&mut planes, shape.statement_bytes()))?;
    }
    Ok(seeds_of(book))
}

/// XORs this server's share of a published statement into `planes`.
pub(crate) fn add_statement(
    book: &SealedBook<'_>,
    Slice { firm, mut sealed, .. }: Slice,
    shape: Shape,
    attempt: &[u8; 32],
    release: &Seeds,
    planes: Planes<'_>,
) -> io::Result<()> {
    // As many links lead to the seeds that mask it as to those that we hold, so they are the same.
    if sealed.len() != shape.statement_bytes() + book.links().len() {
        return Err(misfit("a statement of another shape, or under other seeds"));
    }
    sealed.truncate(shape.statement_bytes());
    // Without the release pad, which is public by now, a slice is sealed just as a book is.
    release.unseal(&Publication::release_label(attempt, firm), &mut sealed);
    book.seeds.add_share(&Publication::statement_label(attempt), &sealed, planes);
    Ok(())
}

fn misfit(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the roster names {what}"))
}
