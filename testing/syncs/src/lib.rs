//! Tells a unit test which of its writes would survive a power cut.
//!
//! A test that links this crate gets its `fsync` and `fdatasync` in place of the C library's. They note what each
//! file and directory held when it was last synced. Whole servers have their power cut in `bin/gridlock/tests`.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ffi::{OsString, c_int};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::{fs, io, path::Path};

#[derive(Clone)]
enum Synced {
    File(Vec<u8>),
    /// The inode of each name.
    Directory(HashMap<OsString, u64>),
}

thread_local! {
    /// By inode, while this thread has a [`Disk`].
    static SYNCED: RefCell<Option<HashMap<u64, Synced>>> = const { RefCell::new(None) };
    /// What that was before each sync, while a test wants to know.
    static EARLIER: RefCell<Option<Vec<HashMap<u64, Synced>>>> = const { RefCell::new(None) };
    static FOLDERS_FAIL: Cell<bool> = const { Cell::new(false) };
}

/// An empty directory, in which the syncs of this thread are noted.
pub struct Disk(tempfile::TempDir);

impl Default for Disk {
    fn default() -> Self {
        SYNCED.set(Some(HashMap::new()));
        Self(tempfile::tempdir().unwrap())
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        SYNCED.set(None);
    }
}

impl Disk {
    /// The directory.
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// What a file would hold after a power cut, if its name and those of its folders would survive.
    pub fn after_a_cut(&self, file: impl AsRef<Path>) -> Option<Vec<u8>> {
        SYNCED.with_borrow(|synced| {
            let (synced, root) = (synced.as_ref()?, self.path().metadata().ok()?.ino());
            let inode = file.as_ref().iter().try_fold(root, |folder, name| match synced.get(&folder)? {
                Synced::Directory(names) => names.get(name).copied(),
                Synced::File(_) => None,
            })?;
            Some(if let Some(Synced::File(bytes)) = synced.get(&inode) { bytes.clone() } else { Vec::new() })
        })
    }

    /// The same, for a cut before each of the syncs of `work`, and for one after the last.
    pub fn after_each_cut(&self, file: impl AsRef<Path>, work: impl FnOnce()) -> Vec<Option<Vec<u8>>> {
        EARLIER.set(Some(Vec::new()));
        work();
        let after_a_cut = |synced| {
            SYNCED.set(Some(synced));
            self.after_a_cut(&file)
        };
        EARLIER.take().into_iter().flatten().chain(SYNCED.take()).map(after_a_cut).collect()
    }

    /// Does `work`, in which each sync of a folder fails and makes nothing durable.
    pub fn with_failing_folders<T>(&self, work: impl FnOnce() -> T) -> T {
        FOLDERS_FAIL.set(true);
        let outcome = work();
        FOLDERS_FAIL.set(false);
        outcome
    }

    /// Whether these bytes would be in any file's blocks, even those of one that was removed.
    pub fn has_a_trace_of(&self, bytes: &[u8]) -> bool {
        let has_them =
            |it: &Synced| matches!(it, Synced::File(all) if all.windows(bytes.len()).any(|it| it == bytes));
        SYNCED.with_borrow(|synced| synced.iter().flat_map(HashMap::values).any(has_them))
    }
}

fn note(path: &Path, synced: &mut HashMap<u64, Synced>) -> io::Result<()> {
    let now = match path.is_dir() {
        true => {
            Synced::Directory(fs::read_dir(path)?.flatten().map(|it| (it.file_name(), it.ino())).collect())
        }
        false => Synced::File(fs::read(path)?),
    };
    synced.insert(path.metadata()?.ino(), now);
    Ok(())
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let path = format!("/proc/self/fd/{descriptor}");
    if FOLDERS_FAIL.get() && Path::new(&path).is_dir() {
        // The C library sets `errno` as this fails.
        return fs::metadata("").map_or(-1, |_| 0);
    }
    EARLIER
        .with_borrow_mut(|all| all.iter_mut().for_each(|all| all.extend(SYNCED.with_borrow(Clone::clone))));
    SYNCED
        .with_borrow_mut(|synced| synced.iter_mut().for_each(|synced| note(path.as_ref(), synced).unwrap()));
    // SAFETY: the caller keeps it open until this returns. rustix makes the system call itself.
    rustix::fs::fsync(unsafe { BorrowedFd::borrow_raw(descriptor) }).map_or(-1, |()| 0)
}

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
