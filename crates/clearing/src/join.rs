//! Which invoices both sides confirmed, and the secret permutation between their two slots.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Span};

use crate::books::Slots;
use crate::layout::{Layout, Sides};
use crate::meeting::{Records, Twins};

/// One record for each slot. A payable and a receivable are twins if they name the same debtor,
/// creditor, reference and amount, and no other slot names that debtor, creditor and reference.
pub fn records(layout: &Layout, slots: Slots, open: &Int) -> Records {
    let Slots { owner, is_receivable, counterparty, reference, .. } = slots;
    let firm = |if_receivable: &[Bits], if_payable: &[Bits]| -> Vec<Bits> {
        if_receivable.iter().zip(if_payable).map(|(yes, no)| is_receivable.choose(yes, no)).collect()
    };
    // Only the payable of a self-billed invoice gets this mark, so its two slots never agree.
    let payables =
        |table: &[Bits]| table.iter().map(|bit| bit.compress(&layout.on_side[Payable])).collect::<Vec<_>>();
    let self_billed =
        (!Bits::differ(&payables(&owner), &payables(&counterparty))).expand(&layout.on_side[Payable]);

    let [payable, receivable] =
        layout.on_side.0.each_ref().map(|side| Int::positions(side.chosen()).expand(side));
    Records {
        key: [reference, firm(&counterparty, &owner), firm(&owner, &counterparty)].concat(),
        terms: [open.bits(), &[self_billed]].concat(),
        payload: payable.merge(&receivable).bits().to_vec(),
        party: is_receivable,
    }
}

/// For each slot of each side, its mate's place on the other side.
///
/// Both sides are padded to one length, and the slots without a twin are paired off in order, so
/// that the result is a permutation whatever the books hold.
pub fn mates(machine: &mut Machine, layout: &Layout, twins: &Twins) -> Result<Sides<Int>, Abort> {
    let span = mate_span(machine.lanes(), Sides::from_fn(|side| layout.on_side[side].chosen()));
    let places = Int::positions(&span);
    let mut padded = |bits: &[Bits], side| {
        machine.regroup(
            &bits.iter().map(|bit| bit.compress(&layout.on_side[side])).collect::<Vec<_>>(),
            0,
            &span,
        )
    };
    let twin = places.with_bits(&padded(&twins.payload, Payable)?);
    let found = std::slice::from_ref(&twins.found);
    let found = Sides([padded(found, Payable)?.remove(0), padded(found, Receivable)?.remove(0)]);

    let payables = lonely_first(machine, &found[Payable])?;
    let receivables = lonely_first(machine, &found[Receivable])?;
    let stand_in = places.with_bits(&machine.scatter(receivables.bits(), &payables, &span)?);
    let forth = Int::choose(&found[Payable], &twin, &stand_in);
    let back = places.with_bits(&machine.scatter(places.bits(), &forth, &span)?);
    Ok(Sides([forth, back]))
}

/// Long enough for either side.
pub fn mate_span(lanes: usize, sides: Sides<&Span>) -> Span {
    Span::even(lanes, sides[Payable].len().max(sides[Receivable].len()))
}

/// Lists all places: those without a twin from the front, and the others from the back.
fn lonely_first(machine: &mut Machine, found: &Bits) -> Result<Int, Abort> {
    let (span, places) = (found.span(), Int::positions(found.span()));
    let lonely_before = machine.prefix_sums(&Int::from(&!found))?;
    let last = span.len() - 1;
    let from_the_back = Int::public(span, places.range(), |i| (last - i) as i64);
    let rank = (lonely_before + from_the_back.when(found)).within(places.range());
    Ok(places.with_bits(&machine.scatter(places.bits(), &rank, span)?))
}
