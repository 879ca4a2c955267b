//! What stands in for the machine in a simulation. No program that we ship enters one.
//!
//! A simulation lives on one real thread. Its own threads take turns on that, and switch only in [`Simulation::wait`].
//! So they share their thread-local variables, and one that blocks in any other way blocks them all.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::time::{Instant, SystemTime};

thread_local! {
    static CURRENT: Cell<Option<&'static dyn Simulation>> = const { Cell::new(None) };
}

/// A scheduler, with its clock, its randomness and its disks.
pub trait Simulation {
    /// See [`clock::now`](crate::clock::now).
    fn now(&self) -> Instant;

    /// See [`clock::date`](crate::clock::date).
    fn date(&self) -> SystemTime;

    /// Starts a thread, which first runs once the caller waits.
    fn spawn(&self, body: Box<dyn FnOnce() + Send>);

    /// Lets other threads run until `signal` is given or `deadline` has passed.
    fn wait(&self, signal: Option<Signal>, deadline: Option<Instant>);

    /// Ends the waits for `signal`. The caller goes on.
    fn give(&self, signal: Signal);

    /// See [`fill_random`](crate::fill_random).
    fn fill_random(&self, bytes: &mut [u8]);

    /// See [`disk::sync_all`](crate::disk::sync_all).
    fn sync(&self, file: &File) -> io::Result<()>;
}

/// Something to wait for, named by an address. Addresses differ between runs, so no order may follow from them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Signal(usize);

impl Signal {
    pub(crate) fn of<T>(owner: &T) -> Self {
        Self(std::ptr::from_ref(owner).addr())
    }
}

/// Puts the calling thread in `simulation` for the rest of its life. All its seeds are then predictable.
pub fn enter(simulation: &'static dyn Simulation) {
    CURRENT.set(Some(simulation));
}

#[inline]
pub(crate) fn current() -> Option<&'static dyn Simulation> {
    CURRENT.get()
}
