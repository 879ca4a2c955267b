//! Cuts the economy into cells that an [attempt](crate::solve) can solve, across little weight.
//!
//! 1. Cells [`merge`] until they are finished, which cuts whatever is long into short pieces.
//! 2. A random walk ([`diffusion`]) finds the *main cell*, an expander that is one cell however large it is.
//! 3. Firms at a border move to the cell with which they trade most ([`borders`]).
//! 4. Firms that trade mostly with the main cell become its *leaves*, among which no long path survives.
//!
//! Every partition is safe. Only the value that is cleared depends on it. `docs/clustering.md` has the bounds.

mod borders;
mod diffusion;
mod merge;
mod survey;
#[cfg(test)]
mod tests;
mod weights;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, SecretState, Span, Vector};
use gridlock_graph::{Graph, Oblivious, Partition, Sides};
use serde::{Deserialize, Serialize};

use self::borders::{attach_leaves, with_main};
use self::survey::Cells;
use self::weights::{Measure, OCTAVE, Weights, logarithm};

/// The result: a stored [`Partition`].
pub const CELLS: Key<Vector> = Key::new("cells");
/// The result: the payables whose flow an attempt in those cells may change.
pub const IS_INSIDE: Key<Vector> = Key::new("accounts inside cells");

const LABEL: Key<Vector> = Key::new("clustering: labels");
/// The logarithm of each payable's [`Measure::Blend`].
const BLEND: Key<Vector> = Key::new("clustering: blended weights");
/// The logarithm of each cell's size, before the last level.
const SIZE: Key<Vector> = Key::new("clustering: sizes");
/// The labels, sizes and volumes at the [`piece_level`].
const PIECE: Key<Vector> = Key::new("clustering: pieces");
const PIECE_VOLUME: Key<Vector> = Key::new("clustering: pieces' volumes");
const PIECE_SIZE: Key<Vector> = Key::new("clustering: pieces' sizes");
/// The largest cell, and after the diffusion the main cell.
const IS_MAIN: Key<Vector> = Key::new("clustering: main cell");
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
/// The bits of a leaf's rank.
const RANK_COINS: usize = 3;
const PASSES_PER_STEP: usize = 4;

/// The counts for one partition.
#[derive(Clone, Copy)]
pub struct ClusterSchedule {
    /// Levels of merging. There must be at least one. Each makes cells about three times as large.
    pub levels: usize,
    /// A cell is finished once a random walk stays in it for `2^(retention / 8)` steps: its volume over its border.
    pub retention: i128,
    /// Steps of the random walk.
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
    /// Heats some pieces of the largest cell.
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
    /// Attaches the leaves, and stores the result.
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
    /// Partitions with different numbers draw independent coins.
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
        self.machine.schedule_early(capacity.bits());
        self.state.put(self.machine, &[BLEND.with(&blend), LABEL.with(&label)])?;
        for (measure, logarithm) in Measure::ALL.into_iter().zip([blend, capacity]) {
            let weights = Weights::new(self.machine, self.graph, measure, &logarithm)?;
            weights.store(self.machine, self.state, measure)?;
        }
        Ok(ClusterStage::Merge { level: 0 })
    }

    /// Does one stage and returns the next. After the last, the state holds [`CELLS`] and [`IS_INSIDE`].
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
        let [merged, size, volume] = merge::merge(self.machine, &cells, &priority, schedule.retention)?;
        self.state.put(self.machine, &[LABEL.with(&merged), SIZE.with(&size)])?;
        if level == piece_level(graph.firms.len()).min(schedule.levels - 1) {
            self.state.put(
                self.machine,
                &[PIECE.with(&label), PIECE_SIZE.with(&size), PIECE_VOLUME.with(&volume)],
            )?;
        }
        Partition::remove(self.machine, self.state, CELLS);
        Ok(if level + 1 < schedule.levels {
            ClusterStage::Sort { level: level + 1 }
        } else {
            ClusterStage::Heat
        })
    }

    fn heat(&mut self) -> Result<ClusterStage, Abort> {
        let firms = &self.graph.firms;
        let [size, piece, piece_size, piece_volume] =
            [SIZE, PIECE, PIECE_SIZE, PIECE_VOLUME].map(|key| self.state.take(key, firms));
        let label = self.firms(LABEL);
        let is_in_largest =
            diffusion::with_highest(self.machine, &label, &Bits::constant(firms, true), &[size])?;
        if self.schedule.passes == 0 {
            return self.set_main(&is_in_largest);
        }
        let lots =
            (0..diffusion::RANDOM_SOURCES).map(|source| self.draw("sources", source, firms, SOURCE_COINS));
        let scores = Vec::from_iter(lots.chain([piece_size, piece_volume]));
        let is_source = diffusion::with_highest(self.machine, &piece, &is_in_largest, &scores)?;
        let weights = Weights::load(self.state, self.graph, Measure::Capacity);
        let heat = diffusion::start(self.machine, &is_source, &is_in_largest, &weights)?;
        self.state.put(self.machine, &[IS_MAIN.with(&Int::from(&is_in_largest))])?;
        self.store_heats(&diffusion::WALKS.map(|_| heat.clone()))?;
        Ok(ClusterStage::Diffuse { pass: 0 })
    }

    fn diffuse(&mut self, first: usize) -> Result<ClusterStage, Abort> {
        let end = self.schedule.passes.min(first + PASSES_PER_STEP);
        let (weights, heats) = (Weights::load(self.state, self.graph, Measure::Capacity), self.take_heats());
        let heats = diffusion::spread(self.machine, self.graph, &weights, heats, end - first)?;
        self.store_heats(&heats)?;
        Ok(if end < self.schedule.passes {
            ClusterStage::Diffuse { pass: end }
        } else {
            ClusterStage::FindMain
        })
    }

    fn find_main(&mut self) -> Result<ClusterStage, Abort> {
        let (heats, is_in_largest) = (self.take_heats(), self.firms(IS_MAIN).bit(0));
        let is_main = diffusion::main_cell(self.machine, &is_in_largest, heats)?;
        self.set_main(&is_main)
    }

    fn set_main(&mut self, is_main: &Bits) -> Result<ClusterStage, Abort> {
        let label = with_main(&self.firms(LABEL), is_main);
        self.state.put(self.machine, &[IS_MAIN.with(&Int::from(is_main)), LABEL.with(&label)])?;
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
        let [label, is_main] = [LABEL, IS_MAIN].map(|key| self.state.take(key, &graph.firms));
        let weights = Weights::load(self.state, graph, Measure::Capacity);
        let rank = self.draw("ranks", 0, &graph.firms, RANK_COINS);
        let (is_inside, label) =
            attach_leaves(self.machine, graph, &weights, &label, &is_main.bit(0), &rank)?;
        self.machine.schedule_early(label.bits());
        self.state.put(self.machine, &[IS_INSIDE.with(&Int::from(&is_inside))])?;
        Weights::retire(self.state);
        self.state.remove(BLEND);
        self.store_cells(&label)
    }

    fn store_heats(&mut self, heats: &[Int; 3]) -> Result<(), Abort> {
        self.state.put(self.machine, &[0, 1, 2].map(|walk| HEAT.numbered(walk).with(&heats[walk])))
    }

    fn take_heats(&mut self) -> [Int; 3] {
        [0, 1, 2].map(|walk| self.state.take(HEAT.numbered(walk), &self.graph.firms))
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
