//! A firm's files. Each is replaced whole and synced, and on Unix only its owner can read it.
//!
//! ```text
//! charter.toml               the cooperative, with its amendments
//! confirmed.json             when that was last known to be the charter in force
//! firm.key                   the key: the one file that cannot be fetched again
//! firm.json                  the id, the padding and the other choices
//! invoices.json              the list, as last edited, and the books that it follows
//! newest.json                the newest book, when five servers last agreed on it
//! admitted.json              the last books of which they have said so, which may have no receipts here
//! unsaved.json               whether the servers may hold another book than that list makes
//! coverage.json              up to which run no statement is missing
//! unreadable.json            the books that cannot be opened, and their runs
//! amended.json               where credit notes and corrections are still to be answered for
//! unlisted-pay-days.json     the pay days of invoices that have left the list
//! taken-back.json            the numbers that credit notes and corrections have taken back
//! withdrawals.json           what a person has withdrawn
//! incomplete.json            when a book was last taken over that may lack some of those three
//! incomplete-with.json       the same for single firms
//! gone.json                  the sequence number of the last that servers no longer kept when it was taken over
//! trusted.json               the key under which a book was last taken over, and the choices from before
//! books/<id>.book            every book sent, with its seeds
//! receipts/<sequence>.json   five receipts for each book saved
//! statements/<run>.statement each statement, as certified
//! attestations/<run>.bin     five to seven servers' attestations of it, or none if they came too late
//! members.bin                the list of members, as far as it has been fetched
//! lock                       empty; locked by the program that is changing the rest
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    str::FromStr,
};

use gridlock_book::{Day, FirmTag, Padding};
use gridlock_protocol::{
    Attested, BookId, Charter, CharterId, Digest, FirmId, Invalid, MemberPrefix, PublicKey, RunId, Saved,
    SecretKey, StatementBundle, VERSION, decode, encode, version_of,
};
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use zeroize::Zeroizing;

use crate::{
    Amended, BookRef, Choices, Error, Listed, PartnerDays, PayDays, Remembered, Scope, SealedBook, files,
};

const CHARTER: &str = "charter.toml";
const CONFIRMED: &str = "confirmed.json";
const KEY: &str = "firm.key";
const PROFILE: &str = "firm.json";
const INVOICES: &str = "invoices.json";
const NEWEST: &str = "newest.json";
const ADMITTED: &str = "admitted.json";
const UNSAVED: &str = "unsaved.json";
const COVERAGE: &str = "coverage.json";
const UNREADABLE: &str = "unreadable.json";
const AMENDED: &str = "amended.json";
const PAY_DAYS: &str = "unlisted-pay-days.json";
const TAKEN_BACK: &str = "taken-back.json";
const WITHDRAWN: &str = "withdrawals.json";
const INCOMPLETE: &str = "incomplete.json";
const INCOMPLETE_WITH: &str = "incomplete-with.json";
const GONE: &str = "gone.json";
const TRUSTED: &str = "trusted.json";
const MEMBERS: &str = "members.bin";
const LOCK: &str = "lock";
const BOOKS: &str = "books";
const RECEIPTS: &str = "receipts";
const STATEMENTS: &str = "statements";
const ATTESTATIONS: &str = "attestations";

/// Who the firm is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Profile {
    pub id: FirmId,
    /// The cooperative that it joined.
    pub charter: CharterId,
    pub padding: Padding,
    pub choices: Choices,
}

/// The directory has taken over books from elsewhere, which may turn out to be a thief's.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct Trusted {
    /// The firm's key at the time.
    pub key: PublicKey,
    /// The strictest that any of them has replaced, unless a person has changed those here since.
    pub choices: Choices,
}

/// What a thief of the key has made unreadable. See [`Error::FalseEscrow`].
#[derive(Default, Serialize, Deserialize)]
pub struct Unreadable {
    pub books: BTreeSet<BookId>,
    /// The runs that those were in, each with its date.
    pub runs: BTreeMap<RunId, Day>,
}

/// These are one file, so that an old list cannot come back without being known as old.
#[derive(Default, Serialize, Deserialize)]
struct List<T> {
    /// The admitted book that the list comes from, and then those made from it since, whatever became of them.
    follows: Vec<BookRef>,
    invoices: T,
}

