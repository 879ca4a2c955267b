//! The files of runs: blobs named by their hash, and this server's seeds named by their commitments.
//!
//! A file appears under its name only when it is whole and synced, and is checked whenever it is read.
//! One that fails the check is removed, so that the file sync fetches it again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
};

use gridlock_protocol::{Digest, decode, encode};
use gridlock_rules::run::BlobRef;
use gridlock_sharing::HeldSeeds;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::sealing_seeds::SeedsRef;

const BLOBS: &str = "blobs";
const KEYS: &str = "keys";
const DRAFTS: &str = "drafts";

/// A longer file holds no seeds, and is not worth overwriting.
const MOST_KEY_BYTES: u64 = 4096;

pub(crate) struct RunStore {
    dir: PathBuf,
    drafts: AtomicU64,
    /// Files that the log does not refer to yet, and how many [`Pin`]s hold each.
    pinned: Mutex<BTreeMap<Digest, usize>>,
    /// Pins do not survive a restart and votes do, so at first nothing is erased.
    may_sweep: AtomicBool,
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
    pub fn open(dir: &Path) -> io::Result<Self> {
        for folder in [BLOBS, KEYS, DRAFTS] {
            fs::create_dir_all(dir.join(folder))?;
        }
        for draft in fs::read_dir(dir.join(DRAFTS))? {
            erase(&draft?.path())?;
        }
        for folder in dir.ancestors().take(2).filter(|folder| folder.is_dir()) {
            File::open(folder)?.sync_all()?;
        }
        Ok(Self {
            dir: dir.into(),
            drafts: AtomicU64::new(0),
            pinned: Mutex::default(),
            may_sweep: AtomicBool::new(false),
        })
    }

    pub fn has_blob(&self, blob: BlobRef) -> bool {
        fs::metadata(self.path(BLOBS, blob.digest)).is_ok_and(|file| file.len() == blob.bytes)
    }

    /// Opens a blob without checking it, for a reader who checks what it gets.
    pub fn open_blob(&self, blob: BlobRef) -> io::Result<File> {
        File::open(self.path(BLOBS, blob.digest))
    }

    pub fn open_pieces(&self, blob: BlobRef) -> io::Result<OpenBlob<'_>> {
        Ok(OpenBlob { store: self, blob, file: self.open_blob(blob)? })
    }

    pub fn read_blob(&self, blob: BlobRef) -> io::Result<Vec<u8>> {
        let bytes = fs::read(self.path(BLOBS, blob.digest))?;
        if BlobRef::of(&bytes) == blob { Ok(bytes) } else { Err(self.discard_blob(blob)) }
    }

    pub fn read_value<T: DeserializeOwned>(&self, blob: BlobRef) -> io::Result<T> {
        decode(&self.read_blob(blob)?).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    /// Removes a blob that turned out to be damaged, and returns the error to pass on.
    fn discard_blob(&self, blob: BlobRef) -> io::Error {
        discard(&self.path(BLOBS, blob.digest), |path| fs::remove_file(path))
    }

    pub fn draft(&self) -> io::Result<Draft> {
        let path = self.dir.join(DRAFTS).join(self.drafts.fetch_add(1, Ordering::Relaxed).to_string());
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        Ok(Draft { path, file })
    }

    /// Keeps a draft whose hash the caller has checked.
    pub fn keep_blob(&self, blob: BlobRef, draft: Draft) -> io::Result<()> {
        self.keep(BLOBS, blob.digest, draft)
    }

    pub fn read_seeds(&self, key: &SeedsRef) -> io::Result<HeldSeeds> {
        let path = self.path(KEYS, key.name());
        let seeds = decode(&Zeroizing::new(fs::read(&path)?)).ok();
        seeds.filter(|seeds| key.admits_all(seeds)).ok_or_else(|| discard(&path, erase))
    }

    pub fn write_seeds(&self, key: &SeedsRef, seeds: &HeldSeeds) -> io::Result<()> {
        if self.read_seeds(key).is_ok() {
            return Ok(());
        }
        let mut draft = self.draft()?;
        draft.write_all(&Zeroizing::new(encode(seeds)))?;
        self.keep(KEYS, key.name(), draft)
    }

    pub fn pin(&self) -> Pin<'_> {
        Pin { store: self, names: Vec::new() }
    }

    pub fn is_pinned(&self, name: Digest) -> bool {
        self.pinned.lock().contains_key(&name)
    }

    /// Says that no vote from before the start can count any more.
    pub fn allow_sweeps(&self) {
        self.may_sweep.store(true, Ordering::Release);
    }

    /// Erases all that is neither pinned nor `needed`. That is asked under the lock, so that no file
    /// slips through between losing its pin and being named by the log.
    pub fn sweep(&self, needed: impl FnOnce() -> Option<BTreeSet<Digest>>) -> io::Result<()> {
        let pinned = self.pinned.lock();
        let Some(needed) = self.may_sweep.load(Ordering::Acquire).then(needed).flatten() else {
            return Ok(());
        };
        for folder in [KEYS, BLOBS] {
            for file in fs::read_dir(self.dir.join(folder))? {
                let path = file?.path();
                let name = path.file_name().and_then(|name| name.to_str()?.parse().ok());
                if name.is_some_and(|name| !needed.contains(&name) && !pinned.contains_key(&name)) {
                    match folder {
                        KEYS => erase(&path)?,
                        _ => fs::remove_file(path)?,
                    }
                }
            }
        }
        Ok(())
    }

    fn keep(&self, folder: &str, name: Digest, draft: Draft) -> io::Result<()> {
        draft.file.sync_all()?;
        fs::rename(&draft.path, self.path(folder, name))?;
        File::open(self.dir.join(folder))?.sync_all()
    }

    fn path(&self, folder: &str, name: Digest) -> PathBuf {
        self.dir.join(folder).join(name.to_string())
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
            outcome => outcome,
        }
    }

    pub fn read_array<const N: usize>(&self, offset: u64) -> io::Result<[u8; N]> {
        let mut piece = [0; N];
        self.read_at(offset, &mut piece).map(|()| piece)
    }

    /// For when a piece has failed its check. Returns the error to pass on.
    pub fn discard(&self) -> io::Error {
        self.store.discard_blob(self.blob)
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
        self.store.write_seeds(key, seeds)
    }

    fn hold(&mut self, name: Digest) {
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
        erase(&self.path).ok();
    }
}

