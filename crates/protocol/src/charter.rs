//! The charter: the one public file on which operators and firms agree beforehand.

use std::{fs, io, net::SocketAddr, path::Path};

use gridlock_sharing::ServerId;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Enactment, Endorsed, PublicKey, RunId, SERVERS, Schedule, Since, VERSION, WITNESSES,
    encoding::fixed_bytes, version_of,
};

fixed_bytes! {
    /// Names a cooperative: the hash of its founding terms, leaving out operators' names and addresses.
    /// Amendments do not change it.
    CharterId
}

/// What a charter says. This is the TOML file, before it is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The version of the formats and rules in force. Servers use nothing of a later one, and a server whose release
    /// lacks this one stops. Amendments can only raise it.
    pub version: u8,
    /// The cooperative's name.
    pub name: String,
    /// The ISO 4217 code of the one currency that it clears.
    pub currency: String,
    // Off by default. It gains the only way to tell a good night from a bad one under `fixed`: with an earlier
    // solver, the bound was mostly within 0.5% of the optimum on good nights. It is off because the auditor learns
    // what nobody else does, and the bound cost 10,024 gates an invoice on top of 67,629 at 400,000 firms (recorded
    // in `494e824`). Turn it on if somebody is to watch whether the schedule is long enough. See
    // `journal/guarantees/the-auditors-bound.md` and `journal/circuit/fewer-gates.md`.
    /// Who may learn each run's total, its upper bound and whether it fell back.
    pub auditor: Option<PublicKey>,
    // Off by default. It gains an explanation where a mistake of number or amount leaves an invoice out, as 12 of
    // 16 ordinary ones did, for about 15 gates an invoice by count. How much more is cleared for it was not
    // measured. It is off because promise 5 gives a firm only its setoffs. Turn it on if the members would rather
    // find their mistakes. See `journal/offers/reasons.md`.
    /// Whether a firm may be told why an invoice did not take part, if the other firm consents. That is more than its
    /// setoffs, so it is off unless the founders or an amendment choose it.
    #[serde(default)]
    pub gives_reasons: bool,
    // On unless it is set to false. The list gains a warning of a mistyped id, whose invoices are never set off; how
    // often was not measured. It is withheld because promise 5 gives a firm only its setoffs. Set this to false if
    // membership is no secret. See `journal/bugs/firms-are-told-who-is-a-member.md`.
    /// Whether firms are given no list of the members. Without this term they get none.
    #[serde(default)]
    pub hides_members: Since<2, bool>,
    // Off by default. It gains the match rate in the manager's report. It is off because exact sums show single
    // firms, and let an auditor with one firm's help test a partner's invoices. Turn it on if the members trust the
    // auditor with that. See `journal/bugs/the-auditors-totals-showed-single-firms.md`.
    /// Whether the auditor also learns the number and the sum of the rows that were sent, and of those that matched.
    #[serde(default)]
    pub audits_matching: Since<3, bool>,
    /// When runs close.
    pub schedule: Schedule,
    /// What is kept, and what is allowed.
    #[serde(default)]
    pub limits: Limits,
    /// For firms that work in a browser.
    #[serde(default)]
    pub web: Web,
    /// Servers 1 to 7, in order.
    #[serde(rename = "operator")]
    pub operators: Vec<Operator>,
}

/// What firms need who work in a browser.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Web {
    // Off by default, since only the operators can say which build they vouch for. No firm can join in a browser
    // without it, so turn it on before any is to. See `journal/charter/safer-defaults.md`.
    /// The SHA-256 of the one file of the firm's page that the operators vouch for, in hexadecimal.
    pub page_sha256: Option<String>,
    // Off by default, since each operator must then run a web server. It lets browsers through that may only call
    // port 443. That gain was not measured, and no real web server has been tried. Turn it on if firms' offices
    // block the public ports. See `journal/firms-programs/a-client-in-the-browser.md`.
    /// For each server in order, a `wss://` address that leads to its public one. Without these, browsers call the
    /// public addresses themselves, which an office's proxy may not allow.
    pub urls: Vec<String>,
}

