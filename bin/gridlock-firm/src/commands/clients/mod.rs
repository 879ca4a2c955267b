//! The `clients` command: where each of an accountant's clients stands.

mod board;
mod orders;
mod page;
mod report;

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gridlock_client::{Firm, Host};
use serde_json::json;

use self::board::{Board, Row, Task};
use self::orders::Orders;
use super::{Output, count, printable};
use crate::failure::Failure;
use crate::session::Folder;

#[derive(clap::Args)]
pub struct Args {
    /// Firms' folders, or folders of those.
    #[arg(value_name = "FOLDER", default_value = ".")]
    folders: Vec<PathBuf>,
    /// First do for each client what `watch --once` does: send the files in its folder `inbox` if they have changed,
    /// and write its new statements to its folder `to-book`.
    #[arg(long)]
    send: bool,
    #[command(flatten)]
    orders: Orders,
    /// First give this client's layouts, answers about them and non-members to all clients whose folders are beside its
    /// own, also to later ones. A client's own word comes first.
    #[arg(long, value_name = "CLIENT")]
    share: Option<String>,
    /// Show it all on a page in your browser, which also opens each client's own page.
    #[arg(long)]
    ui: bool,
    /// That page's port on 127.0.0.1. Any free one, if not given.
    #[arg(long, default_value_t = 0, hide_default_value = true, requires = "ui")]
    port: u16,
}

pub async fn run(host: Arc<dyn Host>, args: Args, out: &Output) -> Result<()> {
    let find = move || {
        let mut paths = BTreeMap::new();
        for folder in &args.folders {
            paths.extend(
                firms_in(folder)?.into_iter().map(|it| (it.canonicalize().unwrap_or(it.clone()), it)),
            );
        }
        Ok(Vec::from_iter(paths.into_values().map(|path| Folder { host: host.clone(), path })))
    };
    let board = Arc::<Board>::default();
    board.add(find()?);
    ensure!(
        !board.rows().is_empty(),
        Failure::new("no_firm", "there is no firm's folder there: name the folder that holds them")
    );
    args.orders.check(&board.rows())?;
    if let Some(name) = &args.share {
        let row = board.rows().into_iter().find(|it| it.name == *name);
        out.warn(share(&row.ok_or_else(|| Failure::new("usage", format!("there is no client {name:?}")))?)?);
    }
    board.start(if args.send { Task::Send } else { Task::Look }, &args.orders);
    if args.ui {
        return page::serve(board, find, args.port, out).await;
    }

    let rows = board
        .finished(|row| {
            if !out.json {
                _ = out.print((), describe(row))
            }
        })
        .await;
    let reports = || rows.iter().map(|row| &row.report);
    let saved = reports().filter(|it| it.is_saved).count();
    let to_book = reports().filter(|it| !it.to_book.is_empty()).count();
    let attention = reports().filter(|it| !it.attention.is_empty()).count();
    let report = json!({"clients": rows, "saved": saved, "to_book": to_book, "attention": attention});
    let text = format!(
        "{}. Saved: {saved}. To book: {to_book}. Need attention: {attention}.",
        count(rows.len(), "client")
    );
    ensure!(
        reports().all(|it| !it.has_failed),
        Failure::new("some_clients_failed", text).with_report(report)
    );
    out.print(report, text)?;
    let mut shown = rows
        .iter()
        .map(|it| &it.client.folder)
        .zip(reports())
        .filter(|(_, it)| args.send && !it.news.is_empty());
    shown.try_for_each(|(folder, report)| Ok(folder.open()?.firm.forget_news(&report.news)?))
}

fn share(row: &Row) -> Result<String> {
    let shared = row.client.folder.open()?.share_settings()?;
    let [layouts, outsiders] =
        [count(shared.mappings.len(), "layout"), count(shared.contacts.len(), "non-member")];
    Ok(format!("The clients beside {} now share {layouts} and {outsiders}.", row.name))
}

/// A folder that is missing, unreadable or half set up is a client too, whose fault is then shown.
fn firms_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let is_a_client =
        |path: &Path| Firm::exists(path) || path.join("firm.key").exists() || path.read_dir().is_err();
    if is_a_client(folder) {
        return Ok(vec![folder.into()]);
    }
    let entries = folder.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot read {}", folder.display()))?;
    Ok(entries.iter().map(|entry| entry.path()).filter(|path| path.is_dir() && is_a_client(path)).collect())
}

fn describe(Row { name, report, .. }: &Row) -> String {
    let id = report.id.as_deref().unwrap_or_default();
    let mut text = format!("{:<24} {id:<16} {}", printable(name), report.book);
    for sentence in &report.sentences_on_runs {
        _ = write!(text, "\n    {sentence}");
    }
    if let Some(path) = &report.to_bank {
        _ = write!(text, "\n    To give to the bank, once: {path}");
    }
    for matter in &report.attention {
        _ = write!(text, "\n    ATTENTION: {}", matter.message);
    }
    text
}
