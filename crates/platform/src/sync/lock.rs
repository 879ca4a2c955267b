//! Locks and condition variables, as in `parking_lot`.

use std::time::{Duration, Instant};

pub use parking_lot::MutexGuard;

use crate::clock;
use crate::simulation::{self, Signal};

/// In a simulation a lock is contended only while its holder waits, which is rare. So the next one asks again this
/// often, and unlocking need tell nobody.
const POLL: Duration = Duration::from_micros(100);

/// A lock that may be held while its holder waits.
#[derive(Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    /// An unlocked one.
    pub const fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    /// Waits for the lock.
    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        wait_if_simulated(&self.0);
        self.0.lock()
    }

    /// The lock, if it is free.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock()
    }
}

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

/// Lets go of a lock for the time of `work`.
pub fn unlocked<T, U>(guard: &mut MutexGuard<'_, T>, work: impl FnOnce() -> U) -> U {
    let mutex = MutexGuard::mutex(guard);
    MutexGuard::unlocked(guard, || {
        let outcome = work();
        wait_if_simulated(mutex);
        outcome
    })
}

/// Afterwards a simulated thread can take the lock without blocking the real one.
#[inline]
fn wait_if_simulated<T>(mutex: &parking_lot::Mutex<T>) {
    while let Some(simulation) = simulation::current()
        && mutex.is_locked()
    {
        simulation.wait(None, Some(simulation.now() + POLL));
    }
}

/// Lets threads wait for a change of what a [`Mutex`] guards. A wait may also end for no reason.
#[derive(Default)]
pub struct Condvar(parking_lot::Condvar);

impl Condvar {
    /// Unlocks, waits to be notified, and locks again.
    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        match simulation::current() {
            None => self.0.wait(guard),
            Some(simulation) => unlocked(guard, || simulation.wait(Some(Signal::of(self)), None)),
        }
    }

    /// The same, until `deadline` at the latest.
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Instant) {
        match simulation::current() {
            None => _ = self.0.wait_until(guard, deadline),
            Some(simulation) => unlocked(guard, || simulation.wait(Some(Signal::of(self)), Some(deadline))),
        }
    }

    /// The same, for `limit` at most.
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, limit: Duration) {
        self.wait_until(guard, clock::now() + limit);
    }

    /// Wakes at least one thread, if any waits.
    #[inline]
    pub fn notify_one(&self) {
        match simulation::current() {
            None => _ = self.0.notify_one(),
            Some(simulation) => simulation.give(Signal::of(self)),
        }
    }

    /// Wakes all that wait.
    pub fn notify_all(&self) {
        match simulation::current() {
            None => _ = self.0.notify_all(),
            Some(simulation) => simulation.give(Signal::of(self)),
        }
    }
}
