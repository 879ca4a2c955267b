//! For the operator on call: a status page, the [`Metrics`] and a health check. The page is made from
//! the public [`Status`] alone, so it can hold nothing secret.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;
use gridlock_protocol::{Health, RunStatus, ServerId, Status};
use jiff::Timestamp;
use tokio::net::TcpListener;

use super::metrics::Metrics;
use crate::api::Api;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves `/`, `/metrics` and `/health`.
pub async fn serve(socket: TcpListener, api: Api, metrics: Arc<Metrics>) {
    let page = async |State(api): State<Api>| Html(page(api.node.core.me, &api.status(), Timestamp::now()));
    let metrics = async move |State(api): State<Api>| ([(CONTENT_TYPE, OPEN_METRICS)], metrics.encode(&api));
    let routes = Router::new()
        .route("/", get(page))
        .route("/metrics", get(metrics))
        .route("/health", get(async |State(api): State<Api>| health(&api.status())));
    if let Err(error) = axum::serve(socket, routes.with_state(api)).await {
        tracing::error!(%error, "the status page has stopped");
    }
}

fn health(status: &Status) -> (StatusCode, String) {
    match &status.health {
        Health::Serving => (StatusCode::OK, "serving".into()),
        Health::Copying => (StatusCode::SERVICE_UNAVAILABLE, "copying or checking data".into()),
        Health::CatchingUp => (StatusCode::SERVICE_UNAVAILABLE, "catching up".into()),
        Health::Paused(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("paused: {reason}")),
    }
}

fn page(me: ServerId, status: &Status, now: Timestamp) -> String {
    let or_none = |text: Option<String>| text.filter(|text| !text.is_empty()).unwrap_or("none".into());
    let list = |servers: &[ServerId]| {
        or_none(Some(servers.iter().map(|server| server.get().to_string()).collect::<Vec<_>>().join(", ")))
    };
    let mut rows = vec![
        ("Health", health(status).1),
        ("Release", status.version.clone()),
        ("Peers reachable", list(&status.peers)),
        ("Log height", status.log_height.to_string()),
        ("Firms", status.firms.to_string()),
        ("Open run", or_none(status.open_run.map(|run| run.to_string()))),
        ("Books saved for it", status.books.to_string()),
        ("Next cutoff", or_none(status.next_cutoff.map(|cutoff| cutoff.at.to_string()))),
        ("Books to recover", status.books_missing.to_string()),
        ("Latest published run", or_none(status.published.map(|run| run.to_string()))),
    ];
    if let Some(run) = &status.run {
        rows.extend([
            ("Latest closed run", format!("{}: {}, {:.0}%", run.run, run.phase, 100.0 * run.progress)),
            ("Time left", or_none(seconds_left(run, now).map(|left| format!("about {left:.0} s")))),
            ("Committee", list(&run.committee)),
            ("Intervals redone", run.segments_redone.to_string()),
        ]);
        rows.extend(run.strikes.iter().map(|strike| ("Abort", strike.clone())));
    }
    let rows: String = rows
        .iter()
        .map(|(name, value)| format!("<tr><th>{name}<td>{}", html_escape::encode_text(value)))
        .collect();
    let title = format!("Gridlock server {}", me.get());
    format!(
        "<!doctype html><html lang=en><meta charset=utf-8><meta http-equiv=refresh content=2><title>{title}</title>\
         <style>body{{font:16px system-ui;margin:3em}}th{{text-align:left;padding:.3em 2em .3em 0}}</style>\
         <h1>{title}</h1><table>{rows}</table>"
    )
}

/// At the pace of the run so far.
fn seconds_left(run: &RunStatus, now: Timestamp) -> Option<f64> {
    let elapsed = now.duration_since(run.closed_at?).as_secs_f64();
    (run.published_at.is_none() && run.progress > 0.0).then(|| elapsed * (1.0 - run.progress) / run.progress)
}
