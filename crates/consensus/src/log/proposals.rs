//! What this server proposes as a leader, and which proposals of other leaders it votes for.
//!
//! Both are rate limited, so that no author and no leader can make the log grow faster than it is applied.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use gridlock_net::Rate;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Digest, QUORUM, SERVERS, ServerId};

use super::blocks::{Block, BlockStore, MAX_BLOCK_COST};
use super::entry::{Cursors, Entry};
use super::env::Env;
use super::epoch;
use super::finality::Finality;
use super::mempool::{Mempool, Pending};
use super::messages::{BlockId, Gossip};
use super::pace::{FULL_BYTES, Pace};
use super::progress::Progress;
use crate::allowance::Allowances;

/// What one leader proposes of one author's entries.
pub const AUTHOR_RATE: Rate = Rate::with_burst_seconds(384 << 10, 2);
/// An author gets another entry into a block only while less than this of its own is agreed and not applied.
/// So however slowly entries are applied, others wait behind little of a liar's.
pub const AUTHOR_BACKLOG_COST: usize = 256 << 10;
/// What a server approves of one leader's blocks: all seven authors' allowances, their overdrafts, and
/// some to spare, so that no honest leader is held up.
pub const LEADER_RATE: Rate = Rate::with_burst_seconds((SERVERS as u64 + 1) * AUTHOR_RATE.a_second, 6);
/// A server whose state is more views than this behind the log neither proposes entries nor votes for any.
const MAX_UNAPPLIED_VIEWS: u64 = 12;
/// How long a leader waits before it proposes an empty block, if the entries' authors may have no more for now.
const THROTTLED_PACE: Duration = Duration::from_millis(20);

impl Block {
    /// Whether it would keep to [`AUTHOR_BACKLOG_COST`] if all before it had been applied.
    fn is_within_backlogs(&self) -> bool {
        let mut backlogs = [0; SERVERS];
        self.entries.iter().all(|entry| {
            let backlog = &mut backlogs[entry.author.index()];
            std::mem::replace(backlog, *backlog + entry.cost()) < AUTHOR_BACKLOG_COST
        })
    }
}

/// Makes and checks blocks.
pub struct Proposals {
    env: Arc<Env>,
    progress: Arc<Progress>,
    mempool: Arc<Mempool>,
    blocks: Arc<BlockStore>,
    /// What is left to each server for its entries in our blocks.
    as_author: Allowances,
    /// What is left to each server for its own blocks.
    as_leader: Allowances,
    pub(super) pace: Mutex<Pace>,
}

impl Proposals {
    pub(super) fn new(
        env: &Arc<Env>,
        progress: &Arc<Progress>,
        mempool: &Arc<Mempool>,
        blocks: &Arc<BlockStore>,
    ) -> Self {
        Self {
            env: env.clone(),
            progress: progress.clone(),
            mempool: mempool.clone(),
            blocks: blocks.clone(),
            as_author: Allowances::new(AUTHOR_RATE, &env.platform),
            as_leader: Allowances::new(LEADER_RATE, &env.platform),
            pace: Mutex::default(),
        }
    }

    /// Makes this server's block for `view`.
    pub async fn propose(&self, view: u64, parent: BlockId) -> Digest {
        let mut cursors = self.progress.position.read().cursors;
        let mut unapplied = self.blocks.unapplied(parent);
        // Entries that are already on their way need not be proposed again. A wrong guess here is harmless.
        let mut room = [AUTHOR_BACKLOG_COST; SERVERS];
        while let Some(block) = unapplied.pop() {
            for entry in block.entries.iter().filter(|entry| cursors.advance(entry)) {
                room[entry.author.index()] = room[entry.author.index()].saturating_sub(entry.cost());
            }
        }
        let has_entries = self.wait_for_entries(view, parent, &cursors).await;
        let entries = if has_entries { self.gather(cursors, room).await } else { Vec::new() };
        self.pace.lock().note_proposal(view, self.env.platform.now());
        let block = Arc::new(Block::new(view, parent, entries));
        self.env.peers.tell(self.env.peers.all(), &Gossip::Block(block.bytes.clone()));
        self.blocks.keep(&block).await;
        block.id.digest
    }

