//! What each round works on. All of it is public.
//!
//! While the table stays whole, netting would gain nothing, and the first netting makes up for all that were left out. So the
//! rounds before it are *light*. Their sort needs only a rough order, and until the outside joins no arc outgrows an account.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Blocks, Span};
use gridlock_graph::Graph;

use crate::numbers::LONG_VECTOR;

/// No line is longer than so many bits can tell. Each account has an equal share of that at each of its two firms, and what
/// it carries beyond is dropped at once. So a giant harms only the circles through it.
const MOST_SIZE_BITS: usize = 52;
/// The second is for a long table that the outside has joined. By then few owners have most rows, and an owner whose arcs
/// fill several blocks joins few of them.
const BLOCK_LENS: [usize; 2] = [512, 4096];

pub struct Plan<'a> {
    pub graph: &'a Graph,
    pub lanes: usize,
    /// For each round, the most arcs that it keeps after its sort.
    pub rows: &'a [usize],
}

impl Plan<'_> {
    pub fn payables(&self) -> usize {
        self.graph.accounts(Payable).inner().len()
    }

    /// The most rows that a table needs. No round makes more arcs than it is given.
    pub fn arcs(&self) -> usize {
        self.payables() + self.graph.firms.len()
    }

    /// The last round before the table shrinks, or the very first if it never does.
    pub fn first_netting(&self) -> usize {
        self.rows.iter().position(|&rows| rows < self.arcs()).unwrap_or(0).saturating_sub(1)
    }

    /// Firms that only pay or are only paid need a round to join their arcs to the outside's, before those can be netted.
    /// A second light round could close a circle through the outside, and would keep it.
    pub fn first_with_outside(&self) -> usize {
        self.first_netting().saturating_sub(1)
    }

    /// The bits of a payable's arc.
    pub fn account_bits(&self) -> usize {
        self.graph.capacity(Payable).bits().len().min(MOST_SIZE_BITS)
    }

    /// No round adds to what enters a firm, or to what leaves it. So no line ever needs more bits.
    pub fn firm_bits(&self) -> usize {
        (self.account_bits() + bits_to_count(self.graph.most_accounts())).min(MOST_SIZE_BITS)
    }

    /// The bits of an arc in a round, and those of a line.
    pub fn widths(&self, round: usize) -> [usize; 2] {
        match round < self.first_with_outside() {
            true => [self.account_bits(), self.account_bits() + bits_to_count(BLOCK_LENS[0])],
            false => [self.firm_bits(); 2],
        }
    }

    pub fn blocks(&self, round: usize) -> Blocks {
        let [rows, block_len] = self.kept(round);
        Blocks::new(self.lanes, rows, block_len)
    }

    /// The rows that a round keeps, and how many make a block.
    fn kept(&self, round: usize) -> [usize; 2] {
        match round < self.first_with_outside() {
            true => [self.payables(), BLOCK_LENS[0]],
            false => [self.rows[round], BLOCK_LENS[usize::from(self.rows[round] > LONG_VECTOR)]],
        }
    }

    /// The table that a round finds. What a last block has beyond all arcs stays empty, and is left out.
    pub fn received(&self, round: usize) -> Span {
        if round <= self.first_with_outside() {
            return Span::even(self.lanes, self.payables());
        }
        let [rows, block_len] = self.kept(round - 1);
        let blocks = Blocks::span_for(self.lanes, rows, block_len);
        if blocks.len() <= self.arcs() { blocks } else { Span::even(self.lanes, self.arcs()) }
    }

    /// The rows that it sorts.
    pub fn unsorted(&self, round: usize) -> usize {
        if round == self.first_with_outside() { self.arcs() } else { self.received(round).len() }
    }
}

pub fn bits_to_count(things: usize) -> usize {
    things.next_power_of_two().ilog2() as usize
}
