//! Ordered streams of bytes, which threads drive.

use std::any::Any;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::clock;

/// What one system call reads at most. It stays in the L2 cache while it is decrypted.
pub const READ_BYTES: usize = 128 << 10;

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

    /// Lets a burst leave at once, and not at the stream's usual rate, as long as the link bears that.
    fn expect_bursts(&mut self) {}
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

/// An authenticated connection to a peer, or from one. Whichever thread owns it drives it.
pub struct Connection<S: ?Sized = dyn Stream> {
    /// What it runs on.
    pub stream: Box<S>,
    /// Arrived, and not yet taken.
    inbox: VecDeque<u8>,
}

impl<S: Stream + 'static> Connection<S> {
    /// Forgets which kind of stream it is.
    pub fn erased(self) -> Connection {
        Connection { stream: self.stream, inbox: self.inbox }
    }
}

impl<S: Stream + ?Sized> Connection<S> {
    /// With nothing received yet.
    pub fn new(stream: Box<S>) -> Self {
        Self::with_inbox(stream, VecDeque::new())
    }

    /// With this received already.
    pub fn with_inbox(stream: Box<S>, inbox: VecDeque<u8>) -> Self {
        Self { stream, inbox }
    }

    /// See [`Stream::fill`].
    pub fn fill(&mut self, scratch: &mut [u8]) -> io::Result<bool> {
        self.stream.fill(scratch, &mut self.inbox)
    }

    /// How much is in the inbox.
    pub fn available(&self) -> usize {
        self.inbox.len()
    }

    /// All of the inbox, which keeps it.
    pub fn peek(&mut self) -> &[u8] {
        self.inbox.make_contiguous()
    }

    /// Drops the first bytes of the inbox.
    pub fn skip(&mut self, count: usize) {
        self.inbox.drain(..count);
    }

    /// Takes as much of the inbox as fits, and says how much that was.
    pub fn take(&mut self, into: &mut [u8]) -> usize {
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

    /// Reads, and writes what the stream needs written, until `done`.
    pub fn drive(&mut self, deadline: Instant, done: impl Fn(&Self) -> bool) -> io::Result<()> {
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
        self.stream.wait(event, deadline.checked_duration_since(clock::now()).ok_or(ErrorKind::TimedOut)?)
    }
}
