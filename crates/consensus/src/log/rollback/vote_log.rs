//! The vote log: this server's own votes in the views that are still open.
//!
//! Nothing that the consensus library says or
//! concludes gets out before they are all on this disk and witnessed, and nothing at all once it has
//! contradicted one. So the library's own journal may be lost, damaged or old.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridlock_platform::disk::{Batch, Store, StoreError};
use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::Watched;
use gridlock_protocol::{Charter, Digest, decode, encode};
use serde::{Deserialize, Serialize};

use super::counters::Counters;
use crate::log::env::Env;
use crate::log::finality::Finality;
use crate::log::messages::Counter;
use crate::log::simplex::keys::view_of_certificate;
use crate::log::timeout::Laps;

const KEY: &[u8] = b"record";
/// See [`waive_readmission`](super::waive_readmission).
pub(super) const WAIVER_KEY: &[u8] = b"waiver";

/// What a server can say of a view.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ballot {
    /// This is the view's block.
    For(Digest),
    /// This block is final.
    Final(Digest),
    /// The view may be skipped.
    Skip,
}

impl Ballot {
    fn contradicts(self, other: Self) -> bool {
        match (self, other) {
            (Self::For(one), Self::For(other)) | (Self::Final(one), Self::Final(other)) => one != other,
            (Self::Final(_), Self::Skip) | (Self::Skip, Self::Final(_)) => true,
            _ => false,
        }
    }
}

/// One version of the vote log, as it is on the disk. A server without one may not vote.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Version {
    pub(crate) counter: Counter,
    /// The certificate of a final block. No start votes in its view or an earlier one.
    pub(crate) floor: Option<Bytes>,
    ballots: BTreeMap<u64, Vec<Ballot>>,
}

impl Version {
    /// What `store` has of one.
    pub fn read(store: &dyn Store) -> Result<Option<Self>, StoreError> {
        Ok(store.get(KEY)?.and_then(|bytes| decode(&bytes).ok()))
    }

    /// Whether it is from before the last restoration. Counters begin again there, so the peers' would not show that the
    /// server has voted since.
    pub(in crate::log) fn is_of_a_lost_log(&self, charter: &Charter) -> bool {
        let restoration = charter.epoch_changes().filter(|it| it.gap().is_some()).last();
        let floor = self.floor.as_ref().and_then(view_of_certificate);
        floor.zip(restoration).is_some_and(|(floor, restoration)| floor <= restoration.block.0)
    }
}

/// The version in memory, which runs ahead of the one on disk.
#[derive(Default)]
struct Draft {
    version: Version,
    floor_view: u64,
    /// Counts the changes to `version`.
    changes: u64,
    /// How many of them are on the disk, under a counter that four peers have synced.
    witnessed_changes: u64,
    /// Whether a vote has been noted since the last version was written.
    has_new_vote: bool,
    is_contradicted: bool,
}

/// The library has voted against the vote log, so its journal is old.
pub struct Contradicted;

/// Marks `store` as that of a server that has never voted. Only the founding may do this.
pub fn found(store: &dyn Store) -> BoxFuture<'static, Result<(), StoreError>> {
    store.write(Batch::put(KEY, encode(&Version::default()).into()))
}

/// This server's votes, which are synced and witnessed before any of them leaves it.
pub(in crate::log) struct VoteLog {
    env: Arc<Env>,
    counters: Arc<Counters>,
    draft: Watched<Draft>,
    /// When a version with a new vote was last witnessed, or else the first version.
    voted_at: Mutex<Option<SystemTime>>,
    laps: Mutex<Laps>,
    /// Whether all checks at the start are over.
    pub may_vote: Watched<bool>,
}

impl VoteLog {
    pub(super) fn new(env: &Arc<Env>, counters: &Arc<Counters>) -> Self {
        Self {
            env: env.clone(),
            counters: counters.clone(),
            draft: Watched::default(),
            voted_at: Mutex::default(),
            laps: Mutex::default(),
            may_vote: Watched::default(),
        }
    }

