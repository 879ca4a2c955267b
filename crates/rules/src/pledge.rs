//! What an operator may sign and start when the cooperative is restored, so that a charter has one successor.
//!
//! It is the locking rule of Tendermint (Buchman, Kwon and Milosevic, 2018), with operators in place of timeouts. Five
//! signatures on a [`RestoreProposal`] are the prevotes, a start under it is the lock, and a final block of its log is
//! the decision. As in chained HotStuff, a later round extends the locked value and does not repeat it.
//! `journal/sealing/one-successor-of-a-charter.md` has the argument.

use gridlock_protocol::{Charter, Endorsed, RestoreProposal};
use serde::{Deserialize, Serialize};

/// What one operator has bound itself to. The caller checks all signatures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// The round of the last proposal that it has signed.
    round: u64,
    /// That proposal, while the server's data is its first state or follows from that.
    held: Option<RestoreProposal>,
    /// The last proposal with five signatures under which the server may have voted.
    started: Option<Endorsed<RestoreProposal>>,
}

/// Why an operator must not sign a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Bound {
    /// Its round is not beyond the last one that was signed here.
    #[error("this operator has given that proposal up, or has signed a later one")]
    LaterRound,
    /// It passes over a restoration that may have been decided.
    #[error("this server has started under another restore, which that proposal leaves out")]
    Started,
}

impl Pledge {
    /// The lowest round that it can sign.
    pub fn next_round(&self) -> u64 {
        self.round.saturating_add(1)
    }

    /// Whether it has signed this proposal, and has not given it up.
    pub fn holds(&self, proposal: &RestoreProposal) -> bool {
        self.held.as_ref() == Some(proposal)
    }

    /// Whether the server's data is that of an earlier proposal without a certificate, which this one does not extend.
    pub fn is_replaced_by(&self, certified: &Charter, proposal: &RestoreProposal) -> bool {
        self.held.as_ref().is_some_and(|held| {
            let is_kept = proposal.restorations.starts_with(&held.restorations)
                || certified.under(held).is_some_and(|it| it.is_certified());
            held.round < proposal.round && !is_kept
        })
    }

    /// The proposal that it has started, unless the `certified` charter has confirmed it or has another successor.
    pub fn lock(&self, certified: &Charter) -> Option<&Endorsed<RestoreProposal>> {
        let is_open = |charter: Charter| !charter.is_certified();
        self.started.as_ref().filter(|it| certified.under(&it.message).is_some_and(is_open))
    }

    /// The charter under which the server runs.
    pub fn charter(&self, certified: &Charter) -> Charter {
        self.lock(certified).and_then(|it| certified.under(&it.message)).unwrap_or_else(|| certified.clone())
    }

    /// Whether it may sign a proposal of `round`, which extends one that five have signed in `base_round`, if any.
    pub fn check(&self, certified: &Charter, round: u64, base_round: Option<u64>) -> Result<(), Bound> {
        if round <= self.round || Some(round) <= base_round {
            Err(Bound::LaterRound)
        } else if base_round < self.lock(certified).map(|it| it.message.round) {
            Err(Bound::Started)
        } else {
            Ok(())
        }
    }

    /// Call it once the server has the proposal's first state. Store it before the signature leaves.
    pub fn sign(&mut self, proposal: &RestoreProposal) {
        self.round = proposal.round;
        self.held = Some(proposal.clone());
    }

    /// Lets the server run under a proposal that five have signed, if it [holds](Self::holds) that.
    pub fn start(&mut self, proposal: &Endorsed<RestoreProposal>) {
        if self.holds(&proposal.message) {
            self.started = Some(proposal.clone());
        }
    }

    /// Store it before the server's data is set aside. A start cannot be taken back.
    pub fn give_up(&mut self) {
        self.held = None;
    }
}
