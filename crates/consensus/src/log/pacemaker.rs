//! The pacemaker, which says when this server gives up on a view.
//!
//! A block is due a while after the last one, however many views have failed since. From then on its view has one
//! [`Timeout`]. Only the log's speed depends on any of this: a vote to skip a view is safe at any time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use gridlock_platform::sync::{Mutex, Watched};
use gridlock_protocol::{QUORUM, SERVERS, ServerId};

use super::env::Env;
use super::epoch::leader_of;
use super::mempool::{Mempool, Pending};
use super::pace::{IDLE_WAIT, MAX_BATCHING, SHORT_WAIT};
use super::rollback::vote_log::{Ballot, VoteLog};
use super::timeout::Timeout;
use super::turnout::Turnout;

/// A server's turns are skipped once it has said nothing for one timeout or at most so long, and in so many whole views.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);
const SILENT_VIEWS: u64 = 2;
/// A block that comes more views late than this is not timed.
const TIMED_VIEWS: usize = 256;
/// A server that has voted for a block waits for a fifth voter for so many times what its slowest peer takes to witness
/// a vote. That peer may be lying, and votes may be lost, so there is a limit.
const FIFTH_VOTER_IN_WITNESSINGS: u32 = 12;
const LONGEST_FOR_A_FIFTH_VOTER: Duration = Duration::from_secs(20);

/// The view that the consensus library is in.
#[derive(Clone, Copy)]
struct Current {
    view: u64,
    /// When five were last seen to have voted for a block.
    block_at: SystemTime,
    final_view: u64,
    has_timed_out: bool,
}

/// What five have said of a view.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    VotedFor,
    Final,
    Skipped,
}

pub(super) struct Pacemaker {
    env: Arc<Env>,
    mempool: Arc<Mempool>,
    vote_log: Arc<VoteLog>,
    current: Watched<Current>,
    timeout: Mutex<Timeout>,
    /// When the blocks of the latest views were due.
    due_at: Mutex<BTreeMap<u64, SystemTime>>,
    /// When each server was last heard, and in which view.
    heard: Mutex<[(SystemTime, u64); SERVERS]>,
    turnout: Watched<Turnout>,
    /// The last view for which each peer has sent a block.
    proposed_in: Mutex<[u64; SERVERS]>,
}

impl Pacemaker {
    pub fn new(env: &Arc<Env>, mempool: &Arc<Mempool>, vote_log: &Arc<VoteLog>) -> Self {
        let now = env.platform.now();
        Self {
            env: env.clone(),
            mempool: mempool.clone(),
            vote_log: vote_log.clone(),
            current: Watched::new(Current { view: 0, block_at: now, final_view: 0, has_timed_out: false }),
            timeout: Mutex::new(Timeout::new(now)),
            due_at: Mutex::default(),
            heard: Mutex::new([(now, 0); SERVERS]),
            turnout: Watched::default(),
            proposed_in: Mutex::default(),
        }
    }

    /// The library is about to start from the block of `view`.
    pub fn start_after(&self, view: u64) {
        let block_at = self.env.platform.now();
        self.current.update(|current| {
            *current = Current { view: view + 1, block_at, final_view: view, has_timed_out: false }
        });
    }

    /// The library has left `view`, and all before it.
    pub fn leave(&self, view: u64, outcome: Outcome) {
        self.current.update(|current| {
            let is_news = view >= current.view;
            // A view can be both skipped and voted for. The next leader may then wait from that block on.
            if outcome == Outcome::VotedFor || outcome == Outcome::Final && is_news {
                current.block_at = self.env.platform.now();
            }
            if outcome == Outcome::Final {
                current.final_view = current.final_view.max(view);
            }
            if is_news {
                current.view = view + 1;
                current.has_timed_out = false;
            }
        });
    }

    /// `peer` takes part in consensus.
    pub fn hear(&self, peer: ServerId) {
        let view = self.current.read().view;
        self.heard.lock()[peer.index()] = (self.env.platform.now(), view);
    }

    /// `peer` has sent a vote in `view`.
    pub fn hear_vote(&self, peer: ServerId, view: u64, ballot: Ballot) {
        self.turnout.update(|turnout| turnout.note(peer, view, ballot));
    }

    /// `peer` has sent a block for `view`.
    pub fn hear_block(&self, peer: ServerId, view: u64) {
        let due_at = self.due_at.lock().get(&view).copied();
        let lateness = due_at.map_or(Duration::ZERO, |then| self.env.platform.since(then));
        self.timeout.lock().note_block(peer, lateness);
        let last = &mut self.proposed_in.lock()[peer.index()];
        *last = view.max(*last);
    }

    /// Waits until the view that the library is in has timed out.
    pub async fn timed_out(&self) {
        self.current.when(|current| current.has_timed_out).await;
    }

