//! The hidden graph: firms are public segments of slots, and only a slot's mate is secret.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Machine, Route, Segments, Span};

use crate::layout::{Layout, Sides, opposite};

/// Slots in a block, of which one can push at a time.
const BLOCK: usize = 16;

pub struct Graph {
    pub firms: Span,
    pub sides: Sides<GraphSide>,
}

/// The payable or the receivable slots of all firms.
pub struct GraphSide {
    /// The slots, by firm.
    pub slots: Segments,
    /// The slots, by block.
    pub blocks: Segments,
    /// The blocks, by firm.
    pub firm_blocks: Segments,
    /// The most that each slot can set off. It is the same at its mate, and zero unless confirmed.
    pub capacity: Int,
    pub to_mates: Route,
}

impl Graph {
    pub fn new(
        machine: &mut Machine,
        layout: &Layout,
        capacity: &Sides<Int>,
        mates: &Sides<Int>,
    ) -> Result<Self, Abort> {
        let mut side = |side: Side| {
            let slots = layout.accounts(side);
            let (blocks, firm_blocks) = slots.blocks(BLOCK);
            let to_mates = machine.route(&mates[side], capacity[opposite(side)].span())?;
            Ok(GraphSide { slots, blocks, firm_blocks, capacity: capacity[side].clone(), to_mates })
        };
        Ok(Self { firms: layout.firms.clone(), sides: Sides([side(Payable)?, side(Receivable)?]) })
    }

    pub fn slots(&self, side: Side) -> &Segments {
        &self.sides[side].slots
    }

    pub fn capacity(&self, side: Side) -> &Int {
        &self.sides[side].capacity
    }

    /// Gives each payable's number to its mate too.
    pub fn share(&self, machine: &mut Machine, payables: &Int) -> Result<Sides<Int>, Abort> {
        Ok(Sides([payables.clone(), machine.send(&self.sides[Payable].to_mates, payables)?]))
    }

    /// For each payable, its debtor's number less its creditor's.
    pub fn difference(&self, machine: &mut Machine, firms: &Int) -> Result<Int, Abort> {
        let creditors =
            machine.send(&self.sides[Receivable].to_mates, &self.slots(Receivable).spread(firms))?;
        Ok(self.slots(Payable).spread(firms) - creditors)
    }

    /// Tells every slot the bits of the firm at its other end.
    pub fn neighbours(&self, machine: &mut Machine, firms: &[Bits]) -> Result<Sides<Vec<Bits>>, Abort> {
        let own = Sides::from_fn(|side| {
            firms.iter().map(|bit| self.slots(side).spread_bits(bit)).collect::<Vec<_>>()
        });
        let parcels = [Receivable, Payable].map(|from| (&self.sides[from].to_mates, &own[from][..]));
        machine.exchange(parcels).map(Sides)
    }

    /// Whether any of a firm's slots, on either side, has its bit set.
    pub fn any(&self, slots: impl Fn(Side) -> Bits) -> Bits {
        self.slots(Payable).any(&slots(Payable)) | self.slots(Receivable).any(&slots(Receivable))
    }

    /// What each firm's payables carry beyond its receivables.
    pub fn imbalance(&self, flow: &Sides<Int>) -> Int {
        self.slots(Payable).sum(&flow[Payable]) - self.slots(Receivable).sum(&flow[Receivable])
    }
}
