//! What the log needs of a runtime.

use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use rand_chacha::rand_core::CryptoRng;

/// commonware's tokio runtime or its deterministic one. Its clock must never step.
pub trait Runtime: Clock + Spawner + Storage + Metrics + CryptoRng {}

impl<R: Clock + Spawner + Storage + Metrics + CryptoRng> Runtime for R {}
