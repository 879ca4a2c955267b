//! From sealed books and earlier statements to this server's share of the circuit's input.
//! It takes no communication, and is the same whichever committee will compute.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
};

use gridlock_book::{FirmTag, Shape};
use gridlock_circuit::Column;
use gridlock_clearing::{History, Missed, Participant};
use gridlock_protocol::{Publication, RunId, Slice};
use gridlock_rules::run::{Roster, RunState, Sources};
use gridlock_sharing::{HeldSeeds, Planes, Seeds, planes_of};
use rayon::prelude::*;

use crate::{
    context::Context,
    sealed::{
        refresh::{KeptBooks, SealedBook},
        reseal::{self, BookSeeds},
        results::OpenResult,
        shares::{self, cut},
    },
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

    /// This server's share of what the circuit [wants](gridlock_clearing::Run::wanted) beyond the input.
    pub fn read_missed(&self, cx: &Context, runs: &[Missed]) -> io::Result<Column> {
        let state = cx.host.state().ok_or_else(|| io::Error::other("the log is not up to date"))?;
        let kept = KeptBooks::open(&*cx.host, &cx.store, &state, &self.roster)?;
        share_of_missed(&kept, &open_earlier(cx, &state, &self.roster)?, &self.roster, runs)
    }

    fn keep(
        &mut self,
        cx: &Context,
        state: &RunState,
        kept: &KeptBooks<'_>,
        present: Vec<Present>,
    ) -> io::Result<()> {
        check_missed(cx, state, kept, &self.roster)?;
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

impl Earlier<'_> {
    fn slice(&self, firm: FirmTag) -> io::Result<Slice> {
        self.result.slice(firm)?.ok_or_else(|| misfit("a run that the firm was not in"))
    }

    /// XORs this server's share of a firm's book in this run and of its statement into the front of `planes`, and takes
    /// that off.
    fn add_missed(
        &self,
        kept: &KeptBooks<'_>,
        firm: FirmTag,
        shape: Shape,
        planes: &mut Planes<'_>,
    ) -> io::Result<()> {
        let slice = self.slice(firm)?;
        let book = kept.get(firm, slice.book)?;
        book.add_slots(cut(planes, shape.book_bytes()))?;
        add_statement(&book, slice, shape, &self.attempt, &self.release, cut(planes, shape.statement_bytes()))
    }
}

fn open_earlier<'a>(
    cx: &'a Context,
    state: &RunState,
    roster: &Roster,
) -> io::Result<BTreeMap<RunId, Earlier<'a>>> {
    let runs: BTreeSet<RunId> = roster.sources.iter().flat_map(|it| it.earlier.iter().copied()).collect();
    let open = |run| {
        let published = state.published().get(&run).ok_or_else(|| misfit("a run that is no longer kept"))?;
        let (attempt, release) = (published.outcome.publication.attempt, published.release());
        Ok((
            run,
            Earlier { result: OpenResult::open_for_all(&cx.store, &published.outcome)?, attempt, release },
        ))
    };
    runs.into_iter().map(open).collect()
}

/// Reads and drops all that the circuit will want, so that a server which lacks some of it is in no committee.
fn check_missed(cx: &Context, state: &RunState, kept: &KeptBooks<'_>, roster: &Roster) -> io::Result<()> {
    let far_behind = roster.job.firms.iter().enumerate().filter(|(_, it)| it.is_far_behind());
    let runs: Vec<_> = far_behind
        .flat_map(|(firm, it)| (0..it.missed().len()).map(move |turn| Missed { turn, firm }))
        .collect();
    if runs.is_empty() {
        return Ok(());
    }
    let earlier = open_earlier(cx, state, roster)?;
    runs.par_iter().try_for_each(|&run| share_of_missed(kept, &earlier, roster, &[run]).map(drop))
}

fn share_of_missed(
    kept: &KeptBooks<'_>,
    earlier: &BTreeMap<RunId, Earlier<'_>>,
    Roster { job, sources, .. }: &Roster,
    runs: &[Missed],
) -> io::Result<Column> {
    let lengths = runs.iter().map(|&run| job.bytes_of(run));
    let mut old_books = shares::zeros(8 * lengths.clone().sum::<usize>());
    (runs, shares::split(&mut old_books, lengths)).into_par_iter().try_for_each(
        |(&missed, mut planes)| {
            let run = sources[missed.firm]
                .earlier
                .get(missed.turn)
                .ok_or_else(|| misfit("too few earlier runs"))?;
            earlier[run].add_missed(kept, job.firms[missed.firm].tag, job.shape_in(missed), &mut planes)
        },
    )?;
    Ok(old_books)
}

/// The input, and the seeds of each firm's book, which will mask its statement.
fn share(
    cx: &Context,
    state: &RunState,
    kept: &KeptBooks<'_>,
    roster: &Roster,
) -> io::Result<(Column, Vec<Present>)> {
    let earlier = open_earlier(cx, state, roster)?;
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
    match (&firm.history, &sources.earlier[..]) {
        (History::New { missed }, runs) if missed.len() == runs.len() => {
            for (&shape, run) in missed.iter().zip(runs) {
                earlier[run].add_missed(kept, firm.tag, shape, &mut planes)?;
            }
        }
        (History::FarBehind { missed }, runs) if missed.len() == runs.len() => {}
        (History::Standing, [run]) => {
            let last = &earlier[run];
            let slice = last.slice(firm.tag)?;
            if slice.book != sources.book {
                return Err(misfit("a standing book that was not in the last run"));
            }
            add_statement(&book, slice, firm.shape, &last.attempt, &last.release, planes)?;
        }
        _ => return Err(misfit("too many or too few earlier runs")),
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
