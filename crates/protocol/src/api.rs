//! All that a firm, an operator or the auditor can ask of a server, and the answers. Every request may
//! be sent again without harm.

use gridlock_book::FirmTag;
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

use crate::{
    Admission, Amendment, AuditShare, BookHeader, BookId, Charter, CharterId, DecodeError, Deposit, Digest,
    Enactment, Endorsed, Enrolment, Escrow, Invalid, Member, MemberPrefix, MembersDigest, Night, PublicKey,
    Receipt, Refresh, Rescheduling, RunId, ScheduleMode, SecretKey, Signable, Signature, Since,
    StatementBundle, Status, VERSION, VariantSince, decode,
};

/// A request. Variants are only ever added at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Anyone. Answered by [`Response::Status`], even while the server catches up.
    Status,
    /// A firm saves a book. Answered by [`Response::Receipt`] once the log has admitted it.
    Save(Box<Deposit>),
    /// A firm or the auditor asks for what is theirs.
    Ask(SignedQuestion),
    /// Operators enrol firms. Answered by [`Response::Enrolled`] once the log has the batch.
    Enrol(Endorsed<Enrolment>),
    /// Five operators close a run early. Answered by [`Response::Closed`] once it is closed.
    Close(Endorsed<EarlyClose>),
    /// Five operators give up the run in progress. Answered by [`Response::Abandoned`] once the log has it.
    Abandon(Endorsed<Abandonment>),
    /// One operator asks for a firm's record in force. Answered by [`Response::Member`].
    Member(Endorsed<Lookup>),
    /// Five operators set the open run's cutoff. Answered by [`Response::Rescheduled`] once it is in force.
    Reschedule(Endorsed<Rescheduling>),
    /// Anyone. Answered by [`Response::Nights`].
    Nights,
    /// Five operators amend the charter. Answered by [`Response::Enactments`], with the one that this became.
    Amend(Box<Endorsed<Amendment>>),
    /// Anyone who knows so many amendments. Answered by [`Response::Enactments`]. A server that is
    /// catching up gives those that it has, but does not say that there are none.
    Enactments(u32),
    /// Five operators ask for new seeds. Answered by [`Response::RefreshDue`] once the log has that.
    Refresh(Endorsed<Refresh>),
    /// Anyone. Answered by [`Response::Workers`].
    Workers,
    /// Anyone. Answered by [`Response::Time`].
    Time(crate::VariantSince<3, ()>),
    /// Anyone. Answered by [`Response::Room`].
    Room(VariantSince<4, ()>),
    /// Anyone. Answered by [`Response::Trips`].
    Trips(VariantSince<4, ()>),
    /// Anyone. Answered by [`Response::DiskShortage`].
    DiskShortage(VariantSince<4, ()>),
}

impl Request {
    /// The longest request that is not a book. A full enrolment takes about half of it.
    pub const MAX_PLAIN_BYTES: usize = 2 << 20;

    /// Whether its answer may be longer than [`Self::MAX_PLAIN_BYTES`].
    pub fn has_a_long_answer(&self) -> bool {
        matches!(
            self,
            Self::Ask(SignedQuestion { question: Question::Book(..) | Question::Statement(..), .. })
        )
    }

    /// Reads untrusted bytes. Only a book may be long, since lists take more memory than wire.
    pub fn from_wire(bytes: &[u8]) -> Result<Self, Refusal> {
        // An encoding starts with the version, and then the number of the variant.
        const SAVE: u8 = 1;
        if bytes.len() > Self::MAX_PLAIN_BYTES && bytes[1] != SAVE {
            return Err(Refusal::TooLarge { max_bytes: Self::MAX_PLAIN_BYTES as u64 });
        }
        decode(bytes).map_err(|error| match error {
            DecodeError::Malformed => Refusal::Malformed,
            DecodeError::Version(_) => Refusal::Version { supported: VERSION },
        })
    }
}

