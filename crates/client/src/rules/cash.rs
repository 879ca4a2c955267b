//! Cash: prefunded deposits with a *fund*, which is a member like any other.
//!
//! A fund and each of its users list two rows with each other. The fund owes the *deposit*. The user nominally owes the
//! *room*. A setoff on the first lowers the user's balance, and one on the second raises it.
//!
//! **A cent of a deposit is spent once.** That rests on the fund's book alone:
//!
//! 1. A row's number never changes. So servers take from it all that runs set off since its book was made, and a book
//!    spends no more than it lists, however long it stands and however many runs had closed before it.
//! 2. The bank gives only totals since an account was opened, and the setoffs are counted here. So a file that is given
//!    twice changes nothing, and one that is old or disagrees is refused.
//! 3. What is asked for leaves the deposit at once. It is *released* only by a book before which no run is in progress,
//!    and is never offered again.
//! 4. All that is in the [sheet](super::Sheet), so computers that race build on each other's books.
//! 5. If a setoff may be unknown, nothing is offered or released until a person states the accounts anew.
//!
//! `journal/offers/cash.md` has the argument.

use std::collections::BTreeMap;

use gridlock_book::{Entry, FirmTag, Invoice, MAX_AMOUNT_CENTS, ReferenceTag, Side, normalise_firm_id};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::Key;

/// What a statement calls the net line of an account.
const CASH_NUMBER: &str = "Gridlock cash";
const CASH_NAME: &str = "Cash account";

/// That of both rows. No invoice has it, since no normalised number has a space.
fn reference() -> ReferenceTag {
    static TAG: std::sync::LazyLock<ReferenceTag> = std::sync::LazyLock::new(|| ReferenceTag::of("cash row"));
    *TAG
}

/// A firm's accounts: a fund's with its users, or a user's one with its fund.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cash {
    /// Whether the firm is the fund.
    pub is_fund: bool,
    /// The accounts show the setoffs up to this run. There is none once a setoff may be unknown.
    pub basis: Option<RunId>,
    /// When a person last stated them.
    pub stated_ms: u64,
    /// By the other firm.
    pub accounts: BTreeMap<FirmTag, CashAccount>,
}

/// One user's money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CashAccount {
    /// The other firm's.
    pub id: String,
    /// As of the [basis](Cash::basis).
    pub totals: Totals,
    /// How much of [`Totals::asked_cents`] no run can spend any more. It never falls.
    pub released_cents: u64,
    /// The fund's last file had it. Otherwise it takes no part.
    pub is_listed: bool,
}

/// What has passed through an account since it was opened, and its limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// All that the user has paid in.
    pub paid_in_cents: u64,
    /// All that it has asked to be paid out, whether or not that has been done.
    pub asked_cents: u64,
    /// All that runs have added, less what they have spent.
    pub posted_cents: i64,
    /// No run raises the deposit above this.
    pub limit_cents: u64,
    /// How often the fund has lowered one of the first two. That tells a row from before a correction from a later one.
    pub corrections: u32,
}

/// One command's wish.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CashChange {
    /// A fund's file.
    Accounts {
        /// Each user's id and totals.
        users: Vec<(String, Totals)>,
        /// They show the setoffs up to this run.
        posted_through: RunId,
        /// A person says that their postings are right, whatever the sheet has.
        is_restated: bool,
    },
    /// A user opens its account, or states it anew.
    Join {
        /// The fund's id.
        fund: String,
        /// What the fund shows.
        totals: Totals,
        /// That shows the setoffs up to this run.
        posted_through: RunId,
    },
    /// A user pays in, asks for a pay-out or changes its limit. [`Totals::posted_cents`] plays no part.
    Amend {
        /// What it was shown.
        from: Totals,
        /// What it wants.
        to: Totals,
    },
    /// A user without a deposit stops taking part.
    Leave,
}

/// What the rules know of the runs, beside [`Facts::published`](super::Facts::published).
#[derive(Clone, Default)]
pub struct CashFacts {
    /// The net setoffs with their runs. Those up to [`Cash::basis`] may be left out.
    pub setoffs: Vec<(RunId, Key, u64)>,
    /// A setoff up to this run may be lost, erased or unreadable.
    pub known_after: RunId,
    /// When this folder last found that the servers were put back from old copies.
    pub put_back_ms: u64,
    /// Five servers have just said that every closed run is published or abandoned.
    pub is_quiet: bool,
}

