//! How a machine calls one of its operator's workers.

use std::{
    io,
    time::{Duration, Instant},
};

use gridlock_platform::network::Connection;
use gridlock_platform::{clock, thread};
use gridlock_protocol::{Digest, encode};
use serde::{Deserialize, Serialize};

use super::{assignment::Assignment, line::BEAT};
use crate::links::{Hello, Messages, Port, is_not_there};

pub(super) const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Why a server calls its worker.
#[derive(Clone, Copy)]
pub(super) enum Call {
    /// It says who the operators are and gets a [`Report`], again and again.
    Roll,
    /// It sends one [`Assignment`], and the worker's number in it.
    Assignment,
    /// It names other machines, and is told which of them the worker could not call.
    TestLinks,
}

/// How a worker is.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub release: String,
    pub circuit: u32,
    /// Of the other six.
    pub servers_reached: usize,
    pub peak_rss_bytes: u64,
}

impl Call {
    pub fn name() -> Digest {
        Digest::of("gridlock v1 call to a worker", &())
    }

    pub fn make(self, port: &Port, address: &str, deadline: Instant) -> io::Result<Connection> {
        call(port, address, &Hello::Link { attempt: Self::name(), index: self as usize }, deadline)
    }
}

/// Calls one of the operator's own workers.
pub(super) fn call(port: &Port, address: &str, hello: &Hello, deadline: Instant) -> io::Result<Connection> {
    keep_calling(
        deadline,
        |pause| pause,
        || {
            let mut wire = port.dial_at(port.me, address, deadline)?;
            wire.send(hello, deadline).map(|()| wire)
        },
    )
}

/// Makes a `call` again and again while the port is flooded.
pub(super) fn keep_calling<T>(
    deadline: Instant,
    next_pause: fn(Duration) -> Duration,
    mut call: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut pause = BEAT;
    loop {
        match call() {
            Err(error) if !is_not_there(&error) && clock::now() + pause < deadline => thread::sleep(pause),
            outcome => return outcome,
        }
        pause = next_pause(pause);
    }
}

pub(super) fn assign(
    port: &Port,
    address: &str,
    assignment: &Assignment,
    machine: usize,
    deadline: Instant,
) -> io::Result<()> {
    let mut wire = Call::Assignment.make(port, address, deadline)?;
    let bytes = encode(assignment);
    wire.send(&(machine, bytes.len()), deadline)?;
    wire.send_bytes(&bytes, deadline)?;
    wire.recv(deadline)
}