/// How far the statements here are known to be all that there are.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The latest run that five servers called published, at a time when all that they kept was here.
    pub agreed_through: Option<RunId>,
    /// See [`Firm::incomplete_through`](crate::Firm::incomplete_through).
    pub incomplete_through: Option<RunId>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u8,
    contents: T,
}

#[derive(Clone)]
pub struct Directory(pub PathBuf);

fn digest_of_signature(book: &SealedBook) -> Digest {
    Digest::of("gridlock v1 kept signature", &book.signed.signature)
}

fn book_file(id: BookId) -> String {
    format!("{BOOKS}/{id}.book")
}

fn receipts_file(sequence: u64) -> String {
    format!("{RECEIPTS}/{sequence}.json")
}

fn statement_file(run: RunId) -> String {
    format!("{STATEMENTS}/{run}.statement")
}

fn attestations_file(run: RunId) -> String {
    format!("{ATTESTATIONS}/{run}.bin")
}

/// Adds to a failure the path at which it happened.
fn at<T>(path: &Path, outcome: io::Result<T>) -> Result<T, Error> {
    outcome.map_err(|problem| Error::File { path: path.into(), problem })
}

fn damaged(problem: impl std::error::Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}

impl Directory {
    /// Sets up a firm's files. It never overwrites a key, nor another firm's profile.
    pub fn create(
        &self,
        charter: &Charter,
        now_s: u64,
        profile: &Profile,
        key: &SecretKey,
    ) -> Result<(), Error> {
        if self.has_a_firm() {
            return at(
                &self.0,
                Err(io::Error::new(io::ErrorKind::AlreadyExists, "there is a firm here already")),
            );
        }
        for folder in [BOOKS, RECEIPTS, STATEMENTS, ATTESTATIONS] {
            at(&self.0, files::create_dir_all(self.0.join(folder)))?;
        }
        if !files::exists(&self.0.join(KEY)) {
            self.write(KEY, key.to_text().as_bytes())?;
        } else if self.key()?.public() != key.public() {
            return at(&self.0.join(KEY), Err(io::ErrorKind::AlreadyExists.into()));
        }
        self.write_charter(charter)?;
        self.write_confirmed_at_s(now_s)?;
        self.write_profile(profile)
    }

    pub fn has_a_firm(&self) -> bool {
        files::exists(&self.0.join(PROFILE))
    }

    /// Keeps other programs from changing the directory until the lock is dropped.
    pub fn lock(&self) -> Result<files::Lock, Error> {
        self.lock_file(LOCK)
    }

    pub fn lock_file(&self, name: &str) -> Result<files::Lock, Error> {
        let path = self.0.join(name);
        at(&path, files::try_lock(&path))?.ok_or_else(|| Error::InUse(self.0.clone()))
    }

    pub fn charter(&self) -> Result<Charter, Error> {
        let path = self.0.join(CHARTER);
        let text = at(&path, files::read(&path))?;
        Charter::from_toml(&String::from_utf8_lossy(&text))
            .map_err(|problem| Error::Charter { path, problem: problem.into() })
    }

    pub fn write_charter(&self, charter: &Charter) -> Result<(), Error> {
        self.write(CHARTER, charter.to_toml().as_bytes())
    }

    /// In seconds since 1970.
    pub fn confirmed_at_s(&self) -> Result<Option<u64>, Error> {
        files::exists(&self.0.join(CONFIRMED)).then(|| self.read_json(CONFIRMED)).transpose()
    }

    pub fn write_confirmed_at_s(&self, time_s: u64) -> Result<(), Error> {
        self.write_json(CONFIRMED, &time_s)
    }

    pub fn key(&self) -> Result<SecretKey, Error> {
        let path = self.0.join(KEY);
        at(&path, files::read(&path).and_then(|text| SecretKey::from_text(&Zeroizing::new(text))))
    }

    pub fn profile(&self) -> Result<Profile, Error> {
        self.read_json(PROFILE)
    }

