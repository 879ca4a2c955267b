//! A server as an operator runs it: a [`Node`] on real sockets and disks, with a runner beside it.

mod backup;
mod bad_sector;
mod dir;
mod error;
mod files;
mod forgetting;
mod format;
mod links;
mod metrics;
mod middleware;
mod monitor;
mod nights;
mod runs;
mod settings;
mod swap;
mod worker;

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use gridlock_net::ListenerLimits;
use gridlock_protocol::{
    Charter, Enactment, Operator, QUORUM, Refusal, Request, Response, SecretKey, ServerId, Succession,
};
use gridlock_runner::Runner;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;

pub use self::backup::{BackedUp, BackupError, Proposal, Restore};
pub use self::dir::ServerDir;
use self::dir::{Data, SNAPSHOT_EVERY_BYTES};
pub use self::error::ServerError;
pub use self::links::TELL;
use self::metrics::Metrics;
pub use self::middleware::{Handler, Middleware};
use self::nights::Nights;
pub use self::nights::agreed_seconds;
pub use self::settings::Settings;
pub use self::worker::work;
use crate::api::Api;
use crate::books::Books;
use crate::node::{Node, OpenError, Parts};
use crate::store::{FjallStore, StoreError};
use gridlock_consensus::halt::Halted;
use gridlock_consensus::run_on_threads;
use gridlock_platform::Platform;

/// For the log, the peers and repairs. Firms have other threads, so that a rush cannot hold up votes.
const MAX_LOG_THREADS: usize = 8;
const MAX_API_THREADS: usize = 8;
/// Calls that the kernel holds for us. It is enough for the rush before a cutoff.
const BACKLOG: i32 = 4096;
/// File descriptors that the public port leaves to the stores and the other ports.
const OTHER_FILES: usize = 4096;
/// Lets the peers and the operators fetch a certificate before this server restarts. They would wait otherwise.
const RESTART_GRACE: Duration = Duration::from_secs(1);
/// All servers check their logs at the same moment, so they take turns of this length to rebuild one.
const REBUILD_TURN: Duration = Duration::from_secs(15);

/// Runs the server in `dir` until it cannot go on. It may be killed at any moment.
pub fn run(dir: &ServerDir) -> Result<Infallible, ServerError> {
    run_with(dir, &())
}

