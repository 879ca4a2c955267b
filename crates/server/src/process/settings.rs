//! What each operator chooses alone, in `server.toml`. All that the seven must agree on is in the charter.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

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
    // Off by default, since whoever calls from this address is believed about who it forwards. It keeps one flood
    // through the web server from holding up all other browsers. A test shows that, but the gain was not measured.
    // Turn it on if the charter's `web.urls` leads here through a web server. See
    // `journal/bug-flood-through-the-proxy.md`.
    /// The address from which the operator's web server forwards browsers' calls. It must set `X-Forwarded-For`.
    pub proxy: Option<IpAddr>,
    // It gains the alerts and the status page, which has no measure. It is off because the port has no password and
    // no limits. Turn it on for any server in earnest, on loopback or a private network. See
    // `journal/packages-and-monitoring.md`.
    /// Where to serve the status page, the metrics and the health check, over plain HTTP. Off by default.
    pub monitor: Option<SocketAddr>,
    /// How many threads compute. By default, one for each core.
    pub threads: Option<usize>,
    /// The time between a run's checkpoints that this server would like.
    pub segment_ms: Option<u64>,
}
