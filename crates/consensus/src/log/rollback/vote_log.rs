//! This server's own votes in the views that are still open. Nothing that the consensus library says or
//! concludes gets out before they are all on this disk and witnessed, and nothing at all once it has
//! contradicted one. So the library's own journal may be lost, damaged or old.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::BoxFuture;
use gridlock_protocol::{Digest, decode, encode};
use serde::{Deserialize, Serialize};

use super::counters::Counter;
use crate::log::{Finality, Log};
use crate::store::{Batch, Store, StoreError};

const KEY: &[u8] = b"record";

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

/// What is on the disk. A server without one has amnesia.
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
}

/// The record in memory, which runs ahead of the one on disk.
#[derive(Default)]
pub struct Draft {
    record: Version,
    floor_view: u64,
    /// Counts the changes to `record`.
    changes: u64,
    /// How many of them are on the disk, under a counter that four peers have synced.
    witnessed_changes: u64,
    is_contradicted: bool,
}

/// The library has voted against the record, so its journal is old.
pub struct Contradicted;

/// Marks `store` as that of a server that has never voted. Only the founding may do this.
pub fn found(store: &dyn Store) -> BoxFuture<'static, Result<(), StoreError>> {
    store.write(Batch::put(KEY, encode(&Version::default()).into()))
}

impl Log {
    /// Goes on from `record`, whose counter has been witnessed, and syncs every change of it, for ever.
    ///
    /// A version is written only once the one before has been witnessed. So no copy of the disk, from
    /// whichever forgotten incarnation, is more than one ahead of the `record` that has passed the check at this
    /// start. The first version here holds nothing new, so that all votes leave under counters beyond those.
    pub(crate) async fn keep_record(&self, record: Version) {
        self.draft.update(|draft| draft.record = record);
        loop {
            let (record, changes) = self.draft.update(|draft| {
                draft.record.counter = draft.record.counter.next();
                (draft.record.clone(), draft.changes)
            });
            self.sync(Batch::put(KEY, encode(&record).into())).await;
            self.have_witnessed(record.counter).await;
            self.draft.update(|draft| draft.witnessed_changes = changes);
            self.may_vote.update(|may_vote| *may_vote = true);
            self.draft.when(|draft| draft.changes > changes).await;
        }
    }

    /// For good, in case the next start is among peers that know less.
    pub(crate) async fn erase_record(&self) {
        self.sync(Batch::remove([KEY.into()])).await;
    }

    /// The last view in which this server may have voted and that it does not know to be over.
    pub(crate) fn last_open_view(&self) -> u64 {
        self.draft.read().record.ballots.keys().next_back().copied().unwrap_or(0)
    }

    /// Before the library starts. It may repeat old votes that never got out, so this counts as a change.
    pub(crate) fn reopen_record(&self) {
        self.draft.update(|draft| (draft.changes, draft.is_contradicted) = (draft.changes + 1, false));
    }

    /// Takes note of a vote that the library has signed.
    pub(crate) fn note(&self, view: u64, ballot: Ballot) {
        self.draft.update(|draft| {
            let cast = draft.record.ballots.entry(view).or_default();
            if cast.iter().any(|earlier| earlier.contradicts(ballot)) {
                draft.is_contradicted = true;
            } else if !cast.contains(&ballot) {
                cast.push(ballot);
                draft.changes += 1;
            }
        });
    }

    /// Forgets the votes up to a block that the running library knows to be final.
    pub(crate) fn close_views(&self, finality: &Finality) {
        self.draft.update(|Draft { record, floor_view, .. }| {
            if finality.block.view > *floor_view {
                (record.floor, *floor_view) = (Some(finality.certificate.clone()), finality.block.view);
                record.ballots.retain(|view, _| view > floor_view);
            }
        });
    }

    /// Returns once all that has been noted so far may get out.
    pub(crate) async fn on_record(&self) -> Result<(), Contradicted> {
        let changes = self.draft.read().changes;
        self.draft.when(|draft| draft.witnessed_changes >= changes).await;
        if self.draft.read().is_contradicted { Err(Contradicted) } else { Ok(()) }
    }
}