    pub fn write_profile(&self, profile: &Profile) -> Result<(), Error> {
        self.write_json(PROFILE, profile)
    }

    /// Empty if there has never been a list here.
    fn read_list<T: DeserializeOwned + Default>(&self) -> Result<List<T>, Error> {
        if files::exists(&self.0.join(INVOICES)) { self.read_json(INVOICES) } else { Ok(List::default()) }
    }

    pub fn invoices(&self) -> Result<Vec<Listed>, Error> {
        Ok(self.read_list()?.invoices)
    }

    /// The books that the list follows.
    pub fn followed(&self) -> Result<Vec<BookRef>, Error> {
        Ok(self.read_list::<IgnoredAny>()?.follows)
    }

    /// Edits the list, which goes on following the same books.
    pub fn write_invoices(&self, invoices: &[Listed]) -> Result<(), Error> {
        let old: List<Vec<Listed>> = self.read_list()?;
        if old.invoices == invoices {
            return Ok(());
        }
        self.write_unsaved(true)?;
        self.write_list(invoices, &old.follows)
    }

    pub fn write_list(&self, invoices: &[Listed], follows: &[BookRef]) -> Result<(), Error> {
        self.write_json(INVOICES, &List { follows: follows.into(), invoices })
    }

    pub fn newest(&self) -> Result<Option<BookRef>, Error> {
        files::exists(&self.0.join(NEWEST)).then(|| self.read_json(NEWEST)).transpose()
    }

    pub fn write_newest(&self, newest: BookRef) -> Result<(), Error> {
        self.write_json(NEWEST, &newest)
    }

    pub fn admitted(&self) -> Result<Vec<BookId>, Error> {
        if files::exists(&self.0.join(ADMITTED)) { self.read_json(ADMITTED) } else { Ok(Vec::new()) }
    }

    /// Five servers have named this book. One that is forgotten only makes invoices wait, so it keeps the last few.
    pub fn note_admitted(&self, id: BookId) -> Result<(), Error> {
        const KEPT: usize = 256;
        let mut ids = self.admitted().unwrap_or_default();
        if ids.contains(&id) {
            return Ok(());
        }
        ids.push(id);
        self.write_json(ADMITTED, &ids.split_off(ids.len().saturating_sub(KEPT)))
    }

    pub fn is_unsaved(&self) -> Result<bool, Error> {
        Ok(files::exists(&self.0.join(UNSAVED)) && self.read_json(UNSAVED)?)
    }

    pub fn write_unsaved(&self, is_unsaved: bool) -> Result<(), Error> {
        self.write_json(UNSAVED, &is_unsaved)
    }

    pub fn coverage(&self) -> Result<Coverage, Error> {
        if files::exists(&self.0.join(COVERAGE)) { self.read_json(COVERAGE) } else { Ok(Coverage::default()) }
    }

    pub fn write_coverage(&self, coverage: Coverage) -> Result<(), Error> {
        self.write_json(COVERAGE, &coverage)
    }

    pub fn unreadable(&self) -> Result<Unreadable, Error> {
        if files::exists(&self.0.join(UNREADABLE)) {
            self.read_json(UNREADABLE)
        } else {
            Ok(Unreadable::default())
        }
    }

    pub fn change_unreadable(&self, change: impl FnOnce(&mut Unreadable)) -> Result<(), Error> {
        let mut unreadable = self.unreadable()?;
        change(&mut unreadable);
        self.write_json(UNREADABLE, &unreadable)
    }

    pub fn amended(&self) -> Result<Amended, Error> {
        if files::exists(&self.0.join(AMENDED)) { self.read_json(AMENDED) } else { Ok(Amended::default()) }
    }

    pub fn write_amended(&self, amended: &Amended) -> Result<(), Error> {
        self.write_json(AMENDED, amended)
    }

    /// Each part has its own file, since each is changed on its own.
    pub fn remembered(&self) -> Result<Remembered, Error> {
        Ok(Remembered {
            pay_days: self.read_or_default(PAY_DAYS)?,
            taken_back: self.read_or_default(TAKEN_BACK)?,
            withdrawn: self.read_or_default(WITHDRAWN)?,
            incomplete_on: self.incomplete_on()?,
            incomplete_with: self.incomplete_with()?,
        })
    }

