//! Runs a search.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Visits every state. Fails unless each `always` holds in all of them, and each `sometimes` in one.
pub fn assert_holds<M>(model: M)
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Debug
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
}

/// Fails unless some path breaks `property`.
pub fn assert_breaks<M>(model: M, property: &'static str)
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Debug
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_dfs().join();
    let steps = checker.assert_any_discovery(property).into_actions().len();
    println!("{:?}: {steps} steps break \"{property}\"", checker.model());
}
