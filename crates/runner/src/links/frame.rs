//! What travels on a multiplexed connection.

/// The start of every frame. Only a message has more to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Header {
    /// `length` bytes follow.
    Message {
        channel: u16,
        topic: u32,
        length: u64,
    },
    /// The channel's owner has taken this much in all, counted by [`charge`].
    Credit {
        channel: u16,
        taken: u64,
    },
    /// Asks for a [`Self::Pong`].
    Ping,
    Pong,
}

/// What a message counts against its channel's window. The addition stands for the bookkeeping, so that a
/// flood of tiny messages holds no more memory than one of long ones.
pub(super) fn charge(length: usize) -> u64 {
    length as u64 + 128
}

impl Header {
    pub const BYTES: usize = 16;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let (kind, channel, topic, number) = match self {
            Self::Message { channel, topic, length } => (0, channel, topic, length),
            Self::Credit { channel, taken } => (1, channel, 0, taken),
            Self::Ping => (2, 0, 0, 0),
            Self::Pong => (3, 0, 0, 0),
        };
        (kind | u128::from(channel) << 16 | u128::from(topic) << 32 | u128::from(number) << 64).to_le_bytes()
    }

    pub fn decode(bytes: [u8; Self::BYTES]) -> Option<Self> {
        let all = u128::from_le_bytes(bytes);
        let (channel, topic, number) = ((all >> 16) as u16, (all >> 32) as u32, (all >> 64) as u64);
        let header = match all as u16 {
            0 => Self::Message { channel, topic, length: number },
            1 => Self::Credit { channel, taken: number },
            2 => Self::Ping,
            _ => Self::Pong,
        };
        (header.encode() == bytes).then_some(header)
    }
}
