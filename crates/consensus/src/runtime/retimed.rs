//! A runtime with another clock and storage. Everything else is passed through.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::Signal;
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor};
use futures::future::BoxFuture;
use rand_chacha::rand_core::{TryCryptoRng, TryRng};

use super::bounds::Runtime;

/// A clock that never steps.
pub(crate) trait Timer: Send + Sync {
    fn now(&self) -> SystemTime;

    fn sleep_until(&self, deadline: SystemTime) -> BoxFuture<'static, ()>;
}

pub(crate) struct Retimed<R, S> {
    runtime: R,
    timer: Arc<dyn Timer>,
    storage: Arc<S>,
}

impl<R, S> Retimed<R, S> {
    pub fn new(runtime: R, timer: impl Timer + 'static, storage: Arc<S>) -> Self {
        Self { runtime, timer: Arc::new(timer), storage }
    }
}

impl<R: Runtime, S: Storage> Clock for Retimed<R, S> {
    fn current(&self) -> SystemTime {
        self.timer.now()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<R, S> {
        self.timer.sleep_until(self.timer.now() + duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<R, S> {
        self.timer.sleep_until(deadline)
    }
}

impl<R: Runtime, S: Storage> governor::clock::Clock for Retimed<R, S> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<R: Runtime, S: Storage> governor::clock::ReasonablyRealtime for Retimed<R, S> {}

impl<R: Runtime, S: Storage> Supervisor for Retimed<R, S> {
    fn name(&self) -> Name {
        self.runtime.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { runtime: self.runtime.child(label), timer: self.timer.clone(), storage: self.storage.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { runtime: self.runtime.with_attribute(key, value), ..self }
    }
}

impl<R: Runtime, S: Storage> Spawner for Retimed<R, S> {
    fn shared(self, blocking: bool) -> Self {
        Self { runtime: self.runtime.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { runtime: self.runtime.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { runtime, timer, storage } = self;
        runtime.spawn(move |runtime| task(Self { runtime, timer, storage }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.runtime.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.runtime.stopped()
    }
}

impl<R: Runtime, S: Storage> Metrics for Retimed<R, S> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.runtime.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.runtime.encode()
    }
}

impl<R: Runtime, S: Storage> Storage for Retimed<R, S> {
    type Blob = S::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.storage.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.storage.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.storage.scan(partition).await
    }
}

impl<R: Runtime, S: Storage> TryRng for Retimed<R, S> {
    type Error = <R as TryRng>::Error;

    fn try_next_u32(&mut self) -> Result<u32, Self::Error> {
        self.runtime.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Self::Error> {
        self.runtime.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Self::Error> {
        self.runtime.try_fill_bytes(bytes)
    }
}

impl<R: Runtime, S: Storage> TryCryptoRng for Retimed<R, S> {}
