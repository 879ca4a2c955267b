//! Heartbeats, on connections of their own so that they never queue behind the circuit's traffic.

use std::{io::IoSlice, time::Duration};

use gridlock_platform::network::Connection;
use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::ServerId;

/// One heartbeat in so many fills a whole packet, even a jumbo frame. A link that loses only large packets then falls
/// silent, which names its two ends. Otherwise all five would just be late.
const LARGE_EVERY: usize = 5;
const LARGE_BYTES: usize = 9216;

pub(crate) struct Heartbeats {
    /// Each with how long it has been silent.
    wires: Vec<(ServerId, Connection, Duration)>,
    beats: usize,
}

/// What one member's heartbeats show.
pub(crate) struct Liveness {
    pub peer: ServerId,
    /// How long it has been, or was until now, without a heartbeat.
    pub silence: Duration,
    pub is_heard: bool,
}

impl Heartbeats {
    pub(super) fn new(wires: Vec<(ServerId, Connection)>) -> Self {
        Self { wires: wires.into_iter().map(|(peer, wire)| (peer, wire, Duration::ZERO)).collect(), beats: 0 }
    }

    /// Sends a heartbeat to each member and listens for theirs. Never blocks.
    pub fn beat(&mut self, since_last: Duration) -> Result<Vec<Liveness>, Complaint> {
        self.beats += 1;
        let ours: &[u8] = if self.beats.is_multiple_of(LARGE_EVERY) { &[0; LARGE_BYTES] } else { &[0] };
        let beat = |(peer, wire, silent_for): &mut (ServerId, Connection, Duration)| {
            let mut exchange = || {
                if wire.stream.flush()? {
                    wire.stream.queue(&[IoSlice::new(ours)])?;
                    wire.stream.flush()?;
                }
                wire.fill(&mut [0; 16 << 10])
            };
            exchange().map_err(|_| RunFault::Disconnected.by(*peer))?;
            let is_heard = wire.available() > 0;
            wire.skip(wire.available());
            let silence = *silent_for + since_last;
            *silent_for = if is_heard { Duration::ZERO } else { silence };
            Ok(Liveness { peer: *peer, silence, is_heard })
        };
        // One broken connection must not silence the others.
        Vec::from_iter(self.wires.iter_mut().map(beat)).into_iter().collect()
    }
}
