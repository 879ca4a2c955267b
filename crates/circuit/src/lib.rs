//! Oblivious circuits on vectors of secret bits, and the backends that run them.

mod backend;
mod column;

pub use backend::{Abort, Backend, Lane, Parcel, RouteId};
pub use column::Column;
