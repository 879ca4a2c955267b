//! What files hold and how that differs from the last book, in words and as JSON.

use std::fmt::Write;

use anyhow::Result;
use gridlock_book::{Invoice, Side};
use gridlock_bookkeeping::{Differences, Import, Money, Problem, Severity, one_line};
use serde_json::{Value, json};

use super::count;
use crate::partner_list::name;

const CHANGES_SHOWN: usize = 50;
/// A row may have four, and each takes kilobytes as JSON.
const FINDINGS_IN_JSON: usize = 10_000;

pub fn summary(import: &Import, changes: Option<&Differences>) -> Value {
    json!({
        "changes": changes,
        "payables": import.total(Side::Payable),
        "receivables": import.total(Side::Receivable),
        "files": import.files,
        "findings": import.findings[..import.findings.len().min(FINDINGS_IN_JSON)],
        "more_findings": import.findings.len().saturating_sub(FINDINGS_IN_JSON),
        "unknown_contacts": import.unknown_contacts,
    })
}

pub fn describe(import: &Import, changes: Option<&Differences>) -> Result<String> {
    let mut text = String::new();
    let (einvoices, others): (Vec<_>, Vec<_>) = import.files.iter().partition(|file| file.is_einvoice());
    for file in others {
        if file.is_bank_statement() {
            let name = one_line(&file.name);
            writeln!(
                text,
                "{name}: {}. A list of open items speaks for the payments before its own day",
                file.format
            )?;
            continue;
        }
        write!(text, "{}: {}, {} read", one_line(&file.name), file.format, count(file.invoices, "invoice"))?;
        match file.other_lines.len() {
            0 | 1 => writeln!(text)?,
            lines => writeln!(text, ", {lines} lines of headings, totals or further items")?,
        }
    }
    if !einvoices.is_empty() {
        let used: usize = einvoices.iter().map(|file| file.invoices).sum();
        writeln!(text, "{}, {used} read as debts", count(einvoices.len(), "e-invoice"))?;
    }
    for findings in import.findings.chunk_by(|a, b| a.problem.severity() == b.problem.severity()) {
        text += match findings[0].problem.severity() {
            Severity::Error => "\nErrors:\n",
            Severity::Warning => "\nWarnings:\n",
            Severity::LeftOut => "\nLeft out:\n",
            Severity::Note => "\nNotes:\n",
        };
        findings.iter().try_for_each(|finding| writeln!(text, "  {finding}"))?;
    }

    let has = |problem| import.findings.iter().any(|finding| finding.problem == problem);
    let mut hints = Vec::new();
    if !import.unknown_contacts.is_empty() {
        hints.push(format!(
            "{} contact NAME ID    (or NAME --not-a-member, or --from CONTACTS.csv)",
            crate::program()
        ));
    }
    if has(Problem::UnknownColumns) {
        hints.push(format!(
            "{} columns --name HEADER --number HEADER --amount HEADER --for FILE",
            crate::program()
        ));
    }
    if import.findings.iter().any(|finding| matches!(finding.problem, Problem::UnknownEncoding { .. })) {
        hints.push(format!("{} encoding windows-1250    (or windows-1252)", crate::program()));
    }
    if import.findings.iter().any(|finding| matches!(finding.problem, Problem::UnknownDateOrder(_))) {
        hints.push(format!("{} dates day-first    (or month-first)", crate::program()));
    }
    if has(Problem::UnknownSide) {
        hints.push("put --payables or --receivables before the file's name".into());
    }
    if !hints.is_empty() {
        writeln!(text, "\nTo put these right:\n  {}", hints.join("\n  "))?;
    }
    if let Some(changes) = changes {
        text += &describe_changes(changes)?;
    }
    Ok(text.trim_end().to_owned())
}

fn describe_changes(changes: &Differences) -> Result<String> {
    let Differences { agreed, added, changed, dropped } = changes;
    let mut text = format!(
        "\nAgainst your last book: {} new, {} changed, {} dropped, {agreed} unchanged.\n",
        added.len(),
        changed.len(),
        dropped.len()
    );
    let money = |invoice: &Invoice| Money::cents(invoice.amount_cents).to_string();
    let lines = (dropped.iter().map(|it| ("Dropped", it, money(it))))
        .chain(changed.iter().map(|(old, new)| ("Changed", new, format!("{} to {}", money(old), money(new)))))
        .chain(added.iter().map(|it| ("New", it, money(it))));
    for (what, invoice, amounts) in lines.take(CHANGES_SHOWN) {
        writeln!(text, "  {what:<8} {} with {}, {amounts}", name(invoice), invoice.counterparty)?;
    }
    if added.len() + changed.len() + dropped.len() > CHANGES_SHOWN {
        text += "  --json lists them all.\n";
    }
    Ok(text)
}