/// One of the seven.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// Who runs the server.
    pub name: String,
    /// Its identity.
    pub key: PublicKey,
    /// Where firms reach it, as `host:port`.
    pub address: String,
    /// Where the other servers reach it for the log and for repairs.
    pub peer_address: String,
    /// Where the other servers reach it to compute a run.
    pub run_address: String,
}

impl Operator {
    /// All three.
    pub fn addresses(&self) -> [&String; 3] {
        [&self.address, &self.peer_address, &self.run_address]
    }

    /// The entry as a file of its own, which an operator hands to whoever assembles the charter.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("an operator is a plain table")
    }

    /// Reads such a file.
    pub fn load(path: &Path) -> Result<Self, CharterError> {
        Ok(toml::from_str(&fs::read_to_string(path)?)?)
    }
}

/// The charter's limits. Periods count runs, not days, so that no clock can make a server erase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    /// A book that is not replaced takes part in this many runs.
    pub book_expiry_runs: u32,
    /// Statements of this many latest runs can be fetched. Abandoned runs count, and have none.
    pub statement_retention_runs: u32,
    /// The most slots that any book may count for. A firm's quota may allow it fewer.
    pub max_book_slots: u32,
    /// The most that all firms' quotas may add up to, which is what the servers must have memory for.
    pub max_run_slots: u32,
    /// The disk that books may take, for the open run and for the kept ones. It bounds the quotas too: see
    /// [`Self::run_slots`].
    pub max_kept_megabytes: u32,
    /// How many books one firm may save between two cutoffs without a pause. Servers cannot tell which book is a
    /// withdrawal, so further ones are only paced, unless the charter [caps them](Charter::caps_books).
    pub max_books_a_run: u32,
    /// How many operators must sign to enrol a firm or replace its key. At least three, since whoever
    /// can replace a key can read that firm's book.
    pub enrolment_signatures: u8,
    /// The most blocks by which an `until-balanced` or `until-optimal` run goes on beyond the fixed schedule.
    /// Each costs a little over half of a fixed run, and colluding firms can make a run use them all.
    pub max_further_blocks: u32,
    /// The seeds of all that is kept are refreshed at the end of every so many runs.
    pub refresh_every_runs: u32,
    /// Clients pad each side of a book to so many slots, as far as the firm's quota holds them: see
    /// [`Self::usual_slots_within`]. A higher number hides more, and makes runs longer.
    pub usual_slots_a_side: u32,
}

impl Limits {
    /// The least quota that is left for a firm which has none of its own.
    pub const LEAST_SHARE: u32 = 32;
    /// What an account takes of a member's memory in the solver, in units of what a slot takes in the join. Those are
    /// never at their peaks together. See `journal/bugs/books-that-do-not-fit.md`.
    pub const SLOTS_AN_ACCOUNT: u64 = 3;
    /// The most that a book takes on a server's disk, for each slot that it counts for.
    pub const KEPT_BYTES_A_SLOT: u64 = 152;
    /// And besides.
    pub const KEPT_BYTES_A_BOOK: u64 = 3584;
    /// The longest request that a server reads.
    pub const MOST_BOOK_BYTES: u32 = 384 << 20;
    /// The circuit numbers the words of its input in 32 bits, and a counted slot brings ten at most.
    const MOST_RUN_SLOTS: u32 = 400_000_000;

    /// The default limits have room for so many firms, with 30 million invoices at a month end.
    pub const USUAL_FIRMS: u32 = 400_000;
    /// No run has room for more at that rate.
    pub const MOST_FIRMS: u32 = 2_200_000;

    /// The default limits, with as much room for each of so many firms as those have for each of [`Self::USUAL_FIRMS`].
    /// They are never lower than the default, which costs nothing until it is used.
    pub fn for_firms(firms: u32) -> Self {
        let usual = Self::default();
        let firms = u64::from(firms.clamp(Self::USUAL_FIRMS, Self::MOST_FIRMS));
        let scale = |limit: u32| (u64::from(limit) * firms / u64::from(Self::USUAL_FIRMS)) as u32;
        Self {
            max_run_slots: scale(usual.max_run_slots),
            max_kept_megabytes: scale(usual.max_kept_megabytes),
            ..usual
        }
    }

