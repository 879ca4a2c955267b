//! Keeps the stored roots in step with the statements that are kept, and with the peers' copies.
//!
//! A server cannot make its roots again after a refresh, so each keeps a copy of every peer's. It takes those from
//! their author alone, and takes its own back only with their [codes](Row). A root is no secret from other servers:
//! see `docs/notices.md`.
//!
//! In a call, the answering server offers first its copy of the caller's roots, and then its own. It names each run and
//! its number of rows, and sends the rows if the caller has fewer.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use gridlock_net::{Rate, TokenBucket};
use gridlock_platform::clock;
use gridlock_platform::network::Connection;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{RunId, ServerId};
use gridlock_rules::run::{RunState, Servers};

use crate::{
    context::Context,
    files::repair::ANSWER_TIME,
    links::{CallTime, Hello, LONGEST_CALL, Messages},
    roots::root_store::{ROW_BYTES, RootStore, Row},
};

/// The pause between two rounds of calls doubles from the one to the other, anew after each start and publication.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(900);
/// A call takes no further run after this long, and gives up on a run after as long. What has come by then is kept.
const CALL_TIME: Duration = Duration::from_secs(120);
/// So many fit in a message.
const ROWS_A_PAGE: usize = 256;
/// The burst holds both sets of 35 runs of 400,000 firms.
const ROOT_BYTES_A_PEER: Rate = Rate { a_second: 1_000_000, burst: 2 << 30 };

