//! The solver as a chain of short steps, between any two of which its caller may take a checkpoint.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, Scalar, SecretState, Vector};
use gridlock_graph::{Graph, Oblivious};
use serde::{Deserialize, Serialize};

use crate::components;
use crate::exact::Exact;
use crate::labels::Direction;
use crate::pdhg::{self, Pdhg};
use crate::presolve::clip_outliers::{self, Split};
use crate::presolve::cut_chains;
use crate::presolve::tighten_bounds::{self, LogHistogram};
use crate::push_relabel::PushRelabel;
use crate::schedule::{Phase, Schedule};

/// The best balanced flow so far.
const BEST: Key<Vector> = Key::new("best flows");
const FELL_BACK: Key<Scalar> = Key::new("fell back");
const CUT: Key<Vector> = Key::new("cut accounts");
const TIGHT: Key<Vector> = Key::new("tightened capacities");
const REMAINDER: Key<Vector> = Key::new("bulk flows");
const MAIN_COMPONENT: Key<Vector> = Key::new("mainland");

/// The solver's next step. All of it is public, and with the [`SecretState`] it is all that is needed
/// to resume.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum SolverStage {
    /// Gives up the chains of debt that are too long to balance.
    CutChains,
    /// Lowers the capacities to what could be used.
    Tighten,
    /// Clips the outliers, and finds the typical size of an account.
    ClipOutliers,
    /// A few iterations of PDHG.
    Pdhg {
        /// The first of them.
        iteration: usize,
    },
    /// Rounds PDHG's flow, to whole cents or more.
    BeginPushRelabel,
    /// One phase of push-relabel, or in a large run a part of it.
    PushRelabel {
        /// Its place in [`Schedule::phases`].
        phase: usize,
        /// Zero for its global relabel, and more for its rounds of pushes.
        substep: usize,
    },
    /// Keeps what is balanced. That ends the fixed schedule.
    Fallback,
    /// Tries to prove the best flow optimal.
    Certify {
        /// How many refinements have followed the fixed schedule.
        refinements: u32,
    },
    /// One phase of a refinement, which is a few phases of the exact method.
    Refine {
        /// How many came before this one.
        refinements: u32,
        /// The place of the phase in it.
        phase: usize,
    },
}

impl SolverStage {
    /// Where the solver begins.
    pub const FIRST: Self = Self::CutChains;

    /// The name under which operators and tools see this stage.
    pub fn name(self) -> &'static str {
        match self {
            Self::CutChains | Self::Tighten | Self::ClipOutliers | Self::Pdhg { .. } => "descent",
            Self::BeginPushRelabel | Self::PushRelabel { .. } => "settlement",
            Self::Fallback => "fallback",
            Self::Certify { .. } => "certificate",
            Self::Refine { .. } => "further blocks",
        }
    }

    /// Whether this is one of many like steps.
    pub fn is_iterating(self) -> bool {
        matches!(self, Self::Pdhg { .. } | Self::PushRelabel { .. })
    }

    /// A rough share of the solver's work that is done. Refinements count for little, being unknown.
    pub fn progress(self, schedule: &Schedule) -> f64 {
        let rounds = |phases: &[Phase]| phases.iter().map(|phase| phase.rounds as f64 + 2.0).sum::<f64>();
        match self {
            Self::CutChains | Self::Tighten | Self::ClipOutliers => 0.0,
            Self::Pdhg { iteration } => 0.03 + 0.5 * iteration as f64 / schedule.iterations() as f64,
            Self::BeginPushRelabel => 0.53,
            Self::PushRelabel { phase, .. } => {
                0.54 + 0.42 * rounds(&schedule.phases[..phase]) / rounds(&schedule.phases)
            }
            Self::Fallback => 0.96,
            Self::Certify { refinements } | Self::Refine { refinements, .. } => {
                1.0 - 0.013 / f64::from(1 + refinements)
            }
        }
    }
}

/// What follows a step.
pub enum Next {
    /// There is more to do before the caller may stop.
    Continue(SolverStage),
    /// The fixed schedule has ended, and [`Solver::flow`] is balanced.
    Feasible {
        /// Where to go on, for a proof of optimality.
        resume: SolverStage,
    },
    /// A certificate was checked. The solver cannot open the verdict; its caller may.
    Certificate {
        /// A scalar: whether [`Solver::flow`] is proved optimal.
        optimal: Bits,
        /// How many refinements have followed the fixed schedule.
        refinements: u32,
        /// Where to go on, for a better flow.
        resume: SolverStage,
    },
}

