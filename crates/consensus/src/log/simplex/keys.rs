//! The charter's keys and our names for blocks, in the library's terms.

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::blake3::Digest as Payload;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::ordered::Set;
use gridlock_platform::Platform;
use gridlock_protocol::{Charter, Digest, SERVERS, SecretKey, ServerId};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::log::epoch;
use crate::log::finality::Finality;
use crate::log::messages::BlockId;

/// Five votes that make a block final.
pub type Finalization = types::Finalization<Scheme, Payload>;

/// The charter's keys, as the library wants them.
pub struct Keys {
    /// Signs this server's votes, and verifies everybody's.
    pub scheme: Scheme,
    pub(super) servers: [PublicKey; SERVERS],
}

impl Keys {
    /// `key` must be one of the charter's.
    pub fn new(charter: &Charter, key: &SecretKey) -> Self {
        let servers = ServerId::ALL.map(|server| {
            PublicKey::decode(charter.operator(server).key.0.to_vec()).expect("charters check keys")
        });
        let key = PrivateKey::decode(key.expose_bytes().to_vec()).expect("any 32 bytes are a key");
        let namespace =
            [&b"gridlock v1 log "[..], &charter.log_id().0, &charter.epoch().to_le_bytes()].concat();
        let scheme = Scheme::signer(&namespace, Set::from_iter_dedup(servers.clone()), key);
        Self { scheme: scheme.expect("the key is an operator's"), servers }
    }

    /// What a certificate makes final, if that is after `above_view` and five have signed.
    pub fn finality(&self, certificate: &Bytes, above_view: u64, platform: &Platform) -> Option<Finality> {
        let finalization = Finalization::decode_cfg(certificate.clone(), &SERVERS).ok()?;
        let rng = &mut ChaCha20Rng::from_seed(platform.random());
        (view_of(&finalization) > above_view && finalization.verify(rng, &self.scheme, &Sequential))
            .then(|| finality(&finalization))
    }
}

/// Its signatures are not checked.
pub(in crate::log) fn view_of_certificate(certificate: &Bytes) -> Option<u64> {
    Finalization::decode_cfg(certificate.clone(), &SERVERS).ok().map(|it| view_of(&it))
}

pub(super) fn finality(finalization: &Finalization) -> Finality {
    let block = block_id(view_of(finalization), finalization.proposal.payload);
    Finality { block, certificate: finalization.encode() }
}

pub(super) fn view_of(message: &(impl Epochable + Viewable)) -> u64 {
    epoch::view(message.epoch().get(), message.view().get())
}

pub(super) fn block_id(view: u64, payload: Payload) -> BlockId {
    BlockId { view, digest: Digest(payload.0) }
}