/// The same, with `middleware` around its edges.
pub fn run_with(dir: &ServerDir, middleware: &impl Middleware) -> Result<Infallible, ServerError> {
    let (key, settings) = (dir.key()?, dir.settings()?);
    // Without its pledge a server only waits for a certificate.
    let charter = Arc::new(dir.pledge().unwrap_or_default().charter(&dir.charter()?));
    let me =
        charter.server_with(&key.public()).ok_or_else(|| ServerError::NotInCharter(dir.charter_path()))?;
    if let Some(version) = charter.unknown_version() {
        return Err(ServerError::Halted(Halted::Outdated(version)));
    }
    dir.check_data()?;
    settings.check(&dir.given_charter()?, swap::is_possible())?;
    let _claim = dir.claim()?;
    dir.check_formats()?;
    dir.note_format()?;
    dir.check_charter(charter.id())?;
    allow_many_connections();
    forbid_core_dumps();
    tracing::info!(server = me.get(), cooperative = charter.terms().name, "starting");

    let cores = std::thread::available_parallelism().map_or(2, usize::from);
    let threads = settings.threads.unwrap_or(cores);
    // It is too late for this only if the caller has made a pool of its own, which is then used.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(threads).build_global();
    let for_firms = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.clamp(2, MAX_API_THREADS))
        .max_blocking_threads(4 * MAX_API_THREADS)
        .thread_name("api")
        .enable_all()
        .build()
        .map_err(ServerError::Threads)?;

    let stopped = run_on_threads(
        threads.clamp(2, MAX_LOG_THREADS),
        &dir.data(Data::Votes),
        async |platform, engine| {
            let operator = charter.operator(me);
            let public = listen(settings.listen.as_ref().unwrap_or(&operator.address))?;
            let private = listen(settings.listen_peers.as_ref().unwrap_or(&operator.peer_address))?;
            let for_runs = listen(settings.listen_runs.as_ref().unwrap_or(&operator.run_address))?;
            let monitor = listen_for_the_monitor(&settings, &charter)?;

            let (node, log_store) = open_node(dir, &settings, &charter, me, &key, &platform, middleware)?;
            check_restorations(&node)?;
            backup::serve_books(dir, &node.books);
            let runner = start_runner(dir, &settings, &node, for_runs, middleware)?;
            let runs = Arc::new(runs::Blocking::new(
                runner,
                Nights::open(dir.data(Data::Nights), &node),
                dir.clone(),
                node.books.clone(),
            ));
            let metrics = Arc::new(Metrics::new());
            let api = Api { node: node.clone(), runs: runs.clone() };

            let mut tasks = middleware.tasks(node.tasks(engine));
            let peer_handler = middleware.peer_handler(links::handler(&node));
            tasks.push((
                "peers' port",
                links::serve_peers(register(private)?, node.clone(), peer_handler).boxed(),
            ));
            {
                let _entered = for_firms.enter();
                let handler = middleware.api_handler(api_handler(api.clone(), metrics.clone()));
                let serving =
                    tokio::spawn(serve_firms(register(public)?, node.clone(), settings.proxy, handler));
                tasks.push(("public port", serving.map(drop).boxed()));
                if let Some(socket) = monitor {
                    let serving = tokio::spawn(monitor::serve(register(socket)?, api, metrics));
                    tasks.push(("monitor", serving.map(drop).boxed()));
                }
            }
            let (noting, followed) = (runs.clone(), node.clone());
            let noting = async move { noting.nights.follow(&followed).await };
            tokio::spawn(node.core.halt.clone().on_panic_of("nights", noting));
            tasks.push(("results", runs.clone().watch_results().boxed()));
            tasks.push(("log's scrub", scrub_log(node.clone(), log_store.clone(), dir.clone()).boxed()));
            tasks.push(("restore points", backup::keep_points(node.clone(), dir.clone()).boxed()));
            tasks.push(("circuits", node.circuits.clone().keep_up().boxed()));
            let (own_dir, charter_id, books) = (dir.clone(), charter.id(), node.books.clone());
            let catching_up = runs.clone();
            tokio::spawn(node.core.halt.clone().on_panic_of("catch-up", async move {
                catching_up.catch_up().await;
                tracing::info!("caught up");
                own_dir.note_charter(charter_id);
                erase_set_aside(own_dir, &books).await;
            }));
            tokio::select! {
                reason = node.supervise(tasks) => Err(ServerError::Halted(reason)),
                name = runs.ended_task() => Err(ServerError::Halted(Halted::TaskEnded(name))),
                () = forgetting::until_due(&node, &runs, log_store, dir.data(Data::Log)) => Err(ServerError::MustRestart),
                failure = follow_amendments(dir, &settings, &node) => failure,
            }
        },
    )
    .unwrap_or_else(|panic| Err(ServerError::Runtime(panic)));
    for_firms.shutdown_background();
    let (part, error) = match stopped {
        Err(void @ ServerError::VoidRestoration) => {
            tracing::warn!("{void}");
            return dir.set_all_aside().and(Err(ServerError::MustRestart));
        }
        Err(ServerError::Halted(Halted::DamagedBooks(error))) => (Data::Books, error),
        Err(ServerError::Halted(Halted::Store(error @ StoreError::Damaged(_)))) => (Data::Log, error),
        Err(
            ServerError::Store(StoreError::Failed(ref reason))
            | ServerError::Halted(Halted::Store(StoreError::Failed(ref reason))),
        ) if bad_sector::may_explain(reason) => {
            tracing::error!(reason, "the disk failed: reading the stores through, to look for a bad sector");
            let find = |part| Some((part, bad_sector::find(&dir.data(part))?));
            let Some((part, file)) = [Data::Log, Data::Books].into_iter().find_map(find) else {
                return stopped;
            };
            (part, StoreError::Damaged(format!("{} has a bad sector", file.display())))
        }
        _ => return stopped,
    };
    tracing::error!(%error, path = %dir.data(part).display(), "rebuilding a damaged store from the peers");
    dir.set_aside(part)?;
    Err(ServerError::MustRestart)
}

