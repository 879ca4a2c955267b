//! What servers say to each other on the run port, outside an attempt's links.

use std::{
    io::{self, ErrorKind},
    time::Instant,
};

use gridlock_custody::SeedsRef;
use gridlock_platform::network::{Connection, Stream};
use gridlock_protocol::Digest;
use gridlock_rules::run::BlobRef;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::shards::capacity::Capacity;

/// The longest request or answer, other than a blob.
pub(super) const MAX_MESSAGE_BYTES: usize = 16 << 10;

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
    /// Offer me your copy of my roots, and yours. A release that keeps no copies hangs up.
    Roots,
    /// Call my worker at this address, and tell me how that went.
    Reach(String),
    /// This is what my machines can hold. Tell me the same. A release that does not know this hangs up.
    Capacity(Capacity),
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

/// Short messages on a connection, each after its length.
pub trait Messages {
    /// Sends one.
    fn send<T: Serialize>(&mut self, message: &T, deadline: Instant) -> io::Result<()>;

    /// Waits for one.
    fn recv<T: DeserializeOwned>(&mut self, deadline: Instant) -> io::Result<T>;

    /// Takes one from the inbox, if all of it is there.
    fn take_message<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>>;
}

impl<S: Stream + ?Sized> Messages for Connection<S> {
    fn send<T: Serialize>(&mut self, message: &T, deadline: Instant) -> io::Result<()> {
        let bytes = gridlock_protocol::encode(message);
        self.send_bytes(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat(), deadline)
    }

    fn recv<T: DeserializeOwned>(&mut self, deadline: Instant) -> io::Result<T> {
        let mut length = [0; 4];
        self.recv_bytes(&mut length, deadline)?;
        let mut bytes = vec![0; message_bytes(length)?];
        self.recv_bytes(&mut bytes, deadline)?;
        decode(&bytes)
    }

    fn take_message<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((&length, rest)) = self.peek().split_first_chunk() else { return Ok(None) };
        let Some(bytes) = rest.get(..message_bytes(length)?) else { return Ok(None) };
        let (message, taken) = (decode(bytes)?, length.len() + bytes.len());
        self.skip(taken);
        Ok(Some(message))
    }
}

fn message_bytes(length: [u8; 4]) -> io::Result<usize> {
    let length = Some(u32::from_le_bytes(length) as usize).filter(|&length| length <= MAX_MESSAGE_BYTES);
    length.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the message is too long"))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    gridlock_protocol::decode(bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}
