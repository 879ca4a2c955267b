//! What two machines of one operator send each other in an attempt, on one connection each way.
//!
//! Messages leave in pieces, the shortest first, so that no hop waits behind a checkpoint.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind, IoSlice},
    time::Duration,
};

use gridlock_platform::clock;
use gridlock_platform::network::{Connection, Event, READ_BYTES};
use gridlock_platform::sync::{Condvar, Mutex};
use gridlock_protocol::encode;
use gridlock_rules::run::Complaint;
use serde::{Deserialize, Serialize};

use crate::{links::Messages, measure::silences::Silences};

/// How often the machines of an attempt tell each other how they are.
pub(super) const BEAT: Duration = Duration::from_millis(50);

const PIECE_WORDS: usize = READ_BYTES / 8;
/// A message gets room for at most so many times what has come of it, whatever length it claims.
const ROOM_AHEAD: usize = 128;

/// The machine at this end of a line.
pub(super) trait End {
    /// Whether its part in the attempt is over.
    fn is_over(&self) -> bool;
    /// After so long a silence, the other end is given up.
    fn timeout(&self) -> Duration;
    /// Notes that a message of so many words has left.
    fn count_as_sent(&self, words: usize);
}

/// Why an operator's shards have stopped.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Trouble {
    pub complaint: Complaint,
    /// The operator's own machine that has failed, if one has.
    pub culprit: Option<usize>,
}

/// The messages with one address arrive in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Address {
    pub from: usize,
    pub to: usize,
    pub channel: u64,
}

/// Says that the sender is still there.
#[derive(Serialize, Deserialize)]
pub(super) struct Beat {
    /// By its shards to other operators, since the last one.
    pub bytes_sent: u64,
    /// Whether one of its shards waits for another operator.
    pub is_waiting: bool,
    pub trouble: Option<Trouble>,
}

#[derive(Serialize, Deserialize)]
enum Frame {
    /// So many `words` of a message follow, of which so many are `left`, these included.
    Piece {
        address: Address,
        words: usize,
        left: usize,
    },
    Beat(Beat),
}

struct Unsent {
    address: Address,
    words: Vec<u64>,
    sent: usize,
}

/// The sending end.
#[derive(Default)]
pub(super) struct Outbox {
    posted: Mutex<Vec<Unsent>>,
    changed: Condvar,
}

impl Outbox {
    pub fn post(&self, address: Address, words: Vec<u64>) {
        self.posted.lock().push(Unsent { address, words, sent: 0 });
        self.changed.notify_one();
    }

    /// Sends what is posted, and beats, until the site's part is over.
    pub fn send_all(&self, mut wire: Connection, site: &dyn End, beat: impl Fn() -> Beat) -> io::Result<()> {
        wire.stream.keep_send_queue_short();
        let mut unsent = Vec::new();
        let mut beat_at = clock::now();
        while !site.is_over() {
            if !wire.stream.flush()? {
                wire.stream.wait(Event::Writable, BEAT)?;
                continue;
            }
            let mut posted = self.posted.lock();
            if posted.is_empty() && unsent.is_empty() {
                self.changed.wait_until(&mut posted, beat_at);
            }
            unsent.append(&mut posted);
            drop(posted);
            if clock::now() >= beat_at {
                beat_at = clock::now() + BEAT;
                queue(&mut wire, &Frame::Beat(beat()), &[])?;
            }
            let mut room = PIECE_WORDS;
            while let Some(place) = next(&unsent).filter(|_| room > 0) {
                let Unsent { address, ref words, ref mut sent } = unsent[place];
                let left = words.len() - *sent;
                let piece = &words[*sent..][..left.min(room)];
                queue(&mut wire, &Frame::Piece { address, words: piece.len(), left }, piece)?;
                *sent += piece.len();
                room -= piece.len();
                if piece.len() == left {
                    site.count_as_sent(unsent.remove(place).words.len());
                }
            }
        }
        Ok(())
    }
}

