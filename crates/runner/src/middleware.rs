//! The layers of a runner that its caller may wrap.

use std::{io, sync::Arc};

use gridlock_clearing::{Error, Run};
use gridlock_mpc::{Member, Transport};
use gridlock_sharing::ServerId;

use crate::links::{Session, TlsConnection, Wanted};

/// Answers an authenticated peer's request for a file.
pub type FileServer<'a> = &'a dyn Fn(ServerId, Wanted, TlsConnection) -> io::Result<()>;

/// Each method gets one layer of a runner. By default it uses that layer as it is, and so does `()`.
pub trait Middleware: Send + Sync {
    /// The TLS session of one connection of the run port.
    fn session(&self, tls: rustls::Connection) -> Box<dyn Session> {
        Box::new(tls)
    }

    /// The links to the other members of one committee.
    fn transport(&self, links: Arc<dyn Transport>) -> Arc<dyn Transport> {
        links
    }

    /// Evaluates the next step of the circuit.
    fn step(&self, run: &mut Run, member: &mut Member) -> Result<(), Error> {
        run.step(member)
    }

    /// Answers a request for a file.
    fn serve(
        &self,
        peer: ServerId,
        wanted: Wanted,
        wire: TlsConnection,
        files: FileServer<'_>,
    ) -> io::Result<()> {
        files(peer, wanted, wire)
    }
}

impl Middleware for () {}
