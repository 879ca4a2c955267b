//! This server's [share trees'](gridlock_protocol::ShareTree) roots, in one file for each run.
//!
//! A file has a byte for its version, and then a firm's tag and its root in each row, in order of tag. No peer has these.
//! A row that rots costs one firm one of seven signatures, and the firm notices that.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use gridlock_book::FirmTag;
use gridlock_platform::disk;
use gridlock_protocol::{Digest, RunId};

const FORMAT: u8 = 1;
const ROW_BYTES: usize = size_of::<u64>() + size_of::<Digest>();

pub(crate) type Row = (FirmTag, Digest);

pub(crate) struct RootStore(PathBuf);

fn row_of(bytes: &[u8; ROW_BYTES]) -> Row {
    let tag = u64::from_le_bytes(std::array::from_fn(|at| bytes[at]));
    (FirmTag(tag), Digest(std::array::from_fn(|at| bytes[size_of::<u64>() + at])))
}

impl RootStore {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let roots = dir.join("roots");
        fs::create_dir_all(&roots).map(|()| Self(roots))
    }

    pub fn runs(&self) -> io::Result<Vec<RunId>> {
        let run = |file: fs::DirEntry| file.file_name().to_str()?.parse().ok().map(RunId);
        fs::read_dir(&self.0)?.filter_map(|file| file.map(run).transpose()).collect()
    }

    pub fn has(&self, run: RunId) -> bool {
        self.path(run).exists()
    }

    /// Replaces a run's file, and syncs it. Only one thread may write at a time.
    pub fn write(&self, run: RunId, rows: &[Row]) -> io::Result<()> {
        let mut bytes = vec![FORMAT];
        for (firm, root) in rows {
            bytes.extend(firm.0.to_le_bytes());
            bytes.extend(root.0);
        }
        let draft = self.0.join("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        disk::sync_all(&file)?;
        fs::rename(draft, self.path(run))?;
        disk::sync_folder(&self.0)
    }

    /// Drops the rows of firms that are not `kept`, and the file with its last row.
    pub fn retain(&self, run: RunId, is_kept: impl Fn(FirmTag) -> bool) -> io::Result<()> {
        let (file, count) = self.open_rows(run)?;
        let mut stored = vec![[0; ROW_BYTES]; count];
        file.read_exact_at(stored.as_flattened_mut(), 1)?;
        let rows: Vec<Row> = stored.iter().map(row_of).filter(|&(firm, _)| is_kept(firm)).collect();
        match rows.len() {
            0 => fs::remove_file(self.path(run)),
            left if left < count => self.write(run, &rows),
            _ => Ok(()),
        }
    }

    pub fn get(&self, run: RunId, firm: FirmTag) -> io::Result<Option<Digest>> {
        let (file, mut end) = match self.open_rows(run) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut start = 0;
        while start < end {
            let middle = start.midpoint(end);
            let mut bytes = [0; ROW_BYTES];
            file.read_exact_at(&mut bytes, (1 + middle * ROW_BYTES) as u64)?;
            match row_of(&bytes) {
                (found, root) if found == firm => return Ok(Some(root)),
                (found, _) if found < firm => start = middle + 1,
                _ => end = middle,
            }
        }
        Ok(None)
    }

    /// A run's file, and how many rows it has.
    fn open_rows(&self, run: RunId) -> io::Result<(File, usize)> {
        let file = File::open(self.path(run))?;
        let mut version = [0];
        file.read_exact_at(&mut version, 0)?;
        if version != [FORMAT] {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("the roots of run {run} have another version"),
            ));
        }
        let rows = (file.metadata()?.len() as usize - 1) / ROW_BYTES;
        Ok((file, rows))
    }

    fn path(&self, run: RunId) -> PathBuf {
        self.0.join(run.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roots_are_found_until_their_statements_go_and_a_later_version_is_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        let store = RootStore::open(dir.path()).unwrap();
        let rows = [2, 4, 6].map(|firm| (FirmTag(firm), Digest([firm as u8; 32])));
        let found = || Vec::from_iter((0..8).filter_map(|firm| store.get(RunId(7), FirmTag(firm)).unwrap()));
        store.write(RunId(7), &rows).unwrap();
        assert_eq!(found(), rows.map(|(_, root)| root));
        store.retain(RunId(7), |firm| firm.0 == 6).unwrap();
        assert_eq!(found(), [rows[2].1]);
        store.retain(RunId(7), |_| false).unwrap();
        assert!(found().is_empty() && store.runs().unwrap().is_empty());

        fs::write(store.path(RunId(7)), [FORMAT + 1]).unwrap();
        assert!(store.retain(RunId(7), |_| false).is_err() && store.has(RunId(7)));
    }
}
