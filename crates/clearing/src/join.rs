//! Which invoices both sides confirmed, and the secret permutation between the firms' accounts.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Span};

use crate::books::Names;
use crate::layout::{Layout, Sides};
use crate::meeting::Records;

/// One record for each slot. A payable and a receivable are twins if they name the same debtor,
/// creditor, reference and amount. Each tells the other its account's number.
pub fn records(layout: &Layout, names: Names, open: &Int, account: &Int) -> Records {
    let Names { owner, is_receivable, counterparty, reference, spoiler, .. } = names;
    let firm = |if_receivable: &[Bits], if_payable: &[Bits]| -> Vec<Bits> {
        if_receivable.iter().zip(if_payable).map(|(yes, no)| is_receivable.choose(yes, no)).collect()
    };
    // Only the payable of a self-billed invoice gets this mark, so its two slots never agree.
    let payables = |table: &[Bits]| Int::unsigned(table).compress(&layout.on_side[Payable]);
    let self_billed = !Bits::differ(payables(&owner).bits(), payables(&counterparty).bits());
    Records {
        key: [reference, firm(&counterparty, &owner), firm(&owner, &counterparty), spoiler].concat(),
        terms: [open.bits(), &[self_billed.expand(&layout.on_side[Payable])]].concat(),
        payload: account.bits().to_vec(),
        party: is_receivable,
    }
}

/// An account, as far as its invoices have shown.
pub struct Link {
    /// Whether any of them is confirmed.
    pub found: Bits,
    /// If so, the number of the counterparty's account.
    pub mate: Int,
}

/// For each account of each side, its mate's place on the other side.
///
/// Both sides are padded to one length, and the accounts without a link are paired off in order, so
/// that the result is a permutation whatever the books hold.
pub fn mates(machine: &mut Machine, links: &Sides<Link>) -> Result<Sides<Int>, Abort> {
    let span = mate_span(machine.lanes(), Sides::from_fn(|side| links[side].found.span()));
    let places = Int::positions(&span);
    let twin = places.with_bits(&machine.regroup(links[Payable].mate.bits(), 0, &span)?);
    let mut padded = |side| machine.regroup(std::slice::from_ref(&links[side].found), 0, &span);
    let found: Sides<Bits> = Sides([padded(Payable)?.remove(0), padded(Receivable)?.remove(0)]);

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
