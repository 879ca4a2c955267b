//! Chooses TCP's congestion control for a connection between members.
//!
//! BBR paces a connection at the rate that it has had, which is a quarter of a member's link, so a burst to one peer crawls.
//! CUBIC sends it at once. But CUBIC takes every lost packet for congestion, and one in a thousand halves a run's speed.
//! So a connection has CUBIC until it loses packets, and BBR from then on. See `journal/flights.md`.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use gridlock_platform::clock;
#[cfg(target_os = "linux")]
use {gridlock_kernels::sockets::retransmissions, rustix::net::sockopt::set_tcp_congestion};

/// CUBIC gets over a loss in about this time.
const RECOVERY: Duration = Duration::from_secs(10);
/// So many more are let pass. A peer that acknowledges late causes a few.
const SPARE_LOSSES: u32 = 8;
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[cfg(not(target_os = "linux"))]
fn retransmissions(_: &TcpStream) -> Option<u32> {
    None
}

/// Other systems keep their own.
#[cfg(not(target_os = "linux"))]
fn set_tcp_congestion(_: &TcpStream, _: &str) -> std::io::Result<()> {
    Ok(())
}

pub(super) fn use_bbr(socket: &TcpStream) {
    if set_tcp_congestion(socket, "bbr").is_err() {
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| tracing::warn!("runs are slow on links that lose packets: `modprobe tcp_bbr`"));
    }
}

/// A connection that has CUBIC.
pub(super) struct Lossless {
    looked_at: Instant,
    retransmissions: u32,
    /// When it will have got over those.
    recovered_at: Instant,
}

impl Lossless {
    /// Gives it CUBIC, if the system allows that.
    pub fn begin(socket: &TcpStream) -> Option<Self> {
        let (retransmissions, now) = (retransmissions(socket)?, clock::now());
        set_tcp_congestion(socket, "cubic").ok()?;
        Some(Self { looked_at: now, retransmissions, recovered_at: now })
    }

    /// Gives it BBR once it has lost too much, and then returns `None`.
    pub fn look(mut self, socket: &TcpStream) -> Option<Self> {
        let now = clock::now();
        if now < self.looked_at + LOOK_EVERY
            || retransmissions(socket).is_some_and(|all| self.bears(all, now))
        {
            return Some(self);
        }
        use_bbr(socket);
        None
    }

    fn bears(&mut self, retransmissions: u32, now: Instant) -> bool {
        let lost =
            retransmissions.wrapping_sub(std::mem::replace(&mut self.retransmissions, retransmissions));
        self.looked_at = now;
        self.recovered_at = self.recovered_at.max(now) + lost.min(SPARE_LOSSES + 1) * RECOVERY;
        self.recovered_at <= now + SPARE_LOSSES * RECOVERY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of some seconds it keeps CUBIC, with so many losses in each.
    fn seconds_borne(losses: impl Iterator<Item = u32>) -> usize {
        let (mut now, mut all) = (Instant::now(), 0);
        let mut connection = Lossless { looked_at: now, retransmissions: 0, recovered_at: now };
        let bears = |lost: &u32| {
            (now, all) = (now + Duration::from_secs(1), all + lost);
            connection.bears(all, now)
        };
        losses.take_while(bears).count()
    }

    #[test]
    fn rare_losses_are_borne_and_a_long_quiet_excuses_no_later_ones() {
        assert_eq!(seconds_borne((0..3600).map(|second| u32::from(second % 10 == 0))), 3600);
        assert_eq!(seconds_borne((0..3600).map(|_| 1)), 8);
        assert_eq!(
            seconds_borne((0..3600).map(|second| if second < 3000 { 0 } else { u32::MAX / 600 })),
            3000
        );
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn the_system_counts_no_retransmission_on_a_new_connection() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert_eq!(retransmissions(&TcpStream::connect(listener.local_addr().unwrap()).unwrap()), Some(0));
    }
}
