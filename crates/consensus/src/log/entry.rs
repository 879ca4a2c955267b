//! Entries, and the rule that applies each exactly once and in its author's order.
//!
//! Every start of a server begins a new *incarnation*, named by a fresh nonce. Entry 0 of an incarnation
//! readmits the server, and voids whatever its earlier incarnations still had under way.

use bytes::Bytes;
use gridlock_protocol::{Charter, Digest, SERVERS, SecretKey, ServerId, Signable, Signature};
use serde::{Deserialize, Serialize};

/// The most that one entry can say.
pub const MAX_PAYLOAD_BYTES: usize = 1536 << 10;
/// What any entry costs on top of its payload. It covers the envelope, the author's signature, and the
/// seven more that applying it may check.
pub const ENTRY_COST: usize = 16 << 10;
/// A readmission makes the state machine look at every firm.
const READMISSION_COST: usize = 256 << 10;

/// Names one incarnation of one server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// One more than the incarnation before, so that an old readmission cannot be replayed.
    pub number: u64,
    /// Drawn at the start, so that a readmission proves the log to have moved since.
    pub nonce: [u8; 16],
}

/// One server's signed contribution to the log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    /// Who signed.
    pub author: ServerId,
    /// In which incarnation.
    pub incarnation: Incarnation,
    /// Its place in that incarnation.
    pub index: u64,
    /// What it says, which the log does not read.
    pub payload: Bytes,
    signature: Signature,
}

/// With the epoch, a readmission shows that its author runs under the keys in force.
#[derive(Serialize)]
struct Authored(u32, ServerId, Incarnation, u64, Digest);

impl Signable for Authored {
    const NAMESPACE: &'static str = "gridlock v1 log entry";
}

impl Entry {
    /// Signs an entry.
    pub fn new(
        charter: &Charter,
        key: &SecretKey,
        author: ServerId,
        incarnation: Incarnation,
        index: u64,
        payload: Bytes,
    ) -> Self {
        let signature = key.sign(
            charter.log_id(),
            &Authored(charter.epoch(), author, incarnation, index, Digest::of_bytes(&payload)),
        );
        Self { author, incarnation, index, payload, signature }
    }

    /// Whether it is within the limit, and its author signed it.
    pub fn is_genuine(&self, charter: &Charter) -> bool {
        let authored = Authored(
            charter.epoch(),
            self.author,
            self.incarnation,
            self.index,
            Digest::of_bytes(&self.payload),
        );
        self.payload.len() <= MAX_PAYLOAD_BYTES
            && charter.operator(self.author).key.verify(charter.log_id(), &authored, &self.signature).is_ok()
    }

    /// Whether it begins an incarnation.
    pub fn is_readmission(&self) -> bool {
        self.index == 0
    }

    /// What it takes to carry, check and apply, in bytes of payload that take as much. That is more than
    /// its encoded length.
    pub fn cost(&self) -> usize {
        self.payload.len() + if self.is_readmission() { READMISSION_COST } else { ENTRY_COST }
    }
}

/// How far the log has come with one author.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Its current incarnation.
    pub incarnation: Incarnation,
    /// The index of its next entry.
    pub next: u64,
}

/// A [`Cursor`] for each server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursors([Cursor; SERVERS]);

impl Cursors {
    /// The cursor of `author`.
    pub fn of(&self, author: ServerId) -> Cursor {
        self.0[author.index()]
    }

    /// Moves past `entry` if it is its author's next. If not, the entry must be ignored.
    pub fn advance(&mut self, entry: &Entry) -> bool {
        let cursor = &mut self.0[entry.author.index()];
        let is_next = if entry.is_readmission() {
            entry.incarnation.number == cursor.incarnation.number + 1
        } else {
            entry.incarnation == cursor.incarnation && entry.index == cursor.next
        };
        if is_next {
            *cursor = Cursor { incarnation: entry.incarnation, next: entry.index + 1 };
        }
        is_next
    }
}
