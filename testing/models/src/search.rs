//! Runs a search, and spares it servers that differ only in their numbers.

use std::fmt::Debug;
use std::hash::Hash;

use gridlock_protocol::ServerId;
use stateright::{Checker, HasDiscoveries, Model};

/// Visits every state. Fails unless each `always` holds in all of them, and each `sometimes` in one.
pub fn assert_holds<M>(model: M)
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq> + Debug + Send + Sync + 'static,
{
    let checker = model.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
}

/// Fails unless some path breaks `property`.
pub fn assert_breaks<M>(model: M, property: &'static str)
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq> + Debug + Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_dfs().join();
    let steps = checker.assert_any_discovery(property).into_actions().len();
    println!("{:?}: {steps} steps break \"{property}\"", checker.model());
}

/// The first of the servers in each situation. Where the rules treat all servers alike, whatever another could do leads
/// to the same state but for their numbers. So `situation` must tell all that the model and the rules know of a server.
pub fn one_of_each<T: PartialEq>(situation: impl Fn(ServerId) -> T) -> impl Iterator<Item = ServerId> {
    let situations = ServerId::ALL.map(situation);
    ServerId::ALL.into_iter().filter(move |server| !situations[..server.index()].contains(&situations[server.index()]))
}
