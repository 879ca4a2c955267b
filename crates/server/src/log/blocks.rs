//! Block bodies. Consensus orders their hashes; this module makes, checks, keeps and fetches them.
//!
//! A server votes for a block only once it is on its disk, so three honest servers hold every block
//! that was ever agreed on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use gridlock_charter::{Digest, SERVERS, ServerId, decode, encode};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::{Gossip, Log, Query};
use crate::peers;
use crate::store::Batch;

const MAX_BLOCK_BYTES: usize = 2 << 20;
/// The most that a block takes to encode without its entries.
const HEAD_BYTES: usize = 128;
/// Bounds the signatures that a lying leader can make the others check.
const MAX_ENTRIES: usize = 256;
/// One answer to a server that is catching up stops growing here.
const ANSWER_BYTES: usize = 4 << 20;
/// Or here.
pub const BLOCKS_AN_ANSWER: usize = 4096;
const FETCH_LIMIT: Duration = Duration::from_secs(5);
/// How long one peer has to itself before the next is asked too. A member that learns of its seat a
/// timeout late fails its committee, so liars must not be able to sit on a block that long.
const HEDGE: Duration = Duration::from_millis(400);
/// How long a leader with nothing to say waits before it proposes an empty block.
const IDLE_PACE: Duration = Duration::from_millis(400);
/// How long a block that is being voted on may trail the vote before we go and ask for it.
const PUSH_GRACE: Duration = Duration::from_millis(100);
const PUSHED_A_PEER: usize = 4;
const KEY_PREFIX: &[u8] = b"block/";

/// Names a block: the view in which it was proposed, and its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    /// The turn of the leader that proposed it.
    pub view: u64,
    /// The hash of its bytes.
    pub digest: Digest,
}

impl BlockId {
    fn key(&self) -> Vec<u8> {
        [KEY_PREFIX, &self.view.to_be_bytes(), &self.digest.0].concat()
    }
}

/// A list of entries, chained to the one before.
pub struct Block {
    /// Its name.
    pub id: BlockId,
    /// The block before.
    pub parent: BlockId,
    /// What it adds to the log.
    pub entries: Vec<Entry>,
    /// Its encoding.
    pub bytes: Bytes,
}

impl Block {
    fn new(view: u64, parent: BlockId, entries: Vec<Entry>) -> Self {
        let bytes = Bytes::from(encode(&(view, parent, &entries)));
        Self { id: BlockId { view, digest: Digest::of_bytes(&bytes) }, parent, entries, bytes }
    }

    fn read(bytes: Bytes) -> Option<Self> {
        if bytes.len() > MAX_BLOCK_BYTES {
            return None;
        }
        let (view, parent, entries) = decode(&bytes).ok()?;
        Some(Self { id: BlockId { view, digest: Digest::of_bytes(&bytes) }, parent, entries, bytes })
    }
}

/// Blocks in memory.
#[derive(Default)]
pub struct Recent {
    /// The last few that each peer sent unasked.
    pushed: [VecDeque<Arc<Block>>; SERVERS],
    /// Those on disk that have not been applied or overtaken.
    durable: BTreeMap<BlockId, Arc<Block>>,
}

impl Recent {
    fn get(&self, id: BlockId) -> Option<Arc<Block>> {
        self.durable.get(&id).or_else(|| self.pushed.iter().flatten().find(|block| block.id == id)).cloned()
    }

    /// Forgets the durable blocks up to `view`.
    pub fn trim(&mut self, view: u64) {
        self.durable.retain(|id, _| id.view > view);
    }
}

impl Log {
    /// Makes this server's block for `view`.
    pub(super) async fn propose(&self, view: u64, parent: BlockId) -> Digest {
        let mut cursors = self.position.read().cursors;
        let mut unapplied: Vec<_> = {
            let recent = self.recent.read();
            let earlier = |block: &Arc<Block>| recent.durable.get(&block.parent).cloned();
            std::iter::successors(recent.durable.get(&parent).cloned(), earlier).collect()
        };
        // Entries that are already on their way need no second seat. A wrong guess here is harmless.
        while let Some(block) = unapplied.pop() {
            block.entries.iter().for_each(|entry| _ = cursors.advance(entry));
        }
        let any = self.mempool.until(|mempool| {
            Some(mempool.select(cursors, self.me, MAX_BLOCK_BYTES - HEAD_BYTES))
                .filter(|entries| !entries.is_empty())
        });
        let mut entries = self.platform.within(IDLE_PACE, any).await.unwrap_or_default();
        entries.truncate(MAX_ENTRIES);
        let block = Arc::new(Block::new(view, parent, entries));
        self.peers.tell(self.peers.all(), &Gossip::Block(block.bytes.clone()));
        self.keep(&block).await;
        block.id.digest
    }

