//! A server's duties in a run, in the order in which the log calls for them: get ready, answer the
//! roll call, serve if seated, and release the result.

use std::{
    collections::HashMap,
    io::{self, ErrorKind},
    mem::discriminant,
    time::{Duration, Instant},
};

use gridlock_circuit::Column;
use gridlock_clearing::PartId;
use gridlock_protocol::RunId;
use gridlock_rules::run::{
    ActiveRun, Attempt, Checkpoint, Fault, Holding, MEMBERS, Nonce, Release, Roster, RunState, Stage, Vote,
};
use gridlock_sharing::{HeldSeeds, Seed};

use crate::{
    artifact::OnDisk,
    attempt,
    checkpoint::{Manifest, SealedPart},
    context::Context,
    input, results,
};

/// How long to wait for files or books that are still being repaired, or as long as looking took.
const RETRY: Duration = Duration::from_millis(250);

/// What a server keeps in memory throughout a run.
pub(crate) struct Books {
    run: RunId,
    pub roster: Roster,
    /// Those of each firm's book. They are read with the first input or checkpoint.
    pub seeds: Vec<HeldSeeds>,
}

/// This server's shares of where the circuit stands.
pub(crate) enum Start {
    Input(Column),
    Checkpoint { cursor: Vec<u8>, parts: Vec<(PartId, Column)> },
}

pub(crate) fn run(cx: &Context) {
    let mut books = None;
    while cx.pause() {
        let Some(state) = cx.host.state() else { continue };
        cx.report.follow(&state, cx);
        if !state.seats(cx.me) {
            cx.store.allow_sweeps();
        }
        let Some(active) = state.active() else {
            books = None;
            continue;
        };
        let began = Instant::now();
        let outcome = match &active.stage {
            Stage::RollCall(_) => take_part(cx, &state, active, &mut books),
            // Whatever we knew of this attempt is gone. To join it again could reuse its masks.
            _ if state.seats(cx.me) => {
                attempt::complain(cx, active, Fault::Restarted.by(cx.me));
                Ok(())
            }
            Stage::Computing(_) => stand_by(cx, active, &mut books),
            Stage::Releasing(release) => hand_in(cx, active, release),
        };
        cx.report.set_obstacle(outcome.as_ref().err());
        if outcome.is_err() {
            let retry_at = Instant::now() + RETRY.max(began.elapsed());
            while Instant::now() < retry_at && cx.pause() {}
        }
    }
}

/// Gets ready, answers the roll call, and serves if that seats us.
fn take_part(
    cx: &Context,
    state: &RunState,
    active: &ActiveRun,
    books: &mut Option<Books>,
) -> io::Result<()> {
    let began = Instant::now();
    let books = load(cx, active.run, books)?;
    let (start, sealed) = get_ready(cx, state, active, books)?;
    cx.report.set_obstacle(None);
    tracing::info!(run = %active.run, round = active.round, took = ?began.elapsed(), "ready");
    // The nonce lives in this call alone, so it seats us once at most.
    let nonce = *Seed::random().expose();
    let seated = answer_roll_call(cx, active, nonce, began.elapsed());
    if let Some((active, attempt)) = seated.filter(|(_, attempt)| attempt.nonces.get(&cx.me) == Some(&nonce))
    {
        attempt::serve(cx, &active, &attempt, books, start, sealed);
    }
    Ok(())
}

/// Offers to take over whenever the committee is too slow and we hold its last checkpoint.
fn stand_by(cx: &Context, active: &ActiveRun, books: &mut Option<Books>) -> io::Result<()> {
    load(cx, active.run, books)?.read_seeds(cx)?;
    cx.report.set_obstacle(None);
    let mut offer = None;
    while let Some((now, attempt)) = attempt::computing(cx, active) {
        let is_held = |last: &Checkpoint| Holding::Checkpoint(last.manifest).is_complete(&cx.store);
        match now.checkpoint.filter(|_| attempt.wants_volunteer(cx.me)) {
            Some(last) if offer.is_some() || is_held(&last) => {
                offer.get_or_insert_with(|| cx.ballot(active.entry(Vote::Volunteer))).cast();
            }
            _ => offer = None,
        }
        cx.pause();
    }
    Ok(())
}

