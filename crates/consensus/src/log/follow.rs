//! Applying what is final. Voters, servers that are catching up and servers that replay their own disk
//! all take this one path: from the newest final block back to the last one applied, then forward.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gridlock_platform::disk::{Batch, StoreError};
use gridlock_platform::sync::Watched;
use gridlock_protocol::{decode, encode};
use tokio::sync::oneshot;

use super::blocks::{Block, BlockStore};
use super::env::Env;
use super::epoch;
use super::finality::Finality;
use super::machine::Machine;
use super::manifest::{KEPT, Manifest};
use super::mempool::Mempool;
use super::messages::BlockId;
use super::order::Order;
use super::progress::{Position, Progress};
use super::reports::Reports;
use super::snapshot::{self, Snapshots};
use super::spacing::MAX_REPLAY_BYTES;
use crate::halt::Halted;

const FINALITY_KEY: &[u8] = b"finality";
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// What a block counts for on top of its bytes, so that an idle log is pruned too.
const BLOCK_OVERHEAD_BYTES: u64 = 1024;
/// A server that would have to fetch more than this waits for a snapshot. Liars could serve it junk of any age.
const MAX_FETCHED_BYTES: u64 = 4 * MAX_REPLAY_BYTES;

/// A task that stores new blocks as they become final, until this is dropped.
type Collector = oneshot::Receiver<()>;

/// Applies final blocks to the [`Machine`], in order.
pub(super) struct Follower {
    pub env: Arc<Env>,
    pub progress: Arc<Progress>,
    pub machine: Arc<dyn Machine>,
    pub mempool: Arc<Mempool>,
    pub blocks: Arc<BlockStore>,
    pub snapshots: Arc<Snapshots>,
    pub reports: Arc<Watched<Reports>>,
}

impl Follower {
    /// Goes to the newest snapshot on the disk, and gives the certificate of the last block applied since.
    pub(super) fn resume(&self) -> Result<Option<Bytes>, StoreError> {
        if let Some(position) = self.snapshots.load()? {
            self.move_to(position);
        }
        Ok(self.env.store.get(FINALITY_KEY)?.and_then(|bytes| decode(&bytes).ok()))
    }

    /// Follows the log for ever, or else to the end of this server's epoch.
    pub(super) async fn follow(self: Arc<Self>) {
        if let Some(block) = epoch::first_block(&self.env.charter) {
            if block.id.view > self.progress.position.read().tip.view {
                self.blocks.keep(&Arc::new(block)).await;
            } else if self.machine.epoch() < self.env.charter.epoch() {
                return self.env.halt.because(Halted::Forked);
            }
        }
        let mut collector = None;
        let mut order = None;
        while self.is_in_our_epoch() {
            let tip = self.progress.position.read().tip;
            let goal = self.final_after(tip.view).await;
            // With two snapshots ahead of us, the peers have pruned the blocks that we need, unless we have collected them.
            let snapshots = snapshot::attested_after(&self.reports.read(), tip.view);
            let may_have_blocks = snapshots.len() < KEPT || collector.is_some();
            let max_bytes = if collector.is_some() { u64::MAX } else { MAX_FETCHED_BYTES };
            let chain = if may_have_blocks { self.chain(tip, goal.block, max_bytes).await } else { None };
            let Some(chain) = chain else {
                self.try_a_snapshot(snapshots.last(), &mut order, &mut collector).await;
                self.env.platform.sleep(RETRY_AFTER).await;
                continue;
            };
            order = None;
            // With so short a way to go, we have caught up.
            collector.take_if(|_| chain.len() == 1);
            for id in chain.into_iter().rev().take_while(|_| self.is_in_our_epoch()) {
                let Some(block) = self.blocks.ancestry(id, id.view - 1).await.pop() else { break };
                self.env.halt.unless(self.apply(&block)).await;
            }
            // Losing this write only means asking the peers again.
            drop(self.env.store.write(Batch::put(FINALITY_KEY, encode(&goal.certificate).into())));
        }
        // The server goes on, to certify the replacement. It then starts again under the new keys.
        std::future::pending().await
    }

    /// Waits for a final block after `view`, and gives the newest.
    async fn final_after(&self, view: u64) -> Finality {
        self.progress.finality.until(|newest| newest.clone().filter(|it| it.block.view > view)).await
    }

