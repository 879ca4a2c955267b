//! A further machine of an operator, which computes a part of each run for its server.

use std::convert::Infallible;
use std::sync::Arc;

use gridlock_protocol::{Charter, Terms};

use super::{ServerDir, ServerError, allow_many_connections, forbid_core_dumps, listen, swap};

/// Runs a worker until it cannot go on. `dir` needs only copies of the server's key and charter, and the worker may be
/// killed or wiped at any moment.
pub fn work(dir: &ServerDir, address: Option<&str>) -> Result<Infallible, ServerError> {
    if !dir.key_path().exists() {
        return Err(ServerError::NotAWorker(dir.key_path()));
    }
    let key = dir.key()?;
    let mut charter = dir.given_charter()?;
    let settings = dir.settings()?;
    charter.server_with(&key.public()).ok_or_else(|| ServerError::NotInCharter(dir.charter_path()))?;
    settings.check_swap(&charter, swap::is_possible())?;
    let _claim = dir.claim()?;
    allow_many_connections();
    forbid_core_dumps();
    // Zero stands for one thread a core.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(settings.threads.unwrap_or(0)).build_global();

    let address = address.or(settings.listen_runs.as_deref()).unwrap_or(super::Settings::USUAL_WORKER);
    loop {
        let listener = listen(address)?;
        tracing::info!(address, cooperative = charter.terms().name, "waiting for the server");
        let peak_rss_bytes = || crate::api::peak_rss_bytes().unwrap_or(0);
        let allowed = settings.private_networks.clone();
        let operators = gridlock_runner::serve_as_worker(
            Arc::new(charter.clone()),
            &key,
            listener,
            allowed,
            peak_rss_bytes,
        )
        .map_err(|source| ServerError::Listen { address: address.into(), source })?;
        if operators == charter.terms().operators {
            tracing::info!("starting again, to clear the shares from memory");
            return Err(ServerError::MustRestart);
        }
        // The server has checked the amendments, and a worker needs nothing of them but keys and addresses.
        charter = Charter::new(Terms { operators, ..charter.terms().clone() })
            .map_err(|source| ServerError::Charter { path: dir.charter_path(), source: source.into() })?;
    }
}
