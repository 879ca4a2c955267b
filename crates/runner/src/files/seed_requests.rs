//! Tests of what a running server gives to a peer that asks for the seeds of a run.

use std::{
    collections::BTreeSet,
    net::TcpListener,
    sync::Arc,
    time::{Duration, Instant},
};

use gridlock_custody::{Purpose, SeedsRef};
use gridlock_platform::network::Network;
use gridlock_protocol::{Publication, RunId};
use gridlock_sharing::{Pair, Seeds, ServerId};

use crate::{
    Messages, Runner,
    links::{Hello, TlsNetwork, Wanted},
    no_log::{self, NoLog},
    testing,
};

/// One seed more would complete what two colluders hold.
#[test]
fn a_peer_is_given_exactly_the_seeds_that_it_holds_by_right() {
    let run = RunId::FIRST;
    let purposes = [
        (Purpose::Checkpoints(run), (&b"checkpoints"[..], run.0.to_le_bytes())),
        (Purpose::Release(run), Publication::release_context(run)),
        (Purpose::Audit(run), Publication::audit_context(run)),
    ];
    let listeners = ServerId::ALL.map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
    let charter = testing::charter(listeners.each_ref().map(|it| it.local_addr().unwrap().to_string()));
    let (holder, dir) = (ServerId::ALL[3], tempfile::tempdir().unwrap());
    let listener = |server: ServerId| listeners[server.index()].try_clone().unwrap();
    let config = no_log::config(charter.clone(), holder, listener(holder), dir.path());
    let runner = Runner::start(config, Arc::new(NoLog)).unwrap();

    for (purpose, (owner, object)) in purposes {
        let seeds = Seeds::deal();
        let keys = SeedsRef { purpose, commitments: seeds.commit(owner, &object) };
        runner.cx.store.seeds.write(&keys, &seeds.held_by(holder)).unwrap();
        for peer in ServerId::ALL.into_iter().filter(|&peer| peer != holder) {
            let port = TlsNetwork::new(charter.clone(), &testing::key(peer), listener(peer)).unwrap();
            let deadline = Instant::now() + Duration::from_secs(60);
            let mut wire = port.dial(holder, deadline).unwrap();
            wire.send(&Hello::Fetch(Wanted::Seeds(keys.clone().into())), deadline).unwrap();
            let given: Vec<(Pair, [u8; 32])> = wire.recv(deadline).unwrap();

            let given: BTreeSet<_> = given.iter().map(|(_, seed)| *seed).collect();
            let of_peer = seeds.held_by(peer);
            let in_common = of_peer.iter().filter(|(pair, _)| !pair.contains(holder));
            let in_common: BTreeSet<_> = in_common.map(|(pair, _)| *seeds.expose(pair)).collect();
            assert!(given == in_common, "server {peer} was given {} seeds of {purpose:?}", given.len());
        }
    }
}
