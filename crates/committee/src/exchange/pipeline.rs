//! Keeps several passes in flight, so that all links and cores have something to do.
//!
//! One pass uses a few links at a time, for five rounds. Passes that follow each other a round
//! apart fill the gaps, and the calling thread works on the check while it waits for them.

use std::sync::mpsc::{Receiver, Sender, channel, sync_channel};
use std::thread;

use gridlock_circuit::Column;

use super::check::Ledger;
use super::courier::Courier;
use super::hops::Hops;
use super::pass::{PASS_COLUMNS, Pass};
use crate::Fault;

/// From this length on, a pass takes longer to send than to cross the network.
const LONG_ROWS: usize = 1 << 20;

/// A table to be moved, and which of the ledgers is to record it.
pub struct Load<'a> {
    pub hops: &'a Hops,
    pub ledger: usize,
    pub table: Vec<Column>,
    /// Whether it is the 64 columns of the tags or of the probe, to which every hop adds its offsets.
    pub with_offsets: bool,
}

/// Makes the passes of one table take their first round one after the other. Left to share its
/// links, they would reach each round at the same moment, and leave all other links idle.
pub struct Baton {
    from_previous: Receiver<()>,
    to_next: Sender<()>,
}

impl Baton {
    pub fn in_turn<T>(&self, round: impl FnOnce() -> T) -> T {
        // Either neighbour may be missing or may have failed, and then there is nobody to wait for.
        let _ = self.from_previous.recv();
        let result = round();
        let _ = self.to_next.send(());
        result
    }
}

/// Moves every load, and returns the tables in the same order.
pub fn carry(
    couriers: &mut [Courier],
    loads: Vec<Load>,
    ledgers: &mut [&mut Ledger],
) -> Result<Vec<Vec<Column>>, Fault> {
    let mut tables = vec![Vec::new(); loads.len()];
    let mut queues: Vec<Vec<(Pass, Baton)>> = couriers.iter().map(|_| Vec::new()).collect();
    let mut order = Vec::new();
    for (table, load) in loads.into_iter().enumerate() {
        let (hops, ledger, mut from_previous) = (load.hops, load.ledger, channel().1);
        for pass in split(load) {
            let (to_next, from_this) = channel();
            let (courier, width) = (order.len() % queues.len(), pass.input.len());
            queues[courier].push((pass, Baton { from_previous, to_next }));
            order.push((courier, table, hops, ledger, width));
            from_previous = from_this;
        }
    }

    thread::scope(|scope| {
        let busy = couriers.iter_mut().zip(queues).filter(|(_, queue)| !queue.is_empty());
        let arrivals: Vec<Receiver<_>> = busy
            .map(|(courier, queue)| {
                // With no room in the queue, a courier cannot pile up traces faster than they are folded.
                let (arrived, arrivals) = sync_channel(0);
                scope.spawn(move || {
                    for (pass, baton) in queue {
                        let trace = pass.run(courier, &baton);
                        let failed = trace.is_err();
                        if arrived.send(trace).is_err() || failed {
                            break;
                        }
                    }
                });
                arrivals
            })
            .collect();
        for (courier, table, hops, ledger, width) in order {
            ledgers[ledger].make_room(hops, width);
            let trace =
                arrivals[courier].recv().expect("a courier reports every pass up to its first fault")?;
            tables[table].extend(trace.output.iter().cloned());
            ledgers[ledger].record(trace);
        }
        Ok(tables)
    })
}

/// Cuts a table into passes of about equal width. Few passes take the least CPU. But a long table
/// spends its time on the links, and it takes four passes to keep them all busy.
fn split(load: Load) -> impl Iterator<Item = Pass> {
    let Load { hops, table, with_offsets, .. } = load;
    assert!(
        table.iter().all(|column| column.len() == hops.rows),
        "a column's length differs from its route's"
    );
    let to_fill_links = if hops.rows < LONG_ROWS { 0 } else { (table.len() / 3).min(4) };
    let (passes, mut columns) = (table.len().div_ceil(PASS_COLUMNS).max(to_fill_links), table.into_iter());
    (0..passes).map(move |pass| {
        let width = columns.len().div_ceil(passes - pass);
        Pass {
            hops,
            input: columns.by_ref().take(width).collect(),
            offset_byte: with_offsets.then_some(pass),
        }
    })
}
