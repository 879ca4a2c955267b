//! How far a message has come on its way in or out, and how long it will still take.

use std::time::Duration;

use tokio::time::Instant;

/// The time constant of the exponentially weighted average of its rate.
const MEMORY_S: f64 = 2.0;
/// The first bytes come out of buffers, so they are taken to have needed this long at least.
const LEAST_AGE_S: f64 = 0.1;
/// Until any have moved, as many as these are taken to have.
const FIRST_BYTES: f64 = (256 << 10) as f64;

pub struct Transfer {
    bytes: usize,
    pub moved_bytes: usize,
    began: Instant,
    pub moved_at: Instant,
    /// The bytes that had moved by then, the older ones counting for less.
    recent_bytes: f64,
}

impl Transfer {
    pub fn new(bytes: usize, now: Instant) -> Self {
        Self { bytes, moved_bytes: 0, began: now, moved_at: now, recent_bytes: 0.0 }
    }

    pub fn note_moved(&mut self, bytes: usize, now: Instant) {
        self.recent_bytes = self.recent_bytes * weight(now - self.moved_at) + bytes as f64;
        self.moved_bytes += bytes;
        self.moved_at = now;
    }

    /// At its recent rate.
    pub fn seconds_left(&self, now: Instant) -> f64 {
        let age = (now - self.began).max(Duration::from_secs_f64(LEAST_AGE_S));
        let recent_bytes = if self.moved_bytes == 0 { FIRST_BYTES } else { self.recent_bytes };
        let bytes_a_second = recent_bytes * weight(now - self.moved_at) / (MEMORY_S * (1.0 - weight(age)));
        self.bytes.saturating_sub(self.moved_bytes) as f64 / bytes_a_second.max(1.0)
    }
}

fn weight(age: Duration) -> f64 {
    (-age.as_secs_f64() / MEMORY_S).exp()
}
