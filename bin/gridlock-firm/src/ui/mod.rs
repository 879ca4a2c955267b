//! The `ui` command: the bookkeeper's page.
//!
//! The browser only shows things. Files are read, and the book is split, by this program, with the
//! same code as on the command line. Dropped files are held in memory and never written anywhere.

mod draft;
mod guard;
mod overview;
mod sending;

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Context;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router, middleware};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, watch};

use self::guard::Guard;
use super::Output;
use super::session::Session;

const MAX_FILE_BYTES: usize = 512 << 20;

/// Path, media type and content.
const ASSETS: [(&str, &str, &str); 6] = [
    ("", "text/html", include_str!("page/index.html")),
    ("page.css", "text/css", include_str!("page/page.css")),
    ("page.js", "text/javascript", include_str!("page/page.js")),
    ("review.js", "text/javascript", include_str!("page/review.js")),
    ("common.js", "text/javascript", include_str!("page/common.js")),
    ("icon.svg", "image/svg+xml", include_str!("page/icon.svg")),
];

#[derive(clap::Args)]
pub struct Args {
    /// The port on 127.0.0.1. Any free one, if not given.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

struct App {
    session: Session,
    draft: Mutex<draft::Draft>,
    progress: watch::Sender<sending::Progress>,
    fetched: Mutex<overview::Fetched>,
}

type Shared = State<Arc<App>>;
type Answer<T = Json<Value>> = Result<T, Failure>;

/// An error, which the page shows as it is.
struct Failure(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (StatusCode::UNPROCESSABLE_ENTITY, sentence(&self.0)).into_response()
    }
}

/// Errors are worded to follow `error: `. On the page they stand alone.
fn sentence(error: &anyhow::Error) -> String {
    let text = format!("{error:#}.");
    let mut chars = text.chars();
    chars.next().into_iter().flat_map(char::to_uppercase).chain(chars).collect()
}

pub async fn serve(session: Session, Args { port }: Args, out: Output) -> anyhow::Result<()> {
    let listening = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listening.with_context(|| format!("cannot listen on port {port}"))?;
    let guard = Arc::new(Guard::new(listener.local_addr()?)?);
    let app = App {
        session,
        draft: Mutex::default(),
        progress: watch::Sender::default(),
        fetched: Mutex::default(),
    };

    let at = |path: &str| guard.prefix() + path;
    let assets = ASSETS.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [(header::CONTENT_TYPE, format!("{media_type}; charset=utf-8"))];
        router.route(&at(path), get((headers, content)))
    });
    let router = assets
        .route(&at("api/firm"), get(firm))
        .route(&at("api/review"), get(draft::review))
        .route(&at("api/file"), put(draft::add_file).delete(draft::remove_file))
        .route(&at("api/side"), post(draft::choose_side))
        .route(&at("api/mapping"), post(draft::add_mapping))
        .route(&at("api/meaning"), post(draft::set_meaning))
        .route(&at("api/contacts"), post(draft::add_contacts))
        .route(&at("api/contact"), delete(draft::forget_contact))
        .route(&at("api/send"), post(sending::start))
        .route(&at("api/progress"), get(sending::progress))
        .route(&at("api/overview"), get(overview::overview))
        .route(&at("statements/{run}/{format}"), get(overview::statement))
        .layer(DefaultBodyLimit::max(MAX_FILE_BYTES))
        .with_state(Arc::new(app));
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

async fn firm(State(app): Shared) -> Answer {
    let (firm, terms) = (&app.session.firm, app.session.firm.charter().terms());
    Ok(Json(json!({
        "id": firm.id(),
        "cooperative": terms.name,
        "currency": terms.currency,
        "operators": terms.operators.iter().map(|operator| &operator.name).collect::<Vec<_>>(),
        "modes": crate::Modes::of(firm.charter()).to_string(),
        "hides_partners": firm.padding()?.hide_partners,
    })))
}
