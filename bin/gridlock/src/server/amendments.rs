//! How a server that cannot start on its charter finds out whether that has been amended.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use gridlock_client::{Client, Host, System, Transport};
use gridlock_net::{Link, PrivateNetworks};
use gridlock_protocol::{Charter, ServerId, Succession};
use gridlock_server::{ServerDir, Settings};
use jiff::Timestamp;

/// This machine, which calls only what its operator allows.
struct Guarded(PrivateNetworks);

impl Host for Guarded {
    fn now(&self) -> Timestamp {
        System.now()
    }

    fn pause(&self, length: Duration) -> Duration {
        System.pause(length)
    }

    fn link(&self, charter: &Charter, server: ServerId, source: Option<IpAddr>) -> Arc<dyn Transport> {
        Arc::new(Link::to_api_within(charter, server, &self.0).with_source(source))
    }
}

/// For a command on a server's machine. It needs a Tokio runtime.
pub fn client_of(charter: Charter, settings: Settings) -> Client {
    Client::on(Arc::new(Guarded(settings.private_networks)), charter)
}

/// With the amendments that running servers know.
pub async fn amended(charter: Charter, settings: Settings) -> Charter {
    let client = client_of(charter, settings);
    client.follow_amendments().await;
    client.charter().clone()
}

/// Asks the peers for amendments, and says whether it has stored any. One may have moved this server while it was down,
/// have given it its seat, or have been only on a disk that is lost.
pub fn learns_of_amendments(dir: &ServerDir) -> bool {
    let (Ok(charter), Ok(settings)) = (dir.charter(), dir.settings()) else { return false };
    let Ok(runtime) = tokio::runtime::Runtime::new() else { return false };
    let amended = runtime.block_on(amended(charter.clone(), settings));
    amended.compare(&charter) == Succession::Ahead && dir.store_charter(&amended).is_ok()
}
