//! Lies that need to know the log's formats.

use std::collections::BTreeMap;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::{Certificate, Finalize, Notarize, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::blake3::Digest as Payload;
use gridlock_consensus::log::{BlockId, Channel, Gossip, Manifest, Query, Report};
use gridlock_protocol::{Digest, SERVERS, ServerId, decode, encode};
use parking_lot::Mutex;

use gridlock_consensus::log::entry::{Entry, Incarnation};
use gridlock_consensus::log::simplex::{Finalization, Keys, Vote};
use gridlock_server::node::Core;

/// How far ahead of the truth a false certificate or snapshot claims to be.
const VIEWS_AHEAD: u64 = 1000;

/// The hash of the second block that an equivocator has made for each of its recent views.
#[derive(Default)]
pub struct Twins(Mutex<BTreeMap<u64, Digest>>);

impl Twins {
    /// Another valid block for the same view, or a well-signed vote that contradicts this one.
    pub fn of(&self, core: &Core, gossip: Gossip) -> Option<Gossip> {
        match gossip {
            Gossip::Block(bytes) => self.block(core, &bytes),
            Gossip::Consensus(_, Channel::Votes, vote) => self.vote(core, vote),
            _ => None,
        }
    }

    fn block(&self, core: &Core, bytes: &[u8]) -> Option<Gossip> {
        let (view, parent, mut entries): (u64, BlockId, Vec<Entry>) = decode(bytes).ok()?;
        entries.reverse();
        entries.push(Entry::new(&core.charter, &core.key, core.me, Incarnation::default(), 1, Bytes::new()));
        let twin = encode(&(view, parent, entries));
        let mut twins = self.0.lock();
        twins.retain(|&earlier, _| earlier + VIEWS_AHEAD > view);
        twins.insert(view, Digest::of_bytes(&twin));
        Some(Gossip::Block(twin.into()))
    }

    fn vote(&self, core: &Core, vote: Bytes) -> Option<Gossip> {
        let keys = Keys::new(&core.charter, &core.key);
        let other = |proposal: Proposal<Payload>| {
            let twin = self.0.lock().get(&proposal.round.view().get()).map_or([0; 32], |twin| twin.0);
            Proposal { payload: Payload(twin), ..proposal }
        };
        let vote = match Vote::decode(vote).ok()? {
            Vote::Notarize(vote) => Vote::Notarize(Notarize::sign(&keys.scheme, other(vote.proposal))?),
            Vote::Finalize(vote) => Vote::Finalize(Finalize::sign(&keys.scheme, other(vote.proposal))?),
            Vote::Nullify(_) => return None,
        };
        Some(Gossip::Consensus(core.charter.epoch(), Channel::Votes, vote.encode()))
    }
}

/// The query with the longest answer.
pub fn query_for_all_blocks(core: &Core) -> Query {
    Query::Blocks { newest: core.log.progress.position.read().tip, above_view: 0 }
}

/// The number of this server's incarnation, as far as the log has been applied.
pub fn incarnation(core: &Core) -> u64 {
    core.log.progress.position.read().cursors.of(core.me).incarnation.number
}

/// The entries of an incarnation that says all of `payloads` at once, whatever the window.
pub fn whole_incarnation(core: &Core, number: u64, payloads: impl Iterator<Item = Bytes>) -> Vec<Gossip> {
    let incarnation = Incarnation { number, nonce: [0; 16] };
    let entry = |(index, payload)| Entry::new(&core.charter, &core.key, core.me, incarnation, index, payload);
    (0..).zip([Bytes::new()].into_iter().chain(payloads)).map(entry).map(Gossip::Entry).collect()
}

/// A certificate for a view far ahead, which takes a full verification to refute.
pub fn false_certificate(core: &Core) -> Option<Gossip> {
    Some(Gossip::Consensus(
        core.charter.epoch(),
        Channel::Certificates,
        Certificate::Finalization(false_finality(core)?).encode(),
    ))
}

/// That certificate, somebody else's counter, and two snapshots of nothing. Both liars list the same.
pub fn false_report(core: &Core, peer: ServerId) -> Vec<u8> {
    let mut position = *core.log.progress.position.read();
    let snapshot = |view| {
        position.tip = BlockId { view, digest: Digest([0; 32]) };
        (position.height, position.cursors, position.bytes_to_snapshot) = Default::default();
        Manifest { position, chunks: vec![Digest::of_bytes(&[])] }
    };
    let snapshots = [u64::MAX - 1, u64::MAX].map(snapshot).into();
    let other = core.peers.all().find(|&other| other != peer).unwrap_or(peer);
    encode(&Report {
        certificate: false_finality(core).map(|it| it.encode()),
        snapshots,
        ..report_to(core, other)
    })
}

fn false_finality(core: &Core) -> Option<Finalization> {
    let newest = report_to(core, core.me).certificate?;
    let mut finalization = Finalization::decode_cfg(newest, &SERVERS).ok()?;
    finalization.proposal.round =
        Round::new(Epoch::zero(), View::new(finalization.proposal.round.view().get() + VIEWS_AHEAD));
    Some(finalization)
}

fn report_to(core: &Core, peer: ServerId) -> Report {
    decode(&core.log.answer(peer, Query::Report)).expect("this server wrote it")
}
