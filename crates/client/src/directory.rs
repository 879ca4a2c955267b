//! A firm's files. Each is replaced whole and synced, and on Unix only its owner can read it.
//!
//! ```text
//! charter.toml               the cooperative, with its amendments
//! confirmed.json             when that was last known to be the charter in force
//! firm.key                   the key: the one file that cannot be fetched again
//! firm.json                  the id, and the folder's version
//! enrolled.json              there once servers have agreed on an account
//! sealed.json                the ids of the last books that were made here
//! coverage.json              up to which run no statement is missing
//! unreadable.json            the books that cannot be opened, and their runs
//! restore.json               what the servers have lost, if they were ever put back from old copies
//! before-restore-<time>/     the records that were here then, as a firm's folder of their own
//! queue/<n>.<kind>           each change that is in no saved book yet
//! notes/<n>.<entry>          what the application keeps about such a change, unless that is rejected
//! payments/<n>-<hash>        each entry of the record of payments, which is never changed or removed
//! overflow/<id>.<version>    what the newest book has had no room for
//! tickets/<ticket>.json      what the application keeps about each payment run that was asked for here
//! news/<digest>.json         what the firm must be told, until it has been shown
//! admitted/<sequence>.json   the newest book, and those that may be in a run to come
//! books/<id>.book            those, and each statement's, with its seeds and without its backup's padding
//! receipts/<sequence>.json   five receipts for each of those that was saved from here, and for the last few others
//! statements/<run>.statement each statement, as certified
//! setoffs/<run>.<book>       its lines with a setoff, so that a sending need not open its book
//! attestations/<run>.bin     five to seven servers' attestations of it, or none if they came too late
//! members.bin                the list of members, as far as it has been fetched
//! lock                       empty; locked by the program that is sending
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};

use gridlock_book::{Day, FirmTag, STATEMENT_SLOT_WORDS};
use gridlock_protocol::{
    Attested, BookId, Charter, CharterId, Digest, FirmId, Invalid, MemberPrefix, RunId, Saved, SecretKey,
    StatementBundle, decode, encode,
};
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use zeroize::Zeroizing;

use crate::{Error, SealedBook, files};

/// Of the folder, and of each file in it that is written as JSON or [with a digest](Directory::write_checked).
/// Release f74d5809 wrote 1.
pub const VERSION: u8 = 2;

/// Of a change in the queue. Up to release 3c86571f that had the folder's, and 63808975 wrote 3.
pub const CHANGE_VERSION: u8 = 4;

const CHARTER: &str = "charter.toml";
const CONFIRMED: &str = "confirmed.json";
const KEY: &str = "firm.key";
pub const PROFILE: &str = "firm.json";
const COVERAGE: &str = "coverage.json";
const UNREADABLE: &str = "unreadable.json";
pub const MEMBER: &str = "enrolled.json";
const MEMBERS: &str = "members.bin";
const LOCK: &str = "lock";
const BOOKS: &str = "books";
const RECEIPTS: &str = "receipts";
const STATEMENTS: &str = "statements";
const ATTESTATIONS: &str = "attestations";
pub const QUEUE: &str = "queue";
pub const NEWS: &str = "news";
pub const NOTES: &str = "notes";
pub const ADMITTED: &str = "admitted";
pub const SETOFFS: &str = "setoffs";
pub const PAYMENTS: &str = "payments";
const TICKETS: &str = "tickets";
pub const OVERFLOW: &str = "overflow";

/// Who the firm is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Profile {
    pub id: FirmId,
    /// The cooperative that it joined.
    pub charter: CharterId,
}

/// What a thief of the key has made unreadable. See [`Error::FalseEscrow`].
#[derive(Default, Serialize, Deserialize)]
pub struct Unreadable {
    pub books: BTreeSet<BookId>,
    /// The runs that those were in, each with its date.
    pub runs: BTreeMap<RunId, Day>,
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

fn known(version: u8, latest: u8) -> io::Result<u8> {
    let later = format!("a later release has written this, in version {version}. Upgrade this program");
    if version <= latest { Ok(version) } else { Err(io::Error::new(io::ErrorKind::Unsupported, later)) }
}

fn version_of_json(bytes: &[u8]) -> io::Result<u8> {
    known(serde_json::from_slice::<Versioned<IgnoredAny>>(bytes)?.version, VERSION)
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
        self.create_folders()?;
        if !files::exists(&self.0.join(KEY)) {
            self.write(KEY, key.to_text().as_bytes())?;
        } else if self.key()?.public() != key.public() {
            return at(&self.0.join(KEY), Err(io::ErrorKind::AlreadyExists.into()));
        }
        self.write_charter(charter)?;
        self.write_confirmed_at_s(now_s)?;
        self.write_profile(profile)
    }

    pub fn create_folders(&self) -> Result<(), Error> {
        let folders = [
            BOOKS,
            RECEIPTS,
            STATEMENTS,
            ATTESTATIONS,
            QUEUE,
            NEWS,
            NOTES,
            ADMITTED,
            SETOFFS,
            PAYMENTS,
            OVERFLOW,
            TICKETS,
        ];
        folders.into_iter().try_for_each(|folder| at(&self.0, files::create_dir_all(self.0.join(folder))))
    }

