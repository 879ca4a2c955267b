//! Stands in for the runner's threads, files and gate engine. What to say in a selection, when to take over,
//! and which files to fetch and erase are the runner's own decisions, and so are all rules of the log.
//!
//! An interval is one step of a hash chain that starts from the run's input. So a run is published with the
//! right result only if five servers agree on that input and hold it, and no checkpoint is lost or mixed up.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join, ready};
use gridlock_book::FirmTag;
use gridlock_protocol::{
    AuditShare, BookId, Digest, Escrow, Refusal, RunId, RunStatus, StatementBundle, decode, encode,
};
use gridlock_rules::run::{
    ActiveRun, Artifact, Attempt, BlobRef, Checkpoint, MEMBERS, Nonce, Outcome, Roster, RunFault, RunStage,
    Servers, Timing, Vote,
};
use gridlock_runner::Host;
use parking_lot::Mutex;

use super::disk::{Disk, Mounted};
use super::liar;
use super::world::World;
use gridlock_fixtures as fixtures;
use gridlock_server::api::Runs;
use gridlock_server::node::Node;
use gridlock_server::store::{Batch, Store};

/// A member complains after this long without a checkpoint.
const TIMEOUT: Duration = Duration::from_secs(3);

struct Model {
    world: Arc<World>,
    node: Node,
    files: Arc<Mounted>,
    /// The files that it has written for its votes. `None` while votes of an earlier incarnation may still count.
    pinned: Mutex<Option<Vec<BlobRef>>>,
}

/// A run, its attempt, the checkpoint that this server works on, and whether the selection lacks five.
type Moment = (RunId, u32, u32, bool);

pub async fn take_part(world: Arc<World>, node: Node, disk: Disk) {
    let files = Mounted::new(&disk, &node.core.platform);
    let model = Model { world, node, files, pinned: Mutex::default() };
    join(model.work(), model.keep()).await;
}

/// So many checkpoints come before the result.
fn checkpoints_of(run: RunId) -> u32 {
    (run.0 % 3) as u32
}

fn step(state: Digest) -> Digest {
    Digest::of("segment", &state)
}

/// What a run must come to.
pub fn result(run: RunId, roster: &Roster) -> Digest {
    (0..=checkpoints_of(run)).fold(digest(roster), |state, _| step(state))
}

pub fn digest(roster: &Roster) -> Digest {
    let sources: Vec<_> = roster.sources.iter().map(|sources| (sources.book, &sources.earlier)).collect();
    let to_refresh = roster.to_refresh.iter().flatten().map(|book| (book.key, book.slot_bytes));
    Digest::of("roster", &(&roster.job, sources, to_refresh.collect::<Vec<_>>()))
}

fn key(file: BlobRef) -> Vec<u8> {
    [b"run/", &file.digest.0[..]].concat()
}

/// A file, if it is on `disk` and whole.
pub fn file_on(disk: &Disk, file: BlobRef) -> Option<Bytes> {
    disk.lock().records.get(&key(file)).filter(|bytes| Digest::of_bytes(bytes) == file.digest).cloned()
}

impl Model {
    async fn work(&self) {
        let (platform, me) = (&self.node.core.platform, self.node.core.me);
        let nonce: Nonce = platform.random();
        let mut last: Option<(Moment, SystemTime)> = None;
        loop {
            self.world.rng.pause(150..300).await;
            let Some(state) = self.node.state() else { continue };
            if !state.is_member(me) {
                *self.pinned.lock() = Some(Vec::new());
            }
            let Some(active) = state.active() else { continue };
            let lacks_five = matches!(&active.stage, RunStage::Selecting(call) if call.ready.len() < MEMBERS);
            let number = if state.is_member(me) { active.next_checkpoint() } else { 0 };
            let moment = (active.run, active.attempt_number, number, lacks_five);
            last.take_if(|(earlier, _)| *earlier != moment);
            let waited = platform.since(last.get_or_insert((moment, platform.now())).1);
            for vote in self.votes(active, nonce, waited).await {
                self.node.submit(active.entry(vote));
            }
        }
    }

    async fn votes(&self, active: &ActiveRun, nonce: Nonce, waited: Duration) -> Vec<Vote> {
        let (me, roster) = (self.node.core.me, self.node.roster(active.run).unwrap());
        self.world.checker.saw_roster(active.run, &roster);
        let start = || match active.checkpoint {
            Some(checkpoint) => self.read(checkpoint.manifest),
            None => self.holds_input(&roster).then(|| digest(&roster)),
        };
        let vote = match &active.stage {
            RunStage::Selecting(call) if start().is_some() => {
                return active.selection_votes(call, me, nonce, waited);
            }
            RunStage::Selecting(_) => None,
            RunStage::Computing(attempt) => match (attempt.nonces.get(&me), start()) {
                (None, start) => start.filter(|_| attempt.awaits_stand_by(me)).map(|_| Vote::ReadyToTakeOver),
                (Some(&seated), _) if seated != nonce => Some(Vote::Complain(RunFault::Restarted.by(me))),
                _ if waited > TIMEOUT => Some(Vote::Complain(attempt.complaint_of_delay())),
                (_, Some(state)) if !attempt.attested.contains_key(&me) => {
                    Some(self.compute(active, attempt, state, waited).await)
                }
                _ => None,
            },
            RunStage::Releasing(release) => self.read(release.outcome.manifest).map(|_| {
                fixtures::release_with(&self.world.charter, me, &self.node.core.key, &release.outcome)
            }),
        };
        vote.into_iter().collect()
    }

