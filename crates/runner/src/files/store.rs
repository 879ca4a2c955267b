//! The files of runs: blobs named by their hash, and this server's seeds, which [`RunSeedStore`] keeps.
//!
//! A file appears under its name only when it is whole and synced, and is checked whenever it is read.
//! One that fails the check is removed, so that the file sync fetches it again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
};

use gridlock_custody::{RunSeedStore, SeedsRef};
use gridlock_platform::disk;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Digest, decode};
use gridlock_rules::run::BlobRef;
use gridlock_sharing::HeldSeeds;
use rustix::io::Errno;
use serde::de::DeserializeOwned;

use crate::roots::root_store::RootStore;

const BLOBS: &str = "blobs";
const DRAFTS: &str = "drafts";

/// The files of runs, in one directory.
pub struct RunStore {
    /// This server's seeds of each dealing.
    pub seeds: RunSeedStore,
    pub(crate) roots: RootStore,
    dir: PathBuf,
    drafts: AtomicU64,
    /// Files that the log does not refer to yet, and how many [`Pin`]s hold each.
    pinned: Mutex<BTreeMap<Digest, usize>>,
    /// Blobs that could not be read through. They count as missing, and stay until they are replaced: the fault may pass.
    unreadable: Mutex<BTreeSet<Digest>>,
    writes: Mutex<Writes>,
    /// Pins do not survive a restart and votes do, so at first nothing is erased.
    may_sweep: AtomicBool,
}

/// Why a file may have a name that is not synced.
#[derive(Default, PartialEq)]
struct Writes {
    under_way: usize,
    /// Since the names were last synced.
    one_has_failed: bool,
}

/// Shields files from [`RunStore::sweep`] until it is dropped.
pub(crate) struct Pin<'a> {
    store: &'a RunStore,
    names: Vec<Digest>,
}

/// A blob that is too large to check whole at each reading. Its reader checks each piece.
pub(crate) struct OpenBlob<'a> {
    store: &'a RunStore,
    blob: BlobRef,
    file: File,
}

/// A file being written. Unless it is kept, it vanishes.
pub(crate) struct Draft {
    path: PathBuf,
    file: File,
}

impl RunStore {
    pub(crate) fn open(dir: &Path) -> io::Result<Self> {
        for folder in [BLOBS, DRAFTS] {
            fs::create_dir_all(dir.join(folder))?;
        }
        for draft in fs::read_dir(dir.join(DRAFTS))? {
            fs::remove_file(draft?.path())?;
        }
        let roots = RootStore::open(dir)?;
        // A process may have been killed between a rename and its sync.
        for folder in dir.join(BLOBS).ancestors().take(3).filter(|folder| folder.is_dir()) {
            disk::sync_folder(folder)?;
        }
        Ok(Self {
            seeds: RunSeedStore::open(dir)?,
            roots,
            dir: dir.into(),
            drafts: AtomicU64::new(0),
            pinned: Mutex::default(),
            unreadable: Mutex::default(),
            writes: Mutex::default(),
            may_sweep: AtomicBool::new(false),
        })
    }

    pub(crate) fn has_blob(&self, blob: BlobRef) -> bool {
        let is_unreadable = self.unreadable.lock().contains(&blob.digest);
        !is_unreadable && fs::metadata(self.path(blob.digest)).is_ok_and(|file| file.len() == blob.bytes)
    }

    /// Opens a blob without checking it, for a reader who checks what it gets.
    pub(crate) fn open_blob(&self, blob: BlobRef) -> io::Result<File> {
        File::open(self.path(blob.digest))
    }

