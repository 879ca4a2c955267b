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
const FELL_BACK: &str = "fell back";

/// The next thing to do. All of it is public.
#[derive(Clone, Serialize, Deserialize)]
pub enum Stage {
    Read,
    CatchUp { batch: usize, meeting: Option<Meeting> },
    Convene,
    Join(Meeting),
    Merge,
    Pair,
    CutChains,
    Tighten,
    Survey,
    Descend { pass: usize },
    BeginSettlement,
    Settle { tide: usize, stint: usize },
    Fallback,
    Certify { blocks: u32 },
    Refine { blocks: u32, tide: usize },
    Distribute(Ending),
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
    /// Does one stage and returns the next. The graph is set up when it is first needed, and again
    /// on a new backend.
    pub fn run(&mut self, stage: Stage, graph: &mut Option<Graph>) -> Result<Stage, Abort> {
        match stage {
            Stage::Read => return self.read(),
            Stage::CatchUp { batch, meeting } => return self.catch_up(batch, meeting),
            Stage::Convene => return self.convene(),
            Stage::Join(meeting) => return self.join(meeting),
            Stage::Merge => return self.merge(),
            Stage::Pair => return self.pair(),
            Stage::Finish(ending) => {
                let graph = graph.take().map_or_else(|| self.graph(), Ok)?;
                return self.finish(graph, ending);
            }
            Stage::Done(_) => return Ok(stage),
            _ => {}
        }
        let graph = match graph {
            Some(graph) => graph,
            None => graph.insert(self.graph()?),
        };
        match stage {
            Stage::CutChains => self.cut_chains(graph),
            Stage::Tighten => self.tighten(graph),
            Stage::Survey => self.survey(graph),
            Stage::Descend { pass } => self.descend(graph, pass),
            Stage::BeginSettlement => self.begin_settlement(graph),
            Stage::Settle { tide, stint } => self.settle(graph, tide, stint),
            Stage::Fallback => self.fallback(graph),
            Stage::Certify { blocks } => self.certify(graph, blocks),
            Stage::Refine { blocks, tide } => self.refine(graph, blocks, tide),
            Stage::Distribute(ending) => self.distribute(graph, ending),
            _ => unreachable!("it was done above"),
        }
    }

    fn best(&mut self, graph: &Graph) -> Int {
        self.vault.get(BEST, graph.accounts(Payable).inner())
    }

    fn fell_back(&mut self) -> Bits {
        self.vault.get_scalar(FELL_BACK, self.machine.lanes()).bit(0)
    }
}
