//! How far the log is final, and how far this server has applied it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::Watched;
use serde::{Deserialize, Serialize};

use super::entry::Cursors;
use super::env::Env;
use super::epoch;
use super::finality::Finality;
use super::messages::BlockId;
use super::simplex::keys::Keys;

/// How much of the log has been applied. The same on all servers after the same block.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The last block applied.
    pub tip: BlockId,
    /// How many blocks have been applied.
    pub height: u64,
    /// How far each author has come.
    pub cursors: Cursors,
    /// By how much the log grows until the next snapshot. Outside a manifest it may be only the least: see `spacing`.
    pub bytes_to_snapshot: u64,
}

/// The two marks that every other part of the log waits on. Both only move forward.
pub struct Progress {
    env: Arc<Env>,
    pub(super) keys: Keys,
    /// The last block applied.
    pub position: Watched<Position>,
    moved_at: Mutex<SystemTime>,
    /// The newest block known to be final.
    pub(super) finality: Watched<Option<Finality>>,
    learnt_at: Mutex<SystemTime>,
}

impl Progress {
    /// At the genesis block.
    pub(super) fn new(env: &Arc<Env>, bytes_to_snapshot: u64) -> Self {
        let tip = epoch::founding(&env.charter);
        let first_block = epoch::first_block(&env.charter);
        Self {
            env: env.clone(),
            keys: Keys::new(&env.charter, &env.key),
            position: Watched::new(Position {
                tip,
                height: 0,
                cursors: Cursors::default(),
                bytes_to_snapshot,
            }),
            moved_at: Mutex::new(env.platform.now()),
            learnt_at: Mutex::new(env.platform.now()),
            finality: Watched::new(
                first_block.map(|block| Finality { block: block.id, certificate: Bytes::new() }),
            ),
        }
    }

    /// Takes a block as final if `certificate` proves it.
    pub(super) fn hear_certificate(&self, certificate: &Bytes) {
        let known_view = Finality::view(&self.finality.read());
        if let Some(finality) = self.keys.finality(certificate, known_view, &self.env.platform) {
            self.learn(finality);
        }
    }

    /// Takes a block as final. The caller has checked its certificate.
    pub fn learn(&self, finality: Finality) {
        self.finality.update(|known| {
            if Finality::view(known) < finality.block.view {
                *known = Some(finality);
                *self.learnt_at.lock() = self.env.platform.now();
            }
        });
    }

    /// The certificate of the newest final block.
    pub(super) fn certificate(&self) -> Option<Bytes> {
        self.finality.read().as_ref().map(|finality| finality.certificate.clone())
    }

    /// Waits until a block of `view` or a later one is known to be final.
    pub(super) async fn final_through(&self, view: u64) {
        self.finality.when(|newest| Finality::view(newest) >= view).await;
    }

    pub(super) fn move_to(&self, position: Position) {
        *self.moved_at.lock() = self.env.platform.now();
        self.position.update(|current| *current = position);
    }

    pub(super) fn overtaken_for(&self) -> Duration {
        let learnt_at = *self.learnt_at.lock();
        learnt_at.duration_since(*self.moved_at.lock()).unwrap_or_default()
    }

    pub(super) fn stalled_for(&self) -> Duration {
        self.env.platform.since(*self.moved_at.lock())
    }
}
