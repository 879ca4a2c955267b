//! Tables of small numbers, for the tests of the exchange.

use gridlock_circuit::{Abort, Backend, Column};
use gridlock_kernels::transpose::{to_planes, to_rows};
use gridlock_mpc::Member;
use gridlock_mpc_harness::Secret;
use gridlock_sharing::{Prg, ServerId};

/// Sealed numbers, one column for each bit.
pub struct Table(Vec<Secret>);

impl Table {
    pub fn new(width: usize, values: &[u64]) -> Self {
        let mut planes = vec![vec![0; values.len().div_ceil(64)]; width];
        to_planes(values, &mut planes.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>());
        Self(planes.iter().map(|plane| Secret::new(values.len(), plane)).collect())
    }

    pub fn index(destinations: &[u64]) -> Self {
        Self::new(destinations.len().max(1).ilog2() as usize + 1, destinations)
    }

    pub fn share(&self, server: ServerId) -> Vec<Column> {
        self.0.iter().map(|column| column.share(server)).collect()
    }
}

pub fn open(member: &mut Member, table: &[Column]) -> Result<Vec<u64>, Abort> {
    let planes = table.iter().map(|column| member.open(column)).collect::<Result<Vec<_>, _>>()?;
    let mut values = vec![0; table[0].len()];
    to_rows(&planes.iter().map(Vec::as_slice).collect::<Vec<_>>(), &mut values);
    Ok(values)
}

/// Repeatable numbers of `width` bits.
pub fn noise(width: usize, rows: usize) -> Vec<u64> {
    Prg::new(&[width as u8; 32]).words(rows).into_iter().map(|word| word >> (64 - width)).collect()
}

pub fn permutation(rows: usize) -> Vec<u64> {
    let (keys, mut order) = (noise(63, rows), (0..rows as u64).collect::<Vec<_>>());
    order.sort_by_key(|&row| keys[row as usize]);
    order
}

pub fn moved(values: &[u64], destinations: &[u64]) -> Vec<u64> {
    let mut moved = vec![0; values.len()];
    values.iter().zip(destinations).for_each(|(&value, &row)| moved[row as usize] = value);
    moved
}
