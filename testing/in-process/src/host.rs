//! The cooperative as a client's clock and network.

use std::{net::IpAddr, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use gridlock_client::{BuildRequest, Host, Transport};
use gridlock_net::NetError;
use gridlock_protocol::{Charter, Response, ServerId, Session};
use jiff::Timestamp;

use crate::Cooperative;

/// Every connection has this one.
pub const SESSION: Session = Session([1; 32]);

impl Host for Cooperative {
    fn now(&self) -> Timestamp {
        self.servers().now
    }

    fn pause(&self, length: Duration) -> Duration {
        length / 1000
    }

    fn link(&self, _: &Charter, server: ServerId, _: Option<IpAddr>) -> Arc<dyn Transport> {
        Arc::new(Wire { cooperative: self.clone(), server })
    }
}

struct Wire {
    cooperative: Cooperative,
    server: ServerId,
}

impl Transport for Wire {
    fn request<'a>(
        &'a self,
        timeout: Duration,
        build: BuildRequest<'a>,
    ) -> BoxFuture<'a, Result<Response, NetError>> {
        Box::pin(async move {
            let answer = tokio::time::timeout(timeout, self.cooperative.answer(self.server, build(SESSION)));
            answer.await.map_err(|_| NetError::TimedOut)
        })
    }
}
