//! Which of the rows that are no debts lower their account. In doubt one does, which can only lower what is offered.

use std::collections::{HashMap, HashSet};

use gridlock_book::{Side, normalise_number};

use super::headers::{TYPES, is_of_another_matter, is_of_how_to_pay};
use super::marks::names_a_credit;
use super::{Entry, Row, Table};
use crate::credits::is_credit;
use crate::meaning::{Meaning, says_ended};
use crate::money::denotes;
use crate::record::{Kind, Parties, Record};
use crate::settings::key;
use crate::words::WordList;
use crate::{Field, Problem, Question};

/// Parts of the types of documents that are not booked.
static UNBOOKED: WordList = WordList::new(
    "QUOT ESTIMATE ORDER DRAFT PROFORMA DELIVERY REMINDER ANGEBOT AUFTRAG BESTELLUNG ENTWURF LIEFERSCHEIN MAHNUNG DEVIS \
     COMMANDE BROUILLON PRESUPUESTO PEDIDO PREVENTIVO OFFERT",
);
static VOID: WordList = WordList::new(
    "DRAFT REFUNDED REJECTED VOID DELETED CANCEL REVERSED ENTWURF STORNIERT BROUILLON ANNUL ANULAD",
);
/// Further statuses of a bill that is being paid, is settled or is held. One that is missing can only cost setoffs.
static OF_BILLS: WordList = WordList::new(
    "INPAYMENT INZAHLUNG ENPAIEMENT SCHEDULED ROZLICZONO ROZLICZONA ROZLICZONY SUORITETTU DISPUTED INDISPUTE ONHOLD \
     BLOCKED GESPERRT STRITTIG LITIGE ENLITIGE",
);
/// An account's two sides.
pub(super) const SIDES: [[&str; 2]; 12] = [
    ["DEBIT", "CREDIT"],
    ["SOLL", "HABEN"],
    ["DEBE", "HABER"],
    ["DARE", "AVERE"],
    ["DEBET", "KREDIT"],
    ["DEBET", "CREDIT"],
    ["DR", "CR"],
    ["WN", "MA"],
    ["D", "C"],
    ["S", "H"],
    ["D", "H"],
    ["D", "K"],
];

