//! The final check, and the bytes of the statements and of the audit.

use gridlock_book::AMOUNT_BITS;
use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span};
use gridlock_graph::Sides;

use crate::layout::Layout;

/// Setoffs that are valid. Only [`check`] makes these, and only these go into statements.
pub struct Checked {
    setoffs: Sides<Int>,
    /// Scalars: their sum, and whether they are zeros in place of what was proposed.
    total: Int,
    refused: Bits,
}

impl Checked {
    pub fn total(&self) -> &Int {
        &self.total
    }

    pub fn refused(&self) -> &Bits {
        &self.refused
    }
}

/// This trusts nothing that the solver did. Unless every setoff is within its confirmed amount and
/// every firm balances, at full width, all setoffs are zero. So they are if the scalar `copies_differ` is set.
pub fn check(
    machine: &mut Machine,
    layout: &Layout,
    confirmed: Sides<Int>,
    setoffs: Sides<Int>,
    copies_differ: Bits,
) -> Result<Checked, Abort> {
    let slots = Sides::from_fn(|side| layout.slots_on(side));
    let sums = Sides::from_fn(|side| slots[side].sum(&setoffs[side]));
    let exceeds = |side| slots[side].any(&confirmed[side].is_below(&setoffs[side]));
    let unbalanced = (&sums[Payable] - &sums[Receivable]).is_nonzero();
    let refused = machine.any(&(unbalanced | exceeds(Payable) | exceeds(Receivable)))? | copies_differ;
    Ok(Checked {
        setoffs: Sides::from_fn(|side| setoffs[side].when(&!refused.fill(setoffs[side].span()))),
        total: machine.total(&sums[Payable])?.when(&!&refused),
        refused,
    })
}

/// The bits of a [`gridlock_book::Told`]. Both are clear unless the other firm has consented.
pub fn told(is_told: &Bits, is_confirmed: &Bits) -> [Bits; 2] {
    let matched = is_told & is_confirmed;
    [matched.clone(), is_told ^ matched]
}

/// Every firm's statement, end to end.
pub fn statements(
    machine: &mut Machine,
    layout: &Layout,
    outstanding: &Int,
    told: &[Bits; 2],
    checked: Checked,
) -> Result<Rows, Abort> {
    let setoffs = Sides::from_fn(|side| checked.setoffs[side].expand(&layout.on_side[side]));
    let setoffs = setoffs[Payable].xor(&setoffs[Receivable]);
    let first_word = Int::unsigned(&[&outstanding.low_bits(AMOUNT_BITS)[..], told].concat());
    machine.pack(&[first_word.low_bits(64), setoffs.low_bits(64)].concat())
}

/// The bytes of an [`crate::Audit`], from scalars.
pub fn audit(
    machine: &mut Machine,
    checked: &Checked,
    upper_bound: &Int,
    fell_back: Bits,
) -> Result<Rows, Abort> {
    let fell_back = fell_back | &checked.refused;
    let row =
        [checked.total.low_bits(128), upper_bound.low_bits(128), Int::from(&fell_back).low_bits(64)].concat();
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
            let (setoffs, copies_differ) = (proposed.map(of_firms), Bits::constant(&Span::scalar(1), false));
            let checked = check(&mut machine, &layout, confirmed, Sides(setoffs), copies_differ).unwrap();

            let is_valid = proposed[0] == proposed[1] && proposed[0].iter().all(|&cents| cents <= 1);
            let kept = proposed[0].map(|cents| if is_valid { cents as u64 } else { 0 });
            let mut open = |value: &Int| machine.open_rows(&value.low_bits(8), Leak::Settled).unwrap();
            assert_eq!(checked.setoffs.0.each_ref().map(&mut open), [kept; 2], "{proposed:?}");
            assert_eq!(open(&checked.total), [kept[0] + kept[1]]);
            assert_eq!(open(&Int::from(&checked.refused)), [u64::from(!is_valid)]);
        }
    }
}
