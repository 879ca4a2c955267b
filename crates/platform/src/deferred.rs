//! Long work that is done once, by whoever first needs its result.

use std::ops::Deref;
use std::sync::{Arc, LazyLock};

type Work<T> = Box<dyn FnOnce() -> T + Send>;

/// Clones share the result. Reading it does the work, or blocks while another thread does, so begin with
/// [`Platform::aside`](crate::Platform::aside). The work must wait for nothing, since a simulation does not see this lock.
pub struct Deferred<T>(Arc<LazyLock<T, Work<T>>>);

impl<T> Deferred<T> {
    /// Does nothing yet.
    pub fn new(work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(work))))
    }

    /// The result, if the work is done.
    pub fn get(&self) -> Option<&T> {
        LazyLock::get(&self.0)
    }
}

impl<T> Clone for Deferred<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Deferred<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
