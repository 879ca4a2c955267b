//! Applying what is final. Voters, servers that are catching up and servers that replay their own disk
//! all take this one path: from the newest final block back to the last one applied, then forward.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gridlock_protocol::{decode, encode};

use super::Machine;
use super::blocks::{Block, BlockId, BlockStore};
use super::env::Env;
use super::epoch;
use super::mempool::Mempool;
use super::progress::{Position, Progress};
use super::reports::Reports;
use super::snapshot::{self, Snapshots};
use crate::halt::Halted;
use crate::store::{Batch, StoreError};
use crate::watched::Watched;

const FINALITY_KEY: &[u8] = b"finality";
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// What a block counts for on top of its bytes, so that an idle log is pruned too.
const BLOCK_OVERHEAD_BYTES: u64 = 1024;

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
        while self.is_in_our_epoch() {
            let tip = self.progress.position.read().tip;
            let goal = self
                .progress
                .finality
                .until(|newest| newest.clone().filter(|it| it.block.view > tip.view))
                .await;
            // With two snapshots ahead of us, the peers have pruned the blocks that we need.
            let snapshots = snapshot::attested_after(&self.reports.read(), tip.view);
            let chain = if snapshots.len() < 2 { self.chain(tip, goal.block).await } else { None };
            let Some(chain) = chain else {
                if let Some(newest) = snapshots.last()
                    && let Some(state) = self.snapshots.download(newest).await
                {
                    self.move_to(newest.position);
                    self.snapshots.keep(newest.clone(), &state).await;
                }
                self.env.platform.sleep(RETRY_AFTER).await;
                continue;
            };
            for block in chain.into_iter().rev().take_while(|_| self.is_in_our_epoch()) {
                self.env.halt.unless(self.apply(&block)).await;
            }
            // Losing this write only means asking the peers again.
            drop(self.env.store.write(Batch::put(FINALITY_KEY, encode(&goal.certificate).into())));
        }
        // The server goes on, to certify the replacement. It then starts again under the new keys.
        std::future::pending().await
    }

    /// Whatever our keys make final after the end of their epoch is void.
    fn is_in_our_epoch(&self) -> bool {
        self.machine.epoch() <= self.env.charter.epoch()
    }

    /// The blocks after `tip` up to `goal`, newest first.
    async fn chain(&self, tip: BlockId, goal: BlockId) -> Option<Vec<Arc<Block>>> {
        let (mut chain, mut wanted) = (Vec::new(), goal);
        while wanted.view > tip.view {
            let blocks = self.blocks.ancestry(wanted, tip.view).await;
            wanted = blocks.last()?.parent;
            chain.extend(blocks);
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
        position.bytes_to_snapshot =
            position.bytes_to_snapshot.saturating_sub(block.bytes.len() as u64 + BLOCK_OVERHEAD_BYTES);
        if position.bytes_to_snapshot == 0 {
            self.snapshots.take(&mut position);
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
