//! What servers say that they can hold.

use std::collections::BTreeMap;

use gridlock_platform::sync::Mutex;
use gridlock_protocol::RunId;
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};

/// What a server says of its operator's machines. Its workers are taken to have its own memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Capacity {
    /// Those that are ready.
    pub(crate) workers: u8,
    pub(crate) memory_limit_bytes: Option<u64>,
    /// The run in which it asks for one shard on each machine, since it has died twice or reached its limit.
    pub(crate) strained_in: Option<RunId>,
}

/// What each peer has last said, unless a call to it has failed since.
#[derive(Default)]
pub(crate) struct Capacities(pub(super) Mutex<BTreeMap<ServerId, Capacity>>);