    /// [`Self::max_book_slots`], or as many as are sure to fit in a request if those are fewer.
    pub fn sendable_slots(&self) -> u32 {
        let fitting = (u64::from(Self::MOST_BOOK_BYTES) - Self::KEPT_BYTES_A_BOOK) / Self::KEPT_BYTES_A_SLOT;
        self.max_book_slots.min(fitting as u32)
    }

    /// The most slots on a side of the usual shape of a firm with this quota. Each has an account of its own, and
    /// counts twice more for each further closed run that the book must catch up on. So padding needs no spare room
    /// behind three. With more padding, the equal shares of 400,000 firms would not fit in a night.
    pub fn usual_slots_within(&self, quota: u32) -> u32 {
        self.usual_slots_a_side.min(quota / (Self::SLOTS_AN_ACCOUNT as u32 + 4))
    }

    /// What the quotas of so many firms may add up to, in memory and on the disk.
    pub fn run_slots(&self, firms: usize) -> u64 {
        self.kept_slots(firms).min(self.max_run_slots.min(Self::MOST_RUN_SLOTS).into())
    }

    /// The slots that the disk holds for each of [`Self::kept_runs`], in books of so many firms.
    pub fn kept_slots(&self, firms: usize) -> u64 {
        let bytes_a_run = u64::from(self.max_kept_megabytes) * 1_000_000 / self.kept_runs();
        bytes_a_run.saturating_sub(firms as u64 * Self::KEPT_BYTES_A_BOOK) / Self::KEPT_BYTES_A_SLOT
    }

    /// The runs whose books are on the disk: the retained ones, the one in progress and the open one.
    pub fn kept_runs(&self) -> u64 {
        u64::from(self.statement_retention_runs) + 2
    }

    /// See [`Charter::expiry`], of which this is the case without amendments.
    pub(crate) fn expiry(&self, first_run: RunId, abandoned: &[RunId]) -> RunId {
        let mut end = RunId(first_run.0 + u64::from(self.book_expiry_runs));
        for run in abandoned {
            if (first_run..end).contains(run) {
                end = end.next();
            }
        }
        end
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            book_expiry_runs: 30,
            statement_retention_runs: 35,
            max_book_slots: 1 << 23,
            // What fits in 32 GiB: see `docs/size-a-server.md`.
            max_run_slots: 72_000_000,
            // So many slots from 400,000 firms for each kept run, with the longest backups.
            max_kept_megabytes: 460_000,
            max_books_a_run: 100,
            enrolment_signatures: WITNESSES as u8,
            // At most about four times a fixed run: see `journal/guarantees/choosing-and-capping-a-mode.md`.
            max_further_blocks: 4,
            refresh_every_runs: 30,
            // See `journal/bugs/shape-shows-the-size-of-a-book.md`.
            usual_slots_a_side: 32,
        }
    }
}

impl Terms {
    /// Whether a book that has missed several runs catches up on them a batch at a time, and so needs no memory for
    /// their number.
    pub fn catches_up_from_disk(&self) -> bool {
        self.version >= 3
    }

    /// Terms with the usual limits, no auditor and no cutoffs.
    pub fn new(name: &str, currency: &str, operators: Vec<Operator>) -> Self {
        Self {
            version: VERSION,
            name: name.into(),
            currency: currency.into(),
            auditor: None,
            gives_reasons: false,
            hides_members: Since::default(),
            audits_matching: Since::default(),
            schedule: Schedule::on_request(),
            limits: Limits::default(),
            web: Web::default(),
            operators,
        }
    }

    /// Covers all but operators' names and addresses, which each holder of a charter may correct for itself.
    pub(crate) fn digest(&self) -> Digest {
        let Self {
            version,
            name,
            currency,
            auditor,
            gives_reasons,
            hides_members,
            audits_matching,
            schedule,
            limits,
            web,
            operators,
        } = self;
        let keys: Vec<_> = operators.iter().map(|operator| operator.key).collect();
        Digest::of(
            "gridlock v1 charter",
            &(
                version,
                name,
                currency,
                auditor,
                gives_reasons,
                hides_members,
                audits_matching,
                schedule,
                limits,
                &web.page_sha256,
                keys,
            ),
        )
    }

