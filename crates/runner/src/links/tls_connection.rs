//! One TLS connection on a non-blocking socket, driven by whichever thread owns it.

use std::{
    collections::VecDeque,
    io::{self, BufRead, ErrorKind, IoSlice, Read, Write},
    net::TcpStream,
    sync::Arc,
    time::{Duration, Instant},
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Serialize, de::DeserializeOwned};

/// What one system call reads at most. It stays in the L2 cache while it is decrypted.
pub(super) const READ_BYTES: usize = 128 << 10;
/// The longest request or answer, other than a blob.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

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
        while !arrived.is_empty() {
            if self.read_tls(&mut arrived)? == 0 {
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
        }
        Ok(())
    }
}

/// An authenticated connection to another server's run port, or from one.
pub struct TlsConnection {
    socket: Arc<TcpStream>,
    session: Box<dyn Session>,
    /// Decrypted, and not yet taken.
    inbox: VecDeque<u8>,
}

impl TlsConnection {
    /// Completes the handshake, which proves to each end who the other is.
    pub(super) fn establish(
        socket: Arc<TcpStream>,
        session: Box<dyn Session>,
        deadline: Instant,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        // CUBIC takes every lost packet for congestion, and one in a thousand halves a run's speed.
        #[cfg(target_os = "linux")]
        if rustix::net::sockopt::set_tcp_congestion(&*socket, "bbr").is_err() {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING
                .call_once(|| tracing::warn!("runs are slow on links that lose packets: `modprobe tcp_bbr`"));
        }
        let mut wire = Self { socket, session, inbox: VecDeque::new() };
        // Our callers bound what they queue, by flushing after each message.
        wire.session.tls_mut().set_buffer_limit(None);
        wire.drive(deadline, |wire| !wire.tls().is_handshaking())?;
        Ok(wire)
    }

    pub(super) fn tls(&self) -> &rustls::Connection {
        self.session.tls()
    }

    pub(super) fn socket(&self) -> &Arc<TcpStream> {
        &self.socket
    }

    /// Makes the kernel take little more than it can send at once, so that the rest stays where it can be
    /// reordered. Where this is refused, it only costs time.
    pub(super) fn keep_send_queue_short(&self) {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&*self.socket).set_tcp_notsent_lowat(32 << 10).ok();
    }

    /// Encrypts `pieces` as one run of records. Nothing is sent until [`Self::flush`].
    pub(super) fn queue(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<()> {
        self.session.tls_mut().writer().write_vectored(pieces).map(drop)
    }

    /// Gives the kernel as much as it takes, and says whether that was all.
    pub(super) fn flush(&mut self) -> io::Result<bool> {
        while self.tls().wants_write() {
            match self.session.tls_mut().write_tls(&mut &*self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(true)
    }

    /// Moves what has arrived into the inbox, by way of `scratch`, and says whether there was anything.
    pub(super) fn fill(&mut self, scratch: &mut [u8]) -> io::Result<bool> {
        let arrived = match (&*self.socket).read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => &scratch[..count],
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                return Ok(false);
            }
            Err(error) => return Err(error),
        };
        self.session.decrypt(arrived, &mut self.inbox)?;
        Ok(true)
    }

    /// How much is in the inbox.
    pub(super) fn available(&self) -> usize {
        self.inbox.len()
    }

    /// Takes as much of the inbox as fits, and says how much that was.
    pub(super) fn take(&mut self, into: &mut [u8]) -> usize {
        let count = into.len().min(self.inbox.len());
        self.inbox.read_exact(&mut into[..count]).expect("the inbox holds that much");
        count
    }

    /// Sends bytes, for a conversation in which the ends take turns.
    pub fn send_bytes(&mut self, bytes: &[u8], deadline: Instant) -> io::Result<()> {
        self.queue(&[IoSlice::new(bytes)])?;
        while !self.flush()? {
            self.wait(PollFlags::OUT, deadline)?;
        }
        Ok(())
    }

    /// Receives exactly so many bytes.
    pub fn recv_bytes(&mut self, into: &mut [u8], deadline: Instant) -> io::Result<()> {
        self.drive(deadline, |wire| wire.available() >= into.len())?;
        self.take(into);
        Ok(())
    }

    /// Sends a short message.
    pub fn send<T: Serialize>(&mut self, message: &T, deadline: Instant) -> io::Result<()> {
        let bytes = gridlock_protocol::encode(message);
        self.send_bytes(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat(), deadline)
    }

    /// Receives a short message.
    pub fn recv<T: DeserializeOwned>(&mut self, deadline: Instant) -> io::Result<T> {
        let mut length = [0; 4];
        self.recv_bytes(&mut length, deadline)?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::new(ErrorKind::InvalidData, "the message is too long"));
        }
        let mut bytes = vec![0; length];
        self.recv_bytes(&mut bytes, deadline)?;
        gridlock_protocol::decode(&bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    /// Reads, and writes what TLS needs written, until `done`.
    fn drive(&mut self, deadline: Instant, done: impl Fn(&Self) -> bool) -> io::Result<()> {
        let mut scratch = vec![0; READ_BYTES];
        loop {
            let flushed = self.flush()?;
            if flushed && done(self) {
                return Ok(());
            }
            self.wait(if flushed { PollFlags::IN } else { PollFlags::OUT }, deadline)?;
            if flushed {
                self.fill(&mut scratch)?;
            }
        }
    }

    fn wait(&self, event: PollFlags, deadline: Instant) -> io::Result<()> {
        let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        wait_for_any(&mut [PollFd::new(&*self.socket, event)], left)
    }
}

/// Sleeps until one of the sockets is ready, or for `timeout` at most.
pub(super) fn wait_for_any(sockets: &mut [PollFd<'_>], timeout: Duration) -> io::Result<()> {
    match poll(sockets, Some(&Timespec::try_from(timeout).map_err(io::Error::other)?)) {
        Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
