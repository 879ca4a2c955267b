//! Whole servers in simulated time, without sockets: their requests, peers' messages and stored records.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, OnceLock, Weak, mpsc};
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::{Runner as _, Supervisor as _, deterministic};
use futures::future::{BoxFuture, FutureExt, ready};
use gridlock_book::FirmTag;
use gridlock_consensus::runtime::platform_on;
use gridlock_consensus::{log, peers};
use gridlock_platform::network::Transport;
use gridlock_protocol::*;
use gridlock_rules::state::Command;
use gridlock_server::api::{Api, Runs};
use gridlock_server::node::{Node, Parts};
use gridlock_server::store::{Batch, Store, StoreError};
use parking_lot::Mutex;

use crate::messages::{COOPERATIVE, requests};
use crate::{Target, records};

const VICTIM: ServerId = ServerId::ALL[0];
const LIAR: ServerId = ServerId::ALL[6];
const MAX_RECORDS: usize = 32;

/// The kinds of record.
const REQUEST: u8 = 0;
const MESSAGE: u8 = 1;
const QUERY: u8 = 2;
const ENTRY: u8 = 3;
/// The first byte of the query that it answers, and then the answer.
const ANSWER: u8 = 4;
/// A key's length, the key, and its value.
const IN_THE_LOG_STORE: u8 = 5;
const IN_THE_BOOK_STORE: u8 = 6;

/// A cooperative that runs on from input to input, and hears each from a stranger or a liar. None may stop.
pub const LIVE: Target = Target {
    name: "server",
    seeds: || {
        let requests = requests().into_iter().map(|request| (REQUEST, encode(&request)));
        let heard = record().into_iter().filter(|(kind, _)| *kind < ANSWER);
        // Nobody asks these unless it catches up from a snapshot.
        let rare = [
            log::Query::Order { from_view: 1 },
            log::Query::Hold { view: 1 },
            log::Query::Chunk { view: 1, digest: Digest([0; 32]) },
        ];
        let rare = rare.map(|query| (QUERY, encode(&peers::Query::Log(query))));
        let rare = rare
            .into_iter()
            .chain([(QUERY, encode(&peers::Query::RestorePoint(gridlock_protocol::VariantSince(()))))]);
        let all = requests.chain(heard).chain(rare).chain([(ENTRY, encode(&Command::Clock(1)))]);
        all.map(|(kind, bytes)| records::one(kind, &bytes)).collect()
    },
    run: |input| {
        static INPUTS: LazyLock<mpsc::SyncSender<Option<Vec<u8>>>> = LazyLock::new(|| {
            let (inputs, queue) = mpsc::sync_channel(0);
            std::thread::spawn(move || {
                simulate(async |context| {
                    let cooperative = Cooperative::found(&context).await;
                    while let Ok(input) = queue.recv() {
                        let Some::<Vec<u8>>(input) = input else { continue };
                        records::split(&input)
                            .take(MAX_RECORDS)
                            .for_each(|record| cooperative.deliver(record));
                        cooperative.victim().core.platform.sleep(Duration::from_millis(5)).await;
                    }
                });
            });
            inputs
        });
        // The second is taken only when the first has been dealt with.
        [Some(input.to_vec()), None].into_iter().for_each(|it| INPUTS.send(it).unwrap());
    },
    memory: (16, 200),
};

