//! What a firm can ask of its sheet, and why that may be rejected.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::{
    Day, FirmTag, Invoice, Padding, ReferenceTag, Side, normalise_firm_id, normalise_number,
};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{CashChange, CashRejection, Key, LeftByRuns, Moment, Paying, Scope, Sheet};
use crate::Choices;

/// One command's wish.
#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    /// What the firm's files say.
    Files(Files),
    /// Keep these invoices out, whatever files say.
    Withdraw(Which),
    /// The same, for bills that are about to be paid. Each then explains one bank entry, and an unknown number stops
    /// its account.
    Pay(Paying),
    /// Lift what keeps invoices out. They then wait for newer files.
    Undo(Which),
    /// Say that invoices are open. A [`View`](crate::View) makes it.
    Confirm(Confirmation),
    /// Say when invoices will be paid, or take that back.
    PayDay(Which, Option<Day>),
    /// See [`Choices`].
    Choose(Choosing),
    /// See [`Padding`].
    Pad(Padding),
    /// All that a folder of release f74d5809 held.
    Migrate(Box<Sheet>),
    /// Say that the [payment run](super::PaymentRun) with this number was not carried out.
    CancelPaymentRun(u32),
    /// See [`Sheet::due_within_days`].
    DueWithin(Option<u16>),
    /// See [`Cash`](super::Cash).
    Cash(CashChange),
}

/// A person's word on what they were shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// What is open on each invoice.
    pub open_cents: Vec<(Key, u64)>,
    /// Those amounts show the setoffs up to this run.
    pub after: RunId,
    /// The [revision](Sheet::revision) that was shown.
    pub revision: u32,
    /// It answers for all invoices, so also for [marks that are lost](Sheet::marks_lost_on).
    pub is_for_all: bool,
    /// The person has given those amounts, and not only agreed to them.
    pub has_amounts: bool,
}

/// A change in its turn.
#[derive(Clone)]
pub struct Queued {
    /// The change.
    pub change: Change,
    /// When it was given, unless that is just now.
    pub given_ms: Option<u64>,
    /// Its command has failed to save it, so nobody is there to be asked.
    pub is_late: bool,
    /// Its command has failed, and another computer has saved a book since. It may then only restrict, unless it is
    /// files and no later ones were given.
    pub is_overtaken: bool,
}

impl From<Change> for Queued {
    fn from(change: Change) -> Self {
        Self { change, given_ms: None, is_late: false, is_overtaken: false }
    }
}

/// How many invoices a change has named, or why it was left out. A mark for a number that is not listed yet names none.
pub type Outcome = Result<usize, Rejection>;

/// Some invoices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Which {
    /// Every one.
    All,
    /// Those with one firm, as far as they have this number and side. A number must name only one.
    With {
        /// The firm.
        partner: FirmTag,
        /// See [`Key::number`].
        number: Option<u64>,
        /// The side.
        side: Option<Side>,
    },
    /// Just these.
    These(BTreeSet<Key>),
}

impl Which {
    /// [`Self::With`], as a person spells it.
    pub fn with(partner: &str, number: Option<&str>, side: Option<Side>) -> Self {
        let number = number.map(|number| ReferenceTag::of(&normalise_number(number)).0);
        Self::With { partner: FirmTag::of(&normalise_firm_id(partner)), number, side }
    }

    /// One invoice.
    pub fn only(key: Key) -> Self {
        Self::These([key].into())
    }

    /// Whether this one is among them.
    pub fn names(&self, key: &Key) -> bool {
        match self {
            Self::All => true,
            Self::With { partner, number, side } => {
                *partner == key.partner
                    && number.is_none_or(|it| it == key.number)
                    && side.is_none_or(|it| it == key.side)
            }
            Self::These(keys) => keys.contains(key),
        }
    }

    /// Those that it names by number.
    pub(super) fn keys(&self) -> Vec<Key> {
        match *self {
            Self::With { partner, number: Some(number), .. } => {
                let on_both_sides = Side::BOTH.into_iter().map(|side| Key { side, partner, number });
                on_both_sides.filter(|key| self.names(key)).collect()
            }
            Self::These(ref keys) => keys.iter().copied().collect(),
            _ => Vec::new(),
        }
    }

    /// Whether it names each of them by its number.
    pub fn is_by_number(&self) -> bool {
        matches!(self, Self::These(_) | Self::With { number: Some(_), .. })
    }
}

/// New [`Choices`]. What is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choosing {
    /// See [`Choices::stands_days`].
    pub stands_days: Option<Option<u16>>,
    /// See [`Choices::days_before_paying`].
    pub days_before_paying: Option<Option<u16>>,
    /// See [`Choices::tells_partners`].
    pub tells_partners: Option<bool>,
}

