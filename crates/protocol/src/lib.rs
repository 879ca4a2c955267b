//! Who takes part in a cooperative, and the signed messages between them. Part of the trusted core.
//!
//! Signatures are Ed25519 (RFC 8032), each bound to one cooperative and one kind of message. Hashes are BLAKE3,
//! a Merkle tree ties each firm's statement to one signed root, and messages are encoded with postcard.
//!
//! In the order of a night: the [`Charter`] lists seven operators, who sign an [`Enrolment`] of firms.
//! A firm leaves a [`Deposit`] with each server and collects [`Receipt`]s until its book is [`Saved`].
//! After the run the servers sign a [`Publication`], and each firm fetches its [`StatementBundle`].
//! All of it travels as [`Request`] and [`Response`]. Nothing here touches the network.

mod amendment;
mod api;
mod charter;
mod charter_file;
mod deposit;
mod encoding;
mod enrolment;
mod keys;
mod merkle;
mod notice;
mod publication;
mod receipt;
mod refresh;
mod restoration;
mod schedule;
mod status;
mod version;

pub use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

pub use self::{
    amendment::{Amendment, Enactment, Succession},
    api::{
        Abandonment, Account, EarlyClose, Lookup, Question, Refusal, Request, Response, Session,
        SignedQuestion,
    },
    charter::{Charter, CharterError, CharterId, Limits, Operator, Terms, Web},
    deposit::{BookBody, BookHeader, BookId, Deposit, SignedHeader},
    encoding::{DecodeError, Digest, NotHex, decode, decode_start, decode_up_to, encode, list_len},
    enrolment::{Enrolment, FirmId, Member, MemberPrefix, MembersDigest},
    keys::{Endorsed, PublicKey, SecretKey, Signable, Signature},
    merkle::{MerklePath, MerkleTree},
    notice::{Attestation, Attested, Dateline, Notice, Opening, ProvedLine, ShareTree},
    publication::{AuditSeeds, AuditShare, Certificate, Publication, SealedAudit, Slice, StatementBundle},
    receipt::{Admission, Receipt, ReceiptRoot, Saved},
    refresh::{Escrow, Refresh},
    restoration::{Gap, RestorePoint, RestoreProposal},
    schedule::{Cutoff, CutoffRule, Rescheduling, RunId, Schedule, ScheduleMode, date_of, day_of},
    status::{Forecast, Health, Night, RunStatus, Status, Trips, WorkerHealth, WorkerStatus},
    version::{CIRCUIT, Since, VERSION, VariantSince, version_of},
};

/// How many servers there are.
pub const SERVERS: usize = ServerId::COUNT;
/// How many can be waited for. Any two such groups share an honest server.
pub const QUORUM: usize = 5;
/// So many servers include an honest one.
pub const WITNESSES: usize = 3;

/// Why a message does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Invalid {
    /// A signature is forged, or is for something else.
    #[error("a signature does not verify")]
    Signature,
    /// One server is counted twice.
    #[error("one operator signed twice")]
    RepeatedSigner,
    /// Not enough operators signed.
    #[error("it has {got} of the {needed} signatures that it needs")]
    TooFewSignatures {
        /// How many did.
        got: usize,
        /// How many must.
        needed: usize,
    },
    /// A key is not one of the seven.
    #[error("the key is not that of an operator in the charter")]
    NotAnOperator,
    /// An id is empty or too long.
    #[error("a firm's id must be 1 to {} bytes long", FirmId::MAX_BYTES)]
    FirmId,
    /// An enrolment has too many records.
    #[error("a batch enrols at most {} firms", Enrolment::MAX_MEMBERS)]
    BatchTooLarge,
    /// A book's shape, backup length or sequence number is out of range.
    #[error("the book's size or sequence number is out of range")]
    Shape,
    /// Data does not have the length or the hash that was signed.
    #[error("the contents are not what was signed")]
    Contents,
    /// A seed is missing, or is not the one committed to.
    #[error("a seed does not match its commitment")]
    Seed,
    /// Parts that must be about the same thing are not.
    #[error("its parts belong to different firms, books or runs")]
    Mismatch,
}
