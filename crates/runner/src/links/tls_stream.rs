//! One TLS connection on a non-blocking socket.

use std::{
    collections::VecDeque,
    io::{self, BufRead, ErrorKind, IoSlice, Read, Write},
    net::TcpStream,
    sync::Arc,
    time::Duration,
};

use gridlock_platform::network::{Connection, Event, Hold, Stream};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::congestion::{Losses, use_bbr};

/// The TLS state of one connection, apart from its socket.
pub trait Session: Send + Sync {
    /// The state itself.
    fn tls(&self) -> &rustls::Connection;

    /// The same, for sending.
    fn tls_mut(&mut self) -> &mut rustls::Connection;

    /// Takes bytes that have arrived, and appends the plaintext that they complete to `inbox`.
    fn decrypt(&mut self, arrived: &[u8], inbox: &mut VecDeque<u8>) -> io::Result<()>;
}

impl Session for rustls::Connection {
    fn tls(&self) -> &Self {
        self
    }

    fn tls_mut(&mut self) -> &mut Self {
        self
    }

    fn decrypt(&mut self, mut arrived: &[u8], inbox: &mut VecDeque<u8>) -> io::Result<()> {
        loop {
            if !arrived.is_empty() && self.read_tls(&mut arrived)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let mut plain = self.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            let mut reader = self.reader();
            while plain > 0 {
                let record = reader.fill_buf()?;
                let count = record.len();
                inbox.extend(record);
                reader.consume(count);
                plain -= count;
            }
            if arrived.is_empty() {
                return Ok(());
            }
        }
    }
}

pub(super) struct TlsStream {
    socket: Arc<TcpStream>,
    session: Box<dyn Session>,
    losses: Option<Losses>,
}

impl TlsStream {
    /// Goes on from wherever the `session` is, with what it has decrypted already.
    pub fn take_over(socket: Arc<TcpStream>, mut session: Box<dyn Session>) -> io::Result<Connection<Self>> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        use_bbr(&socket);
        // Our callers bound what they queue, by flushing after each message.
        session.tls_mut().set_buffer_limit(None);
        let mut inbox = VecDeque::new();
        session.decrypt(&[], &mut inbox)?;
        Ok(Connection::with_inbox(Box::new(Self { socket, session, losses: None }), inbox))
    }

    pub fn tls(&self) -> &rustls::Connection {
        self.session.tls()
    }
}

impl Stream for TlsStream {
    fn queue(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<()> {
        self.session.tls_mut().writer().write_vectored(pieces).map(drop)
    }

    fn flush(&mut self) -> io::Result<bool> {
        self.losses.iter_mut().for_each(|losses| losses.look(&self.socket));
        while self.tls().wants_write() {
            match self.session.tls_mut().write_tls(&mut &*self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(true)
    }

    fn fill(&mut self, scratch: &mut [u8], inbox: &mut VecDeque<u8>) -> io::Result<bool> {
        let arrived = match (&*self.socket).read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => &scratch[..count],
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                return Ok(false);
            }
            Err(error) => return Err(error),
        };
        self.session.decrypt(arrived, inbox)?;
        Ok(true)
    }

    fn wait(&self, event: Event, timeout: Duration) -> io::Result<()> {
        let flags = if event == Event::Readable { PollFlags::IN } else { PollFlags::OUT };
        wait_for_any(&mut [PollFd::new(&*self.socket, flags)], timeout)
    }

    fn hold_open(&self) -> Hold {
        self.socket.clone()
    }

    fn keep_send_queue_short(&self) {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&*self.socket).set_tcp_notsent_lowat(32 << 10).ok();
    }

    fn expect_bursts(&mut self) {
        self.losses = Losses::begin(&self.socket);
    }
}

/// Sleeps until one of the sockets is ready, or for `timeout` at most.
pub(super) fn wait_for_any(sockets: &mut [PollFd<'_>], timeout: Duration) -> io::Result<()> {
    match poll(sockets, Some(&Timespec::try_from(timeout).map_err(io::Error::other)?)) {
        Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