    pub fn incomplete_on(&self) -> Result<Option<Day>, Error> {
        self.read_or_default(INCOMPLETE)
    }

    pub fn write_pay_days(&self, pay_days: &PayDays) -> Result<(), Error> {
        self.write_if_changed(PAY_DAYS, pay_days)
    }

    pub fn write_taken_back(&self, taken_back: &BTreeSet<Scope>) -> Result<(), Error> {
        self.write_if_changed(TAKEN_BACK, taken_back)
    }

    pub fn write_withdrawn(&self, withdrawn: &BTreeSet<Scope>) -> Result<(), Error> {
        self.write_if_changed(WITHDRAWN, withdrawn)
    }

    pub fn write_incomplete_on(&self, day: Option<Day>) -> Result<(), Error> {
        self.write_if_changed(INCOMPLETE, &day)
    }

    pub fn incomplete_with(&self) -> Result<PartnerDays, Error> {
        self.read_or_default(INCOMPLETE_WITH)
    }

    pub fn write_incomplete_with(&self, days: &PartnerDays) -> Result<(), Error> {
        self.write_if_changed(INCOMPLETE_WITH, days)
    }

    pub fn gone(&self) -> Result<u64, Error> {
        self.read_or_default(GONE)
    }

    pub fn write_gone(&self, sequence: u64) -> Result<(), Error> {
        self.write_if_changed(GONE, &sequence)
    }

    pub fn trusted(&self) -> Result<Option<Trusted>, Error> {
        self.read_or_default(TRUSTED)
    }

    pub fn write_trusted(&self, trusted: Option<Trusted>) -> Result<(), Error> {
        self.write_if_changed(TRUSTED, &trusted)
    }

    fn read_or_default<T: DeserializeOwned + Default>(&self, name: &str) -> Result<T, Error> {
        if files::exists(&self.0.join(name)) { self.read_json(name) } else { Ok(T::default()) }
    }

    fn write_if_changed<T>(&self, name: &str, contents: &T) -> Result<(), Error>
    where
        T: Serialize + DeserializeOwned + Default + PartialEq,
    {
        if self.read_or_default::<T>(name)? == *contents { Ok(()) } else { self.write_json(name, contents) }
    }

    pub fn book_ids(&self) -> Result<Vec<BookId>, Error> {
        self.list(BOOKS)
    }

    /// The book, checked against its name. That does not cover its signature, which may be by an earlier key, so the
    /// file has a digest of that.
    pub fn book(&self, id: BookId) -> Result<SealedBook, Error> {
        let name = book_file(id);
        let (book, digest): (SealedBook, Digest) = self.read(&name)?;
        let is_whole = book.id() == id && digest == digest_of_signature(&book);
        let checked = if is_whole { book.check() } else { Err(Invalid::Mismatch) };
        at(&self.0.join(name), checked.map(|()| book).map_err(damaged))
    }

    pub fn write_book(&self, book: &SealedBook) -> Result<(), Error> {
        self.write(&book_file(book.id()), &encode(&(book, digest_of_signature(book))))
    }

    /// All receipts, verified, oldest first.
    pub fn receipts(&self, charter: &Charter, firm: FirmTag) -> Result<Vec<Saved>, Error> {
        self.list(RECEIPTS)?.into_iter().map(|sequence| self.read_receipts(charter, firm, sequence)).collect()
    }

    /// Whether this book's receipts are here, and verify.
    pub fn has_receipts(&self, charter: &Charter, firm: FirmTag, book: &SealedBook) -> Result<bool, Error> {
        let sequence = book.header().sequence;
        Ok(files::exists(&self.0.join(receipts_file(sequence)))
            && self.read_receipts(charter, firm, sequence)?.admission.book == book.id())
    }

    fn read_receipts(&self, charter: &Charter, firm: FirmTag, sequence: u64) -> Result<Saved, Error> {
        let name = receipts_file(sequence);
        let saved: Saved = self.read_json(&name)?;
        let is_it = (saved.admission.firm, saved.admission.sequence) == (firm, sequence);
        let checked = if is_it { saved.verify(charter) } else { Err(Invalid::Mismatch) };
        at(&self.0.join(name), checked.map(|()| saved).map_err(damaged))
    }