    /// Goes on from `version`, whose counter has been witnessed, and syncs every change of it, for ever.
    ///
    /// A version is written only once the one before has been witnessed. So no copy of the disk, from
    /// whichever forgotten incarnation, is more than one ahead of the `version` that has passed the check at
    /// this start. The first version here holds nothing new, so that all votes leave under counters beyond
    /// those. Its write ends a waiver, whether or not this start has needed it.
    pub async fn keep(&self, version: Version) {
        self.draft.update(|draft| draft.version = version);
        let mut waiver = Some((WAIVER_KEY.into(), None));
        loop {
            let (version, changes, has_new_vote) = self.draft.update(|draft| {
                draft.version.counter = draft.version.counter.next();
                (draft.version.clone(), draft.changes, std::mem::take(&mut draft.has_new_vote))
            });
            let mut batch = Batch::put(KEY, encode(&version).into());
            batch.0.extend(waiver.take());
            let began = self.env.platform.now();
            self.env.sync(batch).await;
            let sync = self.env.platform.since(began);
            self.counters.have_witnessed(version.counter).await;
            self.laps.lock().note(sync, self.env.platform.since(began).saturating_sub(sync));
            self.draft.update(|draft| draft.witnessed_changes = changes);
            if has_new_vote || !*self.may_vote.read() {
                *self.voted_at.lock() = Some(self.env.platform.now());
            }
            self.may_vote.update(|may_vote| *may_vote = true);
            self.draft.when(|draft| draft.changes > changes).await;
        }
    }

    /// For how long no new vote has been witnessed, and so let out. It is zero until this server may vote.
    pub fn silent_for(&self) -> Duration {
        self.voted_at.lock().map_or(Duration::ZERO, |then| self.env.platform.since(then))
    }

    /// How long the last versions took.
    pub fn laps(&self) -> Laps {
        *self.laps.lock()
    }

    /// See [`Counters::slowest_witness`].
    pub fn slowest_witness(&self) -> Duration {
        self.counters.slowest_witness()
    }

    /// Erases it for good, in case the next start is among peers that know less.
    pub async fn erase(&self) {
        self.env.sync(Batch::remove([KEY.into()])).await;
    }

    /// The last view in which this server may have voted and that it does not know to be over.
    pub fn last_open_view(&self) -> u64 {
        self.draft.read().version.ballots.keys().next_back().copied().unwrap_or(0)
    }

    /// Before the library starts. It may repeat old votes that never got out, so this counts as a change.
    pub fn reopen(&self) {
        self.draft.update(|draft| (draft.changes, draft.is_contradicted) = (draft.changes + 1, false));
    }

    /// Takes note of a vote that the library has signed.
    pub fn note(&self, view: u64, ballot: Ballot) {
        self.draft.update(|draft| {
            let cast = draft.version.ballots.entry(view).or_default();
            if cast.iter().any(|earlier| earlier.contradicts(ballot)) {
                draft.is_contradicted = true;
            } else if !cast.contains(&ballot) {
                cast.push(ballot);
                draft.changes += 1;
                draft.has_new_vote = true;
            }
        });
    }

    /// Forgets the votes up to a block that the running library knows to be final.
    pub fn close_views(&self, finality: &Finality) {
        self.draft.update(|Draft { version, floor_view, .. }| {
            if finality.block.view > *floor_view {
                (version.floor, *floor_view) = (Some(finality.certificate.clone()), finality.block.view);
                version.ballots.retain(|view, _| view > floor_view);
            }
        });
    }

    /// Returns once all that has been noted so far may get out.
    pub async fn witnessed(&self) -> Result<(), Contradicted> {
        let changes = self.draft.read().changes;
        self.draft.when(|draft| draft.witnessed_changes >= changes).await;
        if self.draft.read().is_contradicted { Err(Contradicted) } else { Ok(()) }
    }
}
