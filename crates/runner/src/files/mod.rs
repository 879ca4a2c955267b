//! The files of runs: storing them, and making the disk match the log.

pub(crate) mod artifact;
pub(crate) mod backup;
pub(crate) mod fetcher;
pub(crate) mod file_sync;
pub(crate) mod repair;
pub(crate) mod scrub;
#[cfg(test)]
mod seed_requests;
pub(crate) mod store;
