//! Lowers the amounts of a proposal in place, so whatever else a bank needs stays as the ledger wrote it.

use std::fmt::Display;
use std::ops::Range;

use roxmltree::Node;

use super::pain::{self, AMOUNTS, Pain, Transaction};
use super::proposal::{Proposal, ProposedBill, Purpose, Transfer};
use crate::xml::{self, select};
use crate::{Money, Problem};

impl Proposal {
    /// The proposal with so much on each bill, and without the transfers that are unclear or come to nothing. It also
    /// gives each transfer's new amount. There is no file if none is left.
    pub fn rewrite(
        &self,
        to_pay: impl Fn(&ProposedBill) -> u64,
    ) -> Result<(Option<String>, Vec<u64>), Problem> {
        let document = xml::parse(&self.xml).map_err(|it| it.1)?;
        let pain = Pain::of(&document).map_err(|it| it.1)?;
        let mut edits = Edits::default();
        let mut transfers = self.transfers.iter();
        let mut amounts = Vec::new();
        for (payment, read) in &pain.payments {
            let first = amounts.len();
            amounts.extend(read.iter().zip(&mut transfers).map(|(read, it)| edits.lower(read, it, &to_pay)));
            edits.count(*payment, &amounts[first..]);
        }
        pain.header.into_iter().for_each(|header| edits.count(header, &amounts));
        let file = amounts.iter().any(|&it| it > 0).then(|| edits.apply(&self.xml));
        file.as_deref().map(pain::check).transpose().map_err(|it| it.1)?;
        Ok((file, amounts))
    }
}

/// Stretches of a text, each with what takes its place. One that lies within another is void.
#[derive(Default)]
struct Edits(Vec<(Range<usize>, String)>);

impl Edits {
    fn remove(&mut self, element: Node) {
        let space = element
            .prev_sibling()
            .filter(|it| it.text().is_some_and(|text| it.is_text() && text.trim().is_empty()));
        self.0.push((space.unwrap_or(element).range().start..element.range().end, String::new()));
    }

    fn replace(&mut self, element: Node, value: impl Display) {
        let contents = element.first_child().zip(element.last_child());
        self.0.extend(
            contents.map(|(first, last)| (first.range().start..last.range().end, format!("{value:#}"))),
        );
    }

    fn set(&mut self, parent: Node, path: &str, value: impl Display) {
        select(parent, path).into_iter().for_each(|element| self.replace(element, &value));
    }

    /// Gives its new amount. Setoffs come off its sum, whichever bills its credits were meant for.
    fn lower(
        &mut self,
        read: &Transaction,
        transfer: &Transfer,
        to_pay: impl Fn(&ProposedBill) -> u64,
    ) -> u64 {
        let mut cents = transfer.cents;
        match &transfer.purpose {
            Purpose::Other => {}
            Purpose::Repeated | Purpose::Unclear | Purpose::UnknownPayee => cents = 0,
            Purpose::Bills(bills) => {
                for (bill, left) in
                    bills.iter().map(|it| (it, to_pay(it))).filter(|(it, left)| *left < it.cents)
                {
                    cents = cents.saturating_sub(bill.cents - left);
                    match bill.remittance.map(|place| &read.remittances[place]) {
                        Some(own) if left == 0 => self.remove(own.node),
                        Some(own) => {
                            own.share().into_iter().for_each(|it| self.replace(it.0, Money::cents(left)))
                        }
                        None => {}
                    }
                }
            }
        }
        if cents == 0 {
            self.remove(read.node);
        } else if cents < transfer.cents {
            AMOUNTS.iter().for_each(|path| self.set(read.node, path, Money::cents(cents)));
        }
        cents
    }

    /// For the header or for one payment, with the new amounts of all that it counts.
    fn count(&mut self, node: Node, amounts: &[u64]) {
        match amounts.iter().filter(|&&it| it > 0).count() {
            0 => self.remove(node),
            count => self.set(node, "NbOfTxs", count),
        }
        self.set(node, "CtrlSum", Money::total(amounts.iter().copied().map(u128::from).sum()));
    }

    /// The result is in UTF-8, whatever the original was in.
    fn apply(mut self, xml: &str) -> String {
        self.0.sort_by_key(|(range, _)| (range.start, usize::MAX - range.end));
        let mut done = if xml.starts_with("<?xml ") { xml.find("?>").map_or(0, |it| it + 2) } else { 0 };
        let mut edited = String::from("<?xml version=\"1.0\" encoding=\"UTF-8\"?>");
        for (range, new) in self.0 {
            if range.start >= done {
                edited.extend([&xml[done..range.start], &new]);
                done = range.end;
            }
        }
        edited + &xml[done..]
    }
}
