//! The page copies changed files to the browser's storage a moment later, and then says so.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
};

struct Files {
    contents: BTreeMap<PathBuf, Vec<u8>>,
    changed: BTreeSet<PathBuf>,
    /// Sets of changed files that the page has taken and not yet stored.
    being_kept: usize,
}

static FILES: Mutex<Files> =
    Mutex::new(Files { contents: BTreeMap::new(), changed: BTreeSet::new(), being_kept: 0 });
static IN_USE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Held while the directory is being changed.
pub type Lock = tokio::sync::MutexGuard<'static, ()>;

fn files() -> MutexGuard<'static, Files> {
    FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whether there is such a file.
pub fn exists(path: &Path) -> bool {
    files().contents.contains_key(path)
}

/// A file's length in bytes.
pub fn length(path: &Path) -> Option<usize> {
    files().contents.get(path).map(Vec::len)
}

/// A folder needs no making.
pub fn create_dir_all(_: PathBuf) -> io::Result<()> {
    Ok(())
}

/// The names in a folder.
pub fn list(folder: &Path) -> io::Result<Vec<String>> {
    let name = |path: &PathBuf| Some(path.strip_prefix(folder).ok()?.to_string_lossy().into_owned());
    Ok(files().contents.keys().filter_map(name).collect())
}

/// A file's contents.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    files().contents.get(path).cloned().ok_or(io::ErrorKind::NotFound.into())
}

/// Replaces a file.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut files = files();
    files.contents.insert(path.into(), bytes.into());
    files.changed.insert(path.into());
    Ok(())
}

/// Removes a file.
pub fn remove(path: &Path) -> io::Result<()> {
    let mut files = files();
    files.contents.remove(path);
    files.changed.insert(path.into());
    Ok(())
}

/// Locks the directory, unless another task has.
pub fn try_lock(_: &Path) -> io::Result<Option<Lock>> {
    Ok(IN_USE.try_lock().ok())
}

/// Puts back a file from the browser's storage.
pub fn restore(name: &str, bytes: Vec<u8>) {
    files().contents.insert(name.into(), bytes);
}

/// The files that were written or removed since the last call. The page must store them, and call [`note_kept`].
pub fn take_changed() -> Vec<String> {
    let mut files = files();
    files.being_kept += 1;
    std::mem::take(&mut files.changed).iter().map(|path| path.to_string_lossy().into_owned()).collect()
}

/// See [`take_changed`].
pub fn note_kept() {
    files().being_kept -= 1;
}

/// Waits until all that was written would outlive the tab.
pub async fn kept() {
    let is_kept = |files: MutexGuard<Files>| files.changed.is_empty() && files.being_kept == 0;
    while !is_kept(files()) {
        gridlock_net::runtime::sleep(std::time::Duration::from_millis(20)).await;
    }
}

/// Forgets all files.
pub fn clear() {
    *files() = Files { contents: BTreeMap::new(), changed: BTreeSet::new(), being_kept: 0 };
}
