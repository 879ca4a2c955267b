//! Presolve: what makes the problem easier before PDHG sees it.
//!
//! [`tighten_bounds`] lowers the capacities to what could be used, and [`scale`] keeps the very largest
//! from setting the units in which a cell is solved.

pub mod scale;
pub mod tighten_bounds;