pub(crate) fn run(cx: &Context) {
    let (mut seen, mut pause, mut due_at) = (None, FIRST_PAUSE, clock::now());
    let mut call_times = ServerId::ALL.map(|_| CallTime::from(ANSWER_TIME));
    for state in cx.states() {
        let Some(&last) = state.published().keys().next_back() else { continue };
        if seen.replace(last) != Some(last) {
            prune(cx, &state).unwrap_or_else(|error| tracing::warn!(%error, "cannot check the stored roots"));
            (pause, due_at) = (FIRST_PAUSE, clock::now());
        }
        if clock::now() >= due_at {
            for peer in Servers::ALL.without(cx.me).iter().take_while(|_| !cx.is_stopping()) {
                call(cx, peer, &mut call_times[peer.index()], last)
                    .unwrap_or_else(|error| tracing::debug!(%peer, %error, "cannot copy roots"));
            }
            cx.has_sought_roots.store(true, Ordering::Release);
            due_at = clock::now() + pause;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}

/// Of a run that is no longer kept, only the roots of archived statements stay. Damaged rows go, to be got again.
fn prune(cx: &Context, state: &RunState) -> io::Result<()> {
    let (own, oldest_kept) = (&cx.store.roots, state.published().keys().next().copied());
    let is_kept = |run, row: &Row| Some(run) >= oldest_kept || has_a_statement(cx, run, row);
    let prune_own = |run| {
        let _one_at_a_time = cx.storing_roots.lock();
        own.add_codes(run, &cx.key)?;
        own.retain(run, |row| is_kept(run, row) && row.root(&cx.key, run).is_some())
    };
    let mut outcome = own.runs()?.into_iter().map(prune_own).fold(Ok(()), Result::and);
    let peers = Vec::from_iter(Servers::ALL.without(cx.me).iter().map(|peer| cx.charter.operator(peer).key));
    for peer in &peers {
        let copy = own.of_peer(peer)?;
        for run in copy.runs()?.into_iter().filter(|&run| Some(run) < oldest_kept) {
            outcome = outcome.and(copy.retain(run, |row| is_kept(run, row)));
        }
    }
    outcome.and(own.retain_peers(&peers))
}

fn has_a_statement(cx: &Context, run: RunId, row: &Row) -> bool {
    cx.host.shape_of_statement(run, row.firm).is_some()
}

fn call(cx: &Context, peer: ServerId, time: &mut CallTime, last: RunId) -> io::Result<()> {
    let own = &cx.store.roots;
    let mut wire = time.limit(|deadline| cx.port.dial(peer, deadline))?;
    wire.send(&Hello::Roots, clock::now() + LONGEST_CALL)?;
    take_offers(cx, &mut wire, own, last, |run, mut rows| {
        rows.retain(|row| row.root(&cx.key, run).is_some());
        let _one_at_a_time = cx.storing_roots.lock();
        own.add(run, rows)
    })?;
    let copy = own.of_peer(&cx.charter.operator(peer).key)?;
    take_offers(cx, &mut wire, &copy, last, |run, rows| copy.add(run, rows))
}

/// Only rows of kept statements reach `add`, one for each, which bounds what a liar can make us hold.
fn take_offers(
    cx: &Context,
    wire: &mut Connection,
    store: &RootStore,
    last: RunId,
    add: impl Fn(RunId, Vec<Row>) -> io::Result<()>,
) -> io::Result<()> {
    let began = clock::now();
    while let Some((run, count)) = wire.recv::<Option<(RunId, usize)>>(deadline(cx, began)?)? {
        let is_wanted = run <= last && count > store.count(run);
        wire.send(&is_wanted, deadline(cx, began)?)?;
        if is_wanted {
            let (mut rows, began) = (BTreeMap::new(), clock::now());
            let mut receive = || {
                while let Some(page) = wire.recv::<Option<Vec<Row>>>(deadline(cx, began)?)? {
                    let kept = page.into_iter().filter(|row| has_a_statement(cx, run, row));
                    rows.extend(kept.map(|row| (row.firm, row)));
                }
                Ok(())
            };
            let received = receive();
            add(run, rows.into_values().collect()).and(received)?;
        }
    }
    Ok(())
}

/// For the next message of something that `began` then.
fn deadline(cx: &Context, began: Instant) -> io::Result<Instant> {
    let may_go_on = clock::since(began) < CALL_TIME && !cx.is_stopping();
    may_go_on.then(|| clock::now() + LONGEST_CALL).ok_or(ErrorKind::TimedOut.into())
}

/// Answers each peer's calls, one at a time.
pub(crate) struct Source([Mutex<TokenBucket>; ServerId::COUNT]);

impl Default for Source {
    fn default() -> Self {
        Self(ServerId::ALL.map(|_| Mutex::new(TokenBucket::new(ROOT_BYTES_A_PEER))))
    }
}

impl Source {
    /// `peer` is who the handshake proved the caller to be.
    pub fn serve(&self, cx: &Context, peer: ServerId, mut wire: Connection) -> io::Result<()> {
        let mut bucket = self.0[peer.index()].try_lock().ok_or(ErrorKind::ResourceBusy)?;
        for store in [&cx.store.roots.of_peer(&cx.charter.operator(peer).key)?, &cx.store.roots] {
            for run in store.runs()? {
                let began = clock::now();
                wire.send(&Some((run, store.count(run))), deadline(cx, began)?)?;
                if !wire.recv::<bool>(deadline(cx, began)?)? {
                    continue;
                }
                // It is charged before it is read, since the peer may hang up.
                if !bucket.try_take((store.count(run) * ROW_BYTES) as u64, clock::now()) {
                    return Err(ErrorKind::ResourceBusy.into());
                }
                // It begins anywhere, so that calls which a thin link cuts short add up to all rows.
                let mut rows = store.rows(run).unwrap_or_default();
                let [a, b, c, d, ..] = gridlock_sharing::random_bytes();
                let first = u32::from_le_bytes([a, b, c, d]) as usize % rows.len().max(1);
                rows.rotate_left(first);
                for page in rows.chunks(ROWS_A_PAGE).map(Some).chain([None]) {
                    wire.send(&page, deadline(cx, began)?)?;
                }
            }
            wire.send(&None::<(RunId, usize)>, clock::now() + LONGEST_CALL)?;
        }
        Ok(())
    }
}
