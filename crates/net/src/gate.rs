//! Takes the connections of any of a server's ports, and decides which get a handshake.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    budget::{Budget, Charge, Spender},
    throttle::Throttle,
};

/// Handshakes a second for all addresses together that flood a full listener. Their other connections are
/// pushed out before a handshake, which costs far less.
const FLOODING_HANDSHAKES: u32 = 256;
/// Connections that have been pushed out, and whose tasks have yet to close them.
const CLOSING_SOCKETS: usize = 256;

/// The limits of one port.
pub struct Gate {
    pub connections: usize,
    pub connections_an_address: usize,
    pub handshake: Duration,
    /// Where handshakes are done.
    pub workers: Handle,
}

/// A connection that is due its handshake.
pub struct Admitted {
    pub stream: std::net::TcpStream,
    pub address: SocketAddr,
    /// Its place among the port's connections.
    pub charge: Charge,
    pub deadline: Instant,
}

impl Gate {
    /// Give this a thread of its own. Among the workers' thousands of tasks it would get too few turns to empty
    /// the kernel's queue, where honest callers wait behind a flood.
    ///
    /// `note_silent` is told of callers whose connections ended before they were due a handshake.
    pub async fn accept<Conversation: Future<Output = io::Result<()>> + Send + 'static>(
        self,
        socket: std::net::TcpListener,
        is_welcome: impl Fn(Spender) -> bool,
        note_silent: impl Fn(Spender),
        converse: impl Fn(Admitted) -> Conversation + Clone + Send + 'static,
    ) {
        let socket = TcpListener::from_std(socket).expect("the socket is open");
        let connections = Budget::new(self.connections, self.connections_an_address, Duration::ZERO);
        let flooding_handshakes = Arc::new(Throttle::new(Some(FLOODING_HANDSHAKES)));
        let mut tasks = JoinSet::new();
        loop {
            std::iter::from_fn(|| tasks.try_join_next())
                .flatten()
                .filter_map(Result::err)
                .for_each(&note_silent);
            // A flood must not take the file descriptors that the stores need.
            if tasks.len() >= self.connections + CLOSING_SOCKETS {
                tasks.join_next().await;
            }
            let Ok((stream, address)) = socket.accept().await else {
                // Most likely out of file descriptors. Connections wait in the backlog meanwhile.
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            let spender = Spender::at(address.ip());
            let Some(charge) = is_welcome(spender).then(|| connections.open(spender)).filter(|it| it.grow(1))
            else {
                continue;
            };
            let deadline = Instant::now() + self.handshake;
            let flooding_handshakes = flooding_handshakes.clone();
            let converse = converse.clone();
            let workers = self.workers.clone();
            tasks.spawn(async move {
                in_time(&charge, deadline, until_due(&stream, &charge, &flooding_handshakes))
                    .await
                    .or(Err(spender))?;
                let admitted =
                    Admitted { stream: stream.into_std().or(Err(spender))?, address, charge, deadline };
                // Dropping the set aborts its task.
                let mut conversation = JoinSet::new();
                conversation.spawn_on(converse(admitted), &workers);
                conversation.join_next().await;
                Ok(())
            });
        }
    }
}

/// Keeps a connection from the workers, so that one which is pushed out meanwhile costs them nothing.
async fn until_due(stream: &TcpStream, charge: &Charge, flooding_handshakes: &Throttle) -> io::Result<()> {
    // Not `readable`, which can say so of a socket on which nothing has come.
    stream.peek(&mut [0]).await?;
    if charge.is_part_of_a_flood() {
        flooding_handshakes.take(1).await;
    }
    stream.set_nodelay(true)
}

/// A step of a handshake, which fails once its connection is pushed out or the `deadline` has passed.
pub async fn in_time<T>(
    charge: &Charge,
    deadline: Instant,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        () = charge.pushed_out() => Err(io::ErrorKind::ConnectionAborted.into()),
        outcome = timeout_at(deadline, step) => outcome?,
    }
}
