//! The bytes of a book and of a statement: all that a firm and the circuit must agree on.
//! Part of the trusted core.
//!
//! Records have a fixed width, and their number is padded, so that a book's length shows only its [`Shape`].
//!
//! A book is a list of *slots*, payables first and then receivables. Each slot is three
//! little-endian words: counterparty, reference, and amount with [`Options`]. Each side is in ascending order
//! of counterparty. The slots of one counterparty are an *account*, and the creditor's are set off in their order. The
//! circuit ignores a side that is out of order or has more accounts than its [`Shape`] says.
//!
//! A statement has two words for each slot of the book: the amount that was outstanding with what the other firm
//! has let it be [`Told`], and its setoff.

mod invoice;
mod options;

pub use invoice::{Invoice, normalise_firm_id, normalise_number};
pub use options::{CONSENT_BIT, Day, LAST_DAY_BITS, Options};
use serde::{Deserialize, Serialize};

/// The low bits of a word that hold an amount.
pub const AMOUNT_BITS: usize = 40;
/// The largest amount of one invoice, a little over 10^12 cents.
pub const MAX_AMOUNT_CENTS: u64 = (1 << AMOUNT_BITS) - 1;
/// The most slots on one side of a book.
pub const MAX_SLOTS_A_SIDE: u32 = 1 << 23;
/// Words in one slot of a book.
pub const BOOK_SLOT_WORDS: usize = 3;
/// Words in one slot of a statement.
pub const STATEMENT_SLOT_WORDS: usize = 2;

/// Stands for a firm inside the circuit. Anyone can compute it from the firm's id, so that naming a
/// counterparty needs no look-up for a server to watch. Enrolment refuses a tag that is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FirmTag(pub u64);

impl FirmTag {
    /// The tag of exactly this text. Normalise the id first.
    pub fn of(firm_id: &str) -> Self {
        Self(tag("gridlock v1 firm tag", firm_id))
    }
}

/// Stands for an invoice's number. It only has to differ among the invoices of one pair of firms.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReferenceTag(pub u64);

impl ReferenceTag {
    /// The tag of exactly this text. Normalise the number first.
    pub fn of(reference: &str) -> Self {
        Self(tag("gridlock v1 reference tag", reference) >> 1)
    }

    /// A tag that sorts after every real one, and that no honest book has on its other side. A hostile
    /// book may, so the slot's amount must be zero.
    fn padding(side: Side, serial: usize) -> Self {
        Self(1 << 63 | (side as u64) << 62 | serial as u64)
    }

    fn is_real(self) -> bool {
        self.0 >> 63 == 0
    }
}

fn tag(context: &str, text: &str) -> u64 {
    word(&blake3::derive_key(context, text.as_bytes())[..8])
}

fn word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// Which way an invoice points, seen from the book's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Side {
    /// The owner is the debtor.
    Payable,
    /// The owner is the creditor.
    Receivable,
}

impl Side {
    /// In the order in which a book holds them.
    pub const BOTH: [Self; 2] = [Self::Payable, Self::Receivable];
}

/// One invoice, as one of its two firms sees it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Entry {
    /// Whether the owner owes or is owed.
    pub side: Side,
    /// The other firm.
    pub counterparty: FirmTag,
    /// The invoice's number.
    pub reference: ReferenceTag,
    /// What is still outstanding.
    pub amount_cents: u64,
}

/// All that servers learn about a book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    /// Payables, then receivables.
    slots: [u32; 2],
    accounts: [u32; 2],
}

impl Shape {
    /// The number of slots on one side, padding included.
    pub fn slots_on(&self, side: Side) -> usize {
        self.slots[side as usize] as usize
    }

    /// The most counterparties that one side can name.
    pub fn accounts_on(&self, side: Side) -> usize {
        self.accounts[side as usize] as usize
    }

    /// The number of slots, padding included.
    pub fn slots(&self) -> usize {
        self.slots_on(Side::Payable) + self.slots_on(Side::Receivable)
    }

    /// Whether both sides have as many slots, and an account for each, as every [usual shape](Padding::or_usual) has.
    /// Such a book may be all padding.
    pub fn is_even(&self) -> bool {
        [self.slots, self.accounts] == [[self.slots[0]; 2]; 2]
    }

    /// The length of a book of this shape, a multiple of 8.
    pub fn book_bytes(&self) -> usize {
        8 * BOOK_SLOT_WORDS * self.slots()
    }

