//! The seeds of books, in a flat file with one record for each book.
//!
//! The rest of a book is in a log-structured store, which never overwrites, so what is removed from it lingers
//! in its files. A record here is overwritten at once.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use gridlock_protocol::Digest;
use gridlock_sharing::HeldSeeds;
use parking_lot::Mutex;

/// The length of the 15 seeds with which an encoded deposit ends.
pub const SEEDS_BYTES: usize = HeldSeeds::COUNT * 32;
/// The hash of the key, and then the seeds. That is one sector, so a torn write spoils no neighbour.
const RECORD_BYTES: usize = 32 + SEEDS_BYTES;

/// This server's seeds of every book, under the keys that the books have in their store.
pub struct BookSeedFile {
    file: File,
    records: Mutex<Records>,
}

#[derive(Default)]
struct Records {
    taken: HashMap<Digest, u64>,
    free: Vec<u64>,
    count: u64,
}

impl BookSeedFile {
    /// Opens or makes the file, and erases what a crash has left of keys other than these.
    pub fn open(path: &Path, keys: &[Vec<u8>]) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())?;
        let mut names: HashSet<_> = keys.iter().map(|key| Digest::of_bytes(key)).collect();
        let mut records =
            Records { count: file.metadata()?.len() / RECORD_BYTES as u64, ..Records::default() };
        let (mut reader, mut name, mut seeds) = (BufReader::new(&file), Digest([0; 32]), [0; SEEDS_BYTES]);
        for record in 0..records.count {
            reader.read_exact(&mut name.0)?;
            reader.read_exact(&mut seeds)?;
            if names.remove(&name) {
                records.taken.insert(name, record);
                continue;
            }
            if seeds != [0; SEEDS_BYTES] {
                file.write_all_at(&[0; RECORD_BYTES], offset(record))?;
            }
            records.free.push(record);
        }
        file.sync_data()?;
        Ok(Self { file, records: Mutex::new(records) })
    }

    /// The seeds that were cut from the end of the deposit under `key`.
    pub fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let (name, mut bytes) = (Digest::of_bytes(key), [0; RECORD_BYTES]);
        let Some(record) = self.records.lock().taken.get(&name).copied() else { return Ok(None) };
        self.file.read_exact_at(&mut bytes, offset(record))?;
        Ok(bytes.strip_prefix(&name.0).map(<[u8]>::to_vec))
    }

    /// Writes or erases seeds, and syncs. Only one thread may call this.
    pub fn write<'a>(&self, changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> io::Result<()> {
        let mut has_written = false;
        for (key, seeds) in changes {
            let name = Digest::of_bytes(key);
            let (record, bytes) = match seeds {
                Some(seeds) => (Some(self.records.lock().take(name)), [&name.0, seeds].concat()),
                None => (self.records.lock().release(name), vec![0; RECORD_BYTES]),
            };
            if let Some(record) = record {
                self.file.write_all_at(&bytes, offset(record))?;
                has_written = true;
            }
        }
        if has_written { self.file.sync_data() } else { Ok(()) }
    }
}

impl Records {
    fn take(&mut self, name: Digest) -> u64 {
        *self.taken.entry(name).or_insert_with(|| {
            self.free.pop().unwrap_or_else(|| {
                self.count += 1;
                self.count - 1
            })
        })
    }

    fn release(&mut self, name: Digest) -> Option<u64> {
        self.taken.remove(&name).inspect(|&record| self.free.push(record))
    }
}

fn offset(record: u64) -> u64 {
    record * RECORD_BYTES as u64
}
