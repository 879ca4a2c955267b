//! A byte stream inside a WebSocket (RFC 6455), for callers in a browser. It carries the same pinned TLS as a socket
//! does, so neither it nor any proxy on the way is trusted.

use std::io;

use futures::{Sink, SinkExt, Stream, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

/// No message is longer. With the buffers on its way, a connection holds about six times this.
const MESSAGE_BYTES: usize = 16 << 10;

/// Gives a stream, and the future that moves its bytes in and out as messages until either end closes.
fn as_bytes<Incoming: AsRef<[u8]>, Error>(
    mut incoming: impl Stream<Item = Result<Incoming, Error>> + Unpin,
    mut outgoing: impl Sink<Vec<u8>, Error = Error> + Unpin,
) -> (DuplexStream, impl Future<Output = ()>) {
    let (ours, theirs) = tokio::io::duplex(MESSAGE_BYTES);
    let (mut from, mut to) = tokio::io::split(theirs);
    let receive = async move {
        while let Some(Ok(message)) = incoming.next().await
            && to.write_all(message.as_ref()).await.is_ok()
        {}
    };
    let send = async move {
        let mut piece = vec![0; MESSAGE_BYTES];
        while let Ok(bytes @ 1..) = from.read(&mut piece).await
            && outgoing.send(piece[..bytes].to_vec()).await.is_ok()
        {}
        outgoing.close().await.ok();
    };
    (ours, async {
        tokio::select! {
            () = receive => {}
            () = send => {}
        }
    })
}

/// Answers a browser's request to open a WebSocket. Sets `forwarded_for` to the address for which the last proxy says
/// that it calls.
#[cfg(not(target_family = "wasm"))]
pub async fn accept(
    socket: tokio::net::TcpStream,
    forwarded_for: &mut Option<std::net::IpAddr>,
) -> io::Result<(DuplexStream, impl Future<Output = ()> + use<>)> {
    use std::time::Instant;

    use futures::{TryStreamExt, future::ready};
    use tokio_tungstenite::tungstenite::{
        Error, Message, handshake::server::Request, protocol::WebSocketConfig,
    };

    use crate::{Rate, TokenBucket};

    /// Pings and pongs, which browsers and proxies may send at any time (RFC 6455, section 5.5).
    const KEEP_ALIVES: Rate = Rate::with_burst_seconds(2, 8);

    let limits = WebSocketConfig::default()
        .read_buffer_size(MESSAGE_BYTES / 4)
        .write_buffer_size(0)
        .max_write_buffer_size(2 * MESSAGE_BYTES)
        .max_frame_size(Some(MESSAGE_BYTES))
        .max_message_size(Some(MESSAGE_BYTES));
    let read_header = |request: &Request, response| {
        let last = request.headers().get_all("x-forwarded-for").iter().next_back();
        *forwarded_for = last.and_then(|list| list.to_str().ok()?.rsplit(',').next()?.trim().parse().ok());
        Ok(response)
    };
    let socket = tokio_tungstenite::accept_hdr_async_with_config(socket, read_header, Some(limits)).await;
    let (outgoing, incoming) = socket.map_err(io::Error::other)?.split();
    // The library answers pings itself. All else but data ends the stream, so that a caller cannot keep us busy.
    let mut keep_alives = TokenBucket::new(KEEP_ALIVES);
    let incoming = incoming.try_filter_map(move |message| {
        ready(match message {
            Message::Binary(bytes) if !bytes.is_empty() => Ok(Some(bytes)),
            Message::Ping(_) | Message::Pong(_) if keep_alives.try_take(1, Instant::now()) => Ok(None),
            _ => Err(Error::ConnectionClosed),
        })
    });
    Ok(as_bytes(incoming, outgoing.with(|bytes: Vec<u8>| ready(Ok(Message::binary(bytes))))))
}

/// Opens one. A failure shows as the end of the stream.
#[cfg(target_family = "wasm")]
pub fn connect(url: &str) -> io::Result<DuplexStream> {
    use futures::{TryStreamExt, sink::unfold};
    use gloo_net::websocket::{Message, WebSocketError, futures::WebSocket};

    let socket = web_sys::WebSocket::new(url).map_err(|it| io::Error::other(format!("{it:?}")))?;
    let wrapped = WebSocket::try_from(socket.clone()).map_err(|it| io::Error::other(it.to_string()))?;
    let (sink, incoming) = wrapped.split();
    // The wrapper waits for the socket to open. But it makes a Blob of each message, which is slow for a large book.
    let outgoing = unfold((sink, socket), |(mut sink, socket), bytes: Vec<u8>| async move {
        if socket.ready_state() == web_sys::WebSocket::CONNECTING {
            let opened = unless_it_holds_up_others(socket.url(), sink.send(Message::Bytes(bytes)));
            opened.await.ok_or(WebSocketError::ConnectionError)??;
        } else {
            socket.send_with_u8_array(&bytes).map_err(|_| WebSocketError::ConnectionError)?;
        }
        Ok((sink, socket))
    });
    let incoming = incoming.map_ok(|message| match message {
        Message::Bytes(bytes) => bytes,
        Message::Text(text) => text.into(),
    });
    let (stream, carry) = as_bytes(incoming, Box::pin(outgoing));
    crate::runtime::spawn(carry);
    Ok(stream)
}

/// Gives up a socket that has long been the oldest of several that are opening. Firefox opens only one at a time to an
/// IP address (RFC 6455, section 4.1), and a page cannot see addresses. Five are spared, since the line may be slow.
#[cfg(target_family = "wasm")]
async fn unless_it_holds_up_others<T>(url: String, opening: impl Future<Output = T>) -> Option<T> {
    use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

    use gridlock_protocol::{QUORUM, SERVERS};

    #[derive(Default)]
    struct Line {
        oldest: tokio::sync::Mutex<()>,
        given_up: RefCell<BTreeSet<String>>,
    }
    const PATIENCE: Duration = Duration::from_secs(2);
    thread_local! {
        static LINE: Rc<Line> = Rc::default();
    }

    let line = LINE.with(Rc::clone);
    let holds_up_others = async {
        let _oldest = line.oldest.lock().await;
        loop {
            crate::runtime::sleep(PATIENCE).await;
            let is_alone = Rc::strong_count(&line) == 2;
            let others = line.given_up.borrow().iter().filter(|&it| *it != url).count();
            if !is_alone && others < SERVERS - QUORUM {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        opened = opening => {
            line.given_up.borrow_mut().remove(&url);
            Some(opened)
        }
        () = holds_up_others => {
            line.given_up.borrow_mut().insert(url);
            None
        }
    }
}
