//! ISO 20022's camt.053, and camt.052 and camt.054, which have the same entries. It reads versions 2 and later.

use std::collections::HashMap;

use gridlock_book::Side;
use jiff::civil::Date;
use roxmltree::Node;

use super::purpose::{NO_INVOICE_CODES, is_only_a_batch, speaks_of_a_batch};
use crate::Problem;
use crate::evidence::Sighting;
use crate::record::Reading;
use crate::settings::key;
use crate::statement::ACCOUNT;
use crate::words::is_filler;
use crate::xml::{Lines, cents, date, select, text, text_at, whole_text};

pub(crate) const FORMAT: &str = "bank statement (camt)";

const STATEMENTS: [&str; 3] = ["BkToCstmrStmt/Stmt", "BkToCstmrAcctRpt/Rpt", "BkToCstmrDbtCdtNtfctn/Ntfctn"];
const AMOUNTS: [&str; 3] = ["AmtDtls/InstdAmt/Amt", "AmtDtls/TxAmt/Amt", "Amt"];
const TEXTS: [&str; 6] = [
    "RmtInf/Strd/RfrdDocInf/Nb",
    "RmtInf/Strd/RfrdDocInf/RfrdDocNb",
    "RmtInf/Strd/CdtrRefInf/Ref",
    "RmtInf/Strd/CdtrRefInf/CdtrRef",
    "RmtInf/Strd/AddtlRmtInf",
    "AddtlTxInf",
];
const CODES: [&str; 4] = ["BkTxCd/Domn/Fmly/Cd", "BkTxCd/Domn/Fmly/SubFmlyCd", "BkTxCd/Prtry/Cd", "Purp/Cd"];
/// Of a transfer, a direct debit or a cheque that has come back, or has been reversed.
const RETURN_CODES: [&str; 8] = ["RRTN", "UPDD", "ARET", "RPCR", "RCDD", "PRDD", "UPCQ", "AREV"];
const IDS_OF_ENTRY: [&str; 5] = [
    "AcctSvcrRef",
    "AddtlInfInd/MsgId",
    "NtryDtls/Btch/MsgId",
    "NtryDtls/Btch/PmtInfId",
    "NtryDtls/TxDtls/Refs/PmtInfId",
];

/// What one file from a bank holds.
#[derive(Default)]
pub(crate) struct Message {
    pub(super) payments: Vec<Payment>,
    /// Each entry that lists all its payments, by its side, each of its ids, and its cents.
    listed: Vec<(Side, String, u64)>,
    pub(super) pages: Vec<Page>,
    /// How many payments the bank marks as come back.
    pub(super) returns: usize,
    /// The text of each entry that cannot be read.
    pub(super) unread: Vec<String>,
}

/// Money that has left the account, or come into it.
pub(super) struct Payment {
    pub line: usize,
    /// That of the invoices which it may pay.
    pub side: Side,
    /// Unless it is in another currency than the cooperative's.
    pub cents: Option<u64>,
    /// Of its entry, in the account's currency.
    pub booked_cents: u64,
    /// A pending one may have none.
    pub date: Option<Date>,
    /// Of the other party, and of any for which that acts.
    pub names: Vec<String>,
    /// The other party's, or nothing.
    pub account: String,
    /// What the payer or the bank wrote about it, uncut.
    pub texts: Vec<String>,
    /// The payer's own id for it, which may be an invoice's number.
    pub id: String,
    /// The firm's own account.
    pub own_account: String,
    pub sighting: Sighting,
    /// By the bank's code, such as that for wages.
    pub pays_no_invoice: bool,
    /// It stands for payments that its entry does not list.
    pub is_batch: bool,
    /// If another file may list it, as a camt.054 often does for a camt.053: the ids that it has there.
    pub batch_ids: Vec<String>,
}

