//! A secret forest on the firms, and sums over its subtrees in a number of layers that does not depend on
//! its depth.
//!
//! [`tour`] opens something that is uniformly distributed if the parents form a forest, and only then. So
//! [`Forest::new`] makes a forest of *any* arguments. `docs/forest.md` has the argument.

mod tour;

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, OneHot, Segments};

use self::tour::{Places, Tour, in_first_lane};
use crate::{Graph, Oblivious, Sides};

/// Each firm has a parent at the far end of one of its accounts, or is a root.
///
/// It lives within one step. Were it kept in the state, the solver could alter it after the guard.
pub struct Forest<'a> {
    parents: Parents<'a>,
    tour: Tour,
}

/// Each firm's account to its parent. Only [`Parents::guarded`] makes one, so there is no cycle.
struct Parents<'a> {
    graph: &'a Graph,
    /// Exactly one of a firm's accounts is marked if it `has_parent`, and otherwise none.
    marks: Sides<OneHot>,
    has_parent: Bits,
    /// The reverse arcs of the marked accounts.
    to_child: Sides<Bits>,
}

impl<'a> Forest<'a> {
    /// A firm's parent is at the far end of the first of its `candidates`, payables first, provided that
    /// the parent's `height` is greater than its own. Any other firm is a root. Heights are read as unsigned.
    ///
    /// There must be at least one firm. A run with none ends before it has a graph.
    pub fn new(
        machine: &mut Oblivious,
        graph: &'a Graph,
        candidates: &Sides<Bits>,
        height: &Int,
    ) -> Result<Self, Abort> {
        let parents = Parents::guarded(machine, graph, candidates, height)?;
        let places = parents.places(machine)?;
        Ok(Self { tour: Tour::new(machine.opener, &places)?, parents })
    }

    /// The accounts that lead from a firm to its parent.
    pub fn to_parent(&self, side: Side) -> Bits {
        self.parents.graph.groups(side).marked(&self.parents.marks[side])
    }

    /// The accounts that lead from a firm to a child.
    pub fn to_child(&self, side: Side) -> &Bits {
        &self.parents.to_child[side]
    }

    /// Each firm's number at its account to its parent, and zero for a root.
    pub fn at_parent_arc(&self, values: &Sides<Int>) -> Int {
        self.parents.graph.read(&self.parents.marks, values)
    }

    /// Moves the firms' numbers to the span on which [`Forest::descendant_sums`] works.
    pub fn gather<const N: usize>(
        &self,
        machine: &mut Machine,
        values: [&Int; N],
    ) -> Result<[Int; N], Abort> {
        let table = values.map(Int::bits).concat();
        let mut moved = machine.regroup(&table, 0, self.tour.firms())?.into_iter();
        Ok(values.map(|value| value.with_bits(&Vec::from_iter(moved.by_ref().take(value.bits().len())))))
    }

    /// For each firm, the sum over all firms below it, wrapped around to the range of `values`.
    pub fn descendant_sums(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        self.tour.descendant_sums(machine, values)
    }

    /// Frees its route.
    pub fn forget(self, machine: &mut Machine) -> Result<(), Abort> {
        self.tour.forget(machine)
    }
}

impl<'a> Parents<'a> {
    /// Heights rise strictly along the marks that this keeps.
    fn guarded(
        machine: &mut Machine,
        graph: &'a Graph,
        candidates: &Sides<Bits>,
        height: &Int,
    ) -> Result<Self, Abort> {
        // The bounds of an `Int` are the caller's claim, so only its bits are used.
        let height = Int::unsigned(height.bits());
        let first = graph.first(candidates);
        // A firm without a mark reads zero, and so does one whose reverse arc is a row of padding. Zero is
        // above no height.
        let heard = graph.neighbours(machine, height.bits())?;
        let has_parent =
            height.is_below(&graph.read(&first, &Sides::from_fn(|side| Int::unsigned(&heard[side]))));

        let marks = Sides::from_fn(|side| {
            first[side].when(&graph.groups(side).by_segment().spread_bits(&has_parent))
        });
        let marked = Sides::from_fn(|side| vec![graph.groups(side).marked(&marks[side])]);
        let arrived = graph.swap(machine, &marked)?;
        Ok(Self { graph, marks, has_parent, to_child: Sides::from_fn(|side| arrived[side][0].clone()) })
    }

    fn places(&self, machine: &mut Machine) -> Result<Places, Abort> {
        let Self { graph, marks, has_parent, to_child } = self;
        let len = has_parent.span().len();
        let last_place = 2 * len as i128 - 1;
        let place = |value: &Int| value.assume_range(0..=last_place);
        let to_child = Sides::from_fn(|side| Int::from(&to_child[side]));
        let on_payables = graph.accounts(Payable).sum(&to_child[Payable]);
        let children = &on_payables + graph.accounts(Receivable).sum(&to_child[Receivable]);

        let firms: Segments = in_first_lane(machine.lanes(), len);
        let table = machine.regroup(&[&[!has_parent], children.bits()].concat(), 0, firms.inner())?;
        let (is_root, children) = (&table[0], children.with_bits(&table[1..]));
        let zero = Int::constant(firms.outer(), 0);
        let (first, last_root) = firms.prefix_sums(&zero, &children.plus(1));
        let first = place(&first);
        let last = place(&(&first + children));
        let earlier_roots = firms.prefix_sums(&zero, &Int::from(is_root)).0;
        let as_root = place(&(Int::constant(firms.inner(), last_place) - &earlier_roots));
        let after_root = Int::choose(
            &earlier_roots.is_nonzero(),
            &place(&as_root.plus(1)),
            &place(&firms.spread(&last_root)),
        );
        [&last, &as_root, &after_root].iter().for_each(|value| machine.schedule_early(value.bits()));

        // A parent tells each of its accounts the place that a child there would have.
        let start = first.with_bits(&machine.regroup(first.bits(), 0, has_parent.span())?);
        let starts = Sides([start.clone(), place(&(start + on_payables))]);
        let told = Sides::from_fn(|side| {
            place(&graph.accounts(side).prefix_sums(&starts[side], &to_child[side]).0).bits().to_vec()
        });
        let heard = graph.swap(machine, &told)?;
        let as_child = graph.read(marks, &Sides::from_fn(|side| Int::unsigned(&heard[side])));
        let as_child = Int::unsigned(&machine.regroup(as_child.bits(), 0, firms.inner())?);
        let after_child = place(&as_child.shallow_add(&Int::constant(firms.inner(), 1)));
        Ok(Places {
            entry: Int::choose(is_root, &as_root, &as_child),
            after_entry: first,
            exit: last,
            after_exit: Int::choose(is_root, &after_root, &after_child),
        })
    }
}
