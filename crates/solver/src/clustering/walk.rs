//! The steps that find the main cell, between the merging and the mending.

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Abort, Bits, Int, Key, Span, Vector};
use gridlock_graph::Sides;

use super::borders::with_main;
use super::diffusion::{self, Walks};
use super::main_cell::MainCell;
use super::median::median;
use super::weights::{FRACTION_BITS, Measure, Weights};
use super::{
    CAPACITY, ClusterStage, Clustering, IS_MAIN, LABEL, MOVED, PIECE, REACH, REWARD, SIZE, WAS_STUCK, reach,
};
use crate::solve::FULL_REACH;

/// For each firm.
const IS_IN_LARGEST: Key<Vector> = Key::new("clustering: largest cell");
const IS_SHUNNED: Key<Vector> = Key::new("clustering: shunned firms");
const IS_BOLD: Key<Vector> = Key::new("clustering: bold");
/// The least bit length that is not dust.
const LEAST: Key<Vector> = Key::new("clustering: least length");
const HEAT: Key<Vector> = Key::new("clustering: heat");
/// The bit length of each payable's weight.
const LENGTH: Key<Vector> = Key::new("clustering: lengths");

/// An amount is *dust* if it has over this many bits fewer than the median firm's heaviest account. A short PDHG is too
/// coarse for it. So unless the cut is bold, it weighs nothing, and a flow that could change by no more stays as it is.
const DUST_BITS: i128 = 10;
/// The bits of the uniform number by which firms compete for a source.
const SOURCE_COINS: usize = 16;
const PASSES_PER_STEP: usize = 4;

impl Clustering<'_, '_, '_> {
    pub(super) fn heat(&mut self) -> Result<ClusterStage, Abort> {
        let (firms, payables) = (&self.graph.firms, self.graph.accounts(Payable).inner());
        let [size, piece] = [SIZE, PIECE].map(|key| self.state.take(key, firms));
        let (label, all) = (self.firms(LABEL), Bits::constant(firms, true));
        let is_in_largest = diffusion::with_highest(self.machine, &label, &all, &[size])?;
        if self.schedule.passes == 0 {
            return self.set_main(
                MainCell::untolled(is_in_largest),
                &[FULL_REACH; 2].map(|bits| Int::constant(payables, bits)),
            );
        }
        let is_bold = self.is_bold()?.fill(firms);
        let weights = self.weigh_for_walks(&is_in_largest, &is_bold)?;

        let is_counted = &is_in_largest & weights.exponent.is_nonzero();
        let lots = (0..diffusion::SOURCES).map(|source| self.draw("sources", source, firms, SOURCE_COINS));
        let lots = Vec::from_iter(lots);
        let is_source = diffusion::with_highest(self.machine, &piece, &is_counted, &lots)?;
        let (heat, is_light) = diffusion::start(self.machine, &is_source, &is_counted, &weights)?;
        let is_shunned = (is_light & !&is_bold) | self.firms(WAS_STUCK).bit(0);

        let [is_in_largest, is_shunned, is_bold] = [&is_in_largest, &is_shunned, &is_bold].map(Int::from);
        let parts =
            [IS_IN_LARGEST.with(&is_in_largest), IS_SHUNNED.with(&is_shunned), IS_BOLD.with(&is_bold)];
        self.state.put(self.machine, &parts)?;
        self.store_heats(&Sides([heat.clone(), heat]))?;
        Ok(ClusterStage::Diffuse { pass: 0 })
    }

    /// A scalar: whether the last cut's main cell has balanced. This one then has little to lose, and takes in all that
    /// an undirected walk along the capacities finds. Colluders can fool that, but it needs nothing of the first descent.
    fn is_bold(&mut self) -> Result<Bits, Abort> {
        if self.number == 1 {
            return Ok(Bits::constant(&Span::scalar(self.machine.lanes()), false));
        }
        let [was_main, was_stuck] = [IS_MAIN, WAS_STUCK].map(|key| self.firms(key).bit(0));
        Ok(!self.machine.any(&(was_main & was_stuck))?)
    }

    fn weigh_for_walks(&mut self, is_in_largest: &Bits, is_bold: &Bits) -> Result<Weights, Abort> {
        let (graph, payables) = (self.graph, self.graph.accounts(Payable));
        let [moved, capacity] = [MOVED, CAPACITY].map(|key| self.state.get(key, payables.inner()));
        let heaviest = Weights::load(self.state, graph, Measure::Blend).exponent;
        let least =
            median(self.machine, &heaviest, is_in_largest)?.plus(-DUST_BITS).positive_part().when(&!is_bold);
        let length = Int::choose(&payables.spread_bits(is_bold), &capacity, &moved);
        let length = length.when(&!length.is_below(&payables.spread(&least)));
        self.state.put(self.machine, &[LENGTH.with(&length), LEAST.with(&least)])?;

        let length = self.state.get(LENGTH, payables.inner());
        let weights = Weights::new(self.machine, graph, Measure::Walk, &(&length << FRACTION_BITS))?;
        weights.store(self.machine, self.state, Measure::Walk)?;
        Ok(weights)
    }

    pub(super) fn diffuse(&mut self, first: usize) -> Result<ClusterStage, Abort> {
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

    pub(super) fn find_main(&mut self) -> Result<ClusterStage, Abort> {
        let (graph, heats) = (self.graph, self.take_heats());
        let is_in_largest = self.state.take(IS_IN_LARGEST, &graph.firms).bit(0);
        [IS_SHUNNED, IS_BOLD].into_iter().for_each(|key| self.state.remove(key));
        let weights = Weights::load(self.state, graph, Measure::Walk);
        let is_counted = &is_in_largest & weights.exponent.is_nonzero();
        let main = MainCell::find(self.machine, &is_in_largest, &is_counted, &heats)?;

        let payables = graph.accounts(Payable);
        let (length, capacity) =
            (self.state.take(LENGTH, payables.inner()), self.state.get(CAPACITY, payables.inner()));
        let reach = reach::of_payables(self.machine, graph, &weights, &length)?;
        let (least, is_main) = (self.state.take(LEAST, &graph.firms), payables.spread_bits(&main.is_member));
        let reach = reach.map(|reach| {
            let is_dust = reach.min(&capacity).is_below(&payables.spread(&least));
            Int::choose(&is_main, &reach.when(&!is_dust), &Int::constant(payables.inner(), FULL_REACH))
        });
        self.set_main(main, &reach)
    }

    fn set_main(&mut self, main: MainCell, reach: &[Int; 2]) -> Result<ClusterStage, Abort> {
        let (label, is_main) = (with_main(&self.firms(LABEL), &main.is_member), Int::from(&main.is_member));
        let parts = [IS_MAIN.with(&is_main), REWARD.with(&main.reward), LABEL.with(&label)];
        self.state
            .put(self.machine, &[&parts[..], &[0, 1].map(|way| REACH[way].with(&reach[way]))].concat())?;
        Ok(self.before_round(0))
    }

    fn store_heats(&mut self, heats: &Sides<Int>) -> Result<(), Abort> {
        self.state.put(self.machine, &Side::BOTH.map(|side| HEAT.numbered(side as usize).with(&heats[side])))
    }

    fn take_heats(&mut self) -> Sides<Int> {
        Sides::from_fn(|side| self.state.take(HEAT.numbered(side as usize), &self.graph.firms))
    }
}
