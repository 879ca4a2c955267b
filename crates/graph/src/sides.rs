//! Pairs of values, indexed by the side of a book.

use std::ops::{Index, IndexMut};

use gridlock_book::Side::{self, Payable, Receivable};

/// One thing for the payable side and one for the receivable side.
#[derive(Clone, Default)]
pub struct Sides<T>(pub [T; 2]);

impl<T> Sides<T> {
    /// Makes the payable side and then the receivable side.
    pub fn from_fn(make: impl FnMut(Side) -> T) -> Self {
        Self([Payable, Receivable].map(make))
    }
}

impl<T> Index<Side> for Sides<T> {
    type Output = T;

    fn index(&self, side: Side) -> &T {
        &self.0[side as usize]
    }
}

impl<T> IndexMut<Side> for Sides<T> {
    fn index_mut(&mut self, side: Side) -> &mut T {
        &mut self.0[side as usize]
    }
}

/// The other side.
pub fn opposite(side: Side) -> Side {
    match side {
        Payable => Receivable,
        Receivable => Payable,
    }
}
