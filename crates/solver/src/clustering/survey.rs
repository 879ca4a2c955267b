//! Each cell measures itself and draws a neighbouring cell, its *target*.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, OneHot, Reduction};
use gridlock_graph::{Graph, Partition, Sides};

use super::weights::{Weights, logarithm};

/// Cells are told apart by so many bits of their labels. A collision hides one border, which costs value at most.
const FINGERPRINT_BITS: usize = 11;

/// What each firm knows of its cell. Counts and weights are [logarithms](logarithm).
pub struct Survey<'a> {
    /// Its firms.
    pub size: Int,
    /// All its firms' accounts.
    pub volume: Int,
    /// Those that stay inside.
    pub inside: Int,
    /// Those that leave it.
    pub border: Int,
    /// Those that lead to the target.
    pub shared: Int,
    /// The highest priority on its border, which is that of an account to the target. Zero without a border.
    pub priority: Int,
    pub fingerprint: Int,
    pub target_fingerprint: Int,
    graph: &'a Graph,
    cells: Option<&'a Partition>,
    /// Each firm's own account of the highest priority.
    drawn: Sides<OneHot>,
    /// Whether that is the cell's.
    has_drawn: Bits,
}

impl<'a> Survey<'a> {
    /// `cells` is the partition by `label`. Without it, each firm reports on its own accounts alone.
    /// `priority` is on the payables.
    pub fn take(
        machine: &mut Machine,
        graph: &'a Graph,
        weights: &Weights,
        label: &Int,
        cells: Option<&'a Partition>,
        priority: &Int,
    ) -> Result<Self, Abort> {
        let fingerprint = Int::unsigned(&label.low_bits(FINGERPRINT_BITS.min(label.bits().len())));
        let far_end = graph.neighbours(machine, fingerprint.bits())?;
        let far_end = Sides::from_fn(|side| Int::unsigned(&far_end[side]));
        let leads_to = |cell: &Int| {
            Sides::from_fn(|side| {
                !Bits::differ(far_end[side].bits(), graph.accounts(side).spread(cell).bits())
            })
        };
        let stays = leads_to(&fingerprint);
        let inside = weights.of_marked(graph, &stays);

        let priority = graph.copy_to_reverse_arcs(machine, priority)?;
        let (highest, drawn) = highest(graph, &priority, Sides::from_fn(|side| !&stays[side]));
        let proposal = Int::unsigned(&[graph.read(&drawn, &far_end).bits(), highest.bits()].concat());
        let [best, size, volume, inside] = reduce(
            machine,
            cells,
            [
                (Reduction::Max, proposal.clone()),
                (Reduction::Sum, Int::constant(&graph.firms, 1)),
                (Reduction::Sum, weights.in_common_unit(&weights.volume)),
                (Reduction::Sum, weights.in_common_unit(&inside)),
            ],
        )?;
        let border = (&volume - &inside).assume_range(volume.range());
        let [size, volume, inside, border] = [size, volume, inside, border].each_ref().map(logarithm);
        [&size, &volume, &border].iter().for_each(|value| machine.schedule_early(value.bits()));

        let target_fingerprint = best.assume_range(fingerprint.range());
        let priority = &best >> fingerprint.bits().len();
        let shared = weights.in_common_unit(&weights.of_marked(graph, &leads_to(&target_fingerprint)));
        let [shared] = reduce(machine, cells, [(Reduction::Sum, shared)])?;
        Ok(Self {
            size,
            volume,
            inside,
            border,
            shared: logarithm(&shared),
            has_drawn: priority.is_nonzero() & !Bits::differ(proposal.bits(), best.bits()),
            priority,
            fingerprint,
            target_fingerprint,
            graph,
            cells,
            drawn,
        })
    }

    /// The target's numbers, on which all its firms must agree. A cell without a target reads zeros.
    pub fn of_target<const N: usize>(
        &self,
        machine: &mut Machine,
        values: [&Int; N],
    ) -> Result<[Int; N], Abort> {
        let far_end = self.graph.neighbours(machine, &values.map(Int::bits).concat())?;
        let far_end = Sides([Payable, Receivable].map(|side| Int::unsigned(&far_end[side])));
        let read = self.graph.read(&self.drawn, &far_end).when(&self.has_drawn);
        let [read] = reduce(machine, self.cells, [(Reduction::Union, read)])?;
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

fn reduce<const N: usize>(
    machine: &mut Machine,
    cells: Option<&Partition>,
    vectors: [(Reduction, Int); N],
) -> Result<[Int; N], Abort> {
    let Some(cells) = cells else { return Ok(vectors.map(|(_, values)| values)) };
    let reduced = cells.reduce(machine, &vectors)?;
    Ok(std::array::from_fn(|i| reduced[i].clone()))
}
