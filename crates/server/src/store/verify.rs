//! Looks for rot in the files of an open store, most of which are otherwise read only at the next start.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use fjall::{AbstractTree, Keyspace};
use xxhash_rust::xxh3::Xxh3Default;

use super::{StoreError, failed};

/// Opens a file so that it is read from the disk, and not from the kernel's cache.
pub fn open_uncached(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    Ok(file)
}

/// Compares each table with the checksum that fjall records, and never verifies.
pub fn check_tables(keyspace: &Keyspace) -> Result<(), StoreError> {
    // No table is removed while a version that has it is held.
    let version = keyspace.tree.current_version();
    for table in version.iter_tables() {
        let is_intact = match checksum_of(&table.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            checksum => checksum.map_err(failed)? == table.checksum().into_u128(),
        };
        if !is_intact {
            return Err(StoreError::Damaged(format!(
                "{} has a wrong checksum, or is gone",
                table.path.display()
            )));
        }
    }
    Ok(())
}

fn checksum_of(path: &Path) -> io::Result<u128> {
    let (mut file, mut hasher) = (BufReader::new(open_uncached(path)?), Xxh3Default::new());
    while !file.fill_buf()?.is_empty() {
        hasher.update(file.buffer());
        file.consume(file.buffer().len());
    }
    Ok(hasher.digest128())
}