    /// Waits for an entry that follows `cursors`, and then a moment for more. Says whether any has come in time.
    async fn wait_for_entries(&self, view: u64, parent: BlockId, cursors: &Cursors) -> bool {
        let waiting =
            |pending: &Pending| pending.select(*cursors, self.env.me, [usize::MAX; SERVERS], MAX_BLOCK_COST);
        let is_full = |pending: &Pending| {
            waiting(pending).iter().map(|it| it.payload.len()).sum::<usize>() >= FULL_BYTES
        };
        // Five authors show that firms overlap. One that sends book after book is not held up.
        let authors: BTreeSet<_> = waiting(&self.mempool.pending.read()).iter().map(|it| it.author).collect();
        let is_busy = self.pace.lock().is_busy();
        let do_overlap = is_busy && authors.len() >= QUORUM;
        let wait = self.pace.lock().wait(view, self.env.platform.now());
        let mut has_entries = false;
        let gathering = async {
            self.caught_up().await;
            self.mempool.pending.when(|pending| pending.has_next(cursors)).await;
            has_entries = true;
            // Entries that were here as the view began have had the last one in which to gather.
            if do_overlap {
                let least = self.pace.lock().least_gathering(self.env.platform.now());
                join(self.env.platform.sleep(least), self.mempool.pending.when(is_full)).await;
            } else if authors.is_empty() {
                let batching = self.pace.lock().batching();
                self.env.platform.within(batching, self.mempool.pending.when(is_full)).await;
            }
        };
        let answers = OptionFuture::from(is_busy.then(|| self.wait_for_answers_to(parent)));
        self.env.platform.within(wait, join(gathering, answers)).await;
        has_entries
    }

    /// A save takes two blocks, and the entries of the second are made when the first is applied. If they miss this one,
    /// they wait a whole view. Our vote could not leave much sooner, since it queues behind the one that makes `parent` final.
    async fn wait_for_answers_to(&self, parent: BlockId) {
        self.progress.position.when(|position| position.tip.view >= parent.view).await;
        // After a view that has failed, they have had some or all of their time.
        let wait = self.pace.lock().time_for_answers();
        self.env.platform.sleep(wait.saturating_sub(self.progress.stalled_for())).await;
    }

    /// The entries that follow `cursors` and that their authors can pay for, which it charges them.
    async fn gather(&self, cursors: Cursors, room: [usize; SERVERS]) -> Vec<Entry> {
        let affordable = self.mempool.pending.until(|pending| {
            let allowance = ServerId::ALL.map(|author| self.as_author.left(author).min(room[author.index()]));
            Some(pending.select(cursors, self.env.me, allowance, MAX_BLOCK_COST)).filter(|it| !it.is_empty())
        });
        let entries = self.env.platform.within(THROTTLED_PACE, affordable).await.unwrap_or_default();
        entries.iter().for_each(|entry| _ = self.as_author.charge(entry.author, entry.cost()));
        entries
    }

    /// Back pressure: waits until the replicated state is close behind the log.
    async fn caught_up(&self) {
        let newest = Finality::view(&self.progress.finality.read());
        self.progress.position.when(|position| position.tip.view + MAX_UNAPPLIED_VIEWS >= newest).await;
    }

    /// Whether [`Self::caught_up`] would wait.
    pub(super) fn is_far_behind(&self) -> bool {
        let newest = Finality::view(&self.progress.finality.read());
        self.progress.position.read().tip.view + MAX_UNAPPLIED_VIEWS < newest
    }

    /// Whether to vote for a proposal. It depends on what the entries cost, never on what they say:
    /// those that make no sense are ignored later, by all alike.
    ///
    /// The library needs all honest servers to give the same answer. So it is `false` only for what is in the block, and
    /// whatever depends on this server makes it wait.
    pub async fn approve(&self, id: BlockId, parent: BlockId) -> bool {
        let block = self.blocks.obtain(id).await;
        let cost = block.entries.iter().map(Entry::cost).sum();
        if block.parent != parent || cost > MAX_BLOCK_COST || !block.is_within_backlogs() {
            return false;
        }
        self.as_leader.charge_when_able(epoch::leader_of(id.view), cost).await;
        if !block.entries.iter().all(|entry| entry.is_genuine(&self.env.charter)) {
            return false;
        }
        if cost > 0 {
            self.caught_up().await;
        }
        // Only now is it stored: one that may get our vote must stay until we have a snapshot after it.
        self.blocks.keep(&block).await;
        true
    }
}
