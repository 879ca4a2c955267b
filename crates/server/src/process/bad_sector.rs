//! Tells a bad sector from a disk that fails, since both give `EIO`.
//!
//! The first is damage, and would stop the server at every start. On a file system with checksums, so is any flipped
//! bit. The second may pass, and may hit all seven at once, so it must not cost them their stores.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// A bad sector fails so often in a row. A disk that fails some reads would not, and still pass those of all other files.
const TRIES: usize = 16;

/// Reads some of a file from an offset, and says how much.
type Read<'a> = &'a dyn Fn(&Path, u64) -> io::Result<usize>;

/// Whether a store failed for this reason with `EIO`.
pub(super) fn may_explain(reason: &str) -> bool {
    reason.ends_with(&io::Error::from(Errno::IO).to_string())
}

/// The file in `store` that cannot be read, if there is just one, and it stays so although the disk takes a write.
/// It reads the whole store, twice if it finds one.
pub(super) fn find(store: &Path) -> Option<PathBuf> {
    find_by(store, &|file, offset| File::open(file)?.read_at(&mut vec![0; 1 << 20], offset))
}

fn find_by(store: &Path, read: Read) -> Option<PathBuf> {
    let (file, offset) = only_unreadable_file(store, read)?;
    takes_a_write(&store.with_file_name("probe")).ok()?;
    (0..TRIES).all(|_| read(&file, offset).is_err()).then_some(())?;
    only_unreadable_file(store, read).filter(|(again, _)| *again == file).map(|_| file)
}

/// With the offset at which it fails.
fn only_unreadable_file(store: &Path, read: Read) -> Option<(PathBuf, u64)> {
    let files = files_in(store).ok()?.into_iter();
    let mut unreadable = files.filter_map(|file| unreadable_at(&file, read).map(|offset| (file, offset)));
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

fn unreadable_at(file: &Path, read: Read) -> Option<u64> {
    let mut offset = 0;
    loop {
        match read(file, offset) {
            Ok(0) => return None,
            Ok(bytes) => offset += bytes as u64,
            Err(error) => return (Errno::from_io_error(&error) == Some(Errno::IO)).then_some(offset),
        }
    }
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

    /// Most reads are of the journal, so that is where both passes may fail.
    #[test]
    fn a_disk_that_fails_a_read_now_and_then_has_no_bad_sector() {
        let dir = tempfile::tempdir().unwrap();
        let store = dir.path().join("store");
        fs::create_dir(&store).unwrap();
        ["journal", "mark", "lock"].iter().for_each(|name| fs::write(store.join(name), "").unwrap());
        let find_if = |fails: &dyn Fn(u64) -> bool| {
            find_by(&store, &|file, offset| match fails(offset) {
                true => Err(Errno::IO.into()),
                false => Ok(usize::from(file.ends_with("journal") && offset < 64)),
            })
        };
        assert_eq!(find_if(&|offset| offset == 40), Some(store.join("journal")));
        for period in [2, 5, 20, 40, 60] {
            let reads = std::cell::Cell::new(1);
            let found = find_if(&|_| reads.replace(reads.get() + 1) % period == 0);
            assert_eq!(found, None, "if one read in {period} fails");
        }
    }

    #[test]
    fn it_is_looked_for_only_after_an_error_of_input_or_output() {
        let reasons = [Errno::IO, Errno::NOSPC, Errno::MFILE].map(|it| io::Error::from(it).to_string());
        assert_eq!(reasons.map(|reason| may_explain(&reason)), [true, false, false]);
    }
}
