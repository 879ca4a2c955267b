//! A server's directory.
//!
//! ```text
//! identity.key    its secret key; apart from data/, so that it outlives a lost disk
//! operator.toml   its public entry, from which the charter is assembled
//! charter.toml    the cooperative's charter
//! server.toml     this operator's own settings, if any
//! pledge          the restore that this operator has last signed or started, if any; it outlives a lost disk too
//! pid             the process id, locked while the server runs
//! backup.sock     where the running server hands books to `server backup`
//! data/           all that it stores, and can fetch again from its peers
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use gridlock_custody::RunSeedStore;
use gridlock_protocol::{
    Charter, CharterError, CharterId, Digest, Operator, SecretKey, Succession, decode, encode,
};
use gridlock_rules::pledge::Pledge;

use super::files::replace;
use super::{ServerError, Settings, format};
use crate::store::{BySize, FjallStore, ReadOnlyStore, StoreError};
use gridlock_consensus::log;
use gridlock_rules::state::SMALL_BOOK_BYTES;

const PLEDGE: &str = "pledge";
/// The store of large books, inside that of the others.
const LARGE_BOOKS: &str = "large";
/// The least that the log grows between two snapshots.
pub(super) const SNAPSHOT_EVERY_BYTES: u64 = 4 << 20;

/// The parts of `data/`.
#[derive(Clone, Copy)]
pub(super) enum Data {
    /// Blocks, snapshots, this server's vote log, and its peers' rollback counters.
    Log,
    /// The consensus library's journal.
    Votes,
    /// Deposits.
    Books,
    /// Checkpoints and results.
    Runs,
    /// How long past nights took, by its clock.
    Nights,
    /// The id of the charter under which the rest was written.
    CharterId,
    /// The charter with the amendments that this server knows, if there are any.
    Charter,
    /// The newest restore point.
    Point,
}

impl Data {
    fn name(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Votes => "votes",
            Self::Books => "books",
            Self::Runs => "runs",
            Self::Nights => "nights",
            Self::CharterId => "charter-id",
            Self::Charter => "charter.toml",
            Self::Point => "point",
        }
    }
}

/// Where one server lives.
#[derive(Clone, Debug)]
pub struct ServerDir(PathBuf);

impl ServerDir {
    /// Nothing is read or written yet.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The directory itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The secret key's file.
    pub fn key_path(&self) -> PathBuf {
        self.0.join("identity.key")
    }

    /// The file that holds this operator's entry for the charter.
    pub fn operator_path(&self) -> PathBuf {
        self.0.join("operator.toml")
    }

    /// Where the charter must be put.
    pub fn charter_path(&self) -> PathBuf {
        self.0.join("charter.toml")
    }

    /// The settings' file.
    pub fn settings_path(&self) -> PathBuf {
        self.0.join("server.toml")
    }

    /// The file that holds the process id.
    pub fn pid_path(&self) -> PathBuf {
        self.0.join("pid")
    }

    /// Calls `with` on a name of the socket for backups. An address holds only 107 bytes, so that name leads through
    /// a descriptor of the folder.
    pub(super) fn at_socket<T>(&self, with: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
        let folder = File::open(&self.0)?;
        with(format!("/proc/self/fd/{}/backup.sock", folder.as_raw_fd()).into())
    }

    /// The directory of all that the server stores.
    pub fn data_path(&self) -> PathBuf {
        self.0.join("data")
    }

    /// Founds a server: a new key, and data that says it has never voted. The addresses are those for
    /// firms, for peers and for runs.
    pub fn init(&self, name: &str, addresses: [String; 3]) -> Result<Operator, ServerError> {
        if self.key_path().exists() {
            return Err(ServerError::AlreadyFounded(self.0.clone()));
        }
        self.make_data_dir()?;
        let store = FjallStore::open(&self.data(Data::Log))?;
        futures::executor::block_on(log::found(&store))?;

        let key = SecretKey::generate();
        let [address, peer_address, run_address] = addresses;
        let operator = Operator { name: name.into(), key: key.public(), address, peer_address, run_address };
        write_toml(&self.operator_path(), &operator)?;
        key.save(&self.key_path()).map_err(at(&self.key_path()))?;
        File::open(&self.0).and_then(|dir| dir.sync_all()).map_err(at(&self.0))?;
        Ok(operator)
    }

