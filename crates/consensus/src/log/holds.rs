//! The snapshots that a server holds for peers who are far behind: for each, one that it has listed, and one that
//! the peer has [ordered](super::order).

use std::time::{Duration, SystemTime};

use gridlock_protocol::{SERVERS, ServerId};

use super::manifest::Manifest;

/// For how long a snapshot is held after a peer has last asked for that.
const HOLD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Holds {
    /// The view of the one that each peer is fetching, and when it last said so.
    listed: [Option<(u64, SystemTime)>; SERVERS],
    ordered: [Option<Ordered>; SERVERS],
}

/// A peer wants the first snapshot from a view on.
struct Ordered {
    from_view: u64,
    asked_at: SystemTime,
    /// That snapshot's view, once it is taken.
    view: Option<u64>,
    /// Once it is stored.
    manifest: Option<Manifest>,
}

impl Holds {
    pub fn hold(&mut self, peer: ServerId, view: u64, now: SystemTime) {
        self.listed[peer.index()] = Some((view, now));
    }

    /// Takes or renews an order, and gives its snapshot if that is stored.
    pub fn order(&mut self, peer: ServerId, from_view: u64, now: SystemTime) -> Option<Manifest> {
        let slot = &mut self.ordered[peer.index()];
        slot.take_if(|order| order.from_view != from_view || now >= order.asked_at + HOLD);
        let order = slot.get_or_insert(Ordered { from_view, asked_at: now, view: None, manifest: None });
        order.asked_at = now;
        order.manifest.clone()
    }

    pub fn note_taken(&mut self, view: u64) {
        for order in self.ordered.iter_mut().flatten().filter(|order| order.from_view <= view) {
            order.view.get_or_insert(view);
        }
    }

    pub fn note_stored(&mut self, manifest: &Manifest) {
        for order in self.ordered.iter_mut().flatten().filter(|order| order.view == Some(manifest.view())) {
            order.manifest = Some(manifest.clone());
        }
    }

    /// The views of those that may not be skipped.
    pub fn ordered_views(&self, now: SystemTime) -> Vec<u64> {
        let orders = self.ordered.iter().flatten().filter(|order| now < order.asked_at + HOLD);
        orders.filter_map(|order| order.view).collect()
    }

    /// The views of those that may not be erased.
    pub fn views(&self, now: SystemTime) -> Vec<u64> {
        let listed = self.listed.into_iter().flatten().filter(|&(_, asked_at)| now < asked_at + HOLD);
        listed.map(|(view, _)| view).chain(self.ordered_views(now)).collect()
    }
}
