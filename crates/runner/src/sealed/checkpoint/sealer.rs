//! The thread that verifies and seals checkpoints while the circuit goes on. See `journal/checkpoints/background-checks.md`.

use std::{
    collections::BTreeSet,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use gridlock_circuit::Backend;
use gridlock_clearing::PartId;
use gridlock_mpc::{Fault, Mark, Member, Part};
use gridlock_platform::sync::channel::{Receiver, Sender, channel};
use gridlock_platform::{clock, thread::Scope};
use gridlock_sharing::HeldSeeds;

use super::manifest::{Sealed, label};
use crate::{circuit::Circuit, shards};

/// The circuit waits for a checkpoint that takes more memory than this, since its next step may be the peak of the night. That
/// counts the blobs, and the parts that had to be copied.
const MOST_BYTES_IN_THE_BACKGROUND: usize = 1 << 30;

/// The circuit's end. Each checkpoint takes a note `N` along, for whoever gets it.
pub(crate) struct Sealer<N> {
    orders: Sender<Order<N>>,
    /// The thread reports twice on each order: when it is sealed, and when it is delivered.
    reports: Receiver<()>,
    reports_due: usize,
    /// The parts of the last checkpoint.
    parts: BTreeSet<PartId>,
    /// How many checkpoints this attempt has begun.
    sealings: u32,
    last_bytes: usize,
}

struct Order<N> {
    mark: Mark,
    /// Its blobs are still empty.
    checkpoint: Sealed,
    phase: &'static str,
    note: N,
}

impl<N: Send> Sealer<N> {
    /// `seeds` must be this attempt's own, and `parts` are those of the checkpoint that it starts from. The thread
    /// calls `announce` with the bytes of each checkpoint in turn and `deliver` once they are sealed. It ends when this is
    /// dropped.
    pub fn start<'scope>(
        scope: &Scope<'scope, '_>,
        seeds: &'scope HeldSeeds,
        parts: BTreeSet<PartId>,
        announce: impl Fn(usize) + Send + 'scope,
        mut deliver: impl FnMut(Result<Sealed, Fault>, N) + Send + 'scope,
    ) -> Self
    where
        N: 'scope,
    {
        let (orders, queue) = channel();
        let (report, reports) = channel();
        scope.spawn(move || {
            for Order { mark, checkpoint, phase, note } in queue {
                announce(fresh_bytes(&checkpoint));
                let sealed = catch_unwind(AssertUnwindSafe(|| seal(mark, seeds, checkpoint, phase)));
                let _ = report.send(());
                deliver(sealed.unwrap_or(Err(Fault::CheckAbandoned)), note);
                let _ = report.send(());
            }
        });
        Self { orders, reports, reports_due: 0, parts, sealings: 0, last_bytes: 0 }
    }

    /// How many bytes each shard sealed for the last checkpoint.
    pub fn last_bytes(&self) -> usize {
        self.last_bytes
    }

    /// Whether every checkpoint has been delivered. Until then another would only queue.
    pub fn is_idle(&mut self) -> bool {
        while let Ok(Some(())) = self.reports.try_recv() {
            self.reports_due -= 1;
        }
        self.reports_due == 0
    }

    /// Begins a checkpoint of `run` as it stands. All five members must do so after the same step.
    ///
    /// It waits for the one before, so a member that the others outvote holds no more than one.
    pub fn begin(&mut self, member: &mut Member, run: &dyn Circuit, note: N) -> Result<(), Fault> {
        self.wait_for_all_but(0);
        self.sealings += 1;
        let parts: BTreeSet<PartId> = run.parts().into_iter().collect();
        let fresh =
            Vec::from_iter(parts.difference(&self.parts).map(|id| (id.clone(), label(id, self.sealings))));
        shards::Order::Mark(fresh.clone()).give(&member.fabric());
        let part =
            |(id, label): &(PartId, _)| Part { label: *label, own: run.part(id), vectors: run.vectors(id) };
        let own = Vec::from_iter(fresh.iter().map(part));
        let copies = own.iter().filter(|part| Arc::strong_count(&part.own) == 1);
        let copied_bytes: usize = copies.map(|part| size_of_val(part.own.words())).sum();
        let mark = member.mark(own)?;
        let fresh = (0..).zip(fresh).map(|(part, (id, _))| (id, mark.bits(part), Vec::new())).collect();
        let checkpoint = Sealed {
            // It follows from opened values alone, and each was verified when it was opened.
            cursor: run.cursor(),
            sealing: self.sealings,
            progress: run.progress(),
            kept: parts.intersection(&self.parts).cloned().collect(),
            fresh,
        };
        self.parts = parts;
        let (bytes, shards) = (fresh_bytes(&checkpoint), member.fabric().shards());
        self.last_bytes = bytes / shards;
        let is_large = bytes + copied_bytes > MOST_BYTES_IN_THE_BACKGROUND;
        let order = Order { mark, checkpoint, phase: run.phase(), note };
        self.orders.send(order).map_err(|_| Fault::CheckAbandoned)?;
        self.reports_due = 2;
        if is_large {
            self.wait_until_sealed();
        }
        Ok(())
    }

    /// Waits for the other members' part in the last checkpoint.
    pub fn wait_until_sealed(&mut self) {
        self.wait_for_all_but(1);
    }

    fn wait_for_all_but(&mut self, reports: usize) {
        while self.reports_due > reports && self.reports.recv().is_ok() {
            self.reports_due -= 1;
        }
    }
}

fn seal(mark: Mark, seeds: &HeldSeeds, mut checkpoint: Sealed, phase: &str) -> Result<Sealed, Fault> {
    let began = clock::now();
    for ((.., blob), sealed) in checkpoint.fresh.iter_mut().zip(mark.seal(seeds)?) {
        *blob = sealed;
    }
    let bytes = fresh_bytes(&checkpoint);
    tracing::info!(phase, progress = checkpoint.progress, bytes, took = ?clock::since(began), "sealed a checkpoint");
    Ok(checkpoint)
}

fn fresh_bytes(checkpoint: &Sealed) -> usize {
    checkpoint.fresh.iter().map(|(_, bits, _)| bits.div_ceil(8)).sum()
}
