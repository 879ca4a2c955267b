//! Drives a backend by hand, where a circuit would have a [`Machine`](gridlock_circuit::Machine).

use gridlock_circuit::{Abort, Backend, Column, ColumnBatch, Lane, PendingTable, Product};

/// Gates with one product each.
pub trait And: Lane {
    /// One layer of them.
    fn and(&mut self, pairs: &[Product]) -> Result<Vec<Column>, Abort> {
        self.multiply(&pairs.chunks(1).collect::<Vec<_>>())
    }
}

impl<L: Lane + ?Sized> And for L {}

/// Exchanges with no gates beside them.
pub trait Exchange: Backend {
    /// Moves whole tables along their routes, and returns them in order.
    fn exchange(&mut self, tables: Vec<ColumnBatch>) -> Result<Vec<Vec<Column>>, Abort> {
        let mut column_batches = Vec::new();
        let mut shipments = Vec::new();
        for ColumnBatch { route, table, urgency } in tables {
            let rows = self.fabric().even_with(&table)?.rows();
            shipments.push(PendingTable::new(rows, table, |table, recipient| {
                column_batches.push((ColumnBatch { route, table, urgency }, recipient))
            }));
        }
        self.engines().1.permute(&mut column_batches.into_iter())?;
        Ok(shipments.into_iter().map(PendingTable::arrived).collect())
    }
}

impl<B: Backend> Exchange for B {}
