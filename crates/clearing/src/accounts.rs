//! From invoices to accounts and back.
//!
//! All that one firm owes another is cleared as one sum, so the solver works on accounts, of which
//! there are far fewer. Where one account ends and the next begins is secret.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Bits, Compaction, Int};

use crate::join::Link;
use crate::layout::{Layout, Sides};
use crate::meeting::Twins;

/// Each slot's account, numbered through all books on its side.
pub fn numbers(layout: &Layout, ends_account: &Bits) -> Int {
    let (mut counts, mut firsts) = (Sides([0; 2]), Vec::new());
    for (shape, side) in layout.sides() {
        firsts.push(counts[side]);
        counts[side] += shape.accounts_on(side) as i64;
    }
    let range = 0..=i128::from(counts[Payable].max(counts[Receivable]) - 1);
    let first = Int::public(layout.slots.outer(), range.clone(), |side| firsts[side]);
    layout.slots.prefix_sums(&first, &Int::from(ends_account)).0.within(range)
}

/// Each account's confirmed sum, and its link to the counterparty's account.
pub fn merge(
    layout: &Layout,
    ends_account: &Bits,
    confirmed: &Int,
    twins: &Twins,
) -> (Sides<Int>, Sides<Link>) {
    let (slots, compaction) = (&layout.slots, Compaction::new(&layout.slots, ends_account));
    let zero = Int::constant(slots.outer(), 0);
    let (before, sums) = slots.prefix_sums(&zero, confirmed);
    let running = compaction.gather(&(before + confirmed).within(sums.range()));

    // The latest word on the account: a confirmed slot's link, or no link at the account's start.
    let speaks = &twins.found | slots.shift(1).later(ends_account);
    let word =
        Int::unsigned(&[std::slice::from_ref(&twins.found), &twins.payload].concat()).when(&twins.found);
    let word = Int::unsigned(&[&[speaks], word.bits()].concat());
    let latest = |earlier: &Int, later: &Int| Int::choose(&later.bit(0), later, earlier);
    let links = compaction.gather(&(&latest(&slots.scan(&zero, &word, latest), &word) >> 1));

    let fronts = Sides::from_fn(|side| layout.fronts(side));
    let links = Sides::from_fn(|side| {
        let link = links.compress(&fronts[side]);
        Link { found: link.bit(0), mate: &link >> 1 }
    });
    let capacity = Sides::from_fn(|side| {
        let (running, previous) = (running.compress(&fronts[side]), layout.accounts(side).shift(1));
        (&running - running.moved(|bit| previous.later(bit))).within(running.range()).when(&links[side].found)
    });
    (capacity, links)
}

/// Spreads each account's flow over its confirmed invoices, in the order of their references. Both
/// firms list the same invoices in the same order, so both arrive at the same setoffs.
pub fn distribute(
    layout: &Layout,
    ends_account: &Bits,
    confirmed: &Int,
    capacity: &Sides<Int>,
    flow: &Sides<Int>,
) -> Int {
    // A slot is set off as far as the running sum of its side stays below its account's waterline.
    let changes = Sides::from_fn(|side: Side| {
        let accounts = layout.accounts(side);
        let (before, sums) = accounts.prefix_sums(&Int::constant(accounts.outer(), 0), &capacity[side]);
        let waterline = (before + &flow[side]).within(sums.range()).when(&flow[side].is_nonzero());
        let (next, fronts) = (accounts.shift(1), layout.fronts(side));
        waterline.merge(&waterline.moved(|bit| next.earlier(bit))).expand(&fronts)
    });
    // Each account's last slot gets the XOR of its waterline and the next. So the XOR of all from a
    // slot onward is that slot's waterline, and the XOR of all before it differs by that of all.
    let slots = &layout.slots;
    let changes = Compaction::new(slots, ends_account).scatter(&changes[Payable].merge(&changes[Receivable]));
    let waterline = slots.scan(&slots.xor(&changes), &changes, Int::merge);

    let before = slots.prefix_sums(&Int::constant(slots.outer(), 0), confirmed).0;
    (waterline - before).positive_part().min(confirmed)
}
