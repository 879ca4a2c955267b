//! Heartbeats, on connections of their own so that they never queue behind the circuit's traffic.
//! Each tells how long its sender has been kept waiting since the one before.

use std::{io::IoSlice, time::Duration};

use gridlock_platform::network::Connection;
use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::ServerId;

pub(crate) struct Heartbeats {
    /// Each with how long it has been silent.
    wires: Vec<(ServerId, Connection, Duration)>,
}

/// What one member's heartbeats show.
pub(crate) struct Liveness {
    pub peer: ServerId,
    /// How long it has been, or was until now, without a heartbeat.
    pub silence: Duration,
    pub is_heard: bool,
    /// How long it says that it has been kept waiting.
    pub kept_waiting: Duration,
}

impl Heartbeats {
    pub(super) fn new(wires: Vec<(ServerId, Connection)>) -> Self {
        Self { wires: wires.into_iter().map(|(peer, wire)| (peer, wire, Duration::ZERO)).collect() }
    }

    /// Sends a heartbeat to each member and listens for theirs. Never blocks.
    pub fn beat(&mut self, since_last: Duration, kept_waiting: Duration) -> Result<Vec<Liveness>, Complaint> {
        let ours = u32::try_from(kept_waiting.as_micros()).unwrap_or(u32::MAX).to_le_bytes();
        let beat = |(peer, wire, silent_for): &mut (ServerId, Connection, Duration)| {
            let mut exchange = || {
                if wire.stream.flush()? {
                    wire.stream.queue(&[IoSlice::new(&ours)])?;
                    wire.stream.flush()?;
                }
                wire.fill(&mut [0; 4096])
            };
            let is_heard = exchange().map_err(|_| RunFault::Disconnected.by(*peer))?;
            let (mut theirs, mut kept_waiting) = ([0; 4], Duration::ZERO);
            while wire.available() >= theirs.len() {
                wire.take(&mut theirs);
                kept_waiting += Duration::from_micros(u32::from_le_bytes(theirs).into());
            }
            let silence = *silent_for + since_last;
            *silent_for = if is_heard { Duration::ZERO } else { silence };
            Ok(Liveness { peer: *peer, silence, is_heard, kept_waiting })
        };
        self.wires.iter_mut().map(beat).collect()
    }
}
