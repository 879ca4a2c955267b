//! A proposal's transfers that pay no bill of the book, and the firm's word on those that may have been paid already.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use gridlock_bookkeeping::{Money, Proposal, Purpose, Transfer, one_line};
use gridlock_client::rules::{Likeness, OtherTransfer, Repeat};
use gridlock_protocol::date_of;
use serde_json::{Value, json};

use crate::failure::Failure;
use crate::report::count;

/// So many are named in a message. Its report has all.
const MOST_NAMED: usize = 20;

/// `again` names those that are meant again: `all`, `none`, or their places, parted by commas.
pub fn other_transfers(proposal: &Proposal, again: Option<&str>) -> Result<Vec<OtherTransfer>> {
    let listed = again.filter(|it| !["all", "none"].contains(it));
    let places = listed.into_iter().flat_map(|it| it.split(',')).map(|it| it.trim().parse::<usize>().ok());
    let is_a_transfer = |place: &usize| (1..=proposal.transfers.len()).contains(place);
    let Some(places) = places.map(|it| it.filter(is_a_transfer)).collect::<Option<BTreeSet<_>>>() else {
        let message =
            "nothing was taken out: --again takes `all`, `none`, or the numbers of transfers, such as 2,5";
        bail!(Failure::new("usage", message));
    };
    let other = |(place, it): (usize, &Transfer)| OtherTransfer {
        place,
        likeness: Likeness::new(&it.payee_keys, it.cents, &it.text, &it.numbers),
        names_a_bill: it.names_a_bill,
        is_meant_again: again == Some("all") || places.contains(&place),
    };
    Ok((1..).zip(&proposal.transfers).filter(|it| it.1.purpose == Purpose::Other).map(other).collect())
}

/// Fails if any of these may be a repeat. Leaving it out unasked would leave wages unpaid.
pub fn ask(proposal: &Proposal, others: &[OtherTransfer], repeats: Vec<Option<Repeat>>) -> Result<()> {
    let describe = |(other, repeat): (&OtherTransfer, Option<Repeat>)| {
        let why = match repeat? {
            Repeat::Like(day) => format!("is like one in a payment run of {}", date_of(day)),
            Repeat::NamesABill => "names a bill in your book, which would stay on offer".to_owned(),
            Repeat::Unknown(day) => {
                format!("may be in a payment run up to {}, which your book does not have whole", date_of(day))
            }
        };
        let transfer = &proposal.transfers[other.place - 1];
        let message = format!("Number {}, {}, {why}.", other.place, name(transfer));
        Some(
            json!({"number": other.place, "payee": transfer.payee, "cents": transfer.cents, "message": message}),
        )
    };
    let asked = Vec::from_iter(others.iter().zip(repeats).filter_map(describe));
    if asked.is_empty() {
        return Ok(());
    }
    let named = Vec::from_iter(asked.iter().take(MOST_NAMED).filter_map(|it| it["message"].as_str()));
    let message = format!(
        "nothing was taken out, so pay nothing: {} may pay a debt twice. {} Say which are to be paid all the \
         same: `--again none`, `--again all`, or their numbers, as in `--again {}`",
        count(asked.len(), "transfer"),
        named.join(" "),
        asked[0]["number"]
    );
    bail!(Failure::new("repeated_transfer", message).with_report(json!({"repeated_transfers": asked})))
}

/// Leaves out the other transfers that are not at these places, and says so of each.
pub fn keep_only(proposal: &mut Proposal, places: &BTreeSet<usize>) -> Vec<Value> {
    let mut left_out = Vec::new();
    for (place, transfer) in (1..).zip(&mut proposal.transfers) {
        if transfer.purpose == Purpose::Other && !places.contains(&place) {
            transfer.purpose = Purpose::Repeated;
            let message = format!("Left out: {}, since it may pay a debt twice.", name(transfer));
            left_out.push(json!({"line": transfer.line, "code": "repeated_transfer", "message": message}));
        }
    }
    left_out
}

pub fn name(transfer: &Transfer) -> String {
    let (amount, payee) = (Money::cents(transfer.cents), one_line(&transfer.payee));
    format!("the transfer of {amount} to {payee} in line {}", transfer.line)
}
