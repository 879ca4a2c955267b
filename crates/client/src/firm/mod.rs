//! One firm's nightly routine, on its directory.

mod applied;
mod books;
mod cash;
mod charter;
mod clock;
mod fetch;
mod held_back;
mod members;
mod news;
mod notices;
mod pay;
mod pending;
mod queue;
mod record;
mod restoration;
mod restore;
mod send;
mod setoffs;
mod unattended;
mod verify;
mod view;

use std::{
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridlock_book::{Day, Invoice, Side, Told};
use gridlock_protocol::{
    Account, BookId, Charter, FirmId, Invalid, PublicKey, Publication, RunId, Saved, SecretKey, day_of,
};
use jiff::Timestamp;
use serde::{Serialize, de::DeserializeOwned};

use self::books::Admitted;
pub use self::{
    cash::{FundTotals, Posting},
    fetch::Fetched,
    held_back::HeldBack,
    members::Members,
    news::News,
    pay::{BillToPay, LeftToPay, PayProgress, PaymentAdvice},
    pending::{Pending, UnbookedSetoff, closed as closed_runs},
    queue::Basis,
    send::Sent,
    view::{Line, Listed, Preview, Refund, View},
};
use crate::{
    Client, Error, Host, Owner, System,
    backup::OpenBook,
    directory::{self, Directory, Profile},
    migrate,
    rules::{Change, Moment},
};

/// See [`Client::paced`]. A small firm's work between two requests takes less.
const PACE: Duration = Duration::from_millis(50);

/// A firm and its files. Edits wait in a queue on this machine until [`Self::send`].
#[derive(Clone)]
pub struct Firm {
    directory: Directory,
    id: FirmId,
    owner: Owner,
    client: Client,
    is_paced: bool,
    /// By how much a sending has found the host's clock to be ahead.
    ahead_ms: Option<u64>,
    /// What this value and its clones have put in the queue since their last sending.
    own_entries: Arc<Mutex<Vec<queue::Entry>>>,
    last_opened: Arc<Mutex<Option<Arc<OpenBook>>>>,
    /// Those of the record that have been read.
    read_entries: Arc<Mutex<record::Entries>>,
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
    pub lines: Vec<(Invoice, gridlock_book::Line)>,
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
        Self::create_on(Arc::new(System), path, charter, id, key)
    }

    /// The same, with another clock and network than this machine's.
    pub fn create_on(
        host: Arc<dyn Host>,
        path: &Path,
        charter: &Charter,
        id: FirmId,
        key: &SecretKey,
    ) -> Result<Self, Error> {
        let now_s = charter::confirmed_at_s(charter, host.now())?;
        Directory(path.into()).create(charter, now_s, &Profile { id, charter: charter.id() }, key)?;
        Self::open_on(host, path)
    }

    /// Whether a firm has been set up in this directory.
    pub fn exists(path: &Path) -> bool {
        Directory(path.into()).has_a_firm()
    }

    /// Opens a firm's directory. One of release f74d5809 is migrated, after which that release refuses it.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Self::open_on(Arc::new(System), path)
    }

    /// The same, with another clock and network than this machine's.
    pub fn open_on(host: Arc<dyn Host>, path: &Path) -> Result<Self, Error> {
        let directory = Directory(path.into());
        let profile = directory.profile()?;
        let charter = directory.charter()?;
        if charter.id() != profile.charter {
            return Err(Error::OtherCharter);
        }
        let firm = Self {
            client: Client::on(host, charter).for_a_member(directory.was_enrolled()),
            owner: Owner { tag: profile.id.tag(), key: directory.key()? },
            id: profile.id,
            directory,
            is_paced: false,
            ahead_ms: None,
            own_entries: Arc::default(),
            last_opened: Arc::default(),
            read_entries: Arc::default(),
        };
        if firm.directory.version()? < directory::VERSION {
            firm.migrate()?;
        }
        Ok(firm)
    }

    /// The version rises last, so that a migration which is cut short is made again.
    fn migrate(&self) -> Result<(), Error> {
        let _lock = self.directory.lock()?;
        if self.directory.version()? == directory::VERSION {
            return Ok(());
        }
        let noticed = self.now();
        let receipts = self.receipts()?;
        let saved = receipts.last().map(|saved| (saved.admission.sequence, saved.admission.book));
        let old = migrate::folder(&self.directory, saved, noticed)?;
        self.directory.create_folders()?;
        if let Some((sequence, id)) = old.newest {
            self.write_admitted(&Admitted {
                sequence,
                id,
                replaces_from: sequence,
                run: None,
                made_for: None,
                noticed,
                overtaken_on: None,
            })?;
        }
        let unpublished = RunId::after(self.gapless_through()?);
        let standing = receipts.iter().rposition(|saved| saved.admission.run <= unpublished).unwrap_or(0);
        receipts[standing..].iter().try_for_each(|saved| self.note_saved(saved))?;
        self.write_entry(Change::Migrate(Box::new(old.sheet)), old.base, old.is_unsaved)?;
        self.directory.raise_version()
    }

    /// Sets how long the servers are tried before an operation fails.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { client: self.client.with_timeout(timeout), ..self }
    }

    /// See [`Client::paced`]. Each fetch and each sending is paced anyway. This also paces the work between them, so it
    /// is for one command, and not for a value that is kept. The step grows with the shapes of the book and the statements.
    pub fn paced(self, step: Duration) -> Self {
        let book = self.newest().ok().flatten().and_then(|newest| self.directory.book(newest.id?).ok());
        let slots = book.map_or(0, |book| book.header().shape.slots());
        let step = step + crate::client::pace::allowance(slots, self.directory.slots_of_statements());
        Self { client: self.client.paced(step), is_paced: true, ..self }
    }

    /// The same with the usual step, unless it is paced already.
    pub fn at_pace(&self) -> Self {
        if self.is_paced { self.clone() } else { self.clone().paced(PACE) }
    }

    /// The same, for a caller to whom an incomplete [fetch](Self::fetch_statements) is a failure. It waits for five
    /// servers until the timeout, and not only for two seconds after the first.
    pub fn patient(self) -> Self {
        Self { client: self.client.patient(), ..self }
    }

    /// Its directory.
    pub fn path(&self) -> &Path {
        &self.directory.0
    }

    /// The firm's id.
    pub fn id(&self) -> &FirmId {
        &self.id
    }

    /// Whether servers have ever known the firm by this directory's word. It needs no network.
    pub fn was_enrolled(&self) -> bool {
        self.directory.was_enrolled()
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

    /// What [`Self::write_json`] wrote, if it is there. A file that is damaged or of a later version is an error.
    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        self.directory.read_json_if_there(name)
    }

    /// Replaces such a file with JSON that has the folder's version.
    pub fn write_json(&self, name: &str, contents: &impl Serialize) -> Result<(), Error> {
        self.directory.write_json(name, contents)
    }

    /// Locks an empty file of the application's, or fails with [`Error::InUse`].
    #[cfg(not(target_family = "wasm"))]
    pub fn lock_file(&self, name: &str) -> Result<crate::Lock, Error> {
        self.directory.lock_file(name)
    }

    /// The time, by its host's clock.
    pub fn now(&self) -> Moment {
        self.moment(self.client.now() - Duration::from_millis(self.ahead_ms.unwrap_or(0)))
    }

    /// A time, with its date in the charter's time zone.
    pub fn moment(&self, time: Timestamp) -> Moment {
        let ms = time.as_millisecond().try_into().unwrap_or(0);
        Moment { ms, day: day_of(self.charter().terms().schedule.date_at(time)) }
    }

    /// The date in the charter's time zone, by its host's clock.
    pub fn today(&self) -> Day {
        self.now().day
    }

    /// The receipts that are kept, verified, oldest first: those of each book from here that was in a run or may be,
    /// and of the last 20.
    pub fn receipts(&self) -> Result<Vec<Saved>, Error> {
        let sequences = self.directory.sequences_with_receipts()?.into_iter();
        sequences
            .map(|sequence| self.directory.read_receipts(self.charter(), self.owner.tag, sequence))
            .collect()
    }

    /// The first and the last of those.
    pub fn first_and_last_receipts(&self) -> Result<Option<[Saved; 2]>, Error> {
        let sequences = self.directory.sequences_with_receipts()?;
        let read = |&sequence| self.directory.read_receipts(self.charter(), self.owner.tag, sequence);
        sequences
            .first()
            .zip(sequences.last())
            .map(|(first, last)| Ok([read(first)?, read(last)?]))
            .transpose()
    }

    /// Where the firm stands, by the word of five servers. After a restoration it names this folder's newest book,
    /// which is in no run, if the servers have lost that.
    pub async fn account(&self) -> Result<Account, Error> {
        self.with_lost_book(self.client.unless_forked(self.client.account(&self.owner)).await?)
    }

    /// Verifies and reads the statement of one of [`Self::runs`], or of [`Fetched::waiting`]. It needs no network.
    pub fn statement(&self, run: RunId) -> Result<Statement, Error> {
        if !self.directory.runs()?.contains(&run) {
            return self.summed_statement(run);
        }
        let bundle = self.directory.statement(self.charter(), run)?;
        let book = self.sealed_book(bundle.slice.book)?;
        if bundle.slice.firm != self.owner.tag {
            return Err(Invalid::Mismatch.into());
        }
        let lines = self.open_book(book.id())?.describe(&book.read(&bundle)?);
        let certified = bundle.certificate.message.certified;
        Ok(Statement { run, summed_from: None, is_incomplete: false, book: book.id(), certified, lines })
    }

    fn summed_statement(&self, run: RunId) -> Result<Statement, Error> {
        let Some(setoffs::RunSetoffs { lines, sum: Some((first_run, invoices)), .. }) = self.sum(run)? else {
            let is_unreadable = self.directory.unreadable()?.runs.contains_key(&run);
            return Err(if is_unreadable { Error::FalseEscrow } else { Error::NoStatement(run) });
        };
        let total = |side| lines.iter().filter(|it| it.0.side == side).map(|it| it.1.cents).sum::<u64>();
        let is_incomplete =
            Some(first_run) <= self.incomplete_through()? || total(Side::Payable) != total(Side::Receivable);
        let line = |(invoice, (key, setoff)): (Invoice, (crate::rules::Key, crate::rules::Setoff))| {
            let line = gridlock_book::Line {
                open_cents: invoice.amount_cents,
                setoff_cents: setoff.cents,
                told: if key.is_cash() { Told::Cash } else { Told::Nothing },
            };
            (invoice, line)
        };
        Ok(Statement {
            run,
            summed_from: Some(first_run),
            is_incomplete,
            book: self.directory.statement(self.charter(), self.certified_by(run)?)?.slice.book,
            certified: None,
            lines: invoices.into_iter().zip(lines).map(line).collect(),
        })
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
}
