//! Questions put to each server on its own, which the library would hide behind its quorums.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use gridlock_protocol::{Question, RunId, ServerId};
use tokio::time::sleep;

use super::Clients;
use crate::history::{Answer, Firm};

const PERIOD: Duration = Duration::from_millis(200);
/// Publication takes a fraction of a second, and faults are aimed at it.
const PERIOD_NEAR_PUBLICATION: Duration = Duration::from_millis(25);

/// Keeps asking one server how it is.
pub(super) async fn watch(clients: Arc<Clients>, server: ServerId) {
    loop {
        let run = clients.status(server).await.and_then(|status| status.run);
        let is_near = run.is_some_and(|run| run.progress > 0.9 && run.published_at.is_none());
        sleep(if is_near { PERIOD_NEAR_PUBLICATION } else { PERIOD }).await;
    }
}

/// Keeps asking one server for statements, above all those that are not out yet, and tries to steal some.
pub(super) async fn pester(clients: Arc<Clients>, server: ServerId) {
    let mut rng = Rng::with_seed(clients.load.seed ^ u64::from(server.get()) << 56);
    let firms = clients.owners.len();
    loop {
        sleep(PERIOD / 2).await;
        let latest = clients.open_run().max(clients.first_run + 1) - 1;
        let run = RunId(if rng.u8(..4) == 0 { rng.u64(clients.first_run..=latest + 1) } else { latest });
        let firm = rng.usize(..firms);
        let (tag, thief) = (clients.owners[firm].tag, (firm + rng.usize(1..firms)) % firms);
        let book = clients.newest_saved.lock()[firm].map(|book| Question::Book(tag, book));
        let (statement, account) = (Question::Statement(tag, run), Question::Account(tag));
        if clients.load.extras && rng.u8(..4) == 0 {
            let question =
                if rng.bool() { Question::Attestation(tag, run) } else { Question::Members(tag, 0) };
            clients.ask(server, if rng.u8(..4) == 0 { thief } else { firm }, question).await;
        }
        match rng.u8(..16) {
            0 => clients.ask(server, thief, statement).await,
            1 => clients.ask(server, thief, book.unwrap_or(account)).await,
            2 => clients.ask(server, thief, if rng.bool() { account } else { Question::Audit(run) }).await,
            3 => clients.replay(server, firm, statement).await,
            4 => clients.ask(server, firm, book.unwrap_or(account)).await,
            _ => clients.ask(server, firm, statement).await,
        };
    }
}

/// Asks one server for all that it must hold of one firm, until it has given a final answer to each.
pub(super) async fn sweep(clients: &Clients, server: ServerId, firm: Firm) {
    let tag = clients.owners[firm].tag;
    let statements =
        (clients.first_run..=clients.published()).map(|run| Question::Statement(tag, RunId(run)));
    let book = clients.newest_saved.lock()[firm].map(|book| Question::Book(tag, book));
    let attestation = clients.load.extras.then(|| Question::Attestation(tag, RunId(clients.published())));
    for question in statements.chain(attestation).chain(book).chain([Question::Account(tag)]) {
        while match clients.ask(server, firm, question).await {
            Answer::Silence(_) => true,
            Answer::Refused(refusal) => refusal.is_temporary(),
            _ => false,
        } {
            sleep(PERIOD).await;
        }
    }
}