    pub(crate) fn open_pieces(&self, blob: BlobRef) -> io::Result<OpenBlob<'_>> {
        Ok(OpenBlob { store: self, blob, file: self.open_for_own_use(blob.digest)? })
    }

    /// One that is there and cannot be opened is fetched again, unless it is the process that has run short.
    fn open_for_own_use(&self, name: Digest) -> io::Result<File> {
        File::open(self.path(name)).map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::NOENT | Errno::MFILE | Errno::NFILE | Errno::NOMEM) => error,
            _ => self.note_unreadable(name, error),
        })
    }

    /// Reads a blob and checks its hash.
    pub fn read_blob(&self, blob: BlobRef) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.open_for_own_use(blob.digest)?
            .read_to_end(&mut bytes)
            .map_err(|error| self.note_unreadable(blob.digest, error))?;
        if BlobRef::of(&bytes) == blob { Ok(bytes) } else { Err(self.discard_blob(blob.digest)) }
    }

    /// The same without keeping it in memory.
    pub(crate) fn check_blob(&self, name: Digest) -> io::Result<()> {
        let mut hasher = blake3::Hasher::new();
        let file = self.open_for_own_use(name)?;
        hasher.update_reader(file).map_err(|error| self.note_unreadable(name, error))?;
        if hasher.finalize() == name.0 { Ok(()) } else { Err(self.discard_blob(name)) }
    }

    /// The names of all blobs on the disk.
    pub(crate) fn blobs(&self) -> io::Result<Vec<Digest>> {
        let name = |file: fs::DirEntry| file.file_name().to_str()?.parse().ok();
        fs::read_dir(self.dir.join(BLOBS))?.filter_map(|file| file.map(name).transpose()).collect()
    }

    /// Reads a blob and decodes it.
    pub fn read_value<T: DeserializeOwned>(&self, blob: BlobRef) -> io::Result<T> {
        decode(&self.read_blob(blob)?).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    /// Removes a blob that turned out to be damaged, and returns the error to pass on.
    fn discard_blob(&self, name: Digest) -> io::Error {
        let path = self.path(name);
        tracing::warn!(path = %path.display(), "a file of a run is damaged, and will be fetched again");
        let damaged = || io::Error::new(ErrorKind::InvalidData, format!("{} was damaged", path.display()));
        fs::remove_file(&path).err().unwrap_or_else(damaged)
    }

    /// Has a blob fetched again whose reading failed, and returns the error to pass on.
    fn note_unreadable(&self, name: Digest, error: io::Error) -> io::Error {
        tracing::warn!(%name, %error, "a file of a run cannot be read, and will be fetched again");
        self.unreadable.lock().insert(name);
        error
    }

    pub(crate) fn draft(&self) -> io::Result<Draft> {
        let path = self.dir.join(DRAFTS).join(self.drafts.fetch_add(1, Ordering::Relaxed).to_string());
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        Ok(Draft { path, file })
    }

    /// Keeps a draft whose hash the caller has checked.
    pub(crate) fn keep_blob(&self, blob: BlobRef, draft: Draft) -> io::Result<()> {
        disk::sync_all(&draft.file)?;
        self.counted(|| {
            fs::rename(&draft.path, self.path(blob.digest))?;
            self.unreadable.lock().remove(&blob.digest);
            disk::sync_folder(self.dir.join(BLOBS))
        })
    }

    pub(crate) fn keep_seeds(&self, key: &SeedsRef, seeds: &HeldSeeds) -> io::Result<()> {
        self.counted(|| self.seeds.write(key, seeds))
    }

    fn counted(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.writes.lock().under_way += 1;
        let outcome = write();
        let mut writes = self.writes.lock();
        writes.under_way -= 1;
        writes.one_has_failed |= outcome.is_err();
        outcome
    }

    /// Returns once every file that was seen before this call would survive a power cut.
    pub(crate) fn sync_names(&self) -> io::Result<()> {
        if *self.writes.lock() == Writes::default() {
            return Ok(());
        }
        self.counted(|| {
            self.writes.lock().one_has_failed = false;
            disk::sync_folder(self.dir.join(BLOBS))?;
            self.seeds.sync_names()
        })
    }

    pub(crate) fn pin(&self) -> Pin<'_> {
        Pin { store: self, names: Vec::new() }
    }

    pub(crate) fn is_pinned(&self, name: Digest) -> bool {
        self.pinned.lock().contains_key(&name)
    }

    /// Says that no vote from before the start can count any more.
    pub(crate) fn allow_sweeps(&self) {
        self.may_sweep.store(true, Ordering::Release);
    }

    /// Erases all that is neither pinned nor `needed`. That is asked under the lock, so that no file
    /// slips through between losing its pin and being named by the log. True if only the needed are left.
    pub(crate) fn sweep(&self, needed: impl FnOnce() -> Option<BTreeSet<Digest>>) -> io::Result<bool> {
        let pinned = self.pinned.lock();
        let Some(needed) = self.may_sweep.load(Ordering::Acquire).then(needed).flatten() else {
            return Ok(false);
        };
        let is_needed = |name| needed.contains(&name) || pinned.contains_key(&name);
        let seeds = self.seeds.retain(is_needed);
        let stale = self.blobs()?.into_iter().filter(|&name| !is_needed(name));
        stale.map(|name| fs::remove_file(self.path(name))).fold(seeds, Result::and)?;
        Ok(pinned.keys().all(|name| needed.contains(name)))
    }

    fn path(&self, name: Digest) -> PathBuf {
        self.dir.join(BLOBS).join(name.to_string())
    }
}

