//! Presolve: reductions that make the problem easier before the solver proper sees it.
//!
//! [`cut_chains`] gives up what no schedule could balance, [`tighten_bounds`] lowers the capacities to
//! what could be used, and [`clip_outliers`] keeps the very largest from setting the scale.

pub mod clip_outliers;
pub mod cut_chains;
pub mod tighten_bounds;
