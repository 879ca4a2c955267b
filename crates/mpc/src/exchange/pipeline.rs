//! Keeps several passes in flight, so that all links and cores have something to do.
//!
//! One pass uses a few links at a time, for five rounds. Passes that follow each other a round
//! apart fill the gaps. Each courier has a thread, and a clerk works on the check behind them.
//! Which courier takes a pass, and where a batch ends, depends only on the order of the passes.

use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::thread;

use gridlock_circuit::Recipient;

use super::check::Ledger;
use super::courier::Courier;
use super::hops::Hops;
use super::pass::{Pass, Trace};
use crate::Fault;

/// A pass to be made, which of the ledgers is to record it, and who gets its output.
pub struct Errand<'a> {
    pub pass: Pass<'a>,
    pub ledger: usize,
    pub recipient: Recipient,
}

/// Makes the passes along one route take their first round one after the other. Left to share its
/// links, they would reach each round at the same moment, and leave all other links idle.
pub struct Baton {
    from_previous: Receiver<()>,
    to_next: Sender<()>,
}

/// Passes the baton on when it is dropped.
pub struct Turn<'a>(&'a Baton);

// Either neighbour may be missing or may have failed, and then there is nobody to wait for.
impl Baton {
    pub fn take(&self) -> Turn<'_> {
        let _ = self.from_previous.recv();
        Turn(self)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let _ = self.0.to_next.send(());
    }
}

/// What the clerk is told when a pass sets out.
struct Notice<'a> {
    hops: &'a Hops,
    ledger: usize,
    width: usize,
    courier: usize,
}

/// Starts each errand as it comes, and returns when all of them are in the ledgers.
pub fn carry<'a>(
    couriers: &mut [Courier],
    errands: impl Iterator<Item = Errand<'a>>,
    ledgers: &mut [&mut Ledger],
) -> Result<(), Fault> {
    let mut batons: Vec<Receiver<()>> = ledgers.iter().map(|_| channel().1).collect();
    thread::scope(|scope| {
        let start = |courier| {
            // With no room for traces, a courier cannot pile them up faster than they are folded.
            let ((queue, errands), (report, traces)) = (channel(), sync_channel(0));
            scope.spawn(move || run_errands(courier, errands, report));
            (queue, traces)
        };
        let (queues, traces): (Vec<_>, Vec<_>) = couriers.iter_mut().map(start).unzip();
        let (tell_clerk, notices) = channel();
        let clerk = scope.spawn(move || keep_ledgers(notices, traces, ledgers));

        for (errand, courier) in errands.zip((0..queues.len()).cycle()) {
            let (to_next, from_this) = channel();
            let baton =
                Baton { from_previous: std::mem::replace(&mut batons[errand.ledger], from_this), to_next };
            let Errand { pass: Pass { hops, ref input, .. }, ledger, .. } = errand;
            let notice = Notice { hops, ledger, width: input.len(), courier };
            // Either has stopped only after a fault, which the clerk returns.
            if tell_clerk.send(notice).is_err() || queues[courier].send((errand, baton)).is_err() {
                break;
            }
        }
        drop((queues, tell_clerk));
        clerk.join().unwrap_or_else(|bug| std::panic::resume_unwind(bug))
    })
}

/// The output goes on before its trace is in a ledger. That is safe, because a check needs the
/// couriers and the ledgers, which [`carry`] holds until then.
fn run_errands(
    courier: &mut Courier,
    errands: Receiver<(Errand, Baton)>,
    report: SyncSender<Result<Trace, Fault>>,
) {
    for (Errand { pass, recipient, .. }, baton) in errands {
        let trace = pass.run(courier, &baton).inspect(|trace| recipient(trace.output.clone()));
        let failed = trace.is_err();
        if report.send(trace).is_err() || failed {
            break;
        }
    }
}

fn keep_ledgers(
    notices: Receiver<Notice>,
    traces: Vec<Receiver<Result<Trace, Fault>>>,
    ledgers: &mut [&mut Ledger],
) -> Result<(), Fault> {
    for Notice { hops, ledger, width, courier } in notices {
        ledgers[ledger].make_room(hops, width);
        ledgers[ledger]
            .record(traces[courier].recv().expect("a courier reports every pass up to its first fault")?);
    }
    Ok(())
}