/// One of the pages into which a bank has split a message or a statement.
pub(super) struct Page {
    pub line: usize,
    pub number: u32,
    pub is_last: bool,
    /// The other pages share one of these. Banks differ in which.
    pub ids: Vec<String>,
    /// What to call the whole.
    pub name: String,
    pub created: Option<Date>,
}

/// The statement, report or notification that has an entry.
struct Origin<'a> {
    message_id: &'a str,
    kind: &'a str,
    account: String,
    /// Its ids and its page.
    name: String,
}

impl Message {
    /// What the listed entries with one id come to, each alone and together.
    pub(super) fn listed_sums(&self) -> impl Iterator<Item = (Side, &String, u64)> {
        let mut totals = HashMap::<_, u64>::new();
        for (side, id, cents) in &self.listed {
            let total = totals.entry((*side, id)).or_default();
            *total = total.saturating_add(*cents);
        }
        let each = self.listed.iter().map(|(side, id, cents)| (*side, id, *cents));
        each.chain(totals.into_iter().map(|((side, id), cents)| (side, id, cents)))
    }
}

impl Payment {
    pub fn has_a_party(&self) -> bool {
        !self.names.is_empty() || !self.account.is_empty()
    }
}

/// Unless the document is something else.
pub(crate) fn read(root: Node, currency: &str) -> Option<Reading> {
    let mut statements = STATEMENTS.map(|path| select(root, path)).into_iter().find(|it| !it.is_empty())?;
    // A setoff is no payment, and is subtracted anyway.
    statements.retain(|&statement| text_at(statement, "Acct/Id/Othr/Id") != ACCOUNT);
    let mut reading = Reading { format: FORMAT, ..Reading::default() };
    let mut message = Message::default();
    let id = text_at(root, "*/GrpHdr/MsgId");
    let created = select(root, "*/GrpHdr/CreDtTm").pop().and_then(|it| date(it).ok()?);
    if let Some(pagination) = select(root, "*/GrpHdr/MsgPgntn").pop() {
        let ids = statements.iter().flat_map(|&it| ids_of_statement(it)).chain([id.clone()]);
        let ids = ids.map(|it| format!("message {it}")).collect();
        message.pages.extend(page(pagination, Lines::default().of_next(pagination), ids, &id, created));
    }
    let mut lines = Lines::default();
    for statement in statements {
        let paginations = ["StmtPgntn", "RptPgntn", "NtfctnPgntn"].map(|path| select(statement, path).pop());
        if let Some(pagination) = paginations.into_iter().flatten().next() {
            let (line, ids) = (lines.of_next(statement), ids_of_statement(statement));
            message.pages.extend(page(pagination, line, ids, &text_at(statement, "Id"), created));
        }
        let page = message.pages.last().map(|it| it.number);
        let origin = Origin {
            message_id: &id,
            kind: statement.tag_name().name(),
            account: key(&text_at(statement, "Acct/Id")),
            name: format!("{:?} {page:?}", ids_of_statement(statement)),
        };
        for entry in select(statement, "Ntry") {
            let line = lines.of_next(entry);
            if let Err(problem) = read_entry(entry, line, currency, &origin, &mut message) {
                reading.problems.push((line, problem));
                message.unread.push(entry.descendants().filter(Node::is_text).map(text).collect());
            }
        }
    }
    Some(Reading { message: Some(message), ..reading })
}

fn page(pagination: Node, line: usize, ids: Vec<String>, id: &str, created: Option<Date>) -> Option<Page> {
    let number = text_at(pagination, "PgNb").parse().ok()?;
    let name = created.map_or_else(|| key(id), |date| format!("{} on {date}", key(id)));
    Some(Page { line, number, is_last: is_set(pagination, "LastPgInd"), ids, name, created })
}

fn ids_of_statement(statement: Node) -> Vec<String> {
    let account = key(&text_at(statement, "Acct/Id"));
    let id = |path| Some(format!("{account} {path} {}", text(select(statement, path).pop()?)));
    ["Id", "ElctrncSeqNb"].into_iter().filter_map(id).collect()
}

