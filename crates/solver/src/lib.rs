//! An oblivious solver for multilateral netting: a minimum-cost circulation with cost −1 on every arc.
//!
//! The *fixed schedule*, whose length depends on the number of firms alone, has four parts.
//!
//! 1. `presolve` cuts long chains, tightens bounds and clips outliers.
//! 2. `pdhg` is a diagonally preconditioned primal-dual hybrid gradient method (Chambolle and Pock,
//!    2011). It ends close to the optimum, but not balanced.
//! 3. `push_relabel` (Goldberg and Tarjan, 1988) restores feasibility, along arcs of low reduced cost.
//! 4. `components` keeps the connected components that balance, if the rounds ran out.
//!
//! `exact` can go on from there by ε-relaxation (Bertsekas, 1986), with a dual certificate of optimality.
//!
//! This crate is outside the trusted core. It is lent an [`Oblivious`](gridlock_graph::Oblivious) and never
//! an opener, so it cannot reveal a secret, and its caller checks the flow that it proposes.
//!
//! A caller builds a [`Graph`](gridlock_graph::Graph), and calls [`Solver::step`] from [`SolverStage::FIRST`] on.

mod components;
mod exact;
mod labels;
mod pdhg;
mod presolve;
mod push_relabel;
mod schedule;
mod stages;

pub use schedule::{Averaging, Epoch, Phase, Schedule, StepSizes};
pub use stages::{Next, Solver, SolverStage};
