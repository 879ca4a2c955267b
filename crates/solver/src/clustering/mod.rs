//! Cuts the economy into cells that an [attempt](crate::solve) can solve, across little weight.
//!
//! 1. Cells [`merge`] until they are finished, which cuts whatever is long into short pieces.
//! 2. Two random walks ([`diffusion`]) find the [`main_cell`], an expander that is one cell however large it is.
//! 3. Firms at a border move to the cell with which they trade most ([`borders`]).
//!
//! Every partition is safe. Only the value that is cleared depends on it. `docs/clustering.md` has the bounds.

mod borders;
mod diffusion;
mod main_cell;
mod median;
mod merge;
mod survey;
#[cfg(test)]
mod tests;
mod weights;

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, SecretState, Span, Vector};
use gridlock_graph::{Graph, Oblivious, Partition, Sides};
use serde::{Deserialize, Serialize};

use self::borders::with_main;
use self::diffusion::Walks;
use self::main_cell::MainCell;
use self::survey::Cells;
use self::weights::{FRACTION_BITS, Measure, OCTAVE, Weights, logarithm};

/// Needed from [`ClusterStage::Heat`] on: the bit length of what the first descent added to each payable's flow.
pub const RISE: Key<Vector> = Key::new("rough rises");
/// Likewise: the firms at which an attempt in cells has got stuck.
pub const WAS_STUCK: Key<Vector> = Key::new("stuck firms");

/// The result: a stored [`Partition`].
pub const CELLS: Key<Vector> = Key::new("cells");
/// The result: the payables whose flow an attempt in those cells may change.
pub const IS_INSIDE: Key<Vector> = Key::new("accounts inside cells");
/// The result: the main cell, which the next partition reads too. During the walks it is the largest cell.
pub const IS_MAIN: Key<Vector> = Key::new("main cell");
/// The result: each firm's reward for a cent on its payables.
pub const REWARD: Key<Vector> = Key::new("rewards");
/// The result: for each firm, the most bits by which the flow on one of its accounts may change.
pub const REACH: Key<Vector> = Key::new("reaches");

const LABEL: Key<Vector> = Key::new("clustering: labels");
/// The logarithm of each payable's [`Measure::Blend`].
const BLEND: Key<Vector> = Key::new("clustering: blended weights");
/// The logarithm of each cell's size, before the last level.
const SIZE: Key<Vector> = Key::new("clustering: sizes");
/// The labels at the [`piece_level`].
const PIECE: Key<Vector> = Key::new("clustering: pieces");
/// The bit length of each payable's capacity.
const CAPACITY: Key<Vector> = Key::new("clustering: capacities");
/// The firms that hold no heat.
const IS_SHUNNED: Key<Vector> = Key::new("clustering: shunned firms");
/// Set for all firms if the last attempt's main cell balanced. This one then has little to lose, and takes in all that
/// an undirected walk along the capacities finds. Colluders can fool that, but it needs no help from the first descent.
const IS_BOLD: Key<Vector> = Key::new("clustering: bold");
const HEAT: Key<Vector> = Key::new("clustering: heat");

/// An account weighs at least a quarter of its capacity, whatever its flow.
const FLOW_BONUS: i128 = 2 * OCTAVE;
/// An account that the last partition cut weighs 8 times as much, so that the next cuts elsewhere.
const CUT_BONUS: i128 = 3 * OCTAVE;
/// The bits of the uniform number by which firms compete for a source.
const SOURCE_COINS: usize = 16;
/// A firm sits a round of label propagation out if this many coins show tails, so that two do not swap for ever.
const REST_COINS: usize = 3;
/// The bits of the uniform number behind a priority.
const PRIORITY_COINS: usize = 12;
const PASSES_PER_STEP: usize = 4;

/// The counts for one partition.
#[derive(Clone, Copy)]
pub struct ClusterSchedule {
    /// Levels of merging. There must be at least one. Each makes cells about three times as large.
    pub levels: usize,
    /// A cell is finished once a random walk stays in it for `2^(retention / 8)` steps: its volume over its border.
    pub retention: i128,
    /// Steps of the random walks. Without any, the main cell is the largest.
    pub passes: usize,
    /// Rounds of label propagation.
    pub rounds: usize,
}

