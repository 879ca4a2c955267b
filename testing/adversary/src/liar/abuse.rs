//! Ways to make honest servers spend processor, memory, link and time, without a false result in view.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_protocol::{BookId, Endorsed, Enrolment, ServerId, encode};
use gridlock_runner::Runner;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{NODE, PLOT, honest, log_lies};
use gridlock_consensus::peers::Query;
use gridlock_rules::state::{Command, Firm, Summary};
use gridlock_server::node::Node;

const POLL: Duration = Duration::from_millis(10);
/// Enough for four blocks.
const ENTRIES_AT_ONCE: usize = 1023;
/// One entry in so many attests to phantom books.
const PHANTOMS_EVERY: usize = 128;
/// How long an incarnation gets to reach the log before it is sent again.
const RESEND_AFTER: Duration = Duration::from_millis(500);
const PULLS_A_PEER: usize = 4;
const BOOKS_A_PULL: usize = 32;

/// The latest enrolment that this server has heard of, with its own signature added.
static ENROLMENT: Mutex<Option<Endorsed<Enrolment>>> = Mutex::new(None);

/// What a server does to burden the others. By default, nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Abuse {
    /// It fills the log with an old enrolment, which is costly to check, and with attestations of phantom books.
    pub costly_entries: bool,
    /// It begins a new incarnation for each batch of those, and so says nothing else in the log.
    pub reincarnates: bool,
    /// As a leader it holds each block back for so long, and is as slow to answer for it.
    pub block_delay: Option<Duration>,
    /// It asks its peers for the largest books, for blocks and for the files of runs, without end.
    pub pulls: bool,
}

fn abuse() -> Abuse {
    PLOT.get().map(|plot| plot.abuse).unwrap_or_default()
}

pub(super) fn block_delay() -> Option<Duration> {
    abuse().block_delay
}

/// Ends the task that would stop the server on seeing a later incarnation of itself.
pub(crate) fn tasks(
    honest: Vec<(&'static str, BoxFuture<'static, ()>)>,
) -> Vec<(&'static str, BoxFuture<'static, ()>)> {
    let corrupt = |(name, task): (&'static str, BoxFuture<'static, ()>)| match NODE.get() {
        Some(node) if name == "send" && abuse().reincarnates => {
            let until_readmitted = futures::future::select(task, node.core.log.readmitted().boxed());
            (name, until_readmitted.map(drop).then(|()| std::future::pending()).boxed())
        }
        _ => (name, task),
    };
    honest.into_iter().map(corrupt).collect()
}

pub(super) fn overhear(mut batch: Endorsed<Enrolment>) {
    if let Some(node) = NODE.get().filter(|_| abuse().costly_entries) {
        batch.endorse(&node.core.charter, &node.core.key).expect("a liar is an operator");
        *ENROLMENT.lock() = Some(batch);
    }
}

pub(super) fn start(node: &'static Node, runner: &'static Runner) {
    if abuse().costly_entries {
        tokio::spawn(fill_the_log(node));
    }
    for peer in honest(node).iter().filter(|_| abuse().pulls) {
        std::thread::spawn(move || super::run_port::pull_files(node, runner, peer));
        (0..PULLS_A_PEER).for_each(|_| _ = tokio::spawn(pull(node, peer)));
    }
}

fn costly_payloads(node: &Node) -> impl Iterator<Item = Bytes> + use<> {
    let newest = |firm: &Arc<Firm>| firm.books.last().map(|book| book.summary);
    let books: Vec<_> =
        node.core.replica.state.read().firms().values().filter_map(newest).take(4096).collect();
    let enrolment = ENROLMENT.lock().clone().map(|batch| Bytes::from(encode(&Command::Enrol(batch))));
    (0..ENTRIES_AT_ONCE).filter_map(move |entry| {
        if entry % PHANTOMS_EVERY != 0 {
            return enrolment.clone();
        }
        let id = BookId(std::array::from_fn(|_| fastrand::u8(..)));
        let phantom = |&book: &Summary| Summary { id, sequence: book.sequence + 1, ..book };
        Some(encode(&Command::Stored(books.iter().map(phantom).collect())).into())
    })
}

async fn fill_the_log(node: &'static Node) {
    let log = &node.core.log;
    log.readmitted().await;
    loop {
        sleep(POLL).await;
        if abuse().reincarnates {
            let (before, sent_at) = (log_lies::incarnation(&node.core), Instant::now());
            for entry in log_lies::whole_incarnation(&node.core, before + 1, costly_payloads(node)) {
                node.core.peers.tell(node.core.peers.all(), &entry);
            }
            while log_lies::incarnation(&node.core) == before && sent_at.elapsed() < RESEND_AFTER {
                sleep(POLL).await;
            }
        } else if let Some(last) = costly_payloads(node).filter_map(|payload| log.submit(payload)).max() {
            log.applied(last).await;
        }
    }
}

async fn pull(node: &'static Node, peer: ServerId) {
    let core = &node.core;
    loop {
        sleep(POLL).await;
        let mut books: Vec<_> = {
            let state = core.replica.state.read();
            state.firms().values().flat_map(|firm| &firm.books).map(|book| book.summary).collect()
        };
        books.sort_by_key(|book| Reverse(book.shape.slots()));
        let keys = books.iter().take(BOOKS_A_PULL).map(Summary::key).collect();
        for query in
            [Query::Books { keys, contents: true }, Query::Log(log_lies::query_for_all_blocks(&node.core))]
        {
            // The answer is received whole, and not decoded.
            core.peers.ask::<()>(peer, &query, Duration::from_secs(20)).await;
        }
    }
}