    /// The length of its statement, a multiple of 8.
    pub fn statement_bytes(&self) -> usize {
        8 * STATEMENT_SLOT_WORDS * self.slots()
    }

    /// Whether the circuit takes this shape. Servers must check every shape that they receive.
    pub fn is_valid(&self) -> bool {
        let mut sides = self.slots.into_iter().zip(self.accounts);
        sides.all(|(slots, accounts)| slots <= MAX_SLOTS_A_SIDE && (1..=slots).contains(&accounts))
    }
}

/// How much of its size a firm hides. The default is the least, to which a client adds [`Self::or_usual`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Padding {
    // Off by default, at zero. It hides how many invoices a firm has, up to this number and beyond the usual shape.
    // That gain has no measure. It is off because every run pays for padding, and it counts against the firm's
    // quota. Turn it on if the firm's size is a secret. See `journal/bugs/shape-shows-the-size-of-a-book.md`.
    /// Pad each side to at least this many slots.
    pub min_slots_a_side: u32,
    // Off by default. It hides the number of partners of a book that is larger than the usual shape, a gain that
    // has no measure. It is off because the solver pays for each account: with one for every invoice a night took
    // 234,254 gates an invoice, against 127,468 at `9b0cdbe`. Turn it on if that number is a secret. See
    // `journal/join/join.md`.
    /// Claim an account for every slot, so that the shape says nothing of the number of partners.
    pub hide_partners: bool,
}

impl Padding {
    /// The padding of the *usual shape*, if that holds the entries and this padding, and otherwise this one. The usual
    /// shape is the largest with at most so many slots on each side and an account for each, so it shows nothing else.
    pub fn or_usual(self, entries: &[Entry], most_slots_a_side: u32) -> Self {
        let most = most_slots_a_side.min(MAX_SLOTS_A_SIDE) as usize;
        let slots = most - most % padding_step(most);
        let needs = Side::BOTH.map(|side| entries.iter().filter(|entry| entry.side == side).count());
        match needs.into_iter().all(|need| padded(need.max(self.min_slots_a_side as usize)) <= slots) {
            true => Self { min_slots_a_side: slots as u32, hide_partners: true },
            false => self,
        }
    }
}

/// Rounds up to a multiple of 4 with at most four significant bits, which wastes an eighth at most.
fn padded(count: usize) -> usize {
    count.max(1).next_multiple_of(padding_step(count))
}

fn padding_step(count: usize) -> usize {
    (count.next_power_of_two() / 16).max(4)
}

/// A firm's invoices, laid out for the circuit.
pub struct Book {
    /// Its public shape.
    pub shape: Shape,
    /// Its secret contents, [`Shape::book_bytes`] long.
    pub bytes: Vec<u8>,
    /// The slot of each entry, in the order given.
    pub slot_of: Vec<u32>,
}

impl Book {
    /// Sorts and pads the entries. Where several have one side, counterparty and reference, each
    /// becomes a slot of padding, so that nothing is set off against it.
    pub fn lay_out(entries: &[Entry], padding: Padding) -> Result<Self, BookError> {
        Self::lay_out_with(entries, |_| Options::default(), padding)
    }

    /// The same, with the options of the entry at each place. Padding has none, so no other firm can count it.
    pub fn lay_out_with(
        entries: &[Entry],
        options: impl Fn(usize) -> Options,
        padding: Padding,
    ) -> Result<Self, BookError> {
        Self::lay_out_at_least(entries, options, padding, [0; 2], [0; 2])
    }

