//! The encrypted backup in each book: what a firm needs, beside its key, to get its list of invoices
//! back from the servers.

use gridlock_book::{Entry, Invoice, Line, Padding, Shape, read_book};
use gridlock_protocol::{BookHeader, RunId, decode, encode};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};

use crate::{Basis, Choices, Error, Listed, SealedBook};

/// A backup is padded to this for each slot, and [`SPARE_BYTES`] more, so that its length tells the
/// servers nothing beyond the shape.
const BYTES_A_SLOT: usize = 64;
const SPARE_BYTES: usize = 1024;
/// While the rows do not fit, names longer than each of these in turn are left out.
const NAME_LIMITS_BYTES: [usize; 4] = [128, 64, 32, 0];
/// A limit on what a backup may unpack to.
const MAX_UNPACKED_BYTES: usize = 2 << 30;

/// One invoice of a book.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    /// As it was on the firm's list.
    pub listed: Listed,
    /// The last run with a setoff against its number, of those that the book accounts for, and the total by then.
    pub set_off: Option<(RunId, u64)>,
    /// How much of that total was not taken from the listed amount.
    pub shown_cents: u64,
    /// The last run whose setoffs belong to an earlier invoice with this number.
    pub reused_after: Option<RunId>,
    /// Its amount was in doubt, so its slot offers nothing.
    pub is_held_back: bool,
    /// Its slot.
    pub slot: u32,
}

/// How long the backup of a book of this shape is, unless its numbers and ids are very long.
pub fn usual_backup_bytes(shape: Shape) -> usize {
    BYTES_A_SLOT * shape.slots() + SPARE_BYTES
}

/// Packs and pads. Only if the rows do not fit even without names is the length doubled until they do.
///
/// Suppliers choose their own names. If one could tip the length over, it could write a guess at the rest
/// of the book into its name, and a server would see whether that compressed.
pub fn pack(shape: Shape, choices: Choices, padding: Padding, mut rows: Vec<Row>) -> Result<Vec<u8>, Error> {
    let compress = |rows: &Vec<Row>| compress_to_vec(&encode(&(choices, padding, rows)), 4);
    let (usual, mut backup) = (usual_backup_bytes(shape), compress(&rows));
    for limit in NAME_LIMITS_BYTES {
        if backup.len() <= usual {
            break;
        }
        let names = rows.iter_mut().map(|row| &mut row.listed.invoice.name);
        names.filter(|name| name.len() > limit).for_each(String::clear);
        backup = compress(&rows);
    }
    let padded = usual * backup.len().div_ceil(usual).next_power_of_two();
    if padded as u64 > BookHeader::MAX_BACKUP_BYTES_A_SLOT * shape.slots() as u64 {
        return Err(Error::Backup);
    }
    backup.resize(padded, 0);
    Ok(backup)
}

fn unpack(shape: Shape, backup: &[u8]) -> Option<(Choices, Padding, Vec<Row>)> {
    let (choices, padding, rows): (_, _, Vec<Row>) =
        decode(&decompress_to_vec_with_limit(backup, MAX_UNPACKED_BYTES).ok()?).ok()?;
    rows.iter().all(|row| (row.slot as usize) < shape.slots()).then_some((choices, padding, rows))
}

/// One of a firm's books, in the clear.
pub struct OpenBook {
    /// What its amounts show.
    pub basis: Basis,
    /// An entry for each slot.
    pub slots: Vec<Entry>,
    /// Its backup. There are no rows if that cannot be read: the book may come from other software, or
    /// from a thief of the key, and its setoffs count all the same.
    pub rows: Vec<Row>,
    /// Those with which it was sent, also from its backup.
    pub choices: Choices,
    /// Likewise.
    pub padding: Padding,
}

impl OpenBook {
    /// Unseals a book.
    pub fn of(book: &SealedBook) -> Result<Self, Error> {
        let draft = book.unseal();
        let (choices, padding, rows) = unpack(draft.shape, &draft.backup).unwrap_or_default();
        Ok(Self {
            basis: draft.accounts_for.into(),
            slots: read_book(draft.shape, &draft.slots)?,
            rows,
            choices,
            padding,
        })
    }

    /// The backup's row for each slot.
    pub fn rows_by_slot(&self) -> Vec<Option<&Row>> {
        let mut rows = vec![None; self.slots.len()];
        self.rows.iter().for_each(|row| rows[row.slot as usize] = Some(row));
        rows
    }

    /// Puts the invoice beside each of a statement's lines. A slot that has an amount and is not in the
    /// backup is shown by its tags, so that no setoff can be hidden. An invoice that was held back is not shown.
    pub fn describe(self, lines: Vec<Line>) -> Vec<(Invoice, Line)> {
        let mut lines: Vec<_> = lines.into_iter().map(Some).collect();
        let named = |row: Row| Some((row.listed.invoice, lines[row.slot as usize].take()?));
        let mut described: Vec<_> =
            self.rows.into_iter().filter(|row| !row.is_held_back).filter_map(named).collect();
        let unnamed = |(entry, line): (_, Option<Line>)| {
            line.filter(|line| line.open_cents > 0).map(|line| (Self::unnamed(entry), line))
        };
        described.extend(self.slots.iter().zip(lines).filter_map(unnamed));
        described
    }

    /// A slot as an invoice, with its tags for names.
    pub fn unnamed(entry: &Entry) -> Invoice {
        Invoice {
            side: entry.side,
            counterparty: format!("tag {:016x}", entry.counterparty.0),
            number: format!("tag {:016x}", entry.reference.0),
            amount_cents: entry.amount_cents,
            name: String::new(),
            issued: String::new(),
            due: String::new(),
        }
    }
}
