//! A value that tasks can wait on. Unlike tokio's `watch`, it wakes them in a fixed order, which the
//! simulator needs to replay a seed.

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Notify;

/// A shared value whose every change wakes those who wait on it.
#[derive(Default)]
pub struct Watched<T> {
    value: RwLock<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    /// Starts with `value`.
    pub fn new(value: T) -> Self {
        Self { value: RwLock::new(value), changed: Notify::new() }
    }

    /// The value now. Hold it briefly, and never twice at once.
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.value.read()
    }

    /// Changes the value.
    pub fn update<U>(&self, change: impl FnOnce(&mut T) -> U) -> U {
        let outcome = change(&mut self.value.write());
        self.changed.notify_waiters();
        outcome
    }

    /// Waits until `pick` finds something in the value.
    pub async fn until<U>(&self, mut pick: impl FnMut(&T) -> Option<U>) -> U {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = pick(&self.read()) {
                return found;
            }
            changed.await;
        }
    }

    /// Waits until `holds` is true of the value.
    pub async fn when(&self, mut holds: impl FnMut(&T) -> bool) {
        self.until(|value| holds(value).then_some(())).await;
    }
}
