//! The one view of a firm's state. Commands and pages show it, and work out none of it. None of it needs the network.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gridlock_book::{Day, FirmTag, Invoice, Padding, Side};
use gridlock_protocol::{Account, BookId, Refusal, RunId};
use serde::Serialize;

use super::{Basis, Firm, HeldBack, applied::Applied, queue::Entry};
use crate::layout::{counted_slots, lay_out};
use crate::rules::{
    Change, Confirmation, Facts, Files, Key, Offer, Reason, Rejection, Row, Sheet, Which, apply, offer,
};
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

/// A firm's invoices, after all its changes and all the statements that it has fetched.
pub struct View {
    /// One for each invoice in its files, oldest first.
    pub lines: Vec<Line>,
    /// By how much credits, or setoffs on other numbers, lower each [account](Key::account) beyond its lines.
    pub credit_cents: BTreeMap<Key, u64>,
    /// The accounts that are below zero.
    pub refunds: Vec<Refund>,
    /// A run that would take an account below zero if it is not booked, of which the firm has not said that.
    pub run_in_doubt: Option<RunId>,
    published: RunId,
    revision: u32,
}

/// One invoice in a [`View`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// What names it.
    pub key: Key,
    /// As the firm gave it.
    pub invoice: Invoice,
    /// What its amount shows.
    pub basis: Basis,
    /// What is left to pay after all published setoffs, whether or not it takes part.
    pub left_cents: u64,
    /// What the next book offers of it, until its last day.
    pub offered_cents: u64,
    /// The runs that its amount does not show, each with its setoff. That is not known of a run that has only closed,
    /// or whose statement is missing.
    pub setoffs: Vec<(RunId, Option<u64>)>,
    /// Those of them that were not published when it was taken out.
    pub late_runs: Vec<RunId>,
    /// Why it is out, waits, or offers less.
    pub held_back: Option<HeldBack>,
    /// The payment run that has it.
    pub payment_run: Option<u32>,
    /// When it will be paid, if the firm has said so.
    pub pay_day: Option<Day>,
    /// The last date of a run that can set it off, unless it has no word.
    pub last_day: Option<Day>,
}

/// The runs that have closed and are not published.
#[derive(Default)]
pub(super) struct ClosedRuns {
    pub runs: Vec<RunId>,
    /// The numbers that they can set off, unless one of their books is not here.
    pub keys: Option<HashSet<Key>>,
}

impl Line {
    /// Whether it is withdrawn, paid or credited.
    pub fn is_out(&self) -> bool {
        self.held_back.as_ref().is_some_and(|it| it.reason.is_final())
    }

    /// Whether it is not out and has something left, even if it is held back.
    pub fn is_owed(&self) -> bool {
        !self.is_out() && self.left_cents > 0
    }

    /// Its invoice, with what is left as the amount.
    pub fn left(&self) -> Invoice {
        Invoice { amount_cents: self.left_cents, ..self.invoice.clone() }
    }

    /// Whether a confirmation is due.
    pub fn is_waiting(&self) -> bool {
        // If its setoff is booked, something is left of it after all.
        let is_due = |it: Reason| it == Reason::MayBeBooked || (it.is_confirmable() && self.left_cents > 0);
        self.held_back.as_ref().is_some_and(|it| is_due(it.reason))
    }

    /// Whether one for many invoices answers that.
    pub fn is_confirmed_with_all(&self) -> bool {
        self.is_waiting() && !self.held_back.as_ref().is_some_and(HeldBack::needs_open)
    }
}

impl View {
    pub(super) fn of(
        sheet: &Sheet,
        facts: &Facts,
        partners: &BTreeMap<FirmTag, String>,
        closed: &ClosedRuns,
    ) -> Self {
        let offer = offer(sheet, facts);
        let missing = facts.missing.map(|it| it.run).filter(|&run| run > known_booked(sheet, facts));
        let line = |(key, invoice, row): (Key, &Invoice, &Row)| {
            let offered = offer.invoices.get(&key)?;
            // An e-invoice shows no setoff.
            let shown = row.exported.map_or(RunId(0), |it| it.basis);
            let published = facts.setoffs_after(shown, &key).iter().map(|it| (it.run, Some(it.cents)));
            let closed =
                closed.runs.iter().filter(|_| closed.keys.as_ref().is_none_or(|it| it.contains(&key)));
            let unknown = missing.into_iter().chain(closed.copied()).filter(|&run| run > shown);
            let setoffs = Vec::from_iter(published.chain(unknown.map(|run| (run, None))));
            Some(Line {
                key,
                invoice: invoice.clone(),
                basis: Some(shown).into(),
                left_cents: offered.left_cents,
                offered_cents: offered.cents,
                late_runs: setoffs
                    .iter()
                    .map(|it| it.0)
                    .filter(|&run| !row.is_open() && run > row.out_after)
                    .collect(),
                setoffs,
                held_back: offered.held_back.map(|hold| HeldBack::new(invoice, hold)),
                payment_run: row.transfer().map(|it| it.run),
                pay_day: row.pay_day,
                last_day: sheet.choices.last_day(row),
            })
        };
        Self {
            lines: sheet.listed().into_iter().filter_map(line).collect(),
            refunds: Refund::all_of(&offer, sheet, partners),
            run_in_doubt: offer.run_in_doubt,
            credit_cents: offer.credit_cents,
            published: facts.published,
            revision: sheet.revision,
        }
    }