impl OpenBlob<'_> {
    pub fn bytes(&self) -> u64 {
        self.blob.bytes
    }

    /// Reads a piece that the blob is known to have.
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        match self.file.read_exact_at(into, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(self.discard()),
            outcome => outcome.map_err(|error| self.store.note_unreadable(self.blob.digest, error)),
        }
    }

    pub fn read_array<const N: usize>(&self, offset: u64) -> io::Result<[u8; N]> {
        let mut piece = [0; N];
        self.read_at(offset, &mut piece).map(|()| piece)
    }

    /// For when a piece has failed its check. Returns the error to pass on.
    pub fn discard(&self) -> io::Error {
        self.store.discard_blob(self.blob.digest)
    }
}

impl Pin<'_> {
    pub fn write_blob(&mut self, bytes: &[u8]) -> io::Result<BlobRef> {
        let blob = BlobRef::of(bytes);
        self.hold(blob.digest);
        let mut draft = self.store.draft()?;
        draft.write_all(bytes)?;
        self.store.keep_blob(blob, draft).map(|()| blob)
    }

    pub fn write_seeds(&mut self, key: &SeedsRef, seeds: &HeldSeeds) -> io::Result<()> {
        self.hold(key.name());
        self.store.keep_seeds(key, seeds)
    }

    pub fn hold(&mut self, name: Digest) {
        *self.store.pinned.lock().entry(name).or_default() += 1;
        self.names.push(name);
    }
}

impl Drop for Pin<'_> {
    fn drop(&mut self) {
        let mut pinned = self.store.pinned.lock();
        for name in &self.names {
            pinned.entry(*name).and_modify(|count| *count -= 1);
        }
        pinned.retain(|_, count| *count > 0);
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // After a rename there is nothing here; after any other failure the next start cleans up.
        fs::remove_file(&self.path).ok();
    }
}

#[cfg(test)]
mod tests {
    use gridlock_custody::Purpose;
    use gridlock_protocol::{RunId, encode};
    use gridlock_rules::run::Artifact;
    use gridlock_sharing::{Seeds, ServerId};
    use gridlock_syncs::Disk;

    use super::*;
    use crate::{files::artifact::OnDisk, sealed::refresh};

    #[test]
    fn a_written_blob_survives_a_power_cut_and_a_damaged_one_is_discarded() {
        let disk = Disk::default();
        let store = RunStore::open(&disk.path().join("runs")).unwrap();
        let blob = store.pin().write_blob(b"sealed").unwrap();
        assert_eq!(disk.after_a_cut(format!("runs/{BLOBS}/{}", blob.digest)).unwrap(), b"sealed");
        assert_eq!(store.read_blob(blob).unwrap(), b"sealed");
        fs::write(store.path(blob.digest), b"Sealed").unwrap();
        assert!(store.read_blob(blob).is_err() && !store.has_blob(blob));
    }

    /// A link to a folder stands for a file whose reads fail. All seven may have such a fault at once.
    #[test]
    fn a_blob_that_cannot_be_read_counts_as_missing_and_stays_until_it_is_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let (store, target) = (RunStore::open(dir.path()).unwrap(), dir.path().join("target"));
        let blob = BlobRef::of(b"sealed");
        std::os::unix::fs::symlink(&target, store.path(blob.digest)).unwrap();
        fs::create_dir(&target).unwrap();
        assert!(store.check_blob(blob.digest).is_err());

