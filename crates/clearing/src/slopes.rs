//! Labels that rise one step at a time, and the arcs that lead downhill from them.
//!
//! Each account is an arc from its firm to the counterparty. Instead of comparing labels, which
//! would send a whole label along every arc, each arc keeps the difference in a counter. A pass then
//! sends one bit each way.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine};

use crate::graph::Graph;
use crate::layout::Sides;
use crate::vault::Vault;

/// Which kind of imbalance goes looking for the other kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// Firms that set off more payables than receivables.
    Surplus,
    /// Firms that set off fewer.
    Shortfall,
}

impl Direction {
    /// Tides take turns: a lone surplus finds one of many shortfalls quickly, but not the reverse.
    pub fn of_tide(tide: usize) -> Self {
        if tide.is_multiple_of(2) { Self::Surplus } else { Self::Shortfall }
    }

    /// The side on which a firm sheds its excess by lowering a flow. On the other it raises one.
    pub fn lowering_side(self) -> Side {
        if self == Self::Surplus { Payable } else { Receivable }
    }
}

/// For every arc, whether it has room and how steep it is.
pub struct Slopes<'a> {
    graph: &'a Graph,
    pub has_room: Sides<Bits>,
    /// An arc leads downhill when this is negative.
    slack: Sides<Int>,
}

impl<'a> Slopes<'a> {
    /// The counters are just wide enough for their signs to stay right through `passes` passes.
    pub fn new(graph: &'a Graph, has_room: Sides<Bits>, slack: Sides<Int>, passes: usize) -> Self {
        let width = Self::slack_bits(passes);
        let slack =
            Sides::from_fn(|side| slack[side].saturate(width).assume_range(-1 << width..=(1 << width) - 1));
        Self { graph, has_room, slack }
    }

    /// The bits of a slack that matter in `passes` passes.
    pub fn slack_bits(passes: usize) -> usize {
        (passes + 1).next_power_of_two().ilog2() as usize + 1
    }

    /// The arcs that have room and lead downhill.
    pub fn downhill(&self, side: Side) -> Bits {
        &self.has_room[side] & self.slack[side].is_negative()
    }

    /// The firms that have such an arc.
    pub fn can_drain(&self) -> Bits {
        self.graph.any(|side| self.downhill(side))
    }

    /// Lifts some firms by one above the rest.
    pub fn lift(&mut self, machine: &mut Machine, firms: &Bits) -> Result<(), Abort> {
        self.lift_carrying(machine, firms, Sides::default()).map(drop)
    }

    /// [`Slopes::lift`], with other tables going ahead of it to their mates. Returns what arrives.
    pub fn lift_carrying(
        &mut self,
        machine: &mut Machine,
        firms: &Bits,
        mut tables: Sides<Vec<Bits>>,
    ) -> Result<Sides<Vec<Bits>>, Abort> {
        let own = Sides::from_fn(|side| self.graph.accounts(side).spread_bits(firms));
        Side::BOTH.into_iter().for_each(|side| tables[side].push(own[side].clone()));
        let mut arrived = self.graph.swap(machine, &tables)?;
        for side in Side::BOTH {
            let (slack, minus_own) = (&mut self.slack[side], Int::from_fn(-1..=0, |_| own[side].clone()));
            let theirs = arrived[side].pop().expect("it was sent last");
            *slack = slack.add_with_carry(&minus_own, &theirs).assume_range(slack.range());
        }
        Ok(arrived)
    }

    pub fn load(vault: &mut Vault, graph: &'a Graph) -> Self {
        let mut get = |name, side| vault.get(name, graph.accounts(side).inner());
        let has_room = Sides::from_fn(|side| get(HAS_ROOM[side], side).bit(0));
        Self { graph, has_room, slack: Sides::from_fn(|side| get(SLACK[side], side)) }
    }

    pub fn store(&self, machine: &mut Machine, vault: &mut Vault) -> Result<(), Abort> {
        let has_room = Sides::from_fn(|side| Int::from(&self.has_room[side]));
        let parts =
            Side::BOTH.map(|side| [(HAS_ROOM[side], &has_room[side]), (SLACK[side], &self.slack[side])]);
        vault.put(machine, parts.as_flattened())
    }

    pub fn retire(vault: &mut Vault) {
        HAS_ROOM.0.into_iter().chain(SLACK.0).for_each(|name| vault.remove(name));
    }
}

const HAS_ROOM: Sides<&str> = Sides(["slopes: payables with room", "slopes: receivables with room"]);
const SLACK: Sides<&str> = Sides(["slopes: payables' slacks", "slopes: receivables' slacks"]);
