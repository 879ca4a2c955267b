//! What the library asks of the log, and what it reports.

use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{self, Activity, Attributable};
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Epochable, Relay, Reporter};
use commonware_cryptography::blake3::Digest as Payload;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker};
use tokio::sync::{mpsc, oneshot};

use super::keys::{block_id, finality, view_of};
use super::messages::Output;
use super::voter::Voter;
use super::votes::{Vote, ballot};
use crate::log::epoch;
use crate::log::messages::BlockId;
use crate::log::pacemaker::Outcome;

type Context = types::Context<Payload, PublicKey>;

fn parent_of(context: &Context) -> BlockId {
    let (view, payload) = context.parent;
    block_id(epoch::view(context.epoch().get(), view.get()), payload)
}

#[derive(Clone)]
pub(super) struct Callbacks(pub Arc<Voter>);

impl Callbacks {
    /// Works out an answer in the background, until the library no longer wants it.
    fn answer<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (mut reply, answer) = oneshot::channel();
        drop(self.0.env.platform.spawn(async move {
            tokio::select! {
                biased;
                () = reply.closed() => {}
                value = work => drop(reply.send(value)),
            }
        }));
        answer
    }
}

impl Automaton for Callbacks {
    type Context = Context;
    type Digest = Payload;

    async fn propose(&mut self, context: Context) -> oneshot::Receiver<Payload> {
        let view = view_of(&context);
        let (voter, parent) = (self.0.clone(), parent_of(&context));
        self.answer(async move { Payload(voter.proposals.propose(view, parent).await.0) })
    }

    async fn verify(&mut self, context: Context, payload: Payload) -> oneshot::Receiver<bool> {
        let (voter, parent) = (self.0.clone(), parent_of(&context));
        self.answer(
            async move { voter.proposals.approve(block_id(view_of(&context), payload), parent).await },
        )
    }
}

impl CertifiableAutomaton for Callbacks {
    async fn certify(&mut self, round: Round, payload: Payload) -> oneshot::Receiver<bool> {
        let voter = self.0.clone();
        self.answer(async move {
            // Three honest servers among the five hold it. A further copy is not worth a disk that fills up.
            if voter.proposals.is_far_behind() {
                return true;
            }
            let block = voter.blocks.secure(block_id(view_of(&round), payload)).await;
            let now = voter.env.platform.now();
            voter.proposals.pace.lock().note_block(block.id.view, block.entries.is_empty(), now);
            true
        })
    }
}

impl Relay for Callbacks {
    type Digest = Payload;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// A block is sent as it is made, and whoever misses it asks.
    fn broadcast(&mut self, _: Payload, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

#[derive(Clone)]
pub(super) struct Reports {
    pub voter: Arc<Voter>,
    pub queue: mpsc::Sender<Output>,
}

impl Reporter for Reports {
    type Activity = Activity<Scheme, Payload>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (signer, vote) = match activity {
            Activity::Notarize(vote) => (vote.signer(), Vote::Notarize(vote)),
            Activity::Nullify(vote) => (vote.signer(), Vote::Nullify(vote)),
            Activity::Finalize(vote) => (vote.signer(), Vote::Finalize(vote)),
            Activity::Certification(notarization) => {
                self.voter.pacemaker.leave(view_of(&notarization), Outcome::VotedFor);
                return Feedback::Ok;
            }
            Activity::Nullification(nullification) => {
                self.voter.pacemaker.leave(view_of(&nullification), Outcome::Skipped);
                return Feedback::Ok;
            }
            Activity::Finalization(finalization) => {
                self.voter.pacemaker.leave(view_of(&finalization), Outcome::Final);
                // If the queue is full, a peer's report will tell.
                let _ = self.queue.try_send(Output::Final(finality(&finalization)));
                return Feedback::Ok;
            }
            _ => return Feedback::Ok,
        };
        // The journal may hold votes of ours that never reached the vote log.
        if self.voter.progress.keys.scheme.me().is_some_and(|me| me.index() == signer) {
            let (view, ballot) = ballot(&vote);
            self.voter.vote_log.note(view, ballot);
        }
        Feedback::Ok
    }
}

/// Nobody is shut out for good: there are only seven, and a faulty one may be mended. But the library
/// reads certificates before votes, so a stream of false ones must be cut off or no vote is ever counted.
impl Blocker for Callbacks {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        self.0.inboxes.muted.mute(&peer);
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        self.0.inboxes.muted.subscribe()
    }
}
