//! A ledger's own payment proposal, in any version of ISO 20022's pain.001.
//!
//! It is changed in place, so whatever a bank needs beyond the amounts stays as the ledger wrote it, and so does its
//! message id. A transfer whose bills cannot be told is left out: a guess may only stop a payment.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use gridlock_book::{Invoice, Side, normalise_firm_id, normalise_number};
use roxmltree::Node;

use super::camt::texts;
use super::purpose::{Mentions, NO_INVOICE_CODES, document_numbers};
use crate::partners::Partners;
use crate::record::{Clues, Identity, identity};
use crate::settings::key;
use crate::source::Content;
use crate::xml::{self, Lines, cents, select, text, text_at};
use crate::{Finding, Money, Payee, Place, Problem, Settings, Source, plain_number};

const PAYMENTS: &str = "CstmrCdtTrfInitn/PmtInf";
const AMOUNTS: [&str; 2] = ["Amt/InstdAmt", "Amt/EqvtAmt/Amt"];
const CODES: [&str; 2] = ["Purp/Cd", "PmtTpInf/CtgyPurp/Cd"];
/// A transfer that falls short of its bills by no more, in per cent, has taken a discount.
const MAX_DISCOUNT: u128 = 5;

/// One that has been read.
pub struct Proposal {
    xml: String,
    /// In its order.
    pub transfers: Vec<Transfer>,
}

/// One of its transfers.
pub struct Transfer {
    /// Where it begins.
    pub line: usize,
    /// Its creditor's name, or else its account.
    pub payee: String,
    /// Its amount, in whichever currency.
    pub cents: u64,
    /// What it is for.
    pub purpose: Purpose,
    /// The credits that it takes off its bills.
    pub credits: Vec<ProposedBill>,
    /// Its text has the number of a bill in the book, whoever its payee is.
    pub names_a_bill: bool,
    /// Its payee's names and account, normalised.
    pub payee_keys: Vec<String>,
    /// All that it tells its payee, normalised.
    pub text: String,
    /// The words of that which may be the numbers of documents.
    pub numbers: BTreeSet<String>,
}

impl Transfer {
    /// None, unless it shows which it pays.
    pub fn bills(&self) -> &[ProposedBill] {
        if let Purpose::Bills(bills) = &self.purpose { bills } else { &[] }
    }
}

/// What a transfer is for.
#[derive(Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Nothing that can be set off, so it passes unchanged.
    Other,
    /// The same, but it may have been paid already, so it is left out.
    Repeated,
    /// These bills, less any credits that it lists.
    Bills(Vec<ProposedBill>),
    /// It may be for bills in the book, and does not show for which.
    Unclear,
    /// The firm must say who its payee is.
    UnknownPayee,
}

/// What a transfer has for one bill, or one credit.
#[derive(Debug, PartialEq, Eq)]
pub struct ProposedBill {
    /// The supplier's id, normalised.
    pub counterparty: String,
    /// Its number.
    pub number: String,
    /// Its share.
    pub cents: u64,
    /// The place of its own remittance among those of the transfer, if it has one.
    remittance: Option<usize>,
}

/// What the firm knows of its suppliers.
struct Reader<'a> {
    currency: &'a str,
    contacts: HashMap<String, Option<&'a str>>,
    partners: Partners,
    /// Each bill, and what setoffs have left of it.
    bills: HashMap<Identity, (&'a Invoice, u64)>,
}

impl Proposal {
    /// Whether a file seems to be one.
    pub fn is_meant(source: &Source) -> bool {
        let top = source.bytes.iter().take(4096).filter(|&&it| it != 0);
        String::from_utf8_lossy(&Vec::from_iter(top.copied())).contains("CstmrCdtTrfInitn")
    }

