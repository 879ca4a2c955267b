//! The record of a book's contents, in pieces. The largest has hundreds of megabytes, and must be checked, copied and
//! stored by a server that has less to spare.
//!
//! Its bytes are those of the encoded header and body: a *head*, the slots, the length of the backup, and the backup.

use std::ops::Range;

use bytes::Bytes;
use gridlock_platform::disk::PIECE_BYTES;
use gridlock_protocol::{BookBody, BookHeader, Deposit, SignedHeader, decode_start, encode};
use gridlock_rules::state::{BookKey, Summary};
use gridlock_sharing::Commitments;

/// What to keep of a body that is read. All of it is checked, and the parts that are not kept are left empty.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Keep {
    /// Only the commitments.
    Head,
    /// Also the slots.
    Slots,
    /// Also the backup.
    All,
}

/// Whether such a book is written and copied piece by piece, and not in a batch with others.
pub(super) fn is_in_pieces(header: &BookHeader) -> bool {
    Summary::of(header, 0).bytes() > PIECE_BYTES as u64
}

/// Where the parts of a record lie.
pub(super) struct Layout {
    head: Vec<u8>,
    backup_length: Vec<u8>,
    /// The head, the slots, the backup's length and the backup.
    parts: [Range<usize>; 4],
}

impl Layout {
    pub fn new(signed: &SignedHeader, commitments: &Commitments) -> Self {
        let slot_bytes = signed.header.shape.book_bytes();
        let backup_bytes = signed.header.backup_bytes as usize;
        let head = encode(&(signed, commitments, slot_bytes));
        let backup_length = encode(&backup_bytes).split_off(1);
        let mut end = 0;
        let parts = [head.len(), slot_bytes, backup_length.len(), backup_bytes].map(|bytes| {
            end += bytes;
            end - bytes..end
        });
        Self { head, backup_length, parts }
    }

    /// The length of the record.
    pub fn bytes(&self) -> usize {
        self.parts[3].end
    }

    /// Where its pieces begin.
    pub fn offsets(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.bytes()).step_by(PIECE_BYTES)
    }

    /// The length of the piece at `offset`.
    pub fn piece_bytes(&self, offset: usize) -> usize {
        PIECE_BYTES.min(self.bytes() - offset)
    }

    /// That piece of a `deposit` that has been checked.
    pub fn piece_of(&self, deposit: &Deposit, offset: usize) -> Bytes {
        let sources = [&self.head, &deposit.body.blob, &self.backup_length, &deposit.body.backup];
        let piece = offset..offset + PIECE_BYTES;
        let slices = sources.iter().zip(&self.parts).map(|(bytes, part)| overlap(bytes, part.start, &piece));
        Vec::from_iter(slices).concat().into()
    }
}

/// Of `bytes` that begin at `start`, those within `range`.
fn overlap<'a>(bytes: &'a [u8], start: usize, range: &Range<usize>) -> &'a [u8] {
    let place = |at: usize| at.saturating_sub(start).min(bytes.len());
    &bytes[place(range.start)..place(range.end)]
}

/// What a first piece begins with, if its header is that of `key`. The commitments are not checked.
pub(super) fn head_in(first_piece: &[u8], key: BookKey) -> Option<(SignedHeader, Commitments)> {
    let (signed, commitments): (SignedHeader, _) = decode_start(first_piece).ok()?;
    ((signed.header.firm, signed.header.id()) == key).then_some((signed, commitments))
}

/// The contents of `key`, if the pieces at these offsets are they.
pub(super) fn read(
    key: BookKey,
    keep: Keep,
    first_piece: Bytes,
    piece_at: impl Fn(usize) -> Option<Bytes>,
) -> Option<(SignedHeader, BookBody)> {
    let (signed, commitments) = head_in(&first_piece, key)?;
    let layout = Layout::new(&signed, &commitments);
    let is_kept = [true, keep >= Keep::Slots, true, keep == Keep::All];
    let mut kept =
        [0, 1, 2, 3].map(|part| Vec::with_capacity(layout.parts[part].len() * usize::from(is_kept[part])));
    let mut of_slots = blake3::Hasher::new();
    let mut of_backup = blake3::Hasher::new();
    for offset in layout.offsets() {
        let piece = if offset == 0 { first_piece.clone() } else { piece_at(offset)? };
        (piece.len() == layout.piece_bytes(offset)).then_some(())?;
        let parts @ [_, slots, _, backup] = layout.parts.each_ref().map(|part| overlap(&piece, offset, part));
        of_slots.update(slots);
        of_backup.update(backup);
        (0..parts.len())
            .filter(|&part| is_kept[part])
            .for_each(|part| kept[part].extend_from_slice(parts[part]));
    }
    let [head, blob, backup_length, backup] = kept;
    let body = BookBody { commitments, blob, backup };
    let is_intact = [head, backup_length] == [layout.head, layout.backup_length]
        && body.commitments_digest() == signed.header.commitments
        && of_slots.finalize() == signed.header.blob.0
        && of_backup.finalize() == signed.header.backup.0;
    is_intact.then_some((signed, body))
}

#[cfg(test)]
mod tests {
    use gridlock_fixtures as fixtures;
    use gridlock_protocol::{Limits, Schedule, ServerId};

    use super::*;

    #[test]
    fn the_pieces_are_the_encoded_book_and_a_wrong_byte_in_any_part_is_found() {
        let charter = fixtures::charter(Schedule::on_request(), Limits::default());
        for slots in [4, 1 << 17] {
            let book = fixtures::book(&charter, &fixtures::firm(0, 0).1, 1, None, slots);
            let deposit = book.deposit(ServerId::ALL[0]);
            let layout = Layout::new(&deposit.signed, &deposit.body.commitments);
            let mut record =
                Vec::from_iter(layout.offsets().map(|at| layout.piece_of(&deposit, at))).concat();
            assert!(record == encode(&(&deposit.signed, &deposit.body)));
            assert_eq!(layout.offsets().count() > 1, slots > 4);

            let body_in = |record: &[u8], keep| {
                let piece_at = |at| Some(Bytes::copy_from_slice(overlap(record, 0, &(at..at + PIECE_BYTES))));
                read((book.header().firm, book.id()), keep, piece_at(0)?, piece_at).map(|(_, body)| body)
            };
            assert!(body_in(&record, Keep::All).unwrap() == *deposit.body);
            assert!(
                body_in(&record, Keep::Slots)
                    .is_some_and(|it| it.blob == deposit.body.blob && it.backup.is_empty())
            );
            assert!(body_in(&record[..record.len() - 1], Keep::Head).is_none());
            for place in layout.parts.iter().map(|part| part.end - 1).chain([layout.head.len() - 10]) {
                record[place] ^= 1;
                assert!(body_in(&record, Keep::Head).is_none());
                record[place] ^= 1;
            }
        }
    }
}
