//! Which invoices both sides confirmed, and the secret permutation between the firms' accounts.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Leak, Opener, Span};
use gridlock_graph::Sides;

use crate::Job;
use crate::books::Names;
use crate::layout::Layout;
use crate::sort_join::Records;

/// One record for each slot. A payable and a receivable match if they name the same debtor,
/// creditor, reference and amount. The receivable tells the payable its `account`.
pub fn records(job: &Job, layout: &Layout, names: Names, outstanding: &Int, account: &Int) -> Records {
    let Names { counterparty, reference, spoiler, .. } = names;
    // The owner and the side come from the servers, not the firm.
    let tags =
        Int::public(layout.slots.outer(), 0..=u64::MAX.into(), |side| job.firms[side / 2].tag.0 as i64);
    let owner = layout.slots.spread(&tags).bits().to_vec();
    let is_receivable = Bits::marking(&layout.on_side[Receivable]);
    let firm = |if_receivable: &[Bits], if_payable: &[Bits]| -> Vec<Bits> {
        if_receivable.iter().zip(if_payable).map(|(yes, no)| is_receivable.choose(yes, no)).collect()
    };
    // Only the payable of a self-billed invoice gets this mark, so its two slots never agree.
    let payables = |table: &[Bits]| Int::unsigned(table).compress(&layout.on_side[Payable]);
    let self_billed = !Bits::differ(payables(&owner).bits(), payables(&counterparty).bits());
    Records {
        group: Vec::new(),
        key: [reference, firm(&counterparty, &owner), firm(&owner, &counterparty), spoiler].concat(),
        terms: [outstanding.bits(), &[self_billed.expand(&layout.on_side[Payable])]].concat(),
        payload: account.expand(&layout.on_side[Receivable]).bits().to_vec(),
        party: is_receivable,
    }
}

/// For each payable account, its reverse arc's place among the receivable ones. Where it is linked, that is
/// what `links` says.
///
/// Both sides are padded to one length, and the accounts without a link are paired off in order, so
/// that the result is a permutation whatever the books hold.
pub fn reverse_arcs(opener: &mut Opener, is_linked: &Sides<Bits>, links: &Int) -> Result<Int, Abort> {
    let span = reverse_arc_span(opener.lanes(), Sides::from_fn(|side| is_linked[side].span()));
    let places = Int::positions(&span);
    let links = Int::unsigned(&opener.regroup(links.bits(), 0, &span)?).assume_range(places.range());
    let mut padded = |side| opener.regroup(std::slice::from_ref(&is_linked[side]), 0, &span);
    let is_linked: Sides<Bits> = Sides([padded(Payable)?.remove(0), padded(Receivable)?.remove(0)]);

    let payables = lonely_first(opener, &is_linked[Payable])?;
    let receivables = lonely_first(opener, &is_linked[Receivable])?;
    let stand_in =
        places.with_bits(&opener.scatter(receivables.bits(), &payables, &span, Leak::ShuffledPermutation)?);
    Ok(Int::choose(&is_linked[Payable], &links, &stand_in))
}

/// Long enough for either side.
pub fn reverse_arc_span(lanes: usize, sides: Sides<&Span>) -> Span {
    Span::even(lanes, sides[Payable].len().max(sides[Receivable].len()))
}

/// Lists all places: those without a link from the front, and the others from the back.
fn lonely_first(opener: &mut Opener, is_linked: &Bits) -> Result<Int, Abort> {
    let (span, places) = (is_linked.span(), Int::positions(is_linked.span()));
    let lonely_before = opener.prefix_sums(&Int::from(&!is_linked))?;
    let last = span.len() - 1;
    let from_the_back = Int::public(span, places.range(), |i| (last - i) as i64);
    // For a linked place, this is the last less the number of linked places before it.
    let rank = (lonely_before + from_the_back.when(is_linked)).assume_range(places.range());
    Ok(places.with_bits(&opener.scatter(places.bits(), &rank, span, Leak::ShuffledPermutation)?))
}