    /// `listed` are the invoices of the firm's book, each with what setoffs have left of it.
    pub fn read(
        source: &Source,
        currency: &str,
        listed: &[(&Invoice, u64)],
        payees: &BTreeMap<(String, String), Payee>,
        settings: &Settings,
    ) -> Result<Self, Finding> {
        let at = |(line, problem)| Finding { place: Place { file: (*source.name).into(), line }, problem };
        let xml = match source.content(settings).map_err(at)? {
            Content::Xml(mut versions) if versions.len() == 1 => versions.remove(0),
            _ => return Err(at((1, Problem::Damaged))),
        };
        let transfers = Reader::new(currency, listed, payees, settings).transfers(&xml).map_err(at)?;
        Ok(Self { xml, transfers })
    }

    /// The proposal with so much on each bill, and without the transfers that are unclear or come to nothing. It also
    /// gives each transfer's new amount. There is no file if none is left.
    pub fn rewrite(&self, to_pay: impl Fn(&ProposedBill) -> u64) -> (Option<String>, Vec<u64>) {
        let document = xml::parse(&self.xml).expect("it has been read");
        let root = document.root_element();
        let mut edits = Edits::default();
        let mut transfers = self.transfers.iter();
        let mut amounts = Vec::new();
        for payment in select(root, PAYMENTS) {
            let first = amounts.len();
            for (node, transfer) in select(payment, "CdtTrfTxInf").into_iter().zip(&mut transfers) {
                amounts.push(edits.lower(node, transfer, &to_pay));
            }
            edits.count(payment, &amounts[first..]);
        }
        select(root, "*/GrpHdr").into_iter().for_each(|header| edits.count(header, &amounts));
        (amounts.iter().any(|&it| it > 0).then(|| edits.apply(&self.xml)), amounts)
    }
}