/// One server starts on any disk, and its peers say anything. It may refuse to start, or stop.
pub const RESTART: Target = Target {
    name: "restart",
    seeds: || {
        let (all, small) = (record(), |(_, bytes): &&(u8, Vec<u8>)| bytes.len() < 2000);
        let of_kind = |kind| all.iter().filter(move |it| it.0 == kind).filter(small).cloned();
        let disk = || of_kind(IN_THE_LOG_STORE).rev().take(12).chain(of_kind(IN_THE_BOOK_STORE));
        let peers = || of_kind(ANSWER).rev().take(8).chain(of_kind(MESSAGE).rev().take(6));
        vec![records::join(disk()), records::join(peers()), records::join(disk().chain(peers()))]
    },
    run: |input| {
        simulate(async |context| {
            let (stores, mut answers) = (<[Arc<Memory>; 2]>::default(), Vec::new());
            let records = || records::split(input).take(MAX_RECORDS);
            for (kind, bytes) in records() {
                let pair =
                    bytes.split_first().and_then(|(&length, rest)| rest.split_at_checked(length.into()));
                match (stores.get(usize::from(kind.wrapping_sub(IN_THE_LOG_STORE))), pair) {
                    (Some(store), Some((key, value))) => {
                        _ = store.write(Batch::put(key, value.to_vec().into()))
                    }
                    _ if kind == ANSWER => answers.push(bytes.to_vec()),
                    _ => {}
                }
            }
            let Some(node) = open(&context, VICTIM, Arc::new(Scripted(answers)), &stores) else { return };
            let (platform, engine) = (&node.core.platform, log::Engine::new(context.child("log")));
            let hear = async {
                platform.sleep(Duration::from_millis(150)).await;
                records().filter(|(kind, _)| *kind == MESSAGE).for_each(|(_, bytes)| node.hear(LIAR, bytes));
                platform.sleep(Duration::from_millis(600)).await;
            };
            tokio::select! { _ = node.run(engine) => {} () = hear => {} }
        });
    },
    memory: (32, 200),
};

fn simulate<T>(main: impl AsyncFnOnce(deterministic::Context) -> T) -> T {
    deterministic::Runner::seeded(0).start(async |context| main(context).await)
}

/// Some of each kind of thing that the victim hears and stores while a book is saved.
fn record() -> Vec<(u8, Vec<u8>)> {
    simulate(async |context| {
        let cooperative = Cooperative::found(&context).await;
        let mut kinds = BTreeMap::new();
        for (kind, bytes) in cooperative.heard.lock().take().unwrap() {
            kinds.insert((kind, bytes.len(), bytes.get(1).copied()), (kind, bytes));
        }
        let stored = (IN_THE_LOG_STORE..).zip(&cooperative.stores).flat_map(|(kind, store)| {
            let pair =
                move |(key, value): (Vec<u8>, Bytes)| (kind, [&[key.len() as u8], &key[..], &value].concat());
            store.0.lock().clone().into_iter().map(pair)
        });
        kinds.into_values().chain(stored).collect()
    })
}

fn open(
    context: &deterministic::Context,
    me: ServerId,
    transport: Arc<dyn Transport<ServerId>>,
    [log_store, book_store]: &[Arc<Memory>; 2],
) -> Option<Node> {
    let parts = Parts {
        charter: Arc::new(COOPERATIVE.clone()),
        me,
        key: gridlock_fixtures::operator_key(me),
        platform: platform_on(context.child("node")),
        transport,
        log_store: log_store.clone(),
        book_store: book_store.clone(),
        journal: format!("votes-{me}"),
        snapshot_every_bytes: 24 << 10,
    };
    Node::open(parts).ok()
}

/// Its sender, and its bytes.
type Message = (u8, Vec<u8>);

#[derive(Default)]
struct Cooperative {
    nodes: [OnceLock<Node>; SERVERS],
    /// The victim's.
    stores: [Arc<Memory>; 2],
    /// What the victim has heard, for as long as that is recorded.
    heard: Mutex<Option<Vec<Message>>>,
}

impl Cooperative {
    /// Starts all seven, and has them take a firm and its book.
    async fn found(context: &deterministic::Context) -> Arc<Self> {
        let cooperative = Arc::new(Self { heard: Some(Vec::new()).into(), ..Self::default() });
        for me in ServerId::ALL {
            let context = context.child("server").with_attribute("number", me.to_string());
            let stores = if me == VICTIM { cooperative.stores.clone() } else { Default::default() };
            log::found(&*stores[0]).await.unwrap();
            let node = open(&context, me, Arc::new(Wire(Arc::downgrade(&cooperative), me)), &stores).unwrap();
            let (platform, engine) = (node.core.platform.clone(), log::Engine::new(context.child("log")));
            cooperative.nodes[me.index()].get_or_init(|| node.clone());
            drop(platform.spawn(async move { panic!("server {me} stopped: {}", node.run(engine).await) }));
        }
        let pause = || cooperative.victim().core.platform.sleep(Duration::from_secs(3));
        pause().await;
        cooperative.request(VICTIM, requests().remove(0));
        pause().await;
        // The victim has to fetch it.
        let book = crate::messages::book();
        ServerId::ALL[1..]
            .iter()
            .for_each(|&to| cooperative.request(to, Request::Save(book.deposit(to).into())));
        pause().await;
        assert!(cooperative.victim().books.get((book.header().firm, book.id())).is_some());
        cooperative
    }

