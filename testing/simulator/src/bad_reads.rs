//! A read that fails is taken neither for damage nor for a record that was never written.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use gridlock_consensus::log::{Query, Report};
use gridlock_fixtures::operator_key;
use gridlock_platform::network::Transport;
use gridlock_protocol::{ServerId, decode};
use gridlock_server::node::{Node, OpenError, Parts};
use gridlock_server::store::StoreError;

use super::disk::Mounted;
use super::scenarios::start_with_books;
use super::{simulate, until};

const SERVER: ServerId = ServerId::ALL[0];

struct Unplugged;

impl Transport<ServerId> for Unplugged {
    fn tell(&self, _: ServerId, _: Bytes) {}

    fn ask(&self, _: ServerId, _: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        std::future::ready(None).boxed()
    }
}

/// A damaged log is set aside, and with it the server's votes.
#[test]
fn a_read_that_fails_at_a_start_is_no_damage() {
    simulate(1, 0, async |world| {
        let [log, books, _] = world.disks(SERVER);
        start_with_books(world).await;
        until(world, "a snapshot", || log.lock().records.contains_key(&b"snapshots"[..])).await;
        world.keep_off(&[SERVER]).await;
        let open = |good_reads| {
            log.lock().good_reads = Some(good_reads);
            Node::open(Parts {
                charter: world.charter.clone(),
                me: SERVER,
                key: operator_key(SERVER),
                platform: world.rng.0.clone(),
                transport: Arc::new(Unplugged),
                log_store: Mounted::new(&log, &world.rng.0),
                book_store: Mounted::new(&books, &world.rng.0),
                journal: String::new(),
                snapshot_every_bytes: u64::MAX,
            })
        };
        for error in (0..).map_while(|good_reads| open(good_reads).err()) {
            assert!(matches!(error, OpenError::Log(StoreError::Failed(_))), "{error}");
        }
    });
}

/// The peer would take it as a sign that its own disk is current.
#[test]
fn a_server_that_cannot_read_does_not_deny_a_counter_that_it_has_witnessed() {
    simulate(2, 0, async |world| {
        start_with_books(world).await;
        let log = world.api(SERVER).unwrap().node.core.log.clone();
        let counter = || decode::<Report>(&log.answer(ServerId::ALL[1], Query::Report)).unwrap().your_counter;
        until(world, "a counter", || counter().is_some()).await;
        world.disks(SERVER)[0].lock().good_reads = Some(0);
        assert!(counter().is_some());
    });
}
