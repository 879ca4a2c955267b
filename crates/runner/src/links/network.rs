//! All that a runner needs of the network: authenticated, ordered streams of bytes between servers.

use std::{
    any::Any,
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice, Read},
    sync::Arc,
    time::{Duration, Instant},
};

use gridlock_custody::SeedsRef;
use gridlock_protocol::Digest;
use gridlock_rules::run::BlobRef;
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// What one system call reads at most. It stays in the L2 cache while it is decrypted.
pub(super) const READ_BYTES: usize = 128 << 10;
/// The longest request or answer, other than a blob.
pub(super) const MAX_MESSAGE_BYTES: usize = 16 << 10;

/// How servers call each other. Privacy rests on each end being who it is said to be, and on nobody listening in.
pub trait Network: Send + Sync {
    /// Connects to a peer, which has proved who it is when this returns.
    fn dial(&self, peer: ServerId, deadline: Instant) -> io::Result<Connection>;

    /// Takes calls while `is_open`. `answer` gets who has called and what it said first, each on a thread of its own.
    fn listen(&self, is_open: &(dyn Fn() -> bool + Sync), answer: Answer<'_>);
}

/// See [`Network::listen`].
pub type Answer<'a> = &'a (dyn Fn(ServerId, Hello, Connection) -> io::Result<()> + Sync);

/// The first thing that a caller says.
#[derive(Serialize, Deserialize)]
pub enum Hello {
    /// This connection is one of an attempt's links.
    Link {
        /// Its id.
        attempt: Digest,
        /// Which of the connections between these two.
        index: usize,
    },
    /// Send me a file.
    Fetch(Wanted),
    /// Send me so many zeros, for me to measure the link.
    Probe {
        /// How many.
        bytes: u32,
    },
}

/// What a server can ask of another.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// A public file.
    Blob(BlobRef),
    /// Those seeds of a dealing that both servers may hold.
    Seeds(Box<SeedsRef>),
}

impl Wanted {
    /// The file's name in a server's store.
    pub(crate) fn name(&self) -> Digest {
        match self {
            Self::Blob(blob) => blob.digest,
            Self::Seeds(seeds) => seeds.name(),
        }
    }
}

/// One end of a connection. Only [`Stream::wait`] blocks.
pub trait Stream: Send + Sync {
    /// Takes `pieces`, to be sent as one by [`Self::flush`].
    fn queue(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<()>;

    /// Sends as much as there is room for, and says whether that was all.
    fn flush(&mut self) -> io::Result<bool>;

    /// Moves what has arrived into `inbox`, by way of `scratch`, and says whether there was anything.
    fn fill(&mut self, scratch: &mut [u8], inbox: &mut VecDeque<u8>) -> io::Result<bool>;

    /// Sleeps until `event`, or for `timeout` at most.
    fn wait(&self, event: Event, timeout: Duration) -> io::Result<()>;

    /// The peer sees no hang-up while this is kept.
    fn hold_open(&self) -> Hold;

    /// Makes [`Self::flush`] find little more room than can be sent at once, so that the rest stays where it can be
    /// reordered. Where this is refused, it only costs time.
    fn keep_send_queue_short(&self) {}
}

/// See [`Stream::hold_open`].
pub type Hold = Arc<dyn Any + Send + Sync>;

/// What a [`Stream`] can be waited for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Event {
    /// Something has arrived, or the peer has hung up.
    Readable,
    /// There is room to send.
    Writable,
}

/// An authenticated connection to another server's run port, or from one. Whichever thread owns it drives it.
pub struct Connection<S: ?Sized = dyn Stream> {
    pub(super) stream: Box<S>,
    /// Arrived, and not yet taken.
    inbox: VecDeque<u8>,
}

impl<S: Stream + 'static> Connection<S> {
    /// Forgets which kind of stream it is.
    pub(super) fn erased(self) -> Connection {
        Connection { stream: self.stream, inbox: self.inbox }
    }
}

impl<S: Stream + ?Sized> Connection<S> {
    /// With nothing received yet.
    pub fn new(stream: Box<S>) -> Self {
        Self { stream, inbox: VecDeque::new() }
    }

    /// See [`Stream::fill`].
    pub(super) fn fill(&mut self, scratch: &mut [u8]) -> io::Result<bool> {
        self.stream.fill(scratch, &mut self.inbox)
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
        self.stream.queue(&[IoSlice::new(bytes)])?;
        while !self.stream.flush()? {
            self.wait(Event::Writable, deadline)?;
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
        let mut bytes = vec![0; message_bytes(length)?];
        self.recv_bytes(&mut bytes, deadline)?;
        decode(&bytes)
    }

    /// Takes a short message from the inbox, if all of it is there.
    pub(super) fn take_message<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((&length, rest)) = self.inbox.make_contiguous().split_first_chunk() else { return Ok(None) };
        let Some(bytes) = rest.get(..message_bytes(length)?) else { return Ok(None) };
        let (message, taken) = (decode(bytes)?, length.len() + bytes.len());
        self.inbox.drain(..taken);
        Ok(Some(message))
    }

    /// Reads, and writes what the stream needs written, until `done`.
    pub(super) fn drive(&mut self, deadline: Instant, done: impl Fn(&Self) -> bool) -> io::Result<()> {
        let mut scratch = vec![0; READ_BYTES];
        loop {
            let flushed = self.stream.flush()?;
            if flushed && done(self) {
                return Ok(());
            }
            self.wait(if flushed { Event::Readable } else { Event::Writable }, deadline)?;
            if flushed {
                self.fill(&mut scratch)?;
            }
        }
    }

    fn wait(&self, event: Event, deadline: Instant) -> io::Result<()> {
        self.stream.wait(event, deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?)
    }
}

fn message_bytes(length: [u8; 4]) -> io::Result<usize> {
    let length = Some(u32::from_le_bytes(length) as usize).filter(|&length| length <= MAX_MESSAGE_BYTES);
    length.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the message is too long"))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    gridlock_protocol::decode(bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}
