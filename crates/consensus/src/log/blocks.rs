//! The block store. Consensus orders the hashes of blocks; this module keeps and fetches their bodies.
//!
//! A server votes for a block only once it is on its disk, so three honest servers hold every block
//! that was ever agreed on. The second vote, which makes it final, promises no copy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use gridlock_platform::disk::Batch;
use gridlock_platform::sync::Watched;
use gridlock_protocol::{Digest, SERVERS, ServerId, decode, encode};

use super::entry::Entry;
use super::env::Env;
use super::messages::{BLOCKS_AN_ANSWER, BlockId, Query};
use crate::peers;

/// The most that a block's entries may [cost](Entry::cost), which bounds its length too.
pub(super) const MAX_BLOCK_COST: usize = 2 << 20;
/// One answer to a server that is catching up stops growing here, or at [`BLOCKS_AN_ANSWER`].
const ANSWER_BYTES: usize = 4 << 20;
const FETCH_LIMIT: Duration = Duration::from_secs(5);
/// How long one peer has to itself before the next is asked too. A member that learns of its place a
/// timeout late fails its committee, so liars must not be able to sit on a block that long.
const HEDGE: Duration = Duration::from_millis(400);
/// How long a block that is being voted on may trail the vote before we go and ask for it.
const PUSH_GRACE: Duration = Duration::from_millis(100);
const PUSHED_A_PEER: usize = 4;
const KEY_PREFIX: &[u8] = b"block/";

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
    pub(super) fn new(view: u64, parent: BlockId, entries: Vec<Entry>) -> Self {
        let bytes = Bytes::from(encode(&(view, parent, &entries)));
        Self { id: BlockId { view, digest: Digest::of_bytes(&bytes) }, parent, entries, bytes }
    }

    fn read(bytes: Bytes) -> Option<Self> {
        if bytes.len() > MAX_BLOCK_COST {
            return None;
        }
        let (view, parent, entries) = decode(&bytes).ok()?;
        Some(Self { id: BlockId { view, digest: Digest::of_bytes(&bytes) }, parent, entries, bytes })
    }
}

/// Blocks in memory.
#[derive(Default)]
struct Recent {
    /// The last few that each peer sent unasked.
    pushed: [VecDeque<Arc<Block>>; SERVERS],
    /// Those on disk that have not been applied, overtaken or given up.
    durable: BTreeMap<BlockId, Arc<Block>>,
    /// Those, and the ones that were given up or are on their way to the disk. This server may have voted for them.
    written: BTreeSet<BlockId>,
    /// Those that were put on the disk only to be applied.
    fetched: BTreeSet<BlockId>,
}

impl Recent {
    fn get(&self, id: BlockId) -> Option<Arc<Block>> {
        self.durable.get(&id).or_else(|| self.pushed.iter().flatten().find(|block| block.id == id)).cloned()
    }

    /// Forgets the durable blocks up to `view`.
    fn trim(&mut self, view: u64) {
        self.durable.retain(|id, _| id.view > view);
        self.written.retain(|id| id.view > view);
        self.fetched.retain(|id| id.view > view);
    }
}

/// The bodies of blocks: in memory, on this server's disk, or to be fetched from its peers.
pub struct BlockStore {
    env: Arc<Env>,
    recent: Watched<Recent>,
}

impl BlockStore {
    pub(super) fn new(env: &Arc<Env>) -> Self {
        Self { env: env.clone(), recent: Watched::default() }
    }

    /// The block `id` and those before it, newest first, as far as they are on the disk and not applied.
    pub(super) fn unapplied(&self, id: BlockId) -> Vec<Arc<Block>> {
        let recent = self.recent.read();
        let earlier = |block: &Arc<Block>| recent.durable.get(&block.parent).cloned();
        std::iter::successors(recent.durable.get(&id).cloned(), earlier).collect()
    }

    /// Drops the blocks up to `view` from memory. They stay on the disk.
    pub(super) fn trim(&self, view: u64) {
        self.recent.update(|recent| recent.trim(view));
    }

    /// Drops the blocks up to `view`, in the hope of a snapshot. Those that this server may have voted for stay on the
    /// disk until it has one, since it may be their last honest source.
    pub(super) fn give_up_through(&self, view: u64) {
        self.recent.update(|recent| {
            recent.durable.retain(|id, _| id.view > view);
            let fetched = recent.fetched.extract_if(.., |id| id.view <= view);
            let keys = fetched.filter(|id| !recent.written.contains(id)).map(|id| id.key());
            // It is queued before any later write for a vote. If it is lost, a snapshot erases them.
            drop(self.env.store.write(Batch::remove(keys)));
        });
    }

    /// Whether a block is on the disk only to be applied.
    pub(super) fn was_fetched(&self, id: BlockId) -> bool {
        self.recent.read().fetched.contains(&id)
    }

