//! The secret ends of values, in a flat file of fixed places. The store proper never overwrites, so what is
//! removed from it lingers in its files. Here it is overwritten at once.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use gridlock_protocol::Digest;
use parking_lot::Mutex;

/// A deposit ends with its 15 seeds.
pub const TAIL_BYTES: usize = 15 * 32;
/// The hash of the key, and then the tail. That is one sector, so a torn write spoils no neighbour.
const PLACE_BYTES: usize = 32 + TAIL_BYTES;

pub struct Tails {
    file: File,
    places: Mutex<Places>,
}

#[derive(Default)]
struct Places {
    taken: HashMap<Digest, u64>,
    free: Vec<u64>,
    count: u64,
}

impl Tails {
    /// Opens or makes the file, and erases what a crash has left of keys other than these.
    pub fn open(path: &Path, keys: &[Vec<u8>]) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())?;
        let mut names: HashSet<_> = keys.iter().map(|key| Digest::of_bytes(key)).collect();
        let mut places = Places { count: file.metadata()?.len() / PLACE_BYTES as u64, ..Places::default() };
        let (mut reader, mut name, mut tail) = (BufReader::new(&file), Digest([0; 32]), [0; TAIL_BYTES]);
        for place in 0..places.count {
            reader.read_exact(&mut name.0)?;
            reader.read_exact(&mut tail)?;
            if names.remove(&name) {
                places.taken.insert(name, place);
                continue;
            }
            if tail != [0; TAIL_BYTES] {
                file.write_all_at(&[0; PLACE_BYTES], offset(place))?;
            }
            places.free.push(place);
        }
        file.sync_data()?;
        Ok(Self { file, places: Mutex::new(places) })
    }

    /// The tail of the value under `key`.
    pub fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let (name, mut bytes) = (Digest::of_bytes(key), [0; PLACE_BYTES]);
        let Some(place) = self.places.lock().taken.get(&name).copied() else { return Ok(None) };
        self.file.read_exact_at(&mut bytes, offset(place))?;
        Ok(bytes.strip_prefix(&name.0).map(<[u8]>::to_vec))
    }

    /// Writes or erases tails, and syncs. Only one thread may call this.
    pub fn write<'a>(&self, changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> io::Result<()> {
        let mut has_written = false;
        for (key, tail) in changes {
            let name = Digest::of_bytes(key);
            let (place, bytes) = match tail {
                Some(tail) => (Some(self.places.lock().take(name)), [&name.0, tail].concat()),
                None => (self.places.lock().release(name), vec![0; PLACE_BYTES]),
            };
            if let Some(place) = place {
                self.file.write_all_at(&bytes, offset(place))?;
                has_written = true;
            }
        }
        if has_written { self.file.sync_data() } else { Ok(()) }
    }
}

impl Places {
    fn take(&mut self, name: Digest) -> u64 {
        *self.taken.entry(name).or_insert_with(|| {
            self.free.pop().unwrap_or_else(|| {
                self.count += 1;
                self.count - 1
            })
        })
    }

    fn release(&mut self, name: Digest) -> Option<u64> {
        self.taken.remove(&name).inspect(|&place| self.free.push(place))
    }
}

fn offset(place: u64) -> u64 {
    place * PLACE_BYTES as u64
}
