//! The `ui` command, which serves the bookkeeper's page from this computer.
//!
//! The browser then only shows things. Files are read, and the book is split, by this program, with the
//! firm's folder. Dropped files are held in memory and never written anywhere.

mod guard;

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Context;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{Method, StatusCode, header};
use axum::routing::{any, get};
use axum::{Json, Router, middleware};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use self::guard::Guard;
use super::Output;
use crate::page::{App, Call};
use crate::session::Session;

const MAX_FILE_BYTES: usize = 512 << 20;

/// Path, media type and content.
const ASSETS: [(&str, &str, &str); 7] = [
    ("", "text/html", include_str!("../../page/assets/index.html")),
    ("page.css", "text/css", include_str!("../../page/assets/page.css")),
    ("page.js", "text/javascript", include_str!("../../page/assets/page.js")),
    ("review.js", "text/javascript", include_str!("../../page/assets/review.js")),
    ("common.js", "text/javascript", include_str!("../../page/assets/common.js")),
    ("program.js", "text/javascript", include_str!("../../page/assets/program-on-this-computer.js")),
    ("icon.svg", "image/svg+xml", include_str!("../../page/assets/icon.svg")),
];

#[derive(clap::Args)]
pub struct Args {
    /// The port on 127.0.0.1. Any free one, if not given.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

pub async fn serve(session: Session, Args { port }: Args, out: Output) -> anyhow::Result<()> {
    let listening = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listening.with_context(|| format!("cannot listen on port {port}"))?;
    let guard = Arc::new(Guard::new(listener.local_addr()?)?);

    let at = |path: &str| guard.prefix() + path;
    let assets = ASSETS.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [(header::CONTENT_TYPE, format!("{media_type}; charset=utf-8"))];
        router.route(&at(path), get((headers, content)))
    });
    let router = assets
        .route(&at("api/{path}"), any(call))
        .layer(DefaultBodyLimit::max(MAX_FILE_BYTES))
        .with_state(App::new(session));
    // The guard goes round the router, so that not even routing sees an unauthenticated request.
    let guarded = Router::new()
        .fallback_service(router)
        .layer(middleware::from_fn_with_state(guard.clone(), guard::check));

    // The link is printed, not handed to a browser, since other users can read a command's arguments.
    let link = guard.link();
    let text = format!(
        "Open this link in a browser on this computer, and do not share it:\n\n  {link}\n\nPress Ctrl-C when you are done."
    );
    out.print(json!({"link": link}), text)?;
    Ok(axum::serve(listener, guarded).await?)
}

#[derive(serde::Deserialize)]
struct Named {
    #[serde(default)]
    name: String,
}

async fn call(
    State(app): State<Arc<App>>,
    method: Method,
    Path(path): Path<String>,
    Query(Named { name }): Query<Named>,
    body: Bytes,
) -> Result<Json<Value>, (StatusCode, String)> {
    let answer = app.answer(Call { method: method.as_str(), path: &path, name, body: body.into() }).await;
    answer.map(Json).map_err(|sentence| (StatusCode::UNPROCESSABLE_ENTITY, sentence))
}
