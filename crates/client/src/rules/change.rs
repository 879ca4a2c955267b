//! What a firm can ask of its sheet, and why that may be rejected.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::{
    Day, FirmTag, Invoice, Padding, ReferenceTag, Side, normalise_firm_id, normalise_number,
};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{Key, Mention, Moment, Payments, Sheet, since_3};
use crate::Choices;

/// One command's wish.
#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    /// What the firm's files say.
    Files(Files),
    /// Keep these invoices out, whatever files say.
    Withdraw(Which),
    /// Lift withdrawals, reopen what counts as paid, or forget a credit note that is named by its own number.
    Undo(Which),
    /// Say when invoices will be paid, or take that back.
    PayDay(Which, Option<Day>),
    /// See [`Choices`].
    Choose(Choosing),
    /// See [`Padding`].
    Pad(Padding),
    /// All that a folder of release f74d5809 held.
    Migrate(Box<Sheet>),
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

    pub(super) fn is_by_number(&self) -> bool {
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
    /// E-invoices that take others back.
    pub notes: Vec<Note>,
    /// The invoices that a row shows as paid or cancelled.
    pub closed: Vec<Key>,
    /// Those of them whose payment a bank statement plainly shows, each with what that left of its amount as issued.
    pub unpaid_cents: Vec<(Key, u64)>,
    /// Each [number](Key::number) that was read without its label, and the one that release f74d5809 read there.
    pub respelled: BTreeSet<(u64, u64)>,
    /// The ledger itself says what is `booked`, by a row.
    #[serde(with = "since_3")]
    pub has_a_booking_row: bool,
    /// The [numbers](Key::number) of the exports' credits that have no digit, such as `Payment`.
    #[serde(with = "since_3")]
    pub mere_words: BTreeSet<u64>,
    /// See [`Bank`].
    #[serde(with = "since_3")]
    pub bank: Box<Bank>,
}

/// What must be remembered of the bank statements among some files, since they may have gone by the next.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bank {
    /// A hash of each, and whether it has a question.
    pub statements: BTreeMap<u32, bool>,
    /// For each, what points to the invoices that it may pay.
    pub mentions: BTreeMap<u32, BTreeSet<Mention>>,
    /// What they plainly pay of each e-invoice, as far as they give days.
    pub payments: Vec<(Key, Payments)>,
    /// Their payments were compared with the remainders after this run.
    pub weighed_after: RunId,
    /// If a person has added them, the invoices that were listed then.
    pub compared_with: Option<BTreeSet<Key>>,
    /// The side and the cents of each payment.
    pub amounts: BTreeSet<(Side, u64)>,
    /// Those of them that no invoice explains.
    pub unexplained: BTreeSet<(Side, u64)>,
}

impl Files {
    /// For files that cannot be taken whole: what they show as paid or due sooner, credit or take back, and what they
    /// lack on a side whose exports were all read whole.
    pub fn only_what_they_close_or_lack(mut self, is_whole: impl Fn(&Export) -> bool) -> Option<Self> {
        self.exports.iter_mut().filter(|it| !is_whole(it)).for_each(|it| it.id = Export::PARTIAL);
        let closes_some = !(self.closed.is_empty()
            && self.notes.is_empty()
            && self.exports.is_empty()
            && self.einvoices.is_empty());
        closes_some.then_some(Self { sender: Sender::Watch, extent: Extent::Addition, booked: None, ..self })
    }

    /// Nothing is added but by a person.
    pub(super) fn can_only_close(&self) -> bool {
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
    /// Its unallocated credits and payments on account, by their own numbers.
    pub credits: Vec<(Key, u64)>,
    /// A hash of its contents alone, if it is a file.
    #[serde(with = "since_3")]
    pub contents: Option<u32>,
}

impl Export {
    /// The id of one whose absent rows say nothing.
    pub(super) const PARTIAL: u64 = 0;
}

/// An e-invoice that takes back all or part of others.
#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    /// Its own number, on the side of those others.
    pub key: Key,
    /// What it calls the other firm, normalised like an id. It may be empty.
    pub partner_name: String,
    /// Their [numbers](Key::number), if it gives any.
    pub names: Vec<u64>,
    /// What it does.
    pub kind: NoteKind,
}

impl Note {
    /// See [`NoteKind::Doubt`].
    pub fn doubt(key: Key) -> Self {
        Self { key, partner_name: String::new(), names: Vec::new(), kind: NoteKind::Doubt }
    }
}

/// What a [`Note`] does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum NoteKind {
    /// It lowers the account by so many cents.
    Credit(u64),
    /// It was issued on this day in their place, and is not offered itself.
    Correction(Option<Day>),
    /// It is among the e-invoices, and may bill their debt again.
    Replacement,
    /// It is no e-invoice, but a bank statement that may show [`Note::key`] as paid. That is held back until whole files
    /// come with that statement and without such a note.
    Doubt,
    /// A [correction](Self::Correction) to so many cents.
    CorrectionTo(Option<Day>, u64),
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
    #[error("no such invoice is withdrawn or closed")]
    NothingToUndo,
    /// A bill and an invoice have it.
    #[error(
        "both you and that firm have issued an invoice with this number. Give --side payable or --side receivable"
    )]
    WhichSide,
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
            Self::WhichSide => "which_side",
            Self::Overtaken => "overtaken",
            Self::NoRoom { code, .. } => code,
            Self::Shed | Self::PaddingLowered => "over_quota",
        }
    }
}
