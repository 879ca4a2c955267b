//! Gives back the disk of removed values.
//!
//! Leveled compaction goes by the sizes of levels, and the removal of a piece of 256 KiB takes 20 bytes. So it frees
//! nothing until as much again has been written.

use super::StoreError;
use super::compaction::Tables;
use super::values::Values;
use crate::disk_space::DiskSpace;

/// The tables may take so much, and twice what the values do.
const SLACK_BYTES: u64 = 256 << 20;

/// Compacts all pieces if over half of them are removed, so it rewrites fewer bytes than it frees. It does not begin
/// unless the disk has room for the copy.
pub fn reclaim(tables: &Tables, values: &Values) -> Result<(), StoreError> {
    let pieces = &values.pieces;
    let on_disk = pieces.disk_space();
    if on_disk <= SLACK_BYTES {
        return Ok(());
    }
    // Damage is for those to find who need the value.
    let (Ok(live), Some(disk)) = (values.bytes_in_pieces(), DiskSpace::of(pieces.path())) else {
        return Ok(());
    };
    if on_disk <= 2 * live + SLACK_BYTES || disk.free_bytes < live + live / 8 {
        return Ok(());
    }
    tracing::info!(on_disk, live, path = %pieces.path().display(), "giving back the disk of removed values");
    tables.flush(pieces)?;
    tables.merge_all(pieces)?;
    tables.remove_replaced_files(pieces)
}