    fn victim(&self) -> &Node {
        self.node(VICTIM)
    }

    fn node(&self, server: ServerId) -> &Node {
        self.nodes[server.index()].wait()
    }

    fn request(&self, to: ServerId, request: Request) {
        let api = Api { node: self.node(to).clone(), runs: Arc::new(NoRuns) };
        drop(
            self.node(to)
                .core
                .platform
                .spawn(async move { drop(api.handle(Session([0; 32]), request).await) }),
        );
    }

    fn deliver(&self, (kind, bytes): (u8, &[u8])) {
        self.heard.lock().take();
        match kind {
            REQUEST => Request::from_wire(bytes).into_iter().for_each(|it| self.request(VICTIM, it)),
            MESSAGE => self.victim().hear(LIAR, bytes),
            QUERY => drop(self.victim().answer(LIAR, bytes)),
            _ => _ = self.node(LIAR).core.log.submit(bytes.to_vec().into()),
        }
    }

    fn note(&self, is_for_the_victim: bool, kind: u8, bytes: &[u8]) {
        self.heard
            .lock()
            .iter_mut()
            .filter(|_| is_for_the_victim)
            .for_each(|it| it.push((kind, bytes.into())));
    }
}

/// From one server to the others.
struct Wire(Weak<Cooperative>, ServerId);

impl Transport<ServerId> for Wire {
    fn tell(&self, to: ServerId, message: Bytes) {
        let (Some(cooperative), from) = (self.0.upgrade(), self.1) else { return };
        let platform = cooperative.node(from).core.platform.clone();
        drop(platform.clone().spawn(async move {
            platform.sleep(Duration::from_millis(40)).await;
            cooperative.note((from, to) == (LIAR, VICTIM), MESSAGE, &message);
            cooperative.node(to).hear(from, &message);
        }));
    }

    fn ask(&self, to: ServerId, query: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let (cooperative, from) = (self.0.upgrade(), self.1);
        Box::pin(async move {
            let cooperative = cooperative?;
            cooperative.node(from).core.platform.sleep(Duration::from_millis(40)).await;
            let answer = cooperative.node(to).answer(from, &query);
            cooperative.note(from == VICTIM, QUERY, &query);
            cooperative.note(from == VICTIM, ANSWER, &records::one(kind_of(&query), &answer));
            Some(answer.into())
        })
    }
}

/// Tells the variants of a query apart, and those of a query about the log.
fn kind_of(query: &[u8]) -> u8 {
    if query[1] == 0 { query[2] } else { query[1] << 4 }
}

/// Peers that all give the same answers.
struct Scripted(Vec<Vec<u8>>);

impl Transport<ServerId> for Scripted {
    fn tell(&self, _: ServerId, _: Bytes) {}

    fn ask(&self, _: ServerId, query: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        match self.0.iter().find_map(|answer| answer.strip_prefix(&[kind_of(&query)])) {
            Some(answer) => ready(Some(answer.to_vec().into())).boxed(),
            None => std::future::pending().boxed(),
        }
    }
}

#[derive(Default)]
struct Memory(Mutex<BTreeMap<Vec<u8>, Bytes>>);

impl Store for Memory {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.0.lock().get(key).cloned())
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        Ok(self.0.lock().keys().filter(|key| key.starts_with(prefix)).cloned().collect())
    }

    fn write(&self, batch: Batch) -> BoxFuture<'static, Result<(), StoreError>> {
        for (key, value) in batch.0 {
            match value {
                Some(value) => self.0.lock().insert(key, value),
                None => self.0.lock().remove(&key),
            };
        }
        ready(Ok(())).boxed()
    }

    fn failure(&self) -> BoxFuture<'static, StoreError> {
        std::future::pending().boxed()
    }
}

struct NoRuns;

impl Runs for NoRuns {
    fn statement(&self, _: RunId, _: FirmTag) -> BoxFuture<'static, Result<StatementBundle, Refusal>> {
        ready(Err(Refusal::NotYet)).boxed()
    }

    fn root_of_shares(&self, _: RunId, _: FirmTag) -> BoxFuture<'static, Result<Digest, Refusal>> {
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
