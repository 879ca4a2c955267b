//! What a committee needs from the network.

use std::fmt;

use gridlock_circuit::Urgency;
use gridlock_sharing::ServerId;

/// No message is longer than this, and none is empty.
pub const MAX_MESSAGE_BYTES: usize = 128 << 10;

/// On one channel, an honest member is never this far ahead of what another has received from it.
pub const MAX_UNREAD_BYTES: usize = 16 << 20;

/// One member's connections to the other four, for one attempt. They must be private,
/// authenticated and bound to that attempt.
pub trait Transport: Send + Sync {
    /// Hands over a channel. Each index below [`Tuning::channels`](crate::Tuning::channels) is
    /// asked for once.
    fn channel(&self, index: usize) -> Box<dyn Channel>;

    /// Makes every call on every channel fail, also those that are waiting. What was sent before
    /// should still arrive. It may be called more than once.
    fn close(&self);
}

/// An ordered stream of messages to and from each other member. One thread drives it, and it must
/// not wait for any other channel.
pub trait Channel: Send {
    /// Sends a message. Members send to each other before either receives, so this must not wait
    /// for the peer to call [`Channel::recv`], within [`MAX_UNREAD_BYTES`].
    fn send(&mut self, to: ServerId, tag: Tag, message: &[u8]) -> Result<(), LinkError>;

    /// Waits for the next message from `from`, which must have this tag and fill `message` exactly.
    fn recv(&mut self, from: ServerId, tag: Tag, message: &mut [u8]) -> Result<(), LinkError>;

    /// Says how urgent the messages are that it sends from now on. They may pass less urgent ones of other
    /// channels. At first it is [`Urgency::HIGHEST`].
    fn set_urgency(&mut self, _urgency: Urgency) {}
}

/// Why a message could not be sent or received.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// The peer took too long.
    #[error("it fell silent")]
    Silent,
    /// The peer hung up, or the connection broke.
    #[error("the connection ended: {0}")]
    Disconnected(String),
    /// The next message had another tag.
    #[error("its message belongs to another topic")]
    WrongTopic,
    /// The next message had another length.
    #[error("its message has the wrong length")]
    WrongLength,
    /// The peer went beyond [`MAX_UNREAD_BYTES`].
    #[error("it sent more than the protocol allows")]
    Flood,
    /// [`Transport::close`] was called on this side.
    #[error("the attempt was called off")]
    Closed,
}

/// The parts of the protocol. Every message belongs to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Topic {
    /// Set-up: contributions to the keys that sender and receiver share.
    KeyContribution,
    /// Set-up: a hash of those keys.
    KeyConfirmation,
    /// A layer of AND gates.
    And,
    /// The number of the layer that a trio has begun, for a non-receiver.
    AndProgress,
    /// AND check: hashes of what the trios of a batch were told.
    BatchTranscript,
    /// AND check: the coin that weighs the words of a batch.
    BatchWeights,
    /// AND check: the products of all rows with each other.
    BatchGram,
    /// AND check: the coin that blends the rows.
    BatchBlend,
    /// AND check: the cross term of two claims.
    MergeCrossTerm,
    /// AND check: the coin that merges them.
    MergeCoin,
    /// AND check: the products of the parts of a claim.
    ShrinkGram,
    /// AND check: the coin that blends the parts.
    ShrinkCoin,
    /// AND check: hashes of everything announced during the check.
    ClaimTranscript,
    /// AND check: shares of the last claim of every lane.
    ClaimOpening,
    /// Opening a narrow column: its shares.
    OpenShares,
    /// Opening a wide column: parts of its XOR sharing, and their sum.
    OpenWide,
    /// Opening a wide column: hashes of what was announced.
    OpenTranscript,
    /// Opening a wide column: the coin that weighs its words.
    OpenWeights,
    /// Opening a wide column: shares of the weighted error.
    OpenError,
    /// A coin for the circuit.
    Coin,
    /// Exchange: an XOR share that changes hands between two hops.
    ExchangeHop,
    /// Exchange: the last trio's return to Shamir shares.
    ExchangeReturn,
    /// Exchange: word that more may be sent. Its contents mean nothing.
    ExchangeProgress,
    /// Exchange check: hashes of what the kings answered.
    ExchangeTranscript,
    /// Exchange check: the coin that weighs the claims.
    ExchangeWeights,
    /// Exchange check: the weighted sum of the claims.
    ExchangeClaim,
    /// Exchange check: hashes of what was announced for that sum.
    ExchangeClaimTranscript,
    /// Exchange check: shares of that sum.
    ExchangeVerdict,
}

/// What a message is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag {
    /// Its topic.
    pub topic: Topic,
    /// Whether it is a king's answer, in a topic that goes through a king.
    pub from_king: bool,
}

impl Tag {
    /// A byte that no other tag has, for the wire.
    pub fn code(self) -> u8 {
        self.topic as u8 * 2 + u8::from(self.from_king)
    }
}

impl From<Topic> for Tag {
    fn from(topic: Topic) -> Self {
        Self { topic, from_king: false }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}{}", self.topic, if self.from_king { " (the king's answer)" } else { "" })
    }
}
