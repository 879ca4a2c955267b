//! One firm's nightly routine, on its directory.

mod amended;
mod charter;
mod fetch;
mod members;
mod new_key;
mod newer;
mod notices;
mod remembered;
mod send;
mod verify;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    path::Path,
    time::Duration,
};

use gridlock_book::{Day, Entry, Invoice, Line, Padding, Side};
use gridlock_protocol::{
    Account, BookHeader, BookId, Charter, FirmId, Invalid, PublicKey, Publication, RunId, Saved, SecretKey,
    day_of,
};
use serde::Serialize;

pub use self::{
    amended::{Amended, Scope},
    fetch::Fetched,
    members::Members,
    newer::BookRef,
    remembered::{PartnerDays, PayDays, Remembered},
};
use crate::{
    Basis, Choices, Client, Doubt, Error, Listed, Owner, Reason, SealedBook,
    backup::OpenBook,
    directory::{Directory, Profile},
    history::{EVERY_RUN, History, Offer, key},
    keeps_pay_day,
};

/// A firm and its files. Edits change only the list on this machine, until [`Self::send`].
#[derive(Clone)]
pub struct Firm {
    directory: Directory,
    id: FirmId,
    owner: Owner,
    client: Client,
}

/// What one run did for one firm. It has been verified against the charter.
#[derive(Clone)]
pub struct Statement {
    /// The run.
    pub run: RunId,
    /// Present if this is the sum of erased statements, from that run up to `run`, as later statements
    /// and books show it. It is booked like any other, and has only the invoices with a setoff.
    pub summed_from: Option<RunId>,
    /// It is such a sum, and may lack some setoffs of those runs: see [`Firm::incomplete_through`].
    pub is_incomplete: bool,
    /// The book that the firm had in it, or for a sum in the next run with a statement.
    pub book: BookId,
    /// Whether the result was proved optimal, where the run's mode says.
    pub certified: Option<bool>,
    /// Each invoice as it was listed, with what was open and what was set off.
    pub lines: Vec<(Invoice, Line)>,
}

/// What [`Firm::verify`] found in order.
#[derive(Clone, Debug, Serialize)]
pub struct Verified {
    /// The books with five receipts.
    pub saved_books: usize,
    /// The runs with a statement.
    pub statements: Vec<RunId>,
}

impl Firm {
    /// Sets up a directory for a firm. `id` must be spelt as it is enrolled, which for
    /// `gridlock charter enrol` is as [`gridlock_book::normalise_firm_id`] spells it.
    pub fn create(path: &Path, charter: &Charter, id: FirmId, key: &SecretKey) -> Result<Self, Error> {
        let profile =
            Profile { id, charter: charter.id(), padding: Padding::default(), choices: Choices::default() };
        Directory(path.into()).create(charter, charter::confirmed_at_s(charter)?, &profile, key)?;
        Self::open(path)
    }

    /// Whether a firm has been set up in this directory.
    pub fn exists(path: &Path) -> bool {
        Directory(path.into()).has_a_firm()
    }

