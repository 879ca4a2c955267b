//! A server that lies, for tests. No operator runs it.
//!
//! ```sh
//! cargo build --release -p gridlock-adversary
//! target/release/liar server run --dir D --lies wrong-shares,censor --accomplice 2
//! ```
//!
//! It takes the place of `gridlock server run`. The lies are in [`liar`], and the tests of
//! this crate set two liars on a cooperative of real processes.

pub mod liar;
pub mod tap;

/// A file in the server's directory with more arguments, for programs that start all seven alike.
pub const PLOT_FILE: &str = "plot";
/// A folder in the server's directory. With `--tap`, each life of the server writes a file there.
pub const TAP_FOLDER: &str = "tap";
