//! How long a call may take. It grows when it has run out, so that no distance makes every call fail.

use std::{
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use gridlock_platform::clock;

/// A run port hangs up on a handshake that takes longer.
pub(crate) const LONGEST_CALL: Duration = Duration::from_secs(20);

/// For calls to one machine.
pub(crate) struct CallTime {
    least: Duration,
    next: Duration,
}

impl From<Duration> for CallTime {
    fn from(least: Duration) -> Self {
        Self { least, next: least }
    }
}

impl CallTime {
    /// Gives `call` its deadline. The next gets twice as long as this one has taken, unless it was turned away.
    pub fn limit<T>(&mut self, call: impl FnOnce(Instant) -> io::Result<T>) -> io::Result<T> {
        let began = clock::now();
        let outcome = call(began + self.next);
        if outcome.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::TimedOut) {
            self.next = (2 * clock::since(began)).clamp(self.least, LONGEST_CALL);
        }
        outcome
    }
}