    /// Returns once a block that five have voted for is on this server's disk too.
    pub(super) async fn secure(&self, id: BlockId) -> Arc<Block> {
        let block = self.obtain(id).await;
        self.keep(&block).await;
        block
    }

    /// Returns once `block` is on the disk.
    pub(super) async fn keep(&self, block: &Arc<Block>) {
        if !self.recent.read().durable.contains_key(&block.id) {
            self.recent.update(|recent| recent.written.insert(block.id));
            self.env.sync(Batch::put(block.id.key(), block.bytes.clone())).await;
            self.recent.update(|recent| recent.durable.insert(block.id, block.clone()));
        }
    }

    /// Erases the proposals that lost to `block`, which is final. They do not count toward the next
    /// snapshot, so a leader that shows each server another block could fill the disk before it.
    pub(super) fn erase_rivals_of(&self, block: &Block) {
        let is_rival =
            |id: &&BlockId| (block.parent.view + 1..=block.id.view).contains(&id.view) && **id != block.id;
        let keys: Vec<_> = self.recent.read().written.iter().filter(is_rival).map(BlockId::key).collect();
        if !keys.is_empty() {
            // If this is lost, a snapshot erases them.
            drop(self.env.store.write(Batch::remove(keys)));
        }
    }

    /// Waits for a block, whether it is pushed to us, is on our disk or has to be fetched.
    pub(super) async fn obtain(&self, id: BlockId) -> Arc<Block> {
        let search = async {
            loop {
                if let Some(block) = self.stored_block(id) {
                    return block;
                }
                self.env.platform.sleep(PUSH_GRACE).await;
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
        // One that is there already may be from a vote before the last start.
        let is_new = |id: &BlockId| matches!(self.env.store.size(&id.key()), Ok(None));
        let new: Vec<_> = blocks.iter().map(|block| block.id).filter(is_new).collect();
        self.recent.update(|recent| recent.fetched.extend(new));
        let batch = Batch(blocks.iter().map(|block| (block.id.key(), Some(block.bytes.clone()))).collect());
        self.env.sync(batch).await;
        blocks
    }

    /// A block that is damaged counts as missing, and is fetched again.
    fn stored_block(&self, id: BlockId) -> Option<Arc<Block>> {
        Block::read(self.env.store.get(&id.key()).ok()??).filter(|block| block.id == id).map(Arc::new)
    }

    /// Asks one more peer every [`HEDGE`], until one delivers or all have failed.
    ///
    /// On a link that has proved thin, further copies of a long answer would only crowd it out. So each peer then has all
    /// the extra time to itself.
    async fn fetch(&self, newest: BlockId, above_view: u64) -> Vec<Arc<Block>> {
        let (mut unasked, mut asked) = (self.env.peers.in_turn().into_iter(), FuturesUnordered::new());
        loop {
            asked.extend(unasked.next().map(|peer| self.fetch_from(peer, newest, above_view)));
            let is_for_many = newest.view > above_view + SERVERS as u64;
            let extra = if is_for_many {
                self.env.peers.time_for_data(FETCH_LIMIT) - FETCH_LIMIT
            } else {
                Duration::ZERO
            };
            match self.env.platform.within(HEDGE + extra, asked.next()).await {
                Some(Some(blocks)) if !blocks.is_empty() => return blocks,
                Some(None) => return Vec::new(),
                _ => {}
            }
        }
    }

    async fn fetch_from(&self, peer: ServerId, newest: BlockId, above_view: u64) -> Vec<Arc<Block>> {
        let query = peers::Query::Log(Query::Blocks { newest, above_view });
        let answer: Vec<Bytes> = self.env.peers.fetch(peer, &query, FETCH_LIMIT).await.unwrap_or_default();
        let mut wanted = newest;
        let linked = answer.into_iter().map_while(|bytes| {
            let block = Block::read(bytes).filter(|block| block.id == wanted && wanted.view > above_view)?;
            wanted = block.parent;
            Some(Arc::new(block))
        });
        linked.collect()
    }

    /// Answers [`Query::Blocks`].
    pub fn serve(&self, mut id: BlockId, above_view: u64) -> Vec<Bytes> {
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
    pub(super) fn hear(&self, from: ServerId, bytes: Bytes) -> Option<BlockId> {
        let block = Block::read(bytes)?;
        let id = block.id;
        self.recent.update(|recent| {
            let pushed = &mut recent.pushed[from.index()];
            pushed.truncate(PUSHED_A_PEER - 1);
            pushed.push_front(Arc::new(block));
        });
        Some(id)
    }

    /// The keys of the stored blocks up to `view`.
    pub(super) fn keys_through(&self, view: u64) -> Vec<Vec<u8>> {
        let last = BlockId { view, digest: Digest([u8::MAX; 32]) }.key();
        self.env
            .store
            .keys(KEY_PREFIX)
            .unwrap_or_default()
            .into_iter()
            .take_while(|key| *key <= last)
            .collect()
    }
}