/// All that the solver is lent for one step.
pub struct Solver<'a, 'b> {
    /// Runs the gates.
    pub machine: &'a mut Oblivious<'a, 'b>,
    /// Holds what one step leaves for the next.
    pub state: &'a mut SecretState,
    /// The problem.
    pub graph: &'a Graph,
    /// How long each stage runs.
    pub schedule: &'a Schedule,
    /// Public randomness that no firm knew when its book was fixed.
    pub coins: Coins,
}

impl Solver<'_, '_> {
    /// Does one stage.
    pub fn step(&mut self, stage: SolverStage) -> Result<Next, Abort> {
        let graph = self.graph;
        Ok(match stage {
            SolverStage::CutChains => Next::Continue(self.cut_chains(graph)?),
            SolverStage::Tighten => Next::Continue(self.tighten(graph)?),
            SolverStage::ClipOutliers => Next::Continue(self.clip_outliers(graph)?),
            SolverStage::Pdhg { iteration } => Next::Continue(self.pdhg(graph, iteration)?),
            SolverStage::BeginPushRelabel => Next::Continue(self.begin_push_relabel(graph)?),
            SolverStage::PushRelabel { phase, substep } => {
                Next::Continue(self.push_relabel(graph, phase, substep)?)
            }
            SolverStage::Fallback => Next::Feasible { resume: self.fallback(graph)? },
            SolverStage::Certify { refinements } => Next::Certificate {
                optimal: self.certify(graph, refinements)?,
                refinements,
                resume: SolverStage::Refine { refinements, phase: 0 },
            },
            SolverStage::Refine { refinements, phase } => {
                Next::Continue(self.refine(graph, refinements, phase)?)
            }
        })
    }

    /// The best balanced flow on each payable account, once the fixed schedule has ended.
    pub fn flow(&mut self) -> Int {
        self.state.get(BEST, self.graph.accounts(Payable).inner())
    }

    /// A scalar: whether the solver ran out of rounds, cut a chain, or saw only part of an account.
    pub fn fell_back(&mut self) -> Bits {
        self.state.get_scalar(FELL_BACK, self.machine.lanes()).bit(0)
    }

    /// A scalar that the total of no valid flow exceeds, once the fixed schedule has ended.
    pub fn upper_bound(&mut self) -> Result<Int, Abort> {
        let exact = Exact::load(self.machine, self.state, self.graph);
        exact.upper_bound(self.machine, self.graph, self.schedule.tightenings)
    }

    fn cut_chains(&mut self, graph: &Graph) -> Result<SolverStage, Abort> {
        let (is_cut, has_cut) = cut_chains::cut(self.machine, graph, self.schedule.longest_chain)?;
        self.state
            .put(self.machine, &[CUT.with(&Int::from(&is_cut)), FELL_BACK.with(&Int::from(&has_cut))])?;
        Ok(SolverStage::Tighten)
    }

    fn tighten(&mut self, graph: &Graph) -> Result<SolverStage, Abort> {
        let (capacity, is_over) = clip_outliers::limit(self.machine, graph)?;
        let capacity = capacity.when(&!self.state.take(CUT, capacity.span()).bit(0));
        let capacity = tighten_bounds::tighten(self.machine, graph, &capacity, self.schedule.tightenings)?;
        let fell_back = Int::from(&(self.fell_back() | is_over));
        self.state.put(self.machine, &[TIGHT.with(&capacity), FELL_BACK.with(&fell_back)])?;
        Ok(SolverStage::ClipOutliers)
    }

    /// Finds the scales at which PDHG starts.
    fn clip_outliers(&mut self, graph: &Graph) -> Result<SolverStage, Abort> {
        let capacity = self.state.take(TIGHT, graph.accounts(Payable).inner());
        let Split { clipped, remainder_flow, gave_up } =
            clip_outliers::split(self.machine, graph, &capacity)?;
        let main_component =
            components::main_component(self.machine, graph, &clipped, self.schedule.search_passes / 2)?;
        let on_main_component = clipped.when(&graph.accounts(Payable).spread_bits(&main_component));
        let typical = Int::reading(&LogHistogram::take(self.machine, &on_main_component)?.typical());
        let (main_component, fell_back) =
            (Int::from(&main_component), Int::from(&(self.fell_back() | gave_up)));
        self.state.put(
            self.machine,
            &[
                REMAINDER.with(&remainder_flow),
                MAIN_COMPONENT.with(&main_component),
                FELL_BACK.with(&fell_back),
            ],
        )?;
        Pdhg::start(self.machine, self.state, graph, self.schedule, &clipped, &typical)?;
        Ok(SolverStage::Pdhg { iteration: 0 })
    }