    /// Goes to the snapshot that was ordered if that has come, and else to one that is `listed`, if any.
    async fn try_a_snapshot(
        self: &Arc<Self>,
        listed: Option<&Manifest>,
        standing_order: &mut Option<Order>,
        collector: &mut Option<Collector>,
    ) {
        let final_view = Finality::view(&self.progress.finality.read());
        let order = standing_order.take().unwrap_or_else(|| Order::place(&self.env, final_view));
        if let Some(ordered) = order.delivered() {
            *collector = None;
            *collector = self.take_over(&ordered, std::future::pending()).await;
        } else if order.has_lapsed(self.env.platform.now()) {
            *collector = None;
            self.blocks.give_up_through(final_view);
        } else {
            if let Some(listed) = listed {
                // Liars may have listed it just as the blocks after it are pruned, so the order comes first.
                let give_up = async {
                    tokio::select! {
                        biased;
                        () = order.delivery() => {}
                        () = self.snapshots.have_held(listed.view()) => {}
                    }
                };
                *collector = None;
                *collector = self.take_over(listed, give_up).await;
            }
            *standing_order = Some(order);
        }
    }

    /// Goes to a snapshot of the peers. They may prune the blocks after it before we have fetched it and applied those.
    /// So it gives a task that collects them. It fails if that task comes too late, or `give_up` resolves.
    async fn take_over(
        self: &Arc<Self>,
        manifest: &Manifest,
        give_up: impl Future<Output = ()>,
    ) -> Option<Collector> {
        let follower = self.clone();
        let view = manifest.view();
        self.blocks.give_up_through(view);
        let (mut is_wanted, mut collector) = oneshot::channel();
        drop(self.env.platform.spawn(async move {
            tokio::select! {
                biased;
                () = is_wanted.closed() => {}
                () = follower.collect(view) => {}
            }
        }));
        let state = tokio::select! {
            biased;
            state = self.snapshots.download(manifest, give_up) => state?,
            _ = &mut collector => return None,
        };
        self.move_to(manifest.position);
        self.snapshots.keep(manifest.clone(), &state).await;
        Some(collector)
    }

    /// Stores the blocks after `view` as they become final, until one of them is gone.
    async fn collect(&self, mut view: u64) {
        loop {
            let goal = self.final_after(view).await.block;
            let mut wanted = goal;
            // We may have pruned those that we have applied.
            while wanted.view > view.max(self.progress.position.read().tip.view) {
                match self.blocks.ancestry(wanted, view).await.last() {
                    Some(oldest) => wanted = oldest.parent,
                    None if self.pruned_after(wanted.view - 1).is_some() => return,
                    None => self.env.platform.sleep(RETRY_AFTER).await,
                }
            }
            view = goal.view;
        }
    }

    fn pruned_after(&self, view: u64) -> Option<u64> {
        snapshot::pruned_after(&self.reports.read(), view)
    }

    /// Whatever our keys make final after the end of their epoch is void.
    fn is_in_our_epoch(&self) -> bool {
        self.machine.epoch() <= self.env.charter.epoch()
    }

    /// The blocks after `tip` up to `goal`, newest first. They are then on the disk, since they may not fit in memory.
    /// It fails rather than fetch more than `max_bytes`.
    async fn chain(&self, tip: BlockId, goal: BlockId, mut max_bytes: u64) -> Option<Vec<BlockId>> {
        let (mut chain, mut wanted) = (Vec::new(), goal);
        while wanted.view > tip.view {
            let blocks = self.blocks.ancestry(wanted, tip.view).await;
            wanted = blocks.last()?.parent;
            let fetched = blocks.iter().filter(|block| self.blocks.was_fetched(block.id));
            max_bytes = max_bytes.checked_sub(fetched.map(|block| block.bytes.len() as u64).sum())?;
            chain.extend(blocks.iter().map(|block| block.id));
        }
        if wanted != tip {
            self.env.halt.because(Halted::Forked);
            return None;
        }
        Some(chain)
    }

    fn apply(&self, block: &Block) -> Result<(), Halted> {
        let mut position = *self.progress.position.read();
        for entry in block.entries.iter().filter(|entry| position.cursors.advance(entry)) {
            if entry.is_readmission() {
                self.machine.readmit(entry.author);
            } else {
                self.machine.apply(entry.author, &entry.payload);
            }
        }
        self.machine.end_block(block.id)?;
        self.blocks.erase_rivals_of(block);
        position.tip = block.id;
        position.height += 1;
        if self.snapshots.is_due_after(&mut position, block.bytes.len() as u64 + BLOCK_OVERHEAD_BYTES) {
            let later = snapshot::attested_after(&self.reports.read(), block.id.view);
            self.snapshots.take(&mut position, later.len() >= KEPT);
        }
        self.move_to(position);
        Ok(())
    }

    fn move_to(&self, position: Position) {
        self.progress.move_to(position);
        self.mempool.pending.update(|pending| pending.trim(&position.cursors));
        self.blocks.trim(position.tip.view);
    }
}
