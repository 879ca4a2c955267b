//! Mends fjall's journals before fjall reads them.
//!
//! A power cut may keep any part of the batch that was being synced. Left to itself, fjall refuses the whole journal if
//! a batch has a wrong checksum, even the last. And if it cannot parse one, it silently drops all that follow.
//!
//! A batch is synced before the next is begun, so a bad one that has a successor is damage, and no tear. To find a
//! successor, each batch begins with the store's [`Mark`]. It is random, so that no firm can put it into a book.
//!
//! fjall's checksum leaves out a batch's sequence number, and with a wrong one an older value may hide a newer. So the
//! mark's value is fjall's counter from just before the batch. A number that lies between that and the next batch's
//! keeps the batch's place among all others, in journals and in tables.
//!
//! The mark's value then names the batch before it. Where that is in no journal, it must be in the tables.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use super::verify::open_uncached;
use super::{StoreError, failed, random_id};

// The journal's format in fjall 3. Numbers are little-endian.
/// Then the number of items in 4 bytes, and a sequence number in 8.
const START: u8 = 1;
const START_BYTES: usize = 13;
/// Then 10 bytes, the key's length in 2, the value's twice in 4, the key and the value.
const ITEM: u8 = 2;
const ITEM_BYTES: usize = 21;
/// Then the checksum of the items in 8 bytes, and the trailer.
const END: u8 = 3;
const TRAILER: &[u8] = b"FJL\x03";

const MARK_FILE: &str = "mark";

/// The key of the first item in every batch.
pub type Mark = [u8; 16];

/// What becomes of a batch that was synced, and has gone bad.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnDamage {
    /// The store is not opened, since a gap among its writes might not be noticed.
    Refuse,
    /// It is left out, and later ones are kept. Whoever uses the store checks that nothing is missing.
    Skip,
}

/// The mark of the store in `dir`. If it has none, it gets one.
pub fn mark(dir: &Path) -> io::Result<Mark> {
    if let Some(mark) = read_mark(dir)? {
        return Ok(mark);
    }
    let mark = random_id();
    replace(&dir.join(MARK_FILE), [&mark[..]]).map(|()| mark)
}

