//! In a small night, finds each stop's successor by gates. That spares a tour the opening of its places.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Segments};

use super::parents::Parents;
use crate::{Graph, Sides};

/// For each firm, the names of the stops that follow its two. The walk is that of [`Places`](super::tour::Places).
pub struct Successors {
    pub of_entry: Int,
    /// Zero where the walk ends.
    pub of_exit: Int,
    pub is_first_root: Bits,
}

impl Successors {
    /// The firms must be in one lane. Their stops have these names.
    pub fn new(
        machine: &mut Machine,
        graph: &Graph,
        Parents { marks, has_parent, to_child }: &Parents,
        [entry, exit]: &[Int; 2],
    ) -> Result<Self, Abort> {
        // From a firm the walk goes to each child in turn, payables first, and then to its exit.
        let far_entries = graph.neighbours(machine, entry.bits())?;
        let children = Sides::from_fn(|side| marked(&to_child[side], &far_entries[side]));
        let exit = marked(&Bits::constant(&graph.firms, true), exit.bits());
        let (after_receivable, after_payables) =
            graph.accounts(Receivable).scan_back(&exit, &children[Receivable], first_marked);
        let (after_payable, of_entry) =
            graph.accounts(Payable).scan_back(&after_payables, &children[Payable], first_marked);
        let told = Sides([after_payable, after_receivable].map(|next| next.bits()[1..].to_vec()));
        let heard = graph.swap(machine, &told)?;
        let of_child = graph.read(marks, &Sides::from_fn(|side| Int::unsigned(&heard[side])));

        // A root's exit leads to the root before it.
        let (all, is_root) = (Segments::new(vec![vec![graph.firms.len()]]), !has_parent);
        let none = Int::constant(all.outer(), 0);
        let before =
            all.scan(&none, &marked(&is_root, entry.bits()), |early, late| first_marked(late, early));
        Ok(Self {
            of_entry: &of_entry >> 1,
            of_exit: of_child.xor(&(&before >> 1).when(&(&is_root & before.bit(0)))),
            is_first_root: is_root & !before.bit(0),
        })
    }

    pub fn bits(&self) -> Vec<Bits> {
        [self.of_entry.bits(), self.of_exit.bits(), std::slice::from_ref(&self.is_first_root)].concat()
    }
}

/// A name, with a mark below it.
fn marked(mark: &Bits, name: &[Bits]) -> Int {
    Int::unsigned(&[std::slice::from_ref(mark), name].concat())
}

fn first_marked(first: &Int, second: &Int) -> Int {
    Int::choose(&first.bit(0), &marked(&Bits::constant(first.span(), true), (first >> 1).bits()), second)
}