impl ClusterSchedule {
    /// The usual counts for so many firms.
    pub fn for_firms(firms: usize) -> Self {
        let (levels, passes, rounds) = match firms {
            0..=255 => (4, 0, 1),
            256..=2047 => (6, 16, 1),
            _ => (8, 20, 2),
        };
        Self { levels, retention: 29, passes, rounds }
    }
}

/// The next step of the clustering.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ClusterStage {
    /// Lets each cell join a neighbour.
    Merge {
        /// How many levels came before.
        level: usize,
    },
    /// Sorts the firms by cell.
    Sort {
        /// The level that follows.
        level: usize,
    },
    /// Heats some pieces of the largest cell. The attempt before must have ended.
    Heat,
    /// A few steps of the random walk.
    Diffuse {
        /// The first of them.
        pass: usize,
    },
    /// Reads the main cell off the heat.
    FindMain,
    /// A round of label propagation.
    Propagate {
        /// How many came before.
        round: usize,
    },
    /// Stores the result.
    Finish,
}

impl ClusterStage {
    /// A rough share of the work that is done.
    pub fn progress(self, schedule: &ClusterSchedule) -> f64 {
        match self {
            Self::Merge { level } | Self::Sort { level } => 0.6 * level as f64 / schedule.levels as f64,
            Self::Heat => 0.6,
            Self::Diffuse { pass } => 0.6 + 0.3 * pass as f64 / schedule.passes as f64,
            Self::FindMain | Self::Propagate { .. } | Self::Finish => 0.9,
        }
    }
}

/// What the clustering starts from, on the payables.
pub struct Guide {
    /// A flow that is nearly a circulation and nearly the largest.
    pub flow: Int,
    pub capacity: Int,
    /// The accounts that the last partition cut.
    pub was_cut: Bits,
}

/// What a step of the clustering works with.
pub struct Clustering<'a, 'o, 'b> {
    pub machine: &'a mut Oblivious<'o, 'b>,
    pub state: &'a mut SecretState,
    pub graph: &'a Graph,
    pub schedule: &'a ClusterSchedule,
    pub coins: Coins,
    /// From 1 on. Partitions with different numbers draw independent coins.
    pub number: u32,
}

