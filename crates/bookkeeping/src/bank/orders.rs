//! A payment run of our own making, as ISO 20022's pain.001.001.09 or as CSV.

use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::Money;
use crate::markup::{cell, element, group, text};
use crate::partners::modulo_97;
use crate::record::Clues;
use crate::settings::key;

const HEADER: &str = "date,counterparty,name,number,currency,pay,account,reference,payment_run";

/// How an e-invoice asks to be paid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payee {
    /// The IBANs among its seller's accounts, in its order.
    pub accounts: Vec<String>,
    /// What a payment is to quote. It may be empty.
    pub reference: String,
    /// What it calls its buyer. It may be empty.
    pub payer: String,
    /// The seller takes the money by direct debit.
    pub is_collected: bool,
}

impl Payee {
    pub(crate) fn of(seller: &Clues, buyer: &Clues) -> Self {
        Self {
            accounts: seller.accounts.iter().filter_map(|it| plain_iban(it)).collect(),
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

/// Two letters, two digits and the rest, as in an IBAN and in a reference by ISO 11649.
fn has_check_digits(code: &str) -> bool {
    matches!(code.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..])
        && code.is_ascii()
        && modulo_97(&format!("{}{}", &code[4..], &code[..4])) == 1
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
    /// As pain.001.001.09, from this IBAN.
    pub fn to_pain(&self, payer: &str, account: &str) -> String {
        let total = Money::total(self.orders.iter().map(|it| u128::from(it.cents)).sum());
        let sums =
            element("NbOfTxs", self.orders.len().to_string()) + &element("CtrlSum", format!("{total:#}"));
        let header = [
            element("MsgId", &self.message_id),
            element("CreDtTm", format!("{}T00:00:00", self.date)),
            sums.clone(),
            text("InitgPty/Nm", payer, 70),
        ];
        let is_sepa = self.currency == "EUR";
        let mut payment = vec![element("PmtInfId", &self.message_id), element("PmtMtd", "TRF")];
        // A statement that shows only the sum could be for any bill.
        payment.extend([element("BtchBookg", "false"), sums]);
        payment.extend(is_sepa.then(|| element("PmtTpInf/SvcLvl/Cd", "SEPA")));
        payment.extend([
            element("ReqdExctnDt/Dt", self.date.to_string()),
            text("Dbtr/Nm", payer, 70),
            element("DbtrAcct/Id/IBAN", account),
            element("DbtrAgt/FinInstnId/Othr/Id", "NOTPROVIDED"),
        ]);
        payment.extend(is_sepa.then(|| element("ChrgBr", "SLEV")));
        payment.extend(self.orders.iter().map(|it| it.to_pain(&self.currency)));
        let root = "Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pain.001.001.09\"/CstmrCdtTrfInitn";
        let message = [group("GrpHdr", &header), group("PmtInf", &payment)];
        format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n{}", group(root, &message))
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
        let reference = key(&self.reference);
        let remittance = if reference.starts_with("RF")
            && reference.len() <= 25
            && has_check_digits(&reference)
        {
            group("RmtInf/Strd/CdtrRefInf", &[element("Tp/CdOrPrtry/Cd", "SCOR"), element("Ref", reference)])
        } else if reference == key(&self.number) {
            text("RmtInf/Ustrd", &self.number, 140)
        } else {
            text("RmtInf/Ustrd", &format!("{} {}", self.reference, self.number), 140)
        };
        // SEPA allows few letters in an id. The bank's statement repeats it, and so names the bill.
        let id = self.number.replace(|it: char| !it.is_ascii_alphanumeric(), "-");
        let amount =
            format!("Amt/InstdAmt Ccy=\"{}\"", html_escape::encode_double_quoted_attribute(currency));
        let name = if self.name.trim().is_empty() { &self.counterparty } else { &self.name };
        let transfer = [
            text("PmtId/EndToEndId", &id, 35),
            element(&amount, format!("{:#}", Money::cents(self.cents))),
            text("Cdtr/Nm", name, 70),
            element("CdtrAcct/Id/IBAN", &self.account),
            remittance,
        ];
        group("CdtTrfTxInf", &transfer)
    }
}
