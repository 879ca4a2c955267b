//! The servers that have lately broken the rules of the log.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::BlockedSubscription;
use commonware_utils::NZUsize;
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use gridlock_platform::{Platform, sync::Mutex};
use gridlock_protocol::{SERVERS, ServerId};

/// How long nothing but votes is taken from such a server.
const MUTE: Duration = Duration::from_secs(5);

/// The library subscribes to the set, so that it asks none of them for an answer that would be dropped.
pub(super) struct Muted {
    platform: Platform,
    keys: [PublicKey; SERVERS],
    since: Mutex<[Option<SystemTime>; SERVERS]>,
    subscribers: Mutex<Vec<ring::Sender<Set<PublicKey>>>>,
}

impl Muted {
    pub fn new(platform: &Platform, keys: [PublicKey; SERVERS]) -> Self {
        Self { platform: platform.clone(), keys, since: Mutex::default(), subscribers: Mutex::default() }
    }

    pub fn contains(&self, server: ServerId) -> bool {
        self.since.lock()[server.index()].is_some_and(|then| self.platform.since(then) < MUTE)
    }

    pub fn mute(self: &Arc<Self>, key: &PublicKey) {
        let server = ServerId::ALL.into_iter().find(|server| self.keys[server.index()] == *key);
        let Some(server) = server.filter(|&server| !self.contains(server)) else { return };
        tracing::warn!(server = server.get(), "a server broke the rules of the log");
        self.since.lock()[server.index()] = Some(self.platform.now());
        self.publish();
        let muted = self.clone();
        drop(self.platform.spawn(async move {
            muted.platform.sleep(MUTE).await;
            muted.publish();
        }));
    }

    /// Gives the set as it is, and again whenever it changes.
    pub fn subscribe(&self) -> BlockedSubscription<PublicKey> {
        let (subscriber, subscription) = ring::channel(NZUsize!(1));
        self.subscribers.lock().push(subscriber);
        self.publish();
        subscription
    }

    fn publish(&self) {
        let mut subscribers = self.subscribers.lock();
        let muted = ServerId::ALL.into_iter().filter(|&server| self.contains(server));
        let keys = Set::from_iter_dedup(muted.map(|server| self.keys[server.index()].clone()));
        subscribers.retain(|subscriber| subscriber.send_lossy(keys.clone()));
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use commonware_runtime::{Runner, deterministic};

    use super::*;

    #[test]
    fn the_library_is_told_when_a_server_is_muted_and_when_that_ends() {
        deterministic::Runner::default().start(async |runtime| {
            let platform = crate::runtime::platform_on(runtime);
            let keys = ServerId::ALL.map(|server| PrivateKey::from_seed(server.get().into()).public_key());
            let muted = Arc::new(Muted::new(&platform, keys.clone()));
            let mut told = muted.subscribe();
            assert!(told.recv().await.unwrap().is_empty());

            let began = platform.now();
            muted.mute(&keys[2]);
            assert_eq!(told.recv().await.unwrap(), Set::from_iter_dedup([keys[2].clone()]));
            assert!(told.recv().await.unwrap().is_empty());
            assert!(platform.since(began) >= MUTE && !muted.contains(ServerId::ALL[2]));
        });
    }
}
