//! What a server signs of each statement, for notices, and the peers' copies of that.

pub(crate) mod attesting;
pub(crate) mod root_store;
pub(crate) mod root_sync;