impl Choosing {
    /// The choices that result.
    pub fn over(self, old: Choices) -> Choices {
        Choices {
            stands_days: self.stands_days.unwrap_or(old.stands_days),
            days_before_paying: self.days_before_paying.unwrap_or(old.days_before_paying),
            tells_partners: self.tells_partners.unwrap_or(old.tells_partners),
        }
    }
}

impl Choices {
    /// Names only what differs.
    pub fn changes_to(self, new: Self) -> Choosing {
        Choosing {
            stands_days: Some(new.stands_days).filter(|&it| it != self.stands_days),
            days_before_paying: Some(new.days_before_paying).filter(|&it| it != self.days_before_paying),
            tells_partners: Some(new.tells_partners).filter(|&it| it != self.tells_partners),
        }
    }
}

impl From<Choices> for Choosing {
    fn from(Choices { stands_days, days_before_paying, tells_partners }: Choices) -> Self {
        Self {
            stands_days: Some(stands_days),
            days_before_paying: Some(days_before_paying),
            tells_partners: Some(tells_partners),
        }
    }
}

/// The files of one sending, read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Files {
    /// Who gave them.
    pub sender: Sender,
    /// When.
    pub given: Moment,
    /// What they stand for.
    pub extent: Extent,
    /// The last run whose setoffs the exports show, if a person or a row says so.
    pub booked: Option<RunId>,
    /// A person says that the exports are up to date, so they are dated `given`, and their amounts may rise.
    pub is_as_stated: bool,
    /// Lists of open items. What several of them have counts once.
    pub exports: Vec<Export>,
    /// As issued.
    pub einvoices: Vec<Invoice>,
    /// What those ask a payment to quote, beside their numbers.
    pub references: BTreeSet<(Key, String)>,
    /// The bills that an e-invoice says are not paid by a plain transfer.
    pub collected: BTreeSet<Key>,
    /// Those of which only a list says so.
    pub collected_by_lists: BTreeSet<Key>,
    /// Those that a list says are paid by one.
    pub transfers: BTreeSet<Key>,
    /// For each bill that gives any account, its supplier and those on which its documents agree.
    pub accounts: BTreeSet<(FirmTag, Vec<String>)>,
    /// See [`Evidence`].
    pub evidence: Vec<Evidence>,
    /// The invoices that a table's row shows as paid or cancelled.
    pub closed: Vec<Key>,
    /// Those of them that it only lowers, and by how much.
    pub lowered: BTreeMap<Key, u64>,
    /// Each [number](Key::number) that was read without its label, and the one that release f74d5809 read there.
    pub respelled: BTreeSet<(u64, u64)>,
    /// The ledger itself says what is `booked`, by a row.
    pub has_a_booking_row: bool,
    /// See [`Sheet::outside_due`].
    pub outside_due: Option<Day>,
    /// See [`Sheet::outside_digest`].
    pub outside_digest: u32,
}

/// Something that may have lowered a debt, and that is no part of a list's balance. It can only stop offers.
///
/// It *fits* if it names bills that are on offer, or just went through `pay`, and those have room for all of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    /// A hash that is the same in any file that has it. Evidence is news once.
    pub id: u64,
    /// What tells it from others with that id.
    pub sighting: Sighting,
    /// A hash of its file's contents.
    pub file: u64,
    /// What it is.
    pub kind: EvidenceKind,
    /// Whose debts it lowers.
    pub side: Side,
    /// The other firm, if the file gives it exactly. Otherwise it stops the whole side.
    pub partner: Option<FirmTag>,
    /// What it calls that firm. It may be empty.
    pub partner_name: String,
    /// The [numbers](Key::number) that it states as invoices'. They stay out even if their files come later.
    pub numbers: Vec<u64>,
    /// Those of words in its text. They count only where that firm has such an invoice.
    pub words: Vec<u64>,
    /// By how much. If that is not known, it does not fit.
    pub cents: Option<u64>,
    /// Its own number, if it is a credit note of which nothing has been paid out. That lowers a debt by just its amount.
    pub credit_note: Option<u64>,
    /// The amount of a bank entry, even if that may be for other invoices than it names.
    pub entry_cents: Option<u64>,
    /// That of a bank entry. It may quote invoices that are yet to come.
    pub text: String,
    /// When it was booked or issued. A list from a later day knows of a payment.
    pub day: Option<Day>,
}