fn read_mark(dir: &Path) -> io::Result<Option<Mark>> {
    match fs::read(dir.join(MARK_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(bytes?.try_into().ok()),
    }
}

/// Leaves only whole batches in the journals of the store in `dir`, or else changes nothing. Unless writes may be
/// skipped, gives the number of the last batch that the journals leave out.
pub fn mend(dir: &Path, on_damage: OnDamage) -> Result<Option<u64>, StoreError> {
    let lock = match File::open(dir.join("lock")) {
        // There is no store yet, or one that fjall will refuse.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        lock => lock.map_err(failed)?,
    };
    lock.try_lock().map_err(failed)?;
    let mend_all = || {
        let (mark, journals) = (read_mark(dir).map_err(failed)?, journals_in(dir).map_err(failed)?);
        // fjall would number its writes from zero again, and those in its tables would hide them.
        let newest = journals.last().ok_or(StoreError::Damaged("its journals are gone".into()))?;
        let mut sequence = Sequence::default();
        journals
            .iter()
            .try_for_each(|path| mend_one(path, path == newest, mark, on_damage, &mut sequence))?;
        Ok(sequence.left_out.map(|number| number as u64))
    };
    let (mended, unlocked) = (mend_all(), lock.unlock().map_err(failed));
    mended.and_then(|left_out| unlocked.map(|()| left_out))
}

/// Fails if a journal has a bad batch with a successor. It changes nothing, so the store may be open.
pub fn check(dir: &Path) -> Result<(), StoreError> {
    let Some(mark) = read_mark(dir).map_err(failed)? else { return Ok(()) };
    for path in journals_in(dir).map_err(failed)? {
        let mut journal = Vec::new();
        open_uncached(&path).and_then(|mut file| file.read_to_end(&mut journal)).map_err(failed)?;
        let mut at = 0;
        while let Some(bytes) = batch_bytes(&journal[at..]) {
            at += bytes;
        }
        if next_batch(&journal[at..], mark).is_some() {
            return Err(bad_write(&path, at));
        }
    }
    Ok(())
}

fn bad_write(path: &Path, at: usize) -> StoreError {
    StoreError::Damaged(format!("{} has a bad write at byte {at}", path.display()))
}

/// Numbers of batches.
#[derive(Default)]
struct Sequence {
    /// The last so far.
    last: Option<usize>,
    /// The last that its successor names, and that was not there.
    left_out: Option<usize>,
}

/// The oldest comes first.
fn journals_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut numbers = Vec::new();
    for file in fs::read_dir(dir)? {
        let name = file?.file_name();
        numbers.extend(name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers.iter().map(|number| dir.join(format!("{number}.jnl"))).collect())
}

fn mend_one(
    path: &Path,
    is_newest: bool,
    mark: Option<Mark>,
    on_damage: OnDamage,
    sequence: &mut Sequence,
) -> Result<(), StoreError> {
    let journal = fs::read(path).map_err(failed)?;
    let (mut rest, mut whole, mut is_altered) = (&journal[..], Vec::new(), false);
    loop {
        while let Some(bytes) = batch_bytes(rest) {
            whole.extend(rest.split_off(..bytes));
        }
        // A new journal is all zeros.
        if rest.chunks(4096).all(|page| *page == [0; 4096][..page.len()]) {
            break;
        }
        let (next, at) = (mark.and_then(|mark| next_batch(rest, mark)), journal.len() - rest.len());
        if next.is_none() && is_newest {
            tracing::warn!(path = %path.display(), at, "dropping a last write that is not whole");
        } else if on_damage == OnDamage::Skip {
            tracing::warn!(path = %path.display(), at, "skipping a damaged write");
        } else {
            return Err(bad_write(path, at));
        }
        (rest, is_altered) = (next.unwrap_or_default(), true);
    }
    let is_in_order = |batch: &&[u8]| {
        let ([least, named], own) = (marked(batch), number(&batch[5..START_BYTES]));
        let previous = sequence.last.replace(own);
        if named != previous {
            sequence.left_out = sequence.left_out.max(named);
        }
        previous < Some(own) && least <= Some(own)
    };
    if on_damage == OnDamage::Refuse && !whole.iter().all(is_in_order) {
        return Err(StoreError::Damaged(format!("{} has writes out of order", path.display())));
    }
    if is_altered { replace(path, whole).map_err(failed) } else { Ok(()) }
}

fn number(bytes: &[u8]) -> usize {
    bytes.iter().rfold(0, |high, &low| high << 8 | usize::from(low))
}

/// The value of the mark in a whole batch: fjall's counter, and the number of the batch before, if there is one.
fn marked(batch: &[u8]) -> [Option<usize>; 2] {
    let value = || {
        let (item, rest) = batch[START_BYTES..].split_at_checked(ITEM_BYTES)?;
        rest.get(number(&item[11..13])..)?.get(..number(&item[17..]))
    };
    [0..8, 8..16].map(|bytes| value()?.get(bytes).map(number))
}

/// The length of the batch with which `journal` begins, if that is whole.
fn batch_bytes(journal: &[u8]) -> Option<usize> {
    let start = journal.get(..START_BYTES).filter(|start| start[0] == START)?;
    let mut end = START_BYTES;
    for _ in 0..number(&start[1..5]) {
        let item = journal.get(end..end + ITEM_BYTES).filter(|item| item[0] == ITEM)?;
        end += ITEM_BYTES + number(&item[11..13]) + number(&item[17..]);
    }
    let checksum = xxh3_64(journal.get(START_BYTES..end)?).to_le_bytes();
    let ending = [&[END][..], &checksum, TRAILER].concat();
    journal[end..].starts_with(&ending).then_some(end + ending.len())
}

/// `journal` from its second batch on.
fn next_batch(journal: &[u8], mark: Mark) -> Option<&[u8]> {
    let after_its_own_mark = journal.get(START_BYTES + ITEM_BYTES + 1..)?;
    Some(&journal[1 + after_its_own_mark.array_windows().position(|bytes| *bytes == mark)?..])
}

/// A power cut leaves the old file or the new one.
fn replace<'a>(path: &Path, parts: impl IntoIterator<Item = &'a [u8]>) -> io::Result<()> {
    let draft = path.with_file_name("draft");
    let mut file = File::create(&draft)?;
    parts.into_iter().try_for_each(|part| file.write_all(part))?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}