fn read_entry(
    entry: Node,
    line: usize,
    currency: &str,
    origin: &Origin,
    message: &mut Message,
) -> Result<(), Problem> {
    let transactions = select(entry, "NtryDtls/TxDtls");
    let is_returned =
        is_a_return(entry) || (!transactions.is_empty() && transactions.iter().all(|&it| is_a_return(it)));
    let side = side(entry)
        .or(is_returned.then_some(Side::Payable))
        .ok_or(Problem::Missing("payment's direction"))?;
    let dates = ["BookgDt/*", "ValDt/*"].into_iter().flat_map(|path| select(entry, path)).map(date);
    let date = dates.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().max();
    let booked = select(entry, "Amt").pop();
    let booked_cents = booked.and_then(|it| cents(it).ok()).map_or(0, i64::unsigned_abs);
    // A bank may give an entry another reference once it is booked.
    let source = format!("{} {}", origin.kind, text_at(entry, "Sts") == "PDNG");
    let entry_codes = codes(entry);
    // `is_all` if it stands for the whole entry.
    let payment = |node, is_all: bool, is_batch: bool| {
        let side = self::side(node).unwrap_or(side);
        let mut cents = amount(node, currency)?;
        let mut texts = texts(node);
        if is_all {
            cents = cents.or(amount(entry, currency)?);
            texts.extend(select(entry, "AddtlNtryInf").into_iter().map(whole_text));
        }
        texts.retain(|it| !is_filler(it));
        let references = [text_at(entry, "AcctSvcrRef"), text_at(node, "Refs/AcctSvcrRef")];
        let reference = references.into_iter().find(|it| !it.is_empty() && !is_filler(it));
        Ok::<_, Problem>(Payment {
            line,
            side,
            cents,
            booked_cents,
            date,
            names: names(node, side),
            account: account(node, side),
            id: text_at(node, "Refs/EndToEndId"),
            own_account: origin.account.clone(),
            sighting: Sighting {
                source: source.clone(),
                reference: reference.unwrap_or_else(|| origin.name.clone()),
            },
            pays_no_invoice: codes(node)
                .iter()
                .chain(&entry_codes)
                .any(|it| NO_INVOICE_CODES.has_exactly(it)),
            texts,
            is_batch,
            batch_ids: Vec::new(),
        })
    };
    let is_single = transactions.len() <= 1;
    let nodes = if transactions.is_empty() { &[entry][..] } else { &transactions };
    message.returns += nodes.iter().filter(|&&it| is_returned || is_a_return(it)).count();
    // The payment that it takes back may be made again, so its invoice stays out.
    if is_returned {
        return Ok(());
    }
    let listed = nodes.iter().filter(|&&it| !is_a_return(it)).map(|&it| payment(it, is_single, false));
    let mut payments = listed.collect::<Result<Vec<_>, _>>()?;

    let mut ids = Vec::from_iter(IDS_OF_ENTRY.iter().flat_map(|path| select(entry, path)).map(text));
    let is_batch = !lists_all(entry, &transactions, &payments);
    let has_details =
        !is_single || payments.iter().any(Payment::has_a_party) || has(entry, "NtryDtls/TxDtls/RmtInf");
    ids.extend((has_details && !is_batch).then(|| origin.message_id.to_owned()));
    ids.retain(|it| !is_filler(it));
    ids.sort();
    ids.dedup();
    if is_batch {
        // One transaction without a party only describes the batch.
        let is_of_batch = is_single && !payments.iter().any(Payment::has_a_party);
        payments.retain(|_| !is_of_batch);
        let whole = payment(if is_of_batch { nodes[0] } else { entry }, true, true)?;
        payments.push(Payment { cents: amount(entry, currency)?, batch_ids: ids, ..whole });
    } else if has_details {
        message.listed.extend(ids.into_iter().map(|id| (side, id, booked_cents)));
    } else if let [only] = &mut payments[..] {
        only.batch_ids = ids;
    }
    message.payments.extend(payments);
    Ok(())
}

