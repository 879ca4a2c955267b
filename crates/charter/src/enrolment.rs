//! Who the firms are. No one party decides: operators sign batches, and the log admits them.

use gridlock_book::FirmTag;
use serde::{Deserialize, Serialize};

use crate::{Charter, Endorsed, Invalid, PublicKey, Signable};

/// The id that others write on a firm's invoices, exactly as it is enrolled. Any normalising is done
/// before: here, texts that differ are different firms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FirmId(String);

impl FirmId {
    /// The longest id.
    pub const MAX_BYTES: usize = 256;

    /// Takes the text as it is.
    pub fn new(text: impl Into<String>) -> Result<Self, Invalid> {
        let text = text.into();
        if (1..=Self::MAX_BYTES).contains(&text.len()) { Ok(Self(text)) } else { Err(Invalid::FirmId) }
    }

    /// The text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// What stands for this firm in messages and in the circuit.
    pub fn tag(&self) -> FirmTag {
        FirmTag::of(&self.0)
    }
}

impl TryFrom<String> for FirmId {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        Self::new(text)
    }
}

impl std::fmt::Display for FirmId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&self.0)
    }
}

/// A firm's record as a member of the cooperative, which the operators vouch for. (The members of a
/// *committee* are servers.)
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub id: FirmId,
    /// The key that signs its books and questions.
    pub key: PublicKey,
    /// 0 at first, and higher with each new key or quota, so that no old batch can bring back a
    /// stolen key.
    pub generation: u32,
    /// The most slots in its book: all that it can add to a run.
    pub max_slots: u32,
}

impl Member {
    /// Whether this record takes the place of the one that has the same tag.
    pub fn supersedes(&self, current: &Self) -> bool {
        self.id == current.id && self.generation > current.generation
    }
}

/// New firms, and new keys or quotas for old ones. Each record takes effect on its own: if its tag is
/// free, or if it [supersedes](Member::supersedes) the record that has the tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The records.
    pub members: Vec<Member>,
}

impl Enrolment {
    /// The most records in one batch.
    pub const MAX_MEMBERS: usize = 4096;
}

impl Signable for Enrolment {
    const NAMESPACE: &'static str = "gridlock v1 enrolment";
}

impl Endorsed<Enrolment> {
    /// Checks the batch's size, and that as many operators signed as the charter demands.
    pub fn check(&self, charter: &Charter) -> Result<&[Member], Invalid> {
        if self.message.members.len() > Enrolment::MAX_MEMBERS {
            return Err(Invalid::BatchTooLarge);
        }
        Ok(&self.verify(charter, charter.limits().enrolment_signatures.into())?.members)
    }
}
