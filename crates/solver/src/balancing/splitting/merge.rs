//! A bitonic merge (Batcher, 1968) of a whole table. It opens nothing, and its swaps can be undone later.

use gridlock_circuit::{Abort, Bits, Int, Machine, Selection, Span};

/// The comparators of one stage.
pub struct Stage {
    early: Selection,
    late: Selection,
}

impl Stage {
    /// These sort any table whose keys first rise and then fall.
    pub fn all(span: &Span) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator {
        // Imaginary rows below all others pad its front to a power of two.
        let padded = span.len().next_power_of_two();
        (0..padded.ilog2()).rev().map(move |bit| {
            let is_late = |row: usize| (row + padded - span.len()) >> bit & 1 == 1;
            Self {
                early: Selection::from_fn(span, |row| !is_late(row)),
                late: Selection::from_fn(span, |row| is_late(row) && row >= 1 << bit),
            }
        })
    }

    /// One position for each comparator.
    pub fn span(&self, lanes: usize) -> Span {
        Span::even(lanes, self.early.chosen().len())
    }

    /// Orders each pair of rows by its first `key` columns. Also returns which pairs were swapped.
    pub fn compare(
        &self,
        machine: &mut Machine,
        table: &[Bits],
        key: usize,
    ) -> Result<(Vec<Bits>, Bits), Abort> {
        let span = self.span(machine.lanes());
        let [early, late] = [&self.early, &self.late].map(|rows| gather(machine, table, rows, &span));
        let (early, late) = (early?, late?);
        let swaps = Int::unsigned(&late[..key]).is_below(&Int::unsigned(&early[..key]));
        Ok((self.swap(machine, table, [early, late], &swaps)?, swaps))
    }

    /// Makes the same swaps in another table.
    pub fn repeat(&self, machine: &mut Machine, table: &[Bits], swaps: &Bits) -> Result<Vec<Bits>, Abort> {
        let [early, late] = [&self.early, &self.late].map(|rows| gather(machine, table, rows, swaps.span()));
        self.swap(machine, table, [early?, late?], swaps)
    }

    fn swap(
        &self,
        machine: &mut Machine,
        table: &[Bits],
        [early, late]: [Vec<Bits>; 2],
        swaps: &Bits,
    ) -> Result<Vec<Bits>, Abort> {
        let change = Vec::from_iter(early.into_iter().zip(late).map(|(early, late)| (early ^ late) & swaps));
        let early = machine.regroup(&change, 0, self.early.chosen())?;
        let late = machine.regroup(&change, 0, self.late.chosen())?;
        let column = |i: usize| &table[i] ^ early[i].expand(&self.early) ^ late[i].expand(&self.late);
        Ok((0..table.len()).map(column).collect())
    }
}

fn gather(machine: &mut Machine, table: &[Bits], rows: &Selection, span: &Span) -> Result<Vec<Bits>, Abort> {
    machine.regroup(&Vec::from_iter(table.iter().map(|bits| bits.compress(rows))), 0, span)
}
