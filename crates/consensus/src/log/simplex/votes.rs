//! What the library's votes say.

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_cryptography::blake3::Digest as Payload;
use gridlock_protocol::Digest;

use super::keys::view_of;
use crate::log::messages::{Channel, Gossip};
use crate::log::rollback::vote_log::Ballot;

/// One server's signed vote.
pub type Vote = types::Vote<Scheme, Payload>;

/// The view of an encoded vote, and what it says. Nothing is verified.
pub fn ballot_of(vote: &Bytes) -> Option<(u64, Ballot)> {
    Some(ballot(&Vote::decode(vote.clone()).ok()?))
}

pub(super) fn ballot(vote: &Vote) -> (u64, Ballot) {
    let ballot = match vote {
        Vote::Notarize(vote) => Ballot::For(Digest(vote.proposal.payload.0)),
        Vote::Finalize(vote) => Ballot::Final(Digest(vote.proposal.payload.0)),
        Vote::Nullify(_) => Ballot::Skip,
    };
    (view_of(vote), ballot)
}

impl Gossip {
    /// The view and the bytes of the vote that this is, if it is one.
    pub fn vote(self) -> Option<(u64, Bytes)> {
        let Self::Consensus(_, Channel::Votes, vote) = self else { return None };
        Some((ballot_of(&vote)?.0, vote))
    }
}
