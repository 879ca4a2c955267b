//! What a firm is shown of its sheet. None of it needs the network.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use gridlock_book::{Day, FirmTag, Invoice, Padding, Side};
use gridlock_protocol::{Account, BookId, Refusal, RunId};
use serde::Serialize;

use super::{Basis, Firm, applied::Applied, queue::Entry};
use crate::layout::{counted_slots, lay_out};
use crate::rules::{Change, Key, Offer, REMAINDER_RUNS, Reason, Row, Sheet, offer};
use crate::{Choices, Error};

/// An invoice in a firm's sheet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// As the firm gave it.
    pub invoice: Invoice,
    /// What its amount shows.
    pub basis: Basis,
    /// When it will be paid, if the firm has said so.
    pub pay_day: Option<Day>,
    /// The last date of a run that can set it off, unless it waits for newer files.
    pub last_day: Option<Day>,
}

/// An invoice that offers less than it shows, and why. Its display says what to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldBack {
    /// As it is listed.
    pub invoice: Invoice,
    /// The run that it concerns, or 0.
    pub run: RunId,
    /// Why.
    pub reason: Reason,
}

/// What a firm owes and is owed, whether or not it takes part.
#[derive(Default)]
pub struct Owed {
    /// Each with what is open on it, oldest first.
    pub invoices: Vec<Invoice>,
    /// By how much credits, or setoffs on other numbers, lower each [account](Key::account) beyond that.
    pub credit_cents: BTreeMap<Key, u64>,
}

/// See [`Firm::preview`].
pub struct Preview {
    /// See [`Firm::held_back`].
    pub held_back: Vec<HeldBack>,
    /// See [`Firm::refunds`].
    pub refunds: Vec<Refund>,
    /// What the servers would answer, unless they have spare room for the firm. Only they know that.
    pub over_quota: Option<Refusal>,
}

/// More was settled with one firm than was owed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Refund {
    /// Among payables the firm gets it, and among receivables the firm owes it.
    pub side: Side,
    /// The other firm's id.
    pub counterparty: String,
    /// How much.
    pub amount_cents: u64,
    /// The runs that were taken as unbooked. If they are booked after all, the refund is less.
    pub unbooked_runs: Vec<RunId>,
}

impl Refund {
    /// An account with no invoice and no recent setoff has only a credit, which is none of the cooperative's doing.
    pub(super) fn all_of(offer: &Offer, sheet: &Sheet, partners: &BTreeMap<FirmTag, String>) -> Vec<Self> {
        let named = |refund: &crate::rules::Refund| {
            let first = Key { side: refund.side, partner: refund.partner, number: 0 };
            let listed = sheet.rows.range(first.numbers()).find_map(|(_, row)| row.invoice.as_ref());
            Some(Self {
                side: refund.side,
                counterparty: listed.map(|it| &it.counterparty).or(partners.get(&refund.partner))?.clone(),
                amount_cents: refund.cents,
                unbooked_runs: refund.unbooked_runs.iter().copied().collect(),
            })
        };
        offer.refunds.iter().filter_map(named).collect()
    }
}

