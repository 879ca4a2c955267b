//! Fetching what runs have published.

use std::sync::Arc;

use futures::future::BoxFuture;
use gridlock_fixtures as fixtures;
use gridlock_protocol::{
    AuditShare, Escrow, Question, Refusal, Request, Response, RunId, ServerId, Session, SignedQuestion,
};
use gridlock_server::api::Runs;

use super::world::World;
use super::{faults, within_limit};

/// A firm asks one honest server, once. That may be down, or lack the statement.
pub async fn fetch_one(world: Arc<World>, (firm, generation): (u8, u8), run: RunId) {
    let (owner, server) =
        (fixtures::firm(firm, generation).1, world.rng.pick(&world.honest().collect::<Vec<_>>()));
    let question = Question::Statement(owner.tag, run);
    let question = SignedQuestion::new(world.charter.id(), server, Session([0; 32]), question, &owner.key);
    if let Some(Response::Statement(bundle)) = world.call(server, Request::Ask(question)).await {
        world.checker.saw_statement(&world.newest_charter(), (run, owner.tag), &bundle);
    }
}

/// Fetches what is new from whichever honest server has it, so that no run goes unchecked.
pub async fn fetch_new(world: &World) {
    for (run, firm) in world.checker.unseen_statements() {
        for api in world.honest().filter_map(|server| world.api(server)) {
            if let Ok(bundle) = api.runs.statement(run, firm).await {
                world.checker.saw_statement(&world.newest_charter(), (run, firm), &bundle);
                break;
            }
        }
    }
}

/// With the faults over, each honest server alone must give every statement that is kept. Any three must give every
/// audit, and the escrow of every book that a refresh has covered.
pub async fn fetch_all(world: &Arc<World>) {
    let fetch = async {
        while try_to_fetch_all(world).await.is_err() {
            faults::heal(world);
            world.rng.pause(200..400).await;
        }
    };
    within_limit(world, "all that was published", fetch).await;
}

async fn try_to_fetch_all(world: &World) -> Result<(), Refusal> {
    let honest: Vec<_> = world.honest().collect();
    let state = world.api(honest[0]).ok_or(Refusal::NotYet)?.node.core.replica.state.read().clone();
    let (charter, three) = (world.newest_charter(), &honest[world.rng.below(3) as usize..][..3]);
    // A refusal may begin a repair, so all is asked before we give up.
    let mut outcome = Ok(());
    let mut note = |refusal| outcome = Err(refusal);
    for (&tag, firm) in state.firms() {
        for run in state.statements_of(firm) {
            match ask_each(world, &honest, |runs| runs.statement(run, tag)).await {
                Ok(bundles) => {
                    bundles.iter().for_each(|it| world.checker.saw_statement(&charter, (run, tag), it))
                }
                Err(refusal) => note(refusal),
            }
        }
        for book in firm.books.iter().filter(|book| state.is_refreshed(book)).map(|book| book.summary.id) {
            let accept = |master: &_| world.checker.is_in_escrow_for(book, master).then_some(());
            match ask_each(world, three, |runs| runs.escrow(tag, book)).await {
                Ok(parts) if Escrow::open(&parts.iter().collect::<Vec<_>>(), accept).is_some() => {}
                // They may have answered from different refreshes.
                parts => note(parts.err().unwrap_or(Refusal::NotYet)),
            }
        }
    }
    for &run in state.runs().published().keys() {
        match ask_each(world, three, |runs| runs.audit(run)).await.map(|shares| AuditShare::combine(&shares))
        {
            Ok(Some(audit)) => world.checker.saw_audit(run, audit),
            audit => note(audit.err().unwrap_or(Refusal::NotYet)),
        }
    }
    outcome
}

async fn ask_each<T>(
    world: &World,
    servers: &[ServerId],
    ask: impl Fn(&dyn Runs) -> BoxFuture<'static, Result<T, Refusal>>,
) -> Result<Vec<T>, Refusal> {
    let mut answers = Vec::new();
    for &server in servers {
        answers.push(ask(&*world.api(server).ok_or(Refusal::NotYet)?.runs).await);
    }
    answers.into_iter().collect()
}
