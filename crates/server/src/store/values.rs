//! Keeps long values apart from their keys, so that listing keys reads no books, and in pieces, so that a compaction
//! holds no large book in memory.
//!
//! fjall can do that itself, but never syncs the folder of the files that it then makes. After a power cut its tables
//! may refer to files that are gone, and it refuses the whole store.

use std::ops::Range;

use bytes::Bytes;
use fjall::config::CompressionPolicy;
use fjall::{AbstractTree, Database, Keyspace, OwnedWriteBatch, Slice};
use gridlock_protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use super::journal::Mark;
use super::on_fjall::{classify, keyspace_options};
use super::{StoreError, random_id};

/// A longer value is kept in pieces.
const SHORT_BYTES: usize = 1 << 10;
const PIECE_BYTES: usize = 256 << 10;
const _: () = assert!(gridlock_platform::disk::PIECE_BYTES.is_multiple_of(PIECE_BYTES));
/// A key that has no [`Entry`], and that no user of a store has.
const TOUCHED: &[u8] = b"\xff\xff touched by the store";

/// An ordered map in two keyspaces.
#[derive(Clone)]
pub struct Values {
    /// An [`Entry`] for each key.
    pub entries: Keyspace,
    pub pieces: Keyspace,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Entry {
    Short(Vec<u8>),
    /// The id is drawn for each write. That spreads values and their removals evenly over the tables, so that
    /// compaction brings them together.
    Long {
        id: [u8; 16],
        bytes: usize,
    },
}

impl Entry {
    fn piece_keys(&self) -> Vec<Vec<u8>> {
        let Self::Long { id, bytes } = self else { return Vec::new() };
        (0..bytes.div_ceil(PIECE_BYTES) as u32)
            .map(|piece| [&id[..], &piece.to_be_bytes()].concat())
            .collect()
    }
}

impl Values {
    pub fn open(database: &Database) -> Result<Self, StoreError> {
        let is_old = ["records", "pieces"].map(|name| database.keyspace_exists(name));
        let entries = database.keyspace("records", keyspace_options).map_err(classify)?;
        // They are mostly ciphertext.
        let uncompressed = || keyspace_options().data_block_compression_policy(CompressionPolicy::disabled());
        let pieces = database.keyspace("pieces", uncompressed).map_err(classify)?;
        let is_empty = || Ok(entries.is_empty().map_err(classify)? && pieces.is_empty().map_err(classify)?);
        if is_old == [true; 2] || is_empty()? {
            Ok(Self { entries, pieces })
        } else {
            Err(StoreError::Damaged("its keys or its values are gone".into()))
        }
    }

    pub fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        let keys = self.entries.prefix(prefix).map(|item| Ok(item.key().map_err(classify)?.to_vec()));
        keys.filter(|key| !key.as_ref().is_ok_and(|key| key == TOUCHED)).collect()
    }

    /// The sum over all long values. It reads every entry.
    pub fn bytes_in_pieces(&self) -> Result<u64, StoreError> {
        let bytes_of = |entry: Slice| match decode(&entry) {
            Ok(Entry::Long { bytes, .. }) => bytes as u64,
            _ => 0,
        };
        self.entries.iter().map(|item| item.value().map(bytes_of).map_err(classify)).sum()
    }

    pub fn size(&self, key: &[u8]) -> Result<Option<u64>, StoreError> {
        Ok(self.entry(key)?.map(|entry| match entry {
            Entry::Short(value) => value.len() as u64,
            Entry::Long { bytes, .. } => bytes as u64,
        }))
    }

