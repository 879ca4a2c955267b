//! The edges of a server, which its caller may wrap.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use gridlock_net::Caller;
use gridlock_platform::network::Transport;
use gridlock_protocol::ServerId;
use gridlock_protocol::{Request, Response};
use gridlock_runner::{Config, Runner};

use crate::node::{Node, Tasks};

/// Answers the calls on one port.
pub type Handler<Call, Answer> = Arc<dyn Fn(Caller, Call) -> BoxFuture<'static, Answer> + Send + Sync>;

/// Each method gets one edge of a server at its start, and returns what is to be used there. By default that
/// is the edge itself, and so it is for `()`, which the operators' program passes.
pub trait Middleware {
    /// The way to the other servers.
    fn transport(&self, links: Arc<dyn Transport<ServerId>>) -> Arc<dyn Transport<ServerId>> {
        links
    }

    /// What answers the other servers.
    fn peer_handler(&self, handler: Handler<Vec<u8>, Vec<u8>>) -> Handler<Vec<u8>, Vec<u8>> {
        handler
    }

    /// What answers firms and operators.
    fn api_handler(&self, handler: Handler<Request, Response>) -> Handler<Request, Response> {
        handler
    }

    /// Starts the runner, with `node` as its host.
    fn runner(&self, config: Config, node: &Node) -> io::Result<Arc<Runner>> {
        Runner::start(config, Arc::new(node.clone())).map(Arc::new)
    }

    /// What the server does unasked.
    fn tasks(&self, tasks: Tasks) -> Tasks {
        tasks
    }
}

impl Middleware for () {}
