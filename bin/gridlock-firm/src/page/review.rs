//! The review of the files on the page: what they hold, and what of that a sending would take.

use std::collections::HashSet;

use anyhow::Result;
use gridlock_book::{Invoice, Side};
use gridlock_bookkeeping::{FileSummary, Import, Money, Problem, Severity, Source};
use gridlock_client::Line;
use gridlock_client::rules::{Files, Key};
use serde_json::{Value, json};

use super::draft::Draft;
use super::{App, SHOWN, names};
use crate::foreseen::Foreseen;
use crate::report::partner_of;
use crate::{reading, report};

impl App {
    pub async fn review(&self) -> Result<Value> {
        let draft = &mut *self.draft.lock().await;
        draft.follow(&self.session)?;
        let is_sent = draft.is_sent(&self.session)?;
        let import = match draft.import.take() {
            Some(current) => current,
            None => {
                let mut import = self.session.import(&draft.sources)?;
                if self.recall_sides(&mut draft.sources, &import)? {
                    import = self.session.import(&draft.sources)?;
                }
                self.session.check_members(&mut import).await?;
                import
            }
        };
        let firm = &self.session.firm;
        let files = reading::files(firm, &draft.given(), &import, draft.booked_through);
        let has_files = !draft.sources.is_empty();
        let mut foreseen =
            Foreseen::of(has_files.then_some(firm), Files { is_as_stated: draft.is_as_stated, ..files })?;
        names::make_legible(&self.session, &mut foreseen.view.lines)?;
        let review = describe(self, draft, is_sent, &import, &foreseen)?;
        draft.import = Some(import);
        draft.view = has_files.then_some(foreseen.view);
        Ok(review)
    }

    /// Gives each file that lacks a side the one on which the book has its invoices. Says whether there was any such.
    fn recall_sides(&self, sources: &mut [Source], import: &Import) -> Result<bool> {
        let without_side = import.findings.iter().filter(|it| it.problem == Problem::UnknownSide);
        let without_side = HashSet::<_>::from_iter(without_side.map(|it| &*it.place.file));
        let mut has_recalled = false;
        for source in sources.iter_mut().filter(|source| without_side.contains(&*source.name)) {
            let rows = self.session.firm.sheet()?.rows;
            let items = self.session.import(&[Source { side: Some(Side::Payable), ..source.clone() }])?.items;
            let remainders = self.session.firm.remainders()?;
            // Both firms may use one number, so that alone shows nothing.
            let is_known = |side, new: &Invoice| {
                let key = Key { side, ..Key::of(new) };
                rows.get(&key).and_then(|row| row.invoice.as_ref()).is_some_and(|old| {
                    let amounts = [Some(&old.amount_cents), remainders.get(&key)];
                    amounts.contains(&Some(&new.amount_cents)) && old.issued == new.issued
                })
            };
            let is_mostly_on =
                |side| 2 * items.iter().filter(|it| is_known(side, &it.invoice)).count() > items.len();
            source.side = match Side::BOTH.map(is_mostly_on) {
                [true, false] => Some(Side::Payable),
                [false, true] => Some(Side::Receivable),
                _ => None,
            };
            has_recalled |= source.side.is_some();
        }
        Ok(has_recalled)
    }
}

/// Amounts go as text, since a JavaScript number is a float.
pub fn shown(invoice: &Invoice) -> Value {
    let mut shown = json!(invoice);
    shown["amount"] = json!(Money::cents(invoice.amount_cents).to_string());
    shown
}

fn describe(app: &App, draft: &Draft, is_sent: bool, import: &Import, foreseen: &Foreseen) -> Result<Value> {
    let Draft { sources, revision, is_as_stated, .. } = draft;
    let Foreseen { view, superseded, taken_as_booked, .. } = foreseen;
    let total = |side| {
        let (count, cents) = view.total(side);
        json!({"count": count, "amount": Money::cents(cents).to_string()})
    };
    let kept_out = Vec::from_iter(view.lines.iter().filter(|line| !line.is_owed()));
    let why_out = |line: &&Line| match &line.held_back {
        Some(held_back) if line.is_out() => held_back.to_string(),
        _ => format!("invoice {} with {} is set off in full", line.invoice.number, partner_of(&line.invoice)),
    };
    let findings = |severity| {
        let all = import.findings.iter().filter(|finding| finding.problem.severity() == severity);
        json!({"count": import.count(severity), "first": all.take(SHOWN).collect::<Vec<_>>()})
    };
    let files_with = |problem| -> Vec<&str> {
        import
            .findings
            .iter()
            .filter(|finding| finding.problem == problem)
            .map(|finding| &*finding.place.file)
            .collect()
    };
    let (without_side, without_columns) =
        (files_with(Problem::UnknownSide), files_with(Problem::UnknownColumns));
    let file = |((summary, source), to_send): ((&FileSummary, &Source), usize)| {
        let mut file = json!(summary);
        file["to_send"] = json!(to_send);
        file["preview"] = json!(summary.preview);
        file["side"] = json!(source.side);
        file["needs_side"] = json!(without_side.contains(&&*source.name));
        file["needs_columns"] = json!(without_columns.contains(&&*source.name));
        file
    };
    let some = |invoices: &[Invoice]| json!({"count": invoices.len(), "first": invoices.iter().take(SHOWN).map(shown).collect::<Vec<_>>()});
    let listed = view.lines.iter().filter(|line| !line.is_out()).map(|line| &line.invoice);
    let changes = if is_sent || sources.is_empty() { None } else { app.session.changes(listed)? };
    let changes = changes.map(|changes| {
        let (before, changed): (Vec<_>, Vec<_>) = changes.changed.into_iter().unzip();
        json!({"added": some(&changes.added), "before": some(&before), "changed": some(&changed), "dropped": some(&changes.dropped)})
    });
    let letters = import.findings.iter().find_map(|finding| match &finding.problem {
        Problem::UnknownEncoding { western, central } => {
            Some([("windows-1252", western), ("windows-1250", central)])
        }
        _ => None,
    });
    Ok(json!({
        "revision": revision,
        "is_sent": is_sent,
        "is_as_stated": is_as_stated,
        "superseded": superseded,
        "taken_as_booked": taken_as_booked.map(report::describe_taken_as_booked),
        "kept_out": {"count": kept_out.len(), "first": Vec::from_iter(kept_out.iter().take(SHOWN).map(why_out))},
        "changes": changes,
        "encodings": letters,
        "encoding": app.session.settings()?.encoding,
        "needs_date_order": import.findings.iter().any(|it| matches!(it.problem, Problem::UnknownDateOrder(_))),
        "date_order": app.session.settings()?.date_order,
        "files": import.files.iter().zip(sources).zip(foreseen.counts_by_file(import)).map(file).collect::<Vec<_>>(),
        "payables": total(Side::Payable),
        "receivables": total(Side::Receivable),
        "findings": {"error": findings(Severity::Error), "warning": findings(Severity::Warning), "left_out": findings(Severity::LeftOut), "note": findings(Severity::Note)},
        "unknown_contacts": import.unknown_contacts.iter().take(SHOWN).collect::<Vec<_>>(),
        "questions": import.questions().into_iter().chain(import.unclear_means()).take(SHOWN).collect::<Vec<_>>(),
        "meanings": app.session.settings()?.meanings,
        "contacts": app.session.settings()?.contacts,
        "runs_to_book": app.session.runs_to_book(import)?,
    }))
}
