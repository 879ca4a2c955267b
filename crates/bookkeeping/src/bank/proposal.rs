//! What each transfer of a ledger's own payment proposal is for.
//!
//! **A transfer pays bills only if every document that it names is a row of the book, and they add up.** Any other that
//! touches the book is left out: a guess may only stop a payment. `journal/offers/a-proposal-must-add-up.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use gridlock_book::{Invoice, Side, normalise_firm_id, normalise_number};
use roxmltree::Node;

use super::camt::texts;
use super::pain::{self, Pain, Remittance, Transaction};
use super::purpose::{Mentions, NO_INVOICE_CODES, document_numbers};
use crate::partners::{Partners, of_firm};
use crate::record::{Clues, Identity, identity};
use crate::settings::key;
use crate::source::Content;
use crate::xml::{self, Lines, text_at};
use crate::{Finding, Payee, Place, Problem, Settings, Source, plain_number};

/// Version 2 has the category's code without an element of its own.
const CODES: [&str; 2] = ["Purp/Cd", "PmtTpInf/CtgyPurp"];
/// A transfer that falls short of its only bill by no more, in per cent, has taken a discount.
const MAX_DISCOUNT: u128 = 5;

/// One that has been read.
pub struct Proposal {
    pub(super) xml: String,
    /// In its order.
    pub transfers: Vec<Transfer>,
}

/// One of its transfers.
pub struct Transfer {
    /// Where it begins.
    pub line: usize,
    /// Its creditor's name, or else its account.
    pub payee: String,
    /// Its creditor's account, normalised, if it gives one.
    pub account: Option<String>,
    /// Its amount, in whichever currency.
    pub cents: u64,
    /// What it is for.
    pub purpose: Purpose,
    /// The credits that it takes off its bills.
    pub credits: Vec<ProposedBill>,
    /// Its text has the number of a bill in the book, or the name of a supplier there, whoever its payee is.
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
    /// It may be for bills in the book, and the book does not explain all of it. Or its remittances do not add up.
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
    pub(super) remittance: Option<usize>,
}

/// The firm's book, which must explain each transfer to a member.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    /// Its invoices, each with what setoffs have left of it.
    pub listed: &'a [(&'a Invoice, u64)],
    /// The amount of a supplier's credit, by the supplier's id and the credit's number.
    pub credit: &'a dyn Fn(&str, &str) -> Option<u64>,
}

/// A bill, and what setoffs have left of it. The ledger may have booked those since it was sent.
type Bill<'a> = (&'a Invoice, u64);

/// A transfer's bills and its credits.
type Documents = [Vec<ProposedBill>; 2];

/// What the firm knows of its suppliers.
struct Reader<'a> {
    currency: &'a str,
    contacts: HashMap<String, Option<&'a str>>,
    partners: Partners,
    bills: HashMap<Identity, Bill<'a>>,
    /// The bills by their amounts, with and without their setoffs.
    by_amount: HashMap<u64, BTreeSet<Identity>>,
    credit: &'a dyn Fn(&str, &str) -> Option<u64>,
}

impl Proposal {
    /// Whether a file seems to be one.
    pub fn is_meant(source: &Source) -> bool {
        pain::is_meant(&source.bytes)
    }

    /// It refuses a file that a bank would, for its letters, counts or sums.
    pub fn read(
        source: &Source,
        currency: &str,
        rows: Rows,
        payees: &BTreeMap<(String, String), Payee>,
        settings: &Settings,
    ) -> Result<Self, Finding> {
        let at = |(line, problem)| Finding { place: Place { file: (*source.name).into(), line }, problem };
        let xml = match source.content(settings).map_err(at)? {
            Content::Xml(mut versions) if versions.len() == 1 => versions.remove(0),
            _ => return Err(at((1, Problem::Damaged))),
        };
        let transfers = Reader::new(currency, rows, payees, settings).transfers(&xml).map_err(at)?;
        Ok(Self { xml, transfers })
    }
}

