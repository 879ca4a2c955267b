//! Frames: a kind byte, a call number and a length (little-endian, 32 bits each), then the payload.

use std::{io, time::Duration};

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter},
    sync::mpsc,
};

use crate::{runtime::timeout, throttle::Throttle};

/// A charge above this may not touch the last quarter of the budget or of a share, so that a few huge books
/// cannot crowd out the many small ones.
pub const SMALL: usize = 256 << 10;
/// Payloads move in pieces of this size, so that memory is spent only on bytes that have arrived.
const PIECE_BYTES: usize = 64 << 10;
/// A peer that takes longer over one piece is cut off.
const PIECE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A request, or its answer.
    Payload = 0,
    /// The listener had no room for the request or for its answer.
    Busy = 1,
    /// The request is over the limit, which follows in 4 bytes.
    TooLarge = 2,
    /// A request that wants no answer. Only servers may send one.
    OneWay = 3,
}

#[derive(Clone, Copy)]
pub struct Head {
    pub kind: Kind,
    pub call: u32,
    pub bytes: usize,
}

/// A frame to be written, with something to be held until it has been.
pub struct Frame<Held> {
    pub kind: Kind,
    pub call: u32,
    pub payload: Vec<u8>,
    pub _held: Held,
}

/// What is told how the writing of its frame gets on.
pub trait Written {
    fn note_written(&self, _bytes: usize) {}
}

impl Written for () {}

async fn in_time<T>(io: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(PIECE_TIMEOUT, io).await.map_err(|_| io::ErrorKind::TimedOut)?
}

/// Reads the rest of a head whose first byte has come.
pub async fn read_head(first: u8, from: &mut (impl AsyncRead + Unpin)) -> io::Result<Head> {
    let kinds = [Kind::Payload, Kind::Busy, Kind::TooLarge, Kind::OneWay];
    let kind = *kinds.get(usize::from(first)).ok_or(io::ErrorKind::InvalidData)?;
    let call = in_time(from.read_u32_le()).await?;
    Ok(Head { kind, call, bytes: in_time(from.read_u32_le()).await? as usize })
}

/// Reads a payload, asking for room before each piece. Once that is denied it skips the rest, and
/// returns `None`. All beyond the first [`SMALL`] bytes passes the `throttle`.
pub async fn read_payload(
    from: &mut (impl AsyncRead + Unpin),
    bytes: usize,
    throttle: &Throttle,
    mut make_room: impl FnMut(usize) -> bool,
) -> io::Result<Option<Vec<u8>>> {
    let mut payload = Some(Vec::new());
    for start in (0..bytes).step_by(PIECE_BYTES) {
        let piece_bytes = PIECE_BYTES.min(bytes - start);
        if start >= SMALL {
            throttle.take(piece_bytes).await;
        }
        payload = payload.filter(|_| make_room(piece_bytes));
        let mut skipped = Vec::new();
        let into = payload.as_mut().unwrap_or(&mut skipped);
        let filled = into.len();
        into.resize(filled + piece_bytes, 0);
        in_time(from.read_exact(&mut into[filled..])).await?;
    }
    Ok(payload)
}

/// Writes frames until the queue closes. Frames that are queued together share TLS records.
/// The `throttle` is as in [`read_payload`].
pub async fn write_all<Held: Written>(
    to: impl AsyncWrite + Unpin,
    throttle: &Throttle,
    mut queue: mpsc::Receiver<Frame<Held>>,
) -> io::Result<()> {
    let mut to = BufWriter::with_capacity(16 << 10, to);
    while let Some(frame) = queue.recv().await {
        let bytes = u32::try_from(frame.payload.len()).map_err(io::Error::other)?;
        let head = [&[frame.kind as u8][..], &frame.call.to_le_bytes(), &bytes.to_le_bytes()].concat();
        in_time(to.write_all(&head)).await?;
        for (start, piece) in (0..).step_by(PIECE_BYTES).zip(frame.payload.chunks(PIECE_BYTES)) {
            if start >= SMALL {
                throttle.take(piece.len()).await;
            }
            in_time(to.write_all(piece)).await?;
            frame._held.note_written(piece.len());
        }
        if queue.is_empty() {
            in_time(to.flush()).await?;
        }
    }
    in_time(to.shutdown()).await
}