/// An answer. Variants are only ever added at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// No, and why. Nothing has changed, unless the reason is [`Refusal::NotYet`].
    Refused(Refusal),
    /// See [`Request::Status`].
    Status(Box<Status>),
    /// See [`Request::Save`].
    Receipt(Box<Receipt>),
    /// See [`Request::Enrol`].
    Enrolled {
        /// The places in the batch of the records that are not in force, in ascending order.
        rejected: Vec<u32>,
    },
    /// See [`Request::Close`].
    Closed,
    /// See [`Question::Account`].
    Account(Box<Account>),
    /// See [`Question::Book`].
    Book(Box<Deposit>),
    /// See [`Question::Statement`].
    Statement(Box<StatementBundle>),
    /// See [`Question::Audit`].
    Audit(Box<AuditShare>),
    /// See [`Request::Abandon`].
    Abandoned,
    /// See [`Request::Member`].
    Member(Box<Member>),
    /// See [`Request::Reschedule`].
    Rescheduled,
    /// See [`Request::Nights`]. The oldest is first.
    Nights(Vec<Night>),
    /// Certified enactments, in order. See [`Request::Enactments`] and [`Request::Amend`].
    Enactments(Vec<Endorsed<Enactment>>),
    /// See [`Request::Refresh`].
    RefreshDue,
    /// See [`Question::Escrow`] and [`Question::OwnSeeds`].
    Escrow(Box<Escrow>),
    /// See [`Question::Members`].
    Members(Vec<MemberPrefix>),
    /// See [`Question::Attestation`]. The firm can work out the rest of what is signed.
    Attestation {
        /// See [`crate::Attestation::epoch`].
        epoch: u32,
        /// The server's.
        signature: Signature,
    },
    /// See [`Request::Workers`]. They are in the order of the server's settings.
    Workers(Vec<crate::WorkerStatus>),
    /// See [`Question::MembersDigest`].
    MembersDigest(Vec<MembersDigest>),
    /// Milliseconds since 1970, by the server's clock.
    Time(crate::VariantSince<3, u64>),
    /// See [`Question::Publication`].
    Publication(VariantSince<4, Digest>),
    /// The most slots that a firm gets now if it has neither a quota nor a book.
    Room(VariantSince<4, u32>),
    /// See [`Request::Trips`].
    Trips(VariantSince<4, crate::Trips>),
    /// The gibibytes that the server's disk lacks for one more day. It is 0 if there is room.
    DiskShortage(VariantSince<4, u64>),
}

impl Response {
    /// Reads the bytes of a server that may lie. As with requests, only a book or a statement may be long.
    pub fn from_wire(bytes: &[u8]) -> Result<Self, DecodeError> {
        const BOOK: u8 = 6;
        const STATEMENT: u8 = 7;
        if bytes.len() > Request::MAX_PLAIN_BYTES && ![BOOK, STATEMENT].contains(&bytes[1]) {
            return Err(DecodeError::Malformed);
        }
        decode(bytes)
    }
}

/// An operator's wish that a run close now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EarlyClose {
    /// The open run. Naming it makes a replay harmless.
    pub run: RunId,
    /// When its solver stops.
    pub mode: ScheduleMode,
}

impl Signable for EarlyClose {
    const NAMESPACE: &'static str = "gridlock v1 early close";
}

/// An operator's wish that a run be given up for good. Its books stay, for the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Abandonment {
    /// The run in progress.
    pub run: RunId,
}

impl Signable for Abandonment {
    const NAMESPACE: &'static str = "gridlock v1 abandonment";
}

/// An operator's wish to see a firm's key and quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    /// Whose record.
    pub firm: FirmTag,
    /// The server and the connection that it is for, so that a copy is worthless. Version 3 demands it.
    pub recipient: Since<3, (ServerId, Session)>,
}

impl Lookup {
    /// The only form that `server` takes on `session` under this charter.
    pub fn new(charter: &Charter, server: ServerId, session: Session, firm: FirmTag) -> Self {
        Self { firm, recipient: Since((charter.terms().version >= 3).then_some((server, session))) }
    }
}

impl Signable for Lookup {
    const NAMESPACE: &'static str = "gridlock v1 lookup";
}

/// What only one party may ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Where does this firm stand?
    Account(FirmTag),
    /// One of the firm's books, as it was deposited with this server, seeds and all unless they are erased.
    Book(FirmTag, BookId),
    /// The firm's statement from a published run.
    Statement(FirmTag, RunId),
    /// This server's share of a published run's audit.
    Audit(RunId),
    /// This server's part of the seeds of one of the firm's books, which a refresh has erased.
    Escrow(FirmTag, BookId),
    /// The next members in order of enrolment, for a firm that knows so many. No question names another firm, since
    /// that would tell whom this one trades with.
    Members(FirmTag, u32),
    /// This server's [attestation](crate::Attestation) of the firm's statement from a run since the last refresh.
    Attestation(FirmTag, RunId),
    /// The hashes of the next answers to [`Self::Members`], so that only one server need send each.
    MembersDigest(FirmTag, u32),
    /// As [`Self::Escrow`], but for all 21 seeds, which open a book even if its header's escrow is false.
    OwnSeeds(VariantSince<3, (FirmTag, BookId)>),
    /// The [digest](Signable::digest) of a run's [publication](crate::Publication), while it is retained. It shows whether a statement that
    /// the firm has is of that result.
    Publication(VariantSince<4, (FirmTag, RunId)>),
}