fn load<'a>(cx: &Context, run: RunId, books: &'a mut Option<Books>) -> io::Result<&'a mut Books> {
    books.take_if(|books| books.run != run);
    match books {
        Some(books) => Ok(books),
        None => Ok(books.insert(Books { run, roster: cx.host.roster(run)?, seeds: Vec::new() })),
    }
}

impl Books {
    fn read_seeds(&mut self, cx: &Context) -> io::Result<()> {
        if self.seeds.is_empty() {
            self.seeds = input::book_seeds(&*cx.host, &self.roster)?;
        }
        Ok(())
    }
}

/// Does all that needs a disk before reporting ready, so that no committee waits for one.
fn get_ready(
    cx: &Context,
    state: &RunState,
    active: &ActiveRun,
    books: &mut Books,
) -> io::Result<(Start, Vec<SealedPart>)> {
    for source in state.archive_sources(&books.roster.archived) {
        require(cx, &source, "old statements are still being fetched")?;
    }
    let Some(checkpoint) = active.checkpoint else {
        let input;
        (input, books.seeds) = input::share(cx, state, &books.roster)?;
        return Ok((Start::Input(input), Vec::new()));
    };
    require(cx, &Holding::Checkpoint(checkpoint.manifest), "the last checkpoint is still being fetched")?;
    books.read_seeds(cx)?;
    let manifest: Manifest = cx.store.read_value(checkpoint.manifest)?;
    Ok((manifest.unseal(&cx.store)?, manifest.parts))
}

/// Votes until a committee is seated. Others may well take as long to get ready as we did.
fn answer_roll_call(
    cx: &Context,
    active: &ActiveRun,
    nonce: Nonce,
    our_delay: Duration,
) -> Option<(ActiveRun, Attempt)> {
    // One ballot for each kind of vote.
    let (mut ballots, mut five_ready_at) = (HashMap::new(), None);
    loop {
        let now = cx.same_round(active)?;
        let call = match &now.stage {
            Stage::RollCall(call) => call,
            Stage::Computing(attempt) => return Some((now.clone(), attempt.clone())),
            Stage::Releasing(_) => return None,
        };
        if call.ready.len() >= MEMBERS {
            five_ready_at.get_or_insert_with(Instant::now);
        }
        let waited = five_ready_at.map_or(Duration::ZERO, |at| at.elapsed().saturating_sub(our_delay / 2));
        for vote in now.roll_call_votes(call, cx.me, nonce, waited) {
            ballots.entry(discriminant(&vote)).or_insert_with(|| cx.ballot(active.entry(vote))).cast();
        }
        cx.pause();
    }
}

/// Signs a result only with all of it on disk, so that five signatures mean three honest servers can
/// hand it out.
fn hand_in(cx: &Context, active: &ActiveRun, release: &Release) -> io::Result<()> {
    if release.signatures.contains_key(&cx.me) {
        return Ok(());
    }
    require(cx, &Holding::Unreleased((*release.outcome).clone()), "the result is still being fetched")?;
    if let Some(archive) = release.outcome.archive {
        require(cx, &Holding::Archive(archive), "old statements are still being fetched")?;
    }
    let publication = &release.outcome.publication;
    let held = cx.store.read_keys(&results::release_keys(publication))?;
    let seeds = held.iter().map(|(pair, seed)| (pair, *seed.expose())).collect();
    let signature = cx.key.sign(cx.charter.id(), publication);
    let mut ballot = cx.ballot(active.entry(Vote::Release { signature, seeds }));
    while let Some(Stage::Releasing(release)) = cx.same_round(active).map(|now| now.stage)
        && !release.signatures.contains_key(&cx.me)
    {
        ballot.cast();
        cx.pause();
    }
    Ok(())
}

fn require(cx: &Context, holding: &Holding, otherwise: &str) -> io::Result<()> {
    if holding.is_complete(&cx.store) { Ok(()) } else { Err(io::Error::new(ErrorKind::NotFound, otherwise)) }
}