impl fmt::Display for HeldBack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { invoice: Invoice { number, counterparty, .. }, run, reason } = self;
        write!(f, "invoice {number} with {counterparty} ")?;
        match reason {
            Reason::Withdrawn => {
                write!(f, "was withdrawn, and is still in your files. If it is open, undo that")
            }
            Reason::Closed => write!(
                f,
                "counts as paid, since its e-invoice was corrected, shown as paid or away from your files, or is as old \
                 as paid ones that have long left them. If it is open, undo that by its number"
            ),
            Reason::Credited => {
                write!(f, "has a credit note. If something is open on it, take that from your accounts")
            }
            Reason::AwaitsFiles => write!(
                f,
                "may have been paid since its file was written. If it is open, export it again or send its e-invoice yourself"
            ),
            Reason::MayBeBooked => write!(
                f,
                "has fallen since run {run}, which set some of it off and is not known to be booked. Book that run, and \
                 say so when you send"
            ),
            Reason::Raised => write!(
                f,
                "shows more than run {run} left of it, so it offers only that remainder for {REMAINDER_RUNS} runs. Check \
                 that you have booked that run"
            ),
            Reason::Shortfall if run.0 == 0 => write!(
                f,
                "is kept out to cover a credit with that firm. Allocate the credit in your accounts, and export again. \
                 Once they have it, take its credit note out of your files"
            ),
            Reason::Shortfall => write!(
                f,
                "is kept out to cover what run {run} has or may set off on an invoice that has gone, shrunk or been \
                 credited. Book that run once it is published, send what is open from your accounts without that \
                 invoice's files, and say that it is booked"
            ),
            Reason::MissingStatement => write!(
                f,
                "may have been set off in runs up to {run}, whose statements are erased or unreadable. Agree the open \
                 amounts with your partners, and send them from your accounts as booked through run {run} or later"
            ),
            Reason::CameBack => write!(
                f,
                "looked paid, in whole or in part, in an earlier export, so this one may be an old copy. If it is \
                 open, say that your files are up to date"
            ),
            Reason::MissingMarks => write!(
                f,
                "may have been withdrawn, given a pay day or credited in a book that is lost or had no room for that. \
                 Repeat those that you gave, and then put the rest back"
            ),
            Reason::UnclearPayment => write!(
                f,
                "may be paid, but a bank statement does not tell. Answer any warning about that statement, and send all your files \
                 again with it"
            ),
            Reason::UnansweredPayment => write!(
                f,
                "may be paid, by a bank statement that could not tell and has left your files. If it is open, put it back"
            ),
            Reason::BilledAnew => write!(
                f,
                "has the amount of an earlier invoice with that firm, and may bill the same debt again. If it is a debt \
                 of its own, put it back"
            ),
            Reason::PaidUnderAnotherId => write!(
                f,
                "has the number of a paid or withdrawn invoice with another id, which may be the same firm's. If it is \
                 open, put it back"
            ),
            Reason::MayBeCorrected => write!(
                f,
                "may be what a correction means that names another invoice with that firm. If it is open in full, put \
                 it back"
            ),
            Reason::OldExport => write!(
                f,
                "is from an export that may be out of date: it is just like an old one, ends before the last, or a newer \
                 one for its side lies beside it. Export again. If it is open all the same, put it back"
            ),
            Reason::BelowRemainder => write!(
                f,
                "may have fallen by a payment, and not by booking run {run}. Check that its amount is without that \
                 setoff. If so, put it back"
            ),
            Reason::PastPayDay => write!(
                f,
                "is past its pay day or due date, and its e-invoice would not show a payment. If it is unpaid, put it back"
            ),
            Reason::MissingBook => write!(
                f,
                "may be set off in run {run} by a book from another computer. Send again when that run is published"
            ),
        }
    }
}

impl Listed {
    fn new(invoice: Invoice, row: &Row, choices: Choices) -> Self {
        let basis = row.exported.map(|it| it.basis).into();
        Self { invoice, basis, pay_day: row.pay_day, last_day: choices.last_day(row) }
    }
}

fn open_rows(sheet: &Sheet) -> impl Fn(&Key, &Row) -> bool {
    let credited = sheet.credited();
    move |key, row| row.is_open() && !credited.contains_key(key)
}

fn listed(sheet: &Sheet) -> Vec<Listed> {
    let listed = |(_, invoice, row): (_, &Invoice, &Row)| Listed::new(invoice.clone(), row, sheet.choices);
    let is_open = open_rows(sheet);
    sheet.listed().into_iter().filter(|(key, _, row)| is_open(key, row)).map(listed).collect()
}

impl Firm {
    pub(super) fn applied(&self) -> Result<Applied, Error> {
        let own = self.own_entries().clone();
        self.apply_queue(&own, None)
    }

    /// The newest book's sheet as of the last fetch or sending, with the queue applied.
    pub fn sheet(&self) -> Result<Sheet, Error> {
        Ok(self.applied()?.sheet)
    }

    /// How much of its size the firm hides.
    pub fn padding(&self) -> Result<Padding, Error> {
        Ok(self.sheet()?.padding)
    }

