//! The annex: what a firm needs, beside its key, to get its list of invoices back from the servers.

use gridlock_book::Shape;
use gridlock_charter::{BookHeader, decode, encode};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};

use crate::{Error, Listed};

/// An annex is padded to this for each slot, and [`SPARE_BYTES`] more, so that its length tells the
/// servers nothing beyond the shape. Only names of a hundred letters or so, all different, overflow it.
const BYTES_A_SLOT: usize = 64;
const SPARE_BYTES: usize = 1024;
/// A limit on what an annex may unpack to.
const MAX_UNPACKED_BYTES: usize = 2 << 30;

/// One invoice of a book.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    /// As it was on the firm's list.
    pub listed: Listed,
    /// All that had been set off against it by the run that the book accounts for.
    pub set_off_cents: u64,
    /// The amount in its slot.
    pub sent_cents: u64,
    /// Its slot.
    pub slot: u32,
}

/// How long the annex of a book of this shape is, unless its names are very long.
pub fn usual_annex_bytes(shape: Shape) -> usize {
    BYTES_A_SLOT * shape.slots() + SPARE_BYTES
}

/// Packs and pads. If the rows do not fit, the length is doubled until they do.
pub fn pack(shape: Shape, rows: &[Row]) -> Result<Vec<u8>, Error> {
    let mut annex = compress_to_vec(&encode(&rows), 4);
    let usual = usual_annex_bytes(shape);
    let padded = usual * annex.len().div_ceil(usual).next_power_of_two();
    if padded as u64 > BookHeader::MAX_ANNEX_BYTES_A_SLOT * shape.slots() as u64 {
        return Err(Error::Annex);
    }
    annex.resize(padded, 0);
    Ok(annex)
}

/// Reads what [`pack`] wrote. A book that was sent without an annex has no rows.
pub fn unpack(shape: Shape, annex: &[u8]) -> Result<Vec<Row>, Error> {
    if annex.is_empty() {
        return Ok(Vec::new());
    }
    let bytes = decompress_to_vec_with_limit(annex, MAX_UNPACKED_BYTES).map_err(|_| Error::Annex)?;
    let rows: Vec<Row> = decode(&bytes).map_err(|_| Error::Annex)?;
    // A thief of the key could have written it.
    let in_range =
        |row: &Row| (row.slot as usize) < shape.slots() && row.set_off_cents.max(row.sent_cents) < 1 << 60;
    if rows.iter().all(in_range) { Ok(rows) } else { Err(Error::Annex) }
}