/// A server that has signed a restoration has an empty record of votes, which it must use in no other log.
fn check_restorations(Node { core, .. }: &Node) -> Result<(), ServerError> {
    let enacted = core.enacted();
    let is_known = |it: &Enactment| core.charter.enactments().iter().any(|known| known.message == *it);
    let mut restorations = enacted.enactments().iter().map(|it| &it.message).filter(|it| it.gap().is_some());
    if restorations.all(is_known) {
        Ok(())
    } else if enacted.compare(&core.charter.certified()) == Succession::Forked {
        Err(ServerError::VoidRestoration)
    } else {
        Err(ServerError::AwaitsRestoration)
    }
}

/// Has a log that has gone bad rebuilt while the others are sound. Three that were found at one restart would stop it.
async fn scrub_log(node: Node, store: Arc<FjallStore>, dir: ServerDir) {
    loop {
        node.core.after_the_next_run().await;
        let (store, path) = (store.clone(), dir.data(Data::Log));
        let Ok(Err(error)) = tokio::task::spawn_blocking(move || store.verify(&path)).await else { continue };
        let is_damage = !matches!(&error, StoreError::Failed(reason) if !bad_sector::may_explain(reason));
        tokio::time::sleep(REBUILD_TURN * node.core.me.index() as u32).await;
        // It still votes rightly from memory, and without five others it would not be readmitted.
        if is_damage && node.core.peers.reachable().len() >= QUORUM {
            node.core.halt.because(error);
        } else {
            tracing::error!(%error, "the log's files fail their check, which is repeated after the next run");
        }
    }
}

/// Waits for the older books too, since what was set aside may have the last copy of one.
async fn erase_set_aside(dir: ServerDir, books: &Books) {
    while !books.is_complete() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    tokio::task::spawn_blocking(move || dir.erase_set_aside());
}

/// Stores each amended charter. Every connection, listener and vote is bound to the seats, so when those change, or a proposed restoration is decided,
/// the process starts afresh, as it would after a crash.
async fn follow_amendments(
    dir: &ServerDir,
    settings: &Settings,
    node: &Node,
) -> Result<Infallible, ServerError> {
    let running = &node.core.charter;
    let mut charter = Arc::new(running.certified());
    loop {
        if settings.lacks_a_proxy(&charter) {
            tracing::error!("{}", ServerError::NoProxy);
        }
        charter = node.amendments.after(&charter).await;
        dir.store_charter(&charter)?;
        // An amendment that it had lost can be the one that its pledge follows.
        let is_pledged = dir.pledge().is_ok_and(|pledge| pledge.lock(&charter).is_some());
        if is_pledged || !running.is_certified() || !charter.has_the_seats_of(running) {
            break;
        }
    }
    tracing::info!("starting again, since keys or addresses were amended, or the cooperative restored");
    tokio::time::sleep(RESTART_GRACE).await;
    Err(ServerError::MustRestart)
}

/// Opens the stores. A damaged one is swapped for an empty one, which the peers will fill. Also gives that of the log.
fn open_node(
    dir: &ServerDir,
    settings: &Settings,
    charter: &Arc<Charter>,
    me: ServerId,
    key: &SecretKey,
    platform: &Platform,
    middleware: &impl Middleware,
) -> Result<(Node, Arc<FjallStore>), ServerError> {
    let try_open = || {
        let transport =
            middleware.transport(Arc::new(links::Links::new(charter, key, &settings.private_networks)));
        let log_store = Arc::new(FjallStore::open(&dir.data(Data::Log)).map_err(OpenError::Log)?);
        let node = Node::open(Parts {
            charter: charter.clone(),
            me,
            key: key.clone(),
            platform: platform.clone(),
            transport,
            log_store: log_store.clone(),
            book_store: Arc::new(dir.open_books().map_err(OpenError::Books)?),
            journal: "journal".into(),
            snapshot_every_bytes: SNAPSHOT_EVERY_BYTES,
        })?;
        Ok((node, log_store))
    };
    let mut swaps = 0;
    loop {
        let (part, error) = match try_open() {
            Ok(opened) => return Ok(opened),
            Err(OpenError::Log(error)) => (Data::Log, error),
            Err(OpenError::Books(error)) => (Data::Books, error),
        };
        swaps += 1;
        // Each of the two stores may need one.
        if swaps > 2 || !matches!(error, StoreError::Damaged(_)) {
            return Err(error.into());
        }
        tracing::error!(%error, path = %dir.data(part).display(), "rebuilding a damaged store from the peers");
        dir.set_aside(part)?;
    }
}

