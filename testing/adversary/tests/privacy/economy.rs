//! Two economies of one public shape.

use gridlock_book::{Book, Entry, FirmTag, Padding, ReferenceTag, Side};

/// With 24 slots each, few enough that the sort compares all pairs at once. So its lengths too follow
/// from the shape.
pub const FIRMS: usize = 5;
const INVOICES_A_FIRM: usize = 12;
pub const SLOTS: usize = 2 * FIRMS * INVOICES_A_FIRM;

#[derive(Clone, Copy)]
pub enum Economy {
    /// Each firm owes the next two, and nearly all of it clears.
    Circles,
    /// Each firm lists debts to the two before it, of which it is the only one to know. Nothing clears.
    Quarrels,
}

pub fn id(firm: usize) -> String {
    format!("FIRM{firm}")
}

impl Economy {
    /// One firm's invoices. Amounts and references are long enough to be searched for.
    pub fn entries(self, firm: usize) -> Vec<Entry> {
        let entry = |side, number: usize| {
            let ahead = 1 + number % 2 + if matches!(self, Self::Circles) { 0 } else { 2 };
            let other = (firm + if side == Side::Payable { ahead } else { FIRMS - ahead }) % FIRMS;
            let debtor = if side == Side::Payable { firm } else { other };
            let is_disputed = matches!(self, Self::Quarrels) && side == Side::Receivable;
            let seed = [self as u8, is_disputed.into(), debtor as u8, number as u8];
            let mut dice = fastrand::Rng::with_seed(u32::from_le_bytes(seed).into());
            let (reference, amount_cents) = (ReferenceTag(dice.u64(..)), dice.u64(1 << 39..1 << 40));
            Entry { side, counterparty: FirmTag::of(&id(other)), reference, amount_cents }
        };
        let side = |side| (0..INVOICES_A_FIRM).map(move |number| entry(side, number));
        side(Side::Payable).chain(side(Side::Receivable)).collect()
    }

    pub fn book(self, firm: usize) -> Book {
        Book::lay_out(&self.entries(firm), Padding::default()).unwrap()
    }
}
