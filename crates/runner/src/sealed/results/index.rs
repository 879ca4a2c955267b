//! Where each firm's slice is: rows of one size in order of tag, found by binary search on the disk.
//!
//! The file is too long to hash at each question, so each row has a checksum. That is against damage, not
//! against liars: a copy from a peer is checked whole, by the hash in the manifest.

use std::io;

use gridlock_book::FirmTag;
use gridlock_protocol::{BookId, Digest};
use rayon::prelude::*;

use crate::files::store::OpenBlob;

const FIELD_BYTES: usize = 8 + 32 + 8 + 8 + 32;
const CHECKSUM_BYTES: usize = 8;
const ROW_BYTES: usize = FIELD_BYTES + CHECKSUM_BYTES;

pub(super) struct Row {
    pub firm: FirmTag,
    pub book: BookId,
    pub offset: u64,
    pub bytes: u64,
    pub leaf: Digest,
}

pub(super) struct Index<'a> {
    blob: OpenBlob<'a>,
    /// Each row's tag, unchecked. Empty unless they were loaded.
    tags: Vec<u64>,
}

pub(super) fn encode(rows: &[Row]) -> Vec<u8> {
    let mut bytes = vec![0; rows.len() * ROW_BYTES];
    bytes.par_chunks_mut(ROW_BYTES).zip(rows).enumerate().for_each(|(place, (into, row))| {
        let fields = row.to_bytes();
        into[..FIELD_BYTES].copy_from_slice(&fields);
        into[FIELD_BYTES..].copy_from_slice(&checksum(place, &fields));
    });
    bytes
}

/// It covers the place, so that a sound row in the wrong place counts as damage.
fn checksum(place: usize, fields: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut sum = [0; CHECKSUM_BYTES];
    blake3::Hasher::new().update(&(place as u64).to_le_bytes()).update(fields).finalize_xof().fill(&mut sum);
    sum
}

impl Row {
    fn to_bytes(&self) -> Vec<u8> {
        let [firm, offset, bytes] = [self.firm.0, self.offset, self.bytes].map(u64::to_le_bytes);
        [&firm[..], &self.book.0, &offset, &bytes, &self.leaf.0].concat()
    }

    fn from_bytes(fields: &[u8]) -> Option<Self> {
        let (&firm, fields) = fields.split_first_chunk()?;
        let (&book, fields) = fields.split_first_chunk()?;
        let (&offset, fields) = fields.split_first_chunk()?;
        let (&bytes, leaf) = fields.split_first_chunk()?;
        Some(Self {
            firm: FirmTag(u64::from_le_bytes(firm)),
            book: BookId(book),
            offset: u64::from_le_bytes(offset),
            bytes: u64::from_le_bytes(bytes),
            leaf: Digest(leaf.try_into().ok()?),
        })
    }
}

impl<'a> Index<'a> {
    pub fn new(blob: OpenBlob<'a>) -> Self {
        Self { blob, tags: Vec::new() }
    }

    /// Reads all tags into memory, after which a search reads one row.
    pub fn load_tags(&mut self) -> io::Result<()> {
        let mut rows = vec![[0; ROW_BYTES]; self.rows()];
        self.blob.read_at(0, rows.as_flattened_mut())?;
        self.tags =
            rows.iter().filter_map(|row| row.first_chunk().copied().map(u64::from_le_bytes)).collect();
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.blob.bytes() as usize / ROW_BYTES
    }

    /// A firm's row and its place, unless the firm was not in the run.
    ///
    /// The search reads tags unchecked. One that is damaged can mislead it only so that it ends beside that
    /// row, so checking the rows on both sides of the end is enough to prove an absence.
    pub fn find(&self, firm: FirmTag) -> io::Result<Option<(usize, Row)>> {
        let (mut low, mut high) = (0, self.rows());
        while low < high {
            let middle = low.midpoint(high);
            if self.unchecked_tag(middle)? < firm.0 {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if low < self.rows() {
            let row = self.checked_row(low)?;
            if row.firm == firm {
                return Ok(Some((low, row)));
            }
        }
        if low > 0 {
            self.checked_row(low - 1)?;
        }
        Ok(None)
    }

    fn unchecked_tag(&self, place: usize) -> io::Result<u64> {
        match self.tags.get(place) {
            Some(&tag) => Ok(tag),
            None => self.blob.read_array((place * ROW_BYTES) as u64).map(u64::from_le_bytes),
        }
    }

    pub fn checked_row(&self, place: usize) -> io::Result<Row> {
        let bytes: [u8; ROW_BYTES] = self.blob.read_array((place * ROW_BYTES) as u64)?;
        let (fields, sum) = bytes.split_at(FIELD_BYTES);
        Row::from_bytes(fields).filter(|_| sum == checksum(place, fields)).ok_or_else(|| self.blob.discard())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::store::RunStore;

    #[test]
    fn damage_anywhere_gives_the_true_answer_or_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let store = RunStore::open(dir.path()).unwrap();
        let row = |tag| Row {
            firm: FirmTag(tag),
            book: BookId([0; 32]),
            offset: tag,
            bytes: 0,
            leaf: Digest([0; 32]),
        };
        let intact = encode(&[2, 4, 6].map(row));
        // The last place is past the end, and damages nothing.
        for at in (0..=intact.len()).step_by(8) {
            let mut bytes = intact.clone();
            bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 2);
            let blob = store.pin().write_blob(&bytes).unwrap();
            let index = Index::new(store.open_pieces(blob).unwrap());
            for tag in 1..=7 {
                match index.find(FirmTag(tag)) {
                    Ok(found) => assert_eq!(found.map(|(_, row)| row.offset), (tag % 2 == 0).then_some(tag)),
                    Err(_) => assert!(at < intact.len() && !store.has_blob(blob)),
                }
            }
        }
    }
}
