//! A payment run of our own making, as ISO 20022's pain.001.001.09 or as CSV.

use std::collections::BTreeSet;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use super::pain;
use super::sepa::{has_check_digits, is_in_the_eea, latin, structured_reference};
use crate::markup::{cell, element, group, text};
use crate::record::Clues;
use crate::settings::key;
use crate::{Money, Problem};

const HEADER: &str = "date,counterparty,name,number,currency,pay,account,reference,payment_run";

/// How an e-invoice asks to be paid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payee {
    /// The IBANs among its seller's accounts that all its copies and corrections give, in its order.
    pub accounts: Vec<String>,
    /// Those that only some of them give.
    #[serde(default)]
    pub other_accounts: BTreeSet<String>,
    /// What a payment is to quote. It may be empty.
    pub reference: String,
    /// What it calls its buyer. It may be empty.
    pub payer: String,
    /// The seller takes the money by direct debit.
    pub is_collected: bool,
}

impl Payee {
    /// Both kinds.
    pub fn all_accounts(&self) -> impl Iterator<Item = &String> {
        self.accounts.iter().chain(&self.other_accounts)
    }

    /// Takes in another document of the same bill. One that gives no account disputes none.
    pub fn compare_with(&mut self, other: &Self) {
        let mut all = BTreeSet::from_iter(self.all_accounts().chain(other.all_accounts()).cloned());
        if self.all_accounts().next().is_none() {
            self.accounts.clone_from(&other.accounts);
        } else if other.all_accounts().next().is_some() {
            self.accounts.retain(|it| other.accounts.contains(it));
        }
        all.retain(|it| !self.accounts.contains(it));
        self.other_accounts = all;
        for (own, others) in [(&mut self.reference, &other.reference), (&mut self.payer, &other.payer)] {
            if own.is_empty() {
                own.clone_from(others);
            }
        }
    }

    pub(crate) fn of(seller: &Clues, buyer: &Clues) -> Self {
        Self {
            accounts: seller.accounts.iter().filter_map(|it| plain_iban(it)).collect(),
            other_accounts: BTreeSet::new(),
            reference: seller.references.first().cloned().unwrap_or_default(),
            payer: buyer.names.first().cloned().unwrap_or_default(),
            is_collected: seller.is_collected,
        }
    }
}

/// An IBAN without spaces, if its form and its check digits are right.
pub fn plain_iban(text: &str) -> Option<String> {
    Some(key(text)).filter(|it| (15..=34).contains(&it.len()) && has_check_digits(it))
}

/// All the transfers of one run.
pub struct Orders {
    /// The run's number.
    pub run: u32,
    /// By this a bank knows a file that it has had before.
    pub message_id: String,
    /// When they are to be carried out.
    pub date: Date,
    /// An ISO 4217 code.
    pub currency: String,
    /// None is for nothing.
    pub orders: Vec<Order>,
}

/// The transfer for one bill.
#[allow(missing_docs, reason = "as in `Invoice` and `Payee`")]
pub struct Order {
    pub counterparty: String,
    pub name: String,
    pub number: String,
    pub cents: u64,
    /// Only CSV can do without one.
    pub account: String,
    pub reference: String,
}

impl Orders {
    /// As pain.001.001.09, from this IBAN. Each order must be [a plain transfer](crate::is_plain_transfer).
    pub fn to_pain(&self, payer: &str, account: &str) -> Result<String, Problem> {
        let total = Money::total(self.orders.iter().map(|it| u128::from(it.cents)).sum());
        let sums =
            element("NbOfTxs", self.orders.len().to_string()) + &element("CtrlSum", format!("{total:#}"));
        let header = [
            element("MsgId", &self.message_id),
            element("CreDtTm", format!("{}T00:00:00", self.date)),
            sums.clone(),
            latin("InitgPty/Nm", payer, 70),
        ];
        let is_sepa = self.currency == "EUR" && is_in_the_eea(account);
        let mut payment = vec![element("PmtInfId", &self.message_id), element("PmtMtd", "TRF")];
        // A statement that shows only the sum could be for any bill.
        payment.extend([element("BtchBookg", "false"), sums]);
        payment.extend(is_sepa.then(|| element("PmtTpInf/SvcLvl/Cd", "SEPA")));
        payment.extend([
            element("ReqdExctnDt/Dt", self.date.to_string()),
            latin("Dbtr/Nm", payer, 70),
            element("DbtrAcct/Id/IBAN", account),
            element("DbtrAgt/FinInstnId/Othr/Id", "NOTPROVIDED"),
        ]);
        payment.extend(is_sepa.then(|| element("ChrgBr", "SLEV")));
        payment.extend(self.orders.iter().map(|it| it.to_pain(&self.currency)));
        let root = "Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pain.001.001.09\"/CstmrCdtTrfInitn";
        let message = [group("GrpHdr", &header), group("PmtInf", &payment)];
        let file = format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n{}", group(root, &message));
        pain::check(&file).map_err(|it| it.1)?;
        Ok(file)
    }

    /// With a byte order mark, for Excel. It has no column that would make it a list of open items.
    pub fn to_csv(&self) -> String {
        let row = |it: &Order| {
            let [id, name, number, account, reference] =
                [&it.counterparty, &it.name, &it.number, &it.account, &it.reference].map(|it| cell(it));
            let (Self { date, currency, run, .. }, amount) = (self, Money::cents(it.cents));
            format!("{date},{id},{name},{number},{currency},{amount:#},{account},{reference},{run}\n")
        };
        format!("\u{feff}{HEADER}\n{}", String::from_iter(self.orders.iter().map(row)))
    }
}

impl Order {
    fn to_pain(&self, currency: &str) -> String {
        let free_text = || {
            let is_the_number = key(&self.reference) == key(&self.number);
            latin(
                "RmtInf/Ustrd",
                &format!("{} {}", if is_the_number { "" } else { &self.reference }, self.number),
                140,
            )
        };
        let remittance = structured_reference(&self.reference, &self.account).unwrap_or_else(free_text);
        // SEPA allows few letters in an id. The bank's statement repeats it, and so names the bill.
        let id = self.number.replace(|it: char| !it.is_ascii_alphanumeric(), "-");
        let amount =
            format!("Amt/InstdAmt Ccy=\"{}\"", html_escape::encode_double_quoted_attribute(currency));
        let name = if self.name.trim().is_empty() { &self.counterparty } else { &self.name };
        let transfer = [
            text("PmtId/EndToEndId", &id, 35),
            element(&amount, format!("{:#}", Money::cents(self.cents))),
            latin("Cdtr/Nm", name, 70),
            element("CdtrAcct/Id/IBAN", &self.account),
            remittance,
        ];
        group("CdtTrfTxInf", &transfer)
    }
}