    /// Times view after view, for ever.
    pub async fn run(&self) {
        loop {
            let view = self.current.read().view;
            self.timeout.lock().note_view(self.env.platform.now());
            let has_timed_out = tokio::select! {
                biased;
                () = self.current.when(|current| current.view != view) => false,
                () = self.time(view) => true,
                () = self.turnout.when(|turnout| turnout.is_hopeless(view)) => true,
            };
            // If servers take turns to give up just too early, views end with blocks and yet none becomes final.
            if has_timed_out || self.current.read().final_view + (SERVERS as u64) < view {
                self.timeout.lock().note_loss(leader_of(view), self.env.platform.now());
            }
            self.current.update(|current| current.has_timed_out = current.view == view);
            self.current.when(|current| current.view != view).await;
        }
    }

    /// Waits for as long as `view` may take.
    async fn time(&self, view: u64) {
        while !self.is_leader_absent(view) {
            let block_at = self.current.read().block_at;
            tokio::select! {
                biased;
                () = self.current.when(|current| current.block_at != block_at) => {}
                () = self.time_from_block(view, block_at) => return,
            }
        }
    }

    async fn time_from_block(&self, view: u64, block_at: SystemTime) {
        let platform = &self.env.platform;
        self.until_due(platform.since(block_at)).await;
        let due_at = platform.now();
        self.note_due(view, due_at);
        while platform.since(due_at) < self.timeout_of(view) {
            platform.sleep(self.timeout_of(view).saturating_sub(platform.since(due_at))).await;
            // A vote to skip would queue behind those under way, and they may show that the disks have slowed down.
            let _ = self.vote_log.witnessed().await;
        }
        if self.vote_log.last_open_view() >= view {
            self.await_a_fifth_voter(view).await;
        }
    }

    /// No view ends before five have voted in it. To vote for skipping it sooner, after voting for its block, would
    /// gain nothing, and keep that block from becoming final when a slow server's vote comes.
    async fn await_a_fifth_voter(&self, view: u64) {
        let (platform, began) = (&self.env.platform, self.env.platform.now());
        let limit =
            (FIFTH_VOTER_IN_WITNESSINGS * self.vote_log.slowest_witness()).min(LONGEST_FOR_A_FIFTH_VOTER);
        let are_five = |turnout: &Turnout| turnout.makes_five(view);
        let were_five = are_five(&self.turnout.read());
        if !were_five && platform.within(limit, self.turnout.when(are_five)).await.is_some() {
            // The library has yet to count that vote.
            platform.sleep(platform.since(began).min(self.timeout())).await;
        }
    }

    fn timeout_of(&self, view: u64) -> Duration {
        let (leader, whole) = (leader_of(view), self.timeout());
        let was_sent = leader == self.env.me || self.proposed_in.lock()[leader.index()] >= view;
        if was_sent || self.vote_log.last_open_view() >= view {
            whole
        } else {
            self.timeout.lock().length_without_a_block()
        }
    }

    /// The timeout in force.
    pub fn timeout(&self) -> Duration {
        let mut timeout = self.timeout.lock();
        timeout.note_laps(self.vote_log.laps());
        timeout.note_slowest_witness(self.vote_log.slowest_witness());
        timeout.length()
    }

    /// Whether five have been heard lately, and the leader is not one of them.
    fn is_leader_absent(&self, view: u64) -> bool {
        let (heard, silence) = (*self.heard.lock(), self.timeout().min(LONGEST_SILENCE));
        let is_heard = |server: &ServerId| {
            let (then, in_view) = heard[server.index()];
            *server == self.env.me
                || self.env.platform.since(then) < silence
                || in_view + SILENT_VIEWS >= view
        };
        !is_heard(&leader_of(view)) && ServerId::ALL.into_iter().filter(is_heard).count() >= QUORUM
    }

    /// Waits until an honest leader has proposed, if the last block has this `age`. Only our own entries show that
    /// the log is not idle, since a liar may keep its entries from the leader.
    async fn until_due(&self, age: Duration) {
        let platform = &self.env.platform;
        let has_ours = |pending: &Pending| pending.has_any_of(self.env.me);
        let had_ours = has_ours(&self.mempool.pending.read());
        let gathered = async {
            if !had_ours {
                self.mempool.pending.when(has_ours).await;
                platform.sleep(MAX_BATCHING).await;
            }
        };
        let if_idle = platform.within(IDLE_WAIT.saturating_sub(age), gathered);
        futures::future::join(if_idle, platform.sleep(SHORT_WAIT.saturating_sub(age))).await;
    }

    fn note_due(&self, view: u64, now: SystemTime) {
        let mut due_at = self.due_at.lock();
        due_at.insert(view, now);
        if due_at.len() > TIMED_VIEWS {
            due_at.pop_first();
        }
    }
}
