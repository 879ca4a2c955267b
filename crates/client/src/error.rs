//! What can go wrong, in words that say what to do about it.

use std::{fmt, io, path::PathBuf};

use gridlock_book::BookError;
use gridlock_net::NetError;
use gridlock_protocol::{CharterError, Invalid, Refusal, RunId, ServerId};
use serde::{Deserialize, Serialize};

use crate::rules::Rejection;

/// Why something could not be done.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// At least three servers, and so an honest one, gave this reason.
    #[error("the servers refused: {0}")]
    Refused(Refusal),
    /// Time ran out. A book that was being sent is not saved, though the servers may yet admit it.
    #[error("too few servers answered, so try again later{0}")]
    NoQuorum(Troubles),
    /// A receipt, a book or a statement does not check.
    #[error("verification failed: {0}")]
    Invalid(#[from] Invalid),
    /// The invoices do not make a book.
    #[error(transparent)]
    Book(#[from] BookError),
    /// A certified statement breaks the rules of a setoff. That takes more than two faulty servers.
    #[error("the statement of run {0} does not add up: do not book it, and tell the operators")]
    Unbalanced(RunId),
    /// See [`Firm::restored`](crate::Firm::restored).
    #[error(
        "{0}. Nothing more is offered or fetched until a person has read this: choose \"I have read this\" on the page, or run \
         the command `accept-restore`"
    )]
    Restored(Restore),
    /// A confirmation would have answered for [news](crate::News::Restoration) that the firm has not been shown.
    #[error(
        "nothing was confirmed, since the operators have restored the cooperative from a backup. First read what that asks \
         of you: run the command `send`, or choose \"I have read this\" on the page"
    )]
    UnreadRestoration,
    /// The servers could not tell two invoices apart.
    #[error("invoice {number} with {counterparty} is listed twice")]
    Duplicate {
        /// The other firm.
        counterparty: String,
        /// The invoice's number.
        number: String,
    },
    /// A change was left out, and nothing was sent.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The directory has no statement for this run.
    #[error("there is no statement for run {0}")]
    NoStatement(RunId),
    /// There is nothing to give notice of.
    #[error("run {run} set nothing off with {counterparty}")]
    NoSetoff {
        /// The other firm.
        counterparty: String,
        /// The run.
        run: RunId,
    },
    /// There is no proof for a notice.
    #[error(
        "five of the present operators have not signed for the statement of run {0}. If it is recent, try again. If they no \
         longer keep it, they cannot, but the other firm's own statement shows the same"
    )]
    NotAttested(RunId),
    /// Its newest book has a backup in a later format.
    #[error("your newest book was saved by a later release of this program. Upgrade it on this computer too")]
    LaterBook,
    /// Three servers, and so an honest one, have an amendment in a later format.
    #[error(
        "the cooperative's charter has a term that this program cannot read. Upgrade it now: until then nothing is \
         sent or withdrawn, and your last book stands"
    )]
    LaterCharter,
    /// A book's escrow does not give its seeds, which no server can check, and a refresh has erased those.
    #[error("a book that was sent with an earlier key was made so that nobody can open it or its statements")]
    FalseEscrow,
    /// Numbers and ids do not fit in the backup.
    #[error("the invoices' numbers and ids are too long to store: leave out the longest")]
    Backup,
    /// A file of the firm's cannot be read or written.
    #[error("{}: {problem}", path.display())]
    File {
        /// Which.
        path: PathBuf,
        /// Why.
        problem: io::Error,
    },
    /// The firm's copy of the charter is bad.
    #[error("{}: {problem}", path.display())]
    Charter {
        /// Where it is.
        path: PathBuf,
        /// Why.
        problem: Box<CharterError>,
    },
    /// See [`gridlock_protocol::Amendment::TRUSTING_PERIOD`].
    #[error(
        "the servers have not confirmed your charter for 300 days, and its operators may have changed: get a \
         fresh copy from the cooperative, and give it to the command `renew-charter`"
    )]
    CharterTooOld,
    /// The charter in the directory is not of the cooperative that the firm joined.
    #[error("charter.toml in the firm's folder was edited or replaced: put the cooperative's own file back")]
    OtherCharter,
    /// It lacks amendments that the firm knows.
    #[error("that copy of the charter is older than the one that you have")]
    OlderCharter,
    /// The operators have restored the cooperative from a charter that lacked an amendment which the firm knows.
    #[error(
        "the servers' charter has gone another way than yours. Ask the operators why, get a fresh copy from them, and \
         take it with the command `renew-charter`"
    )]
    ForkedCharter,
    /// Another program is changing the firm's directory.
    #[error("another program is using {}: wait until it is done", .0.display())]
    InUse(PathBuf),
}