/// Whether an entry shows each payment that it stands for. All that marks a batch is optional.
fn lists_all(entry: Node, transactions: &[Node], payments: &[Payment]) -> bool {
    let counts = select(entry, "NtryDtls/Btch/NbOfTxs").into_iter().filter_map(|it| text(it).parse().ok());
    let count = counts.reduce(usize::saturating_add);
    let is_marked = has(entry, "NtryDtls/Btch") || has(entry, "AddtlInfInd");
    match (count, payments) {
        (Some(count), _) => count <= transactions.len().max(1),
        (None, [only]) if !only.has_a_party() && only.texts.iter().any(|it| speaks_of_a_batch(it)) => false,
        (None, [only]) if !only.has_a_party() && is_marked => false,
        (None, [only]) if only.account.is_empty() && only.names.iter().any(|it| is_only_a_batch(it)) => false,
        (None, [_]) if !is_marked => true,
        (None, [only]) if only.names.iter().any(|it| speaks_of_a_batch(it)) => false,
        (None, _) => !falls_short(entry, transactions).unwrap_or(false),
    }
}

/// Whether the transactions and the bank's charges come to less than their entry, if all have amounts in its currency.
fn falls_short(entry: Node, transactions: &[Node]) -> Option<bool> {
    let booked = select(entry, "Amt").pop()?;
    let currency = booked.attribute("Ccy")?;
    let amounts = transactions.iter().map(|&it| amount(it, currency).ok()?).collect::<Option<Vec<_>>>()?;
    let charges =
        ["Chrgs/Amt", "Chrgs/Rcrd/Amt", "NtryDtls/TxDtls/Chrgs/Amt", "NtryDtls/TxDtls/Chrgs/Rcrd/Amt"];
    let charges = charges.iter().flat_map(|path| select(entry, path)).filter_map(|it| cents(it).ok());
    let listed = amounts.into_iter().chain(charges.map(i64::unsigned_abs)).fold(0, u64::saturating_add);
    Some(listed < cents(booked).ok()?.unsigned_abs())
}

/// Of an entry or a transaction. A reversal is one too.
fn is_a_return(node: Node) -> bool {
    is_set(node, "RvslInd")
        || !text_at(node, "RtrInf").is_empty()
        || codes(node).iter().any(|code| RETURN_CODES.contains(&code.as_str()))
}

fn has(node: Node, path: &str) -> bool {
    !select(node, path).is_empty()
}

fn is_set(node: Node, path: &str) -> bool {
    ["true", "1"].contains(&&*text_at(node, path))
}

fn codes(node: Node) -> Vec<String> {
    CODES.iter().map(|path| text_at(node, path)).collect()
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
        .filter_map(|party| {
            ["Nm", "Pty/Nm", "Agt/FinInstnId/Nm"].iter().find_map(|path| select(party, path).pop())
        })
        .map(text)
        .filter(|name| !is_filler(name))
        .collect()
}

fn account(transaction: Node, side: Side) -> String {
    let paths = match side {
        Side::Payable => ["RltdPties/CdtrAcct/Id/IBAN", "RltdPties/CdtrAcct/Id/Othr/Id"],
        Side::Receivable => ["RltdPties/DbtrAcct/Id/IBAN", "RltdPties/DbtrAcct/Id/Othr/Id"],
    };
    paths.map(|path| text_at(transaction, path)).concat()
}

pub(super) fn texts(transaction: Node) -> Vec<String> {
    let mut texts = Vec::from_iter(select(transaction, "RmtInf/Ustrd").into_iter().map(whole_text));
    if texts.len() > 1 {
        // Some banks break the lines in the middle of a number.
        texts.push(texts.concat());
    }
    texts.extend(TEXTS.iter().flat_map(|path| select(transaction, path)).map(whole_text));
    texts
}