/// The message with the least left to send, of those that no other must precede.
fn next(unsent: &[Unsent]) -> Option<usize> {
    let is_first =
        |&place: &usize| unsent[..place].iter().all(|earlier| earlier.address != unsent[place].address);
    (0..unsent.len()).filter(is_first).min_by_key(|&place| unsent[place].words.len() - unsent[place].sent)
}

fn queue(wire: &mut Connection, frame: &Frame, words: &[u64]) -> io::Result<()> {
    let frame = encode(frame);
    wire.stream.queue(
        &[&(frame.len() as u32).to_le_bytes()[..], &frame, bytemuck::cast_slice(words)].map(IoSlice::new),
    )
}

/// What the receiving end gets.
pub(super) enum Arrival {
    Message(Address, Vec<u64>),
    Beat(Beat),
}

/// The receiving end.
pub(super) struct Receiver<'a> {
    wire: Connection,
    site: &'a dyn End,
    scratch: Vec<u8>,
    /// What has come of each, and how many words have not.
    begun: BTreeMap<Address, (Vec<u64>, usize)>,
    /// If the other end is a worker. A server that keeps pausing is for the other members to judge.
    silences: Option<Silences>,
}

impl<'a> Receiver<'a> {
    pub fn new(wire: Connection, site: &'a dyn End, is_from_a_worker: bool) -> Self {
        Self {
            wire,
            site,
            scratch: vec![0; READ_BYTES],
            begun: BTreeMap::new(),
            silences: is_from_a_worker.then(Silences::default),
        }
    }

    pub fn next(&mut self) -> io::Result<Arrival> {
        loop {
            match self.wire.take_message()? {
                None => self.read_more()?,
                Some(Frame::Beat(beat)) => return Ok(Arrival::Beat(beat)),
                Some(Frame::Piece { address, words, left }) => {
                    let (mut message, due) = self.begun.remove(&address).unwrap_or((Vec::new(), left));
                    if left != due || words > left.min(PIECE_WORDS) {
                        return Err(io::Error::new(ErrorKind::InvalidData, "a piece fits no message"));
                    }
                    let start = message.len();
                    if message.capacity() < start + words {
                        message.reserve_exact(left.min(ROOM_AHEAD * (start + words)));
                    }
                    message.resize(start + words, 0);
                    self.read(bytemuck::cast_slice_mut(&mut message[start..]))?;
                    if words == left {
                        return Ok(Arrival::Message(address, message));
                    }
                    self.begun.insert(address, (message, left - words));
                }
            }
        }
    }

    fn read(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        let mut filled = self.wire.take(bytes);
        while filled < bytes.len() {
            self.read_more()?;
            filled += self.wire.take(&mut bytes[filled..]);
        }
        Ok(())
    }

    fn read_more(&mut self) -> io::Result<()> {
        let mut silence = Duration::ZERO;
        let limit = self.site.timeout();
        while !self.site.is_over()
            && silence < limit
            && !self.silences.iter().any(|it| it.exceed(limit, silence))
        {
            if self.wire.fill(&mut self.scratch)? {
                self.silences.iter_mut().for_each(|it| it.note(silence));
                return Ok(());
            }
            let began = clock::now();
            self.wire.stream.wait(Event::Readable, BEAT)?;
            // A longer wait means that this machine was paused itself.
            let waited = clock::since(began).min(2 * BEAT);
            silence += waited;
            self.silences.iter_mut().for_each(|it| it.let_time_pass(waited));
        }
        Err(ErrorKind::TimedOut.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_message_passes_a_long_one_unless_they_have_one_address() {
        let message = |channel, words| Unsent {
            address: Address { from: 0, to: 1, channel },
            words: vec![0; words],
            sent: 0,
        };
        assert_eq!(next(&[message(1, 100), message(1, 1), message(2, 10)]), Some(2));
        assert_eq!(next(&[message(1, 100), message(1, 1)]), Some(0));
    }
}
