//! Mends the tree for new weights: cuts its weak links, and joins the pieces by rounds of Borůvka's method (1926).
//!
//! Each stage ends with one tour. All its gates come before that, and can share the layers of other work.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Coins, Int, Key, SecretState, Vector};
use gridlock_graph::{Forest, Oblivious, PlannedForest};
use serde::{Deserialize, Serialize};

use super::{IN_USE, MENDED, WEIGHT_BITS, rounds, weak_links};

/// Each payable's weight, from 0 to 63. One of weight 0 does not become a link. The caller of a [`Mend`] stores these,
/// and its last stage removes them.
pub const MEND_WEIGHTS: Key<Vector> = Key::new("weights for the mend");

/// One mend. The tree in use stays as it is until [`Tree::adopt_mended`](super::Tree::adopt_mended).
///
/// Firms that were in one tree are in one tree again afterwards, unless a link's weight has become 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mend {
    /// The rounds that join pieces. There is always at least one.
    pub rounds: usize,
    /// A link is cut if an account that leaves its subtree weighs at least so much more.
    pub weak: u32,
    /// Whether the tree is the planted one, which has nothing to cut.
    pub is_first: bool,
    /// Mends of different numbers draw different coins.
    pub number: usize,
}

/// What a [`Mend`] does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MendStage {
    /// Cuts the weak links.
    Cut,
    /// Joins pieces, after so many rounds.
    Round(usize),
}

/// A stage whose gates are recorded. It must be finished in the same step.
#[must_use]
pub struct Mending<'a> {
    planned: PlannedForest<'a>,
    next: Option<MendStage>,
}

impl Mend {
    /// Where it begins.
    pub fn first_stage(&self) -> MendStage {
        if self.is_first { MendStage::Round(0) } else { MendStage::Cut }
    }

    /// Records the gates of one stage. Whatever is evaluated before [`Mending::finish`] takes some of them along.
    pub fn record<'a>(
        &self,
        machine: &mut Oblivious<'a, '_>,
        state: &mut SecretState,
        coins: Coins,
        stage: MendStage,
    ) -> Result<Mending<'a>, Abort> {
        let graph = machine.graph();
        let weights = state.get(MEND_WEIGHTS, graph.accounts(Payable).inner());
        let weights = weights.assume_range(0..=(1 << WEIGHT_BITS) - 1);
        let old = Forest::load(machine, state, IN_USE)?;
        let pieces =
            if stage == self.first_stage() { old.clone() } else { Forest::load(machine, state, MENDED)? };
        let next = match stage {
            MendStage::Cut => Some(MendStage::Round(0)),
            MendStage::Round(round) => (round + 1 < self.rounds).then_some(MendStage::Round(round + 1)),
        };

        let planned = machine.defer(|machine| match stage {
            MendStage::Cut => weak_links::cut(machine, &old, &weights, self.weak, coins, self.number),
            MendStage::Round(round) if next.is_some() || self.is_first => {
                let names = coins.draw(
                    &format!("pieces' names in round {round}"),
                    self.number,
                    &graph.firms,
                    rounds::NAME_BITS,
                );
                rounds::join_any(machine, &pieces, &weights, &names)
            }
            MendStage::Round(_) => {
                // A firm's seniority is the length of its subtree's walk, so that small pieces have the widest choice.
                let positions = Int::positions(old.walk());
                let [entry, exit] = old.from_walk(machine, &positions)?;
                let seniority = (exit - entry).assume_range(positions.range());
                rounds::join_seniors(machine, &pieces, &weights, &seniority)
            }
        })?;
        Ok(Mending { planned, next })
    }
}

impl Mending<'_> {
    /// Runs the gates that are left, and makes the tour. Returns the next stage, or `None` if the mend has ended.
    pub fn finish(
        self,
        machine: &mut Oblivious,
        state: &mut SecretState,
    ) -> Result<Option<MendStage>, Abort> {
        self.planned.tour(machine)?.store(machine, state, MENDED)?;
        if self.next.is_none() {
            state.remove(MEND_WEIGHTS);
        }
        Ok(self.next)
    }
}
