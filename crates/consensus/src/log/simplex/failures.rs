//! When starting the consensus library again is hopeless. The runtime keeps some errors, such as a failed sync, and only
//! a new process is rid of them.

use std::time::{Duration, SystemTime};

/// The library must have kept failing for so long, without running for as long in between.
const LIMIT: Duration = Duration::from_secs(10);
/// And so often, since a server may wait for its peers for any time between two starts.
const LEAST_FAILURES: u32 = 3;

/// The failures in a row.
#[derive(Default)]
pub(super) struct Failures {
    first_at: Option<SystemTime>,
    count: u32,
}

impl Failures {
    /// Counts one more, before which the library `ran` for so long.
    pub fn is_hopeless_after(&mut self, ran: Duration, now: SystemTime) -> bool {
        if ran > LIMIT {
            *self = Self::default();
        }
        self.count += 1;
        let first_at = *self.first_at.get_or_insert(now);
        self.count >= LEAST_FAILURES && now > first_at + LIMIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of these failures, each with its run and its time in seconds, that stops the server.
    fn fatal(failures: &[(u64, u64)]) -> Option<usize> {
        let mut row = Failures::default();
        failures.iter().position(|&(ran, at)| {
            row.is_hopeless_after(Duration::from_secs(ran), SystemTime::UNIX_EPOCH + Duration::from_secs(at))
        })
    }

    #[test]
    fn a_long_wait_between_two_starts_is_no_long_failing() {
        assert_eq!(fatal(&[(0, 0), (0, 60)]), None);
        assert_eq!(fatal(&[(0, 0), (0, 1), (11, 12), (0, 13), (0, 14)]), None);
        assert_eq!(fatal(&[(0, 0), (0, 3), (0, 6), (0, 9), (0, 12)]), Some(4));
    }
}
