//! Who the firms are. No one party decides: operators sign batches, and the log admits them.

use gridlock_book::FirmTag;
use serde::{Deserialize, Serialize};

use crate::{Charter, Digest, Endorsed, Invalid, Limits, PublicKey, RunId, Signable};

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
    /// The [digest](Self::digest) of the record that this one replaces, or `None` for a firm's first. A firm's
    /// records so form a hash chain: none can take effect twice, and each can be replaced.
    pub replaces: Option<Digest>,
    /// Its quota, which is reserved for it in every run, or [`Self::EQUAL_SHARE`].
    pub max_slots: u32,
    /// Whether its invoices match nothing in the runs that close while this record is in force.
    pub is_suspended: bool,
}

impl Member {
    /// In place of a quota: an equal share of the room that other firms' quotas leave, and more while room is spare.
    pub const EQUAL_SHARE: u32 = u32::MAX;

    /// The most slots that its book may count for, where an equal share is so many.
    pub fn quota(&self, limits: &Limits, share: u32) -> u32 {
        let own = if self.max_slots == Self::EQUAL_SHARE { share } else { self.max_slots };
        own.min(limits.max_book_slots)
    }

    /// A firm's first record.
    pub fn new(id: FirmId, key: PublicKey, max_slots: u32) -> Self {
        Self { id, key, replaces: None, max_slots, is_suspended: false }
    }

    /// What the firm's next record must name.
    pub fn digest(&self) -> Digest {
        Digest::of("gridlock v1 member", self)
    }

    /// The record that replaces this one with another key or quota.
    pub fn successor(&self, key: PublicKey, max_slots: u32) -> Self {
        Self { key, replaces: Some(self.digest()), max_slots, ..self.clone() }
    }

    /// The record that replaces this one to suspend or readmit the firm, and changes nothing else.
    pub fn with_suspension(&self, is_suspended: bool) -> Self {
        Self { is_suspended, ..self.successor(self.key, self.max_slots) }
    }

    /// Whether this record takes effect, where `in_force` is the one that has its tag.
    pub fn follows(&self, in_force: Option<&Self>) -> bool {
        in_force.is_none_or(|record| record.id == self.id) && self.replaces == in_force.map(Self::digest)
    }
}

/// Stands for a firm in the list of members. Among 400,000 members, one outsider in 10,000 has the prefix of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberPrefix([u8; 4]);

impl MemberPrefix {
    /// The most that a server hands over at once.
    pub const MAX_AN_ANSWER: usize = 1 << 14;

    /// The high half of the tag.
    pub fn of(firm: FirmTag) -> Self {
        Self(((firm.0 >> 32) as u32).to_be_bytes())
    }
}

/// Stands for a stretch of the list of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembersDigest {
    /// How many it has.
    pub count: u32,
    hash: Digest,
}

impl MembersDigest {
    /// The most members that one answer stands for.
    pub const MAX_MEMBERS: usize = 1 << 20;

    /// One for each stretch of these members that a server hands over at once.
    pub fn of_stretches(members: &[MemberPrefix]) -> Vec<Self> {
        members.chunks(MemberPrefix::MAX_AN_ANSWER).map(Self::of).collect()
    }

    /// That of these members, in this order.
    pub fn of(members: &[MemberPrefix]) -> Self {
        Self { count: members.len() as u32, hash: Digest::of("gridlock v1 members", &members) }
    }
}

/// New firms, and new keys, quotas or suspensions for old ones. Each record takes effect on its own, if it
/// [follows](Member::follows) the one in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// The log takes it only until this run closes. See [`RunId::last_of_proposal`].
    pub last_run: RunId,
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