/// Why a [`CashChange`] was left out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum CashRejection {
    #[error(
        "this book has no accounts that can be relied on: the fund is new, or has been through a new key, a restore or \
         a long absence. Check your file against your ledger, and give it with --restate"
    )]
    NotStated,
    #[error(
        "you have no account with a fund here, or it is in doubt. Give `cash join` the balance that the fund shows"
    )]
    NotJoined,
    #[error("a fund cannot use a fund, and a firm can use only one at a time")]
    OtherRole,
    #[error(
        "the setoffs up to run {0} are not all known here, so give amounts that show that run or a later one"
    )]
    UnknownRuns(RunId),
    #[error("amounts cannot show the setoffs of run {0}, which has not been published")]
    NotPublished(RunId),
    #[error(
        "the postings of {0} are not those of the runs. Check them, and the run up to which they are posted"
    )]
    Disagrees(String),
    #[error(
        "a total of {0} is lower than in an earlier file. Give today's file. To correct a mistake, raise that row's `corrections`"
    )]
    Fallen(String),
    #[error("a file that restates the accounts must have all that were ever opened, and this lacks {0}")]
    Lacks(String),
    #[error("more has been released to {0} than this file says it has asked for. Give today's file")]
    AlreadyReleased(String),
    #[error(
        "your deposit would be forgotten here. First take it out with `cash pay-out`, and ask the fund for it"
    )]
    HasDeposit,
    #[error(
        "this is from an earlier command, or the account has changed since. Repeat it, if you still mean it"
    )]
    Outdated,
}

impl CashRejection {
    /// See [`Rejection::code`](super::Rejection::code).
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotStated => "not_stated",
            Self::NotJoined => "not_joined",
            Self::OtherRole => "other_role",
            Self::UnknownRuns(_) => "missing_statement",
            Self::NotPublished(_) => "not_published",
            Self::Disagrees(_) => "postings_disagree",
            Self::Fallen(_) | Self::AlreadyReleased(_) => "old_files",
            Self::Lacks(_) => "lacks_an_account",
            Self::HasDeposit => "has_deposit",
            Self::Outdated => "outdated",
        }
    }
}

impl Totals {
    /// All that is the user's or has been paid out.
    fn funds(self) -> i128 {
        i128::from(self.paid_in_cents) + i128::from(self.posted_cents)
    }

    /// What runs may spend.
    pub fn deposit_cents(self) -> u64 {
        (self.funds() - i128::from(self.asked_cents)).clamp(0, MAX_AMOUNT_CENTS.into()) as u64
    }

    /// What runs may add. It counts on nothing being spent, since the deposit may not match.
    pub fn room_cents(self) -> u64 {
        self.limit_cents.min(MAX_AMOUNT_CENTS).saturating_sub(self.deposit_cents())
    }
}

impl CashAccount {
    /// What the fund holds for the user once all that is released has been paid.
    pub fn balance_cents(&self) -> i128 {
        self.totals.funds() - i128::from(self.released_cents)
    }
}

/// The runs as one sending knows them.
#[derive(Clone, Copy)]
pub struct Runs<'a> {
    /// The latest that is published.
    pub published: RunId,
    /// See [`CashFacts`].
    pub facts: &'a CashFacts,
}

impl Runs<'_> {
    /// Adds to each account what the published runs after this one have moved.
    fn post(self, after: RunId, cash: &mut Cash) {
        for &(_, key, cents) in self.facts.setoffs.iter().filter(|it| after < it.0 && it.0 <= self.published)
        {
            let moved = movement(cash.is_fund, key.side, cents);
            if let Some(account) = cash.accounts.get_mut(&key.partner) {
                account.totals.posted_cents = account.totals.posted_cents.saturating_add(moved);
            }
        }
        cash.basis = Some(after.max(self.published));
    }

    /// Fails unless all setoffs after this run are known.
    pub(crate) fn check(self, through: RunId) -> Result<(), CashRejection> {
        if through > self.published {
            return Err(CashRejection::NotPublished(through));
        }
        if through < self.facts.known_after {
            return Err(CashRejection::UnknownRuns(self.facts.known_after));
        }
        Ok(())
    }

    /// Accounts as somebody has stated them, brought up to date.
    fn stated(
        self,
        is_fund: bool,
        all: Vec<(String, Totals)>,
        through: RunId,
        now_ms: u64,
    ) -> Result<Cash, CashRejection> {
        self.check(through)?;
        let account = |(id, totals): (String, Totals)| {
            let id = normalise_firm_id(&id);
            (FirmTag::of(&id), CashAccount { id, totals, released_cents: 0, is_listed: true })
        };
        let accounts = all.into_iter().map(account).collect();
        let mut cash = Cash { is_fund, basis: None, stated_ms: now_ms.max(self.facts.put_back_ms), accounts };
        self.post(through, &mut cash);
        Ok(cash)
    }
}