    pub(crate) fn check(&self) -> Result<(), CharterError> {
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        let Self { version, currency, schedule, limits, operators, .. } = self;
        require(*version >= version_of(self), CharterError::VersionTooLow)?;
        require(operators.len() == SERVERS, CharterError::NotSeven(operators.len()))?;
        let is_code = currency.len() == 3 && currency.bytes().all(|letter| letter.is_ascii_uppercase());
        require(is_code, CharterError::Currency(currency.clone()))?;
        require(schedule.zone().is_some(), CharterError::TimeZone(schedule.time_zone.clone()))?;
        require(self.auditor.is_none_or(|key| key.is_usable()), CharterError::Key("the auditor".into()))?;
        for (i, operator) in operators.iter().enumerate() {
            let is_new = operators[..i].iter().all(|earlier| earlier.key != operator.key);
            require(is_new && operator.key.is_usable(), CharterError::Key(operator.name.clone()))?;
            for address in operator.addresses() {
                let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
                require(has_port, CharterError::Address(address.clone()))?;
            }
        }
        let Web { page_sha256, urls } = &self.web;
        let is_hash = |text: &String| text.parse::<Digest>().is_ok();
        let is_url = |url: &String| ["wss://", "ws://"].iter().any(|scheme| url.starts_with(scheme));
        require(
            page_sha256.iter().all(is_hash) && [0, SERVERS].contains(&urls.len()) && urls.iter().all(is_url),
            CharterError::Web,
        )?;
        let signers = usize::from(limits.enrolment_signatures);
        require((WITNESSES..=SERVERS).contains(&signers), CharterError::EnrolmentSignatures)?;
        let counts = [
            limits.book_expiry_runs,
            limits.statement_retention_runs,
            limits.max_book_slots,
            limits.max_run_slots,
            limits.max_kept_megabytes,
            limits.max_books_a_run,
            limits.refresh_every_runs,
        ];
        require(!counts.contains(&0), CharterError::ZeroLimit)?;
        require(limits.run_slots(1) >= Limits::LEAST_SHARE.into(), CharterError::NoRoom)
    }
}

/// Terms that have been checked, and the amendments that led to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charter {
    pub(crate) id: CharterId,
    pub(crate) founding: Terms,
    pub(crate) enactments: Vec<Endorsed<Enactment>>,
    pub(crate) terms: Terms,
    pub(crate) in_force_on: Option<Date>,
}

impl Charter {
    /// Checks the terms, as those of a new cooperative.
    pub fn new(terms: Terms) -> Result<Self, CharterError> {
        terms.check()?;
        let id = CharterId(terms.digest().0);
        Ok(Self { id, founding: terms.clone(), enactments: Vec::new(), terms, in_force_on: None })
    }

    /// What every signature in this cooperative is bound to.
    pub fn id(&self) -> CharterId {
        self.id
    }

    /// What it says now.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// The version in force, if this release lacks it. A client may go on then, but no server.
    pub fn unknown_version(&self) -> Option<u8> {
        Some(self.terms.version).filter(|&version| version > VERSION)
    }

    /// Its limits.
    pub fn limits(&self) -> &Limits {
        &self.terms.limits
    }

    /// Whether the log refuses a firm's books beyond [`Limits::max_books_a_run`], as it did before version 3.
    pub fn caps_books(&self) -> bool {
        self.terms.version < 3
    }

    /// See [`Terms::hides_members`].
    pub fn hides_members(&self) -> bool {
        self.terms.hides_members.0 != Some(false)
    }

    /// Who runs a server, and where.
    pub fn operator(&self, server: ServerId) -> &Operator {
        &self.terms.operators[server.index()]
    }

    /// Where a browser reaches a server.
    pub fn web_url(&self, server: ServerId) -> String {
        let listed = self.terms().web.urls.get(server.index()).cloned();
        listed.unwrap_or_else(|| format!("ws://{}", self.operator(server).address))
    }

