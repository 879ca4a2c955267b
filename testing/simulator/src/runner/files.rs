//! The runner's files are real ones, in a folder that lasts for one incarnation. What it syncs is copied to a
//! [`Disk`], by path, and the next incarnation's folder is made from that. So all else is lost in a power cut.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use gridlock_platform::sync::Mutex;
use gridlock_platform::thread;
use tempfile::TempDir;

use crate::disk::Disk;
use crate::os;

/// Those in which files are kept. The others hold drafts.
const FOLDERS: [&str; 2] = ["blobs", "keys"];

pub struct Files {
    dir: TempDir,
    /// `None` once the power is cut.
    disk: Mutex<Option<Disk>>,
    synced: Mutex<Synced>,
}

/// A file's name and its bytes are synced apart.
#[derive(Default)]
struct Synced {
    inodes: BTreeMap<String, u64>,
    contents: BTreeMap<u64, Bytes>,
}

impl Files {
    pub fn mount(disk: &Disk) -> Self {
        // It is in memory, lists files in a fixed order, and uses no inode's number twice.
        let (dir, mut synced) = (tempfile::tempdir_in("/dev/shm").unwrap(), Synced::default());
        FOLDERS.iter().for_each(|folder| fs::create_dir(dir.path().join(folder)).unwrap());
        for (name, bytes) in &disk.lock().records {
            let name = String::from_utf8(name.clone()).unwrap();
            fs::write(dir.path().join(&name), bytes).unwrap();
            let inode = fs::metadata(dir.path().join(&name)).unwrap().ino();
            synced.inodes.insert(name, inode);
            synced.contents.insert(inode, bytes.clone());
        }
        Self { dir, disk: Mutex::new(Some(disk.clone())), synced: Mutex::new(synced) }
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    /// Those that the runner sees now, synced or not.
    pub fn names(&self) -> BTreeSet<String> {
        FOLDERS.iter().flat_map(|folder| self.list(folder).into_keys()).collect()
    }

    /// The kernel may have written a folder of its own accord, with or without its files' bytes.
    pub fn cut_power(&self) {
        FOLDERS.iter().filter(|_| os::one_in(2)).for_each(|folder| self.sync_folder(folder));
        self.store();
        *self.disk.lock() = None;
    }

    /// Takes the place of `fsync`.
    pub fn sync(&self, file: &fs::File) -> io::Result<()> {
        let delay_ms = self.disk.lock().as_ref().map_or(0, |disk| disk.lock().delay_ms);
        thread::sleep(os::millis(delay_ms + 1..delay_ms + if os::one_in(100) { 300 } else { 6 }));
        if self.disk.lock().as_ref().is_none_or(|disk| disk.lock().is_full) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = format!("/proc/self/fd/{}", file.as_raw_fd());
        let (metadata, path) = (fs::metadata(&file)?, fs::read_link(&file)?);
        if metadata.is_file() {
            self.synced.lock().contents.insert(metadata.ino(), fs::read(&file)?.into());
        }
        FOLDERS.iter().filter(|folder| path.ends_with(folder)).for_each(|folder| self.sync_folder(folder));
        self.store();
        Ok(())
    }

    fn list(&self, folder: &str) -> BTreeMap<String, u64> {
        let entries = fs::read_dir(self.dir.path().join(folder)).unwrap().map(Result::unwrap);
        entries.map(|entry| (format!("{folder}/{}", entry.file_name().display()), entry.ino())).collect()
    }

    fn sync_folder(&self, folder: &str) {
        let inodes = &mut self.synced.lock().inodes;
        inodes.retain(|name, _| !name.starts_with(folder));
        inodes.extend(self.list(folder));
    }

    fn store(&self) {
        let Synced { inodes, contents } = &*self.synced.lock();
        let record = |(name, inode): (&String, _)| {
            (name.clone().into(), contents.get(inode).cloned().unwrap_or_default())
        };
        self.disk.lock().iter().for_each(|disk| disk.lock().records = inodes.iter().map(record).collect());
    }
}