impl<'a> Reader<'a> {
    fn new(
        currency: &'a str,
        Rows { listed, credit }: Rows<'a>,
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
        let bills = listed.iter().filter(|it| it.0.side == Side::Payable).map(|&it| (identity(it.0), it));
        let bills = HashMap::from_iter(bills);
        let mut by_amount = HashMap::<_, BTreeSet<_>>::new();
        for (identity, &(bill, left)) in &bills {
            for cents in [bill.amount_cents, left] {
                by_amount.entry(cents).or_default().insert(identity.clone());
            }
        }
        Self { currency, contacts: settings.contacts_by_key(), partners, bills, by_amount, credit }
    }

    fn transfers(&self, xml: &str) -> Result<Vec<Transfer>, (usize, Problem)> {
        let document = xml::parse(xml)?;
        let mut lines = Lines::default();
        let mut transfers = Vec::new();
        let mut seen = HashSet::new();
        for (payment, read) in &Pain::of(&document)?.payments {
            // Its other children are many, so this is looked up once.
            let is_coded = has_a_code_for_no_invoice(*payment);
            for read in read {
                let line = lines.of_next(read.node);
                let is_coded = is_coded || has_a_code_for_no_invoice(read.node);
                let mut transfer = self.transfer(read, line, is_coded).map_err(|it| (line, it))?;
                let is_new =
                    |it: &ProposedBill| seen.insert((it.counterparty.clone(), normalise_number(&it.number)));
                if !read.adds_up() || !transfer.bills().iter().chain(&transfer.credits).all(is_new) {
                    (transfer.purpose, transfer.credits) = (Purpose::Unclear, Vec::new());
                }
                transfers.push(transfer);
            }
        }
        Ok(transfers)
    }

    /// The members that it may pay, and whether the firm has said who its payee is. That answer, and a code for wages or
    /// taxes, outrank a likeness of the creditor's name.
    fn payees(
        &self,
        [creditor, ultimate, accounts @ ..]: &[String; 4],
        is_coded: bool,
    ) -> (BTreeSet<String>, bool) {
        let answer = |name: &String| self.contacts.get(&key(name)).copied();
        let answers = Vec::from_iter([creditor].into_iter().chain(accounts).filter_map(answer));
        let mut ids =
            BTreeSet::from_iter(accounts.iter().flat_map(|it| self.partners.with_account(it)).cloned());
        ids.extend(answers.iter().copied().chain(answer(ultimate)).flatten().map(normalise_firm_id));
        ids.extend(self.partners.named(creditor).filter(|_| answers.is_empty() && !is_coded).cloned());
        ids.extend(self.partners.named(ultimate).filter(|_| answer(ultimate).is_none()).cloned());
        (ids, !answers.is_empty() || answer(ultimate).is_some())
    }

