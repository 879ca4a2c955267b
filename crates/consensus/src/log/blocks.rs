//! Block bodies. Consensus orders their hashes; this module makes, checks, keeps and fetches them.
//!
//! A server votes for a block only once it is on its disk, so three honest servers hold every block
//! that was ever agreed on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use gridlock_net::Rate;
use gridlock_protocol::{Digest, SERVERS, ServerId, decode, encode};
use serde::{Deserialize, Serialize};

use super::entry::{Cursors, Entry};
use super::{Finality, Gossip, Log, Query, simplex};
use crate::peers;
use crate::store::Batch;

/// The most that a block's entries may [cost](Entry::cost), which bounds its length too.
const MAX_BLOCK_COST: usize = 2 << 20;
/// What one leader proposes of one author's entries.
pub const AUTHOR_RATE: Rate = Rate::with_burst_seconds(384 << 10, 2);
/// An author gets another entry into a block only while less than this of its own is agreed and not applied.
/// So however slow the replicated state is, others wait behind little of a liar's.
pub const AUTHOR_BACKLOG_COST: usize = 256 << 10;
/// What a server approves of one leader's blocks: all seven authors' allowances, their overdrafts, and
/// some to spare, so that no honest leader is refused.
pub const LEADER_RATE: Rate = Rate::with_burst_seconds((SERVERS as u64 + 1) * AUTHOR_RATE.a_second, 6);
/// A server whose replicated state is more views than this behind the log neither proposes entries nor votes for any.
const MAX_UNAPPLIED_VIEWS: u64 = 12;
/// One answer to a server that is catching up stops growing here.
const ANSWER_BYTES: usize = 4 << 20;
/// Or here.
pub const BLOCKS_AN_ANSWER: usize = 4096;
const FETCH_LIMIT: Duration = Duration::from_secs(5);
/// How long one peer has to itself before the next is asked too. A member that learns of its seat a
/// timeout late fails its committee, so liars must not be able to sit on a block that long.
const HEDGE: Duration = Duration::from_millis(400);
/// How long a leader with nothing to say waits before it proposes an empty block.
const IDLE_PACE: Duration = Duration::from_millis(250);
/// The same if entries are waiting, but their authors may have no more for now.
const THROTTLED_PACE: Duration = Duration::from_millis(20);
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

    /// Whether it would keep to [`AUTHOR_BACKLOG_COST`] if all before it had been applied.
    fn is_within_backlogs(&self) -> bool {
        let mut backlogs = [0; SERVERS];
        self.entries.iter().all(|entry| {
            let backlog = &mut backlogs[entry.author.index()];
            std::mem::replace(backlog, *backlog + entry.cost()) < AUTHOR_BACKLOG_COST
        })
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
pub struct Recent {
    /// The last few that each peer sent unasked.
    pushed: [VecDeque<Arc<Block>>; SERVERS],
    /// Those on disk that have not been applied or overtaken.
    durable: BTreeMap<BlockId, Arc<Block>>,
    /// Those, and the ones that are on their way to the disk.
    written: BTreeSet<BlockId>,
}

impl Recent {
    fn get(&self, id: BlockId) -> Option<Arc<Block>> {
        self.durable.get(&id).or_else(|| self.pushed.iter().flatten().find(|block| block.id == id)).cloned()
    }

    /// Forgets the durable blocks up to `view`.
    pub fn trim(&mut self, view: u64) {
        self.durable.retain(|id, _| id.view > view);
        self.written.retain(|id| id.view > view);
    }
}

impl Log {
    /// Makes this server's block for `view`.
    pub async fn propose(&self, view: u64, parent: BlockId) -> Digest {
        let mut cursors = self.position.read().cursors;
        let mut unapplied: Vec<_> = {
            let recent = self.recent.read();
            let earlier = |block: &Arc<Block>| recent.durable.get(&block.parent).cloned();
            std::iter::successors(recent.durable.get(&parent).cloned(), earlier).collect()
        };
        // Entries that are already on their way need no second seat. A wrong guess here is harmless.
        let mut room = [AUTHOR_BACKLOG_COST; SERVERS];
        while let Some(block) = unapplied.pop() {
            for entry in block.entries.iter().filter(|entry| cursors.advance(entry)) {
                room[entry.author.index()] = room[entry.author.index()].saturating_sub(entry.cost());
            }
        }
        let entries = self.platform.within(IDLE_PACE, self.gather(cursors, room)).await.unwrap_or_default();
        let block = Arc::new(Block::new(view, parent, entries));
        self.peers.tell(self.peers.all(), &Gossip::Block(block.bytes.clone()));
        self.keep(&block).await;
        block.id.digest
    }

    /// Waits for entries that follow `cursors`, and charges their authors for those that it gives.
    async fn gather(&self, cursors: Cursors, room: [usize; SERVERS]) -> Vec<Entry> {
        self.caught_up().await;
        self.mempool.when(|mempool| mempool.has_next(&cursors)).await;
        let affordable = self.mempool.until(|mempool| {
            let allowance = ServerId::ALL.map(|author| self.as_author.left(author).min(room[author.index()]));
            Some(mempool.select(cursors, self.me, allowance, MAX_BLOCK_COST)).filter(|it| !it.is_empty())
        });
        let entries = self.platform.within(THROTTLED_PACE, affordable).await.unwrap_or_default();
        entries.iter().for_each(|entry| _ = self.as_author.charge(entry.author, entry.cost()));
        entries
    }

    /// Back pressure: waits until the replicated state is close behind the log.
    async fn caught_up(&self) {
        let newest = Finality::view(&self.finality.read());
        self.position.when(|position| position.tip.view + MAX_UNAPPLIED_VIEWS >= newest).await;
    }

    /// Whether to vote for a proposal. It depends on what the entries cost, never on what they say:
    /// those that make no sense are ignored later, by all alike.
    pub async fn approve(&self, id: BlockId, parent: BlockId) -> bool {
        let block = self.obtain(id).await;
        let cost = block.entries.iter().map(Entry::cost).sum();
        let is_valid = block.parent == parent
            && cost <= MAX_BLOCK_COST
            && block.is_within_backlogs()
            && self.as_leader.try_charge(simplex::leader_of(id.view), cost)
            && block.entries.iter().all(|entry| entry.is_genuine(&self.charter));
        if is_valid {
            self.keep(&block).await;
            if cost > 0 {
                self.caught_up().await;
            }
        }
        is_valid
    }

    /// Returns once a block that five have voted for is on this server's disk too.
    pub(super) async fn secure(&self, id: BlockId) {
        self.keep(&self.obtain(id).await).await;
    }

    async fn keep(&self, block: &Arc<Block>) {
        if !self.recent.read().durable.contains_key(&block.id) {
            self.recent.update(|recent| recent.written.insert(block.id));
            self.sync(Batch::put(block.id.key(), block.bytes.clone())).await;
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
            drop(self.store.write(Batch::remove(keys)));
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
    pub fn serve_blocks(&self, mut id: BlockId, above_view: u64) -> Vec<Bytes> {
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
