//! One firm's nightly round, on its directory.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    path::Path,
    time::{Duration, SystemTime},
};

use gridlock_book::{Book, Entry, Invoice, Line, Padding};
use gridlock_charter::{
    Account, BookHeader, BookId, Charter, FirmId, Invalid, PublicKey, Receipt, Refusal, RunId, Saved,
    SecretKey, StatementBundle,
};
use serde::Serialize;
use tokio::task::JoinSet;

use crate::{
    Basis, Client, Draft, Error, Listed, Owner, SealedBook, Survey,
    annex::{self, Row},
    directory::{Directory, Profile},
    history::{History, key},
};

/// How long to look for a statement that too few servers have mentioned for it to be sure to exist.
const HEARSAY_PATIENCE: Duration = Duration::from_secs(10);
/// How often a book is made anew because a run was published, or another book saved, meanwhile.
const SEND_ATTEMPTS: usize = 3;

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
    /// The book that the firm had in it.
    pub book: BookId,
    /// Whether the result was proved optimal, where the run's mode says.
    pub certified: Option<bool>,
    /// Each invoice as it was listed, with what was open and what was set off.
    pub lines: Vec<(Invoice, Line)>,
}

/// The outcome of [`Firm::fetch_statements`].
#[derive(Clone, Debug, Serialize)]
pub struct Fetched {
    /// The runs whose statements are new here, oldest first.
    pub new: Vec<RunId>,
    /// Whether five servers confirmed that there are no others to fetch.
    pub complete: bool,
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
    /// Sets up a directory for a firm. `id` must be spelt as it is enrolled.
    pub fn create(path: &Path, charter: &Charter, id: FirmId, key: &SecretKey) -> Result<Self, Error> {
        Directory(path.into()).create(charter, &Profile { id, padding: Padding::default() }, key)?;
        Self::open(path)
    }

