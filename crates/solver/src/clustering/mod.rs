//! Cuts the economy into cells that a [solve](crate::solve) can clear, across little weight.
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
mod reach;
mod survey;
#[cfg(test)]
mod tests;
mod walk;
mod weights;

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, SecretState, Span, Vector};
use gridlock_graph::{Graph, Oblivious, Partition, Sides};
use serde::{Deserialize, Serialize};

use self::survey::Cells;
use self::weights::{FRACTION_BITS, Measure, OCTAVE, Weights, logarithm};

/// Needed from [`ClusterStage::Heat`] on: the bit length of how far the first descent moved each payable's flow.
pub const MOVED: Key<Vector> = Key::new("rough moves");
/// Likewise: the firms at which a solve in cells has got stuck.
pub const WAS_STUCK: Key<Vector> = Key::new("stuck firms");

/// The result: a stored [`Partition`].
pub const CELLS: Key<Vector> = Key::new("cells");
/// The result: the payables whose flow a solve in those cells may change.
pub const IS_INSIDE: Key<Vector> = Key::new("accounts inside cells");
/// The result: the main cell, which the next partition reads too.
pub const IS_MAIN: Key<Vector> = Key::new("main cell");
/// The result: each firm's reward for a cent on its payables.
pub const REWARD: Key<Vector> = Key::new("rewards");
/// The result: each payable's [`reach`], down and up.
pub const REACH: [Key<Vector>; 2] = [Key::new("reaches down"), Key::new("reaches up")];

const LABEL: Key<Vector> = Key::new("clustering: labels");
/// The logarithm of each payable's [`Measure::Blend`].
const BLEND: Key<Vector> = Key::new("clustering: blended weights");
/// The logarithm of each cell's size, before the last level.
const SIZE: Key<Vector> = Key::new("clustering: sizes");
/// The labels at the [`piece_level`].
const PIECE: Key<Vector> = Key::new("clustering: pieces");
/// The bit length of each payable's capacity.
const CAPACITY: Key<Vector> = Key::new("clustering: capacities");

/// An account weighs at least a quarter of its capacity, whatever its flow.
const FLOW_BONUS: i128 = 2 * OCTAVE;
/// An account that the last partition cut weighs 8 times as much, so that the next cuts elsewhere.
const CUT_BONUS: i128 = 3 * OCTAVE;
/// A firm sits a round of label propagation out if this many coins show tails, so that two do not swap for ever.
const REST_COINS: usize = 3;
/// The bits of the uniform number behind a priority.
const PRIORITY_COINS: usize = 12;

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
    /// Heats some pieces of the largest cell. The solve before must have ended.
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
        [BLEND, CAPACITY].into_iter().for_each(|key| self.state.remove(key));
        Weights::retire(self.state);
        self.store_cells(&label)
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
