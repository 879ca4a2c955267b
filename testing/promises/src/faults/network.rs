//! Partitions on one machine: each server reaches each other one through a relay of its own.
//!
//! Addresses are no part of a charter's id, so each server can be given its own. A cut holds bytes back
//! and closes nothing, which is what TCP makes of a network that drops packets for a while.

use std::fs;
use std::sync::Arc;

use gridlock_cluster::Cluster;
use gridlock_protocol::{Charter, SERVERS, ServerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Whether what one server sends fails to reach another.
type Cuts = [[bool; SERVERS]; SERVERS];

/// The relays between seven servers. They stop when it is dropped.
pub(super) struct Network {
    cuts: watch::Sender<Cuts>,
    _relays: JoinSet<()>,
}

impl Network {
    /// Rewrites each server's charter. Call it before they start. Firms still reach them directly.
    pub async fn interpose(cluster: &Cluster) -> anyhow::Result<Self> {
        let (cuts, mut relays) = (watch::Sender::new(Cuts::default()), JoinSet::new());
        for caller in ServerId::ALL {
            let mut terms = cluster.operators().charter().terms().clone();
            for callee in ServerId::ALL.into_iter().filter(|&callee| callee != caller) {
                let operator = &mut terms.operators[callee.index()];
                for address in [&mut operator.peer_address, &mut operator.run_address] {
                    let listener = TcpListener::bind("127.0.0.1:0").await?;
                    let target = std::mem::replace(address, listener.local_addr()?.to_string());
                    let way = Way { from: caller, to: callee, cuts: cuts.subscribe() };
                    relays.spawn(relay(listener, target.into(), way));
                }
            }
            fs::write(cluster.server_dir(caller).join("charter.toml"), Charter::new(terms)?.to_toml())?;
        }
        Ok(Self { cuts, _relays: relays })
    }

    /// Holds back all that one server sends to another, wherever `is_cut`. It replaces the last cuts.
    pub fn cut(&self, mut is_cut: impl FnMut(ServerId, ServerId) -> bool) {
        self.cuts.send_replace(ServerId::ALL.map(|from| ServerId::ALL.map(|to| is_cut(from, to))));
    }

    /// Lets everything through again.
    pub fn heal(&self) {
        self.cut(|_, _| false);
    }
}

#[derive(Clone)]
struct Way {
    from: ServerId,
    to: ServerId,
    cuts: watch::Receiver<Cuts>,
}

impl Way {
    async fn until_open(&mut self) {
        let (from, to) = (self.from.index(), self.to.index());
        self.cuts.wait_for(|cuts| !cuts[from][to]).await.ok();
    }
}

async fn relay(listener: TcpListener, target: Arc<str>, way: Way) {
    let mut connections = JoinSet::new();
    loop {
        if let Ok((near, _)) = listener.accept().await {
            connections.spawn(connect(near, target.clone(), way.clone()));
        }
        while connections.try_join_next().is_some() {}
    }
}

/// A handshake needs both directions. If the caller gives up before they are open, the callee never hears of it.
async fn connect(mut near: TcpStream, target: Arc<str>, mut way: Way) -> std::io::Result<()> {
    let mut back = Way { from: way.to, to: way.from, cuts: way.cuts.clone() };
    let mut early = Vec::new();
    tokio::select! {
        biased;
        _ = async { tokio::join!(way.until_open(), back.until_open()) } => {}
        ended = near.read_to_end(&mut early) => return ended.map(drop),
    }
    let mut far = TcpStream::connect(&*target).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    far.write_all(&early).await?;
    let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
    let (there, back) = tokio::join!(pump(near_in, far_out, way), pump(far_in, near_out, back));
    there.and(back)
}

/// Even the news that a connection has ended does not cross a cut.
async fn pump(mut source: OwnedReadHalf, mut sink: OwnedWriteHalf, mut way: Way) -> std::io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let read = source.read(&mut buffer).await;
        way.until_open().await;
        match read? {
            0 => return Ok(()),
            length => sink.write_all(&buffer[..length]).await?,
        }
    }
}
