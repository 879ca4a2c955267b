//! The `ui` command, which serves the bookkeeper's page from this computer.
//!
//! The browser then only shows things. Files are read, and the book is split, by this program, with the
//! firm's folder. Dropped files are held in memory and never written anywhere.
//!
//! The page is the file that the charter vouches for, if the firm has it and it is of this release. Otherwise it is that file's sources, which are
//! built into this program, without the WebAssembly that they do not need here.

mod guard;

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{Method, StatusCode, header};
use axum::routing::{any, get};
use axum::{Json, Router, middleware};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tokio::net::TcpListener;
use tokio::sync::OnceCell;

use self::guard::Guard;
use super::Output;
use crate::failure::Failure;
use crate::page::{Call, Program, sentence};
use crate::session::{Folder, Session};

/// The page sends one byte more than a file may have, which shows that it is too large.
const MAX_BODY_BYTES: usize = gridlock_bookkeeping::MAX_FILE_BYTES + 1;
const PAGE: &str = "gridlock.html";
const RELEASE: &str =
    concat!(r#"<meta name="generator" content="Gridlock "#, env!("CARGO_PKG_VERSION"), r#"">"#);
/// That file has a policy of its own, which allows its script. This one narrows it.
const POLICY_OF_THE_FILE: &str = "connect-src 'self'; frame-ancestors 'none'";

/// Path, media type and content.
pub type Asset = (&'static str, &'static str, &'static str);

pub const ASSETS: [Asset; 19] = [
    ("", "text/html", include_str!("../../page/assets/index.html")),
    ("page.css", "text/css", include_str!("../../page/assets/page.css")),
    ("page.js", "text/javascript", include_str!("../../page/assets/page.js")),
    ("review.js", "text/javascript", include_str!("../../page/assets/review.js")),
    ("book.js", "text/javascript", include_str!("../../page/assets/book.js")),
    ("amount.js", "text/javascript", include_str!("../../page/assets/amount.js")),
    ("cash.js", "text/javascript", include_str!("../../page/assets/cash.js")),
    ("payment-runs.js", "text/javascript", include_str!("../../page/assets/payment-runs.js")),
    ("payments.js", "text/javascript", include_str!("../../page/assets/payments.js")),
    ("bar.js", "text/javascript", include_str!("../../page/assets/bar.js")),
    ("common.js", "text/javascript", include_str!("../../page/assets/common.js")),
    ("pages.js", "text/javascript", include_str!("../../page/assets/pages.js")),
    ("pointer.js", "text/javascript", include_str!("../../page/assets/pointer.js")),
    ("invitations.js", "text/javascript", include_str!("../../page/assets/invitations.js")),
    ("drops.js", "text/javascript", include_str!("../../page/assets/drops.js")),
    ("statements.js", "text/javascript", include_str!("../../page/assets/statements.js")),
    ("program.js", "text/javascript", include_str!("../../page/assets/program.js")),
    (
        "program-on-this-computer.js",
        "text/javascript",
        include_str!("../../page/assets/program-on-this-computer.js"),
    ),
    ("icon.svg", "image/svg+xml", include_str!("../../page/assets/icon.svg")),
];

#[derive(clap::Args)]
pub struct Args {
    /// The port on 127.0.0.1. Any free one, if not given.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    /// The cooperative's page, which must be the one that the charter names. By default, gridlock.html if that is
    /// in the firm's folder.
    #[arg(long, value_name = "FILE")]
    page: Option<PathBuf>,
}

async fn vouched_page(session: &Session, path: &std::path::Path) -> anyhow::Result<Vec<u8>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let hash = hex::encode(Sha256::digest(&bytes));
    let is_named = || {
        session
            .firm
            .charter()
            .terms()
            .web
            .page_sha256
            .as_ref()
            .is_some_and(|it| it.eq_ignore_ascii_case(&hash))
    };
    if !is_named() {
        // That also follows the amendments.
        session.fetch().await.ok();
    }
    let message =
        format!("{} is not the page that the charter names: get that from the cooperative", path.display());
    ensure!(is_named(), Failure::new("bad_page", message));
    Ok(bytes)
}

pub async fn serve(folder: Folder, Args { port, page }: Args, out: &Output) -> anyhow::Result<()> {
    let session = folder.open()?;
    let page = match page.or(Some(folder.path.join(PAGE)).filter(|path| path.exists())) {
        Some(path) => Some(vouched_page(&session, &path).await?),
        None => None,
    };
    // A page of another release would make requests that this program does not know, and pass over its warnings.
    let page = page.filter(|page| String::from_utf8_lossy(page).contains(RELEASE));
    session.note_page()?;
    drop(session);
    listen(port, out, |prefix| {
        let headers = [
            (header::CONTENT_TYPE, "text/html; charset=utf-8"),
            (header::CONTENT_SECURITY_POLICY, POLICY_OF_THE_FILE),
        ];
        let page = match page {
            Some(page) => Router::new().route(prefix, get((headers, Bytes::from(page)))),
            None => assets(prefix, ASSETS),
        };
        let served = Served::of(folder);
        page.merge(programs(prefix, move |_| Some(served.clone())))
    })
    .await
}

pub fn assets(prefix: &str, assets: impl IntoIterator<Item = Asset>) -> Router {
    assets.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [(header::CONTENT_TYPE, format!("{media_type}; charset=utf-8"))];
        router.route(&format!("{prefix}{path}"), get((headers, content)))
    })
}

/// One firm's program, which is opened when it is first called.
pub struct Served {
    pub folder: Folder,
    program: OnceCell<Program>,
}

impl Served {
    pub fn of(folder: Folder) -> Arc<Self> {
        Arc::new(Self { folder, program: OnceCell::new() })
    }
}

type Finder = Arc<dyn Fn(usize) -> Option<Arc<Served>> + Send + Sync>;

/// `find` gets the `{place}` in the prefix, if that has one.
pub fn programs(prefix: &str, find: impl Fn(usize) -> Option<Arc<Served>> + Send + Sync + 'static) -> Router {
    Router::new()
        .route(&format!("{prefix}api/{{path}}"), any(call))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(Arc::new(find) as Finder)
}

/// Serves what `routes` makes under a secret prefix, until the program is ended.
pub async fn listen(port: u16, out: &Output, routes: impl FnOnce(&str) -> Router) -> anyhow::Result<()> {
    let listening = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listening.with_context(|| format!("cannot listen on port {port}"))?;
    let guard = Arc::new(Guard::new(listener.local_addr()?)?);
    let router = routes(&guard.prefix());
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

#[derive(serde::Deserialize)]
struct Target {
    #[serde(default)]
    place: usize,
    path: String,
}

async fn call(
    State(find): State<Finder>,
    method: Method,
    Path(Target { place, path }): Path<Target>,
    Query(Named { name }): Query<Named>,
    body: Bytes,
) -> Result<Json<Value>, (StatusCode, String)> {
    let refuse = |sentence| (StatusCode::UNPROCESSABLE_ENTITY, sentence);
    let served = find(place).ok_or((StatusCode::NOT_FOUND, "There is no such client.".to_owned()))?;
    let Folder { host, path: folder } = served.folder.clone();
    let opened = served.program.get_or_try_init(async || Program::open_on(host, folder)).await;
    let program = opened.map_err(|error| refuse(sentence(&error)))?;
    let answer = program.answer(Call { method: method.as_str(), path: &path, name, body: body.into() }).await;
    answer.map(Json).map_err(refuse)
}
