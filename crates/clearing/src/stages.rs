//! The whole computation, as a chain of short steps. Read this file first.
//!
//! The steps themselves are in [`joining`], [`solving`], [`proving`] and [`ending`], in that order.

mod ending;
pub mod joining;
mod proving;
mod solving;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use serde::{Deserialize, Serialize};

use crate::Job;
use crate::graph::Graph;
use crate::layout::Layout;
use crate::meeting::Meeting;
use crate::solver::schedule::{Schedule, Tide};
use crate::vault::Vault;

// The names of the secrets that outlive a step.
pub const INPUT: &str = "input";
pub const STATEMENTS: &str = "statements";
pub const AUDIT: &str = "audit";
/// The best balanced flow so far.
const BEST: &str = "best flows";
/// A scalar: see [`Audit::fell_back`](crate::Audit::fell_back).
const FELL_BACK: &str = "fell back";

/// The next thing to do. All of it is public.
#[derive(Clone, Serialize, Deserialize)]
pub enum Stage {
    /// Cuts up the input, and takes from each standing book what its last run set off.
    Read,
    /// Brings one batch of the books that missed runs up to date, in a step for each level of a sort.
    CatchUp {
        batch: usize,
        meeting: Option<Meeting>,
    },
    /// Makes a record of every slot, and shuffles them.
    Convene,
    /// Sorts them by one more level. After the last, each slot learns whether it has a twin.
    Join(Meeting),
    /// Adds up the confirmed invoices between two firms to an account.
    Merge,
    /// Finds each account's mate.
    Pair,
    /// Gives up the chains of debt that are too long to balance.
    CutChains,
    /// Lowers the capacities to what could be used.
    Tighten,
    /// Takes the bulk out of giant accounts, and finds the typical size.
    Survey,
    /// A few passes of the descent, from this one on.
    Descend {
        pass: usize,
    },
    /// Rounds the descent's flow, to whole cents or more.
    BeginSettlement,
    /// One tide of the settlement, or in a large run one stint of it.
    Settle {
        tide: usize,
        stint: usize,
    },
    /// Keeps what is balanced. That ends the fixed schedule.
    Fallback,
    /// Tries to prove the best flow optimal, after so many further blocks.
    Certify {
        blocks: u32,
    },
    /// One tide of the next block.
    Refine {
        blocks: u32,
        tide: usize,
    },
    /// Spreads each account's flow over its invoices.
    Distribute(Ending),
    /// Checks the setoffs, and writes the statements and the audit.
    Finish(Ending),
    Done(Ending),
}

/// All that a run makes public about its input.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Ending {
    pub blocks: u32,
    pub certified: Option<bool>,
}

impl Stage {
    /// The stages are grouped into phases, under the names that operators see.
    pub fn phase(&self) -> &'static str {
        match self {
            Self::Read | Self::CatchUp { .. } => "carry forward",
            Self::Convene | Self::Join(_) | Self::Merge | Self::Pair => "join",
            Self::CutChains | Self::Tighten | Self::Survey | Self::Descend { .. } => "descent",
            Self::BeginSettlement | Self::Settle { .. } => "settlement",
            Self::Fallback => "fallback",
            Self::Certify { .. } => "certificate",
            Self::Refine { .. } => "further blocks",
            Self::Distribute(_) => "distribution",
            Self::Finish(_) | Self::Done(_) => "final check",
        }
    }

    /// A rough share of the work that is done. Further blocks count for little, being unknown.
    pub fn progress(&self, schedule: &Schedule) -> f64 {
        let rounds = |tides: &[Tide]| tides.iter().map(|tide| tide.rounds as f64 + 2.0).sum::<f64>();
        let between = |start: f64, end: f64, share: f64| start + (end - start) * share;
        match self {
            Self::Read | Self::CatchUp { .. } | Self::Convene => 0.0,
            Self::Join(meeting) => between(0.05, 0.15, meeting.progress()),
            Self::Merge | Self::Pair => 0.17,
            Self::CutChains | Self::Tighten | Self::Survey => 0.2,
            Self::Descend { pass } => between(0.22, 0.6, *pass as f64 / schedule.passes() as f64),
            Self::BeginSettlement => 0.6,
            Self::Settle { tide, .. } => {
                between(0.61, 0.93, rounds(&schedule.tides[..*tide]) / rounds(&schedule.tides))
            }
            Self::Fallback => 0.93,
            Self::Certify { blocks } | Self::Refine { blocks, .. } => 0.96 - 0.01 / f64::from(1 + blocks),
            Self::Distribute(_) => 0.96,
            Self::Finish(_) => 0.98,
            Self::Done(_) => 1.0,
        }
    }
}

/// What a step works with.
pub struct Step<'a, 'b> {
    pub machine: &'a mut Machine<'b>,
    pub job: &'a Job,
    pub schedule: &'a Schedule,
    pub layout: &'a Layout,
    pub vault: &'a mut Vault,
}

impl Step<'_, '_> {
    /// Does one stage and returns the next.
    pub fn run(&mut self, stage: Stage, graph: &mut Option<Graph>) -> Result<Stage, Abort> {
        match stage {
            Stage::Read => self.read(),
            Stage::CatchUp { batch, meeting } => self.catch_up(batch, meeting),
            Stage::Convene => self.convene(),
            Stage::Join(meeting) => self.join(meeting),
            Stage::Merge => self.merge(),
            Stage::Pair => self.pair(),
            Stage::CutChains => self.on(graph, Self::cut_chains),
            Stage::Tighten => self.on(graph, Self::tighten),
            Stage::Survey => self.on(graph, Self::survey),
            Stage::Descend { pass } => self.on(graph, |step, graph| step.descend(graph, pass)),
            Stage::BeginSettlement => self.on(graph, Self::begin_settlement),
            Stage::Settle { tide, stint } => self.on(graph, |step, graph| step.settle(graph, tide, stint)),
            Stage::Fallback => self.on(graph, Self::fallback),
            Stage::Certify { blocks } => self.on(graph, |step, graph| step.certify(graph, blocks)),
            Stage::Refine { blocks, tide } => self.on(graph, |step, graph| step.refine(graph, blocks, tide)),
            Stage::Distribute(ending) => self.on(graph, |step, graph| step.distribute(graph, ending)),
            Stage::Finish(ending) => {
                let graph = self.take_or_set_up(graph)?;
                self.finish(graph, ending)
            }
            Stage::Done(_) => Ok(stage),
        }
    }

    fn on(
        &mut self,
        kept: &mut Option<Graph>,
        work: impl FnOnce(&mut Self, &Graph) -> Result<Stage, Abort>,
    ) -> Result<Stage, Abort> {
        let graph = self.take_or_set_up(kept)?;
        work(self, kept.insert(graph))
    }

    /// The graph's routes live in the backend. So it is set up when it is first needed, and again
    /// after a checkpoint.
    fn take_or_set_up(&mut self, kept: &mut Option<Graph>) -> Result<Graph, Abort> {
        kept.take().map_or_else(|| self.graph(), Ok)
    }

    fn best(&mut self, graph: &Graph) -> Int {
        self.vault.get(BEST, graph.accounts(Payable).inner())
    }

    fn fell_back(&mut self) -> Bits {
        self.vault.get_scalar(FELL_BACK, self.machine.lanes()).bit(0)
    }
}
