//! Which of a member's workers the other members can call. Its own server cannot tell, from inside its firewall.

use std::time::Duration;

use gridlock_platform::{clock, thread};
use gridlock_protocol::{WITNESSES, WorkerStatus};
use gridlock_rules::run::Complaint;
use gridlock_sharing::ServerId;

use super::{calls::keep_calling, placement::swap_addresses};
use crate::links::{ControlMessage, Meter, Port, TlsChannel, longer_pause};

/// Half of the least time that a committee has in hand.
const TIME_TO_CALL: Duration = Duration::from_millis(1500);

/// Calls the other members' workers while they call our `workers`, and says of each of ours whether it was reached.
/// It was unless three deny it, so two liars alone cannot have it left out.
pub(super) fn are_reached(
    control: &mut TlsChannel,
    port: &Port,
    meter: &Meter,
    workers: &[String],
) -> Result<Vec<bool>, Complaint> {
    let own = (0..WorkerStatus::MOST).map(|worker| workers.get(worker).map(String::as_str));
    let theirs = swap_addresses(control, own)?;
    // Or else a liar's silent address would earn time as work.
    let _waiting = meter.waiting();
    let mut missed = [[0; WorkerStatus::MOST]; ServerId::COUNT];
    thread::scope(|scope| {
        let deadline = clock::now() + TIME_TO_CALL;
        let calls = Vec::from_iter(theirs.iter().map(|(peer, _, address)| {
            scope.spawn(move || {
                keep_calling(deadline, longer_pause, || port.dial_at(*peer, address, deadline)).is_err()
            })
        }));
        for ((peer, worker, _), call) in theirs.iter().zip(calls) {
            missed[peer.index()][*worker] = u8::from(call.join().unwrap_or(false));
        }
    });
    let reports = control.swap(ControlMessage::Missed.topic(), missed.as_flattened())?;
    let denials = |worker| {
        let at = port.me.index() * WorkerStatus::MOST + worker;
        reports.iter().filter(|(_, missed)| missed[at] != 0).count()
    };
    Ok((0..workers.len()).map(|worker: usize| denials(worker) < WITNESSES).collect())
}
