//! Reads a store of books without writing to its disk.
//!
//! fjall writes to every store that it opens. So it is given a scratch folder, with copies of the journals and of the lists
//! of tables, and with links to the tables themselves, which never change. The file of seeds is left out.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use bytes::Bytes;
use fjall::Database;
use tempfile::TempDir;

use super::journal::OnDamage;
use super::on_fjall::{SEED_FILE, mend_and_open, open_database};
use super::values::Values;
use super::{StoreError, failed};

/// A store that no server has open.
pub struct ReadOnlyStore {
    values: Values,
    _database: Database,
    _scratch: TempDir,
}

impl ReadOnlyStore {
    /// One that is missing is empty.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let scratch = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
        let scratch = scratch.map_err(failed)?;
        let copy = scratch.path();
        stand_in(dir, copy)
            .map_err(|error| failed(format!("copying {} to {}: {error}", dir.display(), copy.display())))?;
        let (values, _database) = mend_and_open(copy, OnDamage::Skip, || {
            // Without workers it makes no new table.
            let database = open_database(copy, 0)?;
            Ok((Values::open(&database)?, database))
        })?;
        Ok(Self { values, _database, _scratch: scratch })
    }

    /// A value, without its seeds.
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.values.get(key, 0..usize::MAX)
    }
}

fn stand_in(dir: &Path, scratch: &Path) -> io::Result<()> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let name = entry?.file_name();
        let (from, to) = (dir.join(&name), scratch.join(&name));
        let is_another_store = from.join("keyspaces").exists();
        if name == SEED_FILE || is_another_store {
            continue;
        } else if from.is_dir() {
            fs::create_dir(&to)?;
            stand_in(&from, &to)?;
        } else if dir.ends_with("tables") {
            symlink(std::path::absolute(from)?, to)?;
        } else {
            // `fs::copy` would keep a mode that forbids writing.
            io::copy(&mut File::open(from)?, &mut File::create(to)?)?;
        }
    }
    Ok(())
}
