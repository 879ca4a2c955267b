//! The end of a run: from a fixed result to one that every firm can fetch.

use std::collections::BTreeMap;

use gridlock_protocol::{Certificate, Charter, Publication, QUORUM, Signature};
use gridlock_sharing::{Pair, Seed, Seeds, ServerId};
use serde::{Deserialize, Serialize};

use super::{ActiveRun, Outcome, RevealedSeed, RunStage, Setbacks};

/// A fixed result on its way out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The result.
    pub outcome: Box<Outcome>,
    /// Valid signatures on its publication.
    pub signatures: BTreeMap<ServerId, Signature>,
    /// Seeds that match its commitments.
    pub seeds: BTreeMap<Pair, RevealedSeed>,
}

/// A run that every firm can fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// Its result.
    pub outcome: Outcome,
    /// Shows a firm that the log fixed this result.
    pub certificate: Certificate,
    /// What went wrong on the way.
    pub setbacks: Setbacks,
    release: BTreeMap<Pair, RevealedSeed>,
}

impl Release {
    pub(super) fn of(outcome: Box<Outcome>) -> Self {
        Self { outcome, signatures: BTreeMap::new(), seeds: BTreeMap::new() }
    }

    /// Takes the signature and each seed if it is true, and ignores it otherwise.
    pub(super) fn release_to_log(
        &mut self,
        charter: &Charter,
        from: ServerId,
        signature: &Signature,
        seeds: &BTreeMap<Pair, RevealedSeed>,
    ) {
        let publication = &self.outcome.publication;
        if charter.operator(from).key.verify(charter.id(), publication, signature).is_ok() {
            self.signatures.entry(from).or_insert(*signature);
        }
        let (owner, object) = Publication::release_context(publication.run);
        for (&pair, &seed) in seeds {
            if publication.release.admits(owner, &object, pair, &Seed::from_bytes(seed)) {
                self.seeds.insert(pair, seed);
            }
        }
    }
}

impl ActiveRun {
    /// The run as published, once five have signed and all 21 seeds are in.
    pub(super) fn publishable(&self) -> Option<Published> {
        let RunStage::Releasing(Release { outcome, signatures, seeds }) = &self.stage else { return None };
        let release = (signatures.len() >= QUORUM && seeds.len() == Pair::COUNT).then(|| seeds.clone())?;
        let signatures = signatures.clone().into_iter().collect();
        let certificate = Certificate { message: outcome.publication.clone(), signatures };
        Some(Published {
            outcome: (**outcome).clone(),
            certificate,
            release,
            setbacks: self.setbacks.clone(),
        })
    }
}

impl Published {
    /// All seeds of the release pad.
    pub fn release(&self) -> Seeds {
        let seed_of = |pair| self.release.get(&pair).copied().map(Seed::from_bytes);
        Seeds::collect(seed_of).expect("a run is published only with all its seeds")
    }
}
