//! What two machines of one operator send each other in an attempt, on one connection each way.

use std::{
    io::{self, ErrorKind, IoSlice},
    time::Duration,
};

use gridlock_platform::clock;
use gridlock_platform::network::{Connection, Event, READ_BYTES};
use gridlock_protocol::encode;
use serde::{Deserialize, Serialize};

use super::{
    BEAT,
    site::{Site, Trouble},
};
use crate::links::Messages;

#[derive(Serialize, Deserialize)]
pub(super) enum Frame {
    /// A message of the fabric, whose words follow.
    Message { from: usize, to: usize, channel: u64, words: usize },
    /// The sender is still there. Its shards have sent so many bytes to other operators since the last beat.
    Beat { bytes_sent: u64, trouble: Option<Trouble> },
}

/// Sends a frame and its words. The other end reads without waiting for any shard, so this waits only for the network.
pub(super) fn send(
    wire: &mut Connection,
    frame: &Frame,
    words: &[u64],
    is_wanted: impl Fn() -> bool,
) -> io::Result<()> {
    let frame = encode(frame);
    let head = [&(frame.len() as u32).to_le_bytes()[..], &frame].concat();
    let mut pieces = bytemuck::cast_slice(words).chunks(READ_BYTES).map(IoSlice::new);
    wire.stream.queue(&Vec::from_iter([IoSlice::new(&head)].into_iter().chain(pieces.next())))?;
    loop {
        while !wire.stream.flush()? {
            if !is_wanted() {
                return Err(ErrorKind::Interrupted.into());
            }
            wire.stream.wait(Event::Writable, BEAT)?;
        }
        let Some(piece) = pieces.next() else { return Ok(()) };
        wire.stream.queue(&[piece])?;
    }
}

/// The receiving end.
pub(super) struct Receiver<'a> {
    wire: Connection,
    site: &'a Site,
    scratch: Vec<u8>,
}

impl<'a> Receiver<'a> {
    pub fn new(wire: Connection, site: &'a Site) -> Self {
        Self { wire, site, scratch: vec![0; READ_BYTES] }
    }

    pub fn frame(&mut self) -> io::Result<Frame> {
        loop {
            match self.wire.take_message()? {
                Some(frame) => return Ok(frame),
                None => self.read_more()?,
            }
        }
    }

    pub fn words(&mut self, count: usize) -> io::Result<Vec<u64>> {
        let mut words = vec![0; count];
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut words);
        let mut filled = self.wire.take(bytes);
        while filled < bytes.len() {
            self.read_more()?;
            filled += self.wire.take(&mut bytes[filled..]);
        }
        Ok(words)
    }

    fn read_more(&mut self) -> io::Result<()> {
        let mut silence = Duration::ZERO;
        while !self.site.is_over() && silence < self.site.assignment.timeout {
            if self.wire.fill(&mut self.scratch)? {
                return Ok(());
            }
            let began = clock::now();
            self.wire.stream.wait(Event::Readable, BEAT)?;
            // A longer wait means that this machine was paused itself.
            silence += clock::since(began).min(2 * BEAT);
        }
        Err(ErrorKind::TimedOut.into())
    }
}