    /// For how long its invoices take part, and what their other firms are told.
    pub fn choices(&self) -> Result<Choices, Error> {
        Ok(self.sheet()?.choices)
    }

    /// The invoices in that sheet, oldest first, with amounts as they were given. It is without those that are
    /// withdrawn, credited or count as paid.
    pub fn invoices(&self) -> Result<Vec<Listed>, Error> {
        Ok(listed(&self.sheet()?))
    }

    /// The same, with what each would offer after all statements fetched so far. It is without those held back whole.
    pub fn offered(&self) -> Result<Vec<Listed>, Error> {
        let Applied { sheet, facts, .. } = self.applied()?;
        let offered = offer(&sheet, &facts).invoices;
        let open = |(key, invoice, row): (_, &Invoice, _)| {
            let offered = offered.get(&key).filter(|it| it.cents > 0 || it.held_back.is_none())?;
            Some(Listed::new(Invoice { amount_cents: offered.cents, ..invoice.clone() }, row, sheet.choices))
        };
        Ok(sheet.listed().into_iter().filter_map(open).collect())
    }

    /// The invoices of those alone.
    pub fn open_invoices(&self) -> Result<Vec<Invoice>, Error> {
        Ok(self.offered()?.into_iter().map(|listed| listed.invoice).collect())
    }

    /// By that sheet and all statements fetched so far. It has those that are held back, but none that is withdrawn:
    /// that may be paid or disputed.
    pub fn owed(&self) -> Result<Owed, Error> {
        let Applied { sheet, facts, .. } = self.applied()?;
        let lines = BTreeMap::from_iter(offer(&sheet, &facts).owed_cents);
        let mut owed = Owed::default();
        for (key, invoice, row) in sheet.listed() {
            let cents = lines.get(&key).and_then(|&cents| u64::try_from(cents).ok()).unwrap_or(0);
            if cents > 0 && row.is_open() {
                owed.invoices.push(Invoice { amount_cents: cents, ..invoice.clone() });
            }
        }
        for (key, cents) in lines.into_iter().filter(|&(_, cents)| cents < 0) {
            let credit = owed.credit_cents.entry(key.account()).or_default();
            *credit = credit.saturating_add(u64::try_from(-cents).unwrap_or(u64::MAX));
        }
        Ok(owed)
    }

    /// What a sending of this change would do, or why it would fail. It stores nothing.
    /// The account is that of the last fetch, if five servers agreed.
    pub fn preview(&self, change: Change, account: Option<&Account>) -> Result<Preview, Error> {
        let base = self.newest()?.map_or(0, |newest| newest.sequence);
        let last = Entry { name: format!("{}-preview", u64::MAX), base, change };
        let Applied { sheet, facts, mut outcomes, partners, .. } = self.apply_queue(&[last], account)?;
        outcomes.pop().map(|(_, outcome)| outcome).transpose()?;
        let offer = offer(&sheet, &facts);
        let held_back = |(key, invoice, _): (_, &Invoice, _)| {
            let (reason, run) = offer.invoices.get(&key)?.held_back?;
            Some(HeldBack { invoice: invoice.clone(), run, reason })
        };
        let held_back = sheet.listed().into_iter().filter_map(held_back).collect();
        let refunds = Refund::all_of(&offer, &sheet, &partners);
        let mut over_quota = None;
        if let Some(&Account { max_slots, .. }) = account {
            let slots =
                counted_slots(lay_out(sheet, &offer, &facts, self.charter().limits(), max_slots)?.book.shape);
            over_quota = (slots > max_slots.into()).then_some(Refusal::OverQuota { slots, max_slots });
        }
        Ok(Preview { held_back, refunds, over_quota })
    }

    /// The accounts that are below zero, by that sheet and all statements fetched so far.
    pub fn refunds(&self) -> Result<Vec<Refund>, Error> {
        let Applied { sheet, facts, partners, .. } = self.applied()?;
        Ok(Refund::all_of(&offer(&sheet, &facts), &sheet, &partners))
    }

    /// A run that would take an account below zero if it is not booked, where neither a person nor the amounts tell.
    pub fn run_in_doubt(&self) -> Result<Option<RunId>, Error> {
        let Applied { sheet, facts, .. } = self.applied()?;
        Ok(offer(&sheet, &facts).run_in_doubt)
    }

