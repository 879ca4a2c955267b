//! TLS pinned to the charter's keys, and requests and answers over it.
//!
//! There is no certificate authority: see [`tls`]. A [`Link`] carries any number of calls at once to a
//! server that runs [`serve`], as opaque bytes. [`Link::request`] and [`serve_api`] are the same for
//! the charter's [`Request`](gridlock_protocol::Request) and [`Response`](gridlock_protocol::Response).

mod bucket;
mod budget;
mod frame;
mod link;
mod listener;
mod pace;
pub mod tls;

pub use self::{
    bucket::{Rate, Time, TokenBucket},
    link::{Link, NetError},
    listener::{Caller, ListenerLimits, serve, serve_api},
};
