//! Authenticated links: multiplexed remote calls over TLS 1.3 with raw public keys (RFC 8446, RFC 7250).
//! Part of the trusted core.
//!
//! A listener resists denial of service with token buckets, and with push-out as in the management of packet
//! buffers: when room runs out, it evicts whoever has held most for longest, and admits the newcomer.
//!
//! There is no certificate authority: see [`tls`]. A [`Link`] carries any number of calls at once to a
//! server that runs [`serve`], as opaque bytes. [`Link::request`] and [`serve_api`] are the same for
//! the protocol's [`Request`](gridlock_protocol::Request) and [`Response`](gridlock_protocol::Response).

mod bucket;
mod budget;
mod frame;
mod link;
mod listener;
mod throttle;
pub mod tls;

pub use self::{
    bucket::{Rate, Time, TokenBucket},
    link::{Link, NetError},
    listener::{Caller, ListenerLimits, serve, serve_api},
};
