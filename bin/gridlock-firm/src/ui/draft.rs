//! The files on the page, and the review of them.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use gridlock_book::Side;
use gridlock_bookkeeping::{
    FileSummary, Import, Item, Mapping, Money, Problem, Question, Settings, Severity, Source, read_contacts,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::{Answer, App, Shared};
use crate::session::learn_contacts;

/// How many rows of each list go to the page.
const SHOWN: usize = 500;

#[derive(Default)]
pub struct Draft {
    sources: Vec<Source>,
    /// Counts changes, so that what is sent is what was reviewed, even with two tabs open.
    revision: u64,
    /// The review of this revision, once it has been asked for.
    import: Option<Import>,
}

impl Draft {
    /// The review that the page has seen, unless something has changed since.
    pub fn reviewed(&self, revision: u64) -> Option<&Import> {
        self.import.as_ref().filter(|_| revision == self.revision)
    }

    fn change(&mut self) -> &mut Vec<Source> {
        self.revision += 1;
        self.import = None;
        &mut self.sources
    }
}

#[derive(Deserialize)]
pub struct Named {
    name: String,
}

#[derive(Deserialize)]
pub struct SideChoice {
    name: String,
    side: Option<Side>,
}

/// A folder's files come one by one, so this does not answer with a review.
pub async fn add_file(State(app): Shared, Query(Named { name }): Query<Named>, bytes: Bytes) -> Answer {
    let source = Source::new(name, bytes.into());
    let mut draft = app.draft.lock().await;
    let sources = draft.change();
    if let Some(contacts) = read_contacts(&source, &app.session.settings()?) {
        let learnt = app.session.change_settings(|settings| Ok(learn_contacts(settings, &contacts)))?;
        return Ok(Json(json!({"contacts": learnt})));
    }
    sources.retain(|old| old.name != source.name);
    sources.push(source);
    Ok(Json(json!({"contacts": null})))
}

pub async fn remove_file(app: Shared, Query(Named { name }): Query<Named>) -> Answer {
    app.draft.lock().await.change().retain(|source| source.name != name);
    review(app).await
}

pub async fn choose_side(app: Shared, Json(SideChoice { name, side }): Json<SideChoice>) -> Answer {
    if let Some(source) = app.draft.lock().await.change().iter_mut().find(|source| source.name == name) {
        source.side = side;
    }
    review(app).await
}

pub async fn add_mapping(app: Shared, Json(mapping): Json<Mapping>) -> Answer {
    change_settings(app, |settings| Ok(settings.add_mapping(mapping)?)).await
}

pub async fn add_contacts(app: Shared, Json(contacts): Json<Vec<(String, Option<String>)>>) -> Answer {
    change_settings(app, |settings| {
        Ok(contacts.iter().try_for_each(|(name, id)| settings.set_contact(name, id.as_deref()))?)
    })
    .await
}

pub async fn set_meaning(app: Shared, Json((question, is_debt)): Json<(Question, Option<bool>)>) -> Answer {
    change_settings(app, |settings| {
        settings.set_meaning(question, is_debt);
        Ok(())
    })
    .await
}

pub async fn forget_contact(app: Shared, Query(Named { name }): Query<Named>) -> Answer {
    change_settings(app, |settings| {
        settings.forget_contact(&name);
        Ok(())
    })
    .await
}

async fn change_settings(app: Shared, change: impl FnOnce(&mut Settings) -> anyhow::Result<()>) -> Answer {
    {
        let mut draft = app.draft.lock().await;
        app.session.change_settings(change)?;
        draft.change();
    }
    review(app).await
}

pub async fn review(State(app): Shared) -> Answer {
    let Draft { sources, revision, import } = &mut *app.draft.lock().await;
    block_in_place(|| {
        let current = import.take().map_or_else(|| app.session.import(sources), Ok)?;
        Ok(Json(describe(&app, sources, *revision, import.insert(current))?))
    })
}

/// Amounts go as text, since a JavaScript number is a float.
fn describe(app: &App, sources: &[Source], revision: u64, import: &Import) -> anyhow::Result<Value> {
    let total = |side| {
        let total = import.total(side);
        json!({"count": total.count, "amount": Money::cents(total.amount_cents).to_string()})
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
    let invoice = |item: &Item| {
        let mut invoice = json!(item.invoice);
        invoice["amount"] = json!(Money::cents(item.invoice.amount_cents).to_string());
        invoice
    };
    Ok(json!({
        "revision": revision,
        "files": import.files.iter().zip(sources).map(file).collect::<Vec<_>>(),
        "payables": total(Side::Payable),
        "receivables": total(Side::Receivable),
        "invoices": import.items.iter().take(SHOWN).map(invoice).collect::<Vec<_>>(),
        "findings": {"error": findings(Severity::Error), "warning": findings(Severity::Warning), "left_out": findings(Severity::LeftOut), "note": findings(Severity::Note)},
        "unknown_contacts": import.unknown_contacts.iter().take(SHOWN).collect::<Vec<_>>(),
        "questions": import.questions().into_iter().take(SHOWN).collect::<Vec<_>>(),
        "meanings": app.session.settings()?.meanings,
        "contacts": app.session.settings()?.contacts,
        "runs_to_book": app.session.runs_to_book(&import.items)?,
    }))
}
