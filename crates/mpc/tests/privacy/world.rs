//! Runs in which the test decides every key, and keeps all that each server sees.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use gridlock_circuit::{Abort, Backend, Column, Fabric};
use gridlock_mpc::{Channel, Committee, LinkError, Member, PLANES, Tag, Transport};
use gridlock_mpc_harness::{Harness, KeyUse};
use gridlock_sharing::{Label, Seed, Seeds, ServerId, planes_of};

/// A kind of key. Giving the coalition all keys of one kind is the same as dropping what they hide.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// The seeds of sealed values.
    Seeds,
    /// The pairs' keys: the zero sharing of a sum, and the pads between hops.
    ZeroSharing,
    /// The trios' pads: the mask of every reshare.
    Mask,
    /// The trios' permutations.
    Hop,
    /// The quartets' keys, which blind an opened polynomial.
    Blinding,
}

/// Decides the keys of one run. Those that the coalition knows are the same in every run.
#[derive(Clone, Default)]
pub struct Keyring {
    pub coalition: Vec<ServerId>,
    /// A kind of key that the coalition is given whether or not it holds it.
    pub leak: Option<Kind>,
    /// Tells apart the keys that it does not know. With 0 they are those of the reference runs.
    pub draw: u64,
}

impl Keyring {
    fn key(&self, kind: Kind, object: &str, holders: &[ServerId]) -> Seed {
        let is_known =
            self.leak == Some(kind) || holders.iter().any(|holder| self.coalition.contains(holder));
        let draw = if is_known { 0 } else { self.draw };
        let holders: Vec<u8> = holders.iter().map(|holder| holder.get()).collect();
        let label = Label::new(object, &[&[kind as u8], &holders, &draw.to_le_bytes()]);
        Seed::from_bytes([0; 32]).derive(&label)
    }

    pub fn attempt_key(&self, attempt: usize, key_use: KeyUse, holders: &[ServerId]) -> Seed {
        let kind = match (key_use, holders.len()) {
            (KeyUse::Hops, _) => Kind::Hop,
            (KeyUse::Masks, 2) => Kind::ZeroSharing,
            (KeyUse::Masks, 3) => Kind::Mask,
            (KeyUse::Masks, _) => Kind::Blinding,
        };
        self.key(kind, &format!("attempt {attempt}"), holders)
    }

    pub fn seeds(&self, object: &str) -> Seeds {
        Seeds::collect(|pair| Some(self.key(Kind::Seeds, object, &pair.holders().collect::<Vec<_>>())))
            .unwrap()
    }
}

/// The messages that one member received in one move, after its own if it sent one in that move.
pub struct Move {
    pub tag: Tag,
    /// Each with its sender.
    pub payloads: Vec<(ServerId, Vec<u8>)>,
}

/// A sealed value.
#[derive(Clone)]
pub struct Sealed {
    name: String,
    bits: usize,
    pub blob: Vec<u8>,
}

/// One run: what its committees said, and what it left on all seven disks.
pub struct World {
    keyring: Keyring,
    /// Each shard of an attempt counts as one.
    attempts: usize,
    /// Of each member.
    pub shards: usize,
    /// By member, attempt and channel.
    pub moves: BTreeMap<(ServerId, usize, usize), Vec<Move>>,
    pub blobs: Vec<Vec<u8>>,
}

/// One member's part in an attempt.
pub struct PartyIndex<'a> {
    pub member: &'a mut Member,
    me: ServerId,
    keyring: &'a Keyring,
    blobs: Vec<Vec<u8>>,
}

impl World {
    pub fn new(keyring: Keyring) -> Self {
        Self { keyring, attempts: 0, shards: 1, moves: BTreeMap::new(), blobs: Vec::new() }
    }

    /// Seals plain bits, as a firm does.
    pub fn deposit(&mut self, name: &str, plain: &Column) -> Sealed {
        let mut blob = plain.to_bytes();
        self.keyring.seeds(name).seal(&label(), &mut blob);
        self.blobs.push(blob.clone());
        Sealed { name: name.to_owned(), bits: plain.len(), blob }
    }

    /// Reads a sealed value with all its seeds.
    pub fn read(&self, sealed: &Sealed) -> Vec<u8> {
        let mut plain = sealed.blob.clone();
        self.keyring.seeds(&sealed.name).unseal(&label(), &mut plain);
        plain
    }