impl Clustering<'_, '_, '_> {
    /// Weighs the accounts, and returns the first stage.
    pub fn begin(&mut self, guide: &Guide) -> Result<ClusterStage, Abort> {
        let [flow, capacity] = [&guide.flow, &guide.capacity].map(logarithm);
        let bonus = |bonus: i128, to: &Bits| Int::constant(to.span(), bonus).when(to);
        let blend = (&flow + bonus(FLOW_BONUS, &flow.is_nonzero())).max(&capacity)
            + bonus(CUT_BONUS, &(capacity.is_nonzero() & &guide.was_cut));
        let label = Int::positions(&self.graph.firms);
        self.state.put(
            self.machine,
            &[BLEND.with(&blend), CAPACITY.with(&(&capacity >> FRACTION_BITS)), LABEL.with(&label)],
        )?;
        let weights = Weights::new(self.machine, self.graph, Measure::Blend, &blend)?;
        weights.store(self.machine, self.state, Measure::Blend)?;
        Ok(ClusterStage::Merge { level: 0 })
    }

    /// Does one stage and returns the next. After the last, the state holds [`CELLS`], [`IS_INSIDE`] and the other results.
    pub fn step(&mut self, stage: ClusterStage) -> Result<Option<ClusterStage>, Abort> {
        Ok(Some(match stage {
            ClusterStage::Merge { level } => self.merge(level)?,
            ClusterStage::Sort { level } => {
                let label = self.firms(LABEL);
                self.store_cells(&label)?;
                ClusterStage::Merge { level }
            }
            ClusterStage::Heat => self.heat()?,
            ClusterStage::Diffuse { pass } => self.diffuse(pass)?,
            ClusterStage::FindMain => self.find_main()?,
            ClusterStage::Propagate { round } => self.propagate(round)?,
            ClusterStage::Finish => return self.finish().map(|()| None),
        }))
    }

    fn merge(&mut self, level: usize) -> Result<ClusterStage, Abort> {
        let Self { graph, schedule, .. } = *self;
        let (label, priority) = (self.firms(LABEL), self.priority("merge", level)?);
        let weights = Weights::load(self.state, graph, Measure::Blend);
        let load = || Partition::load(self.machine, self.state, CELLS, &graph.firms);
        let partition = (level > 0).then(load).transpose()?;
        let cells = Cells { graph, weights: &weights, label: &label, partition: partition.as_ref() };
        let [merged, size] = merge::merge(self.machine, &cells, &priority, schedule.retention)?;
        self.state.put(self.machine, &[LABEL.with(&merged), SIZE.with(&size)])?;
        if level == piece_level(graph.firms.len()).min(schedule.levels - 1) {
            self.state.put(self.machine, &[PIECE.with(&label)])?;
        }
        Partition::remove(self.machine, self.state, CELLS);
        Ok(if level + 1 < schedule.levels {
            ClusterStage::Sort { level: level + 1 }
        } else {
            ClusterStage::Heat
        })
    }

    fn heat(&mut self) -> Result<ClusterStage, Abort> {
        let Self { graph, schedule, .. } = *self;
        let firms = &graph.firms;
        let ([size, piece], label) =
            ([SIZE, PIECE].map(|key| self.state.take(key, firms)), self.firms(LABEL));
        let is_in_largest =
            diffusion::with_highest(self.machine, &label, &Bits::constant(firms, true), &[size])?;
        if schedule.passes == 0 {
            return self.set_main(MainCell::unrestricted(is_in_largest));
        }
        let ([rise, capacity], was_stuck) = (
            [RISE, CAPACITY].map(|key| self.state.get(key, graph.accounts(Payable).inner())),
            self.firms(WAS_STUCK).bit(0),
        );
        let is_bold = match self.number {
            1 => Bits::constant(&Span::scalar(self.machine.lanes()), false),
            _ => {
                let was_main = self.firms(IS_MAIN).bit(0);
                !self.machine.any(&(was_main & &was_stuck))?
            }
        };
        let length = Int::choose(&is_bold.fill(rise.span()), &capacity, &rise);
        let weights = Weights::new(self.machine, graph, Measure::Walk, &(&length << FRACTION_BITS))?;
        weights.store(self.machine, self.state, Measure::Walk)?;

        let is_counted = &is_in_largest & weights.exponent.is_nonzero();
        let lots = (0..diffusion::SOURCES).map(|source| self.draw("sources", source, firms, SOURCE_COINS));
        let lots = Vec::from_iter(lots);
        let is_source = diffusion::with_highest(self.machine, &piece, &is_counted, &lots)?;
        let (heat, is_light) = diffusion::start(self.machine, &is_source, &is_counted, &weights)?;
        let is_bold = is_bold.fill(firms);
        let flags = [is_in_largest, (is_light & !&is_bold) | was_stuck, is_bold].each_ref().map(Int::from);
        self.state.put(
            self.machine,
            &[IS_MAIN.with(&flags[0]), IS_SHUNNED.with(&flags[1]), IS_BOLD.with(&flags[2])],
        )?;
        self.store_heats(&Sides([heat.clone(), heat]))?;
        Ok(ClusterStage::Diffuse { pass: 0 })
    }

    fn diffuse(&mut self, first: usize) -> Result<ClusterStage, Abort> {
        let end = self.schedule.passes.min(first + PASSES_PER_STEP);
        let (weights, heats) = (Weights::load(self.state, self.graph, Measure::Walk), self.take_heats());
        let [is_shunned, is_undirected] = [IS_SHUNNED, IS_BOLD].map(|key| self.firms(key).bit(0));
        let walks = Walks { graph: self.graph, weights, is_shunned, is_undirected };
        let heats = walks.advance(self.machine, heats, end - first)?;
        self.store_heats(&heats)?;
        Ok(if end < self.schedule.passes {
            ClusterStage::Diffuse { pass: end }
        } else {
            ClusterStage::FindMain
        })
    }

    fn find_main(&mut self) -> Result<ClusterStage, Abort> {
        let (heats, is_in_largest) = (self.take_heats(), self.firms(IS_MAIN).bit(0));
        let weights = Weights::load(self.state, self.graph, Measure::Walk);
        let main = MainCell::find(self.machine, &is_in_largest, &weights.exponent, &heats)?;
        self.set_main(main)
    }

    fn set_main(&mut self, MainCell { is_member, reward, reach }: MainCell) -> Result<ClusterStage, Abort> {
        let (label, is_main) = (with_main(&self.firms(LABEL), &is_member), Int::from(&is_member));
        let parts = [IS_MAIN.with(&is_main), REWARD.with(&reward), REACH.with(&reach), LABEL.with(&label)];
        self.state.put(self.machine, &parts)?;
        Ok(self.before_round(0))
    }

    fn propagate(&mut self, round: usize) -> Result<ClusterStage, Abort> {
        let graph = self.graph;
        let ([label, is_main], priority) =
            ([LABEL, IS_MAIN].map(|key| self.firms(key)), self.priority("propagation", round)?);
        let weights = Weights::load(self.state, graph, Measure::Blend);
        let firms = Cells { graph, weights: &weights, label: &label, partition: None };
        let may_move = self.draw("rests", round, &graph.firms, REST_COINS).is_nonzero();
        let label = borders::propagate(self.machine, &firms, &priority, &is_main.bit(0), &may_move)?;
        self.state.put(self.machine, &[LABEL.with(&label)])?;
        Ok(self.before_round(round + 1))
    }

    fn before_round(&self, round: usize) -> ClusterStage {
        if round < self.schedule.rounds { ClusterStage::Propagate { round } } else { ClusterStage::Finish }
    }

    fn finish(&mut self) -> Result<(), Abort> {
        let graph = self.graph;
        let label = self.state.take(LABEL, &graph.firms);
        let creditors = graph.of_creditors(self.machine, &label)?;
        let is_cut = Bits::differ(graph.accounts(Payable).spread(&label).bits(), creditors.bits());
        self.state.put(self.machine, &[IS_INSIDE.with(&Int::from(&!is_cut))])?;
        [IS_SHUNNED, IS_BOLD, BLEND, CAPACITY].into_iter().for_each(|key| self.state.remove(key));
        Weights::retire(self.state);
        self.store_cells(&label)
    }

    fn store_heats(&mut self, heats: &Sides<Int>) -> Result<(), Abort> {
        self.state.put(self.machine, &Side::BOTH.map(|side| HEAT.numbered(side as usize).with(&heats[side])))
    }

    fn take_heats(&mut self) -> Sides<Int> {
        Sides::from_fn(|side| self.state.take(HEAT.numbered(side as usize), &self.graph.firms))
    }

    fn store_cells(&mut self, label: &Int) -> Result<(), Abort> {
        Partition::by_label(self.machine, label)?.store(self.machine, self.state, CELLS)
    }

    /// For each account, the logarithm of its weight over the root of a uniform number, or zero without weight
    /// (priority sampling: Duffield, Lund and Thorup, 2007).
    fn priority(&mut self, purpose: &str, round: usize) -> Result<Sides<Int>, Abort> {
        let payables = self.graph.accounts(Payable).inner();
        let uniform = logarithm(&self.draw(purpose, round, payables, PRIORITY_COINS));
        let luck = Int::constant(payables, *uniform.range().end()) - uniform;
        let blend = self.state.get(BLEND, payables);
        self.graph.copy_to_reverse_arcs(self.machine, &(&blend + (&luck >> 1).when(&blend.is_nonzero())))
    }

    fn draw(&self, purpose: &str, round: usize, span: &Span, width: usize) -> Int {
        self.coins.draw(&format!("clustering {}: {purpose}", self.number), round, span, width)
    }

    fn firms(&mut self, key: Key<Vector>) -> Int {
        self.state.get(key, &self.graph.firms)
    }
}

/// The cells at the start of this level are the *pieces* from which the sources are drawn. In a market the sources then
/// have a few hundredths of the volume: enough to be measured, and too little to warm what is barely tied to it.
fn piece_level(firms: usize) -> usize {
    match firms {
        0..=30_000 => 2,
        30_001..=300_000 => 3,
        _ => 4,
    }
}