    /// That of a firm which has nothing but these files, and says that they are up to date.
    pub fn of_files(mut files: Files) -> Self {
        files.take_the_superseded();
        let facts = Facts::at(files.given);
        let change = Change::Files(Files { is_as_stated: true, booked: None, ..files });
        let (sheet, _) = apply(Sheet::default(), vec![change.into()], &facts);
        Self::of(&sheet, &facts, &BTreeMap::new(), &ClosedRuns::default())
    }

    /// The lines that are [owed](Line::is_owed).
    pub fn owed(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter().filter(|line| line.is_owed())
    }

    /// How many invoices on a side are not out and have something left, and what that is less each account's credits.
    pub fn total(&self, side: Side) -> (usize, u64) {
        let open = || self.owed().filter(|it| it.key.side == side);
        let mut accounts = BTreeMap::<Key, u64>::new();
        for line in open() {
            let sum = accounts.entry(line.key.account()).or_default();
            *sum = sum.saturating_add(line.left_cents);
        }
        let net = |(key, cents): (Key, u64)| {
            cents.saturating_sub(self.credit_cents.get(&key).copied().unwrap_or(0))
        };
        (open().count(), accounts.into_iter().map(net).fold(0, u64::saturating_add))
    }

    /// Each invoice that offers less than it shows, unless it only is not due.
    pub fn held_back(&self) -> Vec<HeldBack> {
        self.lines.iter().filter_map(|line| line.held_back.clone()).filter(HeldBack::needs_telling).collect()
    }

    /// The lines for which a confirmation is due.
    pub fn waiting(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter().filter(|line| line.is_waiting())
    }

    /// The change that says that these invoices are open, and their lines. By number it lifts whatever keeps one out.
    /// Each is open for what is left of it, or else for `open_cents`.
    pub fn confirm(&self, which: &Which, open_cents: Option<u64>) -> Result<(Change, Vec<&Line>), Error> {
        let mut lines = Vec::from_iter(self.lines.iter().filter(|line| which.names(&line.key)));
        let needs_open = |line: &&Line| {
            line.payment_run.is_some() || line.held_back.as_ref().is_some_and(HeldBack::needs_open)
        };
        match which {
            Which::With { .. } | Which::These(_) if lines.is_empty() => Err(Rejection::NoSuchInvoice),
            Which::With { number: Some(_), .. } if lines.len() > 1 => Err(Rejection::WhichSide),
            _ if which.is_by_number() && open_cents.is_none() && lines.iter().any(needs_open) => {
                Err(Rejection::SayWhatIsOpen)
            }
            _ => Ok(()),
        }?;
        lines.retain(|line| which.is_by_number() || line.is_confirmed_with_all());
        let open_cents = open_cents.filter(|_| which.is_by_number());
        let confirmation = Confirmation {
            open_cents: lines.iter().map(|line| (line.key, open_cents.unwrap_or(line.left_cents))).collect(),
            after: self.published,
            revision: self.revision,
            is_for_all: matches!(which, Which::All),
            has_amounts: open_cents.is_some(),
        };
        Ok((Change::Confirm(confirmation), lines))
    }
}

/// A firm without a ledger need not say what it has booked.
pub(super) fn known_booked(sheet: &Sheet, facts: &Facts) -> RunId {
    let without_a_ledger = sheet.ticked_off.max(facts.before_recent_runs());
    if sheet.has_a_ledger() { sheet.booked } else { sheet.booked.max(without_a_ledger) }
}

/// See [`Firm::preview`].
pub struct Preview {
    /// The view that would result.
    pub view: View,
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
    /// An account is below zero by a credit or by a setoff, so its list or a statement gives its firm's id.
    pub(super) fn all_of(offer: &Offer, sheet: &Sheet, partners: &BTreeMap<FirmTag, String>) -> Vec<Self> {
        let of_credits = BTreeMap::from_iter(sheet.ids_of_credits.iter().map(|id| (FirmTag::of(id), id)));
        let named = |refund: &crate::rules::Refund| {
            let first = Key { side: refund.side, partner: refund.partner, number: 0 };
            let listed = sheet.rows.range(first.numbers()).find_map(|(_, row)| row.invoice.as_ref());
            let id = listed.map(|it| &it.counterparty).or(partners.get(&refund.partner));
            Some(Self {
                side: refund.side,
                counterparty: id.or(of_credits.get(&refund.partner).copied())?.clone(),
                amount_cents: refund.cents,
                unbooked_runs: refund.unbooked_runs.iter().copied().collect(),
            })
        };
        offer.refunds.iter().filter_map(named).collect()
    }
}

impl Listed {
    fn new(invoice: Invoice, row: &Row, choices: Choices) -> Self {
        let basis = row.exported.map(|it| it.basis).into();
        Self { invoice, basis, pay_day: row.pay_day, last_day: choices.last_day(row) }
    }
}

