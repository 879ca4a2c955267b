//! Heartbeats, on connections of their own so that they never queue behind the circuit's traffic.

use std::{io::IoSlice, time::Duration};

use gridlock_sharing::ServerId;

use super::wire::Wire;
use crate::{Complaint, Fault};

pub(crate) struct Pulse {
    wires: Vec<(ServerId, Wire, Duration)>,
}

/// How long a member has been, or was until now, without a heartbeat.
pub(crate) struct Silence {
    pub peer: ServerId,
    pub length: Duration,
    pub is_over: bool,
}

impl Pulse {
    pub(super) fn new(wires: Vec<(ServerId, Wire)>) -> Self {
        Self { wires: wires.into_iter().map(|(peer, wire)| (peer, wire, Duration::ZERO)).collect() }
    }

    /// Sends a heartbeat to each member and listens for theirs. Never blocks.
    pub fn beat(&mut self, since_last: Duration) -> Result<Vec<Silence>, Complaint> {
        let mut scratch = [0; 4096];
        let beat = |(peer, wire, silent_for): &mut (ServerId, Wire, Duration)| {
            let mut exchange = || {
                if wire.flush()? {
                    wire.queue(&[IoSlice::new(&[0])])?;
                    wire.flush()?;
                }
                wire.fill(&mut scratch)
            };
            let is_over = exchange().map_err(|_| Fault::Disconnected.by(*peer))?;
            while wire.take(&mut scratch) > 0 {}
            let length = *silent_for + since_last;
            *silent_for = if is_over { Duration::ZERO } else { length };
            Ok(Silence { peer: *peer, length, is_over })
        };
        self.wires.iter_mut().map(beat).collect()
    }
}
