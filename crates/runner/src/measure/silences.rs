//! When a machine that keeps pausing is given up, although no single silence is long enough for that.

use std::time::Duration;

/// A shorter silence is scheduling noise, or a lost packet.
pub(crate) const NOISE: Duration = Duration::from_secs(1);
/// Longer silences add up, and a machine is let off this part of the time.
const TIME_OVER_SILENCE: u32 = 25;

/// What one machine's earlier silences still count for.
#[derive(Default)]
pub(crate) struct Silences(Duration);

impl Silences {
    pub fn let_time_pass(&mut self, time: Duration) {
        self.0 = self.0.saturating_sub(time / TIME_OVER_SILENCE);
    }

    /// The machine has been heard again after this `silence`.
    pub fn note(&mut self, silence: Duration) {
        if silence > NOISE {
            self.0 += silence;
        }
    }

    /// Whether they are more than `limit`, with a `silence` that still lasts.
    pub fn exceed(&self, limit: Duration, silence: Duration) -> bool {
        silence > NOISE && self.0 + silence > limit
    }
}