/// How one source tells of a piece of [`Evidence`]. Both parts are hashes.
///
/// Two references of one source stand for two pieces. Those of two sources, such as a bank's notification and its
/// statement, cannot be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sighting {
    /// The kind of message or document.
    pub source: u16,
    /// What that calls it.
    pub reference: u32,
}

/// What a piece of [`Evidence`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EvidenceKind {
    /// A credit note, a correction, or an e-invoice that names an earlier one. Its buyer and seller may be swapped,
    /// and its debt may be billed anew.
    Note,
    /// A bank entry, or a credit that is added.
    Payment,
    /// A row or a file that is not understood.
    Unread,
    /// A bank entry whose party need not be its payee, such as a payment service. It counts only as a payment to each firm
    /// that has an invoice of just its amount.
    PassedOver,
    /// An e-invoice whose amounts do not add up. Its one word is its own number, and it concerns no other.
    Unexplained,
}

impl Files {
    /// For files that cannot be taken whole: what they show as paid or due sooner, credit or take back, and what they
    /// lack on a side whose exports were all read whole.
    pub fn only_what_they_close_or_lack(mut self, is_whole: impl Fn(&Export) -> bool) -> Option<Self> {
        self.exports.iter_mut().filter(|it| !is_whole(it)).for_each(|it| it.id = Export::PARTIAL);
        let closes_some = !(self.closed.is_empty()
            && self.evidence.is_empty()
            && self.exports.is_empty()
            && self.accounts.is_empty()
            && self.einvoices.is_empty());
        closes_some.then_some(Self { sender: Sender::Watch, extent: Extent::Addition, booked: None, ..self })
    }

    /// Nothing is added but by a person.
    pub fn can_only_close(&self) -> bool {
        (self.sender, self.extent) == (Sender::Watch, Extent::Addition)
    }

    pub(super) fn invoices(&self) -> impl Iterator<Item = &Invoice> {
        self.exports.iter().flat_map(|export| &export.invoices).chain(&self.einvoices)
    }
}

/// Who gives files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// Somebody who says that these invoices are open.
    #[default]
    Person,
    /// A program that finds them in a folder.
    Watch,
}

/// What files stand for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// All that is open.
    #[default]
    Whole,
    /// The same, but an e-invoice could not be read. It may be a credit note, so no new invoice is taken.
    Damaged,
    /// Only their own invoices.
    Addition,
}

/// One list of open items.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Export {
    /// What to call it.
    pub name: String,
    /// A hash of its contents and its time. An export with a known one is *untouched*.
    pub id: u64,
    /// Its time of writing, or the end of an earlier day that is printed in it.
    pub written: Moment,
    /// Only its folder was named, so nobody has said that it is meant.
    pub is_from_a_folder: bool,
    /// What is open.
    pub invoices: Vec<Invoice>,
    /// Its unallocated credits and payments on account, by their own numbers. Those of an addition are evidence.
    pub credits: Vec<(Key, u64)>,
    /// The normalised ids of their firms. A refund outlasts the invoices and statements that could name its firm.
    pub ids_of_credits: BTreeSet<String>,
    /// Its other rows, such as those of non-members, with any tag that stands for the firm. They only tell which
    /// exports are of one ledger. One without any row speaks for both sides.
    pub other_rows: Vec<Key>,
    /// The side that a person has said it is of.
    pub side: Option<Side>,
    /// The [accounts](Key::account) of which a row was read, or left out, by a guess. They show no refund.
    pub guessed: BTreeSet<Key>,
    /// Where it has a row that is not understood and may lower a debt. Those invoices wait for as long as it does.
    pub unclear: BTreeSet<Scope>,
    /// The bills whose payment the ledger has ordered. Only a proposal or a table can pay those.
    pub ordered: BTreeSet<Key>,
    /// A hash of its contents alone, if it is a file.
    pub contents: Option<u32>,
}

impl Export {
    /// The id of one whose absent rows say nothing.
    pub(super) const PARTIAL: u64 = 0;

    pub(super) fn has_invoices_on(&self, side: Side) -> bool {
        self.invoices.iter().any(|it| it.side == side)
    }

    /// Of its invoices and its other rows.
    pub(super) fn keys(&self) -> impl Iterator<Item = Key> {
        self.invoices.iter().map(Key::of).chain(self.other_rows.iter().copied())
    }

    /// Whether it is a list of this side. An empty one is of both.
    pub(super) fn speaks_for(&self, side: Side) -> bool {
        let has = |side| self.has_invoices_on(side) || self.other_rows.iter().any(|it| it.side == side);
        let is_empty = self.invoices.is_empty() && self.other_rows.is_empty() && self.credits.is_empty();
        has(side) || (is_empty && self.side.is_none_or(|own| own == side))
    }
}