    /// The newest book that is here and is known to be admitted, wherever it was sent from.
    pub fn saved_book(&self) -> Result<Option<BookId>, Error> {
        Ok(self.newest()?.and_then(|book| book.id).filter(|&id| self.directory.has_book(id)))
    }

    /// The invoices and the choices from which a book that is here was made.
    pub fn sent_as(&self, book: BookId) -> Result<(Vec<Listed>, Choices), Error> {
        let book = self.open_book(book)?;
        Ok((listed(&book.sheet), book.sheet.choices))
    }

    /// Calls `visit` with each of those invoices and its [last day](Listed::last_day), in no particular order. For a
    /// large book that is much quicker.
    pub fn visit_sent(
        &self,
        book: BookId,
        mut visit: impl FnMut(Key, &Invoice, Option<Day>),
    ) -> Result<(), Error> {
        let sheet = &self.open_book(book)?.sheet;
        let is_open = open_rows(sheet);
        for (&key, row) in sheet.rows.iter().filter(|(key, row)| is_open(key, row)) {
            row.invoice.iter().for_each(|invoice| visit(key, invoice, sheet.choices.last_day(row)));
        }
        Ok(())
    }

    /// Opens the newest book ahead of its use, as another thread can while files are read. Errors wait for that use.
    pub fn read_ahead(&self) {
        if let Ok(Some(book)) = self.saved_book() {
            self.open_book(book).ok();
        }
    }

    /// What the last setoff left of each number that has had one lately.
    pub fn remainders(&self) -> Result<BTreeMap<Key, u64>, Error> {
        let recent = self.gapless_through()?.unwrap_or_default().0.saturating_sub(REMAINDER_RUNS);
        let lines = self.setoffs_after(RunId(recent))?.into_iter().flat_map(|(_, setoffs)| setoffs.lines);
        Ok(lines.map(|(key, setoff)| (key, setoff.left_cents)).collect())
    }

    /// The runs that are recent or not known to be booked, and that set something off or may have.
    pub fn runs_with_setoffs(&self) -> Result<BTreeSet<RunId>, Error> {
        let Applied { sheet, facts, .. } = self.applied()?;
        let after = sheet.booked.min(sheet.needs_runs_after(facts.published));
        let with_lines =
            self.setoffs_after(after)?.into_iter().filter(|(_, setoffs)| !setoffs.lines.is_empty());
        Ok(with_lines
            .map(|(run, _)| run)
            .chain(facts.missing.map(|it| it.run).filter(|&run| run > after))
            .collect())
    }

    /// Each invoice for which a book that is here offers less than is open.
    pub fn held_back(&self, book: BookId) -> Result<Vec<HeldBack>, Error> {
        let book = self.open_book(book)?;
        if book.remarks.values().all(|remark| remark.held_back.is_none()) {
            return Ok(Vec::new());
        }
        let held_back = |(key, invoice, _): (_, &Invoice, _)| {
            let (reason, run) = book.remarks.get(&key)?.held_back?;
            Some(HeldBack { invoice: invoice.clone(), run, reason })
        };
        Ok(book.sheet.listed().into_iter().filter_map(held_back).collect())
    }

    /// Whether this book is here and its seeds come from the firm's present key. If not, it may be a thief's.
    pub fn is_under_present_key(&self, id: BookId) -> Result<bool, Error> {
        Ok(self.directory.has_book(id) && !self.open_book(id)?.is_under_an_earlier_key)
    }

    /// The recent runs in which a book stood that [cannot be opened](Error::FalseEscrow), unless they are booked.
    pub fn unreadable_runs(&self) -> Result<Vec<RunId>, Error> {
        let mut runs = Vec::from_iter(self.directory.unreadable()?.runs.into_keys());
        if !runs.is_empty() {
            let Applied { sheet, facts, .. } = self.applied()?;
            runs.retain(|&run| run > sheet.booked.max(sheet.needs_runs_after(facts.published)));
        }
        Ok(runs)
    }
}
