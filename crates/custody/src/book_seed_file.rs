//! The seeds of books, in a flat file with one record for each book.
//!
//! The rest of a book is in a log-structured store, which never overwrites, so what is removed from it lingers
//! in its files. A record here is overwritten at once.
//!
//! That store also notes which record each book has, so nothing is read at a start or kept in memory for a book.
//! The note is only a hint, since a crash or damage can part the two: a record names the book that it belongs to.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use gridlock_platform::disk;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::Digest;
use gridlock_sharing::HeldSeeds;

/// The length of the 15 seeds with which the stored record of them ends.
pub const SEEDS_BYTES: usize = HeldSeeds::COUNT * 32;
/// The hash of the key, and then the seeds. That is one sector, so a torn write spoils no neighbour.
const RECORD_BYTES: usize = 32 + SEEDS_BYTES;
const EMPTY: [u8; RECORD_BYTES] = [0; RECORD_BYTES];

/// The number of a record.
pub type Record = u64;

/// This server's seeds of every book, under the keys that the books have in their store.
pub struct BookSeedFile {
    file: File,
    /// How many records it had when it was opened.
    inherited: Record,
    spare: Mutex<Spare>,
    /// The records that were erased since then, until the others have been reclaimed.
    erased_meanwhile: Mutex<Option<HashSet<Record>>>,
}

struct Spare {
    free: Vec<Record>,
    end: Record,
}

impl BookSeedFile {
    /// Opens or makes the file. It uses no record again until [`Self::reclaim`] or [`Self::release`] says so.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        path.parent().map_or(Ok(()), disk::sync_folder)?;
        let inherited = file.metadata()?.len() / RECORD_BYTES as u64;
        let spare = Mutex::new(Spare { free: Vec::new(), end: inherited });
        Ok(Self { file, inherited, spare, erased_meanwhile: Mutex::new(Some(HashSet::new())) })
    }

    /// Overwrites all of a file that is no longer used, if there is one.
    pub fn destroy(path: &Path) -> io::Result<()> {
        let file = Self::open(path)?.file;
        let mut zeros = io::repeat(0).take(file.metadata()?.len());
        let mut writer = BufWriter::with_capacity(1 << 20, file);
        io::copy(&mut zeros, &mut writer)?;
        disk::sync_data(&writer.into_inner()?)
    }

    /// Erases and frees all records but those that held a key's seeds, as its note said, when the file was opened.
    /// A crash or a restored backup can leave others. It may be called once, beside reads and writes.
    pub fn reclaim<K: AsRef<[u8]>>(
        &self,
        notes: impl Iterator<Item = io::Result<(K, Record)>>,
    ) -> io::Result<()> {
        let mut is_taken = vec![false; self.inherited as usize];
        for note in notes {
            let (key, record) = note?;
            if let Some(is_taken) = is_taken.get_mut(record as usize) {
                // One that cannot be read is left to whoever needs it.
                *is_taken |= !matches!(self.own(key.as_ref(), Some(record)), Ok(None));
            }
        }
        // These were their keys' at the start, and may be others' by now.
        for record in self.erased_meanwhile.lock().take().into_iter().flatten() {
            is_taken.get_mut(record as usize).into_iter().for_each(|is_taken| *is_taken = true);
        }
        let free: Vec<_> = (0..self.inherited).filter(|&record| !is_taken[record as usize]).collect();
        for &record in &free {
            if self.read(record)? != EMPTY {
                self.file.write_all_at(&EMPTY, offset(record))?;
            }
        }
        disk::sync_data(&self.file)?;
        self.release(free);
        Ok(())
    }

    /// The seeds that were cut from the end of the value under `key`, if `record` has them.
    pub fn get(&self, key: &[u8], record: Record) -> io::Result<Option<Vec<u8>>> {
        Ok(self.read(record)?.strip_prefix(&Digest::of_bytes(key).0).map(<[u8]>::to_vec))
    }

    /// Writes seeds, over the key's old ones if `record` has them, and says where. Only one thread may write.
    pub fn write(&self, key: &[u8], record: Option<Record>, seeds: &[u8]) -> io::Result<Record> {
        let record = self.own(key, record)?.unwrap_or_else(|| self.spare.lock().take());
        self.file.write_all_at(&[&Digest::of_bytes(key).0, seeds].concat(), offset(record))?;
        Ok(record)
    }

    /// Overwrites the key's seeds, and gives their record, if `record` has them.
    pub fn erase(&self, key: &[u8], record: Option<Record>) -> io::Result<Option<Record>> {
        let Some(record) = self.own(key, record)? else { return Ok(None) };
        self.erased_meanwhile.lock().iter_mut().for_each(|erased| _ = erased.insert(record));
        self.file.write_all_at(&EMPTY, offset(record)).map(|()| Some(record))
    }

    /// Makes all writes and erasures so far survive a power cut.
    pub fn sync(&self) -> io::Result<()> {
        disk::sync_data(&self.file)
    }

    /// Lets erased records be used again, once no synced note refers to them.
    pub fn release(&self, records: Vec<Record>) {
        self.spare.lock().free.extend(records);
    }

    /// A record whose name has some wrong bits is still the key's, or else its seeds would never be overwritten.
    fn own(&self, key: &[u8], record: Option<Record>) -> io::Result<Option<Record>> {
        let Some(record) = record else { return Ok(None) };
        let name = Digest::of_bytes(key).0;
        let alike = self.read(record)?.iter().zip(name).filter(|&(&found, byte)| found == byte).count();
        Ok((alike >= name.len() / 2).then_some(record))
    }

    fn read(&self, record: Record) -> io::Result<[u8; RECORD_BYTES]> {
        let mut bytes = EMPTY;
        match self.file.read_exact_at(&mut bytes, offset(record)) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(EMPTY),
            outcome => outcome.map(|()| bytes),
        }
    }
}