fn listed(sheet: &Sheet) -> Vec<Listed> {
    let listed = |(_, invoice, row): (_, &Invoice, &Row)| Listed::new(invoice.clone(), row, sheet.choices);
    sheet.listed().into_iter().filter(|(.., row)| row.is_open()).map(listed).collect()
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

    /// By that sheet and all statements fetched so far. Only an account tells of closed runs.
    pub fn view(&self, account: Option<&Account>) -> Result<View, Error> {
        let Applied { sheet, facts, partners, .. } = self.applied()?;
        Ok(View::of(&sheet, &facts, &partners, &self.closed_runs(account)?))
    }

    /// The same of a book that is here, without the queue. Unlike the next book, it may be one under an earlier key.
    pub fn view_of(&self, book: BookId, account: Option<&Account>) -> Result<View, Error> {
        let sheet = &self.open_book(book)?.sheet;
        let published = self.gapless_through()?.unwrap_or_default();
        let (facts, _, partners) =
            self.facts_after(sheet.needs_runs_after(self.before_recent_runs(published)))?;
        Ok(View::of(sheet, &facts, &partners, &self.closed_runs(account)?))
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
        let offered = |Line { invoice, basis, offered_cents, held_back, pay_day, last_day, .. }| {
            let invoice = Invoice { amount_cents: offered_cents, ..invoice };
            (offered_cents > 0 || held_back.is_none()).then_some(Listed { invoice, basis, pay_day, last_day })
        };
        Ok(self.view(None)?.lines.into_iter().filter_map(offered).collect())
    }

    /// The invoices of those alone.
    pub fn open_invoices(&self) -> Result<Vec<Invoice>, Error> {
        Ok(self.offered()?.into_iter().map(|listed| listed.invoice).collect())
    }

    /// What a sending of this change would do, or why it would fail. It stores nothing.
    /// The account is that of the last fetch, if five servers agreed.
    pub fn preview(&self, change: Change, account: Option<&Account>) -> Result<Preview, Error> {
        let base = self.newest()?.map_or(0, |newest| newest.sequence);
        let last = Entry { name: format!("{}-preview", u64::MAX), base, change };
        let Applied { sheet, facts, mut outcomes, partners, .. } = self.apply_queue(&[last], account)?;
        outcomes.pop().map(|(_, outcome)| outcome).transpose()?;
        let view = View::of(&sheet, &facts, &partners, &self.closed_runs(account)?);
        let mut over_quota = None;
        if let Some(&Account { max_slots, .. }) = account {
            let offer = offer(&sheet, &facts);
            let slots =
                counted_slots(lay_out(sheet, &offer, &facts, self.charter().limits(), max_slots)?.book.shape);
            over_quota = (slots > max_slots.into()).then_some(Refusal::OverQuota { slots, max_slots });
        }
        Ok(Preview { held_back: view.held_back(), refunds: view.refunds.clone(), view, over_quota })
    }

    /// The accounts that are below zero, by that sheet and all statements fetched so far.
    pub fn refunds(&self) -> Result<Vec<Refund>, Error> {
        let Applied { sheet, facts, partners, .. } = self.applied()?;
        Ok(Refund::all_of(&offer(&sheet, &facts), &sheet, &partners))
    }

    /// A run that would take an account below zero if it is not booked, of which the firm has not said that.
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
        for (&key, row) in sheet.rows.iter().filter(|(_, row)| row.is_open()) {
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
        let recent = self.before_recent_runs(self.gapless_through()?.unwrap_or_default());
        let lines = self.setoffs_after(recent)?.into_iter().flat_map(|(_, setoffs)| setoffs.lines);
        Ok(lines.map(|(key, setoff)| (key, setoff.left_cents)).collect())
    }

    /// The runs that are recent or not known to be booked, and that set something off or may have.
    pub fn runs_with_setoffs(&self) -> Result<BTreeSet<RunId>, Error> {
        let Applied { sheet, facts, .. } = self.applied()?;
        let after = sheet.booked.min(sheet.needs_runs_after(facts.before_recent_runs()));
        let with_lines =
            self.setoffs_after(after)?.into_iter().filter(|(_, setoffs)| !setoffs.lines.is_empty());
        Ok(with_lines
            .map(|(run, _)| run)
            .chain(facts.missing.map(|it| it.run).filter(|&run| run > after))
            .collect())
    }

    /// Each invoice for which a book that is here offers less than is open, unless it only is not due.
    pub fn held_back(&self, book: BookId) -> Result<Vec<HeldBack>, Error> {
        let book = self.open_book(book)?;
        if book.remarks.values().all(|remark| remark.held_back.is_none()) {
            return Ok(Vec::new());
        }
        let held_back = |(key, invoice, _)| Some(HeldBack::new(invoice, book.remarks.get(&key)?.held_back?));
        Ok(book.sheet.listed().into_iter().filter_map(held_back).filter(HeldBack::needs_telling).collect())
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
            runs.retain(|&run| run > sheet.booked.max(sheet.needs_runs_after(facts.before_recent_runs())));
        }
        Ok(runs)
    }
}
