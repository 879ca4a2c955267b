//! The accountant's page, and under it each client's own.

use std::sync::Arc;

use anyhow::Result;
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};

use super::board::{Board, Row, Task};
use crate::commands::{Output, ui};
use crate::page::reworded;
use crate::report::describe_closed;
use crate::session::Folder;
use crate::standing::Matter;

const OWN_ASSETS: [ui::Asset; 2] = [
    ("", "text/html", include_str!("../../page/assets/clients.html")),
    ("clients.js", "text/javascript", include_str!("../../page/assets/clients.js")),
];

pub async fn serve(
    board: Arc<Board>,
    find: impl Fn() -> Result<Vec<Folder>> + Clone + Send + Sync + 'static,
    port: u16,
    out: &Output,
) -> Result<()> {
    ui::listen(port, out, |prefix| {
        let at = |path: &str| format!("{prefix}{path}");
        let start = |task| {
            let find = find.clone();
            post(move |State(board): State<Arc<Board>>| async move {
                // If a folder cannot be read, the clients in it show that.
                board.add(find().unwrap_or_default());
                board.start(task);
                rows(&board)
            })
        };
        let shared = ui::ASSETS.into_iter().filter(|(path, ..)| !path.is_empty());
        let overview = Router::new()
            .route(&at("api/clients"), get(async |State(board): State<Arc<Board>>| rows(&board)))
            .route(&at("api/look"), start(Task::Look))
            .route(&at("api/send"), start(Task::Send))
            .with_state(board.clone())
            .merge(ui::assets(prefix, shared.chain(OWN_ASSETS)));
        let prefix = at("{place}/");
        overview
            .merge(ui::assets(&prefix, ui::ASSETS))
            .merge(ui::programs(&prefix, move |place| board.client(place)))
    })
    .await
}

fn rows(board: &Board) -> Json<Vec<Row>> {
    let mut rows = board.rows();
    rows.iter_mut().flat_map(|row| &mut row.report.attention).for_each(|it| it.message = reworded(it));
    for Row { report, .. } in &mut rows {
        let closed = report.closed_runs.iter().map(|&run| Matter::new("closed_run", describe_closed(run)));
        report.attention.splice(..0, closed);
    }
    Json(rows)
}