    /// Opens a firm's directory.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let directory = Directory(path.into());
        let id = directory.profile()?.id;
        let owner = Owner { tag: id.tag(), key: directory.key()? };
        Ok(Self { client: Client::new(directory.charter()?), directory, id, owner })
    }

    /// Sets how long the servers are tried before an operation fails.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { client: self.client.with_patience(patience), ..self }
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

    /// How much of its size the firm hides.
    pub fn padding(&self) -> Result<Padding, Error> {
        Ok(self.directory.profile()?.padding)
    }

    /// Sets how much of its size the firm hides, from the next book on.
    pub fn set_padding(&self, padding: Padding) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        self.directory.write_profile(&Profile { id: self.id.clone(), padding })
    }

    /// The list, with amounts as they were given.
    pub fn invoices(&self) -> Result<Vec<Listed>, Error> {
        Ok(self.directory.invoices()?.unwrap_or_default())
    }

    /// The list, with amounts less the setoffs in all statements fetched so far.
    pub fn open_invoices(&self) -> Result<Vec<Invoice>, Error> {
        let history = self.history()?.0;
        let open = |listed: Listed| {
            let amount_cents = history.open_cents(&listed, Basis::AfterRun(RunId(u64::MAX)))?;
            Ok(Invoice { amount_cents, ..listed.invoice })
        };
        self.invoices()?.into_iter().map(open).collect()
    }

    /// Makes these the whole list, oldest first. Whatever is left out is withdrawn.
    pub fn replace_invoices(&self, invoices: Vec<Invoice>, basis: Basis) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        self.directory.write_invoices(&merge(Vec::new(), invoices, basis)?)
    }

    /// Adds invoices. One with the side, counterparty and number of a listed one corrects that one.
    pub fn add_invoices(&self, invoices: Vec<Invoice>, basis: Basis) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        self.directory.write_invoices(&merge(self.invoices()?, invoices, basis)?)
    }

    /// Takes invoices off the list, and says how many.
    pub fn withdraw_invoices(&self, mut unwanted: impl FnMut(&Invoice) -> bool) -> Result<usize, Error> {
        let _lock = self.directory.lock()?;
        let mut list = self.invoices()?;
        let withdrawn = list.extract_if(.., |listed| unwanted(&listed.invoice)).count();
        self.directory.write_invoices(&list)?;
        Ok(withdrawn)
    }

    /// Sends the list as the firm's book, in place of the one before, and shows receipts as they come.
    /// On success five of them are on disk. After a failure, just call it again.
    ///
    /// It first fetches any statements that it lacks, and takes their setoffs from the amounts. Those
    /// of a run that is still in progress are taken off by the servers, on shares.
    pub async fn send(&self, mut watch: impl FnMut(&Receipt)) -> Result<Saved, Error> {
        let _lock = self.directory.lock()?;
        let mut attempts = 1..SEND_ATTEMPTS;
        loop {
            let account = self.client.account(&self.owner).await?;
            self.catch_up(&account).await?;
            let book = self.next_book(&account)?;
            self.directory.write_book(&book)?;
            match self.client.save_watching(&book, &mut watch).await {
                Ok(saved) => return self.directory.write_receipts(&saved).map(|()| saved),
                Err(Error::Refused(Refusal::Superseded { .. } | Refusal::TooFarBehind { .. }))
                    if attempts.next().is_some() => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The receipts of every book saved from here, verified, oldest first.
    pub fn receipts(&self) -> Result<Vec<Saved>, Error> {
        self.directory.receipts(self.charter())
    }

    /// Where the firm stands, by the word of five servers.
    pub async fn account(&self) -> Result<Account, Error> {
        self.client.account(&self.owner).await
    }

    /// Fetches and verifies the statements that are not here yet. One honest server is enough.
    pub async fn fetch_statements(&self) -> Result<Fetched, Error> {
        let before = self.runs()?;
        let survey = self.client.survey(&self.owner).await?;
        match &survey {
            Survey::Agreed(account) => self.catch_up(account).await?,
            Survey::Hearsay(accounts) => self.follow_hearsay(accounts).await?,
        }
        let new = self.runs()?.into_iter().filter(|run| !before.contains(run)).collect();
        Ok(Fetched { new, complete: matches!(survey, Survey::Agreed(_)) })
    }

    /// The runs whose statements are here, oldest first.
    pub fn runs(&self) -> Result<Vec<RunId>, Error> {
        self.directory.runs()
    }

    /// Verifies and reads a statement that is here. It needs no network.
    pub fn statement(&self, run: RunId) -> Result<Statement, Error> {
        let bundle = self.directory.statement(self.charter(), run)?;
        let book = self.directory.book(bundle.slice.book)?;
        let rows = rows_of(&book)?;
        let lines = self.lines_of(&book, &rows, &bundle)?;
        let lines = rows.into_iter().map(|row| row.listed.invoice).zip(lines).collect();
        Ok(Statement { run, book: book.id(), certified: bundle.certificate.message.certified, lines })
    }

    /// When a statement arrived here, by this machine's clock. The servers certify no time.
    pub fn received_at(&self, run: RunId) -> Result<SystemTime, Error> {
        self.directory.statement_time(run)
    }

    /// Verifies every receipt and statement here against the charter. It needs no network.
    pub fn verify(&self) -> Result<Verified, Error> {
        self.history()?;
        Ok(Verified { saved_books: self.receipts()?.len(), statements: self.runs()? })
    }

    /// Fetches all that the servers keep for the firm, and makes its newest book the list. This is for
    /// a directory that holds only a key, be it the old one or its replacement.
    pub async fn recover(&self) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        let account = self.account().await?;
        self.catch_up(&account).await?;
        if let Some(newest) = &account.book {
            let rows = rows_of(&self.directory.book(newest.header.id())?)?;
            self.directory.write_invoices(&rows.into_iter().map(|row| row.listed).collect::<Vec<_>>())?;
        }
        Ok(())
    }

    /// Fetches whatever an agreed account mentions and the directory lacks.
    async fn catch_up(&self, account: &Account) -> Result<(), Error> {
        let here = self.runs()?;
        for &run in account.statements.iter().filter(|run| !here.contains(run)) {
            self.fetch_statement(run).await?;
        }
        match &account.book {
            Some(newest) => self.fetch_book(newest.header.id()).await,
            None => Ok(()),
        }
    }

    /// Tries every statement that any server mentions. A liar can waste a few seconds by this.
    async fn follow_hearsay(&self, accounts: &[Account]) -> Result<(), Error> {
        let (here, kept) = (self.runs()?, self.charter().limits().statement_retention_runs as usize);
        let mentioned = accounts.iter().flat_map(|account| account.statements.iter().rev().take(kept));
        let fetch = |run| {
            let firm = self.clone().with_patience(HEARSAY_PATIENCE);
            async move { firm.fetch_statement(run).await }
        };
        let wanted: BTreeSet<RunId> = mentioned.copied().filter(|run| !here.contains(run)).collect();
        let outcomes = wanted.into_iter().map(fetch).collect::<JoinSet<_>>().join_all().await;
        outcomes
            .into_iter()
            .filter(|outcome| !matches!(outcome, Err(Error::Refused(_) | Error::NoQuorum(_))))
            .collect()
    }

    async fn fetch_statement(&self, run: RunId) -> Result<(), Error> {
        let bundle =
            self.client.statement(&self.owner, run).await?.ok_or(Error::Refused(Refusal::NotInRun))?;
        self.fetch_book(bundle.slice.book).await?;
        self.directory.write_statement(&bundle)
    }

    async fn fetch_book(&self, id: BookId) -> Result<(), Error> {
        if !self.directory.book_ids()?.contains(&id) {
            self.directory.write_book(&self.client.book(&self.owner, id).await?)?;
        }
        Ok(())
    }

    /// The list as a book that accounts for every published run.
    fn next_book(&self, account: &Account) -> Result<SealedBook, Error> {
        let (mut history, headers) = self.history()?;
        let (list, receipts) = (self.invoices()?, self.receipts()?);
        self.note_losses(&mut history, account, &receipts, &list)?;

        let now = account.published.into();
        let entry = |listed: &Listed| {
            Ok(Entry { amount_cents: history.open_cents(listed, now)?, ..listed.invoice.entry() })
        };
        let entries = list.iter().map(entry).collect::<Result<Vec<_>, Error>>()?;
        // An invoice that is set off in full keeps its slot, or the shape would tell of the result.
        let Book { shape, bytes, slot_of, .. } = Book::lay_out(&entries, self.directory.profile()?.padding)?;
        let row = |((listed, entry), slot): ((Listed, &Entry), u32)| Row {
            set_off_cents: history.set_off_cents(&listed.invoice, now),
            listed,
            sent_cents: entry.amount_cents,
            slot,
        };
        let rows: Vec<Row> = list.into_iter().zip(&entries).zip(slot_of).map(row).collect();
        let annex = annex::pack(shape, &rows)?;

        let newest = headers.iter().map(|header| header.sequence).fold(account.sequence, u64::max);
        let draft = Draft { sequence: newest, accounts_for: account.published, shape, slots: bytes, annex };
        let seal = |draft| SealedBook::seal(self.charter().id(), &self.owner, draft);
        // The same book again is a retry, if it is not admitted yet or was saved for the open run.
        let again = seal(draft.clone());
        let is_current =
            |saved: &Saved| saved.admission.book == again.id() && saved.admission.run == account.open_run;
        let is_retry = headers.contains(again.header())
            && (newest > account.sequence || receipts.iter().any(is_current));
        Ok(if is_retry { again } else { seal(Draft { sequence: newest + 1, ..draft }) })
    }

    /// Finds books whose last statement was erased before the firm came for it.
    fn note_losses(
        &self,
        history: &mut History,
        account: &Account,
        receipts: &[Saved],
        list: &[Listed],
    ) -> Result<(), Error> {
        let limits = self.charter().limits();
        let last_erased =
            account.published.map_or(0, |run| run.0).saturating_sub(limits.statement_retention_runs.into());
        let here = self.runs()?;
        for (i, Saved { admission, .. }) in receipts.iter().enumerate() {
            let expires = admission.run.0 + u64::from(limits.book_expiry_runs);
            let end = receipts.get(i + 1).map_or(expires, |next| next.admission.run.0.min(expires));
            let last = RunId(end - 1);
            if admission.run <= last && last.0 <= last_erased && !here.contains(&last) {
                let rows = rows_of(&self.directory.book(admission.book)?)?;
                history.add_loss(last, rows.iter().map(|row| &row.listed.invoice));
            }
        }
        let has_receipts = receipts.iter().any(|saved| saved.admission.sequence == account.sequence);
        if account.sequence > 0 && account.book.is_none() && !has_receipts {
            // The newest book is gone, and nothing here says what it held or when it ran.
            history.add_loss(RunId(last_erased), list.iter().map(|listed| &listed.invoice));
        }
        Ok(())
    }

    /// Verifies and reads all books and statements here.
    fn history(&self) -> Result<(History, Vec<BookHeader>), Error> {
        let mut runs_of = HashMap::<BookId, Vec<RunId>>::new();
        for run in self.runs()? {
            runs_of.entry(self.directory.statement(self.charter(), run)?.slice.book).or_default().push(run);
        }
        let mut headers = BTreeMap::new();
        for id in
            self.directory.book_ids()?.into_iter().chain(runs_of.keys().copied()).collect::<HashSet<_>>()
        {
            let header = self.directory.book(id)?.header().clone();
            headers.insert((header.sequence, id), header);
        }
        let mut history = History::default();
        for (&(_, id), header) in &headers {
            let book = self.directory.book(id)?;
            let rows = rows_of(&book)?;
            history.add_book(header.accounts_for, &rows);
            for &run in runs_of.get(&id).into_iter().flatten() {
                let bundle = self.directory.statement(self.charter(), run)?;
                history.add_statement(run, &rows, &self.lines_of(&book, &rows, &bundle)?);
            }
        }
        Ok((history, headers.into_values().collect()))
    }

    /// A statement's line for each row of its book.
    fn lines_of(
        &self,
        book: &SealedBook,
        rows: &[Row],
        bundle: &StatementBundle,
    ) -> Result<Vec<Line>, Error> {
        if bundle.slice.firm != self.owner.tag {
            return Err(Invalid::Mismatch.into());
        }
        let lines = book.read(bundle)?;
        Ok(rows.iter().map(|row| lines[row.slot as usize]).collect())
    }
}

fn rows_of(book: &SealedBook) -> Result<Vec<Row>, Error> {
    annex::unpack(book.header().shape, &book.unseal().annex)
}

/// Corrects in place, and adds at the end.
fn merge(mut list: Vec<Listed>, invoices: Vec<Invoice>, basis: Basis) -> Result<Vec<Listed>, Error> {
    let places: HashMap<_, usize> = list.iter().map(|listed| key(&listed.invoice)).zip(0..).collect();
    let mut seen = HashSet::new();
    for invoice in invoices {
        let key = key(&invoice);
        if !seen.insert(key) {
            return Err(Error::Duplicate { counterparty: invoice.counterparty, number: invoice.number });
        }
        match places.get(&key) {
            Some(&place) => list[place] = Listed { invoice, basis },
            None => list.push(Listed { invoice, basis }),
        }
    }
    Ok(list)
}
