//! The review of the files on the page: what they hold, and what of that a sending would take.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use gridlock_book::{Invoice, Side};
use gridlock_bookkeeping::{FileSummary, Import, Item, Money, Problem, Severity, Source};
use gridlock_client::rules::{Change, Files, Key};
use gridlock_client::{Error, HeldBack};
use gridlock_protocol::RunId;
use serde_json::{Value, json};

use super::draft::Draft;
use super::names::place_in_a_list;
use super::{App, SHOWN};
use crate::{reading, report};

/// What the rules would make of the files.
#[derive(Default)]
struct Foreseen {
    to_send: Vec<Item>,
    /// What stays out by the firm's own word.
    kept_out: Vec<HeldBack>,
    /// A sentence for each export that is left out for a newer one.
    superseded: Vec<String>,
}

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
        let foreseen =
            if draft.sources.is_empty() { Foreseen::default() } else { self.foresee(draft, &import)? };
        let review = describe(self, draft, is_sent, &import, &foreseen)?;
        draft.import = Some(import);
        draft.to_send = foreseen.to_send;
        Ok(review)
    }

    fn foresee(&self, draft: &Draft, import: &Import) -> Result<Foreseen> {
        let firm = &self.session.firm;
        let files = reading::files(firm, &draft.given(), import, None);
        let mut files = Files { is_as_stated: draft.is_as_stated, ..files };
        let superseded = report::describe_superseded(&files);
        let mut to_send = import.items.clone();
        if !superseded.is_empty() {
            files.take_the_superseded();
            let mut left =
                Vec::from_iter(files.exports.iter().flat_map(|it| &it.invoices).chain(&files.einvoices));
            left.sort_by_key(|it| std::cmp::Reverse(it.amount_cents));
            let lowest = HashMap::<_, _>::from_iter(left.into_iter().map(|it| (Key::of(it), it)));
            to_send.retain_mut(|item| {
                lowest.get(&Key::of(&item.invoice)).map(|it| item.invoice.clone_from(it)).is_some()
            });
        }
        // Their dates and what is booked are questions for the sending.
        let files = Files { is_as_stated: true, booked: Some(RunId(0)), ..files };
        let mut kept_out = match firm.preview(Change::Files(files), None) {
            Err(Error::Rejected(_) | Error::File { .. }) => Vec::new(),
            preview => preview?.held_back,
        };
        kept_out.retain(|it| it.reason.is_final());
        let keys = HashSet::<_>::from_iter(kept_out.iter().map(|it| Key::of(&it.invoice)));
        to_send.retain(|item| keys.is_empty() || !keys.contains(&Key::of(&item.invoice)));
        to_send.sort_by_cached_key(|item| place_in_a_list(&item.invoice));
        Ok(Foreseen { to_send, kept_out, superseded })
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
    let Foreseen { to_send, kept_out, superseded } = foreseen;
    let total = |side| {
        let amounts = || {
            to_send.iter().filter(|it| it.invoice.side == side).map(|it| u128::from(it.invoice.amount_cents))
        };
        json!({"count": amounts().count(), "amount": Money::total(amounts().sum()).to_string()})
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
    let file = |(summary, source): (&FileSummary, &Source)| {
        let mut file = json!(summary);
        file["preview"] = json!(summary.preview);
        file["side"] = json!(source.side);
        file["needs_side"] = json!(without_side.contains(&&*source.name));
        file["needs_columns"] = json!(without_columns.contains(&&*source.name));
        file
    };
    let some = |invoices: &[Invoice]| json!({"count": invoices.len(), "first": invoices.iter().take(SHOWN).map(shown).collect::<Vec<_>>()});
    let changes = if is_sent || sources.is_empty() { None } else { app.session.changes(to_send)? };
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
        "kept_out": {"count": kept_out.len(), "first": Vec::from_iter(kept_out.iter().take(SHOWN).map(ToString::to_string))},
        "changes": changes,
        "encodings": letters,
        "encoding": app.session.settings()?.encoding,
        "needs_date_order": import.findings.iter().any(|it| matches!(it.problem, Problem::UnknownDateOrder(_))),
        "date_order": app.session.settings()?.date_order,
        "files": import.files.iter().zip(sources).map(file).collect::<Vec<_>>(),
        "payables": total(Side::Payable),
        "receivables": total(Side::Receivable),
        "findings": {"error": findings(Severity::Error), "warning": findings(Severity::Warning), "left_out": findings(Severity::LeftOut), "note": findings(Severity::Note)},
        "unknown_contacts": import.unknown_contacts.iter().take(SHOWN).collect::<Vec<_>>(),
        "questions": import.questions().into_iter().take(SHOWN).collect::<Vec<_>>(),
        "meanings": app.session.settings()?.meanings,
        "contacts": app.session.settings()?.contacts,
        "runs_to_book": app.session.runs_to_book(import)?,
    }))
}
