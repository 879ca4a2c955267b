//! For the privacy test only: writes down all that this process sees, and can plant a leak in it.
//! The operators' binary is built without this module.

use std::{
    fs::File,
    io::Write,
    net::TcpStream,
    sync::{Arc, OnceLock},
};

use gridlock_mpc::{Step, Tag};
use gridlock_protocol::{Digest, RunId, decode, encode};
use gridlock_sharing::{HeldSeeds, Label, ServerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::results;

static TAP: OnceLock<(Mutex<File>, Vec<Leak>)> = OnceLock::new();

/// Something that a server saw.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Sight {
    /// Bytes that came in, decrypted.
    Heard { source: Source, bytes: Vec<u8> },
    /// It took its select in a committee. The next three belong to the last select that it took.
    Seated,
    /// The outline of a message of the circuit. Its bytes have been heard.
    Message { from: ServerId, code: u8, bytes: usize },
    /// Another member's contribution to a key.
    Contribution { from: ServerId, secret: Vec<u8> },
    /// The circuit opened this.
    Opened(Vec<u64>),
    /// Its committee sealed this part of a checkpoint.
    Part {
        name: String,
        label: Label,
        #[serde(serialize_with = "as_on_disk")]
        seeds: Box<HeldSeeds>,
        blob: Vec<u8>,
    },
    /// Its committee sealed a result: all statements, and the audit, each with its seeds.
    Result {
        run: RunId,
        attempt: Digest,
        #[serde(serialize_with = "with_blob")]
        slices: (Vec<u8>, Box<HeldSeeds>),
        #[serde(serialize_with = "with_blob")]
        audit: (Vec<u8>, Box<HeldSeeds>),
    },
}

/// Where bytes came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// One request of a firm or an operator.
    Client,
    /// One message, query or answer of another server. The log and the repair of books go this way.
    Peer,
    /// The next piece from one connection of the run port: a committee's, or one that copies a file.
    RunPort(usize),
}

/// A bug that a test can plant, to show that it would be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leak {
    /// The repair of a book hands over all the seeds that this server has.
    BookSeeds,
    /// So does the repair of a checkpoint.
    RunSeeds,
    /// Every attempt deals the same seeds for its checkpoints.
    StaleSeeds,
}

/// From now on, all sights of this process go to `file`.
///
/// # Panics
/// If it is called twice.
pub fn install(file: File, leaks: Vec<Leak>) {
    TAP.set((Mutex::new(file), leaks)).expect("a process has one tap");
    gridlock_mpc::testing::watch_openings(|words| see(|| Sight::Opened(words.into())));
}

/// The sights in such a file. A kill may have cut the last one short.
pub fn read(mut file: &[u8]) -> impl Iterator<Item = Sight> {
    std::iter::from_fn(move || {
        let (length, rest) = file.split_first_chunk()?;
        let sight;
        (sight, file) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(decode(sight).expect("the tap wrote it"))
    })
}

/// Whether this process has a tap.
pub fn is_installed() -> bool {
    TAP.get().is_some()
}

/// Whether this leak was planted.
pub fn has(leak: Leak) -> bool {
    TAP.get().is_some_and(|(_, leaks)| leaks.contains(&leak))
}

/// Notes bytes that came in.
pub fn heard(source: Source, bytes: &[u8]) {
    see(|| Sight::Heard { source, bytes: bytes.into() });
}

/// Nothing is buffered, since the process may be killed at any moment.
pub(crate) fn see(sight: impl FnOnce() -> Sight) {
    if let Some((file, _)) = TAP.get() {
        let bytes = encode(&sight());
        let record = [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat();
        file.lock().write_all(&record).expect("a view with gaps would be worthless");
    }
}

pub(crate) fn heard_on(socket: &Arc<TcpStream>, bytes: &[u8]) {
    heard(Source::RunPort(Arc::as_ptr(socket).addr()), bytes);
}

pub(crate) fn received(from: ServerId, tag: Tag, message: &[u8]) {
    see(|| Sight::Message { from, code: tag.code(), bytes: message.len() });
    if tag.step == Step::KeyContribution {
        see(|| Sight::Contribution { from, secret: message.into() });
    }
}

pub(crate) fn sealed_part(id: &impl std::fmt::Debug, label: Label, seeds: &HeldSeeds, blob: &[u8]) {
    see(|| Sight::Part { name: format!("{id:?}"), label, seeds: seeds.clone().into(), blob: blob.into() });
}

pub(crate) fn sealed_result(run: RunId, attempt: Digest, sealed: &results::Sealed) {
    see(|| Sight::Result {
        run,
        attempt,
        slices: (sealed.slices.clone(), sealed.release_seeds.seeds.clone().into()),
        audit: (sealed.audit.clone(), sealed.audit_seeds.seeds.clone().into()),
    });
}

fn as_on_disk<S: serde::Serializer>(seeds: &HeldSeeds, to: S) -> Result<S::Ok, S::Error> {
    seeds.for_disk().serialize(to)
}

fn with_blob<S: serde::Serializer>(it: &(Vec<u8>, Box<HeldSeeds>), to: S) -> Result<S::Ok, S::Error> {
    (&it.0, it.1.for_disk()).serialize(to)
}
