//! After which blocks snapshots are taken. All seven must agree on it, whichever release they run.

use gridlock_platform::Deferred;

/// A server that starts applies at most this much of the log again. It is about one day's, for 400,000 firms.
pub(super) const MAX_REPLAY_BYTES: u64 = 192 << 20;

/// The next snapshot is due once the log has grown by the size of the last, so that snapshots cost no more than the blocks
/// that they replace. That size is known only when the last is encoded, which the log does not wait for. So it first
/// counts down the least that it must grow, and only then asks for the rest.
pub(super) struct Spacing {
    least_bytes: u64,
    /// The whole growth that follows the last snapshot, while the countdown is only of the least.
    uncounted: Option<Deferred<u64>>,
}

impl Spacing {
    pub fn new(least_bytes: u64) -> Self {
        Self { least_bytes, uncounted: None }
    }

    /// Starts the `countdown` at a snapshot of `state`, and gives by how much the log grows until the next.
    pub fn begin(&mut self, countdown: &mut u64, state: &Deferred<Vec<u8>>) -> Deferred<u64> {
        let (least_bytes, state) = (self.least_bytes, state.clone());
        *countdown = least_bytes;
        let growth = Deferred::new(move || least_bytes.max(MAX_REPLAY_BYTES.min(state.len() as u64)));
        self.uncounted.insert(growth).clone()
    }

    /// The countdown goes on from a peer's manifest, which has the whole.
    pub fn forget(&mut self) {
        self.uncounted = None;
    }

    /// Counts a block of so many `bytes`, and says whether a snapshot is due after it.
    pub fn is_due_after(&mut self, countdown: &mut u64, bytes: u64) -> bool {
        if let Some(growth) = self.uncounted.take_if(|_| *countdown <= bytes) {
            *countdown += *growth - self.least_bytes;
        }
        *countdown = countdown.saturating_sub(bytes);
        *countdown == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: u64 = 100;

    #[test]
    fn the_next_is_due_once_the_log_has_grown_by_the_size_of_the_last_and_by_the_least() {
        for state_bytes in [0, 99, 100, 101, 137, 1000] {
            for block_bytes in [1, 7, 50, 100, 101, 5000] {
                let (mut spacing, mut countdown) = (Spacing::new(LEAST), 0);
                let growth = spacing.begin(&mut countdown, &Deferred::new(move || vec![0; state_bytes]));
                let blocks = (1..=1000).find(|_| spacing.is_due_after(&mut countdown, block_bytes));
                assert_eq!(*growth, LEAST.max(state_bytes as u64));
                assert_eq!(blocks, Some(growth.div_ceil(block_bytes)));
            }
        }
    }

    #[test]
    fn the_log_does_not_wait_for_the_encoding_until_it_has_grown_by_the_least() {
        let (mut spacing, mut countdown, state) = (Spacing::new(LEAST), 0, Deferred::new(|| vec![0; 1000]));
        spacing.begin(&mut countdown, &state);
        assert!(!spacing.is_due_after(&mut countdown, LEAST - 1) && state.get().is_none());
    }

    #[test]
    fn an_earlier_snapshot_adds_nothing_to_a_peers_countdown() {
        let mut spacing = Spacing::new(LEAST);
        spacing.begin(&mut 0, &Deferred::new(|| vec![0; 1000]));
        spacing.forget();
        assert!(spacing.is_due_after(&mut 200, 200));
    }
}