    /// Prepares an empty `data/`, from which the server will catch up before it votes or answers.
    /// Whatever is left of the old one is kept aside until then.
    pub fn recover(&self) -> Result<(), ServerError> {
        self.key()?;
        let _lock = self.lock()?;
        self.set_all_aside()
    }

    /// The caller holds the lock.
    pub(super) fn set_all_aside(&self) -> Result<(), ServerError> {
        self.make_data_dir()?;
        self.check_format_of_the_folder()?;
        if let Ok(mut pledge) = self.pledge()
            && pledge != Pledge::default()
        {
            pledge.give_up();
            self.store_pledge(&pledge)?;
        }
        [Data::Log, Data::Votes, Data::Books, Data::Runs, Data::CharterId, Data::Point]
            .into_iter()
            .try_for_each(|part| self.set_aside(part))?;
        self.note_format()
    }

    /// Fails unless `data/` was founded or recovered. Where its disk is not mounted, there is an empty folder.
    pub(super) fn check_data(&self) -> Result<(), ServerError> {
        let signs = [
            self.data(Data::Log),
            self.data(Data::Books),
            self.aside_path(),
            format::path(&self.data_path()),
        ];
        let may_exist = |path: &PathBuf| path.try_exists().unwrap_or(true);
        signs.iter().any(may_exist).then_some(()).ok_or(ServerError::NoData(self.data_path()))
    }

    /// After [`Self::recover`], lets the server vote at its next start without waiting to be readmitted.
    /// This is for one server only, when three have lost their disks.
    pub fn waive_readmission(&self) -> Result<(), ServerError> {
        let _lock = self.lock()?;
        let store = FjallStore::open(&self.data(Data::Log))?;
        Ok(futures::executor::block_on(log::waive_readmission(&store))?)
    }

    /// Keeps this end of the server from counting as a death for lack of memory.
    pub fn note_orderly_stop(&self) {
        gridlock_runner::note_orderly_stop(&self.data(Data::Runs));
    }

    /// The server's secret key.
    pub fn key(&self) -> Result<SecretKey, ServerError> {
        SecretKey::load(&self.key_path()).map_err(|source| ServerError::Key { path: self.key_path(), source })
    }

    /// The operator's copy of the charter, or the stored one if that has later amendments. One that is lost or
    /// damaged is learnt again from the peers.
    pub fn charter(&self) -> Result<Charter, ServerError> {
        let given = self.given_charter()?;
        let is_later = |stored: &Charter| stored.compare(&given) == Succession::Ahead;
        Ok(self.stored_charter()?.filter(is_later).unwrap_or(given))
    }

    fn stored_charter(&self) -> Result<Option<Charter>, ServerError> {
        match Charter::load_of_any_age(&self.data(Data::Charter)) {
            Err(CharterError::Version(version)) => {
                Err(ServerError::LaterRelease { path: self.data(Data::Charter), version })
            }
            stored => {
                let is_intact =
                    fs::read_to_string(self.data(Data::Charter)).is_ok_and(|text| is_intact(&text));
                Ok(stored.ok().filter(|_| is_intact))
            }
        }
    }

    /// The operator's own copy.
    pub(super) fn given_charter(&self) -> Result<Charter, ServerError> {
        let path = self.charter_path();
        Charter::load_of_any_age(&path)
            .map_err(|source| ServerError::Charter { path, source: Box::new(source) })
    }

