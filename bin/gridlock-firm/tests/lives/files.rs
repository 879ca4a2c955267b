//! The files that a firm's other software writes: CSV exports, UBL invoices and notes, camt.053 statements and pain.001 proposals.

use jiff::{ToSpan, civil::date};

use crate::ledger::{DEBTOR, Debt, Means, Number};

pub const SIDES: [&str; 2] = ["payable", "receivable"];

pub fn id(firm: usize) -> String {
    format!("F{firm}")
}

/// Without digits, which a bank entry's text could be taken to quote.
pub fn name(firm: usize) -> String {
    const SYLLABLES: [&str; 10] = ["ba", "de", "fi", "go", "ku", "la", "me", "ni", "po", "ru"];
    format!(
        "Ka{}n GmbH",
        String::from_iter(firm.to_string().bytes().map(|it| SYLLABLES[usize::from(it - b'0')]))
    )
}

/// An IBAN.
pub fn account(firm: usize) -> String {
    let number = 370_400_440_532_013_000 + firm as u128;
    format!("DE{:02}{number}", 98 - (number * 1_000_000 + 131_400) % 97)
}

/// Day 0 is the cooperative's first.
pub fn day(day: i32) -> String {
    (date(2027, 1, 10) + day.days()).to_string()
}

pub fn money(cents: i64) -> String {
    format!("{}{}.{:02}", if cents < 0 { "-" } else { "" }, cents.abs() / 100, cents.abs() % 100)
}

/// A row of an export.
pub fn row(debt: &Debt, role: usize, number: &str, cents: i64) -> String {
    let partner = debt.firms[1 - role];
    let [issued, due] = [debt.issued, debt.due].map(day);
    format!("{},{},{},{number},{},{issued},{due}\n", SIDES[role], id(partner), name(partner), money(cents))
}

/// Every other firm saves it as a German spreadsheet does.
pub fn export(firm: usize, rows: &str, booked: Option<u64>) -> String {
    let booked = booked.map_or(String::new(), |run| format!("payable,Gridlock,,Gridlock run {run},0.01,,\n"));
    let csv = format!("side,counterparty,name,number,amount,issued,due\n{rows}{booked}");
    match firm % 2 {
        0 => csv,
        _ => format!("\u{feff}{}", csv.replace(',', ";").replace('.', ",").replace('\n', "\r\n")),
    }
}

pub fn invoice(debt: &Debt, (number, cents): (Number, i64)) -> String {
    let means = match debt.means {
        Means::Unsaid => String::new(),
        Means::Transfer => format!(
            "<PaymentMeans><PaymentMeansCode>58</PaymentMeansCode><PayeeFinancialAccount><ID>{}</ID>\
             </PayeeFinancialAccount></PaymentMeans>",
            account(debt.firms[1])
        ),
        Means::Debit => "<PaymentMeans><PaymentMeansCode>59</PaymentMeansCode></PaymentMeans>".into(),
    };
    let due = format!("<DueDate>{}</DueDate>{means}", day(debt.due));
    ubl(debt, &number.to_string(), debt.issued, 380, &due, cents)
}

/// For the debt's event at this place.
pub fn note(debt: &Debt, place: usize) -> String {
    let event = &debt.events[place];
    let reference = event.names.map_or(String::new(), |it| {
        format!("<BillingReference><InvoiceDocumentReference><ID>{it}</ID></InvoiceDocumentReference></BillingReference>")
    });
    ubl(debt, &format!("GS{}{place:02}", 5000 + debt.id), event.day, 381, &reference, event.stated_cents)
}

fn ubl(debt: &Debt, number: &str, issued: i32, type_code: u32, more: &str, cents: i64) -> String {
    let party = |role, firm| {
        format!(
            "<{role}><Party><PartyTaxScheme><CompanyID>{}</CompanyID><TaxScheme><ID>VAT</ID></TaxScheme></PartyTaxScheme>\
             <PartyLegalEntity><RegistrationName>{}</RegistrationName></PartyLegalEntity></Party></{role}>",
            id(firm),
            name(firm)
        )
    };
    let [buyer, seller] = debt.firms;
    format!(
        "<Invoice><ID>{number}</ID><IssueDate>{}</IssueDate><InvoiceTypeCode>{type_code}</InvoiceTypeCode>\
         <DocumentCurrencyCode>EUR</DocumentCurrencyCode>{more}{}{}\
         <LegalMonetaryTotal><PayableAmount>{}</PayableAmount></LegalMonetaryTotal></Invoice>",
        day(issued),
        party("AccountingSupplierParty", seller),
        party("AccountingCustomerParty", buyer),
        money(cents)
    )
}

/// The bank entry of the debt's event at this place.
pub fn payment(debt: &Debt, role: usize, place: usize) -> String {
    let event = &debt.events[place];
    let party = if event.has_a_strange_name[role] { "J. Miller".into() } else { name(debt.firms[1 - role]) };
    let text = event.names.map_or("On account".into(), |it| format!("Invoice {it}"));
    entry(&format!("P{}X{place}", debt.id), role, event.day, event.stated_cents, &party, &text)
}

/// One that has nothing to do with any invoice.
pub fn strangers_payment(role: usize, booked_on: i32) -> String {
    entry(&format!("S{booked_on}X{role}"), role, booked_on, 4_321, "T. Smith", "Thank you")
}

fn entry(reference: &str, role: usize, booked_on: i32, cents: i64, party: &str, text: &str) -> String {
    let (direction, other) = if role == DEBTOR { ("DBIT", "Cdtr") } else { ("CRDT", "Dbtr") };
    format!(
        "<Ntry><Amt Ccy='EUR'>{}</Amt><CdtDbtInd>{direction}</CdtDbtInd><Sts>BOOK</Sts><BookgDt><Dt>{}</Dt></BookgDt>\
         <AcctSvcrRef>{reference}</AcctSvcrRef><NtryDtls><TxDtls><RltdPties><{other}><Nm>{party}</Nm></{other}></RltdPties>\
         <RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>",
        money(cents),
        day(booked_on)
    )
}

pub fn statement(entries: &str) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.02'><BkToCstmrStmt><Stmt>{entries}</Stmt>\
         </BkToCstmrStmt></Document>"
    )
}

/// Of a [`proposal`]. Each later transfer has the next line.
pub const FIRST_TRANSFERS_LINE: u64 = 2;

/// A ledger's pain.001, with a transfer for each supplier, number and amount.
pub fn proposal(today: i32, transfers: impl Iterator<Item = (usize, Number, i64)>) -> String {
    let transfer = |(supplier, number, cents)| {
        format!(
            "\n<CdtTrfTxInf><Amt><InstdAmt Ccy='EUR'>{}</InstdAmt></Amt><Cdtr><Nm>{}</Nm></Cdtr>\
             <RmtInf><Ustrd>{number}</Ustrd></RmtInf></CdtTrfTxInf>",
            money(cents),
            name(supplier)
        )
    };
    format!(
        "<Document><CstmrCdtTrfInitn><GrpHdr><MsgId>P{today}</MsgId></GrpHdr><PmtInf>{}</PmtInf></CstmrCdtTrfInitn></Document>",
        String::from_iter(transfers.map(transfer))
    )
}