    pub fn version(&self) -> Result<u8, Error> {
        let path = self.0.join(PROFILE);
        at(&path, files::read(&path).and_then(|bytes| version_of_json(&bytes)))
    }

    /// The profile keeps what release f74d5809 had in it, so that this release names the version as its reason to refuse.
    pub fn raise_version(&self) -> Result<(), Error> {
        self.write_json(PROFILE, &self.read_json::<serde_json::Value>(PROFILE)?)
    }

    pub fn has_a_firm(&self) -> bool {
        files::exists(&self.0.join(PROFILE))
    }

    /// Release f74d5809 wrote `newest.json` once servers had agreed on an account.
    pub fn was_enrolled(&self) -> bool {
        self.has("newest.json") || self.has(MEMBER)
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

    pub fn read_or_default<T: DeserializeOwned + Default>(&self, name: &str) -> Result<T, Error> {
        if files::exists(&self.0.join(name)) { self.read_json(name) } else { Ok(T::default()) }
    }

    pub fn book_ids(&self) -> Result<Vec<BookId>, Error> {
        self.list(BOOKS)
    }

    /// The book, checked against its name. That does not cover its signature, which may be by an earlier key, so the
    /// file has a digest of that.
    pub fn book(&self, id: BookId) -> Result<SealedBook, Error> {
        let name = book_file(id);
        let (mut book, digest): (SealedBook, Digest) = self.read(&name)?;
        let is_whole = book.id() == id && digest == digest_of_signature(&book);
        if is_whole {
            Arc::make_mut(&mut book.body).pad_backup(&book.seeds, book.signed.header.backup_bytes as usize);
        }
        let checked = if is_whole { book.check() } else { Err(Invalid::Mismatch) };
        at(&self.0.join(name), checked.map(|()| book).map_err(damaged))
    }

    pub fn has_book(&self, id: BookId) -> bool {
        files::exists(&self.0.join(book_file(id)))
    }

    pub fn remove_book(&self, id: BookId) -> Result<(), Error> {
        self.remove(&book_file(id))
    }

    pub fn write_book(&self, book: &SealedBook) -> Result<(), Error> {
        let trimmed = SealedBook { body: Arc::new(book.body.trimmed(&book.seeds)), ..book.clone() };
        self.write(&book_file(book.id()), &encode(&(trimmed, digest_of_signature(book))))
    }

    /// The sequence numbers of the books with receipts, oldest first.
    pub fn sequences_with_receipts(&self) -> Result<Vec<u64>, Error> {
        self.list(RECEIPTS)
    }

    pub fn remove_receipts(&self, sequence: u64) -> Result<(), Error> {
        self.remove(&receipts_file(sequence))
    }

    /// Whether this book's receipts are here, and verify.
    pub fn has_receipts(&self, charter: &Charter, firm: FirmTag, book: &SealedBook) -> Result<bool, Error> {
        let sequence = book.header().sequence;
        Ok(files::exists(&self.0.join(receipts_file(sequence)))
            && self.read_receipts(charter, firm, sequence)?.admission.book == book.id())
    }

    /// They are verified.
    pub fn read_receipts(&self, charter: &Charter, firm: FirmTag, sequence: u64) -> Result<Saved, Error> {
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

    /// A little more than they have in all, by the lengths of their files. Servers know those.
    pub fn slots_of_statements(&self) -> usize {
        /// No statement's certificate and release seeds are shorter.
        const LEAST_PROOF_BYTES: usize = 1400;
        let length = |run| files::length(&self.0.join(statement_file(run))).unwrap_or(0);
        let slots = |run| length(run).saturating_sub(LEAST_PROOF_BYTES) / (8 * STATEMENT_SLOT_WORDS);
        self.runs().unwrap_or_default().into_iter().map(slots).sum()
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

    /// Copies what proves the firm's setoffs, and one file more, to a folder within this one.
    pub fn copy_records_to(&self, folder: &str, file: &str) -> Result<(), Error> {
        let copy = Self(self.0.join(folder));
        copy.create_folders()?;
        let mut names = Vec::from([file, CHARTER, KEY, COVERAGE, UNREADABLE, PROFILE].map(String::from));
        for folder in [BOOKS, RECEIPTS, STATEMENTS, ATTESTATIONS, SETOFFS] {
            names.extend(self.names(folder)?.iter().map(|name| format!("{folder}/{name}")));
        }
        for name in names.iter().filter(|name| !copy.has(name)) {
            self.read_if_there(name)?.map_or(Ok(()), |bytes| copy.write(name, &Zeroizing::new(bytes)))?;
        }
        Ok(())
    }

    /// Removes all that is known of later runs.
    pub fn forget_runs_after(&self, last: Option<RunId>) -> Result<(), Error> {
        for folder in [SETOFFS, ATTESTATIONS, STATEMENTS] {
            self.remove_numbered(folder, |run| Some(RunId(run)) > last)?;
        }
        self.change_unreadable(|unreadable| unreadable.runs.retain(|&run, _| Some(run) <= last))?;
        let Coverage { agreed_through, incomplete_through } = self.coverage()?;
        self.write_coverage(Coverage {
            agreed_through: agreed_through.min(last),
            incomplete_through: incomplete_through.min(last),
        })
    }

    /// Removes every word of the servers on which books they have. The books stay.
    pub fn forget_admissions(&self) -> Result<(), Error> {
        [ADMITTED, RECEIPTS].into_iter().try_for_each(|folder| self.remove_numbered(folder, |_| true))
    }

    fn remove_numbered(&self, folder: &str, is_unwanted: impl Fn(u64) -> bool) -> Result<(), Error> {
        let number = |name: &str| name.split_once('.')?.0.parse().ok();
        let mut names = self.names(folder)?.into_iter().filter(|name| number(name).is_some_and(&is_unwanted));
        names.try_for_each(|name| self.remove(&format!("{folder}/{name}")))
    }

    /// In order of enrolment.
    pub fn members(&self) -> Result<Vec<MemberPrefix>, Error> {
        if files::exists(&self.0.join(MEMBERS)) { self.read(MEMBERS) } else { Ok(Vec::new()) }
    }

    pub fn write_members(&self, members: &[MemberPrefix]) -> Result<(), Error> {
        self.write(MEMBERS, &encode(&members))
    }

    /// The names in a folder, but for files that are being written.
    pub fn names(&self, folder: &str) -> Result<Vec<String>, Error> {
        let path = self.0.join(folder);
        let names = match files::list(&path) {
            // A copy of the directory may lack its empty folders.
            Err(problem) if problem.kind() == io::ErrorKind::NotFound => {
                self.create_folders().map(|()| Vec::new())?
            }
            names => at(&path, names)?,
        };
        Ok(names.into_iter().filter(|name| !name.starts_with('.')).collect())
    }

    /// Those that are a `T` and an extension, in order.
    pub fn list<T: FromStr + Ord>(&self, folder: &str) -> Result<Vec<T>, Error> {
        let files = self.names(folder)?;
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

    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        let path = self.0.join(name);
        let parse = |bytes: Vec<u8>| {
            version_of_json(&bytes)?;
            Ok(serde_json::from_slice::<Versioned<T>>(&bytes)?.contents)
        };
        at(&path, files::read(&path).and_then(parse))
    }

    /// Another program may remove it at any time.
    pub fn read_json_if_there<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        match self.read_json(name) {
            Err(Error::File { problem, .. }) if problem.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        }
    }

    pub fn write_json(&self, name: &str, contents: &impl Serialize) -> Result<(), Error> {
        let json = serde_json::to_vec(&Versioned { version: VERSION, contents });
        self.write(name, &at(&self.0.join(name), json.map_err(damaged))?)
    }

    /// Reads what [`Self::write_checked`] wrote.
    pub fn read_checked<T: DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        self.read_versioned(name, VERSION, |_, contents| decode(contents))
    }

    /// The same for a file whose version may be up to `latest`, and tells how it is decoded.
    pub fn read_versioned<T, E: std::error::Error + Send + Sync + 'static>(
        &self,
        name: &str,
        latest: u8,
        decode: impl FnOnce(u8, &[u8]) -> Result<T, E>,
    ) -> Result<T, Error> {
        let path = self.0.join(name);
        let parse = |bytes: Vec<u8>| {
            let (&version, rest) = bytes.split_first().ok_or_else(|| damaged(Invalid::Mismatch))?;
            known(version, latest)?;
            match rest.split_first_chunk() {
                Some((&digest, contents)) if Digest(digest) == Digest::of_bytes(contents) => {
                    decode(version, contents).map_err(damaged)
                }
                _ => Err(io::Error::new(io::ErrorKind::InvalidData, "this file is damaged")),
            }
        };
        at(&path, files::read(&path).and_then(parse))
    }

    /// Writes the version, a digest and the contents, for a file in which one wrong bit would change an amount.
    pub fn write_checked(&self, name: &str, contents: &impl Serialize) -> Result<(), Error> {
        self.write_versioned(name, VERSION, contents)
    }

    pub fn write_versioned(&self, name: &str, version: u8, contents: &impl Serialize) -> Result<(), Error> {
        let contents = encode(contents);
        self.write(name, &[&[version][..], &Digest::of_bytes(&contents).0, &contents].concat())
    }

    /// Another program may have been first.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        let path = self.0.join(name);
        match files::remove(&path) {
            Err(problem) if problem.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => at(&path, removed),
        }
    }

    /// A browser keeps no such time.
    pub fn written_ms(&self, name: &str) -> Option<u64> {
        let written = jiff::Timestamp::try_from(self.0.join(name).metadata().ok()?.modified().ok()?).ok()?;
        written.as_millisecond().try_into().ok()
    }

    pub fn has(&self, name: &str) -> bool {
        files::exists(&self.0.join(name))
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
