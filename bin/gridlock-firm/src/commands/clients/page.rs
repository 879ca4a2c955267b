//! The accountant's page, and under it each client's own.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};

use super::board::{Board, Row, Task};
use super::orders::Orders;
use crate::commands::{Output, ui};
use crate::page::{reworded, sentence};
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
            post(move |State(board): State<Arc<Board>>, body: Bytes| async move {
                // If a folder cannot be read, the clients in it show that.
                board.add(find().unwrap_or_default());
                let orders =
                    if body.is_empty() { Ok(Orders::default()) } else { serde_json::from_slice(&body) };
                let orders =
                    orders.map_err(anyhow::Error::from).and_then(|it| it.check(&board.rows()).map(|()| it));
                board.start(task, &orders.map_err(refusal)?);
                Ok::<_, (StatusCode, String)>(rows(&board))
            })
        };
        let share = async |State(board): State<Arc<Board>>, Path(place): Path<usize>| {
            let row = board.rows().into_iter().nth(place).context("there is no such client");
            row.and_then(|it| super::share(&it)).map(Json).map_err(refusal)
        };
        let shared = ui::ASSETS.into_iter().filter(|(path, ..)| !path.is_empty());
        let overview = Router::new()
            .route(&at("api/clients"), get(async |State(board): State<Arc<Board>>| rows(&board)))
            .route(&at("api/look"), start(Task::Look))
            .route(&at("api/send"), start(Task::Send))
            .route(&at("api/share/{place}"), post(share))
            .with_state(board.clone())
            .merge(ui::assets(prefix, shared.chain(OWN_ASSETS)));
        let prefix = at("{place}/");
        overview
            .merge(ui::assets(&prefix, ui::ASSETS))
            .merge(ui::programs(&prefix, move |place| board.client(place)))
    })
    .await
}

fn refusal(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::BAD_REQUEST, sentence(&error))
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