    fn transfer(&self, read: &Transaction, line: usize, is_coded: bool) -> Result<Transfer, Problem> {
        let &Transaction { node, cents, .. } = read;
        let names = ["Cdtr/Nm", "UltmtCdtr/Nm", "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id"]
            .map(|it| text_at(node, it));
        let payee = names.iter().find(|it| !key(it).is_empty()).ok_or(Problem::Missing("creditor"))?.clone();
        let (ids, is_answered) = self.payees(&names, is_coded);
        let texts = texts(node);
        let mentions =
            Mentions::in_texts(texts.iter().chain([&text_at(node, "PmtId/EndToEndId")]), &self.partners);
        // Ledgers count their transfers in the id, so a short number means a bill only in the text.
        let in_text = Mentions::in_texts(texts.iter(), &self.partners);
        let has_a_number = |of: &Mentions, only_plain| of.numbers(only_plain).any(has_a_bill);
        let is_foreign = read.currency != Some(self.currency);
        // An equivalent amount is in the currency of the payer's account, and the payee gets another.
        let pays_foreign_bills = is_foreign && text_at(node, "Amt/EqvtAmt/CcyOfTrf") != self.currency;
        let mut credits = Vec::new();
        let purpose = match Vec::from_iter(&ids)[..] {
            [] if !is_answered && !is_coded => Purpose::UnknownPayee,
            // A payment service may pay a member.
            [] if self.has_the_amount_of(mentions.numbers(true).chain(in_text.numbers(false)), cents) => {
                Purpose::Unclear
            }
            [] => Purpose::Other,
            // No bill in another currency is in the book.
            _ if pays_foreign_bills && ids.iter().all(|id| self.bills_in(&mentions, id, true).is_empty()) => {
                Purpose::Other
            }
            [id] if !is_foreign => {
                self.documents(read, &mentions, id).map_or(Purpose::Unclear, |[bills, listed]| {
                    credits = listed;
                    Purpose::Bills(bills)
                })
            }
            _ => Purpose::Unclear,
        };
        let is_a_supplier = |id: &&String| self.partners.total(Side::Payable, id) > 0 && !ids.contains(*id);
        Ok(Transfer {
            line,
            payee,
            account: names[2..].iter().map(|it| key(it)).find(|it| !it.is_empty()),
            cents,
            purpose,
            credits,
            names_a_bill: has_a_number(&mentions, true)
                || (ids.is_empty()
                    && !is_coded
                    && (has_a_number(&in_text, false) || in_text.firms.iter().any(is_a_supplier))),
            payee_keys: names.iter().map(|it| key(it)).filter(|it| !it.is_empty()).collect(),
            text: key(&texts.concat()),
            numbers: texts.iter().flat_map(|it| document_numbers(it)).collect(),
        })
    }

