//! For tests and benchmarks only: a server that lies, and a committee without a log.
//! The operators' binary is built without this module.

use std::{
    io,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use gridlock_mpc::{Channel, LinkError, Member, Tag, Transport, Tuning};
use gridlock_protocol::{Charter, Digest, Operator, SecretKey, Terms};
use gridlock_rules::run::Servers;
use gridlock_sharing::{Pair, ServerId, random_bytes};

use crate::{
    Runner,
    artifact::OnDisk,
    compute::committee_of,
    context::Context,
    links::{Hello, Links, Meter, Plan, Port, TlsConnection, Wanted},
    tap::{self, Sight},
};

/// Sees each message of the circuit before it is sent. It may change the message, or take its time.
pub type Tamper = Arc<dyn Fn(ServerId, Tag, &mut [u8]) + Send + Sync>;

impl Runner {
    /// Makes this server lie in every committee that it joins from now on. To make it lie in the log,
    /// wrap its [`Host`](crate::Host).
    pub fn tamper(&self, tamper: Tamper) {
        *self.cx.tamper.lock() = Some(tamper);
    }

    /// Makes this server a bad source of checkpoints, results and seeds.
    pub fn serve_as(&self, source: FalseSource) {
        *self.cx.false_source.lock() = source;
    }

    /// Makes this server ask `peer` for every blob that the log refers to, over and over.
    pub fn pull_from(&self, peer: ServerId) {
        let cx = self.cx.clone();
        thread::spawn(move || {
            while cx.pause() {
                let artifacts = cx.host.state().map(|state| state.artifacts()).unwrap_or_default();
                for file in
                    artifacts.iter().flat_map(|artifact| artifact.files(&cx.store).unwrap_or_default())
                {
                    pull(&cx, peer, file).ok();
                }
            }
        });
    }
}

/// Reads until the peer hangs up.
fn pull(cx: &Context, peer: ServerId, file: Wanted) -> io::Result<()> {
    let deadline = Instant::now() + Duration::from_secs(60);
    let mut wire = cx.port.dial(peer, deadline)?;
    wire.send(&Hello::Fetch(file), deadline)?;
    let mut piece = vec![0; 1 << 20];
    loop {
        wire.recv_bytes(&mut piece, deadline)?;
    }
}

/// How a server answers requests for files. By default it does so honestly.
#[derive(Clone, Copy, Debug, Default)]
pub struct FalseSource {
    /// How long it keeps the asker waiting.
    pub delay: Duration,
    /// Whether it then sends zeros for a blob, and random seeds.
    pub forges: bool,
}

/// Fails if the request needs no honest answer any more.
pub(crate) fn serve_falsely(cx: &Context, wanted: &Wanted, wire: &mut TlsConnection) -> io::Result<()> {
    let FalseSource { delay, forges } = *cx.false_source.lock();
    thread::sleep(delay);
    let deadline = Instant::now() + Duration::from_secs(60);
    match wanted {
        _ if !forges => return Ok(()),
        Wanted::Blob(blob) => wire.send_bytes(&vec![0; blob.bytes as usize], deadline)?,
        Wanted::Seeds(_) => {
            wire.send(&Pair::all().map(|pair| (pair, random_bytes())).collect::<Vec<_>>(), deadline)?;
        }
    }
    Err(io::Error::other("the file was forged"))
}

pub(crate) fn tampered(honest: Arc<dyn Transport>, tamper: Option<Tamper>) -> Arc<dyn Transport> {
    tap::see(|| Sight::Seated);
    match tamper {
        Some(tamper) => Arc::new(Tampered(honest, tamper)),
        None if tap::is_installed() => Arc::new(Tampered(honest, Arc::new(|_, _, _| {}))),
        None => honest,
    }
}

struct Tampered<T>(T, Tamper);

impl Transport for Tampered<Arc<dyn Transport>> {
    fn channel(&self, index: usize) -> Box<dyn Channel> {
        Box::new(Tampered(self.0.channel(index), self.1.clone()))
    }

    fn close(&self) {
        self.0.close();
    }
}

impl Channel for Tampered<Box<dyn Channel>> {
    fn send(&mut self, to: ServerId, tag: Tag, message: &[u8]) -> Result<(), LinkError> {
        let mut message = message.to_vec();
        self.1(to, tag, &mut message);
        self.0.send(to, tag, &message)
    }

    fn recv(&mut self, from: ServerId, tag: Tag, message: &mut [u8]) -> Result<(), LinkError> {
        self.0.recv(from, tag, message).map(|()| tap::received(from, tag, message))
    }
}

/// A server's key in [`charter`]. Everybody knows it.
pub fn key(server: ServerId) -> SecretKey {
    SecretKey::from_bytes(&[server.get(); 32])
}

/// A cooperative whose servers take part in runs at these addresses.
pub fn charter(run_addresses: [String; ServerId::COUNT]) -> Arc<Charter> {
    let operator = |(server, run_address): (ServerId, String)| Operator {
        name: format!("operator {server}"),
        key: key(server).public(),
        address: "localhost:1".into(),
        peer_address: "localhost:1".into(),
        run_address,
    };
    let operators = ServerId::ALL.into_iter().zip(run_addresses).map(operator).collect();
    Arc::new(Charter::new(Terms::new("test", "EUR", operators)).expect("the terms are sound"))
}

/// Joins a committee over the same links as a run uses. `work` gets the member, and a way to ask how
/// many bytes it has sent.
pub fn with_member<T>(
    charter: Arc<Charter>,
    me: ServerId,
    listener: TcpListener,
    members: Servers,
    tuning: Tuning,
    work: impl FnOnce(&mut Member, &dyn Fn() -> u64) -> T,
) -> io::Result<T> {
    let (port, meter) = (Port::new(charter, &key(me), listener)?, Arc::new(Meter::default()));
    let links = connect(&port, members, tuning.connections(), &meter)?;
    let member = Member::new(me, committee_of(members), &[0; 32], tuning, Arc::new(links.lanes));
    Ok(work(&mut member.map_err(io::Error::other)?, &|| meter.bytes_sent()))
}

pub(crate) fn connect(
    port: &Port,
    members: Servers,
    channels: Vec<usize>,
    meter: &Arc<Meter>,
) -> io::Result<Links> {
    let timeout = Duration::from_secs(120);
    let plan = Plan { attempt: Digest([0; 32]), members, channels, timeout, is_wanted: &|| true };
    let is_open = AtomicBool::new(true);
    thread::scope(|scope| {
        scope.spawn(|| port.listen(|| is_open.load(Ordering::Relaxed), |_, _, _| Ok(())));
        let links = Links::connect(port, &plan, meter);
        is_open.store(false, Ordering::Relaxed);
        links.map_err(io::Error::other)
    })
}
