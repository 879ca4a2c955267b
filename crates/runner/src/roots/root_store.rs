//! One server's [share trees'](gridlock_protocol::ShareTree) roots, in one file for each run.
//!
//! A file has a byte for its version, and then a [`Row`] for each firm, in order of tag.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use gridlock_book::FirmTag;
use gridlock_platform::disk;
use gridlock_protocol::{Digest, PublicKey, RunId, SecretKey};
use serde::{Deserialize, Serialize};

const OWN: &str = "roots";
const COPIES: &str = "roots-of-peers";
const FORMAT: u8 = 2;
/// Its rows end before the code.
const FORMAT_WITHOUT_CODES: u8 = 1;
const CODE_AT: usize = size_of::<u64>() + size_of::<Digest>();
pub(crate) const ROW_BYTES: usize = CODE_AT + 16;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub firm: FirmTag,
    root: Digest,
    /// A message authentication code under its author's key, so that neither rot nor a peer can alter the row.
    code: [u8; ROW_BYTES - CODE_AT],
}

impl Row {
    pub fn new(key: &SecretKey, run: RunId, firm: FirmTag, root: Digest) -> Self {
        let message = [&run.0.to_le_bytes()[..], &firm.0.to_le_bytes(), &root.0].concat();
        let code = key.derive("gridlock v3 code of a root", &message);
        Self { firm, root, code: std::array::from_fn(|at| code[at]) }
    }

    /// Its root, if `key` made this row for `run`. Hashes are compared, so the time taken tells nothing of the true code.
    pub fn root(&self, key: &SecretKey, run: RunId) -> Option<Digest> {
        let genuine = Self::new(key, run, self.firm, self.root);
        (Digest::of_bytes(&genuine.code) == Digest::of_bytes(&self.code)).then_some(self.root)
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Self {
            firm: FirmTag(u64::from_le_bytes(std::array::from_fn(|at| bytes[at]))),
            root: Digest(std::array::from_fn(|at| bytes[size_of::<u64>() + at])),
            code: bytes[CODE_AT..].try_into().unwrap_or_default(),
        }
    }
}

/// Where a runner that has `dir` keeps its copy of a `peer`'s roots, or else its own.
pub fn folder_of_roots(dir: &Path, peer: Option<&PublicKey>) -> PathBuf {
    peer.map_or_else(|| dir.join(OWN), |peer| dir.join(COPIES).join(peer.to_string()))
}

pub(crate) struct RootStore(PathBuf);

impl RootStore {
    /// This server's own.
    pub fn open(dir: &Path) -> io::Result<Self> {
        Self::at(dir.join(OWN))
    }

    /// Its copy of a peer's. That goes by the key, since an operator's successor has roots of its own.
    pub fn of_peer(&self, peer: &PublicKey) -> io::Result<Self> {
        Self::at(self.copies().join(peer.to_string()))
    }

    /// Removes its copies of all but these peers'.
    pub fn retain_peers(&self, peers: &[PublicKey]) -> io::Result<()> {
        fs::create_dir_all(self.copies())?;
        for folder in fs::read_dir(self.copies())? {
            let folder = folder?.path();
            if !peers.iter().any(|peer| folder.ends_with(peer.to_string())) {
                fs::remove_dir_all(folder)?;
            }
        }
        Ok(())
    }

    /// In ascending order.
    pub fn runs(&self) -> io::Result<Vec<RunId>> {
        let run = |file: fs::DirEntry| file.file_name().to_str()?.parse().ok().map(RunId);
        let files = fs::read_dir(&self.0)?;
        let mut runs: Vec<_> =
            files.filter_map(|file| file.map(run).transpose()).collect::<io::Result<_>>()?;
        runs.sort_unstable();
        Ok(runs)
    }

    /// How many rows of a run can be read.
    pub fn count(&self, run: RunId) -> usize {
        self.open_rows(run).ok().flatten().map_or(0, |(_, count)| count)
    }

    pub fn rows(&self, run: RunId) -> io::Result<Vec<Row>> {
        let Some((file, count)) = self.open_rows(run)? else { return Ok(Vec::new()) };
        let mut bytes = vec![0; count * ROW_BYTES];
        file.read_exact_at(&mut bytes, 1)?;
        Ok(bytes.chunks(ROW_BYTES).map(Row::from_bytes).collect())
    }

    /// Syncs them to the disk. Only one thread may change a store at a time.
    pub fn add(&self, run: RunId, rows: impl IntoIterator<Item = Row>) -> io::Result<()> {
        let old = self.rows(run)?;
        let all = BTreeMap::from_iter(old.iter().copied().chain(rows).map(|row| (row.firm, row)));
        let all = Vec::from_iter(all.into_values());
        if all == old { Ok(()) } else { self.write(run, &all) }
    }