    /// The same, with room for at least so many slots and accounts on each side.
    pub fn lay_out_at_least(
        entries: &[Entry],
        options: impl Fn(usize) -> Options,
        padding: Padding,
        least_slots: [u32; 2],
        least_accounts: [u32; 2],
    ) -> Result<Self, BookError> {
        if let Some(entry) = entries.iter().position(|entry| entry.amount_cents > MAX_AMOUNT_CENTS) {
            return Err(BookError::AmountTooLarge { entry });
        }
        let shape = Shape { slots: [0; 2], accounts: [0; 2] };
        let mut book = Self { shape, bytes: Vec::new(), slot_of: vec![0; entries.len()] };
        for side in Side::BOTH {
            let sorted = sorted_side(entries, &options, side);
            let slots =
                padded(sorted.len().max(padding.min_slots_a_side.max(least_slots[side as usize]) as usize));
            if slots > MAX_SLOTS_A_SIDE as usize {
                return Err(BookError::TooManyInvoices);
            }
            let partners = sorted.chunk_by(|a, b| a.counterparty == b.counterparty).count();
            let partners = partners.max(least_accounts[side as usize] as usize).min(slots);
            book.shape.slots[side as usize] = slots as u32;
            book.shape.accounts[side as usize] =
                if padding.hide_partners { slots } else { padded(partners) } as u32;

            for &Slot { counterparty, reference, entry } in &sorted {
                book.slot_of[entry] = (book.bytes.len() / (8 * BOOK_SLOT_WORDS)) as u32;
                let amount = match reference.is_real() {
                    true => entries[entry].amount_cents | options(entry).encode(),
                    false => Options::default().encode(),
                };
                book.push(counterparty, reference, amount);
            }
            // Padding joins the last account, so that it needs none of its own.
            let last = sorted.last().map_or(FirmTag(0), |last| last.counterparty);
            for serial in sorted.len()..slots {
                book.push(last, ReferenceTag::padding(side, serial), Options::default().encode());
            }
        }
        Ok(book)
    }

    fn push(&mut self, counterparty: FirmTag, reference: ReferenceTag, amount_and_options: u64) {
        self.bytes
            .extend([counterparty.0, reference.0, amount_and_options].map(u64::to_le_bytes).as_flattened());
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Slot {
    counterparty: FirmTag,
    reference: ReferenceTag,
    /// The place in the list of entries.
    entry: usize,
}

/// The entries of one side, in its order.
fn sorted_side(entries: &[Entry], options: impl Fn(usize) -> Options, side: Side) -> Vec<Slot> {
    let slot = |(entry, &Entry { counterparty, reference, .. }): (usize, &Entry)| Slot {
        counterparty,
        reference: ReferenceTag(reference.0 & u64::MAX >> 1),
        entry,
    };
    let mut sorted: Vec<_> =
        entries.iter().enumerate().filter(|(_, entry)| entry.side == side).map(slot).collect();
    sorted.sort_unstable();
    let name = |slot: &Slot| (slot.counterparty, slot.reference);
    let repeats = sorted.chunk_by_mut(|a, b| name(a) == name(b)).filter(|same| same.len() > 1);
    repeats
        .flatten()
        .enumerate()
        .for_each(|(serial, repeat)| repeat.reference = ReferenceTag::padding(side, serial));

    sorted.sort_by_cached_key(|slot| {
        let Options { due, serial, .. } = options(slot.entry);
        (slot.counterparty, due, serial, slot.reference)
    });
    sorted
}

/// Reads a book back: one entry for each slot. Padding has amount 0.
pub fn read_book(shape: Shape, bytes: &[u8]) -> Result<Vec<Entry>, BookError> {
    if bytes.len() != shape.book_bytes() {
        return Err(BookError::WrongLength);
    }
    let entry = |(slot, bytes): (usize, &[u8])| Entry {
        side: if slot < shape.slots_on(Side::Payable) { Side::Payable } else { Side::Receivable },
        counterparty: FirmTag(word(&bytes[..8])),
        reference: ReferenceTag(word(&bytes[8..16])),
        amount_cents: word(&bytes[16..]) & MAX_AMOUNT_CENTS,
    };
    Ok(bytes.chunks(8 * BOOK_SLOT_WORDS).enumerate().map(entry).collect())
}

/// What one run did to one slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Line {
    /// What was outstanding when the run began, after all earlier setoffs.
    pub open_cents: u64,
    /// What the run set off.
    pub setoff_cents: u64,
    /// What the other firm's book said of it.
    pub told: Told,
}

/// What a firm learns of the other firm's copy of an invoice. A match and a difference are each one bit above the open amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    /// It was not found, or the charter or the other firm does not let it be told. These look alike.
    Nothing,
    /// It has the same amount.
    Matched,
    /// It has another.
    AmountDiffers,
    /// It is no invoice, but the net of a deposit and its room. No statement has a bit for this: the client says it.
    Cash,
}