impl Question {
    /// The firm whose current key must have signed, or `None` where it is the auditor's.
    pub fn firm(&self) -> Option<FirmTag> {
        match *self {
            Self::Account(firm)
            | Self::Book(firm, _)
            | Self::Escrow(firm, _)
            | Self::OwnSeeds(VariantSince((firm, _)))
            | Self::Publication(VariantSince((firm, _)))
            | Self::Statement(firm, _)
            | Self::Members(firm, _)
            | Self::MembersDigest(firm, _)
            | Self::Attestation(firm, _) => Some(firm),
            Self::Audit(_) => None,
        }
    }
}

/// Names one TLS connection. Both ends derive it from the handshake (RFC 9266), and nobody else can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session(pub [u8; 32]);

/// A question, signed for one server on one connection. A server cannot pass it on to collect the
/// seeds that it lacks, and a copy is worthless later. No clock is involved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedQuestion {
    /// The question.
    pub question: Question,
    /// The asker's signature.
    pub signature: Signature,
}

#[derive(Serialize)]
struct Asking(ServerId, Session, Question);

impl Signable for Asking {
    const NAMESPACE: &'static str = "gridlock v1 question";
}

impl SignedQuestion {
    /// Signs a question to `server` on `session`.
    pub fn new(
        charter: CharterId,
        server: ServerId,
        session: Session,
        question: Question,
        key: &SecretKey,
    ) -> Self {
        Self { question, signature: key.sign(charter, &Asking(server, session, question)) }
    }

    /// Checks that `key` asked this of `server` on `session`.
    pub fn verify(
        &self,
        charter: CharterId,
        server: ServerId,
        session: Session,
        key: &PublicKey,
    ) -> Result<(), Invalid> {
        key.verify(charter, &Asking(server, session, self.question), &self.signature)
    }
}

/// Where a firm stands, by one server's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// How often the charter has been amended.
    pub amendments: u32,
    /// How often its key has been replaced.
    pub generation: u32,
    /// Its quota.
    pub max_slots: u32,
    /// See [`Member::is_suspended`].
    pub is_suspended: bool,
    /// The sequence number of its newest admitted book, even if that has expired; 0 before the first.
    pub sequence: u64,
    /// Its newest admitted book, while that is kept. Servers may hold different signatures on it, so an account
    /// has none.
    pub book: Option<BookHeader>,
    /// The last run of that book, unless a later one takes over or one of its runs is abandoned.
    pub last_run: Option<RunId>,
    /// The run for which books are being taken.
    pub open_run: RunId,
    /// The latest published run.
    pub published: Option<RunId>,
    /// The published runs for which it has a statement that is still kept, oldest first. A book's last
    /// one is kept, with the book, until a later book that accounts for it has been in a run.
    pub statements: Vec<RunId>,
    /// All runs that the operators have given up, oldest first. They decide which run was a book's last.
    pub abandoned: Vec<RunId>,
    /// Its books that were over a quota which the operators cut: each one's sequence number, and the first
    /// run that it was left out of.
    pub ended: Vec<(u64, RunId)>,
}

impl Account {
    /// The first run for which one of the firm's books no longer stands, unless another replaces it sooner.
    pub fn end_of(&self, charter: &Charter, book: &Admission) -> RunId {
        let ended = self.ended.iter().filter(|&&(sequence, _)| sequence == book.sequence);
        ended.map(|&(_, run)| run).fold(charter.expiry(book.run, &self.abandoned), RunId::min)
    }
}

