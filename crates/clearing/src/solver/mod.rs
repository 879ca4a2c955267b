//! The fixed schedule: from capacities to a balanced flow that is almost the largest.
//!
//! 1. [`descent`] runs a first-order method on flows and prices, at ever finer scales. It ends close
//!    to the optimum, but not balanced.
//! 2. [`settlement`] pushes what imbalance is left along arcs that cost little at those prices.
//! 3. [`islands`] keeps what it can if the rounds run out.
//!
//! The first two touch only a narrow window of each flow. Before all three, [`chains`] cuts loose
//! what no schedule could balance, [`tightening`] lowers the capacities, and [`giants`] takes the bulk
//! out of the very largest.

pub mod chains;
pub mod descent;
pub mod giants;
pub mod islands;
pub mod schedule;
pub mod settlement;
pub mod tightening;
