//! Applying what is final. Voters, servers that are catching up and servers that replay their own disk
//! all take this one path: from the newest final block back to the last one applied, then forward.

use std::sync::Arc;
use std::time::Duration;

use gridlock_protocol::encode;

use super::blocks::{Block, BlockId};
use super::{FINALITY_KEY, Log};
use crate::store::Batch;

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// What a block counts for on top of its bytes, so that an idle log is pruned too.
const BLOCK_OVERHEAD_BYTES: u64 = 1024;

impl Log {
    pub(super) async fn follow(self: Arc<Self>) {
        loop {
            let tip = self.position.read().tip;
            let goal =
                self.finality.until(|newest| newest.clone().filter(|it| it.block.view > tip.view)).await;
            // With two snapshots ahead of us, the peers have pruned the blocks that we need.
            let snapshots = self.snapshots_ahead(tip.view);
            let chain = if snapshots.len() < 2 { self.chain(tip, goal.block).await } else { None };
            let Some(chain) = chain else {
                if let Some(newest) = snapshots.last() {
                    self.download(newest).await;
                }
                self.platform.sleep(RETRY_AFTER).await;
                continue;
            };
            for block in chain.into_iter().rev() {
                self.apply(&block);
            }
            // Losing this write only means asking the peers again.
            drop(self.store.write(Batch::put(FINALITY_KEY, encode(&goal.certificate).into())));
        }
    }

    /// The blocks after `tip` up to `goal`, newest first.
    async fn chain(&self, tip: BlockId, goal: BlockId) -> Option<Vec<Arc<Block>>> {
        let (mut chain, mut wanted) = (Vec::new(), goal);
        while wanted.view > tip.view {
            let blocks = self.ancestry(wanted, tip.view).await;
            wanted = blocks.last()?.parent;
            chain.extend(blocks);
        }
        assert_eq!(wanted, tip, "the log has forked, so more than two servers are faulty");
        Some(chain)
    }

    fn apply(self: &Arc<Self>, block: &Block) {
        let mut position = *self.position.read();
        for entry in block.entries.iter().filter(|entry| position.cursors.advance(entry)) {
            if entry.is_readmission() {
                self.machine.readmit(entry.author);
            } else {
                self.machine.apply(entry.author, &entry.payload);
            }
        }
        self.erase_rivals_of(block);
        position.tip = block.id;
        position.height += 1;
        position.bytes_to_snapshot =
            position.bytes_to_snapshot.saturating_sub(block.bytes.len() as u64 + BLOCK_OVERHEAD_BYTES);
        if position.bytes_to_snapshot == 0 {
            self.take_snapshot(&mut position);
        }
        self.move_to(position);
    }
}
