//! A port whose connections are driven by threads, once their callers have proved to be servers.

use std::{
    cell::RefCell,
    collections::HashMap,
    io,
    net::{TcpListener, TcpStream},
    sync::Arc,
    time::{Duration, Instant},
};

use rustls::{ServerConfig, ServerConnection};
use tokio::{io::AsyncBufReadExt, runtime, sync::mpsc, time::sleep};
use tokio_rustls::TlsAcceptor;

use crate::{
    bucket::{Rate, TokenBucket},
    budget::Spender,
    gate::{Admitted, Gate, in_time},
};

/// How long a caller has to say who it is and what it wants.
const GREETING_TIME: Duration = Duration::from_secs(20);
/// Callers that have not yet said so.
const MAX_UNAUTHENTICATED: usize = 1024;
/// One address's share of those, so that two servers cannot displace the others' calls. It has room for
/// a whole committee on one machine.
const UNAUTHENTICATED_AN_ADDRESS: usize = 256;
/// An address whose calls fail faster is turned away. Else calls that end at once would each get a handshake.
const FAILURES: Rate = Rate { a_second: 50, burst: 256 };
const HANDSHAKE_THREADS: usize = 4;
const POLL: Duration = Duration::from_millis(100);

/// The addresses whose calls have failed lately.
#[derive(Default)]
struct Failures(RefCell<HashMap<Spender, TokenBucket>>);

impl Failures {
    fn note(&self, caller: Spender) {
        self.0
            .borrow_mut()
            .entry(caller)
            .or_insert_with(|| TokenBucket::new(FAILURES))
            .reserve(1, Instant::now());
    }

    fn is_welcome(&self, caller: Spender) -> bool {
        self.0.borrow_mut().get_mut(&caller).is_none_or(|bucket| bucket.left(Instant::now()) > 0)
    }
}

/// While `is_open`, gives `take` each connection whose handshake is done and whose first record has come. That record is
/// still unread. `take` must be quick, and a call that it refuses counts as failed.
pub fn hand_over(
    socket: TcpListener,
    config: Arc<ServerConfig>,
    is_open: impl Fn() -> bool,
    mut take: impl FnMut(TcpStream, ServerConnection) -> io::Result<()>,
) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    let workers =
        runtime::Builder::new_multi_thread().worker_threads(HANDSHAKE_THREADS).enable_all().build()?;
    let gate = Gate {
        connections: MAX_UNAUTHENTICATED,
        connections_an_address: UNAUTHENTICATED_AN_ADDRESS,
        handshake: GREETING_TIME,
        workers: workers.handle().clone(),
    };
    let failures = Failures::default();
    let (report, mut greeted) = mpsc::channel(MAX_UNAUTHENTICATED);
    let converse = move |call: Admitted| {
        let acceptor = TlsAcceptor::from(config.clone());
        let report = report.clone();
        let caller = Spender::at(call.address.ip());
        async move { report.send((caller, greet(acceptor, call).await)).await.map_err(io::Error::other) }
    };
    let take_all = async {
        while let Some((caller, call)) = greeted.recv().await {
            if call.and_then(|(stream, tls)| take(stream, tls)).is_err() {
                failures.note(caller);
            }
        }
    };
    let until_closed = async {
        while is_open() {
            sleep(POLL).await;
            failures.0.borrow_mut().retain(|_, bucket| !bucket.is_full(Instant::now()));
        }
    };
    runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        tokio::select! {
            () = gate.accept(socket, |caller| failures.is_welcome(caller), |caller| failures.note(caller), converse) => {}
            () = take_all => {}
            () = until_closed => {}
        }
    });
    Ok(())
}

async fn greet(acceptor: TlsAcceptor, call: Admitted) -> io::Result<(TcpStream, ServerConnection)> {
    let greeting = async {
        let mut stream = acceptor.accept(tokio::net::TcpStream::from_std(call.stream)?).await?;
        stream.fill_buf().await?;
        let (stream, tls) = stream.into_inner();
        Ok((stream.into_std()?, tls))
    };
    in_time(&call.charge, call.deadline, greeting).await
}