    /// Opens a firm's directory.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let directory = Directory(path.into());
        let (Profile { id, charter: joined, .. }, charter) = (directory.profile()?, directory.charter()?);
        if charter.id() != joined {
            return Err(Error::OtherCharter);
        }
        let owner = Owner { tag: id.tag(), key: directory.key()? };
        let client = Client::new(charter).for_a_member(directory.newest().is_ok_and(|it| it.is_some()));
        Ok(Self { client, directory, id, owner })
    }

    /// Sets how long the servers are tried before an operation fails.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { client: self.client.with_timeout(timeout), ..self }
    }

    /// See [`Client::paced`].
    pub fn paced(self, step: Duration) -> Self {
        Self { client: self.client.paced(step), ..self }
    }

    /// The same, for a caller to whom an incomplete [fetch](Self::fetch_statements) is a failure. It waits for five
    /// servers until the timeout, and not only for two seconds after the first.
    pub fn patient(self) -> Self {
        Self { client: self.client.patient(), ..self }
    }

    /// The firm's id.
    pub fn id(&self) -> &FirmId {
        &self.id
    }

    /// The key to be enrolled.
    pub fn public_key(&self) -> PublicKey {
        self.owner.key.public()
    }

    /// Its cooperative.
    pub fn charter(&self) -> &Charter {
        self.client.charter()
    }

    /// Its connections.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// A file that the application keeps in the firm's directory, if it is there.
    pub fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        self.directory.read_if_there(name)
    }

    /// Replaces such a file. Its name must not be one of ours.
    pub fn write_file(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        self.directory.write(name, bytes)
    }

    /// Locks an empty file of the application's, or fails with [`Error::InUse`].
    #[cfg(not(target_family = "wasm"))]
    pub fn lock_file(&self, name: &str) -> Result<crate::Lock, Error> {
        self.directory.lock_file(name)
    }

    /// How much of its size the firm hides.
    pub fn padding(&self) -> Result<Padding, Error> {
        Ok(self.directory.profile()?.padding)
    }

    /// Sets how much of its size the firm hides, from the next book on.
    pub fn set_padding(&self, padding: Padding) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        self.directory.write_profile(&Profile { padding, ..self.directory.profile()? })
    }

    /// For how long its invoices take part, and what their other firms are told.
    pub fn choices(&self) -> Result<Choices, Error> {
        Ok(self.directory.profile()?.choices)
    }

    /// Sets those, from the next book on.
    pub fn set_choices(&self, choices: Choices) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        if choices != self.choices()? && !self.invoices()?.is_empty() {
            self.directory.write_unsaved(true)?;
        }
        self.note_own_choices(choices)?;
        self.directory.write_profile(&Profile { choices, ..self.directory.profile()? })
    }

    /// The date in the charter's time zone, by this machine's clock.
    pub fn today(&self) -> Day {
        let now =
            jiff::Timestamp::from_second(gridlock_net::runtime::unix_seconds() as i64).unwrap_or_default();
        day_of(self.charter().terms().schedule.date_at(now))
    }

    /// The list and the choices from which a book that is here was made.
    pub fn sent_as(&self, book: BookId) -> Result<(Vec<Listed>, Choices), Error> {
        let OpenBook { rows, choices, .. } = self.open_book(&self.directory.book(book)?)?;
        Ok((rows.into_iter().map(|row| row.listed).collect(), choices))
    }

    /// The list, with amounts as they were given.
    pub fn invoices(&self) -> Result<Vec<Listed>, Error> {
        self.directory.invoices()
    }

    /// Whether the list or the choices have changed, or a sending has begun, since a book was last saved or recovered.
    /// The servers may then use the earlier book, until [`Self::send`] succeeds.
    pub fn has_unsaved_changes(&self) -> Result<bool, Error> {
        self.directory.is_unsaved()
    }

    /// The newest book that is here and is known to be admitted, wherever it was sent from.
    pub fn saved_book(&self) -> Result<Option<BookId>, Error> {
        let own = self.receipts()?.pop().map(|saved| (saved.admission.sequence, Some(saved.admission.book)));
        let newest = own.max(self.directory.newest()?.map(|book| (book.sequence, book.id)));
        let here = self.directory.book_ids()?;
        Ok(newest.and_then(|(_, id)| id).filter(|id| here.contains(id)))
    }

    /// The invoices of [that book](Self::saved_book), with amounts as they were given. They differ from the list if
    /// that was changed and then not saved.
    pub fn saved_invoices(&self) -> Result<Option<Vec<Invoice>>, Error> {
        let Some(book) = self.saved_book()? else { return Ok(None) };
        Ok(Some(self.sent_as(book)?.0.into_iter().map(|listed| listed.invoice).collect()))
    }

    /// The list, with amounts less the setoffs in all statements fetched so far. It is without [`Self::doubts`], and
    /// while it is saved without what its book has [held back](Self::held_back).
    pub fn open_invoices(&self) -> Result<Vec<Invoice>, Error> {
        let list = self.invoices()?;
        let offers = self.history()?.0.review(&list, EVERY_RUN)?;
        let held_back = self.standing_book()?.map(|book| self.held_back(book)).transpose()?;
        let held_back: HashSet<_> = held_back.iter().flatten().map(|it| key(&it.invoice.entry())).collect();
        let is_certain = |offer: &Offer| offer.doubts.is_empty() && !held_back.contains(&key(&offer.entry));
        let certain = list.into_iter().zip(offers).filter(|(_, offer)| is_certain(offer));
        Ok(certain
            .map(|(listed, offer)| Invoice { amount_cents: offer.entry.amount_cents, ..listed.invoice })
            .collect())
    }

    /// The saved book, unless the list has changed since.
    fn standing_book(&self) -> Result<Option<BookId>, Error> {
        if self.has_unsaved_changes()? || self.newer_book()?.is_some() { Ok(None) } else { self.saved_book() }
    }

    /// Each doubt about each invoice for which a book that is here offers nothing. That may differ from [`Self::doubts`],
    /// which looks ahead to the next sending and has this book to go by.
    pub fn held_back(&self, book: BookId) -> Result<Vec<Doubt>, Error> {
        let OpenBook { rows, basis, sequence, .. } = self.open_book(&self.directory.book(book)?)?;
        let list = Vec::from_iter(rows.iter().map(|row| row.listed.clone()));
        let history = self.history()?.0;
        let offers = history.review(&list, EVERY_RUN)?;
        let held_back = rows.into_iter().zip(offers).filter(|(row, _)| row.is_held_back);
        Ok(held_back
            .flat_map(|(row, Offer { doubts, .. })| {
                let run = row.set_off.map(|(run, _)| run).or(basis.last_run()).unwrap_or(RunId::FIRST);
                if !doubts.is_empty() {
                    doubts
                } else if history.is_redated_since(&row.listed, &(0..sequence)) {
                    vec![Doubt::new(&row.listed, RunId::after(basis.last_run()), Reason::RedatedInRun)]
                } else {
                    vec![Doubt::new(&row.listed, run, Reason::WasInDoubt)]
                }
            })
            .collect())
    }

    /// Each doubt about each listed invoice, by the statements fetched so far.
    /// [`Self::send`] holds them back until they are corrected or [confirmed](Self::confirm).
    pub fn doubts(&self) -> Result<Vec<Doubt>, Error> {
        self.doubts_about(&self.invoices()?)
    }

    /// The same for a list that is not the firm's yet.
    pub fn doubts_about(&self, list: &[Listed]) -> Result<Vec<Doubt>, Error> {
        let offers = self.history()?.0.review(list, EVERY_RUN)?;
        Ok(offers.into_iter().flat_map(|offer| offer.doubts).collect())
    }

    /// Says that the list is right in spite of these doubts, which a person has been shown. It answers for no other:
    /// see [`Listed::confirm`]. What rests on a book that may be a thief's is confirmed only after a sending has held it back.
    pub fn confirm(&self, doubts: &[Doubt]) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        let mut list = self.invoices()?;
        Listed::confirm(&mut list, doubts);
        self.directory.write_invoices(&list)
    }

    /// [Confirms](Self::confirm) the [doubts](Self::doubts) that there are now about these invoices.
    pub fn confirm_invoices(&self, mut is_right: impl FnMut(&Invoice) -> bool) -> Result<(), Error> {
        self.confirm(&Vec::from_iter(self.doubts()?.into_iter().filter(|doubt| is_right(&doubt.invoice))))
    }

    /// Holds back the listed invoices for which this gives a [`Listed::may_replace`].
    pub fn hold_back(&self, mut may_replace: impl FnMut(&Listed) -> Option<RunId>) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        let mut list = self.invoices()?;
        for listed in &mut list {
            listed.may_replace = may_replace(listed).max(listed.may_replace);
        }
        self.directory.write_invoices(&list)
    }

    /// The runs that set something off against any of these invoices, oldest first.
    pub fn runs_with_setoffs<'a>(
        &self,
        invoices: impl Iterator<Item = &'a Invoice>,
    ) -> Result<Vec<RunId>, Error> {
        Ok(self.history()?.0.runs_with_setoffs(invoices))
    }

    /// The published runs that must be booked before all of this list goes ahead: see [`Listed::may_bill_anew`].
    pub fn runs_with_stranded_setoffs(&self, list: &[Listed]) -> Result<BTreeSet<RunId>, Error> {
        Ok(self.history()?.0.billed_anew(list, None).into_iter().flatten().collect())
    }

    /// Each invoice of any book here, with an amount of 0, and the last run in which it was set off. If it is in a
    /// book that may have a statement yet to come, that is the first run that is not known to be published. If it
    /// was last held back as perhaps another's debt, that one's run counts too.
    pub fn last_setoffs(&self) -> Result<HashMap<Entry, Option<RunId>>, Error> {
        let (history, headers) = self.history()?;
        let (runs, through) = (self.directory.runs()?, self.gapless_through()?);
        // A statement beyond a gap says nothing of the books before its own.
        let last_run = runs.iter().rfind(|&&run| Some(run) <= through);
        let last_book = last_run.map(|&run| self.directory.statement(self.charter(), run)).transpose()?;
        let last_book = last_book.map(|bundle| bundle.slice.book);
        let standing =
            headers.iter().find(|header| Some(header.id()) == last_book).map_or(0, |it| it.sequence);
        let unpublished = RunId::after(runs.last().copied().max(through));
        let (mut last_setoffs, mut marks) = (HashMap::new(), HashMap::new());
        for header in &headers {
            let OpenBook { slots, rows, .. } = OpenBook::of(&self.directory.book(header.id())?)?;
            for row in rows {
                let invoice = Entry { amount_cents: 0, ..slots[row.slot as usize] };
                marks.insert(invoice, row.listed.may_replace.max(row.listed.may_bill_anew));
            }
            for slot in slots {
                let invoice = Entry { amount_cents: 0, ..slot };
                let last = last_setoffs.entry(invoice).or_insert_with(|| history.last_setoff(&key(&slot)));
                if header.sequence >= standing && slot.amount_cents > 0 {
                    *last = Some(unpublished).max(*last);
                }
            }
        }
        for (invoice, last) in &mut last_setoffs {
            *last = marks.get(invoice).copied().flatten().max(*last);
        }
        Ok(last_setoffs)
    }

    /// The invoices of all books here, each with an amount of 0, and with the other firm's id and name as listed.
    pub fn invoices_ever_sent(&self) -> Result<HashSet<(Entry, String, String)>, Error> {
        let mut sent = HashSet::new();
        for id in self.directory.book_ids()? {
            for row in OpenBook::of(&self.directory.book(id)?)?.rows {
                let entry = Entry { amount_cents: 0, ..row.listed.invoice.entry() };
                sent.insert((entry, row.listed.invoice.counterparty, row.listed.invoice.name));
            }
        }
        Ok(sent)
    }

    /// The last run in which an invoice may have been set off, or may yet be, although it is in no book here. Servers
    /// show only the newest book until a run is published, and the one in that run may be an earlier one.
    pub fn last_unknown_setoff(&self) -> Result<Option<RunId>, Error> {
        let (last, through) = (self.directory.runs()?.pop(), self.gapless_through()?);
        let lacks_some = last > through || self.history()?.0.lacks_a_standing_book();
        Ok(lacks_some.then_some(RunId::after(last.max(through))).max(self.incomplete_through()?))
    }

    /// The sequence number of the last book here that is known to be admitted, or 0.
    pub fn last_admitted_sequence(&self) -> Result<u64, Error> {
        Ok(self.history()?.0.last_admitted_sequence())
    }

    /// Makes these the whole list, oldest first. Whatever is left out is withdrawn.
    pub fn replace_invoices(&self, invoices: Vec<Invoice>, basis: Basis) -> Result<(), Error> {
        self.replace_list(with_basis(invoices, basis))
    }

    /// Adds invoices. One with the side, counterparty and number of a listed one corrects that one.
    pub fn add_invoices(&self, invoices: Vec<Invoice>, basis: Basis) -> Result<(), Error> {
        self.extend_list(with_basis(invoices, basis))
    }

    /// [`Self::replace_invoices`], with a basis for each.
    pub fn replace_list(&self, list: Vec<Listed>) -> Result<(), Error> {
        self.replace_list_carrying(list, |_| false)
    }

    /// The same, where some are only carried over. Those keep their [`Listed::listed_on`].
    pub fn replace_list_carrying(
        &self,
        list: Vec<Listed>,
        is_carried: impl Fn(&Invoice) -> bool,
    ) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        let before: HashMap<_, _> =
            self.invoices()?.iter().map(|it| (key(&it.invoice.entry()), it.listed_on)).collect();
        let mut list = self.dated(list)?;
        for listed in list.iter_mut().filter(|it| is_carried(&it.invoice)) {
            listed.listed_on = before.get(&key(&listed.invoice.entry())).copied().unwrap_or(listed.listed_on);
        }
        self.directory.write_invoices(&merge(Vec::new(), list)?)
    }

    /// [`Self::add_invoices`], with a basis for each.
    pub fn extend_list(&self, more: Vec<Listed>) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        self.directory.write_invoices(&merge(self.invoices()?, self.dated(more)?)?)
    }

    /// Listed today, and with the pay days that the list has for them.
    fn dated(&self, mut more: Vec<Listed>) -> Result<Vec<Listed>, Error> {
        let known = self.invoices()?.into_iter().map(|it| (key(&it.invoice.entry()), it));
        let (known, today): (HashMap<_, _>, _) = (known.collect(), self.today());
        for listed in &mut more {
            listed.listed_on = today;
            let old = known.get(&key(&listed.invoice.entry()));
            let kept = old
                .and_then(|old| old.pay_day.filter(|&day| keeps_pay_day(&old.invoice, day, &listed.invoice)));
            listed.pay_day = listed.pay_day.or(kept);
        }
        Ok(more)
    }

    /// Says when these listed invoices will be paid, or with `None` takes that back. Gives their number.
    pub fn set_pay_day(
        &self,
        mut which: impl FnMut(&Invoice) -> bool,
        pay_day: Option<Day>,
    ) -> Result<usize, Error> {
        let _lock = self.directory.lock()?;
        let mut list = self.invoices()?;
        let chosen = list.iter_mut().filter(|listed| which(&listed.invoice));
        let count = chosen.map(|listed| listed.pay_day = pay_day).count();
        self.directory.write_invoices(&list)?;
        Ok(count)
    }

    /// Takes invoices off the list, and says how many.
    pub fn withdraw_invoices(&self, mut unwanted: impl FnMut(&Invoice) -> bool) -> Result<usize, Error> {
        let _lock = self.directory.lock()?;
        let mut list = self.invoices()?;
        let withdrawn = list.extract_if(.., |listed| unwanted(&listed.invoice)).count();
        self.directory.write_invoices(&list)?;
        Ok(withdrawn)
    }

    /// The receipts of every book saved from here, verified, oldest first.
    pub fn receipts(&self) -> Result<Vec<Saved>, Error> {
        self.directory.receipts(self.charter(), self.owner.tag)
    }

    /// Where the firm stands, by the word of five servers.
    pub async fn account(&self) -> Result<Account, Error> {
        self.client.account(&self.owner).await
    }

    /// The runs with a [statement](Self::statement) here, oldest first. Together those show every setoff once,
    /// but for [`Self::incomplete_through`]. The list grows only at its end, so a reader can go on from its last run.
    pub fn runs(&self) -> Result<Vec<RunId>, Error> {
        let through = self.gapless_through()?;
        Ok(self.history()?.0.runs().into_iter().filter(|&run| Some(run) <= through).collect())
    }

    /// Verifies and reads the statement of one of [`Self::runs`], or of [`Fetched::waiting`]. It needs no network.
    pub fn statement(&self, run: RunId) -> Result<Statement, Error> {
        if !self.directory.runs()?.contains(&run) {
            if self.directory.unreadable()?.runs.contains_key(&run) && !self.runs()?.contains(&run) {
                return Err(Error::FalseEscrow);
            }
            if Some(run) > self.gapless_through()? {
                return Err(Error::NoStatement(run));
            }
            let (first_run, lines) = self.history()?.0.summary(run).ok_or(Error::NoStatement(run))?;
            let total =
                |side| lines.iter().filter(|it| it.0.side == side).map(|it| it.1.setoff_cents).sum::<u64>();
            let is_incomplete = Some(first_run) <= self.incomplete_through()?
                || total(Side::Payable) != total(Side::Receivable);
            let book = self.directory.statement(self.charter(), self.certified_by(run)?)?.slice.book;
            return Ok(Statement {
                run,
                summed_from: Some(first_run),
                is_incomplete,
                book,
                certified: None,
                lines,
            });
        }
        let bundle = self.directory.statement(self.charter(), run)?;
        let book = self.directory.book(bundle.slice.book)?;
        if bundle.slice.firm != self.owner.tag {
            return Err(Invalid::Mismatch.into());
        }
        let lines = self.open_book(&book)?.describe(book.read(&bundle)?);
        let certified = bundle.certificate.message.certified;
        Ok(Statement { run, summed_from: None, is_incomplete: false, book: book.id(), certified, lines })
    }

    /// The first run from `run` on whose own statement is here.
    fn certified_by(&self, run: RunId) -> Result<RunId, Error> {
        self.directory.runs()?.into_iter().find(|&later| later >= run).ok_or(Error::NoStatement(run))
    }

    /// What five servers signed of one of [`Self::runs`], such as its [date](Publication::date). For a sum
    /// of erased statements it is that of the next run with a statement.
    pub fn publication(&self, run: RunId) -> Result<Publication, Error> {
        Ok(self.directory.statement(self.charter(), self.certified_by(run)?)?.certificate.message)
    }

    /// The runs in which a book stood that [cannot be opened](Error::FalseEscrow). Their setoffs are not known, so
    /// every invoice that is not dated later is held back. They are no longer listed once the firm has sent a book
    /// with [confirmed](Self::confirm) amounts.
    pub fn unreadable_runs(&self) -> Result<Vec<RunId>, Error> {
        let is_none = self.directory.unreadable()?.runs.is_empty();
        Ok(if is_none { Vec::new() } else { self.history()?.0.unreadable_runs() })
    }

    /// Whether any book here may be a thief's.
    pub fn may_hold_a_thiefs_book(&self) -> Result<bool, Error> {
        for id in self.directory.book_ids()? {
            if self.open_book(&self.directory.book(id)?)?.may_be_a_thiefs {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A book under an earlier key may be a thief's, unless it was saved from here.
    fn open_book(&self, sealed: &SealedBook) -> Result<OpenBook, Error> {
        let mut book = OpenBook::of(sealed)?;
        book.is_under_an_earlier_key = !sealed.is_under(&self.owner);
        let is_own = !book.is_under_an_earlier_key
            || self.directory.has_receipts(self.charter(), self.owner.tag, sealed)?;
        if !is_own {
            book.distrust(self.incomplete_through()?);
        }
        Ok(book)
    }

    /// Verifies and reads all books and statements here. The books' headers come too, oldest first.
    fn history(&self) -> Result<(History, Vec<BookHeader>), Error> {
        let mut runs_of: HashMap<_, _> =
            self.directory.book_ids()?.into_iter().map(|id| (id, Vec::new())).collect();
        for run in self.directory.runs()? {
            runs_of.entry(self.directory.statement(self.charter(), run)?.slice.book).or_default().push(run);
        }
        let header = |&id| Ok(self.directory.book(id)?.header().clone());
        let mut headers = runs_of.keys().map(header).collect::<Result<Vec<_>, Error>>()?;
        // Of the attempts with one sequence number, the one that was admitted comes last, or else the latest.
        let (followed, newest) = (self.directory.followed()?, self.directory.newest()?);
        let mut saved: HashSet<_> = self.receipts()?.iter().map(|saved| saved.admission.book).collect();
        saved.extend(self.directory.admitted()?);
        let is_admitted = |id| {
            !runs_of[&id].is_empty() || saved.contains(&id) || newest.is_some_and(|it| it.id == Some(id))
        };
        headers.sort_by_cached_key(|header| {
            let (id, book) = (header.id(), BookRef::of(header));
            (header.sequence, is_admitted(id), followed.iter().position(|&it| it == book), id)
        });

        if let Some(header) = headers.iter().find(|header| header.firm != self.owner.tag) {
            return Err(self.directory.damaged_book(header.id(), Invalid::Mismatch));
        }

        let mut history = History::default();
        history.set_incomplete(self.incomplete()?, self.directory.gone()?);
        self.directory.unreadable()?.runs.into_iter().for_each(|(run, day)| history.add_unreadable(run, day));
        if let Some(run) = self.incomplete_through()? {
            let later = self.directory.runs()?.into_iter().find(|&later| later > run);
            let later = later.map(|later| self.publication(later)).transpose()?;
            history.add_erased(run, later.map(|it| day_of(it.date(self.charter()))));
        }
        for id in headers.iter().map(BookHeader::id) {
            let sealed = self.directory.book(id)?;
            let book = self.open_book(&sealed)?;
            history.add_book(&book, is_admitted(id));
            for &run in &runs_of[&id] {
                history.add_statement(
                    run,
                    &book,
                    &sealed.read(&self.directory.statement(self.charter(), run)?)?,
                );
            }
        }
        Ok((history, headers))
    }
}

fn with_basis(invoices: Vec<Invoice>, basis: Basis) -> Vec<Listed> {
    invoices.into_iter().map(|invoice| Listed::new(invoice, basis)).collect()
}

/// Corrects in place, and adds at the end.
fn merge(mut list: Vec<Listed>, more: Vec<Listed>) -> Result<Vec<Listed>, Error> {
    let places: HashMap<_, usize> = list.iter().map(|listed| key(&listed.invoice.entry())).zip(0..).collect();
    let mut seen = HashSet::new();
    for listed in more {
        let key = key(&listed.invoice.entry());
        if !seen.insert(key) {
            let Invoice { counterparty, number, .. } = listed.invoice;
            return Err(Error::Duplicate { counterparty, number });
        }
        match places.get(&key) {
            Some(&place) => list[place] = listed,
            None => list.push(listed),
        }
    }
    Ok(list)
}