    /// Whether all seven are on this machine, as in a trial. Nothing then rests on their being apart.
    pub fn is_a_trial(&self) -> bool {
        let is_loopback = |address: &String| {
            address.starts_with("localhost:")
                || address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
        };
        self.terms.operators.iter().flat_map(Operator::addresses).all(is_loopback)
    }

    /// Fails unless a firm that is to join in a browser has a hash to compare its page with.
    pub fn check_page(&self) -> Result<(), CharterError> {
        let can_be_compared = self.terms.web.page_sha256.is_some() || self.is_a_trial();
        if can_be_compared { Ok(()) } else { Err(CharterError::NoPage) }
    }

    /// The server that has this identity.
    pub fn server_with(&self, key: &PublicKey) -> Option<ServerId> {
        ServerId::ALL.into_iter().find(|&server| self.operator(server).key == *key)
    }
}

/// Why a file is not a charter.
#[derive(Debug, thiserror::Error)]
pub enum CharterError {
    /// The table `web` is wrong.
    #[error(
        "`page_sha256` must be 64 hexadecimal digits, and `urls` none or seven that begin with wss:// or ws://"
    )]
    Web,
    /// It cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// See [`Charter::load`].
    #[error(
        "this copy is over 300 days old, and its operators may have been replaced. Get it from the operators again. If \
         you know that it is current, renew the date in its first line, or the file's if it has none"
    )]
    TooOld,
    /// Its date cannot be read.
    #[error("the date on which it was last known to be in force must be written as 2027-01-31")]
    Date,
    /// See [`Charter::check_page`].
    #[error(
        "this charter names no page, so you cannot tell whether this one is genuine. Ask the operators to add \
         `page_sha256` to it, or use the program gridlock-firm"
    )]
    NoPage,
    /// It is not TOML, or lacks something. The message names the line.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// It has terms that a later release added.
    #[error("the charter has version {0}, and this program reads none after {VERSION}: upgrade it")]
    Version(i64),
    /// An amendment lowers the version, or sets a term of a version that is not in force.
    #[error(
        "the version cannot be lowered, and an amendment of its own must raise it before its terms are used"
    )]
    VersionTooLow,
    /// It lists too many or too few operators.
    #[error("a charter lists exactly seven operators, not {0}")]
    NotSeven(usize),
    /// The currency is not a code.
    #[error("the currency must be three capital letters such as EUR, not {0:?}")]
    Currency(String),
    /// The time zone is unknown.
    #[error(
        "unknown time zone {0:?}: a charter holds UTC or a POSIX rule such as CET-1CEST,M3.5.0,M10.5.0/3. `charter assemble` and `charter amend` write the rule for a name such as Europe/Ljubljana, if it has one"
    )]
    TimeZone(String),
    /// A key is mistyped, or listed twice.
    #[error("the key of {0} is not a valid public key, or is listed twice")]
    Key(String),
    /// An address lacks its port.
    #[error("the address {0:?} must be host:port")]
    Address(String),
    /// Two operators could enrol on their own.
    #[error("limits.enrolment_signatures must be from {WITNESSES} to {SERVERS}")]
    EnrolmentSignatures,
    /// A limit would forbid everything.
    #[error("no limit may be zero")]
    ZeroLimit,
    /// The limits would let no firm be enrolled.
    #[error(
        "the limits leave room for no firm: raise max_run_slots or max_kept_megabytes, or lower statement_retention_runs"
    )]
    NoRoom,
    /// Its history cannot be read, or is not certified.
    #[error("the charter's history is damaged or forged")]
    History,
    /// Its terms are not those of its last amendment.
    #[error(
        "the charter was edited since its last amendment: only `gridlock charter amend` changes its terms"
    )]
    Edited,
    /// An amendment would change what the saved books' amounts mean.
    #[error("no amendment can change the currency")]
    OtherCurrency,
    /// An amendment changes several keys.
    #[error("an amendment replaces one operator at most, and the others keep their places")]
    SeveralReplaced,
    /// An amendment brings back a key.
    #[error("the key of {0} has held a seat before: is this a copy of an old charter?")]
    FormerKey(String),
}