    /// Runs `script` on one committee, and returns the first member's result.
    pub fn attempt<T: Send>(
        &mut self,
        harness: &Harness,
        script: impl Fn(&mut PartyIndex) -> Result<T, Abort> + Sync,
    ) -> T {
        let (keyring, first, logs) = (&self.keyring, self.attempts + 1, Logs::default());
        self.attempts += self.shards;
        let outcomes: [_; Committee::SIZE] = harness.run_shards_with(
            self.shards,
            |me, inner, fabric: Fabric| {
                let attempt = first + fabric.shard();
                let key = |key_use, holders: &[ServerId]| keyring.attempt_key(attempt, key_use, holders);
                let transport = Arc::new(Watched { inner, me, attempt, logs: logs.clone() });
                Member::shard_with_keys(me, harness.committee, harness.tuning, transport, fabric, key)
            },
            |me, member| {
                let mut party_index = PartyIndex { member, me, keyring, blobs: Vec::new() };
                Ok((script(&mut party_index)?, party_index.blobs))
            },
        );
        for (&place, log) in logs.lock().unwrap().iter() {
            self.moves.insert(place, std::mem::take(&mut log.lock().unwrap()));
        }
        let [(result, blobs), ..] =
            outcomes.map(|shards| Vec::from_iter(shards.into_iter().map(Result::unwrap)).remove(0));
        self.blobs.extend(blobs);
        result
    }
}

impl PartyIndex<'_> {
    /// Only the first shard gets it.
    pub fn unseal(&self, sealed: &Sealed) -> Column {
        let mut share = Column::zeros(PLANES, sealed.bits);
        let planes = planes_of(share.words_mut(), 0..sealed.blob.len());
        self.keyring.seeds(&sealed.name).held_by(self.me).add_share(&label(), &sealed.blob, planes);
        share.clear_tail();
        if self.member.fabric().shard() == 0 { share } else { Column::zeros(PLANES, 0) }
    }

    pub fn seal(&mut self, name: &str, secret: &Column) -> Result<Sealed, Abort> {
        let (bits, mut mask) = (secret.len(), Column::zeros(PLANES, secret.len()));
        let planes = planes_of(mask.words_mut(), 0..bits.div_ceil(8));
        self.keyring.seeds(name).held_by(self.me).add_mask(&label(), 0, planes);
        let blob = self.member.seal(secret, mask)?;
        self.blobs.push(blob.clone());
        Ok(Sealed { name: name.to_owned(), bits, blob })
    }
}

pub fn label() -> Label {
    Label::new("a sealed value", &[])
}

type Log = Arc<Mutex<Vec<Move>>>;
type Logs = Arc<Mutex<BTreeMap<(ServerId, usize, usize), Log>>>;

struct Watched {
    inner: Arc<dyn Transport>,
    me: ServerId,
    attempt: usize,
    logs: Logs,
}

impl Transport for Watched {
    fn channel(&self, index: usize) -> Box<dyn Channel> {
        let log = self.logs.lock().unwrap().entry((self.me, self.attempt, index)).or_default().clone();
        Box::new(WatchedChannel { inner: self.inner.channel(index), me: self.me, log, sent: None })
    }

    fn close(&self) {
        self.inner.close();
    }
}

struct WatchedChannel {
    inner: Box<dyn Channel>,
    me: ServerId,
    log: Log,
    /// The last message sent, if none has been received since.
    sent: Option<(Tag, Vec<u8>)>,
}

impl Channel for WatchedChannel {
    fn send(&mut self, to: ServerId, tag: Tag, message: &[u8]) -> Result<(), LinkError> {
        self.sent = Some((tag, message.to_vec()));
        self.inner.send(to, tag, message)
    }

    fn recv(&mut self, from: ServerId, tag: Tag, message: &mut [u8]) -> Result<(), LinkError> {
        self.inner.recv(from, tag, message)?;
        let (mut log, sent) = (self.log.lock().unwrap(), self.sent.take());
        let fits = |other: Tag, payload: &[u8]| (other, payload.len()) == (tag, message.len());
        let goes_on = |last: &Move| {
            last.payloads.iter().all(|(sender, payload)| *sender != from && fits(last.tag, payload))
        };
        if sent.is_some() || !log.last().is_some_and(goes_on) {
            let own =
                sent.filter(|(tag, payload)| fits(*tag, payload)).map(|(_, payload)| (self.me, payload));
            log.push(Move { tag, payloads: Vec::from_iter(own) });
        }
        log.last_mut().unwrap().payloads.push((from, message.to_vec()));
        Ok(())
    }
}