    /// Syncs an amended charter, for the next start.
    pub fn store_charter(&self, charter: &Charter) -> Result<(), ServerError> {
        let path = self.data(Data::Charter);
        replace(&path, |file| file.write_all(with_checksum(&charter.to_toml()).as_bytes())).map_err(at(&path))
    }

    /// It is empty until the operator signs a restore.
    pub(super) fn pledge(&self) -> Result<Pledge, ServerError> {
        let path = self.0.join(PLEDGE);
        let intact = |bytes: Vec<u8>| {
            let (pledge, checksum): (Pledge, Digest) = decode(&bytes).ok()?;
            (checksum == Digest::of(PLEDGE, &pledge)).then_some(pledge)
        };
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Pledge::default()),
            bytes => bytes
                .and_then(|bytes| intact(bytes).ok_or(io::ErrorKind::InvalidData.into()))
                .map_err(at(&path)),
        }
    }

    /// The caller holds the lock.
    pub(super) fn store_pledge(&self, pledge: &Pledge) -> Result<(), ServerError> {
        let (path, bytes) = (self.0.join(PLEDGE), encode(&(pledge, Digest::of(PLEDGE, pledge))));
        replace(&path, |file| file.write_all(&bytes)).map_err(at(&path))
    }

    /// The settings, or the defaults if there is no such file.
    pub fn settings(&self) -> Result<Settings, ServerError> {
        let path = self.settings_path();
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Settings::default()),
            text => toml::from_str(&text.map_err(at(&path))?).map_err(io::Error::other).map_err(at(&path)),
        }
    }

    /// Replaces the settings.
    pub fn write_settings(&self, settings: &Settings) -> Result<(), ServerError> {
        write_toml(&self.settings_path(), settings)
    }

    /// Makes this process the directory's only user for as long as the file is open, and says so in it.
    pub(super) fn claim(&self) -> Result<File, ServerError> {
        let mut file = self.lock()?;
        let pid = format!("{}\n", std::process::id());
        let written = file.write_all(pid.as_bytes()).and_then(|()| file.set_len(pid.len() as u64));
        written.map_err(at(&self.pid_path()))?;
        Ok(file)
    }

    /// Whether the process that last claimed it is still a server. One that starts afresh keeps its id, and not the lock.
    pub(super) fn has_a_live_server(&self) -> bool {
        let pid = fs::read_to_string(self.pid_path()).ok().and_then(|pid| pid.trim().parse::<u32>().ok());
        let command = pid.and_then(|pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).ok());
        command.is_some_and(|command| command.contains("\0run\0"))
    }

    pub(super) fn lock(&self) -> Result<File, ServerError> {
        let path = self.pid_path();
        let file = File::options().write(true).create(true).truncate(false).open(&path).map_err(at(&path))?;
        self.wait_for_the_lock(|| file.try_lock()).map(|()| file)
    }

    /// Keeps a server from starting, and writes nothing. There is no lock where none has run.
    pub(super) fn lock_to_read(&self) -> Result<Option<File>, ServerError> {
        let file = match File::open(self.pid_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file.map_err(at(&self.pid_path()))?,
        };
        self.wait_for_the_lock(|| file.try_lock_shared()).map(|()| Some(file))
    }

    fn wait_for_the_lock(&self, try_lock: impl Fn() -> Result<(), TryLockError>) -> Result<(), ServerError> {
        // A process that has just been killed may take a moment to let go.
        for _ in 0..100 {
            match try_lock() {
                Ok(()) => return Ok(()),
                Err(TryLockError::WouldBlock) => std::thread::sleep(std::time::Duration::from_millis(50)),
                Err(TryLockError::Error(error)) => return Err(at(&self.pid_path())(error)),
            }
        }
        Err(ServerError::AlreadyRunning(self.0.clone()))
    }

    /// Refuses data of a later release, before anything is opened that would take it for damage.
    pub(super) fn check_formats(&self) -> Result<(), ServerError> {
        self.check_format_of_the_folder()?;
        for path in [self.data(Data::Log), self.data(Data::Books), self.data(Data::Books).join(LARGE_BOOKS)] {
            if let Some(version) = FjallStore::later_version(&path) {
                return Err(ServerError::LaterRelease { path, version: version.into() });
            }
        }
        Ok(())
    }

    /// Call it before anything is written.
    pub(super) fn note_format(&self) -> Result<(), ServerError> {
        format::note(&self.data_path()).map_err(at(&self.data_path()))
    }

    fn check_format_of_the_folder(&self) -> Result<(), ServerError> {
        let path = self.data_path();
        match format::later_version(&path).map_err(at(&path))? {
            Some(version) => Err(ServerError::LaterRelease { path, version: version.into() }),
            None => Ok(()),
        }
    }

    /// Refuses a charter other than the one that the data belongs to. A note that is missing or damaged
    /// proves nothing.
    pub(super) fn check_charter(&self, found: CharterId) -> Result<(), ServerError> {
        match self.noted_charter().filter(|&expected| expected != found) {
            Some(expected) => Err(ServerError::OtherCharter { path: self.charter_path(), found, expected }),
            None => Ok(()),
        }
    }

    /// Notes the charter under which this server has caught up. Any other could not have got so far.
    pub(super) fn note_charter(&self, id: CharterId) {
        if self.noted_charter().is_none()
            && let Err(error) =
                fs::write(self.data(Data::CharterId), [id.0, Digest::of_bytes(&id.0).0].concat())
        {
            tracing::warn!(%error, "cannot note the charter's id");
        }
    }

    fn noted_charter(&self) -> Option<CharterId> {
        let note = fs::read(self.data(Data::CharterId)).ok()?;
        let (id, checksum) = note.split_first_chunk()?;
        (checksum == Digest::of_bytes(id).0).then_some(CharterId(*id))
    }

    pub(super) fn data(&self, part: Data) -> PathBuf {
        self.data_path().join(part.name())
    }

    pub(super) fn open_books(&self) -> Result<BySize<FjallStore>, StoreError> {
        let dir = self.data(Data::Books);
        Ok(BySize {
            small: FjallStore::open_for_books(&dir)?,
            large: FjallStore::open_for_large_books(&dir.join(LARGE_BOOKS))?,
            small_bytes: SMALL_BOOK_BYTES as usize,
        })
    }

    /// The stores of small and of large books. Nothing is written here.
    pub(super) fn read_books(&self) -> Result<Vec<ReadOnlyStore>, StoreError> {
        let dir = self.data(Data::Books);
        [&dir, &dir.join(LARGE_BOOKS)].into_iter().map(|dir| ReadOnlyStore::open(dir)).collect()
    }

    fn make_data_dir(&self) -> Result<(), ServerError> {
        fs::create_dir_all(self.data_path()).map_err(at(&self.data_path()))?;
        // It holds seeds.
        let only_owner = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        fs::set_permissions(self.data_path(), only_owner).map_err(at(&self.data_path()))
    }

    fn aside_path(&self) -> PathBuf {
        self.data_path().join("set-aside")
    }

    /// Moves a part out of the way. It is not erased yet, in case the peers turn out to be no better off.
    pub(super) fn set_aside(&self, part: Data) -> Result<(), ServerError> {
        let (from, aside) = (self.data(part), self.aside_path());
        if from.exists() {
            fs::create_dir_all(&aside).map_err(at(&aside))?;
            let name = |place| aside.join(format!("{place}-{}", part.name()));
            let mut place = fs::read_dir(&aside).map_err(at(&aside))?.count();
            // An erasure that was cut short leaves gaps.
            while name(place).exists() {
                place += 1;
            }
            fs::rename(&from, name(place)).map_err(at(&from))?;
            File::open(&aside).and_then(|dir| dir.sync_all()).map_err(at(&aside))?;
        }
        Ok(())
    }

    pub(super) fn has_set_aside(&self) -> bool {
        self.aside_path().try_exists().unwrap_or(true)
    }

    /// Overwrites its seeds first. If that fails, it all stays until the next start.
    pub(super) fn erase_set_aside(&self) {
        let erase = || {
            for part in fs::read_dir(self.aside_path())? {
                let path = part?.path();
                let is = |part: Data| path.is_dir() && path.to_string_lossy().ends_with(part.name());
                if is(Data::Books) {
                    FjallStore::destroy_seeds(&path)?;
                } else if is(Data::Runs) {
                    RunSeedStore::destroy(&path)?;
                }
            }
            fs::remove_dir_all(self.aside_path())
        };
        if self.has_set_aside()
            && let Err(error) = erase()
        {
            tracing::warn!(%error, path = %self.aside_path().display(), "cannot erase old data");
        }
    }
}

