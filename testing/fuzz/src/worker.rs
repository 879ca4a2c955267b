//! What a worker hears from its server. Both hold one key, so this is about mistakes and not about lies.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{thread, time::Duration};

use gridlock_clearing::{Coins, Job};
use gridlock_fixtures::operator_key;
use gridlock_protocol::{CIRCUIT, Digest, ServerId, decode, encode};
use gridlock_rules::run::{RunFault, Servers};
use gridlock_sharing::{Label, Seeds};
use serde::Serialize;

use crate::sockets::{AMONG_MUTE_PEERS, VICTIM, drain, hello, listen, send, with_length};
use crate::{Target, records};

/// The worker's number, the job and the least rate. No address is the input's, since the worker would call it.
type Task = (usize, Job, Option<f64>);

static WORKER: LazyLock<SocketAddr> = LazyLock::new(|| {
    let port = listen();
    let address = port.local_addr().unwrap();
    thread::spawn(|| {
        _ = gridlock_runner::serve_as_worker(
            AMONG_MUTE_PEERS.clone(),
            &operator_key(VICTIM),
            port,
            Default::default(),
            || 0,
        );
        panic!("the worker has stopped");
    });
    address
});

/// A [`Task`], and then all that comes on the line from the server: beats, and pieces of messages and orders.
pub const TARGET: Target = Target {
    name: "worker",
    seeds: || {
        let task: Task = (1, crate::checkpoint::job().0, None);
        let trouble = Some((RunFault::Local.by(VICTIM), Some(1usize)));
        let lines = [
            hello(1, (5u64, true, trouble)),
            [piece(2, &[1], 3), piece(3, &[], 0), piece(2, &[2, 3], 2)].concat(),
            order((0u8, false, Seeds::deal().held_by(VICTIM).for_disk())),
            order((2u8, Coins::default(), Some((vec![0u8; 8], vec![("part", 1u32)])))),
            order((4u8, vec![(("part", 1u32), Label::new("checkpoint", &[]))])),
        ];
        lines.map(|line| records::join([(0, encode(&task)), (0, line)])).into()
    },
    run: |input| {
        let mut records = records::split(input).map(|(_, bytes)| bytes);
        let Some(attempt) = records.next().and_then(|task| assign(decode(task).ok()?)) else { return };
        let lines = Digest::of("gridlock v1 lines of an attempt", &(attempt, CIRCUIT));
        let _from_the_worker = send(*WORKER, Some(VICTIM), &hello(0, (lines, 2usize)));
        let said = [&hello(0, (lines, 1usize)), records.next().unwrap_or_default()].concat();
        let to_the_worker = send(*WORKER, Some(VICTIM), &said);
        // The port takes only so many calls from one peer, and the shard reads its orders meanwhile.
        thread::sleep(Duration::from_millis(12));
        drain(to_the_worker.sock);
    },
    memory: (64, 400),
};

/// Gives the worker the second of two shards, in a committee that has no other member. Returns the attempt.
fn assign((machine, job, least_rate): Task) -> Option<Digest> {
    static ATTEMPTS: AtomicU64 = AtomicU64::new(0);
    let attempt = Digest::of("attempt", &ATTEMPTS.fetch_add(1, Relaxed));
    let placement = (vec![WORKER.to_string()], vec![BTreeMap::<ServerId, String>::new(); 2]);
    let operators = &AMONG_MUTE_PEERS.terms().operators;
    let timeout = Duration::from_secs(2);
    let assignment =
        encode(&(attempt, Servers::of([VICTIM]), operators, job, timeout, least_rate, placement));
    let call = hello(0, (Digest::of("gridlock v1 call to a worker", &()), 1usize));
    thread::sleep(Duration::from_millis(6));
    let mut stream =
        send(*WORKER, Some(VICTIM), &[call, with_length((machine, assignment.len())), assignment].concat());
    stream.read_exact(&mut [0; 4]).ok().map(|()| attempt)
}

/// From the first shard to the second.
fn piece(channel: u64, words: &[u64], left: usize) -> Vec<u8> {
    let head = hello(0, (0usize, 1usize, channel, words.len(), left));
    head.into_iter().chain(words.iter().flat_map(|word| word.to_le_bytes())).collect()
}

fn order(order: impl Serialize) -> Vec<u8> {
    let mut bytes = encode(&order);
    let length = bytes.len() as u64;
    bytes.resize(bytes.len().next_multiple_of(8), 0);
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).chain([length]));
    piece(0, &words, words.len())
}
