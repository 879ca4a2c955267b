//! A server whose runner cannot go on stops, so that it is started afresh.

use std::io;
use std::sync::{Arc, mpsc};

use gridlock_book::FirmTag;
use gridlock_cluster::{Cluster, Founding};
use gridlock_protocol::{BookId, RunId};
use gridlock_rules::run::{Roster, RunEntry, RunState};
use gridlock_runner::{Config, HeldBook, Host, Runner};
use gridlock_server::node::Node;
use gridlock_server::{Halted, Middleware, ServerDir, ServerError};
use tempfile::TempDir;

use crate::PATIENCE;

/// Has one of the runner's threads panic whenever it reads the log.
struct Bug;

impl Host for Bug {
    fn state(&self) -> Option<Arc<RunState>> {
        assert_ne!(std::thread::current().name(), Some("run-worker"));
        None
    }

    fn submit(&self, _: RunEntry) {}

    fn roster(&self, _: RunId) -> io::Result<Roster> {
        Err(io::ErrorKind::NotFound.into())
    }

    fn book(&self, _: FirmTag, _: BookId) -> io::Result<HeldBook> {
        Err(io::ErrorKind::NotFound.into())
    }
}

impl Middleware for Bug {
    fn runner(&self, config: Config, _: &Node) -> io::Result<Arc<Runner>> {
        Runner::start(config, Arc::new(Self)).map(Arc::new)
    }
}

#[test]
fn a_server_stops_when_a_thread_of_its_runner_keeps_panicking() {
    let dir = TempDir::new().unwrap();
    Cluster::found(dir.path(), &Founding::default()).unwrap();
    let server = ServerDir::new(dir.path().join("server-1"));
    let (stop, stopped) = mpsc::channel();
    std::thread::spawn(move || stop.send(gridlock_server::run_with(&server, &Bug)).ok());
    let Err(reason) = stopped.recv_timeout(PATIENCE).unwrap();
    assert!(matches!(reason, ServerError::Halted(Halted::TaskEnded("run-worker"))), "{reason}");
}
