//! Stands in for the runner. It casts the same votes, and needs the same books, but its "result" is a hash
//! of the run's input. So a run is published only if five servers agree on that input and hold all of it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use gridlock_book::FirmTag;
use gridlock_charter::{AuditShare, Digest, Refusal, RunId, RunStatus, StatementBundle};
use gridlock_runner::{Fault, Host, Roster, Stage, Vote};

use super::world::World;
use crate::api::Worker;
use crate::fixtures;
use crate::node::Node;

const IMPATIENCE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(3);

pub async fn take_part(world: Arc<World>, node: Node) {
    let (platform, me) = (&node.core.platform, node.core.me);
    let (nonce, mut since, mut last_stage) = (platform.random(), platform.now(), None);
    loop {
        world.dice.pause(150..300).await;
        let Some(active) = node.state().and_then(|state| state.active().cloned()) else { continue };
        let stage = Some((active.run, active.round, std::mem::discriminant(&active.stage)));
        if std::mem::replace(&mut last_stage, stage) != stage {
            since = platform.now();
        }
        let roster = node.roster(active.run).unwrap();
        world.checker.saw_roster(active.run, &roster);
        let waited = platform.since(since);
        let vote = match &active.stage {
            Stage::Releasing(release) => fixtures::release(&world.charter, me, &release.outcome),
            Stage::RollCall(call) if !call.ready.contains_key(&me) && holds_input(&node, &roster) => {
                Vote::Ready { nonce }
            }
            Stage::RollCall(_) if waited > TIMEOUT => Vote::Refill,
            Stage::RollCall(_) if waited > IMPATIENCE => Vote::Proceed,
            Stage::Computing(attempt) if attempt.members().contains(me) => match attempt.nonces[&me] == nonce
            {
                false => Vote::Complain(Fault::Restarted.by_someone()),
                true if waited > TIMEOUT => Vote::Complain(Fault::Silent.by_someone()),
                true => Vote::Finish(fixtures::outcome(active.run, digest(&roster))),
            },
            _ => continue,
        };
        node.submit(active.entry(vote));
    }
}

fn holds_input(node: &Node, roster: &Roster) -> bool {
    roster.job.firms.iter().zip(&roster.sources).all(|(firm, sources)| {
        let earlier = sources.earlier.iter().map(|&run| {
            assert!(node.state().unwrap().published().contains_key(&run), "run {run} was erased too early");
            let ledger = node.core.replica.ledger.read();
            ledger.firm(firm.tag).unwrap().book_in(run).expect("a book was erased too early").summary.id
        });
        earlier.chain([sources.book]).all(|book| node.book(firm.tag, book).is_ok())
    })
}

pub fn digest(roster: &Roster) -> Digest {
    let sources: Vec<_> = roster.sources.iter().map(|sources| (sources.book, &sources.earlier)).collect();
    Digest::of("roster", &(&roster.job, sources))
}

/// The model has no statements to give.
pub struct NoResults;

impl Worker for NoResults {
    fn statement(&self, _: RunId, _: FirmTag) -> BoxFuture<'static, Result<StatementBundle, Refusal>> {
        ready(Err(Refusal::NotYet)).boxed()
    }

    fn audit(&self, _: RunId) -> BoxFuture<'static, Result<AuditShare, Refusal>> {
        ready(Err(Refusal::NotYet)).boxed()
    }

    fn status(&self) -> Option<RunStatus> {
        None
    }

    fn has_caught_up(&self) -> bool {
        true
    }
}
