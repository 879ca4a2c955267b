//! Chooses TCP's congestion control for a connection between members.
//!
//! BBR paces a connection at the rate that it has had, which is a quarter of a member's link, so a burst to one peer crawls.
//! CUBIC sends it at once. But CUBIC takes every lost packet for congestion, and one in a thousand halves a run's speed.
//! So a connection has BBR while it loses packets, and otherwise CUBIC. See `journal/trips/flights.md`.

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

/// What a connection has lost of late.
pub(super) struct Losses {
    looked_at: Instant,
    retransmissions: u32,
    /// When CUBIC would have got over those.
    recovered_at: Instant,
    has_bbr: bool,
}

impl Losses {
    /// Gives it CUBIC, if the system allows that.
    pub fn begin(socket: &TcpStream) -> Option<Self> {
        let (retransmissions, now) = (retransmissions(socket)?, clock::now());
        set_tcp_congestion(socket, "cubic").ok()?;
        Some(Self { looked_at: now, retransmissions, recovered_at: now, has_bbr: false })
    }

    /// Changes its congestion control if that is due.
    pub fn look(&mut self, socket: &TcpStream) {
        let (now, had_bbr) = (clock::now(), self.has_bbr);
        if now >= self.looked_at + LOOK_EVERY {
            self.count(retransmissions(socket).unwrap_or(self.retransmissions), now);
        }
        match (had_bbr, self.has_bbr) {
            (false, true) => use_bbr(socket),
            (true, false) => drop(set_tcp_congestion(socket, "cubic")),
            _ => {}
        }
    }

    fn count(&mut self, retransmissions: u32, now: Instant) {
        let lost =
            retransmissions.wrapping_sub(std::mem::replace(&mut self.retransmissions, retransmissions));
        let debt = self.recovered_at.saturating_duration_since(now) + lost * RECOVERY;
        let most = SPARE_LOSSES * RECOVERY;
        (self.looked_at, self.recovered_at) = (now, now + debt.min(most));
        self.has_bbr = debt > if self.has_bbr { most / 2 } else { most };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of an hour in which it has BBR, with so many losses in each.
    fn seconds_with_bbr(lost: impl Fn(u32) -> u32) -> Vec<u32> {
        let (mut now, mut all) = (Instant::now(), 0);
        let mut losses = Losses { looked_at: now, retransmissions: 0, recovered_at: now, has_bbr: false };
        let has_bbr = |&second: &u32| {
            (now, all) = (now + Duration::from_secs(1), all + lost(second));
            losses.count(all, now);
            losses.has_bbr
        };
        (0..3600).filter(has_bbr).collect()
    }

    #[test]
    fn a_connection_has_bbr_only_while_it_keeps_losing_packets() {
        assert!(seconds_with_bbr(|second| u32::from(second % 10 == 0)).is_empty());
        assert_eq!(seconds_with_bbr(|_| 1), Vec::from_iter(8..3600));
        let one_burst = |second| if second == 3000 { u32::MAX } else { 0 };
        assert_eq!(seconds_with_bbr(one_burst), Vec::from_iter(3000..3040));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn the_system_counts_no_retransmission_on_a_new_connection() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert_eq!(retransmissions(&TcpStream::connect(listener.local_addr().unwrap()).unwrap()), Some(0));
    }
}
