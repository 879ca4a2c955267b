//! The whole computation, as a chain of short steps. Read this file first.

mod ending;
pub mod joining;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine};
use serde::{Deserialize, Serialize};

use crate::exact::Exact;
use crate::graph::Graph;
use crate::layout::Layout;
use crate::meeting::Meeting;
use crate::slopes::Direction;
use crate::solver::descent::{self, Descent};
use crate::solver::giants::{self, Split};
use crate::solver::schedule::{Phase, Schedule};
use crate::solver::settlement::Settlement;
use crate::solver::tightening::{self, Census};
use crate::solver::{chains, islands};
use crate::vault::Vault;
use crate::{Job, Mode};

// The names of the secrets that outlive a step.
pub const INPUT: &str = "input";
pub const STATEMENTS: &str = "statements";
pub const AUDIT: &str = "audit";
const CUT: &str = "cut accounts";
const TIGHT: &str = "tightened capacities";
const BULK: &str = "bulk flows";
const MAINLAND: &str = "mainland";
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
    Round,
    Settle { phase: usize, part: usize },
    Fallback,
    Certify { blocks: u32 },
    Refine { blocks: u32, phase: usize },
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
    pub fn phase(&self) -> &'static str {
        match self {
            Self::Read | Self::CatchUp { .. } => "carry forward",
            Self::Convene | Self::Join(_) | Self::Merge | Self::Pair => "join",
            Self::CutChains | Self::Tighten | Self::Survey | Self::Descend { .. } => "descent",
            Self::Round | Self::Settle { .. } => "settlement",
            Self::Fallback => "fallback",
            Self::Certify { .. } => "certificate",
            Self::Refine { .. } => "further blocks",
            Self::Distribute(_) => "distribution",
            Self::Finish(_) | Self::Done(_) => "final check",
        }
    }

    /// A rough share of the work that is done. Further blocks count for little, being unknown.
    pub fn progress(&self, schedule: &Schedule) -> f64 {
        let rounds = |phases: &[Phase]| phases.iter().map(|phase| phase.rounds as f64 + 2.0).sum::<f64>();
        let between = |start: f64, end: f64, share: f64| start + (end - start) * share;
        match self {
            Self::Read | Self::CatchUp { .. } | Self::Convene => 0.0,
            Self::Join(meeting) => between(0.05, 0.15, meeting.progress()),
            Self::Merge | Self::Pair => 0.17,
            Self::CutChains | Self::Tighten | Self::Survey => 0.2,
            Self::Descend { pass } => between(0.22, 0.6, *pass as f64 / schedule.passes() as f64),
            Self::Round => 0.6,
            Self::Settle { phase, .. } => {
                between(0.61, 0.93, rounds(&schedule.phases[..*phase]) / rounds(&schedule.phases))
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
            Stage::Round => self.round(graph),
            Stage::Settle { phase, part } => self.settle(graph, phase, part),
            Stage::Fallback => self.fallback(graph),
            Stage::Certify { blocks } => self.certify(graph, blocks),
            Stage::Refine { blocks, phase } => self.refine(graph, blocks, phase),
            Stage::Distribute(ending) => self.distribute(graph, ending),
            Stage::Finish(ending) => self.finish(graph, ending),
            _ => unreachable!("it needs no graph"),
        }
    }

    fn cut_chains(&mut self, graph: &Graph) -> Result<Stage, Abort> {
        let (is_cut, has_cut) = chains::cut(self.machine, graph, self.schedule.longest_chain)?;
        self.vault.put(self.machine, &[(CUT, &Int::from(&is_cut)), (FELL_BACK, &Int::from(&has_cut))])?;
        Ok(Stage::Tighten)
    }

    fn tighten(&mut self, graph: &Graph) -> Result<Stage, Abort> {
        let (capacity, is_over) = giants::limit(self.machine, graph)?;
        let capacity = capacity.when(&!self.vault.take(CUT, capacity.span()).bit(0));
        let capacity = tightening::tighten(self.machine, graph, &capacity, self.schedule.tightenings)?;
        let fell_back = Int::from(&(self.fell_back() | is_over));
        self.vault.put(self.machine, &[(TIGHT, &capacity), (FELL_BACK, &fell_back)])?;
        Ok(Stage::Survey)
    }

    /// Finds the scales at which the descent starts.
    fn survey(&mut self, graph: &Graph) -> Result<Stage, Abort> {
        let capacity = self.vault.take(TIGHT, graph.accounts(Payable).inner());
        let Split { tips, bulk_flow, gave_up } = giants::split(self.machine, graph, &capacity)?;
        let mainland =
            islands::mainland(self.machine, self.job, graph, &tips, self.schedule.flood_passes / 2)?;
        let on_mainland = tips.when(&graph.accounts(Payable).spread_bits(&mainland));
        let typical = Int::reading(&Census::take(self.machine, &on_mainland)?.typical());
        let (mainland, fell_back) = (Int::from(&mainland), Int::from(&(self.fell_back() | gave_up)));
        self.vault
            .put(self.machine, &[(BULK, &bulk_flow), (MAINLAND, &mainland), (FELL_BACK, &fell_back)])?;
        Descent::start(self.machine, self.vault, graph, self.schedule, &tips, &typical)?;
        Ok(Stage::Descend { pass: 0 })
    }

    fn descend(&mut self, graph: &Graph, pass: usize) -> Result<Stage, Abort> {
        let next = Descent::advance(self.machine, self.vault, graph, self.schedule, pass)?;
        Ok(next.map_or(Stage::Round, |pass| Stage::Descend { pass }))
    }

    fn round(&mut self, graph: &Graph) -> Result<Stage, Abort> {
        let descent = Descent::load(self.machine, self.vault, graph);
        let mainland = self.vault.get(MAINLAND, &graph.firms).bit(0);
        Settlement::new(self.machine, self.vault, graph).start(&descent, &mainland)?;
        Descent::retire(self.vault);
        Ok(Stage::Settle { phase: 0, part: 0 })
    }

    fn settle(&mut self, graph: &Graph, phase: usize, part: usize) -> Result<Stage, Abort> {
        let mainland = self.vault.get(MAINLAND, &graph.firms).bit(0);
        let mut settlement = Settlement::new(self.machine, self.vault, graph);
        Ok(match settlement.advance(self.schedule, phase, part, &mainland)? {
            Some(part) => Stage::Settle { phase, part },
            None if phase + 1 < self.schedule.phases.len() => Stage::Settle { phase: phase + 1, part: 0 },
            None => Stage::Fallback,
        })
    }

    /// Ends the fixed schedule, and leaves its flow and prices for the exact solver to start from.
    fn fallback(&mut self, graph: &Graph) -> Result<Stage, Abort> {
        let flow = Settlement::new(self.machine, self.vault, graph).finish();
        let (best, fell_back) =
            islands::keep_balanced(self.machine, self.job, graph, &flow, self.schedule.flood_passes)?;
        let bulk = self.vault.take(BULK, flow.span());
        let [best, flow] = [best, flow].map(|flow| (&flow + &bulk).within(flow.range()));
        let fell_back = Int::from(&(fell_back | self.fell_back()));
        self.vault.put(self.machine, &[(BEST, &best), (FELL_BACK, &fell_back)])?;
        let price = self.vault.get(descent::PRICE, &graph.firms);
        Exact::start(self.machine, flow, &price).store(self.machine, self.vault)?;
        Ok(match self.job.mode {
            Mode::Fixed => Stage::Distribute(Ending::default()),
            Mode::UntilOptimal { .. } => Stage::Certify { blocks: 0 },
        })
    }

    /// Opens one bit: is the best flow so far optimal?
    fn certify(&mut self, graph: &Graph, blocks: u32) -> Result<Stage, Abort> {
        let (mut exact, mut best) = (Exact::load(self.machine, self.vault, graph), self.best(graph));
        let mut fell_back = self.fell_back();
        if blocks > 0 {
            fell_back = fell_back & !exact.end_block(self.machine, graph, &mut best)?;
            exact.store(self.machine, self.vault)?;
        }
        let optimal = exact.certifies(self.machine, graph, &best, self.schedule.certificate_passes)?;
        self.vault.put(self.machine, &[(BEST, &best), (FELL_BACK, &Int::from(&(fell_back & !&optimal)))])?;

        let certified = self.machine.open(&optimal)?[0];
        Ok(match self.job.mode {
            Mode::UntilOptimal { max_blocks } if !certified && blocks < max_blocks => {
                Stage::Refine { blocks, phase: 0 }
            }
            _ => Stage::Distribute(Ending { blocks, certified: Some(certified) }),
        })
    }

    fn refine(&mut self, graph: &Graph, blocks: u32, phase: usize) -> Result<Stage, Abort> {
        let mut exact = Exact::load(self.machine, self.vault, graph);
        exact.phase(self.machine, graph, Direction::of_phase(phase), self.schedule.block_rounds)?;
        exact.store(self.machine, self.vault)?;
        Ok(match phase + 1 {
            phase if phase < self.schedule.block_phases => Stage::Refine { blocks, phase },
            _ => Stage::Certify { blocks: blocks + 1 },
        })
    }

    fn best(&mut self, graph: &Graph) -> Int {
        self.vault.get(BEST, graph.accounts(Payable).inner())
    }

    fn fell_back(&mut self) -> Bits {
        self.vault.get_scalar(FELL_BACK, self.machine.lanes()).bit(0)
    }
}