impl CashChange {
    /// Whether both ask for the same.
    pub(crate) fn repeats(&self, earlier: &Self) -> bool {
        let unposted = |it: &Totals| Totals { posted_cents: 0, ..*it };
        match (self, earlier) {
            (Self::Amend { from, to }, Self::Amend { from: earlier_from, to: earlier_to }) => {
                [from, to].map(unposted) == [earlier_from, earlier_to].map(unposted)
            }
            _ => self == earlier,
        }
    }

    /// It looks at no setoff up to this run.
    pub(crate) fn needs_runs_after(&self) -> Option<RunId> {
        match *self {
            Self::Accounts { posted_through, .. } | Self::Join { posted_through, .. } => Some(posted_through),
            Self::Amend { .. } | Self::Leave => None,
        }
    }

    /// What becomes of accounts that have [caught up](Cash::catch_up). A change `is_stale` if its own command has failed.
    pub fn apply(
        self,
        old: Option<&Cash>,
        is_stale: bool,
        runs: Runs,
        now_ms: u64,
    ) -> Result<Option<Cash>, CashRejection> {
        let is_a_funds = matches!(self, Self::Accounts { .. });
        if old.is_some_and(|old| old.is_fund != is_a_funds) {
            return Err(CashRejection::OtherRole);
        }
        let reliable = old.filter(|old| old.basis.is_some());
        match self {
            Self::Leave => old.map_or(Ok(()), Cash::check_leaving).map(|()| None),
            _ if is_stale => Err(CashRejection::Outdated),
            Self::Accounts { users, posted_through, is_restated } => {
                if !is_restated && reliable.is_none() {
                    return Err(CashRejection::NotStated);
                }
                let mut new = runs.stated(true, users, posted_through, now_ms)?;
                old.map_or(Ok(()), |old| new.follow(old, is_restated))?;
                Ok(Some(new))
            }
            Self::Join { fund, totals, posted_through } => {
                let new = runs.stated(false, vec![(fund, totals)], posted_through, now_ms)?;
                let is_another = old.is_some_and(|old| !old.accounts.keys().eq(new.accounts.keys()));
                if is_another { Err(CashRejection::OtherRole) } else { Ok(Some(new)) }
            }
            Self::Amend { from, to } => {
                let mut new = reliable.ok_or(CashRejection::NotJoined)?.clone();
                for CashAccount { totals, .. } in new.accounts.values_mut() {
                    let [from, to] = [from, to].map(|it| Totals { posted_cents: totals.posted_cents, ..it });
                    if ![from, to].contains(totals) {
                        return Err(CashRejection::Outdated);
                    }
                    *totals = to;
                }
                Ok(Some(new))
            }
        }
    }
}

impl Cash {
    /// Fails while a user is known to have a deposit.
    pub fn check_leaving(&self) -> Result<(), CashRejection> {
        let has_a_deposit = self.accounts.values().any(|it| it.totals.deposit_cents() > 0);
        if has_a_deposit && self.basis.is_some() { Err(CashRejection::HasDeposit) } else { Ok(()) }
    }

    /// Counts the runs that have been published since, or gives up if one may be unknown.
    pub fn catch_up(&mut self, runs: Runs) {
        let is_whole =
            |&basis: &RunId| basis >= runs.facts.known_after && self.stated_ms >= runs.facts.put_back_ms;
        match self.basis.filter(is_whole) {
            Some(basis) => runs.post(basis, self),
            None => self.basis = None,
        }
    }