impl Table<'_> {
    /// If the amount's column is one side of an account: that of the other. Where the headers do not tell, it is one that
    /// has an amount just where the first has none, and only under the numbers of invoices.
    pub(super) fn find_other_side(&self) -> Option<usize> {
        let amount = self.layout.columns[&Field::Amount];
        let has_one = |row: &Row, at| self.cents_in(row, at).is_some_and(|it| it > 0);
        let (invoices, others): (Vec<_>, Vec<_>) = self.entries().partition(|row| has_one(row, amount));
        others.first()?;
        let own = key(&self.header.cells[amount]);
        let is_named = |&at: &usize| {
            let other = key(&self.header.cells[at]);
            own != other
                && SIDES.iter().any(|[a, b]| own.replace(a, b) == other || own.replace(b, a) == other)
        };
        let name =
            |row| [Field::Name, Field::Counterparty, Field::Number].map(|it| self.layout.cell(row, it));
        let names = HashSet::<_>::from_iter(invoices.iter().map(|row| name(row)));
        let mirrors = |&at: &usize| {
            others.iter().any(|row| has_one(row, at) && names.contains(&name(row)))
                && invoices.iter().all(|row| !has_one(row, at))
        };
        self.unread_columns()
            .find(is_named)
            .or_else(|| self.unread_columns().find(mirrors).filter(|_| !self.is_amount_net))
    }

    /// What a row has only in that column.
    pub(super) fn on_other_side(&self, row: &Row) -> Option<i64> {
        let cents = self.amount_in(row, self.other_side?).ok()?.cents;
        let is_alone = self.cents_in(row, self.layout.columns[&Field::Amount]) == Some(0)
            || self.layout.cell(row, Field::Amount).is_empty();
        (cents != 0 && is_alone).then_some(cents)
    }

    /// Makes credits of just those rows of a side that lower their account. Those that are marked as settled do
    /// not if they come to just the bills with the same mark. Debts are positive by now.
    pub(super) fn read_credits(&self, side: Side, were_negative: bool, entries: &mut [Entry]) {
        let account = |record: &Record| match &record.parties {
            Parties::Ledger { side: own, other } if *own == side => {
                Some([&other.id, &other.name].map(|it| key(it)))
            }
            _ => None,
        };
        let has_signs = entries.iter().any(|it| it.record.amount_cents < 0) || were_negative;
        let mut settled = HashMap::<_, i64>::new();
        let (mut marked, mut open) = (Vec::new(), HashSet::new());
        for Entry { at, record, .. } in entries {
            let is_opposite = record.amount_cents < 0;
            if matches!(record.parties, Parties::Ledger { side: own, .. } if own == side) {
                record.is_guessed = !self.is_plain(*at, record, side, has_signs);
            }
            let lowers = match &record.kind {
                Kind::Excluded(Problem::NotAnInvoice(kind)) => {
                    is_opposite || is_credit(record) || (!were_negative && self.may_be_a_credit(*at, kind))
                }
                Kind::Excluded(Problem::NotApproved { .. }) => is_opposite,
                _ if is_credit(record) => true,
                _ => {
                    open.insert(normalise_number(&record.number));
                    continue;
                }
            };
            let Some(account) = account(record) else { continue };
            match (lowers, self.ending(*at, side)) {
                (true, None) if !is_credit(record) => record.amount_cents = -record.amount_cents.abs(),
                (true, Some(mark)) => {
                    let sum = settled.entry((account.clone(), mark.clone())).or_default();
                    *sum = sum.saturating_sub(record.amount_cents.abs());
                    marked.push((record, (account, mark)));
                }
                (false, Some(mark)) => {
                    let sum = settled.entry((account.clone(), mark.clone())).or_default();
                    *sum = sum.saturating_add(record.amount_cents.abs());
                    let is_by_status = matches!(record.kind, Kind::Excluded(Problem::NotApproved { .. }));
                    if is_by_status && !were_negative && self.may_be_a_credit_by_status(*at, side) {
                        marked.push((record, (account, mark)));
                    }
                }
                (_, None) => {}
            }
        }
        for (record, key) in marked {
            let status = key.1.clone();
            // Under an open bill's number it takes that out, whatever its mark.
            let is_on_a_bill = open.contains(&normalise_number(&record.number));
            if !is_on_a_bill && (settled[&key] == 0 || VOID.is_in(&status)) {
                record.kind = Kind::Excluded(Problem::NotApproved { number: record.number.clone(), status });
            } else {
                record.amount_cents = -record.amount_cents.abs();
                if !is_credit(record) {
                    record.kind = Kind::Credit;
                }
            }
        }
    }

    /// Whether its sign alone says what it does to its account, or else its type or its column.
    fn is_plain(&self, at: usize, record: &Record, side: Side, has_signs: bool) -> bool {
        let row = &self.body[at];
        let is_open = || {
            let [header, status] = [self.header, row].map(|it| self.layout.cell(it, Field::Status));
            let meaning =
                self.answers.meaning(&Question::new(side, header, status), Meaning::of_status(status));
            meaning == Some(Meaning::Debt) && self.ending(at, side).is_none()
        };
        let is_opposite = record.amount_cents < 0;
        match &record.kind {
            Kind::Invoice => record.doubts.is_empty() && (!is_opposite || is_open()),
            // Below zero in the other column, it takes a payment back.
            Kind::Credit if self.on_other_side(row).is_some() => {
                let amount = self.other_side.and_then(|it| self.amount_in(row, it).ok());
                let is_own = |sign: &str| sign.is_empty() || denotes(sign, self.reader.currency);
                amount.is_some_and(|it| it.cents > 0 && is_own(&it.currency)) && is_open()
            }
            Kind::Credit => (is_opposite || !has_signs) && is_open(),
            Kind::Excluded(Problem::NotAnInvoice(_)) => is_opposite && is_open(),
            Kind::Correction | Kind::Excluded(_) => false,
        }
    }

    /// Of a row that only statuses such as `Unapplied` call no debt. Neither they nor its type show it to be a bill.
    fn may_be_a_credit_by_status(&self, at: usize, side: Side) -> bool {
        let row = &self.body[at];
        let is_of_a_bill = |status: &&str| {
            let is_ended = says_ended(status).is_some() || VOID.is_in(status) || UNBOOKED.is_in(status);
            !names_a_credit(status)
                && (is_ended || OF_BILLS.has(status) || Meaning::of_status(status).is_some())
        };
        let is_a_bills_type = |(at, (header, cell)): (usize, (&str, &str))| {
            let meaning = || self.answers.meaning(&Question::new(side, header, cell), Meaning::of_type(cell));
            (self.layout.columns.get(&Field::Type) == Some(&at) || TYPES.is_in(header))
                && !(is_of_how_to_pay(header) || is_of_another_matter(header) || cell.is_empty())
                && meaning() == Some(Meaning::Debt)
        };
        let statuses = Vec::from_iter(self.ending_statuses(row, side));
        !statuses.is_empty()
            && !statuses.iter().any(is_of_a_bill)
            && !self.header.cells.iter().zip(&row.cells).enumerate().any(is_a_bills_type)
    }

    /// Of a kind of document, a sign or a text of which the firm has said only that it is no debt.
    fn may_be_a_credit(&self, at: usize, kind: &str) -> bool {
        let row = &self.body[at];
        let is_a_kind = self.layout.cell(row, Field::Type) == kind
            || row
                .cells
                .iter()
                .zip(self.header.cells.iter())
                .any(|(cell, header)| cell == kind && TYPES.is_in(header));
        let is_unknown =
            Meaning::of_type(kind).is_none() && !UNBOOKED.is_in(kind) && !["PO", "SO"].contains(&kind);
        (is_a_kind && is_unknown) || kind == "-" || names_a_credit(kind)
    }
}