fn write_toml(path: &Path, value: &impl serde::Serialize) -> Result<(), ServerError> {
    toml::to_string(value).map_err(io::Error::other).and_then(|text| fs::write(path, text)).map_err(at(path))
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> ServerError + use<> {
    let path = path.to_owned();
    |source| ServerError::File { path, source }
}

/// A charter's signatures leave its addresses out, so the stored one ends with this comment.
const CHECKSUM: &str = "\n# checksum ";

fn with_checksum(charter: &str) -> String {
    format!("{charter}{CHECKSUM}{:016x}\n", xxhash_rust::xxh3::xxh3_64(charter.as_bytes()))
}

/// Releases before 0.2.0 wrote no checksum.
fn is_intact(stored: &str) -> bool {
    stored.rsplit_once(CHECKSUM).is_none_or(|(charter, _)| with_checksum(charter) == stored)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_mount_point_is_no_data_until_it_is_recovered() {
        let root = tempfile::tempdir().unwrap();
        let dir = ServerDir::new(root.path());
        dir.init("A", Default::default()).and_then(|_| dir.check_data()).unwrap();
        fs::remove_dir_all(dir.data_path()).unwrap();
        fs::create_dir_all(dir.data_path().join("lost+found")).unwrap();
        assert!(matches!(dir.check_data(), Err(ServerError::NoData(_))));
        dir.recover().and_then(|()| dir.check_data()).unwrap();
    }

    #[test]
    fn a_store_is_set_aside_although_an_earlier_erasure_was_cut_short() {
        let root = tempfile::tempdir().unwrap();
        let dir = ServerDir::new(root.path());
        let set_aside = |part| {
            fs::create_dir_all(dir.data(part).join("keyspaces")).unwrap();
            dir.set_aside(part).unwrap();
        };
        [Data::Log, Data::Books].into_iter().for_each(set_aside);
        fs::remove_dir_all(dir.aside_path().join("0-log")).unwrap();
        set_aside(Data::Books);
        assert_eq!(fs::read_dir(dir.aside_path()).unwrap().count(), 2);
    }

    #[test]
    fn a_stored_charter_with_a_wrong_bit_in_an_address_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let dir = ServerDir::new(folder.path());
        let charter =
            gridlock_fixtures::charter(gridlock_protocol::Schedule::on_request(), Default::default());
        dir.make_data_dir().and_then(|()| dir.store_charter(&charter)).unwrap();
        let stored = fs::read_to_string(dir.data(Data::Charter)).unwrap();
        let is_read = |text: &[u8]| {
            fs::write(dir.data(Data::Charter), text).unwrap();
            dir.stored_charter().unwrap().is_some()
        };
        assert!(is_read(stored.as_bytes()));
        assert!(is_read(charter.to_toml().as_bytes()), "earlier releases wrote no checksum");
        let address = &charter.operator(gridlock_protocol::ServerId::ALL[0]).peer_address;
        let mut flipped = stored.clone().into_bytes();
        flipped[stored.find(address).unwrap() + address.len() - 1] ^= 1;
        assert!(!is_read(&flipped));
    }
}
