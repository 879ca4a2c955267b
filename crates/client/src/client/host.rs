//! What a client needs of the machine that it runs on: a clock, and a way to call each server.

use std::{net::IpAddr, sync::Arc, time::Duration};

use gridlock_net::{Link, NetError};
use gridlock_protocol::{Charter, Request, Response, ServerId, Session};
use jiff::Timestamp;

#[cfg(target_family = "wasm")]
use self::one_thread::{BoxFuture, Shareable};
#[cfg(not(target_family = "wasm"))]
use self::threads::{BoxFuture, Shareable};

/// Makes a request for the connection that will carry it.
pub type BuildRequest<'a> = &'a (dyn Fn(Session) -> Request + Sync);

/// A clock and a network. [`System`] is the real one.
pub trait Host: Send + Sync {
    /// The time of day.
    fn now(&self) -> Timestamp;

    /// How long a deliberate pause of this length takes. Timeouts are not such pauses.
    fn pause(&self, length: Duration) -> Duration;

    /// A way to call one server, from `source` if that is given. Nothing happens until the first call.
    fn link(&self, charter: &Charter, server: ServerId, source: Option<IpAddr>) -> Arc<dyn Transport>;
}

/// Carries requests to one server.
pub trait Transport: Shareable {
    /// Makes one request, and waits for its answer for `timeout` in all.
    fn request<'a>(
        &'a self,
        timeout: Duration,
        build: BuildRequest<'a>,
    ) -> BoxFuture<'a, Result<Response, NetError>>;
}

/// This machine's clock, and TLS to the addresses in the charter.
pub struct System;

impl Host for System {
    fn now(&self) -> Timestamp {
        Timestamp::now()
    }

    fn pause(&self, length: Duration) -> Duration {
        length
    }

    fn link(&self, charter: &Charter, server: ServerId, source: Option<IpAddr>) -> Arc<dyn Transport> {
        Arc::new(Link::to_api(charter, server).with_source(source))
    }
}

impl Transport for Link {
    fn request<'a>(
        &'a self,
        timeout: Duration,
        build: BuildRequest<'a>,
    ) -> BoxFuture<'a, Result<Response, NetError>> {
        Box::pin(Link::request(self, timeout, build))
    }
}

#[cfg(not(target_family = "wasm"))]
mod threads {
    pub use futures::future::BoxFuture;

    pub trait Shareable: Send + Sync {}
    impl<T: Send + Sync> Shareable for T {}
}

/// A browser's sockets and timers cannot leave their thread.
#[cfg(target_family = "wasm")]
mod one_thread {
    pub use futures::future::LocalBoxFuture as BoxFuture;

    pub trait Shareable {}
    impl<T> Shareable for T {}
}
