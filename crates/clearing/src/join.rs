//! The records by which the join finds the invoices that both sides confirmed.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Bits, Int};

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
