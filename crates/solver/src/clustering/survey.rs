//! Each cell measures its border and draws a neighbouring cell, its *target*.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Machine, OneHot, Reduction};
use gridlock_graph::{Graph, Partition, Sides};

use super::weights::Weights;

/// Cells are told apart by so many bits of their labels. A collision hides one border, which costs value at most.
const FINGERPRINT_BITS: usize = 11;

/// The cells, and how their accounts are weighed.
pub struct Cells<'a> {
    pub graph: &'a Graph,
    pub weights: &'a Weights,
    pub label: &'a Int,
    /// The partition by `label`. Without it, each firm reports on its own accounts alone.
    pub partition: Option<&'a Partition>,
}

impl Cells<'_> {
    /// Each cell's number of firms and its volume, which is the weight of all their accounts.
    pub fn size_and_volume(&self, machine: &mut Machine) -> Result<[Int; 2], Abort> {
        let parts = [Int::constant(&self.graph.firms, 1), self.weights.in_common_unit(&self.weights.volume)];
        self.reduce(machine, parts.map(|part| (Reduction::Sum, part)))
    }

    fn weight_of(&self, marks: &Sides<Bits>) -> (Reduction, Int) {
        (Reduction::Sum, self.weights.in_common_unit(&self.weights.of_marked(self.graph, marks)))
    }

    fn reduce<const N: usize>(
        &self,
        machine: &mut Machine,
        vectors: [(Reduction, Int); N],
    ) -> Result<[Int; N], Abort> {
        let Some(partition) = self.partition else { return Ok(vectors.map(|(_, values)| values)) };
        let reduced = partition.reduce(machine, &vectors)?;
        Ok(std::array::from_fn(|i| reduced[i].clone()))
    }
}

/// What each firm knows of its cell.
pub struct Survey<'a> {
    /// The weight of the accounts that leave it.
    pub border: Int,
    /// The weight of those that lead to the target.
    pub shared: Int,
    /// The highest priority on its border, which is that of an account to the target. Zero without a border.
    pub priority: Int,
    pub fingerprint: Int,
    pub target_fingerprint: Int,
    cells: &'a Cells<'a>,
    /// Each firm's own account of the highest priority.
    drawn: Sides<OneHot>,
    /// Whether that is the cell's.
    has_drawn: Bits,
}

impl<'a> Survey<'a> {
    /// The accounts that are not seen count as if they stayed inside.
    pub fn take(
        machine: &mut Machine,
        cells: &'a Cells,
        priority: &Sides<Int>,
        is_seen: &Sides<Bits>,
    ) -> Result<Self, Abort> {
        let Cells { graph, label, .. } = *cells;
        let fingerprint = Int::unsigned(&label.low_bits(FINGERPRINT_BITS.min(label.bits().len())));
        let far_end = graph.neighbours(machine, fingerprint.bits())?;
        let misses = |cell: &Int| {
            Sides::from_fn(|side| Bits::differ(&far_end[side], graph.accounts(side).spread(cell).bits()))
        };
        let leaves = misses(&fingerprint);
        let is_border = Sides::from_fn(|side| &leaves[side] & &is_seen[side]);

        let (highest, drawn) = highest(graph, priority, is_border.clone());
        let drawn_cell = graph.read(&drawn, &Sides::from_fn(|side| Int::unsigned(&far_end[side])));
        let proposal = Int::unsigned(&[drawn_cell.bits(), highest.bits()].concat());
        let [best, border] =
            cells.reduce(machine, [(Reduction::Max, proposal.clone()), cells.weight_of(&is_border)])?;
        machine.schedule_early(border.bits());

        let target_fingerprint = best.assume_range(fingerprint.range());
        let priority = &best >> fingerprint.bits().len();
        let misses_target = misses(&target_fingerprint);
        let [shared] =
            cells.reduce(machine, [cells.weight_of(&Sides::from_fn(|side| !&misses_target[side]))])?;
        let has_drawn = priority.is_nonzero() & !Bits::differ(proposal.bits(), best.bits());
        Ok(Self { border, shared, priority, fingerprint, target_fingerprint, cells, drawn, has_drawn })
    }

    /// The target's numbers, on which all its firms must agree. A cell without a target reads zeros.
    pub fn of_target<const N: usize>(
        &self,
        machine: &mut Machine,
        values: [&Int; N],
    ) -> Result<[Int; N], Abort> {
        let graph = self.cells.graph;
        let far_end = graph.neighbours(machine, &values.map(Int::bits).concat())?;
        let read = graph.read(&self.drawn, &Sides::from_fn(|side| Int::unsigned(&far_end[side])));
        let [read] = self.cells.reduce(machine, [(Reduction::Union, read.when(&self.has_drawn))])?;
        let mut bits = read.bits().iter().cloned();
        Ok(values.map(|value| value.with_bits(&Vec::from_iter(bits.by_ref().take(value.bits().len())))))
    }
}

/// Each firm's highest priority among its `candidates`, found from the highest bit down, and an account that has it.
/// Now and then [`Graph::likely_any`] makes that a lower one.
fn highest(graph: &Graph, priority: &Sides<Int>, mut candidates: Sides<Bits>) -> (Int, Sides<OneHot>) {
    let never = Bits::constant(&graph.firms, false);
    let mut bits = priority[Payable].bits().to_vec();
    for (i, bit) in bits.iter_mut().enumerate().rev() {
        let with_bit = Sides::from_fn(|side| &candidates[side] & priority[side].bit(i));
        *bit = graph.likely_any(&never, |side| with_bit[side].clone());
        candidates = Sides::from_fn(|side| {
            graph.accounts(side).spread_bits(bit).choose(&with_bit[side], &candidates[side])
        });
    }
    (Int::unsigned(&bits), graph.first(&candidates))
}
