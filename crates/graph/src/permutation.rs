//! Completes a secret partial matching to a permutation.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Leak, Opener, Span};

use crate::Sides;

/// For each place on the payable side, a place on the receivable side. Where it is linked, that is what
/// `links` says. Both sides are padded to one length, and the places without a link are paired off in order.
///
/// What this opens is independent of its arguments. The result is a permutation if the links match the
/// linked places of the two sides one to one.
pub fn complete_permutation(opener: &mut Opener, is_linked: &Sides<Bits>, links: &Int) -> Result<Int, Abort> {
    let span = permutation_span(opener.lanes(), Sides::from_fn(|side| is_linked[side].span()));
    let places = Int::positions(&span);
    let links = Int::unsigned(&opener.regroup(links.bits(), 0, &span)?).assume_range(places.range());
    let mut padded = |side| opener.regroup(std::slice::from_ref(&is_linked[side]), 0, &span);
    let is_linked: Sides<Bits> = Sides([padded(Payable)?.remove(0), padded(Receivable)?.remove(0)]);

    let ranks = [lonely_first(opener, &is_linked[Payable])?, lonely_first(opener, &is_linked[Receivable])?];
    opener.evaluate(&[ranks[0].bits(), ranks[1].bits()].concat())?;
    let by_rank = opener.scatter(places.bits(), &ranks[1], &span, Leak::ShuffledPermutation)?;
    let to_ranks = opener.route(&ranks[0], &span, Leak::ShuffledPermutation)?;
    let stand_in = opener.send(&to_ranks.inverse(&span), &places.with_bits(&by_rank))?;
    opener.forget(to_ranks)?;
    Ok(Int::choose(&is_linked[Payable], &links, &stand_in))
}

/// Long enough for either side.
pub fn permutation_span(lanes: usize, sides: Sides<&Span>) -> Span {
    Span::even(lanes, sides[Payable].len().max(sides[Receivable].len()))
}

/// Ranks all places: those without a link from the front, and the others from the back.
fn lonely_first(opener: &mut Opener, is_linked: &Bits) -> Result<Int, Abort> {
    let (span, places) = (is_linked.span(), Int::positions(is_linked.span()));
    let lonely_before = opener.prefix_sums(&Int::from(&!is_linked))?;
    let last = span.len() - 1;
    let from_the_back = Int::public(span, places.range(), |i| (last - i) as i64);
    // For a linked place, this is the last less the number of linked places before it.
    Ok((lonely_before + from_the_back.when(is_linked)).assume_range(places.range()))
}
