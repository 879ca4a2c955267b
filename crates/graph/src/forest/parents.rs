//! The comparison on which both guards rest, and the places of a forest's stops.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, OneHot};

use super::tour::Places;
use crate::graph::{GROUP_ACCOUNTS, GROUP_BITS};
use crate::{Graph, Sides};

/// Each firm's account to its parent. There is no cycle.
pub struct Parents {
    /// Exactly one of a firm's accounts is marked if it `has_parent`, and otherwise none.
    pub marks: Sides<OneHot>,
    pub has_parent: Bits,
    /// The reverse arcs of the marked accounts.
    pub to_child: Sides<Bits>,
}

/// The accounts that lead to a firm of greater height. One whose reverse arc is a row of padding never does.
pub fn leads_up(machine: &mut Machine, graph: &Graph, height: &Int) -> Result<Sides<Bits>, Abort> {
    // The bounds of an `Int` are the caller's claim, so only its bits are used.
    let height = Int::unsigned(height.bits());
    // Padding sends zeros: a height that is above none, and no for an answer.
    let of_creditors = graph.of_creditors(machine, &height)?;
    let (rises, is_level) = graph.accounts(Payable).spread(&height).compare(&of_creditors);
    let Sides([_, falls]) = graph.copy_to_reverse_arcs(machine, &Int::from(&!(&rises ^ is_level)))?;
    Ok(Sides([rises, falls.bit(0)]))
}

impl Parents {
    /// The `marks` must have passed a guard.
    pub fn new(machine: &mut Machine, graph: &Graph, marks: Sides<OneHot>) -> Result<Self, Abort> {
        let marked = Sides::from_fn(|side| vec![graph.groups(side).marked(&marks[side])]);
        let arrived = graph.swap(machine, &marked)?;
        Ok(Self::with_children(graph, marks, Sides::from_fn(|side| arrived[side][0].clone())))
    }

    /// The same for nothing, if the reverse arcs of the `marks` are known.
    pub fn with_children(graph: &Graph, marks: Sides<OneHot>, to_child: Sides<Bits>) -> Self {
        let has_parent =
            graph.lone(|side| graph.groups(side).by_segment().xor(&Int::from(&marks[side].groups()))).bit(0);
        Self { marks, has_parent, to_child }
    }

    pub fn places(&self, machine: &mut Machine, graph: &Graph) -> Result<Places, Abort> {
        let Self { marks, has_parent, to_child } = self;
        let last_place = 2 * graph.firms.len() as i128 - 1;
        let place = |value: &Int| value.assume_range(0..=last_place);
        let to_child = Sides::from_fn(|side| graph.groups(side).split(&Int::from(&to_child[side])));
        let in_groups = Sides::from_fn(|side| {
            to_child[side][1..].iter().fold(to_child[side][0].clone(), |sum, one| sum + one)
        });
        let groups = |side| graph.groups(side).by_segment();
        let on_payables = groups(Payable).sum(&in_groups[Payable]);
        let children = &on_payables + groups(Receivable).sum(&in_groups[Receivable]);

        let is_root = !has_parent;
        let always = Bits::constant(&graph.firms, true);
        let exit = place(&machine.running_sums(&place(&children), &always)?.plus(-1));
        let first = place(&(&exit - children));
        let roots = machine.running_sums(&place(&Int::constant(&graph.firms, 0)), &is_root)?;
        let as_root = place(&(Int::constant(&graph.firms, last_place + 1) - &roots));

        // A parent tells each of its accounts the place that a child there would have. To spare most of an adder
        // for each account, the carry out of the lowest bits travels as a bit of its own, and the child adds it.
        let starts = Sides([first.clone(), place(&(&first + on_payables))]);
        let told = Sides::from_fn(|side| {
            let start = place(&groups(side).prefix_sums(&starts[side], &in_groups[side]).0);
            let mut low = vec![Int::unsigned(&start.low_bits(GROUP_BITS))];
            for is_child in &to_child[side][..GROUP_ACCOUNTS - 1] {
                low.push(&low[low.len() - 1] + is_child);
            }
            let groups = graph.groups(side);
            let high = groups.join(&vec![&start >> GROUP_BITS; GROUP_ACCOUNTS]);
            [groups.join(&low).bits(), high.bits()].concat()
        });
        let heard = graph.swap(machine, &told)?;
        let heard = graph.read(marks, &Sides::from_fn(|side| Int::unsigned(&heard[side])));
        let as_child =
            heard.assume_range(0..=(2 << GROUP_BITS) - 1) + (&(&heard >> (GROUP_BITS + 1)) << GROUP_BITS);
        Ok(Places {
            entry: Int::choose(&is_root, &as_root, &place(&as_child)),
            exit,
            is_first_root: is_root & !(&roots >> 1).is_nonzero(),
        })
    }
}
