//! The clearing circuit, evaluated in the clear. The tests are one program, so that all can run side by side.

mod bands;
mod bound;
mod common;
mod decoyed_band;
mod estimates;
mod fed_net;
mod few_giants;
mod fingerprints;
mod gated_band;
mod long_chains;
mod near_ties;
mod nights;
mod oblivious;
mod options;
mod plugs;
mod quality;
mod shapes;
mod shortfalls;
mod slopes;
mod sparse;
mod steps;
#[path = "../../../graph/tests/common/mod.rs"]
mod test_graphs;
mod ties;
mod validity;

/// The allocator of the program itself. Building circuits is mostly small allocations.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