    /// What the value has within `range`, which parts no piece.
    pub fn get(&self, key: &[u8], range: Range<usize>) -> Result<Option<Bytes>, StoreError> {
        loop {
            let entry = match self.entry(key)? {
                None => return Ok(None),
                Some(Entry::Short(_)) if range.start > 0 => return Ok(Some(Bytes::new())),
                Some(Entry::Short(value)) => return Ok(Some(value.into())),
                Some(long) => long,
            };
            let read = |key| self.pieces.get(key).map_err(classify);
            let keys =
                entry.piece_keys().into_iter().take(range.end / PIECE_BYTES).skip(range.start / PIECE_BYTES);
            let pieces: Option<Vec<Slice>> = keys.map(read).collect::<Result<_, _>>()?;
            if let Some(pieces) = pieces {
                return Ok(Some(pieces.iter().map(|piece| &piece[..]).collect::<Vec<_>>().concat().into()));
            }
            // Otherwise a write has replaced it meanwhile.
            if self.entry(key)? == Some(entry) {
                return Err(StoreError::Damaged("a piece of a value is gone".into()));
            }
        }
    }

    /// Adds an item that nothing reads but the [mending of journals](super::journal).
    pub fn mark(&self, group: &mut OwnedWriteBatch, mark: Mark, counter: u64) {
        let numbers = [counter].into_iter().chain(self.pieces.tree.get_highest_seqno());
        group.insert(&self.pieces, mark, Vec::from_iter(numbers.flat_map(u64::to_le_bytes)));
    }

    /// Like the mark, this item is never removed. So no compaction lowers the highest number in its keyspace.
    pub fn touch_entries(&self, group: &mut OwnedWriteBatch) {
        group.insert(&self.entries, TOUCHED, []);
    }

    /// Whether the tables hold all up to the batch of this number, if every batch [touches](Self::touch_entries) the entries.
    pub fn is_flushed_through(&self, batch: u64) -> bool {
        [&self.entries, &self.pieces].iter().all(|it| it.tree.get_highest_persisted_seqno() >= Some(batch))
    }

    /// Sets or removes a value, once for each key and group. Readers see a group's items in turn, so an entry comes
    /// after its own pieces and before the removal of the old ones.
    pub fn write(
        &self,
        group: &mut OwnedWriteBatch,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), StoreError> {
        match value {
            Some(value) => {
                let entry = match value.len() {
                    ..=SHORT_BYTES => Entry::Short(value.into()),
                    bytes => Entry::Long { id: random_id(), bytes },
                };
                for (key, piece) in entry.piece_keys().into_iter().zip(value.chunks(PIECE_BYTES)) {
                    group.insert(&self.pieces, key, piece);
                }
                group.insert(&self.entries, key, encode(&entry));
            }
            None => group.remove(&self.entries, key),
        }
        for key in self.entry(key)?.iter().flat_map(Entry::piece_keys) {
            group.remove(&self.pieces, key);
        }
        Ok(())
    }

    /// Sets a `part` of a value of so many `bytes`, from the piece at `offset` on. The group must not change that key otherwise.
    pub fn write_part(
        &self,
        group: &mut OwnedWriteBatch,
        key: &[u8],
        bytes: usize,
        offset: usize,
        part: &[u8],
    ) -> Result<(), StoreError> {
        let mut old = self.entry(key)?;
        let same =
            old.take_if(|old| matches!(*old, Entry::Long { bytes: old_bytes, .. } if old_bytes == bytes));
        let entry = same.unwrap_or_else(|| Entry::Long { id: random_id(), bytes });
        for (key, piece) in
            entry.piece_keys().into_iter().skip(offset / PIECE_BYTES).zip(part.chunks(PIECE_BYTES))
        {
            group.insert(&self.pieces, key, piece);
        }
        group.insert(&self.entries, key, encode(&entry));
        old.iter().flat_map(Entry::piece_keys).for_each(|key| group.remove(&self.pieces, key));
        Ok(())
    }

    fn entry(&self, key: &[u8]) -> Result<Option<Entry>, StoreError> {
        let read = |bytes: Slice| decode(&bytes).map_err(|error| StoreError::Damaged(error.to_string()));
        self.entries.get(key).map_err(classify)?.map(read).transpose()
    }
}