/// Why a change was left out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// An export is older than what the sheet knows, is too old to count, or is dated ahead.
    #[error(
        "{name} {why}, so it may list invoices that have been paid. Export your open invoices again, or say that it \
         is up to date (--as-stated)"
    )]
    OldFiles {
        /// The file.
        name: String,
        /// What is wrong with its date.
        why: &'static str,
    },
    /// What is booked must be said.
    #[error(
        "some of these invoices have been set off, most recently in run {0}. Say up to which run your accounts show \
         the setoffs: `--booked-through {0}` for all, `--booked-through 0` for none"
    )]
    SayWhatIsBooked(RunId),
    /// What is said to be booked lies ahead.
    #[error("amounts cannot show the setoffs of run {0}, which has not been published")]
    NotPublished(RunId),
    /// An addition needs a whole list that still counts.
    #[error(
        "your last whole list no longer counts, so nothing can be added to it. Send all your open invoices again"
    )]
    NothingToAddTo,
    /// The same, where a cut in the quota is the cause.
    #[error(
        "a cut in your quota has ended your book, so nothing can be added to it. Send all your open invoices again"
    )]
    BookEnded,
    /// No invoice has that name.
    #[error("no such invoice is listed")]
    NoSuchInvoice,
    /// None that has it is withdrawn or closed.
    #[error("no such invoice is withdrawn or closed. To say what is open on one that waits, use `confirm`")]
    NothingToUndo,
    /// It was never made, is cancelled already, or this computer lacks it.
    #[error("there is no payment run {0}")]
    NoSuchPaymentRun(u32),
    /// A bill and an invoice have it.
    #[error(
        "both you and that firm have issued an invoice with this number. Give --side payable or --side receivable"
    )]
    WhichSide,
    /// A confirmation was made from a view that is out of date.
    #[error(
        "your invoices have changed since you were shown them. Look at them again, and confirm what is open"
    )]
    Outdated,
    /// A confirmation lacks an amount that it [needs](super::Hold::needs_open).
    #[error("the amount of that invoice is in doubt, so say what is open on it (--open)")]
    SayWhatIsOpen,
    /// A confirmation is for more than the files and the setoffs leave.
    #[error(
        "more is confirmed than your files and the setoffs leave of that invoice. Send it with its true amount"
    )]
    MoreThanStated,
    /// A confirmation is for more than a payment run leaves.
    #[error(
        "payment run {} has that bill, and leaves {}.{:02} of it. If the bank has refused or returned that transfer, repeat \
         it there, or first undo it here (`withdraw --undo` with its number)",
        .0.run, .0.cents / 100, .0.cents % 100
    )]
    InPaymentRun(LeftByRuns),
    /// See [`Queued::is_overtaken`].
    #[error("another computer has saved a book since this change was made. Repeat it, if you still mean it")]
    Overtaken,
    /// With it the book was refused as too large.
    #[error("{message}")]
    NoRoom {
        /// That refusal's [code](crate::Error::code).
        code: &'static str,
        /// Its message.
        message: String,
    },
    /// The book was too large without any change, so it was cut down.
    #[error(
        "your book was over its quota, so invoices were left out to save the rest, and perhaps old withdrawals. Ask the \
         operators to raise it, and send your files again"
    )]
    Shed,
    /// The padding that was saved no longer fits.
    #[error(
        "your padding was over your quota, so it now just fills that. Choose it again if the operators raise it"
    )]
    PaddingLowered,
    /// See [`CashRejection`].
    #[error(transparent)]
    Cash(#[from] CashRejection),
}

impl Rejection {
    /// A name for programs, which stays the same when the message is reworded.
    pub fn code(&self) -> &'static str {
        match self {
            Self::OldFiles { .. } => "old_files",
            Self::SayWhatIsBooked(_) => "say_what_is_booked",
            Self::NotPublished(_) => "not_published",
            Self::NothingToAddTo => "book_expired",
            Self::BookEnded => "book_ended",
            Self::NoSuchInvoice | Self::NothingToUndo => "no_such_invoice",
            Self::NoSuchPaymentRun(_) => "no_such_payment_run",
            Self::WhichSide => "which_side",
            Self::Outdated => "outdated",
            Self::SayWhatIsOpen => "say_what_is_open",
            Self::MoreThanStated => "more_than_stated",
            Self::InPaymentRun(_) => "in_payment_run",
            Self::Overtaken => "overtaken",
            Self::Cash(why) => why.code(),
            Self::NoRoom { code, .. } => code,
            Self::Shed | Self::PaddingLowered => "over_quota",
        }
    }
}
