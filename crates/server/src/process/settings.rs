//! What each operator chooses alone, in `server.toml`. All that the seven must agree on is in the charter.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use gridlock_net::PrivateNetworks;
use gridlock_protocol::Charter;
use serde::{Deserialize, Serialize};

use super::ServerError;

/// One server's settings. Each may be left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// Where to listen for firms, if not at the charter's `address`: behind NAT, say.
    pub listen: Option<String>,
    /// The same for its `peer_address`.
    pub listen_peers: Option<String>,
    /// The same for its `run_address`.
    pub listen_runs: Option<String>,
    // It has no default, since whoever calls from this address is believed about who it forwards. It keeps one flood
    // through the web server from holding up all other browsers. A test shows that, but the gain was not measured.
    // A charter with `web.urls` demands it. See `journal/bugs/flood-through-the-proxy.md`.
    /// The address from which the operator's web server forwards browsers' calls. It must set `X-Forwarded-For`.
    pub proxy: Option<IpAddr>,
    /// Where to serve the status page, the metrics and the health check, over plain HTTP. The port has no password and
    /// no limits, so it is [`Self::USUAL_MONITOR`] by default.
    pub monitor: Option<SocketAddr>,
    // Off by default, since seeds that are swapped out outlive their erasure. It lets the server start on a machine
    // that swaps, which has no measure. Turn it on if the swap device gets a fresh random key at each boot. See
    // `journal/charter/safer-defaults.md`.
    /// Whether to run although the server's memory can be swapped out.
    pub allow_swap: Option<bool>,
    /// How many threads compute. By default, one for each core.
    pub threads: Option<usize>,
    // Off by default, since shorter intervals cost traffic and longer ones lose more at a crash. It gives a run of a few
    // firms many checkpoints, a gain that has no measure. Turn it on only in tests. See `journal/checkpoints/checkpoints.md`.
    /// The time between a run's checkpoints that this server would like.
    pub segment_ms: Option<u64>,
    // Off by default, since each worker is one more machine that holds the server's key. Four machines need about half
    // the memory each, and `docs/shards.md` has their speed. Turn it on if a night does not fit in one machine, or
    // waits for its link. See `journal/shards/shards.md`.
    /// The operator's other machines, each as the `HOST:PORT` at which all operators reach its `gridlock server work`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub workers: Vec<String>,
    // None by default, since a liar can have this machine begin handshakes with any port in them. It lets a cooperative
    // run on a private network, a gain that has no measure. See `journal/bugs/a-liar-chooses-what-servers-call.md`.
    /// The private networks, such as `10.8.0.0/16`, in which this machine may call other operators.
    #[serde(skip_serializing_if = "PrivateNetworks::is_unset")]
    pub private_networks: PrivateNetworks,
}

impl Settings {
    /// It is left out if that port is taken or is in the charter, and in a trial.
    pub const USUAL_MONITOR: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7409);

    /// Where a worker listens by default.
    pub const USUAL_WORKER: &str = "0.0.0.0:7402";

    /// Refuses what would leak seeds, or let one flood shut out all browsers. It is given the operator's own copy of the
    /// charter, so that no amendment can keep a server from starting again.
    pub(super) fn check(&self, charter: &Charter, can_swap: bool) -> Result<(), ServerError> {
        gridlock_runner::check_workers(&self.workers).map_err(ServerError::Workers)?;
        self.check_swap(charter, can_swap)?;
        if !charter.is_a_trial() && self.lacks_a_proxy(charter) { Err(ServerError::NoProxy) } else { Ok(()) }
    }

    pub(super) fn check_swap(&self, charter: &Charter, can_swap: bool) -> Result<(), ServerError> {
        let is_allowed = charter.is_a_trial() || self.allow_swap == Some(true);
        if can_swap && !is_allowed { Err(ServerError::Swap) } else { Ok(()) }
    }

    pub(super) fn lacks_a_proxy(&self, charter: &Charter) -> bool {
        self.proxy.is_none() && !charter.terms().web.urls.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::{Limits, Schedule};

    use super::*;

    #[test]
    fn a_server_in_earnest_needs_a_proxy_for_browsers_and_no_swap() {
        let plain = gridlock_fixtures::charter(Schedule::on_request(), Limits::default());
        let mut terms = plain.terms().clone();
        terms.web.urls = vec!["wss://example.org/".into(); 7];
        let with_urls = Charter::new(terms).unwrap();
        let trial = Charter::from_toml(&with_urls.to_toml().replace("nowhere", "127.0.0.1")).unwrap();
        let usual = Settings::default();
        assert!(usual.check(&plain, false).is_ok() && usual.check(&trial, true).is_ok());
        assert!(matches!(usual.check(&plain, true), Err(ServerError::Swap)));
        assert!(matches!(usual.check(&with_urls, false), Err(ServerError::NoProxy)));
        let chosen = Settings { proxy: Some(Ipv4Addr::LOCALHOST.into()), allow_swap: Some(true), ..usual };
        assert!(chosen.check(&with_urls, true).is_ok());
    }
}