impl Error {
    /// A name for programs, which stays the same when the message is reworded.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Refused(Refusal::UnknownFirm) => "not_enrolled",
            Self::Refused(Refusal::Unauthorised) => "wrong_key",
            Self::Refused(Refusal::OverQuota { .. } | Refusal::TooLarge { .. }) => "over_quota",
            Self::Refused(Refusal::TooManyBooks) => "too_many_books",
            Self::Refused(Refusal::RunFull) => "run_full",
            Self::Refused(Refusal::Version { .. }) => "upgrade_needed",
            Self::Refused(_) => "refused",
            Self::NoQuorum(_) => "servers_unreachable",
            Self::Invalid(_) | Self::Unbalanced(_) => "verification_failed",
            Self::Restored(_) => "servers_restored",
            Self::UnreadRestoration => "restoration",
            Self::Book(_) | Self::Duplicate { .. } | Self::Backup => "bad_book",
            Self::Rejected(rejection) => rejection.code(),
            Self::NoStatement(_) => "no_statement",
            Self::NoSetoff { .. } => "no_setoff",
            Self::NotAttested(_) => "not_attested",
            Self::LaterBook | Self::LaterCharter => "upgrade_needed",
            Self::FalseEscrow => "unreadable_book",
            Self::File { .. } => "file",
            Self::Charter { .. } | Self::OtherCharter | Self::OlderCharter | Self::ForkedCharter => {
                "bad_charter"
            }
            Self::CharterTooOld => "charter_too_old",
            Self::InUse(_) => "in_use",
        }
    }
}

/// The servers lack something for which five of them have signed, or have something else in its place.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Restore {
    /// The newest book that was known here is not theirs.
    pub has_lost_books: bool,
    /// The runs whose statements here are not theirs, oldest first.
    pub lost_runs: Vec<RunId>,
    /// The folder, within the firm's, to which [`Firm::accept_restore`](crate::Firm::accept_restore) copies all that was here.
    pub copy: String,
}

impl fmt::Display for Restore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the servers have been put back from old copies")?;
        if self.has_lost_books {
            write!(f, ". Your last book is NOT saved, and an earlier one may be set off")?;
        }
        let runs = match self.lost_runs.as_slice() {
            [] => return Ok(()),
            [run] => format!("run {run}"),
            [first, .., last] => format!("runs {first} to {last}"),
        };
        write!(
            f,
            ". They no longer have what you were shown of {runs}, so your partners may be shown other setoffs. Ask the \
             operators which count, and agree the open amounts with your partners before you pay or book"
        )
    }
}

/// Why one server was of no help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// It gave no answer.
    #[error(transparent)]
    Net(#[from] NetError),
    /// It said no.
    #[error("refused: {}", .0.to_string().replace(char::is_control, " "))]
    Refused(Refusal),
    /// Its answer does not check.
    #[error("sent an answer that does not check: {0}")]
    Invalid(#[from] Invalid),
    /// Its answer checks, but too few others said the same.
    #[error("answered, but too few others said the same")]
    Alone,
}

/// What each server did instead of helping.
#[derive(Clone, Debug)]
pub struct Troubles(pub Vec<(ServerId, Trouble)>);

impl fmt::Display for Troubles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(server, trouble)| write!(f, "\n  server {server}: {trouble}"))
    }
}