    /// Drops the rows that are not `kept`, and the file with its last row.
    pub fn retain(&self, run: RunId, is_kept: impl Fn(&Row) -> bool) -> io::Result<()> {
        let mut rows = self.rows(run)?;
        let count = rows.len();
        rows.retain(is_kept);
        match rows.len() {
            left if left == count => Ok(()),
            0 => fs::remove_file(self.path(run)),
            _ => self.write(run, &rows),
        }
    }

    /// Migrates a file of the first version.
    pub fn add_codes(&self, run: RunId, key: &SecretKey) -> io::Result<()> {
        let bytes = fs::read(self.path(run))?;
        let Some(rows) = bytes.strip_prefix(&[FORMAT_WITHOUT_CODES]) else { return Ok(()) };
        let rows = rows.chunks_exact(CODE_AT).map(Row::from_bytes);
        self.add(run, rows.map(|row| Row::new(key, run, row.firm, row.root)))
    }

    pub fn get(&self, run: RunId, firm: FirmTag) -> io::Result<Option<Row>> {
        let Some((file, mut end)) = self.open_rows(run)? else { return Ok(None) };
        let mut start = 0;
        while start < end {
            let middle = start.midpoint(end);
            let mut bytes = [0; ROW_BYTES];
            file.read_exact_at(&mut bytes, (1 + middle * ROW_BYTES) as u64)?;
            match Row::from_bytes(&bytes) {
                row if row.firm == firm => return Ok(Some(row)),
                row if row.firm < firm => start = middle + 1,
                _ => end = middle,
            }
        }
        Ok(None)
    }

    fn at(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder).map(|()| Self(folder))
    }

    fn copies(&self) -> PathBuf {
        self.0.with_file_name(COPIES)
    }

    fn write(&self, run: RunId, rows: &[Row]) -> io::Result<()> {
        let mut bytes = vec![FORMAT];
        for Row { firm, root, code } in rows {
            bytes.extend(firm.0.to_le_bytes());
            bytes.extend(root.0);
            bytes.extend(code);
        }
        let draft = self.0.join("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        disk::sync_all(&file)?;
        fs::rename(draft, self.path(run))?;
        disk::sync_folder(&self.0)
    }

    /// A run's file, and how many rows it has. One whose first byte is not our version counts as missing.
    fn open_rows(&self, run: RunId) -> io::Result<Option<(File, usize)>> {
        let file = match File::open(self.path(run)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut version = [0];
        file.read_at(&mut version, 0)?;
        let bytes = file.metadata()?.len() as usize;
        Ok((version == [FORMAT]).then(|| (file, (bytes - 1) / ROW_BYTES)))
    }

    fn path(&self, run: RunId) -> PathBuf {
        self.0.join(run.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN: RunId = RunId(7);

    #[test]
    fn roots_are_found_until_their_statements_go_and_a_later_version_is_left_alone() {
        let (dir, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
        let store = RootStore::open(dir.path()).unwrap();
        let rows = [2, 4, 6].map(|firm| Row::new(&key, RUN, FirmTag(firm), Digest([firm as u8; 32])));
        let root = |firm| store.get(RUN, FirmTag(firm)).unwrap()?.root(&key, RUN);
        let found = || Vec::from_iter((0..8).filter_map(root));
        store.add(RUN, [rows[2], rows[0]]).unwrap();
        store.add(RUN, [rows[1], rows[2]]).unwrap();
        assert_eq!(found(), rows.map(|row| row.root));
        store.retain(RUN, |row| row.firm.0 == 6).unwrap();
        assert_eq!(found(), [rows[2].root]);
        store.retain(RUN, |_| false).unwrap();
        assert!(found().is_empty() && store.runs().unwrap().is_empty());

        fs::write(store.path(RUN), [FORMAT + 1; 100]).unwrap();
        store.add_codes(RUN, &key).and(store.retain(RUN, |_| false)).unwrap();
        assert_eq!(fs::read(store.path(RUN)).unwrap(), [FORMAT + 1; 100]);
    }

    #[test]
    fn a_row_holds_only_for_its_author_run_firm_and_root() {
        let key = SecretKey::generate();
        let row = Row::new(&key, RUN, FirmTag(2), Digest([2; 32]));
        assert_eq!(row.root(&key, RUN), Some(row.root));
        assert_eq!([row.root(&SecretKey::generate(), RUN), row.root(&key, RUN.next())], [None; 2]);
        let altered = [Row { firm: FirmTag(3), ..row }, Row { root: Digest([3; 32]), ..row }];
        assert_eq!(altered.map(|row| row.root(&key, RUN)), [None; 2]);
    }
}