    /// Checks a fund's new accounts against those before, and takes over what its file does not say.
    fn follow(&mut self, old: &Self, is_restated: bool) -> Result<(), CashRejection> {
        for (&user, was) in &old.accounts {
            let Some(account) = self.accounts.get_mut(&user) else {
                // If it were forgotten, an old file could open it anew.
                if is_restated {
                    return Err(CashRejection::Lacks(was.id.clone()));
                }
                self.accounts.insert(user, CashAccount { is_listed: false, ..was.clone() });
                continue;
            };
            account.released_cents = was.released_cents;
            let (new, old) = (account.totals, was.totals);
            let has_fallen = new.paid_in_cents < old.paid_in_cents || new.asked_cents < old.asked_cents;
            if new.asked_cents < was.released_cents {
                return Err(CashRejection::AlreadyReleased(was.id.clone()));
            } else if new.corrections < old.corrections || (new.corrections == old.corrections && has_fallen)
            {
                return Err(CashRejection::Fallen(was.id.clone()));
            } else if !is_restated && new.posted_cents != old.posted_cents {
                return Err(CashRejection::Disagrees(was.id.clone()));
            }
        }
        if !is_restated {
            self.stated_ms = old.stated_ms;
        }
        Ok(())
    }

    /// Call it for the accounts from which a book is made. It counts only once that book is saved for the open run.
    pub fn release(&mut self, runs: Runs) {
        if runs.facts.is_quiet && self.basis == Some(runs.published) {
            for account in self.accounts.values_mut().filter(|it| it.is_listed) {
                let covered = account.totals.funds().clamp(0, account.totals.asked_cents.into()) as u64;
                account.released_cents = account.released_cents.max(covered);
            }
        }
    }

    /// Two for each account, whatever they offer, so that the shape tells nothing of that.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.accounts.iter().flat_map(move |(&counterparty, account)| {
            Side::BOTH.map(|side| {
                let amount_cents = match account.totals {
                    _ if self.basis.is_none() || !account.is_listed => 0,
                    totals if side == side_of_deposits(self.is_fund) => totals.deposit_cents(),
                    totals => totals.room_cents(),
                };
                Entry { side, counterparty, reference: reference(), amount_cents }
            })
        })
    }
}

fn side_of_deposits(is_fund: bool) -> Side {
    if is_fund { Side::Payable } else { Side::Receivable }
}

/// By how much a setoff on this side raises the user's balance.
pub fn movement(is_fund: bool, side: Side, cents: u64) -> i64 {
    let cents = i64::try_from(cents).unwrap_or(i64::MAX);
    if side == side_of_deposits(is_fund) { -cents } else { cents }
}

impl Key {
    /// Whether it is a deposit's or a room's.
    pub fn is_cash(&self) -> bool {
        self.number == reference().0
    }
}

/// One run's setoffs on deposits and rooms, as at most one line for each account. A run sets an unused deposit off against
/// its own room, which moves nothing.
pub(crate) fn net_lines(setoffs: impl IntoIterator<Item = (Key, u64)>) -> impl Iterator<Item = (Key, u64)> {
    let mut accounts = BTreeMap::<FirmTag, [u64; 2]>::new();
    for (key, cents) in setoffs.into_iter().filter(|(key, _)| key.is_cash()) {
        let sum = &mut accounts.entry(key.partner).or_default()[key.side as usize];
        *sum = sum.saturating_add(cents);
    }
    accounts.into_iter().filter(|(_, sides)| sides[0] != sides[1]).map(|(partner, [payable, receivable])| {
        let side = if payable > receivable { Side::Payable } else { Side::Receivable };
        (Key { side, partner, number: reference().0 }, payable.abs_diff(receivable))
    })
}

/// A net line as a statement shows it.
pub(crate) fn cash_line(side: Side, counterparty: String, cents: u64) -> (Invoice, gridlock_book::Line) {
    let invoice = Invoice {
        side,
        counterparty,
        number: CASH_NUMBER.into(),
        amount_cents: cents,
        name: CASH_NAME.into(),
        issued: String::new(),
        due: String::new(),
    };
    (invoice, gridlock_book::Line { open_cents: cents, setoff_cents: cents, told: gridlock_book::Told::Cash })
}
