//! How threads and tasks wait for each other.

pub mod channel;
mod lock;
mod watched;

pub use self::lock::{Condvar, Mutex, MutexGuard, unlocked};
pub use self::watched::Watched;
