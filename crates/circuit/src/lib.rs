//! Oblivious circuits on vectors of secret bits, and the backends that run them.
//!
//! A circuit is ordinary Rust on [`Bits`] and [`Int`]: handles that record gates and hold no values,
//! so there is nothing to branch on. A [`Machine`] sorts the recorded gates into layers and runs
//! them on a [`Backend`]: [`Clear`] here, or a committee of servers.
//!
//! ```
//! use gridlock_circuit::{Clear, Int, Machine, Segments};
//!
//! let mut backend = Clear::new(1);
//! let mut machine = Machine::new(&mut backend)?;
//! let firms = Segments::new(vec![vec![2, 3]]);
//! let amounts = Int::public(firms.inner(), 0..=100, |slot| [10, 20, 30, 40, 50][slot]);
//! let small = firms.sum(&amounts).is_below(&Int::constant(firms.outer(), 100));
//! assert_eq!(machine.open(&small)?, [true, false]);
//! # Ok::<(), gridlock_circuit::Abort>(())
//! ```

mod backend;
mod bits;
mod clear;
mod column;
mod compaction;
mod evaluated;
mod execution;
mod fusion;
mod groups;
mod int;
mod machine;
mod program;
mod queue;
mod rows;
mod schedule;
mod segments;
mod shifts;
mod span;
mod tally;
mod totals;

pub use backend::{Abort, Backend, Lane, Product, RouteId};
pub use bits::Bits;
pub use clear::Clear;
pub use column::Column;
pub use compaction::Compaction;
pub use evaluated::Evaluated;
pub use groups::{Groups, OneHot};
pub use int::{Int, width_of};
pub use machine::{Machine, Route};
pub use queue::{BATCH_COLUMNS, ColumnBatch, PendingTable, PermutationQueue, Recipient};
pub use rows::Rows;
pub use segments::{Segments, Shift};
pub use span::{Selection, Span};
pub use tally::Tally;
