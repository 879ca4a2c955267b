//! Tells a bad sector from a disk that fails, since both give `EIO`.
//!
//! The first is damage, and would stop the server at every start. On a file system with checksums, so is any flipped
//! bit. The second may pass, and may hit all seven at once, so it must not cost them their stores.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// Whether a store failed for this reason with `EIO`.
pub(super) fn may_explain(reason: &str) -> bool {
    reason.ends_with(&io::Error::from(Errno::IO).to_string())
}

/// The file in `store` that cannot be read, if there is just one, and it stays so although the disk takes a write.
/// It reads the whole store, twice if it finds one.
pub(super) fn find(store: &Path) -> Option<PathBuf> {
    let file = only_unreadable_file(store)?;
    takes_a_write(&store.with_file_name("probe")).ok()?;
    only_unreadable_file(store).filter(|again| *again == file)
}

fn only_unreadable_file(store: &Path) -> Option<PathBuf> {
    let mut unreadable = files_in(store).ok()?.into_iter().filter(|file| is_unreadable(file));
    unreadable.next().filter(|_| unreadable.next().is_none())
}

fn files_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_in(&path)? } else { vec![path] });
    }
    Ok(files)
}

fn is_unreadable(path: &Path) -> bool {
    let read = |file| io::copy(&mut BufReader::with_capacity(1 << 20, file), &mut io::sink());
    File::open(path).and_then(read).is_err_and(|error| Errno::from_io_error(&error) == Some(Errno::IO))
}

fn takes_a_write(path: &Path) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(&[1]).and_then(|()| file.sync_all()).and(fs::remove_file(path))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn one_unreadable_file_is_a_bad_sector_unless_there_are_more_or_writes_fail() {
        let dir = tempfile::tempdir().unwrap();
        let store = dir.path().join("store");
        // Reading the start of a process's own memory gives `EIO`.
        let spoil = |name| std::os::unix::fs::symlink("/proc/self/mem", store.join(name)).unwrap();
        fs::create_dir_all(store.join("tables")).unwrap();
        fs::write(store.join("good"), "good").unwrap();
        assert_eq!(find(&store), None);
        spoil("tables/bad");
        assert_eq!(find(&store), Some(store.join("tables/bad")));

        fs::create_dir(dir.path().join("probe")).unwrap();
        assert_eq!(find(&store), None);
        fs::remove_dir(dir.path().join("probe")).unwrap();
        spoil("bad");
        assert_eq!(find(&store), None);
    }

    #[test]
    fn it_is_looked_for_only_after_an_error_of_input_or_output() {
        let reasons = [Errno::IO, Errno::NOSPC, Errno::MFILE].map(|it| io::Error::from(it).to_string());
        assert_eq!(reasons.map(|reason| may_explain(&reason)), [true, false, false]);
    }
}
