//! Authenticated links: multiplexed remote calls over TLS 1.3 with raw public keys (RFC 8446, RFC 7250).
//! Part of the trusted core.
//!
//! A listener resists denial of service with token buckets, and with push-out as in the management of packet
//! buffers: when room runs out, it evicts whoever has held most for longest, and admits the newcomer. Of long
//! messages that are moving, the one furthest from its end gives way.
//!
//! There is no certificate authority: see [`tls`]. A [`Link`] carries any number of calls at once to a
//! server that runs [`serve`], as opaque bytes. [`Link::request`] and [`serve_api`] are the same for
//! the protocol's [`Request`](gridlock_protocol::Request) and [`Response`](gridlock_protocol::Response).
//!
//! The caller's end also compiles to WebAssembly. A browser has no sockets, so there the same TLS runs inside a WebSocket.

#[cfg(target_family = "wasm")]
mod browser_crypto;
#[cfg(not(target_family = "wasm"))]
mod bucket;
#[cfg(not(target_family = "wasm"))]
mod budget;
#[cfg(not(target_family = "wasm"))]
mod destination;
#[cfg(not(target_family = "wasm"))]
mod dialler;
mod frame;
#[cfg(not(target_family = "wasm"))]
mod gate;
#[cfg(not(target_family = "wasm"))]
mod hand_over;
mod link;
#[cfg(not(target_family = "wasm"))]
mod listener;
#[cfg(not(target_family = "wasm"))]
mod names;
pub mod runtime;
#[cfg(test)]
mod testing;
mod throttle;
pub mod tls;
#[cfg(not(target_family = "wasm"))]
mod transfer;
mod websocket;

pub use self::link::{Link, NetError};
#[cfg(not(target_family = "wasm"))]
pub use self::{
    bucket::{Rate, Time, TokenBucket},
    destination::{Destination, PrivateNetworks},
    dialler::dial_by,
    hand_over::hand_over,
    listener::{Caller, ListenerLimits, give_back_memory, give_back_place, serve, serve_api},
};
