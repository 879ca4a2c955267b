//! Writes down all that this process sees, for the privacy test, and can plant a leak in it.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use gridlock_circuit::{Abort, Backend, Column, Lane, PermutationQueue, RouteId, Ways};
use gridlock_mpc::{Member, Tag, Topic};
use gridlock_protocol::{Digest, RunId, decode, encode};
use gridlock_rules::run::{RunEntry, Vote};
use gridlock_runner::{CheckpointManifest, Host, ResultManifest, RunStore, SealedPart, Session};
use gridlock_sharing::{HeldSeeds, Label, ServerId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

static TAP: OnceLock<(Mutex<File>, Vec<Leak>)> = OnceLock::new();

/// Something that a server saw.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Observation {
    /// Bytes that came in, decrypted.
    Heard { source: Source, bytes: Vec<u8> },
    /// It joined a committee. The next three belong to the last one that it joined.
    Joined,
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
}

/// From now on, all observations of this process go to `file`.
///
/// # Panics
/// If it is called twice.
pub fn install(file: File, leaks: Vec<Leak>) {
    TAP.set((Mutex::new(file), leaks)).expect("a process has one tap");
}

/// The observations in such a file. A kill may have cut the last one short.
pub fn read(mut file: &[u8]) -> impl Iterator<Item = Observation> {
    std::iter::from_fn(move || {
        let (length, rest) = file.split_first_chunk()?;
        let observation;
        (observation, file) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(decode(observation).expect("the tap wrote it"))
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
    see(|| Observation::Heard { source, bytes: bytes.into() });
}

/// Nothing is buffered, since the process may be killed at any moment.
pub(crate) fn see(observation: impl FnOnce() -> Observation) {
    if let Some((file, _)) = TAP.get() {
        let bytes = encode(&observation());
        let record = [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat();
        file.lock().write_all(&record).expect("a view with gaps would be worthless");
    }
}

pub(crate) fn received(from: ServerId, tag: Tag, message: &[u8]) {
    see(|| Observation::Message { from, code: tag.code(), bytes: message.len() });
    if tag.topic == Topic::KeyContribution {
        see(|| Observation::Contribution { from, secret: message.into() });
    }
}

/// Notes what a vote attests to. Its files are on the disk, and stay there for as long as it can count.
pub(crate) fn sealed(store: &RunStore, host: &dyn Host, entry: &RunEntry) {
    static LAST: Mutex<Vec<u8>> = Mutex::new(Vec::new());
    let is_sealing = matches!(entry.vote, Vote::Checkpoint { .. } | Vote::Finish(_));
    // A vote is repeated until the log shows it.
    if is_sealing && std::mem::replace(&mut *LAST.lock(), encode(entry)) != encode(entry) {
        read_sealed(store, host, entry).expect("a view with gaps would be worthless");
    }
}

fn read_sealed(store: &RunStore, host: &dyn Host, entry: &RunEntry) -> io::Result<()> {
    match &entry.vote {
        Vote::Checkpoint { checkpoint, .. } => {
            let parts = |manifest| store.read_value(manifest).map(|it: CheckpointManifest| it.parts);
            let before = host.state().and_then(|state| Some(state.active()?.checkpoint.as_ref()?.manifest));
            let before = before.map_or(Ok(Vec::new()), parts)?;
            let is_new =
                |part: &SealedPart| before.iter().all(|old| old.id != part.id || old.blob != part.blob);
            for part in parts(checkpoint.manifest)?.into_iter().filter(is_new) {
                let (seeds, blob) = (store.seeds.read(&part.keys)?.into(), store.read_blob(part.blob)?);
                see(|| Observation::Part {
                    name: format!("{:?}", part.id),
                    label: part.label(),
                    seeds,
                    blob,
                });
            }
        }
        Vote::Finish(outcome) => {
            let (manifest, publication): (ResultManifest, _) =
                (store.read_value(outcome.manifest)?, &outcome.publication);
            let release_seeds = store.seeds.read(&ResultManifest::release_seeds(publication))?;
            let audit_seeds = store.seeds.read(&manifest.audit_seeds(publication.run))?;
            let slices = (store.read_blob(manifest.slices)?, release_seeds.into());
            let audit = (manifest.audit.blob, audit_seeds.into());
            see(|| Observation::Result {
                run: publication.run,
                attempt: Digest(publication.attempt),
                slices,
                audit,
            });
        }
        _ => {}
    }
    Ok(())
}

/// A connection of the run port that notes all that it decrypts.
pub(crate) struct TappedSession {
    tls: rustls::Connection,
    number: usize,
}

impl TappedSession {
    pub fn new(tls: rustls::Connection) -> Self {
        static CONNECTIONS: AtomicUsize = AtomicUsize::new(0);
        Self { tls, number: CONNECTIONS.fetch_add(1, Ordering::Relaxed) }
    }
}

impl Session for TappedSession {
    fn tls(&self) -> &rustls::Connection {
        &self.tls
    }

    fn tls_mut(&mut self) -> &mut rustls::Connection {
        &mut self.tls
    }

    fn decrypt(&mut self, arrived: &[u8], inbox: &mut VecDeque<u8>) -> io::Result<()> {
        let before = inbox.len();
        let outcome = self.tls.decrypt(arrived, inbox);
        heard(Source::RunPort(self.number), &Vec::from_iter(inbox.range(before..).copied()));
        outcome
    }
}

/// A member of a committee that notes all that the circuit opens.
pub(crate) struct TappedMember<'a>(pub &'a mut Member);

impl Backend for TappedMember<'_> {
    fn fabric(&self) -> gridlock_circuit::Fabric {
        self.0.fabric()
    }

    fn planes(&self) -> usize {
        self.0.planes()
    }

    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        self.0.engines()
    }

    fn begin_layers(&mut self, layers: u64) {
        self.0.begin_layers(layers);
    }

    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
        self.0.shuffle(table)
    }

    fn route(&mut self, destination: Vec<Column>, ways: Ways) -> Result<RouteId, Abort> {
        let (route, opened) = self.0.open_route(destination, ways)?;
        see(|| Observation::Opened(opened));
        Ok(route)
    }

    fn random_route(&mut self, rows: usize) -> Result<RouteId, Abort> {
        self.0.random_route(rows)
    }

    fn aim(&mut self, route: RouteId, onward: &[u32]) -> Result<(), Abort> {
        self.0.aim(route, onward)
    }

    fn forget(&mut self, route: RouteId) {
        self.0.forget(route);
    }

    fn begin_check(&mut self) -> Result<(), Abort> {
        self.0.begin_check()
    }

    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        self.0.open(column).inspect(|words| see(|| Observation::Opened(words.clone())))
    }

    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        self.0.coin()
    }
}

fn as_on_disk<S: serde::Serializer>(seeds: &HeldSeeds, to: S) -> Result<S::Ok, S::Error> {
    seeds.for_disk().serialize(to)
}

fn with_blob<S: serde::Serializer>(it: &(Vec<u8>, Box<HeldSeeds>), to: S) -> Result<S::Ok, S::Error> {
    (&it.0, it.1.for_disk()).serialize(to)
}
