//! Each due bill is in one place: this file, a numbered earlier run, settled, or named as left out.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use gridlock_book::{Day, Side};
use gridlock_bookkeeping::{Import, OutsideBill, Purpose};
use gridlock_client::BillToPay;
use gridlock_client::rules::{Closed, Facts, Key, Row, Sheet, Way};
use gridlock_protocol::{RunId, day_of};
use serde_json::Value;

use super::debts::{left_by_the_files, setoffs};
use super::{Claim, Fault};
use crate::bills::name;
use crate::repeats;
use crate::session::Session;

const AS_A_WHOLE: &str = "not_in_the_book";

/// The bills that a request means, but for those that are settled or in an earlier run. Later files are no part of it.
#[derive(Default)]
pub struct Due {
    bills: Vec<BillToPay>,
    /// Those that take no part, as far as this folder knows them. If it may not, they are named as a whole.
    outside: Vec<BillToPay>,
    /// The codes of those that can be named only by their kind.
    codes: Vec<String>,
}

impl Due {
    /// With a proposal the ledger says what is due, and its transfers are checked.
    pub fn of(session: &Session, day: Option<Day>, files: Option<&Import>) -> Result<Self> {
        let Some(day) = day else { return Ok(files.map(Self::in_files).unwrap_or_default()) };
        let (sheet, facts) = (session.firm.sheet()?, session.firm.all_setoffs()?);
        Ok(Self::by(day, &sheet, &facts, &session.taken().outside))
    }

    fn in_files(import: &Import) -> Self {
        let bills = import.items.iter().map(|it| &it.invoice).filter(|it| it.side == Side::Payable);
        Self {
            bills: bills.map(|it| bill(&it.counterparty, &it.number)).collect(),
            codes: import.outside.iter().map(|it| it.code.clone()).collect(),
            outside: Vec::new(),
        }
    }

    /// A bill without a date is due. Only the folder that has sent the files has their `outside` bills.
    pub(super) fn by(day: Day, sheet: &Sheet, facts: &Facts, outside: &[OutsideBill]) -> Self {
        let date = |text: &str| text.parse().ok().map(day_of);
        let mut due = Self::default();
        for (key, row) in sheet.rows.iter().filter(|(key, _)| key.side == Side::Payable) {
            let Some(invoice) = &row.invoice else { continue };
            let due_on = row.pay_day.or(date(&invoice.due)).or(date(&invoice.issued));
            if due_on <= Some(day) && !is_dealt_with(key, row, facts) {
                due.bills.push(bill(&invoice.counterparty, &invoice.number));
            }
        }
        if sheet.outside_due.is_some_and(|first| first <= day) {
            let here =
                Vec::from_iter(outside.iter().filter(|it| it.due.as_deref().and_then(date) <= Some(day)));
            due.codes.extend(here.is_empty().then(|| AS_A_WHOLE.to_owned()));
            let here = here.into_iter().map(|it| bill(&it.counterparty, &it.number));
            due.outside
                .extend(here.filter(|it| sheet.rows.get(&it.key()).is_none_or(|row| row.invoice.is_none())));
        }
        due
    }
}

fn bill(counterparty: &str, number: &str) -> BillToPay {
    BillToPay { counterparty: counterparty.to_owned(), number: number.to_owned(), amount_cents: None }
}

/// Whether all of an e-invoice is paid or credited, or a numbered run or a figure from `pay` has all that is left. What a
/// list still has may be net of any of those, so a run that has left a rest covers nothing, and no evidence closes it.
fn is_dealt_with(key: &Key, row: &Row, facts: &Facts) -> bool {
    let sent = row.paid.and_then(|paid| match paid.way {
        Way::InRun(transfer) if transfer.rest_cents > transfer.credit_cents => Some(0),
        Way::InRun(transfer) => Some(transfer.cents + transfer.credit_cents),
        Way::ByHand | Way::Reserved => paid.figure.map(|it| it.cents),
    });
    let by_files = left_by_the_files(key, row, RunId(0), facts).unwrap_or(0);
    let left = setoffs(key, facts).last().map_or(by_files, |it| by_files.min(it.left_cents.into()));
    let is_listed = row.exported.is_some_and(|it| it.cents > 0);
    sent.is_some_and(|it| left <= it.into())
        || (!is_listed && matches!(row.closed, Some(Closed::Paid | Closed::Credited { is_whole: true })))
}

pub(super) fn check(claim: Claim, due: &Due) -> Result<(), Fault> {
    let key_of = |it: &Value| Some(bill(it["counterparty"].as_str()?, it["number"].as_str()?).key());
    let mut placed = HashSet::<_>::from_iter(claim.left_out.iter().filter_map(key_of));
    if let Some((twice, _)) = claim.paid().find(|(bill, _)| !placed.insert(bill.key())) {
        return Err(Fault::Twice(name(twice)));
    }
    let codes = HashSet::<_>::from_iter(claim.left_out.iter().filter_map(|it| it["code"].as_str()));
    let outside = due.outside.iter().filter(|_| !codes.contains(AS_A_WHOLE));
    if let Some(unnamed) =
        due.bills.iter().chain(claim.bills).chain(outside).find(|it| !placed.contains(&it.key()))
    {
        return Err(Fault::Unnamed(name(unnamed)));
    }
    if let Some(code) = due.codes.iter().find(|it| !codes.contains(it.as_str())) {
        return Err(Fault::Unnamed(format!("a bill that takes no part ({code})")));
    }
    let Some((proposal, others)) = claim.proposal else { return Ok(()) };
    // One line may hold many transfers.
    let mut lines = HashMap::<u64, usize>::new();
    claim
        .left_out
        .iter()
        .filter_map(|it| it["line"].as_u64())
        .for_each(|it| *lines.entry(it).or_default() += 1);
    for (place, transfer) in (1..).zip(&proposal.transfers) {
        let is_placed = match &transfer.purpose {
            Purpose::Bills(bills) => {
                bills.iter().all(|it| placed.contains(&bill(&it.counterparty, &it.number).key()))
            }
            _ if others.contains(&place) => true,
            _ => lines.get_mut(&(transfer.line as u64)).filter(|it| **it > 0).map(|it| *it -= 1).is_some(),
        };
        if !is_placed {
            return Err(Fault::Unnamed(repeats::name(transfer)));
        }
    }
    Ok(())
}
