//! Measures time, links and memory, and detects silent or slow members.

pub(crate) mod crowding;
pub(crate) mod distances;
pub(crate) mod forecast;
pub(crate) mod intervals;
pub(crate) mod link_probe;
pub(crate) mod memory;
pub(crate) mod silences;
pub(crate) mod sparing;
pub(crate) mod starvation;
pub(crate) mod watchdog;