    fn pdhg(&mut self, graph: &Graph, iteration: usize) -> Result<SolverStage, Abort> {
        let next = Pdhg::advance(self.machine, self.state, graph, self.schedule, iteration)?;
        Ok(next.map_or(SolverStage::BeginPushRelabel, |iteration| SolverStage::Pdhg { iteration }))
    }

    fn begin_push_relabel(&mut self, graph: &Graph) -> Result<SolverStage, Abort> {
        let pdhg = Pdhg::load(self.machine, self.state, graph);
        let main_component = self.state.get(MAIN_COMPONENT, &graph.firms).bit(0);
        PushRelabel::new(self.machine, self.state, graph).start(&pdhg, &main_component)?;
        Pdhg::retire(self.state);
        Ok(SolverStage::PushRelabel { phase: 0, substep: 0 })
    }

    fn push_relabel(&mut self, graph: &Graph, phase: usize, substep: usize) -> Result<SolverStage, Abort> {
        let main_component = self.state.get(MAIN_COMPONENT, &graph.firms).bit(0);
        let mut push_relabel = PushRelabel::new(self.machine, self.state, graph);
        Ok(match push_relabel.advance(self.schedule, phase, substep, &main_component)? {
            Some(substep) => SolverStage::PushRelabel { phase, substep },
            None if phase + 1 < self.schedule.phases.len() => {
                SolverStage::PushRelabel { phase: phase + 1, substep: 0 }
            }
            None => SolverStage::Fallback,
        })
    }

    /// Ends the fixed schedule, and leaves its flow and prices for the exact solver to start from.
    fn fallback(&mut self, graph: &Graph) -> Result<SolverStage, Abort> {
        let flow = PushRelabel::new(self.machine, self.state, graph).finish();
        let (best, fell_back) =
            components::keep_balanced(self.machine, graph, &flow, self.schedule.search_passes)?;
        let remainder = self.state.take(REMAINDER, flow.span());
        let [best, flow] = [best, flow].map(|flow| (&flow + &remainder).assume_range(flow.range()));
        let fell_back = Int::from(&(fell_back | self.fell_back()));
        self.state.put(self.machine, &[BEST.with(&best), FELL_BACK.with(&fell_back)])?;
        let price = self.state.get(pdhg::PRICE, &graph.firms);
        Exact::start(self.machine, flow, &price).store(self.machine, self.state)?;
        Ok(SolverStage::Certify { refinements: 0 })
    }

    /// Ends a refinement, if there was one, and returns whether the best flow is proved optimal.
    fn certify(&mut self, graph: &Graph, refinements: u32) -> Result<Bits, Abort> {
        let mut exact = Exact::load(self.machine, self.state, graph);
        let (mut best, mut fell_back) = (self.flow(), self.fell_back());
        if refinements > 0 {
            fell_back = fell_back & !exact.end_refinement(self.machine, graph, &mut best)?;
            exact.store(self.machine, self.state)?;
        }
        let optimal = exact.certifies(self.machine, graph, &best, self.schedule.certificate_passes)?;
        self.state
            .put(self.machine, &[BEST.with(&best), FELL_BACK.with(&Int::from(&(fell_back & !&optimal)))])?;
        Ok(optimal)
    }

    fn refine(&mut self, graph: &Graph, refinements: u32, phase: usize) -> Result<SolverStage, Abort> {
        let mut exact = Exact::load(self.machine, self.state, graph);
        exact.phase(self.machine, graph, Direction::of_phase(phase), self.schedule.refinement_rounds)?;
        exact.store(self.machine, self.state)?;
        Ok(match phase + 1 {
            phase if phase < self.schedule.refinement_phases => SolverStage::Refine { refinements, phase },
            _ => SolverStage::Certify { refinements: refinements + 1 },
        })
    }
}
