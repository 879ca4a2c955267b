//! ISO 20022's camt.053, and camt.052 and camt.054, which have the same entries. It reads versions 2 and later.

use gridlock_book::Side;
use roxmltree::Node;

use super::Payment;
use crate::Problem;
use crate::record::Reading;
use crate::statement::ACCOUNT;
use crate::xml::{Lines, cents, date, select, text, text_at};

pub(crate) const FORMAT: &str = "bank statement (camt)";

const STATEMENTS: [&str; 3] = ["BkToCstmrStmt/Stmt", "BkToCstmrAcctRpt/Rpt", "BkToCstmrDbtCdtNtfctn/Ntfctn"];
const AMOUNTS: [&str; 3] = ["AmtDtls/InstdAmt/Amt", "AmtDtls/TxAmt/Amt", "Amt"];
const REFERENCES: [&str; 5] = [
    "RmtInf/Strd/RfrdDocInf/Nb",
    "RmtInf/Strd/CdtrRefInf/Ref",
    "RmtInf/Strd/AddtlRmtInf",
    "Refs/EndToEndId",
    "AddtlTxInf",
];

/// Unless the document is something else.
pub(crate) fn read(root: Node, currency: &str) -> Option<Reading> {
    let mut statements = STATEMENTS.map(|path| select(root, path)).into_iter().find(|it| !it.is_empty())?;
    // A setoff is no payment, and is subtracted anyway.
    statements.retain(|&statement| text_at(statement, "Acct/Id/Othr/Id") != ACCOUNT);
    let mut reading = Reading { format: FORMAT, ..Reading::default() };
    let mut lines = Lines::default();
    for entry in statements.into_iter().flat_map(|statement| select(statement, "Ntry")) {
        let line = lines.of_next(entry);
        match payments(entry, line, currency) {
            Ok(payments) => reading.payments.extend(payments),
            Err(problem) => reading.problems.push((line, problem)),
        }
    }
    Some(reading)
}

fn payments(entry: Node, line: usize, currency: &str) -> Result<Vec<Payment>, Problem> {
    // The payment that it takes back may be made again, so its invoice stays out.
    if ["true", "1"].contains(&&*text_at(entry, "RvslInd")) {
        return Ok(Vec::new());
    }
    let side = side(entry).ok_or(Problem::Missing("payment's direction"))?;
    let dates = ["BookgDt/*", "ValDt/*"].into_iter().flat_map(|path| select(entry, path)).map(date);
    let date = dates.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().max();
    let transactions = select(entry, "NtryDtls/TxDtls");
    let stated = select(entry, "NtryDtls/Btch/NbOfTxs").into_iter().filter_map(|it| text(it).parse().ok());
    let stated = stated.fold(0, usize::saturating_add);
    if stated > transactions.len().max(1) {
        return Err(Problem::Batch(stated));
    }
    let is_single = transactions.len() <= 1;
    let payment = |transaction| {
        let side = self::side(transaction).unwrap_or(side);
        let mut cents = amount(transaction, currency)?;
        let mut texts = texts(transaction);
        if is_single {
            cents = cents.or(amount(entry, currency)?);
            texts.push(text_at(entry, "AddtlNtryInf"));
        }
        Ok(Payment {
            line,
            side,
            cents,
            date,
            names: names(transaction, side),
            account: account(transaction, side),
            texts,
        })
    };
    if transactions.is_empty() { vec![entry] } else { transactions }.into_iter().map(payment).collect()
}

fn side(node: Node) -> Option<Side> {
    match &*text_at(node, "CdtDbtInd") {
        "DBIT" => Some(Side::Payable),
        "CRDT" => Some(Side::Receivable),
        _ => None,
    }
}

fn amount(node: Node, currency: &str) -> Result<Option<u64>, Problem> {
    let mut amounts = AMOUNTS.iter().flat_map(|path| select(node, path));
    let amount = amounts.find(|it| it.attribute("Ccy") == Some(currency));
    Ok(amount.map(cents).transpose()?.map(i64::unsigned_abs))
}

fn names(transaction: Node, side: Side) -> Vec<String> {
    let roles = match side {
        Side::Payable => ["RltdPties/Cdtr", "RltdPties/UltmtCdtr"],
        Side::Receivable => ["RltdPties/Dbtr", "RltdPties/UltmtDbtr"],
    };
    let parties = roles.into_iter().filter_map(|role| select(transaction, role).pop());
    parties
        .filter_map(|party| select(party, "Nm").pop().or(select(party, "Pty/Nm").pop()))
        .map(text)
        .collect()
}

fn account(transaction: Node, side: Side) -> String {
    let paths = match side {
        Side::Payable => ["RltdPties/CdtrAcct/Id/IBAN", "RltdPties/CdtrAcct/Id/Othr/Id"],
        Side::Receivable => ["RltdPties/DbtrAcct/Id/IBAN", "RltdPties/DbtrAcct/Id/Othr/Id"],
    };
    paths.map(|path| text_at(transaction, path)).concat()
}

fn texts(transaction: Node) -> Vec<String> {
    let mut texts = Vec::from_iter(select(transaction, "RmtInf/Ustrd").into_iter().map(text));
    if texts.len() > 1 {
        // Some banks break the lines in the middle of a number.
        texts.push(texts.concat());
    }
    texts.extend(REFERENCES.iter().flat_map(|path| select(transaction, path)).map(text));
    texts
}
