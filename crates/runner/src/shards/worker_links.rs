//! The test of the links between workers, and which workers a member then leaves out.

use std::{
    io,
    time::{Duration, Instant},
};

use gridlock_platform::network::Connection;
use gridlock_platform::{clock, thread};
use gridlock_sharing::ServerId;

use super::calls::{Call, keep_calling};
use crate::{
    links::{Hello, Messages, PROBE_PIECE_BYTES, Port, longer_pause},
    measure::silences::NOISE,
};

/// An operator, and the address of its worker unless its server is meant.
pub(super) type Machine = (ServerId, Option<String>);

/// Has our `worker` call all `machines` within `time`, and says of each whether it was missed.
pub(super) fn test(port: &Port, worker: &str, machines: &[Machine], time: Duration) -> io::Result<Vec<bool>> {
    let deadline = clock::now() + time + NOISE;
    let mut wire = Call::TestLinks.make(port, worker, deadline)?;
    wire.send(&(machines.len(), time), deadline)?;
    machines.iter().try_for_each(|machine| wire.send(machine, deadline))?;
    machines.iter().map(|_| wire.recv(deadline)).collect()
}

/// The worker's side of that. It asks each machine for some bytes, since a link may lose only large packets.
pub(super) fn answer(port: &Port, mut wire: Connection, read_by: Instant) -> io::Result<()> {
    let (count, time): (usize, Duration) = wire.recv(read_by)?;
    let machines: Vec<Machine> = (0..count).map(|_| wire.recv(read_by)).collect::<io::Result<_>>()?;
    let deadline = clock::now() + time;
    let is_missed = |(peer, worker): &Machine| {
        let outcome = keep_calling(deadline, longer_pause, || {
            let mut wire = port.dial_any(*peer, worker.as_deref(), deadline)?;
            wire.send(&Hello::Probe { bytes: PROBE_PIECE_BYTES as u32 }, deadline)?;
            wire.recv_bytes(&mut vec![0; PROBE_PIECE_BYTES], deadline)
        });
        outcome.inspect_err(|error| tracing::warn!(%peer, worker, %error, "cannot call a member")).is_err()
    };
    thread::scope(|scope| {
        let calls = Vec::from_iter(machines.iter().map(|machine| scope.spawn(move || is_missed(machine))));
        calls.into_iter().try_for_each(|call| wire.send(&call.join().unwrap_or(true), deadline + NOISE))
    })
}
