//! The setoffs as a bank's statement of the clearing account, which opens and closes at zero.

use gridlock_book::Side;

use super::{Heading, Row, Statement, StatementError};
use crate::Money;
use crate::markup::{element, group, text};

/// The number of the clearing account.
pub(crate) const ACCOUNT: &str = "GRIDLOCK";

const OFX_HEADER: &str = "OFXHEADER:100\r\nDATA:OFXSGML\r\nVERSION:103\r\nSECURITY:NONE\r\nENCODING:UTF-8\r\n\
    CHARSET:NONE\r\nCOMPRESSION:NONE\r\nOLDFILEUID:NONE\r\nNEWFILEUID:NONE\r\n\r\n";

/// One setoff, or the line that ends them.
struct Entry<'a> {
    side: Side,
    firm: &'a str,
    /// No other setoff of the firm's has it, and it is the same whichever computer writes it.
    reference: String,
    amount: String,
    /// For a person.
    description: String,
    /// For a ledger's rule. Other firms choose names and numbers, so it comes last.
    ids: String,
}

impl Entry<'_> {
    /// If there is too little room, the description is cut, and not the ids.
    fn remittance(&self, path: &str, max_chars: usize) -> String {
        let description = self.description.chars().take(max_chars.saturating_sub(self.ids.chars().count()));
        text(path, &String::from_iter(description.chain(self.ids.chars())), max_chars)
    }
}

impl Statement {
    /// As ISO 20022's camt.053.001.02.
    pub fn to_camt(&self) -> Result<String, StatementError> {
        let Heading { cooperative, currency, run, date, .. } = &self.heading;
        let id = format!("GL{run}");
        let created = element("CreDtTm", format!("{date}T00:00:00"));
        let amount = format!("Amt Ccy=\"{}\"", html_escape::encode_double_quoted_attribute(currency));
        let account = [element("Id/Othr/Id", ACCOUNT), text("Ccy", currency, 3), text("Nm", cooperative, 70)];
        let mut statement = vec![
            element("Id", &id),
            element("ElctrncSeqNb", run.to_string()),
            created.clone(),
            group("Acct", &account),
        ];
        for code in ["OPBD", "CLBD"] {
            let balance = [
                element("Tp/CdOrPrtry/Cd", code),
                element(&amount, "0.00"),
                element("CdtDbtInd", "CRDT"),
                element("Dt/Dt", date),
            ];
            statement.push(group("Bal", &balance));
        }
        for it in self.entries()? {
            let (direction, party) = match it.side {
                Side::Payable => ("DBIT", "RltdPties/Cdtr/Nm"),
                Side::Receivable => ("CRDT", "RltdPties/Dbtr/Nm"),
            };
            let details = [
                group("Refs", &[element("AcctSvcrRef", &it.reference), element("EndToEndId", &it.reference)]),
                text(party, it.firm, 140),
                it.remittance("RmtInf/Ustrd", 140),
            ];
            let entry = [
                element("NtryRef", &it.reference),
                element(&amount, &it.amount),
                element("CdtDbtInd", direction),
                element("Sts", "BOOK"),
                element("BookgDt/Dt", date),
                element("ValDt/Dt", date),
                element("AcctSvcrRef", &it.reference),
                element("BkTxCd/Prtry/Cd", "SETOFF"),
                group("NtryDtls/TxDtls", &details),
                it.remittance("AddtlNtryInf", 500),
            ];
            statement.push(group("Ntry", &entry));
        }
        let root = "Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.053.001.02\"/BkToCstmrStmt";
        let message = [group("GrpHdr", &[element("MsgId", &id), created]), group("Stmt", &statement)];
        Ok(format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n{}", group(root, &message)))
    }

    /// As OFX 1.0.3.
    pub fn to_ofx(&self) -> Result<String, StatementError> {
        let Heading { currency, run, date, .. } = &self.heading;
        // Times are in UTC, and midnight would be the day before further west.
        let noon = date.replace('-', "") + "120000";
        let mut transactions = vec![element("DTSTART", &noon), element("DTEND", &noon)];
        for it in self.entries()? {
            let (kind, sign) = match it.side {
                Side::Payable => ("DEBIT", "-"),
                Side::Receivable => ("CREDIT", ""),
            };
            let transaction = [
                element("TRNTYPE", kind),
                element("DTPOSTED", &noon),
                element("TRNAMT", format!("{sign}{}", it.amount)),
                element("FITID", &it.reference),
                text("NAME", it.firm, 32),
                it.remittance("MEMO", 255),
            ];
            transactions.push(group("STMTTRN", &transaction));
        }
        let account =
            [element("BANKID", ACCOUNT), element("ACCTID", ACCOUNT), element("ACCTTYPE", "CHECKING")];
        let statement = [
            text("CURDEF", currency, 3),
            group("BANKACCTFROM", &account),
            group("BANKTRANLIST", &transactions),
            group("LEDGERBAL", &[element("BALAMT", "0.00"), element("DTASOF", &noon)]),
        ];
        let success = group("STATUS", &[element("CODE", "0"), element("SEVERITY", "INFO")]);
        let sign_on = [success.clone(), element("DTSERVER", &noon), element("LANGUAGE", "ENG")];
        let response = [element("TRNUID", format!("GL{run}")), success, group("STMTRS", &statement)];
        let messages = [group("SIGNONMSGSRSV1/SONRS", &sign_on), group("BANKMSGSRSV1/STMTTRNRS", &response)];
        Ok(OFX_HEADER.to_owned() + &group("OFX", &messages))
    }

    fn entries(&self) -> Result<Vec<Entry<'_>>, StatementError> {
        if self.heading.summed_from.is_some() {
            return Err(StatementError::Sum);
        }
        let run = self.heading.run;
        let mut rows = Vec::from_iter(self.invoices.iter().filter(|row| row.sums.setoff_cents > 0));
        rows.sort_by_key(|row| (row.side, &row.counterparty, &row.number));
        let entries = rows.into_iter().zip(1..).map(|(row, serial)| {
            let Row { counterparty, number, ledger_id, sums, .. } = row;
            let id = ledger_id.as_ref().unwrap_or(number).replace('|', " ");
            Entry {
                side: row.side,
                firm: row.firm(),
                reference: format!("GL{run}-{serial}"),
                amount: format!("{:#}", Money::cents(sums.setoff_cents)),
                description: format!("Gridlock run {run}, invoice {number}"),
                ids: format!(" | {counterparty} | {id}"),
            }
        });
        // Tryton checks no reference, but a rule there can find out whether it has seen this text before. Its
        // companies share what it has seen, so the text differs between firms. The rule admits only digits.
        let end = Entry {
            side: Side::Receivable,
            firm: "Gridlock",
            reference: format!("GL{run}-END"),
            amount: format!("{:#}", Money::cents(0)),
            description: format!("End of Gridlock run {run}{:09}", checksum(&self.heading.firm)),
            ids: String::new(),
        };
        Ok(entries.chain([end]).collect())
    }
}

/// Nine digits: the id's bytes as a number, modulo a prime.
fn checksum(id: &str) -> u64 {
    id.bytes().fold(0, |sum, byte| (sum * 256 + u64::from(byte)) % 999_999_937)
}
