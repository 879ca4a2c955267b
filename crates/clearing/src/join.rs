//! The records by which the join finds the invoices that both sides confirmed.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_book::{CONSENT_BIT, Day, LAST_DAY_BITS};
use gridlock_circuit::{Bits, Int};

use crate::Job;
use crate::books::Names;
use crate::slices::Slice;
use crate::sort_join::Records;

/// What a slot's options mean for this run.
pub struct Choices {
    /// Its last day has passed.
    pub has_dropped_out: Bits,
    pub consents: Bits,
}

impl Choices {
    /// From the columns of the slots' third words.
    pub fn new(job: &Job, word: &[Bits]) -> Self {
        let consents = word[CONSENT_BIT].clone();
        let last_day = Int::unsigned(&word[LAST_DAY_BITS]).moved(|bit| !bit);
        // As a vector and not a constant, so that the gates are the same on every day.
        let day = Int::public(consents.span(), 0..=Day::LAST.0.into(), |_| job.matching.day.0.into());
        Self { has_dropped_out: last_day.is_below(&day), consents }
    }
}

/// One record for each slot of a slice. A payable and a receivable match if they name the same debtor,
/// creditor, reference and amount. The receivable tells the payable its `account`.
pub fn records(
    job: &Job,
    slice: &Slice,
    position: Int,
    names: Names,
    choices: Choices,
    outstanding: &Int,
    account: &Int,
) -> Records {
    let Slice { layout, books, .. } = slice;
    let Names { counterparty, reference, spoiler, .. } = names;
    // The owner and the side come from the servers, not the firm.
    let tags = Int::public(layout.slots.outer(), 0..=u64::MAX.into(), |side| {
        job.firms[books[side / 2]].tag.0 as i64
    });
    let owner = layout.slots.spread(&tags).bits().to_vec();
    let is_receivable = Bits::marking(&layout.on_side[Receivable]);
    let firm = |if_receivable: &[Bits], if_payable: &[Bits]| -> Vec<Bits> {
        if_receivable.iter().zip(if_payable).map(|(yes, no)| is_receivable.choose(yes, no)).collect()
    };
    let payables = |table: &[Bits]| Int::unsigned(table).compress(&layout.on_side[Payable]);
    let self_billed = !Bits::differ(payables(&owner).bits(), payables(&counterparty).bits());
    // Only one side can have each of these marks, so a slot with one has the key of no other.
    let marks = vec![
        self_billed.expand(&layout.on_side[Payable]),
        choices.has_dropped_out.compress(&layout.on_side[Payable]).expand(&layout.on_side[Payable]),
        choices.has_dropped_out.compress(&layout.on_side[Receivable]).expand(&layout.on_side[Receivable]),
    ];
    Records {
        group: Vec::new(),
        position,
        key: [reference, firm(&counterparty, &owner), firm(&owner, &counterparty), spoiler, marks].concat(),
        terms: outstanding.bits().to_vec(),
        consent: job.matching.gives_reasons.then_some(choices.consents),
        payload: account.expand(&layout.on_side[Receivable]).bits().to_vec(),
        party: is_receivable,
    }
}
