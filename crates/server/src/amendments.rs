//! Certifying what the log has enacted, and learning of enactments that this server has missed.
//!
//! The signatures travel outside the log, which may end with the enactment. Whoever runs the node must store each
//! new [`Amendments::certified`] charter, and start the node again if its seats have changed. See `docs/amendments.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use gridlock_consensus::halt::Halted;
use gridlock_consensus::peers::Query;
use gridlock_platform::sync::Mutex;
use gridlock_platform::sync::Watched;
use gridlock_protocol::Succession::{Ahead, Same};
use gridlock_protocol::{Charter, CharterId, Enactment, Endorsed, ServerId, Signature, WITNESSES, encode};
use serde::{Deserialize, Serialize};

use crate::node::Core;

/// A log that has not moved for this long may have gone on under other keys, or at other addresses.
const STALL: Duration = Duration::from_secs(2);
const PEER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// A peer's answer to [`Query::Amendments`].
#[derive(Serialize, Deserialize)]
struct Answer {
    charter: CharterId,
    /// The certified enactments that the asker lacks.
    enactments: Vec<Endorsed<Enactment>>,
    /// Its signature on the next, if it has applied that.
    signature: Option<Signature>,
}

/// This server's knowledge of the charter, as far as it can prove it to others.
pub struct Amendments {
    core: Arc<Core>,
    /// The newest charter for which it has all certificates.
    pub certified: Watched<Arc<Charter>>,
    /// Valid signatures on the enactment that follows it.
    signatures: Mutex<BTreeMap<ServerId, Signature>>,
}

impl Amendments {
    pub(crate) fn new(core: Arc<Core>) -> Self {
        Self {
            certified: Watched::new(core.charter.certified().into()),
            core,
            signatures: Default::default(),
        }
    }

    /// Waits for a certified charter that follows `known`.
    pub async fn after(&self, known: &Charter) -> Arc<Charter> {
        self.certified.until(|it| (it.compare(known) == Ahead).then(|| it.clone())).await
    }

    /// Answers [`Query::Amendments`].
    pub(crate) fn answer(&self, known: u32, newest: Option<&Endorsed<Enactment>>) -> Vec<u8> {
        newest.into_iter().for_each(|enactment| _ = self.follow(enactment));
        let charter = self.certified.read().clone();
        let signature = self.uncertified(&charter).map(|next| self.core.key.sign(charter.id(), &next));
        encode(&Answer { charter: charter.id(), enactments: charter.enactments_after(known), signature })
    }

    /// Asks the peers whenever the log is ahead of the certificates, or stalls.
    pub(crate) async fn keep_up(self: Arc<Self>) {
        let (core, mut strangers) = (&self.core, BTreeMap::new());
        loop {
            let is_ahead = |enacted: &Arc<Charter>| enacted.compare(&self.certified.read()) == Ahead;
            let is_due = core.platform.within(STALL, core.replica.charter.when(is_ahead)).await.is_some();
            if !is_due && core.log.stalled_for() < STALL {
                continue;
            }
            let charter = self.certified.read().clone();
            let newest = charter.enactments().last().cloned().map(Box::new);
            let query = &Query::Amendments { known: charter.amendments(), newest };
            let ask = async |peer| (peer, core.peers.ask::<Answer>(peer, query, PEER_TIMEOUT).await);
            let mut answers: FuturesUnordered<_> = core.peers.all().map(ask).collect();
            while self.certified.read().compare(&charter) == Same
                && let Some((peer, answer)) = answers.next().await
            {
                let Some(Answer { charter: theirs, enactments, signature }) = answer else { continue };
                strangers.insert(peer, theirs);
                if theirs != charter.id()
                    && strangers.values().filter(|&&id| id == theirs).count() >= WITNESSES
                {
                    core.halt.because(Halted::OtherCharter { ours: charter.id(), theirs });
                }
                enactments.iter().all(|enactment| self.follow(enactment));
                signature.into_iter().for_each(|signature| self.count(peer, signature));
            }
            core.platform.sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// What the log has enacted after `charter`. A restoration is in its first state, so that waits for a final block.
    fn uncertified(&self, charter: &Charter) -> Option<Enactment> {
        let enacted = self.core.enacted();
        let is_decided = self.core.log.height() > 0 && enacted.compare(charter) == Ahead;
        is_decided.then(|| enacted.enactments()[charter.enactments().len()].message.clone())
    }

    /// Takes a peer's signature on the next enactment. With our own, four make the certificate.
    fn count(&self, peer: ServerId, signature: Signature) {
        let (core, charter) = (&self.core, self.certified.read().clone());
        let Some(message) = self.uncertified(&charter) else { return };
        let is_valid = |server: &ServerId, signature: &Signature| {
            charter.operator(*server).key.verify(charter.id(), &message, signature).is_ok()
        };
        let mut signatures = self.signatures.lock();
        let fresh = [(peer, signature), (core.me, core.key.sign(charter.id(), &message))];
        signatures.extend(fresh.into_iter().filter(|(server, signature)| is_valid(server, signature)));
        signatures.retain(|server, signature| is_valid(server, signature));
        self.follow(&Endorsed { signatures: signatures.clone().into_iter().collect(), message });
    }

    /// True if the enactment is the next, and is certified.
    fn follow(&self, enactment: &Endorsed<Enactment>) -> bool {
        let Ok(next) = self.certified.read().follow(enactment) else { return false };
        self.certified.update(|certified| {
            if next.compare(certified) == Ahead {
                tracing::info!(amendments = next.amendments(), "the charter has been amended");
                *certified = Arc::new(next);
            }
        });
        true
    }
}