    /// One interval. Like a sealed one, its file differs from attempt to attempt.
    async fn compute(&self, active: &ActiveRun, attempt: &Attempt, start: Digest, took: Duration) -> Vote {
        let (world, me, number) = (&self.world, self.node.core.me, active.next_checkpoint());
        let is_lie = world.liars.contains(&me) && liar::spoils_a_segment(&world.rng);
        let state = if is_lie { start } else { step(start) };
        let bytes = Bytes::from(encode(&(attempt.id, state)));
        let manifest = BlobRef { digest: Digest::of_bytes(&bytes), bytes: bytes.len() as u64 };
        self.pinned.lock().get_or_insert_default().push(manifest);
        self.files.write(Batch::put(key(manifest), bytes)).await.unwrap();
        if number > checkpoints_of(active.run) {
            // The one file stands for the refresh too.
            let refreshes = self.node.roster(active.run).is_ok_and(|roster| roster.to_refresh.is_some());
            let refresh = refreshes.then_some(manifest);
            return Vote::Finish(
                Outcome { manifest, refresh, ..*fixtures::outcome(active.run, state) }.into(),
            );
        }
        let stragglers: Servers = world.network_faults.lock().slow.iter().copied().collect();
        Vote::Checkpoint {
            checkpoint: Checkpoint { number, manifest, progress_ppm: number * 250_000 },
            stragglers: stragglers.without(me),
            pausers: stragglers.without(me),
            timing: Timing { took_ms: took.as_millis() as u32, scheduled_ms: 500, ..Timing::default() },
        }
    }

    fn read(&self, file: BlobRef) -> Option<Digest> {
        let bytes =
            self.files.get(&key(file)).unwrap().filter(|bytes| Digest::of_bytes(bytes) == file.digest)?;
        Some(decode::<(Digest, Digest)>(&bytes).unwrap().1)
    }

    fn holds_input(&self, roster: &Roster) -> bool {
        let (node, state) = (&self.node, self.node.state().unwrap());
        let holds_book = |(firm, id)| {
            let replicated = node.core.replica.state.read();
            let book = replicated.firm(firm).unwrap().book(id).copied().expect("a book was erased too early");
            if replicated.is_refreshed(&book) {
                assert!(roster.reads_the_last_refresh);
                return self.read(state.last_refresh().unwrap()).is_some();
            }
            drop(replicated);
            node.book(firm, id).is_ok()
        };
        roster.to_refresh.iter().flatten().all(|book| holds_book(book.key))
            && roster.job.firms.iter().zip(&roster.sources).all(|(firm, sources)| {
                let holds = |book| holds_book((firm.tag, book));
                let holds_earlier = |run: &RunId| {
                    assert!(Some(*run) >= state.refreshed(), "a statement is needed whose seeds are erased");
                    let published = state.published().get(run).expect("a run was erased too early");
                    let book = node.core.replica.state.read().firm(firm.tag).unwrap().book_in(*run).copied();
                    holds(book.expect("a book was erased too early").summary.id)
                        && self.read(published.outcome.manifest).is_some()
                };
                sources.earlier.iter().all(holds_earlier) && holds(sources.book)
            })
    }

    /// Makes the disk match the log.
    async fn keep(&self) {
        let (core, world) = (&self.node.core, &self.world);
        loop {
            world.rng.pause(100..200).await;
            let Some(state) = self.node.state() else { continue };
            if let Some(pinned) = self.pinned.lock().clone() {
                let needed = state.worth_keeping(core.me).into_iter().map(|artifact| artifact.manifest());
                let kept: Vec<_> = needed.chain(pinned).map(key).collect();
                let mut stale = self.files.keys(&[]).unwrap();
                stale.retain(|name| !kept.contains(name));
                if !stale.is_empty() {
                    drop(self.files.write(Batch::remove(stale)));
                }
            }
            for file in
                state.artifacts().iter().map(Artifact::manifest).filter(|&file| self.read(file).is_none())
            {
                let peer = world.rng.pick(&core.peers.all().collect::<Vec<_>>());
                if let Some(bytes) = world.copy_file(core.me, peer, file).await {
                    self.files.write(Batch::put(key(file), bytes)).await.unwrap();
                }
            }
        }
    }
}

/// The model has no statements to give.
pub struct NoResults;

impl Runs for NoResults {
    fn statement(&self, _: RunId, _: FirmTag) -> BoxFuture<'static, Result<StatementBundle, Refusal>> {
        ready(Err(Refusal::NotYet)).boxed()
    }

    fn root_of_shares(
        &self,
        _: RunId,
        _: FirmTag,
        _: gridlock_book::Shape,
    ) -> BoxFuture<'static, Result<gridlock_protocol::Digest, Refusal>> {
        ready(Err(Refusal::NotYet)).boxed()
    }

    fn audit(&self, _: RunId) -> BoxFuture<'static, Result<AuditShare, Refusal>> {
        ready(Err(Refusal::NotYet)).boxed()
    }

    fn escrow(&self, _: FirmTag, _: BookId) -> BoxFuture<'static, Result<Escrow, Refusal>> {
        ready(Err(Refusal::NotYet)).boxed()
    }

    fn status(&self) -> Option<RunStatus> {
        None
    }

    fn has_caught_up(&self) -> bool {
        true
    }
}
