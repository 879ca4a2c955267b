//! An operator that is several machines: its server, and some workers. `docs/shards.md` has the design.
//!
//! The server keeps a [`roll`] of its workers, and has each other server [`witness`] whether they can be called.
//! Servers tell each other their [`capacities`], from which [`sizing`] works out how many machines to offer.
//! At the start of an attempt the members see which they [`reach`], after a failure also test the [`worker_links`], and
//! agree on a number of shards. Each chooses a [`placement`] for its own. Every machine then runs a [`site`], with a
//! [`line`] to each other one.
//! The [`first`] shard is the server's own thread of the attempt. It gives [`orders`], and each other is a [`follower`].

mod assignment;
mod calls;
pub(crate) mod capacities;
pub(crate) mod capacity;
mod findings;
mod first;
mod follower;
mod line;
mod orders;
mod placement;
mod reach;
pub(crate) mod roll;
mod site;
pub(crate) mod sizing;
mod witness;
mod worker;
mod worker_links;

pub(crate) use self::{
    first::with_shards,
    orders::{Leader, Order},
    witness::Witness,
};
pub use self::{
    placement::check_workers,
    worker::{serve_as_worker, serve_as_worker_on},
};