impl Spare {
    fn take(&mut self) -> Record {
        self.free.pop().unwrap_or_else(|| {
            self.end += 1;
            self.end - 1
        })
    }
}

fn offset(record: Record) -> u64 {
    record * RECORD_BYTES as u64
}

#[cfg(test)]
mod tests {
    use gridlock_syncs::Disk;

    use super::*;

    #[test]
    fn a_record_belongs_to_one_key_and_is_used_again_only_when_released() {
        let disk = Disk::default();
        let file = BookSeedFile::open(&disk.path().join("seeds")).unwrap();
        let write = |key: u8, record| file.write(&[key], record, &[key; SEEDS_BYTES]).unwrap();
        assert_eq!([write(1, None), write(2, Some(0)), write(1, Some(0)), write(3, None)], [0, 1, 0, 2]);
        assert_eq!(
            [0, 1, 9].map(|record| file.get(&[2], record).unwrap()),
            [None, Some(vec![2; SEEDS_BYTES]), None]
        );
        assert_eq!([0, 1].map(|record| file.erase(&[2], Some(record)).unwrap()), [None, Some(1)]);
        assert_eq!((file.get(&[2], 1).unwrap(), write(4, None)), (None, 3));
        file.release(vec![1]);
        assert_eq!(write(5, None), 1);
        assert!(file.get(&[5], u64::MAX / RECORD_BYTES as u64).is_err(), "an error is no empty record");
    }

    #[test]
    fn a_record_with_a_wrong_bit_in_its_name_is_erased_all_the_same() {
        let disk = Disk::default();
        let file = BookSeedFile::open(&disk.path().join("seeds")).unwrap();
        let record = file.write(&[1], None, &[1; SEEDS_BYTES]).unwrap();
        file.file.write_all_at(&[Digest::of_bytes(&[1]).0[0] ^ 1], offset(record)).unwrap();
        assert_eq!(file.erase(&[1], Some(record)).unwrap(), Some(record));
        assert_eq!(file.read(record).unwrap(), EMPTY);
    }

    #[test]
    fn synced_seeds_survive_a_power_cut_until_a_start_finds_them_unused() {
        let disk = Disk::default();
        let open = || BookSeedFile::open(&disk.path().join("seeds")).unwrap();
        let file = open();
        (1..4).for_each(|key| _ = file.write(&[key], None, &[key; SEEDS_BYTES]).unwrap());
        file.sync().unwrap();
        assert_eq!(disk.after_a_cut("seeds").unwrap().len(), 3 * RECORD_BYTES);

        let file = open();
        file.reclaim([Ok(([1], 0)), Ok(([3], 2)), Ok(([9], 9))].into_iter()).unwrap();
        assert_eq!([1, 2, 3].map(|key| disk.has_a_trace_of(&[key; SEEDS_BYTES])), [true, false, true]);
        assert_eq!([4, 5].map(|key| file.write(&[key], None, &[key; SEEDS_BYTES]).unwrap()), [1, 3]);
    }

    /// The notes and the file were copied at different moments, and a record was used again in between.
    #[test]
    fn a_start_erases_seeds_in_a_record_that_only_another_keys_note_names() {
        let disk = Disk::default();
        let open = || BookSeedFile::open(&disk.path().join("seeds")).unwrap();
        let file = open();
        (1..3).for_each(|key| _ = file.write(&[key], None, &[key; SEEDS_BYTES]).unwrap());
        file.sync().unwrap();

        open().reclaim([([7], 0), ([8], 1), ([2], 1), ([9], 1)].map(Ok).into_iter()).unwrap();
        assert_eq!([1, 2].map(|key| disk.has_a_trace_of(&[key; SEEDS_BYTES])), [false, true]);
    }

    #[test]
    fn but_not_in_one_that_has_passed_to_another_key_since_the_start() {
        let disk = Disk::default();
        let open = || BookSeedFile::open(&disk.path().join("seeds")).unwrap();
        open().write(&[1], None, &[1; SEEDS_BYTES]).unwrap();

        let file = open();
        file.release(file.erase(&[1], Some(0)).unwrap().into_iter().collect());
        assert_eq!(file.write(&[2], None, &[2; SEEDS_BYTES]).unwrap(), 0);
        file.reclaim([Ok(([1], 0))].into_iter()).unwrap();
        assert_eq!(file.write(&[3], None, &[3; SEEDS_BYTES]).unwrap(), 1);
        assert_eq!(file.get(&[2], 0).unwrap(), Some(vec![2; SEEDS_BYTES]));
    }
}