/// Reads a statement: one line for each slot of the book.
pub fn read_statement(shape: Shape, bytes: &[u8]) -> Result<Vec<Line>, BookError> {
    if bytes.len() != shape.statement_bytes() {
        return Err(BookError::WrongLength);
    }
    let line = |bytes: &[u8]| {
        let first = word(&bytes[..8]);
        let (told, open_cents) = match first >> AMOUNT_BITS {
            0b01 => (Told::Matched, first & MAX_AMOUNT_CENTS),
            0b10 => (Told::AmountDiffers, first & MAX_AMOUNT_CENTS),
            _ => (Told::Nothing, first),
        };
        Line { open_cents, setoff_cents: word(&bytes[8..]), told }
    };
    Ok(bytes.chunks(8 * STATEMENT_SLOT_WORDS).map(line).collect())
}

/// Why entries do not make a book, or bytes are not one.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BookError {
    /// An amount needs more than [`AMOUNT_BITS`] bits.
    #[error("an amount is over the limit of {MAX_AMOUNT_CENTS} cents")]
    AmountTooLarge {
        /// Its place in the list of entries.
        entry: usize,
    },
    /// A side needs more than [`MAX_SLOTS_A_SIDE`] slots.
    #[error("a book holds at most {MAX_SLOTS_A_SIDE} payables and as many receivables")]
    TooManyInvoices,
    /// The bytes are not as long as the shape says.
    #[error("the length does not fit the book's shape")]
    WrongLength,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_side_has_an_account_at_least_and_no_more_accounts_than_slots() {
        let is_valid = |(slots, accounts)| {
            let [first, second] = [([slots, 4], [accounts, 4]), ([4, slots], [4, accounts])]
                .map(|(slots, accounts)| Shape { slots, accounts }.is_valid());
            assert_eq!(first, second);
            first
        };
        assert_eq!([(1, 1), (MAX_SLOTS_A_SIDE, MAX_SLOTS_A_SIDE)].map(is_valid), [true; 2]);
        assert_eq!([(0, 0), (4, 0), (4, 5), (MAX_SLOTS_A_SIDE + 1, 1)].map(is_valid), [false; 4]);
    }

    #[test]
    fn the_usual_shape_is_the_same_for_all_that_it_holds_and_never_over_its_bound() {
        let entry = |firm| Entry {
            side: Side::Payable,
            counterparty: FirmTag(firm),
            reference: ReferenceTag(2),
            amount_cents: 3,
        };
        let shape = |count, own: Padding, most| {
            let entries = Vec::from_iter((0..count).map(entry));
            Book::lay_out(&entries, own.or_usual(&entries, most)).unwrap().shape
        };
        let least = Padding::default();
        for most in 4..300 {
            let usual = shape(0, least, most);
            let slots = usual.slots[0];
            assert!(slots <= most && padded(slots as usize + 1) > most as usize);
            assert_eq!(usual, Shape { slots: [slots; 2], accounts: [slots; 2] });
            assert_eq!(shape(slots.into(), least, most), usual);
            assert_eq!(shape(u64::from(slots) + 1, least, most), shape(u64::from(slots) + 1, least, 0));
        }
        let own = |min_slots_a_side| Padding { min_slots_a_side, ..least };
        assert_eq!([20, 21].map(|slots| shape(1, own(slots), 20).slots), [[20; 2], [24; 2]]);
        assert_eq!(least.or_usual(&[], u32::MAX).min_slots_a_side, MAX_SLOTS_A_SIDE);
    }

    #[test]
    fn books_and_statements_are_read_only_at_their_exact_length() {
        let entry =
            |side| Entry { side, counterparty: FirmTag(1), reference: ReferenceTag(2), amount_cents: 3 };
        let Book { shape, mut bytes, .. } =
            Book::lay_out(&Side::BOTH.map(entry), Padding::default()).unwrap();
        bytes[23] = 0x80;
        let slots = read_book(shape, &bytes).unwrap();
        assert!([slots[0], slots[4]] == Side::BOTH.map(entry) && slots.len() == 8);
        assert!(read_book(shape, &bytes[1..]).is_err());

        let words: Vec<u8> = (0..16u64).flat_map(u64::to_le_bytes).collect();
        let last = read_statement(shape, &words).unwrap().pop().unwrap();
        assert_eq!((last.open_cents, last.setoff_cents), (14, 15));
        assert!(read_statement(shape, &words[1..]).is_err());
        for (bits, told) in [(1, Told::Matched), (2, Told::AmountDiffers)] {
            let words = (5u64 | bits << AMOUNT_BITS).to_le_bytes().repeat(16);
            let line = read_statement(shape, &words).unwrap()[0];
            assert_eq!((line.open_cents, line.told), (5, told));
        }
    }
}