        fs::remove_dir(&target).unwrap();
        fs::write(&target, b"sealed").unwrap();
        assert_eq!(store.read_blob(blob).unwrap(), b"sealed");
        assert!(!store.has_blob(blob));
        store.pin().write_blob(b"sealed").unwrap();
        assert!(store.has_blob(blob));
    }

    /// The scrub waits for the end of a run, and the run may be waiting for this blob.
    #[test]
    fn any_reader_that_meets_a_bad_sector_has_the_blob_fetched_again() {
        type Reader = fn(&RunStore, BlobRef) -> bool;
        let whole: Reader = |store, blob| store.read_blob(blob).is_ok();
        for read in [whole, |store, blob| store.open_pieces(blob).unwrap().read_array::<1>(0).is_ok()] {
            let dir = tempfile::tempdir().unwrap();
            let store = RunStore::open(dir.path()).unwrap();
            let name = BlobRef::of(b"sealed").digest;
            std::os::unix::fs::symlink(dir.path(), store.path(name)).unwrap();
            let blob = BlobRef { digest: name, bytes: fs::metadata(dir.path()).unwrap().len() };
            assert!(store.has_blob(blob) && !read(&store, blob));
            assert!(!store.has_blob(blob) && store.path(name).exists());
        }
    }

    /// A socket stands for a file that is listed and cannot be opened, such as one that root has put back.
    #[test]
    fn a_blob_that_cannot_be_opened_is_fetched_again() {
        let readers: [fn(&RunStore, BlobRef) -> bool; 3] = [
            |store, blob| store.read_blob(blob).is_ok(),
            |store, blob| store.open_pieces(blob).is_ok(),
            |store, blob| store.check_blob(blob.digest).is_ok(),
        ];
        for read in readers {
            let (dir, blob) = (tempfile::tempdir().unwrap(), BlobRef::of(b""));
            let (store, socket) = (RunStore::open(dir.path()).unwrap(), dir.path().join("socket"));
            assert!(!read(&store, blob) && store.unreadable.lock().is_empty(), "it is merely missing");
            std::os::unix::net::UnixListener::bind(&socket).unwrap();
            fs::rename(socket, store.path(blob.digest)).unwrap();
            assert!(store.has_blob(blob) && !read(&store, blob));
            assert!(!store.has_blob(blob) && store.path(blob.digest).exists());
            store.pin().write_blob(b"").unwrap();
            assert!(store.has_blob(blob) && read(&store, blob));
        }
    }

    /// The next process finds them, and attests to them without writing anything.
    #[test]
    fn files_that_a_killed_process_had_just_renamed_survive_a_power_cut_after_the_next_start() {
        let disk = Disk::default();
        drop(RunStore::open(disk.path()).unwrap());
        let files = ["blobs/renamed", "keys/renamed"];
        files.iter().for_each(|file| File::create(disk.path().join(file)).unwrap().sync_all().unwrap());
        drop(RunStore::open(disk.path()).unwrap());
        assert_eq!(files.map(|file| disk.after_a_cut(file).is_some()), [true; 2]);
    }

    /// The file sync finds such a file, and does not write it again.
    #[test]
    fn files_whose_folder_could_not_be_synced_count_as_held_only_once_it_is() {
        let seeds = Seeds::deal();
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let keys = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let manifest = encode(&refresh::Manifest {
            seeds: keys.clone(),
            parts: vec![],
            audits: vec![],
            own_seeds: Default::default(),
        });
        let artifact = Artifact::Refresh(BlobRef::of(&manifest));
        let files = [format!("keys/{}", keys.name()), format!("{BLOBS}/{}", artifact.manifest().digest)];
        for last in [0, 1] {
            let disk = Disk::default();
            let store = RunStore::open(disk.path()).unwrap();
            let write = |file| match file {
                0 => store.pin().write_seeds(&keys, &seeds.held_by(ServerId::ALL[0])),
                _ => store.pin().write_blob(&manifest).map(drop),
            };
            write(1 - last).unwrap();
            disk.with_failing_folders(|| {
                write(last).unwrap_err();
                assert_eq!([(); 2].map(|()| artifact.is_complete(&store)), [false; 2]);
            });
            assert!(artifact.is_complete(&store) && disk.after_a_cut(&files[last]).is_some());
            assert!(disk.with_failing_folders(|| artifact.is_complete(&store)), "it syncs no more");
        }
    }

    /// One thread fetches a result, and another signs it.
    #[test]
    fn so_do_files_that_another_thread_has_just_renamed() {
        let (disk, no_parts) = (Disk::default(), encode(&Vec::<u8>::new()));
        let (store, list) = (RunStore::open(disk.path()).unwrap(), BlobRef::of(&no_parts));
        let meanwhile = || {
            fs::write(store.path(list.digest), &no_parts)?;
            assert!(Artifact::Archive(list).is_complete(&store));
            assert!(disk.after_a_cut(format!("{BLOBS}/{}", list.digest)).is_some());
            Ok(())
        };
        store.counted(meanwhile).unwrap();
    }

    #[test]
    fn a_sweep_spares_what_is_pinned_or_needed_and_all_until_it_is_allowed() {
        let (disk, seeds) = (Disk::default(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let keys = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let store = RunStore::open(disk.path()).unwrap();
        let mut pin = store.pin();
        pin.write_seeds(&keys, &seeds.held_by(ServerId::ALL[0])).unwrap();
        let [needed, loose] = [b"needed", b"loose!"].map(|bytes| store.pin().write_blob(bytes).unwrap());
        let blobs = [pin.write_blob(b"pinned").unwrap(), needed, loose];
        let left = || {
            let is_clean = store.sweep(|| Some([needed.digest].into())).unwrap();
            assert_eq!(is_clean, store.seeds.read(&keys).is_err());
            (store.seeds.read(&keys).is_ok(), blobs.map(|blob| store.has_blob(blob)))
        };
        assert_eq!(left(), (true, [true; 3]));
        store.allow_sweeps();
        assert_eq!(left(), (true, [true, true, false]));
        drop(pin);
        assert_eq!(left(), (false, [false, true, false]));
    }
}