fn start_runner(
    dir: &ServerDir,
    settings: &Settings,
    node: &Node,
    listener: std::net::TcpListener,
    middleware: &impl Middleware,
) -> Result<Arc<Runner>, ServerError> {
    let config = gridlock_runner::Config {
        charter: node.core.charter.clone(),
        key: node.core.key.clone(),
        listener,
        dir: dir.data(Data::Runs),
        interval: settings.segment_ms.map(Duration::from_millis),
        workers: settings.workers.clone(),
        private_networks: settings.private_networks.clone(),
    };
    middleware.runner(config, node).map_err(|source| ServerError::File { path: dir.data(Data::Runs), source })
}

fn api_handler(api: Api, metrics: Arc<Metrics>) -> Handler<Request, Response> {
    Arc::new(move |caller: gridlock_net::Caller, request| {
        let (api, metrics) = (api.clone(), metrics.clone());
        let (kind, began) = (metrics::kind_of(&request), Instant::now());
        let sender =
            if let Request::Save(deposit) = &request { Some(deposit.signed.header.firm) } else { None };
        async move {
            let answer = api.handle(caller.session, request).await;
            match (&answer, sender) {
                (&Response::Refused(Refusal::OverQuota { slots, .. }), Some(firm))
                    if api.would_allow_with_room(firm, slots) =>
                {
                    metrics.count(kind, &Refusal::RunFull.into(), began.elapsed());
                }
                _ => metrics.count(kind, &answer, began.elapsed()),
            }
            answer
        }
        .boxed()
    })
}

async fn serve_firms(
    socket: TcpListener,
    node: Node,
    proxy: Option<IpAddr>,
    handler: Handler<Request, Response>,
) {
    let (charter, key) = ((*node.core.charter).clone(), node.core.key.clone());
    let mut limits = ListenerLimits { proxy, ..ListenerLimits::public() };
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    limits.connections = limits.connections.min(files - OTHER_FILES.min(files / 2));
    gridlock_net::serve_api(socket, charter, key, limits, move |caller, request| handler(caller, request))
        .await;
}

fn listen(address: &str) -> Result<std::net::TcpListener, ServerError> {
    let bind = || {
        let socket = std::net::TcpListener::bind(address)?;
        rustix::net::listen(&socket, BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(socket)
    };
    bind().map_err(|source| ServerError::Listen { address: address.into(), source })
}

fn listen_for_the_monitor(
    settings: &Settings,
    charter: &Charter,
) -> Result<Option<std::net::TcpListener>, ServerError> {
    let mut addresses = charter.terms().operators.iter().flat_map(Operator::addresses);
    let may_be_a_peers = addresses.any(|it| it.ends_with(&format!(":{}", Settings::USUAL_MONITOR.port())));
    match settings.monitor {
        Some(address) => listen(&address.to_string()).map(Some),
        None if charter.is_a_trial() || may_be_a_peers => Ok(None),
        None => {
            let usual = listen(&Settings::USUAL_MONITOR.to_string());
            Ok(usual.inspect_err(|error| tracing::warn!(%error, "there is no monitor")).ok())
        }
    }
}

fn register(socket: std::net::TcpListener) -> Result<TcpListener, ServerError> {
    TcpListener::from_std(socket).map_err(ServerError::Threads)
}

/// The usual limit of 1,024 open files is far below what the listener allows itself.
pub fn allow_many_connections() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// One would hold seeds and shares, and outlive their erasure.
fn forbid_core_dumps() {
    // Linux ignores the limit on their size if it pipes them to a crash collector: see core(5).
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)
    {
        tracing::warn!(%error, "cannot keep this process from being dumped");
    }
    if let Err(error) = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }) {
        tracing::warn!(%error, "cannot switch core dumps off");
    }
}
