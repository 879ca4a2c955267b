//! The scenes' short way to write invoices: `[>][PARTNER/]NUMBER=EUROS[@ISSUED]`, with spaces between them.
//!
//! `>` marks a receivable. The partner is B unless another is named, and the firm itself is A.

use gridlock_book::{Entry, Invoice, Side};

#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub side: Side,
    pub partner: &'a str,
    pub number: &'a str,
    pub euros: &'a str,
    pub issued: &'a str,
}

pub fn parse(rows: &str) -> impl Iterator<Item = Row<'_>> {
    rows.split_whitespace().map(Row::parse)
}

/// `count` bills of 5.00 from B, numbered from 0.
pub fn many(count: u32) -> String {
    String::from_iter((0..count).map(|number| format!("{number}=5 ")))
}

impl<'a> Row<'a> {
    pub fn parse(text: &'a str) -> Self {
        let (side, text) =
            text.strip_prefix('>').map_or((Side::Payable, text), |rest| (Side::Receivable, rest));
        let (partner, text) = text.split_once('/').unwrap_or(("B", text));
        let (text, issued) = text.split_once('@').unwrap_or((text, ""));
        let (number, euros) = text.split_once('=').unwrap_or((text, "0"));
        Self { side, partner, number, euros, issued }
    }

    /// All that comes before the amount.
    pub fn name(self) -> String {
        let side = if self.side == Side::Payable { "" } else { ">" };
        let partner = if self.partner == "B" { String::new() } else { format!("{}/", self.partner) };
        format!("{side}{partner}{}", self.number)
    }

    /// Its tags, without an amount.
    pub fn entry(self) -> Entry {
        let [name, issued, due] = Default::default();
        let [counterparty, number] = [self.partner, self.number].map(String::from);
        Invoice { side: self.side, counterparty, number, amount_cents: 0, name, issued, due }.entry()
    }

    pub fn as_csv(self) -> String {
        let side = if self.side == Side::Payable { "payable" } else { "receivable" };
        format!("{side},{},{},{}.00,{}\n", self.partner, self.number, self.euros, self.issued)
    }

    /// As a UBL document of this type, which may name an earlier one.
    pub fn as_einvoice(self, type_code: u32, names: Option<&str>) -> String {
        let party = |role, id| {
            format!(
                "<{role}><Party><PartyTaxScheme><CompanyID>{id}</CompanyID><TaxScheme><ID>VAT</ID></TaxScheme>\
                 </PartyTaxScheme></Party></{role}>"
            )
        };
        let [seller, buyer] =
            if self.side == Side::Payable { [self.partner, "A"] } else { ["A", self.partner] };
        let reference = names.map_or(String::new(), |it| {
            format!("<BillingReference><InvoiceDocumentReference><ID>{it}</ID></InvoiceDocumentReference></BillingReference>")
        });
        let Self { number, euros, issued, .. } = self;
        format!(
            "<Invoice><ID>{number}</ID><IssueDate>{issued}</IssueDate><InvoiceTypeCode>{type_code}</InvoiceTypeCode>\
             <DocumentCurrencyCode>EUR</DocumentCurrencyCode>{reference}{}{}\
             <LegalMonetaryTotal><PayableAmount>{euros}.00</PayableAmount></LegalMonetaryTotal></Invoice>",
            party("AccountingSupplierParty", seller),
            party("AccountingCustomerParty", buyer)
        )
    }
}