/// Why a server said no.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request cannot be decoded.
    #[error("the request is malformed")]
    Malformed,
    /// The request has a later version than this server reads, or than the charter has put in force.
    #[error("this server speaks version {supported} of the protocol: use a matching release")]
    Version {
        /// What the server speaks.
        supported: u8,
    },
    /// The request is longer than this server reads.
    #[error("the request is over the limit of {max_bytes} bytes")]
    TooLarge {
        /// The limit.
        max_bytes: u64,
    },
    /// The request does not hold together.
    #[error("the request is invalid: {0}")]
    Invalid(#[from] Invalid),
    /// No firm with this tag signed the request for this server and connection. Whether one is enrolled under
    /// another key is not said, or anybody could find out who is a member.
    #[error(
        "the firm is not enrolled, or the request is not signed by the enrolled key: ask the operators to enrol it, or \
         to replace its key"
    )]
    UnknownFirm,
    /// The signature is not the auditor's or an operator's, or is by a firm's key that has been replaced.
    #[error(
        "the request is not signed by the enrolled key, or is for another charter: if the key was replaced, use the \
         new one, and otherwise compare your charter with the cooperative's"
    )]
    Unauthorised,
    /// The book has more slots than the firm may use.
    #[error(
        "the book counts as {slots} slots, which is over the firm's quota of {max_slots} slots: ask the operators to raise it (`gridlock charter replace-key --max-slots`)"
    )]
    OverQuota {
        /// What it counts for, with its partners and its backup.
        slots: u64,
        /// The quota.
        max_slots: u32,
    },
    /// The firm has used up its books for the open run.
    #[error("the firm has sent too many books for this run: send again after the cutoff")]
    TooManyBooks,
    /// A book with this sequence number or a later one was admitted.
    #[error("the firm has already saved a book with sequence number {newest}: this one is old")]
    Superseded {
        /// The sequence number of the newest.
        newest: u64,
    },
    /// The book leaves out more runs than the servers can subtract.
    #[error("the book must account for run {run} at least: fetch the statements, then send again")]
    TooFarBehind {
        /// The earliest run that it may name.
        run: RunId,
    },
    /// The run has not been published, or a request names a run that lies ahead.
    #[error("that run has not been published")]
    NotPublished,
    /// The run is published, and the firm had no book in it.
    #[error("the firm had no book in that run")]
    NotInRun,
    /// What was asked for never existed, or has been erased.
    #[error("that is not kept, or no longer")]
    NotKept,
    /// The log has not decided yet. It may still.
    #[error("the servers have not agreed yet")]
    NotYet,
    /// The server is overloaded.
    #[error("the server is busy")]
    Busy,
    /// The server is catching up, or cannot use its disk.
    #[error("the server is unavailable: {0}")]
    Unavailable(String),
    /// With the closed runs that it must catch up on, the book is over its quota, and no room is spare.
    #[error(
        "closed runs are waiting, and with them the book is over the quota: send it again once they are published"
    )]
    RunFull,
    /// The run will never be published.
    #[error("the operators abandoned that run: nothing was set off, and its books stay for the next")]
    Abandoned,
    /// The run cannot be abandoned, since it has not begun or its result is fixed.
    #[error("only the run in progress can be abandoned, and only until its result is fixed")]
    CannotAbandon,
    /// The run has closed or was given another cutoff since, or the charter has no cutoff at that time.
    #[error(
        "that run is not open, its cutoff was set since, or the time is no cutoff that is still to come: make a new proposal. \
         If a book has missed its cutoff, the run can only be closed"
    )]
    CannotReschedule,
    /// The amendment is not one of the charter in force.
    #[error(
        "the charter in force is not the one that this amends, or does not allow it: make a new proposal"
    )]
    CannotAmend,
    /// The amendment would replace a third operator too soon.
    #[error("two operators have been replaced within a year, and firms' charters can bear no more than that")]
    TooManyReplaced,
    /// The book was sealed for servers of which one has been replaced.
    #[error("an operator has been replaced since this book was sealed: send it again")]
    OldEpoch,
    /// The amended limits are less than the firms' quotas and standing books take.
    #[error(
        "the firms' quotas and books do not fit these limits: cut quotas first, or lower max_book_slots and usual_slots_a_side too"
    )]
    QuotasDoNotFit,
    /// The last run of an amendment or an enrolment has closed, or a refresh has overtaken the request for one.
    #[error(
        "the proposal has lapsed, since its last run has closed or a refresh has begun. Make a new one, after \
         any refresh has ended"
    )]
    Lapsed,
    /// The book has missed the cutoff of the run that it was [made for](BookHeader::made_for).
    #[error("the cutoff has passed, and books are now for run {run}: send again")]
    Late {
        /// The run for which to make it anew.
        run: RunId,
    },
    /// The cutoff or another request came before this [`EarlyClose`].
    #[error("that run has closed already, and in another mode: this proposal changes nothing")]
    ClosedOtherwise,
}

impl Refusal {
    /// Whether the same request may soon succeed.
    pub fn is_temporary(&self) -> bool {
        matches!(self, Self::NotYet | Self::Busy | Self::Unavailable(_))
    }
}

impl From<Refusal> for Response {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}