impl<'a> Reader<'a> {
    fn new(
        currency: &'a str,
        listed: &[(&'a Invoice, u64)],
        payees: &BTreeMap<(String, String), Payee>,
        settings: &'a Settings,
    ) -> Self {
        let mut partners = Partners::default();
        listed.iter().for_each(|it| partners.add(it.0));
        for ((id, number), Payee { accounts, reference, .. }) in payees {
            let clues =
                Clues { accounts: accounts.clone(), references: vec![reference.clone()], ..Clues::default() };
            partners.learn(&(Side::Payable, id.clone(), number.clone()), &clues);
        }
        let bills =
            listed.iter().filter(|it| it.0.side == Side::Payable).map(|&it| (identity(it.0), it)).collect();
        Self { currency, contacts: settings.contacts_by_key(), partners, bills }
    }

    fn transfers(&self, xml: &str) -> Result<Vec<Transfer>, (usize, Problem)> {
        let document = xml::parse(xml)?;
        let mut lines = Lines::default();
        let mut transfers = Vec::new();
        let mut seen = HashSet::new();
        for payment in select(document.root_element(), PAYMENTS) {
            // Its other children are many, so this is looked up once.
            let pays_no_invoice = has_a_code_for_no_invoice(payment);
            for node in select(payment, "CdtTrfTxInf") {
                let line = lines.of_next(node);
                let mut transfer = self.transfer(node, line, pays_no_invoice).map_err(|it| (line, it))?;
                if let Purpose::Bills(bills) = &transfer.purpose
                    && !bills
                        .iter()
                        .all(|it| seen.insert((it.counterparty.clone(), normalise_number(&it.number))))
                {
                    transfer.purpose = Purpose::Unclear;
                }
                transfers.push(transfer);
            }
        }
        if transfers.is_empty() { Err((1, Problem::Missing("transfer"))) } else { Ok(transfers) }
    }

    fn transfer(&self, node: Node, line: usize, pays_no_invoice: bool) -> Result<Transfer, Problem> {
        let amount = match AMOUNTS.map(|path| select(node, path)).concat()[..] {
            [] => return Err(Problem::Missing("amount")),
            [amount] => amount,
            _ => return Err(Problem::Twice("amount")),
        };
        let cents = u64::try_from(cents(amount)?).map_err(|_| Problem::BadAmount(text(amount)))?;
        let names = ["Cdtr/Nm", "UltmtCdtr/Nm", "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id"]
            .map(|it| text_at(node, it));
        let payee = names.iter().find(|it| !key(it).is_empty()).ok_or(Problem::Missing("creditor"))?.clone();
        let contacts = Vec::from_iter(names.iter().filter_map(|it| self.contacts.get(&key(it))));
        let mut ids = BTreeSet::from_iter(contacts.iter().filter_map(|it| it.map(normalise_firm_id)));
        ids.extend(names[..2].iter().flat_map(|it| self.partners.named(it)).cloned());
        ids.extend(names[2..].iter().flat_map(|it| self.partners.with_account(it)).cloned());
        let texts = texts(node);
        let mentions =
            Mentions::in_texts(texts.iter().chain([&text_at(node, "PmtId/EndToEndId")]), &self.partners);
        let is_foreign = amount.attribute("Ccy") != Some(self.currency);
        // An equivalent amount is in the currency of the payer's account, and the payee gets another.
        let pays_foreign_bills = is_foreign && text_at(node, "Amt/EqvtAmt/CcyOfTrf") != self.currency;
        let named = || mentions.invoices.iter().filter_map(|it| Some((&it.1, self.bills.get(*it)?)));
        let mut credits = Vec::new();
        let purpose = match Vec::from_iter(&ids)[..] {
            [] if contacts.is_empty() && !pays_no_invoice && !has_a_code_for_no_invoice(node) => {
                Purpose::UnknownPayee
            }
            // A payment service may pay a member.
            [] if named().any(|(_, (bill, left))| [bill.amount_cents, *left].contains(&cents)) => {
                Purpose::Unclear
            }
            [] => Purpose::Other,
            // No bill in another currency is in the book.
            _ if pays_foreign_bills && !named().any(|(id, _)| ids.contains(id)) => Purpose::Other,
            [id] if !is_foreign => by_remittances(node, id, cents)
                .map(|[bills, listed]| {
                    credits = listed;
                    bills
                })
                .or_else(|| self.by_text(&mentions, id, cents))
                .map_or(Purpose::Unclear, Purpose::Bills),
            _ => Purpose::Unclear,
        };
        Ok(Transfer {
            line,
            payee,
            cents,
            purpose,
            credits,
            names_a_bill: named().next().is_some(),
            payee_keys: names.iter().map(|it| key(it)).filter(|it| !it.is_empty()).collect(),
            text: key(&texts.concat()),
            numbers: texts.iter().flat_map(|it| document_numbers(it)).collect(),
        })
    }

    /// The bills that its text names, if their amounts bear that out.
    fn by_text(&self, mentions: &Mentions, id: &str, cents: u64) -> Option<Vec<ProposedBill>> {
        let of_firm = |it: &&&Identity| it.1 == id;
        let known = |it: &&Identity| self.bills.get(*it).copied();
        let all =
            Vec::from_iter(mentions.invoices.union(&mentions.perhaps).filter(of_firm).filter_map(known));
        let plain = Vec::from_iter(mentions.invoices.iter().filter(of_firm).filter_map(known));
        // The ledger may have booked their setoffs since it was sent.
        let amounts = |bills: &[(&Invoice, u64)]| {
            [
                bills.iter().map(|it| it.0.amount_cents).collect(),
                bills.iter().map(|it| it.1).collect::<Vec<_>>(),
            ]
        };
        let sum = |amounts: &[u64]| amounts.iter().copied().map(u128::from).sum::<u128>();
        let exact = [&all, &plain].into_iter().find_map(|bills| {
            Some((bills, amounts(bills).into_iter().find(|it| !it.is_empty() && sum(it) == cents.into())?))
        });
        let (bills, shares) = exact.or_else(|| {
            let is_anothers = self.partners.with_amount(Side::Payable, cents).any(|it| it.1 == id);
            let is_a_part = matches!(plain[..], [(bill, _)] if mentions.words.iter().all(|it| *it == normalise_number(&bill.number)));
            let least = if is_a_part { 0 } else { 100 - MAX_DISCOUNT };
            let fits = |it: &Vec<u64>| u128::from(cents) < sum(it) && least * sum(it) <= 100 * u128::from(cents);
            let whole = amounts(&plain).into_iter().find(fits).filter(|_| !is_anothers && all.len() == plain.len())?;
            let mut shares = Vec::from_iter(whole.iter().map(|&it| (u128::from(it) * u128::from(cents) / sum(&whole)) as u64));
            shares[0] += cents - sum(&shares) as u64;
            Some((&plain, shares))
        })?;
        let proposed = |((bill, _), cents): (&(&Invoice, u64), u64)| ProposedBill {
            counterparty: id.to_owned(),
            number: bill.number.clone(),
            cents,
            remittance: None,
        };
        Some(bills.iter().zip(shares).map(proposed).collect())
    }
}

fn has_a_code_for_no_invoice(node: Node) -> bool {
    CODES.iter().any(|path| NO_INVOICE_CODES.has_exactly(&text_at(node, path)))
}

/// The bills and the credits of its structured remittances, if each has one document and they add up.
fn by_remittances(transfer: Node, id: &str, total: u64) -> Option<[Vec<ProposedBill>; 2]> {
    let remittances = select(transfer, "RmtInf/Strd");
    let mut bills = Vec::new();
    let mut credits = Vec::new();
    let mut balance = 0_i128;
    for (place, &remittance) in remittances.iter().enumerate() {
        let [number] = select(remittance, "RfrdDocInf/Nb")[..] else { return None };
        let amount =
            |name| u64::try_from(cents(select(remittance, &format!("RfrdDocAmt/{name}")).pop()?).ok()?).ok();
        let number = plain_number(&text(number)).into_owned();
        let proposed = |number, cents| ProposedBill {
            counterparty: id.to_owned(),
            number,
            cents,
            remittance: Some(place),
        };
        if text_at(remittance, "RfrdDocInf/Tp/CdOrPrtry/Cd") == "CREN" {
            let cents = amount("CdtNoteAmt").or(amount("RmtdAmt"))?;
            balance -= i128::from(cents);
            credits.push(proposed(number, cents));
            continue;
        }
        let cents =
            amount("RmtdAmt").or((remittances.len() == 1).then_some(total)).or(amount("DuePyblAmt"))?;
        balance += i128::from(cents);
        bills.push(proposed(Some(number).filter(|it| !normalise_number(it).is_empty())?, cents));
    }
    (!bills.is_empty() && balance == total.into()).then_some([bills, credits])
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

    fn set(&mut self, parent: Node, path: &str, value: impl ToString) {
        for element in select(parent, path) {
            let contents = element.first_child().zip(element.last_child());
            self.0.extend(
                contents.map(|(first, last)| (first.range().start..last.range().end, value.to_string())),
            );
        }
    }

    /// Gives its new amount.
    fn lower(&mut self, node: Node, transfer: &Transfer, to_pay: impl Fn(&ProposedBill) -> u64) -> u64 {
        let mut cents = transfer.cents;
        match &transfer.purpose {
            Purpose::Other => {}
            Purpose::Repeated | Purpose::Unclear | Purpose::UnknownPayee => cents = 0,
            Purpose::Bills(bills) => {
                let remittances = select(node, "RmtInf/Strd");
                for (bill, left) in
                    bills.iter().map(|it| (it, to_pay(it))).filter(|(it, left)| *left < it.cents)
                {
                    cents = cents.saturating_sub(bill.cents - left);
                    match bill.remittance.map(|place| remittances[place]) {
                        Some(own) if left == 0 => self.remove(own),
                        Some(own) => self.set(own, "RfrdDocAmt/RmtdAmt", format!("{:#}", Money::cents(left))),
                        None => {}
                    }
                }
            }
        }
        if cents == 0 {
            self.remove(node);
        } else if cents < transfer.cents {
            AMOUNTS.iter().for_each(|path| self.set(node, path, format!("{:#}", Money::cents(cents))));
        }
        cents
    }

    /// For the header or for one payment, with the new amounts of all that it counts.
    fn count(&mut self, node: Node, amounts: &[u64]) {
        match amounts.iter().filter(|&&it| it > 0).count() {
            0 => self.remove(node),
            count => self.set(node, "NbOfTxs", count),
        }
        self.set(
            node,
            "CtrlSum",
            format!("{:#}", Money::total(amounts.iter().copied().map(u128::from).sum())),
        );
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
