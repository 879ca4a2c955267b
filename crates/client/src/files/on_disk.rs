use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::Path,
};

pub use std::fs::read;

use super::system::{create_private, rename_durably};

/// Held while a directory is being changed.
pub struct Lock(File);

impl Drop for Lock {
    /// Closing would not do: a child that another thread is just starting has a copy of the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Whether there is such a file.
pub fn exists(path: &Path) -> bool {
    path.exists()
}

/// A file's length in bytes.
pub fn length(path: &Path) -> Option<usize> {
    path.metadata().ok()?.len().try_into().ok()
}

/// Makes a folder and those above it. On Unix only their owner can enter those that are new.
pub fn create_dir_all(folder: impl AsRef<Path>) -> io::Result<()> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder.recursive(true).create(folder)
}

/// The names in a folder.
pub fn list(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// Replaces a file whole, and syncs it. Only its owner can read it.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    let (mut file, mut draft) = tempfile::Builder::new().make_in(folder, create_private)?.into_parts();
    file.write_all(bytes)?;
    file.sync_all()?;
    drop(file);
    rename_durably(&draft, path)?;
    draft.disable_cleanup(true);
    Ok(())
}

/// Removes a file. A power cut may bring it back.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
}

/// Locks a file, unless somebody else has.
pub fn try_lock(path: &Path) -> io::Result<Option<Lock>> {
    let file = File::create(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(Lock(file))),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(problem)) => Err(problem),
    }
}

/// Waits until all that was written would outlive this program, as it already would.
pub async fn kept() {}

#[cfg(all(test, unix))]
mod tests {
    #[test]
    fn a_lock_ends_although_its_descriptor_was_copied() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let lock = super::try_lock(file.path()).unwrap().unwrap();
        let _copy = lock.0.try_clone().unwrap();
        assert!(super::try_lock(file.path()).unwrap().is_none());
        drop(lock);
        assert!(super::try_lock(file.path()).unwrap().is_some());
    }

    #[test]
    fn a_written_file_survives_a_power_cut() {
        let disk = gridlock_syncs::Disk::default();
        super::write(&disk.path().join("receipts"), b"five").unwrap();
        assert_eq!(disk.after_a_cut("receipts").unwrap(), b"five");
    }

    #[test]
    fn other_users_cannot_read_a_written_file() {
        use std::os::unix::fs::PermissionsExt;

        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("firm.key");
        super::write(&path, b"secret").unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}