    fn has_the_amount_of<'s>(
        &self,
        mut numbers: impl Iterator<Item = &'s BTreeSet<Identity>>,
        cents: u64,
    ) -> bool {
        self.by_amount.get(&cents).is_some_and(|bills| numbers.any(|it| !it.is_disjoint(bills)))
    }

    fn bills_in(&self, mentions: &Mentions, id: &str, only_plain: bool) -> Vec<Bill<'a>> {
        mentions.of_firm(id, only_plain).into_iter().filter_map(|it| self.bills.get(it).copied()).collect()
    }

    fn documents(&self, read: &Transaction, mentions: &Mentions, id: &str) -> Option<Documents> {
        let is_itemised = match &read.remittances[..] {
            [only] => !only.numbers().is_empty(),
            all => all.iter().any(|it| it.share().is_some()),
        };
        let mut documents = if is_itemised {
            self.by_remittances(read, id)?
        } else {
            let is_known = |it: &Remittance| it.numbers().is_empty() || self.bill_of(it, id).is_some();
            read.remittances.iter().all(is_known).then(|| self.by_text(mentions, id, read.cents))??
        };
        if let [only] = &read.remittances[..]
            && only.remitted.is_some()
        {
            // Its amount is the whole transfer's, so it can be lowered only for one bill.
            let [bills, credits] = &mut documents;
            let ([bill], []) = (&mut bills[..], &credits[..]) else { return None };
            bill.remittance = Some(0);
        }
        let listed =
            HashSet::<_>::from_iter(documents.iter().flatten().map(|it| normalise_number(&it.number)));
        let is_listed = |(bill, _): &Bill| listed.contains(&normalise_number(&bill.number));
        self.bills_in(mentions, id, true).iter().all(is_listed).then_some(documents)
    }

    /// The one bill that it names, and whether by just its number.
    fn bill_of(&self, remittance: &Remittance, id: &str) -> Option<(Bill<'a>, bool)> {
        if let [number] = &remittance.numbers()[..]
            && let Some(&bill) =
                self.bills.get(&(Side::Payable, id.to_owned(), normalise_number(&plain_number(number))))
        {
            return Some((bill, true));
        }
        let named = self.bills_in(&Mentions::in_texts(remittance.texts().iter(), &self.partners), id, false);
        if let [bill] = named[..]
            && remittance.numbers().len() <= 1
        {
            Some((bill, remittance.numbers().is_empty()))
        } else {
            None
        }
    }

    /// The documents of its structured remittances, if each is one of the book's and they add up.
    fn by_remittances(&self, read: &Transaction, id: &str) -> Option<Documents> {
        let mut documents = Documents::default();
        let mut balance = 0;
        for (place, remittance) in read.remittances.iter().enumerate() {
            let cents = if read.remittances.len() == 1 { read.cents } else { remittance.share()?.1 };
            let number = if remittance.is_a_credit {
                let [number] = &remittance.numbers()[..] else { return None };
                let number = plain_number(number).into_owned();
                (self.credit)(id, &number).filter(|&whole| cents <= whole).map(|_| number)?
            } else {
                // A number that only holds the bill's, as `1001-A` does, may be another bill's.
                let ((bill, left), is_certain) = self.bill_of(remittance, id)?;
                (is_certain || [bill.amount_cents, left].contains(&cents)).then(|| bill.number.clone())?
            };
            balance += remittance.signed(cents);
            let proposed =
                ProposedBill { counterparty: id.to_owned(), number, cents, remittance: Some(place) };
            documents[usize::from(remittance.is_a_credit)].push(proposed);
        }
        (balance == read.cents.into()).then_some(documents)
    }

    /// The documents that its text names, if their amounts bear that out.
    fn by_text(&self, mentions: &Mentions, id: &str, cents: u64) -> Option<Documents> {
        let proposed = |number: &String, cents| ProposedBill {
            counterparty: id.to_owned(),
            number: number.clone(),
            cents,
            remittance: None,
        };
        let credits =
            Vec::from_iter(mentions.words.iter().filter_map(|it| Some(proposed(it, (self.credit)(id, it)?))));
        let gross = u128::from(cents) + credits.iter().map(|it| u128::from(it.cents)).sum::<u128>();
        let [all, plain] = [false, true].map(|only_plain| self.bills_in(mentions, id, only_plain));
        let amounts: [fn(&Bill) -> u64; 2] = [|it| it.0.amount_cents, |it| it.1];
        for (bills, amount) in [&all, &plain].into_iter().flat_map(|bills| amounts.map(|it| (bills, it))) {
            if !bills.is_empty() && bills.iter().map(|it| u128::from(amount(it))).sum::<u128>() == gross {
                return Some([bills.iter().map(|it| proposed(&it.0.number, amount(it))).collect(), credits]);
            }
        }
        // Only with one bill is it known which the shortfall belongs to.
        let ([bill], [_], []) = (&plain[..], &all[..], &credits[..]) else { return None };
        let is_anothers =
            self.by_amount.get(&cents).is_some_and(|it| of_firm(it, Side::Payable, id).next().is_some());
        let names_its_own = mentions.of_firm(id, true).len() > 1;
        let is_a_part = mentions.words.iter().all(|it| *it == normalise_number(&bill.0.number));
        let least = if is_a_part { 0 } else { 100 - MAX_DISCOUNT };
        let fits = |whole: u64| cents < whole && least * u128::from(whole) <= 100 * u128::from(cents);
        (!is_anothers && !names_its_own && amounts.iter().any(|amount| fits(amount(bill))))
            .then(|| [vec![proposed(&bill.0.number, cents)], Vec::new()])
    }
}

fn has_a_bill(invoices: &BTreeSet<Identity>) -> bool {
    invoices
        .range((Side::Payable, String::new(), String::new())..)
        .next()
        .is_some_and(|it| it.0 == Side::Payable)
}

fn has_a_code_for_no_invoice(node: Node) -> bool {
    CODES.iter().any(|path| NO_INVOICE_CODES.has_exactly(&text_at(node, path)))
}