    pub fn write_receipts(&self, saved: &Saved) -> Result<(), Error> {
        self.write_json(&receipts_file(saved.admission.sequence), saved)
    }

    /// Oldest first.
    pub fn runs(&self) -> Result<Vec<RunId>, Error> {
        Ok(self.list(STATEMENTS)?.into_iter().map(RunId).collect())
    }

    /// The statement, verified.
    pub fn statement(&self, charter: &Charter, run: RunId) -> Result<StatementBundle, Error> {
        let name = statement_file(run);
        let bundle: StatementBundle = self.read(&name)?;
        let checked = if bundle.run() == run { bundle.verify(charter) } else { Err(Invalid::Mismatch) };
        at(&self.0.join(name), checked.map(|()| bundle).map_err(damaged))
    }

    pub fn write_statement(&self, bundle: &StatementBundle) -> Result<(), Error> {
        self.write(&statement_file(bundle.run()), &encode(bundle))
    }

    /// Whether the servers have given them, or have said that they no longer can.
    pub fn has_asked_for_attestations(&self, run: RunId) -> bool {
        files::exists(&self.0.join(attestations_file(run)))
    }

    pub fn attestations(&self, run: RunId) -> Result<Option<Attested>, Error> {
        self.read(&attestations_file(run))
    }

    pub fn write_attestations(&self, run: RunId, attested: Option<Attested>) -> Result<(), Error> {
        self.write(&attestations_file(run), &encode(&attested))
    }

    pub fn damaged_attestations(&self, run: RunId, problem: Invalid) -> Error {
        Error::File { path: self.0.join(attestations_file(run)), problem: damaged(problem) }
    }

    pub fn damaged_book(&self, id: BookId, problem: Invalid) -> Error {
        Error::File { path: self.0.join(book_file(id)), problem: damaged(problem) }
    }

    pub fn altered_list(&self) -> Error {
        let problem =
            format!("this list or the choices in {PROFILE} are not those that were saved: run `recover`");
        Error::File {
            path: self.0.join(INVOICES),
            problem: io::Error::new(io::ErrorKind::InvalidData, problem),
        }
    }

    /// In order of enrolment.
    pub fn members(&self) -> Result<Vec<MemberPrefix>, Error> {
        if files::exists(&self.0.join(MEMBERS)) { self.read(MEMBERS) } else { Ok(Vec::new()) }
    }

    pub fn write_members(&self, members: &[MemberPrefix]) -> Result<(), Error> {
        self.write(MEMBERS, &encode(&members))
    }

    /// The names in a folder that are a `T` and an extension, in order.
    fn list<T: FromStr + Ord>(&self, folder: &str) -> Result<Vec<T>, Error> {
        let path = self.0.join(folder);
        let files = at(&path, files::list(&path))?;
        let mut names: Vec<T> =
            files.iter().filter_map(|name| name.split_once('.')?.0.parse().ok()).collect();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        let path = self.0.join(name);
        at(&path, files::read(&path).and_then(|bytes| decode(&bytes).map_err(damaged)))
    }

    fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        let path = self.0.join(name);
        let parse = |bytes: Vec<u8>| match serde_json::from_slice(&bytes)? {
            Versioned { version: ..=VERSION, contents } => Ok(contents),
            Versioned { version, .. } => Err(damaged(gridlock_protocol::DecodeError::Version(version))),
        };
        at(&path, files::read(&path).and_then(parse))
    }

    fn write_json(&self, name: &str, contents: &impl Serialize) -> Result<(), Error> {
        let json = serde_json::to_vec(&Versioned { version: version_of(contents), contents });
        self.write(name, &at(&self.0.join(name), json.map_err(damaged))?)
    }

    /// A file's bytes, if it is there.
    pub fn read_if_there(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let path = self.0.join(name);
        files::exists(&path).then(|| at(&path, files::read(&path))).transpose()
    }

    pub fn write(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let path = self.0.join(name);
        at(&path, files::write(&path, bytes))
    }
}
