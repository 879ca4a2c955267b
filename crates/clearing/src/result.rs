//! The final check, and the bytes of the statements and of the audit.

use gridlock_book::AMOUNT_BITS;
use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};
use gridlock_graph::Sides;

use crate::Audit;
use crate::layout::Layout;

/// Setoffs that are valid. Only these go into statements.
pub struct Checked {
    /// Of all slots.
    setoffs: Int,
    /// Scalars: their sum, and whether they are zeros in place of what was proposed.
    total: Int,
    refused: Bits,
}

impl Checked {
    /// All setoffs are zero if the final check has set the scalar `refused`.
    pub fn new(setoffs: Int, total: &Int, refused: Bits) -> Self {
        Self { setoffs: setoffs.when(&!refused.fill(setoffs.span())), total: total.when(&!&refused), refused }
    }

    pub fn total(&self) -> &Int {
        &self.total
    }

    pub fn refused(&self) -> &Bits {
        &self.refused
    }
}

/// The firms that do not balance, at full width, or that have a setoff beyond its confirmed amount; and each firm's sum.
/// This trusts nothing that the solver did.
pub fn inspect(layout: &Layout, confirmed: Sides<Int>, setoffs: Sides<Int>) -> (Bits, Int) {
    let slots = Sides::from_fn(|side| layout.slots_on(side));
    let Sides([paid, received]) = Sides::from_fn(|side| slots[side].sum(&setoffs[side]));
    let exceeds = |side| slots[side].any(&confirmed[side].is_below(&setoffs[side]));
    (paid.xor(&received).is_nonzero() | exceeds(Payable) | exceeds(Receivable), paid)
}

/// The bits of a [`gridlock_book::Told`]. Both are clear unless the other firm has consented.
pub fn told(is_told: &Bits, is_confirmed: &Bits) -> [Bits; 2] {
    let matched = is_told & is_confirmed;
    [matched.clone(), is_told ^ matched]
}

/// Every firm's statement, end to end.
pub fn statements(
    machine: &mut Machine,
    outstanding: &Int,
    told: &[Bits; 2],
    checked: Checked,
) -> Result<Rows, Abort> {
    let first_word = Int::unsigned(&[&outstanding.low_bits(AMOUNT_BITS)[..], told].concat());
    machine.pack(&[first_word.low_bits(64), checked.setoffs.low_bits(64)].concat())
}

/// The bytes of an [`Audit`], from scalars.
pub fn audit(
    machine: &mut Machine,
    checked: &Checked,
    upper_bound: &Int,
    fell_back: Bits,
    turnout: Option<[Int; 4]>,
) -> Result<Rows, Abort> {
    let fell_back = fell_back | &checked.refused;
    let flags = Int::unsigned(&[fell_back.clone(), Bits::constant(fell_back.span(), turnout.is_some())]);
    let mut row = [checked.total.low_bits(128), upper_bound.low_bits(128), flags.low_bits(64)].concat();
    row.extend(turnout.iter().flatten().flat_map(|number| number.low_bits(128)));
    row.resize(8 * Audit::BYTES, Bits::constant(fell_back.span(), false));
    let row = machine.regroup(&row, 0, &Span::even(machine.lanes(), 1))?;
    machine.pack(&row)
}

#[cfg(test)]
mod tests {
    use gridlock_circuit::{Clear, Leak, Opener};

    use super::*;

    /// The real solver is never wrong, so no night would show that this refuses anything.
    #[test]
    fn setoffs_pass_only_if_none_is_too_large_and_every_firm_balances() {
        const CONFIRMED: [[i64; 2]; 2] = [[2, 1], [1, 2]];
        let one_slot_a_side = postcard::from_bytes(&[1; 4]).unwrap();
        let (layout, mut clear) = (Layout::new(vec![one_slot_a_side; 2], 1), Clear::new(1));
        let mut machine = Opener::new(&mut clear).unwrap();
        let span = layout.slots_on(Payable).inner().clone();
        let of_firms = |cents: [i64; 2]| Int::public(&span, 0..=3, |firm| cents[firm]);
        for case in 0..256 {
            let proposed = [[0, 2], [4, 6]].map(|shifts| shifts.map(|shift| case >> shift & 3));
            let confirmed = Sides(CONFIRMED.map(of_firms));
            let (is_invalid, sums) = inspect(&layout, confirmed, Sides(proposed.map(of_firms)));
            let (refused, total) = (machine.any(&is_invalid).unwrap(), machine.total(&sums).unwrap());
            let checked = Checked::new(of_firms(proposed[0]), &total, refused);

            let is_valid = proposed[0] == proposed[1] && proposed[0].iter().all(|&cents| cents <= 1);
            let kept = proposed[0].map(|cents| if is_valid { cents as u64 } else { 0 });
            let mut open = |value: &Int| machine.open_rows(&value.low_bits(8), Leak::Settled).unwrap();
            assert_eq!(open(&checked.setoffs), kept, "{proposed:?}");
            assert_eq!(open(&checked.total), [kept[0] + kept[1]]);
            assert_eq!(open(&Int::from(&checked.refused)), [u64::from(!is_valid)]);
        }
    }
}
