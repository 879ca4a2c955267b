//! The one way in which a program opens a connection: a race of a name's addresses, as in Happy Eyeballs (RFC 8305).
//!
//! Unlike there, an address has won only when its TLS handshake is done. So one that takes the call and then loses
//! large packets, or shows another key, hides no other.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use rustls::{ClientConfig, ClientConnection};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::{sleep, timeout, timeout_at},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{destination::Destination, names, tls};

/// The head start of each address over the next.
const HEAD_START: Duration = Duration::from_millis(250);
/// When a call that is not answered is first made afresh. Each further one waits a quarter longer.
const FIRST_REPEAT: Duration = Duration::from_millis(150);

/// Fails only when every address has, so the caller sets the limit on time. `source` is the address to call from.
pub(crate) async fn dial(
    destination: &Destination,
    source: Option<IpAddr>,
    connector: &TlsConnector,
) -> io::Result<TlsStream<TcpStream>> {
    let call = |address| async move {
        let stream = connector.connect(tls::server_name(), connect(address, source).await?).await?;
        names::note_success(destination.address(), address);
        Ok(stream)
    };
    race(destination.look_up().await?, call).await
}

/// Calls `destination` and completes the handshake, for a thread that may block. The socket does not block.
pub fn dial_by(
    destination: &Destination,
    config: Arc<ClientConfig>,
    deadline: Instant,
) -> io::Result<(std::net::TcpStream, ClientConnection)> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let stream = timeout_at(deadline.into(), dial(destination, None, &config.into())).await??;
        let (socket, session) = stream.into_inner();
        Ok((socket.into_std()?, session))
    })
}

async fn race<T, Call: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    call: impl Fn(SocketAddr) -> Call,
) -> io::Result<T> {
    let mut untried = addresses.into_iter();
    let mut calls = FuturesUnordered::new();
    let mut errors = Vec::new();
    loop {
        calls.extend(untried.next().map(&call));
        tokio::select! {
            outcome = calls.next() => match outcome {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => errors.push(error),
                None => break,
            },
            () = sleep(HEAD_START), if untried.len() > 0 => {}
        }
    }
    Err(errors.into_iter().max_by_key(how_far).unwrap_or_else(|| ErrorKind::AddrNotAvailable.into()))
}

/// How near a call came to its server. Callers give up on a refusal or another key, but not on a flooded port's hang-up.
fn how_far(error: &io::Error) -> u8 {
    match error.kind() {
        ErrorKind::ConnectionRefused => 1,
        ErrorKind::InvalidData => 2,
        ErrorKind::ConnectionReset | ErrorKind::BrokenPipe | ErrorKind::UnexpectedEof => 3,
        _ => 0,
    }
}

/// A full backlog drops calls without a word, and the kernel repeats them only after seconds. So fresh ones are made
/// beside the first, which stays open in case the other end is just far away.
async fn connect(address: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let call = || async move {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        source.map_or(Ok(()), |source| socket.bind((source, 0).into()))?;
        socket.set_nodelay(true)?;
        socket.connect(address).await
    };
    let repeat = async {
        let mut patience = FIRST_REPEAT;
        sleep(patience).await;
        loop {
            patience += patience / 4;
            if let Ok(outcome) = timeout(patience, call()).await {
                return outcome;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = call() => outcome,
        Ok(stream) = repeat => Ok(stream),
    }
}

#[cfg(test)]
mod tests;