    /// Whether to vote for a proposal. It depends on the block alone, never on what has been applied:
    /// entries that make no sense are ignored later, by all alike.
    pub(super) async fn approve(&self, id: BlockId, parent: BlockId) -> bool {
        let block = self.obtain(id).await;
        // A readmission makes the ledger look at every firm, so a liar gets one a block like anyone else.
        let readmissions =
            |author| block.entries.iter().filter(|it| it.author == author && it.is_readmission()).count();
        let is_valid = block.parent == parent
            && block.entries.len() <= MAX_ENTRIES
            && ServerId::ALL.into_iter().all(|author| readmissions(author) <= 1)
            && block.entries.iter().all(|entry| entry.is_genuine(&self.charter));
        if is_valid {
            self.keep(&block).await;
        }
        is_valid
    }

    /// Returns once a block that five have voted for is on this server's disk too.
    pub(super) async fn secure(&self, id: BlockId) {
        self.keep(&self.obtain(id).await).await;
    }

    async fn keep(&self, block: &Arc<Block>) {
        if !self.recent.read().durable.contains_key(&block.id) {
            self.sync(Batch::put(block.id.key(), block.bytes.clone())).await;
            self.recent.update(|recent| recent.durable.insert(block.id, block.clone()));
        }
    }

    /// Waits for a block, whether it is pushed to us, is on our disk or has to be fetched.
    async fn obtain(&self, id: BlockId) -> Arc<Block> {
        let search = async {
            loop {
                if let Some(block) = self.stored_block(id) {
                    return block;
                }
                self.platform.sleep(PUSH_GRACE).await;
                if let Some(block) = self.fetch(id, id.view.saturating_sub(1)).await.pop() {
                    return block;
                }
            }
        };
        tokio::select! {
            biased;
            block = self.recent.until(|recent| recent.get(id)) => block,
            block = search => block,
        }
    }

    /// The block `id` and maybe some before it, newest first, down to the first after `above_view`.
    /// They are then on disk, or on their way there. Empty if nobody has it.
    pub(super) async fn ancestry(&self, id: BlockId, above_view: u64) -> Vec<Arc<Block>> {
        let durable = self.recent.read().durable.get(&id).cloned();
        if let Some(block) = durable.or_else(|| self.stored_block(id)) {
            return vec![block];
        }
        let pushed = self.recent.read().get(id);
        let blocks = match pushed {
            Some(block) => vec![block],
            None => self.fetch(id, above_view).await,
        };
        let batch = Batch(blocks.iter().map(|block| (block.id.key(), Some(block.bytes.clone()))).collect());
        self.sync(batch).await;
        blocks
    }

    /// A block that is damaged counts as missing, and is fetched again.
    fn stored_block(&self, id: BlockId) -> Option<Arc<Block>> {
        Block::read(self.store.get(&id.key()).ok()??).filter(|block| block.id == id).map(Arc::new)
    }

    /// Asks one more peer every [`HEDGE`], until one delivers or all have failed.
    async fn fetch(&self, newest: BlockId, above_view: u64) -> Vec<Arc<Block>> {
        let (mut unasked, mut asked) = (self.peers.in_turn().into_iter(), FuturesUnordered::new());
        loop {
            asked.extend(unasked.next().map(|peer| self.fetch_from(peer, newest, above_view)));
            match self.platform.within(HEDGE, asked.next()).await {
                Some(Some(blocks)) if !blocks.is_empty() => return blocks,
                Some(None) => return Vec::new(),
                _ => {}
            }
        }
    }

    async fn fetch_from(&self, peer: ServerId, newest: BlockId, above_view: u64) -> Vec<Arc<Block>> {
        let query = peers::Query::Log(Query::Blocks { newest, above_view });
        let answer: Vec<Bytes> = self.peers.fetch(peer, &query, FETCH_LIMIT).await.unwrap_or_default();
        let mut wanted = newest;
        let linked = answer.into_iter().map_while(|bytes| {
            let block = Block::read(bytes).filter(|block| block.id == wanted && wanted.view > above_view)?;
            wanted = block.parent;
            Some(Arc::new(block))
        });
        linked.collect()
    }

    /// Answers [`Query::Blocks`].
    pub(super) fn serve_blocks(&self, mut id: BlockId, above_view: u64) -> Vec<Bytes> {
        let (mut answer, mut bytes) = (Vec::new(), 0);
        while id.view > above_view && bytes < ANSWER_BYTES && answer.len() < BLOCKS_AN_ANSWER {
            let recent = self.recent.read().get(id);
            let Some(block) = recent.or_else(|| self.stored_block(id)) else { break };
            bytes += block.bytes.len();
            answer.push(block.bytes.clone());
            id = block.parent;
        }
        answer
    }

    /// Takes note of a block that a peer sent unasked.
    pub(super) fn hear_block(&self, from: ServerId, bytes: Bytes) {
        let Some(block) = Block::read(bytes) else { return };
        self.recent.update(|recent| {
            let pushed = &mut recent.pushed[from.index()];
            pushed.truncate(PUSHED_A_PEER - 1);
            pushed.push_front(Arc::new(block));
        });
    }

    /// The keys of the stored blocks up to `view`.
    pub(super) fn block_keys_through(&self, view: u64) -> Vec<Vec<u8>> {
        let last = BlockId { view, digest: Digest([u8::MAX; 32]) }.key();
        self.store.keys(KEY_PREFIX).unwrap_or_default().into_iter().take_while(|key| *key <= last).collect()
    }
}