fn discard(path: &Path, remove: fn(&Path) -> io::Result<()>) -> io::Error {
    tracing::warn!(path = %path.display(), "a file of a run is damaged, and will be fetched again");
    let damaged = || io::Error::new(ErrorKind::InvalidData, format!("{} was damaged", path.display()));
    remove(path).err().unwrap_or_else(damaged)
}

/// Removes a file that may hold seeds, even if it cannot be overwritten.
fn erase(path: &Path) -> io::Result<()> {
    let overwritten = overwrite(path);
    fs::remove_file(path).and(overwritten)
}

/// The best that a program can do. A file system that writes elsewhere keeps the old blocks for a while.
fn overwrite(path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let bytes = file.metadata()?.len();
    if bytes > MOST_KEY_BYTES {
        return Ok(());
    }
    file.write_all(&vec![0; bytes as usize])?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::RunId;
    use gridlock_sharing::{Seeds, ServerId};

    use super::*;
    use crate::sealing_seeds::Purpose;

    /// A second name for a file shows what its blocks hold once the store has let go of it.
    fn is_erased_by(file: &Path, removal: impl FnOnce()) -> bool {
        let witness = file.parent().unwrap().with_file_name("witness");
        fs::hard_link(file, &witness).unwrap();
        removal();
        let left = fs::read(&witness).unwrap();
        fs::remove_file(witness).unwrap();
        !file.exists() && !left.is_empty() && left.iter().all(|&byte| byte == 0)
    }

    #[test]
    fn seeds_are_overwritten_however_their_file_ends() {
        let (dir, seeds) = (tempfile::tempdir().unwrap(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let key = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let (store, held) = (RunStore::open(dir.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        let file = store.path(KEYS, key.name());

        store.write_seeds(&key, &held).unwrap();
        store.allow_sweeps();
        assert!(is_erased_by(&file, || store.sweep(|| Some(BTreeSet::new())).unwrap()), "swept");

        // One wrong bit leaves 14 seeds as good as ever.
        let mut damaged = encode(&held);
        damaged[100] ^= 1;
        fs::write(&file, damaged).unwrap();
        assert!(is_erased_by(&file, || assert!(store.read_seeds(&key).is_err())), "damaged");

        let draft = || {
            let mut draft = store.draft().unwrap();
            draft.write_all(&encode(&held)).unwrap();
            (draft.path.clone(), draft)
        };
        let (file, given_up) = draft();
        assert!(is_erased_by(&file, || drop(given_up)), "given up");
        let (file, _cut_short) = draft();
        assert!(is_erased_by(&file, || drop(RunStore::open(dir.path()).unwrap())), "left by a crash");
    }
}
